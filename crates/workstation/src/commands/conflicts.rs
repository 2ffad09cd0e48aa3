//! `rushes conflicts` and `rushes resolve`.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};

use anyhow::{Context as _, bail, ensure};
use futures::{StreamExt, stream};
use rushes_ledger::{self as ledger, Answer, Change, DrivePath, Entry, FileId, Keep, Query};

use super::settling::settle_or_fail;
use super::shown::{Contents, contents_of};
use super::{Context, drive_path};
use crate::control::Choice;
use crate::control::reports::{Conflict, Resolved, Side};
use crate::{ask, follow};

const RESOLVES_AT_ONCE: usize = 256;

/// From the hub; offline, from the folders that this machine has visited.
pub(super) async fn open_under(
    context: &Context<'_>,
    under: FileId,
) -> anyhow::Result<Vec<(DrivePath, Entry)>> {
    let mut conflicts =
        match ask::pages(context.parts, |from| Query::Conflicts { under, from }).await {
            Ok(all) => all.into_iter().map(|l: ledger::Located| (l.path, l.entry)).collect(),
            Err(rushes_hub_api::HubError::Refused(ledger::Refusal::NotFound)) => Vec::new(),
            Err(error) if error.is_transient() => {
                context.parts.local.peek(|drive| drive.conflicts(under))
            }
            Err(error) => bail!(error),
        };
    conflicts.sort_by(|(a, _), (b, _)| a.cmp(b));
    Ok(conflicts)
}

/// All that this user can see. The hub's own total spares listing them, when it means the same.
pub(super) async fn count(context: &Context<'_>) -> anyhow::Result<u64> {
    let parts = context.parts;
    if let (Answer::Totals(totals), Answer::Rights(user)) =
        tokio::try_join!(ask::one(parts, Query::Totals), ask::one(parts, Query::Rights))?
        && (totals.conflicts == 0 || user.admin || user.all_projects)
    {
        return Ok(totals.conflicts);
    }
    Ok(open_under(context, FileId::ROOT).await?.len() as u64)
}

pub(super) async fn list(context: &Context<'_>) -> anyhow::Result<Vec<Conflict>> {
    let (parts, under) = (context.parts, context.file_or_deleted().await?);
    let conflicts = open_under(context, under).await?;
    let mut shown = Vec::from_iter(conflicts.iter().map(|(_, entry)| contents_of(entry)));
    shown.extend(is_folder(context).await.then_some((under, Contents::default())));
    parts.shown_conflicts.note(&parts.local.journal, shown).await;
    Ok(conflicts.iter().map(|(path, entry)| describe(context, path, entry)).collect())
}

async fn is_folder(context: &Context<'_>) -> bool {
    matches!(context.stat(&context.path).await, Ok(Some((stat, _))) if stat.is_folder())
}

pub(super) async fn paths(context: &Context<'_>) -> anyhow::Result<Vec<OsString>> {
    let conflicts = open_under(context, context.file_or_deleted().await?).await?;
    Ok(conflicts.iter().map(|(path, _)| context.in_mount(path).into()).collect())
}

fn describe(context: &Context<'_>, path: &DrivePath, entry: &Entry) -> Conflict {
    let side = |side: &ledger::Side| Side {
        user: side.author.user.clone(),
        workstation: side.author.workstation.clone(),
        time: side.saved_at().timestamp(),
        version: side.version,
        size: side.content.as_ref().map_or(0, ledger::Content::size),
        deleted: side.content.is_none(),
        file: side_file(context, entry, side),
    };
    let current = Side {
        user: entry.author.user.clone(),
        workstation: entry.author.workstation.clone(),
        time: entry.saved_at().timestamp(),
        version: entry.version,
        size: entry.content.size(),
        deleted: !entry.has_version(),
        file: context.openable_entry(entry),
    };
    Conflict {
        path: context.absolute(path),
        reason: entry.sides.first().map(|side| side.reason.to_string()).unwrap_or_default(),
        current,
        sides: entry.sides.iter().map(side).collect(),
    }
}

fn side_file(context: &Context<'_>, entry: &Entry, side: &ledger::Side) -> String {
    context.openable(
        &entry.name,
        (ledger::VersionId(entry.id, side.version), side.op),
        side.content.clone().unwrap_or(ledger::Content::Empty),
        side.modified_ns,
    )
}

/// What the user may know without `rushes conflicts`: what a folder shows as the command begins.
/// `None` for a whole folder that was listed, which means the conflicts of that list.
type Unlisted = Option<HashMap<FileId, Contents>>;

async fn seen_unlisted(context: &Context<'_>) -> anyhow::Result<Unlisted> {
    if is_folder(context).await {
        for depth in 0..=context.path.0.len() {
            let above = context.stat(&DrivePath(context.path.0[..depth].into())).await?;
            if above.is_some_and(|(_, it)| context.parts.shown_conflicts.get(it).is_some()) {
                return Ok(None);
            }
        }
    }
    // If it is not there yet, nothing of it was seen. Any other failure is met again afterwards.
    let Ok(under) = context.file_or_deleted().await else { return Ok(Some(HashMap::new())) };
    Ok(Some(
        open_under(context, under).await?.iter().map(|(_, entry)| contents_of(entry)).collect(),
    ))
}

/// The conflict with only the sides that were seen, which include this machine's own. If it was
/// listed, the user chose among those very sides, so it fails if there is any other. It fails
/// too if they chose against another current version.
fn seen_part(context: &Context<'_>, entry: &Entry, unlisted: &Unlisted) -> anyhow::Result<Entry> {
    let listed = context.parts.shown_conflicts.get(entry.id);
    let seen = listed.as_ref().or(unlisted.as_ref().and_then(|all| all.get(&entry.id)));
    let (sides, unseen): (Vec<_>, Vec<_>) = entry.sides.iter().cloned().partition(|side| {
        side.author.machine == context.parts.member.id
            || seen.is_some_and(|it| it.sides.contains(&side.op))
    });
    match unseen.first() {
        Some(side) if listed.is_some() || sides.is_empty() => bail!(
            "a side by {} has arrived meanwhile; look at `rushes conflicts` again",
            side.author.user
        ),
        _ if seen.map_or(unlisted.is_none(), |it| it.current != Some(entry.made_by)) => bail!(
            "a conflict with a version by {} has arrived meanwhile; look at `rushes conflicts` again",
            entry.author.user
        ),
        _ => Ok(Entry { sides, ..entry.clone() }),
    }
}

pub(super) async fn resolve(context: &Context<'_>, choice: &Choice) -> anyhow::Result<Resolved> {
    let (parts, unlisted) = (context.parts, &seen_unlisted(context).await?);
    // This machine's queued saves join the conflict first, so that `mine` means the latest.
    settle_or_fail(context, &context.path).await?;
    let under = context.file_or_deleted().await?;
    let conflicts = open_under(context, under).await?;
    ensure!(!conflicts.is_empty(), "it has no open conflict; see `rushes conflicts`");
    let is_one_file = conflicts.iter().all(|(_, entry)| entry.id == under);
    ensure!(
        is_one_file || !matches!(choice, Choice::File(_) | Choice::Merged),
        "it is a folder; keep current, mine or both, or name one file"
    );

    if let (Choice::File(file), [(path, entry)]) = (choice, &conflicts[..])
        && choose(context, path, entry, choice)?.is_none()
    {
        let entry = &seen_part(context, entry, unlisted)?;
        refuse_superseded_side(context, entry, file).await?;
        choose(context, path, entry, &Choice::Merged)?;
        parts.shown_conflicts.note(&parts.local.journal, vec![contents_of(entry)]).await;
        return Ok(Resolved { paths: Vec::new(), copy_needed: true, version: entry.version });
    }

    context.see_through();
    let results = stream::iter(conflicts).map(|(path, entry)| async move {
        let resolving = async {
            resolve_one(context, &path, &seen_part(context, &entry, unlisted)?, choice).await
        };
        super::of_file(resolving.await, &path, "resolved")?;
        Ok((context.absolute(&path), entry.version))
    });
    let results = results.buffered(RESOLVES_AT_ONCE).collect().await;
    let _ = follow::catch_up(context.parts).await;
    let (paths, versions): (_, Vec<_>) = super::all_or_first_error(results)?.into_iter().unzip();
    Ok(Resolved { paths, copy_needed: false, version: versions.last().copied().unwrap_or(0) })
}

async fn resolve_one(
    context: &Context<'_>,
    path: &DrivePath,
    entry: &Entry,
    choice: &Choice,
) -> anyhow::Result<()> {
    let keep =
        choose(context, path, entry, choice)?.context("that file is not one of its sides")?;
    let (file, Contents { sides: seen, .. }) = contents_of(entry);
    let verdict = context.request(Change::Resolve { file, current: entry.made_by, seen, keep });
    let file = verdict.await?.file().unwrap_or(file);
    follow::catch_up(context.parts).await?;
    let left = ask::file(context.parts, Query::File(file)).await?.entry;
    ensure!(!left.is_conflicted(), "another side arrived meanwhile; see `rushes conflicts`");
    context.parts.shown_conflicts.forget(&context.parts.local.journal, entry.id);
    Ok(())
}

/// An earlier side would pass for a merged file, and so discard the one that carried it on.
async fn refuse_superseded_side(
    context: &Context<'_>,
    entry: &Entry,
    file: &OsStr,
) -> anyhow::Result<()> {
    let history = ask::pages(context.parts, |from| Query::History { file: entry.id, from }).await?;
    let is_it = |item: ledger::Version| {
        matches!(item.kind, ledger::VersionKind::Side(_))
            && item.number > entry.version
            && *file
                == *context.openable(
                    &entry.name,
                    (ledger::VersionId(entry.id, item.number), item.op),
                    item.content.unwrap_or(ledger::Content::Empty),
                    item.attributes.modified_ns,
                )
    };
    ensure!(
        !history.into_iter().any(is_it),
        "that side has since been replaced by a later save; look at `rushes conflicts` again"
    );
    Ok(())
}

/// `None` if the choice is a file that is no part of the conflict.
fn choose(
    context: &Context<'_>,
    path: &DrivePath,
    entry: &Entry,
    choice: &Choice,
) -> anyhow::Result<Option<Keep>> {
    let member = &context.parts.member;
    Ok(Some(match choice {
        Choice::Current => Keep::Current,
        Choice::Mine => {
            // This workstation's work comes before the same person's from another, then the latest.
            let rank = |author: &ledger::Author, version: u64| {
                (Some(&author.user) == member.user.as_ref())
                    .then_some((author.machine == member.id, version))
            };
            let sides = entry
                .sides
                .iter()
                .map(|side| (rank(&side.author, side.version), Keep::Side(side.op)));
            let current = rank(&entry.author, entry.version).filter(|_| entry.has_version());
            let all = sides.chain([(current, Keep::Current)]);
            let mine = all.filter(|(rank, _)| rank.is_some()).max_by_key(|(rank, _)| *rank);
            mine.context("none of its contents is yours; keep current, both or one of its files")?.1
        }
        Choice::Merged => {
            let is_file =
                |content: &ledger::Content| !matches!(content, ledger::Content::Symlink(_));
            let side = entry.sides.iter().rfind(|side| side.content.as_ref().is_some_and(is_file));
            match side {
                _ if entry.has_version() && is_file(&entry.content) => Keep::Current,
                Some(side) => Keep::Side(side.op),
                None => bail!("none of its contents is an ordinary file; keep one of them"),
            }
        }
        Choice::Both => {
            let new_id = || context.parts.local.with_drive(|drive, _| drive.new_file_id());
            Keep::Both(entry.sides_as_files(new_id))
        }
        Choice::File(file) => {
            let chosen = drive_path(context.parts, file).ok();
            let is_beside = |name: &ledger::Name| {
                let (folder, chosen) = (&path.0[..path.0.len() - 1], chosen.as_ref());
                chosen.and_then(|chosen| chosen.0.split_last()) == Some((name, folder))
            };
            let is_side = |side: &&ledger::Side| {
                is_beside(&context.parts.local.peek(|drive| drive.name_of_side(entry, side)))
                    || *file == *side_file(context, entry, side)
            };
            match entry.sides.iter().find(is_side) {
                Some(side) => Keep::Side(side.op),
                None if is_beside(&entry.name) || *file == *context.openable_entry(entry) => {
                    Keep::Current
                }
                None => return Ok(None),
            }
        }
    }))
}

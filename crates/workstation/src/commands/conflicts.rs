//! `rushes conflicts` and `rushes resolve`.

use anyhow::{Context as _, bail, ensure};
use futures::{StreamExt, stream};
use rushes_drive::side_name;
use rushes_ledger::{self as ledger, Answer, Change, DrivePath, Entry, FileId, Keep, Query};

use super::{Context, drive_path, sync};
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
    let conflicts = open_under(context, context.file_or_deleted().await?).await?;
    Ok(conflicts.iter().map(|(path, entry)| describe(context, path, entry)).collect())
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
        side.op,
        side.content.clone().unwrap_or(ledger::Content::Empty),
        side.modified_ns,
    )
}

pub(super) async fn resolve(context: &Context<'_>, choice: &Choice) -> anyhow::Result<Resolved> {
    // This machine's queued saves join the conflict first, so that `mine` means the latest.
    sync::settle(context).await;
    let under = context.file_or_deleted().await?;
    let conflicts = open_under(context, under).await?;
    ensure!(!conflicts.is_empty(), "it has no open conflict; see `rushes conflicts`");
    let is_one_file = conflicts.iter().all(|(_, entry)| entry.id == under);
    ensure!(
        is_one_file || !matches!(choice, Choice::File(_)),
        "it is a folder; keep current, mine or both, or name one file"
    );

    let mut copy_needed = false;
    let mut changes = Vec::new();
    for (path, entry) in &conflicts {
        let keep = choose(context, path, entry, choice)
            .with_context(|| format!("{path} was not resolved"));
        copy_needed |= matches!(keep, Ok(None));
        let seen = entry.sides.iter().map(|side| side.op).collect();
        let resolve = |keep: Option<Keep>| Change::Resolve {
            file: entry.id,
            current: entry.made_by,
            seen,
            keep: keep.unwrap_or(Keep::Current),
        };
        changes.push((path.clone(), keep.map(resolve)));
    }
    let results = stream::iter(changes).map(|(path, change)| async move {
        context.request(change?).await.with_context(|| format!("{path} was not resolved"))?;
        Ok(context.absolute(&path))
    });
    let results = results.buffered(RESOLVES_AT_ONCE).collect().await;
    let _ = follow::catch_up(context.parts).await;
    Ok(Resolved { paths: super::all_or_first_error(results)?, copy_needed })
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
                is_beside(&side_name(entry, side)) || *file == *side_file(context, entry, side)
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

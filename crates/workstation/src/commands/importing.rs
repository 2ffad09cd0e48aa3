//! What `rushes import` needs beyond a program's calls. It remembers versions from its earlier runs,
//! so it names the base of each change itself.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use futures::{StreamExt, stream};
use rushes_drive::{Caller, Content, Order, Replacing, Stat};
use rushes_format::FileRef;
use rushes_hub_api::HubError;
use rushes_ledger::{
    self as ledger, Change, DrivePath, FileId, Name, OpId, Place, Position, Query, Seen, Verdict,
};

use super::history::or_none_yet;
use super::{Context, drive_path};
use crate::ask;
use crate::control::{Holding, Naming};

/// Each waits for a commit.
const CHANGES_AT_ONCE: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(200);
const HASHED_AT_ONCE_BYTES: usize = 8 << 20;

pub(super) async fn order(
    context: &Context<'_>,
    content: [u8; 32],
    replacing: Replacing,
) -> Result<()> {
    let copy = context.stat(&context.path).await?.and_then(holding);
    let copy = copy.filter(|it| it.content == Some(content));
    let copy = copy.context("its copy has been changed or deleted")?;
    let order = Order { copy: copy.file, verified: copy.version, replacing };
    context.parts.local.with_drive(|drive, _| drive.judge_mut().take_order(order));
    Ok(())
}

fn below(context: &Context<'_>, path: &OsStr) -> Result<DrivePath> {
    drive_path(context.parts, context.in_mount(&context.path).join(path).as_os_str())
}

pub(super) async fn holdings(
    context: &Context<'_>,
    paths: &[OsString],
) -> Result<Vec<Option<Holding>>> {
    let mut all = Vec::new();
    for path in paths {
        all.push(context.stat(&below(context, path)?).await?.and_then(holding));
    }
    Ok(all)
}

fn holding((stat, file): (Stat, FileId)) -> Option<Holding> {
    let saved = stat.saved?;
    let content = match saved.content {
        Content::Folder | Content::Colleagues(_) => return None,
        Content::Staged { .. } => None,
        Content::Empty => Some([0; 32]),
        Content::Blocks(file) => Some(file.root.0),
        Content::Symlink(target) => Some(blake3::hash(&target).into()),
    };
    Some(Holding { file, version: saved.version, content, is_conflicted: stat.conflicted })
}

pub(super) async fn item(
    context: &Context<'_>,
    file: FileId,
    version: OpId,
) -> Result<Option<ledger::Version>> {
    let history = ask::pages(context.parts, |from| Query::History { file, from }).await;
    Ok(or_none_yet(history)?.into_iter().find(|it: &ledger::Version| it.op == version))
}

/// It waits out an outage, as the rest of an import does.
pub(super) async fn since(
    context: &Context<'_>,
    earlier: Option<Position>,
) -> Result<(bool, Position)> {
    let hub = &context.parts.hub;
    loop {
        // If it were read afterwards, a loss in between would go unnoticed.
        let now = context.parts.local.peek(|drive| drive.position());
        let Some(earlier) = earlier else { return Ok((false, now)) };
        hub.online().await;
        match hub.query_or_refusal(Query::Rights, earlier).await {
            Ok(_) if now.index < earlier.index => return Ok((false, earlier)),
            Ok(_) => return Ok((false, now)),
            Err(HubError::HistoryLost) => return Ok((true, now)),
            Err(error) if error.is_transient() => tokio::time::sleep(RETRY_DELAY).await,
            Err(error) => return Err(error.into()),
        }
    }
}

pub(super) async fn hash_of(
    context: &Context<'_>,
    file: FileId,
    version: OpId,
) -> Result<Option<[u8; 32]>> {
    let item = item(context, file, version).await?.filter(|it| it.expired.is_none());
    Ok(match item.and_then(|it| it.content) {
        None | Some(ledger::Content::Folder) => None,
        Some(ledger::Content::Empty) => Some(blake3::hash(&[]).into()),
        Some(ledger::Content::Symlink(target)) => Some(blake3::hash(&target).into()),
        Some(ledger::Content::Blocks(file)) => Some(hash_blocks(context, file).await?.into()),
    })
}

async fn hash_blocks(context: &Context<'_>, file: FileRef) -> Result<blake3::Hash> {
    let (reader, mut hasher) =
        (context.parts.readers.open(file, None).await?, blake3::Hasher::new());
    for offset in (0..file.size).step_by(HASHED_AT_ONCE_BYTES) {
        let len = (file.size - offset).min(HASHED_AT_ONCE_BYTES as u64);
        for bytes in reader.read(offset, len as usize).await? {
            hasher.update(&bytes);
        }
    }
    Ok(hasher.finalize())
}

pub(super) async fn delete(
    context: &Context<'_>,
    versions: Vec<(OsString, OpId)>,
) -> Vec<Result<bool, String>> {
    stream::iter(versions)
        .map(|(path, version)| delete_one(context, path, version))
        .buffered(CHANGES_AT_ONCE)
        .map(|outcome| outcome.map_err(|error| format!("{error:#}")))
        .collect()
        .await
}

async fn delete_one(context: &Context<'_>, path: OsString, version: OpId) -> Result<bool> {
    let mut path = below(context, &path)?;
    let name = path.0.pop();
    let Some((name, (_, folder))) = name.zip(context.stat(&path).await?) else { return Ok(true) };
    let verdict =
        context.request(Change::Clear(Seen { at: Place { folder, name }, version })).await?;
    Ok(!matches!(verdict, Verdict::Conflict { .. }))
}

/// Through the mount, each would take a dozen calls and a sync, and the renames of a folder go one by one.
pub(super) async fn name(context: &Context<'_>, uid: u32, copies: Vec<Naming>) -> Vec<bool> {
    let named = stream::iter(copies).map(|it| name_one(context, uid, it));
    named.buffered(CHANGES_AT_ONCE).map(|it| it.is_ok()).collect().await
}

async fn name_one(context: &Context<'_>, uid: u32, naming: Naming) -> Result<()> {
    let (parts, mut path) = (context.parts, below(context, &naming.copy)?);
    let (stat, _) = context.stat(&path).await?.context("it has gone")?;
    let (version, file) = match stat.saved.map(|it| (it.version, it.content)) {
        Some((version, Content::Blocks(file))) if file.size <= Naming::MAX_BYTES => (version, file),
        _ => bail!("it is not small and committed"),
    };
    ensure!(hash_blocks(context, file).await? == naming.hash, "it read back differently");

    let name = Name::new(naming.name.as_bytes())?;
    path.0.pop();
    path.0.push(name.clone());
    ensure!(context.stat(&path).await?.is_none(), "its name is taken");
    let folder = parts.local.peek(|drive| drive.file_id(stat.parent)).context("it has gone")?;
    let [from, to] = [stat.name, name].map(|name| Seen { at: Place { folder, name }, version });
    let user = Caller { uid, ..Caller::default() };
    let basis =
        parts.local.with_drive(|drive, now| drive.judge_mut().basis(now, &user, &to.at, None));
    ensure!(basis.base.version().is_none(), "its rename is a save, as its user knew a file there");
    let change = Change::Move { from: from.clone(), to: to.at.clone(), is_render: false };
    if let Verdict::Committed { .. } = context.request(change).await? {
        parts
            .local
            .with_drive(|drive, now| drive.judge_mut().note_ordered_move(now, &user, &from, &to));
    }
    Ok(())
}

//! `rushes sync`, and the waits that other commands share with it.

pub(super) mod lacking;
mod unread;

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use rushes_drive::Drive;
use rushes_format::BlockId;
use rushes_ledger::{DrivePath, FileId, Located, Query};
use tokio::time::{sleep, timeout};

use super::Context;
use crate::control::Progress;
use crate::journal::set_aside;
use crate::{ask, follow};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// Looking at the queue after every call into the drive would slow the programs that fill it.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// How long a command that reports waits for this machine's own saves to show in its answer.
/// An unlink or a rename takes two seconds of that.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(5);

/// A program's own listing waits behind these.
const MAX_LISTINGS_AT_ONCE: usize = 256;

/// Returns a complaint for each save under the path that has left the queue refused or damaged,
/// or that could not be sent yet.
pub(super) async fn sync(context: &Context<'_>, archived: bool) -> anyhow::Result<Vec<String>> {
    let (local, mut under) = (&context.parts.local, nearest_existing(context).await);
    local.await_late_saves(|drive, now| drive.late_saves_under(now, under)).await;
    let (mark, emptied) =
        local.with_drive(|drive, now| (drive.hurry(now, under), drive.emptyings_left(under)));
    loop {
        let drained = drain_by(context, under, Drive::progress_at_path).await;
        match follow::catch_up(context.parts).await {
            // A hub that has lost history makes the drive queue the saves that it lacks.
            Ok(follow::CaughtUp::AfterLostHistory) => {}
            Ok(follow::CaughtUp::Plainly) if drained.is_ok() => {
                // A colleague's move, only now heard of, may have brought queued saves under the path.
                under = nearest_existing(context).await;
                local.with_drive(|drive, _| drive.note_moved_under(under));
                if local.peek(|drive| drive.progress_at_path(under, mark)) == Ok(true)
                    && refresh(context, under).await
                {
                    break;
                }
            }
            // Only now is it certain that whatever held a change has not just ended.
            Ok(follow::CaughtUp::Plainly) => {
                drain_by(context, under, Drive::progress_at_path).await?
            }
            Err(_) if let Err(held) = drained => return Err(held),
            Err(error)
                if error.is_transient() || error == rushes_hub_api::HubError::HistoryLost =>
            {
                context.report(format!("waiting: {error}"));
                sleep(PROGRESS_INTERVAL).await;
            }
            Err(error) => bail!(error),
        }
    }
    follow::vouch_for(context.parts, FileId::ROOT).await;
    let mut lost = Vec::new();
    if archived {
        // What was saved there may be anywhere, if a colleague has renamed it or renames it meanwhile.
        let named = async || context.stat(&context.path).await.map(|it| it.map(|(_, file)| file));
        let before = named().await?;
        ensure!(before.is_some(), "it does not exist; if it was renamed, give its new path");
        wait_for_archive(context).await;
        ensure!(named().await? == before, "it has just been renamed or replaced; sync it again");
        lost.extend(lacking::complaints(context).await?);
        lost.extend(unread::complaints(context).await?);
    }
    let emptied =
        emptied.iter().filter(|path| context.is_within(path, &context.path)).map(|path| {
            format!(
                "{path} is empty on this workstation only, as a running program may yet fill it; \
             sync again when that has written or ended"
            )
        });
    Ok(emptied.chain(unsent(context)).chain(lost).collect())
}

/// Lists the folders that have not been used since an absence, which would show an earlier state
/// offline. Returns false if the hub was lost meanwhile.
async fn refresh(context: &Context<'_>, under: FileId) -> bool {
    let local = &context.parts.local;
    for folders in local.peek(|drive| drive.stale_folders(under)).chunks(MAX_LISTINGS_AT_ONCE) {
        local.with_drive(|drive, _| drive.refresh(folders.iter().copied()));
        if !matches!(follow::catch_up(context.parts).await, Ok(follow::CaughtUp::Plainly))
            || !context.parts.hub.is_online()
        {
            return false;
        }
    }
    true
}

fn unsent(context: &Context<'_>) -> Vec<String> {
    let mut kept = context.parts.local.peek(|drive| drive.saves_kept_here());
    kept.retain(|path| context.is_within(path, &context.path) || is_kept_beside(context, path));
    let kept = kept.iter().map(|path| {
        format!("{path} was not sent, and is on this workstation only; rename or delete it")
    });
    // Nothing says where a save was made that the queue has lost, so it counts for every path.
    let aside = context.parts.data.join(set_aside::FOLDER);
    let lost = aside.exists().then(|| format!("{} {}", aside.display(), set_aside::EXPLANATION));
    kept.chain(lost).collect()
}

/// Whether `kept` is the named file with a note in its name, as a save of that file gets when it is not sent.
fn is_kept_beside(context: &Context<'_>, kept: &DrivePath) -> bool {
    let file = &context.path;
    let Some((noted, name)) = kept.0.last().zip(file.0.last()) else { return false };
    let text = String::from_utf8_lossy(noted.as_bytes());
    let mut notes = text.split(" (").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    notes.any(|note| {
        let beside = [&file.0[..file.0.len() - 1], &[name.with_note(note)]].concat();
        context.is_within(kept, &DrivePath(beside))
    })
}

/// Waits until what is queued under `under` now has been decided. Fails if any of it is held.
pub(super) async fn drain(context: &Context<'_>, under: FileId) -> anyhow::Result<()> {
    context.parts.local.await_late_saves(|drive, now| drive.late_saves_under(now, under)).await;
    drain_by(context, under, Drive::progress).await
}

async fn drain_by(
    context: &Context<'_>,
    under: FileId,
    progress: fn(&Drive, FileId, u64) -> Result<bool, String>,
) -> anyhow::Result<()> {
    let (local, publisher) = (&context.parts.local, &context.parts.publisher);
    let mark = local.with_drive(|drive, now| drive.hurry(now, under));
    let sent_before = publisher.sent_bytes();
    let decided = async {
        loop {
            let changed = local.changed();
            if local.peek(|drive| progress(drive, under, mark)).map_err(|held| anyhow!(held))? {
                return Ok(());
            }
            changed.await;
            if local.peek(|drive| progress(drive, under, mark)) == Ok(false) {
                sleep(MIN_CHECK_INTERVAL).await;
            }
        }
    };
    let reporting = async {
        let mut total_bytes = 0;
        loop {
            sleep(PROGRESS_INTERVAL / 2).await;
            let status = local.peek(|drive| drive.status(under));
            total_bytes = status.queued_bytes.max(total_bytes);
            let problem = context.parts.hub.offline_reason().map(|reason| reason.to_string());
            let problem = problem.or_else(|| publisher.problem());
            let doing = match problem {
                Some(problem) => format!("waiting with {} queued: {problem}", status.queued),
                None => format!("sending {} queued", status.queued),
            };
            let done_bytes =
                (publisher.sent_bytes() - sent_before).max(total_bytes - status.queued_bytes);
            context.progress.send_replace(Progress {
                doing,
                done_bytes: done_bytes.min(total_bytes),
                total_bytes,
            });
            sleep(PROGRESS_INTERVAL / 2).await;
        }
    };
    tokio::select! {
        result = decided => result,
        never = reporting => never,
    }
}

/// Gives this machine's queued saves a moment to reach the hub, and catches up with it. A report
/// is still useful without either, so failure is not an error.
pub(super) async fn settle(context: &Context<'_>) {
    if context.parts.hub.offline_reason().is_none() {
        let under = nearest_existing(context).await;
        let _ = timeout(SETTLE_TIMEOUT, drain(context, under)).await;
        let _ = timeout(SETTLE_TIMEOUT, follow::catch_up(context.parts)).await;
    }
}

/// A path that was just deleted or renamed away still has changes queued under its folder.
async fn nearest_existing(context: &Context<'_>) -> FileId {
    let mut path = context.path.clone();
    loop {
        if let Ok(Some((_, file))) = context.stat(&path).await {
            return file;
        }
        if path.0.pop().is_none() {
            return FileId::ROOT;
        }
    }
}

async fn wait_for_archive(context: &Context<'_>) {
    let parts = context.parts;
    let (committed, mut waiting) = (parts.archive.committed(), Vec::new());
    for (root, files) in committed.iter().cloned() {
        for file in files {
            let located = ask::file(parts, Query::File(file)).await;
            if !located.is_ok_and(|located| !context.is_within(&located.path, &context.path)) {
                waiting.push(root);
                break;
            }
        }
    }
    // A resolve, or a colleague's copy, can give one of the others to a file that was not saved here.
    if waiting.len() < committed.len() {
        let shown = roots_shown(context).await;
        let roots = committed.iter().map(|(root, _)| *root);
        waiting.extend(roots.filter(|it| shown.as_ref().map_or(true, |all| all.contains(it))));
    }
    context.report("waiting for the store to receive what is committed");
    parts.archive.wait_for(&waiting).await;
}

/// Those of the files that are at or under the path now.
async fn roots_shown(context: &Context<'_>) -> anyhow::Result<HashSet<BlockId>> {
    let Some((_, under)) = context.stat(&context.path).await? else { return Ok(HashSet::new()) };
    let mut all: Vec<Located> =
        ask::pages(context.parts, |from| Query::Tree { under, from }).await?;
    if under != FileId::ROOT {
        all.push(ask::file(context.parts, Query::File(under)).await?);
    }
    Ok(all.iter().filter_map(|it| Some(it.entry.content.blocks()?.root)).collect())
}

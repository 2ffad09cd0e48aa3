//! What `sync --archived` does about anyone's copies and edits that the store has yet to read.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use rushes_format::{BlockId, Receipt};
use rushes_hub_api::HubError;
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{DrivePath, Query, Unarchived};
use rushes_store::{StoreError, Walked};
use tokio::time::sleep;

use super::lacking::{CHECK_INTERVAL, UNMENDED, patiently};
use crate::ask;
use crate::commands::Context;
use crate::publish::archive;

const AT_ONCE: usize = 32;
/// To read a file that seems to have been mended, as only so many faults are named each time.
const MAX_ATTEMPTS: usize = 4;

/// Has the store read those under the path, and complains of each that no office can mend.
pub(super) async fn complaints(context: &Context<'_>) -> Result<BTreeSet<String>, HubError> {
    let files = patiently(context, || unread_files(context)).await?;
    if !files.is_empty() {
        context.report("waiting for the store to read the blocks that copies and edits inherit");
    }
    let read = |(path, root)| async move { (path, root, read(context, root).await) };
    let mut reads = stream::iter(files).map(read).buffer_unordered(AT_ONCE);
    let (mut complaints, mut whole) = (BTreeSet::new(), Vec::new());
    while let Some((path, root, read)) = reads.next().await {
        match read {
            Ok(Some(receipt)) => whole.push((root, receipt)),
            Ok(None) => complaints.extend(path.map(|it| format!("{it} {UNMENDED}"))),
            Err(why) => complaints
                .extend(path.map(|it| format!("{it} cannot be checked in the bucket: {why}"))),
        }
    }
    for batch in whole.chunks(MAX_LISTED_IDS) {
        // Otherwise the hub finds out for itself.
        drop(context.parts.hub.archived(batch.into()).await);
        archive::handle_read(context.parts, batch.into()).await;
    }
    Ok(complaints)
}

/// Each has its path, unless it has been replaced.
///
/// A colleague's save that another office is still uploading is theirs to wait for.
async fn unread_files(
    context: &Context<'_>,
) -> Result<Vec<(Option<DrivePath>, BlockId)>, HubError> {
    let parts = context.parts;
    let mut all: Vec<Unarchived> = ask::pages(parts, |from| Query::Unarchived { from }).await?;
    all.retain(|it| it.is_unread && it.holders.is_empty());
    let own = parts.archive.unread().into_iter();
    let own = own.flat_map(|(root, files)| files.into_iter().map(move |file| (root, file)));
    let saves = BTreeSet::from_iter(all.iter().map(|it| (it.root, it.file)).chain(own));
    let locate = |(root, file)| async move {
        match ask::file(parts, Query::File(file)).await {
            Ok(it) if context.is_within(&it.path, &context.path) => {
                Ok(Some((it.shows(root).then_some(it.path), root)))
            }
            Ok(_) | Err(HubError::Refused(_)) => Ok(None),
            Err(error) => Err(error),
        }
    };
    let located = stream::iter(saves).map(locate).buffer_unordered(AT_ONCE);
    located.try_filter_map(|it| std::future::ready(Ok(it))).try_collect().await
}

/// `None` if it has a fault that nobody mends.
async fn read(context: &Context<'_>, root: BlockId) -> Result<Option<Receipt>, StoreError> {
    let store = context.parts.swarm.store();
    let attempt = || async {
        for _ in 0..MAX_ATTEMPTS {
            let is_sound = store.unsound(root, false).await?.is_empty();
            match store.seek([root].into()).await.remove(&root).expect("it was sought")? {
                Walked::Whole(receipt) if is_sound => return Ok(Some(receipt)),
                Walked::Whole(_) => {}
                Walked::Missing(_) => break,
            }
        }
        Ok(None)
    };
    loop {
        match attempt().await {
            Err(StoreError::Unreachable) => sleep(CHECK_INTERVAL).await,
            read => return read,
        }
    }
}

//! Noticing that a version has reached the store. Its author usually says so first, but it may
//! have been switched off while its office finished the upload.

mod stocktaking;

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rushes_ledger::{self as ledger, Answer, Cursor, Query, Time, Unarchived};
use rushes_store::{StoreClient, StoreError, Walked, archiving_delay};
use rushes_wire::Identity;
use tokio::sync::watch;

use super::Service;

/// One page of unarchived versions is checked this often.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const WALKS_AT_ONCE: usize = 4;

impl Service {
    pub(super) async fn notice_archived(&self, identity: &Identity) {
        // Reading can take hours, and must not hold up the versions that need none.
        let [found, read] = [false, true].map(|it| self.check_unarchived(identity, it));
        tokio::join!(found, read, self.take_stock(identity));
    }

    async fn check_unarchived(&self, identity: &Identity, are_unread: bool) {
        let mut from = Cursor::default();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if self.replica.is_leader() {
                match self.check_page(identity, from.clone(), are_unread).await {
                    Ok(next) => from = next.unwrap_or_default(),
                    Err(error) => tracing::debug!(%error, "cannot check what has been archived"),
                }
            }
        }
    }

    fn store_client(&self, identity: &Identity) -> StoreClient {
        let roster = self.directory.beacon().borrow().roster_for(identity.peer());
        StoreClient::start(identity.clone(), watch::channel(roster.store_addresses()).1)
    }

    async fn check_page(
        &self,
        identity: &Identity,
        from: Cursor,
        are_unread: bool,
    ) -> Result<Option<Cursor>> {
        let (asker, query) = (identity.id().into(), Query::Unarchived { from });
        let view = self.replica.view()?;
        let answer = self.read(&view, move |view| ledger::query(view, &asker, &query)).await??;
        drop(view);
        let Answer::Unarchived(mut page) = answer else { unreachable!("answered with {answer:?}") };
        page.items.retain(|it| it.is_unread == are_unread);
        // Its author goes first. A file's other versions then add little.
        let now = Time(UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let is_due = |it: &&Unarchived| now.since(it.committed) > 2 * archiving_delay(it.size);
        let quick = page.items.iter().filter(|it| it.is_quick);
        let due_files = BTreeSet::from_iter(quick.filter(is_due).map(|it| it.file));
        page.items.retain(|it| !it.is_quick || due_files.contains(&it.file));
        if page.items.is_empty() {
            return Ok(page.next);
        }

        let (store, survey) = (&self.store_client(identity), rand::random());
        let walks = stream::iter(page.items).map(|version| async move {
            Ok::<_, StoreError>(match store.receipt_in(survey, version.root).await? {
                Walked::Whole(receipt)
                    if !are_unread || store.unsound(version.root, false).await == Ok(vec![]) =>
                {
                    Some((version.root, receipt))
                }
                Walked::Whole(_) | Walked::Missing(_) => None,
            })
        });
        let walked: Vec<_> = walks.buffer_unordered(WALKS_AT_ONCE).try_collect().await?;
        let whole: Vec<_> = walked.into_iter().flatten().collect();
        for batch in whole.chunks(ledger::limits::MAX_LISTED_IDS) {
            self.archived(batch.to_vec()).await?;
        }
        Ok(page.next)
    }
}

//! Once the bucket may have gone back, the leader has the store look for every kept version, and ask
//! every office for what it lacks. A copy of a bucket can have a commit without its blocks, and the
//! author may never return. The ledger keeps the progress, so a new leader goes on from there.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{
    self as ledger, Action, Answer, Appraisal, Command, Cursor, Keeping, Query, Shortfall,
    StockStep, Stocktaking, Tenure,
};
use rushes_store::{StoreError, Walked};
use rushes_wire::Identity;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::service::Service;
use crate::service::unrecorded::Wait;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Between searches for what is lacking. It doubles while nothing turns up.
const FIRST_REST: Duration = Duration::from_secs(1);
const MAX_REST: Duration = Duration::from_secs(600);
const WALKS_AT_ONCE: usize = 8;

impl Service {
    pub(super) async fn take_stock(&self, identity: &Identity) {
        let more_lacking = Notify::new();
        let looking = async {
            loop {
                let looked = self.look_for_next_page(identity, &more_lacking).await;
                if !looked.inspect_err(note_failure).unwrap_or(false) {
                    sleep(CHECK_INTERVAL).await;
                }
            }
        };
        let seeking = async {
            let mut rest = FIRST_REST;
            loop {
                let sought = self.seek_lacking(identity).await.inspect_err(note_failure);
                let is_in_vain = sought.unwrap_or(false);
                rest = if is_in_vain { MAX_REST.min(2 * rest) } else { FIRST_REST };
                let _ = timeout(rest, more_lacking.notified()).await;
            }
        };
        tokio::join!(looking, seeking);
    }

    /// Returns whether there was one.
    async fn look_for_next_page(&self, identity: &Identity, more_lacking: &Notify) -> Result<bool> {
        if !self.replica.is_leader() {
            return Ok(false);
        }
        let Stocktaking { setback, next } = self.stocktaking().await?;
        let Some(from) = next else { return Ok(false) };
        let answer = self.ask_ledger(Query::Appraisals { trial: None, from }).await?;
        let Answer::Appraisals(page) = answer else { unreachable!("answered with {answer:?}") };

        let (store, survey) = (&self.store_client(identity), rand::random());
        let kept = page.items.into_iter().filter(|it| it.tenure != Tenure::Expired);
        let walks = stream::iter(kept).map(|Appraisal { id, root, .. }| async move {
            (Shortfall { id, root }, store.receipt_in(survey, root).await)
        });
        let (mut walks, mut lacking) = (walks.buffer_unordered(WALKS_AT_ONCE), Vec::new());
        while let Some((version, walked)) = walks.next().await {
            lacking.extend((!self.is_whole(&walked)?).then_some(version));
        }
        // Authors are sending their own saves again, and a store may have failed only for a moment.
        let found = store.seek(lacking.iter().map(|it| it.root).collect()).await;
        lacking.retain(|it| !self.is_whole(&found[&it.root]).unwrap_or(false));
        for batch in lacking.chunks(MAX_LISTED_IDS) {
            self.record_stock(setback, StockStep::Lacking(batch.into())).await?;
            more_lacking.notify_one();
        }
        self.record_stock(setback, StockStep::Reached(page.next)).await.map(|()| true)
    }

    /// Returns whether some are lacking, and none of them has turned up.
    async fn seek_lacking(&self, identity: &Identity) -> Result<bool> {
        let (mut next, mut sought_count, mut cleared_count) = (Some(Cursor::default()), 0, 0);
        while let Some(from) = next.filter(|_| self.replica.is_leader()) {
            let setback = self.stocktaking().await?.setback;
            let answer = self.ask_ledger(Query::Shortfalls { from }).await?;
            let Answer::Shortfalls(page) = answer else { unreachable!("answered with {answer:?}") };
            if page.items.is_empty() {
                break;
            }
            let kept = page.items.iter().filter(|(_, is_kept)| *is_kept);
            let found = self.store_client(identity).seek(kept.map(|it| it.0.root).collect()).await;
            let mut cleared = Vec::new();
            for (Shortfall { id, root }, is_kept) in &page.items {
                cleared.extend((!is_kept || self.is_whole(&found[root])?).then_some(*id));
            }
            sought_count += page.items.len();
            cleared_count += cleared.len();
            if !cleared.is_empty() {
                self.record_stock(setback, StockStep::Cleared(cleared)).await?;
            }
            next = page.next;
        }
        Ok(sought_count > 0 && cleared_count == 0)
    }

    /// Fails if the answer says nothing of this version. One that the bucket will not give is lacking.
    fn is_whole(&self, walked: &Result<Walked, StoreError>) -> Result<bool> {
        match walked {
            Ok(Walked::Whole(receipt)) => {
                let replaced_at = ledger::bucket_record(&self.replica.applied_view()).replaced_at;
                ensure!(Some(receipt.epoch()) >= replaced_at, "a store has the former bucket");
                Ok(true)
            }
            Err(error @ StoreError::Unreachable) => Err(error.clone().into()),
            Ok(Walked::Missing(_)) | Err(_) => Ok(false),
        }
    }

    async fn stocktaking(&self) -> Result<Stocktaking> {
        match self.ask_ledger(Query::Stocktaking).await? {
            Answer::Stocktaking(progress) => Ok(progress),
            answer => unreachable!("answered with {answer:?}"),
        }
    }

    async fn ask_ledger(&self, query: Query) -> Result<Answer> {
        let (asker, view) = (self.id.into(), self.replica.view()?);
        Ok(self.read(&view, move |view| ledger::query(view, &asker, &query)).await??)
    }

    async fn record_stock(&self, setback: u64, step: StockStep) -> Result<()> {
        let action = Action::Keep(Keeping::TakeStock(setback, step));
        self.commit(Command::Manage { actor: self.id.into(), action }, Wait::Always).await?;
        Ok(())
    }
}

fn note_failure(error: &anyhow::Error) {
    tracing::debug!(%error, "cannot look for what the bucket lacks");
}

//! Keeping the bucket's copy of the register of revocations and rights ahead of any backup.
//!
//! Each replica writes its own, and heeds all that are there first, so none is overwritten unread.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rushes_ledger::{self as ledger, Action, Command, Event, News, Reply, members};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::timeout;

use super::{Backups, PATIENCE};
use crate::replica::store_addresses;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Workstations may be waiting for a new leader to read the bucket.
const LEAD_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A store that takes a request and never answers must not stop the next attempt.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);

impl Backups {
    pub async fn keep_register(self: Arc<Self>) {
        let (mut changes, mut is_due, mut epoch) = (self.replica.subscribe(), true, 0);
        loop {
            let is_of_it = |it: &Event| matches!(it.news, News::Member(_) | News::Rights(_));
            let watching = async {
                loop {
                    is_due |= match changes.recv().await {
                        Ok(applied) => applied.events.iter().any(is_of_it),
                        Err(RecvError::Lagged(_)) => true,
                        Err(RecvError::Closed) => return,
                    }
                }
            };
            let pause = if self.replica.is_leader() { CHECK_INTERVAL } else { LEAD_CHECK_INTERVAL };
            if timeout(pause, watching).await.is_ok() {
                return;
            }
            // Another bucket, or an older copy of this one, has no register or an outdated one.
            let now = ledger::bucket_record(&self.replica.local_view()).epoch;
            is_due |= std::mem::replace(&mut epoch, now) != now;
            if !self.replica.is_leader() {
                is_due = true;
            } else if is_due
                || self.status.lock().is_register_behind
                || ledger::awaits_registers(&self.replica.local_view())
            {
                is_due = false;
                self.update_register(ATTEMPT_TIMEOUT).await;
            }
        }
    }

    /// For a change that may have taken something away. The leader goes on trying if this fails.
    pub async fn record_withdrawal(&self) {
        self.update_register(PATIENCE).await;
    }

    pub(super) async fn update_register(&self, patience: Duration) {
        let outcome = timeout(patience, self.exchange_registers()).await;
        let failure = outcome.unwrap_or_else(|late| Err(late.into())).err();
        self.status.lock().is_register_behind = failure.is_some();
        if let Some(error) = failure {
            tracing::debug!("the bucket's register is behind: {error:#}");
        }
    }

    async fn exchange_registers(&self) -> Result<()> {
        let _one_at_a_time = self.registering.lock().await;
        let view = self.replica.catch_up().await?;
        let (stores, is_awaited) =
            (store_addresses(&members(&view)), ledger::awaits_registers(&view));
        drop(view);
        if stores.is_empty() {
            return Ok(());
        }
        let shelf = self.shelf_at(stores.clone()).await?;
        let mut registers = shelf.registers().await?;
        registers.retain(|it| ledger::is_unheeded(&self.replica.local_view(), it));
        let end = is_awaited.then_some(Action::StopAwaitingRegisters);
        for action in registers.into_iter().map(Action::Heed).chain(end) {
            let command = Command::Manage { actor: self.identity.id().into(), action };
            if let (_, Reply::Refused(refusal)) = self.replica.propose(command).await? {
                bail!(refusal);
            }
        }
        // The studio's real hub would heed a drill's register, and take away what it lacks.
        ensure!(self.replica.is_followed_by(&stores).await, "no store follows this hub");
        let pages = ledger::register(&self.replica.catch_up().await?);
        for page in pages {
            shelf.put_register(self.identity.id(), &page).await?;
        }
        Ok(())
    }
}

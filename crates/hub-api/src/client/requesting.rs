//! What goes with a request whose sender may stop waiting for it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_ledger::limits::TICKET_TERM;
use rushes_ledger::{Action, Change, Submission, Time};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{HubClient, MAX_LEADERLESS_TIME};
use crate::{Enrolment, HubError};

/// A workstation's proof that its disk is the one that asked for its reservations. Each token is on
/// the disk before the hub hears of it, so a crash loses none that counts.
pub(super) struct Tokens {
    enrolment: Enrolment,
    saved: Mutex<Time>,
    saving: Mutex<()>,
}

impl Tokens {
    pub fn load(enrolment: &Enrolment) -> Arc<Self> {
        let saved = enrolment.token().into();
        Arc::new(Self { enrolment: enrolment.clone(), saved, saving: Mutex::default() })
    }

    pub fn latest(&self) -> Time {
        *self.saved.lock()
    }

    /// It is the hub's time and no count, as a copy could count as far while nothing was reserved.
    /// A disk that takes no more has only its last, and the saves in the same batch must still go.
    async fn draw(self: &Arc<Self>, now: Time) -> Time {
        let this = self.clone();
        let save = move || {
            let _in_order = this.saving.lock();
            let token = now.max(this.latest() + Duration::from_millis(1));
            match this.enrolment.save_token(token) {
                Ok(()) => *this.saved.lock() = token,
                Err(error) => {
                    tracing::warn!(%error, "an earlier copy of this disk could use its next reservation")
                }
            }
        };
        drop(spawn_blocking(save).await);
        self.latest()
    }
}

impl HubClient {
    /// None is sent without a deadline, or it could take effect at any later time.
    pub(super) async fn prepare_requests(&self, all: &mut [Submission]) -> Result<(), HubError> {
        let mut awaited = Vec::from_iter(all);
        awaited.retain(|it| it.operation.change.is_awaited());
        if awaited.is_empty() {
            return Ok(());
        }
        let now = self.log_time().await?;
        for submission in awaited {
            submission.until = Some(now + TICKET_TERM);
            if let (Change::Reserve { .. }, Some(tokens)) =
                (&submission.operation.change, &self.tokens)
            {
                submission.token = Some(tokens.draw(now).await);
            }
        }
        Ok(())
    }

    /// From now on, no copy that has been made of this disk has its reservations.
    pub async fn raise_token(&self) -> Result<(), HubError> {
        let Some(tokens) = &self.tokens else { return Ok(()) };
        let token = tokens.draw(self.log_time().await?).await;
        self.manage(Action::RaiseToken(token)).await.map(drop)
    }

    async fn log_time(&self) -> Result<Time, HubError> {
        self.connection().await?;
        let mut clock = self.clock.clone();
        drop(timeout(MAX_LEADERLESS_TIME, clock.wait_for(Option::is_some)).await);
        let (time, heard) = clock.borrow().ok_or(HubError::NotLeader(None))?;
        Ok(time + heard.elapsed())
    }
}

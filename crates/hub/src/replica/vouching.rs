//! Whether the bucket has vouched for this replica since it started, or was last frozen.
//!
//! Its disk may be an old copy, or the hub may have been recovered while it stood still. Raft cannot
//! tell, since a whole majority can be outdated together. So its clients get no answer until the
//! bucket's log is found to hold nothing that it lacks. The leader's witness reads that log, and any
//! other replica takes the word of one that is vouched for, once it has all that the other shows.
//! A disk that names no bucket may be old too, so it waits for a store to bring one. Nothing of this
//! is stored.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::join_all;
use rushes_ledger::knows;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::links::Target;
use super::protocol::{Request, Response};
use super::standing::Round;
use super::{Replica, Shared, Unavailable};
use crate::witness::Bookmark;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After this the members are looked up again.
const ASKING_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a replica that is asked waits to be vouched for itself.
const ANSWER_DELAY: Duration = Duration::from_millis(400);

/// One start or one freeze. What was found out before the next proves nothing after it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Doubt(u64);

pub(super) struct Vouching(watch::Sender<Progress>);

struct Progress {
    last_running: Round,
    latest: Doubt,
    is_settled: bool,
}

impl Vouching {
    pub fn new() -> Self {
        let progress = Progress { last_running: Round::now(), latest: Doubt(0), is_settled: false };
        Self(watch::Sender::new(progress))
    }

    /// Each caller looks for a freeze itself, as it may be the first to run after one.
    pub fn doubt(&self) -> Option<Doubt> {
        let mut doubt = None;
        self.0.send_if_modified(|it| {
            let was_frozen = !std::mem::replace(&mut it.last_running, Round::now()).is_recent();
            if was_frozen {
                (it.latest, it.is_settled) = (Doubt(it.latest.0 + 1), false);
            }
            doubt = (!it.is_settled).then_some(it.latest);
            was_frozen
        });
        doubt
    }

    fn settle(&self, doubt: Doubt) {
        if self.doubt() == Some(doubt) {
            self.0.send_modify(|it| it.is_settled |= it.latest == doubt);
        }
    }

    pub async fn settled(&self) {
        while self.doubt().is_some() {
            drop(self.0.subscribe().wait_for(|it| it.is_settled).await);
        }
    }
}

impl Replica {
    /// `None` once the bucket has vouched for this replica.
    pub fn doubt(&self) -> Option<Doubt> {
        self.shared.vouching.doubt()
    }

    /// A reading of the bucket's log, begun after `doubt` arose, found nothing that this replica lacks.
    pub(crate) fn settle(&self, doubt: Doubt) {
        self.shared.vouching.settle(doubt);
    }

    pub async fn vouched(&self) {
        self.shared.vouching.settled().await;
    }

    /// Fails while a client must be told nothing.
    pub fn require_vouched(&self) -> Result<(), Unavailable> {
        if self.doubt().is_none() {
            return Ok(());
        }
        self.shared.serving_raft()?;
        Err(Unavailable::Waiting(self.shared.unvouched()))
    }
}

impl Shared {
    /// Completes "waiting for …".
    pub(super) fn unvouched(&self) -> String {
        let what = self.stall().unwrap_or_else(|| "the bucket".into());
        format!(
            "{what}. It has started or stood still, and only the bucket can show that it is up to date"
        )
    }

    /// For a replica that asks: how much it must have.
    pub(super) async fn vouch(&self) -> Result<Bookmark> {
        timeout(ANSWER_DELAY, self.vouching.settled()).await.context("it is not vouched for")?;
        Ok(self.state.backlog().shown)
    }

    async fn take_word_of(&self, other: &Target) -> Option<()> {
        let answer = self.links.call(other, Request::Vouch, Bytes::new(), ASKING_TIMEOUT).await;
        let (_, Response::Vouched(shown)) = answer.ok()? else { return None };
        let is_current = knows(&self.catch_up().await.ok()?, shown.position);
        is_current.then(|| self.state.record(shown))
    }

    async fn seek_word(&self, doubt: Doubt) {
        let ask = async |other: Target| {
            while self.take_word_of(&other).await.is_none() {
                sleep(CHECK_INTERVAL).await;
            }
            self.vouching.settle(doubt);
        };
        let membership = self.membership();
        let others = membership.nodes().filter(|(id, _)| **id != self.id);
        let others = others.map(|(id, it)| Target { id: Some(*id), address: it.address.clone() });
        join_all(Vec::from_iter(others).into_iter().map(ask)).await;
    }
}

pub async fn watch_for_freezes(shared: Arc<Shared>) -> Result<()> {
    loop {
        sleep(CHECK_INTERVAL).await;
        shared.vouching.doubt();
    }
}

pub async fn ask_others(shared: Arc<Shared>) -> Result<()> {
    shared.raft.wait().await;
    loop {
        drop(shared.vouching.0.subscribe().wait_for(|it| !it.is_settled).await);
        if let Some(doubt) = shared.vouching.doubt() {
            tokio::select! {
                _ = timeout(ASKING_TIMEOUT, shared.seek_word(doubt)) => {}
                () = shared.vouching.settled() => {}
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}

//! Putting the log in the bucket between backups, so that a restore can go on from the newest.
//!
//! A large hub's backups are far apart, and no workstation can send an administrator's change again.
//! Each replica writes its own slots, and uses one again once a backup has all that it holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rushes_ledger::{Position, Time, knows, members};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::shelf::{Shelf, Stretch};
use super::{Backups, Manifest, NOT_FOLLOWED, PATIENCE};
use crate::replica::store_addresses;

/// It leaves time for a commit that was just missed to reach the bucket within a minute.
const INTERVAL: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A store that takes a request and never answers must not stop the next attempt.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Shipping {
    progress: watch::Sender<Progress>,
    is_wanted: Notify,
    failure: Mutex<Option<String>>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The index of the last change that only the hub knows.
    wanted: u64,
    /// A restore would get at least this far.
    reached: u64,
    /// When the bucket was last level with this replica.
    level: Option<Instant>,
}

/// What this replica knows of the bucket's stretches, so that it need not read them each time.
#[derive(Default)]
struct Shipped {
    end: Position,
    /// Where each of its own slots ends. One whose writing failed counts, as that may yet land.
    slots: BTreeMap<u64, u64>,
}

impl Shipping {
    pub fn is_behind(&self) -> bool {
        let Progress { wanted, reached, .. } = *self.progress.borrow();
        wanted > reached
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    /// The bucket has everything up to `position`, which was the latest at `time`.
    pub fn note_level(&self, position: Position, time: Instant) {
        self.progress.send_modify(|it| {
            (it.reached, it.level) = (it.reached.max(position.index), it.level.max(Some(time)))
        });
        *self.failure.lock() = None;
    }
}

impl Backups {
    /// For a change that no workstation remembers. This replica goes on trying if it takes too long.
    pub async fn record(&self, position: Position) {
        let Shipping { progress, is_wanted, .. } = &self.shipping;
        progress.send_modify(|it| it.wanted = it.wanted.max(position.index));
        is_wanted.notify_one();
        let mut progress = progress.subscribe();
        drop(timeout(PATIENCE, progress.wait_for(|it| it.reached >= position.index)).await);
    }

    pub async fn keep_shipping(self: Arc<Self>) {
        let (shipping, started, mut shipped) = (&self.shipping, Instant::now(), None);
        loop {
            let _ = timeout(CHECK_INTERVAL, shipping.is_wanted.notified()).await;
            let Progress { reached, level, .. } = *shipping.progress.borrow();
            let is_due = self.replica.is_leader()
                && self.replica.local_view().position().index > reached
                && level.unwrap_or(started).elapsed() >= INTERVAL;
            let mut failure = None;
            if is_due || shipping.is_behind() {
                let outcome = timeout(ATTEMPT_TIMEOUT, self.ship(&mut shipped)).await;
                failure = outcome.unwrap_or_else(|late| Err(late.into())).err();
            }
            *shipping.failure.lock() = failure.map(|error| format!("{error:#}"));
        }
    }

    /// It does nothing if the log does not follow on from the bucket's. A backup is due then.
    async fn ship(&self, known: &mut Option<Shipped>) -> Result<()> {
        let (began, view) = (Instant::now(), self.replica.catch_up().await?);
        let (stores, goal) = (store_addresses(&members(&view)), view.position());
        drop(view);
        if stores.is_empty() {
            self.shipping.note_level(goal, began);
            return Ok(());
        }
        let shelf = self.shelf_at(stores.clone()).await?;
        ensure!(self.replica.is_followed_by(&stores).await, NOT_FOLLOWED);
        let Some(newest) = shelf.list().await?.into_iter().next() else { return Ok(()) };
        if !knows(&self.replica.catch_up().await?, newest.position) {
            return Ok(());
        }
        let shipped = match known {
            Some(shipped) => shipped,
            None => known.insert(self.survey(&shelf, newest.position).await?),
        };
        if shipped.end.index < newest.position.index {
            shipped.end = newest.position;
        }
        shipped.slots.retain(|_, end| *end > newest.position.index);
        while shipped.end.index < goal.index {
            let Some(excerpt) = self.replica.excerpt(shipped.end).await? else {
                // Another replica may have gone further.
                shipped.end = self.survey(&shelf, newest.position).await?.end;
                return Ok(());
            };
            let number = (0..).find(|it| !shipped.slots.contains_key(it)).expect("one is free");
            shipped.slots.insert(number, excerpt.end.index);
            let manifest = Manifest {
                number,
                writer: Some(self.identity.id()),
                slot: format!("log-{number}"),
                attempt: rand::random(),
                taken: Time(self.replica.now_ms()),
                position: excerpt.end,
                rank: self.replica.standing().map_or(0, |standing| standing.rank),
                ..Manifest::default()
            };
            shelf.put_stretch(Stretch { after: shipped.end, manifest }, &excerpt).await?;
            shipped.end = excerpt.end;
        }
        self.shipping.note_level(shipped.end, began);
        Ok(())
    }

    async fn survey(&self, shelf: &Shelf, mut end: Position) -> Result<Shipped> {
        let mut all = shelf.stretches().await?;
        all.sort_by_key(|it| it.after.index);
        let (view, mut slots) = (self.replica.local_view(), BTreeMap::new());
        for stretch in all {
            let Manifest { writer, number, position, .. } = stretch.manifest;
            if stretch.spans(end) && knows(&view, position) {
                end = position;
            }
            slots.extend((writer == Some(self.identity.id())).then_some((number, position.index)));
        }
        Ok(Shipped { end, slots })
    }
}

//! Gives the announcer and the directory their clock, their roster and their messages.

use std::sync::Arc;
use std::time::Duration;

use rushes_cache::{Change, Class, Standing};
use rushes_format::{BlockId, MachineId};
use rushes_office::Member;
use rushes_wire::{Due, Message};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::placement::{Announcement, Cause, Order, Outcome};
use super::{Request, Response, Upkeep};
use crate::Swarm;

/// Changes within this time of the last announcement travel together.
const BATCHING_TIME: Duration = Duration::from_millis(20);
/// Copies that were merely read are told in larger batches: each would cost two messages, and a keeper
/// has already heard of them from their readers.
const MIN_READ_BATCHING_TIME: Duration = Duration::from_secs(1);
const MAX_READ_BATCHING_TIME: Duration = Duration::from_secs(10);
/// A batch is split among the keepers, so in a larger office it must cover a longer time.
const READ_BATCHING_TIME_PER_KEEPER: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Gossip is seldom further behind than this.
const EARLY_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Mends a directory that went wrong because two machines saw roster changes in different orders.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30 * 60);

impl Upkeep {
    pub(super) fn announce(&self, id: BlockId, cause: Cause) {
        self.announcer.lock().handle_change(id, cause);
        self.has_news.notify_one();
    }

    fn handle_change(&self, id: BlockId, change: Change) {
        let cause = match change {
            Change::Added(Standing { class: Class::Read, protected: false }) => {
                self.merely_read.lock().push(id);
                return self.has_read.notify_one();
            }
            Change::Added(_) => Cause::Read,
            Change::Regraded(_) | Change::Used | Change::Evicted => Cause::Routine,
            Change::Damaged => Cause::Loss,
        };
        self.announce(id, cause);
        if change == Change::Damaged {
            let _ = self.losses.send(id);
        }
        if matches!(change, Change::Added(standing) | Change::Regraded(standing) if standing.protected)
        {
            self.archive.handle_protected();
        }
    }
}

impl Swarm {
    pub(super) fn start_keeping(&self) {
        let shared = Arc::downgrade(&self.0);
        self.cache().watch(move |id, change| {
            shared.upgrade().inspect(|shared| shared.upkeep.handle_change(id, change));
        });
        self.spawn(self.clone().run_announcer());
        self.spawn(self.clone().run_directory());
        self.spawn(self.clone().announce_reads());
    }

    async fn announce_reads(self) {
        let upkeep = &self.0.upkeep;
        loop {
            upkeep.has_read.notified().await;
            let time =
                READ_BATCHING_TIME_PER_KEEPER * self.0.office.roster().members().len() as u32;
            sleep(time.clamp(MIN_READ_BATCHING_TIME, MAX_READ_BATCHING_TIME)).await;
            let read = std::mem::take(&mut *upkeep.merely_read.lock());
            read.into_iter().for_each(|id| upkeep.announce(id, Cause::Read));
        }
    }

    /// Returns whether it was taken. If not, it must be made again.
    pub(super) fn take_announcement(&self, from: MachineId, announcement: &Announcement) -> bool {
        let (upkeep, now) = (&self.0.upkeep, self.0.upkeep.started.elapsed());
        let is_taken = upkeep.directory.lock().handle_announcement(from, announcement, now);
        upkeep.has_work.notify_one();
        is_taken
    }

    /// Returns when a block in this machine's directory has as many copies as it is going to get.
    pub(super) async fn fill(&self, id: BlockId) {
        let (upkeep, (done, finished)) = (&self.0.upkeep, oneshot::channel());
        upkeep.directory.lock().handle_warming(id, upkeep.started.elapsed());
        upkeep.warming.lock().entry(id).or_default().push(done);
        upkeep.has_work.notify_one();
        let _ = finished.await;
    }

    async fn run_announcer(self) {
        let (upkeep, mut rosters) = (&self.0.upkeep, self.0.office.watch());
        rosters.mark_changed();
        let mut refresh =
            std::pin::pin!(sleep(REFRESH_INTERVAL.mul_f64(rand::random_range(0.5..1.5))));
        loop {
            tokio::select! {
                () = upkeep.has_news.notified() => {}
                Ok(()) = rosters.changed() => upkeep.announcer.lock().handle_roster(rosters.borrow_and_update().clone(), upkeep.started.elapsed()),
                () = &mut refresh => {
                    refresh.set(sleep(REFRESH_INTERVAL));
                    upkeep.announcer.lock().handle_refresh();
                }
            }
            let due = upkeep.announcer.lock().poll_announcements(|ids| {
                self.cache()
                    .held_in(ids, usize::MAX)
                    .into_iter()
                    .map(|(id, held)| (id, held.standing))
                    .collect()
            });
            for (keeper, announcement) in due {
                self.spawn(self.clone().deliver_announcement(keeper, announcement));
            }
            sleep(BATCHING_TIME).await;
        }
    }

    async fn deliver_announcement(self, keeper: Member, announcement: Announcement) {
        let reply = self.ask(keeper.id, Request::Announce(announcement.clone())).await;
        let is_noted = matches!(reply, Some(Message { head: Response::Noted, .. }));
        // A keeper that has left is not waited for: its successor must hear at once.
        if !is_noted {
            let delay = if reply.is_some() { EARLY_RETRY_DELAY } else { RETRY_DELAY };
            let mut rosters = self.0.office.watch();
            let has_left = rosters.wait_for(|roster| roster.member(keeper.id) != Some(&keeper));
            let _ = tokio::time::timeout(delay, has_left).await;
        }
        let upkeep = &self.0.upkeep;
        upkeep.announcer.lock().handle_outcome(keeper.id, (!is_noted).then_some(announcement));
        upkeep.has_news.notify_one();
    }

    async fn run_directory(self) {
        let (upkeep, mut rosters) = (&self.0.upkeep, self.0.office.watch());
        rosters.mark_changed();
        loop {
            let next_timeout = upkeep.directory.lock().next_timeout();
            tokio::select! {
                () = upkeep.has_work.notified() => {}
                Ok(()) = rosters.changed() => {
                    let roster = rosters.borrow_and_update().clone();
                    upkeep.directory.lock().handle_roster(roster, upkeep.started.elapsed());
                }
                () = sleep_until(upkeep.started + next_timeout.unwrap_or_default()), if next_timeout.is_some() => {}
            }
            let mut directory = upkeep.directory.lock();
            while let Some((holder, order)) = directory.poll_order(upkeep.started.elapsed()) {
                self.spawn(self.clone().deliver_order(holder, order));
            }
            let short = directory.poll_short();
            // Dropping a sender is what tells its waiter.
            upkeep.warming.lock().retain(|id, _| directory.is_working_on(*id));
            metrics::gauge!("rushes_swarm_blocks_in_repair").set(directory.job_count() as f64);
            drop(directory);
            short.into_iter().for_each(|id| upkeep.announce(id, Cause::Loss));
        }
    }

    async fn deliver_order(self, holder: Member, order: Order) {
        let due = if order.standing.protected { Due::Save } else { Due::Repair };
        let began = Instant::now();
        let mut rosters = self.0.office.watch();
        let outcome = tokio::select! {
            outcome = self.order(holder.id, order.clone(), due, None) => outcome,
            Ok(_) = rosters.wait_for(|roster| roster.suspects().contains(&holder.id)) => Outcome::Failed,
        };
        let (id, class, took_ms) = (order.id, order.standing.class, began.elapsed().as_millis());
        tracing::debug!(?id, holder = %holder.address, ?class, ?outcome, took_ms, "order");
        self.0.upkeep.directory.lock().handle_outcome(holder.id, &order, outcome);
        self.0.upkeep.has_work.notify_one();
    }
}

//! Gives the announcer and the directory their clock, their roster and their messages.

use std::sync::Arc;
use std::time::Duration;

use rushes_cache::{Change, Class, Stamp, Standing};
use rushes_format::{BlockId, MachineId};
use rushes_office::Member;
use rushes_wire::{Due, Message};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::placement::{Announcement, Cause, Directory, Entry, Holdings, Order, Outcome};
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

/// Blocks age out of the working set even if nothing happens.
const AGEING_INTERVAL: Duration = Duration::from_secs(60);
/// Work on more blocks than this is kept off the threads that serve reads.
const MAX_BLOCKS_IN_PASSING: usize = 512;

impl Upkeep {
    pub(super) fn announce(&self, id: BlockId, cause: Cause) {
        self.announcer.lock().handle_change(id, cause);
        self.has_news.notify_one();
    }

    fn handle_change(&self, id: BlockId, change: Change) {
        let cause = match change {
            Change::Added(Standing { class: Class::Read, protected: false }) | Change::Used => {
                self.merely_read.lock().push(id);
                return self.has_read.notify_one();
            }
            Change::Added(_) => Cause::Read,
            Change::Regraded(_) | Change::Evicted => Cause::Routine,
            Change::Released => Cause::Archived,
            Change::Damaged | Change::CrowdedOut => Cause::Loss,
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

    /// Acts on the directory, and sends the orders that follow. `is_long` if it may concern many blocks.
    pub(super) async fn direct<T: Send + 'static>(
        &self,
        is_long: bool,
        act: impl FnOnce(&mut Directory, Duration) -> T + Send + 'static,
    ) -> T {
        let (swarm, mut directory) =
            (self.clone(), self.0.upkeep.directory.clone().lock_owned().await);
        let work = move || {
            let (upkeep, timeout) = (&swarm.0.upkeep, directory.next_timeout());
            directory.set_clock(Stamp::now());
            let answer = act(&mut directory, upkeep.started.elapsed());
            swarm.send_orders(&mut directory);
            if directory.next_timeout() != timeout {
                upkeep.has_new_timeout.notify_one();
            }
            answer
        };
        if !is_long {
            return work();
        }
        match spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
            Ok(answer) => answer,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            Err(Err(_shutting_down)) => std::future::pending().await,
        }
    }

    fn send_orders(&self, directory: &mut Directory) {
        let upkeep = &self.0.upkeep;
        while let Some((holder, order)) = directory.poll_order(upkeep.started.elapsed()) {
            self.spawn(self.clone().deliver_order(holder, order));
        }
        // Dropping a sender is what tells its waiter.
        upkeep.warming.lock().retain(|id, _| directory.is_working_on(*id));
        let census = directory.census();
        *upkeep.census.lock() = census;
        metrics::gauge!("rushes_swarm_blocks_in_repair").set(census.repairs_waiting as f64);
    }

    /// Returns whether it was taken. If not, it must be made again.
    pub(super) async fn take_announcement(&self, from: MachineId, news: Announcement) -> bool {
        let is_long = news.copies.len() > MAX_BLOCKS_IN_PASSING || !news.listings.is_empty();
        self.direct(is_long, move |it, now| it.handle_announcement(from, &news, now)).await
    }

    /// Returns when a block in this machine's directory has as many copies as it is going to get.
    pub(super) async fn fill(&self, id: BlockId) {
        let (swarm, (done, finished)) = (self.clone(), oneshot::channel());
        let generation = self.0.office.roster().member(self.id()).map_or(0, |me| me.generation);
        let warm = move |directory: &mut Directory, now| {
            // The announcer would say the same, but too late.
            let own = Entry { id, held: swarm.cache().held(id), cause: Cause::Written };
            let news = Announcement {
                generation,
                keeper_generation: generation,
                clock: Stamp::now(),
                room_bytes: swarm.room_bytes(),
                pinned_bytes: swarm.cache().usage().pinned_bytes,
                listings: Vec::new(),
                copies: vec![own],
            };
            directory.handle_announcement(swarm.id(), &news, now);
            directory.handle_warming(id, now);
            swarm.0.upkeep.warming.lock().entry(id).or_default().push(done);
        };
        self.direct(false, warm).await;
        let _ = finished.await;
    }

    pub(super) fn room_bytes(&self) -> u64 {
        self.cache().capacity_bytes().saturating_sub(self.cache().usage().pinned_bytes)
    }

    async fn run_announcer(self) {
        self.cache_listed().await;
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
            let holdings = Holdings {
                held_in: |ids, limit| self.cache().held_in(ids, limit),
                room_bytes: self.room_bytes(),
                pinned_bytes: self.cache().usage().pinned_bytes,
                clock: Stamp::now(),
            };
            let due = upkeep.announcer.lock().poll_announcements(holdings);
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
        let mut wake_at = Instant::now();
        loop {
            let roster = tokio::select! {
                () = upkeep.has_new_timeout.notified() => None,
                Ok(()) = rosters.changed() => Some(rosters.borrow_and_update().clone()),
                () = sleep_until(wake_at) => None,
            };
            let is_busy = upkeep.census.lock().repairs_waiting > MAX_BLOCKS_IN_PASSING as u64;
            let is_long = is_busy || roster.is_some();
            let step = move |directory: &mut Directory, now| {
                roster.into_iter().for_each(|roster| directory.handle_roster(roster, now));
                directory.next_timeout().unwrap_or(Duration::MAX).min(now + AGEING_INTERVAL)
            };
            wake_at = upkeep.started + self.direct(is_long, step).await;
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
        self.direct(outcome == Outcome::Leaving, move |it, now| {
            it.handle_outcome(holder.id, &order, outcome, now)
        })
        .await;
    }
}

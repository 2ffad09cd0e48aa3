//! Following the hub: listings and changes in one order, across failovers.
//!
//! A listing arrives at its own place among the changes, so a reader that applies items as they
//! come never misses a change and never applies one twice.
//!
//! A path costs a round trip for each folder that was never listed. So with a listing the hub *offers*
//! those of the small folders below, and watches them. Until the feed brings any news an offer is
//! what the hub would answer, and it is used in place of asking. Nobody else sees one that is not used.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_ledger::{Entry, FileId, NameKey, Position, Query, Side, Spot, Stretch};
use rushes_wire::{Call, Priority};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::HubClient;
use super::link::HubConnection;
use crate::crowded::Crowded;
use crate::protocol::{
    FeedId, FeedMessage, FeedOrder, HubProtocol, ListingPage, MAX_EXPLORED_AT_ONCE,
    MAX_WATCHED_FOLDERS, Request, Response, unpack,
};
use crate::{HubError, Step};

const MAX_UNREAD_ITEMS: usize = 16;
const MAX_OFFERED_FOLDERS: usize = 256;
const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(100);
/// A listing fails if the feed has brought nothing for this long, or must start again after this long.
const LISTING_PATIENCE: Duration = Duration::from_secs(30);

/// Positions never go back, except at a `Reset` that says that history was lost.
#[derive(Debug)]
pub enum FeedItem {
    /// Everything that concerns this follower up to `position`. It may be empty. One follows
    /// every resubscription that missed nothing.
    Changes { steps: Vec<Step>, position: Position },
    /// A whole folder at exactly `position`, the feed's current one.
    Listing { folder: FileId, position: Position, entries: Vec<Entry> },
    /// Part of a very wide folder, in answer to [`Watcher::list_around`].
    Stretch { folder: FileId, position: Position, stretch: Stretch },
    /// The hub refused the listing, or could not be reached for it.
    NotListed { folder: FileId, error: HubError },
    /// Changes before `position` were missed: treat every folder as stale, and ask again for
    /// reservations, rights, notices and warm orders. Watches stay, unless there were too many.
    Reset { position: Position, history_lost: bool },
    /// The hub is out of reach. The next `Changes` or `Reset` means that it is back.
    Offline(HubError),
}

pub struct Feed {
    items: mpsc::Receiver<FeedItem>,
    watcher: Watcher,
    _task: AbortOnDropHandle<()>,
}

/// Steers a [`Feed`]. Cheap to clone; its calls never wait, and work from any thread.
#[derive(Clone, Default)]
pub struct Watcher(Arc<Mutex<Wishes>>);

/// What to ask for again after a failover.
#[derive(Default)]
struct Wishes {
    watched: HashSet<FileId>,
    unlisted: HashSet<FileId>,
    /// Since when some have been wanted, and none has been finished.
    unlisted_since: Option<Instant>,
    /// Listings at the feed's position. The hub watches these too, until the subscription ends.
    offered: HashMap<FileId, Vec<Entry>>,
    unreached: Option<Position>,
    /// The end of a long run of changes that is arriving.
    backlog_end: Option<Position>,
    subscription: Option<(HubConnection, FeedId)>,
    /// Wakes the task, to answer from an offer or, while there is no subscription, to fail at once.
    listing_wanted: Arc<tokio::sync::Notify>,
}

impl Feed {
    pub(super) fn start(hub: HubClient, position: Position) -> Self {
        let (sender, items) = mpsc::channel(MAX_UNREAD_ITEMS);
        let watcher = Watcher::default();
        let follower =
            Follower { hub, watcher: watcher.clone(), position, must_reset: false, items: sender };
        Self { items, watcher, _task: AbortOnDropHandle::new(tokio::spawn(follower.run())) }
    }

    /// Cancel-safe.
    pub async fn next(&mut self) -> FeedItem {
        match self.items.recv().await {
            Some(item) => item,
            // The follower ends only with the runtime.
            None => std::future::pending().await,
        }
    }

    pub fn watcher(&self) -> Watcher {
        self.watcher.clone()
    }
}

impl Watcher {
    /// Watches `folder` and asks for its listing. One `Listing` or `NotListed` answers all the
    /// calls made before it arrives.
    pub fn list(&self, folder: FileId) {
        self.list_around(folder, None);
    }

    /// With a key, a `Stretch` may answer instead, and so also any `list` that is made meanwhile.
    pub fn list_around(&self, folder: FileId, key: Option<NameKey>) {
        let mut wishes = self.0.lock();
        wishes.watched.insert(folder);
        if wishes.unlisted.is_empty() {
            wishes.unlisted_since = Some(Instant::now());
        }
        if wishes.unlisted.insert(folder) {
            match key {
                _ if wishes.offered.contains_key(&folder) => {}
                Some(key) => wishes.send(FeedOrder::ListAround(Spot { folder, key })),
                None => wishes.ask_for(folder),
            }
            wishes.listing_wanted.notify_one();
        }
    }

    /// Watches `folder` from some moment soon, without listing it.
    pub fn watch(&self, folder: FileId) {
        let mut wishes = self.0.lock();
        if wishes.watched.insert(folder) {
            wishes.send(FeedOrder::Watch(folder));
        }
    }

    /// A folder whose listing is on its way stays watched.
    pub fn unwatch(&self, folder: FileId) {
        let mut wishes = self.0.lock();
        if !wishes.unlisted.contains(&folder) && wishes.watched.remove(&folder) {
            wishes.offered.remove(&folder);
            wishes.send(FeedOrder::Unwatch(folder));
        }
    }

    /// Whether a long run of changes is still arriving.
    pub fn is_behind(&self) -> bool {
        self.0.lock().backlog_end.is_some()
    }

    /// Makes the feed report a position at or after this one promptly, even if nothing watched
    /// has changed. Use it with [`HubClient::catch_up`].
    pub fn reach(&self, position: Position) {
        self.expect(position);
        self.0.lock().send(FeedOrder::Reach(position));
    }

    /// The hub has answered at this position, which may be ahead of the feed. If the hub loses it,
    /// the feed says that history was lost.
    pub fn expect(&self, position: Position) {
        let mut wishes = self.0.lock();
        wishes.unreached = wishes.unreached.max(Some(position));
    }
}

impl Wishes {
    fn listing_wanted_since(&self) -> Instant {
        self.unlisted_since.filter(|_| !self.unlisted.is_empty()).unwrap_or_else(Instant::now)
    }

    fn ask_for(&self, folder: FileId) {
        // Every workstation lists the root, whether or not anyone is using it.
        let explores = folder != FileId::ROOT && self.unlisted.len() <= MAX_EXPLORED_AT_ONCE;
        self.send(if explores { FeedOrder::Explore(folder) } else { FeedOrder::List(folder) });
    }

    fn keep_offers(&mut self, listings: Vec<(FileId, Vec<Entry>)>) {
        if self.offered.len() + listings.len() > MAX_OFFERED_FOLDERS {
            self.drop_offers();
        }
        // The order for a folder that is wanted already has crossed with its offer.
        let new = listings.into_iter().filter(|(folder, _)| !self.watched.contains(folder));
        self.offered.extend(new);
    }

    fn drop_offers(&mut self) {
        for folder in std::mem::take(&mut self.offered).into_keys() {
            if self.unlisted.contains(&folder) {
                self.ask_for(folder);
            } else if !self.watched.contains(&folder) {
                self.send(FeedOrder::Unwatch(folder));
            }
        }
    }

    /// The offers that have been asked for. None may be older than another answer of the hub's.
    fn take_offers(&mut self, position: Position) -> Vec<FeedItem> {
        if self.unreached.is_some_and(|latest| latest.index > position.index) {
            self.drop_offers();
        }
        let wanted = self.offered.extract_if(|folder, _| self.unlisted.remove(folder));
        wanted.map(|(folder, entries)| FeedItem::Listing { folder, position, entries }).collect()
    }

    fn send(&self, order: FeedOrder) {
        if let Some((connection, feed)) = &self.subscription {
            let request = Request::Steer { feed: *feed, order };
            if connection.notify(request, Bytes::new(), Priority::Waiting).is_err() {
                // A new subscription will carry every wish.
                connection.close();
            }
        }
    }
}

struct Follower {
    hub: HubClient,
    watcher: Watcher,
    position: Position,
    /// Resuming has failed in a way that it would fail again.
    must_reset: bool,
    items: mpsc::Sender<FeedItem>,
}

impl Follower {
    async fn run(mut self) {
        loop {
            match self.hub.connection().await {
                Ok(connection) => {
                    let error = self.follow(&connection).await;
                    self.unsubscribe();
                    if self.watcher.0.lock().listing_wanted_since().elapsed() >= LISTING_PATIENCE {
                        let cause = format!("no listing has arrived whole in {LISTING_PATIENCE:?}");
                        self.fail_listings(&HubError::Unavailable(cause)).await;
                    }
                    if let Err(error) = error {
                        tracing::debug!(%error, "the feed was interrupted");
                        if !error.is_transient() {
                            // Nobody may take a feed that does not move for one with no news.
                            if !std::mem::replace(&mut self.must_reset, true) {
                                self.deliver(FeedItem::Offline(error.clone())).await;
                            }
                            self.fail_listings(&error).await;
                        }
                        sleep(RESUBSCRIBE_DELAY).await;
                    }
                }
                Err(reason) => self.sit_out(reason).await,
            }
        }
    }

    async fn sit_out(&mut self, reason: HubError) {
        self.deliver(FeedItem::Offline(reason.clone())).await;
        let listing_wanted = self.watcher.0.lock().listing_wanted.clone();
        loop {
            self.fail_listings(&reason).await;
            tokio::select! {
                biased;
                () = self.hub.online() => return,
                () = listing_wanted.notified() => {}
            }
            // Whoever wants the listing may have heard of the hub's return before this task did.
            if self.hub.is_online() {
                return;
            }
        }
    }

    async fn fail_listings(&mut self, error: &HubError) {
        let unlisted = std::mem::take(&mut self.watcher.0.lock().unlisted);
        for folder in unlisted {
            self.deliver(FeedItem::NotListed { folder, error: error.clone() }).await;
        }
    }

    /// A restored hub may know the feed's position and have lost a later one. Resuming from that one
    /// makes it say so.
    async fn check_history(&mut self) -> Result<(), HubError> {
        let unreached = self.watcher.0.lock().unreached;
        let Some(latest) = unreached.filter(|it| it.index > self.position.index) else {
            return Ok(());
        };
        match self.hub.query_or_refusal(Query::Rights, latest).await {
            Err(HubError::HistoryLost) => self.position = latest,
            answer => drop(answer?),
        }
        Ok(())
    }

    fn subscribe(&self, connection: &HubConnection) -> Call<HubProtocol> {
        let mut wishes = self.watcher.0.lock();
        let has_too_many = wishes.watched.len() > MAX_WATCHED_FOLDERS;
        if has_too_many {
            wishes.watched = wishes.unlisted.clone();
        }
        let (feed, folders) = (FeedId(rand::random()), wishes.watched.iter().copied().collect());
        let (unlisted, reset) =
            (wishes.unlisted.iter().copied().collect(), has_too_many || self.must_reset);
        let request = Request::Follow { feed, after: self.position, folders, unlisted, reset };
        let call = connection.call(request, Bytes::new(), Priority::Waiting);
        wishes.subscription = Some((connection.clone(), feed));
        wishes.unreached.into_iter().for_each(|position| wishes.send(FeedOrder::Reach(position)));
        call
    }

    fn unsubscribe(&self) {
        let mut wishes = self.watcher.0.lock();
        (wishes.subscription, wishes.backlog_end) = (None, None);
        wishes.offered.clear();
    }

    /// Returns when the client leaves this connection, or the subscription fails or is stuck.
    async fn follow(&mut self, connection: &HubConnection) -> Result<(), HubError> {
        self.check_history().await?;
        let mut call = self.subscribe(connection);
        let (mut listing, listing_wanted) =
            (Vec::new(), self.watcher.0.lock().listing_wanted.clone());
        let (mut moved_at, mut crowded) = (Instant::now(), Crowded::default());
        loop {
            let stuck_at = self.stuck_at(moved_at);
            let items = tokio::select! {
                biased;
                () = self.hub.detached_from(connection) => return Ok(()),
                () = listing_wanted.notified() => self.watcher.0.lock().take_offers(self.position),
                message = call.next() => match unpack(message?)? {
                    Response::Feed(message) => {
                        // A listing comes after every change before it.
                        if !matches!(&message, FeedMessage::Changes { steps, .. } if steps.is_empty()) {
                            moved_at = Instant::now();
                        }
                        self.handle(message, &mut listing, &mut crowded)?
                    }
                    _ => return Err(HubError::wrong_reply()),
                },
                () = sleep_until(stuck_at) => match self.stuck_at(moved_at) > stuck_at {
                    true => continue,
                    false if connection.is_carrying() => {
                        moved_at = Instant::now();
                        continue;
                    }
                    false => return Ok(()),
                },
            };
            for item in items {
                self.deliver(item).await;
            }
        }
    }

    fn stuck_at(&self, moved_at: Instant) -> Instant {
        self.watcher.0.lock().listing_wanted_since().max(moved_at) + LISTING_PATIENCE
    }

    fn handle(
        &mut self,
        message: FeedMessage,
        listing: &mut Vec<Entry>,
        crowded: &mut Crowded<Vec<Side>>,
    ) -> Result<Vec<FeedItem>, HubError> {
        let (mut wishes, mut items) = (self.watcher.0.lock(), Vec::new());
        match message {
            FeedMessage::Changes { mut steps, position, patches } => {
                crowded.complete(&mut steps, patches)?;
                self.position = position;
                if !steps.is_empty() {
                    wishes.drop_offers();
                }
                items.push(FeedItem::Changes { steps, position });
            }
            FeedMessage::Reset { position, history_lost } => {
                (self.position, self.must_reset) = (position, false);
                *crowded = Crowded::default();
                wishes.drop_offers();
                wishes.unreached.take_if(|_| history_lost);
                items.push(FeedItem::Reset { position, history_lost });
            }
            FeedMessage::Behind(end) => wishes.backlog_end = Some(end),
            FeedMessage::Offer(listings) => wishes.keep_offers(listings),
            FeedMessage::Stretch(folder, stretch) => {
                wishes.unlisted.remove(&folder);
                wishes.unlisted_since = Some(Instant::now());
                items.push(FeedItem::Stretch { folder, position: self.position, stretch });
            }
            FeedMessage::Pages(pages) => {
                for ListingPage { folder, entries, is_last } in pages {
                    let listed = entries.map(|entries| listing.extend(entries));
                    if is_last {
                        wishes.unlisted.remove(&folder);
                        wishes.unlisted_since = Some(Instant::now());
                        let (position, entries) = (self.position, std::mem::take(listing));
                        items.push(match listed {
                            Ok(()) => FeedItem::Listing { folder, position, entries },
                            Err(refusal) => FeedItem::NotListed { folder, error: refusal.into() },
                        });
                    }
                }
            }
        }
        wishes.unreached.take_if(|wanted| wanted.index <= self.position.index);
        wishes.backlog_end.take_if(|end| end.index <= self.position.index);
        Ok(items)
    }

    async fn deliver(&self, item: FeedItem) {
        // The receiver goes only when this task is being aborted.
        let _ = self.items.send(item).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_answers_once_and_only_if_nothing_later_has_been_heard() {
        let ([asked, unasked], at) = ([1, 2].map(|it| FileId([it; 16])), Position::default());
        let watcher = Watcher::default();
        watcher.0.lock().keep_offers(vec![(asked, Vec::new()), (unasked, Vec::new())]);
        watcher.list(asked);
        let items = watcher.0.lock().take_offers(at);
        assert!(matches!(items[..], [FeedItem::Listing { folder, .. }] if folder == asked));

        watcher.expect(Position { index: 1, ..at });
        watcher.list(unasked);
        let mut wishes = watcher.0.lock();
        assert!(wishes.take_offers(at).is_empty());
        assert_eq!(wishes.unlisted, [unasked].into());
    }
}

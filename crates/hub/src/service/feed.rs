//! One follower's stream: its changes, with the listings that it asks for in their exact places.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_hub_api::HubError;
use rushes_hub_api::protocol::{
    FeedId, FeedMessage, FeedOrder, HubProtocol, ListingPage, MAX_EXPLORED_AT_ONCE,
    MAX_WATCHED_FOLDERS, Response,
};
use rushes_ledger::{
    self as ledger, Actor, Answer, Cursor, FileId, Position, Query, Spot, StretchSizes,
};
use rushes_wire::{Priority, Responder};
use tokio::sync::{Notify, mpsc};

use super::fanout::{Dropped, SubscriberId, record_bytes};
use super::{Service, finish, send};
use crate::replica::View;

/// A follower with nothing to hear is still told the position this often, so that it can resume
/// from there.
const IDLE_PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

const MAX_LISTED_TOGETHER: usize = 256;
/// Before compression. A message of pages ends with the one that passes it.
const MESSAGE_BYTES: usize = 192 << 10;

/// Where each open feed's orders go.
#[derive(Default)]
pub(super) struct Feeds(Mutex<HashMap<(MachineId, FeedId), mpsc::Sender<FeedOrder>>>);

impl Feeds {
    /// An order is never skipped: if it cannot be queued the feed ends, and its follower starts
    /// another with all that it wants.
    pub fn steer(&self, machine: MachineId, feed: FeedId, order: FeedOrder) {
        let mut feeds = self.0.lock();
        if feeds.get(&(machine, feed)).is_some_and(|orders| orders.try_send(order).is_err()) {
            feeds.remove(&(machine, feed));
        }
    }
}

pub(super) struct Follower {
    service: Arc<Service>,
    machine: MachineId,
    feed: FeedId,
    orders: mpsc::Receiver<FeedOrder>,
    /// Taken from `orders`, and not yet obeyed.
    next_order: Option<FeedOrder>,
    responder: Responder<HubProtocol>,
    subscriber: Option<SubscriberId>,
    /// The position that the follower was last told.
    sent: Position,
}

impl From<Dropped> for HubError {
    fn from(_: Dropped) -> Self {
        Self::Unavailable("the feed must be started again".into())
    }
}

impl Follower {
    pub fn open(
        service: Arc<Service>,
        machine: MachineId,
        feed: FeedId,
        unlisted: Vec<FileId>,
        responder: Responder<HubProtocol>,
    ) -> Self {
        let (sender, orders) = mpsc::channel(MAX_WATCHED_FOLDERS);
        // These are among the folders that it follows, and too many of those end the feed.
        let _too_many =
            unlisted.into_iter().try_for_each(|it| sender.try_send(FeedOrder::List(it)));
        service.feeds.0.lock().insert((machine, feed), sender);
        let sent = Position::default();
        Self { service, machine, feed, orders, next_order: None, responder, subscriber: None, sent }
    }

    pub async fn run(mut self, after: Position, folders: Vec<FileId>, reset: bool) {
        let ended = self.follow(after, folders, reset).await;
        self.service.feeds.0.lock().remove(&(self.machine, self.feed));
        if let Some(subscriber) = self.subscriber {
            self.service.fanout.unsubscribe(subscriber);
        }
        if let Err(reason) = ended {
            finish(self.responder, &Err(reason), Priority::Streaming);
        }
    }

    async fn follow(
        &mut self,
        after: Position,
        folders: Vec<FileId>,
        reset: bool,
    ) -> Result<(), HubError> {
        let wake = Arc::new(Notify::new());
        let id = self.subscribe(after, folders, reset, wake.clone()).await?;
        loop {
            while let Some(order) = self.next_order.take() {
                self.obey(id, order).await?;
            }
            tokio::select! {
                () = self.responder.cancelled() => return Ok(()),
                order = self.orders.recv() => self.obey(id, order.ok_or(Dropped)?).await?,
                _ = tokio::time::timeout(IDLE_PROGRESS_INTERVAL, wake.notified()) => {
                    self.advance(id, self.service.fanout.position(), false).await?;
                }
            }
        }
    }

    async fn subscribe(
        &mut self,
        after: Position,
        folders: Vec<FileId>,
        reset: bool,
        wake: Arc<Notify>,
    ) -> Result<SubscriberId, HubError> {
        if folders.len() > MAX_WATCHED_FOLDERS {
            return Err(HubError::TooLarge);
        }
        let Service { replica, fanout, .. } = &*self.service;
        replica.require_vouched()?;
        let history_lost = replica.reach(after).await?.is_none();
        let actor = Actor::from(self.machine);
        // A machine that has only just joined may be news to this replica.
        let mut view = replica.view()?;
        if ledger::member(&view, self.machine).is_none() {
            view = replica.catch_up().await?;
        }
        fanout.reach(view.position().index).await;

        let can_resume = !(reset || history_lost || after == Position::default());
        let rights = || ledger::rights(&replica.local_view(), &actor);
        let (id, reset_to) =
            fanout.subscribe(can_resume.then_some(after.index), folders, wake, rights)?;
        self.subscriber = Some(id);
        self.sent = reset_to.unwrap_or(after);
        match reset_to {
            Some(position) => self.send(FeedMessage::Reset { position, history_lost }).await?,
            None => self.advance(id, self.service.fanout.position(), true).await?,
        }
        Ok(id)
    }

    async fn obey(&mut self, id: SubscriberId, order: FeedOrder) -> Result<(), HubError> {
        let Service { replica, fanout, .. } = &*self.service;
        replica.require_vouched()?;
        match order {
            FeedOrder::Watch(folder) => Ok(fanout.watch(id, folder).map(drop)?),
            FeedOrder::Unwatch(folder) => {
                fanout.unwatch(id, folder);
                Ok(())
            }
            FeedOrder::List(folder) => self.list(id, folder).await,
            FeedOrder::Explore(folder) => self.explore(id, folder).await,
            FeedOrder::ListAround(spot) => self.list_around(id, spot).await,
            FeedOrder::Reach(position) => {
                // A position from a lost history cannot be reached; the follower has been reset.
                if replica.reach(position).await?.is_some() {
                    fanout.reach(position.index).await;
                }
                self.advance(id, self.service.fanout.position(), true).await
            }
        }
    }

    /// Sends every change up to `goal`. With `always`, says so even if the follower is there.
    async fn advance(
        &mut self,
        id: SubscriberId,
        goal: Position,
        always: bool,
    ) -> Result<(), HubError> {
        let mut must_speak = always;
        loop {
            let (message, position) = self.service.fanout.take(id, goal)?;
            if position != goal {
                self.send(FeedMessage::Behind(goal)).await?;
            }
            must_speak |=
                matches!(&message, FeedMessage::Changes { steps, .. } if !steps.is_empty());
            if std::mem::take(&mut must_speak) || position != self.sent {
                self.sent = position;
                self.send(message).await?;
            }
            if position == goal {
                return Ok(());
            }
        }
    }

    /// Also lists the folders of the orders that follow, as one reading and one message serve many.
    async fn list(&mut self, id: SubscriberId, first: FileId) -> Result<(), HubError> {
        let (mut folders, mut from) = (VecDeque::from([first]), Cursor::default());
        while folders.len() < MAX_LISTED_TOGETHER && self.next_order.is_none() {
            match self.orders.try_recv() {
                Ok(FeedOrder::List(folder)) => folders.push_back(folder),
                Ok(other) => self.next_order = Some(other),
                Err(_) => break,
            }
        }
        folders.iter().try_for_each(|folder| self.service.fanout.watch(id, *folder).map(drop))?;
        let (machine, mut view) = (self.machine, self.view_in_place(id).await?);
        loop {
            let read = move |view: &View| next_pages(view, &machine.into(), folders, from);
            let pages;
            (pages, folders, from) = self.service.read(&view, read).await?;
            let is_between_folders = pages.last().is_none_or(|page| page.is_last);
            self.send(FeedMessage::Pages(pages)).await?;
            if folders.is_empty() {
                return Ok(());
            } else if is_between_folders {
                view = self.view_in_place(id).await?;
            }
        }
    }

    async fn explore(&mut self, id: SubscriberId, folder: FileId) -> Result<(), HubError> {
        self.offer(id, folder).await?;
        self.list(id, folder).await
    }

    async fn list_around(&mut self, id: SubscriberId, spot: Spot) -> Result<(), HubError> {
        let (folder, asker) = (spot.folder, Actor::from(self.machine));
        self.service.fanout.watch(id, folder)?;
        let view = self.view_in_place(id).await?;
        let read = move |view: &View| ledger::stretch(view, &asker, &spot, StretchSizes::USUAL);
        match self.service.read(&view, read).await? {
            Some(stretch) => self.send(FeedMessage::Stretch(folder, stretch)).await,
            None if self.orders.len() >= MAX_EXPLORED_AT_ONCE => self.list(id, folder).await,
            None => self.explore(id, folder).await,
        }
    }

    /// Sends the small folders below `top`. A first reading says which to watch.
    async fn offer(&mut self, id: SubscriberId, top: FileId) -> Result<(), HubError> {
        let (service, machine) = (self.service.clone(), self.machine);
        let outline = move |view: &View| ledger::outline(view, &machine.into(), top);
        let first_view = service.replica.view()?;
        let mut listings = service.read(&first_view, outline).await?;
        let mut unsent = HashSet::new();
        for (folder, _) in &listings {
            unsent.extend(service.fanout.watch(id, *folder)?.then_some(*folder));
        }
        if unsent.is_empty() {
            return Ok(());
        }
        let view = self.view_in_place(id).await?;
        if view.position() != first_view.position() {
            listings = service.read(&view, outline).await?;
        }
        let mut bytes = 0;
        listings.retain(|(folder, entries)| {
            bytes += entries.iter().map(record_bytes).sum::<usize>();
            bytes <= MESSAGE_BYTES && unsent.remove(folder)
        });
        unsent.into_iter().for_each(|folder| service.fanout.unwatch(id, folder));
        self.send(FeedMessage::Offer(listings)).await
    }

    /// Brings the feed to exactly the view that it returns. A folder must be watched before this,
    /// so that every later change is queued.
    async fn view_in_place(&mut self, id: SubscriberId) -> Result<View, HubError> {
        let view = self.service.replica.view()?;
        self.service.fanout.reach(view.position().index).await;
        self.advance(id, view.position(), false).await?;
        Ok(view)
    }

    async fn send(&self, message: FeedMessage) -> Result<(), HubError> {
        send(&self.responder, &Ok(Response::Feed(message)), Priority::Streaming).await
    }
}

/// One message's pages, beginning in the first folder at `from`, and what is then left to list.
fn next_pages(
    view: &View,
    asker: &Actor,
    mut folders: VecDeque<FileId>,
    mut from: Cursor,
) -> (Vec<ListingPage>, VecDeque<FileId>, Cursor) {
    let (mut pages, mut bytes) = (Vec::new(), 0);
    while let Some(&folder) = folders.front().filter(|_| bytes < MESSAGE_BYTES) {
        let (entries, next) = match ledger::query(view, asker, &Query::List { folder, from }) {
            Ok(Answer::List(page)) => (Ok(page.items), page.next),
            Ok(other) => unreachable!("a listing was answered with {other:?}"),
            Err(refusal) => (Err(refusal), None),
        };
        bytes += entries.iter().flatten().map(record_bytes).sum::<usize>();
        pages.push(ListingPage { folder, entries, is_last: next.is_none() });
        from = next.unwrap_or_else(|| {
            folders.pop_front();
            Cursor::default()
        });
    }
    (pages, folders, from)
}

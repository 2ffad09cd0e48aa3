//! One follower's stream: its changes, with the listings that it asks for in their exact places.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_hub_api::HubError;
use rushes_hub_api::protocol::{
    FeedId, FeedMessage, FeedOrder, HubProtocol, MAX_WATCHED_FOLDERS, Response,
};
use rushes_ledger::{self as ledger, Actor, Answer, Cursor, FileId, Position, Query};
use rushes_wire::{Priority, Responder};
use tokio::sync::{Notify, mpsc};

use super::fanout::{Dropped, SubscriberId};
use super::{Service, finish, send};

/// A follower with nothing to hear is still told the position this often, so that it can resume
/// from there.
const IDLE_PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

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
        responder: Responder<HubProtocol>,
    ) -> Self {
        let (sender, orders) = mpsc::channel(MAX_WATCHED_FOLDERS);
        service.feeds.0.lock().insert((machine, feed), sender);
        let sent = Position::default();
        Self { service, machine, feed, orders, responder, subscriber: None, sent }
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
        match order {
            FeedOrder::Watch(folder) => Ok(fanout.watch(id, folder)?),
            FeedOrder::Unwatch(folder) => {
                fanout.unwatch(id, folder);
                Ok(())
            }
            FeedOrder::List(folder) => self.list(id, folder).await,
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
            if std::mem::take(&mut must_speak) || position != self.sent {
                self.sent = position;
                self.send(message).await?;
            }
            if position == goal {
                return Ok(());
            }
        }
    }

    /// The folder is watched before the view is taken, so every later change is queued; and the
    /// feed is brought to exactly that view before its pages are sent.
    async fn list(&mut self, id: SubscriberId, folder: FileId) -> Result<(), HubError> {
        self.service.fanout.watch(id, folder)?;
        let view = self.service.replica.view()?;
        self.service.fanout.reach(view.position().index).await;
        self.advance(id, view.position(), false).await?;

        let mut next = Some(Cursor::default());
        while let Some(from) = next.take() {
            let (asker, query) = (self.machine.into(), Query::List { folder, from });
            let answer = self.service.read(&view, move |view| ledger::query(view, &asker, &query));
            let message = match answer.await? {
                Ok(Answer::List(page)) => {
                    next = page.next;
                    FeedMessage::Page { folder, entries: page.items, is_last: next.is_none() }
                }
                Ok(other) => unreachable!("a listing was answered with {other:?}"),
                Err(refusal) => FeedMessage::NotListed { folder, refusal },
            };
            self.send(message).await?;
        }
        Ok(())
    }

    async fn send(&self, message: FeedMessage) -> Result<(), HubError> {
        send(&self.responder, &Ok(Response::Feed(message)), Priority::Streaming).await
    }
}

//! Follows the hub's feed into the drive, and so decides when the drive is online.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use rushes_drive::{NodeId, Wanted};
use rushes_hub_api::{Feed, FeedItem, HubError, Step, Watcher};
use rushes_ledger::{Answer, Entry, FileId, FolderUsage, News, Position, Query};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::{Parts, ask, scopes, space};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Longer than it takes to give up on a silent hub.
const MAX_FIRST_ANSWER_WAIT: Duration = Duration::from_secs(3);
/// A change in why the hub is out of reach is not announced.
const REASON_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Programs wait for the drive while it takes in this many.
const PAGE_ENTRIES: usize = 256;
const MAX_UNSYNCED_ENTRIES: usize = 8192;

/// Steers the feed, and tells how far it has been applied.
pub(crate) struct Following {
    watcher: Watcher,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// `None` while offline, or while what a gap in the feed hid is being asked for again.
    applied: Option<Position>,
    unlisted: HashSet<FileId>,
    has_had_answer: bool,
    /// Counts the times that the hub has lost history, which makes positions incomparable.
    histories_lost: u64,
}

impl Following {
    pub fn new(feed: &Feed) -> Self {
        Self { watcher: feed.watcher(), state: watch::Sender::default() }
    }

    /// The drive starts as if online. This returns once the hub has answered, or failed to.
    pub async fn first_answer(&self) {
        let mut state = self.state.subscribe();
        drop(timeout(MAX_FIRST_ANSWER_WAIT, state.wait_for(|state| state.has_had_answer)).await);
    }

    pub fn list(&self, Wanted { folder, around }: Wanted) {
        self.state.send_modify(|state| _ = state.unlisted.insert(folder));
        self.watcher.list_around(folder, around);
    }

    pub fn reach(&self, position: Position) {
        self.watcher.reach(position);
    }

    pub fn expect(&self, position: Position) {
        self.watcher.expect(position);
    }

    pub fn applied(&self) -> Option<Position> {
        self.state.borrow().applied
    }

    pub fn is_behind(&self) -> bool {
        self.watcher.is_behind()
    }

    pub fn unwatch(&self, folder: FileId) {
        self.watcher.unwatch(folder);
    }
}

pub(crate) enum CaughtUp {
    Plainly,
    AfterLostHistory,
}

/// Returns once programs see every commit made before the call, here and on every farm node.
pub(crate) async fn catch_up(parts: &Parts) -> Result<CaughtUp, HubError> {
    let caught_up = catch_up_with(parts, parts.hub.settle()).await?;
    if let CaughtUp::Plainly = caught_up {
        parts.local.tasks_started().await;
        let mut state = parts.following.state.subscribe();
        let unlisted = state.borrow().unlisted.clone();
        drop(state.wait_for(|it| it.unlisted.is_disjoint(&unlisted)).await);
        parts.local.journal.durable(parts.local.view_mark()).await;
        parts.local.kernel_caught_up().await;
    }
    Ok(caught_up)
}

/// Keeps the pinned files at or under `top` from going back to earlier versions if the link goes.
pub(crate) async fn vouch_for(parts: &Parts, top: FileId) {
    parts.local.with_drive(|drive, _| drive.vouch_for(top));
    parts.local.journal.durable(parts.local.view_mark()).await;
}

/// For a request of the kernel's, which cannot forget a folder's names meanwhile.
pub(crate) async fn catch_up_drive(parts: &Parts) -> Result<CaughtUp, HubError> {
    catch_up_with(parts, parts.hub.catch_up()).await
}

/// Returns once the drive has reached the position that `asking` gives.
pub(crate) async fn catch_up_with(
    parts: &Parts,
    asking: impl Future<Output = Result<Position, HubError>>,
) -> Result<CaughtUp, HubError> {
    let mut state = parts.following.state.subscribe();
    let histories_lost = state.borrow().histories_lost;
    let position = asking.await?;
    parts.following.watcher.reach(position);
    let is_over = |state: &State| {
        state.histories_lost != histories_lost
            || state.applied.is_some_and(|at| at.index >= position.index)
    };
    tokio::select! {
        () = async { drop(state.wait_for(is_over).await) } => {}
        () = parts.hub.offline() => return Err(HubError::Offline("it stopped answering".into())),
    }
    crate::waiting::note_answer(parts);
    if state.borrow().histories_lost != histories_lost {
        return Ok(CaughtUp::AfterLostHistory);
    }
    Ok(CaughtUp::Plainly)
}

pub(crate) async fn run(parts: Arc<Parts>, mut feed: Feed) {
    let mut follower = Follower {
        parts: &parts,
        position: None,
        has_followed: false,
        has_gap: false,
        unsynced_entries: 0,
    };
    loop {
        if !follower.has_gap || follower.position.is_none() {
            follower.receive(feed.next().await).await;
        } else if let Err(error) = fill_gap(&parts).await {
            tracing::debug!(%error, "cannot ask the hub for what the feed missed");
            if let Ok(item) = timeout(RETRY_DELAY, feed.next()).await {
                follower.receive(item).await;
            }
        } else {
            follower.has_gap = false;
        }
        let applied = follower.position.filter(|_| !follower.has_gap);
        parts.following.state.send_if_modified(|state| {
            !std::mem::replace(&mut state.has_had_answer, true)
                | (std::mem::replace(&mut state.applied, applied) != applied)
        });
    }
}

struct Follower<'a> {
    parts: &'a Arc<Parts>,
    /// `None` while offline.
    position: Option<Position>,
    has_followed: bool,
    has_gap: bool,
    unsynced_entries: usize,
}

impl Follower<'_> {
    /// With no room to record it, a listing fails, and changes wait with the drive offline.
    async fn receive(&mut self, mut item: FeedItem) {
        let no_room = || HubError::Offline(space::NO_ROOM_FOR_NEWS.into());
        if !space::can_record(self.parts, &item).await {
            if let FeedItem::Listing { folder, .. } | FeedItem::Stretch { folder, .. } = item {
                item = FeedItem::NotListed { folder, error: no_room() };
            } else {
                self.handle(FeedItem::Offline(no_room()));
                while !space::can_record(self.parts, &item).await {
                    sleep(space::CHECK_INTERVAL).await;
                }
            }
        }
        if let FeedItem::Listing { folder, position, entries } = &mut item {
            self.give_all_but_last_page(*folder, *position, entries).await;
        }
        self.handle(item);
    }

    async fn give_all_but_last_page(&mut self, folder: FileId, at: Position, all: &mut Vec<Entry>) {
        let local = &self.parts.local;
        if local.peek(|drive| drive.is_scanned(folder)) {
            // So that no other program waits for a scan's listings to reach the disk, the scan does.
            self.unsynced_entries += all.len();
            let is_new = local.with_drive(|drive, _| drive.record_position(at));
            if is_new || self.unsynced_entries > MAX_UNSYNCED_ENTRIES {
                self.unsynced_entries = 0;
                if local.journal.durable_unless_full(local.journal.mark()).await.is_ok() {
                    local.with_drive(|drive, _| drive.handle_position_synced(at));
                }
            }
        }
        let mut rest = std::mem::take(all).into_iter();
        while rest.len() > PAGE_ENTRIES {
            let page = rest.by_ref().take(PAGE_ENTRIES).collect();
            local.with_drive(|drive, now| drive.handle_page(now, folder, at, page, false));
            tokio::task::yield_now().await;
        }
        *all = rest.collect();
    }

    fn handle(&mut self, item: FeedItem) {
        let Parts { local, following, .. } = &**self.parts;
        let listed =
            |folder| following.state.send_modify(|state| _ = state.unlisted.remove(&folder));
        match item {
            FeedItem::Changes { steps, position } => {
                if self.position.is_none() {
                    self.go_online(self.has_followed);
                }
                self.apply(steps, position);
            }
            FeedItem::Reset { position, history_lost } => {
                if history_lost {
                    tracing::warn!("{}; recovering the saves that it lacks", HubError::HistoryLost);
                    local.with_drive(|drive, now| drive.handle_history_lost(now));
                    following.state.send_modify(|state| {
                        (state.applied, state.histories_lost) = (None, state.histories_lost + 1)
                    });
                }
                self.go_online(false);
                self.apply(Vec::new(), position);
            }
            FeedItem::Listing { folder, position, entries } => {
                local.with_drive(|drive, now| {
                    drive.handle_page(now, folder, position, entries, true)
                });
                listed(folder);
            }
            FeedItem::Stretch { folder, position, stretch } => {
                listed(folder);
                local.with_drive(|drive, now| drive.handle_stretch(now, folder, position, stretch));
            }
            FeedItem::NotListed { folder, error } => {
                let refusal =
                    if let HubError::Refused(refusal) = error { Some(refusal) } else { None };
                local.with_drive(|drive, now| drive.handle_listing_failed(now, folder, refusal));
                listed(folder);
            }
            FeedItem::Offline(reason) => {
                tracing::warn!("offline: {reason}");
                self.position = None;
                local.with_drive(|drive, now| {
                    drive.handle_offline(now);
                    local.requests.lock().clear();
                });
                self.parts.colleagues.note_online(false);
            }
        }
    }

    fn go_online(&mut self, resumed: bool) {
        tracing::info!("online");
        self.parts.swarm.store().try_again();
        self.parts.local.with_drive(|drive, now| {
            drive.handle_online(now, resumed);
            // Every path starts here, so the first program need not wait for this listing.
            let _ = drive.list(now, NodeId::ROOT, None, 1);
        });
        self.parts.colleagues.note_online(true);
        self.has_followed = true;
        self.has_gap |= !resumed;
        self.parts.scopes.review_all();
    }

    fn apply(&mut self, steps: Vec<Step>, position: Position) {
        // The feed said nothing of the projects that this user could not see.
        self.has_gap |=
            steps.iter().flat_map(|step| &step.news).any(|it| matches!(it, News::Rights(_)));
        let news: Vec<_> = steps
            .iter()
            .flat_map(|step| &step.news)
            .filter(|news| self.parts.scopes.wants(news))
            .cloned()
            .collect();
        self.parts.local.with_drive(|drive, now| {
            let last = steps.last().map(|step| step.position);
            steps.into_iter().for_each(|step| drive.handle_news(now, step.position, step.news));
            if last != Some(position) {
                drive.handle_news(now, position, []);
            }
        });
        // A program that looks would have to wait for this sync, so it starts before one does.
        self.parts.local.journal.hasten(self.parts.local.view_mark());
        news.into_iter().for_each(|news| scopes::handle_news(self.parts, news));
        self.position = Some(position);
    }
}

/// Tells the drive when the hub has forgotten this machine.
pub(crate) async fn watch_enrolment(parts: Arc<Parts>) {
    loop {
        parts.hub.offline().await;
        if parts.hub.offline_reason() == Some(HubError::Forgotten) {
            parts.local.with_drive(|drive, now| drive.handle_forgotten(now));
        }
        sleep(REASON_CHECK_INTERVAL).await;
    }
}

/// Tells the drive where a file has gone that has left its view.
pub(crate) async fn locate(parts: Arc<Parts>, file: FileId) {
    let answer = ask::file(&parts, Query::File(file)).await;
    parts.local.with_drive(|drive, now| match answer {
        Ok(it) => drive.handle_located(file, it.deleted.is_none().then_some(it.entry.parent)),
        Err(HubError::Refused(_)) => drive.handle_located(file, None),
        Err(_) => drive.handle_unlocated(now, file),
    });
}

/// Asks for the standing facts that only the feed keeps current.
async fn fill_gap(parts: &Arc<Parts>) -> Result<(), HubError> {
    let Parts { local, hub, .. } = &**parts;
    let (position, losses) = local.peek(|drive| (drive.position(), drive.losses()));
    let rights = async {
        if let Answer::Rights(user) = hub.query(Query::Rights, position).await?.value {
            local.with_drive(|drive, _| drive.handle_rights(user));
        }
        Ok(())
    };
    let reservations = async {
        let (_, all) =
            tokio::try_join!(rights, ask::pages(parts, |from| Query::Reservations { from }))?;
        local.with_drive(|drive, now| drive.handle_reservations(now, position, all));
        Ok(())
    };
    let notices = async {
        while let query = (Query::Notices { after: local.peek(|drive| drive.last_notice()) })
            && let Answer::Notices(notices) = hub.query(query, position).await?.value
            && !notices.is_empty()
        {
            local.with_drive(|drive, _| notices.into_iter().for_each(|n| drive.handle_notice(n)));
        }
        local.with_drive(|drive, _| drive.handle_end_of_notices());
        Ok(())
    };
    let quotas = async {
        let projects = |from| Query::Subfolders { folder: FileId::ROOT, from };
        let all = ask::pages::<FolderUsage>(parts, projects).await?.into_iter();
        local.with_drive(|drive, _| {
            drive.handle_quotas(all.filter_map(|it| Some((it.id, it.quota?))))
        });
        Ok(())
    };
    let salvage = async {
        let mut missing = BTreeSet::new();
        for question in local.with_drive(|drive, _| drive.questions_after_loss()) {
            match hub.query(question, position).await?.value {
                Answer::Operations(ops) => missing.extend(ops),
                _ => return Err(HubError::wrong_reply()),
            }
        }
        let mut strayed = Vec::new();
        for question in local.peek(|drive| drive.questions_of_projects(&missing)) {
            match hub.query(question, position).await?.value {
                Answer::Folders(folders) => strayed.extend(folders),
                _ => return Err(HubError::wrong_reply()),
            }
        }
        parts.publisher.setbacks.look_again();
        local.with_drive(|drive, now| {
            if drive.losses() == losses {
                drive.handle_strayed(strayed);
                drive.handle_undecided(now, position, &missing);
            }
        });
        Ok(())
    };
    tokio::try_join!(reservations, notices, quotas, salvage, scopes::load_warm_orders(parts))?;
    scopes::follow_reservations(parts);
    Ok(())
}

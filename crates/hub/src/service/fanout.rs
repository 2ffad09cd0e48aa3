//! Sorting the ledger's events into each follower's queue.
//!
//! An event costs only as much as its folder has watchers, or its user has machines.
//! Recent events are kept, for followers that come back; one that falls further behind than that
//! is dropped, and starts again with a reset.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_format::codec;
use rushes_hub_api::Step;
use rushes_hub_api::crowded::{Crowded, SidePatch, crowded_entry};
use rushes_hub_api::protocol::{FeedMessage, MAX_REPLY_BYTES, MAX_WATCHED_FOLDERS};
use rushes_ledger::{Audience, Event, FileId, News, Position, Side, Update, User};
use serde::Serialize;
use tokio::sync::{Notify, watch};
use xxhash_rust::xxh3::xxh3_64;

use crate::replica::Applied;

/// What even a small record takes in memory.
const MIN_RECORD_BYTES: usize = 512;
const MAX_RECENT_BYTES: usize = 64 << 20;
/// A message ends with the step that takes it past this.
const MESSAGE_BYTES: usize = 1 << 20;
/// A position cannot be split, so a larger one is replaced by a reset.
const MAX_STEP_BYTES: usize = MAX_REPLY_BYTES / 2;
const MAX_QUEUED_BEFORE_HINT: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SubscriberId(u64);

/// Narrows down who may want an event. [`Subscriber::offer`] decides.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Topic {
    Folder(FileId),
    /// A hash of the name.
    User(u64),
    Everyone,
    /// No follower's: machines learn of each other from their rosters.
    Members,
}

impl Topic {
    fn of(event: &Event) -> Self {
        match (&event.news, &event.audience) {
            (News::File(update) | News::Turn(_, update), _) => Self::Folder(update.folder()),
            (News::Member(_), _) => Self::Members,
            (_, Audience::User(name)) => Self::user(name),
            _ => Self::Everyone,
        }
    }

    fn user(name: &str) -> Self {
        Self::User(xxh3_64(name.as_bytes()))
    }
}

/// The subscriber fell too far behind or watches too much, and has been removed.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Dropped;

/// Events are measured once, however many followers they go to.
struct Measured {
    applied: Arc<Applied>,
    event_bytes: Vec<usize>,
    /// By the event's number.
    abridged: HashMap<usize, Abridged>,
}

/// A crowded conflict's news, for a follower that was sent the one before.
struct Abridged {
    /// That one's log index.
    since: u64,
    without_sides: News,
    patch: SidePatch,
}

impl std::ops::Deref for Measured {
    type Target = Applied;

    fn deref(&self) -> &Applied {
        &self.applied
    }
}

pub(super) struct Fanout {
    state: Mutex<State>,
    position: watch::Sender<Position>,
    /// Each with the log index of its news.
    crowded: Mutex<Crowded<(u64, Vec<Side>)>>,
}

#[derive(Default)]
struct State {
    position: Position,
    /// Every event after this index is in `recent`.
    floor: u64,
    recent: VecDeque<(Arc<Measured>, usize)>,
    recent_bytes: usize,
    /// The events of `recent` by topic. When a leader dies every follower resumes at once, and
    /// none may have to read everyone else's news.
    recent_by_topic: HashMap<Topic, VecDeque<(Arc<Measured>, usize)>>,
    subscribers: HashMap<SubscriberId, Subscriber>,
    watchers: HashMap<Topic, HashSet<SubscriberId>>,
    next_id: u64,
}

struct Subscriber {
    rights: User,
    watched: HashSet<FileId>,
    /// Each is a log entry, and the number of one of its events.
    queue: VecDeque<(Arc<Measured>, usize)>,
    wake: Arc<Notify>,
    /// The log indexes of those that it was sent.
    crowded: Crowded<u64>,
}

impl Fanout {
    pub fn new(position: Position) -> Self {
        let state = State { position, floor: position.index, ..State::default() };
        Self {
            state: Mutex::new(state),
            position: watch::Sender::new(position),
            crowded: Mutex::default(),
        }
    }

    /// Read under the lock, so that a follower woken by an event finds that event's position.
    pub fn position(&self) -> Position {
        self.state.lock().position
    }

    pub async fn reach(&self, index: u64) {
        drop(self.position.subscribe().wait_for(|position| position.index >= index).await);
    }

    /// Forgets the past and drops every subscriber, whose rights may be out of date too.
    pub fn restart_at(&self, position: Position) {
        let mut state = self.state.lock();
        state.subscribers.values().for_each(|subscriber| subscriber.wake.notify_one());
        *self.crowded.lock() = Crowded::default();
        let next_id = state.next_id;
        *state = State { position, floor: position.index, next_id, ..State::default() };
        self.position.send_replace(position);
    }

    pub fn publish(&self, applied: Arc<Applied>) {
        let event_bytes = applied.events.iter().map(|event| record_bytes(&event.news)).collect();
        let abridged = self.abridge(&applied);
        let applied = Arc::new(Measured { applied, event_bytes, abridged });
        let mut state = self.state.lock();
        state.position = applied.position;
        if !applied.events.is_empty() {
            state.remember(applied.clone());
            state.distribute(&applied);
        }
        self.position.send_replace(applied.position);
    }

    fn abridge(&self, applied: &Applied) -> HashMap<usize, Abridged> {
        let abridge = |(number, event): (usize, &Event)| {
            let entry = crowded_entry(&event.news)?;
            let mut bare = entry.clone();
            let noted = (applied.position.index, std::mem::take(&mut bare.sides));
            let (since, old) = self.crowded.lock().note(entry.id, noted)?;
            let without_sides = News::File(Update::Present(Box::new(bare)));
            Some((
                number,
                Abridged { since, without_sides, patch: SidePatch::between(&old, &entry.sides) },
            ))
        };
        applied.events.iter().enumerate().filter_map(abridge).collect()
    }

    /// For news that belongs to no position, and that a follower can do without: a lock's release.
    pub fn hint(&self, events: Vec<Event>) {
        if events.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        let (position, event_bytes) = (state.position, vec![MIN_RECORD_BYTES; events.len()]);
        let applied = Arc::new(Applied { after: position, position, events });
        let applied = Arc::new(Measured { applied, event_bytes, abridged: HashMap::new() });
        for subscriber in state.subscribers.values_mut() {
            if subscriber.queue.len() < MAX_QUEUED_BEFORE_HINT {
                (0..applied.events.len()).for_each(|number| subscriber.offer(&applied, number));
            }
        }
    }

    /// Queues what was missed after `resume_from` and returns `None`; or, if that is no longer
    /// known, returns the position to reset to. `rights` is read once no event can slip past.
    pub fn subscribe<E>(
        &self,
        resume_from: Option<u64>,
        folders: Vec<FileId>,
        wake: Arc<Notify>,
        rights: impl FnOnce() -> Result<User, E>,
    ) -> Result<(SubscriberId, Option<Position>), E> {
        let state = &mut *self.state.lock();
        let id = SubscriberId(state.next_id);
        state.next_id += 1;
        let watched = HashSet::from_iter(folders);
        let mut subscriber = Subscriber {
            rights: rights()?,
            watched,
            queue: VecDeque::new(),
            wake,
            crowded: Crowded::default(),
        };
        for topic in subscriber.topics() {
            state.watchers.entry(topic).or_default().insert(id);
        }
        let resume_from = resume_from.filter(|index| *index >= state.floor);
        if let Some(index) = resume_from {
            let mut missed: Vec<_> = (subscriber.topics())
                .filter_map(|topic| state.recent_by_topic.get(&topic))
                .flat_map(|events| {
                    events.iter().rev().take_while(|(old, _)| old.position.index > index)
                })
                .collect();
            missed.sort_unstable_by_key(|(applied, number)| (applied.position.index, *number));
            missed.into_iter().for_each(|(applied, number)| subscriber.offer(applied, *number));
        }
        state.subscribers.insert(id, subscriber);
        Ok((id, resume_from.is_none().then_some(state.position)))
    }

    pub fn unsubscribe(&self, id: SubscriberId) {
        self.state.lock().remove(id);
    }

    /// Returns whether the folder was not watched before.
    pub fn watch(&self, id: SubscriberId, folder: FileId) -> Result<bool, Dropped> {
        let state = &mut *self.state.lock();
        let watched = &mut state.subscribers.get_mut(&id).ok_or(Dropped)?.watched;
        let is_new = watched.insert(folder);
        state.watchers.entry(Topic::Folder(folder)).or_default().insert(id);
        if watched.len() > MAX_WATCHED_FOLDERS {
            state.remove(id);
            return Err(Dropped);
        }
        Ok(is_new)
    }

    pub fn unwatch(&self, id: SubscriberId, folder: FileId) {
        let mut state = self.state.lock();
        if let Some(subscriber) = state.subscribers.get_mut(&id) {
            subscriber.watched.remove(&folder);
            state.forget_watcher(id, Topic::Folder(folder));
        }
    }

    /// The subscriber's next message, and the position that it brings the follower to. That is
    /// `goal`, which must have been published, unless the message filled up first.
    pub fn take(
        &self,
        id: SubscriberId,
        goal: Position,
    ) -> Result<(FeedMessage, Position), Dropped> {
        let mut state = self.state.lock();
        let Subscriber { queue, crowded, .. } = state.subscribers.get_mut(&id).ok_or(Dropped)?;
        let (mut taken, mut bytes, mut position) = (Vec::<(Arc<Measured>, usize)>::new(), 0, goal);
        while let Some((applied, number)) =
            queue.front().filter(|e| e.0.position.index <= goal.index)
        {
            if let Some((last, _)) = taken.last()
                && bytes >= MESSAGE_BYTES
                && last.position != applied.position
            {
                position = last.position;
                break;
            }
            bytes += applied.event_bytes[*number];
            taken.extend(queue.pop_front());
        }
        if bytes > MAX_STEP_BYTES {
            *crowded = Crowded::default();
            return Ok((FeedMessage::Reset { position, history_lost: false }, position));
        }
        let mut patches = Vec::new();
        let forms = taken.iter().enumerate().map(|(at, (applied, number))| {
            let whole = &applied.events[*number].news;
            let sent =
                crowded_entry(whole).and_then(|it| crowded.note(it.id, applied.position.index));
            let abridged =
                sent.and_then(|sent| applied.abridged.get(number).filter(|it| it.since == sent));
            patches.extend(abridged.map(|it| (at, it.patch.clone())));
            (applied.position, abridged.map_or(whole, |it| &it.without_sides))
        });
        let forms = Vec::from_iter(forms);
        drop(state);

        let steps = forms.chunk_by(|a, b| a.0 == b.0).map(|forms| Step {
            position: forms[0].0,
            news: forms.iter().map(|(_, news)| News::clone(news)).collect(),
        });
        Ok((FeedMessage::Changes { steps: steps.collect(), position, patches }, position))
    }
}

impl State {
    fn remember(&mut self, applied: Arc<Measured>) {
        let bytes = applied.event_bytes.iter().sum();
        self.recent_bytes += bytes;
        for (number, event) in applied.events.iter().enumerate() {
            self.recent_by_topic
                .entry(Topic::of(event))
                .or_default()
                .push_back((applied.clone(), number));
        }
        self.recent.push_back((applied, bytes));
        while self.recent_bytes > MAX_RECENT_BYTES
            && let Some((oldest, bytes)) = self.recent.pop_front()
        {
            self.recent_bytes -= bytes;
            self.floor = oldest.position.index;
            for topic in oldest.events.iter().map(Topic::of) {
                let events = self.recent_by_topic.get_mut(&topic).expect("remembered above");
                events.pop_front();
                if events.is_empty() {
                    self.recent_by_topic.remove(&topic);
                }
            }
        }
    }

    fn distribute(&mut self, applied: &Arc<Measured>) {
        let mut behind = Vec::new();
        for (number, event) in applied.events.iter().enumerate() {
            for id in self.watchers.get(&Topic::of(event)).into_iter().flatten() {
                let subscriber = self.subscribers.get_mut(id).expect("watchers are subscribers");
                if let News::Rights(user) = &event.news
                    && user.name == subscriber.rights.name
                {
                    subscriber.rights = user.clone();
                }
                subscriber.offer(applied, number);
                if subscriber.queue.front().is_some_and(|(old, _)| old.position.index <= self.floor)
                {
                    behind.push(*id);
                }
            }
        }
        behind.into_iter().for_each(|id| self.remove(id));
    }

    fn remove(&mut self, id: SubscriberId) {
        if let Some(subscriber) = self.subscribers.remove(&id) {
            subscriber.topics().for_each(|topic| self.forget_watcher(id, topic));
            subscriber.wake.notify_one();
        }
    }

    fn forget_watcher(&mut self, id: SubscriberId, topic: Topic) {
        if let Some(watchers) = self.watchers.get_mut(&topic) {
            watchers.remove(&id);
            if watchers.is_empty() {
                self.watchers.remove(&topic);
            }
        }
    }
}

impl Subscriber {
    fn topics(&self) -> impl Iterator<Item = Topic> {
        let folders = self.watched.iter().copied().map(Topic::Folder);
        folders.chain([Topic::user(&self.rights.name), Topic::Everyone])
    }

    fn offer(&mut self, applied: &Arc<Measured>, number: usize) {
        let event = &applied.events[number];
        let is_wanted =
            !matches!(Topic::of(event), Topic::Folder(it) if !self.watched.contains(&it));
        // One that catches up may have lost a project since.
        let is_lost = matches!(&event.news, News::Notice(notice)
            if notice.project.is_some_and(|it| self.rights.access(it).is_none()));
        if is_wanted && !is_lost && self.rights.admits(&event.audience) {
            self.queue.push_back((applied.clone(), number));
            self.wake.notify_one();
        }
    }
}

/// What a record counts for in a message or a queue: never less than it takes when sent.
pub(super) fn record_bytes(record: &impl Serialize) -> usize {
    codec::encoded_bytes(record).max(MIN_RECORD_BYTES)
}

#[cfg(test)]
mod tests {
    use rushes_format::MachineId;
    use rushes_ledger::{Author, ConflictReason, Content, Entry, OpId, Time};

    use super::*;

    const PROJECT: FileId = FileId([1; 16]);
    const OTHER: FileId = FileId([2; 16]);

    fn at(index: u64) -> Position {
        Position { index, hash: index }
    }

    fn change_in(folder: FileId) -> Event {
        let news = News::File(Update::Absent { folder, file: FileId::ROOT });
        Event { audience: Audience::Project(folder), news }
    }

    fn publish(fanout: &Fanout, events: Vec<Event>) {
        let after = fanout.position();
        fanout.publish(Arc::new(Applied { after, position: at(after.index + 1), events }));
    }

    fn editor() -> User {
        User { name: "ana".into(), all_projects: true, ..User::default() }
    }

    fn follow(fanout: &Fanout, after: u64) -> (SubscriberId, Option<Position>) {
        let rights = || Ok::<_, ()>(editor());
        fanout.subscribe(Some(after), vec![PROJECT], Arc::default(), rights).unwrap()
    }

    fn indexes(fanout: &Fanout, id: SubscriberId, goal: u64) -> Vec<u64> {
        match fanout.take(id, at(goal)).unwrap().0 {
            FeedMessage::Changes { steps, .. } => steps.iter().map(|s| s.position.index).collect(),
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_follower_gets_what_it_missed_in_the_folders_it_watches_up_to_its_goal() {
        let fanout = Fanout::new(at(0));
        for folder in [PROJECT, PROJECT, OTHER, PROJECT] {
            publish(&fanout, vec![change_in(folder)]);
        }
        let (id, reset) = follow(&fanout, 1);
        publish(&fanout, vec![change_in(PROJECT)]);
        assert_eq!(reset, None);
        assert_eq!(indexes(&fanout, id, 4), [2, 4]);
        assert_eq!(indexes(&fanout, id, 5), [5]);
    }

    #[test]
    fn a_users_news_reaches_only_that_user_whether_live_or_missed() {
        let fanout = Fanout::new(at(0));
        let (live, _) = follow(&fanout, 0);
        for name in ["ana", "ben", "ana"] {
            let news = News::Rights(User { name: name.into(), ..editor() });
            publish(&fanout, vec![Event { audience: Audience::User(name.into()), news }]);
        }
        let (resumed, _) = follow(&fanout, 0);
        assert_eq!([live, resumed].map(|id| indexes(&fanout, id, 3)), [[1, 3]; 2]);
    }

    #[test]
    fn changes_stop_when_access_is_taken_away() {
        let fanout = Fanout::new(at(0));
        let (id, _) = follow(&fanout, 0);
        let news = News::Rights(User { all_projects: false, ..editor() });
        publish(&fanout, vec![Event { audience: Audience::User("ana".into()), news }]);
        publish(&fanout, vec![change_in(PROJECT)]);
        assert_eq!(indexes(&fanout, id, 2), [1]);
    }

    /// A side for each of these versions.
    fn conflict(file: u16, versions: impl Iterator<Item = u64>) -> Event {
        let author =
            Author { user: "ana".into(), workstation: "soho-1".into(), machine: MachineId(1) };
        let side = |version| Side {
            op: OpId::NONE,
            version,
            content: Some(Content::Empty),
            modified_ns: 0,
            author: author.clone(),
            committed: Time::ZERO,
            reason: ConflictReason::OutdatedBase,
            saved: Time::ZERO,
        };
        let mut id = [3; 16];
        id[..2].copy_from_slice(&file.to_le_bytes());
        let entry = Entry {
            id: FileId(id),
            parent: PROJECT,
            name: rushes_ledger::Name::new("prefs.xml").unwrap(),
            content: Content::Empty,
            attributes: Default::default(),
            version: 1,
            made_by: OpId::NONE,
            author: author.clone(),
            committed: Time::ZERO,
            sides: versions.map(side).collect(),
            purpose: Default::default(),
            saved: Time::ZERO,
            changed: None,
            recording: None,
        };
        let news = News::File(Update::Present(Box::new(entry)));
        Event { audience: Audience::Project(PROJECT), news }
    }

    /// What the follower makes of its next message, and that message's size.
    fn receive(
        fanout: &Fanout,
        id: SubscriberId,
        known: &mut Crowded<Vec<Side>>,
    ) -> (Vec<News>, usize) {
        let sent = codec::encode(&fanout.take(id, fanout.position()).unwrap().0);
        let Ok(FeedMessage::Changes { mut steps, patches, .. }) = codec::decode(&sent) else {
            panic!()
        };
        known.complete(&mut steps, patches).unwrap();
        (steps.into_iter().flat_map(|it| it.news).collect(), sent.len())
    }

    #[test]
    fn y39_news_of_a_conflict_does_not_grow_with_its_sides() {
        let fanout = Fanout::new(at(0));
        let ((id, _), mut known) = (follow(&fanout, 0), Crowded::default());
        for newest in 1..200 {
            let event = conflict(0, (0..=newest).filter(|it| *it != newest / 2));
            publish(&fanout, vec![event.clone()]);
            let (news, bytes) = receive(&fanout, id, &mut known);
            assert_eq!(news, [event.news]);
            assert!(bytes < 2000, "{bytes} bytes with {newest} sides");
        }
    }

    #[test]
    fn y39_sides_arrive_whole_whatever_a_follower_has_missed_or_forgotten() {
        let fanout = Fanout::new(at(0));
        let ((id, _), mut known) = (follow(&fanout, 0), Crowded::default());
        for round in 0..40 {
            let is_watched = round % 7 != 3;
            match is_watched {
                true => drop(fanout.watch(id, PROJECT)),
                false => fanout.unwatch(id, PROJECT),
            }
            let files = if round % 5 == 4 { 300 } else { 3 };
            let events =
                (0..files).map(|file| conflict(file, round..round + (round + u64::from(file)) % 9));
            let events = Vec::from_iter(events);
            events.chunks(2).for_each(|it| publish(&fanout, it.to_vec()));
            let due = Vec::from_iter(events.into_iter().filter(|_| is_watched).map(|it| it.news));
            assert_eq!(receive(&fanout, id, &mut known).0, due, "round {round}");
        }
    }

    #[test]
    fn a_follower_that_stops_reading_is_dropped_and_then_reset() {
        let fanout = Fanout::new(at(0));
        let (id, _) = follow(&fanout, 0);
        for _ in 0..=MAX_RECENT_BYTES / record_bytes(&change_in(PROJECT).news) {
            publish(&fanout, vec![change_in(PROJECT)]);
        }
        assert_eq!(fanout.take(id, fanout.position()).err(), Some(Dropped));
        assert_eq!(follow(&fanout, 0).1, Some(fanout.position()));
    }
}

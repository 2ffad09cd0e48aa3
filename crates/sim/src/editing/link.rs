//! A workstation's traffic with the hub and the store: lost, repeated, late and out of order.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rushes_drive::{Content, Source};
use rushes_format::{FileRef, Receipt};
use rushes_ledger::{
    Answer, Change, Cursor, FileId, Hold, News, OpId, Outcome, Position, Query, Spot, Submission,
};

use super::workstation::Run;
use super::{World, hub};
use crate::Promise;
use crate::checkers::salvage;
use crate::executor::trace;

pub const LONGEST_DELAY: Duration = Duration::from_secs(4);
const REPLY_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Link {
    /// The era of the hub whose feed this machine follows, while it is online.
    era: Cell<Option<u64>>,
    /// Rises with every connection. A listing ends with the connection that it was asked on.
    session: Cell<u64>,
    /// The last log index that the feed has delivered.
    cursor: Cell<u64>,
    watched: RefCell<BTreeSet<FileId>>,
    /// How often each folder has left the view, which ends its listing too.
    unwatches: RefCell<BTreeMap<FileId, u64>>,
    is_sending: Cell<bool>,
    /// Changes of frames that it has been told are held, and has not sent again.
    held_frames: RefCell<BTreeSet<OpId>>,
}

impl Link {
    pub fn unwatch(&self, folder: FileId) {
        self.watched.borrow_mut().remove(&folder);
        *self.unwatches.borrow_mut().entry(folder).or_default() += 1;
    }

    /// Changes when the drive gives up a listing of the folder.
    fn listing_of(&self, folder: FileId) -> (u64, Option<u64>) {
        (self.session.get(), self.unwatches.borrow().get(&folder).copied())
    }

    fn note_holds(&self, batch: &[Submission], outcomes: &[Outcome]) {
        for (Submission { operation, .. }, outcome) in batch.iter().zip(outcomes) {
            let is_held = matches!(outcome, Outcome::Held(it) if !matches!(it, Hold::Behind(_)));
            if is_held && is_of_frame(&operation.change) {
                self.held_frames.borrow_mut().insert(operation.id);
            }
        }
    }

    /// Returns whether some frame is still held, as far as the machine knows.
    fn note_sent(&self, batch: &[Submission]) -> bool {
        let mut held = self.held_frames.borrow_mut();
        held.retain(|id| batch.iter().all(|it| it.operation.id != *id));
        !held.is_empty()
    }
}

/// Only such a change, if held, can keep a frame from the marker that follows it.
fn is_of_frame(change: &Change) -> bool {
    let at = match change {
        Change::Put(put) => &put.at,
        Change::Clear(from)
        | Change::Move { from, .. }
        | Change::SetAttributes { of: from, .. } => &from.at,
        _ => return false,
    };
    at.name.to_string().contains(".exr")
}

async fn travel(world: &World) {
    let is_late = world.fault(world.faults.message_late);
    world.pause_ms(0..if is_late { LONGEST_DELAY.as_millis() as u64 } else { 20 }).await;
}

impl Run {
    fn reaches_hub(&self) -> bool {
        !self.machine.is_cut.get() && !self.world.hub.borrow().is_down
    }

    fn is_connected(&self) -> bool {
        self.reaches_hub() && self.link.era.get() == Some(self.world.hub.borrow().era)
    }

    /// Whether a message that is in the air now arrives.
    fn delivers(&self) -> bool {
        self.is_connected() && !self.world.fault(self.world.faults.message_lost)
    }

    pub fn has_caught_up(&self) -> bool {
        self.is_connected() && self.link.cursor.get() == self.world.hub.borrow().position().index
    }

    pub async fn stay_connected(self: Rc<Self>) {
        let (world, id) = (&self.world, self.machine.id.0);
        let mut last_era = None;
        loop {
            if !self.reaches_hub() {
                world.pause_ms(0..1_500).await;
                trace!(world, "{id} is offline");
                self.with_drive(|drive, now| drive.handle_offline(now));
                world.wait_until(|| self.reaches_hub()).await;
            }
            let era = Some(world.hub.borrow().era);
            self.connect(last_era == era && world.chance(0.5));
            last_era = era;
            while self.is_connected() && !world.fault(world.faults.message_lost / 20.0) {
                self.deliver_news();
                travel(world).await;
                world.wait_until(|| !self.has_caught_up()).await;
            }
            self.link.era.set(None);
            self.with_drive(|drive, now| drive.handle_offline(now));
            world.pause_ms(0..50).await;
        }
    }

    fn connect(self: &Rc<Self>, resumes: bool) {
        let (hub, id, link) = (self.world.hub.borrow(), self.machine.id, &self.link);
        trace!(self.world, "{} is online, resuming: {resumes}", id.0);
        link.era.set(Some(hub.era));
        link.session.set(link.session.get() + 1);
        if resumes {
            return self.with_drive(|drive, now| drive.handle_online(now, true));
        }
        link.cursor.set(hub.position().index);
        link.watched.take();
        if hub.ask(id, &Query::Knows(self.drive.borrow().position())) == Ok(Answer::Knows(false)) {
            trace!(self.world, "{} finds that the hub has lost history", id.0);
            self.world.record.borrow_mut().seen.forget(id);
            self.with_drive(|drive, now| drive.handle_history_lost(now));
            self.require_notice("has gone back");
        }
        self.with_drive(|drive, now| match drive.questions_after_loss().is_empty() {
            true => drive.handle_undecided(now, hub.position(), &BTreeSet::new()),
            false => self.spawn(|run| run.ask_what_is_lost(link.era.get())),
        });
        self.with_drive(|drive, now| {
            drive.handle_online(now, false);
            let reservations = Query::Reservations { from: Cursor::default() };
            for question in
                [Query::Rights, reservations, Query::Notices { after: drive.last_notice() }]
            {
                match hub.ask(id, &question) {
                    Ok(Answer::Rights(user)) => drive.handle_rights(user),
                    Ok(Answer::Reservations(all)) => {
                        drive.handle_reservations(now, hub.position(), all.items)
                    }
                    Ok(Answer::Notices(all)) => {
                        all.into_iter().for_each(|it| drive.handle_notice(it));
                        drive.handle_end_of_notices()
                    }
                    other => panic!("{question:?} got {other:?}"),
                }
            }
        });
    }

    fn require_notice(&self, words: &str) {
        if !self.last_notice.take().contains(words) {
            let id = self.machine.id.0;
            self.world
                .fail(Promise::NeverDropped, format!("workstation {id} never said {words:?}"));
        }
    }

    async fn ask_what_is_lost(self: Rc<Self>, era: Option<u64>) {
        let world = &self.world;
        while era == Some(world.hub.borrow().era) {
            let questions = self.with_drive(|drive, _| drive.questions_after_loss());
            let (position, mut missing) = (world.hub.borrow().position(), BTreeSet::new());
            for question in questions {
                match world.hub.borrow().ask(self.machine.id, &question) {
                    Ok(Answer::Operations(ops)) => missing.extend(ops),
                    other => panic!("{question:?} got {other:?}"),
                }
            }
            if world.bug == Some(crate::Bug::SkipLostSave) {
                missing.pop_last();
            }
            travel(world).await;
            if self.delivers() && self.link.era.get() == era {
                world.record.borrow_mut().note_undone(&missing);
                return self
                    .with_drive(|drive, now| drive.handle_undecided(now, position, &missing));
            }
            world.pause_ms(0..1_000).await;
        }
    }

    /// Some of what the feed owes, in order.
    fn deliver_news(self: &Rc<Self>) {
        let (hub, link) = (self.world.hub.borrow(), &self.link);
        let Ok(Answer::Rights(user)) = hub.ask(self.machine.id, &Query::Rights) else { return };
        let owed = hub.log.iter().skip(link.cursor.get() as usize);
        for entry in owed.take(self.world.between(1..20) as usize) {
            let position = entry.applied.position;
            link.cursor.set(position.index);
            let is_watched = |news: &&News| match news {
                News::File(update) | News::Turn(_, update) => {
                    link.watched.borrow().contains(&update.folder())
                }
                _ => true,
            };
            let admitted = entry.applied.events.iter().filter(|event| user.admits(&event.audience));
            let news: Vec<_> =
                admitted.map(|event| &event.news).filter(is_watched).cloned().collect();
            if !news.is_empty() {
                trace!(self.world, "{} hears of {}", self.machine.id.0, position.index);
                self.with_drive(|drive, now| drive.handle_news(now, position, news));
            }
        }
    }

    /// Reports the position once the feed has passed it, unless the connection ends first.
    pub async fn catch_up(self: Rc<Self>, position: Position) {
        let (link, session) = (&self.link, self.link.session.get());
        while link.session.get() == session {
            // A cut that is too short to end the connection only delays what was sent on it.
            if self.is_connected() && link.cursor.get() >= position.index {
                return self.with_drive(|drive, now| drive.handle_news(now, position, []));
            }
            travel(&self.world).await;
        }
    }

    /// In pages of a few entries, each from its own position, as a large folder's would come.
    pub async fn list(self: Rc<Self>, folder: FileId) {
        let (world, link, id) = (&self.world, &self.link, self.machine.id);
        let listing = link.listing_of(folder);
        link.watched.borrow_mut().insert(folder);
        let mut last_key = None;
        let refusal = loop {
            let at_least = self.drive.borrow().position().index.max(link.cursor.get());
            travel(world).await;
            if !self.is_connected() || link.listing_of(folder) != listing {
                break None;
            }
            let question = Query::List { folder, from: Cursor::default() };
            let (position, answer) = world.hub.borrow_mut().ask_lagging(id, &question, at_least);
            travel(world).await;
            if !self.delivers() || link.listing_of(folder) != listing {
                break None;
            }
            let Ok(Answer::List(mut page)) = answer else { break answer.err() };
            page.items.retain(|entry| Some(entry.name.key()) > last_key);
            let length = world.between(2..12) as usize;
            let is_last = page.items.len() <= length;
            page.items.truncate(length);
            last_key = page.items.last().map(|entry| entry.name.key());
            trace!(world, "{} lists {folder:?} at {}, to the end: {is_last}", id.0, position.index);
            self.with_drive(|drive, now| {
                drive.handle_page(now, folder, position, page.items, is_last)
            });
            if is_last {
                return world.record.borrow_mut().seen.note_listing(id, folder);
            }
        };
        // The drive gave this one up, and may have asked again since.
        if link.listing_of(folder) != listing {
            return;
        }
        trace!(world, "{} fails to list {folder:?}: {refusal:?}", id.0);
        self.with_drive(|drive, now| drive.handle_listing_failed(now, folder, refusal));
    }

    pub async fn list_wanted(self: Rc<Self>, wanted: rushes_drive::Wanted) {
        let (world, id, folder) = (&self.world, self.machine.id, wanted.folder);
        let Some(key) = wanted.around else { return self.list(folder).await };
        let spot = Spot { folder, key };
        let (position, listing) = (world.hub.borrow().position(), self.link.listing_of(folder));
        let stretch = world.hub.borrow().stretch(id, &spot).filter(|_| self.is_connected());
        let Some(stretch) = stretch else { return self.list(folder).await };
        self.link.watched.borrow_mut().insert(folder);
        travel(world).await;
        if self.link.listing_of(folder) == listing {
            trace!(world, "{} lists around {spot:?} at {}", id.0, position.index);
            world.count("stretches listed");
            let is_delivered = self.delivers();
            self.with_drive(|drive, now| match is_delivered {
                true => drive.handle_stretch(now, folder, position, stretch),
                false => drive.handle_listing_failed(now, folder, None),
            });
        }
    }

    pub async fn locate(self: Rc<Self>, file: FileId) {
        travel(&self.world).await;
        let folder = match self.world.hub.borrow().ask(self.machine.id, &Query::File(file)) {
            Ok(Answer::File(it)) => it.deleted.is_none().then_some(it.entry.parent),
            _ => None,
        };
        travel(&self.world).await;
        match self.delivers() {
            true => self.with_drive(|drive, _| drive.handle_located(file, folder)),
            false => self.with_drive(|drive, now| drive.handle_unlocated(now, file)),
        }
    }

    pub async fn publish(self: Rc<Self>, source: Source) {
        let world = &self.world;
        travel(world).await;
        world.wait_until(|| !self.machine.is_cut.get()).await;
        let file = match source {
            Source::Blocks(file) if self.has_lost_blocks(file) => {
                let bytes = world.store.borrow().open(&rushes_ledger::Content::Blocks(file));
                world.count("recovered saves with no blocks");
                world.record.borrow_mut().salvage.named_as_lost.insert((self.machine.id, bytes));
                self.with_drive(|drive, now| drive.handle_lost_blocks(now, source));
                return self.require_notice("has lost its save");
            }
            Source::Blocks(file) => file,
            Source::Snapshot(id) => {
                let Some(bytes) = self.machine.disk.borrow().snapshots.get(&id).cloned() else {
                    return;
                };
                world.store.borrow_mut().seal(&bytes)
            }
        };
        let receipt = Receipt::Store { epoch: world.hub.borrow().receipt_epoch(), proof: [0; 32] };
        self.with_drive(|drive, now| drive.handle_published(now, source, file, receipt));
    }

    /// One in seven of the lost saves has. Those of any other save are in the bucket.
    fn has_lost_blocks(&self, file: FileRef) -> bool {
        let hub::Hub { decided, era, .. } = &*self.world.hub.borrow();
        if !(u64::from(file.root.0[7]) + era).is_multiple_of(7) {
            return false;
        }
        let mut saves = self.drive.borrow().queued_saves();
        saves.retain(|it| it.content == Some(Content::Blocks(file)));
        !saves.is_empty()
            && saves
                .iter()
                .all(|it| it.path.to_string().contains(salvage::NOTE) && !decided.contains(&it.id))
    }

    pub fn send_soon(self: &Rc<Self>) {
        if !self.link.is_sending.replace(true) {
            self.spawn(|run| async move {
                run.world.pause_ms(0..3).await;
                run.link.is_sending.set(false);
                let batch = run.with_drive(|drive, now| drive.poll_batch(now));
                if !batch.is_empty() {
                    let era = run.link.era.get();
                    let knows_of_hold = run.link.note_sent(&batch);
                    run.all_synced().await;
                    run.send(batch, era, knows_of_hold).await;
                }
            });
        }
    }

    /// Only the hub of `era` takes it, as any other does not know the position that it carries.
    async fn send(self: Rc<Self>, batch: Vec<Submission>, era: Option<u64>, knows_of_hold: bool) {
        let world = &self.world;
        let ids: Vec<_> = batch.iter().map(|it| it.operation.id).collect();
        let reply = Rc::new(RefCell::new(None));
        let copies = match self.delivers() {
            true => 1 + usize::from(world.fault(world.faults.message_repeated)),
            false => 0,
        };
        // A message outlives its sender, and may arrive after the sender has given up on it.
        for _ in 0..copies {
            let (machine, batch, reply) = (self.machine.clone(), batch.clone(), reply.clone());
            world.spawn(&world.life, async move {
                let world = &*machine.world;
                travel(world).await;
                let is_up = !world.hub.borrow().is_down && era == Some(world.hub.borrow().era);
                if is_up {
                    let answer = hub::submit(world, machine.id, &batch, knows_of_hold);
                    reply.borrow_mut().get_or_insert(answer);
                }
            });
        }
        let patience = world.now() + REPLY_PATIENCE;
        world.wait_until(|| reply.borrow().is_some() || world.now() > patience).await;
        travel(world).await;
        let reply = reply.take().filter(|_| self.delivers() && self.link.era.get() == era);
        trace!(world, "{} gets a reply to {ids:?}: {}", self.machine.id.0, reply.is_some());
        reply.iter().for_each(|(_, outcomes)| self.link.note_holds(&batch, outcomes));
        self.with_drive(|drive, now| match reply {
            Some((position, outcomes)) => {
                drive.handle_outcomes(now, position, ids.into_iter().zip(outcomes))
            }
            None => drive.handle_unanswered(now, ids),
        });
    }
}

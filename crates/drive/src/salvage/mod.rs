//! What a workstation does when the hub has lost history, because the bucket went back with it.
//!
//! It always remembers its latest changes (`remembered`). After a loss its view goes back to what
//! the hub has, and it asks which of those changes are missing. The saves among them are queued
//! under new names (`recovering`), in folders that are made again if need be (`folders`). Those whose
//! blocks nobody has are looked for afterwards (`blockless`). Markers wait for them all (`missed`).
//! Lock files are claimed again (`locks`). None leaves its project (`strayed`). The bucket may also lack saves that the hub has (`setbacks`).
//!
//! The question stays open on the disk until the one transaction that queues those saves and forgets
//! their originals. From then on they are ordinary work, so neither a crash nor a second loss needs
//! a rule of its own.

mod blockless;
mod folders;
mod locks;
mod missed;
mod recovering;
pub(crate) mod remembered;
mod setbacks;
mod strayed;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use folders::LostFolders;
use remembered::Recent;
use rushes_format::MachineId;
use rushes_ledger::limits::{MAX_FORMER_IDS, MAX_LISTED_IDS};
use rushes_ledger::{
    Base, Change, DrivePath, FileId, InRun, Notice, NoticeKind, OpId, Place, Position, Query, Time,
};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

use crate::state::queue::{Action, Turn};
use crate::{Drive, Now, Row, StoredRows};

pub(crate) struct Salvage {
    pub saves: Recent<b'S', b'X'>,
    /// Kept apart, so that one `rm -r` pushes out no save.
    others: Recent<b'O', b'Y'>,
    /// The saves that were named as lost.
    pub blockless: Recent<b'W', b'A'>,
    past: Table<b'Z', (), Past>,
    /// The saves that were begun before a loss, at names that showed no file.
    pub at_empty_names: Table<b'G', OpId, ()>,
    pub folders: LostFolders,
    /// Folders that the loss has taken out of these projects.
    strayed: BTreeSet<(FileId, FileId)>,
    /// Where in `saves` the last checkpoint of each recording is.
    checkpoints: BTreeMap<OpId, u64>,
    /// Since the start.
    losses: u64,
    /// The turn after the last recovered save. Whoever waits for earlier work waits for those too.
    pub queued_until: Turn,
    pub is_forgotten: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    /// History was lost, and the hub has not said yet what it lacks.
    pub is_in_doubt: bool,
    /// History was lost, and some folders may not have been listed since.
    #[serde(default)]
    pub may_show_lost: bool,
    /// The time of the latest notice from the hub, and of the latest before it lost history.
    pub last_notice: Time,
    pub last_lost_notice: Time,
    /// The ids under which this data folder has sent changes, the latest first.
    pub machines: Vec<MachineId>,
    /// The number of the latest notice before the hub lost history.
    #[serde(default)]
    pub last_lost_number: u64,
    /// The hub's setback, when the bucket was last seen to have every remembered save.
    #[serde(default)]
    pub checked_setback: u64,
    /// It has told its user of a loss, and has yet to hear that the hub has told everyone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub owes_report: bool,
}

impl Salvage {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let mut past = Table::default();
        past.insert_volatile((), Past::default());
        past.load(&**disk)?;
        let mut at_empty_names = Table::default();
        at_empty_names.load(&**disk)?;
        Ok(Self {
            saves: Recent::load(disk)?,
            others: Recent::load(disk)?,
            blockless: Recent::load(disk)?,
            past,
            at_empty_names,
            folders: LostFolders::default(),
            strayed: BTreeSet::new(),
            checkpoints: BTreeMap::new(),
            losses: 0,
            queued_until: 0,
            is_forgotten: false,
        })
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.saves.take_rows(out);
        self.others.take_rows(out);
        self.blockless.take_rows(out);
        self.past.take_rows(out);
        self.at_empty_names.take_rows(out);
    }

    pub fn past(&self) -> &Past {
        &self.past[&()]
    }

    pub fn edit(&mut self) -> &mut Past {
        self.past.edit(&()).expect("it is there from the start")
    }

    /// The save that is about to be remembered takes the place of its recording's last checkpoint.
    pub fn note_growth(&mut self, InRun { run, is_growing }: InRun) {
        /// One whose end is never heard of leaves its entry behind.
        const MAX_RECORDINGS: usize = 4096;
        self.checkpoints.remove(&run.recording).inspect(|it| self.saves.forget(*it));
        if self.checkpoints.len() == MAX_RECORDINGS {
            self.checkpoints.clear();
        }
        self.checkpoints.extend(is_growing.then(|| (run.recording, self.saves.next_number())));
    }

    /// The saves that the hub may have lost.
    pub fn doubted_saves(&self) -> u64 {
        if self.past().is_in_doubt { self.saves.len() } else { 0 }
    }

    /// Notes that this data folder has the id `machine`, and returns those that it had before.
    pub fn former_ids(&mut self, machine: MachineId) -> Vec<MachineId> {
        if self.past().machines.first() != Some(&machine) {
            let all = &mut self.edit().machines;
            all.retain(|it| *it != machine);
            all.truncate(MAX_FORMER_IDS);
            all.insert(0, machine);
        }
        self.past().machines[1..].to_vec()
    }

    /// After a loss the hub's notices are read from the first, as their numbers may be used again.
    /// Its clock may have gone back too, so a later number or a later time is enough.
    pub fn is_new_notice(&mut self, notice: &Notice) -> bool {
        let past = self.edit();
        past.last_notice = past.last_notice.max(notice.time);
        (notice.time > past.last_lost_notice || notice.number > past.last_lost_number)
            && !(notice.kind == NoticeKind::HistoryLost && std::mem::take(&mut past.owes_report))
    }
}

impl Drive {
    /// The remembered changes that [`Self::recover`] has converted from an earlier release's. They may
    /// be written in parts, before any other write: after a crash they are converted again, alike.
    pub fn take_converted_changes(&mut self) -> Vec<Row> {
        let mut rows = Vec::new();
        self.salvage.saves.take_changes(&mut rows);
        self.salvage.others.take_changes(&mut rows);
        rows
    }

    /// The hub does not know [`Self::position`]. Call this before `handle_online(now, false)`.
    pub fn handle_history_lost(&mut self, now: Now) {
        self.standing.position = Position::default();
        let last_number = std::mem::take(&mut self.standing.last_notice);
        (self.listings.floor, self.listings.synced_index) = (0, 0);
        self.record_standing();
        self.remember_folder_places();
        self.mirror.forget_indexes();
        self.reservations.forget_indexes();
        // Every folder is listed again at once, or an unused one would show lost versions offline.
        self.mirror.listings.edit(&FileId::ROOT).into_iter().for_each(|it| it.is_sought = true);
        self.queue.uploads.void_all();
        self.salvage.losses += 1;
        let past = self.salvage.edit();
        (past.is_in_doubt, past.last_lost_notice) = (true, past.last_notice);
        past.last_lost_number = past.last_lost_number.max(last_number);
        (past.may_show_lost, past.checked_setback) = (true, setbacks::UNCHECKED);
        past.owes_report = true;
        self.remember_lock_files(now);
        self.doubt_empty_names();
        self.doubt_projects();
        self.tell(now, DrivePath::default(), NoticeKind::HistoryLost.to_string());
    }

    /// For the sake of the workstations that were off, and so have seen nothing that is gone.
    pub(crate) fn report_loss(&mut self, now: Now) {
        if self.salvage.past().owes_report {
            let nobody = self.new_file_id();
            let report = self.new_op(now, nobody, Action::Request(Change::ReportLoss));
            self.queue.push(report);
        }
    }

    fn may_show_lost(&self) -> bool {
        self.salvage.past().may_show_lost
            && self.mirror.listings.get(&FileId::ROOT).is_none_or(|it| it.is_sought)
    }

    /// A lost rename or deletion brings a file back to its name. A new file there has that file's
    /// last version as its base, and would replace it. Offline, such a name goes on looking empty.
    pub(crate) fn doubt_empty_names(&mut self) {
        if !self.may_show_lost() {
            if self.salvage.past().may_show_lost {
                self.salvage.edit().may_show_lost = false;
            }
            return;
        }
        let is_refill = |base: Base| base != Base::Nothing && !base.may_follow();
        // A name that was emptied by a step that is queued, or was taken back, has lost nothing.
        let is_first =
            |at: &Place, turn| self.queue.index.names.before(&at.spot(), turn).next().is_none();
        let queued = self.queue.ops.iter().filter(|(turn, op)| {
            op.taken_back.is_empty()
                && op.put().is_some_and(|it| {
                    it.is_creation && is_first(&it.at, **turn) && is_refill(it.base)
                })
        });
        let open =
            self.drafts.all.values().filter(|it| {
                it.is_new() && is_first(&it.place, Turn::MAX) && is_refill(it.basis.base)
            });
        let (queued, open) = (queued.map(|(_, op)| op.id), open.map(|it| it.next_save));
        queued.chain(open).for_each(|id| self.salvage.at_empty_names.insert(id, ()));
    }

    /// The hub has lost this machine's enrolment, and so all that it ever sent.
    pub fn handle_forgotten(&mut self, now: Now) {
        if !std::mem::replace(&mut self.salvage.is_forgotten, true) {
            self.handle_history_lost(now);
            let text = "cannot be sent anything: the hub was restored from before this workstation \
                        joined. Get a new invitation, and run `rushes join` in its own data folder; \
                        or write its saves out with `rushes export-queue`";
            self.tell(now, DrivePath::default(), text);
        }
    }

    /// Rises when history is lost. An answer to a batch from before that counts as none.
    pub fn losses(&self) -> u64 {
        self.salvage.losses
    }

    /// Ask these after each `handle_online(now, false)`, and give all their answers together to
    /// [`Self::handle_undecided`]. There are none unless history was lost.
    pub fn questions_after_loss(&mut self) -> Vec<Query> {
        if !self.salvage.past().is_in_doubt {
            return Vec::new();
        }
        let formerly = self.salvage.former_ids(self.machine);
        let ops = Vec::from_iter(self.salvage.saves.ids().chain(self.salvage.others.ids()));
        let ask = |ops: &[OpId]| Query::Undecided { ops: ops.into(), formerly: formerly.clone() };
        ops.chunks(MAX_LISTED_IDS).map(ask).collect()
    }

    /// The history that includes `position` lacks these operations.
    pub fn handle_undecided(&mut self, now: Now, position: Position, missing: &BTreeSet<OpId>) {
        if !self.salvage.past().is_in_doubt {
            return;
        }
        self.reach(position);
        self.salvage.edit().is_in_doubt = false;
        let mut saves = self.salvage.saves.take(missing);
        self.keep_in_their_projects(&mut saves.changes);
        let others = self.salvage.others.take(missing);
        self.guard_renamed_over(&saves.changes);
        self.turn_bases_back(&saves.changes);
        self.give_lasting_names(&mut saves.changes, &others.changes);
        self.miss_renamed(now, &others.changes);
        self.recover_saves(now, saves);
        self.list_lost_changes(now, others);
    }
}

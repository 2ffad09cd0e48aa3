//! What the programs did and were told. The checkers hold the hub against it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rushes_drive::{NodeId, ProcessId};
use rushes_format::{BlockId, BlockKey, FileRef, MachineId};
use rushes_ledger::{Content, FileId, Name, NameKey, OpId, Reservation, ReservationId, Time};

use super::mount::Location;
use crate::checkers::salvage::Salvage;
use crate::checkers::whole_reads::Seen;

/// A file's content. Each save writes a mark of its own twice, so half a save can be recognised.
pub type Bytes = Vec<u32>;

/// Orders what programs do.
pub type Tick = u64;

/// One version. Programs that share a draft make one between them, so if another goes on writing
/// after a save, what they write is added here.
pub type Contents = Rc<RefCell<Vec<Bytes>>>;

/// A reservation and when it was granted, since a restored hub gives out its numbers again.
pub type Grant = (ReservationId, Time);

pub fn grant(reservation: &Reservation) -> Grant {
    (reservation.id, reservation.granted)
}

/// Stands in for sealing: equal contents get equal references.
#[derive(Default)]
pub struct Store {
    references: BTreeMap<Bytes, FileRef>,
    sealed: BTreeMap<BlockId, Bytes>,
}

impl Store {
    pub fn seal(&mut self, bytes: &Bytes) -> FileRef {
        let mut root = BlockId([0; 32]);
        root.0[..8].copy_from_slice(&(self.references.len() as u64).to_be_bytes());
        let new = FileRef { root, key: BlockKey([1; 32]), size: bytes.len() as u64 };
        let file = *self.references.entry(bytes.clone()).or_insert(new);
        self.sealed.insert(file.root, bytes.clone());
        file
    }

    /// `None` for a folder.
    pub fn open(&self, content: &Content) -> Option<Bytes> {
        match content {
            Content::Folder => None,
            Content::Blocks(file) => Some(self.sealed[&file.root].clone()),
            Content::Empty | Content::Symlink(_) => Some(Bytes::new()),
        }
    }
}

/// What a process knows of a name.
#[derive(Clone, Debug, Default)]
pub struct Knowledge {
    /// It has read a file there, whatever it has saved since.
    pub has_read: bool,
    /// What it last read or saved there.
    pub contents: Option<Contents>,
    /// Set if it read them.
    pub version: Option<OpId>,
    pub read_at: Tick,
    /// What programs here had removed from the name by then, which it thus comes after.
    pub follows: Vec<Bytes>,
    /// Set if it has since found the name empty.
    pub missed: Option<Tick>,
    /// What it has since unlinked or renamed away, if that was some other content.
    pub removed_unread: Option<Bytes>,
}

/// What a program knew when it began to change a name.
#[derive(Clone, Debug)]
pub struct Grounds {
    pub own: Knowledge,
    /// What its user last read or saved there, where that is certain.
    pub users: Option<Contents>,
    /// Set if its user has since found the name empty.
    pub users_miss: Option<Tick>,
    /// If it knows nothing there: what it had under other names, and programs here have moved there.
    /// Also what it or its user may have last read or saved there, where that is uncertain.
    pub carried: Vec<Bytes>,
    /// What it had, and a program here moved to this name in a folder where it knew nothing, and
    /// which the hub has since merged with the one where it did. Also its own last save at this
    /// name in each of the merged folders.
    pub merged_in: Vec<Bytes>,
    /// When one of its calls had last found the name empty, such as a read that failed.
    pub passed: Option<Tick>,
    pub at: Tick,
}

/// A program put content at a name.
#[derive(Clone, Debug)]
pub struct Writing {
    pub by: ProcessId,
    pub name: NameKey,
    /// Several, if another program renamed or truncated the file while it was open.
    pub grounds: Vec<Grounds>,
    /// What its draft had held before.
    pub extends: Vec<Bytes>,
    /// It was half way through replacing the file.
    pub is_partial: bool,
    /// It was half way through writing at a name that had shown no file.
    pub is_half_new: bool,
    /// The name showed no file when it began.
    pub found_none: bool,
    /// The name showed an empty file when it began.
    pub is_over_empty: bool,
    /// It renamed to a free name just what it had known there, and so edited nothing.
    pub is_coming_back: bool,
    /// It renamed the old content of the file that it was saving to that file's backup.
    pub is_backup: bool,
    /// The version that it may replace with no conflict, where that is certain.
    pub entitled: Option<OpId>,
    /// It read that version before a rename or a deletion at the name that the hub has lost. So it
    /// must make a conflict with it instead (H41).
    pub must_reload: bool,
    /// The machine's own reservation over the file when the program opened it.
    pub reservation: Option<Grant>,
}

/// A program unlinked a name, or renamed its file away.
#[derive(Debug)]
pub struct Removal {
    pub machine: MachineId,
    pub folder: NodeId,
    pub process: ProcessId,
    pub name: NameKey,
    /// The file's last save and its draft.
    pub shown: Vec<Bytes>,
    /// What the program itself had last read or saved there.
    pub known: Vec<Bytes>,
    pub version: Option<OpId>,
    pub time: Duration,
    pub at: Tick,
    /// How many saves had been made by then.
    pub after: usize,
    /// Where it was renamed to.
    pub to: Option<NameKey>,
    pub to_folder: Option<NodeId>,
    /// Set once the save that it began has been made, if that refilled the name promptly.
    pub refilled: Option<Tick>,
    /// A program there has saved at the name since, however late.
    pub is_filled: bool,
    /// A program there has removed its folder since, which ends the save as on a local disk.
    pub is_folder_gone: bool,
    /// The machine's disk has been put back to before it.
    pub is_of_lost_disk: bool,
    /// The operation by which the hub took it.
    pub sent_as: Option<OpId>,
    /// The machine has heard that the hub has lost that.
    pub is_undone: bool,
}

/// A `close`, an `fsync`, or the rename that ends a save.
pub struct Save {
    pub machine: MachineId,
    pub at: Location,
    pub contents: Contents,
    /// Set once the call has returned, for as long as the disk that it was made on is in use.
    pub acknowledged: Option<Tick>,
    /// Another program had unlinked or replaced the open file, or died while writing to it.
    pub is_spoilt: bool,
    /// It is a temporary or an empty file that has been removed or replaced since.
    pub is_scrapped: bool,
}

/// What a program had written when it died or lost track of its file, which may be saved for it.
pub struct Remains {
    pub machine: MachineId,
    pub at: Location,
    pub stages: Vec<Bytes>,
    /// How many saves had been made by then.
    pub after: usize,
}

/// The last save at a name on a machine, until a program there moves or removes it.
#[derive(Debug)]
pub struct LastSave {
    /// In [`Record::saves`].
    pub index: usize,
    pub name: Name,
    /// The removal that has changed its letter case, which a crash may undo until that call returns.
    pub respelling: Option<usize>,
    pub version: OpId,
}

#[derive(Default)]
pub struct Record {
    clock: Tick,
    pub writings: BTreeMap<(MachineId, Bytes), Vec<Writing>>,
    pub removals: Vec<Removal>,
    /// Contents that were renamed to a name, and straight back.
    pub renamed_back: BTreeSet<(MachineId, NameKey, Bytes)>,
    pub saves: Vec<Save>,
    pub remains: Vec<Remains>,
    pub last_saves: BTreeMap<(MachineId, FileId, NameKey), LastSave>,
    /// When a program on each machine first read, wrote, opened, moved or removed each content.
    pub met: BTreeMap<(MachineId, Bytes), Tick>,
    clock_jumps: BTreeMap<MachineId, Tick>,
    pub placeholders: BTreeSet<OpId>,
    /// Versions that are a renderer's alone, and contents that one was the last to write to.
    pub renders: BTreeSet<OpId>,
    pub rendered: BTreeSet<Bytes>,
    /// For each marker, the saves that its program had closed before it.
    pub markers: BTreeMap<OpId, Vec<OpId>>,
    /// Operations that the hub has given a verdict on, before a restore too.
    pub decided: BTreeSet<OpId>,
    /// Versions that the hub has taken from a name and left it no content, before a restore too.
    pub cleared: BTreeSet<(NameKey, OpId)>,
    /// What drafts held when one writer died and another was at work. The mount would have saved the
    /// dead one's own bytes, which its stand-in does not keep aside.
    pub crossed: BTreeSet<(MachineId, NameKey, Bytes)>,
    /// Versions that a person's restore has made.
    pub restored: BTreeSet<OpId>,
    /// Versions whose rename by each machine the hub has refused, and the names that they stayed at.
    pub unmoved: BTreeSet<(MachineId, NameKey, OpId)>,
    /// What a conflict has shown at each name.
    pub contested: BTreeSet<(NameKey, Bytes)>,
    /// Reservations that their holder has asked to give back, which makes open files ordinary.
    pub released: BTreeSet<Grant>,
    /// What each path that only one program touches may hold now. `None` is no file.
    pub private: BTreeMap<String, Vec<Option<Bytes>>>,
    /// What was last removed or renamed away from each of those.
    pub vacated: BTreeMap<String, Bytes>,
    pub seen: Seen,
    pub salvage: Salvage,
    pub has_lost_history: bool,
}

impl Record {
    /// Whether that removal took an empty file from `at`, and its machine has since put a lasting one
    /// near it. The first may be a marker, so its removal must show first, as on a local disk.
    pub fn is_unmarking(&self, removal: usize, at: &Location) -> bool {
        let (own, later) = self.removals[removal..].split_first().expect("it was noted");
        let top = at.path.rsplit_once('/').map_or("", |it| it.0);
        let is_near = |it: &Location| match it.folder == at.folder {
            true => it.name.key() != own.name,
            false => it.path.rsplitn(3, '/').nth(2).unwrap_or("") == top,
        };
        let settings = rushes_programs::Settings::default();
        let is_lasting = |name: &[u8]| Name::new(name).is_ok_and(|it| !settings.is_temporary(&it));
        let is_saved_near = |it: &Save| {
            it.machine == own.machine && is_near(&it.at) && is_lasting(it.at.name.as_bytes())
        };
        let is_moved_near = |it: &Removal| {
            (it.machine, it.to_folder) == (own.machine, Some(own.folder))
                && it.to.as_ref().is_some_and(|to| *to != own.name && is_lasting(&to.0))
        };
        own.shown.first().is_some_and(|it| it.is_empty())
            && (self.saves[own.after..].iter().any(is_saved_near)
                || later.iter().any(is_moved_near))
    }

    pub fn now(&self) -> Tick {
        self.clock
    }

    pub fn tick(&mut self) -> Tick {
        self.clock += 1;
        self.clock
    }

    pub fn note_clock_jump(&mut self, machine: MachineId) {
        let now = self.tick();
        self.clock_jumps.insert(machine, now);
    }

    /// A jump may end what the drive remembers only for some minutes, such as a user's miss.
    pub fn has_clock_jumped(&self, machine: MachineId, since: Tick) -> bool {
        self.clock_jumps.get(&machine).is_some_and(|at| *at > since)
    }

    pub fn meet(&mut self, machine: MachineId, bytes: &Bytes) {
        let now = self.tick();
        self.met.entry((machine, bytes.clone())).or_insert(now);
    }

    /// The ways in which `machine` may have sent `content` to `name`. If no program put it there, it
    /// can only have been led there, as by a colleague's rename.
    pub fn writings(&self, machine: MachineId, content: &Bytes, name: &NameKey) -> Vec<&Writing> {
        let all = self.writings.get(&(machine, content.clone())).map_or(&[][..], Vec::as_slice);
        let is_named = all.iter().any(|it| it.name == *name);
        all.iter().filter(|it| !is_named || it.name == *name).collect()
    }

    pub fn removals(&self, machine: MachineId, name: &NameKey) -> impl Iterator<Item = &Removal> {
        self.removals.iter().filter(move |it| it.machine == machine && it.name == *name)
    }

    pub fn was_renamed_back(&self, machine: MachineId, name: &NameKey, known: &Knowledge) -> bool {
        let was = |it: &Bytes| self.renamed_back.contains(&(machine, name.clone(), it.clone()));
        known.contents.as_ref().is_some_and(|it| it.borrow().iter().any(was))
    }

    /// Every file may go back, even one that a single program writes.
    pub fn note_loss(&mut self) {
        self.has_lost_history = true;
        self.seen.forget_all(&self.decided);
        self.private.clear();
    }

    pub fn note_removal_taken(&mut self, machine: MachineId, op: OpId, from: &rushes_ledger::Seen) {
        let key = (machine, from.at.name.key(), Some(from.version));
        for removal in &mut self.removals {
            if (removal.machine, &removal.name, removal.version) == (key.0, &key.1, key.2) {
                removal.sent_as.get_or_insert(op);
            }
        }
    }

    /// A machine has heard that the hub lacks these operations of its own.
    pub fn note_undone(&mut self, missing: &BTreeSet<OpId>) {
        for removal in &mut self.removals {
            removal.is_undone |= removal.sent_as.is_some_and(|op| missing.contains(&op));
        }
    }

    /// A program that found a name empty may not replace what a loss has brought back to it.
    pub fn withdraw_entitlements(&mut self) {
        for writing in self.writings.values_mut().flatten().filter(|it| it.found_none) {
            writing.entitled.take_if(|it| self.cleared.contains(&(writing.name.clone(), *it)));
        }
    }

    /// The machine has the disk that it had at `copied`, so what it did since is owed no longer.
    pub fn put_back(&mut self, machine: MachineId, copied: Tick) {
        for save in self.saves.iter_mut().filter(|it| it.machine == machine) {
            save.acknowledged.take_if(|at| *at > copied);
        }
        for removal in self.removals.iter_mut().filter(|it| it.machine == machine) {
            removal.refilled.take_if(|at| *at > copied);
            removal.is_of_lost_disk |= removal.at > copied;
        }
        self.last_saves.retain(|(other, ..), _| *other != machine);
        self.seen.forget(machine);
        // The disk that is gone was a second writer of these.
        self.private.retain(|path, _| !path.starts_with(&format!("/private/{}/", machine.0)));
    }
}

//! A version's owners are told whenever another person replaces or deletes it, unless that person
//! had loaded it.
//!
//! It knows only what programs called, and what the hub's feed then showed. Every write leaves a mark
//! of its own, so work belongs to whoever wrote its mark, has been loaded by whoever read that with
//! the rest of a file, and is gone once no file shows it but an earlier backup.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{FileId, NameKey, NoticeKind, OpId, Time};

use super::names::{Step, Turn};
use super::require;
use crate::editing::hub::user_of;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Person {
    pub machine: MachineId,
    pub uid: u32,
}

/// What one write added.
#[derive(Clone, Default)]
struct Work {
    writer: Option<Person>,
    /// Who has made a version that holds it, by writing, appending, renaming or restoring.
    makers: BTreeSet<Person>,
    /// Those of them who had loaded it by the time that the hub showed that version.
    owners: BTreeSet<Person>,
    /// Its writer is one.
    loaders: BTreeSet<Person>,
    /// Who has emptied, unlinked, renamed over or made a backup of a file that held it, in order.
    takers: Vec<Person>,
    /// Who last unlinked it at each name, on each machine.
    unlinkers: BTreeMap<(MachineId, NameKey), Person>,
    /// Who has renamed it, to where, and what else that file held in its last save or its draft.
    placers: BTreeSet<(Person, NameKey, BTreeSet<u32>)>,
    /// Who has renamed it, and from where. If that name is refilled, the hub may hear of that first.
    movers: BTreeSet<(Person, NameKey)>,
    /// The names that show it.
    homes: BTreeSet<(FileId, NameKey)>,
    /// When it last came to a name.
    arrived: Time,
    /// A file has properly moved on from it, so a backup of it is nobody's work (C25).
    is_superseded: bool,
    /// Nor is one at these names, to which it was renamed by a loader, or with a notice.
    backups: BTreeSet<NameKey>,
    /// Since it went to one of those, only backups have shown it.
    is_set_aside: bool,
    /// The hub has lost it, so its author has it back under another name (B4).
    is_salvaged: bool,
}

impl Work {
    /// A backup makes up for the loss of another backup only, and a conflict's side is none.
    fn is_lost_with(&self, name: &NameKey, is_side: bool) -> bool {
        self.homes.iter().all(|(_, other)| is_backup(other) && (is_side || !is_backup(name)))
    }
}

#[derive(Clone, Default)]
pub struct Owners {
    work: BTreeMap<u32, Work>,
    /// Who last renamed each empty version, and to where. It has no mark to say so.
    empty_movers: BTreeMap<(MachineId, OpId, NameKey), Person>,
    /// Who asked for each resolve and restore.
    choosers: BTreeMap<OpId, Person>,
    /// Who has been told of each open conflict, and so that its sides may be dropped.
    told_of_conflict: BTreeMap<(FileId, NameKey), BTreeSet<String>>,
    /// When each user was last told that all their frames in a folder may be replaced (C20).
    told_of_frames: BTreeMap<(String, FileId), Time>,
}

impl Owners {
    /// `marks` is all that the file holds now, and ends with the new one.
    pub fn note_write(&mut self, by: Person, marks: &[u32]) {
        self.note_load(by, &marks[marks.len() - 1..]);
        self.update(marks.last(), |it| (it.writer, it.owners) = (Some(by), [by].into()));
        self.note_kept(by, marks);
    }

    pub fn note_load(&mut self, by: Person, marks: &[u32]) {
        self.update(marks, |it| _ = it.loaders.insert(by));
    }

    pub fn note_taken(&mut self, by: Person, marks: &[u32]) {
        self.update(marks, |it| it.takers.push(by));
    }

    /// An open file may have lost its name already, so this counts only if nobody has taken that.
    pub fn note_taken_from_draft(&mut self, by: Person, marks: &[u32]) {
        self.update(marks, |it| it.takers.insert(0, by));
    }

    pub fn note_unlink(&mut self, by: Person, marks: &[u32], at: &NameKey) {
        self.update(marks, |it| _ = it.unlinkers.insert((by.machine, at.clone()), by));
    }

    pub fn note_choice(&mut self, by: Person, request: OpId) {
        self.choosers.insert(request, by);
    }

    pub fn note_rename(&mut self, by: Person, marks: &[u32], [from, to]: &[NameKey; 2]) {
        self.note_kept(by, marks);
        self.update(marks, |it| {
            it.movers.insert((by, from.clone()));
            it.placers.insert((by, to.clone(), marks.iter().copied().collect()));
        });
        if is_backup(to) {
            self.note_taken(by, marks);
            self.update(marks, |it| it.backups.extend(it.loaders.get(&by).map(|_| to.clone())));
        }
    }

    pub fn note_empty_rename(&mut self, by: Person, version: OpId, to: NameKey) {
        self.empty_movers.insert((by.machine, version, to), by);
    }

    pub fn note_kept(&mut self, by: Person, marks: &[u32]) {
        self.update(marks, |it| _ = it.makers.insert(by));
    }

    /// The hub is as it was at `earlier`. What programs have done since still counts.
    pub fn put_back(&mut self, mut earlier: Self) {
        for (mark, work) in &mut self.work {
            let Work { homes, arrived, is_superseded, is_set_aside, .. } =
                earlier.work.remove(mark).unwrap_or_default();
            work.is_salvaged |= homes.is_empty() && arrived != work.arrived;
            (work.homes, work.arrived, work.is_superseded) = (homes, arrived, is_superseded);
            work.is_set_aside = is_set_aside;
        }
        self.told_of_conflict = earlier.told_of_conflict;
    }

    fn update<'a>(&mut self, marks: impl IntoIterator<Item = &'a u32>, edit: impl Fn(&mut Work)) {
        marks.into_iter().for_each(|mark| edit(self.work.entry(*mark).or_default()));
    }

    pub fn check_step(&mut self, step: &Step) -> Result<(), String> {
        self.note_notices(step);
        let kept = BTreeSet::from_iter(step.shown.iter().flatten().copied());
        for turn in &step.turns {
            let home = (turn.folder, turn.name.clone());
            self.update(&turn.marks_before, |it| _ = it.homes.remove(&home));
            self.update(&turn.marks_after, |it| {
                it.homes.insert(home.clone());
                let heirs = it.makers.intersection(&it.loaders);
                it.owners.extend(heirs.filter(|it| it.machine == step.machine));
            });
        }
        let mut lost = BTreeSet::new();
        for turn in &step.turns {
            let before = &turn.marks_before;
            for &mark in before.difference(&kept) {
                let work = &self.work[&mark];
                // Once that is told, the backups that are left are of nobody's work.
                let is_told = work.homes.iter().all(|(_, name)| is_backup(name))
                    && work.owners.iter().any(|it| is_told_by(step, &user_of(it.machine), mark));
                if is_told || work.is_lost_with(&turn.name, is_side(turn, mark)) {
                    self.check_loss(step, turn, mark)?;
                    lost.insert(mark);
                }
            }
        }
        self.update(&lost, |it| it.is_superseded = true);
        step.turns.iter().for_each(|turn| self.note_turn(step, turn));
        Ok(())
    }

    fn check_loss(&self, step: &Step, turn: &Turn, mark: u32) -> Result<(), String> {
        let work = &self.work[&mark];
        let unlinker = work.unlinkers.get(&(step.machine, turn.name.clone()));
        let is_deletion = step.taken.is_some() && step.content.is_none() && step.turns.len() == 1;
        let takers = unlinker
            .filter(|_| is_deletion)
            .map_or_else(|| self.takers(step, mark), |it| vec![*it]);
        let has_moved_it = |(by, from): &(Person, NameKey)| {
            (by.machine, from) == (step.machine, &turn.name)
                && (work.loaders.contains(by)
                    || work.takers.iter().all(|it| it.machine != by.machine))
        };
        let warned = self.told_of_conflict.get(&(turn.folder, turn.name.clone()));
        let is_told = |owner: &Person| {
            let user = user_of(owner.machine);
            is_told_by(step, &user, mark)
                || (is_side(turn, mark) && warned.is_some_and(|it| it.contains(&user)))
                || self
                    .told_of_frames
                    .get(&(user, turn.folder))
                    .is_some_and(|it| work.arrived <= *it && turn.after.is_some())
        };
        require!(
            takers.iter().any(|it| work.loaders.contains(it))
                || work.movers.iter().any(has_moved_it)
                || work.owners.iter().any(is_told)
                || ((work.is_superseded || work.is_set_aside) && is_backup(&turn.name))
                || work.is_salvaged
                || work.backups.contains(&turn.name),
            "{step}, at {}: {mark} went unloaded by {takers:?}, and untold to {:?}",
            turn.label,
            work.owners
        );
        Ok(())
    }

    /// Whose step it is: one who asked for it, or put its content at its name, or else the last to
    /// take the work `lost`.
    fn takers(&self, step: &Step, lost: u32) -> Vec<Person> {
        if step.choice.is_some() {
            return Vec::from_iter(self.choosers.get(&step.op).copied());
        }
        let moved = step.taken.zip(step.saved_at.clone());
        if let Some(by) = moved.and_then(|(it, to)| self.empty_movers.get(&(step.machine, it, to)))
        {
            return vec![*by];
        }
        let is_here = |it: &Person| it.machine == step.machine;
        let Some(new) = step.content.iter().flatten().last().map(|it| &self.work[it]) else {
            return Vec::from_iter(self.work[&lost].takers.iter().copied().rfind(is_here));
        };
        // A rename that brought both to the name did not put one in place of the other.
        let placers = (new.placers.iter())
            .filter(|(_, to, along)| step.saved_at.as_ref() == Some(to) && !along.contains(&lost));
        let placers = Vec::from_iter(placers.map(|it| it.0).filter(is_here));
        let may_have_begun_there = placers.is_empty()
            || new.movers.iter().any(|(_, from)| step.saved_at.as_ref() == Some(from));
        placers
            .into_iter()
            .chain(new.writer.filter(|it| is_here(it) && may_have_begun_there))
            .collect()
    }

    fn note_notices(&mut self, step: &Step) {
        for notice in step.notices.iter().filter(|it| it.kind == NoticeKind::Rerendered) {
            self.told_of_frames.insert((notice.user.clone(), notice.file), step.time);
        }
    }

    fn note_turn(&mut self, step: &Step, turn: &Turn) {
        let after = &turn.marks_after;
        let moved = BTreeSet::from_iter(step.turns.iter().flat_map(|it| &it.marks_before).copied());
        self.update(after.difference(&moved).filter(|_| !is_backup(&turn.name)), |it| {
            (it.arrived, it.is_superseded) = (step.time, false);
        });
        let told = self.told_of_conflict.entry((turn.folder, turn.name.clone())).or_default();
        let notices = step.notices.iter().filter(|it| matches!(it.kind, NoticeKind::Conflict(_)));
        told.extend(notices.map(|it| it.user.clone()));
        told.retain(|_| turn.is_conflicted);
        // Its owner may be told as soon as it is made a backup.
        for &mark in after.iter().filter(|_| is_backup(&turn.name)) {
            let it = self.work.entry(mark).or_default();
            let is_told = it.owners.iter().any(|it| is_told_by(step, &user_of(it.machine), mark));
            it.backups.extend(is_told.then(|| turn.name.clone()));
            // A file that its author has only renamed is no backup.
            let is_by_owner = it.movers.iter().all(|(by, _)| it.owners.iter().any(|it| it == by));
            it.is_set_aside |= is_told || (!is_by_owner && it.backups.contains(&turn.name));
        }
        self.update(after, |it| {
            it.is_set_aside &= it.homes.iter().all(|(_, name)| is_backup(name));
        });
    }
}

/// Whether a mark that the name showed before the step was only in a side of its conflict.
fn is_side(turn: &Turn, mark: u32) -> bool {
    turn.before.iter().all(|it| !it.bytes.contains(&mark))
}

/// The names to which the simulated programs move old content.
fn is_backup(name: &NameKey) -> bool {
    ["~", "1", ".tmp"].iter().any(|it| name.0.ends_with(it.as_bytes()))
}

/// The notice must be of a file from which the step has taken that mark.
fn is_told_by(step: &Step, user: &str, mark: u32) -> bool {
    use NoticeKind::{DeletedUnread, ReplacedInDoubt, ReplacedUnread};
    let held = |file| {
        step.turns.iter().any(|it| it.marks_before.contains(&mark) && it.files.contains(file))
    };
    let mut kinds =
        step.notices.iter().filter(|it| it.user == user && held(&it.file)).map(|it| &it.kind);
    kinds.any(|it| matches!(it, ReplacedUnread { .. } | ReplacedInDoubt { .. } | DeletedUnread))
}

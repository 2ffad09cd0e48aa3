//! whole-reads: a read gives one whole version, never older than one that the machine has shown.
//! Once all is quiet, every machine shows exactly what the hub has.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{FileId, Name, NameKey, OpId, Time};

use super::names::Step;
use super::require;
use crate::editing::hub::EPOCH;
use crate::editing::mount::Location;
use crate::editing::record::{Bytes, Record, Writing};
use crate::editing::{HubFile, Tree};

/// The newest version of each file that each machine has given to a program.
#[derive(Default)]
pub struct Seen {
    newest: BTreeMap<(MachineId, FileId), u64>,
    /// What the hub had decided before its last restore.
    before_restore: BTreeSet<OpId>,
    /// The folders that each machine has listed since.
    listed_again: BTreeSet<(MachineId, FileId)>,
    /// How often something has been forgotten. A read that spans that proves nothing.
    lapses: u64,
}

/// A read of a committed version that has been looked up and not yet answered.
#[derive(Debug)]
pub struct Read {
    key: (MachineId, FileId),
    version: u64,
    floor: u64,
    lapses: u64,
}

impl Seen {
    /// `numbers` are those that the content has had. It is taken for the first that is not too old.
    pub fn begin(&self, machine: MachineId, file: FileId, numbers: &BTreeSet<u64>) -> Read {
        let floor = self.newest.get(&(machine, file)).copied().unwrap_or(0);
        let version = numbers.range(floor..).next().or(numbers.last()).copied().unwrap_or(0);
        Read { key: (machine, file), version, floor, lapses: self.lapses }
    }

    pub fn finish(&mut self, Read { key, version, floor, lapses }: Read) -> Result<(), String> {
        let (MachineId(machine), file) = key;
        require!(
            version >= floor,
            "workstation {machine} read version {version} of {file:?} after {floor}"
        );
        if lapses == self.lapses {
            let newest = self.newest.entry(key).or_default();
            *newest = version.max(*newest);
        }
        Ok(())
    }

    /// A machine with an older disk cannot know what it once showed.
    pub fn forget(&mut self, machine: MachineId) {
        self.newest.retain(|(other, _), _| *other != machine);
        self.lapses += 1;
    }

    pub fn forget_all(&mut self, decided: &BTreeSet<OpId>) {
        self.newest.clear();
        self.before_restore.clone_from(decided);
        self.listed_again.clear();
        self.lapses += 1;
    }

    pub fn note_listing(&mut self, machine: MachineId, folder: FileId) {
        self.listed_again.insert((machine, folder));
    }

    /// Whether the machine may still be showing what the hub had there before it was restored. Its
    /// author may be about to send that again, and the versions before it first.
    pub fn is_of_lost_history(&self, machine: MachineId, folder: FileId, version: OpId) -> bool {
        self.before_restore.contains(&version) && !self.listed_again.contains(&(machine, folder))
    }
}

/// Until the hub has decided a save, its machine shows it at its name. `None` is no file.
pub fn check_own_save(
    record: &Record,
    machine: MachineId,
    folder: FileId,
    name: &Name,
    shown: Option<&Bytes>,
    is_here: impl Fn(&Location) -> bool,
) -> Result<(), String> {
    let last = record.last_saves.get(&(machine, folder, name.key()));
    let Some(last) = last.filter(|it| it.name == *name && !record.decided.contains(&it.version))
    else {
        return Ok(());
    };
    let own = record.saves[last.index].contents.borrow();
    // Its next save at the name may be in a new folder, which the hub has merged with this one.
    let is_next = |bytes: &Bytes| {
        let path = &record.saves[last.index].at.path;
        record.saves[last.index..].iter().any(|it| {
            it.machine == machine
                && (it.at.path == *path || is_here(&it.at))
                && it.contents.borrow().contains(bytes)
        })
    };
    let is_left = |bytes: &Bytes| {
        let mut since = record.remains.iter().filter(|it| it.after > last.index);
        // After a restart, the drive knows a merged folder only by the other's node.
        let saved = &record.saves[last.index].at;
        let is_here = |at: &Location| is_here(at) || (at.folder, &at.name) == (saved.folder, name);
        since.any(|it| it.machine == machine && is_here(&it.at) && it.stages.contains(bytes))
    };
    // That one may spell the name in another letter case, which a lookup does not find (N2).
    let is_respelt = || {
        let mut since = record.saves[last.index + 1..].iter().filter(|it| it.machine == machine);
        let folder = record.saves[last.index].at.folder;
        since.any(|it| it.at.folder != folder && is_here(&it.at) && it.at.name != *name)
    };
    require!(
        shown.map_or_else(is_respelt, |it| is_next(it) || is_left(it)),
        "workstation {} shows {shown:?} at {name}, where its own {own:?} is queued",
        machine.0
    );
    Ok(())
}

/// A save that a second writer of its draft has gone on from reaches the hub as part of theirs.
pub fn note_superseded(record: &mut Record, step: &Step) {
    let saves = &record.saves;
    record.last_saves.retain(|(machine, _, name), last| {
        *machine != step.machine
            || step.saved_at.as_ref() != Some(name)
            || !saves[last.index].contents.borrow()[1..].iter().any(|it| step.shown.contains(it))
    });
}

pub fn note_cleared(record: &mut Record, step: &Step) {
    let turns = step.turns.iter().filter(|it| it.after.iter().all(|new| new.bytes.is_empty()));
    record.cleared.extend(turns.filter_map(|it| Some((it.name.clone(), it.before.as_ref()?.op))));
    // A restored hub can get a deletion ahead of the version that it deletes.
    let Some(taken) = step.taken.filter(|_| step.conflict.is_none()) else { return };
    let removals = record.removals.iter().filter(|it| it.machine == step.machine);
    let unlinks = removals.filter(|it| it.version == Some(taken) && it.to.is_none());
    record.cleared.extend(unlinks.map(|it| (it.name.clone(), taken)));
}

/// Content is never replaced by the empty or half-written start of a save.
pub fn check_step(record: &Record, step: &Step) -> Result<(), String> {
    for turn in step.turns.iter().filter(|_| step.choice.is_none()) {
        let (Some(old), Some(new)) = (&turn.before, &turn.after) else { continue };
        let writings = step.writings(record, &new.bytes, turn);
        // What was written at a name with no content is saved, though a restore of the hub has
        // brought back what had been removed from there.
        let was_cleared =
            !new.bytes.is_empty() && record.cleared.contains(&(turn.name.clone(), old.op));
        // Half a new file is saved too, but never in the place of content that nobody removed.
        let buries = step.conflict.is_none()
            && !record.cleared.contains(&(turn.name.clone(), old.op))
            && !record.removals.iter().any(|it| it.shown.contains(&old.bytes));
        // Another writer of its draft has saved, and it has only added to that.
        let adds =
            |it: &Writing| it.extends.contains(&old.bytes) && new.bytes.starts_with(&old.bytes);
        let is_allowed = |it: &&Writing| match it.is_partial {
            true => it.is_over_empty && was_cleared || adds(it),
            false => !(it.is_half_new && buries) || adds(it),
        };
        require!(
            old.bytes.is_empty()
                || writings.is_empty()
                || old.bytes == new.bytes
                || record.crossed.contains(&(step.machine, turn.name.clone(), new.bytes.clone()))
                || writings.iter().any(is_allowed),
            "{step}, at {}: {:?} became {:?} in the middle of a save",
            turn.label,
            old.bytes,
            new.bytes
        );
    }
    Ok(())
}

/// A marker shows only after the saves that were closed before it.
pub fn check_marker(record: &Record, step: &Step, decided: &BTreeSet<OpId>) -> Result<(), String> {
    let earlier = record.markers.get(&step.op).into_iter().flatten();
    let missing: Vec<_> = earlier.filter(|save| !decided.contains(save)).collect();
    require!(missing.is_empty(), "{step}: a marker came before {missing:?}");
    Ok(())
}

/// A workstation left a name empty for everyone to see.
pub struct Gap {
    machine: MachineId,
    name: NameKey,
    /// The version that its program removed.
    seen: Option<OpId>,
    time: Time,
    story: String,
}

/// Those that the steps of one log entry leave, since the feed shows nothing in between.
pub fn gaps(steps: &[Step]) -> impl Iterator<Item = Gap> {
    let turns = steps.iter().flat_map(|step| step.turns.iter().map(move |turn| (step, turn)));
    let last: BTreeMap<_, _> = turns.map(|it| ((it.1.folder, &it.1.name), it)).collect();
    last.into_values().filter_map(|(step, turn)| {
        let old = turn.before.as_ref().filter(|_| turn.after.is_none() && step.choice.is_none())?;
        let story = format!("{step}, at {}: {:?}", turn.label, old.bytes);
        Some(Gap {
            machine: step.machine,
            name: turn.name.clone(),
            seen: step.taken,
            time: step.time,
            story,
        })
    })
}

/// A save that refills its name promptly never shows its file to others as missing.
pub fn check_gaps(record: &Record, gaps: &[Gap]) -> Result<(), String> {
    for Gap { machine, name, seen, time, story } in gaps {
        let causes = record.removals(*machine, name).filter(|it| it.version == *seen);
        let causes: Vec<_> = causes.filter(|it| EPOCH + it.time <= *time).collect();
        require!(
            causes.is_empty() || causes.iter().any(|it| it.refilled.is_none()),
            "{story} went missing in the middle of a save"
        );
    }
    Ok(())
}

pub fn check_view(machine: MachineId, shown: &Tree, files: &[HubFile]) -> Result<(), String> {
    let live = files.iter().filter(|file| file.is_live);
    let expected: Tree = live.map(|file| (file.path.clone(), file.content.clone())).collect();
    let paths = shown.keys().filter(|path| !path.contains(" (conflict")).chain(expected.keys());
    for path in paths {
        let (here, there) = (shown.get(path), expected.get(path));
        require!(
            here == there,
            "workstation {} shows {path} as {here:?}, and the hub has {there:?}",
            machine.0
        );
    }
    Ok(())
}

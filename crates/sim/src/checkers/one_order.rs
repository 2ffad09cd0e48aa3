//! one-order: a file has one order of versions, and nothing replaces content that its author never
//! saw. Nor may a conflict be raised where there was none.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{
    Applied, Change, ConflictReason, Entry, FileId, Name, NameKey, News, OpId, Submission, Update,
    VersionKind,
};

use super::names::{Choice, Shown, Step, Taken, Turn};
use super::require;
use crate::editing::HubFile;
use crate::editing::record::{Bytes, Contents, Grounds, Record, Writing};

/// Follows the hub's log.
#[derive(Clone, Default)]
pub struct Order {
    latest: BTreeMap<FileId, Entry>,
    /// A side that a resolve chooses keeps its operation, so one can have several.
    numbers: BTreeMap<(FileId, OpId), BTreeSet<u64>>,
}

impl Order {
    pub fn observe(&mut self, sent: &[Submission], applied: &Applied) -> Result<(), String> {
        let has_resolve =
            sent.iter().any(|it| matches!(it.operation.change, Change::Resolve { .. }));
        for event in &applied.events {
            let new = match &event.news {
                News::File(Update::Present(new)) => new,
                News::File(Update::Absent { file, .. }) => {
                    // A conflict with no version also ends when its author deletes its one side.
                    if has_resolve || self.latest.get(file).is_some_and(|it| !it.has_version()) {
                        self.latest.remove(file);
                    }
                    continue;
                }
                _ => continue,
            };
            self.numbers.entry((new.id, new.made_by)).or_default().insert(new.version);
            let Some(old) = self.latest.insert(new.id, (**new).clone()) else { continue };
            require!(
                old.version <= new.version,
                "{:?} went back to version {}",
                new.id,
                new.version
            );
            let is_frozen =
                old.content == new.content && old.place() == new.place() && new.is_conflicted();
            require!(
                !old.is_conflicted() || is_frozen || has_resolve,
                "{:?} changed while its conflict was open",
                new.id
            );
        }
        Ok(())
    }

    /// The version numbers under which `file` has shown what `op` saved.
    pub fn numbers(&self, file: FileId, op: OpId) -> Option<&BTreeSet<u64>> {
        self.numbers.get(&(file, op))
    }
}

pub fn check_step(record: &Record, step: &Step) -> Result<(), String> {
    step.turns.iter().try_for_each(|turn| {
        let verdict = match step.choice {
            Some(Choice { current, ref seen }) => check_choice(turn, current, seen),
            None => check_turn(record, step, turn)
                .and(check_conflict(record, step, turn))
                .and(check_removed(record, step, turn)),
        };
        verdict.map_err(|reason| format!("{step}, at {}: {reason}", turn.label))
    })
}

/// A resolve or a restore takes away only the version and the sides that its author saw.
fn check_choice(turn: &Turn, current: Option<OpId>, seen: &[OpId]) -> Result<(), String> {
    let Some(old) = &turn.before else { return Ok(()) };
    let is_kept = turn.after.as_ref().is_some_and(|new| new.op == old.op);
    require!(is_kept || current == Some(old.op), "{:?} was replaced unseen", old.bytes);
    let stays = |side| turn.after.iter().any(|new| new.sides.iter().any(|it| it.op == side));
    let lost = old.sides.iter().find(|side| !seen.contains(&side.op) && !stays(side.op));
    require!(lost.is_none(), "{lost:?} was resolved unseen");
    Ok(())
}

pub fn note_contested(record: &mut Record, step: &Step) {
    for turn in step.turns.iter().filter(|_| step.conflict.is_some()) {
        let is_only_elsewhere = |bytes: &Bytes| {
            let has = |it: &Turn| it.after.as_ref().is_some_and(|after| after.bytes == *bytes);
            !has(turn) && step.turns.iter().any(has)
        };
        let shown = step.shown.iter().filter(|it| !is_only_elsewhere(it));
        record.contested.extend(shown.map(|it| (turn.name.clone(), it.clone())));
    }
}

/// A program renamed a file to its backup's name, and a conflict has shown `bytes` at the file's own.
fn is_contested_backup(record: &Record, at: &NameKey, bytes: &Bytes) -> bool {
    let name = |key: &NameKey| Name::new(key.0.clone()).expect("a key is a valid name");
    record.removals.iter().any(|it| {
        it.to.as_ref() == Some(at)
            && name(at).is_backup_of(&name(&it.name))
            && record.contested.contains(&(it.name.clone(), bytes.clone()))
    })
}

/// A name changes only as a program asked, and loses only what that program knew.
fn check_turn(record: &Record, step: &Step, turn: &Turn) -> Result<(), String> {
    let writings = |new: &Shown| step.writings(record, &new.bytes, turn);
    let [before, after] =
        [&turn.before, &turn.after].map(|it| it.as_ref().filter(|it| !it.is_placeholder));
    // A conflict may show either content as the file, but never takes a name back.
    let shows_both = |new: &Shown| {
        step.conflict.is_some()
            && (turn.last.is_empty()
                || turn.last.iter().chain(&turn.led_away).any(|last| step.shown.contains(last)))
            && (!turn.former.contains(&new.bytes)
                || [turn.last.last(), turn.led_away.as_ref(), step.succeeded.as_ref()]
                    .into_iter()
                    .flatten()
                    .any(|it| *it == new.bytes))
    };
    match (before, after) {
        (_, Some(new)) if shows_both(new) => {}
        (Some(old), Some(new)) if old.bytes != new.bytes => {
            let (writings, lost) = (writings(new), &old.bytes);
            let is_allowed = writings.iter().any(|it| may_replace(record, step.machine, it, old));
            require!(is_allowed, "{:?} silently replaced {lost:?}", new.bytes);
        }
        // A rename carries the newest version, seen or not.
        (Some(old), None) => require!(
            record.removals(step.machine, &turn.name).any(|it| {
                it.shown.contains(&old.bytes)
                    || it.to.is_none()
                        && old.author == step.machine
                        && it.known.contains(&old.bytes)
                    || it.to.is_some() && step.shown.contains(&old.bytes)
                    || is_contested_backup(record, &turn.name, &old.bytes)
            }),
            "{:?} was removed unseen",
            old.bytes
        ),
        (None, Some(new)) => {
            // A newer version than was renamed may have content that was once written at this name.
            // But a disk that is put back must not repeat a rename that its later life took back.
            let is_taken_back = new.author == step.machine
                && record.removals(step.machine, &turn.name).any(|it| it.is_of_lost_disk);
            let is_newer = !is_taken_back && step.taken.is_some_and(|it| it != new.op);
            let is_back = turn.emptied.is_some_and(|it| {
                it.version == new.op
                    || it.by == step.machine && !it.is_deletion && it.seen == Some(new.op)
            });
            let is_carried = step.has_moved(new.op)
                && (is_newer || is_back || writings(new).iter().all(|it| it.name != turn.name))
                && record
                    .removals
                    .iter()
                    .any(|it| it.machine == step.machine && it.to.as_ref() == Some(&turn.name));
            // A conflict shows what its save has missed in the folder that had the path. It is that
            // save which must have been free to take the name.
            let is_missed = step.conflict.is_some() && step.replaced.as_ref() == Some(&new.bytes);
            let placed = step.content.as_ref().filter(|_| is_missed).unwrap_or(&new.bytes);
            let writings = step.writings(record, placed, turn);
            require!(
                is_carried || writings.iter().any(|it| may_refill(record, it, step, turn)),
                "{:?} silently took the place of {:?}",
                new.bytes,
                turn.last.first()
            );
        }
        _ => {}
    }
    Ok(())
}

/// The base is what the process last read or saved at the name, or its finding nothing there; else
/// what its user last read, saved or found missing; else what was there.
fn may_replace(record: &Record, machine: MachineId, writing: &Writing, old: &Shown) -> bool {
    let was_here_by =
        |tick| record.met.get(&(machine, old.bytes.clone())).is_some_and(|it| *it < tick);
    let is_base = |Grounds { own, users, users_miss, carried, merged_in, passed, at }: &Grounds| {
        let has = |contents: &Contents| contents.borrow().contains(&old.bytes);
        // A miss is about colleagues' files, and not one that a program here made or removed.
        let is_own_doing = |missed| old.author == machine || was_here_by(missed);
        let is_put_here = |passed| {
            let mut removals = record.removals(machine, &writing.name);
            old.author == machine && was_here_by(*at)
                || removals.any(|it| it.at < passed && it.shown.contains(&old.bytes))
        };
        match (&own.contents, own.missed) {
            _ if merged_in.contains(&old.bytes) => true,
            (None, None) if carried.contains(&old.bytes) => true,
            (None, None) if passed.is_some_and(is_put_here) => true,
            (None, None) => {
                users.as_ref().map_or(users_miss.map_or(was_here_by(*at), is_own_doing), has)
            }
            (contents, missed) => contents.iter().any(has) || missed.is_some_and(is_own_doing),
        }
    };
    let is_earlier_backup = || {
        // A slow backup is a move, which keeps the version's author.
        let earlier = record.writings.iter().filter(|((_, bytes), _)| *bytes == old.bytes);
        earlier.flat_map(|(_, all)| all).any(|it| it.is_backup && it.name == writing.name)
    };
    // Another program here has renamed its scratch file onto the name.
    let is_own_scratch = || {
        let mut all = record.writings.get(&(machine, old.bytes.clone())).into_iter().flatten();
        all.clone().any(|it| it.name == writing.name && it.by != writing.by)
            && all.any(|it| it.by == writing.by && it.name.0.ends_with(b"@"))
    };
    // An append moves no base (C24), and a loss of history may bring back what it had saved before.
    let is_own_again = || {
        let mut all = record.writings.get(&(machine, old.bytes.clone())).into_iter().flatten();
        all.any(|it| it.name == writing.name && it.by == writing.by)
    };
    // One that has never read the name replaces a leftover scratch file.
    let is_leftover = || {
        writing.grounds.iter().any(|it| !it.own.has_read && was_here_by(it.at))
            && writing.name.0.ends_with(b"@")
    };
    if writing.must_reload && writing.entitled == Some(old.op) {
        return false;
    }
    old.bytes.is_empty()
        || is_leftover()
        || (record.has_lost_history && old.author == machine && is_own_again())
        || (old.author == machine && is_own_scratch())
        || (writing.is_backup && is_earlier_backup())
        || writing.extends.contains(&old.bytes)
        || writing.grounds.iter().any(is_base)
}

/// An empty name keeps its last version, so a save in two slow steps is judged as one.
fn may_refill(record: &Record, writing: &Writing, step: &Step, turn: &Turn) -> bool {
    let by_colleague = turn.emptied.filter(|it| it.by != step.machine);
    // A rename carries the newest version, which its program may have been shown an earlier one of.
    let seen =
        turn.emptied.filter(|it| it.by == step.machine && !it.is_deletion).and_then(|it| it.seen);
    let is_what_left = |bytes: &Bytes| {
        let mut removals = record.removals(step.machine, &turn.name);
        *bytes == turn.last[0]
            || seen.is_some() && removals.any(|it| it.version == seen && it.shown.contains(bytes))
    };
    let is_current = |Grounds { own, at, .. }: &Grounds| {
        let is_last =
            |contents: &Contents| contents.borrow().iter().any(|it| turn.last.contains(it));
        // It was removed here, or its draft went on, before the hub had it at this name. So it never
        // was a version there, and whoever knows it has the grounds that its writer had.
        let is_unsent_refill = |bytes: &Bytes| {
            let all = record.writings(step.machine, bytes, &turn.name);
            let is_earlier = |it: &Writing| it.grounds.iter().all(|it| it.at < *at);
            let mut earlier = all.into_iter().filter(|it| it.name == turn.name && is_earlier(it));
            // A colleague's copy of the same content is not the version that it read.
            let is_known = |op, by| by == step.machine || own.version.is_none_or(|it| it == op);
            !turn.offered.iter().any(|(it, op, by)| it == bytes && is_known(*op, *by))
                && (writing.extends.contains(bytes)
                    || record.removals(step.machine, &turn.name).any(|it| it.shown.contains(bytes)))
                && earlier.any(|it| may_refill(record, it, step, turn))
        };
        match by_colleague {
            _ if own.missed.is_some() => true,
            _ if own.contents.iter().any(|it| it.borrow().iter().all(is_unsent_refill)) => true,
            // It appends to a placeholder, which is as good as finding no file.
            _ if (turn.before.is_some() || !turn.former.contains(&Bytes::new()))
                && own.contents.as_ref().is_some_and(|it| it.borrow()[0].is_empty()) =>
            {
                true
            }
            // It has no version of theirs loaded, and buries none.
            Some(_) if own.version.is_none() || writing.is_coming_back => true,
            None if own.version.is_none()
                && (step.has_lost_folder
                    && turn
                        .emptied
                        .is_none_or(|it| it.author == step.machine || it.was_elsewhere)
                    || turn.emptied.is_some_and(|it| it.is_chosen)) =>
            {
                true
            }
            // A save that was led elsewhere and committed is this name's last version too.
            _ if own
                .contents
                .iter()
                .zip(&turn.led_away)
                .any(|(it, last)| it.borrow().contains(last)) =>
            {
                true
            }
            // An edit of what they have deleted is a conflict.
            Some(emptying) if emptying.is_deletion && step.conflict.is_none() => false,
            _ => own.contents.as_ref().is_none_or(is_last) || own.follows.iter().any(is_what_left),
        }
    };
    writing.name != turn.name
        || turn.last.first().is_none_or(Vec::is_empty)
        || writing.extends.iter().any(|it| turn.last.contains(it))
        || writing.grounds.iter().any(is_current)
}

/// A save's conflict shows what its first step removed unread, whoever has filled the name since.
fn check_removed(record: &Record, step: &Step, turn: &Turn) -> Result<(), String> {
    let sides = turn.after.iter().flat_map(|new| &new.sides);
    let Some(own) = sides.filter(|it| it.op == step.op).find_map(|it| it.bytes.as_ref()) else {
        return Ok(());
    };
    let writings = step.writings(record, own, turn);
    let has_removed = |lost: &Bytes, latest: &Bytes, writing: &Writing| {
        // It has missed nothing if it has read what a save that followed the file made of it.
        let has_read = |it: &Grounds| it.own.contents.iter().any(|it| it.borrow().contains(latest));
        let removed = |it: &Grounds| it.own.removed_unread.as_ref() == Some(lost) && !has_read(it);
        writing.name == turn.name && writing.grounds.iter().all(removed)
    };
    for Taken { bytes: lost, latest, .. } in turn.taken.iter().filter(|it| it.by == step.machine) {
        require!(
            writings.is_empty()
                || !writings.iter().all(|it| has_removed(lost, latest, it))
                || turn.before.as_ref().is_some_and(|it| it.bytes == *lost)
                || step.shown.contains(latest),
            "the save of {own:?} removed {lost:?} unread, and its conflict leaves that out"
        );
    }
    Ok(())
}

/// No conflict is opened by a save on the current version, a second render, or a placeholder.
fn check_conflict(record: &Record, step: &Step, turn: &Turn) -> Result<(), String> {
    let (Some(old), Some(new)) = (&turn.before, &turn.after) else { return Ok(()) };
    let ([], [side]) = (&old.sides[..], &new.sides[..]) else { return Ok(()) };
    let Some(bytes) = side.bytes.as_ref() else { return Ok(()) };
    let writings = step.writings(record, bytes, turn);
    // It was made while a colleague had that version away from the name.
    let is_beside_returned = step.conflict == Some(ConflictReason::BothCreated)
        && writings.iter().all(|it| it.found_none)
        && turn.emptied.is_some_and(|it| it.by != step.machine && it.version == old.op);
    // The check of a replaced folder makes the current version itself a side, which is no save on it.
    let is_entitled = side.op != old.op
        // Nothing lands on what a refused rename has left.
        && !(record.unmoved.contains(&(step.machine, turn.name.clone(), old.op))
            && step.conflict == Some(ConflictReason::BothCreated))
        && !writings.is_empty()
        && writings
            .iter()
            .all(|it| it.name == turn.name && it.entitled == Some(old.op) && !it.must_reload);
    let has_placeholder = [new.op, side.op].iter().any(|op| record.placeholders.contains(op));
    require!(
        step.conflict == Some(ConflictReason::ReservationEnded)
            || (!is_entitled || is_beside_returned) && !has_placeholder,
        "{bytes:?} is in a needless conflict with {:?}",
        old.bytes
    );
    Ok(())
}

pub fn check(record: &Record, files: &[HubFile]) -> Result<(), String> {
    for file in files {
        let mut saves = file.history.iter().filter(|(it, _)| it.kind == VersionKind::Saved);
        let mut made = BTreeSet::new();
        require!(saves.all(|(it, _)| made.insert(it.op)), "{} has one save twice", file.path);
        // Its temporary files and backups have longer names.
        let is_private = |path: &String| {
            file.path.strip_prefix(path).is_some_and(|rest| !rest.starts_with(char::is_alphabetic))
        };
        require!(
            file.sides == 0 || !record.private.keys().any(is_private),
            "{} has a conflict, and only one program ever touched it",
            file.path
        );
    }
    Ok(())
}

/// Programs that take turns under a lock, all of them online, never conflict.
pub fn check_locked(files: &[HubFile]) -> Result<(), String> {
    // A holder that is killed in a slow refill has deleted the file, and an edit of that conflicts (C11).
    let was_lost = |file: &HubFile| {
        let kinds = Vec::from_iter(file.history.iter().map(|(it, _)| it.kind));
        let is_another = |it: &_| matches!(it, VersionKind::Side(why) if *why != ConflictReason::EditedAndDeleted);
        file.sides > 0
            && !kinds.iter().any(is_another)
            && kinds.windows(2).any(|it| {
                it.contains(&VersionKind::Deleted) && it.contains(&VersionKind::Unfinished)
            })
    };
    let mut locked = files.iter().filter(|file| file.path.starts_with("/locked"));
    let lost = locked.clone().find(|it| was_lost(it));
    let conflicted = locked
        .find(|file| file.sides > 0 && lost.is_none_or(|it| !file.path.starts_with(&it.path)));
    conflicted
        .map_or(Ok(()), |file| Err(format!("{} has a conflict in spite of its lock", file.path)))
}

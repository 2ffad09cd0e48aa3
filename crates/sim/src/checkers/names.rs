//! What each operation did to each name, as anyone who follows the hub's feed can tell.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rushes_format::MachineId;
use rushes_ledger::{
    Applied, Change, ConflictReason, Entry, FileId, NameKey, News, Notice, OpId, Operation, Place,
    Purpose, Time, Update, Verdict,
};

use crate::editing::record::{Bytes, Record, Store, Writing};

/// One operation that the hub has decided.
pub struct Step {
    pub machine: MachineId,
    pub op: OpId,
    pub time: Time,
    /// Set if a person asked for a resolve or a restore.
    pub choice: Option<Choice>,
    pub conflict: Option<ConflictReason>,
    /// The name that it says a program saved, which a colleague may have taken the file from.
    pub saved_at: Option<NameKey>,
    pub saved_in: Option<FileId>,
    /// The folder of that name is in the trash, so another at its path may take the save.
    pub has_lost_folder: bool,
    /// The version that it says a program unlinked or renamed.
    pub taken: Option<OpId>,
    /// The version or side that it says a save is built on.
    pub base: Option<OpId>,
    /// The last version at that path, if it gives a file the path of one in another folder.
    pub succeeded: Option<Bytes>,
    /// Likewise, for a save at a path that another folder had.
    pub replaced: Option<Bytes>,
    /// What it saves.
    pub content: Option<Bytes>,
    pub notices: Vec<Notice>,
    pub turns: Vec<Turn>,
    /// The versions and sides that those names show afterwards.
    pub shown: Vec<Bytes>,
}

/// What its author had been shown.
pub struct Choice {
    pub current: Option<OpId>,
    pub seen: Vec<OpId>,
}

/// One name, before and after a step. `None` is no file.
pub struct Turn {
    pub folder: FileId,
    pub name: NameKey,
    pub label: String,
    /// Those that had the name before and afterwards.
    pub files: Vec<FileId>,
    pub before: Option<Shown>,
    pub after: Option<Shown>,
    /// Those of its version and its sides. A creation that came too late has only sides.
    pub marks_before: BTreeSet<u32>,
    pub marks_after: BTreeSet<u32>,
    pub is_conflicted: bool,
    /// The last version that it had had, and then the later ones of that file, wherever it went.
    pub last: Vec<Bytes>,
    /// The last save made there since, if a rename, made or refused, led that elsewhere.
    pub led_away: Option<Bytes>,
    /// The versions that it had had before that one.
    pub former: Vec<Bytes>,
    /// All that it has shown, as a version or as a side, and whose that was.
    pub offered: BTreeSet<(Bytes, OpId, MachineId)>,
    pub emptied: Option<Emptying>,
    pub taken: Vec<Taken>,
}

/// A colleague's version that a machine has taken from a name, which has not shown it since.
#[derive(Clone)]
pub struct Taken {
    pub by: MachineId,
    version: OpId,
    pub bytes: Bytes,
    /// That file's latest, as saves at this name may have followed it.
    pub latest: Bytes,
}

#[derive(Clone, Copy)]
pub struct Emptying {
    pub by: MachineId,
    /// What left, and whose that was.
    pub version: OpId,
    pub author: MachineId,
    /// The version that its program was shown, which a rename does not check.
    pub seen: Option<OpId>,
    pub is_deletion: bool,
    /// By a resolve, and not by a program.
    pub is_chosen: bool,
    /// A placeholder took its place.
    pub is_claim: bool,
    /// Its folder has been moved since, so it was no step of a save at the path that it has now.
    pub was_elsewhere: bool,
}

pub struct Shown {
    pub op: OpId,
    pub bytes: Bytes,
    pub author: MachineId,
    pub user: String,
    /// An empty creation only claims a name: what was there before is still its last version.
    pub is_placeholder: bool,
    pub sides: Vec<Side>,
}

#[derive(Debug)]
pub struct Side {
    pub op: OpId,
    /// `None` for a deletion.
    pub bytes: Option<Bytes>,
    pub author: MachineId,
    pub user: String,
}

impl Step {
    /// How `bytes` may have come to a turn's name. A save that has followed a rename is judged by
    /// what was written where it was saved, though that content may have been at both names.
    pub fn writings<'a>(&self, record: &'a Record, bytes: &Bytes, turn: &Turn) -> Vec<&'a Writing> {
        let saved_at = self.saved_at.as_ref().filter(|_| self.content.as_ref() == Some(bytes));
        record.writings(self.machine, bytes, saved_at.unwrap_or(&turn.name))
    }

    /// Whether this version has left a name.
    pub fn has_moved(&self, op: OpId) -> bool {
        self.turns.iter().filter_map(|turn| turn.before.as_ref()).any(|old| old.op == op)
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "by {:?}", self.op)
    }
}

type Key = (FileId, NameKey);

#[derive(Clone, Default)]
pub struct Names {
    entries: BTreeMap<Key, Entry>,
    places: BTreeMap<FileId, Key>,
    deleted_folders: BTreeSet<FileId>,
    /// Every content that each file has had, in order.
    contents: BTreeMap<FileId, Vec<Bytes>>,
    /// Each name's last version, by its place in those.
    lasts: BTreeMap<Key, (FileId, usize)>,
    led_away: BTreeMap<Key, Bytes>,
    versions: BTreeMap<Key, Vec<Bytes>>,
    offered: BTreeMap<Key, BTreeSet<(Bytes, OpId, MachineId)>>,
    emptyings: BTreeMap<Key, Emptying>,
    taken: BTreeMap<Key, Vec<Taken>>,
}

impl Names {
    pub fn version_at(&self, at: &Place) -> Option<OpId> {
        self.entries.get(&(at.folder, at.name.key())).map(|entry| entry.made_by)
    }

    /// `applied` is of this operation alone.
    pub fn follow(
        &mut self,
        store: &Store,
        machine: MachineId,
        operation: &Operation,
        verdict: &Verdict,
        applied: &Applied,
    ) -> Step {
        let mut before = BTreeMap::new();
        for event in &applied.events {
            let News::File(update) = &event.news else { continue };
            let is_leaving =
                |key: &&Key| matches!(update, Update::Present(_)) || key.0 == update.folder();
            if let Some(key) = self.places.get(&update.file()).filter(is_leaving).cloned() {
                self.places.remove(&update.file());
                before.entry(key.clone()).or_insert(self.entries.remove(&key));
            }
            if let Update::Present(entry) = update {
                self.deleted_folders.remove(&entry.id);
                let key = (entry.parent, entry.name.key());
                let displaced = self.entries.insert(key.clone(), (**entry).clone());
                displaced.as_ref().and_then(|it| self.places.remove(&it.id));
                self.places.insert(entry.id, key.clone());
                before.entry(key).or_insert(displaced);
            }
        }
        let entries = before.keys().filter_map(|key| self.entries.get(key));
        let shown = entries.flat_map(|entry| contents_of(store, entry)).collect();
        let turns: Vec<_> =
            before.into_iter().map(|(key, old)| self.turn(store, key, old)).collect();
        let is_chosen = matches!(operation.change, Change::Resolve { .. });
        let taken = match &operation.change {
            Change::Clear(from) | Change::Move { from, .. } => Some(from.version),
            Change::Put(put) => put.from.as_ref().map(|from| from.version),
            _ => None,
        };
        turns.iter().for_each(|turn| self.remember(machine, turn, taken, is_chosen));
        if let Change::Put(put) = &operation.change {
            let name = put.at.name.key();
            let elsewhere =
                turns.iter().filter(|it| (it.folder, &it.name) != (put.at.folder, &name));
            elsewhere.for_each(|turn| self.note_followed(&put.at, turn));
        }
        // An edit that contests a deletion ends as if it had come first, and replaced its base.
        if let (
            Change::Put(put),
            Verdict::Conflict { reason: ConflictReason::EditedAndDeleted, .. },
        ) = (&operation.change, verdict)
        {
            for turn in turns.iter().filter(|it| it.after.iter().any(|new| new.op == operation.id))
            {
                let taken = self.taken.entry((turn.folder, turn.name.clone())).or_default();
                taken.retain(|it| put.base.version() != Some(it.version));
            }
        }
        if let (Change::Put(put), Verdict::Committed { .. }) = (&operation.change, verdict) {
            let key = (put.at.folder, put.at.name.key());
            if !self.entries.contains_key(&key) {
                self.led_away.extend(store.open(&put.content).map(|it| (key, it)));
            }
        }
        if let (Change::DeleteFolder { folder, .. }, Verdict::Committed { .. }) =
            (&operation.change, verdict)
        {
            self.deleted_folders.insert(*folder);
        }
        if let (Change::MoveFolder { folder, .. }, Verdict::Committed { .. }) =
            (&operation.change, verdict)
        {
            let inside = self.emptyings.iter_mut().filter(|((parent, _), _)| parent == folder);
            inside.for_each(|(_, it)| it.was_elsewhere = true);
        }
        let choice = match &operation.change {
            Change::Resolve { current, seen, .. } => {
                Some(Choice { current: Some(*current), seen: seen.clone() })
            }
            Change::Restore { base, .. } => Some(Choice { current: *base, seen: Vec::new() }),
            _ => None,
        };
        let conflict = match verdict {
            Verdict::Conflict { reason, .. } => Some(*reason),
            _ => None,
        };
        let notices = applied.events.iter().filter_map(|event| match &event.news {
            News::Notice(notice) => Some((**notice).clone()),
            _ => None,
        });
        let put = match &operation.change {
            Change::Put(put) => Some(put),
            _ => None,
        };
        let last_in = |folder: FileId, at: &Place| {
            let versions = self.versions.get(&(folder, at.name.key()));
            versions.filter(|_| folder != at.folder)?.last().cloned()
        };
        let succeeded = match &operation.change {
            Change::Succeed { at, replaced, .. } => last_in(*replaced, at),
            _ => None,
        };
        Step {
            succeeded,
            replaced: put.and_then(|it| last_in(it.replaced?, &it.at)),
            machine,
            op: operation.id,
            time: applied.time,
            saved_at: put.map(|it| it.at.name.key()),
            saved_in: put.map(|it| it.at.folder),
            has_lost_folder: put.is_some_and(|it| self.deleted_folders.contains(&it.at.folder)),
            base: put.and_then(|it| it.base.version()),
            content: put.and_then(|it| store.open(&it.content)),
            notices: notices.collect(),
            choice,
            conflict,
            taken,
            turns,
            shown,
        }
    }

    fn turn(&self, store: &Store, key: Key, old: Option<Entry>) -> Turn {
        let open = |entry: &Entry| {
            let side = |side: &rushes_ledger::Side| Side {
                op: side.op,
                bytes: side.content.as_ref().and_then(|it| store.open(it)),
                author: side.author.machine,
                user: side.author.user.clone(),
            };
            Some(Shown {
                op: entry.made_by,
                bytes: store.open(&entry.content).filter(|_| entry.has_version())?,
                author: entry.author.machine,
                user: entry.author.user.clone(),
                is_placeholder: entry.purpose == Purpose::Placeholder,
                sides: entry.sides.iter().map(side).collect(),
            })
        };
        let last = self.lasts.get(&key).map(|(file, from)| self.contents[file][*from..].to_vec());
        let versions = self.versions.get(&key).map_or(&[][..], Vec::as_slice);
        let marks = |entry: Option<&Entry>| {
            entry.into_iter().flat_map(|it| contents_of(store, it)).flatten().collect()
        };
        Turn {
            files: old.iter().chain(self.entries.get(&key)).map(|it| it.id).collect(),
            marks_before: marks(old.as_ref()),
            marks_after: marks(self.entries.get(&key)),
            is_conflicted: self.entries.get(&key).is_some_and(Entry::is_conflicted),
            before: old.as_ref().and_then(open),
            after: self.entries.get(&key).and_then(open),
            last: last.unwrap_or_default(),
            led_away: self.led_away.get(&key).cloned(),
            label: format!("{:?}/{}", key.0, String::from_utf8_lossy(&key.1.0)),
            former: versions.iter().filter(|it| Some(*it) != versions.last()).cloned().collect(),
            offered: self.offered.get(&key).cloned().unwrap_or_default(),
            emptied: self.emptyings.get(&key).copied(),
            taken: self.taken.get(&key).cloned().unwrap_or_default(),
            folder: key.0,
            name: key.1,
        }
    }

    fn note_followed(&mut self, saved_at: &Place, turn: &Turn) {
        let (Some(old), Some(new)) = (&turn.before, &turn.after) else { return };
        // A folder that the feed has never shown was merged into another, which may be any.
        let (folder, name) = (saved_at.folder, saved_at.name.key());
        let is_known =
            self.places.contains_key(&folder) || self.taken.keys().any(|key| key.0 == folder);
        let is_there = |key: &Key| key.1 == name && (key.0 == folder || !is_known);
        // Saves made at its other names may have changed the file in between.
        let file = self.entries.get(&(turn.folder, turn.name.clone())).filter(|_| old.op != new.op);
        let earlier = file.and_then(|it| self.contents.get(&it.id)).map_or(&[][..], Vec::as_slice);
        let names = self.taken.iter_mut().filter(|(key, _)| is_there(key));
        for taken in names.flat_map(|(_, it)| it).filter(|it| earlier.contains(&it.latest)) {
            taken.latest.clone_from(&new.bytes);
        }
    }

    fn remember(&mut self, machine: MachineId, turn: &Turn, seen: Option<OpId>, is_chosen: bool) {
        let key = (turn.folder, turn.name.clone());
        if let Some(new) = &turn.after {
            let sides =
                new.sides.iter().filter_map(|it| Some((it.bytes.clone()?, it.op, it.author)));
            self.offered.entry(key.clone()).or_default().extend(sides.chain([(
                new.bytes.clone(),
                new.op,
                new.author,
            )]));
        }
        let taken = self.taken.entry(key.clone()).or_default();
        match (&turn.before, &turn.after) {
            (_, Some(new)) => taken.retain(|Taken { latest: it, .. }| {
                *it != new.bytes && new.sides.iter().all(|side| side.bytes.as_ref() != Some(it))
            }),
            (Some(old), None) if old.author != machine && !old.bytes.is_empty() && !is_chosen => {
                let (bytes, latest) = (old.bytes.clone(), old.bytes.clone());
                taken.push(Taken { by: machine, version: old.op, bytes, latest })
            }
            _ => {}
        }
        if let Some(old) = turn.before.as_ref().filter(|old| !old.is_placeholder)
            && turn.after.as_ref().is_none_or(|new| new.is_placeholder)
        {
            let is_deletion = self.places.get(&self.lasts[&key].0).is_none_or(|it| *it == key);
            let (by, version, author) = (machine, old.op, old.author);
            let (is_claim, was_elsewhere) = (turn.after.is_some(), false);
            let emptying = Emptying {
                by,
                version,
                author,
                seen,
                is_deletion,
                is_chosen,
                is_claim,
                was_elsewhere,
            };
            self.emptyings.insert(key.clone(), emptying);
        }
        match (self.entries.get(&key), &turn.after) {
            (Some(entry), Some(new)) if !new.is_placeholder => {
                let contents = self.contents.entry(entry.id).or_default();
                contents.push(new.bytes.clone());
                self.versions.entry(key.clone()).or_default().push(new.bytes.clone());
                self.led_away.remove(&key);
                // A conflict can bring a deleted version back, in a folder that has been made again.
                let emptyings = self.emptyings.values_mut().filter(|it| it.version == new.op);
                emptyings.for_each(|it| it.is_deletion = false);
                self.lasts.insert(key, (entry.id, contents.len() - 1));
            }
            (Some(entry), None) if entry.is_folder() => _ = self.lasts.remove(&key),
            _ => {}
        }
    }
}

fn contents_of(store: &Store, entry: &Entry) -> impl Iterator<Item = Bytes> {
    let sides = entry.sides.iter().filter_map(|side| side.content.as_ref());
    sides.chain(entry.has_version().then_some(&entry.content)).filter_map(|it| store.open(it))
}

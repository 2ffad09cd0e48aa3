//! whole-reads: a read gives one whole version, never older than one that the machine has shown.
//! Once all is quiet, every machine shows exactly what the hub has.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{
    Applied, Change, Content, FileId, News, OpId, Submission, Update, VersionKind,
};

use super::require;
use crate::editing::record::{Bytes, Record};
use crate::editing::{HubFile, STEADY_FILES, Tree};

/// The newest version of each file that each machine has given to a program.
#[derive(Default)]
pub struct Seen {
    newest: BTreeMap<(MachineId, FileId), u64>,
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

    pub fn forget_all(&mut self) {
        self.newest.clear();
        self.lapses += 1;
    }
}

/// What the hub has had at each steady name, in order. Slow saves give a name several files, and
/// version numbers say nothing across those.
#[derive(Clone, Default)]
pub struct Names {
    steady: Option<FileId>,
    shown: BTreeMap<String, Vec<(OpId, Content)>>,
}

impl Names {
    /// Only a person's choice takes a name back to an earlier save.
    pub fn observe(&mut self, sent: &[Submission], applied: &Applied) -> Result<(), String> {
        let has_resolve =
            sent.iter().any(|it| matches!(it.operation.change, Change::Resolve { .. }));
        for event in &applied.events {
            let News::File(Update::Present(new)) = &event.news else { continue };
            if new.parent == FileId::ROOT && new.name.as_bytes() == b"steady" {
                self.steady = Some(new.id);
            }
            let path = format!("/steady/{}", new.name);
            if Some(new.parent) != self.steady
                || !STEADY_FILES.contains(&&*path)
                || !new.has_version()
            {
                continue;
            }
            let shown = self.shown.entry(path).or_default();
            let has_changed = shown.last().is_some_and(|(_, content)| *content != new.content);
            require!(
                !has_changed || has_resolve || shown.iter().all(|(op, _)| *op != new.made_by),
                "/steady/{} went back to {:?}",
                new.name,
                new.made_by
            );
            shown.push((new.made_by, new.content.clone()));
        }
        Ok(())
    }
}

/// A machine shows its own queued save at a steady name, and nothing that the hub has there.
pub fn check_own_save(
    record: &Record,
    machine: MachineId,
    path: &str,
    committed: &Bytes,
) -> Result<(), String> {
    let Some(own) = record.last_saved.get(&(machine, path.into())) else { return Ok(()) };
    let is_excused =
        !STEADY_FILES.contains(&path) || record.has_time_warp || record.is_mingled(own);
    require!(
        record.decided.contains(own) || is_excused,
        "workstation {} read {committed:?} at {path}, where its own {own:?} is queued",
        machine.0
    );
    Ok(())
}

/// No save, in any style, shows its file to others as missing, empty or half written.
pub fn check_versions(record: &Record, files: &[HubFile]) -> Result<(), String> {
    for file in files.iter().filter(|file| STEADY_FILES.contains(&&*file.path)) {
        if record.left_empty.contains(&file.path)
            || record.contested.contains(&file.path)
            || record.has_time_warp
        {
            continue;
        }
        // A file that had no content yet keeps whatever was written to it.
        let is_blank = |(_, bytes): &&(_, Option<Bytes>)| bytes.as_ref().is_none_or(Vec::is_empty);
        let shown = file.history.iter().filter(|(version, _)| version.kind.took_effect());
        let shown: Vec<_> = shown.skip_while(is_blank).collect();
        for [(_, before), (version, bytes)] in shown.array_windows() {
            let is_whole = match (version.kind, bytes) {
                // So does one that a resolve has made empty.
                (VersionKind::Saved, _) if before.as_ref().is_some_and(Vec::is_empty) => true,
                // One log entry shows only its final state.
                (VersionKind::Deleted, _) => file
                    .history
                    .get(version.number as usize)
                    .is_some_and(|(next, _)| next.committed == version.committed),
                (VersionKind::Saved, Some(bytes)) => {
                    record.is_mingled(bytes) || !bytes.is_empty() && !record.halves.contains(bytes)
                }
                _ => true,
            };
            require!(
                is_whole,
                "{} became {bytes:?} in the middle of a save, by {:?}",
                file.path,
                version.op
            );
        }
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

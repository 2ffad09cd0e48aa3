//! whole-reads: a read gives one whole version, never older than one that the machine has shown.
//! Once all is quiet, every machine shows exactly what the hub has.

use std::collections::BTreeMap;

use rushes_format::MachineId;
use rushes_ledger::{FileId, VersionKind};

use super::require;
use crate::editing::record::{Bytes, Record};
use crate::editing::{HubFile, Tree};

/// The newest version of each file that each machine has given to a program.
#[derive(Default)]
pub struct Seen(BTreeMap<(MachineId, FileId), u64>);

impl Seen {
    /// What a read that starts now may not go below.
    pub fn floor(&self, machine: MachineId, read: Option<(FileId, u64)>) -> u64 {
        read.and_then(|(file, _)| self.0.get(&(machine, file))).copied().unwrap_or(0)
    }

    pub fn observe(
        &mut self,
        machine: MachineId,
        read: Option<(FileId, u64)>,
        floor: u64,
    ) -> Result<(), String> {
        let Some((file, version)) = read else { return Ok(()) };
        require!(
            version >= floor,
            "workstation {} read version {version} of {file:?} after {floor}",
            machine.0
        );
        let newest = self.0.entry((machine, file)).or_default();
        *newest = version.max(*newest);
        Ok(())
    }

    /// A machine with an older disk cannot know what it once showed.
    pub fn forget(&mut self, machine: MachineId) {
        self.0.retain(|(other, _), _| *other != machine);
    }

    pub fn forget_all(&mut self) {
        self.0.clear();
    }
}

/// No save, in any style, shows its file to others as missing, empty or half written.
pub fn check_versions(record: &Record, files: &[HubFile]) -> Result<(), String> {
    for file in files.iter().filter(|file| ["/steady/x", "/steady/y"].contains(&&*file.path)) {
        if record.left_empty.contains(&file.path)
            || record.contested.contains(&file.path)
            || record.has_time_warp
        {
            continue;
        }
        // A file that had no content yet keeps whatever was written to it.
        let is_blank = |(_, bytes): &&(_, Option<Bytes>)| bytes.as_ref().is_some_and(Vec::is_empty);
        for (version, bytes) in file.history.iter().skip_while(is_blank).skip(1) {
            let is_whole = match (version.kind, bytes) {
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

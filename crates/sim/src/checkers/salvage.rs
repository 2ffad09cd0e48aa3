//! After the hub has lost history, each missing save whose workstation survives comes back beside
//! its file, once and in order, or is named as lost. None replaces anything, and nor does a save
//! that was built on a lost version.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::MachineId;
use rushes_ledger::{
    Change, ConflictReason, FileId, Name, NameKey, OpId, Operation, Place, SaveKind, Verdict,
    VersionKind,
};

use super::names::{Step, Turn};
use super::require;
use crate::editing::HubFile;
use crate::editing::record::Bytes;

pub const NOTE: &str = " (recovered, ";
/// In the names of the programs' temporary files.
const SCRATCH: [&str; 5] = ["@", "~", ".tmp", ".temp", ".part"];

struct Save {
    op: OpId,
    machine: MachineId,
    /// As the hub knew it then.
    folder: FileId,
    name: NameKey,
    /// `None` for a scratch file that was renamed here. It may come back under both names.
    bytes: Option<Bytes>,
}

/// It outlives every history.
#[derive(Default)]
pub struct Salvage {
    /// What programs have saved, in the order in which it was last decided.
    saves: Vec<Save>,
    pub named_as_lost: BTreeSet<(MachineId, Option<Bytes>)>,
}

pub fn is_recovery(operation: &Operation) -> bool {
    matches!(&operation.change, Change::Put(put) if put.at.name.to_string().contains(NOTE))
}

/// The name whose saves the file at `path` has brought back, if it is such a file.
fn recovered_name(path: &str) -> Option<NameKey> {
    let (stem, rest) = path.rsplit_once('/')?.1.split_once(NOTE)?;
    Some(Name::new([stem, rest.rsplit_once(')')?.1].concat()).ok()?.key())
}

impl Salvage {
    pub fn is_named(&self, machine: MachineId, bytes: &Bytes) -> bool {
        self.named_as_lost.contains(&(machine, Some(bytes.clone())))
    }

    /// `decided` are the operations of the present history.
    pub fn check_step(
        &mut self,
        operation: &Operation,
        verdict: &Verdict,
        step: &Step,
        decided: &BTreeSet<OpId>,
    ) -> Result<(), String> {
        if let Change::Move { from, to, .. } = &operation.change
            && SCRATCH.iter().any(|it| from.at.name.to_string().contains(it))
        {
            self.note(step, to, None);
        }
        let Change::Put(put) = &operation.change else { return Ok(()) };
        if is_recovery(operation) {
            let is_harmless = |turn: &Turn| {
                turn.before.iter().all(|old| {
                    Some(old.op) == step.base || turn.after.iter().any(|new| new.op == old.op)
                })
            };
            // A second loss, or a colleague's deletion, can come between two versions. And two
            // lost folders can merge, each with a file of this name.
            let mut sides = step.turns.iter().flat_map(|it| &it.before).flat_map(|it| &it.sides);
            let may_conflict = step.base.is_some_and(|it| !decided.contains(&it))
                || sides.any(|it| Some(it.op) == step.base)
                || step.conflict.is_none_or(|it| it != ConflictReason::OutdatedBase);
            require!(
                may_conflict && verdict.file().is_some() && step.turns.iter().all(is_harmless),
                "{step}: a recovered save met other work, and got {verdict:?}"
            );
            return Ok(());
        }
        let is_lost = |op| !decided.contains(&op) && self.saves.iter().any(|it| it.op == op);
        // A backup replaces the one before it on any base.
        let is_backup = put.kind == SaveKind::Backup
            || put.from.iter().any(|it| put.at.name.is_backup_of(&it.at.name));
        let is_on_lost = !is_backup && step.base.is_some_and(is_lost);
        for turn in step.turns.iter().filter(|_| is_on_lost) {
            let (Some(old), Some(new)) = (&turn.before, &turn.after) else { continue };
            require!(
                old.is_placeholder || new.op != step.op,
                "{step}: a save on a lost version replaced {:?}",
                old.bytes
            );
        }
        if !matches!(put.kind, SaveKind::Backup | SaveKind::Exclusive) && verdict.file().is_some() {
            self.note(step, &put.at, step.content.clone());
        }
        Ok(())
    }

    fn note(&mut self, step: &Step, at: &Place, bytes: Option<Bytes>) {
        let name = at.name.key();
        let folder = step.turns.iter().find(|it| it.name == name).map_or(at.folder, |it| it.folder);
        self.saves.retain(|it| it.op != step.op);
        self.saves.push(Save { op: step.op, machine: step.machine, folder, name, bytes });
    }

    pub fn check(
        &self,
        survivors: &[MachineId],
        decided: &BTreeSet<OpId>,
        files: &[HubFile],
    ) -> Result<(), String> {
        let is_missing = |it: &&Save| survivors.contains(&it.machine) && !decided.contains(&it.op);
        let mut owed = Vec::from_iter(self.saves.iter().filter(is_missing));
        let missing = owed.clone();
        for file in files {
            let Some(name) = recovered_name(&file.path) else { continue };
            // Two lost folders can merge. If their files then meet, each has an order of its own.
            let met = VersionKind::Side(ConflictReason::BothCreated);
            let is_merged = file.history.iter().any(|(it, _)| it.kind == met);
            let origin = |it: &Save| is_merged.then_some(it.folder);
            let mut last_of = BTreeMap::<Option<FileId>, usize>::new();
            for (version, bytes) in file.history.iter().filter(|(_, bytes)| bytes.is_some()) {
                let machine = version.author.machine;
                let is_here = |it: &Save| it.machine == machine && it.name == name;
                let is_it = |it: &&Save| is_here(it) && (it.bytes == *bytes || it.bytes.is_none());
                let place = owed.iter().position(|it| is_here(it) && it.bytes == *bytes);
                let place = place.or_else(|| owed.iter().position(is_it));
                let next = missing.iter().enumerate().find(|(at, it)| {
                    is_it(it) && last_of.get(&origin(it)).is_none_or(|last| last < at)
                });
                last_of.extend(next.map(|(at, it)| (origin(it), at)));
                require!(
                    !survivors.contains(&machine) || place.is_some() && next.is_some(),
                    "{} has {bytes:?} twice, out of order, or though it was never lost",
                    file.path
                );
                place.into_iter().for_each(|at| _ = owed.remove(at));
            }
        }
        for Save { op, machine, bytes, .. } in owed {
            require!(
                bytes.as_ref().is_none_or(|it| self.is_named(*machine, it)),
                "the hub lost {op:?} of {bytes:?}, which was neither recovered nor named"
            );
        }
        Ok(())
    }
}

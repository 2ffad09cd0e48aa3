//! What workstations hold. No clock ends a hold: only its machine does, or an administrator.
//! An ephemeral workstation builds on no old version, so its holds end when it departs.

mod loans;

use std::collections::BTreeSet;

use rushes_format::{BlockId, MachineId};

use super::{Step, invalid};
use crate::access::{Caller, member};
use crate::limits::{MAX_HELD_ROOTS, MAX_LISTED_IDS, ROUND_INTERVAL, SPAN_SILENCE};
use crate::rows::{Rows, RowsMut};
use crate::sparing::{self, Remains};
use crate::tenure::{span, spans};
use crate::tree::Tree;
use crate::{FileId, OpId, Refusal, Rules, Span, TablesMut, Time, Verdict, keys, strangers};

/// The latest. The very last is never made if the draft was closed as it freed its disk.
const SAVES_PER_HOLD: usize = 8;

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn renew_span(
        &mut self,
        machine: MachineId,
        since: Time,
        roots: &[BlockId],
    ) -> Result<(), Refusal> {
        // It was read from a clock that has been turned back, or in a history that was lost.
        if since > self.now() {
            return Err(Refusal::Stale);
        }
        let roots = BTreeSet::from_iter(roots.iter().copied());
        self.hold_roots(machine, roots.clone())?;
        if self.rules >= Rules::Eighth {
            self.narrow_loan(machine, &roots);
        }
        self.note_borrower(machine, false);
        self.open_span(machine, Some(since))
    }

    pub(super) fn note_borrower(&mut self, machine: MachineId, from_the_start: bool) {
        let key = keys::borrower(machine);
        if self.tables.get(&key).is_none() && self.rules >= Rules::Seventh {
            self.tables.put_row(&key, &from_the_start);
        }
    }

    pub(super) fn add_roots(
        &mut self,
        machine: MachineId,
        roots: &[BlockId],
    ) -> Result<(), Refusal> {
        let mut all: BTreeSet<BlockId> =
            self.tables.row(&keys::held_roots(machine)).unwrap_or_default();
        all.extend(roots);
        self.hold_roots(machine, all)
    }

    pub(super) fn open_span(
        &mut self,
        machine: MachineId,
        since: Option<Time>,
    ) -> Result<(), Refusal> {
        let old = span(self.tables, machine).ok_or(Refusal::Forbidden)?;
        let (since, renewed) = (since.unwrap_or(old.since), self.now());
        self.put_span(Span { machine, since, until: Time::NEVER, renewed, is_given_up: false });
        Ok(())
    }

    /// A machine that is there after all is heard, and has its span opened, long before that ends.
    pub(super) fn close_silent_spans(&mut self) {
        for span in spans(self.tables) {
            if span.is_open() && self.now().since(span.renewed) > SPAN_SILENCE {
                self.put_span(Span { until: self.now() + ROUND_INTERVAL, ..span });
            }
        }
    }

    /// What is replaced from now on must not seem to have been replaced before a span began.
    pub(super) fn turn_spans_back(&mut self) {
        let now = self.now();
        sparing::turn_back(self.tables, now);
        for span in spans(self.tables) {
            if span.since > self.now() {
                self.put_span(Span { since: self.now(), renewed: self.now(), ..span });
            }
        }
    }

    pub(super) fn give_up(&mut self, caller: &Caller, machine: MachineId) -> Result<(), Refusal> {
        caller.require_admin()?;
        let found = span(self.tables, machine).and(member(self.tables, machine));
        let name = found.map(|it| it.name).or_else(|| strangers::name_of(self.tables, machine));
        self.audit(&caller.author, "let-go", name.ok_or(Refusal::NotFound)?);
        strangers::remove(self.tables, machine);
        self.end_holds(machine);
        Ok(())
    }

    pub(super) fn end_holds(&mut self, machine: MachineId) {
        let Some(span) = span(self.tables, machine) else { return };
        self.put_span(Span { until: span.until.min(self.now()), is_given_up: true, ..span });
        self.put_roots(machine, BTreeSet::new());
        for (draft, _) in self.held_drafts(machine) {
            self.release_blocks(machine, draft);
        }
        self.end_loans(machine);
    }

    pub(super) fn give_up_for_purge(
        &mut self,
        caller: &Caller,
        machine: MachineId,
        project: FileId,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        let name = member(self.tables, machine).map(|it| it.name);
        let name =
            name.or_else(|| strangers::name_of(self.tables, machine)).ok_or(Refusal::NotFound)?;
        let remains = self.tables.row::<Remains>(&keys::remains(project));
        let mut remains = remains.ok_or_else(|| invalid("no purge of that project is pending"))?;
        remains.let_go.insert(machine, self.now());
        self.tables.put_row(&keys::remains(project), &remains);
        for (_, draft) in remains.drafts.into_iter().filter(|it| it.0 == machine) {
            self.release_blocks(machine, draft);
        }
        let detail = format!("{name}, for the purge of --id {project}");
        self.audit(&caller.author, "let-go", detail);
        Ok(())
    }

    pub(super) fn hold_blocks(
        &mut self,
        machine: MachineId,
        (draft, save): (u64, OpId),
        blocks: &[BlockId],
    ) -> Result<(), Refusal> {
        self.require_holder(machine)?;
        if blocks.len() > MAX_LISTED_IDS {
            return Err(invalid(format!("hold {MAX_LISTED_IDS} blocks at a time at most")));
        }
        let key = keys::held_draft(machine, draft);
        let (_, mut saves): (u64, Vec<OpId>) = self.tables.row(&key).unwrap_or_default();
        saves.insert(0, save);
        saves.dedup();
        saves.truncate(SAVES_PER_HOLD);
        self.tables.put_row(&key, &(draft, saves));
        self.tables.put_row(&keys::held_batch(machine, draft, blocks), &blocks);
        Ok(())
    }

    pub(super) fn release_blocks(&mut self, machine: MachineId, draft: u64) {
        for blocks in self.tables.all::<Vec<BlockId>>(&keys::held_batches(machine, draft)) {
            self.tables.delete(&keys::held_batch(machine, draft, &blocks));
        }
        self.tables.delete(&keys::held_draft(machine, draft));
    }

    pub(super) fn drafts_saved_in(&self, project: FileId) -> Vec<(MachineId, u64)> {
        let mut found = Vec::new();
        for Span { machine, .. } in spans(self.tables) {
            for (draft, saves) in self.held_drafts(machine) {
                let verdict = |save| self.tables.row::<Verdict>(&keys::verdict(machine, save));
                let file = saves.into_iter().find_map(|save| verdict(save)?.file());
                if file.is_some_and(|it| self.tables.lineage(it).ids.first() == Some(&project)) {
                    found.push((machine, draft));
                }
            }
        }
        found
    }

    fn held_drafts(&self, machine: MachineId) -> Vec<(u64, Vec<OpId>)> {
        self.tables.all(&keys::held_drafts(machine))
    }

    fn hold_roots(&mut self, machine: MachineId, roots: BTreeSet<BlockId>) -> Result<(), Refusal> {
        self.require_holder(machine)?;
        if roots.len() > MAX_HELD_ROOTS {
            return Err(invalid(format!("a workstation holds {MAX_HELD_ROOTS} roots at most")));
        }
        self.put_roots(machine, roots);
        Ok(())
    }

    /// What a workstation asked for just before it departed may arrive just after.
    fn require_holder(&self, machine: MachineId) -> Result<(), Refusal> {
        span(self.tables, machine).ok_or(Refusal::Forbidden)?;
        let has_departed = member(self.tables, machine).is_some_and(|it| it.departed.is_some());
        if has_departed { Err(Refusal::Stale) } else { Ok(()) }
    }

    fn put_roots(&mut self, machine: MachineId, roots: BTreeSet<BlockId>) {
        let key = keys::held_roots(machine);
        for root in self.tables.row::<Vec<BlockId>>(&key).unwrap_or_default() {
            self.tables.delete(&keys::holder(root, machine));
        }
        for &root in &roots {
            self.tables.put_row(&keys::holder(root, machine), &machine);
        }
        self.tables.put_row(&key, &roots);
    }

    fn put_span(&mut self, span: Span) {
        self.tables.put_row(&keys::span(span.machine), &span);
    }
}

//! What workstations hold. No clock ends a hold: only its machine does, or an administrator.

use std::collections::BTreeSet;

use rushes_format::{BlockId, MachineId};

use super::{Step, invalid};
use crate::access::{Caller, member};
use crate::limits::{
    MAX_BORROWED_PAGES, MAX_FORMER_IDS, MAX_HELD_ROOTS, MAX_LISTED_IDS, ROUND_INTERVAL,
    SPAN_SILENCE,
};
use crate::rows::{Rows, RowsMut, decode};
use crate::tenure::{span, spans};
use crate::tree::Tree;
use crate::{
    Access, FileId, OpId, Purge, PurgeStage, Refusal, Span, TablesMut, Time, Verdict, keys,
};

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
        self.hold_roots(machine, roots.iter().copied().collect())?;
        self.note_borrower(machine, false);
        self.open_span(machine, Some(since))
    }

    pub(super) fn note_borrower(&mut self, machine: MachineId, from_the_start: bool) {
        let key = keys::borrower(machine);
        if self.tables.get(&key).is_none() && self.rules >= crate::Rules::Seventh {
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
        for span in spans(self.tables) {
            if span.since > self.now() {
                self.put_span(Span { since: self.now(), renewed: self.now(), ..span });
            }
        }
    }

    pub(super) fn give_up(&mut self, caller: &Caller, machine: MachineId) -> Result<(), Refusal> {
        caller.require_admin()?;
        let found = span(self.tables, machine).zip(member(self.tables, machine));
        let (span, member) = found.ok_or(Refusal::NotFound)?;
        self.put_span(Span { until: span.until.min(self.now()), is_given_up: true, ..span });
        self.hold_roots(machine, BTreeSet::new())?;
        for (draft, _) in self.held_drafts(machine) {
            self.release_blocks(machine, draft);
        }
        self.borrow_only(machine, &[])?;
        self.audit(&caller.author, "let-go", member.name);
        Ok(())
    }

    pub(super) fn borrow(&mut self, caller: &Caller, projects: &[FileId]) -> Result<(), Refusal> {
        let key = keys::borrowed(caller.author.machine);
        span(self.tables, caller.author.machine).ok_or(Refusal::Forbidden)?;
        if projects.len() > MAX_LISTED_IDS {
            return Err(invalid(format!("borrow from {MAX_LISTED_IDS} projects at most")));
        }
        let old: Vec<FileId> = self.tables.row(&key).unwrap_or_default();
        let is_under_way = |it: &Purge| it.has_begun() && !matches!(it.stage, PurgeStage::Done(_));
        let is_purging = self.tables.all(keys::PURGES).iter().any(is_under_way);
        let is_open = |it| caller.may(Access::Viewer, it) && !self.is_in_purged(it);
        let can_lend = |&it: &FileId| !is_purging && (it == FileId::ROOT || is_open(it));
        if !projects.iter().all(|it| old.contains(it) || can_lend(it)) {
            return Err(Refusal::NotFound);
        }
        match projects {
            [] => self.tables.delete(&key),
            _ => self.tables.put_row(&key, &projects),
        }
        Ok(())
    }

    pub(super) fn take_over_loans(
        &mut self,
        caller: &Caller,
        formerly: &[MachineId],
    ) -> Result<(), Refusal> {
        let heir = caller.author.machine;
        let (_, own) =
            span(self.tables, heir).zip(member(self.tables, heir)).ok_or(Refusal::Forbidden)?;
        for &former in formerly.iter().take(MAX_FORMER_IDS) {
            let is_own = member(self.tables, former)
                .is_some_and(|it| it.revoked.is_some() && it.user == own.user);
            if is_own {
                self.tables.put_row(&keys::heir(former), &heir);
                if self.tables.row(&keys::borrower(former)) != Some(true) {
                    self.tables.put_row(&keys::borrower(heir), &false);
                }
                self.merge_projects([former, heir].map(keys::borrowed));
                for roots in self.take_borrowed_pages(former) {
                    self.tables.put_row(&keys::borrowed_page(heir, &roots), &roots);
                }
            }
        }
        Ok(())
    }

    fn merge_projects(&mut self, [from, to]: [Vec<u8>; 2]) {
        if let Some(mut all) = self.tables.row::<BTreeSet<FileId>>(&from) {
            all.extend(self.tables.row::<Vec<FileId>>(&to).unwrap_or_default());
            self.tables.delete(&from);
            self.tables.put_row(&to, &all);
        }
    }

    pub(super) fn borrow_only(
        &mut self,
        machine: MachineId,
        roots: &[BlockId],
    ) -> Result<(), Refusal> {
        self.require_page(machine, roots)?;
        self.tables.delete(&keys::borrowed(machine));
        self.take_borrowed_pages(machine);
        self.borrow_more(machine, roots)
    }

    pub(super) fn borrow_more(
        &mut self,
        machine: MachineId,
        roots: &[BlockId],
    ) -> Result<(), Refusal> {
        self.require_page(machine, roots)?;
        let pages = self.tables.raw_rows(&keys::borrowed_roots(machine), &[], MAX_BORROWED_PAGES);
        if pages.len() == MAX_BORROWED_PAGES {
            return Err(invalid(format!("a loan has {MAX_BORROWED_PAGES} pages at most")));
        }
        if !roots.is_empty() {
            self.tables.put_row(&keys::borrowed_page(machine, roots), &roots);
        }
        Ok(())
    }

    fn require_page(&self, machine: MachineId, roots: &[BlockId]) -> Result<(), Refusal> {
        span(self.tables, machine).ok_or(Refusal::Forbidden)?;
        let too_many = || invalid(format!("borrow {MAX_LISTED_IDS} files at a time at most"));
        (roots.len() <= MAX_LISTED_IDS).then_some(()).ok_or_else(too_many)
    }

    fn take_borrowed_pages(&mut self, machine: MachineId) -> Vec<Vec<BlockId>> {
        let pages = self.tables.raw_rows(&keys::borrowed_roots(machine), &[], usize::MAX);
        pages.iter().for_each(|(key, _)| self.tables.delete(key));
        pages.iter().map(|(_, row)| decode(row)).collect()
    }

    /// A borrowed project may since have been moved into this one. If only a part has, see `sparing`.
    pub(super) fn require_unborrowed(&self, project: FileId) -> Result<(), Refusal> {
        let is_inside =
            |it| it == FileId::ROOT || self.tables.lineage(it).ids.first() == Some(&project);
        let borrows = |machine| {
            let projects = self.tables.row::<Vec<FileId>>(&keys::borrowed(machine));
            projects.into_iter().flatten().any(is_inside)
        };
        let borrower = spans(self.tables).into_iter().find(|it| borrows(it.machine));
        match borrower.and_then(|it| member(self.tables, it.machine)).map(|it| it.name) {
            Some(name) => Err(invalid(format!(
                "{name} has yet to send a copy that may need its blocks; wait for that, or see \
                 `rushes admin let-go --help`"
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn hold_blocks(
        &mut self,
        machine: MachineId,
        (draft, save): (u64, OpId),
        blocks: &[BlockId],
    ) -> Result<(), Refusal> {
        span(self.tables, machine).ok_or(Refusal::Forbidden)?;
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

    /// For a purge. A hold whose save is unsent stays, as that may yet go to another project.
    pub(super) fn release_drafts_saved_in(&mut self, project: FileId) {
        for Span { machine, .. } in spans(self.tables) {
            for (draft, saves) in self.held_drafts(machine) {
                let verdict = |save| self.tables.row::<Verdict>(&keys::verdict(machine, save));
                let file = saves.into_iter().find_map(|save| verdict(save)?.file());
                if file.is_some_and(|it| self.tables.lineage(it).ids.first() == Some(&project)) {
                    self.release_blocks(machine, draft);
                }
            }
        }
    }

    fn held_drafts(&self, machine: MachineId) -> Vec<(u64, Vec<OpId>)> {
        self.tables.all(&keys::held_drafts(machine))
    }

    fn hold_roots(&mut self, machine: MachineId, roots: BTreeSet<BlockId>) -> Result<(), Refusal> {
        span(self.tables, machine).ok_or(Refusal::Forbidden)?;
        if roots.len() > MAX_HELD_ROOTS {
            return Err(invalid(format!("a workstation holds {MAX_HELD_ROOTS} roots at most")));
        }
        let key = keys::held_roots(machine);
        for root in self.tables.row::<Vec<BlockId>>(&key).unwrap_or_default() {
            self.tables.delete(&keys::holder(root, machine));
        }
        for &root in &roots {
            self.tables.put_row(&keys::holder(root, machine), &machine);
        }
        self.tables.put_row(&key, &roots);
        Ok(())
    }

    fn put_span(&mut self, span: Span) {
        self.tables.put_row(&keys::span(span.machine), &span);
    }
}

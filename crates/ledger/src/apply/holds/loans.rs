//! The seventh edition's loans, by which a copy between projects outlasted a purge. Workstations no
//! longer take any. These rules replay its log, and end the loans that it left.

use std::collections::BTreeSet;

use rushes_format::{BlockId, MachineId};

use crate::access::{Caller, member};
use crate::apply::{Step, invalid};
use crate::limits::{MAX_BORROWED_PAGES, MAX_FORMER_IDS, MAX_LISTED_IDS};
use crate::rows::{Rows, RowsMut, decode};
use crate::tenure::{span, spans};
use crate::tree::Tree;
use crate::{Access, FileId, Purge, PurgeStage, Refusal, Rules, TablesMut, keys};

impl<T: TablesMut> Step<'_, T> {
    /// A renewal names all that is unsent. Purges of that edition spared only what stays borrowed.
    pub(in crate::apply) fn narrow_loan(&mut self, machine: MachineId, in_use: &BTreeSet<BlockId>) {
        self.tables.delete(&keys::borrowed(machine));
        for mut roots in self.take_borrowed_pages(machine) {
            roots.retain(|it| in_use.contains(it));
            if !roots.is_empty() {
                self.tables.put_row(&keys::borrowed_page(machine, &roots), &roots);
            }
        }
    }

    pub(in crate::apply) fn borrow(
        &mut self,
        caller: &Caller,
        projects: &[FileId],
    ) -> Result<(), Refusal> {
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

    pub(in crate::apply) fn take_over_loans(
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
            // Nothing says whose it was. Its id is known only in the history that was lost.
            if crate::strangers::name_of(self.tables, former).is_some()
                && former != crate::strangers::UNKNOWN.0
            {
                self.tables.put_row(&keys::heir(former), &heir);
            }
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

    pub(in crate::apply) fn borrow_only(
        &mut self,
        machine: MachineId,
        roots: &[BlockId],
    ) -> Result<(), Refusal> {
        self.require_page(machine, roots)?;
        self.end_loans(machine);
        self.borrow_more(machine, roots)
    }

    pub(super) fn end_loans(&mut self, machine: MachineId) {
        self.tables.delete(&keys::borrowed(machine));
        self.take_borrowed_pages(machine);
    }

    pub(in crate::apply) fn borrow_more(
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
    pub(in crate::apply) fn require_unborrowed(&self, project: FileId) -> Result<(), Refusal> {
        if self.rules >= Rules::Eighth {
            return Ok(());
        }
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
}

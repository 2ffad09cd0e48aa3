//! A bounded part of a search by name. Tallies lead to the folders, and say which are worth reading.

use std::ops::ControlFlow;

use super::View;
use crate::limits::{MAX_LISTED_IDS, MAX_PAGE_BYTES, MAX_PAGE_ITEMS};
use crate::rows::decode;
use crate::tally::census;
use crate::tree::{Stored, Tree, project_of};
use crate::{
    ByteBuf, Case, Cursor, FileId, Findings, Lead, Match, Name, NamePattern, Refusal, Tables, keys,
};

/// What one answer may read.
const MAX_ROWS: usize = 64 << 10;
/// What it costs to start reading a folder, in rows.
const SEEK_ROWS: usize = 32;

struct Search<'a, T> {
    view: &'a View<'a, T>,
    pattern: NamePattern,
    found: Findings,
    rows: usize,
    bytes: usize,
}

impl<T: Tables> View<'_, T> {
    pub(super) fn search(&self, pattern: &Name, leads: &[Lead]) -> Result<Findings, Refusal> {
        if leads.len() > MAX_LISTED_IDS {
            return Err(Refusal::Invalid(format!("search {MAX_LISTED_IDS} folders at most")));
        }
        if census(self.tables).is_some() {
            let reason = "the hub is still counting its files after an upgrade; try again soon";
            return Err(Refusal::Invalid(reason.into()));
        }
        let (pattern, found) = (NamePattern::new(pattern)?, Findings::default());
        let mut search = Search { view: self, pattern, found, rows: 0, bytes: 0 };
        // The asker's leads may name any folder. Those that they lead to are in the same project.
        let mut given = leads.iter().cloned();
        while search.has_room()
            && let Some(lead) =
                search.found.leads.pop().or_else(|| given.find(|it| self.sees(it.folder)))
        {
            search.rows += SEEK_ROWS;
            if lead.goes_deeper { search.branch(lead) } else { search.read_names(lead) }
        }
        search.found.leads.extend(given);
        Ok(search.found)
    }
}

impl<T: Tables> Search<'_, T> {
    fn has_room(&self) -> bool {
        self.rows < MAX_ROWS
            && self.bytes < MAX_PAGE_BYTES
            && self.found.matches.len() + self.found.leads.len() < MAX_PAGE_ITEMS
    }

    fn branch(&mut self, lead: Lead) {
        let (page, leads) = (self.view.tallies_in(lead.folder, &lead.from), &mut self.found.leads);
        self.rows += page.items.len();
        leads.extend(page.next.map(|from| Lead { from, ..lead }));
        for (folder, tally) in page.items {
            let is_worthwhile = |it: &Lead| match it.goes_deeper {
                true => tally.usage.folders > 0,
                false => self.pattern.may_match_in(&tally.names),
            };
            if self.view.sees_in(lead.folder, folder) {
                leads.extend(Lead::all_under(folder).into_iter().filter(is_worthwhile));
            }
        }
    }

    fn read_names(&mut self, lead: Lead) {
        let (view, folder, prefix) = (self.view, lead.folder, keys::children(lead.folder));
        let (start, mut entries) = ([&prefix, &lead.from.0[..]].concat(), Vec::new());
        let after = |name_key: &[u8]| Cursor(ByteBuf::from([name_key, b"\0"].concat()));
        let mut next = None;
        view.tables.scan(&start, &keys::end_of(&prefix), &mut |key, row| {
            let name_key = &key[prefix.len()..];
            // The pattern's letters are folded, and there the keys' are not.
            let may_match = folder.case() == Case::Sensitive || self.pattern.may_match(name_key);
            let entry = may_match.then(|| decode::<Stored>(row).entry);
            let entry = entry.filter(|it| {
                it.has_version()
                    && self.pattern.matches_name(&it.name)
                    && view.sees_in(folder, project_of(&[], it.id, it.is_folder()))
            });
            // A cursor holds a name, so in the root it must be one that the asker may see.
            let may_stop = entry.is_some() || folder != FileId::ROOT;
            entries.extend(entry);
            self.rows += 1;
            if may_stop && (self.rows >= MAX_ROWS || entries.len() == MAX_PAGE_ITEMS) {
                next = Some(after(name_key));
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        });
        let lineage = std::cell::LazyCell::new(|| view.tables.lineage(folder));
        for entry in entries {
            let (path, id, committed) = (lineage.path_of(&entry), entry.id, entry.committed);
            self.bytes += path.0.iter().map(|it| it.as_bytes().len() + 2).sum::<usize>();
            let size = (!entry.is_folder()).then(|| entry.content.size());
            self.found.matches.push(Match { path, id, size, committed });
            if self.bytes >= MAX_PAGE_BYTES {
                next = Some(after(&entry.key().0));
                break;
            }
        }
        self.found.leads.extend(next.map(|from| Lead { from, ..lead }));
    }
}

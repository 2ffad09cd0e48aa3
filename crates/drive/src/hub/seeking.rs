//! Finds where a folder has gone.
//!
//! After an absence each listing is stale until it is used, and the feed says nothing of it. A folder
//! that leaves a fresh listing for a stale one would show nowhere offline. So all the stale ones are
//! listed then, in the background.

use std::collections::BTreeSet;

use rushes_ledger::FileId;

use crate::Drive;
use crate::state::mirror::Freshness;

/// Few, so that a program's own listing does not wait behind them.
const MAX_LISTINGS_AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Search {
    /// The folders that it is for.
    sought: BTreeSet<FileId>,
    unasked: Vec<FileId>,
    asked: Vec<FileId>,
    /// The hub has left a listing unanswered, so the next connection searches again.
    has_gap: bool,
}

impl Drive {
    /// The folder has just lost its entry.
    pub(super) fn seek(&mut self, folder: FileId) {
        if self.mirror.listings.get(&folder).is_some_and(|it| it.complete) {
            self.mirror.listings.edit(&folder).into_iter().for_each(|it| it.is_sought = true);
            self.begin_search([folder]);
        }
    }

    /// Takes up a search that the end of a connection has cut short.
    pub(super) fn resume_search(&mut self) {
        let sought = self.mirror.listings.iter().filter(|(_, it)| it.is_sought);
        self.listings.search = Search::default();
        self.begin_search(Vec::from_iter(sought.map(|(folder, _)| *folder)));
    }

    fn begin_search(&mut self, folders: impl IntoIterator<Item = FileId>) {
        let search = &mut self.listings.search;
        let is_under_way = !search.sought.is_empty();
        search.sought.extend(folders);
        if !is_under_way && !search.sought.is_empty() {
            let all = self.mirror.listings.iter();
            let stale = all.filter(|(_, it)| it.complete && it.freshness == Freshness::Stale);
            search.unasked = stale.map(|(folder, _)| *folder).collect();
            self.continue_search();
        }
    }

    /// The listing of `folder` has ended.
    pub(super) fn note_searched(&mut self, folder: FileId, is_answered: bool) {
        let search = &mut self.listings.search;
        search.has_gap |= !is_answered && search.asked.contains(&folder);
        self.continue_search();
    }

    fn continue_search(&mut self) {
        let mut search = std::mem::take(&mut self.listings.search);
        search.asked.retain(|it| self.listings.is_asked(*it));
        while self.online
            && search.asked.len() < MAX_LISTINGS_AT_ONCE
            && let Some(folder) = search.unasked.pop()
        {
            if self.mirror.listings.get(&folder).is_some_and(|it| it.freshness == Freshness::Stale)
            {
                self.ask_for(folder);
                search.asked.push(folder);
            }
        }
        if !search.asked.is_empty() || !search.unasked.is_empty() {
            self.listings.search = search;
        } else if !search.has_gap {
            for folder in search.sought {
                self.mirror.listings.edit(&folder).into_iter().for_each(|it| it.is_sought = false);
            }
        }
    }
}

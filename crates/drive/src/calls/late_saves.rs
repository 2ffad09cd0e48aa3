//! A save that only a release makes, such as that of stores through a mapping, comes a moment after
//! its program's last call has returned. So a call that promises to follow earlier saves waits for those.
//!
//! Wait for each need that one of these gives, and then for [`Drive::snapshot_after`] it.

use std::time::Duration;

use rushes_ledger::{FileId, Name, Place};
use rushes_programs::Draft;

use crate::{DraftId, Drive, Need, NodeId, Now};

impl Drive {
    /// Before a command that sends what is at or under a file or folder.
    pub fn late_saves_under(&self, now: Now, under: FileId) -> Vec<Need> {
        self.late_saves(now, |draft| self.is_draft_under(draft, under))
    }

    /// Before an exclusive lock on the node ends. If that `is_closing` it, its own release cannot come yet.
    pub fn late_saves_beside(&self, now: Now, node: NodeId, is_closing: bool) -> Vec<Need> {
        let folder = std::cell::LazyCell::new(|| self.shown_as(node).map(|it| it.place.folder));
        self.late_saves(now, |draft| {
            !(is_closing && draft.node == node) && Some(draft.place.folder) == *folder
        })
    }

    /// Before the node is saved or given a time, which may make it a marker.
    pub fn late_saves_before_marking(&self, now: Now, node: NodeId) -> Vec<Need> {
        let marked = std::cell::LazyCell::new(|| {
            let place = self.shown_as(node)?.place;
            let is_blank = self.drafts.of(node).any(|(_, it)| it.is_new() && !it.live.written);
            self.marked_from(&place, is_blank)
        });
        self.late_saves(now, |draft| {
            draft.node != node && marked.is_some_and(|it| self.is_marked(it, draft.place.folder))
        })
    }

    /// Before a name is filled or emptied. It may be a marker's, a lock's or a folder's.
    pub fn late_saves_before_change(&self, now: Now, folder: NodeId, name: &Name) -> Vec<Need> {
        let Some(folder) = self.nodes.file(folder) else { return Vec::new() };
        let place = || Place { folder, name: name.clone() };
        let shown = std::cell::LazyCell::new(|| self.shown_at(&place().spot()));
        let marked = std::cell::LazyCell::new(|| self.marked_from(&place(), false));
        self.late_saves(now, |draft| {
            let is_lock = self.settings.is_lock(name)
                || shown.as_ref().is_some_and(|it| self.locks.is_exclusive(it.file));
            let holds_it = |it: FileId| self.is_draft_under(draft, it);
            (is_lock && draft.place.folder == folder)
                || marked.is_some_and(|it| self.is_marked(it, draft.place.folder))
                || shown.as_ref().is_some_and(|it| it.is_folder() && holds_it(it.file))
        })
    }

    /// The drafts that `find` waits for, or would if their time had not run out. Each has had stores since
    /// its `close`, or a `close` that was no save.
    pub fn saves_left_to_releases(
        &self,
        now: Now,
        find: impl Fn(&Self, Now) -> Vec<Need>,
    ) -> Vec<DraftId> {
        let needs = find(self, Now { steady: Duration::ZERO, ..now }).into_iter();
        let drafts = needs.filter_map(|it| match it {
            Need::Release { draft, .. } => Some(draft),
            _ => None,
        });
        drafts.filter(|it| self.drafts.all[it].dirty).collect()
    }

    /// If the release that `need` waited for has come, the wait for its snapshot.
    pub fn snapshot_after(&self, need: Need) -> Option<Need> {
        let Need::Release { draft, .. } = need else { return None };
        let live = &self.drafts.all.get(&draft)?.live;
        let until = live.closing_until.filter(|_| live.tickets > 0)?;
        Some(Need::Release { draft, until })
    }

    fn late_saves(&self, now: Now, counts: impl Fn(&Draft) -> bool) -> Vec<Need> {
        let needs = self.drafts.all.iter().filter_map(|(id, draft)| {
            let until = self.drafts.awaited_until(*id).filter(|it| now.steady < *it)?;
            (!draft.is_local && counts(draft)).then_some(Need::Release { draft: *id, until })
        });
        needs.collect()
    }
}

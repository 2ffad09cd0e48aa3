//! The commits that a crash leaves only in a database's write-ahead log.
//!
//! A log starts again only once all that it held has been saved. So the database is always its last
//! save and its present log, and a start can put those together.

use rushes_programs::sqlite::{LogPosition, LogReach};

use super::journal_places;
use crate::{Content, DraftId, Drive, Now, Saved};

pub struct InterruptedLog {
    pub database: DraftId,
    pub reach: LogReach,
    /// The database's last save, unless that has been set aside.
    pub base: Option<Content>,
    /// The log as it was being written, and as it was last synced.
    pub draft: Option<DraftId>,
    pub saved: Option<Content>,
}

impl Drive {
    /// With the save that has all commits up to this one.
    pub fn note_log_saved(&mut self, database: DraftId, last: LogPosition) {
        if let Some(draft) = self.drafts.all.edit(&database) {
            draft.log.get_or_insert_default().saved = Some(last);
        }
    }

    /// All commits have been saved, and a log with this salt is about to begin.
    pub fn note_new_log(&mut self, database: DraftId, salt: [u32; 2]) {
        if let Some(draft) = self.drafts.all.edit(&database) {
            draft.log.get_or_insert_default().latest = Some(salt);
        }
    }

    /// The hub has this save, which an open database may go on from.
    pub(crate) fn note_committed_database(&mut self, saved: Saved) {
        let drafts = self.locks.databases.values().filter_map(|it| it.draft);
        for id in Vec::from_iter(drafts) {
            let Some(draft) = self.drafts.all.edit_volatile(&id) else { continue };
            if draft.basis.base.version() == Some(saved.version)
                && !matches!(saved.content, Content::Staged { .. })
                && draft.committed.as_deref() != Some(&saved)
            {
                draft.committed = Some(saved.clone().into());
                // The start of a log writes the row.
                if draft.log.is_some() {
                    self.drafts.all.edit(&id);
                }
            }
        }
    }

    /// Before a save. What another program copies over a database has nothing to do with its log.
    pub(crate) fn forget_log_unless_database(&mut self, id: DraftId) {
        let draft = &self.drafts.all[&id];
        if draft.log.is_some()
            && (self.draft_of_database(draft.node) != Some(id) || self.drafts.is_being_replaced(id))
        {
            self.drafts.all.edit(&id).expect("it was found").log = None;
        }
    }

    /// Call it before [`Self::recover_drafts`], which drops the logs.
    pub fn interrupted_logs(&self) -> Vec<InterruptedLog> {
        let logs = self.drafts.all.iter().filter_map(|(id, draft)| {
            let has_other_commits = draft.prepared.is_some() || draft.may_hold_commits;
            let is_left = draft.live.handles.is_empty() && !draft.is_detached();
            let reach = *draft.log.as_deref().filter(|_| is_left && !has_other_commits)?;
            let [_, log] = journal_places(&draft.place);
            let log = log?.spot();
            let saved = self.shown_at(&log).filter(|it| it.is_local).and_then(|it| it.saved);
            let last = draft.mark.as_ref().map(|it| it.saved.clone()).or_else(|| {
                let shown = self.shown_at(&draft.place.spot()).and_then(|it| it.saved);
                let mut known = shown.into_iter().chain(draft.committed.as_deref().cloned());
                known.find(|it| Some(it.version) == draft.basis.base.version())
            });
            Some(InterruptedLog {
                database: *id,
                reach,
                base: last.map(|it| it.content),
                draft: self.drafts.ids_at(&log).into_iter().find(|it| self.drafts.all[it].is_local),
                saved: saved.map(|it| it.content),
            })
        });
        logs.collect()
    }

    /// The log has further commits, and `whole` has them too. Settle that as committed after
    /// [`Self::recover_drafts`].
    pub fn prepare_logged_commits(&mut self, now: Now, id: DraftId, whole: Option<Content>) {
        let Some(whole) = whole else {
            let text = "lacks its last commits: this workstation stopped before it had saved them";
            return self.tell(now, self.path_to(&self.drafts.all[&id].place), text);
        };
        self.prepare_commit(id, whole, Vec::new());
        self.drafts.all.edit(&id).expect("it has a log").dirty = true;
    }
}

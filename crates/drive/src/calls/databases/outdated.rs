//! Journals that a copy or a restore has put beside a database which has gone on without them.
//! SQLite would write their old pages over its new ones.

use std::time::Duration;

use rushes_ledger::{OpId, Purpose};
use rushes_programs::Shown;

use crate::{Caller, Drive, HandleId, NodeId, Now, Stat, Stop};

impl Drive {
    /// What connections on the drive have saved is whole. A copy may not be.
    pub(super) fn may_need_shared_journal(&self, database: NodeId) -> bool {
        self.locks.databases.get(&database).is_some_and(|it| it.needs_shared_journal)
            || self.shown_as(database).is_none_or(|it| {
                it.purpose != Purpose::Database
                    || self
                        .shown_journals(database)
                        .iter()
                        .flatten()
                        .any(|of| self.continues(of, &it))
            })
    }

    /// The writer's last change has left its draft equal to that version of `source`.
    pub fn note_whole_copy(&mut self, by: HandleId, source: NodeId, version: OpId) {
        let is_whole = |it: Shown| it.purpose == Purpose::Database && it.version() == Some(version);
        if self.shown_as(source).is_some_and(is_whole)
            && self
                .shown_journals(source)
                .iter()
                .flatten()
                .all(|it| !it.has_content() && !it.is_local)
            && let Some(id) = self.drafts.handles.get(&by).map(|it| it.draft)
            && let Some(draft) = self.drafts.all.edit_volatile(&id)
        {
            draft.live.database_copied_at = Some(draft.live.changes);
        }
    }

    /// Whether the journal has brought a time with it that is later than the database's last commit.
    /// That of a plain copy is only when it was saved here, and proves nothing.
    fn continues(&self, journal: &Shown, database: &Shown) -> bool {
        let time = |wall_ns| Now { wall_ns, steady: Duration::ZERO }.wall();
        let entry =
            self.mirror.entry(journal.file).filter(|it| Some(it.made_by) == journal.version());
        let saved = entry.map_or(time(journal.changed_ns), |it| it.saved_at());
        let written_ns = journal.attributes.modified_ns;
        !journal.is_local
            && written_ns > database.attributes.modified_ns
            && saved.since(time(written_ns)) > Duration::from_millis(1)
    }

    pub(super) fn is_stranger_to(&self, database: NodeId, journal: &Shown) -> bool {
        let writers = |node, min_changes| {
            let drafts = self.drafts.of(node).filter(move |(_, it)| it.live.changes >= min_changes);
            drafts
                .flat_map(|(_, it)| &it.live.handles)
                .map(|it| self.drafts.handles[it].opener.process)
        };
        let is_in_use =
            || writers(journal.node, 1).any(|by| writers(database, 0).any(|it| it == by));
        !journal.is_local && !self.may_need_shared_journal(database) && !is_in_use()
    }

    /// The files that have the names of its journals, and are not among [`Self::journals_of`] it.
    pub fn strangers_beside(&self, database: NodeId) -> Vec<Stat> {
        let named = self.shown_journals(database).into_iter().flatten();
        let strangers = named.filter(|it| self.is_stranger_to(database, it));
        strangers.map(|it| self.stat_of(it)).collect()
    }

    /// Removes one of those that holds a journal, before a connection can find it.
    pub fn set_journal_aside(&mut self, now: Now, journal: NodeId) -> Result<(), Stop> {
        let Some(shown) = self.shown_as(journal) else { return Ok(()) };
        self.check(now, &shown.place, Some(&shown))?;
        self.observing(now.wall_ns, vec![shown.place.clone()], |drive| {
            drive.remove_file(now, &Caller::default(), &shown)
        });
        let text = "is in the trash: it could have undone later commits to its database";
        self.tell(now, self.path_to(&shown.place), text);
        Ok(())
    }
}

//! Journals that a copy or a restore has put beside a database which has gone on without them.
//! SQLite would write their old pages over its new ones.

use std::collections::VecDeque;

use rushes_ledger::{OpId, Purpose};
use rushes_programs::{Draft, Shown};

use crate::{Caller, Drive, HandleId, NodeId, Now, Stat, Stop};

/// One that is forgotten is found again by the next connection.
const MAX_FITS: usize = 1024;

/// Versions of a database and of a journal, and whether their bytes rule each other out. Latest first.
pub(crate) type Fits = VecDeque<([OpId; 2], bool)>;

/// When connections on the drive last wrote it. What those save is whole, and any other may not be.
fn written_whole_ns(database: &Shown) -> Option<i64> {
    match database.purpose {
        Purpose::Database => Some(database.attributes.modified_ns),
        Purpose::DatabaseCopy { written_ns } => Some(written_ns),
        _ => None,
    }
}

/// The time that it has brought with it. That of a plain copy is only when it was written here.
fn own_time_ns(journal: &Shown) -> Option<i64> {
    match journal.purpose {
        Purpose::Journal { arrived_ns } => {
            Some(journal.attributes.modified_ns).filter(|it| *it < arrived_ns)
        }
        Purpose::JournalCopy { written_ns } => Some(written_ns),
        _ => None,
    }
}

fn purpose_of_copy(source: &Shown) -> Option<Purpose> {
    match (own_time_ns(source), source.purpose) {
        (Some(written_ns), _) => Some(Purpose::JournalCopy { written_ns }),
        (_, journal @ Purpose::Journal { .. }) => Some(journal),
        _ => written_whole_ns(source).map(|written_ns| Purpose::DatabaseCopy { written_ns }),
    }
}

impl Drive {
    pub(super) fn may_need_shared_journal(&self, database: NodeId) -> bool {
        let journals = self.shown_journals(database);
        journals.iter().flatten().any(|it| !it.is_local && self.may_need(database, it))
    }

    /// Bytes that rule the journal out come first. A whole database takes only one that is known to be later.
    fn may_need(&self, node: NodeId, journal: &Shown) -> bool {
        let Some(database) = self.shown_as(node) else { return true };
        self.is_ruled_out(&database, journal) != Some(true)
            && (self.locks.databases.get(&node).is_some_and(|it| it.needs_shared_journal)
                || written_whole_ns(&database).is_none_or(|it| own_time_ns(journal) > Some(it)))
    }

    fn is_ruled_out(&self, database: &Shown, journal: &Shown) -> Option<bool> {
        let versions = [database.version()?, journal.version()?];
        self.journal_fits.iter().find(|it| it.0 == versions).map(|it| it.1)
    }

    /// The database and each journal that has been put beside it, unless [`Self::note_fit`] has been told.
    pub fn journals_to_compare(&self, node: NodeId) -> Vec<[Stat; 2]> {
        let Some(database) = self.shown_as(node).filter(Shown::has_content) else { return vec![] };
        let is_new = |it: &Shown| {
            !it.is_local && it.has_content() && self.is_ruled_out(&database, it).is_none()
        };
        let journals = self.shown_journals(node).into_iter().flatten().filter(is_new);
        journals.map(|it| [database.clone(), it].map(|it| self.stat_of(it))).collect()
    }

    /// `versions` are those of the database and of a journal.
    pub fn note_fit(&mut self, versions: [OpId; 2], is_ruled_out: bool) {
        self.journal_fits.truncate(MAX_FITS - 1);
        self.journal_fits.push_front((versions, is_ruled_out));
    }

    /// The writer's last change has left its draft equal to that version of `source`.
    pub fn note_whole_copy(&mut self, by: HandleId, source: NodeId, version: OpId) {
        if let Some(shown) = self.shown_as(source).filter(|it| it.version() == Some(version))
            && let Some(purpose) = purpose_of_copy(&shown)
            && self
                .shown_journals(source)
                .iter()
                .flatten()
                .all(|it| !it.has_content() && !it.is_local)
            && let Some(id) = self.drafts.handles.get(&by).map(|it| it.draft)
            && let Some(draft) = self.drafts.all.edit_volatile(&id)
        {
            draft.live.copied_at = Some((draft.live.changes, purpose));
        }
    }

    /// Before the drive is told of the write that has given a draft a journal's header.
    pub fn note_journal_header(&mut self, now: Now, by: HandleId) {
        if let Some(id) = self.drafts.handles.get(&by).map(|it| it.draft)
            && let Some(Draft { live, .. }) = self.drafts.all.edit_volatile(&id)
        {
            let opened_ns = Some(live.changed_ns).filter(|it| *it != 0);
            live.journal_arrived_ns.get_or_insert(opened_ns.unwrap_or(now.wall_ns));
        }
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
        !journal.is_local && !self.may_need(database, journal) && !is_in_use()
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

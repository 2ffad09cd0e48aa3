//! Journals that no connection here has written, as when one is copied beside a database.
//!
//! One is applied only to a database that has never had another version, as a local disk would.
//! Beside any other it could write old pages over new ones, so what it would give is a conflict.

use rushes_ledger::{Base, OpId, Purpose, SaveKind};
use rushes_programs::Shown;

use crate::state::queue::{Action, Filling, Put};
use crate::{Caller, Content, Drive, Errno, NodeId, Now, Stat, Stop};

impl Drive {
    pub(super) fn takes_shared_journal(&self, node: NodeId) -> bool {
        self.locks.databases.get(&node).is_some_and(|it| it.needs_shared_journal)
            || self.shown_as(node).filter(Shown::has_content).is_none_or(|database| {
                !database.purpose.is_whole_database() && self.is_at_first_version(&database)
            })
    }

    fn is_at_first_version(&self, file: &Shown) -> bool {
        let queued = file.version().and_then(|it| self.queue.turn_of(it));
        let entry = self.mirror.entry(file.file).filter(|it| Some(it.made_by) == file.version());
        match (queued, entry) {
            (Some(turn), _) => self.queue.ops[&turn]
                .put()
                .is_some_and(|it| it.is_creation && it.base == Base::Nothing),
            (_, Some(entry)) => entry.version == 1,
            // It has been closed, and not yet released.
            _ => self
                .drafts
                .of(file.node)
                .any(|(_, it)| it.is_new() && it.basis.base == Base::Nothing),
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
        !journal.is_local && !self.takes_shared_journal(database) && !is_in_use()
    }

    /// The files that have the names of its journals, and are not among [`Self::journals_of`] it.
    pub fn strangers_beside(&self, database: NodeId) -> Vec<Stat> {
        let named = self.shown_journals(database).into_iter().flatten();
        let strangers = named.filter(|it| self.is_stranger_to(database, it));
        strangers.map(|it| self.stat_of(it)).collect()
    }

    /// Whether a connection may have one of those set aside.
    pub fn check_stranger(&mut self, now: Now, journal: NodeId) -> Result<(), Stop> {
        self.shown_as(journal).map_or(Ok(()), |it| self.check(now, &it.place, Some(&it)))
    }

    /// Removes one of those that holds a journal, before a connection can find it. `applied` is a
    /// version of the database and what the journal makes of that, if it changes anything.
    pub fn set_journal_aside(
        &mut self,
        now: Now,
        [database, journal]: [NodeId; 2],
        applied: Option<(OpId, Content)>,
    ) -> Result<(), Stop> {
        applied.iter().for_each(|(_, content)| self.queue.uploads.hold(content));
        if let Some((shown, journal)) = self.shown_as(database).zip(self.shown_as(journal)) {
            if let Some((version, content)) = applied.clone() {
                self.send_marks(now, &shown.place.spot());
                let (node, attributes) = (shown.node, shown.attributes);
                let filling = Filling { node, content, attributes, purpose: Purpose::Database };
                let put = Put::creation(shown.place, filling, Some(SaveKind::Journalled));
                let put = Put { base: Base::Edited(version), is_creation: false, ..put };
                let op = self.new_op(now, shown.file, Action::Put(put));
                self.queue.push(op);
            }
            self.observing(now.wall_ns, vec![journal.place.clone()], |drive| {
                drive.remove_file(now, &Caller::default(), &journal)
            });
            // A colleague's connection would otherwise find it too.
            self.queue
                .last_at(&journal.place.spot())
                .into_iter()
                .for_each(|it| self.queue.hasten(it));
        }
        applied.iter().for_each(|(_, content)| self.queue.uploads.let_go(content));
        self.require_no_missing_journal(database)
    }

    /// A database that was copied in may be malformed without the journal that has been set aside. It
    /// is not to be used until the hub has opened that conflict.
    pub fn require_no_missing_journal(&self, database: NodeId) -> Result<(), Stop> {
        let copied = self.shown_as(database).filter(|it| !it.purpose.is_whole_database());
        let Some(copied) = copied else { return Ok(()) };
        let is_of_it = |put: &Put| {
            put.kind == Some(SaveKind::Journalled) && put.base.version() == copied.version()
        };
        let mut queued = self.queue.index.names.all(&copied.place.spot());
        match queued.any(|it| self.queue.ops[&it].put().is_some_and(is_of_it)) {
            true => {
                Err(Errno::Stale.because("a journal was put beside it; see `rushes conflicts`"))
            }
            false => Ok(()),
        }
    }
}

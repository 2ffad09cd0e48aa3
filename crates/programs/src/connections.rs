//! Follows SQLite's connections and transactions: who has a database open, which files are its
//! journals, when it is to be saved, and what those add to the save.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use crate::ProcessId;
use crate::sqlite::{self, JournalFile, Log, LogPosition, Patch, SuperJournal};

/// One matters only until its transaction's journals go, a moment later.
const MAX_SUPER_JOURNALS: usize = 4096;

/// The processes that have connected to a database's draft, and whether each takes no lock.
#[derive(Default)]
pub struct Connections(BTreeMap<ProcessId, bool>);

impl Connections {
    /// Forgets any that are no longer among its `openers`.
    pub fn connect(&mut self, process: ProcessId, has_lock: bool, openers: &[ProcessId]) {
        self.0.retain(|it, _| openers.contains(it));
        *self.0.entry(process).or_default() |= !has_lock;
    }

    pub fn has(&self, process: ProcessId) -> bool {
        self.0.contains_key(&process)
    }

    /// As with `nolock=1`. No unlock tells of its commits.
    pub fn takes_no_lock(&self, process: ProcessId) -> bool {
        self.0.get(&process) == Some(&true)
    }
}

/// What the journals add to the draft's own bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Journalled {
    #[default]
    Nothing,
    /// The undoing of this transaction.
    Rollback(u32),
    /// The commits up to the one with this checksum.
    Commits([u32; 2]),
}

/// The journal that matters, at one instant.
pub struct Moment<J> {
    pub journal: Option<J>,
    pub adds: Journalled,
    /// While this stays, the journal only grows, and covers every page written to the database.
    pub generation: Option<[u32; 2]>,
}

/// How far the saves of a database's draft have followed its transactions.
#[derive(Default)]
pub struct Progress {
    log: Log,
    /// What the journals added to the last save.
    saved: Journalled,
    /// The transaction whose `fsync` was left for its commit to save.
    deferred: Option<u32>,
    /// The transaction that is being saved, though its journal has yet to go.
    pub committing: Option<u32>,
}

impl Progress {
    /// `undoing` is the open transaction, if there is one, with its rollback journal.
    pub async fn moment<J: JournalFile>(
        &mut self,
        undoing: Option<(u32, J)>,
        log: Result<Option<J>, J::Error>,
    ) -> Result<Moment<J>, J::Error> {
        let undoing = undoing.filter(|it| Some(it.0) != self.committing);
        let (journal, adds, generation) = if let Some((transaction, journal)) = undoing {
            (Some(journal), Journalled::Rollback(transaction), Some([transaction, 0]))
        } else if let Some(log) = log?
            && let Some(last) = self.log.catch_up(&log).await?
        {
            (Some(log), Journalled::Commits(last), Some(self.log.salt()))
        } else {
            Default::default()
        };
        Ok(Moment { journal, adds, generation })
    }

    /// For the journal of the last moment.
    pub async fn patch<J: JournalFile>(
        &self,
        journal: &J,
        adds: Journalled,
    ) -> Result<Cow<'_, Patch>, J::Error> {
        match adds {
            Journalled::Rollback(_) => journal.rollback().await.map(Cow::Owned),
            _ => Ok(Cow::Borrowed(&self.log.patch)),
        }
    }

    /// Whether a commit since the last save has changed only the journals, which now give `adds`.
    pub fn is_behind(&self, adds: Journalled) -> bool {
        adds != self.saved
            && matches!(
                (self.saved, adds),
                (Journalled::Rollback(_), _) | (_, Journalled::Commits(_))
            )
    }

    /// Leaves an `fsync` for its transaction's commit to save, unless an earlier one is still unsaved.
    pub fn defer(&mut self, transaction: u32) -> bool {
        *self.deferred.get_or_insert(transaction) == transaction
    }

    /// The last commit in the log, if the last moment was one of a log.
    pub fn log_position(&self, adds: Journalled) -> Option<LogPosition> {
        self.log.position().filter(|_| matches!(adds, Journalled::Commits(_)))
    }

    pub fn note_saved(&mut self, adds: Journalled) {
        (self.saved, self.deferred) = (adds, None);
    }
}

/// What speaks for a draft's being a SQLite journal.
#[derive(Default)]
pub struct AsJournal {
    /// It was opened under the name of an open database's journal.
    pub has_name: bool,
    /// That file has shown neither a database's header nor SQLite's locks.
    is_guess: bool,
    /// It has had a journal's header.
    has_header: bool,
}

impl AsJournal {
    pub fn note_open(&mut self, is_guess: bool, has_header: bool) {
        *self = Self { has_name: true, is_guess, has_header: has_header || self.has_header };
    }

    /// Any program can read as SQLite does, so what it writes has the last word. SQLite writes
    /// nothing to a journal before its header.
    pub fn is_belied_by_write(&mut self, offset: u64, data: &[u8]) -> bool {
        self.has_header |= offset == 0 && sqlite::is_journal_header(data);
        (self.has_name && !self.has_header) || sqlite::is_foreign_to_journals(offset, data)
    }

    /// A guess that no header has borne out by its opener's `close` was wrong.
    pub fn is_belied_by_close(&self) -> bool {
        self.is_guess && !self.has_header
    }
}

/// The super-journals on the drive, latest first, and whether each has been removed.
#[derive(Default)]
pub struct SuperJournalsHere(VecDeque<(SuperJournal, bool)>);

impl SuperJournalsHere {
    pub fn note_creation(&mut self, name: &[u8]) {
        self.note(name, false);
    }

    pub fn note_removal(&mut self, name: &[u8]) {
        self.note(name, true);
    }

    fn note(&mut self, name: &[u8], is_removed: bool) {
        let Some(named) = SuperJournal::named(name) else { return };
        self.0.truncate(MAX_SUPER_JOURNALS - 1);
        self.0.push_front((named, is_removed));
    }

    pub fn is_known(&self, named: SuperJournal) -> bool {
        self.0.iter().any(|it| it.0 == named)
    }

    pub fn is_removed(&self, named: SuperJournal) -> bool {
        self.0.contains(&(named, true))
    }
}

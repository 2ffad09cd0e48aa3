//! Tells the owners' checker who takes work away.

use rushes_drive::{Caller, DraftId};
use rushes_ledger::{Answer, Change, Cursor, OpId, Query};

use crate::checkers::owners::{Owners, Person};
use crate::editing::mount::{Occupant, Process};
use crate::editing::record::Bytes;
use crate::editing::workstation::Run;

impl Run {
    pub fn witness(&self, by: &Caller, note: impl FnOnce(&mut Owners, Person)) {
        note(&mut self.world.owners.borrow_mut(), Person { machine: self.machine.id, uid: by.uid });
    }

    /// A program is about to empty or remove a file with this last save and draft.
    pub fn witness_taking(&self, by: &Caller, saved: Option<&Bytes>, draft: Option<DraftId>) {
        let disk = self.machine.disk.borrow();
        let draft = draft.and_then(|it| disk.drafts.get(&it));
        self.witness(by, |owners, by| {
            saved.inspect(|it| owners.note_taken(by, it));
            draft.inspect(|it| owners.note_taken_from_draft(by, it));
        });
    }
}

impl Process {
    pub fn witness_request(&self, id: OpId, change: &Change) {
        self.run.witness(&self.caller, |owners, by| owners.note_choice(by, id));
        let ask = |question| self.world.hub.borrow().ask(self.run.machine.id, &question);
        let marks = |content| self.world.store.borrow().open(&content).unwrap_or_default();
        if let Change::Restore { file, version, .. } = change
            && let Ok(Answer::History(page)) =
                ask(Query::History { file: *file, from: Cursor::default() })
            && let Some(old) = page.items.into_iter().find(|it| it.number == *version)
            && let Some(content) = old.content
        {
            self.run.witness(&self.caller, |owners, by| owners.note_kept(by, &marks(content)));
        }
    }
}

impl Occupant {
    pub(super) fn marks(&self) -> Bytes {
        self.saved.iter().map(|it| &it.bytes).chain(&self.draft).flatten().copied().collect()
    }
}

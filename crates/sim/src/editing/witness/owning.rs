//! Tells the owners' checker who takes work away.

use rushes_drive::{Caller, DraftId};
use rushes_ledger::{Answer, Change, Cursor, Query};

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
    /// A resolve or a restore may take away anything that its file shows.
    pub fn witness_request(&self, change: &Change) {
        let (Change::Resolve { file, .. } | Change::Restore { file, .. }) = change else { return };
        let ask = |question| self.world.hub.borrow().ask(self.run.machine.id, &question);
        let marks = |content| self.world.store.borrow().open(&content).unwrap_or_default();
        let Ok(Answer::File(found)) = ask(Query::File(*file)) else { return };
        let sides = found.entry.sides.into_iter().flat_map(|it| it.content);
        for content in sides.chain([found.entry.content]) {
            self.run.witness(&self.caller, |owners, by| owners.note_choice(by, &marks(content)));
        }
        if let Change::Restore { version, .. } = change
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

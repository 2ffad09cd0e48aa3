//! A database's part in a transaction that commits on another disk, where a dead mount cannot see it.
//! It is kept on this disk from before that commit until the database's next save.
//! So is a replacement that Samba has unlocked, and not yet answered for.

use rushes_programs::{Occasion, Prepared};

use crate::{Content, DraftId, Drive, Now};

impl Drive {
    /// `evidence` is whatever will tell the next start that the transaction has committed.
    pub fn prepare_commit(&mut self, id: DraftId, content: Content, evidence: Vec<u8>) {
        // Its bytes may be half of what another program is copying over it.
        let is_whole = self.drafts.all.contains_key(&id) && !self.drafts.is_being_replaced(id);
        self.prepare(id, Prepared { content, evidence }, is_whole);
    }

    /// The same for a replacement that is about to be saved, or else to be cut short. After a crash
    /// nothing shows which, so it has no evidence.
    pub fn prepare_replacement(&mut self, id: DraftId, content: Content) {
        self.prepare(id, Prepared { content, evidence: Vec::new() }, true);
    }

    fn prepare(&mut self, id: DraftId, prepared: Prepared, is_whole: bool) {
        self.queue.uploads.hold(&prepared.content);
        self.drop_prepared(id);
        match self.drafts.all.edit(&id).filter(|it| is_whole && it.has_history()) {
            Some(draft) => draft.prepared = Some(prepared),
            None => self.queue.uploads.let_go(&prepared.content),
        }
    }

    /// Those that the last run left, each with its evidence. At the start, settle them all.
    pub fn prepared_commits(&self) -> Vec<(DraftId, Vec<u8>)> {
        let drafts = self.drafts.all.iter();
        drafts.filter_map(|(id, it)| Some((*id, it.prepared.as_ref()?.evidence.clone()))).collect()
    }

    /// One that was undone is kept as unfinished. If nobody can tell, it becomes a conflict.
    pub fn settle_prepared(&mut self, now: Now, id: DraftId, has_committed: Option<bool>) {
        let Some(draft) = self.drafts.all.edit(&id) else { return };
        let Some(Prepared { content, .. }) = draft.prepared.take() else { return };
        let is_undone = has_committed == Some(false);
        draft.live.killed.take_if(|_| !is_undone);
        if has_committed.is_none() {
            self.leave_to_a_person(id);
        }
        let occasion = if is_undone { Occasion::Unfinished } else { Occasion::Send };
        if let Some(ticket) = self.ticket(id, occasion) {
            self.handle_snapshot(now, ticket, Some(content.clone()));
        }
        self.queue.uploads.let_go(&content);
    }

    pub(crate) fn drop_prepared(&mut self, id: DraftId) {
        if self.drafts.all.get(&id).is_some_and(|it| it.prepared.is_some())
            && let Some(prepared) = self.drafts.all.edit(&id).and_then(|it| it.prepared.take())
        {
            self.queue.uploads.let_go(&prepared.content);
        }
    }
}

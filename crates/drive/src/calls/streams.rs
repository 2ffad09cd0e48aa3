//! Samba deletes a file in steps: each of its named streams, and then its name. The streams must stay
//! with the file, which may be restored, or outlive the deletion.
//!
//! So a stream's removal shows here at once, but is sent only once the mount has confirmed that Samba
//! finished its request and left the file there.

use rushes_ledger::{AttributePatch, FileId, OpId};

use crate::state::queue::Turn;
use crate::{DraftId, Drive, NodeId, Now, Stop};

impl Drive {
    /// As [`Self::set_attributes`]. Returns the operation that awaits [`Self::end_stream_removal`].
    pub fn begin_stream_removal(
        &mut self,
        now: Now,
        node: NodeId,
        draft: Option<DraftId>,
        patch: &AttributePatch,
    ) -> Result<Option<OpId>, Stop> {
        let turn = self.queue.next_turn;
        self.change_attributes(now, node, draft, patch, true)?;
        Ok(self.queue.ops.get(&turn).map(|op| op.id))
    }

    pub fn end_stream_removal(&mut self, now: Now, op: OpId, is_confirmed: bool) {
        match self.queue.turn_of(op).filter(|it| self.queue.ops[it].is_unconfirmed) {
            Some(turn) if is_confirmed => self.queue.rewrite(turn, |op| op.is_unconfirmed = false),
            Some(turn) => self.keep_streams(now, self.queue.ops[&turn].file),
            None => {}
        }
    }

    /// A client has emptied a stream to replace it, and is lost. `old` has what it held.
    pub fn put_stream_back(&mut self, now: Now, node: NodeId, empty: &[u8], old: &AttributePatch) {
        let Some(shown) = self.shown_as(node) else { return };
        let now_holds = |name| shown.attributes.xattrs.get(name).map(|it| &it[..]);
        if old.xattrs.keys().all(|name| now_holds(name) == Some(empty)) {
            let text = match self.set_attributes(now, node, None, old) {
                Ok(()) => "has kept a named stream: its replacement over SMB was interrupted",
                Err(_) => "has lost a named stream: its replacement over SMB was interrupted",
            };
            self.tell(now, self.path_to(&shown.place), text);
        }
    }

    /// The file has been changed in some other way at `later`, so those before that were no part of a deletion.
    pub(super) fn confirm_stream_removals(&mut self, file: FileId, later: Turn) {
        for turn in self.unconfirmed(file).into_iter().filter(|it| *it < later) {
            self.queue.rewrite(turn, |op| op.is_unconfirmed = false);
        }
    }

    pub(super) fn take_back_stream_removals(&mut self, file: FileId) {
        self.unconfirmed(file).into_iter().for_each(|turn| drop(self.queue.remove(turn)));
    }

    /// At a start.
    pub(super) fn keep_all_streams(&mut self, now: Now) {
        let unconfirmed = self.queue.ops.values().filter(|op| op.is_unconfirmed);
        for op in Vec::from_iter(unconfirmed.map(|op| op.id)) {
            self.end_stream_removal(now, op, false);
        }
    }

    fn keep_streams(&mut self, now: Now, file: FileId) {
        self.take_back_stream_removals(file);
        let text = "has kept its named streams: a deletion over SMB was interrupted";
        self.tell(now, self.path_of(file), text);
    }

    fn unconfirmed(&self, file: FileId) -> Vec<Turn> {
        self.queue.index.files.all(&file).filter(|it| self.queue.ops[it].is_unconfirmed).collect()
    }
}

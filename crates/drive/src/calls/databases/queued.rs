//! Journals that a start finds in the queue as ordinary files, as 87b3e4c left them. Sent, one could
//! be replayed over whatever a colleague has committed meanwhile.

use std::collections::BTreeSet;

use rushes_ledger::{Base, Purpose, SaveKind};

use super::{JOURNAL_SUFFIXES, stem_of};
use crate::state::queue::{Action, Filling, Put};
use crate::{Content, Drive, NodeId, Now, Stat};

impl Drive {
    /// The files beside which something with a journal's name waits to be sent. Call it at the
    /// start, before the hub is heard: each then shows the bytes that such a journal was written for.
    pub fn files_with_queued_journals(&self) -> Vec<Stat> {
        let sent = self.queue.ops.values().filter(|op| op.is_kind(SaveKind::Ordinary));
        let stems = sent.filter_map(|op| stem_of(&op.put()?.at, &JOURNAL_SUFFIXES));
        let files = BTreeSet::from_iter(stems).into_iter().filter_map(|it| self.shown_at(&it));
        files.filter(|it| !it.is_folder() && !it.is_local).map(|it| self.stat_of(it)).collect()
    }

    /// Removes `journal`, and saves its database as `whole` if the journal changes that.
    pub fn fold_queued_journal(
        &mut self,
        now: Now,
        database: NodeId,
        journal: NodeId,
        whole: Option<Content>,
    ) {
        let (Some(database), Some(journal)) = (self.shown_as(database), self.shown_as(journal))
        else {
            return;
        };
        let (Some(saved), Some(seen)) = (database.version(), journal.seen()) else { return };
        // The hub may have had these already, so they are emptied and not taken back.
        for turn in Vec::from_iter(self.queue.index.names.all(&journal.place.spot())) {
            self.queue.rewrite(turn, |op| {
                if let Action::Put(put) = &mut op.action {
                    put.filling.content = Content::Empty;
                }
            });
        }
        let mut clear = self.new_op(now, journal.file, Action::Clear(seen));
        clear.drains = Some(journal.place.folder);
        self.queue.push(clear);
        if let Some(content) = whole {
            let (node, attributes) = (database.node, database.attributes);
            let filling = Filling { node, content, attributes, purpose: Purpose::Edit };
            let put = Put::creation(database.place, filling, Some(SaveKind::Ordinary));
            let put = Put { base: Base::Edited(saved), is_creation: false, ..put };
            let op = self.new_op(now, database.file, Action::Put(put));
            self.queue.push(op);
        }
    }
}

//! For a mount that carries on with the files that programs opened under an earlier process.

use rushes_format::codec;
use rushes_ledger::{FileId, Name};
use rushes_programs::{Draft, Handle, Live};
use serde::{Deserialize, Serialize};

use crate::state::nodes::is_spare;
use crate::state::spot_of;
use crate::{DraftId, Drive, HandleId, NodeId, Now, Stat};

/// All that is known of a draft and its writers.
#[derive(Serialize, Deserialize)]
struct Carried<D, L, H> {
    draft: D,
    live: L,
    handles: Vec<(HandleId, H)>,
    /// The hub's file that its node shows, if that is not the node's own.
    bound_to: Option<FileId>,
}

impl Drive {
    /// What shows as a node of that process, or else what is at the name that it had. This goes by
    /// what is on the disk, and never waits.
    pub fn inherited(&self, node: NodeId, place: Option<&(NodeId, Name)>) -> Option<Stat> {
        // Each process numbers its spares afresh.
        let own = self.shown_as(node).filter(|_| !is_spare(node));
        let own = own.map(|shown| Stat { node, ..self.stat_of(shown) });
        own.or_else(|| self.read_only_stat(node)).or_else(|| {
            let (folder, name) = place?;
            self.stat_at(&spot_of(self.nodes.file(*folder)?, name))
        })
    }

    /// What the next process needs in order to go on with a draft, provided that the rows are on disk
    /// as they are now. `None` while a save of it is under way, or if it has more than its own bytes to
    /// it: a journal, a recording, a mapping, or bytes that are kept aside.
    pub fn carry(&self, id: DraftId) -> Option<Vec<u8>> {
        let draft @ Draft { live, node, .. } = self.drafts.all.get(&id)?;
        let handles = Vec::from_iter(live.handles.iter().map(|it| (*it, &self.drafts.handles[it])));
        let is_plain = |it: &Handle| {
            it.aside.is_none() && it.stores.is_none() && it.doubted_until.is_none() && !it.is_mapped
        };
        let is_databases =
            draft.prepared.is_some() || draft.may_hold_commits || self.is_journal(&draft.place);
        let is_recording = draft.is_growing || live.recording.is_some();
        let is_at_rest = live.tickets == 0 && live.ground.is_none() && !handles.is_empty();
        let bound_to = self.nodes.file(*node).filter(|it| *it != FileId::from(*node));
        (is_at_rest && !is_databases && !is_recording && handles.iter().all(|it| is_plain(it.1)))
            .then(|| codec::encode(&Carried { draft, live, handles, bound_to }))
    }

    /// Call it before [`Self::recover_drafts`], which sees to the draft if this fails. Its writers keep
    /// their ids. It gets a new one, under which `fill` must stage its bytes.
    pub fn take_up(&mut self, old: DraftId, carried: &[u8], fill: impl FnOnce(DraftId) -> bool) {
        let id = DraftId(self.new_local_id());
        let carried = codec::decode::<Carried<Draft, Live, Handle>>(carried).ok();
        let Some(Carried { draft, live, handles, bound_to }) = carried.filter(|_| fill(id)) else {
            return;
        };
        let (node, has_row) = (draft.node, self.drafts.all.contains_key(&old));
        self.drafts.remove(old);
        // That time was on the last process's clock.
        self.drafts.insert(id, Draft { live: Live { closing_until: None, ..live }, ..draft });
        if has_row {
            self.drafts.all.edit(&id);
        }
        let handles = handles.into_iter().map(|(at, it)| (at, Handle { draft: id, ..it }));
        self.drafts.handles.extend(handles);
        self.nodes.note_in_use(node);
        bound_to.inspect(|file| self.bind_node(node, *file));
    }

    pub fn draft_of_writer(&self, writer: HandleId) -> Option<DraftId> {
        self.drafts.handles.get(&writer).map(|it| it.draft)
    }

    pub fn tell_of_lost_mapping(&mut self, now: Now, node: NodeId) {
        let Some(shown) = self.shown_as(node) else { return };
        let text = "was not saved: its program changed it through a mapping that a crash of the \
                    mount has ended. Open the file again, and make those changes again";
        self.tell(now, self.path_to(&shown.place), text);
    }

    pub fn tell_of_lost_lock(&mut self, now: Now, node: NodeId) {
        let Some(shown) = self.shown_as(node) else { return };
        let text = "could not be locked again after the mount had restarted, so the program that held \
                    its lock gets errors until it opens the file again";
        self.tell(now, self.path_to(&shown.place), text);
    }
}

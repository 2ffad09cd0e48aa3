//! For a mount that carries on with the files that programs opened under an earlier process.

use std::io;

use rushes_format::{FileRef, codec};
use rushes_ledger::{AttributePatch, Base, FileId, Name, OpId, Purpose, SaveKind};
use rushes_programs::{Draft, Handle, Live, Shown, release_1};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::state::mirror::Listing;
use crate::state::nodes::Nodes;
use crate::state::queue::{Action, Filling, Put};
use crate::state::spot_of;
use crate::{
    Content, DraftId, Drive, Growing, HandleId, Handover, HandoverEntry, KeepHandover, NodeId, Now,
    Stat, Stop,
};

/// All that is known of a draft and its writers.
#[derive(Serialize, Deserialize)]
struct Carried<D, L, H> {
    draft: D,
    live: L,
    handles: Vec<(HandleId, H)>,
    /// The hub's file that its node shows, if that is not the node's own.
    bound_to: Option<FileId>,
    /// Release 1 has no such field.
    #[serde(default)]
    follows_release_1: bool,
}

impl Carried<Draft, Live, Handle> {
    fn decode(bytes: &[u8]) -> Result<Self, codec::DecodeError> {
        if codec::decode::<Carried<IgnoredAny, IgnoredAny, IgnoredAny>>(bytes)?.follows_release_1 {
            return codec::decode(bytes);
        }
        let old: Carried<release_1::Draft, release_1::Live, release_1::Handle> =
            codec::decode(bytes)?;
        Ok(Self {
            draft: old.draft.into(),
            live: old.live.into(),
            handles: old.handles.into_iter().map(|(id, it)| (id, it.into())).collect(),
            bound_to: old.bound_to,
            follows_release_1: false,
        })
    }
}

/// What a crash would find of a writer.
#[derive(Clone, Copy, Debug)]
pub struct LeftByWriter {
    pub is_unsaved: bool,
    /// By its opener.
    pub is_closed: bool,
    /// A shell has opened it, and what has been written may become a version.
    pub is_shells: bool,
}

impl Drive {
    /// `keep` is given what changes after [`Self::handover`], whenever the writes are taken.
    pub fn hand_over_through(&mut self, keep: KeepHandover) {
        self.keep_handover = Some(keep);
    }

    pub(crate) fn hand_changes_over(&mut self) {
        let entries = self.take_handover_entries(false);
        if let Some(keep) = self.keep_handover.as_mut().filter(|_| !entries.is_empty()) {
            keep(entries);
        }
    }

    fn take_handover_entries(&mut self, all: bool) -> Vec<HandoverEntry> {
        let mut entries = Vec::new();
        self.nodes.take_changes(&mut entries);
        self.take_lock_changes(&mut entries);
        self.take_office_changes(all, &mut entries);
        self.sweeps.take_changes(all, &mut entries);
        self.watching.untold.take_changes(all, &mut entries);
        entries.extend(self.followed.take_changed().into_iter().map(|it| {
            HandoverEntry::Followed(
                it.file,
                it.run,
                self.followed.get(&it).and_then(|it| it.newest),
            )
        }));
        let savers = self.queue.savers.take_changed().into_iter();
        entries
            .extend(savers.map(|it| HandoverEntry::Saver(it, self.queue.savers.get(&it).copied())));
        entries
    }

    /// All that the next process would need now.
    pub fn handover(&mut self) -> Handover {
        self.nodes.touch_all();
        self.locks.touch_all();
        self.followed.touch_all();
        self.queue.savers.touch_all();
        let mut handover = Handover::default();
        self.take_handover_entries(true).into_iter().for_each(|it| handover.apply(it));
        handover
    }

    /// The kernel has been given this node: see [`Handover::keep_only`].
    pub fn note_held(&mut self, node: NodeId) {
        self.nodes.touch(node);
    }

    /// Call it straight after [`Self::recover`], and follow it with [`Self::resume_leases`].
    pub fn take_over(&mut self, now: Now, handover: &Handover) {
        self.take_parting_over(now, handover);
        self.take_nodes_over(handover);
        self.take_locks_over(handover);
        self.take_office_over(handover);
        self.sweeps.take_over(handover);
        self.watching.untold.take_over(handover);
        handover.savers.iter().for_each(|(step, it)| _ = self.queue.savers.insert(*step, *it));
        let left = handover.left_by_commands.iter().filter_map(|it| self.drafts.of(*it).next());
        self.left_by_commands = left.map(|(id, _)| id).collect();
        for (&(file, run), newest) in &handover.followed {
            self.followed.entry(Growing { file, run }).or_default().newest = Some(*newest);
        }
    }

    pub(crate) fn take_nodes_over(&mut self, handover: &Handover) {
        self.nodes = Nodes::default();
        let queued = self.queue.ops.values().filter_map(|op| Some(op.filling()?.2.node));
        let in_use = Vec::from_iter(queued.chain(self.drafts.all.values().map(|it| it.node)));
        for node in in_use.iter().chain(&handover.spares_in_use).chain(handover.bound.values()) {
            self.nodes.note_in_use(*node);
        }
        handover.bound.iter().for_each(|(file, node)| self.nodes.bind(*node, *file));
        // After a crash, the disk may lack the verdict that merged a folder.
        for (from, into) in handover.merges().filter(|it| self.queue.making(it.0).is_none()) {
            self.nodes.merge(from, into);
        }
        in_use.into_iter().for_each(|node| self.keep_apart(node));
    }

    /// Each needs its [`Self::handle_end_of_saver`].
    pub fn followed_savers(&self) -> Vec<(OpId, crate::ProcessId)> {
        self.queue.savers.iter().map(|(step, process)| (*step, *process)).collect()
    }

    /// Call it once every inherited reader of a recording [follows](Self::follow) that again.
    pub fn forget_unfollowed_runs(&mut self) {
        let unfollowed = self.followed.iter().filter(|(_, it)| it.followers == 0);
        for run in Vec::from_iter(unfollowed.map(|it| *it.0)) {
            self.followed.remove(&run);
        }
    }

    /// A follower has read this much of its run, so its file is looked for if it has moved.
    pub fn note_followed_to(&mut self, growing: Growing, content: FileRef) {
        self.followed.entry(growing).or_default().newest.get_or_insert((content, growing.file));
    }

    /// What shows as a node. This goes by what is on the disk, and never waits.
    pub fn inherited(&self, node: NodeId) -> Option<Stat> {
        let own = self.shown_as(node).map(|shown| self.stat_of(shown));
        let listed = || self.nodes.file(node).filter(|it| self.mirror.listings.contains_key(it));
        let stat = own.or_else(|| self.read_only_stat(node));
        stat.or_else(|| Some(self.bare_folder(listed()?))).map(|it| Stat { node, ..it })
    }

    /// Likewise, what is at a name.
    pub fn inherited_at(&self, (folder, name): &(NodeId, Name)) -> Option<Stat> {
        self.stat_at(&spot_of(self.nodes.file(*folder)?, name))
    }

    /// A program is in a folder that has left the view, and then its place in `parent`. The hub will
    /// be asked for it by its id.
    pub fn seek_inherited_folder(&mut self, node: NodeId, parent: NodeId) {
        let is_listed = |it| self.mirror.listings.contains_key(&it);
        if let Some(folder) = self.nodes.file(node).filter(|it| !is_listed(*it))
            && self.nodes.file(parent).is_some_and(is_listed)
            && self.queue.index.placements.last(&folder).is_none()
        {
            self.mirror.listings.insert(folder, Listing::default());
        }
    }

    /// For release 1's record, which has no bindings: `node` was what now shows as `shown`. With no
    /// `node`, that is another file than the kernel takes it for.
    pub fn rebind_inherited(&mut self, node: Option<NodeId>, shown: NodeId) {
        // Work done here has its nodes on the disk.
        let has_work =
            self.drafts.of(shown).next().is_some() || self.queue.index.nodes.last(&shown).is_some();
        let Some(file) = self.nodes.file(shown).filter(|_| !has_work) else { return };
        match node {
            Some(node) if self.is_folder(file) => self.nodes.merge(node.into(), file),
            Some(node) => self.bind_node(node, file),
            None => {
                let other = self.new_file_id().into();
                self.bind_node(other, file);
            }
        }
    }

    /// Whether the draft is neither a database's nor a recording.
    pub fn may_carry(&self, id: DraftId) -> bool {
        self.drafts.all.get(&id).is_some_and(|it| {
            let is_databases =
                it.prepared.is_some() || it.may_hold_commits || self.is_journal(&it.place);
            !is_databases && !it.is_growing && it.live.recording.is_none()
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
        let is_at_rest = live.tickets == 0 && live.ground.is_none() && !handles.is_empty();
        let bound_to = self.nodes.file(*node).filter(|it| *it != FileId::from(*node));
        (is_at_rest && self.may_carry(id) && handles.iter().all(|it| is_plain(it.1))).then(|| {
            codec::encode(&Carried { draft, live, handles, bound_to, follows_release_1: true })
        })
    }

    /// Call it before [`Self::recover_drafts`], which sees to the draft if this fails. Its writers keep
    /// their ids. It gets a new one, under which `fill` must stage its bytes.
    pub fn take_up(
        &mut self,
        old: DraftId,
        carried: &[u8],
        fill: impl FnOnce(DraftId) -> io::Result<()>,
    ) -> io::Result<()> {
        let id = DraftId(self.new_local_id());
        let Carried { draft, live, handles, bound_to, .. } =
            Carried::decode(carried).map_err(io::Error::other)?;
        fill(id)?;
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
        Ok(())
    }

    pub fn draft_of_writer(&self, writer: HandleId) -> Option<DraftId> {
        self.drafts.handles.get(&writer).map(|it| it.draft)
    }

    pub fn left_by_writer(&self, writer: HandleId) -> Option<LeftByWriter> {
        let Handle { unsaved, is_closed, opener, .. } = self.drafts.handles.get(&writer)?;
        Some(LeftByWriter {
            is_unsaved: unsaved.is_written || unsaved.was_refused(),
            is_closed: *is_closed,
            is_shells: self.settings.is_shell(&opener.program) && !unsaved.is_cut_short(),
        })
    }

    /// The last process had made this change to a file that is not open, and may not have synced it.
    pub fn redo_patch(
        &mut self,
        now: Now,
        node: NodeId,
        patch: &AttributePatch,
    ) -> Result<(), Stop> {
        // No folder has been listed yet, and the change was judged by the view as it is.
        let was_online = std::mem::take(&mut self.online);
        let patched = self.set_attributes(now, node, None, patch);
        self.online = was_online;
        patched
    }

    pub fn new_draft_id(&mut self) -> DraftId {
        DraftId(self.new_local_id())
    }

    /// What was last saved of a node, even if that is unfinished.
    pub fn last_content_of(&self, node: NodeId) -> Option<Content> {
        let shown = self.shown_as(node)?;
        let spot = shown.place.spot();
        let last = self.queue.index.names.all(&spot).rev().find_map(|it| self.queue.ops[&it].put());
        let own = last.filter(|it| it.filling.node == node);
        own.map(|it| it.filling.content.clone()).or(shown.saved.map(|it| it.content))
    }

    /// `content` is the node's with what a mapping had stored to it, when a crash ended that.
    pub fn keep_lost_stores(&mut self, now: Now, node: NodeId, content: Content) {
        self.queue.uploads.hold(&content);
        if let Some(shown) = self.shown_as(node).filter(|it| !it.is_local) {
            let base = shown.version().map_or(Base::Nothing, Base::Edited);
            self.queue_left_content(now, shown, content.clone(), base, SaveKind::Unfinished);
        }
        self.queue.uploads.let_go(&content);
    }

    fn queue_left_content(
        &mut self,
        now: Now,
        shown: Shown,
        content: Content,
        base: Base,
        kind: SaveKind,
    ) {
        let Shown { node, file, place, attributes, .. } = shown;
        let filling = Filling { node, content, attributes, purpose: Purpose::Edit };
        let put = Put::creation(place, filling, Some(kind));
        let op = self.new_op(now, file, Action::Put(Put { base, is_creation: false, ..put }));
        self.queue.push(op);
    }

    /// Call it once the drafts are recovered. What a shell had written is unfinished, but the shell
    /// ignores a `close` that fails. So that is kept until it is known whether it writes again.
    pub fn keep_shells_files(&mut self, handover: &Handover) {
        for &node in &handover.left_by_shells {
            let Some(place) = self.shown_as(node).filter(|it| !it.is_local).map(|it| it.place)
            else {
                continue;
            };
            let last = self.queue.index.names.last(&place.spot()).map(|it| &self.queue.ops[&it]);
            let own = last.filter(|it| it.put().is_some_and(|it| it.filling.node == node));
            // A new file has taken it as it is.
            let is_saved = own.is_some_and(|it| !it.is_kind(SaveKind::Unfinished));
            if !is_saved
                && !self.settings.is_lock(&place.name)
                && !self.left_by_shells.contains_key(&node)
            {
                let content = own.and_then(|it| it.content()).cloned();
                content.iter().for_each(|it| self.queue.uploads.hold(it));
                self.left_by_shells.insert(node, content);
            }
        }
    }

    /// A write has been refused, which the shell has heard.
    pub fn forget_shells_file(&mut self, node: NodeId) {
        self.left_by_shells.remove(&node).flatten().inspect(|it| self.queue.uploads.let_go(it));
    }

    /// It has been closed, so its script takes it for saved.
    pub fn end_shells_file(&mut self, now: Now, node: NodeId) {
        match self.left_by_shells.get(&node).cloned().zip(self.shown_as(node)) {
            Some((Some(content), shown)) => {
                let (at, base) = (vec![shown.place.clone()], Base::Edited(OpId::UNCONFIRMED));
                self.observing(now.wall_ns, at, |it| {
                    it.queue_left_content(now, shown, content, base, SaveKind::Ordinary)
                });
            }
            Some((None, shown)) => {
                let text = "may lack what a shell was adding to it as the mount crashed";
                self.tell(now, self.path_to(&shown.place), text);
            }
            None => {}
        }
        self.forget_shells_file(node);
    }

    pub fn tell_of_lost_mapping(&mut self, now: Now, node: NodeId) {
        let Some(shown) = self.shown_as(node) else { return };
        let text = "was not saved: its program changed it through a mapping that a crash of the \
                    mount has ended. Open the file again. What had been stored is in `rushes history`";
        self.tell(now, self.path_to(&shown.place), text);
    }

    pub fn tell_of_strays(&mut self, now: Now) {
        let text = "was unmounted for a moment after a crash, and programs saved files in its bare \
                    folder. Each is moved into the drive once it is closed";
        self.tell(now, Default::default(), text);
    }

    pub fn tell_of_lost_lock(&mut self, now: Now, node: NodeId) {
        let Some(shown) = self.shown_as(node) else { return };
        let text = "could not be locked again after the mount had restarted, so the program that held \
                    its lock gets errors until it opens the file again";
        self.tell(now, self.path_to(&shown.place), text);
    }
}

//! Looking, listing and opening to read.

use std::ops::Bound;

use rushes_ledger::{Attributes, FileId, Name, NameKey, OpId, Spot};

use crate::desks::OFFICE_FOLDER;
use crate::hub::frozen::SNAPSHOTS_FOLDER;
use crate::state::read_only::{VERSIONS_FOLDER, unlisted_folder};
use crate::state::{spot_of, start_of};
use crate::view::{Shown, same_spelling};
use crate::{DraftId, Drive, Errno, Listed, Need, NodeId, Now, ProcessId, Stat, Stop};

pub(super) fn not_found() -> Stop {
    Errno::NotFound.because("it does not exist")
}

impl Drive {
    pub fn lookup(&mut self, now: Now, folder: NodeId, name: &Name) -> Result<Stat, Stop> {
        if folder == NodeId::ROOT
            && let Some(unlisted) = unlisted_folder(name.as_bytes())
        {
            return Ok(Stat { name: name.clone(), ..self.bare_folder(unlisted) });
        }
        if self.mirror.read_only.desks.has(folder.into()) {
            let spot = spot_of(folder.into(), name);
            self.visit_name_at_desk(now, &spot)?;
            let stat = self.stat_at(&spot).filter(|stat| same_spelling(&stat.name, name));
            return stat.ok_or_else(not_found);
        }
        // A conflict's side sorts apart from its file.
        let may_be_side = name.as_bytes().array_windows().any(|it| it == b"(conflict, ");
        let key = name.key_in(self.nodes.file(folder).ok_or_else(not_found)?);
        let spot =
            Spot { folder: self.enter_at(now, folder, (!may_be_side).then_some(&key))?, key };
        if self.unexplained_names(spot.folder, &spot.key..=&spot.key).next().is_some() {
            let reason = "a colleague has moved or deleted it, and the hub cannot be asked which";
            return Err(Errno::Offline.because(reason));
        }
        let stat = self.stat_at(&spot).filter(|stat| same_spelling(&stat.name, name));
        if stat.as_ref().is_some_and(|it| self.is_withheld(it)) {
            return Err(Errno::Forbidden.because("it was this workstation's last user's"));
        }
        stat.iter().for_each(|it| self.note_shown(it.node));
        self.note_looked_at(&spot);
        self.settled(now, stat.ok_or_else(not_found)?)
    }

    /// `NotFound` once it is unlinked or replaced, so keep the last answer for open files.
    pub fn stat(&mut self, now: Now, node: NodeId) -> Result<Stat, Stop> {
        if let Some(stat) = self.read_only_stat(node) {
            return Ok(stat);
        }
        let is_bare = |file: &FileId| {
            [FileId::ROOT, VERSIONS_FOLDER, SNAPSHOTS_FOLDER, OFFICE_FOLDER].contains(file)
                || (self.mirror.listings.contains_key(file)
                    && !self.mirror.entries.contains_key(file))
        };
        if let Some(folder) = self.nodes.file(node).filter(is_bare) {
            return Ok(self.bare_folder(folder));
        }
        let shown = self.revalidated(now, node)?;
        let stat = self.stat_of(shown);
        self.settled(now, Stat { node, ..stat })
    }

    /// In key order, without `.` and `..`. Fewer than `limit` means the end, but at a colleague's
    /// desk only none does. A name that cannot be looked up offline has neither a save nor a draft, and its node means nothing.
    pub fn list(
        &mut self,
        now: Now,
        folder: NodeId,
        after: Option<&NameKey>,
        limit: usize,
    ) -> Result<Vec<Listed>, Stop> {
        if self.mirror.read_only.desks.has(folder.into()) {
            return self.list_at_desk(now, folder.into(), after, limit);
        }
        let (parent, folder) = (folder, self.enter(now, folder)?);
        if folder == VERSIONS_FOLDER {
            return Ok(Vec::new());
        }
        let mut spot = after.map_or(start_of(folder), |key| Spot { folder, key: key.clone() });
        let next = || self.next_stat(&mut spot).map(|stat| Listed { key: spot.key.clone(), stat });
        let shown = std::iter::from_fn(next).filter(|it| !self.is_withheld(&it.stat));
        let mut page = Vec::from_iter(shown.take(limit));
        let keys = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        page.extend(self.unexplained_names(folder, keys).take(limit).map(|(key, name)| {
            let blank = self.bare_folder(VERSIONS_FOLDER);
            Listed {
                key: key.clone(),
                stat: Stat { parent, name: name.clone(), saved: None, ..blank },
            }
        }));
        page.sort_by(|a, b| a.key.cmp(&b.key));
        page.truncate(limit);
        page.iter().for_each(|it| self.note_shown(it.stat.node));
        Ok(page)
    }

    /// Whether the name shows anything, in any spelling.
    pub fn is_taken(&self, folder: NodeId, name: &Name) -> bool {
        self.nodes.file(folder).is_some_and(|it| self.stat_at(&spot_of(it, name)).is_some())
    }

    /// Whether this process reads the draft, and not the last save.
    pub fn sees_draft(&self, process: ProcessId, id: DraftId) -> bool {
        let Some(draft) = self.drafts.all.get(&id) else { return false };
        let mut handles = draft.live.handles.iter().map(|handle| &self.drafts.handles[handle]);
        (draft.is_new() && draft.mark.is_none()) || (draft.is_growing && !self.drafts.is_being_replaced(id))
            || (draft.live.hides.is_some() && draft.live.hides == draft.live.grown_from)
            // An earlier state of a journal would not fit its database.
            || (draft.is_local && self.is_journal(&draft.place))
            || draft.live.marked_by.is_some_and(|it| {
                self.judge().may_be_resumed(it) && self.drafts.handles[&it].opener.process == process
            })
            // Once it has closed and all is saved, it gets the save, which later writers cannot alter.
            || handles.any(|handle| {
                (handle.opener.process == process || handle.writers.contains(&process))
                    && !(handle.is_closed && handle.unsaved.change.is_none())
            })
    }

    /// For `fstat` on a draft, unlinked or not. `None` once the draft has gone.
    pub fn draft_attributes(&self, draft: DraftId) -> Option<&Attributes> {
        self.drafts.all.get(&draft).map(|draft| &draft.attributes)
    }

    /// Whether the draft is of a file that never leaves this workstation.
    pub fn is_local_draft(&self, draft: DraftId) -> bool {
        self.drafts.all.get(&draft).is_some_and(|draft| draft.is_local)
    }

    /// The operation that will save what has been written to it so far.
    pub fn next_save_of(&self, draft: DraftId) -> Option<OpId> {
        self.drafts.keeping(draft).map(|(_, draft)| draft.next_save)
    }

    /// Whether `bytes` are that draft's, or kept aside for one of its writers.
    pub fn is_kept_by(&self, bytes: DraftId, draft: DraftId) -> bool {
        self.drafts.keeping(bytes).is_some_and(|(id, _)| *id == draft)
    }

    /// The ctime of a draft that has unsaved changes. Its file's is still that of the last save.
    pub fn draft_changed_ns(&self, draft: DraftId) -> Option<i64> {
        self.drafts.all.get(&draft).filter(|draft| draft.dirty).map(|draft| draft.live.changed_ns)
    }

    /// The id of a folder whose names are known well enough to use.
    pub(super) fn enter(&mut self, now: Now, folder: NodeId) -> Result<FileId, Stop> {
        self.enter_at(now, folder, None)
    }

    fn enter_at(&mut self, now: Now, node: NodeId, key: Option<&NameKey>) -> Result<FileId, Stop> {
        let folder = self.nodes.file(node).ok_or_else(not_found)?;
        if folder == VERSIONS_FOLDER || self.mirror.read_only.desks.has(folder) {
            return Ok(folder);
        }
        if self.mirror.read_only.frozen.has(folder) {
            return self.visit_frozen(folder).map(|()| folder);
        }
        let is_deleted = self.queue.index.placements.last(&folder).is_some()
            && self.position_of(folder).is_none();
        if is_deleted || !self.is_folder(folder) {
            return Err(match self.shown_as(node) {
                Some(_) => Errno::NotFolder.because("it is not a folder"),
                None => not_found(),
            });
        }
        self.visit_at(now, folder, key)?;
        Ok(folder)
    }

    /// What shows as `node`, by a view of its folder that is as new as can be had.
    pub(super) fn revalidated(&mut self, now: Now, node: NodeId) -> Result<Shown, Stop> {
        self.nodes.file(node).map_or(Ok(()), |file| self.find_again(now, file))?;
        let shown = self.shown_as(node).ok_or_else(not_found)?;
        self.note_shown(node);
        match self.visit_at(now, shown.place.folder, Some(&shown.place.key())) {
            Err(need @ Stop::Need(_)) => Err(need),
            _ => Ok(shown),
        }
    }

    /// Waits for a save that only a release makes, such as that of stores through a mapping.
    pub(super) fn settled(&self, now: Now, stat: Stat) -> Result<Stat, Stop> {
        if let (Some(draft), Some(_)) = (stat.draft, &stat.saved)
            && let Some(until) = self.drafts.awaited_until(draft)
            && now.steady < until
        {
            return Err(Need::Release { draft, until }.into());
        }
        Ok(stat)
    }
}

//! A folder that takes another's path takes over the bases in it, as programs know only paths.

use rushes_ledger::{Base, FileId, Name, Place, Spot};

use crate::state::bases::{Departure, Memory};
use crate::state::drafts::Basis;
use crate::state::queue::Action;
use crate::state::{spot_of, start_of};
use crate::{Caller, Drive, Now};

/// The folder that had a path before.
#[derive(Clone, Copy)]
pub(super) struct Former {
    pub folder: FileId,
    /// When it lost the path. `None` if that was a colleague's doing.
    wall_ns: Option<i64>,
}

impl Drive {
    pub(crate) fn note_folder_left(&mut self, spot: &Spot, folder: FileId, wall_ns: Option<i64>) {
        // The hub's news of a change made here must not pass for a colleague's.
        if self.departed_folder(spot).is_none_or(|it| it.folder != folder || wall_ns.is_some()) {
            let departure = Some(Departure::Folder { folder, wall_ns });
            self.bases.update(spot, &[], |memory| memory.departure = departure);
        }
    }

    pub(super) fn former_folder(&self, folder: FileId) -> Option<Former> {
        self.lineage(folder).into_iter().rev().fold(None, |above, folder| {
            self.former_at(above, &self.place_of(folder)?).filter(|it| it.folder != folder)
        })
    }

    /// What left `place` itself, or else had that name in `above`, the former folder of its own.
    fn former_at(&self, above: Option<Former>, place: &Place) -> Option<Former> {
        self.departed_folder(&place.spot()).or_else(|| self.former_within(above?, &place.name))
    }

    fn former_within(&self, above: Former, name: &Name) -> Option<Former> {
        let spot = spot_of(above.folder, name);
        match self.shown_at(&spot) {
            Some(shown) => shown.is_folder().then_some(Former { folder: shown.file, ..above }),
            None => self.departed_folder(&spot),
        }
    }

    fn departed_folder(&self, spot: &Spot) -> Option<Former> {
        match self.bases.get(spot, &[]).departure? {
            Departure::Folder { folder, wall_ns } => Some(Former { folder, wall_ns }),
            Departure::File { .. } => None,
        }
    }

    /// A file that went with a folder that was moved here has left its path like any other.
    pub(super) fn former_memory(&self, caller: &Caller, former: &Former, name: &Name) -> Memory {
        let spot = spot_of(former.folder, name);
        let mut memory = self.bases.get(&spot, &[caller.process]);
        if let Some(wall_ns) = former.wall_ns.filter(|_| self.shown_at(&spot).is_some()) {
            memory.outlast_file(wall_ns);
        }
        memory
    }

    /// Has the hub judge each file in `folder`, which is about to move to `to`, against the one
    /// that had its path. The move waits for that, so nobody sees an outdated file there.
    pub(super) fn queue_successions(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: FileId,
        to: &Place,
    ) {
        let former = self.former_at(self.former_folder(to.folder), to);
        let mut pairs = Vec::from_iter(former.map(|former| (folder, former)));
        while let Some((folder, former)) = pairs.pop() {
            let mut spot = start_of(folder);
            while folder != former.folder && self.next_stat(&mut spot).is_some() {
                let Some(shown) = self.shown_at(&spot).filter(|it| !it.is_local) else { continue };
                let name = &shown.place.name;
                if shown.is_folder() {
                    let within = self.former_within(former, name);
                    pairs.extend(within.map(|former| (shown.file, former)));
                    continue;
                }
                let memory = self.former_memory(caller, &former, name);
                let base = self.owners(caller).find_map(|owner| memory.base(owner, now, true));
                let base = base.and_then(Base::version).filter(|_| !self.settings.is_lock(name));
                let (Some(base), replaced) = (base, former.folder) else { continue };
                if shown.saved.is_some() {
                    let action = Action::Succeed { at: shown.place, replaced, base };
                    let op = self.new_op(now, shown.file, action);
                    self.queue.push(op);
                    continue;
                }
                for id in self.drafts.ids_of(shown.node) {
                    let (base, replaced) = (Base::Refilled(base), Some(replaced));
                    self.drafts.relink(id, |it| it.basis = Basis { base, replaced, ..it.basis });
                }
            }
        }
    }
}

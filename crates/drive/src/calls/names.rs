//! Making and removing names.

use rushes_ledger::limits::{MAX_FOLDER_DEPTH, MAX_SYMLINK_BYTES};
use rushes_ledger::{Attributes, FileId, Name, Place, SaveKind};

use super::joining::is_delayed;
use super::reading::not_found;
use crate::state::Slot;
use crate::state::queue::{Action, Save, Turn};
use crate::view::same_spelling;
use crate::{Caller, Content, Drive, Errno, NodeId, Now, Stat, Stop};

pub(super) fn exists() -> Stop {
    Errno::Exists.because("that name is taken, perhaps in another letter case")
}

pub(super) fn new_attributes(now: Now, mode: u32) -> Attributes {
    Attributes { mode: mode & 0o7777, modified_ns: now.wall_ns, ..Attributes::default() }
}

impl Drive {
    pub fn make_folder(
        &mut self,
        now: Now,
        folder: NodeId,
        name: &Name,
        mode: u32,
    ) -> Result<Stat, Stop> {
        let place = self.free_place(now, folder, name)?;
        self.check_folder(now, &place, None)?;
        if self.lineage(place.folder).len() >= MAX_FOLDER_DEPTH {
            return Err(Errno::NameTooLong.because("folders are nested too deeply there"));
        }
        self.touch(place.folder, now.wall_ns);
        let file = self.new_file_id();
        let attributes = new_attributes(now, mode);
        let op = self.new_op(now, file, Action::MakeFolder { place, attributes });
        self.queue.push(op);
        self.stat_of(file).ok_or_else(not_found)
    }

    pub fn symlink(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: NodeId,
        name: &Name,
        target: &[u8],
    ) -> Result<Stat, Stop> {
        if target.len() > MAX_SYMLINK_BYTES {
            return Err(Errno::NameTooLong.because("the link's target is too long"));
        }
        let place = self.free_place(now, folder, name)?;
        let replaced = self.rejoin(now, caller, &place);
        let node = self.new_file_id();
        match replaced {
            Some(replaced) => self.nodes.bind(node.into(), replaced.file),
            None => self.check(now, &place, None)?,
        }
        // Following a link is not reading it, so there is nothing better to base it on.
        let (file, base) = replaced.map_or((node, None), |it| (it.file, Some(it.present)));
        self.bases.take(&Slot::of(&place));
        self.touch(place.folder, now.wall_ns);
        let content = Content::Symlink(target.to_vec().into());
        let is_local = base.is_none() && self.settings.is_local(name);
        let kind = (!is_local).then_some(SaveKind::Ordinary);
        let save = Save::new(base, place, content, new_attributes(now, 0o777), kind);
        let id = self.new_op_id();
        self.queue_save(now, file, id, save, None);
        self.stat_of(file).ok_or_else(not_found)
    }

    pub fn unlink(&mut self, now: Now, folder: NodeId, name: &Name) -> Result<(), Stop> {
        let (file, place) = self.named(now, folder, name)?;
        if self.is_folder(file) {
            return Err(Errno::IsFolder.because("it is a folder"));
        }
        self.check(now, &place, Some(file))?;
        self.remove_file(now, file, &place);
        Ok(())
    }

    pub fn remove_folder(&mut self, now: Now, folder: NodeId, name: &Name) -> Result<(), Stop> {
        let (file, place) = self.named(now, folder, name)?;
        self.check_removable(now, file, &place)?;
        self.queue_folder_removal(now, file, place);
        Ok(())
    }

    pub(super) fn check_removable(
        &mut self,
        now: Now,
        folder: FileId,
        place: &Place,
    ) -> Result<(), Stop> {
        self.enter(now, self.nodes.node(folder))?;
        if self.next_stat(&mut Slot::start_of(folder)).is_some() {
            return Err(Errno::NotEmpty.because("the folder is not empty"));
        }
        self.check_folder(now, place, Some(folder))
    }

    pub(super) fn queue_folder_removal(&mut self, now: Now, folder: FileId, from: Place) {
        self.touch(from.folder, now.wall_ns);
        // No name in it can be refilled now.
        self.queue.hasten_within(folder);
        self.note_departure(now, folder, &from);
        let op = self.new_op(now, folder, Action::Delete { from, version: None });
        self.queue.push(op);
    }

    pub(super) fn remove_file(&mut self, now: Now, file: FileId, place: &Place) {
        // What is still being written to a backup was meant for its file, and needs a history.
        let is_open_backup = self.drafts.of(file).any(|(_, it)| !it.live.handles.is_empty())
            && self.queue.last_of(file).is_some_and(|(_, op)| op.is_kind(SaveKind::Backup));
        self.detach_drafts(now, file);
        // An old disk can hold as unsent a file that the hub has had since. Its saves must stay, or
        // the delete would be based on a version that nobody here has been shown.
        let unsent =
            self.unsent_creation(file).filter(|_| !self.mirror.entries.contains_key(&file));
        if let Some(turns) = unsent.filter(|it| !is_open_backup && self.is_disposable(now, it)) {
            turns.into_iter().for_each(|turn| drop(self.queue.remove(turn)));
            self.drafts.orphan(file);
            self.bases.retire(&Slot::of(place), None);
        }
        match self.version_of(file) {
            Some(version) => {
                let delete = Action::Delete { from: place.clone(), version: Some(version) };
                let op = self.new_op(now, file, delete);
                self.vacate(now, op, place, true);
            }
            None => {
                self.nodes.forget(file);
                self.touch(place.folder, now.wall_ns);
            }
        }
    }

    /// Whether these saves of a deleted file may go without a trace. Anything else that a person
    /// saved must reach the trash.
    fn is_disposable(&self, now: Now, turns: &[Turn]) -> bool {
        // What is saved on top of a backup was written to the file that the backup used to be.
        if turns.len() > 1 && self.queue.ops[&turns[0]].is_kind(SaveKind::Backup) {
            return false;
        }
        turns.iter().map(|turn| &self.queue.ops[turn]).all(|op| {
            op.is_local()
                || op.is_kind(SaveKind::Backup)
                || op.save().is_some_and(|save| {
                    // Even an empty refill must be judged, as the next one will not be.
                    (save.content == Content::Empty && save.predecessor.is_none())
                        || self.settings.is_lock(&save.place.name)
                        || (self.settings.is_temporary(&save.place.name) && is_delayed(op, now))
                })
        })
    }

    /// An existing file, and its place as it is spelled.
    pub(super) fn named(
        &mut self,
        now: Now,
        folder: NodeId,
        name: &Name,
    ) -> Result<(FileId, Place), Stop> {
        let place = Place { folder: self.enter(now, folder)?, name: name.clone() };
        let file = self.changeable_occupant(&place)?.ok_or_else(not_found)?;
        let place = self.place_of(file).filter(|it| same_spelling(&it.name, name));
        Ok((file, place.ok_or_else(not_found)?))
    }

    fn free_place(&mut self, now: Now, folder: NodeId, name: &Name) -> Result<Place, Stop> {
        let place = Place { folder: self.enter(now, folder)?, name: name.clone() };
        match self.changeable_occupant(&place)? {
            Some(_) => Err(exists()),
            None => Ok(place),
        }
    }
}

//! New files whose writer was killed, or whose workstation crashed.
//!
//! What was written is saved, as on a local disk. But it may be the temporary file of a save that
//! never happened, so its author is told, and the file that it is named after keeps it as unfinished.

use rushes_ledger::{FileId, Name, Place, SaveKind};

use crate::state::Slot;
use crate::state::drafts::Attachment;
use crate::state::queue::Save;
use crate::{Content, DraftId, Drive, Now, ProcessId};

impl Drive {
    pub(super) fn note_killed(&mut self, now: Now, id: DraftId, writer: ProcessId) {
        let Some(draft) = self.drafts.all.edit_volatile(&id) else { return };
        let is_news = draft.live.killed.replace(writer).is_none();
        if is_news && draft.live.written && self.is_first_content(id) {
            self.tell_cut_short(now, id, "its program was killed");
        }
    }

    /// Whether the draft's file has no content that half a save could spoil.
    pub(super) fn is_first_content(&self, id: DraftId) -> bool {
        let draft = &self.drafts.all[&id];
        match self.current(draft.file) {
            Some(current) => current.saved.content.size() == 0,
            // With a base, it is the next version of a file that may only be out of sight.
            None => draft.attachment == Attachment::Introduces && draft.base.is_none(),
        }
    }

    /// Where the draft's file is, unless it has gone, is a lock, or stays on this workstation.
    fn place_of_work(&self, id: DraftId) -> Option<Place> {
        let draft = &self.drafts.all[&id];
        let is_shared = draft.attachment != Attachment::Detached && !self.is_local_file(draft.file);
        self.place_of(draft.file).filter(|it| is_shared && !self.settings.is_lock(&it.name))
    }

    pub(super) fn tell_cut_short(&mut self, now: Now, id: DraftId, cause: &str) {
        if let Some(place) = self.place_of_work(id) {
            let text = format!("may be unfinished: {cause} while it was being written");
            self.tell(now, self.path_to(&place), text);
        }
    }

    pub(super) fn keep_for_original(&mut self, now: Now, id: DraftId, content: Content) {
        let draft = &self.drafts.all[&id];
        let original = self.place_of_work(id).and_then(|it| self.original_of(&it));
        let Some((file, place)) = original.filter(|_| content != Content::Empty) else { return };
        let (base, kind) = (self.version_of(file), Some(SaveKind::Unfinished));
        let save = Save::new(base, place, content, draft.attributes.clone(), kind);
        let id = self.new_op_id();
        self.queue_save(now, file, id, save, None);
    }

    /// The file that a temporary one such as `.shot.exr.Xy12zQ` or `shot.blend@` is named after.
    /// Other endings, such as `~` and `-journal`, hold no new content for it.
    fn original_of(&self, temporary: &Place) -> Option<(FileId, Place)> {
        let name = Some(&temporary.name).filter(|it| self.settings.is_temporary(it))?.as_bytes();
        let (file, next) = (1..name.len()).rev().find_map(|end| {
            let stems = [Some(&name[..end]), name[..end].strip_prefix(b".")].into_iter().flatten();
            let mut stems = stems.filter_map(|stem| Name::new(stem).ok());
            let file = stems.find_map(|stem| self.occupant(&Slot::new(temporary.folder, &stem)))?;
            Some((file, name[end]))
        })?;
        let has_history = !self.is_folder(file)
            && !self.is_local_file(file)
            && self.drafts.introducing(file).is_none();
        Some((file, self.place_of(file)?)).filter(|_| has_history && matches!(next, b'.' | b'@'))
    }
}

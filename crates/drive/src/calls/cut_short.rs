//! New files whose writer was killed or had a write refused, or whose workstation crashed.
//!
//! What was written is saved, as on a local disk. But it may be the temporary file of a save that
//! never happened, so its author is told, and the file that it is named after keeps it as unfinished.

use rushes_ledger::{Base, Name, OpId, Place, Purpose, SaveKind};
use rushes_programs::{Attachment, Draft, Shown, is_backup_place, spot_of};

use crate::state::queue::{Action, Filling, Put};
use crate::{Content, DraftId, Drive, Errno, HandleId, Now, ProcessId, Saved, Stop};

impl Drive {
    pub(super) fn note_cut_short(&mut self, now: Now, id: DraftId, writer: ProcessId, cause: &str) {
        let Some(draft) = self.drafts.all.edit_volatile(&id) else { return };
        let is_news = draft.live.killed.replace(writer).is_none();
        if is_news && draft.live.written && (draft.is_growing || self.is_first_content(id)) {
            self.tell_cut_short(now, id, cause);
        }
    }

    /// Whether its writer was killed before the file had ever had content. After a crash, the mount
    /// knows better which files were whole.
    pub(super) fn is_half(draft: &Draft) -> bool {
        let live = &draft.live;
        live.killed.is_some_and(|it| it != ProcessId::default()) && !live.grew_from_content
    }

    /// Half of a new file takes no other's place, except as its own backup.
    pub(super) fn check_whole(
        &mut self,
        now: Now,
        source: &Shown,
        to: &Place,
        occupant: Option<&Shown>,
    ) -> Result<(), Stop> {
        let is_half = self.drafts.of(source.node).any(|(_, it)| Self::is_half(it))
            || source.version().is_some_and(|it| self.judge().is_half(it));
        let replaces = || match occupant {
            Some(it) => it.has_content() && !it.is_local,
            // Logs are rotated by moving each to a name of its own.
            None => self.joinable(now, to).is_some_and(|step| {
                self.queue.ops[&step].filling().is_none_or(|(kept, ..)| is_backup_place(kept, to))
            }),
        };
        if !is_half || is_backup_place(to, &source.place) || !replaces() {
            return Ok(());
        }
        let reason = "its program was cut short while writing it, so it may replace no other file; \
                      copy it if it is whole";
        self.refuse(now, &source.place, Some((Errno::Forbidden, reason.into())))
    }

    pub fn has_open_replacements(&self) -> bool {
        self.drafts
            .handles
            .values()
            .any(|it| it.unsaved.is_replacing || (it.may_have_saved_half && !it.is_closed))
    }

    /// A read on the drive has failed. Any file that its process is replacing may be a copy of that
    /// one. `processes` are the reader, and those whose open files it may have inherited.
    pub fn note_failed_read(&mut self, now: Now, processes: &[ProcessId]) {
        let mut cut = Vec::new();
        for handle in self.drafts.handles.values_mut() {
            let is_its =
                |it: &ProcessId| *it == handle.opener.process || handle.writers.contains(it);
            if !processes.iter().any(is_its) || handle.unsaved.has_failed_read {
                continue;
            }
            let has_synced = std::mem::take(&mut handle.may_have_saved_half);
            if handle.unsaved.is_replacing {
                handle.unsaved.has_failed_read = true;
                cut.push((handle.draft, false));
            } else if has_synced && !handle.is_closed {
                cut.push((handle.draft, true));
            }
        }
        for (id, was_sent) in cut {
            let fate = match was_sent {
                false => "stays at its last save",
                true if self.put_back_replaced(now, id) => {
                    "has its last save again, and the new content is a side of a conflict"
                }
                true => "may be unfinished, and what it held is in `rushes history`",
            };
            let cause =
                "the program that was replacing it could not read another file on the drive";
            if let Some(place) = self.place_of_work(id) {
                self.tell(now, self.path_to(&place), format!("{fate}: {cause}"));
            }
        }
    }

    /// Call it before a replacement is sent that may yet prove to be half of one.
    pub(super) fn keep_replaced(&mut self, id: DraftId, content: Option<Content>) {
        if content.is_none() && self.drafts.all[&id].replaced.is_none() {
            return;
        }
        content.iter().for_each(|it| self.queue.uploads.hold(it));
        let draft = self.drafts.all.edit(&id).expect("it was found");
        let former = std::mem::replace(&mut draft.replaced, content);
        former.iter().for_each(|it| self.queue.uploads.let_go(it));
    }

    /// What was sent may have been confirmed to its program, and may be half a file. So it becomes the
    /// side of a conflict, in which the file is what it was before. False if that is no longer known,
    /// or the file has been saved by another since.
    pub(super) fn put_back_replaced(&mut self, now: Now, id: DraftId) -> bool {
        self.send_mark(now, id);
        let draft = &self.drafts.all[&id];
        let shown = self.shown_as(draft.node).filter(|_| !draft.is_detached());
        let (Some(shown), Some(former)) = (shown, draft.replaced.clone()) else { return false };
        let is_own = |it: &Saved| Some(it.version) == draft.basis.base.version();
        let Some(sent) = shown.saved.clone().filter(is_own) else { return false };
        let mut last = sent.version;
        self.observing(now.wall_ns, vec![shown.place.clone()], |drive| {
            for (content, base) in [(former, sent.version), (sent.content, OpId::UNCONFIRMED)] {
                let (node, attributes) = (shown.node, shown.attributes.clone());
                let filling = Filling { node, content, attributes, purpose: Purpose::Edit };
                let put = Put::creation(shown.place.clone(), filling, Some(SaveKind::Ordinary));
                let put = Put { base: Base::Edited(base), is_creation: false, ..put };
                let op = drive.new_op(now, shown.file, Action::Put(put));
                last = op.id;
                drive.queue.push(op);
            }
        });
        self.attach(id, last);
        self.drafts.all.edit_volatile(&id).expect("it was found").live.grown_from = Some(last);
        self.keep_replaced(id, None);
        true
    }

    /// After [`Self::note_attempt`], if what the disk has refused was being written back from a mapping.
    pub fn note_lost_stores(&mut self, now: Now, by: HandleId) {
        let Some(id) = self.drafts.handles.get(&by).map(|it| it.draft) else { return };
        let Some(place) = self.place_of_work(id) else { return };
        let has_content = !self.is_first_content(id);
        if let Some(draft) = self.drafts.all.edit_volatile(&id).filter(|_| has_content) {
            draft.live.stores_lost_by = Some(by);
        }
        let handle = self.drafts.handles.get_mut(&by).expect("it was found");
        handle.unsaved.has_lost_stores |= has_content;
        if !std::mem::replace(&mut handle.is_told_of_stores, true) {
            let text = "was not saved whole: this disk refused changes made through a mapping";
            self.tell(now, self.path_to(&place), text);
        }
    }

    /// Before a save by `saver`. It cannot leave out the gaps of another writer's mapping.
    pub(super) fn check_for_lost_stores(&mut self, id: DraftId, saver: Option<HandleId>) {
        let loser = self.drafts.all.edit_volatile(&id).and_then(|it| it.live.stores_lost_by.take());
        let has_gaps = |by| self.drafts.handles.get(&by).is_none_or(|it| it.unsaved.is_cut_short());
        if loser != saver && loser.is_some_and(has_gaps) {
            self.leave_to_a_person(id);
        }
    }

    /// Whether the draft's file has no content that half a save could spoil.
    pub(super) fn is_first_content(&self, id: DraftId) -> bool {
        let draft = &self.drafts.all[&id];
        match (draft.attachment, &draft.mark) {
            (Attachment::Detached { .. }, _) => false,
            (Attachment::Introduces { has_lost_file }, None) => !has_lost_file,
            (_, mark) => self.shown_at(&draft.place.spot()).is_some_and(|it| {
                // After a hub's restore, the name can show less than the draft was opened on.
                let is_its_base =
                    draft.basis.base.version().is_none_or(|base| it.version() == Some(base));
                !it.has_content() && (mark.is_some() || is_its_base)
            }),
        }
    }

    /// Where the draft's file is, unless it has gone, is a lock, or stays on this workstation.
    pub(super) fn place_of_work(&self, id: DraftId) -> Option<Place> {
        let draft = &self.drafts.all[&id];
        let is_shared = !draft.is_detached() && !draft.is_local;
        Some(draft.place.clone()).filter(|it| is_shared && !self.settings.is_lock(&it.name))
    }

    pub(super) fn tell_cut_short(&mut self, now: Now, id: DraftId, cause: &str) {
        if let Some(place) = self.place_of_work(id) {
            let text = format!("may be unfinished: {cause} while it was being written");
            self.tell(now, self.path_to(&place), text);
        }
    }

    /// The draft's next save may have been confirmed to its program, or may never have been meant.
    /// So it can be neither dropped nor made the version, and becomes a conflict.
    pub(super) fn leave_to_a_person(&mut self, id: DraftId) {
        self.drafts.relink(id, |draft| {
            draft.basis.base = match draft.basis.base {
                Base::Nothing => Base::Nothing,
                base if base.may_follow() => Base::Edited(OpId::UNCONFIRMED),
                _ => Base::Refilled(OpId::UNCONFIRMED),
            }
        });
    }

    pub(super) fn keep_for_original(&mut self, now: Now, id: DraftId, content: Content) {
        let draft = &self.drafts.all[&id];
        let original = self.place_of_work(id).and_then(|it| self.original_of(&it));
        let Some(original) = original.filter(|_| content != Content::Empty) else { return };
        let base = original.version().map_or(Base::Nothing, Base::Edited);
        let (node, attributes) = (original.node, draft.attributes.clone());
        let filling = Filling { node, content, attributes, purpose: Purpose::Edit };
        let put = Put::creation(original.place, filling, Some(SaveKind::Unfinished));
        let mut op =
            self.new_op(now, original.file, Action::Put(Put { base, is_creation: false, ..put }));
        op.proof = self.judge().prove_unfinished(id);
        self.queue.push(op);
    }

    /// The file that a temporary one such as `.shot.exr.Xy12zQ` or `shot.blend@` is named after.
    /// Other endings, such as `~` and `-journal`, hold no new content for it.
    fn original_of(&self, temporary: &Place) -> Option<Shown> {
        let name = Some(&temporary.name).filter(|it| self.settings.is_temporary(it))?.as_bytes();
        let (file, next) = (1..name.len()).rev().find_map(|end| {
            let stems = [Some(&name[..end]), name[..end].strip_prefix(b".")].into_iter().flatten();
            let mut stems = stems.filter_map(|stem| Name::new(stem).ok());
            let file = stems.find_map(|stem| self.shown_at(&spot_of(temporary.folder, &stem)))?;
            Some((file, name[end]))
        })?;
        let has_history = !file.is_folder() && !file.is_local && file.saved.is_some();
        Some(file).filter(|_| has_history && matches!(next, b'.' | b'@'))
    }
}

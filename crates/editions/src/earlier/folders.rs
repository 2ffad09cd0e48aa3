//! Making folders, and bringing them back.

use super::{Op, Replay, Site, Stop, invalid};
use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::tree::{Stored, Tree};
use rushes_ledger::{
    Access, Attributes, Content, FileId, Hold, NoticeKind, Place, TablesMut, Verdict, VersionKind,
};

impl<T: TablesMut> Replay<'_, T> {
    /// Brings the site's folders back from the trash, and tells this author and their deleters.
    pub(super) fn revive(&mut self, op: &Op, site: &Site) -> FileId {
        for old in &site.trashed {
            let stored = self.revive_folder(op, site, old);
            if let Some(deletion) = &old.deleted {
                let users = [&*op.caller.author.user, &deletion.author.user];
                self.notify(&op.caller.author, &users, &stored.entry, NoticeKind::FolderKept);
            }
        }
        site.folder()
    }

    /// As [`Self::revive`], for someone who asked for it.
    pub(super) fn revive_quietly(&mut self, op: &Op, site: &Site) -> FileId {
        for old in &site.trashed {
            self.revive_folder(op, site, old);
        }
        site.folder()
    }

    fn revive_folder(&mut self, op: &Op, site: &Site, old: &Stored) -> Stored {
        let above = site.ancestors.iter().take_while(|&&id| id != old.entry.id).last();
        let mut stored = old.clone();
        let kind = VersionKind::Restored(old.entry.version);
        let item = self.item(op, kind, Some(Content::Folder), &old.entry.attributes);
        self.add_version(&mut stored, item);
        self.settle(op, Some(old), &mut stored, above.copied().unwrap_or(FileId::ROOT));
        stored
    }

    pub(super) fn make_folder(
        &mut self,
        op: &Op,
        id: FileId,
        place: &Place,
        attributes: &Attributes,
    ) -> Result<Verdict, Stop> {
        if id == FileId::ROOT || !attributes.is_within_limits() {
            return Err(invalid("the folder's id or attributes are not allowed").into());
        }
        if let Some(known) = self.tables.stored(id) {
            return Ok(Verdict::Committed { file: known.entry.id });
        }
        let site = self.site(place.folder)?;
        let is_allowed = match site.ancestors.first() {
            Some(&project) => op.caller.may(Access::Editor, project),
            None => op.caller.user.may_create_projects(),
        };
        if !is_allowed {
            return Err(Hold::Forbidden.into());
        }
        if site.ancestors.len() >= MAX_FOLDER_DEPTH {
            return Err(invalid(format!("folders nest {MAX_FOLDER_DEPTH} deep at most")).into());
        }
        self.require_unreserved_name(op.caller, &site.ancestors, id, &place.name)
            .map_err(Hold::Reserved)?;

        if let Some(twin) = self.occupant(&site, &place.name).filter(|it| it.entry.is_folder()) {
            self.alias(id, twin.entry.id);
            return Ok(Verdict::Committed { file: twin.entry.id });
        }
        let folder = self.revive(op, &site);
        let mut stored = self.blank(op, id, place.clone());
        let item = self.item(op, VersionKind::Saved, Some(Content::Folder), attributes);
        self.add_version(&mut stored, item);
        self.settle(op, None, &mut stored, folder);
        Ok(Verdict::Committed { file: id })
    }
}

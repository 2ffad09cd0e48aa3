//! Saves. Each is one check: it commits if its base is the last version at its name, and no
//! conflict is open there. Otherwise it is a side.

use rushes_format::{MachineId, Receipt};

use super::conflicts::{objection, shown_again};
use super::folders::Site;
use super::replacing::is_news;
use super::spots::Last;
use super::{Op, Step, Stop, invalid};
use rushes_ledger::limits::MAX_SYMLINK_BYTES;
use rushes_ledger::tree::{Departed, Stored, Tree};
use rushes_ledger::{
    Access, Attributes, Base, ConflictReason, Content, Deletion, FileId, Hold, NoticeKind, OpId,
    Place, Purpose, Put, Refusal, SaveKind, Side, Submission, TablesMut, Verdict, Version,
    VersionKind,
};

/// What a save meets. Finding it changes nothing.
enum Target {
    /// The file at its name.
    Present(Stored),
    /// The file that a colleague has moved away from its name.
    Followed(Last),
    /// Its name is empty, and it has missed nothing there.
    Free(Option<Last>),
    /// It has missed a version or a deletion, and its name has a placeholder at most.
    Contested(Last, Option<Box<Stored>>),
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn put(
        &mut self,
        op: &Op,
        put: &Put,
        submission: &Submission,
    ) -> Result<Verdict, Stop> {
        validate(put)?;
        let (own, receipt) = (self.site(put.at.folder)?, submission.receipt.as_ref());
        self.require_editor(op, put, own.file_project())?;
        let path = submission.folder_path.as_ref();
        let refilled = path.and_then(|it| self.refilled_site(op, &own, it, put));
        let site = refilled.as_ref().unwrap_or(&own);
        if put.kind == SaveKind::Exclusive && self.occupant(site, &put.at.name).is_some() {
            return Err(Refusal::NameTaken.into());
        }
        let item = self.item(op, VersionKind::Saved, Some(put.content.clone()), &put.attributes);
        let item = Version { purpose: put.purpose, ..item };
        let target = self.target(op, site, put);
        if put.kind == SaveKind::Unfinished || (put.is_cut_short && target.buries_content(put)) {
            let receipt = self.check_receipt(op.caller, site, put, receipt)?;
            let verdict = self.keep_unfinished(op, site, put, item);
            self.note_receipt_of(op, put, receipt, &verdict);
            return Ok(verdict);
        }
        if put.kind == SaveKind::Backup && !target.is_plain(op, site, put) {
            return Err(Refusal::Stale.into());
        }
        match &target {
            Target::Contested(_, Some(stored)) => self.require_changeable(op, stored, None)?,
            Target::Present(stored) | Target::Followed(Last { file: stored, .. }) => {
                let project = self.project(&stored.entry);
                self.require_editor(op, put, project)?;
                self.require_changeable(op, stored, put.base.version())?;
            }
            Target::Free(None) => self.require_free(op, site, put, None)?,
            Target::Free(Some(last)) | Target::Contested(last, None) => {
                self.require_free(op, site, put, Some(last))?
            }
        }
        put.from.iter().try_for_each(|from| self.require_clearable(op, from))?;
        let receipt = self.check_receipt(op.caller, site, put, receipt)?;

        let removed = self.removed_unread(op, site, put);
        let verdict = self.land(op, site, put, target, item.clone());
        if let Verdict::Conflict { file, .. } = verdict {
            self.show_removed(op, file, removed, put.base, &item);
        } else if refilled.is_some() {
            let emptied_by = self.last_at(&own, &put.at).and_then(|it| it.emptied_by);
            self.leave_trail(&own, put, &verdict, emptied_by);
        }
        self.note_receipt_of(op, put, receipt, &verdict);
        // A save that has followed its file to the name it came from must not delete itself.
        if let Some(from) = &put.from
            && self.source(from).is_none_or(|source| source.entry.made_by != op.id)
        {
            self.clear_unchecked(op, from);
        }
        Ok(verdict)
    }

    fn note_receipt_of(&mut self, op: &Op, put: &Put, receipt: Option<&Receipt>, to: &Verdict) {
        if let (Some(file), Some(content), Some(receipt)) =
            (to.file(), put.content.blocks(), receipt)
        {
            self.note_receipt(op.caller, file, content, receipt);
        }
    }

    fn require_free(
        &mut self,
        op: &Op,
        site: &Site,
        put: &Put,
        last: Option<&Last>,
    ) -> Result<(), Hold> {
        let file = self.heir(op, site, put, last).1.entry.id;
        self.require_unreserved_name(op.caller, &site.ancestors, file, &put.at.name)
            .map_err(Hold::Reserved)
    }

    fn require_editor(&self, op: &Op, put: &Put, project: FileId) -> Result<(), Stop> {
        match put.kind {
            _ if op.caller.may(Access::Editor, project) => Ok(()),
            SaveKind::Exclusive => Err(Refusal::Forbidden.into()),
            _ => Err(Hold::Forbidden.into()),
        }
    }

    fn target(&mut self, op: &Op, site: &Site, put: &Put) -> Target {
        let Some(stored) = self.file_at(site, &put.at.name) else {
            return self.target_if_empty(op, site, put);
        };
        // A placeholder does not make up for what the save has missed before it.
        let entry = &stored.entry;
        if entry.purpose == Purpose::Placeholder
            && !entry.is_conflicted()
            && put.base.version() != Some(entry.made_by)
        {
            let base = put.base.version().filter(|base| !self.is_placeholder(&stored, *base));
            let refill = Put { base: base.map_or(Base::Nothing, Base::Refilled), ..put.clone() };
            if let Target::Contested(last, _) = self.target_if_empty(op, site, &refill) {
                return Target::Contested(last, Some(Box::new(stored)));
            }
        }
        Target::Present(stored)
    }

    fn target_if_empty(&mut self, op: &Op, site: &Site, put: &Put) -> Target {
        let Some(base) = put.base.version() else { return Target::Free(None) };
        let last = self.last_at(site, &put.at);
        if let Some(replaced) = put.replaced {
            let since = last.filter(|last| last.is_missed_by(base, &put.content));
            let missed =
                since.or_else(|| self.missed_in(op, replaced, &put.at.name, base, &put.content));
            return missed.map_or(Target::Free(None), |last| Target::Contested(last, None));
        }
        let Some(mut last) = last else { return Target::Free(None) };
        // A refused move, or a placeholder, leads only the saves that were made of its file.
        if base == last.version.op
            && let Some(origin) = self.tables.stored(last.origin)
        {
            last.file = origin;
        }
        let follows = put.base.may_follow()
            && put.kind != SaveKind::Backup
            && put.purpose != Purpose::Placeholder;
        let is_deleted_unseen = self.deletion_unseen(op, &last, put).is_some();
        if follows && last.file.is_live() && !last.is_emptied_by(op) {
            Target::Followed(last)
        } else if base == last.version.op && !is_deleted_unseen && !op.is_late {
            Target::Free(Some(last))
        } else if [put.purpose, last.version.purpose].contains(&Purpose::Placeholder)
            || self.is_placeholder(&last.file, base)
        {
            Target::Free(None)
        } else {
            Target::Contested(last, None)
        }
    }

    fn land(&mut self, op: &Op, site: &Site, put: &Put, target: Target, item: Version) -> Verdict {
        let (verdict, emptied_by) = match target {
            Target::Present(stored) => return self.put_over(op, &stored, put.base, item),
            Target::Followed(last) => {
                let verdict = self.put_over(op, &last.file, put.base, item);
                if !matches!(verdict, Verdict::Committed { .. }) {
                    return verdict;
                }
                (verdict, last.emptied_by)
            }
            Target::Free(last) => (self.put_afresh(op, site, put, last, item), None),
            Target::Contested(last, held) => (self.contest(op, site, put, last, held, item), None),
        };
        self.leave_trail(site, put, &verdict, emptied_by);
        verdict
    }

    /// A save can end up under another name, by following or beside a folder. It is its own name's
    /// last version too, and the next save there must find it.
    fn leave_trail(
        &mut self,
        site: &Site,
        put: &Put,
        verdict: &Verdict,
        emptied_by: Option<MachineId>,
    ) {
        if let Some(file) = verdict.file()
            && self.file_at(site, &put.at.name).is_none()
            && let Some(stored) =
                self.tables.stored(file).filter(|stored| stored.entry.has_version())
        {
            let at = Place { folder: site.folder(), name: put.at.name.clone() };
            self.leave(&at, Departed { emptied_by, ..Departed::of(&stored.entry) });
            self.note_followed(&at, &stored);
        }
    }

    pub(super) fn put_over(&mut self, op: &Op, old: &Stored, base: Base, item: Version) -> Verdict {
        let (entry, mut stored) = (&old.entry, old.clone());
        let is_outdated = base.version() != Some(entry.made_by);
        // Its workstation has shown it in place of its own last one, and may go on to remove it.
        let is_over_own = entry.purpose == Purpose::Placeholder
            && entry.author.machine == op.caller.author.machine;
        if item.purpose == Purpose::Placeholder
            && ((is_outdated && !is_over_own) || entry.is_conflicted())
            && entry.has_version()
            && !op.is_late
        {
            let item = self.record(&mut stored, Version { kind: VersionKind::Yielded, ..item });
            self.store(Some(old), &stored);
            return Verdict::Kept { file: entry.id, version: item.number };
        }
        // Programs that name read-only files after their content, as git does, may create the same
        // one on two machines at once. There is nothing for anyone to choose between.
        let is_read_only = |attributes: &Attributes| attributes.mode & 0o222 == 0;
        let is_twin = base == Base::Nothing
            && item.content.as_ref() == Some(&entry.content)
            && is_read_only(&item.attributes)
            && is_read_only(&entry.attributes);
        let is_current = !is_outdated || is_twin || entry.purpose == Purpose::Placeholder;
        let outdated = (!is_current).then(|| match base.version() {
            Some(base) if !self.is_placeholder(old, base) => ConflictReason::OutdatedBase,
            _ => ConflictReason::BothCreated,
        });
        if let Some(reason) = objection(op, old, outdated) {
            return self.add_side(op, old, base.version(), item, reason);
        }
        if base.is_unread()
            && let Some(replaced) = self.tables.version(entry.id, entry.version)
        {
            let replaced = Version { purpose: entry.purpose, ..replaced };
            self.tell_of_replacement(op, entry, &replaced, &item);
        }
        self.replace_version(op, old, &mut stored, item);
        self.store(Some(old), &stored);
        Verdict::Committed { file: entry.id }
    }

    /// A late one only holds the name for its side, and is never a version.
    fn put_afresh(
        &mut self,
        op: &Op,
        site: &Site,
        put: &Put,
        last: Option<Last>,
        item: Version,
    ) -> Verdict {
        let folder = self.revive(op, site);
        let (old, mut stored) = self.heir(op, site, put, last.as_ref());
        if op.is_late {
            self.settle(op, old.as_ref(), &mut stored, folder);
            return self.add_side(op, &stored, None, item, ConflictReason::ReservationEnded);
        }
        let is_unread = |it: &Version| put.base.is_unread() && is_news(op, it, &item);
        let mut replaced = last.map(|last| last.version).filter(is_unread);
        // Its author will look for it at this name, and its history has left with a rename.
        if let Some(replaced) = replaced.as_mut().filter(|_| old.is_none()) {
            replaced.number = self.record(&mut stored, shown_again(replaced.clone())).number;
        }
        self.add_version(&mut stored, item.clone());
        self.settle(op, old.as_ref(), &mut stored, folder);
        if let Some(replaced) = replaced {
            self.tell_of_replacement(op, &stored.entry, &replaced, &item);
        }
        Verdict::Committed { file: stored.entry.id }
    }

    /// Ends as if the save had come before the name was emptied, so the order does not matter.
    fn contest(
        &mut self,
        op: &Op,
        site: &Site,
        put: &Put,
        last: Last,
        placeholder: Option<Box<Stored>>,
        item: Version,
    ) -> Verdict {
        let folder = self.revive(op, site);
        let (old, mut stored) = match placeholder {
            Some(stored) => (Some((*stored).clone()), *stored),
            None => self.heir(op, site, put, Some(&last)),
        };
        let deletion = self.deletion_unseen(op, &last, put);
        let reason = match deletion {
            _ if op.is_late => ConflictReason::ReservationEnded,
            Some(_) => ConflictReason::EditedAndDeleted,
            None => ConflictReason::OutdatedBase,
        };
        let is_base = |it: &Last| put.base.version() == Some(it.version.op) && !op.is_late;
        let is_current = is_base(&last);
        // What it missed is in a replaced folder, and showing that would take this name back.
        if !is_current && self.last_at(site, &put.at).is_some_and(|it| is_base(&it)) {
            self.add_version(&mut stored, item);
            self.settle(op, old.as_ref(), &mut stored, folder);
            return self.add_side(op, &stored, None, shown_again(last.version), reason);
        }
        self.add_version(
            &mut stored,
            if is_current { item.clone() } else { shown_again(last.version) },
        );
        if let Some(deletion) = &deletion {
            let side = self.side_of_deletion(&mut stored, last.file.entry.id, deletion);
            stored.entry.sides.push(side);
        }
        self.settle(op, old.as_ref(), &mut stored, folder);
        if let Some(deletion) = &deletion {
            let users = [&*op.caller.author.user, &deletion.author.user];
            let kind = NoticeKind::Conflict(ConflictReason::EditedAndDeleted);
            self.notify(&op.caller.author, &users, &stored.entry, kind);
        }
        match is_current {
            true => Verdict::Conflict { file: stored.entry.id, reason },
            false => self.add_side(op, &stored, None, item, reason),
        }
    }

    fn side_of_deletion(
        &mut self,
        stored: &mut Stored,
        deleted: FileId,
        deletion: &Deletion,
    ) -> Side {
        let reason = ConflictReason::EditedAndDeleted;
        let item = Version {
            number: deletion.version,
            kind: VersionKind::Side(reason),
            op: deletion.op,
            content: None,
            attributes: Attributes::default(),
            author: deletion.author.clone(),
            committed: deletion.committed,
            purpose: Purpose::Edit,
            saved: deletion.committed,
            expired: None,
        };
        Side::of(if deleted == stored.entry.id { item } else { self.record(stored, item) }, reason)
    }

    /// The file that will have an empty name, after its stored state if it has one. One that was
    /// deleted there comes back, so that the name keeps one history.
    fn heir(
        &mut self,
        op: &Op,
        site: &Site,
        put: &Put,
        last: Option<&Last>,
    ) -> (Option<Stored>, Stored) {
        let deleted = last.map(|last| &last.file).filter(|file| !file.is_live());
        match deleted.filter(|file| self.is_at(file, site, &put.at.name)) {
            Some(old) => {
                let mut stored = old.clone();
                stored.entry.name = put.at.name.clone();
                (Some(old.clone()), stored)
            }
            None => (None, self.blank(op, self.unused_id(put.new_file), put.at.clone())),
        }
    }

    fn unused_id(&self, wanted: FileId) -> FileId {
        let next = |id: &FileId| {
            let hash = blake3::hash(&[&id.0[..], &self.head.position.index.to_le_bytes()].concat());
            hash.as_bytes().first_chunk().copied().map(FileId)
        };
        let is_unused = |id: &FileId| *id != FileId::ROOT && self.tables.stored(*id).is_none();
        std::iter::successors(Some(wanted), next).find(is_unused).expect("ids do not run out")
    }

    /// In the history of the file that has the name, or last had it. It never fills the name.
    fn keep_unfinished(&mut self, op: &Op, site: &Site, put: &Put, item: Version) -> Verdict {
        let old =
            self.file_at(site, &put.at.name).or_else(|| Some(self.last_at(site, &put.at)?.file));
        let old = old.filter(|old| op.caller.may(Access::Editor, self.project(&old.entry)));
        let (item, author) = (Version { kind: VersionKind::Unfinished, ..item }, &op.caller.author);
        let (stored, version) = match old.clone() {
            Some(mut stored) => {
                let version = self.record(&mut stored, item).number;
                (stored, version)
            }
            None => {
                let at = Place { folder: site.folder(), name: put.at.name.clone() };
                let mut stored = self.blank(op, self.unused_id(put.new_file), at);
                self.add_version(&mut stored, item);
                let deletion = self.item(op, VersionKind::Deleted, None, &Attributes::default());
                self.add_version(&mut stored, deletion);
                (stored, 1)
            }
        };
        self.store(old.as_ref(), &stored);
        self.notify(author, &[&author.user], &stored.entry, NoticeKind::Unfinished { version });
        Verdict::Kept { file: stored.entry.id, version }
    }

    pub(super) fn is_placeholder(&self, stored: &Stored, version: OpId) -> bool {
        let version = self.tables.version_made_by(stored, version);
        version.is_some_and(|it| it.purpose == Purpose::Placeholder)
    }
}

impl Target {
    fn buries_content(&self, put: &Put) -> bool {
        let (Self::Present(Stored { entry, .. })
        | Self::Followed(Last { file: Stored { entry, .. }, .. })) = self
        else {
            return false;
        };
        entry.content != Content::Empty && put.base.version() == Some(entry.made_by)
    }

    /// Whether the save would commit without a conflict, and without bringing anything back.
    fn is_plain(&self, op: &Op, site: &Site, put: &Put) -> bool {
        let is_current = match self {
            Self::Present(Stored { entry, .. }) => {
                put.base.version() == Some(entry.made_by) && !entry.is_conflicted()
            }
            Self::Free(_) => true,
            Self::Followed(_) | Self::Contested(..) => false,
        };
        is_current && site.is_live() && !op.is_late
    }
}

fn validate(put: &Put) -> Result<(), Refusal> {
    match &put.content {
        Content::Folder => Err(invalid("a folder cannot be saved")),
        Content::Symlink(target) if !(1..=MAX_SYMLINK_BYTES).contains(&target.len()) => {
            Err(invalid(format!("a symlink's target has 1 to {MAX_SYMLINK_BYTES} bytes")))
        }
        content if put.purpose == Purpose::Placeholder && *content != Content::Empty => {
            Err(invalid("a placeholder is empty"))
        }
        _ if !put.attributes.is_within_limits() => {
            Err(invalid("the file's extended attributes are too large"))
        }
        _ => Ok(()),
    }
}

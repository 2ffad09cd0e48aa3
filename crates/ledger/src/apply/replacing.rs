//! Replacing what was never read: another folder's files, or a colleague's version.

use std::time::Duration;

use super::conflicts::shown_again;
use super::folders::Site;
use super::spots::Last;
use super::{Op, Step, Stop};
use crate::rows::{Rows, RowsMut};
use crate::tree::Tree;
use crate::{
    Access, Base, ConflictReason, Content, DrivePath, Entry, FileId, Name, NoticeKind, OpId, Place,
    Purpose, Put, Refusal, SaveKind, TablesMut, Time, Verdict, Version, keys,
};

/// A render that goes on for longer than this is announced again.
const FOLDER_NOTICE_LIFE: Duration = Duration::from_secs(24 * 3600);

/// Whether the author of `old` needs to hear that `new` has replaced it unread.
pub(super) fn is_news(op: &Op, old: &Version, new: &Version) -> bool {
    old.author.machine != op.caller.author.machine
        && old.content != Some(Content::Empty)
        && new.content != old.content
}

impl<T: TablesMut> Step<'_, T> {
    /// The folder that has taken `path` from the save's own, if it has a file of the save's name. As
    /// with a file's rename, a save follows its folder only while its old path stays empty.
    pub(super) fn refilled_site(
        &mut self,
        op: &Op,
        own: &Site,
        (anchor, path): (Option<FileId>, &DrivePath),
        put: &Put,
    ) -> Option<Site> {
        let anchor = anchor.unwrap_or(FileId::ROOT);
        let above = self.lineage(anchor).names.clone();
        if put.kind != SaveKind::Ordinary
            || put.purpose == Purpose::Placeholder
            || (own.is_live() && self.lineage(own.folder()).names == [&above, &path.0[..]].concat())
        {
            return None;
        }
        let child = |folder, name| {
            let own = self.successor_at(op, folder, name).filter(|it| own.ancestors.contains(it));
            own.or_else(|| Some(self.tables.child(folder, name)?.entry.id))
        };
        let folder = path.0.iter().try_fold(anchor, child)?;
        let site = self.site(folder).ok()?;
        let is_filled = self.file_at(&site, &put.at.name)?.entry.purpose != Purpose::Placeholder;
        (is_filled && op.caller.may(Access::Editor, site.file_project())).then_some(site)
    }

    /// The last version of `name` in a folder that the sender has replaced, if `content` would bury
    /// it unseen.
    pub(super) fn missed_in(
        &mut self,
        op: &Op,
        replaced: FileId,
        name: &Name,
        base: OpId,
        content: &Content,
    ) -> Option<Last> {
        let last = self.last_in_replaced(op, replaced, name)?;
        let is_missed = last.is_missed_by(base, content) && !self.is_own_since(op, &last, base);
        is_missed.then_some(Last { emptied_by: Some(op.caller.author.machine), ..last })
    }

    pub(super) fn last_in_replaced(
        &mut self,
        op: &Op,
        replaced: FileId,
        name: &Name,
    ) -> Option<Last> {
        let folder = self.tables.stored(replaced)?.entry;
        op.caller.may(Access::Viewer, self.project(&folder)).then_some(())?;
        match self.tables.child(folder.id, name).filter(|it| !it.entry.is_folder()) {
            Some(file) => Some(Last {
                version: self.tables.version(file.entry.id, file.entry.version)?,
                origin: file.entry.id,
                file,
                emptied_by: None,
            }),
            None => self.last_in(folder.id, name),
        }
    }

    /// `new` has taken the path of `base`, which its program may not have loaded.
    pub(super) fn tell_of_succession(
        &mut self,
        op: &Op,
        replaced: FileId,
        name: &Name,
        base: OpId,
        new: &Version,
    ) -> Option<()> {
        let last = self.last_in_replaced(op, replaced, name).filter(|it| it.version.op == base)?;
        self.tell_of_doubt(op, &last.file.entry, &last.version, new);
        Some(())
    }

    /// Whether the sender alone has saved the file since `base`. It has two
    /// paths for the two folders, and may work in both.
    fn is_own_since(&self, op: &Op, last: &Last, base: OpId) -> bool {
        let mut history = self.tables.history_backwards(&last.file);
        let first_other = history.find(|it| {
            it.op == base
                || (it.kind.took_effect() && it.author.machine != op.caller.author.machine)
        });
        first_other.is_some_and(|it| it.op == base)
    }

    /// The folder moves after its files are judged, so nobody sees an outdated one at the path.
    pub(super) fn succeed(
        &mut self,
        op: &Op,
        at: &Place,
        replaced: FileId,
        base: OpId,
        is_doubted: bool,
    ) -> Result<Verdict, Stop> {
        let site = self.site(at.folder)?;
        let old = self.file_at(&site, &at.name).ok_or(Refusal::NotFound)?;
        op.caller.require(Access::Editor, self.project(&old.entry))?;
        let content = &old.entry.content;
        let missed = match replaced == at.folder {
            true => self.last_at(&site, at).filter(|last| last.is_missed_by(base, content)),
            false => self.missed_in(op, replaced, &at.name, base, content),
        };
        let missed = missed.filter(|it| self.tables.version_made_by(&old, it.version.op).is_none());
        let Some(missed) = missed.map(|last| shown_again(last.version)) else {
            let own = self.tables.version(old.entry.id, old.entry.version).filter(|_| is_doubted);
            own.and_then(|own| self.tell_of_succession(op, replaced, &at.name, base, &own));
            return Ok(Verdict::Committed { file: old.entry.id });
        };
        self.require_changeable(op, &old, None)?;
        let reason = ConflictReason::OutdatedBase;
        let own = self.tables.version(old.entry.id, old.entry.version);
        // No version is made while a conflict is open.
        let Some(own) = own.filter(|_| !old.entry.is_conflicted()) else {
            return Ok(self.add_side(op, &old, None, missed, reason));
        };
        let mut stored = old.clone();
        self.add_version(&mut stored, missed);
        self.store(Some(&old), &stored);
        Ok(self.add_side(op, &stored, None, own, reason))
    }

    /// A rename over a file makes a version of the renamer's, which still holds a colleague's work.
    pub(super) fn note_writer(&mut self, op: &Op, put: &Put) -> Option<()> {
        let from = put.from.as_ref()?;
        let site = self.site(from.at.folder).ok()?;
        let (_, source) = self.find_seen(&site, &from.at, from.version)?;
        self.note_written_by(op, &source);
        Some(())
    }

    /// The version that `op` makes only repeats `source`.
    pub(super) fn note_written_by(&mut self, op: &Op, source: &Version) {
        let (machine, writer) = (op.caller.author.machine, self.as_written(op, source).author);
        if writer.machine != machine {
            self.tables.put_row(&keys::renamed_from(machine, op.id), &writer);
        }
    }

    /// `version`, with the colleague who wrote it as its author if the sender has only renamed it.
    pub(super) fn as_written(&self, op: &Op, version: &Version) -> Version {
        let writer = self.tables.row(&keys::renamed_from(op.caller.author.machine, version.op));
        Version { author: writer.unwrap_or_else(|| version.author.clone()), ..version.clone() }
    }

    /// `new` is about to take the place of `old`, a version of `file` that its program never read.
    pub(super) fn tell_of_replacement(
        &mut self,
        op: &Op,
        file: &Entry,
        old: &Version,
        new: &Version,
    ) {
        let old = &self.as_written(op, old);
        let (by, user) = (&op.caller.author, &old.author.user);
        if !is_news(op, old, new) {
            return;
        }
        let folder = self.tables.stored(file.parent);
        let is_rerender = old.purpose == Purpose::Render && new.purpose != Purpose::Edit;
        let Some(folder) = folder.filter(|_| is_rerender) else {
            let kind = NoticeKind::ReplacedUnread { version: old.number };
            return self.notify(by, &[user], file, kind);
        };
        if self.is_first_in_folder(&keys::rerendered(folder.entry.id, user), old) {
            self.notify(by, &[user], &folder.entry, NoticeKind::Rerendered);
        }
    }

    /// As [`Self::tell_of_replacement`], for a save on [`crate::Base::Doubted`].
    pub(super) fn tell_of_doubt(&mut self, op: &Op, file: &Entry, old: &Version, new: &Version) {
        let old = &self.as_written(op, old);
        let user = &old.author.user;
        if is_news(op, old, new)
            && self.is_first_in_folder(
                &[&keys::rerendered(file.parent, user)[..], b"\0doubted"].concat(),
                old,
            )
        {
            let kind = NoticeKind::ReplacedInDoubt { version: old.number };
            self.notify(&op.caller.author, &[user], file, kind);
        }
    }

    /// `new` has replaced what its sender had added, unread, to the last colleague's version of `file`.
    /// That is `since`, or a later one.
    pub(super) fn tell_of_burial(
        &mut self,
        op: &Op,
        file: FileId,
        since: OpId,
        base: Base,
        new: &Version,
    ) {
        let Some(stored) = self.tables.stored(file) else { return };
        let is_colleagues = |it: &Version| it.author.machine != op.caller.author.machine;
        let buried = (self.tables.history_backwards(&stored).map(|it| self.as_written(op, &it)))
            .filter(|it| it.op != new.op)
            .find(|it| it.kind.took_effect() && (it.op == since || is_colleagues(it)));
        // The author of an unread base has been told already.
        let is_untold = |it: &&Version| !base.is_unread() || base.version() != Some(it.op);
        buried
            .iter()
            .filter(is_untold)
            .for_each(|old| self.tell_of_replacement(op, &stored.entry, old, new));
    }

    /// Whether `old` needs a notice, where one covers all that its user had in the folder by then.
    /// `key` records when that was.
    pub(super) fn is_first_in_folder(&mut self, key: &[u8], old: &Version) -> bool {
        let covers = |told: Time| old.committed <= told && self.now() < told + FOLDER_NOTICE_LIFE;
        let is_first = !self.tables.row(key).is_some_and(covers);
        if is_first {
            self.tables.put_row(key, &self.head.totals.time);
        }
        is_first
    }
}

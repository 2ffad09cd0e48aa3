//! Whom the fifth edition told of unread work, for the replay of its entries. `owners` has today's rule.

use super::{Op, Step};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Base, Content, Entry, FileId, NoticeKind, OpId, Purpose, Put, TablesMut, Version, VersionKind,
    keys,
};

/// How far back a deletion looks for a colleague's version.
const MAX_OWN_VERSIONS: usize = 1024;

/// Whether the author of `old` needs to hear that `new` has replaced it unread.
pub(super) fn is_news(op: &Op, old: &Version, new: &Version) -> bool {
    old.author.machine != op.caller.author.machine
        && old.content != Some(Content::Empty)
        && new.content != old.content
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn has_fifth_notices(&self) -> bool {
        self.rules == crate::Rules::Fifth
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
        let is_rerender = old.purpose == Purpose::Render && !new.purpose.is_edit();
        let Some(folder) = folder.filter(|_| is_rerender) else {
            let kind = NoticeKind::ReplacedUnread { version: old.number };
            return self.notify(by, &[user], file, kind);
        };
        if self.is_first_in_folder(&keys::rerendered(folder.entry.id, user), old.committed) {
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
                old.committed,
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

    /// The sender may have appended since, so it is the last colleague to save the file who is told.
    pub(super) fn tell_of_deletion(&mut self, op: &Op, stored: &Stored) -> Option<()> {
        let by = &op.caller.author;
        let is_colleagues = |it: &Version| {
            it.author.machine != by.machine
                && it.content.is_some()
                && !matches!(it.kind, VersionKind::Side(_))
        };
        let old = (self.tables.history_backwards(stored).take(MAX_OWN_VERSIONS))
            .map(|it| self.as_written(op, &it))
            .find(is_colleagues)?;
        let key = keys::deleted_unread(stored.entry.parent, &old.author.user);
        if self.is_first_in_folder(&key, old.committed) {
            self.notify(by, &[&old.author.user], &stored.entry, NoticeKind::DeletedUnread);
        }
        Some(())
    }
}

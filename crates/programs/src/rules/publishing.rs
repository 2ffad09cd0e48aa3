//! Publishing in turns: a program moves a file or its folder aside, and puts new content at the name.
//!
//! If it holds no version from there, and its user has only ever written there, that user's old save
//! says nothing of it. So it replaces the version that it moved, whose owners are always told.
//! A program that reads back what it has written, as an installer does, has still only written.

use rushes_ledger::{Base, Name, OpId, Place};

use super::bases::{Target, family};
use super::replaced_folders::Former;
use crate::state::bases::{Memory, Origin, Owner};
use crate::state::behind::Behind;
use crate::{Basis, Caller, Judge, spot_of};

impl Judge {
    /// For a save at `place`, over `target` if its first step has been taken back.
    pub(crate) fn basis_of_publisher(
        &self,
        caller: &Caller,
        place: &Place,
        target: Option<Target>,
    ) -> Option<Basis> {
        let (spot, formers) = (place.spot(), self.formers_of(place));
        let here = self.bases.get(&spot, &family(caller));
        let (version, replaced, may_read_back) = match here
            .moved
            .filter(|it| it.by == caller.process)
        {
            // It moves a file aside only to keep a backup, whatever folder that is in.
            Some(_) if self.settings().is_copier(&caller.program) => return None,
            Some(moved) => {
                let kept = self.shown_as(moved.node)?;
                (kept.place.spot() != spot && kept.has_content() && !is_backup(&kept.place, place))
                    .then_some((
                        moved.version,
                        None,
                        !kept.place.name.is_backup_of(&place.name)
                            || is_rotated(&kept.place, place),
                    ))?
            }
            None if target.is_none() && !self.was_emptied_here(&spot) => (
                self.moved_with_folder(caller, &formers, &place.name)?,
                Some(formers[0].folder),
                true,
            ),
            None => return None,
        };
        let is_publisher = target.is_none_or(|it| it.version == version)
            && self.has_only_users_saves(
                caller,
                Some(here),
                (&formers, &place.name),
                may_read_back,
            );
        is_publisher.then(|| Basis {
            replaced,
            starts_afresh: true,
            refills_own_move: true,
            ..Base::RefilledUnread(version).into()
        })
    }

    /// The version that a file replaces if its folder takes the path of `formers`.
    pub(crate) fn published_over(
        &self,
        caller: &Caller,
        formers: &[Former],
        name: &Name,
    ) -> Option<OpId> {
        let version = self.moved_with_folder(caller, formers, name)?;
        self.has_only_users_saves(caller, None, (formers, name), true).then_some(version)
    }

    fn moved_with_folder(&self, caller: &Caller, formers: &[Former], name: &Name) -> Option<OpId> {
        let last = formers.first().filter(|it| it.mover == Some(caller.process))?;
        self.shown_at(&spot_of(last.folder, name)).filter(|it| it.has_content())?.version()
    }

    /// Whether all that holds the caller back at the path is that its user has written there.
    fn has_only_users_saves(
        &self,
        caller: &Caller,
        here: Option<Memory>,
        (formers, name): (&[Former], &Name),
        may_read_back: bool,
    ) -> bool {
        let (family, user) = (family(caller), Owner::User(caller.uid));
        let earlier =
            formers.iter().map(|it| it.narrow(self.bases.get(&spot_of(it.folder, name), &family)));
        let memories = Vec::from_iter(here.into_iter().chain(earlier));
        let is_own = |owner| matches!(owner, Owner::Process(it) if family.contains(&it));
        let has_read =
            |it: &Behind| if may_read_back { it.has_read_others() } else { it.is_reader };
        let holds_version = |memory: &Memory| {
            memory.behind.iter().any(|it| is_own(it.owner) || (it.owner == user && has_read(it)))
                || memory.records.iter().any(|it| {
                    (is_own(it.owner) && it.origin != Origin::Missing)
                        || (it.owner == user && has_read(&Behind::of(it)))
                })
        };
        memories.iter().any(|it| it.behind_of(user).is_some())
            && !memories.iter().any(holds_version)
    }
}

/// `cp --backup` makes one on its way to an ordinary save, by adding any ending to the name. A plain
/// number, or a date, is a rotated log's.
fn is_backup(kept: &Place, of: &Place) -> bool {
    let ending = kept.name.as_bytes().strip_prefix(of.name.as_bytes());
    let is_number = |it: &[u8]| {
        it.last().is_some_and(u8::is_ascii_digit)
            && !it.iter().any(|it| it.is_ascii_alphabetic() && *it != b'T')
    };
    match ending.filter(|_| kept.folder == of.folder) {
        Some(ending) => !is_number(ending),
        None => {
            kept.name.is_backup_of(&of.name)
                && !kept.name.as_bytes().last().is_some_and(u8::is_ascii_digit)
        }
    }
}

/// As `log.1` is. An editor that has loaded its own save makes `scene1` at its next.
fn is_rotated(kept: &Place, of: &Place) -> bool {
    kept.name.as_bytes().strip_prefix(of.name.as_bytes()).is_some_and(|it| it.starts_with(b"."))
}

//! Refusals that come before anything is changed.
//!
//! Programs ignore errors from `write` and `close`, and destroy their own work. So a write is
//! refused when its file is opened, and never later. The hub checks all this again.

use rushes_ledger::{Access, FileId, Name, Place, Refusal, Reservation};
use rushes_programs::{Shown, spot_of};

use crate::state::read_only::unlisted_folder;
use crate::{Caller, Drive, Errno, NodeId, Now, Stop};

type Objection = (Errno, String);

impl Drive {
    /// For a change to the file at `place`, or with no `file` for a new name there.
    pub(super) fn check(
        &mut self,
        now: Now,
        place: &Place,
        file: Option<&Shown>,
    ) -> Result<(), Stop> {
        let objection = self.objection(place, file);
        self.refuse(now, place, objection)
    }

    /// The same, for a save. One that has begun joins a conflict that has opened since: its program
    /// has emptied the name, or is a renderer that has made its placeholder there.
    pub(super) fn check_save(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
        shown: Option<&Shown>,
    ) -> Result<(), Stop> {
        let file = shown.map(|it| it.file).or_else(|| self.mirror.at(&place.spot()));
        let has_begun = file.is_some_and(|file| self.is_conflicted(file))
            && (self.judge().is_half_way(
                &place.spot(),
                caller.process,
                self.judge().own_read_of(now, caller, place, shown),
            ) || (shown.is_some() && self.judge().is_filling_frame(now, caller, place)));
        let objection = match has_begun {
            true => self.lack_of_right(place, file),
            false => self.objection(place, shown),
        };
        let recorded = || Some((Errno::Busy, self.objection_of_recorder(now, shown?.file)?));
        self.refuse(now, place, objection.or_else(recorded))?;
        shown.map_or(Ok(()), |it| self.check_spelling(now, caller, &it.place))
    }

    /// For a change to the file at `place`, which an SMB client may have asked for by another name.
    pub(super) fn check_spelling(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
    ) -> Result<(), Stop> {
        if !self.judge().stands_in_for_twin(now, caller, place) {
            return Ok(());
        }
        let reason = "it was asked for in another case, which is another name in this project";
        self.refuse(now, place, Some((Errno::Forbidden, reason.into())))
    }

    /// Whether `local_names` keeps a new file there. Only SQLite's index is local by its `-shm`, and that
    /// is named after a database, or comes after its log.
    pub(super) fn has_local_name(&self, place: &Place) -> bool {
        const INDEX: &[u8] = b"-shm";
        let name = &place.name;
        let has_log = |database: &[u8]| {
            let log = Name::new([database, b"-wal"].concat());
            log.is_ok_and(|log| self.shown_at(&spot_of(place.folder, &log)).is_some())
        };
        self.is_local_by_folder(place)
            || self.settings.is_local(name)
                && (!name.key().0.ends_with(INDEX)
                    || (name.as_bytes().strip_suffix(INDEX))
                        .is_some_and(|database| self.settings.is_cache(name) || has_log(database)))
    }

    /// As Python's bytecode is.
    pub(super) fn is_local_by_folder(&self, place: &Place) -> bool {
        let folder = self.position_of(place.folder);
        folder.is_some_and(|(_, folder)| self.settings.is_local_in(folder, &place.name))
    }

    /// The same, for a folder that is being made, moved or deleted.
    pub(super) fn check_folder(
        &mut self,
        now: Now,
        place: &Place,
        folder: Option<FileId>,
    ) -> Result<(), Stop> {
        let objection = if place.folder == FileId::ROOT {
            self.project_objection(folder).or_else(|| self.reserved_name(place))
        } else {
            self.objection(place, None)
        };
        let objection = objection.or_else(|| {
            let folder = folder?;
            let is_here = |(above, name): (FileId, &Name)| spot_of(above, name) == place.spot();
            let is_in_the_way = |it: &&Reservation| {
                it.scope == folder || it.ancestors.contains(&folder) || it.way().any(is_here)
            };
            self.others_reservations().find(is_in_the_way).map(busy)
        });
        self.refuse(now, place, objection)
    }

    pub(super) fn check_not_read_only(&self, node: NodeId) -> Result<(), Stop> {
        let files = &self.mirror.read_only;
        if files.by_node.contains_key(&node) || files.has_folder(node.into()) {
            return Err(read_only());
        }
        Ok(())
    }

    /// The file at `place`, in any spelling. Names that belong to the drive itself are refused.
    pub(super) fn changeable_occupant(&self, place: &Place) -> Result<Option<Shown>, Stop> {
        let spot = place.spot();
        let occupant = self.shown_at(&spot);
        let is_special = self.mirror.read_only.has_folder(place.folder)
            || (place.folder == FileId::ROOT && unlisted_folder(&spot.key.0).is_some())
            || (occupant.is_none() && self.mirror.read_only.by_name.contains_key(&spot));
        if is_special { Err(read_only()) } else { Ok(occupant) }
    }

    fn objection(&self, place: &Place, shown: Option<&Shown>) -> Option<Objection> {
        if shown.map_or_else(|| self.stays_here(place), |it| it.is_local) {
            return None;
        }
        // A conflict holds its name even if it has no version to show there.
        let spot = place.spot();
        let unshown = || self.mirror.at(&spot).filter(|_| self.queue.last_at(&spot).is_none());
        let file = shown.map(|it| it.file).or_else(unshown);
        if file.is_some_and(|file| self.is_conflicted(file)) {
            let reason =
                "it has an open conflict; save under another name, or see `rushes conflicts`";
            return Some((Errno::Busy, reason.into()));
        }
        self.lack_of_right(place, file)
    }

    fn lack_of_right(&self, place: &Place, file: Option<FileId>) -> Option<Objection> {
        let lineage: Vec<_> = file.into_iter().chain(self.lineage(place.folder)).collect();
        let is_project = place.folder == FileId::ROOT && file.is_some_and(|it| self.is_folder(it));
        let project = match lineage[..] {
            [_, FileId::ROOT] | [FileId::ROOT] if place.folder == FileId::ROOT && !is_project => {
                Some(FileId::ROOT)
            }
            [.., project, FileId::ROOT] => Some(project),
            _ => None,
        };
        if let (Some(rights), Some(project)) = (&self.standing.rights, project)
            && rights.access(project) < Some(Access::Editor)
        {
            return Some(forbidden());
        }
        self.reserved(&lineage).or_else(|| self.reserved_name(place))
    }

    fn project_objection(&self, project: Option<FileId>) -> Option<Objection> {
        let rights = self.standing.rights.as_ref()?;
        let is_admin = project.is_some_and(|it| rights.access(it) == Some(Access::Admin));
        // One that the hub does not have at the top yet was made here.
        let existing = project.filter(|it| self.parent_of(*it) == Some(FileId::ROOT));
        let existing = existing.and_then(|it| self.mirror.entry(it));
        let is_allowed = match existing.filter(|it| it.parent == FileId::ROOT) {
            Some(entry) => rights.controls(entry),
            None => rights.may_create_projects() || is_admin,
        };
        (!is_allowed).then(forbidden)
    }

    /// Offline, the list may be out of date and the work may be urgent, so the save is taken and
    /// the hub holds it.
    fn reserved(&self, lineage: &[FileId]) -> Option<Objection> {
        let mut covering = self.reservations.covering(lineage);
        covering.find(|it| self.online && it.holder.machine != self.machine).map(busy)
    }

    /// A scope that its holder has deleted keeps its name.
    fn reserved_name(&self, place: &Place) -> Option<Objection> {
        let mut beside = self.others_reservations().filter(|it| it.folder() == place.folder);
        beside
            .find(|it| it.name().is_some_and(|name| name.key_in(place.folder) == place.key()))
            .map(busy)
    }

    fn others_reservations(&self) -> impl Iterator<Item = &Reservation> {
        let active = self.reservations.active.values();
        active.filter(|it| self.online && it.holder.machine != self.machine)
    }

    pub(super) fn refuse(
        &mut self,
        now: Now,
        place: &Place,
        why: Option<Objection>,
    ) -> Result<(), Stop> {
        let revoked = self.revocation().map(|it| (Errno::Forbidden, it.into()));
        let crossing = self.undecided_crossing(now, place)?.map(|it| (Errno::Busy, it.into()));
        let is_astray = self.is_astray(place.folder) && self.shown_at(&place.spot()).is_none();
        let astray = is_astray.then(|| {
            let reason = "a colleague has moved or deleted its folder, and the hub cannot be asked where it is";
            (Errno::Offline, reason.into())
        });
        let Some((errno, reason)) = revoked.or(why).or(crossing).or(astray) else { return Ok(()) };
        self.tell_refusal(now, self.path_to(place), &reason);
        Err(errno.because(reason))
    }
}

fn busy(reservation: &Reservation) -> Objection {
    (Errno::Busy, reservation.to_string())
}

fn forbidden() -> Objection {
    (Errno::Forbidden, Refusal::Forbidden.to_string())
}

fn read_only() -> Stop {
    Errno::Forbidden.because(
        "sides of conflicts, old versions and colleagues' desks are read-only; copy it instead",
    )
}

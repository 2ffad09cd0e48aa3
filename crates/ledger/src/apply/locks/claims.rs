//! Leases that stand in for lock files while nothing can commit.
//!
//! Their folders may be uncommitted too, so a lease is on a path, from whichever folder above it its
//! holder knew the hub to have. A rival is looked for from each of those.
//!
//! A lock file does not lapse, so neither does its lease until the file's making has been decided.

use super::Lease;
use crate::access::Caller;
use crate::apply::{Op, Step, Stop, invalid};
use crate::forgetting::verdicts::verdict_of;
use crate::limits::{MAX_FOLDER_DEPTH, MAX_LISTED_IDS};
use crate::rows::RowsMut;
use crate::tree::Tree;
use crate::{
    Access, Change, DrivePath, FileId, Hold, LockMode, Name, NameClaim, OpId, Refusal, Rules,
    SaveKind, TablesMut, Verdict, keys,
};

impl<T: TablesMut> Step<'_, T> {
    pub(in crate::apply) fn claim_name(
        &mut self,
        op: &Op,
        id: FileId,
        claim: &NameClaim,
    ) -> Result<Verdict, Stop> {
        let (path, sender) = (&claim.path.0[..], op.caller.author.machine);
        let is_bounded =
            (1..=MAX_FOLDER_DEPTH + 1).contains(&path.len()) && claim.own.len() <= MAX_LISTED_IDS;
        if !is_bounded || id != claim.id() {
            return Err(
                invalid("the lock's id is not that of its path, or that is too long").into()
            );
        }
        let site = self.site(claim.under)?;
        let first = self.occupant(&site, &path[0]);
        let top = first.as_ref().map(|it| site.project(it.entry.id, it.entry.is_folder()));
        let project = top.unwrap_or(site.file_project());
        if !op.caller.may(Access::Editor, project) {
            return Err(Refusal::Forbidden.into());
        }
        let occupant = first.and_then(|first| {
            path[1..].iter().try_fold(first, |above, name| self.tables.child(above.entry.id, name))
        });
        let is_taken = occupant.is_some_and(|it| {
            it.entry.author.machine != sender && !claim.own.contains(&it.entry.made_by)
        });
        if is_taken || self.is_claimed(op, site.folder(), path) {
            // It may still be on its way here, and its program is about to be told that it lost.
            let making = keys::verdict(sender, claim.making);
            if self.tables.get(&making).is_none() {
                self.tables.put_row(&making, &Verdict::Refused(Refusal::NameTaken));
            }
            return Err(Refusal::NameTaken.into());
        }
        let verdict = self.grant_lease(op, id, LockMode::Exclusive, None, Some(project));
        if self.rules >= Rules::Seventh {
            let is_new = |it: &Lease| it.is_held_by(op.caller) && it.granted == Some(op.id);
            self.set_making(id, Some(claim.making), is_new);
        }
        Ok(verdict)
    }

    /// Once the bucket is back, a lock file must not be won by getting here before its holder does.
    pub(in crate::apply) fn require_unclaimed(
        &mut self,
        op: &Op,
        change: &Change,
    ) -> Result<(), Hold> {
        let at = match change {
            Change::Put(put) if put.kind == SaveKind::Exclusive => &put.at,
            Change::MakeFolder { place, .. } | Change::MoveFolder { to: place, .. } => place,
            _ => return Ok(()),
        };
        let is_claimed = self.site(at.folder).is_ok_and(|site| {
            op.caller.may(Access::Editor, site.file_project())
                && self.occupant(&site, &at.name).is_none()
                && self.is_claimed(op, site.folder(), std::slice::from_ref(&at.name))
        });
        if is_claimed { Err(Hold::Claimed) } else { Ok(()) }
    }

    /// A release cannot end what another run of its workstation was granted, as it may be the older.
    pub(super) fn let_earlier_claim_lapse(&mut self, release: &Op, id: FileId) {
        let is_other = |it: OpId| it.incarnation != release.id.incarnation;
        self.set_making(id, None, |it| {
            it.is_held_by(release.caller) && it.granted.is_some_and(is_other)
        });
    }

    /// Nobody can delete a lock file that only an absent workstation has.
    pub(in crate::apply) fn break_claim(
        &mut self,
        caller: &Caller,
        path: &DrivePath,
    ) -> Result<(), Refusal> {
        if path.0.len() > MAX_FOLDER_DEPTH + 1 {
            return Err(Refusal::NotFound);
        }
        let (id, lease) = (self.claim_ids(FileId::ROOT, &path.0).into_iter())
            .find_map(|id| Some((id, self.leases(id).into_iter().find(|it| self.is_unmade(it))?)))
            .ok_or(Refusal::NotFound)?;
        caller.require(Access::Editor, lease.project.unwrap_or(FileId::ROOT))?;
        if lease.until > self.now() {
            return Err(Refusal::Locked(lease.holder));
        }
        self.end_lease(id, |it| it.holder.machine == lease.holder.machine);
        Ok(())
    }

    fn set_making(&mut self, id: FileId, making: Option<OpId>, is_meant: impl Fn(&Lease) -> bool) {
        let mut leases = self.leases(id);
        if let Some(lease) = leases.iter_mut().find(|it| is_meant(it) && it.making != making) {
            lease.making = making;
            self.tables.put_row(&keys::lock(id), &leases);
        }
    }

    /// Whether the lease stands in for a lock file that may yet commit.
    fn is_unmade(&self, lease: &Lease) -> bool {
        let holder = lease.holder.machine;
        lease.making.zip(lease.project).is_some_and(|(making, project)| {
            verdict_of(self.tables, holder, making).is_none()
                && Caller::identify(self.tables, &holder.into())
                    .is_ok_and(|it| it.may(Access::Editor, project))
        })
    }

    fn is_claimed(&mut self, op: &Op, folder: FileId, below: &[Name]) -> bool {
        let mut leases = self.claim_ids(folder, below).into_iter().flat_map(|id| self.leases(id));
        leases.any(|it| {
            it.binds(op.caller, self.now()) || !it.is_held_by(op.caller) && self.is_unmade(&it)
        })
    }

    /// Every id that a lease on this path can have.
    fn claim_ids(&mut self, folder: FileId, below: &[Name]) -> Vec<FileId> {
        let above = self.lineage(folder);
        let mut folders = [&[FileId::ROOT], &above.ids[..]].concat();
        folders.extend(below.iter().scan(folder, |folder, name| {
            *folder = self.tables.child(*folder, name)?.entry.id;
            Some(*folder)
        }));
        let (names, mut path) = (Vec::from_iter(above.names.iter().chain(below)), FileId::ROOT);
        let ids = names.into_iter().enumerate().rev().filter_map(|(depth, name)| {
            path = NameClaim::prefixed(path, name);
            folders.get(depth).map(|it| NameClaim::id_of(*it, path))
        });
        ids.collect()
    }
}

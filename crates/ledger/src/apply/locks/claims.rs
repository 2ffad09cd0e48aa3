//! Leases that stand in for lock files while nothing can commit.
//!
//! Their folders may be uncommitted too, so a lease is on a path, from whichever folder above it its
//! holder knew the hub to have. A rival is looked for from each of those.

use crate::apply::{Op, Step, Stop, invalid};
use crate::limits::{MAX_FOLDER_DEPTH, MAX_LISTED_IDS};
use crate::rows::RowsMut;
use crate::tree::Tree;
use crate::{
    Access, Change, FileId, Hold, LockMode, Name, NameClaim, Refusal, SaveKind, TablesMut, Verdict,
    keys,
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
        Ok(self.grant_lease(op, id, LockMode::Exclusive, None, Some(project)))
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

    fn is_claimed(&mut self, op: &Op, folder: FileId, below: &[Name]) -> bool {
        let above = self.lineage(folder);
        let mut folders = [&[FileId::ROOT], &above.ids[..]].concat();
        folders.extend(below.iter().scan(folder, |folder, name| {
            *folder = self.tables.child(*folder, name)?.entry.id;
            Some(*folder)
        }));
        let (names, mut path) = (Vec::from_iter(above.names.iter().chain(below)), FileId::ROOT);
        names.into_iter().enumerate().rev().any(|(depth, name)| {
            path = NameClaim::prefixed(path, name);
            let leases = folders.get(depth).map(|it| self.leases(NameClaim::id_of(*it, path)));
            leases.iter().flatten().any(|it| it.binds(op.caller, self.now()))
        })
    }
}

//! Keeps a batch in order: what follows a held operation and depends on it must wait too, or it
//! would be judged against a tree that its author never saw.

use std::collections::BTreeMap;

use rushes_ledger::tree::Tree;
use rushes_ledger::{Change, FileId, OpId, Operation, Place, ReservationId, Spot, Tables};

/// The names that a change fills, empties or looks at.
pub(super) fn places(change: &Change) -> impl Iterator<Item = &Place> {
    let (from, to) = match change {
        Change::Put(put) => (put.from.as_ref().map(|from| &from.at), Some(&put.at)),
        Change::Clear(seen) | Change::SetAttributes { of: seen, .. } => (Some(&seen.at), None),
        Change::Move { from, to, .. } => (Some(&from.at), Some(to)),
        Change::MoveFolder { from, to, .. } => (Some(from), Some(to)),
        Change::MakeFolder { place, .. } | Change::Succeed { at: place, .. } => (None, Some(place)),
        _ => (None, None),
    };
    from.into_iter().chain(to)
}

/// The folder, or the file of a command, that a change names by its id.
pub(super) fn subject(change: &Change) -> Option<FileId> {
    match *change {
        Change::MakeFolder { folder: id, .. }
        | Change::MoveFolder { folder: id, .. }
        | Change::DeleteFolder { folder: id, .. }
        | Change::SetFolderAttributes { folder: id, .. }
        | Change::Resolve { file: id, .. }
        | Change::Restore { file: id, .. }
        | Change::Reserve { scope: id, .. }
        | Change::Lock { file: id, .. }
        | Change::Unlock { file: id } => Some(id),
        _ => None,
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    File(FileId),
    Name(Spot),
    /// Something below this folder.
    Below(FileId),
    Reservation(ReservationId),
}

/// What the held operations of one batch touch.
#[derive(Default)]
pub(super) struct Waiting(BTreeMap<Claim, OpId>);

impl Waiting {
    pub fn add(&mut self, tables: &impl Tables, held: &Operation) {
        let mut claims = claims(tables, &held.change);
        for folder in folders(&claims) {
            claims.extend(tables.lineage(folder).ids.into_iter().chain([folder]).map(Claim::Below));
        }
        claims.extend(held.reservation.map(Claim::Reservation));
        self.0.extend(claims.into_iter().map(|claim| (claim, held.id)));
    }

    pub fn blocker(&self, tables: &impl Tables, operation: &Operation) -> Option<OpId> {
        if self.0.is_empty() {
            return None;
        }
        let mut needs = claims(tables, &operation.change);
        needs.extend(folders(&needs).into_iter().map(Claim::File));
        match operation.change {
            Change::DeleteFolder { folder, .. } | Change::MoveFolder { folder, .. } => {
                needs.push(Claim::Below(
                    tables.stored(folder).map_or(folder, |stored| stored.entry.id),
                ));
            }
            Change::Release { reservation } => needs.push(Claim::Reservation(reservation)),
            _ => {}
        }
        needs.iter().find_map(|need| self.0.get(need).copied())
    }
}

fn claims(tables: &impl Tables, change: &Change) -> Vec<Claim> {
    let current =
        subject(change).and_then(|id| tables.stored(id)).map(|stored| stored.entry.place());
    let names = places(change).chain(&current).map(|place| Claim::Name(place.spot()));
    names.chain(subject(change).map(Claim::File)).collect()
}

fn folders(claims: &[Claim]) -> Vec<FileId> {
    let folder = |claim: &Claim| match claim {
        Claim::Name(spot) => Some(spot.folder),
        _ => None,
    };
    claims.iter().filter_map(folder).collect()
}

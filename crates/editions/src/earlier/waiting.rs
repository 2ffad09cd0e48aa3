//! Keeps a batch in order: what follows a held operation and depends on it must wait too, or it
//! would be judged against a tree that its author never saw.

use std::collections::BTreeMap;

use super::operation::{Change, Operation};
use super::tables::{ReleasedTree, name_key};
use rushes_ledger::tree::Tree;
use rushes_ledger::{FileId, NameKey, OpId, Place, ReservationId, Tables};

/// The ids that a change is about, each with a place where its author sees it or puts it.
fn subjects(change: &Change) -> Vec<(FileId, Option<&Place>)> {
    match change {
        Change::Save(save) => vec![(save.file, Some(&save.place))],
        Change::MakeFolder { folder, place, .. } => vec![(*folder, Some(place))],
        Change::Rename { file, from, to } => vec![(*file, Some(from)), (*file, Some(to))],
        Change::SetAttributes { file, .. }
        | Change::Delete { file, .. }
        | Change::Succeed { file, .. }
        | Change::Resolve { file, .. }
        | Change::Restore { file, .. }
        | Change::Reserve { scope: file, .. }
        | Change::Lock { file, .. }
        | Change::Unlock { file } => vec![(*file, None)],
        Change::Release { .. } | Change::RenewLocks { .. } => Vec::new(),
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    File(FileId),
    Name(FileId, NameKey),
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
            Change::Delete { file, .. } | Change::Rename { file, .. } => {
                needs
                    .push(Claim::Below(tables.target(file).map_or(file, |stored| stored.entry.id)));
            }
            Change::Release { reservation } => needs.push(Claim::Reservation(reservation)),
            _ => {}
        }
        needs.iter().find_map(|need| self.0.get(need).copied())
    }
}

fn claims(tables: &impl Tables, change: &Change) -> Vec<Claim> {
    let mut claims = Vec::new();
    for (file, place) in subjects(change) {
        let current = tables.target(file).map(|stored| stored.entry.place());
        let names = place.into_iter().chain(&current);
        claims.extend(names.map(|place| Claim::Name(place.folder, name_key(&place.name))));
        claims.push(Claim::File(file));
    }
    claims
}

fn folders(claims: &[Claim]) -> Vec<FileId> {
    let folder = |claim: &Claim| match claim {
        Claim::Name(folder, _) => Some(*folder),
        _ => None,
    };
    claims.iter().filter_map(folder).collect()
}

//! When a folder had files that have since been forgotten. Restoring it to such a time is refused,
//! as it was while they had only expired.

use crate::limits::bound;
use crate::rows::{Rows, RowsMut};
use crate::{FileId, Tables, TablesMut, Time, keys};

/// Beyond this, neighbours are joined, which can only refuse more.
const MAX_STRETCHES: usize = 128;

/// From the first time until just before the second.
type Stretch = (Time, Time);

pub fn had_forgotten_files(tables: &impl Tables, folder: FileId, at: Time) -> bool {
    let all: Vec<Stretch> = tables.row(&keys::lifetimes(folder)).unwrap_or_default();
    all.iter().any(|&(from, to)| (from..to).contains(&at))
}

/// Whether any was there in the `span` before `time`, or later.
pub fn had_forgotten_files_since(
    tables: &impl Tables,
    folder: FileId,
    time: Time,
    span: std::time::Duration,
) -> bool {
    let all: Vec<Stretch> = tables.row(&keys::lifetimes(folder)).unwrap_or_default();
    all.last().is_some_and(|&(_, to)| time.since(to) <= span)
}

/// No gap is closed that has one of the `snapshots`.
pub(super) fn add(tables: &mut impl TablesMut, folder: FileId, new: Stretch, snapshots: &[Time]) {
    let mut all: Vec<Stretch> = tables.row(&keys::lifetimes(folder)).unwrap_or_default();
    if new.0 >= new.1 || all.iter().any(|it| it.0 <= new.0 && new.1 <= it.1) {
        return;
    }
    let touching = all.extract_if(.., |it| it.0 <= new.1 && new.0 <= it.1);
    let joined = touching.fold(new, |a, b| (a.0.min(b.0), a.1.max(b.1)));
    all.insert(all.partition_point(|it| *it < joined), joined);
    if all.len() > bound(MAX_STRETCHES) {
        let (gap, now) = (|at: usize| all[at - 1].1..all[at].0, crate::time(tables));
        let free = (1..all.len()).filter(|at| !snapshots.iter().any(|it| gap(*at).contains(it)));
        // The shortest for its age, so that the latest nights stay open.
        let age_over_length = |at: &usize| {
            now.since(gap(*at).end).as_millis() / gap(*at).end.since(gap(*at).start).as_millis()
        };
        if let Some(at) = free.max_by_key(age_over_length) {
            all[at - 1].1 = all.remove(at).1;
        }
    }
    tables.put_row(&keys::lifetimes(folder), &all);
}

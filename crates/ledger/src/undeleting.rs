//! Which deletions were parts of deleting one folder.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Deletion, FileId, Located, OpId, Refusal, Time};

const MAX_PAUSE: Duration = Duration::from_secs(60);

/// Whether one call may have made both, as Samba deletes a file and its fork. On a busy gateway, any number
/// of operations can come between them, and an outage can part their commits.
pub fn are_one_deletion(one: &Deletion, other: &Deletion) -> bool {
    const NEAR_IDS: u64 = 64;
    const NEAR_TIME: Duration = Duration::from_secs(5);
    let gap = one.committed.max(other.committed).since(one.committed.min(other.committed));
    one.op.incarnation == other.op.incarnation
        && (one.op.sequence.abs_diff(other.op.sequence) <= NEAR_IDS || gap <= NEAR_TIME)
}

/// Leaves out whatever went along with a folder that is among them.
pub fn keep_outermost_deletions(all: &mut Vec<Located>) {
    let folders = all.iter().filter(|it| it.entry.is_folder());
    let folders =
        BTreeMap::from_iter(folders.filter_map(|it| Some((it.entry.id, it.deleted.clone()?))));
    all.retain(|Located { entry, deleted, .. }| {
        folders.get(&entry.parent).zip(deleted.as_ref()).is_none_or(|(above, it)| !above.covers(it))
    });
}

/// Puts folders that have come back in part in the place of what they still lack.
/// `restorable` is from [`crate::Query::LastInTrash`], and `revived` from [`crate::Query::Revived`].
pub fn gather_remainders(all: &mut Vec<Located>, restorable: &[Located], revived: &[Located]) {
    let restorable = BTreeSet::from_iter(restorable.iter().map(|it| it.entry.id));
    let revived = BTreeMap::from_iter(revived.iter().map(|it| (it.entry.id, it)));
    let went_with = |it: &Located| {
        let folder = *revived.get(&it.entry.parent)?;
        let (above, own) = folder.deleted.as_ref().zip(it.deleted.as_ref())?;
        (above.since.is_some() && above.covers(own) && !above.is_before(own)).then_some(folder)
    };
    let mut folders = BTreeMap::new();
    all.retain(|it| {
        let first = went_with(it).filter(|_| restorable.contains(&it.entry.id));
        let outermost = std::iter::successors(first, |it| went_with(it)).last();
        folders.extend(outermost.map(|it| (it.entry.id, it)));
        outermost.is_none()
    });
    all.extend(folders.into_values().cloned());
}

/// It, and then those of `all`, which are below it, that went with it.
pub fn deleted_with(mut located: Located, mut all: Vec<Located>) -> Vec<Located> {
    let file = located.entry.id;
    date_old_deletions(&mut located, &mut all);
    let began = first_removals(&located, &all);
    // Parents first, so that each file is judged by a folder that is coming back.
    all.sort_by_key(|inside| inside.path.0.len());
    let mut folders = BTreeMap::from([(file, located.deleted.clone())]);
    all.retain(|Located { entry, deleted, .. }| {
        let above = folders.get(&entry.parent).and_then(Option::as_ref);
        let is_back = above.zip(deleted.as_ref()).is_some_and(|(above, it)| {
            let is_between = began.get(&entry.parent).is_some_and(|began| *began <= it.committed)
                && it.author.machine == above.author.machine
                && above.since.is_some_and(|since| since.incarnation != it.op.incarnation);
            above.covers(it) || is_between
        });
        if is_back && entry.is_folder() {
            folders.insert(entry.id, deleted.clone());
        }
        is_back
    });
    // Of several deleted at one path, the last.
    all.reverse();
    let mut paths = BTreeSet::new();
    all.retain(|inside| paths.insert(inside.path.clone()));
    // A folder that only a file has brought back leaves no record for `left_behind`.
    all.sort_by_key(|inside| inside.path.0.len());
    all.insert(0, located);
    all
}

/// When each deletion that spans a restart began. Only that tells what went under a process in between.
fn first_removals(top: &Located, below: &[Located]) -> BTreeMap<FileId, Time> {
    let all = || below.iter().chain([top]).filter_map(|it| Some((&it.entry, it.deleted.as_ref()?)));
    let spanning = all().filter(|it| it.1.spans_restart());
    let spanning = BTreeMap::from_iter(spanning.map(|(entry, it)| (entry.id, it)));
    let mut began = BTreeMap::new();
    for (entry, own) in all() {
        if spanning.get(&entry.parent).is_some_and(|it| it.covers(own)) {
            let time: &mut Time = began.entry(entry.parent).or_insert(own.committed);
            *time = own.committed.min(*time);
        }
    }
    began
}

/// A part of a render must not come back as if it were whole. See [`crate::Query::Incomplete`].
pub fn require_whole(coming_back: &[Located], incomplete: &[Located]) -> Result<(), Refusal> {
    let ids = BTreeSet::from_iter(incomplete.iter().map(|it| it.entry.id));
    match coming_back.iter().find(|it| ids.contains(&it.entry.id)) {
        Some(Located { path, .. }) => Err(Refusal::Invalid(format!(
            "files that were deleted with {path} have expired; restore what `rushes trash` still lists by its own name"
        ))),
        None => Ok(()),
    }
}

/// The first releases did not record where a folder's deletion began.
fn date_old_deletions(folder: &mut Located, below: &mut [Located]) {
    let Some(last) = folder.deleted.as_ref().filter(|it| it.since.is_none()) else { return };
    let all = below.iter().filter_map(|it| it.deleted.as_ref()).map(|it| (it.op, it.committed));
    let first = start_of_run((last.op, last.committed), all.collect());
    for deletion in below.iter_mut().chain([folder]).filter_map(|it| it.deleted.as_mut()) {
        deletion.since.get_or_insert(first);
    }
}

/// The first of one workstation's deletions that led up to `last` with no pause. An outage can
/// part two of them, but then its workstation did nothing in between.
fn start_of_run(last: (OpId, Time), mut all: Vec<(OpId, Time)>) -> OpId {
    all.retain(|(op, _)| op.incarnation == last.0.incarnation && op.sequence < last.0.sequence);
    all.sort_by_key(|(op, _)| Reverse(op.sequence));
    let mut first = last;
    for (op, time) in all {
        if first.1.since(time) > MAX_PAUSE && first.0.sequence - op.sequence > 1 {
            break;
        }
        first = (op, time);
    }
    first.0
}

#[cfg(test)]
mod tests {
    use crate::{Author, Content, Deletion, DrivePath, Entry, FileId, Name, Purpose};
    use rushes_format::MachineId;

    use super::*;

    /// As an early release left it. The folder is number 1, and the rest are in it.
    fn trashed(number: u8, op: (u64, u64), minute: u64) -> Located {
        let name = Name::new(number.to_string()).unwrap();
        let author =
            Author { user: "ann".into(), workstation: "desk".into(), machine: MachineId(op.0) };
        let committed = Time(minute * 60_000);
        let entry = Entry {
            id: FileId([number; 16]),
            parent: FileId([1; 16]),
            name: name.clone(),
            content: if number == 1 { Content::Folder } else { Content::Empty },
            attributes: Default::default(),
            version: 1,
            made_by: OpId::NONE,
            author: author.clone(),
            committed: Time::ZERO,
            sides: Vec::new(),
            purpose: Purpose::Edit,
            saved: Time::ZERO,
            changed: None,
            recording: None,
        };
        let deleted = Some(Deletion { op: op.into(), version: 2, author, committed, since: None });
        Located { entry, path: DrivePath(vec![name]), deleted }
    }

    #[test]
    fn t51_a_folder_that_an_early_release_deleted_leaves_earlier_deletions_in_the_trash() {
        let below = vec![
            trashed(2, (7, 10), 0),
            trashed(3, (8, 99), 1000),
            // The link failed after this one.
            trashed(4, (7, 90), 500),
            trashed(5, (7, 91), 1000),
        ];
        let back = deleted_with(trashed(1, (7, 100), 1000), below);
        let back = BTreeSet::from_iter(back.iter().map(|it| it.entry.id.0[0]));
        assert_eq!(back, [1, 4, 5].into());
    }
}

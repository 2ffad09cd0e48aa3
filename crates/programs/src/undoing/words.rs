//! A save that has none of a colleague's lines may have edited them, and then their words tell.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use crate::Suspicion;

/// Each line is held against every other.
const MAX_LINES: usize = 64;
/// Two people who add a line each can have this many new words in common, such as a tag's, but then
/// seldom differ in only one.
const SHARED_WORDS: usize = 5;

type Counts<'a> = HashMap<&'a [u8], [usize; 3]>;

/// A number, a time and a path are one word each.
fn words(line: &[u8]) -> Vec<&[u8]> {
    let is_gap = |it: &u8| it.is_ascii() && !it.is_ascii_alphanumeric() && !b"._-/:".contains(it);
    line.split(is_gap).filter(|it| !it.is_empty()).collect()
}

/// The lines that only the earlier version, only the colleague's or only the save has, in order.
fn only_in<'a>(counts: &Counts<'a>, file: usize) -> Vec<Vec<&'a [u8]>> {
    let is_only = |it: &[usize; 3]| it[file] == it.iter().sum::<usize>();
    let mut lines = Vec::from_iter(counts.iter().filter(|it| is_only(it.1)).map(|it| *it.0));
    lines.sort_unstable();
    lines.into_iter().map(words).collect()
}

/// The words of `line` that lie between what it begins and ends with like `other`.
fn changed(line: &[&[u8]], other: &[&[u8]]) -> Range<usize> {
    let start = line.iter().zip(other).take_while(|(a, b)| a == b).count();
    let ends = line[start..].iter().rev().zip(other[start..].iter().rev());
    start..line.len() - ends.take_while(|(a, b)| a == b).count()
}

/// Whether the save's change leaves `theirs` alone. It may not, if it touches a point of insertion.
fn are_apart(theirs: Range<usize>, own: Range<usize>) -> bool {
    let gap = usize::from(theirs.is_empty());
    theirs.end + gap <= own.start || own.end + gap <= theirs.start
}

/// For a save that has rewritten the lines which they replaced.
pub(super) fn of_rewritten_lines(counts: &Counts) -> Suspicion {
    let all @ [old, theirs, new] = &[0, 1, 2].map(|it| only_in(counts, it));
    if all.iter().any(|it| it.len() > MAX_LINES) {
        return Suspicion::Unknown;
    }
    let (mut is_kept, mut is_put_back) = (false, false);
    for old in old {
        let theirs = theirs.iter().min_by_key(|it| changed(old, it).len());
        let Some(theirs) = theirs else { break };
        let distance = |it: &&Vec<_>| changed(old, it).len().min(changed(theirs, it).len());
        let Some(new) = new.iter().min_by_key(distance) else { break };
        let added = changed(theirs, old);
        is_put_back |= are_apart(changed(old, theirs), changed(old, new));
        is_kept |= !added.is_empty() && are_apart(added, changed(theirs, new));
    }
    match (is_kept, is_put_back) {
        (true, false) => Suspicion::None,
        (false, true) => Suspicion::Likely,
        _ => Suspicion::Unknown,
    }
}

/// For a save that has lines of its own just where theirs were added.
pub(super) fn of_displaced_lines(counts: &Counts) -> Suspicion {
    let [theirs, new] = [1, 2].map(|it| HashSet::<&[u8]>::from_iter(only_in(counts, it).concat()));
    let mut coined = theirs.clone();
    let old = counts.iter().filter(|it| it.1[0] > 0).flat_map(|it| words(it.0));
    old.for_each(|word| _ = coined.remove(word));
    let (kept, lost) = (theirs.intersection(&new).count(), theirs.difference(&new).count());
    let shared = coined.intersection(&new).count();
    if (shared > 0 && lost == 0) || (shared >= SHARED_WORDS && lost == 1) {
        Suspicion::Weak
    } else if lost > kept.max(1) {
        Suspicion::VeryLikely
    } else {
        Suspicion::Likely
    }
}

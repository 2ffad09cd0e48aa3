//! Whether a save leaves out all that a colleague changed. Then its program has thrown their version
//! away, whatever it has read.

use std::collections::HashMap;
use std::hash::Hash;
use std::ops::Range;

/// How much of each file is read into memory.
const MAX_COMPARED_BYTES: u64 = 8 << 20;

/// A file's length, and the ids and places of its blocks in order. They need not cover it.
pub type Layout<Id> = (u64, Vec<(Id, Range<u64>)>);

/// What the ids of three files' blocks show.
#[derive(Debug, PartialEq, Eq)]
pub enum Comparison {
    Undoes(bool),
    /// Ask [`undoes`] about these parts of each. All three have the rest alike.
    Differ {
        parts: [Vec<Range<u64>>; 3],
        common_bytes: u64,
    },
}

/// The files are those of [`undoes`].
pub fn compare_blocks<Id: Hash + Eq>(files: &[Layout<Id>; 3]) -> Comparison {
    let mut counts = HashMap::<&Id, ([u64; 3], u64)>::new();
    for (at, (_, blocks)) in files.iter().enumerate() {
        for (id, range) in blocks {
            counts.entry(id).or_insert(([0; 3], range.end - range.start)).0[at] += 1;
        }
    }
    let bytes = |of: fn([u64; 3]) -> u64| counts.values().map(|it| of(it.0) * it.1).sum::<u64>();
    let is_common =
        |id: &Id| matches!(counts[id].0, [old, theirs, new] if old == theirs && old == new);
    let parts = files.each_ref().map(|(len, blocks)| {
        let common = blocks.iter().filter(|it| is_common(&it.0)).map(|it| it.1.clone());
        let (mut parts, mut start) = (Vec::new(), 0);
        for block in common.chain(std::iter::once(*len..*len)) {
            parts.extend(Some(start..block.start).filter(|it| !it.is_empty()));
            start = block.end;
        }
        parts
    });
    let sizes = parts.each_ref().map(|it| it.iter().map(|it| it.end - it.start).sum::<u64>());
    if sizes.iter().all(|it| *it <= MAX_COMPARED_BYTES) {
        return Comparison::Differ { parts, common_bytes: files[0].0 - sizes[0] };
    }
    let has_theirs = bytes(|[old, theirs, new]| theirs.min(new).saturating_sub(old)) > 0;
    let has_dropped = bytes(|[old, theirs, new]| old.min(new).saturating_sub(theirs)) > 0;
    let is_built_on_earlier = 2 * bytes(|[old, _, new]| old.min(new)) >= files[0].0;
    Comparison::Undoes(!has_theirs && (has_dropped || is_built_on_earlier))
}

/// `theirs` took the place of `earlier`, and `new` takes the place of `theirs`. Each also has
/// `common_bytes` that are left out here.
///
/// It goes by how often each line occurs. So it says no to a file that is compressed as a whole.
pub fn undoes([earlier, theirs, new]: [&[u8]; 3], common_bytes: u64) -> bool {
    let mut counts = HashMap::<&[u8], [usize; 3]>::new();
    for (at, bytes) in [earlier, theirs, new].into_iter().enumerate() {
        let lines = bytes.split(|it| b"\n\0".contains(it)).filter(|it| !it.is_empty());
        lines.for_each(|line| counts.entry(line).or_default()[at] += 1);
    }
    let sum = |of: fn([usize; 3]) -> usize| counts.values().copied().map(of).sum::<usize>();
    // Both may add a line that is common already, such as a closing bracket.
    let is_telling = |[old, theirs, _]: &&[usize; 3]| (*old == 0) != (*theirs == 0);
    let has_telling = counts.values().any(|it| is_telling(&it));
    let changes = counts.values().filter(|it| it[0] != it[1] && (is_telling(it) || !has_telling));
    let mut kept = changes.map(|[old, theirs, new]| new.cmp(old) == theirs.cmp(old)).peekable();
    let is_built_on_earlier = common_bytes > earlier.len() as u64
        || 2 * sum(|[old, _, new]| old.min(new)) >= sum(|[old, ..]| old).max(1);
    is_built_on_earlier && kept.peek().is_some() && !kept.any(|it| it)
}

#[cfg(test)]
mod tests {
    #[test]
    fn u5_only_a_save_of_the_earlier_version_with_none_of_their_changes_undoes_them() {
        for (theirs, new, expected) in [
            ("a b c bob", "a b c ann", true),
            ("a b c bob c", "a b c ann c", true),
            ("a bob c", "a b c ann", true),
            ("a c", "ann a b c", true),
            ("a b c bob", "a b c bob ann", false),
            ("a bob c", "a ann c", false),
            ("bob a b c too", "a b c too", false),
            ("a b c bob", "all new", false),
            ("a b c", "a b c ann", false),
        ] {
            let [earlier, theirs, new] = ["a b c", theirs, new].map(|it| it.replace(' ', "\n"));
            let undoes = super::undoes([&earlier, &theirs, &new].map(|it| it.as_bytes()), 0);
            assert_eq!(undoes, expected, "{theirs:?} {new:?}");
        }
    }

    #[test]
    fn u5_blocks_that_all_have_are_not_read_and_the_ids_of_the_rest_decide_if_those_are_many() {
        use super::{Comparison, compare_blocks};
        let compare = |files: [&str; 3], block: u64| {
            compare_blocks(&files.map(|file| {
                let places = (0..).map(|at| at * block..(at + 1) * block);
                (file.len() as u64 * block, Vec::from_iter(file.chars().zip(places)))
            }))
        };
        let parts = [vec![1..2, 3..4], vec![1..2, 3..4], vec![1..2, 3..5]];
        let expected = Comparison::Differ { parts, common_bytes: 2 };
        assert_eq!(compare(["abcd", "aBcd", "abcXY"], 1), expected);
        for (theirs, new, expected) in [
            ("aBcd", "abcX", true),
            ("abcdB", "abcX", true),
            ("BBBd", "aXXX", true),
            ("aBcd", "aBcX", false),
            ("aBcd", "WXYZ", false),
        ] {
            assert_eq!(
                compare(["abcd", theirs, new], 1 << 30),
                Comparison::Undoes(expected),
                "{new}"
            );
        }
    }
}

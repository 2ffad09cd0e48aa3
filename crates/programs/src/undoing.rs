//! Whether a save leaves out all that a colleague changed. Then its program has thrown their version
//! away, whatever it has read.

use std::collections::HashMap;

/// `theirs` took the place of `earlier`, and `new` takes the place of `theirs`.
///
/// It goes by how often each line occurs. So it says no to a file that is compressed as a whole.
pub fn undoes(earlier: &[u8], theirs: &[u8], new: &[u8]) -> bool {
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
    let is_built_on_earlier = 2 * sum(|[old, _, new]| old.min(new)) >= sum(|[old, ..]| old).max(1);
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
            let undoes = super::undoes(earlier.as_bytes(), theirs.as_bytes(), new.as_bytes());
            assert_eq!(undoes, expected, "{theirs:?} {new:?}");
        }
    }
}

//! Whether a save leaves out all that a colleague changed. Then its program has thrown their version
//! away, whatever it has read.

mod stamps;
mod words;

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::ops::Range;

use crate::Suspicion;

/// How much of each file is read into memory.
const MAX_COMPARED_BYTES: u64 = 8 << 20;
/// Of all three files together.
const MAX_DIFFERENT_LINES: usize = 1 << 21;
/// A file with a longer line, such as XML without breaks, is compared in smaller pieces.
const MAX_LINE_BYTES: usize = 1024;
/// Short pieces of binary data are alike by chance, so one in this many proves nothing.
const NOISE: usize = 32;
/// Text of this length does not turn up in binary data by chance.
const TELLING_BYTES: usize = 4;
/// An honest save puts back the few lines that say who made it, and where.
const PERSONAL_LINES: usize = 3;

/// A file's length, and the ids and places of its blocks in order. They need not cover it.
pub type Layout<Id> = (u64, Vec<(Id, Range<u64>)>);

/// What the ids of three files' blocks show.
#[derive(Debug, PartialEq, Eq)]
pub enum Comparison {
    Shows(Suspicion),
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
    let puts_back = bytes(|[old, theirs, new]| if theirs == 0 { old.min(new) } else { 0 }) > 0;
    let is_built_on_earlier = 2 * bytes(|[old, _, new]| old.min(new)) >= files[0].0;
    Comparison::Shows(match () {
        () if has_theirs && puts_back => Suspicion::Unknown,
        () if has_theirs => Suspicion::None,
        () if puts_back => Suspicion::Strong,
        () if is_built_on_earlier => Suspicion::Weak,
        () => Suspicion::Unknown,
    })
}

/// `theirs` took the place of `earlier`, and `new` takes the place of `theirs`. Each also has
/// `common_bytes` that are left out here. If `earlier` `is_own`, it may name the saver or their machine.
pub fn undoes(files: [&[u8]; 3], common_bytes: u64, is_own: bool) -> Suspicion {
    let [earlier, theirs, new] = files;
    if new == theirs {
        return Suspicion::None;
    } else if new == earlier {
        return Suspicion::Return;
    }
    let is_binary = files.iter().any(|it| it.iter().any(|byte| *byte < b'\t'));
    let is_long = files.iter().any(|it| pieces(it, b"\n\0").any(|it| it.len() > MAX_LINE_BYTES));
    let ends: &[u8] = if is_long { b"\n\0,;>}" } else { b"\n\0" };
    let lines = files.map(|it| pieces(it, ends));
    let Some(counts) = count(lines.clone()) else { return Suspicion::Unknown };
    let kind = Kind { is_binary, is_own, is_mostly_common: common_bytes > earlier.len() as u64 };
    let found = grade(lines.clone(), &counts, kind);
    if found >= Suspicion::Likely || Fates::of(counts.values()).kept > stamps::MAX_STAMPS {
        return found;
    }
    let stamps = &stamps::stamps(&counts);
    let rest = lines.map(|it| it.filter(|it| !stamps.contains(it)));
    match (!stamps.is_empty()).then(|| count(rest.clone())).flatten() {
        Some(counts) if grade(rest, &counts, kind) >= Suspicion::Likely => Suspicion::Likely,
        _ => found,
    }
}

#[derive(Clone, Copy)]
struct Kind {
    is_binary: bool,
    is_own: bool,
    is_mostly_common: bool,
}

fn grade<'a>(
    lines: [impl Iterator<Item = &'a [u8]> + Clone; 3],
    counts: &HashMap<&'a [u8], [usize; 3]>,
    Kind { is_binary, is_own, is_mostly_common }: Kind,
) -> Suspicion {
    let sum = |of: fn([usize; 3]) -> usize| counts.values().copied().map(of).sum::<usize>();
    let is_built_on_earlier =
        is_mostly_common || 2 * sum(|[old, _, new]| old.min(new)) >= sum(|[old, ..]| old).max(1);
    let mut fates = Fates::of(counts.values());
    if fates.are_none() {
        // They have only moved lines, which changes their neighbours.
        let pairs = count(lines.clone().map(|it| it.clone().zip(it.skip(1))));
        let Some(pairs) = pairs else { return Suspicion::Unknown };
        fates = Fates::of(pairs.values());
    }
    let places = || [1, 2].map(|it| places_of_new_lines(lines[it].clone(), counts));
    let in_place = (!is_binary).then(|| Fates::in_place(lines.clone(), counts)).flatten();
    let in_place = in_place.unwrap_or_default();
    let Fates { kept, dropped, put_back, rewritten, own_changed, .. } = fates;
    let kept_texts = || {
        let kept = counts.iter().filter(|(_, [old, theirs, new])| old < theirs && theirs <= new);
        let is_text =
            |it: &[u8]| it.len() >= TELLING_BYTES && it.iter().all(|it| (b' '..=b'~').contains(it));
        kept.filter(|(it, _)| is_text(it) && !stamps::has_date(it)).count()
    };
    if !in_place.are_none() && in_place.dropped + in_place.put_back == 0 {
        Suspicion::None
    } else if is_built_on_earlier && (kept > 0 || fates.are_none()) && in_place.are_reverted() {
        // It has made their change too, but in another place.
        Suspicion::Likely
    } else if fates.are_none() {
        Suspicion::None
    } else if kept > 0 && !is_binary {
        // However many lines name its machine, an honest save puts them all back.
        let is_outweighed = put_back >= if is_own { kept * NOISE } else { kept };
        match () {
            () if is_outweighed && is_built_on_earlier => Suspicion::Likely,
            // Both may have made the change that it has.
            () if put_back > 0 || dropped > rewritten => Suspicion::Unknown,
            () => Suspicion::None,
        }
    } else if kept * NOISE > put_back {
        if kept >= dropped && kept > put_back * NOISE {
            Suspicion::None
        } else {
            Suspicion::Unknown
        }
    } else if is_binary && is_own && put_back > 0 && kept_texts() * NOISE > put_back {
        // An archive names whoever packed it in each of its headers.
        Suspicion::Unknown
    } else if put_back == 0 && rewritten > 0 && dropped > 0 && !is_binary {
        let [theirs, own] = places();
        let lacks_addition = dropped > rewritten && !theirs.is_subset(&own);
        match words::of_rewritten_lines(counts) {
            Suspicion::Unknown
                if lacks_addition
                    && is_built_on_earlier
                    && (own_changed > 0 || !own.is_subset(&theirs)) =>
            {
                Suspicion::Likely
            }
            found => found,
        }
    } else if !is_built_on_earlier {
        Suspicion::Unknown
    } else if put_back > 0 {
        fates.weigh_what_is_put_back()
    } else if rewritten > 0 {
        // What they only removed has stayed away.
        if dropped == 0 { Suspicion::None } else { Suspicion::Unknown }
    } else {
        match places() {
            [theirs, own] if theirs.is_disjoint(&own) => Suspicion::Strong,
            _ if is_binary => Suspicion::Likely,
            _ => words::of_displaced_lines(counts),
        }
    }
}

fn pieces<'a>(bytes: &'a [u8], ends: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + Clone {
    let mut is_end = [false; 256];
    ends.iter().for_each(|it| is_end[usize::from(*it)] = true);
    bytes.split(move |it| is_end[usize::from(*it)]).filter(|it| !it.is_empty())
}

/// How often each occurs in each file. `None` if there are too many.
fn count<T: Hash + Eq>(files: [impl Iterator<Item = T>; 3]) -> Option<HashMap<T, [usize; 3]>> {
    let mut counts = HashMap::<T, [usize; 3]>::new();
    for (at, lines) in files.into_iter().enumerate() {
        for line in lines {
            counts.entry(line).or_default()[at] += 1;
            (counts.len() <= MAX_DIFFERENT_LINES).then_some(())?;
        }
    }
    Some(counts)
}

/// The lines of the earlier file after which others have been put in.
fn places_of_new_lines<'a>(
    lines: impl Iterator<Item = &'a [u8]>,
    counts: &HashMap<&[u8], [usize; 3]>,
) -> HashSet<&'a [u8]> {
    let (mut places, mut last) = (HashSet::new(), &[][..]);
    for line in lines {
        match counts[line] {
            [0, ..] => _ = places.insert(last),
            _ => last = line,
        }
    }
    places
}

/// What a save does with the lines that a colleague changed.
#[derive(Clone, Copy, Default)]
struct Fates {
    /// Of those that they added.
    kept: usize,
    dropped: usize,
    /// Of those that they took out.
    put_back: usize,
    rewritten: usize,
    /// Those that occur elsewhere too, such as a closing bracket, which both may add by chance.
    common: usize,
    common_kept: usize,
    common_rewritten: usize,
    /// What the save itself adds, and how many lines it changes that they had left alone.
    own_added: usize,
    own_changed: usize,
}

impl Fates {
    fn of<'a>(counts: impl Iterator<Item = &'a [usize; 3]> + Clone) -> Self {
        let is_telling = |[old, theirs, _]: [usize; 3]| (old == 0) != (theirs == 0);
        let has_telling = counts.clone().any(|it| is_telling(*it));
        let mut fates = Self::default();
        for &line @ [old, theirs, new] in counts {
            let fate = match () {
                () if old == theirs && old == new => continue,
                () if old == theirs && old == 0 => &mut fates.own_added,
                () if old == theirs => &mut fates.own_changed,
                () if has_telling && !is_telling(line) => {
                    fates.common_kept += usize::from(new == theirs);
                    fates.common_rewritten += usize::from(theirs < old && new < old);
                    &mut fates.common
                }
                () if theirs > old && new > old => &mut fates.kept,
                () if theirs > old => &mut fates.dropped,
                () if new >= old => &mut fates.put_back,
                () => &mut fates.rewritten,
            };
            *fate += 1;
        }
        fates
    }

    /// Tells like lines apart by the last one before them that each file has just once.
    fn in_place<'a>(
        files: [impl Iterator<Item = &'a [u8]>; 3],
        counts: &HashMap<&[u8], [usize; 3]>,
    ) -> Option<Self> {
        let placed = files.map(|lines| {
            let mut landmark = &[][..];
            lines.filter_map(move |line| {
                let is_landmark = counts[line] == [1; 3];
                landmark = if is_landmark { line } else { landmark };
                (!is_landmark).then_some((landmark, line))
            })
        });
        let mut fates = Self::default();
        for [old, theirs, new] in count(placed)?.into_values() {
            *match () {
                () if old == theirs => continue,
                () if theirs > old && new > old => &mut fates.kept,
                () if theirs > old => &mut fates.dropped,
                () if new >= old => &mut fates.put_back,
                () => &mut fates.rewritten,
            } += 1;
        }
        Some(fates)
    }

    fn are_reverted(self) -> bool {
        self.dropped > 0 && self.put_back > 0 && self.kept + self.rewritten == 0
    }

    fn are_none(self) -> bool {
        self.kept + self.dropped + self.put_back + self.rewritten == 0
    }

    /// For a save that has none of the lines that they added.
    fn weigh_what_is_put_back(self) -> Suspicion {
        let may_be_personal = self.put_back <= PERSONAL_LINES;
        let rewritten = self.rewritten + if may_be_personal { self.common_rewritten } else { 0 };
        let has_edit_elsewhere = self.own_changed > 0 || self.own_added > rewritten;
        if may_be_personal && self.common > 0 && self.common_kept == self.common {
            Suspicion::Weak
        } else if rewritten * NOISE <= self.put_back {
            Suspicion::Strong
        } else if rewritten <= self.put_back && has_edit_elsewhere {
            // Every save rewrites a line such as the time at which it was made.
            Suspicion::Likely
        } else if self.rewritten == 0 {
            Suspicion::Weak
        } else {
            Suspicion::Unknown
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Comparison, Suspicion, compare_blocks, undoes};

    fn compare(files: [&str; 3], separator: &str) -> Suspicion {
        let files = files.map(|it| it.replace(' ', separator));
        undoes(files.each_ref().map(|it| it.as_bytes()), 0, true)
    }

    /// Lines end at a bar.
    fn compare_lines(files: [&str; 3], is_own: bool) -> Suspicion {
        let files = files.map(|it| it.replace('|', "\n"));
        undoes(files.each_ref().map(|it| it.as_bytes()), 0, is_own)
    }

    #[test]
    fn u5_only_a_save_of_the_earlier_version_with_none_of_their_changes_undoes_them() {
        for (theirs, new, expected) in [
            ("a b c bob", "ann a b c", Suspicion::Strong),
            ("a b c bob", "a b c ann", Suspicion::Likely),
            ("a b c bob c", "a b c ann c", Suspicion::Likely),
            ("a bob c", "a b c ann", Suspicion::Strong),
            ("a c", "ann a b c", Suspicion::Strong),
            ("c a b", "a b c ann", Suspicion::Strong),
            ("a bob c", "a b c", Suspicion::Return),
            ("a b c bob", "a b c bob ann", Suspicion::None),
            ("a bob c", "a ann c", Suspicion::Unknown),
            ("a c", "a c ann", Suspicion::None),
            ("c a b", "c a b ann", Suspicion::None),
            ("bob a b c too", "a b c too", Suspicion::Unknown),
            ("a b c bob", "all new", Suspicion::Unknown),
            ("a b c", "a b c ann", Suspicion::None),
        ] {
            assert_eq!(compare(["a b c", theirs, new], "\n"), expected, "{theirs:?} {new:?}");
        }
    }

    #[test]
    fn k1_a_line_that_every_save_changes_hides_no_outdated_one_and_makes_none_of_an_honest_one() {
        for (files, expected) in [
            (["9:00 a b c", "9:10 a bob c", "9:20 a b c ann"], Suspicion::Likely),
            (["9:00 a b c", "9:10 a bob c", "9:20 a bob c ann"], Suspicion::None),
            (["by=ann a b c", "by=bob a x c", "by=ann a y c"], Suspicion::Unknown),
            (["by=ann a b c", "by=bob a x c", "by=ann a x c y"], Suspicion::Unknown),
            (["by=ann on off off", "by=bob on on off", "by=ann on on off y"], Suspicion::Weak),
        ] {
            assert_eq!(compare(files, "\n"), expected, "{files:?}");
        }
    }

    #[test]
    fn z70_z73_like_lines_are_told_apart_by_their_places() {
        for (files, expected) in [
            (["a off b on", "a on b on", "a on b off"], Suspicion::None),
            (["a off b off", "a on b off", "a off b on"], Suspicion::Likely),
            (["a off b off c on", "a on b off c on", "a off b on c on"], Suspicion::Likely),
            (["a off b off", "a on b off", "b off a on"], Suspicion::None),
            (["a c d", "a c d b", "a b c d"], Suspicion::None),
        ] {
            assert_eq!(compare(files, "\n"), expected, "{files:?}");
        }
    }

    #[test]
    fn z72_a_line_that_is_kept_counts_beside_any_number_that_name_a_machine() {
        let script = |desk: &str, knobs: &str| {
            String::from_iter((0..40).map(|it| format!("read{it} {desk}/{it} "))) + knobs
        };
        let files = [script("ann", "a b"), script("bob", "x b"), script("ann", "x y")];
        assert_eq!(compare(files.each_ref().map(String::as_str), "\n"), Suspicion::Likely);
    }

    #[test]
    fn z73_a_date_or_a_count_that_both_have_set_hides_no_outdated_save() {
        for [old, theirs, new] in [
            ["9th", "10th", "10th"],
            ["on 2027-01-07", "on 2027-01-10", "on 2027-01-10"],
            ["on Thu Jan 7 2027", "on Sun Jan 10 2027", "on Sun Jan 10 2027"],
            ["at 9:00", "at 9:10", "at 9:20"],
        ] {
            for (bobs, anns, is_outdated) in [
                ("bob|b|c|d", "a|b|c|ann", true),
                ("a|bob|b|c|d", "a|b|c|ann", true),
                ("a|b|c|d|bob", "a|b|c|d|ann", true),
                ("bob|b|c|d", "bob|b|c|ann", false),
                ("bob|b|c|d", "ann|b|c|d", false),
                ("a|b|c|d", "a|b|c|ann", false),
            ] {
                let files = [[old, "a|b|c|d"], [theirs, bobs], [new, anns]].map(|it| it.join("|"));
                let shown = compare_lines(files.each_ref().map(String::as_str), true);
                assert_eq!(shown >= Suspicion::Likely, is_outdated, "{files:?} {shown:?}");
            }
        }
    }

    #[test]
    fn z73_any_other_shared_change_is_told_and_only_ones_own_lines_may_be_put_back() {
        let files = ["wip|a|b|c|d", "done|bob|b|c|d", "done|a|b|c|ann"];
        assert_eq!(compare_lines(files, true), Suspicion::Unknown);
        assert_eq!(compare_lines(files, false), Suspicion::Likely);
    }

    #[test]
    fn k1_the_words_of_a_line_that_both_have_changed_decide() {
        for (files, expected) in [
            (["sh1,wip,ann", "sh1,done,ann", "sh1,wip,cat"], Suspicion::Likely),
            (["sh1,wip,ann", "sh1,done,ann", "sh1,done,cat"], Suspicion::None),
            (["sh1,wip,ann", "sh1,done,ann", "sh1,omit,ann"], Suspicion::Unknown),
            (["gain 0.5", "gain 1.5", "gain 0.7"], Suspicion::Unknown),
            (["cut it", "cut it now", "cut it later"], Suspicion::Unknown),
            (["v1", "work", "v1!"], Suspicion::Likely),
            (["1", "2", "3"], Suspicion::Unknown),
        ] {
            assert_eq!(compare_lines(files, true), expected, "{files:?}");
        }
    }

    #[test]
    #[should_panic(expected = "it is only told of")]
    fn known_bug_k1_an_outdated_change_of_the_very_word_that_they_changed_conflicts() {
        let shown = compare_lines(["a|wip|b", "a|done|b", "a|omit|b"], true);
        assert!(shown >= Suspicion::Likely, "it is only told of");
    }

    #[test]
    fn k1_a_line_in_the_place_of_one_that_they_added_may_be_an_edit_of_it() {
        let long = "redo the grade on this before friday";
        for (bobs, anns, expected) in [
            ("redo shot 7", "redo shot 7 (done)", Suspicion::Weak),
            (long, &long.replace("friday", "monday"), Suspicion::Weak),
            ("sh7,comp,wip,high,4k,aces,bob", "sh9,comp,wip,high,4k,aces,ann", Suspicion::Likely),
            ("edited by bob", "edited by ann", Suspicion::Likely),
            ("bob: redo shot 7", "ann: cut shot 9", Suspicion::VeryLikely),
        ] {
            let files = ["", bobs, anns].map(|it| format!("shot 1|shot 2|{it}"));
            assert_eq!(
                compare_lines(files.each_ref().map(String::as_str), true),
                expected,
                "{anns}"
            );
        }
    }

    #[test]
    fn z124_an_archives_headers_prove_nothing_beside_a_line_that_is_kept() {
        let pack = |user: &str, shots: &str| {
            String::from_iter((0..20).map(|it| format!("f{it}\0{user}{it}\0"))) + shots
        };
        let (old, theirs) =
            (pack("ann", "a|omit shot|b|c"), pack("bob", "a|omit shot|omit shot|c"));
        for (shots, expected) in [
            ("a|omit shot|omit shot|omit shot", Suspicion::Unknown),
            ("a|omit shot|b|other", Suspicion::Strong),
        ] {
            assert_eq!(compare_lines([&old, &theirs, &pack("ann", shots)], true), expected);
        }
    }

    #[test]
    fn z165_a_shared_date_hides_nothing_in_binary_data_either() {
        let project = |day: u8, changed: std::ops::Range<usize>| {
            let gains = (0..200).map(|it| format!("gain{it}={}\0", changed.contains(&it)));
            format!("saved 2027-01-{day}\0{}", String::from_iter(gains))
        };
        for bobs in [1, 50] {
            let files = [project(7, 0..0), project(10, 0..bobs), project(10, 150..151)];
            let shown = compare_lines(files.each_ref().map(String::as_str), true);
            assert!(shown >= Suspicion::Likely, "{bobs} {shown:?}");
        }
    }

    #[test]
    fn k1_a_file_of_one_long_line_is_compared_in_pieces() {
        let old = String::from_iter((0..500).map(|it| format!("n{it} ")));
        let theirs = old.replace("n70 ", "bob ");
        for (from, expected) in [(&old, Suspicion::Strong), (&theirs, Suspicion::None)] {
            assert_eq!(compare([&old, &theirs, &from.replace("n90 ", "ann ")], ","), expected);
        }
    }

    #[test]
    fn u5_bytes_that_have_nothing_in_common_prove_nothing() {
        let noise = |seed: u8| {
            let mut bytes = vec![0; 1 << 20];
            blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
            bytes
        };
        let painted = |on: &[u8], at: usize, seed| {
            [&on[..at], &noise(seed)[..100_000], &on[at + 100_000..]].concat()
        };
        let (old, theirs) = (noise(0), painted(&noise(0), 0, 1));
        for (files, expected) in [
            ([&old, &noise(1), &noise(2)], Suspicion::Unknown),
            ([&old, &theirs, &painted(&old, 500_000, 2)], Suspicion::Strong),
            ([&old, &theirs, &painted(&theirs, 500_000, 2)], Suspicion::None),
            ([&old, &theirs, &painted(&theirs, 0, 2)], Suspicion::Unknown),
        ] {
            assert_eq!(undoes(files.map(|it| &it[..]), 0, true), expected);
        }
    }

    #[test]
    fn u5_blocks_that_all_have_are_not_read_and_the_ids_of_the_rest_decide_if_those_are_many() {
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
            ("aBcd", "abcX", Suspicion::Strong),
            ("abcdB", "abcX", Suspicion::Weak),
            ("BBBd", "aXXX", Suspicion::Strong),
            ("aBcd", "aXcd", Suspicion::Weak),
            ("aBcd", "aBcX", Suspicion::None),
            ("aBcd", "WXYZ", Suspicion::Unknown),
        ] {
            let shown = compare(["abcd", theirs, new], 1 << 30);
            assert_eq!(shown, Comparison::Shows(expected), "{new}");
        }
    }
}

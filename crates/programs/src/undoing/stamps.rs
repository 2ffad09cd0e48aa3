//! Lines that two people change alike without seeing each other's work: a date, or a count of saves.

use std::collections::HashMap;

/// A file with more is a log or a schedule, whose dates are its content.
pub(super) const MAX_STAMPS: usize = 4;
const MAX_CANDIDATES: usize = 1024;

/// Every form of each line that a colleague and the save have both stamped. `counts` says how often
/// the earlier version, the colleague's and the save have each line.
pub(super) fn stamps<'a>(counts: &HashMap<&'a [u8], [usize; 3]>) -> Vec<&'a [u8]> {
    let with = |wanted: [usize; 3]| {
        let lines = counts.iter().filter(|it| *it.1 == wanted).map(|it| *it.0);
        Vec::from_iter(
            lines.filter(|it| it.iter().any(u8::is_ascii_digit) && str::from_utf8(it).is_ok()),
        )
    };
    let all @ [old, both, theirs, new] = &[[1, 0, 0], [0, 1, 1], [0, 1, 0], [0, 0, 1]].map(with);
    if all.iter().map(Vec::len).sum::<usize>() > MAX_CANDIDATES {
        return Vec::new();
    }
    let stamps = Vec::from_iter(old.iter().filter_map(|&old| {
        let is_redated = |it: &[u8]| has_date(old) && has_date(it) && label(it) == label(old);
        let only = |lines: &[&'a [u8]], is_it: &dyn Fn(&[u8]) -> bool| {
            let mut found = lines.iter().copied().filter(|it| is_it(it));
            found.next().filter(|_| found.next().is_none())
        };
        match only(both, &|it| is_redated(it) || is_counted_on(old, it)) {
            Some(shared) => Some([old, shared, shared]),
            None => Some([old, only(theirs, &is_redated)?, only(new, &is_redated)?]),
        }
    }));
    if stamps.len() > MAX_STAMPS { Vec::new() } else { stamps.concat() }
}

/// Its first letters, as in `Modified: Sun Jan 10`.
fn label(line: &[u8]) -> Option<&[u8]> {
    line.split(|it| !it.is_ascii_alphabetic()).find(|it| !it.is_empty())
}

/// Or a time: `01-09`, `9:20`, `9.1.27`, a year, or a number that begins with one or counts seconds.
pub(super) fn has_date(line: &[u8]) -> bool {
    let is_pair = |it: &[u8]| it[0].is_ascii_digit() && it[2].is_ascii_digit();
    let mut runs = line.split(|it| !it.is_ascii_digit() && *it != b'.');
    line.windows(3).any(|it| is_pair(it) && b"-/:".contains(&it[1]))
        || runs.any(|run| {
            let numbers = Vec::from_iter(run.split(|it| *it == b'.'));
            let is_year = numbers[0].starts_with(b"20") && [4, 6, 8].contains(&numbers[0].len());
            is_year
                || numbers[0].len() > 9
                || numbers.iter().filter(|it| !it.is_empty()).count() > 2
        })
}

/// Whether the two differ only in one number, which has gone up by one.
fn is_counted_on(old: &[u8], new: &[u8]) -> bool {
    let parts =
        |it| Vec::from_iter(<[u8]>::chunk_by(it, |a, b| a.is_ascii_digit() == b.is_ascii_digit()));
    let number = |it: &[u8]| str::from_utf8(it).ok()?.parse::<u32>().ok().map(u64::from);
    let (old, new) = (parts(old), parts(new));
    let changed = Vec::from_iter(old.iter().zip(&new).filter(|(old, new)| old != new));
    old.len() == new.len()
        && matches!(changed[..], [(old, new)] if number(old).is_some_and(|it| Some(it + 1) == number(new)))
}

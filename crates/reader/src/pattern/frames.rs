//! Predicts which numbered files a program will open next.

use std::collections::{BTreeSet, VecDeque};

/// Enough to see the direction through a player that opens several frames at once.
const OPENS_KEPT: usize = 12;
const MAX_DIGITS: usize = 18;

/// What the frames of one sequence have in common: `shot.` and `.exr` in `shot.1001.exr`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NamePattern {
    prefix: Vec<u8>,
    suffix: Vec<u8>,
}

pub struct FrameName {
    pub pattern: NamePattern,
    pub number: u64,
    pub digits: usize,
}

impl FrameName {
    /// The frame number is the last run of digits outside the extension, as in `a01.1001.jp2`.
    pub fn parse(name: &[u8]) -> Option<Self> {
        let dot = name.iter().rposition(|byte| *byte == b'.');
        let extension = dot.filter(|dot| !name[dot + 1..].iter().all(u8::is_ascii_digit));
        let end = name[..extension.unwrap_or(name.len())].iter().rposition(u8::is_ascii_digit)? + 1;
        let digits = name[..end].iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        let (prefix, number) = name[..end].split_at(end - digits);
        let number = std::str::from_utf8(number).ok().filter(|_| digits <= MAX_DIGITS)?;
        let pattern = NamePattern { prefix: prefix.to_vec(), suffix: name[end..].to_vec() };
        Some(Self { pattern, number: number.parse().ok()?, digits })
    }
}

impl NamePattern {
    pub fn name(&self, number: u64, digits: usize) -> Vec<u8> {
        self.with_number(format!("{number:0digits$}").as_bytes())
    }

    pub fn with_number(&self, number: &[u8]) -> Vec<u8> {
        [&self.prefix, number, &self.suffix].concat()
    }
}

#[derive(Default)]
pub struct Opens {
    /// Oldest first.
    numbers: VecDeque<u64>,
}

impl Opens {
    pub fn handle_open(&mut self, number: u64) {
        self.numbers.retain(|earlier| *earlier != number);
        if self.numbers.len() == OPENS_KEPT {
            self.numbers.pop_front();
        }
        self.numbers.push_back(number);
    }

    /// The frames that come next, soonest first, unless the program is jumping about.
    pub fn predict(&self) -> Option<impl Iterator<Item = u64> + use<>> {
        let numbers: Vec<u64> = self.numbers.iter().copied().collect();
        let (series, stride) = (0..numbers.len())
            .find_map(|start| Some((&numbers[start..], stride(&numbers[start..])?)))?;
        let newer = &series[series.len().saturating_sub(4)..];
        let last = *newer.last()?;
        let recent: BTreeSet<u64> = newer.iter().copied().collect();
        let step = if is_rising(series) { stride as i64 } else { -(stride as i64) };
        let onwards = std::iter::successors(Some(last), move |n| n.checked_add_signed(step));
        Some(onwards.filter(move |number| !recent.contains(number)))
    }
}

/// The spacing of `numbers`, if they nearly fill an evenly spaced series.
fn stride(numbers: &[u64]) -> Option<u64> {
    let (low, high) = (numbers.iter().min()?, numbers.iter().max()?);
    let stride = numbers.iter().fold(0, |stride, number| gcd(stride, number - low));
    let places = (high - low).checked_div(stride)? + 1;
    // Any two numbers are evenly spaced, so two count only when they are neighbours.
    let is_series = (numbers.len() > 2 || stride == 1) && places <= numbers.len() as u64 * 4 / 3;
    is_series.then_some(stride)
}

/// Three opens in a row settle it, so a change of direction is seen at once. Otherwise the frames
/// were opened by several threads, and the drift of them all decides.
fn is_rising(numbers: &[u64]) -> bool {
    match numbers {
        [.., a, b, c] if (a < b) == (b < c) && a.abs_diff(*b) == b.abs_diff(*c) => b < c,
        _ => {
            let half = numbers.len() / 2;
            let sum = |part: &[u64]| part.iter().map(|n| u128::from(*n)).sum::<u128>();
            sum(&numbers[..half]) < sum(&numbers[numbers.len() - half..])
        }
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(numbers: &[u64]) -> Vec<u64> {
        let mut opens = Opens::default();
        numbers.iter().for_each(|number| opens.handle_open(*number));
        opens.predict().into_iter().flatten().take(3).collect()
    }

    #[test]
    fn the_frame_number_is_found_and_rewritten() {
        for (name, next) in [
            ("shot.1001.exr", "shot.1002.exr"),
            ("a01_v2.0099.jp2", "a01_v2.0100.jp2"),
            ("plate.9", "plate.10"),
            ("0007_left.dpx", "0008_left.dpx"),
        ] {
            let frame = FrameName::parse(name.as_bytes()).unwrap();
            assert_eq!(frame.pattern.name(frame.number + 1, frame.digits), next.as_bytes());
        }
        assert!(FrameName::parse(b"movie.mp4").is_none());
        assert!(FrameName::parse(b"99999999999999999999999.exr").is_none());
    }

    #[test]
    fn play_in_either_direction_and_with_strides_is_followed() {
        assert_eq!(after(&[10, 10, 11]), [12, 13, 14]);
        assert_eq!(after(&[2, 1]), [0]);
        assert_eq!(after(&[100, 104, 108]), [112, 116, 120]);
        assert_eq!(after(&[1, 2, 3, 4, 5, 6, 7, 8, 9, 8, 7])[2], 3);
    }

    #[test]
    fn a_player_with_several_threads_is_followed() {
        assert_eq!(after(&[2, 1, 4, 3, 5, 8, 7, 9, 6]), [10, 11, 12]);
    }

    #[test]
    fn a_scrub_predicts_nothing_until_play_resumes() {
        assert!(after(&[10]).is_empty());
        assert!(after(&[10, 11, 12, 500]).is_empty());
        assert!(after(&[10, 11, 12, 500, 37, 220]).is_empty());
        assert_eq!(after(&[10, 11, 12, 500, 501]), [502, 503, 504]);
    }
}

//! Finds the direction and stride in the frame numbers that one player opens.

/// Enough to see the direction through a player that opens many frames at once.
const OPENS_KEPT: usize = 32;
/// So many even steps in a row are no accident of threads, and replace what went before.
const SETTLING_OPENS: usize = 5;
/// A frame that this many later opens have passed by is not coming.
const STRAGGLING_OPENS: usize = 4;
/// An open this far from a player's last is somebody else's, or a jump.
const NEAR_STEPS: u64 = 16;

#[derive(Default)]
pub struct Opens {
    /// Oldest first, each once.
    numbers: Vec<u64>,
    /// The last open, if it was of one of `numbers`.
    reopened: Option<u64>,
    step: Option<i64>,
    /// How many of the latest `numbers` keep to the step.
    series_length: usize,
}

impl Opens {
    pub fn handle_open(&mut self, number: u64) {
        if !self.numbers.contains(&number) {
            self.reopened = None;
            self.numbers.push(number);
        } else if let Some((&last, back)) = self.numbers.last().zip(self.reopened.replace(number))
            && is_even(&[last, back, number])
        {
            self.numbers = vec![last, back, number];
        }
        let latest = latest(&self.numbers, SETTLING_OPENS);
        let has_changed = is_even(latest) && Some(latest[1] as i64 - latest[0] as i64) != self.step;
        let kept = if has_changed { SETTLING_OPENS } else { OPENS_KEPT };
        self.numbers.drain(..self.numbers.len().saturating_sub(kept));
        let mut suffixes = (0..self.numbers.len()).map(|start| &self.numbers[start..]);
        let found = suffixes.find_map(|series| Some((Some(step(series)?), series.len())));
        (self.step, self.series_length) = found.unwrap_or_default();
    }

    /// It has run off one end of the sequence, and goes on from the other at the same step.
    pub fn go_round(&mut self, number: u64) {
        *self = Self { numbers: vec![number], reopened: None, step: self.step, series_length: 1 };
    }

    pub fn last(&self) -> u64 {
        self.numbers.last().copied().unwrap_or_default()
    }

    /// `None` while the program jumps about.
    pub fn step(&self) -> Option<i64> {
        self.step
    }

    pub fn is_near(&self, number: u64) -> bool {
        let step = self.step.unwrap_or(1);
        number.abs_diff(self.last()) <= NEAR_STEPS.max(2 * step.unsigned_abs())
    }

    /// The frames that come next, soonest first.
    pub fn predict(&self, step: i64) -> impl Iterator<Item = u64> {
        let lately = latest(&self.numbers, STRAGGLING_OPENS.min(self.series_length.max(1))).iter();
        let hindmost = if step > 0 { lately.min() } else { lately.max() };
        hindmost.into_iter().flat_map(move |number| self.starting_at(*number, step))
    }

    /// `number` and those that follow it, but for any that has been opened.
    pub fn starting_at(&self, number: u64, step: i64) -> impl Iterator<Item = u64> {
        std::iter::successors(Some(number), move |n| n.checked_add_signed(step))
            .filter(|number| !self.numbers.contains(number))
    }
}

fn latest(numbers: &[u64], count: usize) -> &[u64] {
    &numbers[numbers.len().saturating_sub(count)..]
}

pub fn is_even(numbers: &[u64]) -> bool {
    let is_midway = |three: &[u64]| three[0] != three[1] && three[0] + three[2] == 2 * three[1];
    numbers.len() > 2 && numbers.windows(3).all(is_midway)
}

/// The step of `numbers`, if they nearly fill an evenly spaced series. Several threads may have
/// opened them, so the drift of them all gives the direction.
fn step(numbers: &[u64]) -> Option<i64> {
    let (low, high) = (numbers.iter().min()?, numbers.iter().max()?);
    let stride = numbers.iter().fold(0, |stride, number| gcd(stride, number - low));
    let places = (high - low).checked_div(stride)? + 1;
    // Any two numbers are evenly spaced, so two count only when they are neighbours.
    let is_series = (numbers.len() > 2 || stride == 1) && places <= numbers.len() as u64 * 4 / 3;
    let half = numbers.len() / 2;
    let sum = |part: &[u64]| part.iter().map(|n| u128::from(*n)).sum::<u128>();
    let (earlier, later) = (sum(&numbers[..half]), sum(latest(numbers, half)));
    // A long scrub fills a series too, but goes nowhere.
    let drifts = 3 * earlier.abs_diff(later) >= half as u128 * u128::from(high - low);
    (is_series && drifts).then_some(if earlier < later { stride as i64 } else { -(stride as i64) })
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
        opens.step().into_iter().flat_map(|step| opens.predict(step)).take(3).collect()
    }

    #[test]
    fn play_in_either_direction_and_with_strides_is_followed() {
        assert_eq!(after(&[10, 10, 11]), [12, 13, 14]);
        assert_eq!(after(&[2, 1]), [0]);
        assert_eq!(after(&[100, 104, 108]), [112, 116, 120]);
        assert_eq!(after(&[1, 2, 3, 4, 5, 6, 7, 8, 9, 8, 7]), [6, 5, 4]);
        assert_eq!(after(&[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 16, 18, 20]), [22, 24, 26]);
    }

    #[test]
    fn a_player_with_several_threads_is_followed() {
        assert_eq!(after(&[2, 1, 4, 3, 5, 8, 7, 9, 6]), [10, 11, 12]);
        assert_eq!(after(&[1, 2, 3, 6, 5, 4]), [7, 8, 9]);
        assert_eq!(after(&[1, 2, 3, 4, 6, 7]), [5, 8, 9]);
    }

    #[test]
    fn a_scrub_predicts_nothing_until_play_resumes() {
        assert!(after(&[10]).is_empty());
        assert!(after(&[8, 2, 12, 6, 0, 14, 4, 10]).is_empty());
        assert!(after(&[10, 11, 12, 25]).is_empty());
        assert_eq!(after(&[10, 11, 12, 25, 26]), [27, 28, 29]);
    }
}

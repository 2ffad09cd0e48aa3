//! The order in which transfers that are [`Due`] use a link. Pure.
//!
//! A sooner class goes first, but leaves a little for each later one. Within a class that counts
//! bytes `behind`, a clock runs in bytes for each reader, and a transfer is placed that far ahead of
//! it. So readers take turns block by block, however far each reads ahead and whenever it began.

use std::collections::BTreeMap;

use crate::Due;

/// For each class, the bytes that sooner classes may move for one of its own. The sum of their
/// shares is what a player at the link's limit cannot have.
const BYTES_YIELDED: [i64; Due::CLASSES] = [0, 16, 16, 16, 64, 64, 256];
/// A class takes its share once it is owed this much, so a short burst ahead of it is not broken up.
const MIN_OWED_BYTES: i64 = 256 << 10;
/// How far what is due now may get ahead of the rest, before they share the link equally. Only a
/// program that seeks for ever gets so far, such as one that copies frames in no order.
const MAX_URGENT_LEAD_BYTES: u64 = 64 << 20;

/// Where a transfer stands. It keeps its place while it is out of the [`Order`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// With `behind` counted from the start of its class's clock.
    due: Due,
    arrival: u64,
}

impl Place {
    pub fn class(self) -> usize {
        self.due.class()
    }

    pub fn is_due_now(self) -> bool {
        matches!(self.due, Due::Now { .. })
    }
}

pub struct Order<T> {
    classes: [Class<T>; Due::CLASSES],
    arrivals: u64,
    urgent_lead_bytes: u64,
}

struct Class<T> {
    waiting: BTreeMap<Place, T>,
    clock_bytes: u64,
    /// What sooner classes have moved while this one waited, less what it has had for that.
    yielded_bytes: i64,
}

impl<T> Default for Order<T> {
    fn default() -> Self {
        let class = |_| Class { waiting: BTreeMap::new(), clock_bytes: 0, yielded_bytes: 0 };
        Self { classes: std::array::from_fn(class), arrivals: 0, urgent_lead_bytes: 0 }
    }
}

impl<T> Order<T> {
    /// The place of a transfer that is asked for now.
    pub fn place(&mut self, mut due: Due) -> Place {
        let clock_bytes = self.classes[due.class()].clock_bytes;
        if let Due::Now { behind } | Due::Share { behind } = &mut due {
            *behind = behind.saturating_add(clock_bytes);
        }
        self.arrivals += 1;
        Place { due, arrival: self.arrivals }
    }

    pub fn insert(&mut self, place: Place, item: T) {
        self.classes[place.class()].waiting.insert(place, item);
    }

    pub fn remove(&mut self, place: Place) -> Option<T> {
        self.classes[place.class()].waiting.remove(&place)
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|class| class.waiting.is_empty())
    }

    /// Everything that waits, with whose turn it is first.
    pub fn iter(&self) -> impl Iterator<Item = (Place, &T)> {
        let passed_over = usize::from(self.urgent_lead_bytes > MAX_URGENT_LEAD_BYTES);
        let classes = move |are_owed| {
            let classes = self.classes.iter().zip(BYTES_YIELDED).skip(passed_over);
            classes.filter(move |(class, yielded)| {
                (*yielded > 0 && class.yielded_bytes >= yielded * MIN_OWED_BYTES) == are_owed
            })
        };
        let classes = classes(true).chain(classes(false)).map(|(class, _)| class);
        let waiting = classes.chain(&self.classes[..passed_over]).flat_map(|class| &class.waiting);
        waiting.map(|(place, item)| (*place, item))
    }

    pub fn handle_moved(&mut self, place: Place, bytes: u64) {
        let (class, later) =
            self.classes[place.class()..].split_first_mut().expect("its own class");
        self.urgent_lead_bytes = match place.is_due_now() {
            true if later.iter().all(|class| class.waiting.is_empty()) => 0,
            true => self.urgent_lead_bytes + bytes,
            false => self.urgent_lead_bytes.saturating_sub(bytes),
        };
        if let Due::Now { behind } | Due::Share { behind } = place.due {
            // No faster than the link, or a far block that found it idle would put off all others.
            class.clock_bytes += bytes.min(behind.saturating_sub(class.clock_bytes));
        }
        let paid_bytes = bytes as i64 * BYTES_YIELDED[place.class()];
        class.yielded_bytes = (class.yielded_bytes - paid_bytes).max(-paid_bytes);
        for class in later {
            let is_waiting = !class.waiting.is_empty();
            class.yielded_bytes = if is_waiting { class.yielded_bytes + bytes as i64 } else { 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn add<T>(order: &mut Order<T>, due: Due, item: T) {
        let place = order.place(due);
        order.insert(place, item);
    }

    fn serve<T>(order: &mut Order<T>) -> T {
        let place = order.iter().next().unwrap().0;
        order.handle_moved(place, MIB);
        order.remove(place).unwrap()
    }

    #[test]
    fn readers_take_turns_whatever_their_windows_and_whenever_they_began() {
        let readers = [(0, 4), (0, 300), (0, 32), (100, 32), (333, 128), (334, 8)];
        let (mut order, mut served_at) = (Order::default(), readers.map(|(began, _)| began));
        let mut counts = [0_u32; 6];
        for turn in 0..2000 {
            for (reader, (_, window)) in readers.iter().enumerate().filter(|(_, it)| it.0 == turn) {
                (0..*window).for_each(|n| add(&mut order, Due::Share { behind: n * MIB }, reader));
            }
            let reader = serve(&mut order);
            add(&mut order, Due::Share { behind: readers[reader].1 * MIB }, reader);
            let waited = turn - std::mem::replace(&mut served_at[reader], turn);
            assert!(waited < 2 * readers.len(), "reader {reader} waited {waited} turns at {turn}");
            counts[reader] += u32::from(turn >= 800);
        }
        assert_eq!(counts, [200; 6]);
    }

    #[test]
    fn a_seek_goes_before_late_players_and_players_by_their_frames_times() {
        let (mut order, now) = (Order::default(), Instant::now());
        add(&mut order, Due::NEXT, "copy");
        add(&mut order, Due::By(now + Duration::from_secs(1)), "early player");
        add(&mut order, Due::By(now), "late player");
        add(&mut order, Due::Now { behind: MIB }, "rest of the frame");
        add(&mut order, Due::NOW, "seek");
        let served: Vec<_> = order.iter().map(|(_, name)| *name).collect();
        assert_eq!(served, ["seek", "rest of the frame", "late player", "early player", "copy"]);
    }

    #[test]
    fn seeking_for_ever_gets_a_whole_frame_ahead_and_then_half_the_link() {
        let (mut order, dues) = (Order::default(), [Due::NOW, Due::NEXT]);
        dues.iter().for_each(|due| add(&mut order, *due, *due));
        let mut seeks_among = |turns| {
            let turn = |_: &u32| {
                let due = serve(&mut order);
                add(&mut order, due, due);
                due == Due::NOW
            };
            (0..turns).filter(turn).count()
        };
        assert!(seeks_among(68) >= 63);
        assert!((495..=510).contains(&seeks_among(1000)));
    }

    #[test]
    fn no_class_starves_and_chores_take_little() {
        let play = Due::By(Instant::now());
        let dues = [play, Due::NEXT, Due::Save, Due::Pinning, Due::Repair, Due::Warming];
        let (mut order, mut counts) = (Order::default(), [0; 6]);
        dues.iter().enumerate().for_each(|(n, due)| add(&mut order, *due, n));
        for _ in 0..10_000 {
            let n = serve(&mut order);
            counts[n] += 1;
            add(&mut order, dues[n], n);
        }
        assert!(counts[0] > 8400 && counts.iter().all(|count| *count > 30), "{counts:?}");
    }
}

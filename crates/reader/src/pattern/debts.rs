//! What each program owes for its use of the uplink, which sets its [`Standing`] there.
//!
//! A program owes the link's time for what was pulled for it, and pays by resting. So one that can be
//! satisfied stays ahead of one that cannot, whatever they are. Each machine keeps its own account,
//! since only it knows that it waits for blocks that others asked for first. See journal/debts.md.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant};

/// A program that has yet to show what it is goes behind those that have rested.
const NEWCOMER_SECONDS: f64 = 0.15;
/// With more debt than this, what looks like a seek is only a loader's next frame.
const MAX_SEEKING_SECONDS: f64 = 0.25;
const SECONDS_PER_STRIDE: f64 = 0.05;
/// Those who never rest all come to this, and share equally.
const MAX_SECONDS: f64 = 0.75;
/// A player that is filling its cache never rests either. It has over half the link beside seven copies.
const COPIER_STRIDE: f64 = 128.0;
/// Nobody is watching what these read. A name can only lower a program's standing.
const COPIERS: [&str; 12] = [
    "cp",
    "mv",
    "rsync",
    "rclone",
    "scp",
    "sftp-server",
    "tar",
    "zip",
    "md5sum",
    "sha1sum",
    "sha256sum",
    "xxhsum",
];
/// After this long without a read, a program is a newcomer again.
const MEMORY: Duration = Duration::from_secs(30);

/// Processes of one name count as one program, or `xargs` would have no end of newcomers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Program {
    id: u64,
    is_copier: bool,
}

impl Program {
    /// `client` tells apart the people for whom a server reads.
    pub fn new(name: &str, client: Option<u32>) -> Self {
        let id = BuildHasherDefault::<DefaultHasher>::default().hash_one((name, client));
        Self { id, is_copier: COPIERS.contains(&name) }
    }
}

#[derive(Default)]
pub struct Debts(HashMap<Program, Debt>);

struct Debt {
    seconds: f64,
    /// It is charged for no longer than it has waited, so reading a frame again costs nothing.
    uncharged_wait_seconds: f64,
    reads_under_way: u32,
    changed_at: Instant,
}

/// How a program stood as it began a read.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    debt_seconds: f64,
    is_copier: bool,
    link_bytes_per_s: f64,
    /// Those that it had under way already.
    other_reads: u32,
    /// Those of all the machine's programs, where one that stands lower counts for less.
    rival_reads: f64,
}

impl Debts {
    pub fn standing(&mut self, now: Instant, program: Program, link_bytes_per_s: f64) -> Standing {
        self.0.retain(|_, debt| debt.reads_under_way > 0 || now - debt.changed_at < MEMORY);
        let debt = self.0.entry(program).or_insert_with(|| Debt::new(now));
        debt.advance(now);
        let (debt_seconds, other_reads) = (debt.seconds, debt.reads_under_way);
        let own_stride = stride(program.is_copier, debt_seconds);
        let rivals = self.0.iter().map(|(other, debt)| {
            let weight = own_stride / stride(other.is_copier, debt.seconds);
            f64::from(debt.reads_under_way) * weight.min(1.0)
        });
        let (rival_reads, is_copier) = (rivals.sum(), program.is_copier);
        Standing { debt_seconds, is_copier, link_bytes_per_s, other_reads, rival_reads }
    }

    pub fn handle_read(
        &mut self,
        now: Instant,
        program: Program,
        link_bytes_per_s: f64,
    ) -> Standing {
        let standing = self.standing(now, program, link_bytes_per_s);
        self.0.entry(program).and_modify(|debt| debt.reads_under_way += 1);
        standing
    }

    /// `link_seconds` is the uplink's time for what the read took of bytes that had just crossed it.
    pub fn handle_served(&mut self, now: Instant, program: Program, link_seconds: f64) {
        let Some(debt) = self.0.get_mut(&program) else { return };
        debt.advance(now);
        debt.reads_under_way -= 1;
        let charged = link_seconds.min(debt.uncharged_wait_seconds);
        debt.uncharged_wait_seconds = (debt.uncharged_wait_seconds - charged).min(NEWCOMER_SECONDS);
        debt.seconds = MAX_SECONDS.min(debt.seconds + charged);
    }

    /// This much of the time since its last read went in waiting for a processor, which is no rest.
    pub fn handle_stall(&mut self, now: Instant, program: Program, stall: Duration) {
        if let Some(debt) = self.0.get_mut(&program).filter(|debt| debt.reads_under_way == 0) {
            debt.changed_at = now.min(debt.changed_at + stall);
        }
    }
}

impl Debt {
    fn new(now: Instant) -> Self {
        let seconds = NEWCOMER_SECONDS;
        Self { seconds, uncharged_wait_seconds: 0.0, reads_under_way: 0, changed_at: now }
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = (now - self.changed_at).as_secs_f64();
        self.changed_at = self.changed_at.max(now);
        match self.reads_under_way {
            0 => self.seconds = (self.seconds - elapsed).max(0.0),
            _ => self.uncharged_wait_seconds += elapsed,
        }
    }
}

fn stride(is_copier: bool, debt_seconds: f64) -> f64 {
    if is_copier { COPIER_STRIDE } else { 1.0 + debt_seconds.min(MAX_SECONDS) / SECONDS_PER_STRIDE }
}

impl Standing {
    /// Whether it has been taking all that it can get.
    pub fn is_loading(&self) -> bool {
        self.debt_seconds > MAX_SEEKING_SECONDS
    }

    /// Whether it is a copier that is well under way, and so will probably want all of its sequence.
    pub fn is_copying(&self) -> bool {
        self.is_copier && self.is_loading()
    }

    /// Whether a read that was not foreseen may go before the whole office's. One person looks at
    /// one frame at a time, or at a pair.
    pub fn may_seek(&self) -> bool {
        !self.is_copier && !self.is_loading() && self.other_reads < 2
    }

    /// Among how many streams the machine's share is divided, if each has `own_reads` under way.
    pub fn streams(&self, own_reads: u32) -> f64 {
        ((self.rival_reads + 1.0) / f64::from(own_reads.max(1))).max(1.0)
    }

    /// For a block `distance` bytes ahead of one of so many `streams`.
    pub fn stride(&self, distance: u64, streams: f64) -> u16 {
        let mean_debt = self.debt_seconds + distance as f64 / 2.0 / self.link_bytes_per_s;
        (stride(self.is_copier, mean_debt) * streams).round() as u16
    }

    /// For the read that has just begun.
    pub fn read_stride(&self) -> u16 {
        self.stride(0, self.streams(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: f64 = 125e6;

    struct Desk(Debts, Instant);

    impl Desk {
        fn new() -> Self {
            Self(Debts::default(), Instant::now())
        }

        fn begin(&mut self, name: &str) -> Standing {
            self.0.handle_read(self.1, Program::new(name, None), LINK)
        }

        /// Each of 200 reads takes so many milliseconds of the link, of waiting and then of rest.
        fn work(&mut self, name: &str, [link, wait, rest]: [u64; 3]) -> Standing {
            for _ in 0..200 {
                self.begin(name);
                self.1 += Duration::from_millis(wait);
                self.0.handle_served(self.1, Program::new(name, None), link as f64 / 1e3);
                self.1 += Duration::from_millis(rest);
            }
            self.0.standing(self.1, Program::new(name, None), LINK)
        }
    }

    #[test]
    fn whoever_rests_goes_before_a_newcomer_then_a_loader_and_then_a_copy() {
        let mut desk = Desk::new();
        let standings = [
            desk.work("player", [20, 5, 35]),
            desk.work("scrubber", [70, 900, 150]),
            Desk::new().begin("newcomer"),
            desk.work("loader", [10, 80, 1]),
            Desk::new().begin("rsync"),
        ];
        assert_eq!(standings.map(|it| it.read_stride()), [1, 1, 4, 16, 128]);
        assert_eq!(standings.map(|it| it.may_seek()), [true, true, true, false, false]);
    }

    #[test]
    fn a_loader_that_rests_may_seek_again_and_reading_again_costs_nothing() {
        let mut desk = Desk::new();
        desk.work("viewer", [10, 80, 0]);
        desk.1 += Duration::from_secs(2);
        assert!(desk.work("viewer", [100, 2, 10]).may_seek());
    }

    #[test]
    fn threads_and_programs_win_a_machine_no_more_and_its_copies_cost_its_player_nothing() {
        let mut desk = Desk::new();
        let eighth = (0..8).map(|_| desk.begin("cp")).collect::<Vec<_>>()[7];
        assert_eq!(
            [1, 8].map(|own_reads| eighth.stride(0, eighth.streams(own_reads))),
            [8 * 128, 128]
        );
        assert_eq!(desk.work("player", [20, 5, 35]).read_stride(), 1);
        let mut desk = Desk::new();
        assert_eq!(["a", "b", "c"].map(|name| desk.begin(name).read_stride()), [4, 8, 12]);
        assert_eq!([(); 3].map(|()| desk.begin("pool").may_seek()), [true, true, false]);
    }
}

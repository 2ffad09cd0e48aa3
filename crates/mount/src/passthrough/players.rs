//! Which processes are reading one large frame after another, each to its end. Pure.
//!
//! Only they are handed whole frames. But nobody sees what they then read, and a process that turned to
//! headers would go on costing a frame for each. So the bytes that Linux counts for it must bear that
//! out. Mappings and AIO are not counted, so now and then a frame is served by requests, as a check.

use std::collections::HashMap;

use rushes_drive::ProcessId;
use rushes_format::BlockId;

const MAX_PLAYERS: usize = 256;
/// One whole frame may be a chance, as when headers are read ahead of the pictures.
const MIN_STREAK: u32 = 2;
/// Its count may be of other files.
const MAX_UNCHECKED_FRAMES: u32 = 128;
/// So many frames go unchecked at first, if its reads are not counted. It doubles with each check.
const MIN_UNCOUNTED_FRAMES: u32 = 8;
const MAX_UNCOUNTED_FRAMES: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Unproved,
    /// It has been a player, and this frame will show whether it still is.
    Checked,
    Player,
}

#[derive(Default)]
pub(crate) struct Players(HashMap<ProcessId, Player>);

#[derive(Default)]
struct Player {
    last: Option<Frame>,
    streak: u32,
    /// Since the last frame that was seen.
    unchecked: u32,
    uncounted: u32,
    allowed_uncounted: u32,
}

struct Frame {
    root: BlockId,
    bytes: u64,
    /// The process's count when it was opened.
    counted_before: Option<u64>,
    served_bytes: u64,
    is_passed: bool,
    standing: Standing,
}

impl Players {
    /// `counted` is all that Linux has counted of the process's reads.
    pub fn handle_open(
        &mut self,
        process: ProcessId,
        (root, bytes): (BlockId, u64),
        counted: Option<u64>,
    ) -> Standing {
        if self.0.len() >= MAX_PLAYERS && !self.0.contains_key(&process) {
            self.0.clear();
        }
        let player = self.0.entry(process).or_default();
        // OpenImageIO opens a frame for its header first.
        let is_again =
            |it: &&Frame| it.root == root && !it.is_passed && !it.is_most(it.served_bytes);
        if let Some(frame) = player.last.as_ref().filter(is_again) {
            return frame.standing;
        }
        player.last.take().inspect(|last| player.learn_from(last, root, counted));
        let standing = match player {
            Player { streak: ..MIN_STREAK, .. } => Standing::Unproved,
            Player { unchecked: MAX_UNCHECKED_FRAMES.., .. } => Standing::Checked,
            _ if player.uncounted > player.allowed_uncounted => Standing::Checked,
            _ => Standing::Player,
        };
        let (counted_before, served_bytes, is_passed) = (counted, 0, false);
        player.last =
            Some(Frame { root, bytes, counted_before, served_bytes, is_passed, standing });
        standing
    }

    pub fn handle_served(&mut self, process: ProcessId, root: BlockId, bytes: u64) {
        self.frame(process, root).into_iter().for_each(|it| it.served_bytes += bytes);
    }

    pub fn handle_passed(&mut self, process: ProcessId, root: BlockId) {
        self.frame(process, root).into_iter().for_each(|it| it.is_passed = true);
    }

    fn frame(&mut self, process: ProcessId, root: BlockId) -> Option<&mut Frame> {
        self.0.get_mut(&process)?.last.as_mut().filter(|it| it.root == root)
    }
}

impl Player {
    fn learn_from(&mut self, last: &Frame, next: BlockId, counted: Option<u64>) {
        let taken = counted.zip(last.counted_before).map(|(now, then)| now.saturating_sub(then));
        let is_counted = taken.is_some_and(|it| last.is_most(it));
        if last.is_passed {
            self.unchecked += 1;
            if is_counted {
                (self.uncounted, self.allowed_uncounted) = (0, 0);
            } else if next != last.root {
                self.uncounted += 1;
            }
        } else if last.is_most(last.served_bytes) {
            let more =
                (2 * self.allowed_uncounted).clamp(MIN_UNCOUNTED_FRAMES, MAX_UNCOUNTED_FRAMES);
            let allowed_uncounted = if is_counted { 0 } else { more };
            *self = Self {
                streak: self.streak.saturating_add(1),
                allowed_uncounted,
                ..Self::default()
            };
        } else {
            *self = Self::default();
        }
    }
}

impl Frame {
    fn is_most(&self, bytes: u64) -> bool {
        bytes >= self.bytes - self.bytes / 8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: u64 = 8 << 20;
    const HEADER: u64 = 4096;
    const PROCESS: ProcessId = ProcessId { pid: 5, started: 6 };

    #[derive(Default)]
    struct Rig {
        players: Players,
        counted: u64,
        is_mapping: bool,
    }

    impl Rig {
        /// Returns whether the frame was passed.
        fn read(&mut self, number: u64, bytes: u64) -> bool {
            let root = BlockId::of(&number.to_le_bytes());
            let standing = self.players.handle_open(PROCESS, (root, BYTES), Some(self.counted));
            match standing {
                Standing::Player => self.players.handle_passed(PROCESS, root),
                _ => self.players.handle_served(PROCESS, root, bytes),
            }
            self.counted += if self.is_mapping { 0 } else { bytes };
            standing == Standing::Player
        }

        fn count_passed(&mut self, numbers: std::ops::Range<u64>, bytes: u64) -> usize {
            numbers.filter(|it| self.read(*it, bytes)).count()
        }
    }

    #[test]
    fn a_player_that_turns_to_headers_costs_one_frame() {
        let mut rig = Rig::default();
        assert_eq!(rig.count_passed(0..100, BYTES), 98);
        assert_eq!(rig.count_passed(100..200, HEADER), 1);
    }

    #[test]
    fn one_whose_reads_are_not_counted_is_checked_now_and_then() {
        let mut rig = Rig { is_mapping: true, ..Rig::default() };
        assert!((950..998).contains(&rig.count_passed(0..1000, BYTES)));
        assert!(rig.count_passed(1000..2000, HEADER) <= MAX_UNCOUNTED_FRAMES as usize + 1);
    }

    #[test]
    fn a_count_of_other_files_does_not_pass_headers_for_ever() {
        let mut rig = Rig::default();
        rig.count_passed(0..2, BYTES);
        let passed = (2..1000).filter(|it| {
            rig.counted += BYTES;
            rig.read(*it, HEADER)
        });
        assert_eq!(passed.count(), MAX_UNCHECKED_FRAMES as usize);
    }

    #[test]
    fn a_header_may_be_read_just_before_its_frame_but_not_frames_ahead() {
        for (lead, expected) in [(0, 48), (3, 0)] {
            let mut rig = Rig::default();
            let passed = (0..50).filter(|it| {
                rig.read(it + lead, HEADER);
                rig.read(*it, BYTES)
            });
            assert_eq!(passed.count(), expected);
        }
    }
}

//! Read-ahead across numbered files. A sequence outlives its frames, which are opened one by one.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rushes_format::FileRef;
use rushes_format::cut::HEAD_BYTES;

use crate::Blocks;
use crate::lookahead::{IDLE_TIME, Lookahead, Span};
use crate::pattern::{FrameName, NamePattern, Opens, STREAM_BYTES};

const MAX_SEQUENCES: usize = 64;
const MAX_FRAMES_AHEAD: usize = 128;
/// This many missing numbers in a row are the end of the sequence.
const MAX_GAP_FRAMES: usize = 3;
/// Open frames, and the last closed ones, whose reads say how much of each frame is wanted.
const VISITS_KEPT: usize = 16;

/// The content of another file in the same folder, by name. It must answer from memory.
pub type Siblings = Arc<dyn Fn(&[u8]) -> Option<FileRef> + Send + Sync>;

/// Where a file is, which is how its neighbouring frames are found, and who is opening it.
pub struct Place {
    pub process: u32,
    pub folder: u128,
    pub name: Vec<u8>,
    pub siblings: Siblings,
}

#[derive(Default)]
pub(crate) struct Sequences(Mutex<HashMap<(u128, NamePattern), LastOpened>>);

type LastOpened = (Instant, Arc<Mutex<Sequence>>);

/// An open file's membership of its sequence.
pub(crate) struct Frame {
    sequence: Arc<Mutex<Sequence>>,
    visit: u64,
}

struct Visit {
    id: u64,
    number: u64,
    file: FileRef,
    position: u64,
    bytes_read: u64,
    is_open: bool,
}

struct Sequence {
    pattern: NamePattern,
    digits: usize,
    siblings: Siblings,
    opens: Opens,
    /// Oldest first.
    visits: VecDeque<Visit>,
    /// The next frames, soonest first; none while the program jumps about.
    upcoming: Vec<(u64, FileRef)>,
    streak_bytes: u64,
    lookahead: Lookahead,
}

impl Sequences {
    pub fn open(&self, blocks: &Arc<Blocks>, file: FileRef, place: Place) -> Option<Frame> {
        let name = FrameName::parse(&place.name)?;
        let now = Instant::now();
        let sequence = {
            let mut sequences = self.0.lock();
            sequences.retain(|_, (opened, sequence)| {
                now - *opened < IDLE_TIME || Arc::strong_count(sequence) > 1
            });
            let key = (place.folder, name.pattern.clone());
            if sequences.len() >= MAX_SEQUENCES && !sequences.contains_key(&key) {
                let oldest = sequences.iter().min_by_key(|(_, (opened, _))| *opened)?.0.clone();
                sequences.remove(&oldest);
            }
            let (opened, sequence) = sequences.entry(key).or_insert_with(|| {
                (now, Arc::new(Mutex::new(Sequence::new(blocks, &name, place.siblings))))
            });
            *opened = now;
            sequence.clone()
        };
        let visit = sequence.lock().handle_open(&name, file);
        Some(Frame { sequence, visit })
    }
}

impl Frame {
    /// Returns whether the sequence is reading whole frames ahead, this one included.
    pub fn handle_read(&self, read: &Range<u64>) -> bool {
        let mut sequence = self.sequence.lock();
        let Some(visit) = sequence.visit(self.visit) else { return false };
        visit.position = visit.position.max(read.end);
        visit.bytes_read += read.end - read.start;
        sequence.streak_bytes += read.end - read.start;
        sequence.guess_play();
        sequence.plan()
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        if let Some(visit) = self.sequence.lock().visit(self.visit) {
            visit.is_open = false;
        }
    }
}

impl Sequence {
    fn new(blocks: &Arc<Blocks>, name: &FrameName, siblings: Siblings) -> Self {
        Self {
            pattern: name.pattern.clone(),
            digits: name.digits,
            siblings,
            opens: Opens::default(),
            visits: VecDeque::new(),
            upcoming: Vec::new(),
            streak_bytes: 0,
            lookahead: Lookahead::new(blocks.clone()),
        }
    }

    fn visit(&mut self, id: u64) -> Option<&mut Visit> {
        self.visits.iter_mut().find(|visit| visit.id == id)
    }

    fn handle_open(&mut self, name: &FrameName, file: FileRef) -> u64 {
        let id = self.visits.back().map_or(0, |visit| visit.id + 1);
        if self.visits.len() == VISITS_KEPT {
            self.visits.pop_front();
        }
        self.visits.push_back(Visit {
            id,
            number: name.number,
            file,
            position: 0,
            bytes_read: 0,
            is_open: true,
        });
        self.digits = name.digits;
        self.opens.handle_open(name.number);
        self.find_upcoming(self.opens.predict().into_iter().flatten());
        self.streak_bytes =
            if self.upcoming.is_empty() { 0 } else { self.streak_bytes + HEAD_BYTES };
        self.plan();
        id
    }

    fn find_upcoming(&mut self, numbers: impl Iterator<Item = u64>) {
        let known: BTreeMap<u64, FileRef> = self.upcoming.drain(..).collect();
        let mut gap_frames = 0;
        for number in numbers {
            // After `1000` comes `0999` or `999`, as the sequence is padded or not.
            let named = |digits| (self.siblings)(&self.pattern.name(number, digits));
            let file =
                known.get(&number).copied().or_else(|| named(self.digits)).or_else(|| named(0));
            gap_frames = if file.is_some() { 0 } else { gap_frames + 1 };
            self.upcoming.extend(file.map(|file| (number, file)));
            if gap_frames > MAX_GAP_FRAMES || self.upcoming.len() == MAX_FRAMES_AHEAD {
                break;
            }
        }
    }

    /// Over a long link, waiting for a second frame to show the direction would idle the uplink for a
    /// second. So a first frame that is read from its start is taken for the start of play.
    fn guess_play(&mut self) {
        let Some(first) = self.visits.front().filter(|_| self.visits.len() == 1) else { return };
        let is_streamed = first.bytes_read > STREAM_BYTES && first.position <= first.bytes_read * 2;
        if is_streamed
            && self.upcoming.is_empty()
            && first.file.size < self.lookahead.budget().start_bytes
        {
            self.find_upcoming(first.number + 1..);
        }
    }

    /// How much of each frame the program wants, judging by the frames before the newest.
    fn depth_bytes(&self) -> u64 {
        if self.visits.len() == 1 {
            return u64::MAX;
        }
        let earlier = self.visits.iter().rev().skip(1).filter(|visit| visit.bytes_read > 0);
        let depth = |visit: &Visit| {
            if visit.bytes_read >= visit.file.size / 2 { u64::MAX } else { visit.bytes_read }
        };
        // One that is still being read says only that at least this much is wanted.
        let closed = earlier.clone().filter(|visit| !visit.is_open).take(2);
        closed.chain(earlier.filter(|visit| visit.is_open)).map(depth).max().unwrap_or(0)
    }

    /// Returns whether whole frames are being read ahead.
    fn plan(&mut self) -> bool {
        let depth_bytes = self.depth_bytes();
        let is_whole = depth_bytes == u64::MAX && !self.upcoming.is_empty();
        let open = self.visits.iter().filter(|visit| visit.is_open && is_whole);
        let open = open.map(|visit| (visit.file, visit.position..visit.file.size));
        let upcoming = self.upcoming.iter().map(|(_, file)| (*file, 0..file.size.min(depth_bytes)));

        let window_bytes = self.lookahead.budget().after(self.streak_bytes);
        let mut planned_bytes = 0;
        let mut spans = Vec::new();
        // Past the window come roots alone, so that data can be asked for the moment it fits.
        for (file, wanted) in open.chain(upcoming) {
            let room = window_bytes.saturating_sub(planned_bytes);
            spans.push(Span { file, range: wanted.start..wanted.end.min(wanted.start + room) });
            planned_bytes += (wanted.end - wanted.start).max(HEAD_BYTES);
            if planned_bytes > window_bytes * if is_whole { 3 } else { 1 } {
                break;
            }
        }
        self.lookahead.follow(spans);
        is_whole
    }
}

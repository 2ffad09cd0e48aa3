//! Sealing a checkpoint from where the one before it had got to, so that it costs what it adds.

use std::collections::HashMap;
use std::ops::Range;

use rushes_cutter::Cutter;
use rushes_format::{FileRef, TreeBuilder};

use crate::Snapshot;
use crate::plan::{Part, Plan};

/// A sealing as it stood at a cut, which depended on no byte past `settled`.
#[derive(Clone)]
pub(crate) struct Progress {
    pub cutter: Cutter,
    pub tree: TreeBuilder,
    settled: u64,
    grounds: Grounds,
}

/// All but the bytes that a sealing goes by. Those are equal within a run.
#[derive(Clone, PartialEq)]
struct Grounds {
    run: u64,
    opened: Cutter,
    stored: HashMap<FileRef, Vec<Range<u64>>>,
}

impl Snapshot {
    /// `opened` is the cutter as it began.
    pub(crate) fn note_progress(&self, opened: &Cutter, cutter: Cutter, tree: &TreeBuilder) {
        if let (Some(memo), Some((settled, grounds))) = (&self.memo, self.grounds(opened)) {
            memo.set_progress(Progress { cutter, tree: tree.clone(), settled, grounds });
        }
    }

    /// Takes from `plan` what an earlier checkpoint has done, and returns that.
    pub(crate) fn resume(&self, opened: &Cutter, plan: &mut Plan) -> Option<Progress> {
        let (settled, grounds) = self.grounds(opened)?;
        let progress = self.memo.as_ref()?.progress();
        let progress = progress.filter(|it| it.settled <= settled && it.grounds == grounds)?;
        let offset = progress.cutter.offset();
        let (at, end) = plan.parts.iter().enumerate().find_map(|(at, part)| match part {
            Part::Fresh(range) if range.contains(&offset) => Some((at, range.end)),
            _ => None,
        })?;
        plan.parts.splice(..=at, [Part::Fresh(offset..end)]);
        Some(progress)
    }

    /// About how much of its start has been sealed as earlier checkpoints.
    pub(crate) fn bytes_shown(&self) -> u64 {
        let progress = self.run.and_then(|_| self.memo.as_ref()?.progress());
        progress.map_or(0, |it| it.settled)
    }

    fn grounds(&self, opened: &Cutter) -> Option<(u64, Grounds)> {
        let (settled, run) = self.settled.zip(self.run)?;
        Some((settled, Grounds { run, opened: opened.clone(), stored: self.stored_ranges() }))
    }
}

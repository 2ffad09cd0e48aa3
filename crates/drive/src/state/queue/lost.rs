//! Names that were filled here, by changes that the hub has since lost with its history.
//!
//! A marker would vouch for them, so it is held until each has been dealt with.

use std::time::Duration;

use rushes_ledger::{FileId, Hold, Name, Spot, Time};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

use super::{Marked, Progress, Queue, Turn};
use crate::salvage::remembered::Way;

/// No news may come of a recovered copy's going, so a held marker looks again.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Lost {
    pub names: Table<b'F', Spot, LostName>,
    /// History was lost, and the hub has yet to say what.
    pub is_unknown: bool,
    /// A marker has been held since the last review.
    pub is_in_the_way: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LostName {
    pub way: Way,
    /// The file beside it that has what was saved there.
    pub copy: Option<Name>,
    pub since: Time,
}

impl LostName {
    fn is_marked(&self, marked: Marked) -> bool {
        let (top, levels) = match marked {
            Marked::Near(top) => (top, 2),
            Marked::Under(top) => (top, usize::MAX),
        };
        self.way.0.iter().rev().take(levels).any(|it| it.folder == top)
    }
}

impl Lost {
    pub(super) fn follow_alias(&mut self, from: FileId, into: FileId) {
        let merged = self.names.iter().filter(|(_, it)| it.is_marked(Marked::Under(from)));
        for mut spot in Vec::from_iter(merged.map(|(spot, _)| spot.clone())) {
            let Some(mut lost) = self.names.remove(&spot) else { continue };
            let ids = lost.way.0.iter_mut().map(|it| &mut it.folder).chain([&mut spot.folder]);
            ids.filter(|id| **id == from).for_each(|id| *id = into);
            self.names.insert(spot, lost);
        }
    }
}

impl Queue {
    /// Puts the operation at `turn` off if it is a marker that may not show yet.
    pub(super) fn awaits_lost_work(&mut self, turn: Turn, now: Duration) -> bool {
        let Some(op) = self.ops.get(&turn) else { return false };
        let Progress { in_flight, not_before, never_sent, ref hold, .. } = op.progress;
        let is_due = !in_flight && not_before.is_none() && hold.is_none();
        let is_withdrawn = op.put().is_some() && !op.is_shown();
        let Some(marked) = op.marked().filter(|_| is_due && !is_withdrawn) else {
            return false;
        };
        let lacking =
            self.lost.names.iter().find(|(spot, it)| {
                it.is_marked(marked) && op.places().all(|own| own.spot() != **spot)
            });
        let hold = lacking.map(|(_, it)| Hold::AfterLost(it.way.path()));
        let must_wait = hold.is_some() || self.lost.is_unknown;
        if must_wait {
            self.lost.is_in_the_way = true;
            self.put_back(turn, hold, Some(now + REVIEW_INTERVAL));
            self.update_progress(turn, |it| it.never_sent = never_sent);
        }
        must_wait
    }

    pub fn forget_lost(&mut self, spot: &Spot) {
        if self.lost.names.remove(spot).is_some() {
            self.retry_held(|hold| matches!(hold, Hold::AfterLost(_)));
        }
    }
}

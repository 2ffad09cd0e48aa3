//! Which store a machine uses: the first in its office's list that serves, and is not far slower than another.
//!
//! Every machine stays in touch with every store and follows this one rule, so an office moves
//! together, away and back, without having to agree on anything.

mod slowness;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rushes_format::BlockId;
use rushes_wire::Identity;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::line::Line;
pub(crate) use slowness::Report;
use slowness::Verdicts;

/// An office does not leave a steady store for one that has only just come back.
const STEADY_TIME: Duration = Duration::from_secs(3);
const STEADINESS_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Reachable,
    /// Connecting, or a ping is late. Requests wait.
    Doubtful,
    /// A store answers, but its bucket does not. Requests fail at once.
    Away,
    /// No store answers. Requests fail at once.
    Unreachable,
}

impl Reach {
    /// Whether requests fail at once.
    pub fn is_out(self) -> bool {
        matches!(self, Self::Away | Self::Unreachable)
    }
}

/// What a machine's lines have in common.
#[derive(Default)]
pub(crate) struct Switchboard {
    /// Some line's state has changed.
    pub changes: Notify,
    /// Some line's report has changed.
    pub reports: Notify,
    pub has_spares: AtomicBool,
    pub damaged: watch::Sender<Vec<BlockId>>,
    pub open_requests: watch::Sender<usize>,
}

#[derive(Clone, Default)]
pub(crate) struct Choice {
    pub lines: Vec<Arc<Line>>,
    pub used: Option<Arc<Line>>,
    pub out_since: Option<Instant>,
}

impl Choice {
    /// Marks the stores that are outdone. Returns whether that is news.
    fn compare(&self, verdicts: &mut Verdicts) -> bool {
        let is_used = |line| self.used.as_ref().is_some_and(|it| Arc::ptr_eq(it, line));
        let is_late = self.used.as_ref().is_some_and(|it| it.report.lock().delivery.is_late);
        let mut is_news = false;
        for line in &self.lines {
            let others = self.lines.iter().filter(|it| !Arc::ptr_eq(it, line) && it.serves_all());
            let others = Vec::from_iter(others.map(|it| (*it.report.lock(), is_used(it))));
            let store = (*line.report.lock(), line.is_outdone.load(Relaxed));
            let is_outdone = verdicts.judge(std::time::Instant::now(), store, &others, is_late);
            is_news |= line.is_outdone.swap(is_outdone, Relaxed) != is_outdone;
        }
        is_news
    }
}

pub(crate) struct Stores {
    pub reach: watch::Sender<Reach>,
    pub choice: watch::Sender<Choice>,
    pub board: Arc<Switchboard>,
    verdicts: parking_lot::Mutex<Verdicts>,
}

impl Stores {
    pub fn new() -> Self {
        let (choice, board, verdicts) = Default::default();
        Self { reach: watch::Sender::new(Reach::Doubtful), choice, board, verdicts }
    }

    pub async fn maintain(&self, identity: Identity, mut addresses: watch::Receiver<Vec<String>>) {
        let mut kept: Vec<(Arc<Line>, AbortOnDropHandle<()>)> = Vec::new();
        loop {
            let mut old = std::mem::take(&mut kept);
            for address in addresses.borrow_and_update().iter() {
                let known = old.iter().position(|(line, _)| line.address == *address);
                kept.push(match known {
                    Some(place) => old.swap_remove(place),
                    None => Line::start(address.clone(), identity.clone(), self.board.clone()),
                });
            }
            old.into_iter().for_each(|(line, _)| line.hang_up());
            let lines = Vec::from_iter(kept.iter().map(|(line, _)| line.clone()));
            lines.iter().enumerate().for_each(|(place, it)| it.is_spare.store(place > 0, Relaxed));
            self.board.has_spares.store(lines.len() > 1, Relaxed);
            self.choice.send_modify(|choice| choice.lines = lines);
            let choosing = async {
                loop {
                    let is_held_back = self.choose();
                    let wait = if is_held_back { STEADINESS_CHECK_INTERVAL } else { Duration::MAX };
                    let _ = timeout(wait, self.news()).await;
                }
            };
            tokio::select! {
                Ok(()) = addresses.changed() => {}
                () = choosing => {}
            }
        }
    }

    /// Every open request is woken by a choice, so one is made only for a report that matters.
    async fn news(&self) {
        loop {
            tokio::select! {
                () = self.board.changes.notified() => return,
                () = self.board.reports.notified() => if self.choice.borrow().compare(&mut self.verdicts.lock()) { return },
            }
        }
    }

    /// Returns whether an earlier store will be chosen once it is steady.
    pub fn choose(&self) -> bool {
        let mut is_held_back = false;
        self.choice.send_modify(|choice| {
            choice.compare(&mut self.verdicts.lock());
            let Choice { lines, used, out_since } = choice;
            // A store that can only read, say, is better than none, and worse than any other.
            let is_any_well = lines.iter().any(|line| line.is_well());
            let standing = |line: &Arc<Line>| match line.standing() {
                (Reach::Reachable, time) if is_any_well && !line.is_well() => {
                    (Reach::Doubtful, time)
                }
                standing => standing,
            };
            let states: Vec<_> = lines.iter().map(standing).collect();
            let is_used = |line: &Arc<Line>| used.as_ref().is_some_and(|it| Arc::ptr_eq(it, line));
            let current = lines.iter().position(is_used);
            let chosen = pick(&states, current);
            let is_reachable = |(reach, _): &(Reach, Duration)| *reach == Reach::Reachable;
            is_held_back = states.iter().take(chosen.unwrap_or(0)).any(is_reachable);
            if let Some(chosen) = chosen.filter(|_| current.is_some() && chosen != current) {
                let was_slow = used.as_ref().is_some_and(|it| it.is_outdone.load(Relaxed));
                tracing::info!(
                    address = lines[chosen].address,
                    was_slow,
                    "moving to another store"
                );
            }
            *used = chosen.map(|chosen| lines[chosen].clone());
            let reach = chosen.map_or(Reach::Unreachable, |chosen| states[chosen].0);
            match reach {
                Reach::Reachable => *out_since = None,
                Reach::Doubtful => {}
                _ => _ = out_since.get_or_insert_with(Instant::now),
            }
            self.reach.send_if_modified(|old| {
                if old.is_out() != reach.is_out() {
                    tracing::info!(?reach, "the store");
                }
                std::mem::replace(old, reach) != reach
            });
        });
        is_held_back
    }
}

/// `states` says how each store is, and for how long it has been so.
fn pick(states: &[(Reach, Duration)], current: Option<usize>) -> Option<usize> {
    let best = (0..states.len()).min_by_key(|&place| states[place].0)?;
    let is_steady =
        |place: usize| matches!(states[place], (Reach::Reachable, time) if time >= STEADY_TIME);
    let stays = |&current: &usize| match states[best].0 {
        Reach::Reachable => is_steady(current) && !is_steady(best),
        no_better => states[current].0 == no_better,
    };
    current.filter(stays).or(Some(best))
}

#[cfg(test)]
mod tests {
    use super::Reach::*;
    use super::*;

    #[test]
    fn the_first_store_that_serves_is_used_but_a_steady_one_is_not_left_for_a_newcomer() {
        let (fresh, steady) = ((Reachable, Duration::ZERO), (Reachable, STEADY_TIME));
        let ailing = |reach| (reach, STEADY_TIME);
        for reach in [Doubtful, Away, Unreachable] {
            assert_eq!(pick(&[ailing(reach), fresh], Some(0)), Some(1));
        }
        assert_eq!(pick(&[fresh, steady], Some(1)), Some(1));
        assert_eq!(pick(&[steady, steady], Some(1)), Some(0));
        // After a cut uplink, whichever happened to answer first.
        assert_eq!(pick(&[fresh, fresh], Some(1)), Some(0));
        assert_eq!(pick(&[ailing(Doubtful), ailing(Doubtful)], Some(1)), Some(1));
        assert_eq!(pick(&[], None), None);
    }
}

//! The programs that wait for a file's lock. They get it in turn, and one that would wait for ever is told.
//!
//! A waiter asks again and again, and is forgotten soon after it stops. Only requests that say who is
//! asking, which no earlier edition's do, read or write these rows.

use std::collections::BTreeSet;
use std::time::Duration;

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::apply::{Op, Step};
use crate::limits::{MAX_LISTED_IDS, bound};
use crate::rows::{Rows, RowsMut};
use crate::{FileId, LockMode, LockWait, Refusal, Tables, TablesMut, Time, keys};

/// It asks again several times in this.
const WAITER_LIFE: Duration = Duration::from_millis(1500);
/// For this long a lock that has been given up is kept for the first waiter.
const HEAD_START: Duration = Duration::from_millis(500);
/// The waiters share this. A holder that keeps locking may go on for its part.
const ROUND: Duration = Duration::from_secs(1);
/// Further ones get the lock when these have had it.
const MAX_WAITERS: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
struct Line {
    /// The longest waiting first.
    waiters: Vec<Waiter>,
    granted: Time,
    freed: Time,
}

#[derive(Serialize, Deserialize)]
struct Waiter {
    machine: MachineId,
    mode: LockMode,
    wait: LockWait,
    asked: Time,
    /// It may block, or has asked more than once.
    is_patient: bool,
    /// When it first said just what it does now.
    since: Time,
}

fn line_of(tables: &impl Tables, file: FileId, now: Time) -> Option<Line> {
    let mut line: Line = tables.row(&keys::lock_waiters(file))?;
    line.waiters.retain(|it| now.since(it.asked) < WAITER_LIFE);
    Some(line)
}

/// Whether the holder has had its part of a round. `None` if nobody is known to wait.
pub(super) fn is_turn_over(tables: &impl Tables, holder: MachineId, file: FileId) -> Option<bool> {
    let now = tables.head().totals.time;
    let line = line_of(tables, file, now)?;
    let count = line.waiters.iter().filter(|it| it.machine != holder).count() as u32;
    (count > 0).then(|| now.since(line.granted) >= ROUND / count)
}

impl<T: TablesMut> Step<'_, T> {
    /// `rivalry` is what the leases say to the request.
    pub(super) fn take_turn(
        &mut self,
        op: &Op,
        (file, mode): (FileId, LockMode),
        wait: &LockWait,
        rivalry: Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let (machine, now) = (op.caller.author.machine, self.now());
        let mut line = line_of(self.tables, file, now).unwrap_or_default();
        let first = line.waiters.iter().find(|it| it.is_patient);
        let is_promised = first.is_some_and(|it| it.machine != machine)
            && now.since(line.freed) < HEAD_START
            && self.leases(file).iter().all(|it| it.until <= now);
        let refusal = match rivalry {
            Ok(()) if !is_promised => return Ok(()),
            Ok(()) => Refusal::Promised,
            Err(refusal) => refusal,
        };
        let mut wait = wait.clone();
        wait.holds.truncate(MAX_LISTED_IDS);
        let place =
            line.waiters.iter().position(|it| (it.machine, it.wait.id) == (machine, wait.id));
        let unchanged =
            place.map(|it| &line.waiters[it]).filter(|it| (it.mode, &it.wait) == (mode, &wait));
        let (since, is_patient) =
            (unchanged.map_or(now, |it| it.since), wait.may_block || place.is_some());
        let waiter = Waiter { machine, mode, wait, asked: now, is_patient, since };
        let is_deadlocked = self.closes_cycle(file, &waiter);
        match place {
            Some(place) if is_deadlocked => _ = line.waiters.remove(place),
            Some(place) => line.waiters[place] = waiter,
            None if line.waiters.len() < bound(MAX_WAITERS) => line.waiters.push(waiter),
            None => {}
        }
        self.tables.put_row(&keys::lock_waiters(file), &line);
        Err(if is_deadlocked { Refusal::Deadlock } else { refusal })
    }

    /// Whether a holder of `wanted` is waiting, in the end, for `last`. Each of those must have asked both before
    /// and after `last` began to, so that one waiter is told, and never on the word of another that has given up.
    fn closes_cycle(&self, wanted: FileId, last: &Waiter) -> bool {
        let clash = |one: LockMode, other| one.max(other) == LockMode::Exclusive;
        let leased = |machine, &(file, mode): &(FileId, LockMode)| {
            let is_its = |it: &super::Lease| it.holder.machine == machine && it.until > self.now();
            self.leases(file).iter().any(is_its).then_some((machine, file, mode))
        };
        let mut stuck =
            Vec::from_iter(last.wait.holds.iter().filter_map(|it| leased(last.machine, it)));
        let mut seen = BTreeSet::new();
        while let Some((holder, file, mode)) = stuck.pop() {
            if file == wanted && holder != last.machine && clash(mode, last.mode) {
                return true;
            }
            for it in line_of(self.tables, file, self.now()).unwrap_or_default().waiters {
                if it.machine != holder
                    && clash(it.mode, mode)
                    && (it.since, it.machine) < (last.since, last.machine)
                    && it.asked > last.since
                    && seen.insert((file, it.machine, it.wait.id))
                {
                    stuck.extend(it.wait.holds.iter().filter_map(|held| leased(it.machine, held)));
                }
            }
        }
        false
    }

    /// A lease has been granted to that machine, or with none, has ended.
    pub(super) fn move_line_on(&mut self, file: FileId, granted_to: Option<MachineId>) {
        let Some(mut line) = line_of(self.tables, file, self.now()) else { return };
        line.waiters.retain(|it| Some(it.machine) != granted_to);
        *if granted_to.is_some() { &mut line.granted } else { &mut line.freed } = self.now();
        match line.waiters.is_empty() {
            true => self.tables.delete(&keys::lock_waiters(file)),
            false => self.tables.put_row(&keys::lock_waiters(file), &line),
        }
    }
}

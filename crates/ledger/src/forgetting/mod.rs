//! The hub forgets, so that it grows with what is kept and not with what was ever saved.
//!
//! A round of the collector begins a sweep, once a week. The leader searches its own view, and proposes
//! only what it finds. A sweep takes what had expired before the last one began.

mod audit;
mod histories;
pub mod lifetimes;
pub mod positions;
pub mod verdicts;

use serde::{Deserialize, Serialize};

use self::histories::Judge;
pub(crate) use self::histories::forget_places;
use crate::limits::FORGETTING_INTERVAL;
use crate::rows::{RawRow, Rows, RowsMut};
use crate::tree::Stored;
use crate::{Cursor, Needless, Refusal, Rules, SweepStep, Tables, TablesMut, Time, keys};

/// The audit follows the notes that forgetting history leaves.
const PASSES: [&[u8]; 5] =
    [keys::HISTORIES, keys::AUDIT, keys::AUDIT_NOTES, keys::POSITIONS, keys::VERDICTS];
/// A step ends with the page that has this many rows to change, so that commits wait little for it.
const PAGE_ROWS: usize = 1024;
const MAX_PAGES_PER_STEP: usize = 64;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Horizon {
    pub time: Time,
    pub index: u64,
    pub collected_round: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Sweep {
    began: Horizon,
    last_began: Horizon,
    /// A whole key. `None` once it is over.
    next: Option<Cursor>,
}

pub fn begin_if_due(tables: &mut impl TablesMut, now: Horizon) {
    let last: Sweep = tables.row(keys::FORGETTING).unwrap_or_default();
    // Either way, as a clock may once have been ahead.
    let rest = now.time.since(last.began.time).max(last.began.time.since(now.time));
    if last.next.is_none() && rest >= FORGETTING_INTERVAL {
        let sweep = Sweep { began: now, last_began: last.began, next: Some(cursor(PASSES[0])) };
        tables.put_row(keys::FORGETTING, &sweep);
    }
}

fn cursor(key: &[u8]) -> Cursor {
    Cursor(key.to_vec().into())
}

/// The next step of the sweep that is under way.
pub fn search(view: &impl Tables) -> Option<SweepStep> {
    let Sweep { last_began: horizon, next, .. } = view.row(keys::FORGETTING)?;
    let mut step = SweepStep { from: next.clone()?, found: Vec::new(), next };
    let (judge, mut weight) = (Judge::new(view, Rules::LATEST, horizon), 0);
    for _ in 0..MAX_PAGES_PER_STEP {
        let Some(from) = step.next.take_if(|_| weight < PAGE_ROWS) else { break };
        let pass = PASSES.iter().position(|it| from.0.starts_with(it)).unwrap_or(0);
        let mut rows = view.raw_rows(PASSES[pass], &from.0, PAGE_ROWS + 1);
        step.next = match rows.len() > PAGE_ROWS {
            true => rows.pop().map(|(key, _)| cursor(&key)),
            false => PASSES.get(pass + 1).copied().map(cursor),
        };
        for (found, rows) in search_page(view, &judge, PASSES[pass], &rows) {
            step.found.push(found);
            weight += rows;
        }
    }
    step.found.dedup();
    Some(step)
}

/// Each with the number of rows that it stands for.
fn search_page(
    view: &impl Tables,
    judge: &Judge,
    pass: &[u8],
    rows: &[RawRow],
) -> Vec<(Needless, usize)> {
    let each = |find: &dyn Fn(&RawRow) -> Option<Needless>, weight| {
        rows.iter().filter_map(|row| Some((find(row)?, weight))).collect()
    };
    match pass {
        keys::HISTORIES => judge.search(view, rows),
        keys::AUDIT => each(&|(_, row)| audit::search(view, row), 1),
        keys::AUDIT_NOTES => each(&|(_, row)| Some(audit::as_needless(row)), 1),
        keys::POSITIONS => {
            each(&|(key, _)| positions::search(key, judge.horizon), positions::GROUP as usize)
        }
        _ => verdicts::search(view, rows),
    }
}

/// Returns the files that have gone altogether.
pub fn forget(
    tables: &mut impl TablesMut,
    rules: Rules,
    step: &SweepStep,
) -> Result<Vec<Stored>, Refusal> {
    let sweep = tables.row::<Sweep>(keys::FORGETTING);
    let sweep = sweep.filter(|it| it.next.as_ref() == Some(&step.from)).ok_or(Refusal::Stale)?;
    let (judge, mut gone) = (Judge::new(tables, rules, sweep.last_began), Vec::new());
    for &found in &step.found {
        match found {
            Needless::History(first, count) => gone.extend(judge.forget(tables, first, count)),
            Needless::Audit(number) => audit::forget(tables, number),
            Needless::Note(file, time) => tables.delete(&keys::audit_note(file, time)),
            Needless::Positions(index) => positions::pack(tables, index, judge.horizon),
            Needless::Verdicts(sender, op) => verdicts::pack(tables, sender, op),
        }
    }
    tables.put_row(keys::FORGETTING, &Sweep { next: step.next.clone(), ..sweep });
    Ok(gone)
}

/// The big-endian numbers after a key's letter.
fn numbers_in<const N: usize>(key: &[u8]) -> Option<[u64; N]> {
    let (numbers, []) = key[1..].as_chunks() else { return None };
    <[_; N]>::try_from(numbers).ok().map(|all| all.map(u64::from_be_bytes))
}

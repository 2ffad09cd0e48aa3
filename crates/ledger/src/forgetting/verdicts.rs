//! A plain verdict shrinks to one bit, once its sender has been back to hear it.
//!
//! The bits are exact, and trust no workstation. So an old copy of a disk, however old, has each
//! operation that was decided answered as a repeat, and each that was never sent judged.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use super::numbers_in;
use crate::rows::{RawRow, Rows, RowsMut, decode};
use crate::{ByteBuf, Needless, OpId, Refusal, Tables, TablesMut, Time, Verdict, keys, span};

/// Sequence numbers in one row of bits.
const GROUP: u64 = 1024;

#[derive(Default, Serialize, Deserialize)]
struct Decided {
    bits: ByteBuf,
    /// When the last was set. The verdicts stay until their sender has renewed its span since.
    noted: Time,
}

impl Decided {
    fn key(sender: MachineId, op: OpId) -> keys::Key {
        keys::decided(sender, first_of_group(op))
    }

    fn of(tables: &impl Tables, sender: MachineId, op: OpId) -> Self {
        tables.row(&Self::key(sender, op)).unwrap_or_default()
    }

    fn place(op: OpId) -> (usize, u8) {
        ((op.sequence % GROUP / 8) as usize, 1 << (op.sequence % 8))
    }

    fn has(&self, op: OpId) -> bool {
        let (at, bit) = Self::place(op);
        self.bits.get(at).is_some_and(|byte| byte & bit != 0)
    }

    fn set(&mut self, op: OpId, is_decided: bool) {
        let (at, bit) = Self::place(op);
        if self.bits.len() <= at {
            self.bits.resize(at + 1, 0);
        }
        self.bits[at] = if is_decided { self.bits[at] | bit } else { self.bits[at] & !bit };
    }

    fn has_all(&self, verdicts: &[Plain]) -> bool {
        verdicts.iter().all(|it| self.has(it.op))
    }

    fn is_heard(&self, tables: &impl Tables, sender: MachineId) -> bool {
        span(tables, sender).is_none_or(|it| it.is_given_up || it.since > self.noted)
    }
}

fn first_of_group(op: OpId) -> OpId {
    OpId { sequence: op.sequence / GROUP * GROUP, ..op }
}

/// One that has been forgotten is [`Verdict::Done`].
pub fn verdict_of(tables: &impl Tables, sender: MachineId, op: OpId) -> Option<Verdict> {
    let forgotten = || Decided::of(tables, sender, op).has(op).then_some(Verdict::Done);
    tables.row(&keys::verdict(sender, op)).or_else(forgotten)
}

/// A verdict that may be forgotten. Conflicts, reservations and other refusals are few, and stay.
struct Plain {
    sender: MachineId,
    op: OpId,
    /// A lock that was refused changed nothing, and must never be answered as granted.
    may_be_judged_again: bool,
}

impl Plain {
    fn of((key, row): &RawRow) -> Option<Self> {
        let [sender, incarnation, sequence] = numbers_in(key)?;
        let may_be_judged_again = match decode(row) {
            Verdict::Committed { .. } | Verdict::Kept { .. } | Verdict::Done => false,
            Verdict::Refused(Refusal::Locked { .. }) => true,
            _ => return None,
        };
        let (sender, op) = (MachineId(sender), OpId { incarnation, sequence });
        Some(Self { sender, op, may_be_judged_again })
    }

    fn group(&self) -> Needless {
        Needless::Verdicts(self.sender, first_of_group(self.op))
    }
}

pub(super) fn search(tables: &impl Tables, rows: &[RawRow]) -> Vec<(Needless, usize)> {
    let has_work = |group: &&[Plain]| {
        let decided = Decided::of(tables, group[0].sender, group[0].op);
        !decided.has_all(group) || decided.is_heard(tables, group[0].sender)
    };
    let plain = Vec::from_iter(rows.iter().filter_map(Plain::of));
    let groups = plain.chunk_by(|a, b| a.group() == b.group()).filter(has_work);
    groups.map(|group| (group[0].group(), group.len())).collect()
}

pub(super) fn pack(tables: &mut impl TablesMut, sender: MachineId, op: OpId) {
    let (first, mut group) = (first_of_group(op), Vec::new());
    let last = keys::verdict(sender, OpId { sequence: first.sequence + (GROUP - 1), ..op });
    tables.scan(&keys::verdict(sender, first), &keys::end_of(&last), &mut |key, row| {
        group.extend(Plain::of(&(key.to_vec(), row.to_vec())));
        std::ops::ControlFlow::Continue(())
    });
    let mut decided = Decided::of(tables, sender, op);
    if !decided.has_all(&group) {
        group.iter().for_each(|it| decided.set(it.op, true));
        decided.noted = crate::time(tables);
    } else if decided.is_heard(tables, sender) {
        for it in &group {
            decided.set(it.op, !it.may_be_judged_again);
            tables.delete(&keys::verdict(sender, it.op));
        }
    }
    tables.put_row(&Decided::key(sender, op), &decided);
}

//! Workstations that joined in a history which the hub has lost. They are no members, and may have
//! built saves on any version from before the loss. So each holds them all, until its queue has
//! joined again or an admin lets go of it.

use std::collections::BTreeMap;

use rushes_format::MachineId;

use crate::access::member;
use crate::rows::{Rows, RowsMut};
use crate::sparing::is_succeeded;
use crate::{Span, Tables, TablesMut, Time, keys};

/// Stands for whoever may have joined in a history that cannot be read.
pub const UNKNOWN: (MachineId, &str) = (MachineId(u64::MAX), "unknown-workstations");

/// Each one's name, and when the hub learnt of it.
type Strangers = BTreeMap<MachineId, (String, Time)>;

fn all(tables: &impl Tables) -> Strangers {
    let mut all: Strangers = tables.row(keys::STRANGERS).unwrap_or_default();
    all.retain(|id, _| member(tables, *id).is_none() && !is_succeeded(tables, *id));
    all
}

pub fn add(tables: &mut impl TablesMut, (id, name): (MachineId, &str), now: Time) {
    let mut all = all(tables);
    all.insert(id, (name.into(), now));
    tables.put_row(keys::STRANGERS, &all);
}

pub fn remove(tables: &mut impl TablesMut, id: MachineId) {
    let mut all = all(tables);
    if all.remove(&id).is_some() {
        tables.put_row(keys::STRANGERS, &all);
    }
}

pub fn name_of(tables: &impl Tables, id: MachineId) -> Option<String> {
    Some(all(tables).remove(&id)?.0)
}

pub fn names(tables: &impl Tables) -> Vec<(MachineId, String)> {
    all(tables).into_iter().map(|(id, (name, _))| (id, name)).collect()
}

/// Every workstation's span, and theirs.
pub fn with_their_spans(tables: &impl Tables) -> Vec<Span> {
    let span = |(machine, (_, until))| Span {
        machine,
        since: Time::ZERO,
        until,
        renewed: until,
        is_given_up: false,
    };
    crate::tenure::spans(tables).into_iter().chain(all(tables).into_iter().map(span)).collect()
}

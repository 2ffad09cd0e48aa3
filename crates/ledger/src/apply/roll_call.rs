//! A recovered hub may have lost a reservation, which its absent holder still relies on. So it
//! grants none until every workstation has heard where the hub now stands, or an admin overrules.

use std::collections::BTreeSet;

use rushes_format::{MachineId, Role};
use serde::{Deserialize, Serialize};

use super::{Step, invalid};
use crate::access::{Caller, member, members};
use crate::rows::{Rows, RowsMut, knows};
use crate::{Member, Position, Refusal, Tables, TablesMut, keys};

/// In a refusal.
const MAX_NAMED: usize = 5;

#[derive(Default, Serialize, Deserialize)]
struct RollCall {
    /// The log index of the recovery.
    index: u64,
    awaited: BTreeSet<MachineId>,
}

fn roll_call(tables: &impl Tables) -> RollCall {
    tables.row(keys::ROLL_CALL).unwrap_or_default()
}

/// The workstations that new reservations wait for.
pub fn unreported(tables: &impl Tables) -> Vec<Member> {
    let awaited = roll_call(tables).awaited.into_iter().filter_map(|id| member(tables, id));
    awaited.filter(|it| it.revoked.is_none() && it.departed.is_none()).collect()
}

/// Those of them that have `followed` the hub to its recovery, or beyond.
pub fn reported(
    tables: &impl Tables,
    followed: impl Fn(MachineId) -> Option<Position>,
) -> Vec<MachineId> {
    let RollCall { index, awaited } = roll_call(tables);
    let is_past = |at: Position| at.index >= index && knows(tables, at);
    awaited.into_iter().filter(|it| followed(*it).is_some_and(is_past)).collect()
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn begin_roll_call(&mut self) {
        if self.rules >= crate::Rules::Eighth {
            let may_hold = |it: &Member| it.role == Role::Workstation && it.revoked.is_none();
            let awaited =
                members(self.tables).into_iter().filter(may_hold).map(|it| it.id).collect();
            let index = self.head.position.index;
            self.tables.put_row(keys::ROLL_CALL, &RollCall { index, awaited });
        }
    }

    pub(super) fn note_reports(
        &mut self,
        caller: &Caller,
        reports: &[(MachineId, Position)],
    ) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        let mut call = roll_call(self.tables);
        let reports = std::collections::BTreeMap::from_iter(reports.iter().copied());
        for machine in reported(self.tables, |it| reports.get(&it).copied()) {
            call.awaited.remove(&machine);
        }
        self.tables.put_row(keys::ROLL_CALL, &call);
        Ok(())
    }

    pub(super) fn allow_reservations(&mut self, caller: &Caller) -> Result<(), Refusal> {
        caller.require_admin()?;
        if let Some(names) = self.unreported_names() {
            self.audit(&caller.author, "allow-reservations", format!("without {names}"));
        }
        self.tables.delete(keys::ROLL_CALL);
        Ok(())
    }

    pub(super) fn require_all_reported(&self) -> Result<(), Refusal> {
        let Some(names) = self.unreported_names() else { return Ok(()) };
        Err(invalid(format!(
            "the hub has been recovered, and {names} may hold a reservation that it has lost. Try \
             again once every workstation has been online, or ask an administrator to run \
             `rushes admin allow-reservations`"
        )))
    }

    fn unreported_names(&self) -> Option<String> {
        let all = Vec::from_iter(unreported(self.tables).into_iter().map(|it| it.name));
        let (named, rest) = all.split_at(all.len().min(MAX_NAMED));
        let rest = if rest.is_empty() { String::new() } else { format!(" or {} more", rest.len()) };
        (!all.is_empty()).then(|| named.join(", ") + &rest)
    }
}

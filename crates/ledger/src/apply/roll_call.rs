//! A recovered hub may have lost a reservation, which its absent holder still relies on. So it
//! grants none until every workstation has heard where the hub now stands, or an admin overrules.
//! Where it cannot tell who joined in the history that it has lost, only an admin can end the wait.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::{MachineId, Role};
use serde::{Deserialize, Serialize};

use super::{Step, invalid};
use crate::access::{Caller, member, members};
use crate::rows::{Rows, RowsMut, knows};
use crate::{Member, Position, Refusal, Registered, Rules, Tables, TablesMut, keys};

/// In a refusal.
const MAX_NAMED: usize = 5;
const UNKNOWN: &str = "any workstation that joined in the lost history";

#[derive(Default, Serialize, Deserialize)]
struct RollCall {
    /// The log index of the recovery.
    index: u64,
    awaited: BTreeSet<MachineId>,
    /// The names of those among them that joined in the lost history.
    #[serde(default)]
    strangers: BTreeMap<MachineId, String>,
    #[serde(default)]
    awaits_admin: bool,
    /// No store has said yet whether the recovery was from an older copy of the bucket.
    #[serde(default)]
    doubts_bucket: bool,
}

fn roll_call(tables: &impl Tables) -> RollCall {
    tables.row(keys::ROLL_CALL).unwrap_or_default()
}

fn may_hold(it: &Member) -> bool {
    it.role == Role::Workstation && it.revoked.is_none() && it.departed.is_none()
}

/// The names of the workstations that new reservations wait for.
pub fn unreported(tables: &impl Tables) -> Vec<String> {
    let RollCall { awaited, mut strangers, awaits_admin, .. } = roll_call(tables);
    let names = awaited.into_iter().filter_map(|id| match member(tables, id) {
        Some(known) => may_hold(&known).then_some(known.name),
        None => strangers.remove(&id),
    });
    awaits_admin.then(|| UNKNOWN.into()).into_iter().chain(names).collect()
}

/// Whom a hub that gives this history up must wait for.
pub(super) fn register(tables: &impl Tables) -> impl Iterator<Item = Registered> {
    let RollCall { strangers, awaits_admin, .. } = roll_call(tables);
    let known = members(tables).into_iter().filter(may_hold).map(|it| (it.id, it.name));
    let enrolled = known.chain(strangers).map(|(id, name)| Registered::Enrolled(id, name));
    enrolled.chain(awaits_admin.then_some(Registered::Unread))
}

/// Those of them that have `followed` the hub to its recovery, or beyond.
pub fn reported(
    tables: &impl Tables,
    followed: impl Fn(MachineId) -> Option<Position>,
) -> Vec<MachineId> {
    let RollCall { index, awaited, .. } = roll_call(tables);
    let is_past = |at: Position| at.index >= index && knows(tables, at);
    awaited.into_iter().filter(|it| followed(*it).is_some_and(is_past)).collect()
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn begin_roll_call(&mut self) {
        if self.rules >= Rules::Eighth {
            let is_called = |it: &Member| it.role == Role::Workstation && it.revoked.is_none();
            let called = members(self.tables).into_iter().filter(is_called).map(|it| it.id);
            let earlier = roll_call(self.tables);
            let call = RollCall {
                index: self.head.position.index,
                awaited: called.chain(earlier.strangers.keys().copied()).collect(),
                doubts_bucket: self.rules >= Rules::Ninth,
                ..earlier
            };
            self.tables.put_row(keys::ROLL_CALL, &call);
        }
    }

    pub(super) fn await_strangers(&mut self, lines: &[Registered]) {
        let strangers = BTreeMap::from_iter(lines.iter().filter_map(|line| match line {
            Registered::Enrolled(id, name) if member(self.tables, *id).is_none() => {
                Some((*id, name.clone()))
            }
            _ => None,
        }));
        for (id, name) in &strangers {
            self.hold_for((*id, name));
        }
        if !strangers.is_empty() {
            let mut call = roll_call(self.tables);
            call.awaited.extend(strangers.keys());
            call.strangers.extend(strangers);
            self.tables.put_row(keys::ROLL_CALL, &call);
        }
    }

    /// Its hold outlasts the roll call, which an admin may end just to have reservations again.
    fn hold_for(&mut self, stranger: (MachineId, &str)) {
        let now = self.now();
        crate::strangers::add(self.tables, stranger, now);
    }

    pub(super) fn await_admins_word(&mut self) {
        self.hold_for(crate::strangers::UNKNOWN);
        let call = RollCall { awaits_admin: true, ..roll_call(self.tables) };
        self.tables.put_row(keys::ROLL_CALL, &call);
    }

    /// A store has stamped the bucket, which it found to be an older copy if `is_copy`.
    pub(super) fn end_doubt_of_bucket(&mut self, is_copy: bool) {
        let mut call = roll_call(self.tables);
        if std::mem::take(&mut call.doubts_bucket) {
            self.tables.put_row(keys::ROLL_CALL, &call);
            if is_copy {
                self.await_admins_word();
            }
        }
    }

    pub(super) fn note_reports(
        &mut self,
        caller: &Caller,
        reports: &[(MachineId, Position)],
    ) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        let mut call = roll_call(self.tables);
        let reports = BTreeMap::from_iter(reports.iter().copied());
        for machine in reported(self.tables, |it| reports.get(&it).copied()) {
            call.awaited.remove(&machine);
            call.strangers.remove(&machine);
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
        let all = unreported(self.tables);
        let (named, rest) = all.split_at(all.len().min(MAX_NAMED));
        let rest = if rest.is_empty() { String::new() } else { format!(" or {} more", rest.len()) };
        (!all.is_empty()).then(|| named.join(", ") + &rest)
    }
}

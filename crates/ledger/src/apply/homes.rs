//! Where each workstation's data folder runs. Its reservations and locks belong to that place, and a
//! copy of the folder, which is the same machine to every other rule, is kept out while they last.

use rushes_format::MachineId;

use super::Step;
use super::locks::leases_of;
use crate::access::Caller;
use crate::rows::{Rows, RowsMut};
use crate::{Home, Refusal, Reservation, Tables, TablesMut, Time, keys};

/// Where the machine last ran, if it has said.
pub fn home(tables: &impl Tables, machine: MachineId) -> Option<Home> {
    tables.row(&keys::home(machine))
}

/// Whether the machine has a reservation or a lock, at `now`, from another place than `here`.
pub fn holds_elsewhere(tables: &impl Tables, machine: MachineId, here: &Home, now: Time) -> bool {
    let is_held = |it: &Reservation| it.holder.machine == machine && it.until > now;
    home(tables, machine).is_some_and(|last| !last.is_same(here))
        && (tables.all(keys::RESERVATIONS).iter().any(is_held)
            || leases_of(tables, machine).iter().any(|(_, until)| *until > now))
}

/// Whether the machine has a reservation, at `now`, that it asked for after its disk had `token`.
pub fn has_reserved_since(
    tables: &impl Tables,
    machine: MachineId,
    token: Time,
    now: Time,
) -> bool {
    let all = tables.all::<Reservation>(keys::RESERVATIONS);
    let mut held = all.iter().filter(|it| it.holder.machine == machine && it.until > now);
    held.any(|it| tables.row(&keys::token(it.id)) > Some(token))
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn raise_token(&mut self, caller: &Caller, token: Time) -> Result<(), Refusal> {
        for Reservation { id, holder, .. } in self.tables.all(keys::RESERVATIONS) {
            let key = keys::token(id);
            if holder.machine == caller.author.machine && self.tables.row(&key) < Some(token) {
                self.tables.put_row(&key, &token);
            }
        }
        Ok(())
    }

    pub(super) fn move_in(&mut self, caller: &Caller, here: &Home) -> Result<(), Refusal> {
        let machine = caller.author.machine;
        if holds_elsewhere(self.tables, machine, here, self.now()) {
            return Err(Refusal::Forbidden);
        }
        if home(self.tables, machine).is_some_and(|last| !last.is_same(here)) {
            self.end_leases_of(caller);
            self.audit(&caller.author, "move", "runs from another computer or folder".into());
        }
        let here = here.after(home(self.tables, machine));
        self.tables.put_row(&keys::home(machine), &here);
        Ok(())
    }
}

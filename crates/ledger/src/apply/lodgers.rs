//! A gateway's people have workstations of their own on its computer, which are revoked with it.

use rushes_format::{MachineId, Role};

use super::Step;
use crate::access::{Caller, member, members};
use crate::rows::{Rows, RowsMut};
use crate::{Refusal, TablesMut, keys};

impl<T: TablesMut> Step<'_, T> {
    /// Nothing undoes it, since whoever steals the computer has the lodger's key.
    pub(super) fn lodge(&mut self, caller: &Caller, host: MachineId) -> Result<(), Refusal> {
        let workstation = |id| member(self.tables, id).filter(|it| it.role == Role::Workstation);
        let own = workstation(caller.author.machine).ok_or(Refusal::Forbidden)?;
        let has_gone = workstation(host).ok_or(Refusal::NotFound)?.revoked.is_some();
        self.tables.put_row(&keys::lodger(host, own.id), &own.id);
        if has_gone && members(self.tables).iter().all(|it| it.replaces != Some(host)) {
            self.revoke_lodgers(caller, host);
        }
        Ok(())
    }

    pub(super) fn revoke_lodgers(&mut self, caller: &Caller, host: MachineId) {
        for id in self.tables.all(&keys::lodgers(host)) {
            if let Some(lodger) = member(self.tables, id).filter(|it| it.revoked.is_none()) {
                self.strike_off(&caller.author, lodger);
            }
        }
    }
}

//! Workstations that are thrown away: they leave when they stop, and expire when they fall silent.
//!
//! Departing is not revoking. Every machine keeps every revocation for good, and each changes the
//! offices' keys. A departed workstation only moves to a table that nothing goes through, so that a
//! year of them slows nothing, and it may come back to deliver its saves.

use rushes_format::{MachineId, Role};

use super::members::author_of;
use super::{Step, invalid};
use crate::access::{Caller, member};
use crate::limits::{MAX_LABEL_BYTES, MAX_LISTED_IDS, MIN_EPHEMERAL_SILENCE};
use crate::rows::RowsMut;
use crate::{Author, Invitation, Member, Refusal, TablesMut, keys};

pub(super) fn check_invitation(it: &Invitation) -> Result<(), Refusal> {
    let Some(silence) = it.ephemeral else { return Ok(()) };
    if it.role != Role::Workstation || it.user.is_none() || it.admin || it.replace.is_some() {
        return Err(invalid(
            "an ephemeral invitation is for one user's workstations, replaces none, and makes no admin",
        ));
    }
    if silence < MIN_EPHEMERAL_SILENCE {
        let least = MIN_EPHEMERAL_SILENCE.as_secs();
        return Err(invalid(format!("a node may be silent for {least} seconds at least")));
    }
    Ok(())
}

impl<T: TablesMut> Step<'_, T> {
    /// Its own if that is free, and otherwise with part or all of its id.
    pub(super) fn unused_name(&self, member: &Member) -> String {
        let id = format!("{:016x}", member.id.0);
        let with = |digits: usize| {
            let end = member.name.floor_char_boundary(MAX_LABEL_BYTES - digits - 1);
            format!("{}-{}", &member.name[..end], &id[..digits])
        };
        let shorter = [member.name.clone(), with(6)];
        shorter.into_iter().find(|it| self.named(it).is_none()).unwrap_or_else(|| with(id.len()))
    }

    pub(super) fn leave_studio(&mut self, caller: &Caller) -> Result<(), Refusal> {
        let own = member(self.tables, caller.author.machine).filter(|it| it.ephemeral.is_some());
        self.depart(&caller.author, "leave", own.ok_or(Refusal::Forbidden)?);
        Ok(())
    }

    pub(super) fn expire_silent(
        &mut self,
        caller: &Caller,
        machines: &[MachineId],
    ) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        for &id in machines.iter().take(MAX_LISTED_IDS) {
            if let Some(silent) = member(self.tables, id).filter(|it| it.ephemeral.is_some()) {
                self.depart(&caller.author, "expire-node", silent);
            }
        }
        Ok(())
    }

    /// Its locks are left to lapse, as it may count on them until then.
    fn depart(&mut self, by: &Author, how: &str, member: Member) {
        if member.revoked.is_some() || member.departed.is_some() {
            return;
        }
        self.audit(by, how, member.name.clone());
        self.tables.delete(&keys::member_named(&member.name));
        self.end_reservations_of(member.id);
        self.end_holds(member.id);
        self.put_member(Member { departed: Some(self.now()), ..member });
    }

    pub(super) fn come_back(&mut self, machine: MachineId) {
        let Some(old) = member(self.tables, machine).filter(|it| it.departed.is_some()) else {
            return;
        };
        let member = Member { name: self.unused_name(&old), departed: None, ..old };
        self.tables.put_row(&keys::member_named(&member.name), &member.id);
        self.audit(&author_of(&member), "return", member.name.clone());
        self.put_member(member);
    }
}

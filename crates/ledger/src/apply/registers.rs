//! Revocations, withdrawn rights and broken reservations outlast the hub's history, in the
//! [`Register`] of the history that a restore gives up. Up to the fifth edition the bucket kept those.
//!
//! A register from a history that this hub has lost can only take away. Each is heeded once, so that
//! what an admin gives back afterwards stays.

use rushes_format::Role;

use super::Step;
use crate::access::{Caller, member, members};
use crate::rows::{Rows, RowsMut, knows, position};
use crate::tree::Tree;
use crate::{
    BrokenReservation, Refusal, Register, Registered, Reservation, Tables, TablesMut, Time, User,
    keys,
};

/// A page ends with the line that takes it past this. It must fit one object, and one log entry.
const PAGE_BYTES: usize = 1 << 20;

/// The register as it stands.
pub fn register(tables: &impl Tables) -> Vec<Register> {
    // A replica that has begun a new generation is the hub, whatever the old one thought.
    let revoked =
        members(tables).into_iter().filter(|it| it.revoked.is_some() && it.role != Role::Hub);
    let users = tables.all(keys::USERS).into_iter().map(Registered::User);
    let broken = tables.all(keys::BROKEN_RESERVATIONS).into_iter().map(Registered::Broken);
    let (mut pages, mut bytes) = (Vec::<Register>::new(), PAGE_BYTES);
    for line in revoked
        .map(Registered::Revoked)
        .chain(users)
        .chain(broken)
        .chain(super::roll_call::register(tables))
    {
        if bytes >= PAGE_BYTES {
            pages.push(Register {
                position: position(tables),
                page: pages.len() as u64,
                lines: Vec::new(),
            });
            bytes = 0;
        }
        bytes += rushes_format::codec::encoded_bytes(&line);
        pages.last_mut().expect("one was just added").lines.push(line);
    }
    pages
}

pub fn is_unheeded(tables: &impl Tables, register: &Register) -> bool {
    !knows(tables, register.position) && tables.get(&keys::heeded(register)).is_none()
}

/// Whether history was lost, and the bucket not read since.
pub fn awaits_registers(tables: &impl Tables) -> bool {
    tables.get(keys::AWAITS_REGISTERS).is_some()
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn await_registers(&mut self) {
        if self.rules < crate::Rules::Sixth
            && members(self.tables).iter().any(|it| it.role == Role::Store && it.revoked.is_none())
        {
            self.tables.put_row(keys::AWAITS_REGISTERS, &());
        }
    }

    pub(super) fn stop_awaiting_registers(&mut self, caller: &Caller) -> Result<(), Refusal> {
        caller.require_admin()?;
        self.tables.delete(keys::AWAITS_REGISTERS);
        Ok(())
    }

    pub(super) fn heed(&mut self, caller: &Caller, register: &Register) -> Result<(), Refusal> {
        if member(self.tables, caller.author.machine).is_none_or(|it| it.role != Role::Hub) {
            return Err(Refusal::Forbidden);
        }
        caller.require_admin()?;
        if register.lines.contains(&Registered::Unread) {
            self.await_admins_word();
        }
        if !is_unheeded(self.tables, register) {
            return Ok(());
        }
        self.tables.put_row(&keys::heeded(register), &());
        self.await_strangers(&register.lines);
        for line in &register.lines {
            match line {
                // It joined in the lost history too, and other machines must still refuse it.
                Registered::Revoked(it) if member(self.tables, it.id).is_none() => {
                    self.put_member(it.clone())
                }
                // Those of a gateway's people who went with it have lines of their own.
                Registered::Revoked(it) if self.rules >= crate::Rules::Ninth => {
                    if let Some(it) = member(self.tables, it.id).filter(|it| it.revoked.is_none()) {
                        self.strike_off(&caller.author, it);
                    }
                }
                Registered::Revoked(it) => self.revoke(caller, it.id)?,
                Registered::User(later) => self.confine(caller, later),
                Registered::Broken(it) => self.break_again(caller, it)?,
                Registered::Enrolled(..) | Registered::Unread => {}
            }
        }
        Ok(())
    }

    /// Ends a reservation that its holder has not given back.
    pub(super) fn take_away(&mut self, reservation: Reservation) {
        for old in self.tables.all::<BrokenReservation>(keys::BROKEN_RESERVATIONS) {
            if old.until <= self.now() {
                self.tables.delete(&keys::broken_reservation(old.id, old.holder));
            }
        }
        let (id, holder, until) = (reservation.id, reservation.holder.machine, reservation.until);
        let broken = BrokenReservation { id, holder, until };
        self.tables.put_row(&keys::broken_reservation(id, holder), &broken);
        self.end_reservation(reservation);
    }

    fn break_again(&mut self, caller: &Caller, broken: &BrokenReservation) -> Result<(), Refusal> {
        let BrokenReservation { id, holder, .. } = *broken;
        if self.reservation(id).is_some_and(|it| it.holder.machine == holder) {
            self.break_reservation(caller, id)?;
        }
        // Its grant may be lost too, and its holder may ask for it again.
        self.note_end_of(id, holder, Time::NEVER);
        self.tables.put_row(&keys::broken_reservation(id, holder), broken);
        Ok(())
    }

    fn confine(&mut self, caller: &Caller, later: &User) {
        let Some(before) = self.tables.row::<User>(&keys::user(&later.name)) else { return };
        let (admin, all_projects) =
            (before.admin && later.admin, later.all_projects && before.may_create_projects());
        // A right to every project stands in for a grant only if it is itself being taken away.
        let backing = |side: &User, project| {
            let goes = (side.admin && !admin) || (side.all_projects && !admin && !all_projects);
            match goes || self.rules < crate::Rules::Ninth {
                true => side.access(project),
                false => side.projects.get(&project).copied(),
            }
        };
        let kept = before.projects.keys().chain(later.projects.keys()).filter_map(|&project| {
            let exists = project == crate::FileId::ROOT || self.tables.stored(project).is_some();
            Some((
                project,
                backing(&before, project).min(backing(later, project)).filter(|_| exists)?,
            ))
        });
        let user =
            User { name: before.name.clone(), admin, all_projects, projects: kept.collect() };
        if user != before {
            let detail = format!("{}: no more than in the lost history", user.name);
            self.audit(&caller.author, "rights", detail);
            let admin = (user.admin != before.admin).then_some(user.admin);
            let all = (user.all_projects != before.all_projects).then_some(user.all_projects);
            self.withdraw_invitations_of_user(&caller.author, &before, admin, all);
            self.put_user(user);
        }
    }
}

//! A hub that has been restored. It cannot tell whether its bucket has gone back too, so it trusts
//! nothing that a lost history may have given out or taken away.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use super::Step;
use crate::access::{Caller, member};
use crate::forgetting::verdicts::verdict_of;
use crate::limits::MAX_FORMER_IDS;
use crate::rows::{Rows, RowsMut};
use crate::{
    DrivePath, FileId, Invitation, NoticeKind, OpId, Refusal, Reservation, Tables, TablesMut, Time,
    User, Verdict, keys,
};

/// More than any hub grants, so numbers that start from the time are above every earlier one.
const RESERVATIONS_PER_MS: u64 = 1000;
/// How far a lost history may have gone past a machine's last proof of it.
const MAX_UNPROVED_MS: u64 = 1000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Recovery {
    /// Reservations with lower numbers were granted before history was last lost.
    pub first_new_reservation: u64,
    /// Of the fifth edition only, like all that follow `began`.
    pub is_given_up: bool,
    /// When the loss was last noted. Zero if there has been none.
    #[serde(default)]
    pub began: Time,
    /// The log index at which it was noted.
    #[serde(default)]
    pub index: u64,
    /// The hub has gone back to a release that kept no order, and may have lost its changes too.
    /// They may still be away at the next loss, unless an admin has given up.
    #[serde(default)]
    pub spans_upgrade: bool,
    /// A workstation has been revoked since, and not just again from the bucket's register.
    #[serde(default)]
    pub has_revoked: bool,
    /// A workstation has found history missing, and every user has been told.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_announced: bool,
}

/// When the hub last noted that it had lost history.
pub fn loss_noted_at(tables: &impl Tables) -> Time {
    tables.row::<Recovery>(keys::RECOVERY).unwrap_or_default().began
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn recovery(&self) -> Recovery {
        self.tables.row(keys::RECOVERY).unwrap_or_default()
    }

    pub(super) fn highest_number(&self) -> u64 {
        self.head.last_reservation.max(self.now().0.saturating_mul(RESERVATIONS_PER_MS))
    }

    pub(super) fn require_hub(&self, caller: &Caller) -> Result<(), Refusal> {
        if member(self.tables, caller.author.machine).is_none_or(|it| it.user.is_some()) {
            return Err(Refusal::Forbidden);
        }
        caller.require_admin()
    }

    /// The hub went back without knowing it, and may have granted reservations since.
    pub(super) fn note_loss(&mut self, caller: &Caller, reached: Time) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        if reached <= self.recovery().began {
            return Ok(());
        }
        self.begin_recovery(caller)?;
        let active = self.tables.all::<Reservation>(keys::RESERVATIONS);
        let first = active.iter().find(|it| it.granted > reached).map(|it| it.id.0);
        // A lone replica's log time can lag until it has heard the workstations.
        let lost = (reached.0.saturating_add(MAX_UNPROVED_MS)).saturating_mul(RESERVATIONS_PER_MS);
        self.head.last_reservation = self.head.last_reservation.max(lost);
        let recovery = Recovery {
            first_new_reservation: first.unwrap_or(self.head.last_reservation.saturating_add(1)),
            began: self.now().max(reached),
            ..self.recovery()
        };
        self.tables.put_row(keys::RECOVERY, &recovery);
        Ok(())
    }

    /// A workstation that was off cannot tell by itself, and nor can the hub.
    pub(super) fn announce_loss(&mut self, caller: &Caller) -> Verdict {
        let recovery = self.recovery();
        if recovery.began > Time::ZERO && !recovery.is_announced {
            self.tables.put_row(keys::RECOVERY, &Recovery { is_announced: true, ..recovery });
            for User { name, .. } in self.tables.all(keys::USERS) {
                let about = (FileId::ROOT, DrivePath::default());
                self.add_notice(
                    &caller.author,
                    &name,
                    (about.0, about.1, None),
                    NoticeKind::HistoryLost,
                    None,
                );
            }
        }
        Verdict::Done
    }

    pub(super) fn turn_recovery_back(&mut self) {
        if self.recovery().began > self.now() {
            self.tables.put_row(keys::RECOVERY, &Recovery { began: self.now(), ..self.recovery() });
        }
    }

    pub(super) fn begin_recovery(&mut self, caller: &Caller) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        self.head.last_reservation = self.highest_number();
        let first_new_reservation = self.head.last_reservation + 1;
        let recovery = Recovery {
            first_new_reservation,
            is_given_up: false,
            has_revoked: false,
            is_announced: false,
            began: self.now(),
            index: self.head.position.index,
            spans_upgrade: self.spans_upgrade(),
        };
        self.tables.put_row(keys::RECOVERY, &recovery);
        self.await_registers();
        self.begin_roll_call();
        // The lost history may have withdrawn any of them, or revoked a machine that knows one.
        for invitation in self.tables.all::<Invitation>(keys::INVITATIONS) {
            if invitation.uses_left > 0 {
                self.cancel_invitation(caller, invitation.id)?;
            }
        }
        let detail = if self.is_fifth() {
            "what came after the last record was lost"
        } else {
            // Their blocks may have gone with the bucket's tail.
            self.void_receipts(super::bucket_record(self.tables).stamp);
            // A workstation would take a notice with a lost one's number and time for an old one.
            self.head.totals.last_notice = self.head.totals.last_notice.max(self.highest_number());
            "the hub goes on from the last record"
        };
        self.audit(&caller.author, "recover", detail.into());
        if self.rules >= crate::Rules::Seventh {
            // The lost history may have called any of these off.
            self.call_off_rounds();
            self.suspend_purges(caller);
        }
        Ok(())
    }

    /// The sender's data folder may have had the operation decided under another id.
    pub(super) fn adopt_former_verdict(
        &mut self,
        sender: MachineId,
        op: OpId,
        former: &[MachineId],
    ) {
        let later = self.link_ids(sender, former);
        let is_decided = |&machine: &MachineId| verdict_of(self.tables, machine, op).is_some();
        // An old copy of a disk has never heard of the ids that the disk had later.
        let replaced = |it: &MachineId| member(self.tables, *it)?.replaces;
        let first = (self.rules >= crate::Rules::Seventh).then(|| replaced(&sender)).flatten();
        let replaced = std::iter::successors(first, replaced).take(MAX_FORMER_IDS);
        let mut known = former.iter().copied().take(MAX_FORMER_IDS).chain(replaced).chain(later);
        // Nothing proves the claim, so the verdict itself is not told.
        if known.any(|it| is_decided(&it)) && !is_decided(&sender) {
            self.tables.put_row(&keys::verdict(sender, op), &Verdict::Done);
        }
    }

    /// Records the sender as a later id of its former ones, and returns the others that they had.
    fn link_ids(&mut self, sender: MachineId, former: &[MachineId]) -> Vec<MachineId> {
        let mut others = Vec::new();
        if self.rules < crate::Rules::Seventh {
            return others;
        }
        for &id in former.iter().take(MAX_FORMER_IDS) {
            let Some(first) = member(self.tables, id) else { continue };
            let mut later: Vec<MachineId> =
                self.tables.row(&keys::later_ids(id)).unwrap_or_default();
            if !later.contains(&sender) {
                later.truncate(MAX_FORMER_IDS);
                later.insert(0, sender);
                self.tables.put_row(&keys::later_ids(id), &later);
            }
            // Anyone can claim an id, and a stranger must not get changes dropped as repeats.
            let user_of = |it| member(self.tables, it).and_then(|it| it.user);
            let is_own = |it| user_of(it) == first.user || user_of(it) == user_of(sender);
            others.extend(later.into_iter().filter(|it| *it != sender && is_own(*it)));
        }
        others
    }
}

//! What the bucket keeps of who may come in, for a hub that loses history.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::{Member, ReservationId, Time, User};

/// One page of who was revoked, what each user might do, and which reservations were broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    pub position: crate::Position,
    pub page: u64,
    pub lines: Vec<Registered>,
}

impl Register {
    pub fn of_unread_history() -> Self {
        Self { position: Default::default(), page: 0, lines: vec![Registered::Unread] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Registered {
    Revoked(Member),
    User(User),
    Broken(BrokenReservation),
    /// A workstation, by its id and name. It may hold a reservation.
    Enrolled(MachineId, String),
    /// Part of that history could not be read, so anyone may have joined in it.
    Unread,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenReservation {
    pub id: ReservationId,
    pub holder: MachineId,
    /// When it would have ended.
    pub until: Time,
}

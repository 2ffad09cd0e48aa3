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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Registered {
    Revoked(Member),
    User(User),
    Broken(BrokenReservation),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenReservation {
    pub id: ReservationId,
    pub holder: MachineId,
    /// When it would have ended.
    pub until: Time,
}

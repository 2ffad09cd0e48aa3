//! What the bucket keeps of who may come in, for a hub that loses history.

use serde::{Deserialize, Serialize};

use crate::{Member, User};

/// One page of who was revoked, and what each user might do, at a position.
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
}

//! The hub orders versions and grants reservations. It never sees a block.
//!
//! [`replica`] keeps the ledger replicated and durable; [`service`] answers clients on top of it;
//! [`witness`] puts its log in the bucket before anything is shown, and [`backup`] its whole state.

pub mod backup;
pub mod replica;
pub mod service;
pub mod witness;

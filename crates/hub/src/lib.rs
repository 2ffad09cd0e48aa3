//! The hub orders versions and grants reservations. It never sees a block.
//!
//! [`replica`] keeps the ledger replicated and durable; [`service`] answers clients on top of it;
//! [`backup`] keeps a copy of it in the store.

pub mod backup;
pub mod replica;
pub mod service;

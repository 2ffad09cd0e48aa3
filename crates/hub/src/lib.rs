//! The hub orders versions and grants reservations. It never sees a block.
//!
//! [`replica`] keeps the ledger replicated and durable; [`service`] answers clients on top of it.

pub mod replica;
pub mod service;

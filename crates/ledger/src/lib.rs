//! The `ledger` part of Rushes.

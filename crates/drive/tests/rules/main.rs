//! The drive's rules, against the real ledger in memory.

mod conflicts;
mod locks;
mod names;
mod offline;
mod reservations;
mod saving;
mod scale;
mod stored;
mod support;

//! The drive's rules, against the real ledger in memory.

mod backups;
mod conflicts;
mod locks;
mod names;
mod offline;
mod refilling;
mod reservations;
mod restarting;
mod reviving;
mod saving;
mod scale;
mod stored;
mod support;

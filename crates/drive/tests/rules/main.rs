//! The drive's rules, against the real ledger in memory.

mod backups;
mod bases;
mod bystanders;
mod conflicts;
mod late_saves;
mod locks;
mod lost_access;
mod names;
mod offline;
mod paths;
mod pruning;
mod racing;
mod refilling;
mod refused_moves;
mod rendering;
mod resending;
mod reservations;
mod restarting;
mod restored;
mod restored_in_any_order;
mod reviving;
mod saving;
mod scale;
mod sibling_names;
mod stored;
mod support;

//! End-to-end tests. Each starts its own studio of real processes and works through real mounts.
//! They need root, for FUSE, cuts and namespaces; `scripts/test` sets a machine up for them.

pub mod support;

mod access;
mod backup;
mod commands;
mod conflict_races;
mod conflicts;
mod console;
mod copies;
mod crowd;
mod damage;
mod enrolment;
mod farm;
mod footage;
mod full_machine;
mod hub_faults;
mod import;
mod lab;
mod lan_first;
mod locks;
mod markers;
mod monitoring;
mod mounting;
mod names;
mod networks;
mod offline;
mod old_kernels;
mod opening_projects;
mod outages;
mod pictures;
mod posix_suites;
mod power_cuts;
mod programs;
mod random_calls;
mod reading;
mod released;
mod replacing;
mod reservations;
mod s3;
mod saving;
mod smb;
mod stores;
mod unseen;
mod vacated;
mod versions;
mod warming;

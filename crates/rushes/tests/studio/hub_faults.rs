//! Hub replicas that die, or return with old or empty disks.

//! Backing the hub up and restoring it.

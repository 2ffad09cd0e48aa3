//! Working without the hub.

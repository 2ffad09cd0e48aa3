//! The `wire` part of Rushes.

//! The `cache` part of Rushes.

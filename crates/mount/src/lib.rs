//! The `mount` part of Rushes.

//! The `drive` part of Rushes.

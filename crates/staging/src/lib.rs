//! The `staging` part of Rushes.

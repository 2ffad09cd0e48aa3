//! The `hub` part of Rushes.

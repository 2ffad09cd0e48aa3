//! The `sim` part of Rushes.

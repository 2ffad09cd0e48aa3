//! The `office` part of Rushes.

//! The `console` part of Rushes.

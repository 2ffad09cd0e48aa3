//! The `reader` part of Rushes.

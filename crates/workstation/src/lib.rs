//! The `workstation` part of Rushes.

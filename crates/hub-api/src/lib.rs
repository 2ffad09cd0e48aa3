//! The `hub-api` part of Rushes.

//! The `store` part of Rushes.

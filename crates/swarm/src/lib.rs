//! The `swarm` part of Rushes.

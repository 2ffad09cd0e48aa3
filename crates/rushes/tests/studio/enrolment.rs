//! Inviting, joining and revoking machines.

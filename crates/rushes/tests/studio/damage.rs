//! Damaged blocks and failing peers.

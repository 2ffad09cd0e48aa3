//! The hub's service, through its real client.

mod bounds;
mod claims;
mod copies;
mod feed;
mod late;
mod members;
mod rig;
mod stalls;
mod witness;

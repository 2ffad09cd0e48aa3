//! The hub's service, through its real client.

mod bounds;
mod feed;
mod members;
mod rig;

//! The hub's service, through its real client.

mod feed;
mod members;
mod rig;

//! The hub's service, through its real client.

mod bounds;
mod copies;
mod feed;
mod members;
mod rig;

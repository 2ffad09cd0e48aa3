//! Plain data: what is stored, sent and shown. Renaming a field or a variant is a format change.

mod command;
mod entry;
mod feed;
#[path = "../released/fifth/model.rs"]
mod fifth;
mod forgetting;
mod home;
mod ids;
mod keeping;
mod name;
mod operation;
mod outcome;
mod proof;
mod query;
mod recording;
mod register;
mod relinks;
mod search;
mod snapshot;
mod stocktaking;
mod studio;
mod ticket;
mod usage;

pub use command::*;
pub use entry::*;
pub use feed::*;
pub use fifth::*;
pub use forgetting::*;
pub use home::*;
pub use ids::*;
pub use keeping::*;
pub use name::*;
pub use operation::*;
pub use outcome::*;
pub use proof::*;
pub use query::*;
pub use recording::*;
pub use register::*;
pub use relinks::*;
pub use search::*;
pub use serde_bytes::ByteBuf;
pub use snapshot::*;
pub use stocktaking::*;
pub use studio::*;
pub use ticket::*;
pub use usage::*;

//! Plain data: what is stored, sent and shown. Renaming a field or a variant is a format change.

mod command;
mod entry;
mod feed;
mod home;
mod ids;
mod name;
mod operation;
mod outcome;
mod query;
mod recovery;
mod register;
mod studio;

pub use command::*;
pub use entry::*;
pub use feed::*;
pub use home::*;
pub use ids::*;
pub use name::*;
pub use operation::*;
pub use outcome::*;
pub use query::*;
pub use recovery::*;
pub use register::*;
pub use serde_bytes::ByteBuf;
pub use studio::*;

//! The block service: the studio's one complete copy, and the scheduler of every office's uplink.
//!
//! A store keeps nothing of its own but a stamp. What it has acknowledged is synced in the [`Bucket`], so a
//! crash loses only transfers in flight, and any store over the same bucket can take its place.
//! It has no key to any block, and knows nothing of names or versions.

mod attendance;
mod bucket;
mod client;
mod connections;
mod crossings;
mod hindrance;
mod line;
mod meter;
mod priming;
mod protocol;
mod reach;
mod relay;
mod server;
mod shared_reads;
mod siblings;
mod transfer;
mod unfinished;
mod uplink;
mod walk;
mod wanted;

pub use bucket::{
    Backend, Bucket, Claim, Listed, OlderCopy, S3Keys, S3Settings, Stamp, StampFile, Sweeping,
};
pub use client::{Pulled, StoreClient, StoreError, Walked};
pub use hindrance::{Hindrance, HindranceKind};
pub use meter::{Carried, Meter, Usage};
pub use protocol::SurveyId;
pub use protocol::{
    Fullness, LogSurvey, Logged, MAX_IDS, MAX_OBJECT_BYTES, MAX_SEGMENT_BYTES, Referral,
};
pub use reach::Reach;
pub use server::serve;
pub use siblings::Siblings;
pub use walk::{Brought, archiving_delay, brought};

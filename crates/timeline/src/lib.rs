//! What an editor's cut uses: reads OpenTimelineIO and Final Cut 7 XML, and gives each piece of
//! media with the parts of it that play. Pure.
//!
//! Programs disagree on what some fields mean. Every reading that a known program intends is then
//! kept, since a frame too many costs bytes, and a frame too few costs the render.

mod arrangement;
mod encoding;
mod frames;
mod limits;
mod media;
mod otio;
mod paths;
#[cfg(test)]
mod tests;
mod xmeml;

pub use frames::{Frames, Sequence};
pub use limits::MAX_BYTES;
pub use media::{Media, Use};
pub use paths::{WrittenPath, card_among, may_be_split};
use rushes_movie::Span;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "it is not a timeline that Rushes reads; export the cut as OpenTimelineIO (.otio) or Final Cut Pro 7 XML"
    )]
    OtherFormat,
    #[error("it is not valid OpenTimelineIO: {0}")]
    Json(serde_json::Error),
    #[error("it is not valid XML: {0}")]
    Xml(Box<dyn std::error::Error + Send + Sync>),
    #[error("it is not a valid timeline: {0}")]
    Invalid(String),
    #[error("its sequences are nested too deeply or too often, or one contains itself")]
    TooNested,
    #[error("it has over {limit} {what}")]
    TooLarge { what: &'static str, limit: usize },
}

#[derive(Debug, Default)]
pub struct Cut {
    pub uses: Vec<Use>,
    /// The names of the clips that play, and that say nothing of where their media is.
    pub unlinked: Vec<String>,
}

pub fn read(bytes: &[u8]) -> Result<Cut, Error> {
    let text = encoding::decode(bytes);
    let text = text.trim_start();
    let timelines = match text.chars().next() {
        Some('{') => otio::read(text)?,
        Some('<') => xmeml::read(text)?,
        _ => return Err(Error::OtherFormat),
    };
    arrangement::flatten(&timelines)
}

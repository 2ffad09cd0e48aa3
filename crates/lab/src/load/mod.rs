//! Stand-ins for the programs that use the drive. They work on any folder, mounted or not.

mod aio;
pub(crate) mod commands;
pub mod content;
pub mod cut;
mod manifest;
pub mod program;
pub mod room;
mod sequence;
mod source;
mod start;
mod viewer;
mod ways;

pub use content::Content;
pub use manifest::{MANIFEST, Manifest};
pub use program::Program;
pub use rushes_save_styles as save;
pub use save::SaveStyle;
pub use sequence::{Frame, Sequence};
pub use source::Source;
pub(crate) use start::parse_moment;
pub use viewer::{Viewer, Viewing};
pub use ways::Way;

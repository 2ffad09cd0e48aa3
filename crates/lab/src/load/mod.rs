//! Stand-ins for the programs that use the drive. They work on any folder, mounted or not.

pub(crate) mod commands;
pub mod content;
pub mod program;
pub mod room;
pub mod save;
mod sequence;
mod start;
mod viewer;

pub use content::Content;
pub use program::Program;
pub use save::SaveStyle;
pub use sequence::{Frame, Sequence};
pub use viewer::{Viewer, Viewing};

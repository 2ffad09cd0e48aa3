//! Stand-ins for the programs that use the drive. They work on any folder, mounted or not.

pub mod content;
pub mod program;
pub mod save;

pub use content::Content;
pub use program::Program;
pub use save::SaveStyle;

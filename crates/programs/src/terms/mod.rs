//! The words in which a mount, these rules and the drive speak to each other.

mod caller;
mod node;
mod ordering;
mod reading;
mod replacing;
mod writing;

pub use caller::*;
pub use node::*;
pub use ordering::*;
pub use reading::*;
pub use replacing::*;
pub use writing::*;

//! What the calls on one open file come to. A mount keeps these with its handles, and gives them
//! facts. They need the drive only when they have something to report.

mod closing;
mod load;
mod ranges;
mod remains;

pub use closing::{Closing, Inspector, Opens, looks_cut_short};
pub use load::{Evidence, FORK_HEADER_BYTES, Load, Meter};
pub use remains::{LostUnread, Overwrite, Remains};

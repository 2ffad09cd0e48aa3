//! Pieces of HTML. `maud` escapes everything spliced into them, and nothing here opts out.

pub mod layout;
pub mod parts;
pub mod plot;

//! One module for each kind of page.

pub mod files;
pub mod lists;
pub mod machines;
pub mod overview;
pub mod sign_in;

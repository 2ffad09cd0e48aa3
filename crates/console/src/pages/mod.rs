//! One module for each kind of page.

pub mod conflict;
pub mod files;
pub mod finding;
pub mod invitations;
pub mod lists;
pub mod machines;
pub mod overview;
pub mod people;
pub mod sign_in;
pub mod transfers;
pub mod usage;

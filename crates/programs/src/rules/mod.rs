//! What each call says of its program, and so of the base and the proof of a save.

pub mod bases;
pub mod closing;
pub mod emptiers;
pub mod fresh_starts;
pub mod guard;
pub mod inheriting;
mod leads;
pub mod links;
pub mod loading;
pub mod lock_files;
mod mixtures;
mod ordered;
pub mod proof;
pub mod pruning;
mod publishing;
pub mod readers;
pub mod renaming;
pub mod replaced_folders;
pub mod sharing;
mod turns;
pub mod unread_copies;

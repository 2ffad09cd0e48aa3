//! The artists' commands.

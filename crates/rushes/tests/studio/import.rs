//! Importing an existing tree.

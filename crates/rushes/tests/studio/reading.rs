//! Whole versions for readers.

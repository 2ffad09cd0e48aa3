//! Saving, in every style.

//! File names, links and attributes.

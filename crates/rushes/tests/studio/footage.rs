//! Real footage, large files and sparse files.

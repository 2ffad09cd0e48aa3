//! Reserving files and folders.

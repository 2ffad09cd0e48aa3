//! Commits on the word of office machines.

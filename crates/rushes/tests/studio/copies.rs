//! Three copies of the working set, and repair.

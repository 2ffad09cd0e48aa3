//! Conflicting saves, and resolving them.

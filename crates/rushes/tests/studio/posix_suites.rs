//! Outside test suites for file systems.

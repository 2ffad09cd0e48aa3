//! The server that workstations, stores and administrators talk to.

//! Lock files, `flock` and `fcntl` locks.

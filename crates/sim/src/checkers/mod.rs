//! One checker for each promise. Each returns what went wrong, in words.

pub mod copying;
pub mod exclusive_reservations;
pub mod guard;
pub mod names;
pub mod never_dropped;
pub mod never_quiet;
pub mod one_order;
pub mod owners;
pub mod recordings;
pub mod salvage;
pub mod twins;
pub mod two_losses;
pub mod whole_reads;

/// Returns the message as the error unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}
use require;

//! Sizes and link rates as people type them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

pub use rushes_terminal::typed::{duration as parse_duration, size as parse_size};
use serde::{Deserialize, Serialize};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;

pub fn show_size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).to_string()
}

/// The speed of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rate {
    pub bits_per_second: u64,
}

impl Rate {
    /// Slower links cannot pass one offloaded packet before the nodes' timeouts.
    const SLOWEST: Rate = Rate::mbit(1);
    const FASTEST: Rate = Rate::mbit(1_000_000);

    pub const fn mbit(megabits_per_second: u64) -> Rate {
        Rate { bits_per_second: megabits_per_second * 1_000_000 }
    }

    pub fn bytes_in(self, time: Duration) -> u64 {
        (self.bits_per_second as f64 / 8.0 * time.as_secs_f64()) as u64
    }
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Rate, String> {
        let bits_per_second = rushes_terminal::typed::bits_per_second(text)?;
        if !(Self::SLOWEST.bits_per_second..=Self::FASTEST.bits_per_second)
            .contains(&bits_per_second)
        {
            return Err(format!("{text:?} is outside {} to {}", Self::SLOWEST, Self::FASTEST));
        }
        Ok(Rate { bits_per_second })
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.bits_per_second as f64 {
            bits if bits >= 1e9 => write!(formatter, "{}gbit", bits / 1e9),
            bits => write!(formatter, "{}mbit", bits / 1e6),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_parse_as_typed() {
        for text in ["2.5gbit", "2500mbit", " 2.5 Gbit/s", "2.5Gbps"] {
            assert_eq!(text.parse(), Ok(Rate::mbit(2500)), "{text}");
        }
        for text in ["", "1", "gbit", "-1gbit", "0gbit", "1GB", "9999999gbit"] {
            assert!(text.parse::<Rate>().is_err(), "{text}");
        }
    }
}

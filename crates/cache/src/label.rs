//! All that is known of a copy, and the 16 bytes that it takes in memory.

use std::time::Duration;

use crate::{Class, Held, Stamp, Standing};

/// A time since 1970, fine enough to order a cache that turns over in a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tick(pub u64);

impl Tick {
    pub const PER_SECOND: u64 = 1 << 14;

    pub fn at(unix_time: Duration) -> Self {
        let part = u64::from(unix_time.subsec_micros()) * Self::PER_SECOND / 1_000_000;
        Self(Self::from(Stamp::at(unix_time)).0 + part)
    }

    pub fn stamp(self) -> Stamp {
        Stamp((self.0 / Self::PER_SECOND) as u32)
    }

    pub fn after(self, time: Duration) -> Self {
        Self(self.0 + Self::at(time).0)
    }
}

impl From<Stamp> for Tick {
    fn from(stamp: Stamp) -> Self {
        Self(u64::from(stamp.0) * Self::PER_SECOND)
    }
}

/// Where a copy is in a slab, and in that slab's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Berth {
    pub slab: u32,
    pub page: u32,
    pub row: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Home {
    Slab(Berth),
    /// A file of its own, with these in its name. They are out of date if it could not be renamed.
    File {
        letter: u8,
        day: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub length: u32,
    pub standing: Standing,
    pub used: Tick,
    pub home: Home,
    /// Only the inventory sets this.
    pub is_pinned: bool,
}

/// A slab's number, a page's and a row's each have this many.
pub(crate) const BERTH_BITS: u32 = 18;
const FIELD_BITS: [u32; 9] = [46, 2, 1, 1, 23, 1, BERTH_BITS, BERTH_BITS, BERTH_BITS];

impl Label {
    pub fn new(length: u32, standing: Standing, used: Tick, home: Home) -> Self {
        Self { length, standing, used, home, is_pinned: false }
    }

    pub fn held(self) -> Held {
        Held { standing: self.standing, length: self.length, used: self.used.stamp() }
    }

    pub fn with_class(self, class: Class) -> Self {
        Self { standing: Standing { class, ..self.standing }, ..self }
    }

    /// Its class, unless it may not be evicted.
    pub fn queue(self) -> Option<Class> {
        (!self.standing.protected && !self.is_pinned).then_some(self.standing.class)
    }

    pub fn pack(self) -> u128 {
        let Self { length, standing: Standing { class, protected }, used, home, is_pinned } = self;
        let [in_slab, a, b, c] = match home {
            Home::Slab(Berth { slab, page, row }) => [1, slab, page, row],
            Home::File { letter, day } => [0, letter.into(), day.into(), 0],
        };
        let rest = [class as u32, protected.into(), is_pinned.into(), length, in_slab, a, b, c];
        let fields = [used.0].into_iter().chain(rest.map(u64::from)).zip(FIELD_BITS);
        fields.fold(0, |packed, (field, bits)| {
            assert!(field >> bits == 0, "{field} needs more than {bits} bits");
            packed << bits | u128::from(field)
        })
    }

    #[inline(always)]
    pub fn unpack(packed: u128) -> Self {
        let mut shift: u32 = FIELD_BITS.iter().sum();
        let [used, class, protected, pinned, length, in_slab, a, b, c] = FIELD_BITS.map(|bits| {
            shift -= bits;
            (packed >> shift) as u64 & ((1 << bits) - 1)
        });
        Self {
            length: length as u32,
            standing: Standing { class: Class::from(class as u8), protected: protected == 1 },
            used: Tick(used),
            home: match in_slab {
                1 => Home::Slab(Berth { slab: a as u32, page: b as u32, row: c as u32 }),
                _ => Home::File { letter: a as u8, day: b as u16 },
            },
            is_pinned: pinned == 1,
        }
    }
}

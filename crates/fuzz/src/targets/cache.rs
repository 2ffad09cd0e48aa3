//! The index of a cache's slab, as a damaged disk gives it.

use rushes_cache::inspection::copies_in_index;

use crate::Target;

pub const SLABS: Target = Target {
    name: "slabs",
    seeds: || {
        let row = |(page, length): (u32, u32)| {
            [&[7; 32][..], &page.to_le_bytes(), &length.to_le_bytes(), &[1; 24]].concat()
        };
        vec![[(0, 5000), (2, 1), (262_000, 500_000)].map(row).concat()]
    },
    run: |input| copies_in_index(input.to_vec()) == 3,
};

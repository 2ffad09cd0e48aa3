//! Which machines hold which blocks, read from their disks and not from what they say.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use rushes_cache::Class;
use rushes_cache::inspection::{Found, copies_in};

use crate::Node;

/// One block in a machine's cache.
pub struct Copy {
    pub id: String,
    /// The file that holds it, and where in that.
    pub path: PathBuf,
    pub bytes: Range<u64>,
    /// Held for the office, and not merely because this machine read it.
    pub is_kept: bool,
    pub is_protected: bool,
}

/// Protected ones first, then the latest used. Empty for a machine with no disk.
/// A copy that is being renamed may be missed.
pub fn copies(node: &Node) -> Vec<Copy> {
    let copy = |Found { id, held, path, offset }| Copy {
        id: id.to_string(),
        path,
        bytes: offset..offset + u64::from(held.length),
        is_kept: held.standing != Class::Read.into(),
        is_protected: held.standing.protected,
    };
    let mut found = copies_in(&node.data.join("cache"));
    found.sort_by_key(|copy| std::cmp::Reverse((copy.held.standing.protected, copy.held.used)));
    found.into_iter().map(copy).collect()
}

pub fn kept_blocks(node: &Node) -> Vec<String> {
    copies(node).into_iter().filter(|copy| copy.is_kept).map(|copy| copy.id).collect()
}

/// For each block, the machines with a copy that `counts`.
pub fn holders(nodes: &[Node], counts: impl Fn(&Copy) -> bool) -> BTreeMap<String, Vec<String>> {
    let mut holders: BTreeMap<String, Vec<String>> = BTreeMap::new();
    for node in nodes {
        for copy in copies(node).into_iter().filter(&counts) {
            let names = holders.entry(copy.id).or_default();
            // A copy that is being protected is in two places for a moment.
            if names.last() != Some(&node.name) {
                names.push(node.name.clone());
            }
        }
    }
    holders
}

/// For each block, the machines that keep it for the office.
pub fn keepers(nodes: &[Node]) -> BTreeMap<String, Vec<String>> {
    holders(nodes, |copy| copy.is_kept)
}

//! Which machines hold which blocks, read from their disks and not from what they say.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use crate::Node;

/// One block in a machine's cache.
pub struct Copy {
    pub id: String,
    pub path: PathBuf,
    /// Held for the office, and not merely because this machine read it.
    pub is_kept: bool,
    pub is_protected: bool,
}

/// Empty for a machine with no disk. A copy that is being renamed may be missed.
pub fn copies(node: &Node) -> Vec<Copy> {
    let entries =
        |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let parse = |path: PathBuf| {
        let [id, _, standing, _] = *path.file_name()?.to_str()?.split('.').collect::<Vec<_>>()
        else {
            return None;
        };
        let is_protected = standing.chars().all(|letter| letter.is_ascii_uppercase());
        Some(Copy { id: id.to_owned(), is_kept: standing != "r", is_protected, path })
    };
    entries(node.data.join("cache/blocks")).flat_map(entries).filter_map(parse).collect()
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
            // A copy that is being protected has two files for a moment.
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

//! An SMB client can watch a whole tree, but Samba watches only its top. It passes an event's name on
//! as it is, and SMB writes a path with backslashes. So a change below is echoed at the top, by such a name.

use std::collections::HashSet;

use rushes_drive::{Drive, NodeId, ShownChange, What};
use rushes_ledger::Name;

/// The change as each of `tops` that is above its folders should hear it.
pub(super) fn from_tops(
    drive: &Drive,
    tops: &HashSet<NodeId>,
    change: &ShownChange,
) -> Vec<ShownChange> {
    if tops.is_empty() {
        return Vec::new();
    }
    let ways = |(folder, name): &(NodeId, Name)| {
        let above = drive.ways_to_folder(*folder).into_iter().filter(|it| tops.contains(&it.0));
        Vec::from_iter(
            above.map(|(top, way)| (top, [&way[..], std::slice::from_ref(name)].concat())),
        )
    };
    let as_heard = |what, (top, way): (NodeId, Vec<Name>)| {
        // A path that is too long for a name is told as a change to the last folder that fits.
        let (depth, name) = (1..=way.len()).rev().find_map(|it| Some((it, joined(&way[..it])?)))?;
        let what = if depth == way.len() { what } else { What::Saved };
        Some(ShownChange { what, at: (top, name), former: None, file: change.file.clone() })
    };
    let mut sources = change.source().map(ways).unwrap_or_default();
    let arrivals = Vec::from_iter(ways(&change.at).into_iter().filter_map(|to| {
        let fits = |it: &(NodeId, Vec<Name>)| joined(&it.1).map(|name| (it.0, name));
        let from = sources.iter().position(|it| it.0 == to.0 && fits(it).and(fits(&to)).is_some());
        let what = match from.and_then(|it| fits(&sources.remove(it))) {
            Some(from) => What::RenamedFrom(from),
            None if change.source().is_some() => What::Created,
            None => change.what.clone(),
        };
        as_heard(what, to)
    }));
    sources.into_iter().filter_map(|from| as_heard(What::Deleted, from)).chain(arrivals).collect()
}

fn joined(way: &[Name]) -> Option<Name> {
    Name::new(Vec::from_iter(way.iter().map(Name::as_bytes)).join(&b'\\')).ok()
}

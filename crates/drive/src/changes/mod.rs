//! Says what has happened to names, for programs that watch folders and for `rushes changes`.
//!
//! A change is found by comparing some names before and after. So the feed, a listing after an
//! absence and a save that lost are all told alike.

mod backlog;
mod telling;
#[cfg(test)]
mod tests;
mod told;
mod trees;
mod untold;
mod watching;

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{Attributes, DrivePath, Entry, Name, OpId};

pub use self::backlog::Backlog;
pub use self::trees::Line;
pub use self::untold::Untold;
pub(crate) use self::watching::Watching;
use crate::{Content, NodeId, Stat};

/// A change to what programs here see, which none of them made. Its places are folders and names.
pub type ShownChange = Change<(NodeId, Name), Stat>;
/// A change on the hub, whoever made it.
pub type CommittedChange = Change<DrivePath, Entry>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change<P, F> {
    pub what: What<P>,
    pub at: P,
    /// As it is afterwards, or as it was if it is deleted.
    pub file: F,
    /// What was at that place before.
    pub former: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum What<P> {
    Created,
    Saved,
    Attributes,
    RenamedFrom(P),
    Deleted,
}

impl<P, F> Change<P, F> {
    pub fn source(&self) -> Option<&P> {
        if let What::RenamedFrom(source) = &self.what { Some(source) } else { None }
    }

    pub fn places(&self) -> impl Iterator<Item = &P> {
        self.source().into_iter().chain([&self.at])
    }
}

impl CommittedChange {
    /// Whether it is at or under `top`, or takes `top` along.
    pub fn bears_on(&self, top: &DrivePath) -> bool {
        let moves_top = |it| self.what != What::Attributes && is_within(top, it);
        self.places().any(|it| is_within(it, top) || moves_top(it))
    }
}

/// Whether `path` is `folder` or lies under it. Programs reach a folder only by its own spelling.
fn is_within(path: &DrivePath, folder: &DrivePath) -> bool {
    path.is_within(folder, rushes_ledger::Case::Sensitive)
}

/// What is compared of a file.
pub struct Looks<'a> {
    node: NodeId,
    version: OpId,
    content: Content,
    attributes: &'a Attributes,
    /// The end of that is told as a save.
    is_growing: bool,
}

pub trait Compared: Clone {
    fn looks(&self) -> Looks<'_>;
}

impl Compared for Stat {
    fn looks(&self) -> Looks<'_> {
        let version = self.saved.as_ref().map_or(OpId::NONE, |it| it.version);
        let content = self.content().cloned().unwrap_or(Content::Empty);
        Looks {
            node: self.node,
            version,
            content,
            attributes: &self.attributes,
            is_growing: self.is_being_written(),
        }
    }
}

impl Compared for Entry {
    fn looks(&self) -> Looks<'_> {
        let (node, content) = (self.id.into(), self.content.clone().into());
        Looks {
            node,
            version: self.made_by,
            content,
            attributes: &self.attributes,
            is_growing: self.is_growing(),
        }
    }
}

/// One name, and what it showed before and after.
type Comparison<P, F> = (P, Option<F>, Option<F>);

/// Changes that lead from before to after, in the order of the names.
fn compare<P: Clone, F: Compared>(mut names: Vec<Comparison<P, F>>) -> Vec<Change<P, F>> {
    let sources = sources_of_renames(&names);
    let renamed = BTreeSet::from_iter(sources.values().copied());
    let mut changes = Vec::new();
    for index in 0..names.len() {
        let (at, after) = (names[index].0.clone(), names[index].2.take());
        if after.is_none() && renamed.contains(&index) {
            continue;
        }
        let mut before = names[index].1.take();
        let is_replaceable = |old: &Looks, new: &Looks| {
            old.node == new.node || ![old, new].iter().any(|it| it.content == Content::Folder)
        };
        let is_deleted = |old: &mut F| {
            !after.as_ref().is_some_and(|it| is_replaceable(&old.looks(), &it.looks()))
        };
        if let Some(file) = before.take_if(is_deleted) {
            let former = Some(file.looks().node);
            changes.push(Change { what: What::Deleted, at: at.clone(), file, former });
        }
        let Some(file) = after else { continue };
        // In a swap, one of the two has been replaced by now.
        let moved = sources.get(&index).and_then(|it| Some((it, names[*it].1.take()?)));
        let (source, moved) = moved.unzip();
        let (old, new) = (before.as_ref().map(F::looks), file.looks());
        let what = match (source, &old) {
            (Some(source), _) => What::RenamedFrom(names[*source].0.clone()),
            (None, None) => What::Created,
            (None, Some(old)) if old.node != new.node => What::Saved,
            (None, Some(old)) if old.version != new.version && new.content != Content::Folder => {
                What::Saved
            }
            (None, Some(old)) if old.is_growing && !new.is_growing => What::Saved,
            (None, Some(old)) if old.attributes != new.attributes => What::Attributes,
            _ => continue,
        };
        let has_ended = moved.is_some_and(|it| it.looks().is_growing && !new.is_growing);
        let (former, node) = (old.map(|it| it.node), Some(new.node));
        let ending = has_ended.then(|| (at.clone(), file.clone()));
        changes.push(Change { what, at, former, file });
        changes.extend(ending.map(|(at, file)| Change {
            what: What::Saved,
            at,
            former: node,
            file,
        }));
    }
    changes
}

/// For each name whose file has come from another, that other. A file is known by its node, or by its
/// bytes, since the hub takes a rename over a file for a save of that one.
fn sources_of_renames<P, F: Compared>(names: &[Comparison<P, F>]) -> BTreeMap<usize, usize> {
    let root_of =
        |it: &Looks| if let Content::Blocks(it) = it.content { Some(it.root) } else { None };
    let (mut by_node, mut by_bytes, mut arrived) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (index, (_, before, after)) in names.iter().enumerate() {
        let [old, new] = [before, after].map(|it| it.as_ref().map(F::looks));
        let identity = |it: &Option<Looks>| it.as_ref().map(|it| (it.node, it.version));
        if identity(&old) == identity(&new) {
            continue;
        }
        if let Some(old) = old.filter(|old| new.as_ref().is_none_or(|it| it.node != old.node)) {
            by_bytes.extend(root_of(&old).map(|it| (it, old.node)));
            by_node.insert(old.node, (index, old.content));
        }
        arrived.extend(new.map(|it| (index, it)));
    }
    arrived.sort_by_key(|(_, it)| !by_node.contains_key(&it.node));
    let pairs = arrived.into_iter().filter_map(|(index, new)| {
        let own = by_node.remove(&new.node);
        let (source, content) = own.or_else(|| by_node.remove(by_bytes.get(&root_of(&new)?)?))?;
        // One that has been saved too must be told as written.
        (content == new.content).then_some((index, source))
    });
    pairs.collect()
}

//! Release 1's record, which does not say which of the hub's files a node is, or what an inode shows.
//! Both are worked out from the names that led to them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use rushes_drive::{Content, Drive, NodeId, Stat};
use tokio::sync::oneshot;

use crate::takeover::{Held, KnownInode, OpenFile};
use crate::volume::Volume;

/// For the kernel to forget the inodes whose names have been dropped.
const FORGETTING_TIME: Duration = Duration::from_millis(100);

pub(super) fn bind_nodes(drive: &mut Drive, held: &Held) {
    // One that has merged may be in another that has.
    let mut folders = Vec::from_iter(held.inodes.values().filter(|it| it.is_folder));
    while folders.extract_if(.., |it| bind_folder(drive, it)).count() > 0 {}

    let carried = HashSet::<NodeId>::from_iter(held.carried.iter().map(|it| it.node));
    let open = held.handles.values().filter(|it| !carried.contains(&it.node));
    let open = open.filter_map(|it| Some((it, held.inodes.get(&it.inode)?)));
    let (unlinked, named): (Vec<_>, Vec<_>) = open.partition(|it| it.1.is_unlinked);
    for (open, inode) in &named {
        let is_guard = open.is_writer || held.locks.contains_key(&open.node);
        if let Some(shown) = other_file_of(drive, open, inode, is_guard) {
            drive.rebind_inherited(Some(open.node), shown);
        }
    }
    let named = HashSet::<NodeId>::from_iter(named.iter().map(|it| it.0.node));
    for (open, _) in unlinked.iter().filter(|it| !named.contains(&it.0.node)) {
        if drive.inherited(open.node).is_some() {
            drive.rebind_inherited(None, open.node);
        }
    }
}

/// Returns whether it has merged.
fn bind_folder(drive: &mut Drive, inode: &KnownInode) -> bool {
    let is_unknown = !inode.is_unlinked && drive.inherited(inode.node).is_none();
    let there = inode.names.last().filter(|_| is_unknown).and_then(|it| drive.inherited_at(it));
    let Some(there) = there.filter(Stat::is_folder) else { return false };
    drive.rebind_inherited(Some(inode.node), there.node);
    true
}

/// What shows at the inode's name, if that is likelier to be its file than what shows as its node.
fn other_file_of(
    drive: &Drive,
    open: &OpenFile,
    inode: &KnownInode,
    is_guard: bool,
) -> Option<NodeId> {
    let there = drive.inherited_at(inode.names.last()?);
    let there = there.filter(|it| it.node != open.node && !it.is_folder())?;
    let has_its_bytes = |stat: &Stat| {
        stat.saved.as_ref().zip(open.version.as_ref()).is_some_and(|(saved, opened)| {
            saved.version == opened.id
                || opened.stored.map(Content::Blocks) == Some(saved.content.clone())
        })
    };
    let is_there = match drive.inherited(open.node) {
        Some(own) => !has_its_bytes(&own) && has_its_bytes(&there),
        // To a reader, another file there is no concern. A lock had better guard it than nothing.
        None => has_its_bytes(&there) || is_guard,
    };
    is_there.then_some(there.node)
}

impl Volume {
    /// The kernel keeps a few files that have no handle and no name, such as bound ones. Each goes on
    /// as its file's present version.
    pub(super) fn guess_versions(
        self: &Arc<Self>,
        held: &Held,
        names_dropped: oneshot::Receiver<()>,
    ) {
        let open = HashSet::<u64>::from_iter(held.handles.values().map(|it| it.inode));
        let mut idle =
            Vec::from_iter(held.inodes.iter().map(|(at, it)| (INodeNo(*at), it.clone())));
        idle.retain(|(at, it)| !it.is_folder && !it.is_unlinked && !open.contains(&at.0));
        let volume = self.clone();
        tokio::spawn(async move {
            names_dropped.await.ok();
            tokio::time::sleep(FORGETTING_TIME).await;
            for (number, inode) in idle {
                if volume.inodes.lock().is_dormant(number) {
                    volume.kernel().drop_pages(number).await;
                    volume.locked(|locked| {
                        let there = || locked.drive.inherited_at(inode.names.last()?);
                        let stat = locked.drive.inherited(inode.node).or_else(there);
                        if let Some(Stat { node, saved: Some(saved), .. }) = stat
                            && !matches!(saved.content, Content::Folder | Content::Symlink(_))
                        {
                            locked.inodes.guess_version(number, node, saved.version);
                        }
                    });
                }
            }
        });
    }
}

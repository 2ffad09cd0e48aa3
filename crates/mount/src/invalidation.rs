//! Tells the kernel what has changed behind its back.
//!
//! Dropping a name waits for every request in progress in its folder. So it is done on a thread
//! that answers no request and holds no lock meanwhile.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::thread;

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rushes_drive::{Invalidation, NodeId};
use rushes_ledger::Name;

use crate::kernel_waits;
use crate::volume::Volume;

#[derive(Clone)]
pub(crate) struct KernelCache {
    notifier: Notifier,
    /// The names that wait to be expired, in each folder that a thread is seeing to. There are at
    /// most as many as the kernel has cached.
    expiring: Arc<Mutex<HashMap<INodeNo, BTreeSet<Name>>>>,
    /// By inode. A store can fill its page up with zeros, which the next must drop first.
    extending: Arc<[Mutex<()>; 32]>,
}

impl KernelCache {
    /// Never waits, so a request's handler may call it.
    pub fn drop_attributes(&self, inode: INodeNo) {
        const NO_DATA: i64 = -1;
        report(self.notifier.inval_inode(inode, NO_DATA, 0));
    }

    /// With the attributes. It waits for the inode's reads and writes.
    pub async fn drop_pages(&self, inode: INodeNo) {
        let notifier = self.notifier.clone();
        kernel_waits::PAGES.run(move || report(notifier.inval_inode(inode, 0, 0))).await.ok();
    }

    /// As [`Self::drop_pages`], for a file that has grown to `size` and now ends with `tail`.
    ///
    /// After a drop the kernel takes no size from a reply that it was already waiting for, though it
    /// passes that on to the program. Storing bytes sets the size.
    pub async fn extend(&self, inode: INodeNo, size: u64, tail: Vec<u8>) {
        let Self { notifier, extending, .. } = self.clone();
        let extend = move || {
            let _in_turn = extending[inode.0 as usize % extending.len()].lock();
            report(notifier.inval_inode(inode, 0, 0));
            report(notifier.store(inode, size - tail.len() as u64, &tail));
        };
        kernel_waits::PAGES.run(extend).await.ok();
    }

    /// Not at once, as that would wait for the request that is being answered. A folder takes one
    /// thread however many of its names wait, so one that is held delays no other.
    pub fn expire_name_soon(&self, folder: INodeNo, name: Name) {
        let mut expiring = self.expiring.lock();
        if !expiring.contains_key(&folder) {
            let kernel = self.clone();
            drop(kernel_waits::NAMES.run(move || {
                while let Some(name) = kernel.next_to_expire(folder) {
                    kernel.expire_name(folder, &name);
                }
            }));
        }
        expiring.entry(folder).or_default().insert(name);
    }

    /// It waits for the requests in that folder, so not from one of those.
    pub async fn forget_name(&self, folder: INodeNo, name: Name) {
        let kernel = self.clone();
        kernel_waits::NAMES.run(move || kernel.drop_name(folder, &name)).await.ok();
    }

    /// Drops names until `next` has no more, so that the kernel forgets their inodes.
    pub fn thin(&self, next: impl FnMut() -> Option<Vec<(INodeNo, Name)>> + Send + 'static) {
        let (kernel, names) = (self.clone(), std::iter::from_fn(next).flatten());
        drop(kernel_waits::NAMES.run(move || names.for_each(|it| kernel.drop_name(it.0, &it.1))));
    }

    fn next_to_expire(&self, folder: INodeNo) -> Option<Name> {
        let mut expiring = self.expiring.lock();
        let next = expiring.get_mut(&folder)?.pop_first();
        if next.is_none() {
            expiring.remove(&folder);
        }
        next
    }

    /// Also outlasts a lookup that is in progress, which merely expiring the name does not.
    fn drop_name(&self, folder: INodeNo, name: &Name) {
        report(self.notifier.inval_entry(folder, OsStr::from_bytes(name.as_bytes())));
    }

    /// Has the name looked up again. Unlike dropping it, this leaves the paths of open files and
    /// working folders intact. A kernel that cannot do this has cached no name that leads anywhere.
    fn expire_name(&self, folder: INodeNo, name: &Name) {
        match self.notifier.expire_entry(folder, OsStr::from_bytes(name.as_bytes())) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
            result => report(result),
        }
    }
}

pub(crate) fn start(volume: Arc<Volume>, notifier: Notifier) -> io::Result<()> {
    volume.kernel.get_or_init(|| KernelCache {
        notifier,
        expiring: Arc::default(),
        extending: Arc::default(),
    });
    let batches = volume.workstation.invalidations();
    thread::Builder::new().name("invalidation".into()).spawn(move || {
        // Dropping a batch tells the workstation that programs now see its changes.
        for mut batch in batches {
            batch.items.iter().for_each(|invalidation| apply(&volume, invalidation));
            for invalidation in batch.items.drain(..) {
                if let Invalidation::Changed(change) = invalidation {
                    volume.echoes.add(*change);
                }
            }
        }
    })?;
    Ok(())
}

fn apply(volume: &Volume, invalidation: &Invalidation) {
    let kernel = volume.kernel();
    let inode_of = |folder: NodeId| volume.inodes.lock().of_node(folder).first().copied();
    match invalidation {
        Invalidation::Name { folder, name } => {
            volume.inodes.lock().uncache_name(*folder, name);
            if let Some(inode) = inode_of(*folder) {
                kernel.drop_name(inode, name);
            }
        }
        Invalidation::Attributes(node) => volume.drop_attributes(*node, None),
        Invalidation::Folder(folder) => {
            let Some(inode) = inode_of(*folder) else { return };
            let names = volume.inodes.lock().take_cached_names(*folder);
            for (name, is_folder) in names {
                match is_folder {
                    true => kernel.expire_name(inode, &name),
                    false => kernel.drop_name(inode, &name),
                }
            }
            kernel.drop_attributes(inode);
        }
        Invalidation::Unlocked(node) => volume.locks.wake(*node),
        Invalidation::Changed(_) => {}
        Invalidation::AllPages => {
            let inodes = volume.inodes.lock().of_files();
            inodes.into_iter().for_each(|it| report(kernel.notifier.inval_inode(it, 0, 0)));
        }
    }
}

fn report(result: io::Result<()>) {
    // It fails once the drive is unmounted, when there is no cache left to be wrong.
    if let Err(error) = result {
        tracing::debug!("the kernel refused an invalidation: {error}");
    }
}

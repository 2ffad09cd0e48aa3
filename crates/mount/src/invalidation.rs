//! Tells the kernel what has changed behind its back.
//!
//! Dropping a name waits for every request in progress in its folder. So it is done on a thread
//! of that folder's own, which answers no request and holds no lock meanwhile.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::io;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, mpsc};
use std::thread;

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rushes_drive::{Invalidation, NodeId};
use rushes_ledger::Name;

use crate::kernel_waits;
use crate::smb_names::escaped;
use crate::takeover::apart;
use crate::volume::Volume;

#[derive(Clone)]
pub(crate) struct KernelCache {
    notifier: Notifier,
    /// The notifier's descriptor, if another process may take over.
    device: Option<RawFd>,
    /// The names that wait for the kernel, each once, in each folder that a thread is seeing to.
    stale: Arc<Mutex<HashMap<INodeNo, StaleNames>>>,
    /// By inode. A store can fill its page up with zeros, which the next must drop first.
    extending: Arc<[Mutex<()>; 32]>,
}

#[derive(Default)]
struct StaleNames {
    names: BTreeMap<Name, Staleness>,
    /// Dropped once the kernel has been told of those.
    batches: Vec<Unfinished>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Staleness {
    Expired,
    Gone,
}

/// A batch of invalidations is finished when the last of these is dropped.
type Unfinished = mpsc::Sender<()>;

impl KernelCache {
    /// Never waits, so a request's handler may call it.
    pub fn drop_attributes(&self, inode: INodeNo) {
        const NO_DATA: i64 = -1;
        report(self.notifier.inval_inode(inode, NO_DATA, 0));
    }

    /// With the attributes. It waits for the inode's reads and writes.
    pub async fn drop_pages(&self, inode: INodeNo) {
        self.drop_pages_soon(inode).await.ok();
    }

    pub fn drop_pages_soon(&self, inode: INodeNo) -> tokio::task::JoinHandle<()> {
        let kernel = self.clone();
        kernel_waits::PAGES.run(move || report(kernel.tell(move |it| it.inval_inode(inode, 0, 0))))
    }

    /// For a notice that may wait.
    fn tell(
        &self,
        notice: impl FnOnce(&Notifier) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let notifier = self.notifier.clone();
        match self.device {
            Some(device) => apart::run(device, move || notice(&notifier)),
            None => notice(&notifier),
        }
    }

    /// As [`Self::drop_pages`], for a file that has grown to `size` and now ends with `tail`.
    ///
    /// After a drop the kernel takes no size from a reply that it was already waiting for, though it
    /// passes that on to the program. Storing bytes sets the size.
    pub async fn extend(&self, inode: INodeNo, size: u64, tail: Vec<u8>) {
        let kernel = self.clone();
        let extend = move || {
            let _in_turn = kernel.extending[inode.0 as usize % kernel.extending.len()].lock();
            report(kernel.tell(move |it| it.inval_inode(inode, 0, 0)));
            report(kernel.tell(move |it| it.store(inode, size - tail.len() as u64, &tail)));
        };
        kernel_waits::PAGES.run(extend).await.ok();
    }

    /// Not at once, as that would wait for the request that is being answered.
    pub fn expire_name_soon(&self, folder: INodeNo, name: Name) {
        self.note_stale(folder, name, Staleness::Expired, None);
    }

    /// A folder takes one thread however many of its names wait, so one that is held delays no other.
    fn note_stale(&self, folder: INodeNo, name: Name, how: Staleness, batch: Option<&Unfinished>) {
        let mut stale = self.stale.lock();
        let stale = stale.entry(folder).or_insert_with(|| {
            let kernel = self.clone();
            drop(kernel_waits::NAMES.run(move || kernel.see_to(folder)));
            StaleNames::default()
        });
        let sambas = Name::new(escaped(name.as_bytes()).as_bytes()).ok().filter(|it| *it != name);
        for name in sambas.into_iter().chain([name]) {
            stale.names.entry(name).and_modify(|it| *it = how.max(*it)).or_insert(how);
        }
        stale.batches.extend(batch.cloned());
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

    fn see_to(&self, folder: INodeNo) {
        while let Some(stale) = self.take_stale(folder) {
            for (name, how) in &stale.names {
                match how {
                    Staleness::Expired => self.expire_name(folder, name),
                    Staleness::Gone => self.drop_name(folder, name),
                }
            }
        }
    }

    fn take_stale(&self, folder: INodeNo) -> Option<StaleNames> {
        let mut stale = self.stale.lock();
        let next = stale.remove(&folder).filter(|it| !it.names.is_empty())?;
        stale.insert(folder, StaleNames::default());
        Some(next)
    }

    /// Also outlasts a lookup that is in progress, which merely expiring the name does not.
    fn drop_name(&self, folder: INodeNo, name: &Name) {
        let name = OsStr::from_bytes(name.as_bytes()).to_owned();
        report(self.tell(move |it| it.inval_entry(folder, &name)));
    }

    /// Has the name looked up again. Unlike dropping it, this leaves the paths of open files and
    /// working folders intact. A kernel that cannot do this has cached no name that leads anywhere.
    fn expire_name(&self, folder: INodeNo, name: &Name) {
        let name = OsStr::from_bytes(name.as_bytes()).to_owned();
        match self.tell(move |it| it.expire_entry(folder, &name)) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
            result => report(result),
        }
    }
}

pub(crate) fn start(
    volume: Arc<Volume>,
    notifier: Notifier,
    device: Option<RawFd>,
) -> io::Result<()> {
    volume.kernel.get_or_init(|| KernelCache {
        notifier,
        device,
        stale: Arc::default(),
        extending: Arc::default(),
    });
    let batches = volume.workstation.invalidations();
    let (begun, to_finish) = mpsc::channel();
    let changed = volume.clone();
    thread::Builder::new().name("invalidation".into()).spawn(move || {
        for batch in batches {
            let (unfinished, finished) = mpsc::channel();
            batch.items.iter().for_each(|invalidation| apply(&changed, invalidation, &unfinished));
            begun.send((batch, finished)).ok();
        }
    })?;
    thread::Builder::new().name("invalidated".into()).spawn(move || {
        // Dropping a batch tells the workstation that programs now see its changes.
        for (mut batch, finished) in to_finish {
            finished.recv().ok();
            for invalidation in batch.items.drain(..) {
                if let Invalidation::Changed(change) = invalidation {
                    volume.echoes.add(*change);
                }
            }
        }
    })?;
    Ok(())
}

fn apply(volume: &Volume, invalidation: &Invalidation, batch: &Unfinished) {
    let kernel = volume.kernel();
    let inode_of = |folder: NodeId| volume.inodes.lock().of_node(folder).first().copied();
    match invalidation {
        Invalidation::Name { folder, name } => {
            volume.inodes.lock().uncache_name(*folder, name);
            if let Some(inode) = inode_of(*folder) {
                kernel.note_stale(inode, name.clone(), Staleness::Gone, Some(batch));
            }
        }
        Invalidation::Attributes(node) => volume.drop_attributes(*node, None),
        Invalidation::Folder(folder) => {
            let Some(inode) = inode_of(*folder) else { return };
            let names = volume.inodes.lock().take_cached_names(*folder);
            for (name, is_folder) in names {
                let how = if is_folder { Staleness::Expired } else { Staleness::Gone };
                kernel.note_stale(inode, name, how, Some(batch));
            }
            kernel.drop_attributes(inode);
        }
        Invalidation::Unlocked(node) => volume.locks.wake(*node),
        Invalidation::Changed(_) => {}
        Invalidation::AllPages => {
            let inodes = volume.inodes.lock().of_files();
            for inode in inodes {
                report(kernel.tell(move |it| it.inval_inode(inode, 0, 0)));
            }
        }
    }
}

fn report(result: io::Result<()>) {
    // It fails once the drive is unmounted, when there is no cache left to be wrong.
    if let Err(error) = result {
        tracing::debug!("the kernel refused an invalidation: {error}");
    }
}

//! Recording open files, and carrying on with those that an earlier process recorded.
//!
//! A handle that read a version goes on reading it. Any other is *lost*: it can still hold and take locks,
//! as `flock 9` with `9>>lock` must, and everything else gives EIO.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo};
use parking_lot::Mutex;
use rushes_drive::{Caller, Content, Growing, NodeId, ProcessId, Readable, Stat, Watch};
use rushes_ledger::Name;
use rushes_programs::spot_of;
use rushes_staging::Snapshot;

use super::listing::Cursor;
use super::loading::Load;
use super::{Handle, Locked, Volume};
use crate::body::Body;
use crate::failure::{Failure, Result, found};
use crate::inodes::{Attempt, Intent, Shows};
use crate::lock_table::LockTable;
use crate::process::{Sender, has_ended, process_of};
use crate::read_mode::DirectReads;
use crate::sqlite;
use crate::takeover::{Entry, Held, OpenFile, OpenVersion};

/// Each process numbers its handles from its generation times this.
const HANDLES_PER_GENERATION: u64 = 1 << 40;

/// What is left of earlier processes.
#[derive(Default)]
pub(crate) struct Past {
    /// Handles below this were theirs.
    first_handle: u64,
    /// The last of them had begun no change that it left unanswered.
    was_drained: bool,
    helpers: Vec<ProcessId>,
    /// See [`Entry::Unfinished`].
    unfinished: Mutex<HashSet<NodeId>>,
}

impl Volume {
    /// For a read-only open that has succeeded.
    pub(super) fn record_reader(&self, handle: &Handle, by: &Caller) {
        if matches!(handle.reader.body, Body::Draft(_)) {
            handle.drafts_reader.get_or_init(|| by.clone());
        }
        self.record.add(|| {
            let version = self.version_to_record(handle, by);
            Entry::Opened(handle.number.0, Box::new(OpenFile { version, ..handle.to_record() }))
        });
    }

    fn version_to_record(&self, handle: &Handle, by: &Caller) -> Option<OpenVersion> {
        let (stored, size) = match &handle.reader.body {
            Body::Version(bytes) => (bytes.as_stored(), bytes.len()),
            // Once its writers have gone, its inode shows the version that it has become.
            Body::Draft(draft) => (None, draft.bytes.len()),
            _ => return None,
        };
        let mut inodes = self.inodes.lock();
        let inode = inodes.get(handle.inode).ok()?;
        let Shows::Version(id) = inode.shows else { return None };
        // Samba's readers may have another version than their inode, so it tells nothing of their bytes.
        (stored.is_some() || !handle.is_sambas).then(|| OpenVersion {
            id,
            by: by.clone(),
            stored,
            growing: handle.growing.get().map(|it| (it.file, it.run)),
            is_direct: handle.direct_reads.get().is_some(),
            size,
            st_ino: inode.attributes.ino.0,
            mode: inode.attributes.perm,
            modified: OpenVersion::from_time(inode.attributes.mtime),
            changed: OpenVersion::from_time(inode.attributes.ctime),
        })
    }

    /// A successor must not take its calls for a program's.
    pub fn record_helper(&self, pid: u32) {
        match process_of(pid) {
            Some(helper) => self.record.add(|| Entry::Helper(helper)),
            None => self.record.end(),
        }
    }

    /// Call it before any request is read. It leaves in `held` what this process will go on from.
    pub fn inherit(&self, held: &mut Held, generation: u64) {
        let first_handle = generation * HANDLES_PER_GENERATION;
        self.next_handle.store(first_handle, Ordering::Relaxed);
        self.locked(|locked| {
            let stats = find_open_files(locked, held);
            locked.inodes.inherit(held);
            let carried = self.take_up(locked, held);
            for inode in held.inodes.values().filter(|it| it.is_folder) {
                if let Some(stat) = locked.drive.inherited(inode.node, None).filter(Stat::is_folder)
                {
                    let attributes = self.describe(locked, &stat, Shows::Folder);
                    locked.inodes.wake_folder(inode.node, attributes);
                }
            }
            end_connections_to_databases(locked, held);
            for (&number, open) in held.handles.iter_mut().filter(|it| !carried.contains(it.0)) {
                let handle = self.inherit_handle(locked, number, open, stats.get(&open.node));
                self.handles.write().insert(handle.number, handle.into());
                held.unfinished.extend(std::mem::take(&mut open.is_writer).then_some(open.node));
            }
        });
        let cursors = held.listings.iter().map(|(at, page)| (FileHandle(*at), Cursor::after(page)));
        self.cursors.lock().extend(cursors);
        held.helpers.retain(|it| !has_ended(*it));
        self.past.get_or_init(|| Past {
            first_handle,
            was_drained: std::mem::take(&mut held.is_drained),
            helpers: held.helpers.clone(),
            unfinished: held.unfinished.clone().into(),
        });
        for open in held.handles.values_mut() {
            // A file that the kernel serves from its backing keeps that by itself.
            let backing = open.backing.take().zip(self.passthrough.as_ref());
            backing.inspect(|(id, passthrough)| passthrough.close(*id));
        }
    }

    /// Follows [`Self::inherit`], once changes are being recorded.
    pub fn resume(self: &Arc<Self>, held: &Held) {
        for (number, open) in &held.handles {
            open.version.iter().for_each(|it| self.resume_reading(FileHandle(*number), it));
        }
        held.locks.iter().for_each(|(node, table)| self.inherit_locks(*node, table));
        self.expire_inherited(held);
    }

    fn inherit_handle(
        &self,
        locked: &mut Locked,
        number: u64,
        open: &mut OpenFile,
        stat: Option<&Stat>,
    ) -> Handle {
        let (inode, node) = (INodeNo(open.inode), open.node);
        let bytes = open.version.as_ref().and_then(|it| self.bytes_of_inherited(it, stat));
        open.version.take_if(|_| bytes.is_none());
        let body = Body::Version(bytes.unwrap_or_default());
        let handle = Handle::new(FileHandle(number), inode, node, open.opener, body.clone());
        locked.drive.keep_file(node, true);
        let Some(version) = &open.version else {
            handle.is_lost.store(true, Ordering::Relaxed);
            // Its inode may be awake for another handle, and does not count this one.
            return Handle { inode: INodeNo(0), ..handle };
        };
        let modified = OpenVersion::to_time(version.modified);
        let attributes = FileAttr {
            ino: INodeNo(version.st_ino),
            size: version.size,
            blocks: version.size.div_ceil(512),
            atime: modified,
            mtime: modified,
            ctime: OpenVersion::to_time(version.changed),
            kind: FileType::RegularFile,
            perm: version.mode,
            ..self.owner.root_attributes()
        };
        locked.inodes.wake_file(inode, node, Shows::Version(version.id), attributes);
        locked.inodes.opened(inode, &body);
        let growing = version.growing.map(|(file, run)| Growing { file, run });
        if let Ok(inode) = locked.inodes.get(inode) {
            inode.attributes.size = inode.attributes.size.max(version.size);
            (inode.is_unlinked, inode.growing) = (stat.is_none(), growing);
        }
        growing.inspect(|it| locked.drive.follow(*handle.growing.get_or_init(|| *it), true));
        if version.is_direct {
            handle.direct_reads.get_or_init(|| DirectReads::by(&version.by.program));
        }
        Handle { is_sambas: version.by.process.is_client(), ..handle }
    }

    fn bytes_of_inherited(&self, version: &OpenVersion, stat: Option<&Stat>) -> Option<Snapshot> {
        // Staged bytes go by numbers that are used again, so only the drive can say which are meant.
        let current = stat.and_then(|it| it.saved.as_ref()).filter(|it| it.version == version.id);
        let content = match version.stored {
            Some(file) => &Content::Blocks(file),
            None if version.size == 0 => &Content::Empty,
            None => &current?.content,
        };
        self.workstation.bytes_of(content).ok().filter(|it| it.len() == version.size)
    }

    /// Some of its reads may have gone unreported, so it counts as having read all, and proves nothing.
    /// Where reads could move a base, only those from now on count.
    fn resume_reading(self: &Arc<Self>, number: FileHandle, version: &OpenVersion) {
        let Ok(handle) = self.handle(number) else { return };
        let (by, found) = (&version.by, Readable::Version(handle.node, version.id));
        match self.judge(|judge, now| judge.open_to_read(now, by, found)) {
            Some((Watch::Exact, reading)) => {
                let (by, size) = (Arc::new(by.clone()), version.size);
                let load = Load::open(by, reading, Watch::Exact, size, version.is_direct);
                self.begin_load(&handle, load);
            }
            Some((_, reading)) => {
                self.judge(|judge, now| judge.note_unseen_read(now, by, &reading, version.size));
            }
            None => {}
        }
        // An open reader holds its version against the collector.
        let Some(file) = handle.reader.body.as_stored() else { return };
        let volume = self.clone();
        tokio::spawn(async move {
            handle.reader.reader(volume.workstation.readers(), file, None).await.ok();
        });
    }

    /// Changes may have been missed, and none will be told of from now on.
    fn expire_inherited(&self, held: &Held) {
        let (kernel, mut to_drop) = (self.kernel(), Vec::new());
        let open = HashSet::<u64>::from_iter(held.handles.values().map(|it| it.inode));
        let folders = held.inodes.iter().filter(|(_, it)| it.is_folder && !it.is_unlinked);
        let mut folders =
            HashMap::<_, _>::from_iter(folders.map(|(at, it)| (it.node, INodeNo(*at))));
        folders.insert(NodeId::ROOT, INodeNo::ROOT);
        let mut in_use = HashSet::new();
        kernel.drop_attributes(INodeNo::ROOT);
        for (number, inode) in &held.inodes {
            kernel.drop_attributes(INodeNo(*number));
            let names =
                inode.names.iter().filter_map(|it| Some((*folders.get(&it.0)?, it.1.clone())));
            match inode.is_folder || open.contains(number) {
                true => in_use.extend(names),
                false => to_drop.extend(names),
            }
        }
        // Dropping a name frees its inode's number, but takes an open file's path away.
        to_drop.retain(|it| !in_use.contains(it));
        in_use.into_iter().for_each(|(folder, name)| kernel.expire_name_soon(folder, name));
        let mut to_drop = Some(to_drop);
        kernel.thin(move || to_drop.take());
    }

    pub fn is_inherited(&self, handle: FileHandle) -> bool {
        self.past.get().is_some_and(|it| (1..it.first_handle).contains(&handle.0))
    }

    /// Its program may be copying it over another file, which must not be saved as if it were whole.
    pub(super) async fn handle_to_read(
        &self,
        sender: Sender,
        number: FileHandle,
    ) -> Result<Arc<Handle>> {
        self.note_if_lost(sender, number).await;
        self.handle(number)
    }

    /// Returns whether it is.
    pub async fn note_if_lost(&self, sender: Sender, number: FileHandle) -> bool {
        let is_lost = self.is_inherited(number) && self.handle(number).is_err();
        if is_lost {
            let opener = self.any_handle(number).map(|it| it.opener).unwrap_or_default();
            self.note_failed_read(sender, opener).await;
        }
        is_lost
    }

    /// Before a write-back. No program hears that one has failed, unless it syncs.
    pub(super) fn tell_if_stores_are_lost(&self, number: FileHandle) {
        if let Ok(handle) = self.any_handle(number)
            && handle.is_lost.load(Ordering::Relaxed)
            && !handle.has_lost_stores.swap(true, Ordering::Relaxed)
        {
            self.workstation.with_drive(|drive, now| drive.tell_of_lost_mapping(now, handle.node));
        }
    }

    /// Whether a change must fail: it may have been made already, or was an earlier process's echo.
    pub fn must_not_make(&self, thread: u32, is_resent: bool) -> bool {
        self.past.get().is_some_and(|past| {
            (is_resent && !past.was_drained)
                || past.helpers.iter().any(|it| it.pid == thread && !has_ended(*it))
        })
    }

    /// An inherited inode takes no open but that of a reader's own descriptor, under `/proc`.
    pub(super) fn require_own_inode(
        &self,
        sender: Sender,
        number: INodeNo,
        intent: Intent,
    ) -> Result<()> {
        let mut inodes = self.inodes.lock();
        let is_reopened = inodes.attempt(sender.thread, number) == Attempt::Reopened;
        match inodes.is_inherited(number) && !(is_reopened && matches!(intent, Intent::Read)) {
            true => Err(inodes.refuse(sender.thread, intent, number)),
            false => Ok(()),
        }
    }

    /// Its program may have ignored the errors, and would put half a file in place of a whole one.
    /// It may only go to an `empty` name, and not to one that this workstation has emptied.
    pub(super) fn require_finished(
        &self,
        locked: &mut Locked,
        moved: NodeId,
        empty: Option<(NodeId, &Name)>,
    ) -> Result<()> {
        if !self.past.get().is_some_and(|it| it.unfinished.lock().contains(&moved)) {
            return Ok(());
        }
        let spot =
            empty.and_then(|(folder, name)| Some(spot_of(locked.drive.file_id(folder)?, name)));
        if spot.is_some_and(|it| !locked.drive.judge().was_emptied_here(&it)) {
            return Ok(());
        }
        let reason =
            "the mount crashed while it was being written, so it may replace no other file";
        locked.drive.note_refusal(locked.now, moved, None, Some(reason));
        Err(Errno::EIO)
    }

    pub(super) fn note_rewritten(&self, node: NodeId) {
        if self.past.get().is_some_and(|it| it.unfinished.lock().remove(&node)) {
            self.record.add(|| Entry::Unfinished(node, false));
        }
    }

    /// Makes `call` again if it failed only for want of a dormant folder, and that can be found.
    pub(super) fn with_folders<T>(
        &self,
        locked: &mut Locked,
        call: &mut impl FnMut(&mut Locked) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        loop {
            let result = call(locked);
            let way = match result {
                Err(Failure::Errno(Errno::ESTALE)) => locked.inodes.take_way_to_wanted(),
                _ => Vec::new(),
            };
            if way.is_empty() {
                return result;
            }
            for (node, folder, name) in way {
                let stat = found(locked.drive.lookup(locked.now, folder, &name))?;
                let stat =
                    stat.filter(|it| it.node == node && it.is_folder()).ok_or(Errno::ESTALE)?;
                let attributes = self.describe(locked, &stat, Shows::Folder);
                locked.inodes.wake_folder(node, attributes);
            }
        }
    }
}

impl Handle {
    /// As one that would be lost.
    pub(super) fn to_record(&self) -> OpenFile {
        OpenFile {
            inode: self.inode.0,
            node: self.node,
            opener: self.opener,
            is_writer: self.writer.is_some(),
            version: None,
            backing: self.backing.get().map(|it| it.id),
        }
    }
}

/// Gives each open file the node that it has in this process, and returns those that still have a name.
///
/// A save by renaming gives a file another node only for as long as a process lasts.
fn find_open_files(locked: &mut Locked, held: &mut Held) -> HashMap<NodeId, Stat> {
    let mut nodes = HashMap::<_, _>::from_iter(held.carried.iter().map(|it| (it.node, it.node)));
    let mut stats = HashMap::new();
    for open in held.handles.values() {
        let inode = held.inodes.get(&open.inode).filter(|it| !it.is_unlinked);
        let place: Option<&(NodeId, Name)> = inode.and_then(|it| it.names.last());
        let stat = inode.and_then(|_| locked.drive.inherited(open.node, place));
        // A lock guards whatever has the name. To a reader, another file there is no concern.
        let is_same = |stat: &Stat| {
            stat.node == open.node
                || open.is_writer
                || held.locks.contains_key(&open.node)
                || Shows::last_save(stat) == open.version.as_ref().map(|it| Shows::Version(it.id))
        };
        match stat.filter(|it| !it.is_folder() && is_same(it)) {
            Some(stat) => {
                nodes.insert(open.node, stat.node);
                stats.insert(stat.node, stat);
            }
            None => _ = nodes.entry(open.node).or_insert_with(|| nameless(open.node)),
        }
    }
    // If a locked file cannot be found, a colleague may be given its lock.
    held.handles.retain(|number, open| {
        let mut locks = held.locks.get(&open.node).into_iter().flat_map(LockTable::all);
        let is_lost = !stats.contains_key(&nodes[&open.node])
            && held.inodes.get(&open.inode).is_none_or(|it| !it.is_unlinked)
            && locks.any(|it| it.handle == *number);
        !is_lost
    });
    for open in held.handles.values_mut() {
        open.node = nodes[&open.node];
        held.inodes.entry(open.inode).and_modify(|it| it.node = open.node);
    }
    for (node, table) in std::mem::take(&mut held.locks) {
        for lock in table.all().iter().filter(|it| held.handles.contains_key(&it.handle)) {
            held.locks.entry(nodes.get(&node).copied().unwrap_or(node)).or_default().grant(*lock);
        }
    }
    stats
}

/// One that no file has, since its own may show another file in this process.
fn nameless(node: NodeId) -> NodeId {
    let digest = blake3::hash(&node.0.to_be_bytes());
    NodeId(u128::from_be_bytes(*digest.as_bytes().first_chunk().expect("it has 32 bytes")))
}

/// A connection's journal and shared memory have gone, so its locks would only keep the next one out.
fn end_connections_to_databases(locked: &mut Locked, held: &mut Held) {
    let mut ended = HashSet::new();
    for (node, table) in &held.locks {
        let name = locked.drive.inherited(*node, None).map(|it| it.name);
        let is_index = name.is_some_and(|it| it.as_bytes().ends_with(b"-shm"));
        let own = table.all().iter().filter(|it| is_index || it.is_within(sqlite::LOCK_BYTES));
        ended.extend(own.map(|it| it.handle));
    }
    for handle in ended {
        if let Some(open) = held.handles.remove(&handle) {
            held.locks.entry(open.node).and_modify(|it| it.release_handle(handle));
        }
    }
    held.locks.retain(|_, table| !table.is_empty());
}

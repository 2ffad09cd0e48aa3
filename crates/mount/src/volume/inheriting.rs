//! Recording open files, and carrying on with those that an earlier process recorded.
//!
//! A handle that read a version goes on reading it. Any other is *lost*: it can still hold and take locks,
//! as `flock 9` with `9>>lock` must, and everything else gives EIO.

mod released;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo};
use parking_lot::Mutex;
use rushes_drive::{Caller, Content, Growing, NodeId, ProcessId, Readable, Saved, Stat, Watch};
use rushes_launcher::Link;
use rushes_ledger::{Name, OpId};
use rushes_staging::Snapshot;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::listing::Cursor;
use super::loading::Load;
use super::lost_stores::LostStores;
use super::unfinished::{LostWrites, lost_writes};
use super::{Handle, Locked, Volume};
use crate::body::Body;
use crate::failure::{Failure, Result, found};
use crate::inodes::{Attempt, Intent, Shows, Wanted};
use crate::process::{Sender, has_ended, process_of};
use crate::read_mode::DirectReads;
use crate::sqlite;
use crate::takeover::{Entry, Held, OpenFile, OpenVersion, Writing};

/// Each process numbers its handles from its generation times this.
const HANDLES_PER_GENERATION: u64 = 1 << 40;
/// By then the requests that were sent again have made their second attempts.
const RESENDING_TIME: Duration = Duration::from_secs(5);
const MAX_WAIT_AT_RISK: Duration = Duration::from_millis(100);

/// What is left of earlier processes.
#[derive(Default)]
pub(crate) struct Past {
    /// When this one took over.
    began: Option<Instant>,
    /// Handles below this were theirs.
    first_handle: u64,
    /// The last of them had begun no change that it left unanswered.
    was_drained: bool,
    helpers: Vec<ProcessId>,
    /// See [`Entry::Unfinished`].
    pub(super) unfinished: Mutex<HashSet<NodeId>>,
    pub(super) lost_stores: LostStores,
    pub(super) unsaved: Mutex<HashMap<NodeId, Vec<LostWrites>>>,
    /// The processes whose connections to databases have ended.
    connected: HashSet<ProcessId>,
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
    pub fn inherit(&self, held: &mut Held, generation: u64, has_handover: bool) {
        let first_handle = generation * HANDLES_PER_GENERATION;
        self.next_handle.store(first_handle, Ordering::Relaxed);
        let (lost_stores, connected) = self.locked(|locked| {
            if !has_handover {
                released::bind_nodes(locked.drive, held);
            }
            locked.inodes.inherit(held);
            let carried = self.take_up(locked, held);
            for inode in held.inodes.values().filter(|it| it.is_folder) {
                if let Some(stat) = locked.drive.inherited(inode.node).filter(Stat::is_folder) {
                    let attributes = self.describe(locked, &stat, Shows::Folder);
                    locked.inodes.wake_folder(inode.node, attributes);
                }
            }
            let lost_stores = self.expect_lost_stores(locked, held, |it| carried.contains(&it));
            let connected = end_connections_to_databases(locked, held);
            self.inherit_handles(locked, held, &carried);
            locked.drive.forget_unfollowed_runs();
            self.inherit_locks(locked, held, has_handover);
            (lost_stores, connected)
        });
        let cursors = held.listings.iter().map(|(at, page)| (FileHandle(*at), Cursor::after(page)));
        self.cursors.lock().extend(cursors);
        held.helpers.retain(|it| !has_ended(*it));
        self.past.get_or_init(|| Past {
            unsaved: lost_writes(held).into(),
            began: Some(Instant::now()),
            first_handle,
            was_drained: std::mem::take(&mut held.is_drained),
            helpers: held.helpers.clone(),
            unfinished: held.unfinished.clone().into(),
            lost_stores,
            connected,
        });
    }

    /// Follows [`Self::inherit`], once changes are being recorded.
    pub fn resume(self: &Arc<Self>, held: &Held, had_handover: bool) {
        self.workstation.readers().note_takeover();
        for (step, process) in self.workstation.with_drive(|drive, _| drive.followed_savers()) {
            self.savers.follow(&self.workstation, process, step);
        }
        for (number, open) in &held.handles {
            open.version.iter().for_each(|it| self.resume_reading(FileHandle(*number), it));
        }
        self.locked(|locked| self.redo_patches(locked, held));
        self.forget_patches_once_durable();
        self.end_lost_mappings(held);
        self.confirm_inherited_locks(held);
        let names_dropped = self.expire_inherited(held);
        if !had_handover {
            self.guess_versions(held, names_dropped);
        }
    }

    /// From now on the launcher keeps the connection, and all that the drive hands over.
    pub fn begin_record(
        &self,
        link: Arc<Link>,
        device: OwnedFd,
        held: &mut Held,
    ) -> io::Result<()> {
        let record = self.record.clone();
        self.workstation.with_drive(|drive, _| {
            held.drive = drive.handover();
            held.prune();
            record.begin(link, device, held)?;
            drive.hand_over_through(Box::new(move |entries| {
                entries.into_iter().for_each(|it| record.add_later(|| Entry::Drive(it)));
                record.write();
            }));
            Ok(())
        })
    }

    fn inherit_handles(&self, locked: &mut Locked, held: &mut Held, carried: &HashSet<u64>) {
        let (mut bodies, mut backings) = (HashMap::new(), HashMap::new());
        // Such an inode has pages, a size or a backing that only its own handles can rely on.
        let mut apart = HashSet::new();
        for (number, open) in held.handles.iter_mut().filter(|it| !carried.contains(it.0)) {
            let stat = locked.drive.inherited(open.node);
            let saved = stat.as_ref().and_then(|it| it.saved.as_ref());
            let bytes = open.version.as_ref().and_then(|it| self.bytes_of_inherited(it, saved));
            open.version.take_if(|_| bytes.is_none());
            let is_current = |(it, saved): (&OpenVersion, &Saved)| {
                it.growing.is_none()
                    && saved.version == it.id
                    && it.stored.is_none_or(|file| saved.content == Content::Blocks(file))
            };
            if open.backing.is_some() || !open.version.as_ref().zip(saved).is_some_and(is_current) {
                apart.insert(open.inode);
            }
            bodies.insert(*number, Body::Version(bytes.unwrap_or_default()));
        }
        for (number, open) in &mut held.handles {
            let Some(body) = bodies.remove(number) else { continue };
            let is_plain = !apart.contains(&open.inode);
            let inode = held.inodes.get_mut(&open.inode);
            let is_unlinked = inode.as_ref().is_some_and(|it| it.is_unlinked);
            if let Some(inode) = inode {
                inode.version = open.version.as_ref().filter(|_| is_plain).map(|it| it.id);
            }
            let handle = self.inherit_handle(locked, (*number, open), body, is_plain);
            // Every further open of its inode must name that backing.
            if let Some((id, passthrough)) = open.backing.zip(self.passthrough.as_ref()) {
                let backing = backings.entry(id).or_insert_with(|| passthrough.inherit(id));
                handle.backing.get_or_init(|| Arc::clone(backing));
            }
            if let Ok(inode) = locked.inodes.get(handle.inode) {
                inode.is_unlinked = is_unlinked;
                handle.backing.get().inspect(|it| inode.backing = Arc::downgrade(it));
            }
            self.handles.write().insert(handle.number, handle.into());
            let is_cut_short =
                std::mem::take(&mut open.is_writer) && open.writing != Writing::Saved;
            held.unfinished.extend(is_cut_short.then_some(open.node));
        }
    }

    fn inherit_handle(
        &self,
        locked: &mut Locked,
        (number, open): (u64, &OpenFile),
        body: Body,
        is_plain: bool,
    ) -> Handle {
        let (inode, node) = (INodeNo(open.inode), open.node);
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
        locked.inodes.wake_open_file(inode, (node, version.id), attributes, is_plain);
        locked.inodes.opened(inode, &body);
        let growing = version.growing.map(|(file, run)| Growing { file, run });
        if let Ok(inode) = locked.inodes.get(inode) {
            inode.attributes.size = inode.attributes.size.max(version.size);
            inode.growing = growing;
        }
        growing.zip(version.stored).inspect(|(run, it)| locked.drive.note_followed_to(*run, *it));
        growing.inspect(|it| locked.drive.follow(*handle.growing.get_or_init(|| *it), true));
        if version.is_direct {
            handle.direct_reads.get_or_init(|| DirectReads::by(&version.by.program));
        } else {
            locked.inodes.claim_page_cache(inode, open.opener.pid);
        }
        Handle { is_sambas: version.by.process.is_client(), ..handle }
    }

    fn bytes_of_inherited(&self, version: &OpenVersion, saved: Option<&Saved>) -> Option<Snapshot> {
        // Staged bytes go by numbers that are used again, so only the drive can say which are meant.
        let current = saved.filter(|it| it.version == version.id);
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

    /// Changes may have been missed, and none will be told of from now on. What it returns ends once the
    /// idle files' names are dropped.
    fn expire_inherited(&self, held: &Held) -> oneshot::Receiver<()> {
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
        let (mut to_drop, inodes, (done, is_done)) =
            (Some(to_drop), self.inodes.clone(), oneshot::channel());
        let mut done = Some(done);
        kernel.thin(move || {
            to_drop.take().or_else(|| {
                inodes.lock().note_names_dropped();
                done.take();
                None
            })
        });
        is_done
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
        let is_connections = self.note_if_lost(sender, number).await
            && self.any_handle(number).ok().is_none_or(|lost| {
                self.past.get().is_some_and(|it| it.connected.contains(&lost.opener))
            });
        // SQLite would take EIO for a damaged database, which programs then delete or rebuild.
        if is_connections { Err(Errno::from_i32(libc::EREMOTEIO)) } else { self.handle(number) }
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
    pub fn tell_if_stores_are_lost(&self, number: FileHandle) {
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

    /// The kernel makes an open only twice, and a takeover may have used the first attempt up. The next
    /// could fail this one too, so it leaves any long wait to its reads, whose handle outlasts that.
    pub(super) async fn unless_at_risk(
        &self,
        sender: Sender,
        number: INodeNo,
        wait: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let began = self.past.get().and_then(|it| it.began);
        let is_at_risk = began.is_some_and(|it| it.elapsed() < RESENDING_TIME)
            && self.inodes.lock().attempt(sender.thread, number) != Attempt::First;
        match is_at_risk {
            true => timeout(MAX_WAIT_AT_RISK, wait).await.unwrap_or(Ok(())),
            false => wait.await,
        }
    }

    /// A watch stays on the inode that it began on, however many versions have followed.
    pub fn wake_watched(&self, numbers: &BTreeSet<u64>) {
        self.locked(|locked| {
            for (number, node, version) in locked.inodes.dormant_watched(numbers) {
                let Some(stat) = locked.drive.inherited(node).filter(|it| !it.is_folder()) else {
                    continue;
                };
                let shows = Shows::Version(version.unwrap_or(OpId::NONE));
                if Shows::last_save(&stat) == Some(shows) {
                    self.wake_current(locked, &stat, shows);
                } else {
                    let attributes = self.describe(locked, &stat, shows);
                    let shown = (node, version.unwrap_or(OpId::NONE));
                    locked.inodes.wake_open_file(number, shown, attributes, false);
                }
            }
        })
    }

    /// As a lookup would, which the kernel has not made.
    fn wake_current(&self, locked: &mut Locked, stat: &Stat, shows: Shows) {
        let entry = self.enter(locked, stat.parent, &stat.name, stat, shows);
        locked.inodes.forget(entry.attributes.ino, 1);
    }

    /// For a request that uses its inode before it asks the drive.
    pub(super) async fn wake(&self, number: INodeNo) {
        if self.past.get().is_some() && self.inodes.lock().is_dormant(number) {
            self.ask(|locked| Ok(locked.inodes.node(number)?)).await.ok();
        }
    }

    /// Makes `call` again if it failed only for want of a dormant inode, and that can be woken.
    pub(super) fn waking<T>(
        &self,
        locked: &mut Locked,
        call: &mut impl FnMut(&mut Locked) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        loop {
            let result = call(locked);
            let is_stale = matches!(result, Err(Failure::Errno(Errno::ESTALE)));
            match is_stale.then(|| locked.inodes.take_wanted()).flatten() {
                None => return result,
                Some(Wanted::Folder(way)) => {
                    way.into_iter().try_for_each(|it| self.wake_folder(locked, it))?
                }
                Some(Wanted::File { node, version, at }) => {
                    let shows = Shows::Version(version);
                    let stat = found(locked.drive.stat(locked.now, node))?.filter(|stat| {
                        Shows::last_save(stat) == Some(shows)
                            && at.is_none_or(|it| (it.0, &it.1) == (stat.parent, &stat.name))
                    });
                    self.wake_current(locked, &stat.ok_or(Errno::ESTALE)?, shows);
                }
            }
        }
    }

    fn wake_folder(
        &self,
        locked: &mut Locked,
        (node, parent, name): (NodeId, NodeId, Name),
    ) -> Result<(), Failure> {
        let stat = found(locked.drive.lookup(locked.now, parent, &name))?;
        let stat = stat.filter(|it| it.node == node).or_else(|| {
            locked.drive.seek_inherited_folder(node, parent);
            locked.drive.inherited(node)
        });
        let stat = stat.filter(Stat::is_folder).ok_or(Errno::ESTALE)?;
        let attributes = self.describe(locked, &stat, Shows::Folder);
        locked.inodes.wake_folder(node, attributes);
        Ok(())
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
            writing: self.writer.as_ref().map_or(Writing::Saved, |it| *it.writing.lock()),
            version: None,
            backing: self.backing.get().map(|it| it.id),
        }
    }
}

/// A connection's journal and shared memory have gone, so its locks would only keep the next one out.
/// Returns their processes.
fn end_connections_to_databases(locked: &mut Locked, held: &mut Held) -> HashSet<ProcessId> {
    let mut processes = HashSet::new();
    let mut ended = HashSet::new();
    for (node, table) in &held.locks {
        let name = locked.drive.inherited(*node).map(|it| it.name);
        let is_index = name.is_some_and(|it| it.as_bytes().ends_with(b"-shm"));
        let own = table.all().iter().filter(|it| is_index || it.is_within(sqlite::LOCK_BYTES));
        ended.extend(own.map(|it| it.handle));
    }
    for handle in ended {
        if let Some(open) = held.handles.remove(&handle) {
            processes.insert(open.opener);
            held.locks.entry(open.node).and_modify(|it| it.release_handle(handle));
        }
    }
    held.locks.retain(|_, table| !table.is_empty());
    processes
}

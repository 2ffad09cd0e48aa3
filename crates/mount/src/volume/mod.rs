//! Carries out each kind of request. Nothing here blocks on the network or on a sync: it awaits.
//!
//! Locks are taken in this order: a draft's, the drive, the inodes, and then any other.

mod appending;
mod asides;
mod attributes;
mod carrying;
mod closers;
mod data;
mod databases;
mod deadlocks;
mod delivery;
mod folder_locks;
mod following;
mod holes;
mod inheriting;
mod joint_commits;
mod journals;
mod leaving;
mod links;
mod listing;
mod loading;
mod locks;
mod lost_stores;
mod names;
mod opening;
mod passing;
mod patches;
mod reading;
mod refusals;
mod reopening;
mod resuming;
mod samba;
mod saving;
mod second_attempt;
mod space;
mod streams;
mod taking_turns;
mod twins;
mod unasked;
mod unfinished;
mod unheard;
mod unmapping;
mod viewers;
mod waiting;
mod writing;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::{Mutex, RwLock};
use rushes_drive::{Caller, DraftId, Drive, Flush, HandleId, NodeId, Now, ProcessId, Stat};
use rushes_workstation::Workstation;
use tokio::sync::Notify;

pub(crate) use self::attributes::Owner;
pub(crate) use self::carrying::Carried;
pub(crate) use self::carrying::released::Carried as ReleasedCarried;
use self::databases::Databases;
use self::inheriting::Past;
use self::listing::Cursor;
use self::loading::{Fills, Load, Remains};
pub(crate) use self::locks::LockRequest;
use self::locks::Locks;
pub(crate) use self::names::KernelName;
use self::refusals::RefusedNames;
use self::streams::EmptiedStreams;
pub(crate) use self::writing::Ready;
use crate::body::{Body, BodyReader, OpenDraft};
use crate::descriptors::{Device, Opens};
use crate::echo::Echoes;
use crate::failure::{Failure, Result, disk_errno};
use crate::inode_order::Walks;
use crate::inodes::Inodes;
use crate::invalidation::KernelCache;
use crate::passthrough::{Backing, Passthrough, Players};
use crate::process::Callers;
use crate::read_mode::{DirectReads, ReadModes};
use crate::savers::Savers;
use crate::smb_answers::{Answer, Answers};
use crate::takeover::{Record, Writing};
use crate::turns::Turns;

/// Changes are pushed to the kernel as they happen, so this only bounds the harm of a lost race.
pub(crate) const CACHE_TIME: Duration = Duration::from_secs(60);

/// `close` returns before the kernel has reported the release. A handle that has been closed and
/// stands in someone's way is given this long to go, as another descriptor may still hold it.
const MAX_RELEASE_WAIT: Duration = Duration::from_millis(50);

pub(crate) struct Volume {
    pub workstation: Workstation,
    pub inodes: Arc<Mutex<Inodes>>,
    pub kernel: OnceLock<KernelCache>,
    /// Set once it is mounted.
    pub device: OnceLock<Option<Device>>,
    pub locks: Locks,
    pub echoes: Echoes,
    pub read_modes: ReadModes,
    pub passthrough: Option<Arc<Passthrough>>,
    /// The kernel's protocol and flags, from its `INIT`.
    pub offer: OnceLock<(fuser::Version, fuser::InitFlags)>,
    pub record: Arc<Record>,
    /// Shared by the requests that change anything, so that a restart can hold them back.
    pub changes: Arc<tokio::sync::RwLock<()>>,
    past: OnceLock<Past>,
    players: Mutex<Players>,
    walks: Mutex<Walks>,
    owner: Owner,
    callers: Callers,
    answers: Answers,
    /// Only on a gateway.
    turns: Option<Arc<Turns>>,
    savers: Savers,
    refused_names: RefusedNames,
    databases: Databases,
    fills: Fills,
    emptied_streams: EmptiedStreams,
    drafts: Mutex<HashMap<DraftId, Arc<OpenDraft>>>,
    handles: RwLock<HashMap<FileHandle, Arc<Handle>>>,
    cursors: Mutex<HashMap<FileHandle, Cursor>>,
    next_handle: AtomicU64,
    /// The number of the last of the [`patches`].
    patches: AtomicU64,
    handle_released: Notify,
}

/// One open of a file.
struct Handle {
    number: FileHandle,
    inode: INodeNo,
    node: NodeId,
    opener: ProcessId,
    is_sambas: bool,
    /// Samba's descriptor, if it only reads a draft.
    descriptor: OnceLock<i32>,
    /// It has been read or locked as only SQLite does.
    is_sqlites: AtomicBool,
    reader: BodyReader,
    /// The run that it was opened in, if that was growing.
    growing: OnceLock<rushes_drive::Growing>,
    /// What a follower, or a database's viewer, reads in place of `reader`.
    followed: Mutex<Option<Arc<BodyReader>>>,
    writer: Option<Writer>,
    /// Set if the handle bypasses the page cache.
    direct_reads: OnceLock<DirectReads>,
    /// Set if its inode had one when it was opened.
    backing: OnceLock<Arc<Backing>>,
    load: Mutex<Option<Load>>,
    /// The version that was opened to read, until a read has reached its end.
    unfinished_read: Mutex<Option<Stat>>,
    has_been_closed: AtomicBool,
    /// Who opened it, if it only reads a draft.
    drafts_reader: OnceLock<Caller>,
    /// See [`inheriting`].
    is_lost: AtomicBool,
    /// It is lost, and its user has been told that a mapping has stored to it since.
    has_lost_stores: AtomicBool,
}

struct Writer {
    id: HandleId,
    draft: Arc<OpenDraft>,
    /// The threads that have opened or written through the handle, latest last.
    threads: Arc<Mutex<Vec<(u32, ProcessId)>>>,
    opener: Caller,
    /// The processes that have run commands which wrote through it, latest first.
    scripts: Mutex<Vec<u32>>,
    /// How many of its ancestors' opens of the file its opener has, if that had to be found out.
    inherited: Mutex<Option<Opens>>,
    /// Whether its opener still has a descriptor of it, if that is known.
    is_with_opener: Mutex<Option<bool>>,
    /// Samba has closed its replacement, perhaps with no client asking for that.
    answer_to_close: Mutex<Option<Arc<Answer>>>,
    /// See [`unasked`].
    traffic_at_write: Mutex<Option<crate::smb_answers::Traffic>>,
    /// How many handles stand for it: see [`reopening`].
    handles: Arc<AtomicUsize>,
    /// The `close` that left a mapping behind, and what Linux called its process.
    mapper: Mutex<Option<(Flush, String)>>,
    /// See [`unmapping`].
    written_back: Notify,
    /// `O_WRONLY`, `O_RDWR`, or `O_RDONLY` for an open that only truncates.
    access: i32,
    is_synchronous: bool,
    /// A thread in the middle of such a `write`, and the bytes that it has yet to send.
    synchronous_call: Mutex<Option<(u32, u64)>>,
    /// Its `O_TRUNC` has yet to be carried out.
    must_empty: AtomicBool,
    /// Known only where its reads go through the page cache.
    may_be_mapped: AtomicBool,
    only_appends: bool,
    is_opened_as_database: bool,
    remains: Mutex<Remains>,
    /// As the record has it.
    writing: Mutex<Writing>,
    /// The thread that changed it last, and whether that is a shell.
    last_sender: Mutex<Option<(u32, bool)>>,
    has_written: AtomicBool,
    written_bytes: AtomicU64,
    /// Samba has closed a replacement whose program may have been killed.
    is_closed_short: AtomicBool,
    /// When another machine last kept it from writing to its database.
    refused_at: Mutex<Option<Instant>>,
}

/// The drive and the inodes, locked together so that they cannot disagree.
struct Locked<'a> {
    drive: &'a mut Drive,
    inodes: &'a mut Inodes,
    now: Now,
}

impl Volume {
    pub fn new(
        workstation: Workstation,
        turns: Option<Turns>,
        passthrough: Option<Arc<Passthrough>>,
    ) -> Self {
        let owner = Owner::of_this_process();
        let settings = workstation.with_drive(|drive, _| drive.settings().clone());
        let (record, mut inodes) = (Arc::<Record>::default(), Inodes::new(owner.root_attributes()));
        inodes.record_in(record.clone());
        Self {
            workstation,
            inodes: Arc::new(inodes.into()),
            offer: OnceLock::new(),
            record,
            changes: Arc::default(),
            past: OnceLock::new(),
            kernel: OnceLock::new(),
            device: OnceLock::new(),
            locks: Locks::default(),
            echoes: Echoes::default(),
            read_modes: ReadModes::default(),
            passthrough,
            players: Mutex::default(),
            walks: Mutex::default(),
            owner,
            callers: Callers::new(settings),
            answers: Answers::default(),
            turns: turns.map(Arc::new),
            savers: Savers::default(),
            refused_names: RefusedNames::default(),
            databases: Databases::default(),
            fills: Fills::default(),
            emptied_streams: EmptiedStreams::default(),
            drafts: Mutex::default(),
            handles: RwLock::default(),
            cursors: Mutex::default(),
            next_handle: 1.into(),
            patches: 0.into(),
            handle_released: Notify::new(),
        }
    }

    pub fn kernel(&self) -> &KernelCache {
        self.kernel.get().expect("set before the first request is read")
    }

    /// Makes the kernel ask again for the attributes of every inode of a file, `except` one.
    pub fn drop_attributes(&self, node: NodeId, except: Option<INodeNo>) {
        let inodes = self.inodes.lock().of_node(node).to_vec();
        for inode in inodes.into_iter().filter(|&inode| Some(inode) != except) {
            self.kernel().drop_attributes(inode);
        }
    }

    fn locked<T>(&self, call: impl FnOnce(&mut Locked) -> T) -> T {
        self.workstation.with_drive(|drive, now| {
            let inodes = &mut self.inodes.lock();
            inodes.begin_batch();
            let result = call(&mut Locked { drive, inodes, now });
            inodes.take_newly_held().for_each(|node| drive.note_held(node));
            inodes.end_batch();
            result
        })
    }

    /// Makes `call` until the drive no longer needs the hub first. It returns only once what the
    /// call saw of the hub is on disk, so that a restart cannot show anything older.
    async fn ask<T>(&self, call: impl FnMut(&mut Locked) -> Result<T, Failure>) -> Result<T> {
        self.ask_until(std::future::pending(), call).await
    }

    /// For a call that may wait behind earlier saves, and so for as long as the store is away.
    async fn ask_until<T>(
        &self,
        given_up: impl Future<Output = ()>,
        mut call: impl FnMut(&mut Locked) -> Result<T, Failure>,
    ) -> Result<T> {
        let mut given_up = std::pin::pin!(given_up);
        // Before the call too, since a failure after it would strand what the call has opened.
        self.workstation.showable().await.map_err(disk_errno)?;
        let result = loop {
            match self.locked(|locked| self.waking(locked, &mut call)) {
                Ok(value) => break Ok(value),
                Err(Failure::Errno(errno)) => break Err(errno),
                Err(Failure::Need(need)) => tokio::select! {
                    biased;
                    () = self.workstation.satisfy(need) => {}
                    () = &mut given_up => break Err(Errno::EINTR),
                },
            }
        };
        self.workstation.showable().await.map_err(disk_errno)?;
        result
    }

    /// As [`ask`](Self::ask), and returns once the change is on disk.
    async fn change<T>(&self, call: impl FnMut(&mut Locked) -> Result<T, Failure>) -> Result<T> {
        self.workstation.check_room_to_change().map_err(disk_errno)?;
        let value = self.ask(call).await?;
        self.durable().await.map(|()| value)
    }

    pub async fn durable(&self) -> Result<()> {
        self.workstation.durable().await.map_err(disk_errno)
    }

    fn new_handle_number(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    fn handle(&self, number: FileHandle) -> Result<Arc<Handle>> {
        let handle = self.any_handle(number)?;
        if handle.is_lost.load(Ordering::Relaxed) { Err(Errno::EIO) } else { Ok(handle) }
    }

    /// Even one that is lost, for the sake of its locks.
    fn any_handle(&self, number: FileHandle) -> Result<Arc<Handle>> {
        self.handles.read().get(&number).cloned().ok_or_else(|| self.errno_of_unknown(number))
    }

    fn errno_of_unknown(&self, number: FileHandle) -> Errno {
        if self.is_inherited(number) { Errno::EIO } else { Errno::EBADF }
    }

    /// Waits briefly for releases, until `is_clear`.
    async fn await_releases(&self, is_clear: impl Fn() -> bool) {
        self.await_releases_for(MAX_RELEASE_WAIT, is_clear).await;
    }

    async fn await_releases_for(&self, limit: Duration, is_clear: impl Fn() -> bool) {
        let wait = async {
            loop {
                let released = self.handle_released.notified();
                if is_clear() {
                    break;
                }
                released.await;
            }
        };
        tokio::time::timeout(limit, wait).await.ok();
    }
}

impl Handle {
    fn new(
        number: FileHandle,
        inode: INodeNo,
        node: NodeId,
        opener: ProcessId,
        body: Body,
    ) -> Self {
        Self {
            number,
            inode,
            node,
            opener,
            is_sambas: false,
            descriptor: OnceLock::new(),
            is_sqlites: false.into(),
            reader: BodyReader::new(body),
            writer: None,
            direct_reads: OnceLock::new(),
            backing: OnceLock::new(),
            growing: OnceLock::new(),
            followed: Default::default(),
            load: Default::default(),
            unfinished_read: Default::default(),
            has_been_closed: false.into(),
            drafts_reader: OnceLock::new(),
            is_lost: false.into(),
            has_lost_stores: false.into(),
        }
    }

    fn writer(&self) -> Result<&Writer> {
        self.writer.as_ref().ok_or(Errno::EBADF)
    }
}

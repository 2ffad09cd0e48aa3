//! Decodes the kernel's requests, and encodes the replies.
//!
//! A request starts on the thread that read it, and most finish there. One that has to wait, for
//! the network or for a sync, moves to the Tokio runtime, so it holds up no other.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::io::{self, IoSlice};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use fuser::*;
use parking_lot::Mutex;
use rushes_workstation::control::SOCKET_XATTR;
use tokio::sync::OwnedRwLockReadGuard;
use tokio_util::sync::CancellationToken;

use crate::capabilities;
use crate::echo::OPENED;
use crate::failure::{Result, disk_errno};
use crate::lock_table::{self, Family};
use crate::process::{Sender, status_of, unless_doomed};
use crate::read_mode::SAMBA;
use crate::smb_names::unescaped;
use crate::solo::Solo;
use crate::sqlite;
use crate::takeover::{RESENT, RESTART_XATTR};
use crate::volume::{KernelName, LockRequest, Ready, Volume};

const STATFS_BLOCK_BYTES: u32 = 4096;

pub(crate) struct Requests {
    volume: Arc<Volume>,
    solo: Arc<Solo>,
    runtime: tokio::runtime::Handle,
    lock_waits: Arc<Mutex<HashMap<RequestId, CancellationToken>>>,
}

/// Sends `result` through the reply's `error`, or through the call given for its value.
macro_rules! answer {
    ($reply:ident, $result:expr) => {
        answer!($reply, $result, () => $reply.ok())
    };
    ($reply:ident, $result:expr, $value:pat => $send:expr) => {
        match $result {
            Ok($value) => $send,
            Err(errno) => $reply.error(errno),
        }
    };
}

impl Requests {
    pub fn new(volume: Arc<Volume>, solo: Arc<Solo>) -> Self {
        Self {
            volume,
            solo,
            runtime: tokio::runtime::Handle::current(),
            lock_waits: Arc::default(),
        }
    }

    fn run<F>(&self, request: &Request, work: impl FnOnce(Arc<Volume>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let _turn = self.solo.begin(request.pid(), 0);
        self.start(work);
    }

    /// For a request that changes something by name or inode. Dropping its reply answers EIO.
    fn change<F>(&self, request: &Request, work: impl FnOnce(Arc<Volume>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if self.volume.must_not_make(request.pid(), is_resent(request)) {
            return;
        }
        self.run_unless_leaving(request, work);
    }

    /// For a request that changes something if its handle can.
    fn run_through<F>(
        &self,
        request: &Request,
        handle: FileHandle,
        work: impl FnOnce(Arc<Volume>) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        match self.volume.can_change(handle) {
            true => self.run_unless_leaving(request, work),
            false => self.run(request, work),
        }
    }

    fn run_unless_leaving<F>(&self, request: &Request, work: impl FnOnce(Arc<Volume>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.run(request, |volume| {
            let (changes, work) = (volume.changes.clone(), work(volume));
            async move {
                let _not_leaving = changes.read().await;
                work.await;
            }
        });
    }

    fn start<F: Future<Output = ()> + Send + 'static>(
        &self,
        request: impl FnOnce(Arc<Volume>) -> F,
    ) {
        let _runtime = self.runtime.enter();
        start(request(self.volume.clone()));
    }

    fn is_echo(&self, request: &Request) -> bool {
        self.volume.echoes.stage.is_helper(request.pid())
    }

    fn echo_making(
        &self,
        folder: INodeNo,
        name: &OsStr,
        send: impl FnOnce(Result<KernelName>) + Send + 'static,
    ) {
        let name = name.to_owned();
        self.start(async move |volume| send(volume.echo_making(folder, &name).await));
    }

    fn set_lock(&self, request: &Request, lock: LockRequest, waits: bool, reply: ReplyEmpty) {
        let (id, sender) = (request.request_id(), sender(request));
        let (lock_waits, is_resent) = (self.lock_waits.clone(), is_resent(request));
        let interrupted = waits.then(|| lock_waits.lock().entry(id).or_default().clone());
        self.run(request, async move |volume| {
            let setting = volume.set_lock(sender, lock, interrupted);
            // Any other kind may end an exclusive lock, and so save what was written under that.
            let result = match lock.kind {
                LockType::Write => setting.await,
                _ => {
                    let vouched = async {
                        setting.await?;
                        volume.vouch_for_unlock(lock.handle, is_resent)
                    };
                    volume.confirmed(sender, vouched).await
                }
            };
            lock_waits.lock().remove(&id);
            answer!(reply, result);
        });
    }
}

/// Runs it on this thread until it first has to wait. Call it within the runtime.
fn start(request: impl Future<Output = ()> + Send + 'static) {
    let mut request = Box::pin(request);
    // A new task is polled at once, which replaces this waker with a real one.
    if request.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        tokio::spawn(request);
    }
}

fn sender(request: &Request) -> Sender {
    Sender { thread: request.pid(), uid: request.uid().unwrap_or(u32::MAX) }
}

fn is_resent(request: &Request) -> bool {
    request.request_id().0 & RESENT != 0
}

fn meant_name(request: &Request, name: &OsStr) -> OsString {
    let is_sambas =
        |_: &Vec<u8>| status_of(request.pid(), "Name:").is_some_and(|it| it.starts_with(SAMBA));
    unescaped(name.as_encoded_bytes())
        .filter(is_sambas)
        .map_or_else(|| name.into(), OsString::from_vec)
}

fn send_entry(reply: ReplyEntry, result: Result<KernelName>) {
    answer!(reply, result, KernelName { attributes, name_time, attributes_time } => {
        reply.entry_with_ttls(&attributes_time, &name_time, &attributes, Generation(0));
    });
}

fn send_created(reply: ReplyCreate, result: Result<(KernelName, FileHandle, FopenFlags)>) {
    answer!(reply, result, (KernelName { attributes, name_time, attributes_time }, handle, flags) => {
        reply.created_with_ttls(&attributes_time, &name_time, &attributes, Generation(0), handle, flags);
    });
}

/// A `size` of zero asks how much room the value needs.
fn send_xattr(reply: ReplyXattr, size: u32, result: Result<Vec<u8>>) {
    answer!(reply, result, value => match size as usize {
        0 => reply.size(value.len() as u32),
        size if size < value.len() => reply.error(Errno::ERANGE),
        _ => reply.data(&value),
    });
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        capabilities::negotiate(config, &self.volume)
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<()> {
        // Every other request ends by itself within a bounded time, or when its caller is killed.
        if let Some(interrupted) = self.lock_waits.lock().get(&id) {
            interrupted.cancel();
        }
        Ok(())
    }

    fn lookup(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (sender, name) = (sender(request), meant_name(request, name));
        if self.is_echo(request) {
            return self.run(request, async move |volume| {
                send_entry(reply, volume.echo_lookup(folder, &name).await)
            });
        }
        self.run(request, async move |volume| {
            let began = std::time::Instant::now();
            let found = volume.look_up(sender, folder, &name).await;
            let found = match volume.as_source(sender, found).await {
                // For a folder on the way, Samba reports any other error as a path that does not exist.
                Err(Errno::EIO) if volume.is_samba(sender).await => Err(Errno::EACCES),
                found => found,
            };
            volume.workstation.readers().note_call(sender.thread, began);
            send_entry(reply, found)
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, lookups: u64) {
        self.volume.forget(inode, lookups);
    }

    fn getattr(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let sender = sender(request);
        self.run(request, async move |volume| {
            let found = volume.as_source(sender, volume.attributes_for(sender, inode).await).await;
            let found = match handle {
                Some(handle) if volume.note_if_lost(sender, handle).await => Err(Errno::EIO),
                _ => found,
            };
            answer!(reply, found, (attributes, time) => reply.attr(&time, &attributes));
        });
    }

    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        if self.is_echo(request) {
            return self.run(request, async move |volume| {
    answer!(reply, volume.echo_attributes(inode).await, it => reply.attr(&Duration::ZERO, &it))
});
        }
        let sender = sender(request);
        self.change(request, async move |volume| {
            let result = volume.set_attributes(sender, inode, handle, changes);
            let result = volume.confirmed(sender, result).await;
            if result.is_err() {
                // The change may stay queued.
                volume.kernel().drop_attributes(inode);
            }
            let result = volume.explained((inode, None), result);
            let result = result.map(|it| volume.lend_ownership(sender, inode, it));
            answer!(reply, result, (attributes, time) => reply.attr(&time, &attributes));
        });
    }

    fn access(&self, request: &Request, inode: INodeNo, wanted: AccessFlags, reply: ReplyEmpty) {
        let sender = sender(request);
        self.run(request, async move |volume| {
            let allowed = volume.access(sender, inode, wanted.bits()).await;
            answer!(reply, volume.as_source(sender, allowed).await)
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        self.run(request, async move |volume| {
            answer!(reply, volume.read_link(inode), target => reply.data(&target));
        });
    }

    fn mknod(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        if self.is_echo(request) {
            return self.echo_making(folder, name, |made| send_entry(reply, made));
        }
        if kind != FileType::RegularFile {
            let reason = "pipes, sockets and devices cannot be stored";
            let subject = (folder, Some((name, sender(request))));
            return reply.error(self.volume.refuse(subject, Errno::EPERM, reason));
        }
        let (sender, name, mode) = (sender(request), meant_name(request, name), mode.bits().into());
        self.change(request, async move |volume| {
            let made = volume.make_empty_file(sender, folder, &name, mode).await;
            send_entry(reply, volume.explained((folder, Some((&name, sender))), made));
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        if self.is_echo(request) {
            return self.echo_making(folder, name, |made| send_entry(reply, made));
        }
        let (sender, name, mode) = (sender(request), meant_name(request, name), mode.bits().into());
        self.change(request, async move |volume| {
            let made = volume.confirmed(sender, volume.make_folder(sender, folder, &name, mode));
            let made = async { volume.enter_made(sender, made.await?).await }.await;
            send_entry(reply, volume.explained((folder, Some((&name, sender))), made));
        });
    }

    fn symlink(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let (sender, name, target) =
            (sender(request), meant_name(request, name), target.as_os_str().to_owned());
        self.change(request, async move |volume| {
            let made = volume.symlink(sender, folder, &name, target.as_bytes());
            let made = volume.confirmed(sender, made);
            let made = async { volume.enter_made(sender, made.await?).await }.await;
            send_entry(reply, volume.explained((folder, Some((&name, sender))), made));
        });
    }

    fn link(
        &self,
        request: &Request,
        source: INodeNo,
        folder: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let (sender, name) = (sender(request), meant_name(request, name));
        self.change(request, async move |volume| {
            let made = volume.link(sender, source, folder, &name).await;
            send_entry(reply, volume.explained((folder, Some((&name, sender))), made));
        });
    }

    fn unlink(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if self.is_echo(request) {
            return answer!(reply, self.volume.echo_removal(folder, name));
        }
        let (sender, name) = (sender(request), meant_name(request, name));
        self.change(request, async move |volume| {
            let removed = volume.unlink(sender, folder, &name);
            let removed = volume.confirmed(sender, removed).await;
            answer!(reply, volume.explained((folder, Some((&name, sender))), removed))
        });
    }

    fn rmdir(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if self.is_echo(request) {
            return answer!(reply, self.volume.echo_removal(folder, name));
        }
        let (sender, name) = (sender(request), meant_name(request, name));
        self.change(request, async move |volume| {
            let removed = volume.remove_folder(sender, folder, &name);
            let removed = volume.confirmed(sender, removed).await;
            answer!(reply, volume.explained((folder, Some((&name, sender))), removed))
        });
    }

    fn rename(
        &self,
        request: &Request,
        old_folder: INodeNo,
        old_name: &OsStr,
        folder: INodeNo,
        name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if self.is_echo(request) {
            return answer!(reply, self.volume.echo_rename((old_folder, old_name), (folder, name)));
        }
        let (sender, old_name, name) =
            (sender(request), meant_name(request, old_name), meant_name(request, name));
        self.change(request, async move |volume| {
            let (from, to) = ((old_folder, &*old_name), (folder, &*name));
            let [old, new] = [from, to].map(|(folder, name)| (folder, Some((name, sender))));
            let renamed = volume.rename(sender, from, to, flags);
            let renamed = match volume.confirmed(sender, renamed).await {
                Err(errno @ Errno::EINVAL) if !RenameFlags::RENAME_NOREPLACE.contains(flags) => {
                    Err(volume.refuse(old, errno, "two names cannot be exchanged in one step"))
                }
                Err(Errno::EXDEV) => Err(volume.refuse_crossing(sender, from.0, from.1).await),
                refused @ Err(Errno::EACCES) => volume.explained(old, refused),
                renamed => renamed,
            };
            answer!(reply, volume.explained(new, renamed));
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if self.is_echo(request) {
            return answer!(reply, self.volume.echo_open(inode), backing => match backing {
                Some(backing) => backing.answer(reply, OPENED.0, FopenFlags::FOPEN_DIRECT_IO),
                None => reply.opened(OPENED.0, OPENED.1),
            });
        }
        let sender = sender(request);
        let is_change = flags.0 & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDONLY;
        let open = async move |volume: Arc<Volume>| {
            volume.await_sambas_closes(sender, inode).await;
            let opened = volume.open(sender, inode, flags.0).await;
            let opened = match is_change {
                true => volume.explained((inode, None), opened),
                false => volume.as_source(sender, opened).await,
            };
            answer!(reply, opened, (handle, flags) => match volume.backing_for(handle) {
                Some(backing) => backing.answer(reply, handle, flags),
                None => reply.opened(handle, flags),
            });
        };
        if is_change { self.change(request, open) } else { self.run(request, open) }
    }

    fn create(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        if self.is_echo(request) {
            return self.echo_making(folder, name, |made| {
                send_created(reply, made.map(|entry| (entry, OPENED.0, OPENED.1)))
            });
        }
        let (sender, name, mode) = (sender(request), meant_name(request, name), mode.bits().into());
        self.change(request, async move |volume| {
            let made = volume.create(sender, folder, &name, mode, flags.0).await;
            send_created(reply, volume.explained((folder, Some((&name, sender))), made));
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // The kernel names an owner only for a read that bypasses its cache.
        let is_call = owner.is_some();
        let sender @ Sender { thread, .. } = sender(request);
        // The kernel asks for several parts at once only to fill its cache.
        let turn = match is_call {
            true => self.solo.begin_lone_read(thread, len as usize),
            false => self.solo.begin(thread, len as usize),
        };
        self.start(async move |volume| {
            answer!(reply, unless_doomed(thread, volume.read(sender, handle, offset, len, is_call)).await, parts => {
                reply.data_vectored(&parts.iter().map(|part| IoSlice::new(part)).collect::<Vec<_>>());
            });
        });
        if turn.expects_large_read() {
            let next = offset + u64::from(len);
            self.volume.warm_up(handle, next..next + u64::from(len));
        }
    }

    fn lseek(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let sender = sender(request);
        self.run(request, async move |volume| {
            let found = unless_doomed(sender.thread, volume.seek(handle, offset, whence)).await;
            let found = volume.as_source(sender, found).await;
            answer!(reply, found, offset => reply.offset(offset));
        });
    }

    fn write(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        origin: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (_turn, _runtime) = (self.solo.begin(request.pid(), data.len()), self.runtime.enter());
        let sender = (!origin.contains(WriteFlags::FUSE_WRITE_CACHE)).then(|| sender(request));
        let appends = sender.is_some() && flags.0 & libc::O_APPEND != 0;
        let (volume, len) = (self.volume.clone(), data.len() as u32);
        let at = (!appends).then_some(offset);
        let new_log = sqlite::salt_of_new_log(offset, data);
        let mut ready = Box::pin({
            let volume = volume.clone();
            async move {
                let not_leaving = volume.changes.clone().read_owned().await;
                if let Some(sender) = sender.filter(|_| appends) {
                    volume.require_append(sender, handle, offset).await?;
                }
                if new_log.is_some() {
                    volume.save_before_log_restarts(handle, new_log).await;
                }
                Ok((volume.prepare_write(sender, handle, at, len.into()).await?, not_leaving))
            }
        });
        let write = move |ready: Result<(Ready, OwnedRwLockReadGuard<()>)>, data: &[u8]| {
            let (ready, not_leaving) = match ready {
                Ok(ready) => ready,
                Err(errno) => return reply.error(errno),
            };
            let written = volume.write(sender, handle, at, data, ready.replaced.as_deref());
            let finish = volume.explained((inode, None), written);
            let (volume, written) =
                (volume.clone(), finish.as_ref().map(|_| len).map_err(|it| *it));
            if appends && written.is_ok() {
                volume.note_append(handle, offset, len.into());
            }
            let commit =
                written.ok().and_then(|_| volume.follow_write_to_log(handle, offset, data));
            if let Some(sender) = sender.filter(|_| flags.0 & libc::O_DSYNC != 0) {
                start(async move {
                    let _not_leaving = not_leaving;
                    let synced = volume.sync_call(sender, handle, written).await;
                    let synced = synced.inspect_err(|_| volume.note_moved_end(inode));
                    answer!(reply, synced, len => reply.written(len))
                });
            } else if sender.is_none() && written.is_ok() && volume.is_only_mapped_on_a_node(handle)
            {
                start(async move {
                    answer!(reply, volume.commit_if_last_write_back(handle).await, () => reply.written(len))
                });
            } else if let Some((sender, frame)) = sender.zip(commit) {
                start(async move {
                    let saved =
                        volume.confirmed(sender, volume.save_logged_commit(handle, frame)).await;
                    answer!(reply, saved, () => reply.written(len))
                });
            } else if let Some(sender) =
                sender.filter(|_| written.is_ok() && sqlite::wipes_journal_header(offset, data))
            {
                start(async move {
                    let saved = volume.confirmed(sender, volume.save_ended_transaction(handle));
                    answer!(reply, saved.await, () => reply.written(len))
                });
            } else if written.is_ok() && sqlite::ends_super_journal_name(offset, data) {
                start(async move {
                    volume.follow_named_super_journal(handle).await;
                    reply.written(len);
                });
            } else {
                answer!(reply, written, len => reply.written(len));
            }
            finish.into_iter().for_each(|finish| finish());
        };
        if let Poll::Ready(ready) = ready.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return write(ready, data);
        }
        let data = data.to_vec();
        tokio::spawn(async move {
            let ready = ready.await;
            tokio::task::spawn_blocking(move || write(ready, &data));
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        len: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let sender = sender(request);
        self.run_through(request, handle, async move |volume| {
            let allocated = volume.allocate(sender, handle, offset, len, mode).await;
            answer!(reply, volume.explained((inode, None), allocated))
        });
    }

    fn copy_file_range(
        &self,
        request: &Request,
        _: INodeNo,
        source: FileHandle,
        from: u64,
        _: INodeNo,
        target: FileHandle,
        to: u64,
        len: u64,
        _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        let sender = sender(request);
        self.run_through(request, target, async move |volume| {
            let copied = volume.copy_range(sender, (source, from), (target, to), len).await;
            answer!(reply, copied, bytes => reply.copied(bytes));
        });
    }

    fn flush(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let sender = sender(request);
        self.run_through(request, handle, async move |volume| {
            answer!(reply, volume.confirmed_close(sender, handle, owner).await)
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let sender = sender(request);
        self.run_through(request, handle, async move |volume| {
            volume.note_fsync(handle);
            answer!(reply, volume.confirmed(sender, volume.sync_and_vouch(sender, handle)).await)
        });
    }

    fn release(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.run_through(request, handle, async move |volume| {
            volume.release(handle).await;
            reply.ok();
        });
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let sender = sender(request);
        self.run(request, async move |volume| {
            let opened = volume.as_source(sender, volume.open_folder(sender, inode).await).await;
            answer!(reply, opened, handle => reply.opened(handle, FopenFlags::empty()));
        });
    }

    fn readdirplus(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let sender = sender(request);
        self.run(request, async move |volume| {
            let listing = async {
                if offset == 0 {
                    volume.await_news(sender).await?;
                    volume.note_listing(sender, inode).await;
                }
                volume.list(sender, inode, handle, offset as usize, &mut reply).await
            };
            let listed = listing.await;
            answer!(reply, volume.as_source(sender, listed).await);
        });
    }

    fn releasedir(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        let _turn = self.solo.begin(request.pid(), 0);
        self.volume.release_folder(handle);
        reply.ok();
    }

    fn fsyncdir(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let sender = sender(request);
        self.run(request, async move |volume| {
            answer!(reply, volume.confirmed(sender, volume.sync_folder(inode)).await);
        });
    }

    fn statfs(&self, _: &Request, inode: INodeNo, reply: ReplyStatfs) {
        answer!(reply, self.volume.space(inode).map_err(disk_errno), space => {
            let [total, free] = [space.total_bytes, space.free_bytes].map(|bytes| bytes / u64::from(STATFS_BLOCK_BYTES));
            let name_bytes = rushes_ledger::limits::MAX_NAME_BYTES as u32;
            reply.statfs(total, free, free, total, free, STATFS_BLOCK_BYTES, name_bytes, STATFS_BLOCK_BYTES);
        });
    }

    fn getxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        size: u32,
        reply: ReplyXattr,
    ) {
        let (name, sender, is_resent) = (name.to_owned(), sender(request), is_resent(request));
        self.run(request, async move |volume| {
            if name == SOCKET_XATTR {
                volume.expect_all_releases().await;
            }
            let value = match name == RESTART_XATTR {
                true if is_resent => Ok(Vec::new()),
                true => Ok(volume.restart_for(sender).await.into()),
                false => volume.as_source(sender, volume.xattr(inode, &name).await).await,
            };
            send_xattr(reply, size, value)
        });
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, size: u32, reply: ReplyXattr) {
        let sender = sender(request);
        self.run(request, async move |volume| {
            let names = volume.as_source(sender, volume.xattr_names(inode).await).await;
            send_xattr(reply, size, names)
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let (name, bytes, value) = (name.to_owned(), value.len(), Some(value.to_vec()));
        let sender = sender(request);
        self.change(request, async move |volume| {
            let set = volume.set_xattr(sender, inode, &name, value, flags);
            let set = volume.confirmed(sender, set).await;
            answer!(reply, volume.explained_xattr(inode, &name, bytes, set))
        });
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (name, flags) = (name.to_owned(), XattrFlags::empty());
        let sender = sender(request);
        self.change(request, async move |volume| {
            let removed = volume.set_xattr(sender, inode, &name, None, flags);
            let removed = volume.confirmed(sender, removed).await;
            answer!(reply, volume.explained((inode, None), removed))
        });
    }

    fn getlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        let owner = lock_table::Owner { family: Family::Posix, id: owner.0 };
        let lock = LockRequest { handle, owner, first, last, kind, pid: 0 };
        self.run(request, async move |volume| {
            answer!(reply, volume.lock_obstacle(lock).await, obstacle => match obstacle {
                None => reply.locked(first, last, LockType::Unlock, 0),
                Some(held) => {
                    let kind = if held.exclusive { LockType::Write } else { LockType::Read };
                    reply.locked(held.first, held.last, kind, held.pid);
                }
            });
        });
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let owner = lock_table::Owner { family: Family::Posix, id: owner.0 };
        let lock = LockRequest { handle, owner, first, last, kind, pid };
        self.set_lock(request, lock, waits, reply);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let owner = lock_table::Owner { family: Family::Flock, id: owner.0 };
        let lock = LockRequest { handle, owner, first: 0, last: u64::MAX, kind, pid };
        self.set_lock(request, lock, waits, reply);
    }
}

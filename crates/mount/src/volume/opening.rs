//! Creating files, and opening them to write. A write is refused here or never, as programs ignore
//! later errors.

use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, FopenFlags, INodeNo};
use rushes_drive::{Caller, Content, HandleId, NodeId, OpenFlags, Opened, Stat};
use rushes_ledger::{Name, OpId};

use super::appending::only_appends;
use super::attributes::check_permission;
use super::loading::{Load, Remains};
use super::{Handle, KernelName, Locked, Volume, Writer};
use crate::body::{Body, OpenDraft};
use crate::failure::{Failure, Result, disk_errno, found};
use crate::inodes::{Attempt, Intent, Shows};
use crate::process::{Sender, doomed};
use crate::read_mode::SAMBA;
use crate::sqlite;
use crate::takeover::{Entry, Writing};

impl Volume {
    pub async fn open(
        &self,
        sender: Sender,
        number: INodeNo,
        flags: i32,
    ) -> Result<(FileHandle, FopenFlags)> {
        self.await_news(sender).await?;
        self.wake(number).await;
        self.await_turn(sender, number).await?;
        let only_reads = flags & (libc::O_ACCMODE | libc::O_TRUNC) == libc::O_RDONLY;
        self.inodes.lock().note_open(sender.thread, (!only_reads).then_some(flags));
        let opened = if only_reads {
            let caller = self.admit(sender).await?;
            self.require_own_inode(sender, number, Intent::Read)?;
            let opened = self.open_to_read(sender, &caller, number, flags).await;
            let handle = opened.and_then(|(handle, _)| self.handle(handle));
            handle.iter().for_each(|handle| self.record_reader(handle, &caller));
            opened
        } else {
            let caller = self.identify_writer(sender).await?;
            self.require_own_inode(
                sender,
                number,
                Intent::Write { caller: caller.clone(), flags },
            )?;
            self.open_to_write(sender, &caller, number, flags).await
        };
        if opened != Err(Errno::ESTALE) {
            self.inodes.lock().end_retry(sender.thread);
        }
        opened
    }

    /// An edit of a version that has expired could never commit.
    async fn require_blocks(&self, number: INodeNo) -> Result<()> {
        let Ok(node) = self.inodes.lock().get(number).map(|it| it.node) else { return Ok(()) };
        if self.workstation.holds_its_view() {
            return Ok(());
        }
        let stat = self.ask(|locked| Ok(found(locked.drive.stat(locked.now, node))?)).await?;
        let bytes = stat.and_then(|it| self.workstation.bytes_of(it.content()?).ok());
        if let Some(bytes) = bytes
            && !self.workstation.may_build_on(&bytes).await
        {
            let reason = "it is not all on this machine, which has been offline for a week, or whose \
                          data folder has been put back or copied; reach the hub, and try again";
            self.workstation.with_drive(|it, now| it.note_refusal(now, node, None, Some(reason)));
            return Err(Errno::EIO);
        }
        Ok(())
    }

    pub(super) async fn open_to_write(
        &self,
        sender: Sender,
        caller: &Arc<Caller>,
        number: INodeNo,
        flags: i32,
    ) -> Result<(FileHandle, FopenFlags)> {
        let begun = self.inodes.lock().claim_open(sender.thread, number, flags);
        if let Some(handle) = begun {
            return self.finish_open(handle, caller).await.map(|flags| (handle, flags));
        }
        if self.inodes.lock().attempt(sender.thread, number) == Attempt::Reopened {
            let has_replacer =
                || self.locked(|it| self.replacer_to_reopen(it, caller, number, flags)).is_some();
            self.await_releases(|| self.can_be_reopened(number) || has_replacer()).await;
        }
        if flags & libc::O_TRUNC == 0 {
            self.require_blocks(number).await?;
        }
        let mut taken_from = None;
        let handle = self
            .ask(|locked| {
                let inode = locked.inodes.get(number)?;
                let (node, shows) = (inode.node, inode.shows);
                let refuse = |locked: &mut Locked| {
                    let intent = Intent::Write { caller: caller.clone(), flags };
                    locked.inodes.refuse(sender.thread, intent, number)
                };
                let Some(stat) = found(locked.drive.stat(locked.now, node))? else {
                    return Err(refuse(locked).into());
                };
                check_permission(sender, stat.attributes.mode, wanted_access(flags))?;
                if flags & libc::O_TRUNC != 0 {
                    locked.admit_emptying(sender, node)?;
                }
                if let Some(it) = self.resume_replacement(locked, sender, caller, number, flags) {
                    return Ok(it);
                }
                if let Some(replacer) = self.replacer_to_reopen(locked, caller, number, flags) {
                    match locked.inodes.attempt(sender.thread, number) {
                        Attempt::First => return Err(refuse(locked).into()),
                        Attempt::Reopened => {
                            let reason = "its program is replacing it, and can open that descriptor \
                                          again only if it is its only one, and both are write-only";
                            let replacer = replacer.inspect_err(|_| {
                                locked.drive.note_refusal(locked.now, node, None, Some(reason))
                            })?;
                            if let Some(it) = self.reopen(locked, sender, caller, &replacer, flags)
                            {
                                return Ok(it);
                            }
                        }
                        Attempt::Directed => {}
                    }
                }
                let is_current = Shows::last_save(&stat) == Some(shows);
                let suits = match locked.drive.check_write(locked.now, caller, node)? {
                    Some(draft) => shows == Shows::Draft(draft),
                    None => match locked.inodes.attempt(sender.thread, number) {
                        Attempt::Reopened => self.can_be_reopened(number),
                        _ => is_current && locked.inodes.is_free_for_writer(number),
                    },
                };
                // That may be why the second lookup could not begin this open.
                self.workstation.check_room()?;
                if !suits {
                    return Err(refuse(locked).into());
                }
                let writer = self.join_draft(locked, sender, caller, &stat, flags)?;
                let draft = Shows::Draft(writer.draft.id);
                if shows != draft {
                    let bytes_of = |content: &Content| self.workstation.bytes_of(content).ok();
                    if caller.program == SAMBA
                        && locked.inodes.get(number)?.keep_former(&stat, bytes_of)
                    {
                        let folder = locked.inodes.of_node(stat.parent).first();
                        taken_from = folder.map(|it| (*it, stat.name.clone()));
                    }
                    self.take_over(locked, number, &stat, draft)?;
                }
                Ok(self.add_handle(
                    locked,
                    caller,
                    number,
                    node,
                    Body::Draft(writer.draft.clone()),
                    Some(writer),
                ))
            })
            .await?;
        // Once this is saved, the name must not lead to the former version.
        if let Some((folder, name)) = taken_from {
            self.kernel().forget_name(folder, name).await;
        }
        self.finish_open(handle, caller).await.map(|flags| (handle, flags))
    }

    pub async fn create(
        &self,
        sender: Sender,
        folder: INodeNo,
        name: &OsStr,
        mode: u32,
        flags: i32,
    ) -> Result<(KernelName, FileHandle, FopenFlags)> {
        let caller = self.identify_writer(sender).await?;
        let parent = self.inodes.lock().node(folder)?;
        if let Ok(name) = Name::new(name.as_encoded_bytes()) {
            self.admit_to_journal(&caller, parent, &name).await?;
        }
        // Once the hub has been asked for a lock file's name, only its answer counts.
        let mut was_free = false;
        let mut is_refill = false;
        let created = self
            .ask_until(doomed(sender.thread), |locked| {
                let (folder, name) = locked.place_to_change(sender, folder, name)?;
                locked.inodes.end_retry(sender.thread);
                let occupant = match was_free {
                    true => None,
                    false => found(locked.drive.lookup(locked.now, folder, &name))?,
                };
                let (stat, writer) = match occupant {
                    None => {
                        was_free = true;
                        self.workstation.check_room()?;
                        let (at, is_exclusive) = ((folder, &name), flags & libc::O_EXCL != 0);
                        let opened =
                            locked.drive.create_as(locked.now, &caller, at, mode, is_exclusive)?;
                        let node = opened.node;
                        if flags & libc::O_TRUNC != 0 {
                            locked.drive.note_filling(opened.handle);
                        } else if flags & libc::O_APPEND != 0 {
                            locked.drive.note_appending(locked.now, opened.handle);
                        }
                        let writer =
                            self.start_writer(locked, sender, &caller, flags, opened, None)?;
                        *writer.writing.lock() = Writing::Unclosed;
                        let stat = locked.drive.stat(locked.now, node);
                        (stat.inspect_err(|_| locked.abandon(writer.id))?, writer)
                    }
                    // The rest is for a name that has appeared since the kernel looked.
                    Some(_) if flags & libc::O_EXCL != 0 => return Err(Errno::EEXIST.into()),
                    Some(stat) => match stat.content() {
                        Some(Content::Folder | Content::Symlink(_)) => {
                            return Err(Errno::ESTALE.into());
                        }
                        _ => {
                            check_permission(sender, stat.attributes.mode, wanted_access(flags))?;
                            if flags & libc::O_TRUNC != 0 {
                                locked.admit_emptying(sender, stat.node)?;
                            }
                            let writer = self.join_draft(locked, sender, &caller, &stat, flags)?;
                            (stat, writer)
                        }
                    },
                };
                locked.inodes.uncache_name(folder, &name);
                is_refill = was_free && stat.content().is_some_and(|old| old.size() > 0);
                let shows = Shows::Draft(writer.draft.id);
                let attributes = self.describe(locked, &stat, shows);
                let number = locked.inodes.look_up(stat.node, shows, attributes);
                self.note_met(locked, number, folder, &name);
                let body = Body::Draft(writer.draft.clone());
                let handle =
                    self.add_handle(locked, &caller, number, stat.node, body, Some(writer));
                Ok((locked.kernel_name(number, attributes, false), handle))
            })
            .await;
        // The unlink or rename that this took back is on the disk, and a crash would send it.
        if is_refill {
            // The handle is open, and its `close` will report a lack of room.
            self.durable().await.ok();
        }
        let (mut name, handle) = created?;
        if flags & libc::O_TRUNC != 0 {
            name.attributes.size = 0;
        }
        Ok((name, handle, self.finish_open(handle, &caller).await?))
    }

    /// Empties a draft that others may be saving, which cannot be done under the drive's lock.
    async fn finish_open(&self, number: FileHandle, caller: &Caller) -> Result<FopenFlags> {
        let handle = self.handle(number)?;
        let writer = handle.writer()?;
        let finish = async {
            self.check_if_journal(&handle, caller).await?;
            self.note_inherited(&handle, writer).await;
            match writer.must_empty.swap(false, Ordering::Relaxed) {
                true => {
                    if writer.draft.is_shared.load(Ordering::SeqCst) {
                        writer.draft.note_former_end(0);
                    }
                    self.empty(writer, |drive, now| drive.truncate_at_open(now, writer.id)).await
                }
                false => Ok(()),
            }
        };
        if let Err(errno) = finish.await {
            self.release(number).await;
            return Err(errno);
        }
        if matches!(*writer.writing.lock(), Writing::Unclosed | Writing::Begun) {
            self.note_rewritten(handle.node);
        }
        Ok(self.writer_flags(number, caller))
    }

    /// The bytes that `shows` names. Call it under the lock that gave `stat`.
    pub(super) fn body(&self, stat: &Stat, shows: Shows) -> Result<Body> {
        match shows {
            Shows::Draft(id) => {
                self.drafts.lock().get(&id).cloned().map(Body::Draft).ok_or(Errno::EIO)
            }
            _ => match stat.content().ok_or(Errno::EIO)? {
                Content::Colleagues(save) => {
                    Ok(Body::Colleagues(self.workstation.open_colleagues(save).into()))
                }
                content => {
                    self.workstation.bytes_of(content).map(Body::Version).map_err(disk_errno)
                }
            },
        }
    }

    /// Opens an existing file for writing, in a new draft or a shared one.
    pub(super) fn join_draft(
        &self,
        locked: &mut Locked,
        sender: Sender,
        caller: &Caller,
        stat: &Stat,
        flags: i32,
    ) -> Result<Writer, Failure> {
        let truncate = flags & libc::O_TRUNC != 0;
        let how = OpenFlags { truncate, append: flags & libc::O_APPEND != 0 };
        self.workstation.check_room()?;
        let opened = locked.drive.begin_write(locked.now, caller, stat.node, how)?;
        let is_shared = opened.starts_as.is_none();
        let base =
            stat.saved.as_ref().filter(|saved| Some(&saved.content) == opened.starts_as.as_ref());
        let writer = self.start_writer(
            locked,
            sender,
            caller,
            flags,
            opened,
            base.map(|saved| saved.version),
        )?;
        if is_shared {
            writer.draft.is_shared.store(true, Ordering::SeqCst);
            writer.must_empty.store(truncate, Ordering::Relaxed);
        } else if truncate {
            locked.drive.truncate_at_open(locked.now, writer.id);
        }
        Ok(writer)
    }

    /// `base` is the version whose bytes a new draft starts with.
    fn start_writer(
        &self,
        locked: &mut Locked,
        sender: Sender,
        caller: &Caller,
        flags: i32,
        opened: Opened,
        base: Option<OpId>,
    ) -> Result<Writer> {
        let id = opened.draft;
        let bytes = self.workstation.open_draft(locked.drive, &opened).map_err(|error| {
            locked.abandon(opened.handle);
            disk_errno(error)
        })?;
        let new = || Arc::new(OpenDraft::new(id, bytes, base));
        let draft = self.drafts.lock().entry(id).or_insert_with(new).clone();
        Ok(Writer::new(opened.handle, draft, sender.thread, caller, flags))
    }

    /// Whether no open handle would be harmed if a writer took the inode over.
    fn can_be_reopened(&self, number: INodeNo) -> bool {
        let handles = self.handles.read();
        let mut here = handles.values().filter(|handle| handle.inode == number);
        here.all(|it| it.writer.is_none() && it.is_sambas && it.backing.get().is_none())
    }

    /// Turns an inode that nobody has open into a new draft's.
    fn take_over(
        &self,
        locked: &mut Locked,
        number: INodeNo,
        stat: &Stat,
        draft: Shows,
    ) -> Result<()> {
        let inode = locked.inodes.get(number)?;
        inode.may_end_elsewhere |= inode.growing.is_some();
        (inode.shows, inode.content, inode.growing) = (draft, None, None);
        self.kernel().drop_attributes(number);
        // Other programs must now be led to the last save.
        self.expire_soon(locked, stat);
        Ok(())
    }

    /// Reading is what gives a program its base, so a writer's first read must not be answered
    /// from the page cache. It bypasses the cache, or else starts with the cache empty.
    fn writer_flags(&self, number: FileHandle, caller: &Caller) -> FopenFlags {
        let Ok(handle) = self.handle(number) else { return FopenFlags::empty() };
        let Some(Writer { draft, .. }) = &handle.writer else { return FopenFlags::empty() };
        let reads = self.read_modes.choose_for_writer(&caller.program);
        self.begin_load(&handle, Load::new(None, draft.bytes.len(), reads.is_some()));
        match reads {
            Some(reads) => {
                handle.direct_reads.get_or_init(|| reads);
                FopenFlags::FOPEN_DIRECT_IO
            }
            None => FopenFlags::empty(),
        }
    }

    pub(super) fn add_handle(
        &self,
        locked: &mut Locked,
        caller: &Caller,
        inode: INodeNo,
        node: NodeId,
        body: Body,
        writer: Option<Writer>,
    ) -> FileHandle {
        locked.inodes.opened(inode, &body);
        locked.drive.keep_file(node, true);
        let number = self.new_handle_number();
        let handle = Handle::new(number, inode, node, caller.process, body);
        let handle = Handle { is_sambas: caller.program == SAMBA, writer, ..handle };
        if handle.writer.is_some() {
            locked.inodes.record_shown(inode);
            locked.inodes.record(|| Entry::Opened(number.0, handle.to_record().into()));
        }
        self.handles.write().insert(number, handle.into());
        number
    }
}

impl Writer {
    pub(super) fn new(
        id: HandleId,
        draft: Arc<OpenDraft>,
        thread: u32,
        opener: &Caller,
        flags: i32,
    ) -> Self {
        Self {
            id,
            remains: Remains::new(draft.bytes.len(), flags & libc::O_APPEND != 0).into(),
            draft,
            threads: Arc::new(vec![(thread, opener.process)].into()),
            opener: opener.clone(),
            scripts: Default::default(),
            inherited: Default::default(),
            is_with_opener: Some(true).into(),
            answer_to_close: Default::default(),
            traffic_at_write: Default::default(),
            handles: Arc::new(1.into()),
            mapper: Default::default(),
            written_back: Default::default(),
            access: flags & libc::O_ACCMODE,
            is_synchronous: flags & libc::O_DSYNC != 0,
            must_empty: false.into(),
            only_appends: only_appends(flags),
            is_opened_as_database: sqlite::is_opened_so(flags),
            writing: if flags & libc::O_TRUNC == 0 { Writing::Saved } else { Writing::Unclosed }
                .into(),
            last_sender: Default::default(),
            has_written: false.into(),
            written_bytes: 0.into(),
            is_closed_short: false.into(),
            may_be_mapped: false.into(),
            refused_at: Default::default(),
            synchronous_call: Default::default(),
        }
    }
}

pub(super) fn wanted_access(flags: i32) -> i32 {
    if flags & libc::O_ACCMODE == libc::O_WRONLY { libc::W_OK } else { libc::R_OK | libc::W_OK }
}

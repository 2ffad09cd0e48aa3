//! Looking names up, and making, moving and removing them.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileAttr, INodeNo, RenameFlags};
use rushes_drive::{Caller, Content, Drive, NodeId, Stat};
use rushes_ledger::Name;

use super::attributes::check_permission;
use super::{CACHE_TIME, Locked, Volume};
use crate::failure::{Failure, Result, found};
use crate::inodes::{Intent, Shows};
use crate::process::{Sender, doomed};

/// What the kernel is told of a name, and for how long it may rely on it.
#[derive(Clone, Copy)]
pub(crate) struct KernelName {
    /// `ino` is the inode's number here. Zero says that the name does not exist.
    pub attributes: FileAttr,
    pub name_time: Duration,
    pub attributes_time: Duration,
}

impl KernelName {
    /// fuser sends one number as both the inode's and `st_ino`. Where they differ the attributes
    /// are not cached, so `stat` asks again and gets the right one.
    fn new(number: INodeNo, attributes: FileAttr, caches_name: bool) -> Self {
        let time = |cached| if cached { CACHE_TIME } else { Duration::ZERO };
        Self {
            attributes: FileAttr { ino: number, ..attributes },
            name_time: time(caches_name),
            attributes_time: time(number == attributes.ino),
        }
    }
}

/// A rename to a lock's name follows the saves of what it moves, and the kernel keeps both folders
/// locked meanwhile. If the store takes longer than this, the rename fails.
const MAX_WAIT_TO_CLAIM: Duration = Duration::from_secs(10);

impl Volume {
    pub async fn look_up(
        self: &Arc<Self>,
        sender: Sender,
        folder: INodeNo,
        name: &OsStr,
    ) -> Result<KernelName> {
        self.await_news(sender).await?;
        self.await_turn_at(folder, name).await;
        // Samba looks for every file's resource fork, and gives up on any other error.
        if Name::is_overlong_fork(name.as_bytes()) {
            return Err(Errno::ENOENT);
        }
        // Identifying the caller is slow, and matters only for a file that is missing or being rewritten.
        let mut caller: Option<Arc<Caller>> = None;
        loop {
            let entry = self.ask(|locked| {
                let (folder, name) = (locked.inodes.node(folder)?, Name::new(name.as_bytes())?);
                let Some(stat) = found(locked.drive.lookup(locked.now, folder, &name))? else {
                    let Some(caller) = &caller else { return Ok(None) };
                    if let Some(blank) = self.blank_log_for(locked, caller, folder, &name) {
                        return Ok(Some(blank));
                    }
                    locked.drive.judge_mut().note_missing(locked.now, caller, folder, &name);
                    locked.inodes.note_missing(sender.thread, folder, &name);
                    // Each program's miss is its base, so the kernel must not answer the next one.
                    return Ok(Some(KernelName::new(
                        INodeNo(0),
                        self.owner.root_attributes(),
                        false,
                    )));
                };
                // A new file that is taking a link's place is that link to all but its writers.
                let is_writer =
                    |(draft, it): (_, &Arc<Caller>)| locked.drive.sees_draft(it.process, draft);
                let is_file =
                    !matches!(stat.content(), Some(Content::Folder | Content::Symlink(_)))
                        || stat.draft.zip(caller.as_ref()).is_some_and(is_writer);
                if !is_file {
                    locked.inodes.note_passed(sender.thread, folder, &name);
                } else {
                    locked.note_file_looked_up(folder);
                }
                let intent =
                    locked.inodes.retry_intent(sender.thread, folder, &name).filter(|_| is_file);
                if let Some(Intent::Write { caller, flags }) = &intent {
                    match self.begin_open(locked, sender, caller, &stat, *flags) {
                        // The open itself will be refused for the same reason.
                        Err(Failure::Errno(_)) => {}
                        begun => {
                            let begun = begun?;
                            self.note_met(locked, begun.attributes.ino, folder, &name);
                            return Ok(Some(begun));
                        }
                    }
                }
                let process = caller.as_ref().map(|caller| caller.process);
                let shows = match (Shows::last_save(&stat), stat.draft, process) {
                    (Some(_), Some(_), None) => return Ok(None),
                    (_, Some(draft), Some(process)) if locked.drive.sees_draft(process, draft) => {
                        Shows::Draft(draft)
                    }
                    (Some(saved), ..) => saved,
                    (None, draft, _) => Shows::Draft(draft.ok_or(Errno::ENOENT)?),
                };
                let body = intent.map(|_| self.body(&stat, shows)).transpose()?;
                let entry = self.enter(locked, folder, &name, &stat, shows);
                if body.is_some() {
                    locked.inodes.direct(sender.thread, entry.attributes.ino, body);
                }
                Ok(Some(entry))
            });
            match entry.await? {
                Some(entry) => return Ok(entry),
                None => caller = Some(self.callers.identify(sender).await),
            }
        }
    }

    /// For a caller that is no program: it has no draft, and its miss is no base.
    pub async fn look_up_for_nobody(&self, folder: INodeNo, name: &OsStr) -> Result<KernelName> {
        self.ask(|locked| {
            let (folder, name) = (locked.inodes.node(folder)?, Name::new(name.as_bytes())?);
            let stat = locked.drive.lookup(locked.now, folder, &name)?;
            let shows = Shows::last_save(&stat).or(stat.draft.map(Shows::Draft));
            Ok(self.enter(locked, folder, &name, &stat, shows.ok_or(Errno::ENOENT)?))
        })
        .await
    }

    /// Counts a lookup. While a file is being written, what its name leads to depends on who asks.
    pub(super) fn enter(
        &self,
        locked: &mut Locked,
        folder: NodeId,
        name: &Name,
        stat: &Stat,
        shows: Shows,
    ) -> KernelName {
        let attributes = self.describe(locked, stat, shows);
        let number = locked.inodes.look_up(stat.node, shows, attributes);
        if let (Some(Content::Symlink(target)), Shows::Version(_), Ok(inode)) =
            (stat.content(), shows, locked.inodes.get(number))
        {
            inode.target = Some(target[..].into());
        }
        if let (Shows::Version(_), Ok(inode)) = (shows, locked.inodes.get(number)) {
            inode.content = stat.content().filter(|_| inode.target.is_none()).cloned();
            inode.growing = inode.growing.or(stat.growing);
        }
        if shows != Shows::Folder {
            self.note_met(locked, number, folder, name);
        } else {
            locked.inodes.record_name(number, folder, name);
        }
        if shows == Shows::Folder && !locked.drive.is_followed(stat.node) {
            self.echoes.note_unfollowed_folder(stat.node);
        }
        let caches_name =
            // The kernel may know it by Samba's spelling too, and would not see a change made by the other.
            !folder.is_in_office() && stat.draft.is_none() && str::from_utf8(name.as_bytes()).is_ok() && locked.inodes.cache_name(folder, name, stat.is_folder());
        locked.kernel_name(number, attributes, caches_name)
    }

    /// Follows each lookup or creation of a file, so that the kernel never holds too many.
    pub(super) fn note_met(
        &self,
        locked: &mut Locked,
        number: INodeNo,
        folder: NodeId,
        name: &Name,
    ) {
        if locked.inodes.note_met(number, folder, name) {
            let inodes = self.inodes.clone();
            self.kernel().thin(move || inodes.lock().next_to_thin());
        }
    }

    pub fn forget(&self, number: INodeNo, lookups: u64) {
        self.inodes.lock().forget(number, lookups);
    }

    pub fn read_link(&self, number: INodeNo) -> Result<Vec<u8>> {
        let target = self.inodes.lock().get(number)?.target.clone();
        target.map(Vec::from).ok_or(Errno::EINVAL)
    }

    /// `mknod`.
    pub async fn make_empty_file(
        &self,
        sender: Sender,
        folder: INodeNo,
        name: &OsStr,
        mode: u32,
    ) -> Result<KernelName> {
        let flags = libc::O_WRONLY | libc::O_EXCL;
        let (entry, handle, _) = self.create(sender, folder, name, mode, flags).await?;
        let node = self.handle(handle)?.node;
        let closing = async { self.close(sender, handle).await.map(|()| self.vouch_for(node)) };
        let closed = self.confirmed(sender, closing).await;
        closed.map(|()| entry).inspect_err(|_| self.forget(entry.attributes.ino, 1))
    }

    pub async fn make_folder(
        &self,
        sender: Sender,
        folder: INodeNo,
        name: &OsStr,
        mode: u32,
    ) -> Result<Stat> {
        let maker = self.callers.identify(sender).await;
        let made = self.change(|locked| {
            let (folder, name) = locked.place_to_change(sender, folder, name)?;
            self.workstation.check_room()?;
            Ok(locked.drive.make_folder_as(locked.now, Some(&maker), folder, &name, mode)?)
        });
        made.await.inspect(|it| self.vouch_for(it.node))
    }

    pub async fn symlink(
        &self,
        sender: Sender,
        folder: INodeNo,
        name: &OsStr,
        target: &[u8],
    ) -> Result<Stat> {
        let caller = self.identify_writer(sender).await?;
        self.follow_late_saves((folder, name)).await;
        let made = self.change(|locked| {
            let (folder, name) = locked.place_to_change(sender, folder, name)?;
            self.workstation.check_room()?;
            Ok(locked.drive.symlink(locked.now, &caller, folder, &name, target)?)
        });
        made.await.inspect(|it| self.vouch_for(it.node))
    }

    /// For a new folder or symlink. If it has a lock's name, the hub decides whose it is.
    pub async fn enter_made(&self, sender: Sender, made: Stat) -> Result<KernelName> {
        self.ask_until(doomed(sender.thread), |locked| {
            locked.drive.confirm_name(locked.now, &made)?;
            let now_there = found(locked.drive.lookup(locked.now, made.parent, &made.name))?;
            let is_same_kind = |it: &Stat| it.content() == made.content();
            let stat = now_there.filter(is_same_kind).ok_or(Errno::EEXIST)?;
            let shows = Shows::last_save(&stat).ok_or(Errno::EIO)?;
            Ok(self.enter(locked, made.parent, &made.name, &stat, shows))
        })
        .await
    }

    pub async fn unlink(&self, sender: Sender, folder: INodeNo, name: &OsStr) -> Result<()> {
        let caller = self.identify_writer(sender).await?;
        self.follow_late_saves((folder, name)).await;
        let node = self.change(|locked| {
            let (folder, name) = locked.place_to_change(sender, folder, name)?;
            let node = locked.drive.lookup(locked.now, folder, &name)?.node;
            locked.drive.unlink(locked.now, &caller, folder, &name)?;
            self.databases.super_journals.here.lock().note_removal(name.as_bytes());
            locked.inodes.note_unlinked(node);
            locked.inodes.uncache_name(folder, &name);
            Ok(node)
        });
        let node = self.commit_by(caller.process, name.as_bytes(), node);
        // The kernel lowers the link count of only the inode that the name led to.
        self.drop_attributes(node.await?, None);
        Ok(())
    }

    pub async fn remove_folder(&self, sender: Sender, folder: INodeNo, name: &OsStr) -> Result<()> {
        let caller = self.identify_writer(sender).await?;
        self.follow_late_saves((folder, name)).await;
        self.change(|locked| {
            let (folder, name) = locked.place_to_change(sender, folder, name)?;
            let removed = locked.drive.lookup(locked.now, folder, &name)?.node;
            locked.drive.remove_folder(locked.now, &caller, folder, &name)?;
            locked.inodes.bury_folder(removed);
            locked.inodes.uncache_name(folder, &name);
            Ok(())
        })
        .await
    }

    pub async fn rename(
        &self,
        sender: Sender,
        from: (INodeNo, &OsStr),
        to: (INodeNo, &OsStr),
        flags: RenameFlags,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let caller = self.identify_writer(sender).await?;
        self.follow_late_saves(from).await;
        self.follow_late_saves(to).await;
        if !flags.is_empty() {
            self.save_before_claim(from, to).await?;
        }
        let mut displaced = None;
        let renamed = self.change(|locked| {
            let (old_folder, old_name) = locked.place_to_change(sender, from.0, from.1)?;
            let (folder, name) = locked.place_to_change(sender, to.0, to.1)?;
            let moved = locked.drive.lookup(locked.now, old_folder, &old_name)?;
            let replaced = found(locked.drive.lookup(locked.now, folder, &name))?;
            if replaced.as_ref().is_none_or(|it| it.node != moved.node) {
                self.require_finished(
                    locked,
                    moved.node,
                    replaced.is_none().then_some((folder, &name)),
                )?;
            }
            let (old, new) = ((old_folder, &old_name), (folder, &name));
            locked.drive.note_parts_of_databases();
            locked.drive.rename(locked.now, &caller, old, new, flags.is_empty())?;
            match replaced.filter(|it| it.node != moved.node) {
                Some(folder) if folder.is_folder() => locked.inodes.bury_folder(folder.node),
                Some(file) => {
                    locked.inodes.note_unlinked(file.node);
                    self.keep_for_sambas_readers(locked, &caller, &file);
                    locked.inodes.being_replaced.push(*displaced.insert(file.node));
                }
                None => {}
            }
            // The kernel moves its cached entry to the new name.
            locked.inodes.uncache_name(old_folder, &old_name);
            locked.inodes.note_renamed(moved.node, folder, &name);
            if let Some(id) = moved.draft.filter(|it| !locked.drive.sees_draft(caller.process, *it))
                && let Some(draft) = self.drafts.lock().get(&id)
            {
                draft.has_former_name.store(true, std::sync::atomic::Ordering::Relaxed);
            }
            // A needless notice would wait for this rename, and a process that is killed meanwhile
            // could never end.
            if !locked.inodes.cache_name(folder, &name, moved.is_folder())
                && locked.inodes.can_expire_names
            {
                self.kernel().expire_name_soon(to.0, name.clone());
            }
            let claim = locked.drive.rename_claim(locked.now, folder, &name);
            let step = locked.drive.follow_saver(locked.now, &caller, old_folder, &old_name);
            Ok((moved.node, step, claim.map(|it| (it, old_name, name))))
        });
        let renamed = renamed.await;
        if let Some(node) = displaced {
            self.inodes.lock().being_replaced.retain(|it| *it != node);
            self.drop_attributes(node, None);
        }
        let (moved, step, claim) = renamed?;
        if let Some(step) = step {
            self.savers.follow(&self.workstation, caller.process, step);
        }
        self.vouch_for(moved);
        let Some((claim, old_name, name)) = claim else { return Ok(()) };
        let confirm = |is_patient| {
            let claim = &claim;
            let ask = move |locked: &mut Locked| {
                Ok(locked.drive.confirm_rename(locked.now, claim, is_patient)?)
            };
            self.ask_until(doomed(sender.thread), ask)
        };
        let confirmed = match tokio::time::timeout(MAX_WAIT_TO_CLAIM, confirm(true)).await {
            Ok(confirmed) => confirmed,
            Err(_) => confirm(false).await,
        };
        confirmed.inspect_err(|_| {
            // The kernel leaves its cached entries where they were.
            self.kernel().expire_name_soon(from.0, old_name);
            self.kernel().expire_name_soon(to.0, name);
        })
    }

    /// Before a change to a name that colleagues may take as a sign that earlier saves are there.
    async fn follow_late_saves(&self, (folder, name): (INodeNo, &OsStr)) {
        let folder = self.inodes.lock().node(folder);
        if let (Ok(folder), Ok(name)) = (folder, Name::new(name.as_bytes())) {
            let find = |drive: &Drive, now| drive.late_saves_before_change(now, folder, &name);
            self.await_late_saves(find).await;
        }
    }

    /// The hub gives a lock's name to a version. So a file that is about to claim one, and has no
    /// content but what its writers have yet to save, is saved first.
    async fn save_before_claim(
        &self,
        from: (INodeNo, &OsStr),
        to: (INodeNo, &OsStr),
    ) -> Result<()> {
        let unsaved = self.ask(|locked| {
            let (folder, name) = (locked.inodes.node(to.0)?, Name::new(to.1.as_bytes())?);
            if !locked.drive.needs_claim(folder, &name) {
                return Ok(None);
            }
            let (folder, name) = (locked.inodes.node(from.0)?, Name::new(from.1.as_bytes())?);
            let moved = locked.drive.lookup(locked.now, folder, &name)?;
            Ok(moved.content().is_none_or(|it| *it == Content::Empty).then_some(moved.node))
        });
        for writer in unsaved.await?.map(|node| self.writers_of(node)).unwrap_or_default() {
            self.publish(&writer).await?;
        }
        Ok(())
    }

    /// Has the kernel look the file's name up again.
    pub(super) fn expire_soon(&self, locked: &Locked, stat: &Stat) {
        if let Some(&folder) = locked.inodes.of_node(stat.parent).first() {
            self.kernel().expire_name_soon(folder, stat.name.clone());
        }
    }
}

impl Locked<'_> {
    pub(super) fn kernel_name(
        &self,
        number: INodeNo,
        attributes: FileAttr,
        caches_name: bool,
    ) -> KernelName {
        let name = KernelName::new(number, attributes, caches_name);
        KernelName {
            attributes_time: name.attributes_time.min(self.inodes.attributes_time(number)),
            ..name
        }
    }

    /// A name that the sender may make or remove.
    pub(super) fn place_to_change(
        &mut self,
        sender: Sender,
        folder: INodeNo,
        name: &OsStr,
    ) -> Result<(NodeId, Name), Failure> {
        let folder = self.inodes.node(folder)?;
        let mode = self.drive.stat(self.now, folder)?.attributes.mode;
        check_permission(sender, mode, libc::W_OK | libc::X_OK)?;
        let name = Name::new(name.as_bytes())?;
        self.note_change_in_listings(folder, &name);
        Ok((folder, name))
    }
}

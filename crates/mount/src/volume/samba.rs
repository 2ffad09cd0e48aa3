//! Samba finds a file with `O_PATH`, takes its size, and then opens that descriptor again. It cannot
//! be led to another inode, so its writer takes over the one that its readers have found. They must
//! go on seeing the version whose size they took, whatever has been saved since.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileAttr, INodeNo};
use rushes_drive::{Caller, Stat};

use super::closers::look;
use super::{Handle, Locked, Volume};
use crate::body::Body;
use crate::calls::descriptor_being_described;
use crate::descriptors::{Descriptor, lowest_free};
use crate::failure::Result;
use crate::inodes::{Attempt, Former, Inode, MAX_RETRY_WAIT, Shows};
use crate::process::{Sender, read_text};
use crate::read_mode::SAMBA;

/// A release waits for the disk.
const MAX_WAIT_FOR_CLOSE: Duration = Duration::from_secs(5);

impl Volume {
    /// Identifies the sender, and refuses a Samba whose calls Linux keeps from this mount. Nothing
    /// else shows which version it asks the size of, or whether it has finished a client's request.
    pub(super) async fn admit(&self, sender: Sender) -> Result<Arc<Caller>> {
        let caller = self.callers.identify(sender).await;
        let may_inspect = move || read_text(&format!("/proc/{}/syscall", sender.thread)).is_some();
        // A hidden program goes by its thread's name, to which Samba may add its client's.
        if !caller.program.starts_with(SAMBA) || look(may_inspect).await {
            return Ok(caller);
        }
        let reason = "this mount may not inspect Samba, so it cannot keep its clients' files whole; \
                      run the mount as root with --allow-other, or use `rushes gateway`";
        Err(self.refuse((INodeNo::ROOT, None), Errno::EACCES, reason))
    }

    /// A client may open a file as soon as a `close` has returned, which is before its release. The
    /// draft that is going must not turn away an open that has no further attempt.
    pub async fn await_sambas_closes(&self, sender: Sender, number: INodeNo) {
        if self.inodes.lock().attempt(sender.thread, number) != Attempt::Reopened {
            return;
        }
        let Ok(node) = self.inodes.lock().node(number) else { return };
        let stays_open = || {
            self.handles.read().values().any(|it| {
                let is_closed = it.is_sambas && it.has_been_closed.load(Ordering::Relaxed);
                it.node == node && it.writer.is_some() && !is_closed
            })
        };
        let has_draft =
            || self.locked(|it| it.drive.stat(it.now, node).is_ok_and(|stat| stat.draft.is_some()));
        self.await_releases_for(MAX_WAIT_FOR_CLOSE, || stays_open() || !has_draft()).await;
    }

    /// For `stat`, with how long the kernel may rely on the answer.
    pub async fn attributes_for(
        &self,
        sender: Sender,
        number: INodeNo,
    ) -> Result<(FileAttr, Duration)> {
        if self.waits_for_commits() && self.inodes.lock().asks_about(number) {
            self.await_news(sender).await?;
        }
        let mut attributes = self.attributes(number).await?;
        let time = self.inodes.lock().attributes_time(number);
        if !time.is_zero() || attributes.kind == fuser::FileType::Directory {
            return Ok((attributes, time));
        }
        let caller = self.callers.identify(sender).await;
        let (former, is_renamed_over) =
            self.inodes.lock().get(number).map(|it| (it.former.clone(), it.is_renamed_over))?;
        if is_renamed_over && caller.program == SAMBA {
            attributes.nlink = 1;
        }
        let Some(former) = former else { return Ok((attributes, time)) };
        // The kernel cuts the page cache to the size that it hears, and others may have that mapped.
        let is_only_sambas =
            self.handles.read().values().all(|it| it.inode != number || it.is_sambas);
        let is_reader = caller.program == SAMBA
            && is_only_sambas
            && (!self.has_draft_open(&caller, number)
                || self.is_for_earlier_reader(sender, &caller, number).await);
        let Former { attributes: FileAttr { size, blocks, mtime, atime, .. }, .. } = *former;
        Ok((
            if is_reader {
                FileAttr { size, blocks, mtime, atime, ..attributes }
            } else {
                attributes
            },
            time,
        ))
    }

    /// All of a client's programs are one process here, and FUSE does not say whose handle is asked about.
    async fn is_for_earlier_reader(
        &self,
        sender: Sender,
        caller: &Caller,
        number: INodeNo,
    ) -> bool {
        let is_own = |it: &&Arc<Handle>| it.inode == number && it.opener.pid == caller.process.pid;
        let own = Vec::from_iter(self.handles.read().values().filter(is_own).cloned());
        let earlier = own.iter().find(|it| matches!(it.reader.body, Body::Version(_)));
        let Some(file) = earlier.and_then(|it| self.open_file(it, libc::O_RDONLY)) else {
            return false;
        };
        let asked = look(move || {
            let asked = descriptor_being_described(sender.thread)?;
            let all = file.descriptors_of(sender.thread, usize::MAX)?;
            all.iter().filter_map(Descriptor::number_if_open).find(|it| *it == asked)
        });
        asked.await.is_some_and(|asked| own.iter().all(|it| it.descriptor.get() != Some(&asked)))
    }

    /// Call it during an open to read.
    pub(super) async fn note_sambas_descriptor(&self, sender: Sender, handle: &Handle) {
        if handle.is_sambas
            && matches!(handle.reader.body, Body::Draft(_))
            && let Some(number) = look(move || lowest_free(sender.thread)).await
        {
            handle.descriptor.get_or_init(|| number);
        }
    }

    /// `caller` has renamed another file over this one, which a reader may have found already.
    pub(super) fn keep_for_sambas_readers(&self, locked: &mut Locked, caller: &Caller, old: &Stat) {
        if caller.program != SAMBA {
            return;
        }
        for number in locked.inodes.of_node(old.node).to_vec() {
            if let Ok(inode) = locked.inodes.get(number) {
                inode.keep_former(old, |content| self.workstation.bytes_of(content).ok());
                inode.is_renamed_over = true;
            }
        }
    }

    /// What Samba's reader gets at an inode, and its bytes if the drive has moved on from that.
    pub(super) fn as_samba_found(
        &self,
        inode: &Inode,
        number: INodeNo,
        caller: &Caller,
        kept: Option<Body>,
    ) -> (Shows, Option<Body>) {
        if self.has_draft_open(caller, number) {
            return (inode.shows, kept);
        }
        let (shows, content, kept) = match &inode.former {
            Some(former) => (
                Shows::Version(former.version),
                &former.content,
                former.bytes.lock().clone().map(Body::Version),
            ),
            // Never another's half.
            None if matches!(inode.shows, Shows::Draft(_)) => return (inode.shows, None),
            None => (inode.shows, &inode.content, kept),
        };
        (
            shows,
            kept.or_else(|| self.workstation.bytes_of(content.as_ref()?).ok().map(Body::Version)),
        )
    }

    /// After a writer's release. The kernel may keep the inode for long.
    pub(super) fn drop_former_bytes_soon(&self, number: INodeNo) {
        let former = self.inodes.lock().get(number).ok().and_then(|it| it.former.clone());
        if let Some(former) = former {
            tokio::spawn(async move {
                tokio::time::sleep(MAX_RETRY_WAIT).await;
                former.bytes.lock().take()
            });
        }
    }

    /// Samba does some of a person's work as root.
    fn has_draft_open(&self, caller: &Caller, number: INodeNo) -> bool {
        self.handles.read().values().any(|it| {
            let is_own = it.opener == caller.process
                || (caller.uid == 0 && it.opener.pid == caller.process.pid);
            is_own && it.inode == number && matches!(it.reader.body, Body::Draft(_))
        })
    }
}

impl Locked<'_> {
    /// What Samba found has gone, as a draft that was closed has. The last save will do, if that has
    /// the size that it took.
    pub(super) fn stand_in(
        &mut self,
        sender: Sender,
        number: INodeNo,
        stat: &Stat,
    ) -> Option<Shows> {
        let is_last_attempt = self.inodes.attempt(sender.thread, number) == Attempt::Reopened;
        let is_alike = stat.content()?.size() == self.inodes.get(number).ok()?.attributes.size;
        Shows::last_save(stat).filter(|_| is_last_attempt && is_alike && stat.draft.is_none())
    }
}

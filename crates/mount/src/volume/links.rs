//! Hard links. A file has one name, which its history, conflicts and reservations all go by. So a
//! link is refused with EXDEV, on which most programs copy, or else it makes that copy itself.

use std::ffi::OsStr;

use fuser::{Errno, FileHandle, INodeNo};
use rushes_drive::{Caller, Content, NodeId};
use rushes_ledger::{AttributePatch, Attributes, Links, Name};

use super::{KernelName, Locked, Volume};
use crate::body::unreadable;
use crate::failure::{Failure, Result};
use crate::inodes::Shows;
use crate::process::Sender;

impl Volume {
    pub async fn link(
        &self,
        sender: Sender,
        source: INodeNo,
        folder: INodeNo,
        name: &OsStr,
    ) -> Result<KernelName> {
        let refuse = |reason| self.refuse((folder, Some((name, sender))), Errno::EXDEV, reason);
        if self.ask(|locked| locked.links_in(folder)).await? == Links::Refuse {
            return Err(refuse("hard links cannot be stored"));
        }
        let is_lock =
            |name| self.workstation.with_drive(|drive, _| drive.settings().is_lock(&name));
        // Its maker would find two files, take the lock for another's, and leave it there.
        if Name::new(name.as_encoded_bytes()).is_ok_and(is_lock) {
            return Err(refuse("a link would be a copy, which cannot serve as a lock"));
        }
        if let Ok(target) = self.read_link(source) {
            let made = self.confirmed(sender, self.symlink(sender, folder, name, &target)).await?;
            return self.enter_made(sender, made).await;
        }
        let caller = self.identify_writer(sender).await?;
        let opened =
            self.ask(|locked| self.open_to_refer(locked, &caller, source, (folder, name))).await?;
        let (from, attributes) = opened.ok_or_else(|| refuse("it is still being recorded"))?;
        let copying = async {
            let source = self.handle(from)?;
            let excerpt = source.reader.body.excerpt(0, u64::MAX);
            let (bytes, _) = excerpt.ok_or_else(|| refuse("it is not committed yet"))?;
            let to = self.ask(|locked| Ok(locked.inodes.node(folder)?)).await?;
            let leave = self.workstation.leave_to_refer(&bytes, source.node, to).await;
            leave
                .map_err(|_| refuse("the hub must be asked whether that version is still kept"))?;
            self.make_copy(sender, (from, bytes.len(), attributes), folder, name).await
        };
        let copy = self.confirmed(sender, async { copying.await.map(|it| self.vouch_for(it)) });
        let copy = copy.await;
        self.release(from).await;
        copy?;
        self.look_up_for_nobody(folder, name).await
    }

    /// What the caller would read, without fetching any of it. `None` if it is growing.
    fn open_to_refer(
        &self,
        locked: &mut Locked,
        caller: &Caller,
        number: INodeNo,
        (folder, name): (INodeNo, &OsStr),
    ) -> Result<Option<(FileHandle, Attributes)>, Failure> {
        let stat = locked.drive.stat(locked.now, locked.inodes.node(number)?)?;
        let (folder, name) = (locked.inodes.node(folder)?, Name::new(name.as_encoded_bytes())?);
        self.require_finished(locked, stat.node, Some((folder, &name)))?;
        let draft = stat.draft.filter(|it| locked.drive.sees_draft(caller.process, *it));
        if draft.is_none() && stat.growing.is_some() {
            return Ok(None);
        }
        if matches!(stat.content(), Some(Content::Symlink(_))) && draft.is_none() {
            return Err(Errno::ESTALE.into());
        }
        let shows = draft.map(Shows::Draft).or(Shows::last_save(&stat)).ok_or(Errno::ENOENT)?;
        let attributes = draft.and_then(|it| locked.drive.draft_attributes(it));
        let attributes = attributes.unwrap_or(&stat.attributes).clone();
        let body = self.body(&stat, shows)?;
        // The kernel's inode may be of another version.
        let described = self.describe(locked, &stat, shows);
        let inode = locked.inodes.look_up(stat.node, shows, described);
        let handle = self.add_handle(locked, caller, inode, stat.node, body, None);
        locked.inodes.forget(inode, 1);
        Ok(Some((handle, attributes)))
    }

    /// Linux keeps the folder locked meanwhile, so no program finds the file unfinished.
    async fn make_copy(
        &self,
        sender: Sender,
        (from, len, attributes): (FileHandle, u64, Attributes),
        folder: INodeNo,
        name: &OsStr,
    ) -> Result<NodeId> {
        let Attributes { mode, modified_ns, xattrs } = attributes;
        let flags = libc::O_WRONLY | libc::O_EXCL;
        let (entry, to, _) = self.create(sender, folder, name, mode, flags).await?;
        let (number, node) = (entry.attributes.ino, self.handle(to)?.node);
        let xattrs = xattrs.into_iter().map(|(name, value)| (name, Some(value))).collect();
        let patch = AttributePatch { modified_ns: Some(modified_ns), xattrs, ..Default::default() };
        let filling = async {
            self.refer(sender, (from, 0), (to, 0), len, true).await?;
            // The save would do that, but could not take the name back if it failed.
            let draft = self.handle(to)?.writer()?.draft.id;
            self.workstation.make_whole(draft).await.map_err(unreadable)?;
            self.patch(number, &patch, None, |_| Ok(())).await
        };
        let filled = filling.await;
        if filled.is_err() {
            self.unlink(sender, folder, name).await.ok();
        }
        if self.handle(from).is_ok_and(|it| self.is_unfinished(it.node)) {
            self.mark_unfinished(node);
        }
        let closed = self.close(sender, to).await;
        // The kernel never hears of the draft's inode.
        self.forget(number, 1);
        filled.and(closed).map(|()| node)
    }
}

impl Locked<'_> {
    fn links_in(&mut self, folder: INodeNo) -> Result<Links, Failure> {
        let mut above = self.drive.stat(self.now, self.inodes.node(folder)?)?;
        while above.parent != NodeId::ROOT {
            above = self.drive.stat(self.now, above.parent)?;
        }
        Ok(Links::of(&above.attributes))
    }
}

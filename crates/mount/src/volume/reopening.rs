//! A program that opens its own descriptor again, as `echo >> /dev/stdout` does. If that descriptor
//! is replacing its file, the new open is part of the same writer.
//!
//! The kernel does not say how a file was reached. So such an open is refused once, and is known by
//! its coming back with no lookup in between.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{FileHandle, INodeNo};
use rushes_drive::Caller;

use super::{Handle, Locked, Volume, Writer};
use crate::body::Body;
use crate::process::Sender;
use crate::read_mode::SAMBA;

impl Volume {
    /// The one handle that the caller could be opening again.
    pub(super) fn replacer_to_reopen(
        &self,
        locked: &Locked,
        caller: &Caller,
        number: INodeNo,
        flags: i32,
    ) -> Option<Arc<Handle>> {
        // Samba makes every client's open that way.
        if flags & libc::O_ACCMODE != libc::O_WRONLY || caller.program == SAMBA {
            return None;
        }
        let handles = self.handles.read();
        let mut own = handles.values().filter(|it| it.inode == number).filter_map(|handle| {
            let is_own =
                handle.opener == caller.process || caller.ancestors.contains(&handle.opener);
            Some((handle, handle.writer.as_ref().filter(|_| is_own)?))
        });
        let (handle, writer) = own.next()?;
        let is_only = own.all(|(_, it)| it.id == writer.id);
        (is_only && writer.access == libc::O_WRONLY && locked.drive.is_replacing(writer.id))
            .then(|| handle.clone())
    }

    /// `None` if its last release has begun.
    pub(super) fn reopen(
        &self,
        locked: &mut Locked,
        sender: Sender,
        caller: &Caller,
        first: &Handle,
        flags: i32,
    ) -> Option<FileHandle> {
        let Writer { id, draft, opener, handles, threads, .. } = first.writer.as_ref()?;
        handles
            .fetch_update(Ordering::SeqCst, Ordering::SeqCst, |it| (it > 0).then_some(it + 1))
            .ok()?;
        let writer = Writer {
            opener: opener.clone(),
            is_with_opener: None.into(),
            handles: handles.clone(),
            threads: threads.clone(),
            must_empty: (flags & libc::O_TRUNC != 0).into(),
            ..Writer::new(*id, draft.clone(), sender.thread, caller, flags)
        };
        let body = Body::Draft(draft.clone());
        Some(self.add_handle(locked, opener, first.inode, first.node, body, Some(writer)))
    }
}

impl Writer {
    /// For each of its handles' releases. Returns whether that was the last.
    pub(super) fn lose_handle(&self) -> bool {
        self.handles.fetch_sub(1, Ordering::SeqCst) == 1
    }
}

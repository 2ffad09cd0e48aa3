//! A program that opens its own descriptor again, as `echo >> /dev/stdout` does. If that descriptor
//! is replacing its file, the new open is part of the same writer. One that cannot be is refused, as it
//! would save the old content with its own changes. One that empties the file is a replacement of its own.
//!
//! The kernel does not say how a file was reached. So such an open is refused once, and is known by
//! its coming back with no lookup in between.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, INodeNo};
use rushes_drive::Caller;

use super::{Handle, Locked, Volume, Writer};
use crate::body::Body;
use crate::failure::Result;
use crate::process::Sender;
use crate::read_mode::SAMBA;

impl Volume {
    /// The one handle that the caller could be opening again, or why it may not.
    pub(super) fn replacer_to_reopen(
        &self,
        locked: &Locked,
        caller: &Caller,
        number: INodeNo,
        flags: i32,
    ) -> Option<Result<Arc<Handle>>> {
        // Samba makes every client's open that way.
        if caller.program == SAMBA {
            return None;
        }
        let handles = self.handles.read();
        let own = handles.values().filter(|it| it.inode == number).filter_map(|handle| {
            let is_own =
                handle.opener == caller.process || caller.ancestors.contains(&handle.opener);
            Some((handle, handle.writer.as_ref().filter(|_| is_own)?))
        });
        let (handle, writer) =
            own.clone().find(|(_, it)| locked.drive.judge().is_replacing(it.id))?;
        // A writer's last descriptor is found by its access mode, so it can have only one.
        let is_alike = [writer.access, flags & libc::O_ACCMODE] == [libc::O_WRONLY; 2];
        match is_alike && own.into_iter().all(|(_, it)| it.id == writer.id) {
            true => Some(Ok(handle.clone())),
            false => (flags & libc::O_TRUNC == 0).then_some(Err(Errno::EBUSY)),
        }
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

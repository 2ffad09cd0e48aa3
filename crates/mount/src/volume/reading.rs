//! Opening a file to read.
//!
//! The drive is asked once, for the bytes that this program should see and how closely its reads must
//! be watched. [`crate::read_mode`] turns that into the way by which the kernel will ask for them.
//! From then on the drive is only told, by the handle's [`Load`], when a read has come to matter.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileHandle, FopenFlags, INodeNo};
use rushes_drive::{Caller, Content, Readable, Reading, Stat, Watch};
use rushes_format::FileRef;
use rushes_ledger::Name;
use rushes_reader::Place;

use super::attributes::check_permission;
use super::loading::{Load, look_at_process};
use super::{Handle, Locked, Volume};
use crate::body::Body;
use crate::failure::{Failure, Result, found};
use crate::inode_order::Ranked;
use crate::inodes::{Attempt, Intent, Shows};
use crate::passthrough::Standing;
use crate::process::{Sender, unless_doomed};
use crate::read_mode::{Open, SAMBA};

/// The kernel's mark on the open that `execve` makes.
const OPEN_TO_EXECUTE: i32 = 0x20;
const MAX_OPENERS_INSPECTED: usize = 3;

/// The drive's answer.
struct Found {
    handle: FileHandle,
    /// `None` if the file has no name any more.
    stat: Option<Stat>,
    shows: Shows,
    reading: Option<(Watch, Reading)>,
}

impl Volume {
    pub(super) async fn open_to_read(
        &self,
        sender: Sender,
        caller: &Arc<Caller>,
        inode: INodeNo,
        flags: i32,
    ) -> Result<(FileHandle, FopenFlags)> {
        let began = Instant::now();
        let Found { handle: number, stat, shows, reading } =
            self.ask(|locked| self.find_to_read(locked, sender, caller, inode, flags)).await?;
        let handle = self.handle(number)?;
        self.note_sambas_descriptor(sender, &handle).await;
        let (stored, watch) = (handle.reader.body.as_stored(), reading.as_ref().map(|it| it.0));
        let mut standing = Standing::Unproved;
        if let Some(file) = stored {
            let may_hide = watch != Some(Watch::Exact)
                && handle.growing.get().is_none()
                && flags & OPEN_TO_EXECUTE == 0;
            standing = if may_hide { self.standing(&handle, file) } else { standing };
            let place = stat.as_ref().map(|stat| self.place(stat, caller, sender.thread, standing));
            self.workstation.readers().note_call(sender.thread, began);
            let prepared = self.unless_at_risk(sender, inode, self.prepare(&handle, file, place));
            if let Err(errno) = unless_doomed(sender.thread, prepared).await {
                self.note_failed_read(sender, caller.process).await;
                self.release(number).await;
                return Err(errno);
            }
        }
        if let (Some(stat), Shows::Version(_)) = (stat, shows) {
            self.workstation.note_read(&stat);
            *handle.unfinished_read.lock() = Some(stat);
        }
        if !self.pass(&handle, standing == Standing::Player).await {
            return Ok((number, self.watch(&handle, caller, reading, flags).await));
        }
        if let Some(((_, reading), file)) = reading.zip(stored) {
            self.judge(|judge, now| judge.note_unseen_read(now, caller, &reading, file.size));
        }
        Ok((number, FopenFlags::empty()))
    }

    /// Chooses how the kernel will ask for the handle's bytes, and begins to follow that.
    async fn watch(
        &self,
        handle: &Arc<Handle>,
        caller: &Arc<Caller>,
        reading: Option<(Watch, Reading)>,
        flags: i32,
    ) -> FopenFlags {
        let (inode, stored) = (handle.inode, handle.reader.body.as_stored());
        let body = &handle.reader.body;
        let (file_bytes, is_draft) = (body.len(), matches!(body, Body::Draft(_)));
        let is_backed = handle.backing.get().is_some();
        // Its mappings go unseen, so its open must be a look.
        let is_blind = |watch| is_backed && watch == Watch::Exact && !handle.is_sambas;
        let reading =
            reading.map(|(watch, it)| (if is_blind(watch) { Watch::Casual } else { watch }, it));
        let open = Open {
            program: &caller.program,
            watch: reading.as_ref().map(|(watch, _)| *watch),
            file_bytes,
            is_draft,
            is_growing: handle.growing.get().is_some(),
            is_mapped: !is_draft && self.is_mapped_already(handle).await,
            is_backed,
            is_frame: handle.reader.is_frame(),
            is_colleagues: reading.as_ref().is_some_and(|(_, it)| it.is_colleagues),
            asks_for_direct: flags & libc::O_DIRECT != 0,
        };
        let route = self.read_modes.route(
            &open,
            || stored.is_none() || self.inodes.lock().claim_page_cache(inode, caller.process.pid),
            || !self.workstation.is_online() && self.fills.lock().iter().any(|it| it.1 == inode),
        );
        route.reads.map(|reads| handle.direct_reads.set(reads));
        if let Some((watch, reading)) = reading {
            let mut load = Load::open(caller.clone(), reading, watch, file_bytes, route.is_direct);
            if route.shows_every_read {
                load.expect_every_read();
            }
            self.begin_load(handle, load);
            self.with_load(handle, |_| ());
        }
        route.flags
    }

    fn find_to_read(
        &self,
        locked: &mut Locked,
        sender: Sender,
        caller: &Caller,
        number: INodeNo,
        flags: i32,
    ) -> Result<Found, Failure> {
        let inode = locked.inodes.get(number)?;
        let (node, shows, kept) = (inode.node, inode.shows, inode.body.clone());
        let last_mode = inode.attributes.perm.into();
        let (shows, kept) = match caller.program == SAMBA {
            true => self.as_samba_found(inode, number, caller, kept),
            false => (shows, kept),
        };
        let stat = found(locked.drive.stat(locked.now, node))?;
        let mode = stat.as_ref().map_or(last_mode, |stat| stat.attributes.mode);
        let wanted = if flags & OPEN_TO_EXECUTE == 0 { libc::R_OK } else { libc::X_OK };
        check_permission(sender, mode, wanted)?;

        let is_stranded = caller.program == SAMBA && kept.is_none();
        let successor = stat.as_ref().filter(|_| is_stranded);
        let successor = successor.and_then(|it| locked.stand_in(sender, number, it));
        let shows = successor.unwrap_or(shows);
        let current = stat.as_ref().filter(|stat| is_for_reader(locked, caller, stat, shows));
        let body = match (current, kept) {
            (Some(stat), _) => self.body(stat, shows)?,
            (None, Some(kept))
                if locked.inodes.attempt(sender.thread, number) != Attempt::First =>
            {
                kept
            }
            _ => return Err(locked.inodes.refuse(sender.thread, Intent::Read, number).into()),
        };
        let inode = locked.inodes.get(number)?;
        if let Some(stat) =
            current.filter(|_| inode.shows == shows && matches!(body, Body::Version(_)))
        {
            // Its bytes may have been staged when it was looked up.
            inode.content = stat.content().cloned();
        }
        let (growing, is_backed) = (inode.growing, inode.is_backed());
        let readable = match shows {
            Shows::Version(version) => Some(Readable::Version(node, version)),
            Shows::Draft(draft) => Some(Readable::Draft(draft)),
            Shows::Folder => None,
        };
        let reading =
            readable.and_then(|it| locked.drive.judge().open_to_read(locked.now, caller, it));
        // The file has left its name, or its folder has been forgotten, since it was looked up.
        let reading = reading.or_else(|| match (shows, &stat) {
            (Shows::Version(version), None) => {
                let at = locked.inodes.get(number).ok()?.known_at()?;
                locked.drive.judge().open_departed(locked.now, caller, (node, version), at)
            }
            _ => None,
        });
        // Here the kernel would map the backing unseen, so it is led to another inode. Samba never maps.
        if is_backed
            && matches!(reading, Some((Watch::Exact, _)))
            && caller.program != SAMBA
            && locked.inodes.attempt(sender.thread, number) == Attempt::First
        {
            locked.inodes.set_aside(number, shows);
            return Err(locked.inodes.refuse(sender.thread, Intent::Read, number).into());
        }
        let handle = self.add_handle(locked, caller, number, node, body, None);
        if let Some(growing) = growing {
            self.handle(handle)?.growing.get_or_init(|| growing);
            locked.drive.follow(growing, true);
        }
        Ok(Found { handle, stat, shows, reading })
    }

    /// A file that cannot be read is refused now, and reading ahead starts now.
    async fn prepare(&self, handle: &Handle, file: FileRef, place: Option<Place>) -> Result<()> {
        if self.workstation.has_expired(handle.node, file.root).await {
            return Err(Errno::ENOENT);
        }
        let readers = self.workstation.readers();
        handle.reader.reader(readers, file, place).await?;
        // The hub's silence is noticed first, as an idle link to the store is not probed.
        if !self.workstation.is_online() {
            handle.reader.read(readers, 0, 1).await?;
        }
        self.show_holes(handle.inode, file).await;
        Ok(())
    }

    /// Whether the opener of another handle has the inode mapped. Offline it is not asked, as the
    /// answer may wait for that program's reads.
    async fn is_mapped_already(&self, handle: &Arc<Handle>) -> bool {
        let has_pages = self.inodes.lock().get(handle.inode).is_ok_and(|it| it.has_pages);
        let file = self
            .open_file(handle, libc::O_RDONLY)
            .filter(|_| has_pages && self.workstation.is_online());
        let Some(file) = file else { return false };
        let openers = Vec::from_iter(
            (self.handles.read().values())
                .filter(|it| it.inode == handle.inode && !Arc::ptr_eq(it, handle))
                .map(|it| it.opener.pid)
                .take(MAX_OPENERS_INSPECTED),
        );
        let is_shared = !openers.is_empty();
        let look = move || openers.into_iter().any(|it| file.is_in_memory_of(it));
        is_shared && look_at_process(look).await == Some(true)
    }

    /// Lets the reader find the frames that follow this one.
    fn place(&self, stat: &Stat, caller: &Caller, thread: u32, standing: Standing) -> Place {
        let (workstation, folder) = (self.workstation.clone(), stat.parent);
        let siblings = move |name: &[u8]| {
            let name = Name::new(name).ok()?;
            let stat =
                workstation.with_drive(|drive, now| drive.lookup(now, folder, &name)).ok()?;
            match stat.saved?.content {
                Content::Blocks(file) => Some(file),
                _ => None,
            }
        };
        let (ranked_name, siblings) = match self.rank_in_walk(thread, stat) {
            Some(Ranked(name, siblings)) => (Some(name), siblings),
            None => (None, Arc::new(siblings) as _),
        };
        Place {
            process: caller.process.pid,
            thread,
            takes_whole_frames: standing != Standing::Unproved,
            folder: folder.0,
            name: stat.name.as_bytes().into(),
            ranked_name,
            siblings,
            // Samba has a process for each of its clients.
            program: rushes_reader::Program::new(
                &caller.program,
                (caller.program == SAMBA).then_some(caller.process.pid),
            ),
        }
    }
}

/// Whether the inode shows what this caller should read.
fn is_for_reader(locked: &Locked, caller: &Caller, stat: &Stat, shows: Shows) -> bool {
    let draft = stat
        .draft
        .filter(|&draft| stat.saved.is_none() || locked.drive.sees_draft(caller.process, draft));
    match draft {
        Some(draft) => shows == Shows::Draft(draft),
        None => Shows::last_save(stat) == Some(shows),
    }
}

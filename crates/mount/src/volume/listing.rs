//! Listing a folder, a page at a time and with attributes, so that `ls -l` asks nothing more.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{Errno, FileHandle, FileType, Generation, INodeNo, ReplyDirectoryPlus};
use indexmap::IndexSet;
use rushes_drive::{Content, Drive, Listed, NodeId, Stat, Stop};
use rushes_format::FileRef;
use rushes_ledger::{Name, NameKey};

use super::attributes::check_permission;
use super::{Locked, Volume};
use crate::failure::Result;
use crate::inode_order::{self, Ranked};
use crate::inodes::{Listing, Shows};
use crate::process::Sender;
use crate::smb_names::escaped;
use crate::takeover::{Entry, Page};

/// `.` and `..` have the first offsets.
const DOT_ENTRIES: usize = 2;

/// The keys given out so far, by offset. A listing goes on after a key, so a name that stays in
/// the folder is listed exactly once, whatever else comes and goes.
#[derive(Default)]
pub(super) struct Cursor {
    keys: IndexSet<NameKey>,
    /// The index of the first of those. An earlier process gave out the others.
    first: usize,
    inherited: BTreeMap<usize, NameKey>,
    /// Its folder, until that has been found to stay open, and whether it has been open at one look.
    fresh: Option<(INodeNo, bool)>,
}

impl Cursor {
    pub fn after(keys: &BTreeMap<usize, NameKey>) -> Self {
        let first = keys.last_key_value().map_or(0, |it| it.0 + 1);
        Self { keys: IndexSet::new(), first, inherited: keys.clone(), fresh: None }
    }

    fn key(&self, index: usize) -> Result<NameKey> {
        let key = match index.checked_sub(self.first) {
            Some(own) => self.keys.get_index(own).ok_or(Errno::EINVAL),
            None => self.inherited.get(&index).ok_or(Errno::EIO),
        };
        key.cloned()
    }
}

/// A listing that starts again keeps its offsets, for `seekdir`, unless it has more than this.
const MAX_KEPT_OFFSETS: usize = 1 << 18;
/// A listing that is left unfinished while more names than this change shows the later ones.
const MAX_CHANGED_NAMES: usize = 1 << 20;
/// The drive is locked for so many at a time.
const NAMES_AT_ONCE: usize = 512;
const SCAN_CREDIT_FILES: usize = 50_000;

impl Locked<'_> {
    /// `find` wants only names, and an inode for each would double its cost. `du` shows that it wants more.
    pub(super) fn note_file_looked_up(&mut self, folder: NodeId) {
        if self.drive.is_scanned(folder.into()) {
            self.inodes.scan_credit = SCAN_CREDIT_FILES;
        }
    }

    fn wants_attributes(&mut self, folder: NodeId, stat: &Stat) -> bool {
        if !matches!(stat.content(), Some(Content::Blocks(_)))
            || !self.drive.is_scanned(folder.into())
        {
            return true;
        }
        let credit = &mut self.inodes.scan_credit;
        std::mem::replace(credit, credit.saturating_sub(1)) > 0
    }

    /// Before a name is made or removed.
    pub(super) fn note_change_in_listings(&mut self, folder: NodeId, name: &Name) {
        for listing in self.inodes.listings.values_mut() {
            if listing.folder == folder && listing.was_taken.len() < MAX_CHANGED_NAMES {
                let is_taken = || self.drive.is_taken(folder, name);
                let key = name.key_in(self.drive.file_id(folder).unwrap_or(folder.into()));
                listing.was_taken.entry(key).or_insert_with(is_taken);
            }
        }
    }

    /// Leaves out the names that have been made here since the listing began, or a program that
    /// renames each file that it meets would meet it again. It is empty only at the end.
    fn next_page(
        &mut self,
        handle: FileHandle,
        folder: NodeId,
        mut after: Option<NameKey>,
        limit: usize,
        is_sambas: bool,
    ) -> Result<Vec<Listed>, Stop> {
        loop {
            let mut page = self.drive.list(self.now, folder, after.as_ref(), limit)?;
            let Some(last) = page.last() else {
                self.inodes.listings.remove(&handle);
                return Ok(page);
            };
            after = Some(last.key.clone());
            if let Some(listing) = self.inodes.listings.get(&handle) {
                page.retain(|it| listing.was_taken.get(&it.key) != Some(&false));
            }
            page.retain(|it| {
                !is_sambas || Name::new(escaped(it.stat.name.as_bytes()).as_bytes()).is_ok()
            });
            if !page.is_empty() {
                return Ok(page);
            }
        }
    }
}

impl Volume {
    pub async fn open_folder(&self, sender: Sender, number: INodeNo) -> Result<FileHandle> {
        self.await_news(sender).await?;
        self.ask(|locked| {
            let node = locked.inodes.node(number)?;
            check_permission(
                sender,
                locked.drive.stat(locked.now, node)?.attributes.mode,
                libc::R_OK,
            )?;
            // Some programs take a failed listing for an empty folder; none a failed open.
            locked.drive.list(locked.now, node, None, 1)?;
            locked.drive.note_folder_opened(locked.now, node);
            Ok(())
        })
        .await?;
        let handle = self.new_handle_number();
        self.cursors
            .lock()
            .insert(handle, Cursor { fresh: Some((number, false)), ..Cursor::default() });
        Ok(handle)
    }

    /// Not at an open: `rm` opens a folder again only to climb back into it.
    pub async fn note_listing(&self, sender: Sender, number: INodeNo) {
        let Ok(node) = self.inodes.lock().node(number) else { return };
        if self.workstation.with_drive(|drive, _| drive.is_being_emptied(node)) {
            let caller = self.callers.identify(sender).await;
            self.workstation.with_drive(|drive, now| drive.note_listing(now, &caller, node));
        }
    }

    /// The folders that were open at the last call too, each once for each open.
    pub(super) fn take_lasting_folders(&self) -> Vec<(INodeNo, NodeId)> {
        let take =
            |it: &mut Cursor| it.fresh.take_if(|(_, was_open)| std::mem::replace(was_open, true));
        let lasting = Vec::from_iter(self.cursors.lock().values_mut().filter_map(take));
        lasting
            .into_iter()
            .filter_map(|(it, _)| Some((it, self.inodes.lock().node(it).ok()?)))
            .collect()
    }

    pub fn release_folder(&self, handle: FileHandle) {
        if self.cursors.lock().remove(&handle).is_some_and(|it| it.first + it.keys.len() > 0) {
            self.record.add_later(|| Entry::Released(handle.0));
        }
        self.inodes.lock().listings.remove(&handle);
    }

    pub async fn list(
        &self,
        sender: Sender,
        number: INodeNo,
        handle: FileHandle,
        offset: usize,
        page: &mut ReplyDirectoryPlus,
    ) -> Result<()> {
        if !self.list_for(sender, None, number, handle, offset, page).await? {
            let is_sambas = self.is_samba(sender).await;
            self.list_for(sender, Some(is_sambas), number, handle, offset, page).await?;
        }
        Ok(())
    }

    pub async fn is_samba(&self, sender: Sender) -> bool {
        self.callers.identify(sender).await.process.is_client()
    }

    /// False if it must know whose the listing is, which takes time to find out.
    async fn list_for(
        &self,
        sender: Sender,
        is_sambas: Option<bool>,
        number: INodeNo,
        handle: FileHandle,
        offset: usize,
        page: &mut ReplyDirectoryPlus,
    ) -> Result<bool> {
        self.ask(|locked| {
            let folder = locked.inodes.node(number)?;
            let parent = locked.drive.stat(locked.now, folder)?.parent;
            let mut cursors = self.cursors.lock();
            if self.is_inherited(handle) {
                cursors.entry(handle).or_default();
            }
            let cursor = cursors.get_mut(&handle).ok_or(Errno::EBADF)?;
            if offset == 0 && cursor.keys.len() > MAX_KEPT_OFFSETS {
                *cursor = Cursor::default();
            }
            if offset == 0 {
                locked
                    .inodes
                    .listings
                    .insert(handle, Listing { folder, was_taken: HashMap::new() });
            }
            let last = offset.checked_sub(DOT_ENTRIES + 1);
            let after = last.map(|it| cursor.key(it)).transpose()?;
            let mut given = Page::from_iter(last.zip(after.clone()));
            let limit = page.remaining_capacity() / record_bytes(1);
            let listed = locked.next_page(handle, folder, after, limit, is_sambas == Some(true))?;
            if is_sambas.is_none() && !listed.iter().all(is_unicode) {
                return Ok(false);
            }

            for (index, (name, node)) in
                [(".", folder), ("..", parent)].iter().enumerate().skip(offset)
            {
                let inode = INodeNo(node.inode_number());
                let _ = page.add_without_attr(inode, index as u64 + 1, FileType::Directory, name);
            }
            let mut numbers = Vec::new();
            for entry in listed {
                let name = entry.stat.name.as_bytes();
                let alias = (is_sambas == Some(true) && !is_unicode(&entry)).then(|| escaped(name));
                // Checked first, since an entry counts as a lookup only if it fits.
                if record_bytes(alias.as_ref().map_or(name.len(), |it| it.len()))
                    > page.remaining_capacity()
                {
                    break;
                }
                numbers.extend(stored_file(&entry.stat).map(|it| it.0));
                let index = cursor.first + cursor.keys.insert_full(entry.key.clone()).0;
                given.push((index, entry.key));
                let (stat, next_offset) = (&entry.stat, (DOT_ENTRIES + index + 1) as u64);
                let Some(alias) = alias else {
                    self.add(locked, folder, stat, next_offset, page);
                    continue;
                };
                let kind =
                    if stat.is_folder() { FileType::Directory } else { FileType::RegularFile };
                let _ = page.add_without_attr(
                    INodeNo(stat.node.inode_number()),
                    next_offset,
                    kind,
                    &*alias,
                );
            }
            if !given.is_empty() {
                locked.inodes.record(|| Entry::Listed(handle.0, given));
            }
            self.walks.lock().handle_listed(
                (sender.thread, folder),
                offset == 0,
                numbers.into_iter(),
            );
            Ok(true)
        })
        .await
    }

    /// For an open to read, if its thread is taking a folder's files by their inode numbers.
    pub(super) fn rank_in_walk(&self, thread: u32, stat: &Stat) -> Option<Ranked> {
        let (by, number) = ((thread, stat.parent), stat.node.inode_number());
        if self.walks.lock().may_begin(by, number) {
            let files = self.stored_files_in(stat.parent)?;
            self.walks.lock().begin(by, files);
        }
        self.walks.lock().rank(by, number)
    }

    /// `None` if that would need the hub.
    fn stored_files_in(&self, folder: NodeId) -> Option<Vec<(u64, FileRef)>> {
        let (mut files, mut after) = (Vec::new(), None);
        while files.len() <= inode_order::MAX_FILES {
            let list =
                |drive: &mut Drive, now| drive.list(now, folder, after.as_ref(), NAMES_AT_ONCE);
            let page = self.workstation.with_drive(list).ok()?;
            let Some(last) = page.last() else { return Some(files) };
            after = Some(last.key.clone());
            files.extend(page.iter().filter_map(|it| stored_file(&it.stat)));
        }
        None
    }

    fn add(
        &self,
        locked: &mut Locked,
        folder: NodeId,
        stat: &Stat,
        next_offset: u64,
        page: &mut ReplyDirectoryPlus,
    ) {
        let name = OsStr::from_bytes(stat.name.as_bytes());
        let inode_number = INodeNo(stat.node.inode_number());
        let mut kind = FileType::RegularFile;
        let is_wanted = stat.draft.is_none() && locked.wants_attributes(folder, stat);
        if let Some(shows) = Shows::last_save(stat).filter(|_| is_wanted) {
            let entry = self.enter(locked, folder, &stat.name, stat, shows);
            if entry.attributes.ino == inode_number {
                let _ = page.add_with_ttls(
                    next_offset,
                    name,
                    &entry.attributes_time,
                    &entry.name_time,
                    &entry.attributes,
                    Generation(0),
                );
                return;
            }
            // With attributes, the listing would show this inode's number as `d_ino`.
            locked.inodes.forget(entry.attributes.ino, 1);
            kind = entry.attributes.kind;
        }
        let _ = page.add_without_attr(inode_number, next_offset, kind, name);
    }
}

/// Its inode number and its content.
fn stored_file(stat: &Stat) -> Option<(u64, FileRef)> {
    let Content::Blocks(file) = stat.content()? else { return None };
    Some((stat.node.inode_number(), *file))
}

/// SMB has no other names, and Samba ends its listing at the first.
fn is_unicode(entry: &Listed) -> bool {
    str::from_utf8(entry.stat.name.as_bytes()).is_ok()
}

/// The size of the kernel's `fuse_direntplus`.
fn record_bytes(name_bytes: usize) -> usize {
    (152 + name_bytes).next_multiple_of(8)
}

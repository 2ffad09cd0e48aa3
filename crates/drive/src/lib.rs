//! The pure core of a workstation: its view of the tree, its queue, and every rule about saves.
#![allow(unused_variables, dead_code, clippy::todo)]

mod api;
mod settings;
mod drafts {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(crate) enum Purpose {
        Save,
    }
}

use std::time::Duration;

pub use api::*;
pub use api::{Content, Notice, Refusal};
use rushes_format::{FileRef, MachineId, Receipt};
use rushes_ledger::{self as ledger, *};
pub use settings::Settings;

pub struct Drive;

/// Calls by the mount. After any of them, answer only once no untaken or unsynced `Writes` with
/// `changes_view` is left. After `flush`, `sync`, `handle_snapshot`, `rename`, `unlink`,
/// `make_folder`, `remove_folder`, `symlink` and `set_attributes`, wait for ALL writes.
impl Drive {
    pub fn lookup(&mut self, now: Now, folder: NodeId, name: &Name) -> Result<Stat, Stop> {
        todo!()
    }
    /// `NotFound` once it is unlinked or replaced: keep the last `Stat` for open files.
    pub fn stat(&mut self, now: Now, node: NodeId) -> Result<Stat, Stop> {
        todo!()
    }
    /// In key order, without `.` and `..`. Fewer than `limit` means the end.
    pub fn list(
        &mut self,
        now: Now,
        folder: NodeId,
        after: Option<&NameKey>,
        limit: usize,
    ) -> Result<Vec<Listed>, Stop> {
        todo!()
    }
    /// Whether this process reads the draft, and not the last save.
    pub fn sees_draft(&self, process: ProcessId, draft: DraftId) -> bool {
        todo!()
    }
    /// For `fstat` on a draft, unlinked or not. `None` once the draft has gone.
    pub fn draft_attributes(&self, draft: DraftId) -> Option<&Attributes> {
        todo!()
    }
    /// Notes the version that a read-only open really got: it is the base of the caller's next save.
    pub fn open_read(&mut self, caller: &Caller, node: NodeId, version: OpId) {
        todo!()
    }
    /// What `open_write` would say, changing nothing: the draft that it would share, if any.
    pub fn check_write(&mut self, now: Now, node: NodeId) -> Result<Option<DraftId>, Stop> {
        todo!()
    }
    pub fn open_write(
        &mut self,
        now: Now,
        caller: &Caller,
        node: NodeId,
        flags: OpenFlags,
    ) -> Result<Opened, Stop> {
        todo!()
    }
    /// `Exists` if the name is taken, in any spelling; the kernel has already looked it up.
    pub fn create(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: NodeId,
        name: &Name,
        mode: u32,
    ) -> Result<Opened, Stop> {
        todo!()
    }
    /// The PROGRAM has read through a read-write handle, so it knows the version that it opened.
    /// Not for the kernel filling a page in order to write part of it. Once a handle is enough.
    pub fn read_through(&mut self, handle: HandleId) {
        todo!()
    }
    /// Call after the bytes are in the draft. `by` is `None` for writeback and mapped pages.
    pub fn wrote(&mut self, now: Now, handle: HandleId, by: Option<ProcessId>) {
        todo!()
    }
    /// Call after the draft has been cut or grown to `size`.
    pub fn truncated(&mut self, now: Now, handle: HandleId, size: u64) {
        todo!()
    }
    pub fn flush(&mut self, now: Now, handle: HandleId, flush: Flush) -> Option<SnapshotTicket> {
        todo!()
    }
    /// For `fsync`, and before `unlock` through a writing handle.
    pub fn sync(&mut self, now: Now, handle: HandleId) -> Option<SnapshotTicket> {
        todo!()
    }
    pub fn release(&mut self, now: Now, handle: HandleId) -> Option<SnapshotTicket> {
        todo!()
    }
    /// Every ticket must come back, with `None` if the snapshot failed. Take one draft's snapshots one at a time.
    pub fn handle_snapshot(&mut self, now: Now, ticket: SnapshotTicket, content: Option<Content>) {
        todo!()
    }
    /// chmod, utimens and xattrs. `draft` is set if the kernel's node is a draft's, linked or not.
    pub fn set_attributes(
        &mut self,
        now: Now,
        node: NodeId,
        draft: Option<DraftId>,
        patch: &AttributePatch,
    ) -> Result<(), Stop> {
        todo!()
    }
    pub fn make_folder(
        &mut self,
        now: Now,
        folder: NodeId,
        name: &Name,
        mode: u32,
    ) -> Result<Stat, Stop> {
        todo!()
    }
    pub fn symlink(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: NodeId,
        name: &Name,
        target: &[u8],
    ) -> Result<Stat, Stop> {
        todo!()
    }
    pub fn unlink(&mut self, now: Now, folder: NodeId, name: &Name) -> Result<(), Stop> {
        todo!()
    }
    pub fn remove_folder(&mut self, now: Now, folder: NodeId, name: &Name) -> Result<(), Stop> {
        todo!()
    }
    /// `replace` is false for `RENAME_NOREPLACE`.
    pub fn rename(
        &mut self,
        now: Now,
        caller: &Caller,
        from: (NodeId, &Name),
        to: (NodeId, &Name),
        replace: bool,
    ) -> Result<(), Stop> {
        todo!()
    }
    /// This machine's lock on the whole file; call it for every lock that the local table would
    /// grant. `Locked` if another machine has it: a waiter retries on `Invalidation::Unlocked`, and every 500 ms.
    pub fn lock(&mut self, now: Now, node: NodeId, seen: Seen, mode: LockMode) -> Result<(), Stop> {
        todo!()
    }
    /// This machine's last lock on the file has gone, or a waiter has given up.
    pub fn unlock(&mut self, now: Now, node: NodeId) {
        todo!()
    }
    /// Check it after every `handle_*` call and timer. Going offline meets every need.
    pub fn is_met(&self, now: Now, need: Need) -> bool {
        todo!()
    }
}

/// Calls by the runtime. After every call of either kind: `take_writes`, `poll_task` until `None`,
/// `has_batch` and `next_timer`. Send a batch only once the writes taken so far are synced.
impl Drive {
    /// `incarnation` is random for each start. With no rows, a new workstation. It starts as if
    /// online with every folder stale, so call `handle_online` or `handle_offline` within 2 s.
    pub fn recover(
        settings: Settings,
        machine: MachineId,
        incarnation: u64,
        rows: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
    ) -> Result<Self, rushes_format::codec::DecodeError> {
        todo!()
    }
    /// The drafts that the last run left. Before anything else, snapshot each one that has a
    /// ticket, and `handle_snapshot`; then delete the drafts, and the snapshots not in `snapshots`.
    pub fn recover_drafts(&mut self, now: Now) -> Vec<SnapshotTicket> {
        todo!()
    }
    pub fn snapshots(&self) -> impl Iterator<Item = SnapshotId> + '_ {
        std::iter::empty()
    }
    pub fn take_writes(&mut self) -> Writes {
        todo!()
    }
    pub fn poll_task(&mut self) -> Option<Task> {
        todo!()
    }
    /// On the steady clock.
    pub fn next_timer(&self) -> Option<Duration> {
        todo!()
    }
    pub fn handle_timer(&mut self, now: Now) {
        todo!()
    }
    pub fn handle_published(&mut self, source: Source, content: FileRef, receipt: Receipt) {
        todo!()
    }
    pub fn has_batch(&self) -> bool {
        todo!()
    }
    /// Several batches may be in flight. Each ends in `handle_outcomes` or `handle_unanswered`.
    pub fn poll_batch(&mut self, now: Now) -> Vec<Submission> {
        todo!()
    }
    pub fn handle_outcomes(
        &mut self,
        now: Now,
        position: Position,
        outcomes: impl IntoIterator<Item = (OpId, Outcome)>,
    ) {
        todo!()
    }
    pub fn handle_unanswered(&mut self, now: Now, operations: impl IntoIterator<Item = OpId>) {
        todo!()
    }
    /// The latest position seen. Accept no answer from before it; on every connection ask whether the hub `Knows` it.
    pub fn position(&self) -> Position {
        todo!()
    }
    /// The feed is flowing. `resumed` if it goes on where it stopped, with the same folders watched;
    /// if not, nothing is watched, and `handle_rights`, `handle_reservations` and notices after `last_notice` should follow.
    pub fn handle_online(&mut self, now: Now, resumed: bool) {
        todo!()
    }
    pub fn handle_offline(&mut self, now: Now) {
        todo!()
    }
    /// The hub does not know `position`. Call it before `handle_online(now, false)`.
    pub fn handle_history_lost(&mut self, now: Now) {
        todo!()
    }
    /// All of one position's news, in the feed's order.
    pub fn handle_news(
        &mut self,
        now: Now,
        position: Position,
        news: impl IntoIterator<Item = News>,
    ) {
        todo!()
    }
    pub fn handle_page(
        &mut self,
        now: Now,
        folder: FileId,
        position: Position,
        entries: Vec<Entry>,
        last: bool,
    ) {
        todo!()
    }
    /// `None` if the hub did not answer.
    pub fn handle_listing_failed(
        &mut self,
        now: Now,
        folder: FileId,
        refusal: Option<ledger::Refusal>,
    ) {
        todo!()
    }
    pub fn handle_reservations(&mut self, now: Now, position: Position, all: Vec<Reservation>) {
        todo!()
    }
    pub fn handle_rights(&mut self, user: User) {
        todo!()
    }
    pub fn handle_notice(&mut self, notice: ledger::Notice) {
        todo!()
    }
    pub fn last_notice(&self) -> u64 {
        todo!()
    }
}

/// Calls for commands.
impl Drive {
    /// A conflict's side file leads to its file's id in `file_id`.
    pub fn locate(&mut self, now: Now, path: &DrivePath) -> Result<Stat, Stop> {
        todo!()
    }
    /// The hub's id for a node.
    pub fn file_id(&self, node: NodeId) -> Option<FileId> {
        todo!()
    }
    pub fn status(&self, under: FileId) -> Status {
        todo!()
    }
    /// Ends the short delays of what is queued under a file or folder, and returns a mark for `progress`.
    pub fn hurry(&mut self, under: FileId) -> u64 {
        todo!()
    }
    /// `Ok(true)` once all that was queued before `mark` is decided; `Err` with the reason if one is held.
    pub fn progress(&self, under: FileId, mark: u64) -> Result<bool, String> {
        todo!()
    }
    /// Queues a `Resolve`, `Restore`, `Delete`, `Reserve` or `Release` behind this machine's earlier
    /// changes to its file or scope. `Task::Answer` brings the outcome; `handle_offline` forgets it.
    pub fn request(&mut self, now: Now, change: Change) -> Result<OpId, Stop> {
        todo!()
    }
    /// For `KeptSide`.
    pub fn new_file_id(&mut self) -> FileId {
        todo!()
    }
    pub fn reservations(&self) -> impl Iterator<Item = &Reservation> {
        std::iter::empty()
    }
    /// Makes any content openable, read-only, at the returned path in the mount. It is for history and for sides.
    pub fn show_version(
        &mut self,
        name: &Name,
        version: OpId,
        content: ledger::Content,
        modified_ns: i64,
    ) -> DrivePath {
        todo!()
    }
    /// Pinned folders are never forgotten.
    pub fn keep_folder(&mut self, folder: FileId, keep: bool) {
        todo!()
    }
}

/// The name of the read-only file that shows a conflict's side beside its file.
pub fn side_name(entry: &Entry, side: &Side) -> Name {
    todo!()
}

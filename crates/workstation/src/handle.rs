//! What a mount may ask of its workstation.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use rushes_drive::{Content, DraftId, Drive, Need, NodeId, Now, Opened, SnapshotTicket, Stat};
use rushes_ledger::{Answer, LockMode, Query};
use rushes_reader::Readers;
use rushes_staging::{Draft, Snapshot, Spooling};

use crate::journal::Claim;
use crate::neighbours::SmallRead;
use crate::publish::{freeing, window};
use crate::{Invalidations, Parts, ask, space};

/// A running workstation. Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Workstation(pub(crate) Arc<Parts>);

/// The local disk, which is what limits a save.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Workstation {
    /// Makes calls into the drive, and sets going whatever they ask for. It does not nest.
    pub fn with_drive<R>(&self, call: impl FnOnce(&mut Drive, Now) -> R) -> R {
        self.0.local.with_drive(call)
    }

    /// Returns once the call that stopped with `need` is worth making again.
    pub async fn satisfy(&self, need: Need) {
        self.0.local.satisfy(need).await;
    }

    /// `find` is one of the drive's `late_saves_…`.
    pub async fn await_late_saves(&self, find: impl FnOnce(&Drive, Now) -> Vec<Need>) {
        self.0.local.await_late_saves(find).await;
    }

    /// Returns once everything that the drive has been told is on disk. ENOSPC if even the
    /// headroom has run out; it is then written when there is room.
    pub async fn durable(&self) -> io::Result<()> {
        let journal = &self.0.local.journal;
        journal.durable_unless_full(journal.mark()).await
    }

    /// Returns once the hub's news is on disk, and so may be shown. Usually it already is.
    pub async fn showable(&self) -> io::Result<()> {
        self.0.local.journal.durable_unless_full(self.0.local.view_mark()).await
    }

    /// ENOSPC if a new save could not be finished. Ask before opening a file to write.
    pub fn check_room(&self) -> io::Result<()> {
        no_space_unless(space::can_queue_more(&self.0))
    }

    /// The same, before changing a name or attributes. That goes on for longer, as it may end a save.
    pub fn check_room_to_change(&self) -> io::Result<()> {
        no_space_unless(self.0.local.journal.headroom().allows(Claim::Change))
    }

    /// The draft of an open, made if it is new. Call it in the [`Self::with_drive`] that opened it.
    pub fn open_draft(&self, drive: &mut Drive, opened: &Opened) -> io::Result<Draft> {
        if let Some(content) = &opened.starts_as {
            self.add_draft(opened.draft, &self.bytes_of(content)?);
        }
        let draft = self.draft(opened.draft)?;
        if opened.starts_as == Some(Content::Empty) && drive.begin_recording(opened.draft) {
            draft.begin_growing();
            self.0.spawn(crate::checkpoints::run(self.0.clone(), opened.draft));
        }
        Ok(draft)
    }

    /// Starts a draft that the drive has named.
    pub fn add_draft(&self, id: DraftId, base: &Snapshot) {
        let staged = &self.0.local.staged;
        staged.add_draft(staged.staging.draft(id.0, base));
    }

    /// A draft that a writer has open. It stays readable for as long as the caller holds it.
    pub fn draft(&self, id: DraftId) -> io::Result<Draft> {
        Ok(self.0.local.staged.draft(id)?.draft)
    }

    /// Writes to a draft; tell the drive afterwards. Once the program has its answer, the caller
    /// must run what this returns.
    pub fn write(
        &self,
        draft: &Draft,
        offset: u64,
        data: &[u8],
    ) -> io::Result<impl FnOnce() + use<>> {
        let (spooling, draft) = (draft.accept(offset, data)?, draft.clone());
        if spooling == Spooling::Soon {
            // So a start that finds the draft changed finds the bytes too.
            let draft = draft.clone();
            self.0.local.journal.beforehand(move || draft.spool_small());
        }
        Ok(move || {
            if spooling == Spooling::Now {
                draft.spool_held();
            }
        })
    }

    /// A write waits for this if the disk is short and the queue is draining.
    pub async fn room_for(
        &self,
        draft: &Draft,
        len: u64,
        is_write_back: bool,
    ) -> window::Admission {
        window::admit(&self.0, draft, len, is_write_back).await
    }

    /// For a `close`: whether bytes that the draft no longer has on this disk may be lost.
    pub async fn has_lost_freed_bytes(&self, draft: &Draft) -> bool {
        freeing::has_lost_any(&self.0, draft).await
    }

    /// Call it in the [`Self::with_drive`] that gave the content: staged bytes go once committed,
    /// unless someone holds them.
    pub fn bytes_of(&self, content: &Content) -> io::Result<Snapshot> {
        self.0.local.bytes_of(content)
    }

    /// Takes the snapshot and hands it to the drive; follow it with [`Self::durable`]. It blocks
    /// on a sync only for a large save.
    pub fn save(&self, ticket: SnapshotTicket) -> io::Result<Content> {
        self.0.local.save(ticket)
    }

    /// Keeps bytes for a save that the drive is about to be given.
    pub fn stage(&self, draft: DraftId, bytes: &Snapshot) -> io::Result<Content> {
        let staged = &self.0.local.staged;
        staged.record(&staged.staging.draft(draft.0, bytes).into())
    }

    /// The strongest lock that another machine holds on a file. Offline, locks are local.
    pub async fn lock_elsewhere(&self, node: NodeId) -> Option<LockMode> {
        let file = self.0.local.peek(|drive| drive.lockable(node))?;
        let ask = async || match ask::one(&self.0, Query::Lock(file)).await {
            Ok(Answer::Lock(mode)) => mode,
            _ => None,
        };
        ask().await?;
        // An idle hub has not noticed that a dead machine's lock has lapsed.
        self.satisfy(self.with_drive(|drive, now| drive.prompt_hub(now))).await;
        ask().await
    }

    /// Before a file's first lock here. If this workstation has had its turn and a colleague is waiting,
    /// it lets them in first. A call that `may_block` waits as long as they do, unless uploads are failing.
    pub async fn offer_lock(&self, node: NodeId, may_block: bool) {
        /// For the changes that the release follows, of which an unlink can take two seconds. A call
        /// that must not block may wait this long.
        const MAX_WAIT: Duration = Duration::from_millis(2500);
        /// In which a waiter hears of it and asks, or a program that polls tries again.
        const HEAD_START: Duration = Duration::from_millis(200);
        let local = &self.0.local;
        while let Some(file) = local.peek(|drive| drive.lock_to_offer(local.now(), node)) {
            let has_passed = async {
                let answer = ask::one(&self.0, Query::WantedLock(file)).await;
                let is_wanted = matches!(answer, Ok(Answer::Lock(Some(_))));
                while let changed = local.changed()
                    && is_wanted
                    && local.peek(|drive| drive.is_releasing(file))
                {
                    changed.await;
                }
                is_wanted
            };
            match tokio::time::timeout(MAX_WAIT, has_passed).await {
                Ok(true) => tokio::time::sleep(HEAD_START).await,
                Err(_) if may_block && self.0.publisher.problem().is_none() => continue,
                _ => {}
            }
            return self.with_drive(|drive, now| drive.begin_turn(now, file));
        }
    }

    /// Does the work of [`Self::durable`] ahead of it, for a thread that may block.
    pub fn commit_blocking(&self) {
        self.0.local.journal.commit_blocking();
    }

    /// For the one thread that notifies the kernel. It ends when the workstation stops.
    pub fn invalidations(&self) -> Receiver<Invalidations> {
        self.0.local.invalidations()
    }

    /// Returns once every batch of invalidations so far has been dropped.
    pub async fn kernel_caught_up(&self) {
        self.0.local.kernel_caught_up().await;
    }

    pub fn is_online(&self) -> bool {
        self.0.hub.is_online()
    }

    pub fn readers(&self) -> &Readers {
        &self.0.readers
    }

    /// A program has opened this file to read it, so its folder's next versions may be
    /// worth warming. Call it outside [`Self::with_drive`].
    pub fn note_read(&self, stat: &Stat) {
        self.0.scopes.automatic.note_read(&self.0, stat);
    }

    /// A program is about to read the end of this file, so it may want the files around it next.
    pub fn note_read_to_end(&self, stat: &Stat) {
        if let Some(read) = SmallRead::of(&self.0, stat) {
            let _ = self.0.small_reads.try_send(read);
        }
    }

    pub fn space(&self) -> io::Result<Space> {
        let disk = rustix::fs::statvfs(&self.0.data)?;
        let (total_bytes, free_bytes) =
            (disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize);
        Ok(Space { total_bytes, free_bytes })
    }

    pub fn control_socket(&self) -> &Path {
        &self.0.control_socket
    }
}

fn no_space_unless(has_room: bool) -> io::Result<()> {
    if has_room { Ok(()) } else { Err(rustix::io::Errno::NOSPC.into()) }
}

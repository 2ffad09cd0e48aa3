//! `rushes restart`: this process ends at a moment when its successor can carry on with everything.
//!
//! Reads are served to the last. Changes are held back, unbegun, and the kernel sends them again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use fuser::FileHandle;
use rushes_launcher::Link;
use rushes_workstation::PackedBytes;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Carried, Handle, Locked, Volume};
use crate::body::{Body, OpenDraft};
use crate::inodes::Shows;
use crate::lock_table::Lock;
use crate::process::{Sender, program_of};
use crate::sqlite;
use crate::takeover::Entry;

/// For the changes that are under way. One that is held back meanwhile keeps its folder locked.
const MAX_WAIT_FOR_CHANGES: Duration = Duration::from_millis(400);
const PAUSE_BETWEEN_ATTEMPTS: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(5);
const MAX_REHEARSAL: Duration = Duration::from_secs(30);

/// The processes whose files could not be handed over.
type Busy = BTreeSet<u32>;

impl Volume {
    pub async fn restart_for(self: &Arc<Self>, sender: Sender) -> String {
        match self.owner.is_or_obeys(sender) {
            true => self.restart().await,
            false => "only root and the user who mounted the drive may restart it".into(),
        }
    }

    /// Returns only if it cannot, and says why.
    pub async fn restart(self: &Arc<Self>) -> String {
        if self.record.launcher().is_none() {
            return "it cannot be handed over: that needs Linux 6.9, and is not done on a gateway. \
                    Stop it and start it again"
                .into();
        }
        if let Err(error) = self.rehearse_successor().await {
            return format!("the old process stays, since a new one would not start: {error:#}");
        }
        let (mut began, mut busy, mut has_packed) = (Instant::now(), Busy::new(), false);
        while began.elapsed() < PATIENCE {
            // A restart that is refused must change nothing, and hold nobody up.
            busy = self.locked(|locked| self.busy(locked));
            if busy.is_empty() && !std::mem::replace(&mut has_packed, true) {
                // So that writers wait only for the sync of what they write from now on.
                let volume = self.clone();
                spawn_blocking(move || drop(volume.pack_drafts())).await.ok();
                began = Instant::now();
            }
            if busy.is_empty()
                && let Ok(_no_changes) = timeout(MAX_WAIT_FOR_CHANGES, self.changes.write()).await
            {
                let volume = self.clone();
                busy = spawn_blocking(move || volume.leave()).await.unwrap_or_default();
            }
            sleep(PAUSE_BETWEEN_ATTEMPTS).await;
        }
        let describe = |pid| format!("{} ({pid})", program_of(pid).unwrap_or("a program".into()));
        match Vec::from_iter(busy.into_iter().map(describe)).join(", ") {
            names if names.is_empty() => {
                "changes are waiting for the hub or the disk; try again".into()
            }
            names => format!(
                "it is busy until these close a database, a recording, a save that has been replaced \
                 before its commit, or a file that is mapped to write or shared over SMB: {names}"
            ),
        }
    }

    async fn rehearse_successor(self: &Arc<Self>) -> anyhow::Result<()> {
        let volume = self.clone();
        let rehearsal = spawn_blocking(move || {
            volume.record.launcher().map_or(Ok(()), Link::rehearse_successor)
        });
        timeout(MAX_REHEARSAL, rehearsal)
            .await
            .context("its program or its disk does not answer")??
    }

    /// Whether a request through this handle must be held back for a restart.
    pub fn can_change(&self, handle: FileHandle) -> bool {
        self.any_handle(handle).is_ok_and(|it| it.writer.is_some())
    }

    /// It blocks.
    fn pack_drafts(&self) -> Vec<(Arc<OpenDraft>, PackedBytes)> {
        let mut drafts = Vec::from_iter(self.drafts.lock().values().cloned());
        // A snapshot of a recording counts as shown to its followers.
        self.workstation.with_drive(|drive, _| drafts.retain(|it| drive.may_carry(it.id)));
        let pack =
            |it: Arc<OpenDraft>| self.workstation.pack(&it.bytes).ok()?.map(|bytes| (it, bytes));
        drafts.into_iter().filter_map(pack).collect()
    }

    /// It blocks, and returns only if this process must stay.
    fn leave(&self) -> Busy {
        let packed = self.pack_drafts();
        let handles = self.handles_to_leave();
        for handle in &handles {
            handle.drafts_reader.get().inspect(|by| self.record_reader(handle, by));
        }
        // The bulk of it, before every request has to wait.
        self.workstation.commit_blocking();
        self.locked(|locked| {
            let carried = match self.carry_all(locked, &packed) {
                Ok(carried) if !locked.inodes.awaits_second_attempt() => carried,
                other => return other.err().unwrap_or_default(),
            };
            let parting = Entry::Parting(locked.drive.parting(locked.now).into());
            if let Some(launcher) = self.record.launcher()
                && self.workstation.sync_for_successor()
                && self.record.add_last(&[parting, Entry::Drained(carried)]).is_ok()
            {
                tracing::info!("handing the drive over to a new process");
                launcher.note_leaving().ok();
                std::process::exit(0);
            }
            Busy::new()
        })
    }

    /// Says what becomes of the rest, so that a new field does not compile until someone has decided.
    fn handles_to_leave(&self) -> Vec<Arc<Handle>> {
        let Self {
            handles,
            // The record has all that matters of these, or the drafts are carried with their handles.
            workstation: _,
            inodes: _,
            device: _,
            offer: _,
            locks: _,
            passthrough: _,
            past: _,
            savers: _,
            drafts: _,
            cursors: _,
            next_handle: _,
            patches: _,
            // The drive hands over the changes that have not been told, and watches are found again.
            echoes: _,
            // Each process has its own.
            kernel: _,
            record: _,
            changes: _,
            owner: _,
            handle_released: _,
            // These are learnt again, and only speed or the wording of a refusal goes by them.
            read_modes: _,
            players: _,
            walks: _,
            callers: _,
            refused_names: _,
            // It is for reads that are under way, which the kernel sends again.
            fills: _,
            // Samba's writers and SQLite's connections refuse a restart.
            answers: _,
            turns: _,
            emptied_streams: _,
            databases: _,
        } = self;
        handles.read().values().cloned().collect()
    }

    /// Those whose files cannot be handed over for as long as they are open.
    fn busy(&self, locked: &mut Locked) -> Busy {
        let handles = self.handles_to_leave();
        let is_busy = |handle: &&Arc<Handle>| {
            let is_connections =
                |it: &Lock| it.handle == handle.number.0 && it.is_within(sqlite::LOCK_BYTES);
            self.locks.on(handle.node).iter().any(is_connections)
                || match &handle.writer {
                    Some(writer) => !self.may_carry(locked, handle, &writer.draft),
                    None => self.would_lose_reader(locked, handle),
                }
        };
        handles.iter().filter(is_busy).map(|it| it.opener.pid).collect()
    }

    /// A successor finds staged bytes only as their file's last save.
    fn would_lose_reader(&self, locked: &mut Locked, handle: &Handle) -> bool {
        let body = &handle.reader.body;
        let is_carried = matches!(body, Body::Draft(it) if self.drafts.lock().contains_key(&it.id));
        if is_carried || body.as_stored().is_some() || body.len() == 0 {
            return false;
        }
        let stat = locked.drive.inherited(handle.node);
        let shows = locked.inodes.get(handle.inode).map(|it| it.shows).ok();
        matches!(body, Body::Colleagues(_)) || shows != stat.as_ref().and_then(Shows::last_save)
    }

    fn carry_all(
        &self,
        locked: &mut Locked,
        packed: &[(Arc<OpenDraft>, PackedBytes)],
    ) -> Result<Vec<Carried>, Busy> {
        let handles = self.handles_to_leave();
        let mut busy = self.busy(locked);
        let drafts = Vec::from_iter(self.drafts.lock().values().cloned());
        let mut carried = Vec::new();
        for draft in &drafts {
            let own = Vec::from_iter(handles.iter().filter(|it| it.is_of(draft)));
            let bytes = packed.iter().find(|it| it.0.id == draft.id).map(|it| &it.1);
            match bytes.and_then(|bytes| self.carry(locked, (draft, bytes), &own)) {
                Some(it) => carried.push(it),
                None => {
                    busy.extend(own.iter().filter(|it| it.writer.is_some()).map(|it| it.opener.pid))
                }
            }
        }
        if busy.is_empty() && carried.len() == drafts.len() { Ok(carried) } else { Err(busy) }
    }
}

//! Raises inotify's events for changes that no program here made.
//!
//! Linux raises them only for calls. So each change is *echoed*: a helper repeats it through the mount,
//! which says that it is done and does nothing. Only what some program watches is echoed. A change
//! that nobody is known to watch waits for the next look at `/proc`, and is then dropped.

mod calls;
mod helper;
mod looking;
mod playing;
mod stage;
mod trees;
mod watches;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_drive::{Backlog, Drive, NodeId, ShownChange, Stat, What};
use rushes_ledger::Name;
use rushes_workstation::Workstation;
use tokio::sync::Notify;
use tokio::time::Instant;

pub use self::helper::{ECHO_COMMAND, make_echoes};
pub(crate) use self::stage::OPENED;
use self::stage::{BACKSTAGE, Stage};
use crate::volume::Volume;

const MAX_UNFOLLOWED: usize = 32;

#[derive(Default)]
pub(crate) struct Echoes {
    pub stage: Stage,
    /// No other lock is taken under it.
    queues: Mutex<Queues>,
    has_due: Notify,
    has_doubt: Notify,
}

#[derive(Default)]
struct Queues {
    due: Backlog<ShownChange>,
    /// Their turn came, and nobody was known to watch them.
    doubtful: Backlog<ShownChange>,
    watched: HashSet<NodeId>,
    /// Those of them that Samba watches.
    sambas: HashSet<NodeId>,
    /// Those that only Samba does. Any other program would take a path for a name.
    tops: HashSet<NodeId>,
    /// The folders whose making has just been echoed.
    made: HashMap<NodeId, Instant>,
    /// The last folders that the kernel has met, of those that the feed says nothing of.
    unfollowed: VecDeque<(NodeId, Instant)>,
}

impl Queues {
    fn is_watched(&self, drive: &Drive, change: &ShownChange) -> bool {
        let folders = change.places().map(|(folder, _)| *folder);
        folders.chain(change.former).chain([change.file.node]).any(|it| self.watched.contains(&it))
            || !trees::from_tops(drive, &self.tops, change).is_empty()
    }
}

impl Echoes {
    /// Call it once the kernel has forgotten all that the change outdates.
    pub fn add(&self, change: ShownChange) {
        self.queues.lock().due.push(change);
        self.has_due.notify_one();
    }

    /// A program here has saved a file that has other inodes, whose watchers Linux has not told. If it
    /// `has_former_name`, nor have those of its folder heard of it by this one.
    pub fn add_own_save(&self, file: Stat, has_former_name: bool) {
        let folder = if has_former_name { file.parent } else { BACKSTAGE };
        let (at, former) = ((folder, file.name.clone()), Some(file.node));
        self.add(ShownChange { what: What::Saved, at, file, former });
    }

    pub fn note_unfollowed_folder(&self, folder: NodeId) {
        let unfollowed = &mut self.queues.lock().unfollowed;
        unfollowed.truncate(MAX_UNFOLLOWED - 1);
        unfollowed.push_front((folder, Instant::now()));
        self.has_doubt.notify_one();
    }

    async fn next_watched(&self, workstation: &Workstation) -> ShownChange {
        let mut told = 0;
        loop {
            let (change, mark) =
                workstation.with_drive(|it, _| (self.pop_watched(it), it.mark_of_changes()));
            if let Some(change) = change {
                return change;
            }
            // Until the first look, even those that are watched wait among the doubtful.
            if mark > told && !self.queues.lock().watched.is_empty() {
                tokio::select! {
                    biased;
                    () = self.has_due.notified() => continue,
                    () = workstation.kernel_caught_up() => {}
                }
                if self.queues.lock().due.is_empty() {
                    workstation.with_drive(|drive, _| drive.note_told(mark));
                    told = mark;
                }
                continue;
            }
            self.has_due.notified().await;
        }
    }

    fn pop_watched(&self, drive: &Drive) -> Option<ShownChange> {
        let mut queues = self.queues.lock();
        loop {
            let change = queues.due.pop()?;
            if !queues.is_watched(drive, &change) {
                queues.doubtful.push(change);
                self.has_doubt.notify_one();
                continue;
            }
            if change.what == What::Created && change.file.is_folder() {
                queues.made.insert(change.file.node, Instant::now());
                self.has_doubt.notify_one();
            }
            return Some(change);
        }
    }
}

/// Changes are kept from this call on, and echoed while the future runs.
pub(crate) fn start(volume: Arc<Volume>, mount_point: PathBuf) -> impl Future<Output = ()> {
    volume.workstation.with_drive(|drive, now| {
        drive.set_watched(now, &BTreeMap::new());
        drive.untold_changes().into_iter().for_each(|it| volume.echoes.add(it));
    });
    async move {
        tokio::join!(looking::run(volume.clone()), playing::Player::run(volume, mount_point));
    }
}

fn stat_at(drive: &Drive, (folder, name): &(NodeId, Name)) -> Option<Stat> {
    let spot = rushes_programs::spot_of(drive.file_id(*folder)?, name);
    drive.stat_at(&spot).filter(|it| it.name == *name)
}

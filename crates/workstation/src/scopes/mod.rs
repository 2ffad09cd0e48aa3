//! Files, folder trees and cuts that are kept current: on this machine for a pin or a reservation, and
//! in its office for a warm order, whose listings every desk there keeps.
//!
//! Each scope has a task that reviews it whenever the feed or the queue says that something in it changed.
//! Pins are in the journal; reservations and warm orders are the hub's, and are asked for again.

mod automatic;
mod cut;
mod failures;
mod finding;
mod holdings;
mod listings;
mod orders;
pub(crate) mod relinks;
mod review;
mod survey;
mod walk;
mod watching;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rushes_cache::{Cache, CacheError, PinOwner};
use rushes_format::codec;
use rushes_ledger::{DrivePath, FileId, Handles, News, Place, ReservationId, Spot, Update};
use rushes_swarm::Swarm;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::Parts;
use crate::control::Progress;
use crate::control::reports::Kept;
use crate::journal::{Table, Write};
pub(crate) use automatic::Automatic;
pub(crate) use cut::read_timeline;
pub(crate) use listings::{Desks, wait_for_desks};
pub(crate) use orders::load as load_warm_orders;
pub(crate) use walk::{visit, walk};

/// A program that saves many files is heard once in this time.
const QUEUE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// With more changed names than this waiting, a scope is walked again instead.
const MAX_CHANGED_NAMES: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Pin(FileId),
    Reservation(ReservationId),
    Warm(FileId),
    /// The names and keys of a warm order, whoever carries it out.
    Listings(FileId),
}

/// In the cache: a scope's blocks as of some moment, and those that it has gained since.
type PinLists = [PinOwner; 2];

/// A pin's row in the journal. The first release stored the first two fields, in this order.
#[derive(Serialize, Deserialize)]
struct Pinned {
    /// The pinned file, or what has taken its name while it is in the trash.
    kept: FileId,
    path: DrivePath,
    #[serde(default)]
    cut: Option<Handles>,
}

pub(crate) struct Scopes {
    followed: Mutex<BTreeMap<Owner, Followed>>,
    /// Makes changes to the cache's pins one at a time, each after a look at who still wants them.
    pinning: Mutex<()>,
    /// One order is listed at a time, so that they can share a bound and a pace.
    listing: tokio::sync::Mutex<()>,
    orders: orders::Orders,
    relinks: relinks::Remembered,
    commits: Notify,
    pub automatic: Automatic,
}

struct Followed {
    /// For a pin whose file is in the trash, what last had its name.
    scope: FileId,
    path: DrivePath,
    /// Set if it is a timeline, whose frames are kept too.
    cut: Option<Handles>,
    /// This machine could not find all that the timeline names.
    lacks_media: bool,
    /// What has that path, or else the last folder on the way there.
    top: FileId,
    /// The names that make up the path, which queued changes may empty or fill.
    places: Vec<Place>,
    /// The folders in the scope, in which any change matters.
    folders: HashSet<FileId>,
    /// The scope itself and the folders above it, whose own moves matter.
    chain: HashSet<FileId>,
    /// The names in it that have changed since a review last looked. `None` if it must be walked again.
    changed: Option<BTreeSet<Spot>>,
    /// How many names its last walk found.
    entries: usize,
    file_changes: usize,
    standing: watch::Sender<Standing>,
    _task: AbortOnDropHandle<()>,
}

/// How a scope stands. Reviews are counted, so that a command can wait for one that began after it.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    requested: u64,
    pub reviewed: u64,
    /// A person asked, so the next review takes nothing on trust.
    is_thorough: bool,
    pub progress: Progress,
    pub result: Option<Result<Kept, String>>,
    pub does_not_fit: bool,
    /// The bytes done and in all, if the last review failed and is to be tried again.
    stopped_at: Option<(u64, u64)>,
    pub desks: Desks,
}

impl Standing {
    /// The bytes done and in all, while some are still to come. Both are zero if that is not known.
    pub fn unfinished(&self) -> Option<(u64, u64)> {
        let Progress { done_bytes, total_bytes, .. } = self.progress;
        (done_bytes < total_bytes).then_some((done_bytes, total_bytes)).or(self.stopped_at)
    }

    pub fn is_current(&self) -> bool {
        self.reviewed == self.requested
    }
}

impl Owner {
    /// Whether it keeps the scope's blocks on this machine.
    pub fn is_pinning(self) -> bool {
        self.of_pins().is_some()
    }

    fn of_pins(self) -> Option<PinLists> {
        let whole = match self {
            Self::Pin(file) => file.as_u128(),
            Self::Reservation(id) => !u128::from(id.0),
            Self::Warm(_) | Self::Listings(_) => return None,
        };
        Some([whole, whole ^ (1 << 127)])
    }
}

impl Followed {
    fn request_walk(&mut self) {
        self.changed = None;
        self.standing.send_modify(|standing| standing.requested += 1);
    }

    fn note_changed(&mut self, spot: Spot) {
        self.changed.take_if(|it| it.len() == MAX_CHANGED_NAMES);
        self.changed.as_mut().map(|it| it.insert(spot));
        self.standing.send_modify(|standing| standing.requested += 1);
    }

    fn hears_of_names(&self, owner: Owner) -> bool {
        self.cut.is_some() || !matches!(owner, Owner::Listings(_))
    }

    fn is_touched_by(&self, update: &Update) -> bool {
        self.folders.contains(&update.folder()) || self.chain.contains(&update.file())
    }

    fn handle(&mut self, owner: Owner, update: &Update) {
        // Its listing goes with it, and it may be back before the next review looks at its name.
        let has_lost_folder =
            matches!(update, Update::Absent { file, .. } if self.folders.contains(file));
        if has_lost_folder || self.chain.contains(&update.file()) {
            return self.request_walk();
        } else if self.hears_of_names(owner) || !self.is_touched_by(update) {
            // The drive tells of the names that it has changed.
            return;
        }
        self.file_changes = (self.file_changes + 1) % listings::FILE_CHANGES_PER_REVIEW;
        match update {
            _ if self.folders.contains(&update.file()) || self.file_changes == 0 => {
                self.request_walk()
            }
            Update::Present(new) if new.is_folder() => self.note_changed(new.place().spot()),
            _ => {}
        }
    }
}

impl Scopes {
    pub fn new(auto_warm: bool, list_ahead: bool) -> Self {
        let (orders, automatic) =
            (orders::Orders::default(), Automatic::new(auto_warm, list_ahead));
        Self {
            followed: Mutex::default(),
            pinning: Mutex::default(),
            listing: Default::default(),
            orders,
            relinks: Default::default(),
            commits: Notify::new(),
            automatic,
        }
    }

    pub fn all(&self) -> Vec<(Owner, DrivePath, Standing)> {
        let followed = self.followed.lock();
        followed
            .iter()
            .map(|(owner, f)| (*owner, f.path.clone(), f.standing.borrow().clone()))
            .collect()
    }

    pub fn contains(&self, owner: Owner) -> bool {
        self.followed.lock().contains_key(&owner)
    }

    pub fn does_not_fit(&self, owner: Owner) -> bool {
        self.followed.lock().get(&owner).is_some_and(|f| f.standing.borrow().does_not_fit)
    }

    /// Asks for a thorough review, and returns its number.
    pub fn review(&self, owner: Owner) -> Option<(watch::Receiver<Standing>, u64)> {
        let followed = self.followed.lock();
        let standing = &followed.get(&owner)?.standing;
        standing.send_modify(|s| (s.requested, s.is_thorough) = (s.requested + 1, true));
        let review = standing.borrow().requested;
        Some((standing.subscribe(), review))
    }

    pub fn review_all(&self) {
        self.followed.lock().values_mut().for_each(Followed::request_walk);
    }

    /// A save has blocks of its own now, which should be pinned before anything evicts them.
    pub fn note_commit(&self) {
        self.commits.notify_one();
    }

    /// Whether [`handle_news`] has any use for it.
    pub fn wants(&self, news: &News) -> bool {
        match news {
            News::File(update) => self.followed.lock().values().any(|f| f.is_touched_by(update)),
            News::Reserved(_) | News::ReservationEnded(_) | News::Warm(_) | News::Unwarm { .. } => {
                true
            }
            _ => false,
        }
    }

    pub fn stop(&self) {
        self.followed.lock().clear();
    }

    fn edit(&self, owner: Owner, edit: impl FnOnce(&mut Followed)) {
        self.followed.lock().get_mut(&owner).map(edit);
    }
}

/// Takes up the pins and reservations of the last run, and drops the cache's pins of any others.
pub(crate) fn start(parts: &Arc<Parts>) -> anyhow::Result<()> {
    relinks::load(parts)?;
    for (key, value) in parts.local.journal.rows(Table::Pins)? {
        let Pinned { kept, path, cut } = codec::decode(&value)?;
        follow(parts, Owner::Pin(FileId(key[..].try_into()?)), kept, &path, cut);
    }
    follow_reservations(parts);
    let wanted: HashSet<_> =
        parts.scopes.followed.lock().keys().filter_map(|owner| owner.of_pins()).flatten().collect();
    for owner in
        parts.swarm.cache().pin_owners().into_iter().filter(|owner| !wanted.contains(owner))
    {
        parts.swarm.cache().set_pins(owner, Vec::new())?;
    }
    let cache = parts.swarm.cache().clone();
    parts
        .local
        .with_drive(|it, _| it.set_pins(Box::new(move |file| cache.may_be_pinned(file.root))));
    parts.spawn(follow_queue(parts.clone()));
    parts.spawn(orders::run(parts.clone()));
    listings::answer_givers(parts);
    automatic::start(parts)
}

async fn follow_queue(parts: Arc<Parts>) {
    loop {
        let changed = parts.local.changed();
        check_queue(&parts);
        changed.await;
        drop(tokio::time::timeout(QUEUE_CHECK_INTERVAL, parts.scopes.commits.notified()).await);
    }
}

/// Starts a review of each scope in which a name has changed. Call it before saying that one is ready.
pub(crate) fn check_queue(parts: &Parts) {
    // Held throughout, so that another caller cannot find the changes taken and no review asked for.
    let mut followed = parts.scopes.followed.lock();
    let names = parts.local.take_changed_names();
    for (_, it) in followed.iter_mut().filter(|(owner, it)| it.hears_of_names(**owner)) {
        if it.places.iter().any(|it| names.contains(&it.spot())) {
            it.request_walk();
        }
        for spot in &names {
            if it.folders.contains(&spot.folder) {
                it.note_changed(spot.clone());
            }
        }
    }
}

/// Whether any change to what is kept on this machine is waiting for the hub.
pub(crate) fn is_queued_in_a_pin(parts: &Parts) -> bool {
    let followed = parts.scopes.followed.lock();
    let mut pins = followed.iter().filter(|(owner, _)| owner.is_pinning());
    pins.any(|(_, it)| parts.local.peek(|drive| drive.has_queued_under(it.top)))
}

/// Call it once the drive has heard the news.
pub(crate) fn handle_news(parts: &Arc<Parts>, news: News) {
    match news {
        News::File(update) => {
            for (owner, followed) in parts.scopes.followed.lock().iter_mut() {
                followed.handle(*owner, &update);
            }
        }
        News::Reserved(_) | News::ReservationEnded(_) => follow_reservations(parts),
        News::Warm(order) => {
            orders::change(parts, &order.office.clone(), order.scope, Some(*order))
        }
        News::Unwarm { office, scope } => orders::change(parts, &office, scope, None),
        _ => {}
    }
}

pub(crate) async fn pin(parts: &Arc<Parts>, file: FileId, path: &DrivePath, cut: Option<Handles>) {
    let mark = record_pin(parts, file, Some(Pinned { kept: file, path: path.clone(), cut }));
    follow(parts, Owner::Pin(file), file, path, cut);
    parts.local.journal.durable(mark).await;
}

pub(crate) async fn unpin(parts: &Arc<Parts>, file: FileId) {
    let unpinned = forget(parts, Owner::Pin(file));
    parts.local.journal.durable(record_pin(parts, file, None)).await;
    let _ = unpinned.await;
}

fn record_pin(parts: &Parts, file: FileId, row: Option<Pinned>) -> u64 {
    let value = row.as_ref().map(codec::encode);
    parts.local.journal.append([Write::Row { table: Table::Pins, key: file.0.into(), value }])
}

/// Pins the scope of each reservation that this machine holds, and of no other.
pub(crate) fn follow_reservations(parts: &Arc<Parts>) {
    let held = parts.local.peek(|drive| {
        let mine = drive.reservations().filter(|r| r.holder.machine == parts.member.id);
        mine.map(|r| (Owner::Reservation(r.id), r.scope, r.path.clone(), None)).collect()
    });
    follow_only(parts, |owner| matches!(owner, Owner::Reservation(_)), held);
}

fn follow_only(
    parts: &Arc<Parts>,
    is_of_kind: fn(Owner) -> bool,
    wanted: Vec<(Owner, FileId, DrivePath, Option<Handles>)>,
) {
    // A reservation's scope changes when its holder deletes it and makes it again.
    let is_wanted = |owner, scope| wanted.iter().any(|it| (it.0, it.1) == (owner, scope));
    let unwanted: Vec<_> = (parts.scopes.followed.lock().iter())
        .filter(|(owner, followed)| is_of_kind(**owner) && !is_wanted(**owner, followed.scope))
        .map(|(owner, _)| *owner)
        .collect();
    for owner in unwanted {
        forget(parts, owner);
    }
    wanted.iter().for_each(|(owner, scope, path, cut)| follow(parts, *owner, *scope, path, *cut));
}

fn follow(parts: &Arc<Parts>, owner: Owner, scope: FileId, path: &DrivePath, cut: Option<Handles>) {
    let mut all = parts.scopes.followed.lock();
    let followed = all.entry(owner).or_insert_with(|| {
        let standing = watch::Sender::new(Standing { requested: 1, ..Standing::default() });
        let task = tokio::spawn(review::run(parts.clone(), owner, scope, standing.clone()));
        let (folders, chain) = (HashSet::new(), HashSet::from([scope]));
        Followed {
            scope,
            path: path.clone(),
            cut,
            lacks_media: false,
            top: scope,
            places: Vec::new(),
            folders,
            chain,
            changed: None,
            entries: 0,
            file_changes: 0,
            standing,
            _task: AbortOnDropHandle::new(task),
        }
    });
    if std::mem::replace(&mut followed.cut, cut) != cut {
        followed.request_walk();
    }
}

fn forget(parts: &Arc<Parts>, owner: Owner) -> tokio::task::JoinHandle<()> {
    let forgotten = parts.scopes.followed.lock().remove(&owner);
    if let Some(followed) = forgotten {
        let_go_of_folders(parts, followed.folders.into_iter().chain(followed.chain));
    }
    let parts = parts.clone();
    tokio::spawn(async move {
        let pinner = parts.clone();
        let drop_pins = move |cache: &Cache| {
            let _one_at_a_time = pinner.scopes.pinning.lock();
            let pins = owner.of_pins().filter(|_| !pinner.scopes.contains(owner));
            pins.into_iter().flatten().try_for_each(|pins| cache.set_pins(pins, Vec::new()))
        };
        // A list that stays is dropped at the next start.
        if let Err(error) = on_disk(&parts.swarm, drop_pins).await {
            tracing::warn!(%error, "cannot drop a pin");
        }
    })
}

async fn on_disk<T: Send + 'static>(
    swarm: &Swarm,
    call: impl FnOnce(&Cache) -> Result<T, CacheError> + Send + 'static,
) -> anyhow::Result<T> {
    Ok(swarm
        .on_disk_patiently(call)
        .await
        .context("the disk of this machine's cache does not answer")??)
}

/// Lets the drive forget those of `folders` that no scope needs.
fn let_go_of_folders(parts: &Parts, folders: impl Iterator<Item = FileId>) {
    let unneeded: Vec<_> = {
        let followed = parts.scopes.followed.lock();
        let is_needed = |folder: &FileId| {
            followed.values().any(|f| f.folders.contains(folder) || f.chain.contains(folder))
        };
        folders.filter(|folder| !is_needed(folder)).collect()
    };
    parts.local.with_drive(|drive, _| {
        unneeded.into_iter().for_each(|folder| drive.keep_folder(folder, false))
    });
}

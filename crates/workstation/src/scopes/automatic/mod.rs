//! Warms what is new in, beside and below the folders that this office has lately read from.
//!
//! It is a guess, so it uses only idle uplink, within a daily limit. Every machine of the office
//! knows the folders, by their ids alone, so whichever stay on overnight do the work.
//! Each desk also lists those folders, in `ahead`.

mod ahead;
mod following;
mod interests;
mod sharing;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hashlink::LruCache;
use parking_lot::Mutex;
use rushes_drive::{Content, NodeId, Stat};
use rushes_format::{BlockId, codec};
use rushes_ledger::{FileId, Time};
use tokio::sync::Notify;
use tokio::time::sleep;

use self::interests::{Interest, Interests, Reading, Reason};
use crate::Parts;
use crate::control::reports::AutoWarmed;
use crate::journal::{Table, Write};

/// Reading `v001/exr` makes `v002/exr` wanted.
const LEVELS_ABOVE: usize = 2;
/// The office hears again of a folder that is still being read only after this long.
const RENEWAL_INTERVAL: Duration = Duration::from_mins(10);
const MAX_COUNTED_FILES: usize = 1 << 16;

pub(crate) struct Automatic {
    is_on: bool,
    lists_ahead: bool,
    own_projects: ahead::OwnProjects,
    listed_count: AtomicU64,
    interests: Mutex<Interests>,
    has_news: Notify,
    opened: Mutex<Opened>,
    warmed_bytes: AtomicU64,
}

/// The warmed files that programs here have opened, since this process started.
struct Opened {
    roots: LruCache<BlockId, ()>,
    bytes_by_folder: LruCache<FileId, u64>,
}

impl Automatic {
    pub(super) fn new(is_on: bool, lists_ahead: bool) -> Self {
        let (own_projects, listed_count, interests, has_news, warmed_bytes) = Default::default();
        let (roots, bytes_by_folder) =
            (LruCache::new(MAX_COUNTED_FILES), LruCache::new(MAX_COUNTED_FILES));
        let opened = Mutex::new(Opened { roots, bytes_by_folder });
        Self {
            is_on,
            lists_ahead,
            own_projects,
            listed_count,
            interests,
            has_news,
            opened,
            warmed_bytes,
        }
    }

    pub fn note_read(&self, parts: &Parts, stat: &Stat) {
        let folder = self.is_sharing().then(|| parts.local.peek(|it| it.file_id(stat.parent)));
        let Some(folder) = folder.flatten() else { return };
        let (known, now) = (self.interests.lock().get(folder), parts.local.now().wall());
        if self.is_on {
            self.note_to_warm(parts, stat, folder, known, now);
        }
        if self.lists_ahead {
            let fresh = known.and_then(|it| it.reading);
            let fresh = fresh.filter(|it| now.since(it.at) < RENEWAL_INTERVAL).map(|it| it.project);
            let project = fresh.or_else(|| parts.local.peek(|drive| drive.known_project(folder)));
            let Some(project) = project else { return };
            self.own_projects.note_read(parts, project, now);
            let news = (folder, Interest::of_reading(Reading { at: now, project }));
            record(parts, fresh.is_none().then_some(news));
        }
    }

    fn is_sharing(&self) -> bool {
        self.is_on || self.lists_ahead
    }

    fn note_to_warm(
        &self,
        parts: &Parts,
        stat: &Stat,
        folder: FileId,
        known: Option<Interest>,
        now: Time,
    ) {
        let read_bytes = known.and_then(|it| self.count_opened(folder, it, stat));
        let is_fresh =
            |it: Interest| it.reason == Reason::Read && now.since(it.renewed) < RENEWAL_INTERVAL;
        record(
            parts,
            known.zip(read_bytes).map(|(it, read_bytes)| (folder, Interest { read_bytes, ..it })),
        );
        if !known.is_some_and(is_fresh) {
            let reasons = [Reason::Read].into_iter().chain([Reason::Near; LEVELS_ABOVE]);
            let interests = reasons.map(|reason| Interest::new(reason, now));
            record(parts, folder_and_those_above(parts, stat.parent).into_iter().zip(interests));
        }
    }

    /// If this is a warmed file's first opening, returns how much of its folder has now had one.
    fn count_opened(&self, folder: FileId, interest: Interest, stat: &Stat) -> Option<u64> {
        let Some(Content::Blocks(file)) = stat.content() else { return None };
        let changed = Time::from(jiff::Timestamp::from_nanosecond(stat.changed_ns.into()).ok()?);
        let is_warmed = interest.warmed_bytes > 0 && changed > interest.since;
        let mut opened = self.opened.lock();
        (is_warmed && opened.roots.insert(file.root, ()).is_none()).then(|| {
            let bytes = opened.bytes_by_folder.entry(folder).or_insert(0);
            *bytes = bytes.saturating_add(file.size).min(interest.warmed_bytes);
            *bytes
        })
    }

    pub fn report(&self) -> AutoWarmed {
        self.interests.lock().all().fold(AutoWarmed::default(), |sum, it| AutoWarmed {
            bytes: sum.bytes.saturating_add(it.warmed_bytes),
            read_bytes: sum.read_bytes.saturating_add(it.read_bytes),
        })
    }

    pub fn folders_listed_ahead(&self) -> u64 {
        self.listed_count.load(Relaxed)
    }

    /// By order or automatically, since this process started.
    pub fn warmed_bytes(&self) -> u64 {
        self.warmed_bytes.load(Relaxed)
    }

    pub(super) fn count_warmed(&self, bytes: u64) {
        self.warmed_bytes.fetch_add(bytes, Relaxed);
    }
}

/// The top of the drive is left out, since a new project is no new version of another.
fn folder_and_those_above(parts: &Parts, mut node: NodeId) -> Vec<FileId> {
    parts.local.with_drive(|drive, now| {
        let mut folders = Vec::new();
        while node != NodeId::ROOT
            && folders.len() <= LEVELS_ABOVE
            && let Some(folder) = drive.file_id(node)
        {
            folders.push(folder);
            node = drive.stat(now, node).map_or(NodeId::ROOT, |it| it.parent);
        }
        folders
    })
}

pub(super) fn start(parts: &Arc<Parts>) -> anyhow::Result<()> {
    let (automatic, now) = (&parts.scopes.automatic, parts.local.now().wall());
    for (key, value) in parts.local.journal.rows(Table::Interests)? {
        let (folder, interest) = (FileId(key[..].try_into()?), codec::decode(&value)?);
        if automatic.interests.lock().merge(folder, interest, now).is_none() {
            parts.local.journal.append([row(folder, None)]);
        }
    }
    // Even a machine that warms nothing passes on what the others tell it.
    let answerer = Arc::downgrade(parts);
    parts.swarm.answer_notes(move |note| sharing::answer(&*answerer.upgrade()?, note));
    parts.spawn(expire(parts.clone()));
    if automatic.is_sharing() {
        parts.spawn(sharing::run(parts.clone()));
    }
    if automatic.lists_ahead {
        automatic.own_projects.load(parts)?;
        parts.spawn(ahead::run(parts.clone()));
    }
    if automatic.is_on {
        parts.spawn(following::run(parts.clone()));
    }
    Ok(())
}

async fn expire(parts: Arc<Parts>) {
    loop {
        forget_old(&parts, &mut parts.scopes.automatic.interests.lock());
        sleep(RENEWAL_INTERVAL).await;
    }
}

fn forget_old(parts: &Parts, interests: &mut Interests) {
    for folder in interests.expire(parts.local.now().wall()) {
        parts.local.journal.append([row(folder, None)]);
    }
}

/// Takes news in, for this machine's disk and for its office.
fn record(parts: &Parts, news: impl IntoIterator<Item = (FileId, Interest)>) {
    let automatic = &parts.scopes.automatic;
    for (folder, interest) in news {
        let mut interests = automatic.interests.lock();
        if let Some(new) = interests.merge(folder, interest, parts.local.now().wall()) {
            parts.local.journal.append([row(folder, Some(new))]);
            automatic.has_news.notify_one();
        }
        if interests.is_overfull() {
            forget_old(parts, &mut interests);
        }
    }
}

fn row(folder: FileId, interest: Option<Interest>) -> Write {
    let value = interest.map(|it| codec::encode(&it));
    Write::Row { table: Table::Interests, key: folder.0.into(), value }
}

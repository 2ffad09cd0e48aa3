//! Tells the bucket from a copy of it, which has the same id.
//!
//! After storing blocks, a store leaves an empty object with a random name, and remembers the name
//! on its own disk. A copy that was made earlier lacks it. Stores tell each other their stamps, so
//! one that runs over a copy finds out too, and one that stands by has a stamp to look for when it
//! next starts. The hub keeps one too, for a store that has none or hears no other. A crash loses at most the newest stamp.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::last_segment::LastSegment;
use super::latest::LatestBlocks;

pub type Stamp = u128;

/// The bucket lacks this stamp, which the hub or this store has kept.
#[derive(Debug, thiserror::Error)]
#[error(
    "it lacks what was last seen in it, so it is an older copy of the studio's bucket. Check that \
     the right disk is mounted; or, if this copy is all that is left, start with --new-bucket \
     {0:032x} and run `rushes admin verify`"
)]
pub struct OlderCopy(Stamp);

/// Where a store keeps its stamp.
#[derive(Clone)]
pub struct StampFile {
    pub path: PathBuf,
    /// The operator has accepted the bucket without the stamp of this name.
    pub waived: Option<String>,
}

/// A stamp that has been in this store's bucket.
#[derive(Default)]
pub struct Kept {
    path: Option<PathBuf>,
    stamp: watch::Sender<Option<Stamp>>,
}

#[derive(Default)]
pub struct Stamps {
    pub own: Kept,
    /// A sibling's.
    pub seen: Kept,
    pub last_segment: LastSegment,
    pub latest: LatestBlocks,
    pub of_hub: Mutex<Option<Stamp>>,
    /// The operator has accepted the bucket without `own` or `seen`.
    pub is_waived: bool,
    /// A file that says so until the hub has heard, as the stamps that showed it are forgotten.
    waiver: PathBuf,
    /// The latest that a sibling has named, which may be in another copy.
    pub heard: Mutex<Option<Stamp>>,
    /// By address. One stays when its store goes, or a copy would take over just then.
    of_siblings: Mutex<BTreeMap<String, Stamp>>,
}

impl Stamps {
    pub fn load(file: Option<StampFile>, bucket: &str) -> Self {
        let Some(StampFile { path, waived }) = file else { return Self::default() };
        let seen = Kept::load(path.with_added_extension("seen"), bucket);
        let last_segment = LastSegment::load(path.with_added_extension("segment"), bucket);
        let latest = LatestBlocks::load(path.with_added_extension("blocks"), bucket);
        let waiver = path.with_added_extension("waived");
        let (own, is_waived) = (Kept::load(path, bucket), waiver.exists());
        let mut stamps =
            Self { own, seen, last_segment, latest, is_waived, waiver, ..Self::default() };
        let waived = waived.and_then(|name| Stamp::from_str_radix(&name, 16).ok());
        if waived.is_some_and(|stamp| stamps.keeps(stamp))
            && File::create(&stamps.waiver).and_then(|it| it.sync_all()).is_ok()
        {
            stamps.is_waived = true;
            stamps.own.forget();
            stamps.seen.forget();
            stamps.last_segment.forget();
        }
        stamps
    }

    /// If its file will not go, the next start only tells the hub again.
    pub fn end_waiver(&self) {
        self.latest.forget();
        let _ = fs::remove_file(&self.waiver);
    }

    fn keeps(&self, stamp: Stamp) -> bool {
        [self.own.get(), self.seen.get(), *self.of_hub.lock()].contains(&Some(stamp))
    }

    /// Those that the bucket must have.
    pub fn expected(&self) -> BTreeSet<Stamp> {
        let kept = self.own.get().into_iter().chain(self.seen.get()).chain(*self.of_hub.lock());
        self.of_siblings.lock().values().copied().chain(kept).collect()
    }

    /// Returns whether it is a new one.
    pub fn handle_sibling(&self, address: &str, stamp: Option<Stamp>) -> bool {
        let mut stamps = self.of_siblings.lock();
        let is_new = stamps.remove(address) != stamp && stamp.is_some();
        stamps.extend(stamp.map(|stamp| (address.into(), stamp)));
        if is_new {
            *self.heard.lock() = stamp;
        }
        is_new
    }

    /// Why a bucket without `stamp` is refused, and what to do.
    pub fn refusal(&self, stamp: Stamp) -> anyhow::Error {
        if self.keeps(stamp) {
            return OlderCopy(stamp).into();
        }
        anyhow::anyhow!(
            "it lacks what another store last wrote, so the two run over different copies of the \
             studio's bucket. Point both at the same one, and restart them"
        )
    }
}

impl Kept {
    fn load(path: PathBuf, bucket: &str) -> Self {
        let text = fs::read_to_string(&path).unwrap_or_default();
        let stamp =
            text.strip_prefix(bucket).and_then(|it| Stamp::from_str_radix(it.trim(), 16).ok());
        Self { path: Some(path), stamp: watch::Sender::new(stamp) }
    }

    pub fn get(&self) -> Option<Stamp> {
        *self.stamp.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Option<Stamp>> {
        self.stamp.subscribe()
    }

    /// If its file will not go, the next start only asks the operator again.
    fn forget(&self) {
        self.stamp.send_replace(None);
        let _ = self.path.as_ref().map(fs::remove_file);
    }

    /// The stamp is in the bucket. Blocks.
    pub fn record(&self, bucket: &str, stamp: Stamp) -> io::Result<()> {
        self.stamp.send_replace(Some(stamp));
        let Some(path) = &self.path else { return Ok(()) };
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        writeln!(file, "{bucket} {stamp:032x}")?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    }
}

pub fn path(stamp: Stamp) -> Path {
    format!("v1/stamps/{:02x}/{stamp:032x}", stamp >> 120).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn e11_an_accepted_copy_is_remembered_until_the_hub_has_heard() {
        let folder = tempfile::tempdir().unwrap();
        let start = |waived: Option<&str>| {
            let file =
                StampFile { path: folder.path().join("stamp"), waived: waived.map(Into::into) };
            Stamps::load(Some(file), "bucket")
        };
        start(None).own.record("bucket", 7).unwrap();
        assert_eq!([None, Some("7"), None].map(|it| start(it).is_waived), [false, true, true]);
        start(None).end_waiver();
        assert!(!start(Some("7")).is_waived);
    }
}

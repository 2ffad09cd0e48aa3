//! Tells the bucket from a copy of it, which has the same id.
//!
//! After storing blocks, a store leaves an empty object with a random name, and remembers the name
//! on its own disk. A copy that was made earlier lacks it. Stores tell each other their stamps, so
//! one that runs over a copy finds out too. A crash loses at most the newest stamp.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use object_store::path::Path;
use parking_lot::Mutex;

pub type Stamp = u128;

/// Where a store keeps its stamp.
#[derive(Clone)]
pub struct StampFile {
    pub path: PathBuf,
    /// The operator has accepted the bucket without the stamp of this name.
    pub waived: Option<String>,
}

#[derive(Default)]
pub struct Stamps {
    file: Option<StampFile>,
    own: Mutex<Option<Stamp>>,
    /// By address. One stays when its store goes, or a copy would take over just then.
    of_siblings: Mutex<BTreeMap<String, Stamp>>,
}

impl Stamps {
    pub fn load(file: Option<StampFile>, bucket: &str) -> Self {
        let own = file.as_ref().and_then(|file| {
            let text = fs::read_to_string(&file.path).ok()?;
            let name = text.strip_prefix(bucket)?.trim();
            Stamp::from_str_radix(name, 16).ok().filter(|_| file.waived.as_deref() != Some(name))
        });
        Self { file, own: own.into(), ..Self::default() }
    }

    pub fn own(&self) -> Option<Stamp> {
        *self.own.lock()
    }

    /// Those that the bucket must have.
    pub fn expected(&self) -> Vec<Stamp> {
        self.of_siblings.lock().values().copied().chain(self.own()).collect()
    }

    pub fn handle_sibling(&self, address: &str, stamp: Option<Stamp>) {
        let mut stamps = self.of_siblings.lock();
        stamps.remove(address);
        stamps.extend(stamp.map(|stamp| (address.into(), stamp)));
    }

    /// Why a bucket without `stamp` is refused, and what to do.
    pub fn refusal(&self, stamp: Stamp) -> String {
        if self.own() == Some(stamp) {
            format!(
                "it lacks what this store last wrote, so it is an older copy of the studio's bucket. \
                 Check that the right disk is mounted; or, if this copy is all that is left, start \
                 with --new-bucket {stamp:032x} and run `rushes admin verify`"
            )
        } else {
            "it lacks what another store last wrote, so the two run over different copies of the \
             studio's bucket. Point both at the same one, and restart them"
                .into()
        }
    }

    /// The stamp is in the bucket. Blocks.
    pub fn record(&self, bucket: &str, stamp: Stamp) -> io::Result<()> {
        *self.own.lock() = Some(stamp);
        let Some(StampFile { path, .. }) = &self.file else { return Ok(()) };
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        writeln!(file, "{bucket} {stamp:032x}")?;
        file.sync_all()?;
        fs::rename(draft, path)
    }
}

pub fn path(stamp: Stamp) -> Path {
    format!("v1/stamps/{:02x}/{stamp:032x}", stamp >> 120).into()
}

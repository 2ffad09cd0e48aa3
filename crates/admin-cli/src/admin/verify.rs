//! `rushes admin verify`: the store reads and hashes every block of every version, those of
//! conflicts' sides, deleted files and snapshots included. Blocks that versions share are read once.

mod checking;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use rushes_format::codec;
use rushes_ledger::{
    Answer, Cursor, DrivePath, FileId, FrozenBody, FrozenFolder, Located, Query, Snapshot,
};
use rushes_store::{Hindrance, StoreClient, SurveyId};
use rushes_terminal::{inert, print_json, say};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use self::checking::Checker;
use super::output::Output;
use crate::session::{Session, unless_gone};

const BOOKMARK_FILE: &str = "verify-bookmark";
const FILES_AT_ONCE: usize = 8;
const MAX_LISTED_FAULTS: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
struct Findings {
    versions: u64,
    bytes: u64,
    /// Committed on an office's receipt and still on their way to the store, which is no
    /// fault for [`MAX_ARCHIVING_TIME`].
    unarchived: u64,
    damaged: u64,
    faults: Vec<Fault>,
    /// The bucket would not give all of their blocks. Those that it gave were sound.
    unchecked: u64,
    obstacles: Vec<Obstacle>,
}

#[derive(Serialize, Deserialize)]
struct Obstacle {
    path: String,
    version: u64,
    #[serde(flatten)]
    hindrance: Hindrance,
}

#[derive(Serialize, Deserialize)]
struct Fault {
    path: String,
    version: u64,
    /// Some of the blocks that are missing or damaged.
    blocks: Vec<String>,
}

/// What is left to do. It is kept in the data folder after each page of files, until the end.
#[derive(Serialize, Deserialize)]
struct Bookmark {
    path: DrivePath,
    survey: SurveyId,
    /// The last is next.
    listings: Vec<Query>,
    findings: Findings,
    /// The deleted files of the last page, which come after those in use.
    #[serde(default)]
    deleted: Vec<File>,
    /// Snapshots come after the listings. The last is next.
    #[serde(default)]
    frozen: Vec<FrozenPage>,
}

#[derive(Clone, Serialize, Deserialize)]
struct FrozenPage {
    snapshot: String,
    path: DrivePath,
    folder: FrozenFolder,
    from: Cursor,
}

impl FrozenPage {
    fn query(&self) -> Query {
        Query::Frozen { folder: self.folder, from: self.from.clone() }
    }
}

type File = (FileId, DrivePath);

fn files_among<'a>(all: impl IntoIterator<Item = &'a Located>) -> Vec<File> {
    let files = all.into_iter().filter(|it| !it.entry.is_folder());
    files.map(|it| (it.entry.id, it.path.clone())).collect()
}

/// Whether one is the other, or above it.
fn overlap(one: &DrivePath, other: &DrivePath) -> bool {
    one.0.iter().zip(&other.0).all(|(one, other)| one.key() == other.key())
}

struct Verifier<'a> {
    session: &'a Session,
    store: StoreClient,
    progress: ProgressBar,
    bookmark: Bookmark,
    bookmark_file: PathBuf,
}

pub async fn run(session: &Session, path: &DrivePath, resumes: bool, output: Output) -> Result<()> {
    let (_stores, addresses) = watch::channel(session.hub.roster().borrow().store_addresses());
    ensure!(!addresses.borrow().is_empty(), "the studio has no store; see `rushes invite --role`");
    let store = StoreClient::start(session.enrolment.identity()?, addresses);
    let progress = ProgressBar::new_spinner();
    progress.enable_steady_tick(Duration::from_millis(200));
    let bookmark_file = session.enrolment.folder.join(BOOKMARK_FILE);
    let (survey, listings, findings) = (rand::random(), Vec::new(), Findings::default());
    let bookmark = Bookmark {
        path: path.clone(),
        survey,
        listings,
        findings,
        deleted: Vec::new(),
        frozen: Vec::new(),
    };
    let mut verifier = Verifier { session, store, progress, bookmark, bookmark_file };
    if resumes {
        verifier.resume()?;
    } else {
        verifier.begin().await?;
    }
    verifier.check_listings().await?;
    verifier.check_snapshots().await?;
    let _ = fs::remove_file(&verifier.bookmark_file);
    verifier.progress.finish_and_clear();
    verifier.bookmark.findings.sort();
    verifier.bookmark.findings.report(output)
}

impl Verifier<'_> {
    async fn begin(&mut self) -> Result<()> {
        let (path, mut folders) = (self.bookmark.path.clone(), vec![FileId::ROOT]);
        if !path.0.is_empty() {
            let asked =
                self.session.hub.query_pages(usize::MAX, |_| Query::Occupants(path.clone()));
            let all: Vec<Located> = asked.await.with_context(|| format!("cannot find {path}"))?;
            folders = all.iter().filter(|it| it.entry.is_folder()).map(|it| it.entry.id).collect();
            self.check_files(files_among(&all)).await?;
        }
        let listing = |under| Query::FilesById { under, from: Cursor::default() };
        self.bookmark.listings = folders.into_iter().map(listing).collect();
        let snapshots = self.session.hub.query_pages(usize::MAX, |from| Query::Snapshots { from });
        let first_page = |it: Snapshot| {
            let folder = FrozenFolder::Inside { snapshot: it.id, folder: it.scope };
            FrozenPage {
                snapshot: it.name.to_string(),
                path: it.path,
                folder,
                from: Cursor::default(),
            }
        };
        let pages = snapshots.await?.into_iter().map(first_page);
        self.bookmark.frozen = pages.filter(|it| overlap(&it.path, &path)).collect();
        Ok(())
    }

    fn resume(&mut self) -> Result<()> {
        let (path, bytes) =
            (&self.bookmark.path, fs::read(&self.bookmark_file).unwrap_or_default());
        let found = codec::decode(&bytes).ok().filter(|it: &Bookmark| it.path == *path);
        self.bookmark = found.with_context(|| {
            format!("no verify of {path} was left unfinished here; run it without --resume")
        })?;
        Ok(())
    }

    fn write_bookmark(&self) {
        // A folder that cannot be written must not stop the check itself.
        let next_file = self.bookmark_file.with_extension("next");
        let written = fs::write(&next_file, codec::encode(&self.bookmark));
        let _ = written.and_then(|()| fs::rename(next_file, &self.bookmark_file));
    }

    async fn check_deleted(&mut self) -> Result<()> {
        self.write_bookmark();
        let files = std::mem::take(&mut self.bookmark.deleted);
        self.check_files(files).await
    }

    async fn check_listings(&mut self) -> Result<()> {
        self.check_deleted().await?;
        while let Some(mut listing) = self.bookmark.listings.last().cloned() {
            self.write_bookmark();
            self.bookmark.listings.pop();
            let Answer::Files(page) = self.session.query(listing.clone()).await? else { continue };
            let (live, deleted): (Vec<_>, Vec<_>) =
                page.items.iter().partition(|it| it.deleted.is_none());
            self.check_files(files_among(live)).await?;
            self.bookmark.deleted = files_among(deleted);
            // An earlier release's bookmark goes by name.
            if let Some(next) = page.next
                && let Query::FilesById { from, .. }
                | Query::Tree { from, .. }
                | Query::Trash { from, .. } = &mut listing
            {
                *from = next;
                self.bookmark.listings.push(listing);
            }
            self.check_deleted().await?;
        }
        Ok(())
    }

    /// A snapshot keeps its versions wherever their files go, and after those are purged.
    async fn check_snapshots(&mut self) -> Result<()> {
        let top = &self.bookmark.path.clone();
        while let Some(page) = &self.bookmark.frozen.last().cloned() {
            self.write_bookmark();
            self.bookmark.frozen.pop();
            let answer = unless_gone(self.session.query(page.query()).await)?;
            let Some(Answer::Frozen(listed)) = answer else { continue };
            let (pages, mut files) = (&mut self.bookmark.frozen, Vec::new());
            pages.extend(listed.next.map(|from| FrozenPage { from, ..page.clone() }));
            for entry in listed.items {
                let mut path = page.path.clone();
                path.0.push(entry.name.clone());
                match entry.body {
                    _ if !overlap(&path, top) => {}
                    FrozenBody::Folder(folder) => pages.push(FrozenPage {
                        path,
                        folder,
                        from: Cursor::default(),
                        ..page.clone()
                    }),
                    _ => files.push((entry, path)),
                }
            }
            self.check_all(files, async |it, file| it.check_frozen(page, top, file).await).await?;
        }
        Ok(())
    }

    async fn check_files(&mut self, files: Vec<File>) -> Result<()> {
        self.check_all(files, async |it, file| it.check_file(file).await).await
    }

    async fn check_all<T>(
        &mut self,
        all: Vec<T>,
        check: impl AsyncFn(&Checker, T) -> Result<Findings>,
    ) -> Result<()> {
        let Self { session, store, progress, bookmark: Bookmark { survey, findings, .. }, .. } =
            self;
        let checker = Checker { session, store, survey: *survey };
        let checks = stream::iter(all).map(|it| check(&checker, it));
        let mut checks = checks.buffer_unordered(FILES_AT_ONCE);
        while let Some(found) = checks.try_next().await? {
            findings.absorb(found);
            progress.set_message(findings.summary());
        }
        Ok(())
    }
}

impl Findings {
    fn absorb(&mut self, other: Self) {
        self.versions += other.versions;
        self.bytes += other.bytes;
        self.unarchived += other.unarchived;
        self.damaged += other.damaged;
        self.faults.extend(other.faults);
        self.faults.truncate(MAX_LISTED_FAULTS);
        self.unchecked += other.unchecked;
        self.obstacles.extend(other.obstacles);
        self.obstacles.truncate(MAX_LISTED_FAULTS);
    }

    fn sort(&mut self) {
        self.faults.sort_by(|a, b| a.path.cmp(&b.path));
        self.obstacles.sort_by(|a, b| a.path.cmp(&b.path));
    }

    fn summary(&self) -> String {
        let Self { versions, bytes, unarchived, damaged, unchecked, .. } = self;
        let bytes = ByteSize(*bytes);
        let rest = if *unchecked > 0 {
            format!(", {unchecked} could not be checked")
        } else {
            String::new()
        };
        format!(
            "{versions} versions, {bytes}: {damaged} damaged, {unarchived} not archived yet{rest}"
        )
    }

    fn report(&self, output: Output) -> Result<()> {
        if output.json {
            print_json(self)?;
        } else {
            for Fault { path, version, .. } in &self.faults {
                say!("{path}, version {version}: blocks are missing or damaged")?;
            }
            for Obstacle { path, version, hindrance } in &self.obstacles {
                let cause = hindrance.to_string();
                say!(
                    "{path}, version {version}: could not be checked in the bucket: {}",
                    inert(&cause)
                )?;
            }
            say!("Checked {}.", self.summary())?;
        }
        ensure!(
            self.damaged == 0,
            "the store lacks sound blocks of {} versions. Running workstations send it any that \
             they hold, so verify again shortly; restore what remains from the bucket's backup",
            self.damaged
        );
        ensure!(
            self.unchecked == 0,
            "{} versions could not be checked, and nothing is known to be lost. Verify again once \
             the bucket gives their blocks",
            self.unchecked
        );
        Ok(())
    }
}

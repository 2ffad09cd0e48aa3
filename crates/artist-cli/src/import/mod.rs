//! `rushes import`: copies an existing tree into the drive, and later catches up with it.
//!
//! `survey` looks the source over, `moves` and `departures` follow what has left its path there, and
//! `arrivals` brings what is new or changed. `memory` tells a change at the source from one in the
//! drive, and `wholes` keeps together the files that only make sense so. Only the very file that was
//! brought is touched. Every replacement and deletion names the version that was brought, so it is
//! the hub that decides, and a colleague's save at any moment makes a conflict.

mod arrivals;
mod attributes;
mod departures;
mod file;
mod folder;
mod lost_history;
mod memory;
mod moves;
mod privacy;
mod rights;
mod sorting;
mod summary;
mod survey;
mod wholes;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::ProgressBar;
use rushes_drive::Settings;
use rushes_ledger::{Case, FileId};
use rushes_terminal::inert;
use rushes_workstation::control::reports::{Status, Trashed};
use rushes_workstation::control::{Command, Holding, ID_XATTR, Progress};

use crate::session::{self, Link, Session};
pub use file::copy_user_attributes;
use file::{FileImport, HiddenNames};
use memory::{Identity, Memory};
use summary::{Problem, Summary};
use survey::Survey;

/// Well within what the control socket takes, however paths are encoded.
const MAX_REQUEST_BYTES: usize = 24 << 10;
const BYTES_BESIDE_EACH_PATH: usize = 100;

#[derive(Clone, clap::Args)]
pub struct Import {
    /// The folder whose contents to copy
    source: PathBuf,
    /// The folder in the drive to put them in, made if need be
    destination: PathBuf,
    /// Files to copy at once
    #[arg(long, default_value = "8", value_name = "N")]
    jobs: NonZero<u8>,
    /// Replace files in the drive that differ from the source. Their versions stay in history
    // Gains a drive that matches the source; there is no figure to measure. Off because it replaces
    // colleagues' edits. Turn it on when the source is known to be the newer. See
    // journal/bugs/T4-import-overwrite-silent.md.
    #[arg(long)]
    overwrite: bool,
    /// Also import what not everyone may read in the source. Every viewer of the project will see it
    // Gains a whole copy of a share that is closed by its modes; there is no figure to measure. Off
    // because the drive has no owners. Turn it on when the project's viewers may see everything. See
    // journal/bugs/X3-import-shares-private-folders.md.
    #[arg(long)]
    include_private: bool,
    /// Trash what was imported and has since gone from the source
    // Gains a drive that follows the source's deletions; there is no figure to measure. Off because a
    // cleared drop folder, or a share that is not mounted, looks the same. Turn it on once you have
    // checked what the import names. See journal/bugs/Y15-import-trashes-and-moves.md.
    #[arg(long, conflicts_with = "keep_deleted")]
    confirm_deletions: bool,
    /// Forget what has gone from the source, and stop naming it
    // Gains a source that can be cleared after each import; there is no figure to measure. Off because
    // a show's deleted shots could then not be trashed. Turn it on for a drop folder. See journal/catching-up.md.
    #[arg(long)]
    keep_deleted: bool,
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

/// Paths are from the top of the source, unless they are called sources or destinations.
struct Importer {
    options: Import,
    source: PathBuf,
    session: Session,
    settings: Settings,
    bar: ProgressBar,
    memory: Mutex<Memory>,
    hidden: HiddenNames,
    unfinished: Mutex<Vec<folder::Unfinished>>,
    /// They go last, as they say that the rest has arrived.
    markers: Mutex<Vec<FileImport>>,
    /// In the drive already, and not remembered.
    adopted: Mutex<Vec<FileImport>>,
    /// Unchanged at the source, and no longer in the drive.
    gone: Mutex<Vec<PathBuf>>,
    /// The source's folders that have such a file under them, other than a marker.
    incomplete: Mutex<BTreeSet<PathBuf>>,
    summary: Mutex<Summary>,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let summary = self.import().map_err(|error| {
            let (source, destination) = (self.source.display(), self.destination.display());
            anyhow!(inert(&format!("cannot import {source} into {destination}: {error:#}")))
        })?;
        summary.print(self.json)
    }

    fn import(&self) -> Result<Summary> {
        let source = self.source.canonicalize().context("the source cannot be read")?;
        ensure!(source.is_dir(), "the source is not a folder; copy a single file with `cp`");
        let session = Session::find(&self.destination, Link::Followed)
            .context("the destination is unusable")?;
        ensure!(
            !session.path.starts_with(&source),
            "the destination is inside the source; choose another"
        );
        let found = source.metadata()?;
        if !self.include_private {
            privacy::require_public(&source, &found)?;
            privacy::require_open_way(&source, &found)?;
        }
        let mut unfinished = Vec::new();
        if !session.path.is_dir() {
            let made = fs::create_dir_all(session.path.parent().unwrap_or(&session.path));
            let made =
                made.map_err(Into::into).and_then(|()| folder::make(&source, &session.path, false));
            unfinished.extend(made.context("the destination cannot be made")?);
        }

        let folder = xattr::get(&session.path, ID_XATTR)?.context("the destination has gone")?;
        let top = Identity::of(&found);
        let importer = Importer {
            options: self.clone(),
            memory: Memory::open(session.data_folder(), &source, top, &folder)?.into(),
            hidden: HiddenNames::new(memory::own_secret(session.data_folder())?, &source, top),
            source,
            settings: session.call(Command::Settings)?,
            session,
            bar: ProgressBar::no_length(),
            unfinished: unfinished.into(),
            markers: Mutex::default(),
            adopted: Mutex::default(),
            gone: Mutex::default(),
            incomplete: Mutex::default(),
            summary: Mutex::default(),
        };
        let result = importer.run();
        importer.bar.finish_and_clear();
        result.map(|()| importer.summary.into_inner().expect("no worker panicked"))
    }
}

impl Importer {
    fn run(&self) -> Result<()> {
        let show = |doing: &str, total_bytes| {
            session::show(&self.bar, &Progress { doing: doing.into(), done_bytes: 0, total_bytes })
        };
        show("counting files", 0);
        let survey = Survey::take(self);
        self.forget_other_volumes(&survey)?;
        let is_another_source = self.memory().has_namesake;
        self.tally(|summary| {
            (summary.not_kept, summary.is_another_source) =
                (survey.rights.not_kept(), is_another_source)
        });
        self.take_over_from_stopped_run(&survey)?;
        self.learn_ids()?;
        self.review_history()?;
        self.follow_moves(&survey)?;
        self.withdraw_markers(&survey)?;
        self.follow_deletions(&survey)?;
        show("importing", survey.total_bytes());
        self.bring_tree(&survey)?;
        self.remove_copies(|_| true);
        self.remember_folder("".as_ref(), &self.source.metadata()?)?;
        self.memory().save()?;
        self.wait_for_store()?;
        self.require_same_history()?;
        self.report_own_deletions()?;
        self.report_conflicts()
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no worker panicked")
    }

    fn inside<'a>(&self, source: &'a Path) -> &'a Path {
        source.strip_prefix(&self.source).expect("the walk stays in the source")
    }

    /// Its destination, if there is anything at that, and no symlink on the way.
    fn in_drive(&self, path: &Path) -> Option<PathBuf> {
        let destination = self.session.path.join(path);
        let folder = destination.parent()?;
        (destination.symlink_metadata().is_ok() && folder.canonicalize().ok()? == folder)
            .then_some(destination)
    }

    /// How the drive tells names apart in a folder, or would if that were made.
    fn case_in(&self, folder: &Path) -> Case {
        self.session
            .path
            .join(folder)
            .ancestors()
            .find_map(id_of)
            .map_or(Case::Insensitive, |it| it.case())
    }

    /// What the drive has at each path, if that is a file or a symlink.
    fn holdings(&self, paths: &[PathBuf]) -> Result<Vec<Option<Holding>>> {
        let mut all = Vec::new();
        for paths in chunks_for_requests(paths) {
            let paths = paths.iter().map(OsString::from).collect();
            all.extend(self.session.call::<Vec<Option<Holding>>>(Command::Holdings(paths))?);
        }
        Ok(all)
    }

    /// Which file, symlink or folder the drive has at a path.
    fn id_at(&self, path: &Path) -> Result<Option<FileId>> {
        Ok(match self.in_drive(path) {
            None => None,
            Some(there) if there.symlink_metadata()?.is_dir() => id_of(&there),
            Some(_) => self.holding(path)?.map(|it| it.file),
        })
    }

    fn holding(&self, path: &Path) -> Result<Option<Holding>> {
        Ok(self.holdings(&[path.into()])?.pop().flatten())
    }

    /// Whether the drive has at `place` the very file or folder that was brought for `path`.
    fn is_brought_at(&self, path: &Path, place: &Path) -> Result<bool> {
        let brought = self.memory().brought(path).and_then(|it| it.file);
        Ok(brought.is_some() && brought == self.id_at(place)?)
    }

    /// Release 1 remembered no ids. A file is known by its history, and a folder by such a file.
    fn learn_ids(&self) -> Result<()> {
        let unknown = self.memory().paths_where(|it| it.file.is_none() && !it.stamp.is_folder());
        for (path, drive) in unknown.iter().zip(self.holdings(&unknown)?) {
            let version = self.memory().brought(path).map(|it| it.version);
            let Some((drive, version)) = drive.zip(version) else { continue };
            if drive.version != version
                && !self.session.call::<bool>(Command::HasHad(drive.file, version))?
            {
                continue;
            }
            let mut memory = self.memory();
            memory.set_id(path, Some(drive.file));
            for folder in path.ancestors().skip(1) {
                if memory.brought(folder).is_some_and(|it| it.file.is_none()) {
                    memory.set_id(folder, id_of(&self.session.path.join(folder)));
                }
            }
        }
        Ok(())
    }

    /// Whoever deletes a file and imports again may mean to have it back, or to be rid of it. So it
    /// stays deleted, and the first import to find that fails.
    fn report_own_deletions(&self) -> Result<()> {
        let gone = std::mem::take(&mut *self.gone.lock().expect("no worker panicked"));
        if gone.is_empty() {
            return Ok(());
        }
        let own = self.session.call::<Status>(Command::Status)?.workstation;
        // The latest deletion at each path comes last.
        let trash: Vec<Trashed> = self.session.call(Command::Trash)?;
        let trash = BTreeMap::from_iter(trash.iter().map(|it| (&*it.path, it)));
        for path in gone {
            let deletion = trash.get(&*self.session.path.join(&path).to_string_lossy()).copied();
            let deleted = deletion.filter(|it| it.workstation == own);
            let Some(at) = deleted.map(|it| it.time.as_millisecond()) else { continue };
            if self.memory().edit(&path).told_deletion.replace(at) != Some(at) {
                let choice = "you have deleted it in the drive. To have it back, use `rushes \
                              restore` or --overwrite. Otherwise the next import leaves it out";
                self.or_problem::<()>(&self.source.join(path), Err(anyhow!(choice)));
            }
        }
        self.memory().save()
    }

    /// A file that is there and has a conflict may yet be replaced by another side.
    fn report_conflicts(&self) -> Result<()> {
        let summary = self.summary.lock().expect("no worker panicked");
        let reported = BTreeSet::from_iter(summary.problems.iter().map(|it| it.path.clone()));
        drop(summary);
        for source in self.conflicted()? {
            if !reported.contains(&*source.to_string_lossy()) {
                self.note_conflict(self.inside(&source));
            }
        }
        Ok(())
    }

    /// The source's files that have a conflict in the drive.
    fn conflicted(&self) -> Result<Vec<PathBuf>> {
        let paths: Vec<OsString> = self.session.call(Command::Conflicted)?;
        let inside =
            paths.iter().filter_map(|it| Path::new(it).strip_prefix(&self.session.path).ok());
        Ok(inside
            .map(|it| self.source.join(it))
            .filter(|it| it.symlink_metadata().is_ok())
            .collect())
    }

    fn wait_for_store(&self) -> Result<()> {
        let on_progress = |progress: &Progress| self.bar.set_message(inert(&progress.doing));
        let sync = Command::Sync { archived: true };
        session::all_sent(self.session.call_with(sync, None, on_progress)?)?;
        self.bar.set_message("importing");
        Ok(())
    }

    fn note_conflict(&self, path: &Path) {
        let problem = anyhow!("it has a conflict in the drive; see `rushes conflicts`");
        self.or_problem::<()>(&self.source.join(path), Err(problem));
    }

    /// One bad file must not stop the rest.
    fn or_problem<T>(&self, path: &Path, result: Result<T>) -> Option<T> {
        let problem =
            |error| Problem { path: path.to_string_lossy().into(), reason: format!("{error:#}") };
        result.map_err(|error| self.tally(|summary| summary.problems.push(problem(error)))).ok()
    }

    fn tally(&self, change: impl FnOnce(&mut Summary)) {
        change(&mut self.summary.lock().expect("no worker panicked"));
    }
}

fn id_of(folder: &Path) -> Option<FileId> {
    xattr::get(folder, ID_XATTR).ok()??.try_into().ok().map(FileId)
}

fn chunks_for_requests(paths: &[PathBuf]) -> impl Iterator<Item = &[PathBuf]> {
    let mut bytes = 0;
    paths.split_inclusive(move |path| {
        bytes += path.as_os_str().len() + BYTES_BESIDE_EACH_PATH;
        let is_full = bytes > MAX_REQUEST_BYTES;
        bytes = if is_full { 0 } else { bytes };
        is_full
    })
}

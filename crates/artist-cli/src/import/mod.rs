//! `rushes import`: copies an existing tree into the drive.
//!
//! Each file is written under a hidden name, sent to the store, read back and compared, and only
//! then given its own name. It counts once the hub has taken that step too.
//! So a name that exists has been verified, and running the import again
//! resumes it with no record of its own.

mod file;
mod folder;
mod privacy;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::num::NonZero;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, mpsc};
use std::thread;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use rushes_drive::Settings;
use rushes_ledger::{Name, NameKey};
use rushes_terminal::{inert, print_json};
use rushes_workstation::control::reports::count;
use rushes_workstation::control::{Command, Progress};
use serde::Serialize;
use walkdir::{DirEntry, WalkDir};

use crate::session::{self, Link, Session};
use crate::show;
pub use file::copy_user_attributes;
use file::{Copied, FileImport};

/// Two batches at most are on this disk and not yet in the store, however large the tree.
const BATCH_BYTES: u64 = 1 << 30;
const BATCH_FILES: usize = 2000;

const NOT_SHARED: &str = "a file of that name stays on its workstation (see `local-names`)";

#[derive(clap::Args)]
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
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Summary {
    imported: u64,
    imported_bytes: u64,
    already_there: u64,
    /// Caches such as `.DS_Store`, which would never leave this workstation.
    left_out: Vec<String>,
    problems: Vec<Problem>,
}

#[derive(Serialize)]
struct Problem {
    path: String,
    reason: String,
}

struct Importer {
    source: PathBuf,
    session: Session,
    settings: Settings,
    jobs: usize,
    overwrite: bool,
    include_private: bool,
    bar: ProgressBar,
    unfinished: Mutex<Vec<folder::Unfinished>>,
    /// They go last, as they say that the rest has arrived.
    markers: Mutex<Vec<FileImport>>,
    summary: Mutex<Summary>,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let summary = self.import().map_err(|error| {
            let (source, destination) = (self.source.display(), self.destination.display());
            anyhow!(inert(&format!("cannot import {source} into {destination}: {error:#}")))
        })?;
        let Summary { imported, imported_bytes, already_there, left_out, problems } = &summary;
        if self.json {
            print_json(&summary)?;
        } else {
            let total = format!(
                "Imported and verified {} ({}); {already_there} already there",
                count(*imported, "file"),
                ByteSize(*imported_bytes)
            );
            let left_out = left_out.iter().map(|path| format!("Left out: {path}: {NOT_SHARED}"));
            let problems =
                problems.iter().map(|p| format!("Not imported: {}: {}", p.path, p.reason));
            show::say(left_out.chain(problems).chain([total]))?;
        }
        ensure!(
            problems.is_empty(),
            "{} not imported; see to them, and run the import again",
            count(problems.len() as u64, "item")
        );
        Ok(())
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
        if !self.include_private {
            privacy::require_public(&source, &source.metadata()?)?;
        }
        let mut unfinished = Vec::new();
        if !session.path.is_dir() {
            let made = fs::create_dir_all(session.path.parent().unwrap_or(&session.path));
            let made =
                made.map_err(Into::into).and_then(|()| folder::make(&source, &session.path, false));
            unfinished.extend(made.context("the destination cannot be made")?);
        }

        let bar = ProgressBar::no_length();
        session::show(&bar, &Progress { doing: "counting files".into(), ..Progress::default() });
        let files =
            WalkDir::new(&source).into_iter().flatten().filter(|entry| entry.file_type().is_file());
        let total_bytes = files
            .flat_map(|entry| entry.metadata())
            .map(|found| found.len())
            .inspect(|_| bar.tick())
            .sum();
        session::show(&bar, &Progress { doing: "importing".into(), done_bytes: 0, total_bytes });

        let (jobs, overwrite) = (self.jobs.get().into(), self.overwrite);
        let settings = session.call(Command::Settings)?;
        let importer = Importer {
            source,
            session,
            settings,
            jobs,
            overwrite,
            include_private: self.include_private,
            bar,
            unfinished: unfinished.into(),
            markers: Mutex::default(),
            summary: Mutex::default(),
        };
        let result = importer.run();
        importer.bar.finish_and_clear();
        result.map(|()| importer.summary.into_inner().expect("no worker panicked"))
    }
}

impl Importer {
    /// One batch is copied while the one before it is sent and verified.
    fn run(&self) -> Result<()> {
        let (batches, copied) = mpsc::sync_channel(0);
        let named = thread::scope(|scope| {
            scope.spawn(move || self.copy_tree(&batches));
            copied
                .into_iter()
                .try_fold(Vec::new(), |named, batch| self.confirm(named).map(|()| self.name(batch)))
        })?;
        let named = self.name_markers_after(named)?;
        for folder in self.unfinished.lock().expect("no worker panicked").iter().rev() {
            self.or_problem(&folder.source, folder.finish());
        }
        self.confirm(named)?;
        self.report_conflicts()
    }

    fn copy_tree(&self, batches: &mpsc::SyncSender<Vec<Copied>>) {
        let mut entries = WalkDir::new(&self.source).min_depth(1).sort_by_file_name().into_iter();
        let (mut batch, mut batch_bytes, mut names) = (Vec::new(), 0, Vec::new());
        loop {
            let entry = entries.next();
            if entry.is_none() || batch.len() == BATCH_FILES || batch_bytes >= BATCH_BYTES {
                let copied = self.copy(std::mem::take(&mut batch));
                batch_bytes = 0;
                if batches.send(copied).is_err() {
                    return;
                }
            }
            match entry {
                None => return,
                Some(Err(error)) => {
                    let path = error.path().unwrap_or(&self.source).to_owned();
                    self.or_problem::<()>(&path, Err(error.into()));
                }
                Some(Ok(entry)) => {
                    match self.or_problem(entry.path(), self.visit(&entry, &mut names)) {
                        Some(Some(file)) => {
                            batch_bytes += file.len();
                            batch.push(file);
                        }
                        None if entry.file_type().is_dir() => entries.skip_current_dir(),
                        _ => {}
                    }
                }
            }
        }
    }

    /// Makes a folder at once. Returns a file that has still to be copied. `names` has those seen so
    /// far in each folder on the way here, as the drive tells names apart.
    fn visit(
        &self,
        entry: &DirEntry,
        names: &mut Vec<BTreeSet<NameKey>>,
    ) -> Result<Option<FileImport>> {
        let destination = self.session.path.join(entry.path().strip_prefix(&self.source)?);
        let name = Name::new(entry.file_name().as_bytes())?;
        names.resize_with(entry.depth(), BTreeSet::new);
        ensure!(
            names[entry.depth() - 1].insert(name.key()),
            "another name beside it differs only in letter case or in how accents are encoded; \
             rename one"
        );
        let (source, found) = (entry.path(), entry.metadata()?);
        let above = destination.parent().and_then(Path::file_name);
        let above = above.and_then(|it| Name::new(it.as_bytes()).ok());
        let is_local = self.settings.is_local(&name)
            || above.is_some_and(|it| self.settings.is_local_in(&it, &name));
        if !self.include_private && (found.is_dir() || !is_local) {
            privacy::require_public(source, &found)?;
        }
        if found.is_dir() {
            let unfinished = folder::make(source, &destination, self.overwrite)?;
            self.unfinished.lock().expect("no worker panicked").extend(unfinished);
            return Ok(None);
        }
        ensure!(
            found.is_file() || found.is_symlink(),
            "the drive holds no devices, pipes or sockets"
        );
        if is_local {
            self.bar.inc(if found.is_file() { found.len() } else { 0 });
            // Any other may hold someone's work, so the source must not be taken for safe to delete.
            ensure!(self.settings.is_cache(&name), "{NOT_SHARED}; rename or delete it");
            self.tally(|summary| summary.left_out.push(source.to_string_lossy().into()));
            return Ok(None);
        }
        let replaces = match fs::symlink_metadata(&destination) {
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            existing => existing.map(|_| true)?,
        };
        let file = FileImport { source: source.into(), destination, found, replaces };
        if replaces && file.is_there() {
            self.bar.inc(file.len());
            self.tally(|summary| summary.already_there += 1);
            return Ok(None);
        }
        if replaces && !self.overwrite {
            bail!("the drive has a different file there; keep that, or import with --overwrite");
        }
        ensure!(
            self.overwrite || !file.is_journal_of_another_database(),
            "it is the journal of a database that differs in the drive, and would damage that"
        );
        if self.settings.is_marker(&name) || (file.found.is_file() && file.len() == 0) {
            self.markers.lock().expect("no worker panicked").push(file);
            return Ok(None);
        }
        Ok(Some(file))
    }

    fn copy(&self, batch: Vec<FileImport>) -> Vec<Copied> {
        self.in_parallel(batch, |file: FileImport| {
            let source = file.source.clone();
            self.or_problem(&source, file.copy(&self.bar))
        })
    }

    /// Returns the files that have still to be confirmed.
    fn name_markers_after(&self, named: Vec<FileImport>) -> Result<Vec<FileImport>> {
        let markers = std::mem::take(&mut *self.markers.lock().expect("no worker panicked"));
        if markers.is_empty() {
            return Ok(named);
        }
        self.confirm(named)?;
        let (untrue, markers): (Vec<_>, _) =
            markers.into_iter().partition(|it| self.is_untrue(&it.source));
        for marker in untrue {
            let problem = anyhow!("it would say that its folder has arrived, and part has not");
            self.or_problem::<()>(&marker.source, Err(problem));
        }
        Ok(self.name(self.copy(markers)))
    }

    fn is_untrue(&self, marker: &Path) -> bool {
        let name = |path: &Path| Name::new(path.file_name()?.as_bytes()).ok();
        let is_in_manifests =
            marker.parent().and_then(name).is_some_and(|it| rushes_drive::holds_manifests(&it));
        let folder = marker.ancestors().nth(1 + usize::from(is_in_manifests)).unwrap_or(marker);
        name(marker).is_some_and(|it| self.settings.is_marker(&it))
            && self
                .summary
                .lock()
                .expect("no worker panicked")
                .problems
                .iter()
                .any(|it| Path::new(&it.path).starts_with(&*folder.to_string_lossy()))
    }

    /// Returns those that have been verified and named.
    fn name(&self, batch: Vec<Copied>) -> Vec<FileImport> {
        self.in_parallel(batch, |copied: Copied| {
            let source = copied.file.source.clone();
            self.or_problem(&source, copied.verify_and_name(&self.session))
        })
    }

    /// Waits until all that has been written is archived, and counts the files that kept their names.
    fn confirm(&self, named: Vec<FileImport>) -> Result<()> {
        self.wait_for_store()?;
        for file in named {
            if file.is_there() {
                self.tally(|summary| {
                    summary.imported += 1;
                    summary.imported_bytes += file.len();
                });
            } else {
                let problem = anyhow!("someone else has changed that name; see `rushes conflicts`");
                self.or_problem::<()>(&file.source, Err(problem));
            }
        }
        Ok(())
    }

    /// A file that is there and has a conflict may yet be replaced by another side.
    fn report_conflicts(&self) -> Result<()> {
        let conflicted: Vec<OsString> = self.session.call(Command::Conflicted)?;
        let summary = self.summary.lock().expect("no worker panicked");
        let reported = BTreeSet::from_iter(summary.problems.iter().map(|it| it.path.clone()));
        drop(summary);
        for path in &conflicted {
            let Ok(inside) = Path::new(path).strip_prefix(&self.session.path) else { continue };
            let source = self.source.join(inside);
            if source.symlink_metadata().is_ok() && !reported.contains(&*source.to_string_lossy()) {
                let problem = anyhow!("it has a conflict in the drive; see `rushes conflicts`");
                self.or_problem::<()>(&source, Err(problem));
            }
        }
        Ok(())
    }

    fn wait_for_store(&self) -> Result<()> {
        let on_progress = |progress: &Progress| self.bar.set_message(inert(&progress.doing));
        let sync = Command::Sync { archived: true };
        session::all_sent(self.session.call_with(sync, None, on_progress)?)?;
        self.bar.set_message("importing");
        Ok(())
    }

    fn in_parallel<T: Send, R: Send>(
        &self,
        items: Vec<T>,
        work: impl Fn(T) -> Option<R> + Sync,
    ) -> Vec<R> {
        let items = Mutex::new(items.into_iter());
        let next = || items.lock().expect("no worker panicked").next();
        thread::scope(|scope| {
            let worker =
                |_| scope.spawn(|| std::iter::from_fn(next).filter_map(&work).collect::<Vec<_>>());
            let workers: Vec<_> = (0..self.jobs).map(worker).collect();
            workers
                .into_iter()
                .flat_map(|worker| worker.join().expect("no worker panicked"))
                .collect()
        })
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

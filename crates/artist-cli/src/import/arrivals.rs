//! Brings files in batches. Each is written under a hidden name, sent to the store, read back and
//! compared, and only then given its own name. It counts once the hub has taken that step too.

use std::collections::HashMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, mpsc};
use std::thread;

use anyhow::{Context, Result, anyhow};
use rushes_drive::Replacing;
use rushes_ledger::{Name, OpId};
use rushes_programs::sqlite::JOURNAL_SUFFIXES;
use rushes_workstation::control::{Command, Holding, Naming};
use rustix::process::geteuid;
use walkdir::WalkDir;

use super::attributes::Attributes;
use super::file::{Copied, FileImport, Way};
use super::memory::Brought;
use super::sorting::Level;
use super::survey::Survey;
use super::{Importer, chunks_for_requests};

/// Two batches at most are on this disk and not yet in the store, however large the tree.
const BATCH_BYTES: u64 = 1 << 30;
const BATCH_FILES: usize = 2000;

/// A file that has been given its name, and what to remember once the hub has taken that.
type Named = (FileImport, Brought);

impl Importer {
    /// One batch is copied while the one before it is sent and verified.
    pub(super) fn bring_tree(&self, survey: &Survey) -> Result<()> {
        let (batches, copied) = mpsc::sync_channel(0);
        let top = Level::of(&self.source.metadata()?, self.case_in("".as_ref()));
        let named = thread::scope(|scope| {
            scope.spawn(move || self.copy_tree(survey, top, &batches));
            copied.into_iter().try_fold(Vec::new(), |named, batch| {
                self.confirm(named)?;
                self.name(batch?)
            })
        })?;
        let named = self.name_markers_after(named)?;
        for folder in self.unfinished.lock().expect("no worker panicked").iter().rev() {
            self.or_problem(&folder.source, folder.finish());
        }
        self.confirm(named)
    }

    fn copy_tree(
        &self,
        survey: &Survey,
        top: Level,
        batches: &mpsc::SyncSender<Result<Vec<Copied>>>,
    ) {
        let mut entries = WalkDir::new(&self.source).min_depth(1).sort_by_file_name().into_iter();
        let (mut batch, mut batch_bytes, mut levels) = (Vec::new(), 0, vec![top]);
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
                    match self.or_problem(entry.path(), self.visit(survey, &entry, &mut levels)) {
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

    fn copy(&self, batch: Vec<FileImport>) -> Result<Vec<Copied>> {
        let mut memory = self.memory();
        batch.iter().for_each(|file| memory.edit(&file.path).is_copying = true);
        memory.save()?;
        drop(memory);
        Ok(self.in_parallel(across_folders(batch), |file: FileImport| {
            let source = file.source.clone();
            self.or_problem(&source, file.copy(&self.bar))
        }))
    }

    /// Returns the files that have still to be confirmed.
    fn name_markers_after(&self, named: Vec<Named>) -> Result<Vec<Named>> {
        let markers = std::mem::take(&mut *self.markers.lock().expect("no worker panicked"));
        if markers.is_empty() {
            return Ok(named);
        }
        self.confirm(named)?;
        let conflicted = self.conflicted()?;
        let truths = Vec::from_iter(markers.iter().map(|it| self.require_true(it, &conflicted)));
        let markers = markers.into_iter().zip(truths);
        let markers =
            markers.filter_map(|(it, truth)| self.or_problem(&it.source, truth).map(|()| it));
        let copied = self.copy(markers.collect())?;
        self.wait_for_store()?;
        self.name(copied)
    }

    /// For copies that are committed. Returns those that have been verified and named.
    fn name(&self, batch: Vec<Copied>) -> Result<Vec<Named>> {
        let copies =
            self.holdings(&Vec::from_iter(batch.iter().map(|it| it.file.hidden_path())))?;
        let batch = Vec::from_iter(batch.into_iter().zip(copies).map(|(copied, copy)| {
            let brought = copied.brought(copy.and_then(|it| it.content));
            self.memory().edit(&copied.file.path).intended = Some(brought.clone().into());
            (copied, brought)
        }));
        self.memory().save()?;
        let (mut named, rest) = self.name_together(batch);
        named.extend(self.in_parallel(rest, |(copied, brought): (Copied, Brought)| {
            let file = &copied.file;
            let named = copied
                .verify()
                .and_then(|()| self.order(file, &brought))
                .and_then(|()| file.name());
            if named.is_err() {
                self.memory().edit(&file.path).intended = None;
                fs::remove_file(file.hidden_destination()).ok();
            }
            self.or_problem(&file.source, named).map(|()| (copied.file, brought))
        }));
        Ok(named)
    }

    /// Has the workstation verify and name the small new files. Returns those, and the rest with any that
    /// it could not: going through the mount then waits out an outage, or gives the reason.
    fn name_together(&self, batch: Vec<(Copied, Brought)>) -> (Vec<Named>, Vec<(Copied, Brought)>) {
        let (plain, mut rest): (Vec<_>, Vec<_>) =
            batch.into_iter().partition(|it| self.is_plain(&it.0.file));
        let paths = Vec::from_iter(plain.iter().map(|it| it.0.file.path.clone()));
        let mut plain = plain.into_iter();
        let chunks =
            chunks_for_requests(&paths).map(|it| Vec::from_iter(plain.by_ref().take(it.len())));
        let decided = self.in_parallel(chunks.collect(), |chunk: Vec<(Copied, Brought)>| {
            let (sound, changed): (Vec<_>, Vec<_>) =
                chunk.into_iter().partition(|it| it.0.verify_source().is_ok());
            let (uid, copies) =
                (geteuid().as_raw(), sound.iter().map(|it| it.0.naming()).collect());
            let done: Vec<bool> = self
                .session
                .call_with(Command::Name { uid, copies }, None, |_| {})
                .unwrap_or_default();
            let done = done.into_iter().chain(std::iter::repeat(false));
            Some(Vec::from_iter(sound.into_iter().chain(changed).zip(done)))
        });
        let mut named = Vec::new();
        for ((copied, brought), is_named) in decided.into_iter().flatten() {
            if is_named { named.push((copied.file, brought)) } else { rest.push((copied, brought)) }
        }
        (named, rest)
    }

    /// The mount has rules of its own for the other names.
    fn is_plain(&self, file: &FileImport) -> bool {
        let name = file.path.file_name().unwrap_or_default().as_bytes();
        file.way.is_new()
            && (1..=Naming::MAX_BYTES).contains(&file.len())
            && !JOURNAL_SUFFIXES.iter().any(|it| name.ends_with(it))
            && Name::new(name)
                .is_ok_and(|it| !self.settings.is_lock(&it) && !self.settings.is_marker(&it))
    }

    /// Tells the workstation what the copy held when it was verified, and what its rename is built on.
    fn order(&self, file: &FileImport, brought: &Brought) -> Result<()> {
        let copy = self.session.at(&file.hidden_destination());
        let content = brought.content.context("its copy has been changed or deleted")?;
        let order = |replacing| copy.call(Command::Order { content, replacing });
        let known = match &file.way {
            Way::New => return order(Replacing::Nothing),
            Way::Overwriting => return order(Replacing::Unread),
            way => way.known(),
        };
        let drive = self.holding(&file.path)?;
        let base = match (known, &drive) {
            (_, Some(drive)) if drive.content.is_some() && drive.content == brought.content => {
                drive.version
            }
            (Some(known), drive) => known.base(drive.as_ref()),
            (None, _) => OpId::NONE,
        };
        let there = file.destination.symlink_metadata().ok().filter(|it| it.is_file());
        if let Some((known, there)) = known.zip(there).filter(|_| file.found.is_file()) {
            let (drives, now) = (Attributes::of(&file.destination, &there)?, &brought.attributes);
            self.merged(&file.path, &known.attributes, now, &drives).give_to(&copy.path, now)?;
        }
        order(Replacing::Version(base))
    }

    /// Waits until all that has been written is archived, and counts the files that kept their names.
    fn confirm(&self, named: Vec<Named>) -> Result<()> {
        self.wait_for_store()?;
        let holdings = self.holdings(&Vec::from_iter(named.iter().map(|it| it.0.path.clone())))?;
        for ((file, brought), drive) in named.into_iter().zip(holdings) {
            let is_conflicted = drive.as_ref().is_some_and(|it| it.is_conflicted);
            let is_there = self.conclude(&file.path, brought, drive.as_ref());
            if is_conflicted {
                self.note_conflict(&file.path);
            } else if is_there && matches!(file.way, Way::Back(_)) {
                let both = "it has changed there, and was deleted or moved in the drive; the \
                            source's is back at its name, so look at that";
                self.or_problem::<()>(&file.source, Err(anyhow!(both)));
            } else if is_there {
                self.tally(|summary| {
                    summary.imported += 1;
                    summary.imported_bytes += file.len();
                });
            } else {
                let problem = anyhow!("someone else has changed that name; see `rushes conflicts`");
                self.or_problem::<()>(&file.source, Err(problem));
            }
        }
        self.adopt()?;
        self.require_same_history()
    }

    /// The hub has decided the copy's rename, if there was one. Returns whether the name has its content.
    /// Otherwise it is remembered only as a side of the name's conflict.
    fn conclude(&self, path: &Path, brought: Brought, drive: Option<&Holding>) -> bool {
        let held = drive.filter(|it| it.content.is_some() && it.content == brought.content);
        let has_copy = || self.in_drive(&self.hidden.path_for(path)).is_some();
        match (held, drive) {
            (Some(held), _) => self.memory().settle(path, brought.held_as(held)),
            (None, Some(drive)) if drive.is_conflicted && !has_copy() => {
                self.memory().settle(path, Brought { file: Some(drive.file), ..brought })
            }
            _ => self.memory().edit(path).intended = None,
        }
        held.is_some()
    }

    /// Remembers the files that were there already, as an earlier release or `rsync` leaves them.
    fn adopt(&self) -> Result<()> {
        let files = std::mem::take(&mut *self.adopted.lock().expect("no worker panicked"));
        let holdings = self.holdings(&Vec::from_iter(files.iter().map(|it| it.path.clone())))?;
        for (file, drive) in files.into_iter().zip(holdings) {
            if let Some(drive) = drive.filter(|_| file.is_there())
                && let Ok(attributes) = Attributes::of(&file.source, &file.found)
            {
                let hash = file.is_fresh.then(|| file.hash_at(&file.destination).ok()).flatten();
                let brought = file.brought(attributes, hash, drive.content);
                self.memory().settle(&file.path, brought.held_as(&drive));
            }
        }
        Ok(())
    }

    /// Catches up with the hub, and finds out what became of the renames that an earlier run began.
    pub(super) fn take_over_from_stopped_run(&self, survey: &Survey) -> Result<()> {
        let memory = self.memory();
        let intended = memory
            .rows()
            .iter()
            .filter_map(|(path, it)| Some((path.clone(), *it.intended.clone()?)));
        let (paths, intended): (Vec<PathBuf>, Vec<Brought>) = intended.unzip();
        let has_files =
            memory.rows().values().flat_map(|it| &it.brought).any(|it| !it.stamp.is_folder());
        drop(memory);
        if has_files || !paths.is_empty() {
            self.wait_for_store()?;
        }
        for ((path, brought), drive) in paths.iter().zip(intended).zip(self.holdings(&paths)?) {
            // Anyone may have deleted the copy, so only the name itself can say that it arrived.
            let drive = drive.filter(|it| it.content == brought.content);
            self.conclude(path, brought, drive.as_ref());
        }
        self.conclude_moves()?;
        self.remove_copies(|path| !survey.found.contains_key(path));
        self.memory().save()
    }

    /// Those that a stopped run has left under hidden names.
    pub(super) fn remove_copies(&self, is_unwanted: impl Fn(&Path) -> bool) {
        let mut memory = self.memory();
        let left = memory.rows().iter().filter(|(path, it)| it.is_copying && is_unwanted(path));
        for path in Vec::from_iter(left.map(|(path, _)| path.clone())) {
            let removed = self.in_drive(&self.hidden.path_for(&path)).map(fs::remove_file);
            memory.edit(&path).is_copying = removed.is_some_and(|it| it.is_err());
        }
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
            let workers: Vec<_> = (0..self.options.jobs.get()).map(worker).collect();
            workers
                .into_iter()
                .flat_map(|worker| worker.join().expect("no worker panicked"))
                .collect()
        })
    }
}

/// Linux lets one file be made in a folder at a time, so the workers take turns among the folders.
fn across_folders(mut batch: Vec<FileImport>) -> Vec<FileImport> {
    let mut counts = HashMap::<_, usize>::new();
    batch.sort_by_cached_key(|file| {
        let count = counts.entry(file.path.parent().map(Path::to_owned)).or_default();
        std::mem::replace(count, *count + 1)
    });
    batch
}

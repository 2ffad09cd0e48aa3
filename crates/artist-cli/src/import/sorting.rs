//! What to do about each name that the source has, from what was brought and what the drive has.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rushes_ledger::{Case, Name, NameKey, OpId};
use rushes_workstation::control::Command;
use walkdir::DirEntry;

use super::attributes::Attributes;
use super::file::{FileImport, Way};
use super::memory::{Brought, Identity, Stamp};
use super::summary::NOT_SHARED;
use super::survey::Survey;
use super::wholes::is_journal_of_same_database;
use super::{Importer, folder, id_of, privacy};

/// A folder on the way to the present name.
pub struct Level {
    identity: Identity,
    case: Case,
    /// Those seen so far, as the drive tells names apart.
    names: BTreeSet<NameKey>,
    /// It has been deleted or moved in the drive, and is made again only for something new.
    is_gone: bool,
    /// The drive lacked it a moment ago, so it is not asked for each name.
    is_new: bool,
}

impl Level {
    pub fn of(found: &Metadata, case: Case) -> Self {
        Self {
            identity: Identity::of(found),
            case,
            names: BTreeSet::new(),
            is_gone: false,
            is_new: false,
        }
    }
}

impl Importer {
    /// Makes a folder at once. Returns a file that has still to be copied.
    pub(super) fn visit(
        &self,
        survey: &Survey,
        entry: &DirEntry,
        levels: &mut Vec<Level>,
    ) -> Result<Option<FileImport>> {
        levels.truncate(entry.depth());
        let level = levels.last_mut().expect("the top is one");
        let (source, name) = (entry.path(), Name::new(entry.file_name().as_bytes())?);
        ensure!(
            level.names.insert(name.key_as(level.case)),
            "another name beside it differs only in letter case or in how accents are encoded; \
             rename one"
        );
        let (path, found) = (self.inside(source), entry.metadata()?);
        ensure!(found.is_dir() == entry.file_type().is_dir(), "it has just been replaced");
        let is_local = !found.is_dir() && self.is_local(source);
        if !self.options.include_private && !is_local {
            privacy::require_public(source, &found)?;
        }
        if found.is_dir() {
            let is_new = look_at(&self.session.path.join(path))?.is_none();
            let is_gone = self.visit_folder(path, &found, level)?;
            levels.push(Level { is_gone, is_new, ..Level::of(&found, self.case_in(path)) });
            return Ok(None);
        }
        ensure!(
            found.is_file() || found.is_symlink(),
            "the drive holds no devices, pipes or sockets"
        );
        let file = FileImport {
            path: path.into(),
            source: source.into(),
            destination: self.session.path.join(path),
            hidden_name: self.hidden.name_for(path),
            is_fresh: Stamp::of(&found).is_fresh(),
            found,
            folder: level.identity,
            way: Way::New,
        };
        if is_local {
            self.bar.inc(file.len());
            // Any other may hold someone's work, so the source must not be taken for safe to delete.
            ensure!(self.settings.is_cache(&name), "{NOT_SHARED}; rename or delete it");
            self.tally(|summary| summary.left_out.push(source.to_string_lossy().into()));
            return Ok(None);
        }
        let len = file.len();
        let Some(file) = self.sort_file(file, level)? else {
            self.bar.inc(len);
            return Ok(None);
        };
        self.require_whole_database(&file, level.is_new)?;
        self.require_surveyed(survey, &file)?;
        if level.is_gone {
            self.make_way_for(path)?;
        }
        if self.settings.is_marker(&name) || (file.found.is_file() && len == 0) {
            self.markers.lock().expect("no worker panicked").push(file);
            return Ok(None);
        }
        Ok(Some(file))
    }

    pub(super) fn is_local(&self, source: &Path) -> bool {
        let name = |path: &Path| Name::new(path.file_name()?.as_bytes()).ok();
        let destination = self.session.path.join(self.inside(source));
        let (Some(own), above) = (name(source), destination.parent().and_then(name)) else {
            return false;
        };
        self.settings.is_local(&own) || above.is_some_and(|it| self.settings.is_local_in(&it, &own))
    }

    fn sort_file(&self, file: FileImport, level: &Level) -> Result<Option<FileImport>> {
        let there = if level.is_new { None } else { look_at(&file.destination)? };
        let overwrite = self.options.overwrite;
        ensure!(
            !there.as_ref().is_some_and(Metadata::is_dir),
            "the drive has a folder of that name"
        );
        let is_there = there.is_some() && file.is_there();
        ensure!(
            overwrite
                || is_there
                || is_journal_of_same_database(&file.source, &file.destination) != Some(false),
            "it is the journal of a database that differs in the drive, and would damage that"
        );
        let memory = self.memory();
        let known = memory.brought(&file.path).filter(|it| !it.stamp.is_folder()).cloned();
        let is_withdrawn = memory.rows().get(&file.path).is_some_and(|it| it.withdrawn.is_some());
        let is_newcomer = memory.is_newcomer(&file.path, Identity::of(&file.found), file.folder);
        // Only a first import takes a size and a time for the bytes.
        let trusts_looks = !memory.is_complete() && !file.is_fresh;
        drop(memory);
        let way = match (known, there) {
            (Some(_), None) if is_withdrawn => Way::New,
            (Some(known), None) if self.is_next_delivery(&file, &known) => Way::New,
            (Some(known), there)
                if (is_there || !overwrite) && self.has_bytes_of(&file, &known)? =>
            {
                self.keep_drives(&file, known, there, level)?;
                return Ok(None);
            }
            (None, _) if is_there && (trusts_looks || file.has_drives_bytes()?) => {
                self.tally(|summary| summary.already_there += 1);
                self.adopted.lock().expect("no worker panicked").push(file);
                return Ok(None);
            }
            (_, Some(_)) if overwrite => Way::Overwriting,
            (Some(_), Some(_)) if self.options.keep_deleted || is_newcomer => Way::Beside,
            (Some(known), Some(_)) => Way::After(known.into()),
            (Some(known), None) if !overwrite => Way::Back(known.into()),
            (_, None) => Way::New,
            (_, Some(_)) => {
                let mut memory = self.memory();
                if !memory.is_complete() || memory.edit(&file.path).is_foreign {
                    memory.edit(&file.path).is_foreign = true;
                    bail!(
                        "the drive has a different file there; keep that, or import with --overwrite"
                    );
                }
                Way::Beside
            }
        };
        Ok(Some(FileImport { way, ..file }))
    }

    /// Elsewhere, another file with the same bytes may be only a new copy of what somebody has deleted.
    fn is_next_delivery(&self, file: &FileImport, known: &Brought) -> bool {
        known.stamp.identity != Identity::of(&file.found)
            && (self.options.keep_deleted || self.marked_by(&file.source).is_some())
    }

    /// It reads the source only if the stamps leave a doubt.
    fn has_bytes_of(&self, file: &FileImport, known: &Brought) -> Result<bool> {
        let stamp = Stamp::of(&file.found);
        if (stamp.kind, stamp.len) != (known.stamp.kind, known.stamp.len) {
            return Ok(false);
        }
        if stamp == known.stamp && !known.was_fresh {
            return Ok(true);
        }
        let hash = match (known.hash, known.file) {
            // It was in the drive already, so only the drive has those bytes.
            (None, _) if self.holding(&file.path)?.is_some_and(|it| known.is_held_by(&it)) => {
                return file.has_drives_bytes();
            }
            (None, Some(id)) => self.session.call(Command::HashOf(id, known.version))?,
            (hash, _) => hash,
        };
        hash.map_or(Ok(false), |it| Ok(file.hash_source().context("it cannot be read")? == it))
    }

    /// The source's bytes are those that were brought, so at most its attributes are news.
    fn keep_drives(
        &self,
        file: &FileImport,
        known: Brought,
        there: Option<Metadata>,
        level: &Level,
    ) -> Result<()> {
        let Some(there) = there else {
            self.note_gone(&file.source, level);
            if self.marked_by(&file.source).is_none() {
                let mut incomplete = self.incomplete.lock().expect("no worker panicked");
                incomplete.extend(file.source.ancestors().skip(1).map(Path::to_owned));
            }
            let now = Brought { folder: file.folder, was_fresh: file.is_fresh, ..known };
            self.memory().settle(&file.path, now);
            return Ok(());
        };
        let stamp = Stamp::of(&file.found);
        if stamp.modified != known.stamp.modified && file.is_dated(&there, &known.stamp) {
            file.give_time()?;
        }
        let is_there = file.is_there();
        self.tally(|summary| match is_there {
            true => summary.already_there += 1,
            false => summary.changed_in_drive += 1,
        });
        let (folder, was_fresh) = (file.folder, file.is_fresh);
        if (stamp, folder, was_fresh) != (known.stamp, known.folder, known.was_fresh) {
            let attributes = Attributes::of(&file.source, &file.found)?;
            self.merge_attributes(&file.path, &known.attributes, &attributes, &there)?;
            self.memory()
                .settle(&file.path, Brought { stamp, was_fresh, folder, attributes, ..known });
        }
        Ok(())
    }

    fn note_gone(&self, source: &Path, level: &Level) {
        if !level.is_gone {
            self.tally(|summary| summary.gone_from_drive.push(source.to_string_lossy().into()));
            self.gone.lock().expect("no worker panicked").push(self.inside(source).into());
        }
    }

    fn merge_attributes(
        &self,
        path: &Path,
        was: &Attributes,
        now: &Attributes,
        there: &Metadata,
    ) -> Result<()> {
        if was != now && !there.is_symlink() && self.is_brought_at(path, path)? {
            let destination = self.session.path.join(path);
            let drives = Attributes::of(&destination, there)?;
            self.merged(path, was, now, &drives).give_to(&destination, &drives)?;
        }
        Ok(())
    }

    pub(super) fn merged(
        &self,
        path: &Path,
        was: &Attributes,
        now: &Attributes,
        drives: &Attributes,
    ) -> Attributes {
        let (merged, differ) = was.merged(now, drives);
        if differ {
            let both = "its mode or an attribute was changed on both sides, and the drive's stays";
            self.or_problem::<()>(&self.source.join(path), Err(anyhow::anyhow!(both)));
        }
        merged
    }

    /// Returns whether it has gone from the drive.
    fn visit_folder(&self, path: &Path, found: &Metadata, level: &Level) -> Result<bool> {
        let (source, destination) = (self.source.join(path), self.session.path.join(path));
        let known = self.memory().brought(path).filter(|it| it.stamp.is_folder()).cloned();
        let Some(known) = known.filter(|_| !self.options.overwrite) else {
            if level.is_gone {
                self.make_way_for(path)?;
            }
            self.note_unfinished(folder::make(&source, &destination, self.options.overwrite)?);
            return self.remember_folder(path, found).map(|_| false);
        };
        let there = look_at(&destination)?;
        let now = self.remember_folder(path, found)?;
        let Some(there) = there else {
            self.note_gone(&source, level);
            return Ok(true);
        };
        ensure!(there.is_dir(), "the drive has a file of that name");
        self.merge_attributes(path, &known.attributes, &now, &there)?;
        self.note_unfinished(folder::open_up(&source, &destination)?);
        Ok(false)
    }

    /// Returns its attributes.
    pub(super) fn remember_folder(&self, path: &Path, found: &Metadata) -> Result<Attributes> {
        let source = self.source.join(path);
        let known = self.memory().brought(path).filter(|it| it.stamp.is_folder()).map(|it| it.file);
        let brought = Brought {
            stamp: Stamp::of(found),
            was_fresh: false,
            folder: Identity::of(&source.parent().unwrap_or(&source).metadata()?),
            attributes: Attributes::of(&source, found)?,
            hash: None,
            content: None,
            version: OpId::NONE,
            file: known.unwrap_or_else(|| id_of(&self.session.path.join(path))),
        };
        self.memory().settle(path, brought.clone());
        Ok(brought.attributes)
    }

    /// Makes the folders above `path` that the drive lacks.
    pub(super) fn make_way_for(&self, path: &Path) -> Result<()> {
        let mut above = Vec::from_iter(path.ancestors().skip(1));
        above.pop();
        for folder in above.into_iter().rev() {
            let (source, destination) = (self.source.join(folder), self.session.path.join(folder));
            match look_at(&destination)? {
                Some(there) => {
                    ensure!(there.is_dir(), "the drive has a file in place of its folder")
                }
                None => {
                    self.note_unfinished(folder::make(&source, &destination, false)?);
                    self.memory().set_id(folder, id_of(&destination));
                }
            }
        }
        Ok(())
    }

    fn note_unfinished(&self, folder: Option<folder::Unfinished>) {
        self.unfinished.lock().expect("no worker panicked").extend(folder);
    }
}

fn look_at(path: &Path) -> Result<Option<Metadata>> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found?)),
    }
}

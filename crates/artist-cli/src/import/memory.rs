//! What earlier imports of one source into one folder have brought, in the workstation's data folder.
//!
//! A row says that a file has been brought only once the hub has it. A crash loses the edits since the
//! last [`Memory::save`], and a file that is not remembered is never replaced or trashed.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, Metadata};
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use redb::{Database, DatabaseError, ReadableTable, TableDefinition};
use rushes_format::codec;
use rushes_ledger::{FileId, OpId, Position};
use rushes_workstation::control::Holding;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::attributes::Attributes;

const FOLDER: &str = "imports";
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows 1");
const POSITION: TableDefinition<(), (u64, u64)> = TableDefinition::new("position 1");
/// Every row is in memory anyway.
const CACHE_BYTES: usize = 16 << 20;
const SECRET_FILE: &str = "secret";
/// Linux dates only the first store to a mapped page, until it has written that page back. It does so
/// within about half a minute. Coarse clocks hide a second change for less.
const UNDATED_CHANGES: Duration = Duration::from_secs(120);

/// Tells a file or folder at the source from another that takes its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub inode: u64,
    /// Zero where the source does not say. A deleted file's inode may then be taken for it.
    pub born_ns: u64,
}

impl Identity {
    pub fn of(found: &Metadata) -> Self {
        let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Self { inode: found.ino(), born_ns: born.unwrap_or_default().as_nanos() as u64 }
    }

    /// The top folders of all camera cards look alike.
    pub fn is_telling(self) -> bool {
        self.inode > 1 || self.born_ns > 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Folder,
    File,
    Symlink,
}

/// A change to a file at the source changes this, unless it [is fresh](Self::is_fresh).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub identity: Identity,
    pub kind: Kind,
    pub len: u64,
    pub modified: (i64, i64),
    changed: (i64, i64),
}

impl Stamp {
    pub fn of(found: &Metadata) -> Self {
        let kind = match found.file_type() {
            it if it.is_dir() => Kind::Folder,
            it if it.is_symlink() => Kind::Symlink,
            _ => Kind::File,
        };
        Self {
            identity: Identity::of(found),
            kind,
            len: found.len(),
            modified: (found.mtime(), found.mtime_nsec()),
            changed: (found.ctime(), found.ctime_nsec()),
        }
    }

    pub fn is_folder(&self) -> bool {
        self.kind == Kind::Folder
    }

    /// Whether the file has changed so lately that a further change might leave this as it is.
    pub fn is_fresh(&self) -> bool {
        let changed = UNIX_EPOCH + Duration::from_secs(self.changed.0.try_into().unwrap_or(0));
        SystemTime::now().duration_since(changed).map_or(true, |age| age < UNDATED_CHANGES)
    }

    pub fn has_size_and_time_of(&self, other: &Self) -> bool {
        (self.kind, self.len, self.modified) == (other.kind, other.len, other.modified)
    }
}

/// One state of a file or folder at the source, and what it became in the drive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Brought {
    pub stamp: Stamp,
    /// The stamp was fresh when it was taken, so it says nothing of the bytes.
    #[serde(default)]
    pub was_fresh: bool,
    /// The source's folder that it was last seen in.
    pub folder: Identity,
    pub attributes: Attributes,
    /// Of its bytes, or a symlink's target. `None` for one that was in the drive already.
    #[serde(with = "serde_bytes")]
    pub hash: Option<[u8; 32]>,
    /// See [`Holding::content`].
    #[serde(with = "serde_bytes")]
    pub content: Option<[u8; 32]>,
    /// The last version in the drive that is known to have come from the source.
    pub version: OpId,
    /// What it is in the drive. Whatever else takes its path there is somebody's own.
    #[serde(default)]
    pub file: Option<FileId>,
}

impl Brought {
    pub fn is_held_by(&self, drive: &Holding) -> bool {
        let has_content = self.content.is_some() && drive.content == self.content;
        self.file == Some(drive.file) && (drive.version == self.version || has_content)
    }

    pub fn held_as(self, drive: &Holding) -> Self {
        Self { version: drive.version, file: Some(drive.file), ..self }
    }

    /// What a change from the source is built on. The hub makes a conflict unless it is the last version.
    pub fn base(&self, drive: Option<&Holding>) -> OpId {
        drive.filter(|it| self.is_held_by(it)).map_or(self.version, |it| it.version)
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Row {
    pub brought: Option<Brought>,
    /// It was about to be given its name, and may have been.
    pub intended: Option<Box<Brought>>,
    /// It was about to be moved to this path, in this folder of the source, and may have been.
    pub moving_to: Option<(OsString, Identity)>,
    /// The drive may have a copy under a hidden name.
    pub is_copying: bool,
    /// The first import found another file at its name, and left that alone.
    pub is_foreign: bool,
    /// Its deletion at the source has made a conflict, so people decide.
    pub is_contested: bool,
    /// An import has failed over its deletion in the drive at this time, in milliseconds.
    pub told_deletion: Option<i64>,
    /// An import has found it gone from the source, so another file of its name is no version of it.
    pub has_left: bool,
    /// It is a marker that the import has taken away, to bring it again last.
    pub withdrawn: Option<Withdrawal>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Withdrawal {
    ForAdditions,
    /// What has gone from the source beside it is then part of an earlier whole.
    ForReplacements,
}

impl Row {
    pub fn is_blank(&self) -> bool {
        self.brought.is_none() && self.intended.is_none() && !self.is_copying && !self.is_foreign
    }
}

/// Paths are from the top of the source. That has a row once an import has been through all of it.
pub struct Memory {
    database: Option<Database>,
    rows: BTreeMap<PathBuf, Row>,
    edited: BTreeSet<PathBuf>,
    /// Of the hub's log, with all that has been brought. Then whether that is on the disk.
    position: Option<(Position, bool)>,
    /// Another folder has been imported from this path, to this destination.
    pub has_namesake: bool,
}

impl Memory {
    /// Also keeps any other import of the same source into the same folder out.
    pub fn open(data: &Path, source: &Path, top: Identity, destination: &[u8]) -> Result<Self> {
        let (rows, edited) = Default::default();
        let mut memory = Self { database: None, rows, edited, position: None, has_namesake: false };
        if !top.is_telling() {
            return Ok(memory);
        }
        let pair = blake3::hash(&[destination, source.as_os_str().as_bytes()].concat());
        let folder = data.join(FOLDER).join(&pair.to_hex()[..32]);
        let path = folder.join(format!("{}-{}", top.inode, top.born_ns));
        let advice = || {
            let path = path.display();
            format!("cannot use {path}; without it, the import replaces and trashes nothing")
        };
        fs::create_dir_all(&folder).with_context(advice)?;
        memory.has_namesake = !path.exists() && fs::read_dir(&folder)?.next().is_some();
        create_whole(&path, |new| Ok(Database::create(new.path()).map(drop)?))
            .with_context(advice)?;
        let database = match Database::builder().set_cache_size(CACHE_BYTES).open(&path) {
            Err(DatabaseError::DatabaseAlreadyOpen) => bail!("the same import is running already"),
            opened => opened.with_context(advice)?,
        };
        memory.load(&database).with_context(advice)?;
        Ok(Self { database: Some(database), ..memory })
    }

    fn load(&mut self, database: &Database) -> Result<()> {
        // Only a writer can open a table that is not there yet.
        let transaction = database.begin_write()?;
        for item in transaction.open_table(ROWS)?.iter()? {
            let (key, row) = item?;
            self.rows.insert(OsStr::from_bytes(key.value()).into(), codec::decode(row.value())?);
        }
        let position = transaction.open_table(POSITION)?.get(())?.map(|it| it.value());
        self.position = position.map(|(index, hash)| (Position { index, hash }, true));
        Ok(())
    }

    pub fn position(&self) -> Option<Position> {
        self.position.map(|it| it.0)
    }

    pub fn set_position(&mut self, position: Position) {
        if self.position() != Some(position) {
            self.position = Some((position, false));
        }
    }

    pub fn rows(&self) -> &BTreeMap<PathBuf, Row> {
        &self.rows
    }

    /// The rows at and under `path`.
    pub fn under<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = (&'a PathBuf, &'a Row)> {
        self.rows.range(path.to_owned()..).take_while(move |(it, _)| it.starts_with(path))
    }

    pub fn brought(&self, path: &Path) -> Option<&Brought> {
        self.rows.get(path)?.brought.as_ref()
    }

    /// Whether the file that is now at `path`, in `folder`, has only its name in common with what was
    /// brought, as the next card's clip has.
    pub fn is_newcomer(&self, path: &Path, now: Identity, folder: Identity) -> bool {
        self.rows.get(path).is_some_and(|row| {
            let is_other =
                |it: &Brought| it.folder != folder || (row.has_left && it.stamp.identity != now);
            row.brought.as_ref().is_some_and(is_other)
        })
    }

    pub fn paths_where(&self, is_wanted: impl Fn(&Brought) -> bool) -> Vec<PathBuf> {
        let rows = self.rows.iter().filter(|(_, it)| it.brought.as_ref().is_some_and(&is_wanted));
        rows.map(|(path, _)| path.clone()).collect()
    }

    pub fn set_id(&mut self, path: &Path, file: Option<FileId>) {
        self.edit(path).brought.iter_mut().for_each(|it| it.file = file);
    }

    pub fn is_complete(&self) -> bool {
        self.brought("".as_ref()).is_some()
    }

    pub fn edit(&mut self, path: &Path) -> &mut Row {
        self.edited.insert(path.into());
        self.rows.entry(path.into()).or_default()
    }

    pub fn settle(&mut self, path: &Path, brought: Brought) {
        let row = self.edit(path);
        *row = Row { brought: Some(brought), told_deletion: row.told_deletion, ..Row::default() };
    }

    pub fn forget(&mut self, path: &Path) -> Option<Row> {
        self.edited.insert(path.into());
        self.rows.remove(path)
    }

    /// With all that is under it. `folder` is the one that `to` is in.
    pub fn move_rows(&mut self, from: &Path, to: &Path, folder: Identity) {
        for old in Vec::from_iter(self.under(from).map(|(path, _)| path.clone())) {
            let row = self.forget(&old).unwrap_or_default();
            *self.edit(&rebased(&old, from, to)) = Row { moving_to: None, ..row };
        }
        self.edit(to).brought.iter_mut().for_each(|it| it.folder = folder);
    }

    pub fn save(&mut self) -> Result<()> {
        let position = self.position.filter(|(_, is_saved)| !is_saved).map(|it| it.0);
        let has_changed = position.is_some() || !self.edited.is_empty();
        let Some(database) = self.database.as_ref().filter(|_| has_changed) else {
            return Ok(());
        };
        let write = || -> Result<()> {
            let transaction = database.begin_write()?;
            let mut table = transaction.open_table(ROWS)?;
            for path in &self.edited {
                let key = path.as_os_str().as_bytes();
                match self.rows.get(path).filter(|it| !it.is_blank()) {
                    Some(row) => table.insert(key, &codec::encode(row)[..])?,
                    None => table.remove(key)?,
                };
            }
            drop(table);
            if let Some(Position { index, hash }) = position {
                transaction.open_table(POSITION)?.insert((), (index, hash))?;
            }
            Ok(transaction.commit()?)
        };
        write().context("cannot record what has been imported, in the data folder")?;
        self.edited.clear();
        self.position.iter_mut().for_each(|(_, is_saved)| *is_saved = true);
        Ok(())
    }
}

/// Random, and the same for every import on this workstation.
pub fn own_secret(data: &Path) -> Result<blake3::Hash> {
    let path = data.join(FOLDER).join(SECRET_FILE);
    let read = || -> Result<_> {
        fs::create_dir_all(data.join(FOLDER))?;
        create_whole(&path, |mut new| Ok(new.write_all(&rand::random::<[u8; 32]>())?))?;
        Ok(blake3::hash(&fs::read(&path)?))
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

/// Unless it is there already. A kill leaves all of it or nothing.
fn create_whole(path: &Path, fill: impl FnOnce(&NamedTempFile) -> Result<()>) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    let imports = path.ancestors().find(|it| it.ends_with(FOLDER)).expect("it is in that folder");
    let new = NamedTempFile::new_in(imports)?;
    fill(&new)?;
    new.as_file().sync_all()?;
    match new.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.into()),
        _ => Ok(()),
    }
}

/// `path` is at or under `from`.
pub fn rebased(path: &Path, from: &Path, to: &Path) -> PathBuf {
    to.iter().chain(path.iter().skip(from.iter().count())).collect()
}

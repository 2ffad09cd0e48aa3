//! Replaces a damaged database with one of all its sound rows.
//!
//! The damaged one is set aside first, and is replaced by a rename, so a crash loses nothing more.

use std::cell::LazyCell;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rusqlite::types::Value;
use rusqlite::{Connection, ErrorCode, Row};

use super::database::{self, Database, checked, checksum};
use super::log::LogFiles;
use super::pages::Pages;
use super::{Table, Write, cut_off, seal, set_aside};

type Key = Vec<u8>;

/// How to go through one of SQLite's tables by its key.
struct Source {
    select: &'static str,
    key: &'static str,
    /// The least key that starts with these bytes.
    bound: fn(&[u8]) -> Value,
    /// A sound row's key, and the write that makes it again.
    read: fn(&Row) -> Option<(Key, Write)>,
}

const ROWS: Source = Source {
    select: "SELECT * FROM rows",
    key: "key",
    bound: |start| start.to_vec().into(),
    read: |row| {
        let ((key, value), stored) = (checked(row).ok()?, row.get::<_, Vec<u8>>(0).ok()?);
        let table = Table::ALL.into_iter().find(|table| *table as u8 == stored[0])?;
        Some((stored, Write::Row { table, key: key.into(), value: Some(value.into()) }))
    },
};

const SNAPSHOTS: Source = Source {
    select: "SELECT id, record, checksum FROM snapshots",
    key: "id",
    bound: |start| {
        let id = (0..8).fold(0, |id, at| id << 8 | u64::from(*start.get(at).unwrap_or(&0)));
        i64::try_from(id).unwrap_or(i64::MAX).into()
    },
    read: |row| {
        let (id, record) = (row.get::<_, i64>(0).ok()? as u64, row.get::<_, Vec<u8>>(1).ok()?);
        let is_sound = row.get(2) == Ok(checksum(&id.to_be_bytes(), &record));
        // The checksum does not cover `spooled`, and this is the answer that deletes nothing.
        is_sound
            .then(|| (id.to_be_bytes().into(), Write::PutSnapshot { id, spooled: true, record }))
    },
};

/// The folder's database, made again if it is damaged.
pub(super) fn open_sound(folder: &Path) -> anyhow::Result<Pages> {
    let path = folder.join("queue.db");
    // A read error looks like damage, and may pass.
    if let Ok(pages) = Pages::open(&path)
        && matches!(pages.database.verify(), Ok(Ok(())))
    {
        return Ok(pages);
    }
    let name = jiff::Timestamp::now().strftime("%Y%m%d-%H%M%S").to_string();
    let aside = LazyCell::new(|| set_aside::begin(folder, &name));
    let made_again = |damaged| {
        rebuild(folder, damaged, &aside)?;
        let pages = Pages::open(&path)?;
        pages.database.verify()?.map(|()| pages)
    };
    let opened = Pages::open(&path).and_then(|pages| match pages.database.verify()? {
        Ok(()) => Ok(pages),
        Err(damage) => {
            tracing::error!("queue.db is damaged: {damage:#}; keeping its sound rows");
            made_again(pages)
        }
    });
    match opened {
        Err(error) if is_of_first_page(&error) => {
            tracing::error!("queue.db cannot be opened: {error:#}; keeping its sound rows");
            replace_first_page(folder, &aside)?;
            made_again(Pages::open(&path)?)
        }
        opened => opened,
    }
}

/// Whether SQLite can make no sense of the header, or does not find the tables as they were made.
fn is_of_first_page(error: &anyhow::Error) -> bool {
    use ErrorCode::{DatabaseCorrupt, NotADatabase, ReadOnly, Unknown};
    error.downcast_ref().is_some_and(|error: &rusqlite::Error| {
        let code = error.sqlite_error_code();
        code.is_none_or(|code| matches!(code, NotADatabase | DatabaseCorrupt | ReadOnly | Unknown))
    })
}

/// It has only the header and where each table starts, which is the same in every queue.
fn replace_first_page(folder: &Path, aside: &Path) -> anyhow::Result<()> {
    /// With zeros there, SQLite goes by the file's length.
    const PAGE_COUNT: Range<usize> = 28..32;
    let model_path = empty_new_path(folder)?;
    let model = Pages::open(&model_path)?;
    model.database.verify()??;
    model.checkpoint()?;
    let page_bytes =
        model.database.0.pragma_query_value(None, "page_size", |it| it.get::<_, u32>(0))?;
    drop(model);
    let mut page = fs::read(model_path)?;
    page.truncate(page_bytes as usize);
    page[PAGE_COUNT].fill(0);

    let file = File::options().read(true).write(true).open(folder.join("queue.db"))?;
    let (mut old, wal) = (vec![0; page.len()], folder.join("queue.db-wal"));
    let _may_be_unreadable = file.read_exact_at(&mut old, 0);
    set_aside::keep(aside, "first-page", &old);
    set_aside::keep(aside, "wal", &fs::read(&wal).unwrap_or_default());
    remove_if_there(&wal)?;
    file.write_all_at(&page, 0)?;
    Ok(file.sync_all()?)
}

fn empty_new_path(folder: &Path) -> io::Result<PathBuf> {
    remove_if_there(&folder.join("queue.new.db-wal"))?;
    remove_if_there(&folder.join("queue.new.db")).map(|()| folder.join("queue.new.db"))
}

fn rebuild(folder: &Path, damaged: Pages, set_aside: &Path) -> anyhow::Result<()> {
    let [path, wal] = ["queue.db", "queue.db-wal"].map(|name| folder.join(name));
    let new_path = empty_new_path(folder)?;
    let (old, new) = (&damaged.database, Database::open(&new_path)?);

    // Which generations it holds cannot be trusted, but folding the last two again does no harm.
    let (mut salt, mut newest) = (None, 0);
    let salts = [old.log_state().map(|(salt, _)| salt), seal::spare_salt(&old.0)];
    for candidate in salts.into_iter().flatten() {
        let found = LogFiles::create(folder, candidate)?.newest_generation()?;
        if salt.is_none() || found > newest {
            (salt, newest) = (Some(candidate), found);
        }
    }
    let state = [salt.context("the salt of its log is lost")?, newest.saturating_sub(2)];
    new.0.execute("UPDATE log SET salt = ?, folded = ?", state.map(|it| it as i64))?;
    new.verify()??;
    let transaction = new.0.unchecked_transaction()?;
    [ROWS, SNAPSHOTS].iter().try_for_each(|source| source.copy(&old.0, &transaction))?;
    for page in cut_off::lower_pages(&old.0, &path)? {
        // The page is of one table at most, and gives the other no sound row.
        let copy = |it: &Source| it.copy_run(&old.0, &transaction, it.select, None).map(drop);
        cut_off::with_top_at(&old.0, page, || [ROWS, SNAPSHOTS].iter().try_for_each(copy))?;
    }
    transaction.pragma_update(None, "user_version", old.version()?)?;
    transaction.commit()?;
    new.0.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?;

    // SQLite would lay the old database's log over the new one.
    if let Err(error) = damaged.checkpoint() {
        tracing::warn!("the damaged database is set aside without its last change: {error:#}");
    }
    drop((damaged, new));
    remove_if_there(&set_aside.join("queue.db"))?;
    fs::hard_link(&path, set_aside.join("queue.db"))?;
    remove_if_there(&wal)?;
    [set_aside, folder].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
    fs::rename(new_path, path)?;
    Ok(File::open(folder)?.sync_all()?)
}

impl Source {
    /// After each damaged page it tries ever later keys until one can be reached, and goes from
    /// there in both directions.
    fn copy(&self, old: &Connection, new: &Connection) -> rusqlite::Result<()> {
        let Self { select, key, .. } = self;
        let onwards = format!("{select} WHERE {key} >= ? ORDER BY {key}");
        let back = format!("{select} WHERE {key} < ? ORDER BY {key} DESC");
        // With no key to look for, a damaged one in an upper page cannot lead it astray.
        let (mut last, mut has_ended) = self.copy_run(old, new, select, None)?;
        let mut from = last.take().unwrap_or(vec![0; 8]);
        while !has_ended && step_past(&mut from) {
            (last, has_ended) = self.copy_run(old, new, &onwards, Some(&from))?;
            if has_ended || last.is_some() {
                self.copy_run(old, new, &back, Some(&from))?;
            }
            from = last.take().unwrap_or_default().max(from);
        }
        Ok(())
    }

    /// Returns the last sound key, and whether the rows came to their end.
    fn copy_run(
        &self,
        old: &Connection,
        new: &Connection,
        sql: &str,
        start: Option<&[u8]>,
    ) -> rusqlite::Result<(Option<Vec<u8>>, bool)> {
        let mut select = old.prepare_cached(sql)?;
        let mut rows = select.query(rusqlite::params_from_iter(start.map(self.bound)))?;
        let mut last = None;
        loop {
            match rows.next() {
                Ok(Some(row)) => {
                    if let Some((key, write)) = (self.read)(row) {
                        database::apply(new, [&write])?;
                        last = Some(key);
                    }
                }
                ending => return Ok((last, ending.is_ok())),
            }
        }
    }
}

/// Makes it the least key that is above all those which start with it. False if there is none.
fn step_past(key: &mut Vec<u8>) -> bool {
    while key.pop_if(|last| *last == u8::MAX).is_some() {}
    key.last_mut().map(|last| *last += 1).is_some()
}

fn remove_if_there(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

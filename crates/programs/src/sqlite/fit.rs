//! What their bytes prove of a journal that has been copied to a database's side.
//!
//! Nothing in either names the other. But a transaction that changes the database's size, schema or
//! free pages rewrites its header, and raises a counter there by at most one.

use super::{DATABASE_MAGIC, JournalFile, Log, Patch, word};

const HEADER_BYTES: usize = 100;

/// Whether SQLite cannot have left the two side by side.
pub async fn is_ruled_out<J: JournalFile>(database: &J, journal: &J) -> Result<bool, J::Error> {
    // An encrypted database shows nothing.
    let Some(own) = Header::read(database, 0).await? else { return Ok(false) };
    if journal.open_transaction().await?.is_some() {
        let undoing = journal.rollback().await?;
        let is_possible = match Header::within(journal, &undoing).await? {
            Some(before) => own.counter.wrapping_sub(before.counter) <= 1,
            None => own.pages.is_none_or(|it| it <= undoing.database_pages || undoing.is_of_new()),
        };
        return Ok(!is_possible);
    }
    let mut log = Log::default();
    if log.catch_up(journal).await?.is_none() {
        return Ok(false);
    }
    let (mut first, mut is_checkpointed) = (None, false);
    for at in &log.database_headers {
        let header = Header::read(journal, *at).await?;
        is_checkpointed |= header.as_ref() == Some(&own);
        first = first.or(header);
    }
    // The database has one of the log's headers, or the one from before them.
    let is_possible = match first {
        Some(first) => {
            is_checkpointed
                || own.counter.wrapping_add(1) == first.counter
                || own.may_lead_uncounted_to(&first)
        }
        None => own.pages.is_none_or(|it| it == log.patch.database_pages),
    };
    Ok(!is_possible || own.page_bytes != log.patch.page_bytes)
}

impl Patch {
    /// Whether it undoes the making of a database, which had no header to keep.
    fn is_of_new(&self) -> bool {
        self.database_pages == 0
    }
}

#[derive(PartialEq, Eq)]
struct Header {
    page_bytes: u64,
    counter: u32,
    /// An old SQLite does not keep it true.
    pages: Option<u32>,
    free_pages: u32,
    schema_changes: u32,
    shrinks_itself: bool,
}

impl Header {
    /// In `WAL` mode a connection raises the counter only once. A `VACUUM` changes the schema.
    fn may_lead_uncounted_to(&self, next: &Self) -> bool {
        let may_have_size = self.shrinks_itself || self.pages <= next.pages;
        self.counter == next.counter
            && (self.schema_changes < next.schema_changes
                || (self.schema_changes == next.schema_changes && may_have_size))
    }

    async fn read<J: JournalFile>(file: &J, at: u64) -> Result<Option<Self>, J::Error> {
        let bytes = file.read(at, HEADER_BYTES as u64).await?;
        Ok(bytes.filter(|it| it.starts_with(DATABASE_MAGIC)).and_then(|it| {
            // Some ciphers leave the magic plain, and hide the rest.
            it[72..92].iter().all(|it| *it == 0).then(|| Self {
                page_bytes: u64::from(it[16]) << 8 | u64::from(it[17]) << 16,
                counter: word(&it, 24),
                free_pages: word(&it, 36),
                schema_changes: word(&it, 40),
                shrinks_itself: word(&it, 52) != 0,
                pages: Some(word(&it, 28)).filter(|n| *n > 0 && word(&it, 92) == word(&it, 24)),
            })
        }))
    }

    async fn within<J: JournalFile>(journal: &J, patch: &Patch) -> Result<Option<Self>, J::Error> {
        let Some(at) = patch.pages.get(&1) else { return Ok(None) };
        Self::read(journal, *at).await
    }
}

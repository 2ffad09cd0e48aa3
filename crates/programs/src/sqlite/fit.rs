//! What their bytes prove of a journal that has been copied to a database's side.
//!
//! Nothing in either names the other. But a transaction that changes the database's size, schema or
//! free pages rewrites its header, and raises a counter there by at most one.

use std::collections::BTreeSet;

use super::{DATABASE_MAGIC, JournalFile, Log, Patch, word};

const HEADER_BYTES: usize = 100;

const INDEX_INTERIOR: u8 = 2;
const TABLE_INTERIOR: u8 = 5;
const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// SQLite cannot have left the two side by side.
    Impossible,
    /// The journal adds rows, and changes none that the database has.
    OnlyAdds,
    Unproved,
}

pub async fn fit<J: JournalFile>(database: &J, journal: &J) -> Result<Fit, J::Error> {
    // An encrypted database shows nothing.
    let Some(own) = Header::read(database, 0).await? else { return Ok(Fit::Unproved) };
    if journal.open_transaction().await?.is_some() {
        let undoing = journal.rollback().await?;
        let is_possible = match Header::within(journal, &undoing).await? {
            Some(before) => own.counter.wrapping_sub(before.counter) <= 1,
            None => own.pages.is_none_or(|it| it <= undoing.database_pages || undoing.is_of_new()),
        };
        return Ok(if is_possible { Fit::Unproved } else { Fit::Impossible });
    }
    let mut log = Log::default();
    if log.catch_up(journal).await?.is_none() {
        return Ok(Fit::Unproved);
    }
    let (mut first, mut is_checkpointed) = (None, false);
    for at in &log.database_headers {
        let header = Header::read(journal, *at).await?;
        is_checkpointed |= header.as_ref() == Some(&own);
        first = first.or(header);
    }
    // The database has one of the log's headers, or the one from before them.
    let (is_possible, precedes) = match first {
        Some(first) => {
            let precedes = own.counter.wrapping_add(1) == first.counter;
            (precedes || is_checkpointed || own.may_lead_uncounted_to(&first), precedes)
        }
        None => (own.pages.is_none_or(|it| it == log.patch.database_pages), true),
    };
    Ok(if !is_possible || own.page_bytes != log.patch.page_bytes {
        Fit::Impossible
    } else if precedes && only_adds(database, &own, journal, &log.patch).await? {
        Fit::OnlyAdds
    } else {
        Fit::Unproved
    })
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
    reserved_bytes: u8,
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
                reserved_bytes: it[20],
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

/// Whether the log has every row of the pages that it replaces, and brings back none that was deleted.
async fn only_adds<J: JournalFile>(
    database: &J,
    header: &Header,
    log: &J,
    patch: &Patch,
) -> Result<bool, J::Error> {
    let usable_bytes = patch.page_bytes as usize - usize::from(header.reserved_bytes);
    let parse = |bytes: &[u8], offset| Page::parse(&bytes[..usable_bytes], offset == 0);
    let mut missing = BTreeSet::new();
    for (at, offset) in patch.runs() {
        let Some(old) = database.read(offset, patch.page_bytes).await? else { break };
        let Some(new) = log.read(at, patch.page_bytes).await? else { return Ok(false) };
        match parse(&old, offset).zip(parse(&new, offset)) {
            Some((old, new)) if old.may_grow_into(&new) => missing.extend(old.rows),
            _ => return Ok(false),
        }
    }
    for (at, offset) in patch.runs() {
        let page = log.read(at, patch.page_bytes).await?.and_then(|it| parse(&it, offset));
        page.iter().flat_map(|it| &it.rows).for_each(|row| _ = missing.remove(row));
    }
    Ok(missing.is_empty() && database.size() <= patch.database_bytes())
}

/// A page of a table or an index.
struct Page {
    is_leaf: bool,
    /// The hash of each.
    rows: Vec<[u8; 32]>,
    /// Removing a cell leaves a pointer just past the others, where there were zeros. Emptying a table may not.
    may_have_lost_a_row: bool,
}

impl Page {
    fn parse(bytes: &[u8], is_first: bool) -> Option<Self> {
        let short = |at| Some(usize::from(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?)));
        let start = if is_first { HEADER_BYTES } else { 0 };
        let kind = *bytes.get(start)?;
        let child_bytes = match kind {
            INDEX_LEAF | TABLE_LEAF => 0,
            INDEX_INTERIOR | TABLE_INTERIOR => 4,
            _ => return None,
        };
        let first = start + 8 + child_bytes;
        let end = first + 2 * short(start + 3)?;
        let pointers: Vec<_> = (first..end).step_by(2).map(short).collect::<Option<_>>()?;
        let hash = |at: &usize| {
            let cell = bytes.get(at + child_bytes..)?;
            Some(blake3::hash(cell.get(..cell_bytes(cell, kind, bytes.len() as u64)?)?).into())
        };
        let has_rows = kind != TABLE_INTERIOR;
        let rows = pointers.iter().filter(|_| has_rows).map(hash).collect::<Option<_>>()?;
        let is_full = (end..end + 2).contains(&short(start + 5)?);
        let may_have_lost_a_row = has_rows && (end == first || (!is_full && short(end)? != 0));
        Some(Self { is_leaf: child_bytes == 0, rows, may_have_lost_a_row })
    }

    fn may_grow_into(&self, later: &Self) -> bool {
        (self.is_leaf || !later.is_leaf) && (!self.may_have_lost_a_row || self.rows == later.rows)
    }
}

/// Without the number of a child page.
fn cell_bytes(cell: &[u8], kind: u8, usable: u64) -> Option<usize> {
    let (payload, mut head_bytes) = varint(cell)?;
    let (least, mut most) = ((usable - 12) * 32 / 255 - 23, (usable - 12) * 64 / 255 - 23);
    if kind == TABLE_LEAF {
        head_bytes += varint(&cell[head_bytes..])?.1;
        most = usable - 35;
    }
    if payload <= most {
        return Some(head_bytes + payload as usize);
    }
    // The rest is in a chain of pages, of which the cell has the first one's number.
    let local = least + (payload - least) % (usable - 4);
    Some(head_bytes + if local <= most { local } else { least } as usize + 4)
}

/// With its length.
fn varint(bytes: &[u8]) -> Option<(u64, usize)> {
    let mut value = 0;
    for (at, byte) in bytes.iter().enumerate().take(8) {
        value = value << 7 | u64::from(byte & 0x7f);
        if byte & 0x80 == 0 {
            return Some((value, at + 1));
        }
    }
    Some((value << 8 | u64::from(*bytes.get(8)?), 9))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_can_be_read_as_a_page() {
        let (mut noise, mut parsed) = (blake3::Hasher::new().finalize_xof(), 0);
        for round in 0..100_000 {
            let mut page = vec![0; [257, 512, 1024][round % 3]];
            noise.fill(&mut page);
            page[0] = [INDEX_INTERIOR, TABLE_INTERIOR, INDEX_LEAF, TABLE_LEAF][round % 4];
            if round % 5 > 0 {
                (page[3], page[4], page[8], page[12]) = (0, 1, page[8] % 5, page[12] % 5);
            }
            parsed += usize::from(Page::parse(&page, false).is_some_and(|it| !it.rows.is_empty()));
            Page::parse(&page, true);
        }
        assert!(parsed > 10_000, "{parsed}");
    }
}

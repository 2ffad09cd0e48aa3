//! How far the search of a bucket that may have gone back has come, and what it has not found.

use rushes_format::BlockId;

use crate::limits::MAX_LISTED_IDS;
use crate::rows::Rows;
use crate::tree::Tree;
use crate::{
    Cursor, FileId, Page, Shortfall, Stocktaking, Tables, bucket_record, keys, loss_noted_at,
};

pub(crate) fn setback(tables: &impl Tables) -> u64 {
    loss_noted_at(tables).0.wrapping_add(bucket_record(tables).replaced_at.unwrap_or(0))
}

/// Each setback begins it again.
pub(super) fn progress(tables: &impl Tables) -> Stocktaking {
    let last: Stocktaking = tables.row(keys::STOCKTAKING).unwrap_or_default();
    match setback(tables) {
        setback if setback == last.setback => last,
        setback => Stocktaking { setback, next: Some(Cursor::default()) },
    }
}

/// Each with whether it is still kept. What has expired or been purged must not be asked for.
pub(super) fn shortfalls(tables: &impl Tables, from: &Cursor) -> Page<(Shortfall, bool)> {
    let page = tables.rows(keys::SHORTFALLS, from, MAX_LISTED_IDS);
    page.filter_map(|it| Some((it, is_kept(tables, it))))
}

/// A restore may have made a later version of the same blocks.
pub(super) fn is_kept(tables: &impl Tables, Shortfall { id, root }: Shortfall) -> bool {
    let version = tables.version(id.0, id.1).filter(|it| it.expired.is_none());
    version.and_then(|it| it.content?.blocks()).is_some_and(|it| it.root == root)
        || roots_of(tables, id.0).any(|it| it == root)
}

/// Of its unexpired versions, from the newest.
pub(super) fn roots_of(tables: &impl Tables, file: FileId) -> impl Iterator<Item = BlockId> {
    let stored = tables.stored(file);
    let numbers = (1..=stored.as_ref().map_or(0, |it| it.history_length)).rev();
    let versions = numbers.filter_map(move |number| tables.version(file, number));
    let earlier = versions.filter(|it| it.expired.is_none()).filter_map(|it| it.content);
    let current = stored.filter(|it| it.is_live()).map(|it| it.entry.content);
    current.into_iter().chain(earlier).filter_map(|it| Some(it.blocks()?.root))
}

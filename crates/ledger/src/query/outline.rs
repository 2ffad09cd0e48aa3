//! The small folders below a folder: the ones that a path is likely to lead through.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use super::View;
use crate::access::Caller;
use crate::rows::Rows;
use crate::tree::Stored;
use crate::{Actor, Cursor, Entry, FileId, Tables, keys};

const MAX_FOLDERS_SEEN: usize = 64;
const MAX_ENTRIES: usize = 256;
/// A longer folder is more likely the end of a path, such as one of frames.
const MAX_ENTRIES_EACH: usize = 96;

/// Whole listings, nearest first, of folders under `top`. Empty unless `asker` may see `top`.
pub fn outline(tables: &impl Tables, asker: &Actor, top: FileId) -> Vec<(FileId, Vec<Entry>)> {
    let Ok(caller) = Caller::identify(tables, asker) else { return Vec::new() };
    // Access is by project, so what is under a folder other than the root is as visible as it is.
    if top == FileId::ROOT || (View { tables, caller }).find(top).is_none() {
        return Vec::new();
    }
    let (mut listings, mut room, mut next) = (Vec::new(), MAX_ENTRIES, VecDeque::from([top]));
    for _ in 0..MAX_FOLDERS_SEEN {
        let Some(folder) = next.pop_front() else { break };
        let limit = if folder == top { MAX_ENTRIES } else { room.min(MAX_ENTRIES_EACH) };
        let Some(entries) = listing_within(tables, folder, limit) else { continue };
        next.extend(entries.iter().filter(|entry| entry.is_folder()).map(|entry| entry.id));
        if folder != top {
            room -= entries.len();
            listings.push((folder, entries));
        }
    }
    listings
}

/// It counts first, so that a folder which is too long is not decoded.
fn listing_within(tables: &impl Tables, folder: FileId, limit: usize) -> Option<Vec<Entry>> {
    (!has_over(tables, folder, limit)).then_some(())?;
    let page = tables.page::<Stored>(&keys::children(folder), &Cursor::default());
    page.next.is_none().then(|| page.items.into_iter().map(|stored| stored.entry).collect())
}

pub(super) fn has_over(tables: &impl Tables, folder: FileId, names: usize) -> bool {
    let (children, mut count) = (keys::children(folder), 0);
    tables.scan(&children, &keys::end_of(&children), &mut |_, _| {
        count += 1;
        if count > names { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    count > names
}

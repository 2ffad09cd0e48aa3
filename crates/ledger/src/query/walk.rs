//! A depth-first walk under a folder that can stop after any row, and go on from a cursor.

use std::ops::ControlFlow;

use rushes_format::codec;
use serde::{Deserialize, Serialize};

use super::View;
use crate::limits::{MAX_PAGE_BYTES, MAX_PAGE_ITEMS};
use crate::rows::decode;
use crate::tree::{Stored, Tree};
use crate::{ByteBuf, Cursor, FileId, Page, Refusal, Tables, keys};

#[derive(Clone, Copy)]
pub(super) enum Reach {
    /// The folder's own live entries.
    Children,
    Live,
    /// What is in the trash, and the live folders on the way to it.
    Trash,
    /// In each folder the live come first, so a restore frees a name before it refills it.
    Both,
}

/// What one page may still look at and hold.
#[derive(Default)]
pub(super) struct Budget {
    rows: usize,
    bytes: usize,
}

impl Budget {
    pub fn spend_row(&mut self) -> bool {
        self.rows += 1;
        self.rows <= MAX_PAGE_ITEMS && self.bytes <= MAX_PAGE_BYTES
    }

    pub fn spend_bytes(&mut self, item: &impl Serialize) {
        self.bytes += codec::encode(item).len();
    }
}

/// One folder's rows that are still to be visited.
#[derive(Serialize, Deserialize)]
struct Frame {
    folder: FileId,
    in_trash: bool,
    from: Cursor,
}

/// A cursor comes from the asker and may name any folder, so `visit` checks rights for each stored file.
/// Only the size of a request bounds its depth, as earlier releases let moves nest folders without end.
pub(super) fn walk<T: Tables, Item: Serialize>(
    view: &View<T>,
    under: FileId,
    reach: Reach,
    from: &Cursor,
    mut visit: impl FnMut(Stored) -> Option<Item>,
) -> Result<Page<Item>, Refusal> {
    let mut stack = Vec::new();
    if from.0.is_empty() {
        enter(&mut stack, under, reach);
    } else {
        stack =
            codec::decode(&from.0).map_err(|_| Refusal::Invalid("the cursor is damaged".into()))?;
    }

    let (mut items, mut budget) = (Vec::new(), Budget::default());
    while budget.spend_row()
        && let Some(frame) = stack.pop()
    {
        // The cursor holds names, so it must not pass through a folder that the asker cannot see.
        if !view.sees(frame.folder) {
            continue;
        }
        let Some((stored, from)) = step(view, &frame) else { continue };
        let is_visited = !(frame.in_trash && stored.is_live() && matches!(reach, Reach::Both));
        stack.push(Frame { from, ..frame });
        if is_visited {
            if stored.entry.is_folder() && !matches!(reach, Reach::Children) {
                enter(&mut stack, stored.entry.id, reach);
            }
            items.extend(visit(stored).inspect(|item| budget.spend_bytes(item)));
        }
    }
    let next = (!stack.is_empty()).then(|| Cursor(ByteBuf::from(codec::encode(&stack))));
    Ok(Page { items, next })
}

fn enter(stack: &mut Vec<Frame>, folder: FileId, reach: Reach) {
    let tables: &[bool] = match reach {
        Reach::Children | Reach::Live => &[false],
        Reach::Trash => &[true],
        Reach::Both => &[true, false],
    };
    stack.extend(tables.iter().map(|&in_trash| Frame {
        folder,
        in_trash,
        from: Cursor::default(),
    }));
}

/// The frame's next stored file, and the cursor just after it. Stale trash marks are passed over, and so
/// is what the asker may not see in the root or the trash, whose names would otherwise show in the cursor.
fn step<T: Tables>(view: &View<T>, frame: &Frame) -> Option<(Stored, Cursor)> {
    let prefix = if frame.in_trash { keys::trash_in } else { keys::children }(frame.folder);
    let mut from = [&prefix, &frame.from.0[..]].concat();
    loop {
        let mut first = None;
        view.tables.scan(&from, &keys::end_of(&prefix), &mut |key, row| {
            first = Some((key.to_vec(), row.to_vec()));
            ControlFlow::Break(())
        });
        let (key, row) = first?;
        from = [&key[..], b"\0"].concat();
        let is_marked =
            |it: &Stored| key == keys::trash(it.entry.parent, &it.entry.name, it.entry.id);
        let stored = match frame.in_trash {
            true => view.tables.stored(decode(&row)).filter(is_marked),
            false => Some(decode(&row)),
        };
        let is_seen =
            |it: &Stored| (frame.folder != FileId::ROOT && it.is_live()) || view.sees(it.entry.id);
        if let Some(stored) = stored.filter(is_seen) {
            return Some((stored, Cursor(ByteBuf::from(&from[prefix.len()..]))));
        }
    }
}

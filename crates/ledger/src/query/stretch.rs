//! The names around one, in a folder that is too wide to be worth listing for one file.

use serde::{Deserialize, Serialize};

use super::View;
use super::outline::has_over;
use crate::access::Caller;
use crate::limits::MAX_NAME_BYTES;
use crate::rows::Rows;
use crate::tree::Stored;
use crate::{Actor, Cursor, Entry, FileId, NameKey, Spot, Tables, keys};

/// All of a folder's entries from one key up to another, or to its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub from: NameKey,
    pub until: Option<NameKey>,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
pub struct StretchSizes {
    /// A folder with no more names than this is listed whole, and so can be used offline.
    pub whole_up_to: usize,
    pub entries: usize,
}

impl StretchSizes {
    pub const USUAL: Self = Self { whole_up_to: 10_000, entries: 512 };
}

/// It covers `spot`, and some frames before it. `None` if the folder is to be listed in the usual way.
pub fn stretch(
    tables: &impl Tables,
    asker: &Actor,
    spot: &Spot,
    sizes: StretchSizes,
) -> Option<Stretch> {
    // Folding a name can lengthen it.
    (spot.folder != FileId::ROOT && spot.key.0.len() <= 4 * MAX_NAME_BYTES).then_some(())?;
    let caller = Caller::identify(tables, asker).ok()?;
    View { tables, caller }.find(spot.folder).filter(|it| it.deleted.is_none())?;
    has_over(tables, spot.folder, sizes.whole_up_to).then_some(())?;
    let children = keys::children(spot.folder);
    let starts = earlier_frame(&spot.key, sizes.entries as u64 / 4).into_iter();
    starts.chain([spot.key.clone()]).find_map(|from| {
        let page = tables.rows::<Stored>(&children, &Cursor(from.0.clone().into()), sizes.entries);
        let until = page.next.map(|next| NameKey(next.0.into_vec()));
        let entries = page.items.into_iter().map(|it| it.entry).collect();
        until.as_ref().is_none_or(|it| spot.key < *it).then_some(Stretch { from, until, entries })
    })
}

/// The key with its last number lowered, leaving out an extension such as `jp2`.
fn earlier_frame(NameKey(key): &NameKey, by: u64) -> Option<NameKey> {
    let stem = key.iter().rposition(|it| *it == b'.').map_or(&key[..], |dot| &key[..dot]);
    let end = stem.iter().rposition(u8::is_ascii_digit)? + 1;
    let width = key[..end].iter().rev().take_while(|it| it.is_ascii_digit()).count();
    let number: u64 = str::from_utf8(&key[end - width..end]).ok()?.parse().ok()?;
    let digits = format!("{:0width$}", number.saturating_sub(by));
    Some(NameKey([&key[..end - width], digits.as_bytes(), &key[end..]].concat()))
}

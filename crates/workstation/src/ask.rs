//! Questions to the hub, answered from no earlier in its log than this machine has already seen.

use rushes_format::BlockId;
use rushes_hub_api::{HubError, Paged};
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{Answer, Cursor, DrivePath, Located, Query, Time};

use crate::Parts;

/// Bounds the memory of one command. Asking about a smaller folder gets round it.
pub(crate) const MAX_ITEMS: usize = 1_000_000;

pub(crate) async fn pages<T: Paged>(
    parts: &Parts,
    query: impl Fn(Cursor) -> Query,
) -> Result<Vec<T>, HubError> {
    let (mut items, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(from) = next {
        let page = T::page(one(parts, query(from)).await?).ok_or_else(HubError::wrong_reply)?;
        items.extend(page.items);
        if items.len() > MAX_ITEMS {
            return Err(HubError::TooLarge);
        }
        next = page.next;
    }
    Ok(items)
}

/// For [`Query::File`] and [`Query::Lookup`].
pub(crate) async fn file(parts: &Parts, query: Query) -> Result<Located, HubError> {
    match one(parts, query).await? {
        Answer::File(located) => Ok(*located),
        _ => Err(HubError::wrong_reply()),
    }
}

pub(crate) async fn whereabouts(parts: &Parts, path: &DrivePath) -> Result<DrivePath, HubError> {
    match one(parts, Query::Whereabouts(path.clone())).await? {
        Answer::Whereabouts(path) => Ok(path),
        _ => Err(HubError::wrong_reply()),
    }
}

/// Now, on the clock that versions are dated by.
pub(crate) async fn log_time(parts: &Parts) -> Result<Time, HubError> {
    // An idle log's time stands still, so it is given an entry that changes nothing.
    parts.hub.archived(Vec::new()).await?;
    crate::follow::catch_up(parts).await?;
    match one(parts, Query::Totals).await? {
        Answer::Totals(totals) => Ok(totals.time),
        _ => Err(HubError::wrong_reply()),
    }
}

pub(crate) async fn are_archived(parts: &Parts, roots: &[BlockId]) -> Result<bool, HubError> {
    for roots in roots.chunks(MAX_LISTED_IDS) {
        if one(parts, Query::UnarchivedAmong(roots.into())).await? != Answer::Roots(Vec::new()) {
            return Ok(false);
        }
    }
    Ok(true)
}

pub(crate) async fn one(parts: &Parts, query: Query) -> Result<Answer, HubError> {
    let seen = parts.local.peek(|drive| drive.position());
    Ok(parts.hub.query(query, seen).await?.value)
}

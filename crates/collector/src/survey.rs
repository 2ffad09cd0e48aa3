//! What the hub has, and what the bucket has.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use rushes_format::BlockId;
use rushes_format::bars::{BLOCKS_PATH, ObjectName, SPARES_PATH};
use rushes_ledger::limits::ROUND_INTERVAL;
use rushes_ledger::{Answer, Appraisal, Cursor, Query, Time};

use crate::World;
use crate::count::{ID, Ids};
use crate::sorted::{Scratch, Set, Sorter};

/// Of the 256 folders of blocks. A month of rounds then lists them all.
const FOLDERS_PER_ROUND: u64 = 9;
/// If those have fewer objects than this, the bucket is small enough to list whole.
const MIN_SHARE: u64 = 3_000;

/// An id, and then the number of its spare.
pub const NAME: usize = ID + 8;

pub fn record_of(name: ObjectName) -> [u8; NAME] {
    let mut record = [0; NAME];
    record[..ID].copy_from_slice(&name.id.0);
    record[ID..].copy_from_slice(&name.spare.to_be_bytes());
    record
}

pub fn name_of(record: &[u8; NAME]) -> ObjectName {
    let (id, spare) = record.first_chunk().zip(record.last_chunk()).expect("both fit");
    ObjectName { id: BlockId(*id), spare: u64::from_be_bytes(*spare) }
}

/// Passes on every version that has blocks, a page at a time.
pub async fn versions(
    world: &impl World,
    mut take: impl AsyncFnMut(Vec<Appraisal>) -> Result<()>,
) -> Result<()> {
    let mut next = Some(Cursor::default());
    while let Some(from) = next {
        let answer = world.ask_hub(Query::Appraisals { trial: None, from }).await?;
        let Answer::Appraisals(page) = answer else { bail!("the hub gave the wrong answer") };
        take(page.items).await?;
        next = page.next;
    }
    Ok(())
}

pub async fn held(
    world: &impl World,
    scratch: &Scratch,
    query: fn(Cursor) -> Query,
) -> Result<Ids> {
    let (mut held, mut next) = (Sorter::new(scratch), Some(Cursor::default()));
    while let Some(from) = next {
        let answer = world.ask_hub(query(from)).await?;
        let Answer::HeldBlocks(page) = answer else { bail!("the hub gave the wrong answer") };
        page.items.into_iter().try_for_each(|id| held.push(id.0))?;
        next = page.next;
    }
    Ok(held.finish()?)
}

/// The blocks of a history that was lost at `recovered` are in no version, and a workstation that has
/// not renewed since may yet bring its saves back. Returns the time before which they were written.
pub async fn salvageable_until(world: &impl World, recovered: Time) -> Result<Time> {
    if recovered == Time::ZERO {
        return Ok(Time::ZERO);
    }
    let Answer::Spans(spans) = world.ask_hub(Query::Spans).await? else {
        bail!("the hub gave the wrong answer")
    };
    let is_awaited = spans.iter().any(|it| !it.is_given_up && it.since < recovered);
    // The bucket's clock is not the hub's.
    Ok(if is_awaited { recovered + ROUND_INTERVAL } else { Time::ZERO })
}

/// Every spare, and some folders of plain names.
pub struct Listing {
    /// By the first byte of their ids.
    pub folders: BTreeSet<u8>,
    pub count: u64,
    pub old: Set<NAME>,
    /// A save that is still on its way may well be about to need these.
    pub young: Set<NAME>,
}

pub async fn listing(
    world: &impl World,
    scratch: &Scratch,
    (round, is_whole): (u64, bool),
    orphaned: Range<Time>,
) -> Result<Listing> {
    let (mut old, mut young) = (Sorter::new(scratch), Sorter::new(scratch));
    if is_whole {
        world.discard_unfinished("v1", orphaned.end).await?;
    }
    let mut list = async |folder: String| {
        if !is_whole {
            world.discard_unfinished(&folder, orphaned.end).await?;
        }
        let (mut objects, mut count) = (pin!(world.list(folder)), 0);
        while let Some((path, written)) = objects.try_next().await? {
            let Some(name) = ObjectName::parse(&path) else { continue };
            if orphaned.contains(&written) { &mut old } else { &mut young }
                .push(record_of(name))?;
            count += 1;
        }
        anyhow::Ok(count)
    };
    let (mut count, mut folders) = (list(SPARES_PATH.into()).await?, BTreeSet::new());
    let mut share = 0;
    for turn in (0..FOLDERS_PER_ROUND).filter(|_| !is_whole) {
        let folder = round.wrapping_mul(FOLDERS_PER_ROUND).wrapping_add(turn) as u8;
        share += list(format!("{BLOCKS_PATH}/{folder:02x}")).await?;
        folders.insert(folder);
    }
    if share < MIN_SHARE {
        (share, folders) = (list(BLOCKS_PATH.into()).await?, (0..=u8::MAX).collect());
    }
    count += share;
    Ok(Listing { folders, count, old: old.finish()?, young: young.finish()? })
}

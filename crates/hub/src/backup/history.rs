//! Reading the hub's history out of the bucket: a state from a disk or a backup, and then the log.
//!
//! Every such state is a prefix of the one history, so any will do that the log still reaches.
//! Calls block.

use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, ensure};
use futures::{StreamExt, stream};
use rushes_ledger::knows;
use rushes_store::{Bucket, LogSurvey};
use tokio_util::task::AbortOnDropHandle;

use super::access::Outage;
use super::{Manifest, Shelf, released, wait_for};
use crate::replica::{Rebuilt, State, Stopped};

/// A day's segments take a minute from a bucket that is 60 ms away.
const SEGMENTS_FETCHED_AT_ONCE: usize = 64;

/// Told how many parts or segments have been read, and of how many.
pub type Progress = Box<dyn Fn(u64, u64) + Send + Sync>;

/// What the bucket held at one moment.
pub struct History {
    pub shelf: Arc<Shelf>,
    /// Newest first.
    pub backups: Vec<Manifest>,
    pub log: LogSurvey,
    pub progress: Progress,
}

pub struct Latest {
    pub rebuilt: Rebuilt,
    /// `None` for the replica's own disk.
    pub base: Option<Manifest>,
    /// Why it is not all that was ever confirmed.
    pub loss: Option<Error>,
}

impl History {
    pub async fn read(shelf: Arc<Shelf>, progress: Progress) -> Result<Self> {
        let backups = shelf.list().await?;
        Ok(Self { log: shelf.access.survey_log().await?, shelf, backups, progress })
    }

    pub fn highest_rank(&self) -> u64 {
        self.backups.iter().map(|it| it.rank).max().unwrap_or(0)
    }

    /// Whether an earlier release wrote all of it.
    pub fn is_released(&self) -> bool {
        self.backups.first().is_some_and(|newest| newest.segment.is_none())
    }

    /// The latest state that can be had. An outage is a failure, and never a loss.
    pub fn rebuild(&self, stopped: &Stopped) -> Result<Latest> {
        let disk = stopped.has_state().then_some(None);
        let (mut furthest, mut first_fault) = (None, None);
        for base in disk.into_iter().chain(self.backups.iter().map(Some)) {
            match self.rebuild_from(stopped, base) {
                Ok(latest @ Latest { loss: None, .. }) => return Ok(latest),
                Ok(latest) if base.is_none() => furthest = Some(latest.index()),
                // An older backup would meet the same hole.
                Ok(latest) if furthest < Some(latest.index()) => return Ok(latest),
                Ok(_) => break,
                Err(error) if base.is_none() || is_no_damage(&error) => return Err(error),
                Err(error) => {
                    tracing::warn!("{error:#}");
                    first_fault.get_or_insert(error);
                }
            }
        }
        match furthest {
            Some(_) => self.rebuild_from(stopped, None),
            None => Err(first_fault.unwrap_or_else(|| anyhow!("the bucket holds no backup"))),
        }
    }

    fn rebuild_from(&self, stopped: &Stopped, base: Option<&Manifest>) -> Result<Latest> {
        let rebuilt = base.map_or_else(|| stopped.copy_state(), |it| self.import(stopped, it))?;
        match self.replay(&rebuilt.state)? {
            Err(error) if is_no_damage(&error) => Err(error),
            replayed => Ok(Latest { rebuilt, base: base.cloned(), loss: replayed.err() }),
        }
    }

    pub fn import(&self, stopped: &Stopped, backup: &Manifest) -> Result<Rebuilt> {
        let parts = (0..backup.parts).map(|index| {
            (self.progress)(index, backup.parts);
            wait_for(self.shelf.part(backup, index))
        });
        stopped.import(parts).with_context(|| format!("cannot restore backup {}", backup.number))
    }

    /// The inner failure says why `state`, which is sound, falls short of the log's end.
    fn replay(&self, state: &State) -> Result<Result<()>> {
        if self.is_released()
            && state.view().bookmark().segment == 0
            && let Err(damage) = released::replay(&self.shelf, self.backups[0].rank, state)
        {
            return Ok(Err(damage));
        }
        let (start, last) = (state.view().bookmark().segment, self.log.last);
        let fetch = |number| {
            let shelf = self.shelf.clone();
            AbortOnDropHandle::new(tokio::spawn(
                async move { (number, shelf.segment(number).await) },
            ))
        };
        // The first is one that the state has, to show that both are of one history.
        let numbers = stream::iter(start.min(last).max(1)..=last);
        let mut segments = numbers.map(fetch).buffered(SEGMENTS_FETCHED_AT_ONCE);
        while let Some((number, segment)) = wait_for(segments.next()).transpose()? {
            match segment? {
                None if number <= start => {}
                Some(it) if number <= start && knows(&state.view(), it.after) => {}
                Some(it) if it.follows(state.view().bookmark()) => {
                    it.replay(state)?;
                    state.flush_if_large()?;
                    (self.progress)(number - start, last - start);
                }
                Some(_) => {
                    return Ok(Err(anyhow!("segment {number} of {last} is of another history")));
                }
                None => {
                    if wait_for(self.shelf.access.fetch_segment(number))?
                        .is_some_and(|it| it == Bucket::COLD)
                    {
                        let cold = anyhow!(
                            "segment {number} is in cold storage, and must be brought back"
                        );
                        return Err(cold.context(Outage));
                    }
                    return Ok(Err(anyhow!("segment {number} of {last} is damaged or missing")));
                }
            }
        }
        let reached = self.log.reached;
        if reached > last.max(state.view().bookmark().segment) {
            return Ok(Err(anyhow!("the log ends at segment {last}, and had reached {reached}")));
        }
        Ok(self.check_against_backups(state))
    }

    fn check_against_backups(&self, state: &State) -> Result<()> {
        let Some(Manifest { number, position, .. }) = self.backups.first() else { return Ok(()) };
        ensure!(
            knows(&state.view(), *position),
            "backup {number} is damaged, and the log does not reach it"
        );
        Ok(())
    }
}

impl Latest {
    fn index(&self) -> u64 {
        self.rebuilt.state.view().position().index
    }
}

/// Whether it is the network's, or this machine's own disk's.
fn is_no_damage(error: &Error) -> bool {
    error.is::<Outage>() || error.chain().any(|cause| cause.is::<std::io::Error>())
}

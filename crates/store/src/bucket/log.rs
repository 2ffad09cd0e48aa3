//! The hub's log, as numbered segments that can each be written once. That makes the bucket the
//! judge of which hub's history counts. The store cannot read them.
//!
//! ```text
//! v1/log/CHAPTER/NUMBER        one segment; the first is 1
//! v1/log/CHAPTER/NUMBER.lost   a vanished one, put back after a hole: it shows the log's end, and
//!                              nothing follows on from it, so the hub backs up past the hole
//! v1/log/CHAPTER.gone          empty: the chapter has been deleted, or is about to be
//! v1/log-end                   a recent segment's number, which tells a log that has lost its end
//!                              from a shorter one, even if the store that wrote it is gone
//! ```
//!
//! A mark stays for ever. Without it, a hub that is far behind would find its next number free.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use object_store::ObjectMeta;
use object_store::path::Path;

use super::objects::Objects;
use super::{Ailing, Bucket};
use crate::protocol::{Fullness, LogSurvey, Logged};

pub const LOG_PATH: &str = "v1/log";
const END_PATH: &str = "v1/log-end";
const LOST: &str = ".lost";
const SEGMENTS_PER_CHAPTER: u64 = 10_000;
/// A chapter outlives its mark by this long, which is longer than NFS believes a name to be absent.
const MARK_NOTICE: Duration = Duration::from_secs(24 * 60 * 60);
const LAST_SEGMENT_INTERVAL: Duration = Duration::from_secs(2);

impl Bucket {
    /// It needs nothing from the hub, which can commit nothing until this has worked.
    pub async fn append_segment(&self, number: u64, bytes: Bytes) -> Result<Logged> {
        let logged = self.create_segment(number, &bytes).await?;
        if logged == Logged::Written {
            self.objects.stamps.last_segment.note(self.id(), number, bytes);
        }
        Ok(logged)
    }

    async fn create_segment(&self, number: u64, bytes: &Bytes) -> Result<Logged> {
        ensure!(number > 0, "the log begins at segment 1");
        // A copy that stands in for the bucket must not be given a segment.
        if self.is_away() {
            self.confirm().await?;
        }
        let path = segment_path(number);
        let creating = self.objects.create(&path, bytes);
        let (is_made, early) = self.objects.beside(creating, self.check_place(number)).await?;
        if !is_made {
            return match self.read_segment(number).await? {
                Logged::Found(found) if found == *bytes => Ok(Logged::Written),
                Logged::Absent => Err(anyhow!("{path} is being written").context(Ailing)),
                other => Ok(other),
            };
        }
        let fault = match early {
            Some(fault) => fault,
            None => self.check_place(number).await?,
        };
        Ok(fault.unwrap_or(Logged::Written))
    }

    /// A segment that is found is as safe as one that was appended.
    pub async fn read_segment(&self, number: u64) -> Result<Logged> {
        let found = self.read_twice(&segment_path(number)).await?;
        if found.is_some() {
            self.objects.settle(&segment_path(number)).await?;
        }
        Ok(self.check_place(number).await?.unwrap_or(found.map_or(Logged::Absent, Logged::Found)))
    }

    /// Whatever is there, even after a gap.
    pub async fn fetch_segment(&self, number: u64) -> Result<Option<Bytes>> {
        for path in [segment_path(number), lost_path(number)] {
            if let Some(found) = self.read_or_pass_over(&path).await? {
                return Ok(Some(found));
            }
        }
        self.confirm().await.map(|()| None)
    }

    /// What the collector may still write in `folder`, whose disk may be a bucket's.
    pub fn room_beside(folder: &std::path::Path) -> u64 {
        super::folder::reserve::scratch_room(folder)
    }

    /// `None` while the bucket cannot tell.
    pub(crate) async fn fullness(&self) -> Option<Fullness> {
        if self.is_away() { None } else { self.objects.fullness().await.ok() }
    }

    /// Whether an object can be created only once.
    pub async fn keeps_conditions(&self) -> Result<bool> {
        self.objects.keeps_conditions().await
    }

    pub async fn survey_log(&self) -> Result<LogSurvey> {
        // First, as the log may be growing.
        let end = self.read_or_pass_over(&END_PATH.into()).await?.unwrap_or_default();
        let reached = str::from_utf8(&end).ok().and_then(|it| it.parse().ok()).unwrap_or(0);
        let mut last = self.restore_end().await?;
        // A restore's drill may have only the right to read.
        let keeps_conditions = self.objects.keeps_conditions().await.ok();
        while keeps_conditions == Some(false)
            && self.objects.finish_creating(&segment_path(last + 1)).await.unwrap_or(false)
        {
            last += 1;
        }
        Ok(LogSurvey { last, reached, keeps_conditions })
    }

    /// Keeps the last segment that this store wrote on its disk, and in the bucket, where a restore
    /// through any other store must find it too.
    pub async fn keep_last_segment(&self) -> ! {
        let _at_the_stop = SaveOnDrop(&self.objects);
        // A store that starts may be far behind another, or over a bucket that takes no writes.
        let mut noted = self.objects.stamps.last_segment.get().map_or(0, |it| it.number);
        let mut keep = async || {
            let objects = self.objects.clone();
            let saved =
                tokio::task::spawn_blocking(move || objects.stamps.last_segment.save()).await?;
            if let Some(own) = self.objects.stamps.last_segment.get().filter(|_| !self.is_away()) {
                if self.objects.look_up(&segment_path(own.number)).await?.is_none() {
                    self.restore_end().await?;
                } else if std::mem::replace(&mut noted, own.number) != own.number {
                    self.note_end(own.number).await?;
                }
            }
            anyhow::Ok(saved?)
        };
        loop {
            tokio::time::sleep(LAST_SEGMENT_INTERVAL).await;
            if let Err(error) = keep().await {
                tracing::debug!("cannot keep the end of the hub's log: {error:#}");
            }
        }
    }

    /// It is tried once, and not on a full disk, since a write that fails counts against this store.
    async fn note_end(&self, number: u64) -> Result<()> {
        if self.fullness().await == Some(Fullness::Roomy) {
            self.objects.write(&END_PATH.into(), &number.to_string().into()).await?;
        }
        Ok(())
    }

    /// Returns the last segment's number, once the one that this store wrote is back if it was later.
    async fn restore_end(&self) -> Result<u64> {
        let kept = &self.objects.stamps.last_segment;
        let (own, listed) = (kept.get(), self.last_listed().await?);
        let last = listed.as_ref().map_or(0, |it| it.0);
        let Some(own) = own.filter(|it| it.number != last) else { return Ok(last) };
        if own.number < last {
            kept.forget_if(own.number);
            return Ok(last);
        }
        self.confirm().await?;
        if let Some((_, listed)) = listed {
            let bytes = self.fetch_segment(last).await?.context("the log is changing")?;
            if !own.follows(last, &bytes, listed.last_modified.into()) {
                kept.forget_if(own.number);
                return Ok(last);
            }
        }
        let number = own.number;
        tracing::warn!(
            "the bucket has lost the end of the hub's log; putting segment {number} back"
        );
        let path = if number == last + 1 { segment_path(number) } else { lost_path(number) };
        self.objects.create(&path, &own.bytes).await.map(|_| number)
    }

    async fn last_listed(&self) -> Result<Option<(u64, ObjectMeta)>> {
        for chapter in self.chapters().await?.into_iter().rev() {
            let segments = self.objects.list_level(&chapter_path(chapter)).await?.objects;
            let numbered =
                segments.into_iter().filter_map(|it| Some((number_of(&it.location)?, it)));
            if let Some(last) = numbered.max_by_key(|it| it.0) {
                return Ok(Some(last));
            }
        }
        Ok(None)
    }

    /// Marks the chapters that end before segment `kept`, and deletes those that were marked a day ago.
    pub async fn trim_log(&self, kept: u64) -> Result<()> {
        let marks = self.objects.list_level(&LOG_PATH.into()).await?.objects;
        for chapter in self.chapters().await?.into_iter().filter(|it| *it < chapter_of(kept)) {
            let Some(mark) = marks.iter().find(|it| it.location == mark_path(chapter)) else {
                self.objects.write(&mark_path(chapter), &Bytes::new()).await?;
                continue;
            };
            if SystemTime::from(mark.last_modified).elapsed().is_ok_and(|age| age >= MARK_NOTICE) {
                self.objects.delete_ballots_under(&chapter_path(chapter)).await?;
                let deleted = self.objects.delete_level(&chapter_path(chapter)).await;
                deleted.with_context(|| format!("cannot delete {}", chapter_path(chapter)))?;
            }
        }
        Ok(())
    }

    /// Why a segment of this number counts for nothing, if it does.
    async fn check_place(&self, number: u64) -> Result<Option<Logged>> {
        let has = async |path: Path| anyhow::Ok(self.objects.look_up(&path).await?.is_some());
        let follows = async { Ok(number <= 1 || has(segment_path(number - 1)).await?) };
        let is_gone = has(mark_path(chapter_of(number)));
        let (follows, is_gone, ()) =
            tokio::try_join!(follows, is_gone, self.objects.confirm_alone())?;
        Ok(is_gone.then_some(Logged::Gone).or((!follows).then_some(Logged::Gap)))
    }

    /// In order.
    async fn chapters(&self) -> Result<Vec<u64>> {
        let folders = self.objects.list_level(&LOG_PATH.into()).await?.common_prefixes;
        let mut chapters: Vec<_> = folders.iter().filter_map(number_of).collect();
        chapters.sort_unstable();
        Ok(chapters)
    }
}

struct SaveOnDrop<'a>(&'a Objects);

impl Drop for SaveOnDrop<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.0.stamps.last_segment.save() {
            tracing::warn!("cannot keep the end of the hub's log: {error}");
        }
    }
}

fn chapter_of(number: u64) -> u64 {
    number / SEGMENTS_PER_CHAPTER
}

fn chapter_path(chapter: u64) -> Path {
    format!("{LOG_PATH}/{chapter:08}").into()
}

fn mark_path(chapter: u64) -> Path {
    format!("{}.gone", chapter_path(chapter)).into()
}

fn segment_path(number: u64) -> Path {
    format!("{}/{number:012}", chapter_path(chapter_of(number))).into()
}

fn lost_path(number: u64) -> Path {
    format!("{}{LOST}", segment_path(number)).into()
}

fn number_of(path: &Path) -> Option<u64> {
    path.filename()?.trim_end_matches(LOST).parse().ok()
}

//! Asks the hub what is new in the office's folders, and warms it.
//!
//! The hub knows when anything under a folder last changed, so a quiet one costs one question.
//! The machine that ranks first for a folder asks most often. Its user may not see that folder, so
//! the others ask too, all together about as often. Two that warm one file pull it once.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rushes_format::{BlockId, FileRef};
use rushes_hub_api::HubError;
use rushes_ledger::{Answer, Entry, FileId, FolderUsage, Query, Time};
use rushes_office::Slot;
use rushes_swarm::{Cause, WarmError};
use rushes_wire::Due;
use tokio::time::sleep;

use super::interests::{Interest, Reason};
use super::record;
use crate::{Parts, ask};

const MIN_REST: Duration = Duration::from_secs(1);
const MAX_REST: Duration = Duration::from_mins(5);
/// A folder rests for one part in this many of the time since it was read or changed.
const REST_DIVISOR: u32 = 10;
/// One that is being rendered into is listed again and again.
const REST_PER_LISTED_ENTRY: Duration = Duration::from_millis(5);
/// No machine asks the hub more often.
const GAP: Duration = Duration::from_millis(10);
const RANKING_INTERVAL: Duration = Duration::from_secs(10);
const FILES_AT_ONCE: usize = 8;

pub(super) async fn run(parts: Arc<Parts>) {
    let interests = &parts.scopes.automatic.interests;
    let (mut rota, mut cursor) = (Rota::default(), 0);
    let (mut ranked_at, mut unfinished) = (Instant::now(), HashMap::new());
    loop {
        // As an office empties, its folders fall to those who stay.
        if ranked_at.elapsed() > RANKING_INTERVAL {
            (ranked_at, cursor) = (Instant::now(), 0);
        }
        let changes = interests.lock().changes(&mut cursor, usize::MAX);
        for (folder, interest) in changes.into_iter().filter(|it| it.1.reason > Reason::Warmed) {
            rota.bring_forward(folder, rest(&parts, folder, interest));
        }
        let Some(folder) = rota.take_due() else {
            sleep(MIN_REST).await;
            continue;
        };
        let warmed = unfinished.remove(&folder).unwrap_or_default();
        let Some(interest) = interests.lock().get(folder) else { continue };
        let mut look =
            Look { parts: &parts, interest, listed_count: 0, has_seen_growth: false, warmed };
        if let Err(error) = look.at(folder).await {
            tracing::debug!(%error, "did not warm what is new in a folder");
            unfinished.insert(folder, look.warmed);
        }
        rota.bring_forward(folder, rest(&parts, folder, interest));
        sleep(GAP + MAX_REST.min(REST_PER_LISTED_ENTRY * look.listed_count)).await;
    }
}

fn rest(parts: &Parts, folder: FileId, interest: Interest) -> Duration {
    let roster = parts.swarm.office().roster();
    let rank = roster.rank(Slot::of(BlockId::of(&folder.0)), parts.member.id);
    let turns = rank.map_or(usize::MAX, |rank| 1 << rank).min(roster.members().len());
    // The office may have been dark all night.
    let now = parts.local.now();
    let quiet_time = now.wall().since(interest.renewed.max(interest.warmed_to)).min(now.steady);
    (quiet_time / REST_DIVISOR).clamp(MIN_REST, MAX_REST) * turns.max(1) as u32
}

#[derive(Default)]
struct Rota {
    times: HashMap<FileId, Instant>,
    queue: BTreeSet<(Instant, FileId)>,
}

impl Rota {
    fn bring_forward(&mut self, folder: FileId, rest: Duration) {
        let latest = Instant::now() + rest;
        let time = self.times.entry(folder).or_insert(latest);
        self.queue.remove(&(*time, folder));
        *time = latest.min(*time);
        self.queue.insert((*time, folder));
    }

    fn take_due(&mut self) -> Option<FileId> {
        self.queue.first().filter(|(time, _)| *time <= Instant::now())?;
        self.queue.pop_first().map(|it| it.1).inspect(|folder| _ = self.times.remove(folder))
    }
}

struct Look<'a> {
    parts: &'a Parts,
    interest: Interest,
    listed_count: u32,
    /// A recording is warmed once it has ended, which need not change its size.
    has_seen_growth: bool,
    /// By this look, or by those before it that failed at other files.
    warmed: HashSet<FileRef>,
}

impl Look<'_> {
    async fn at(&mut self, top: FileId) -> anyhow::Result<()> {
        let Interest { reason, since, warmed_to, .. } = self.interest;
        let Answer::Usage(report) = ask::one(self.parts, Query::Usage(top)).await? else {
            return Err(HubError::wrong_reply().into());
        };
        let done = since.max(warmed_to);
        if report.changed <= done {
            return Ok(());
        }
        let (mut folders, mut outcome) = (vec![(top, done)], Ok(()));
        while let Some((folder, done)) = folders.pop() {
            if folder != top || reason == Reason::Read {
                outcome = outcome.and(unless_general(self.warm_files(folder, done).await)?);
            }
            let inside: Vec<FolderUsage> =
                ask::pages(self.parts, |from| Query::Subfolders { folder, from }).await?;
            self.listed_count += inside.len() as u32;
            for it in inside.iter().filter(|it| !it.is_deleted) {
                // One that has been moved here may have been filled earlier.
                let is_seen = self.known(it.id).is_some_and(|it| it.warmed_to > Time::ZERO);
                let done = if is_seen { done } else { since };
                let is_followed = folder != top || it.created > since;
                folders.extend((is_followed && it.changed > done).then_some((it.id, done)));
            }
        }
        outcome?;
        // More may be committed within that millisecond, so only a second look gets past it.
        let just_before = Time(report.changed.0 - 1);
        let is_final = warmed_to == just_before && !self.has_seen_growth;
        let warmed_to = if is_final { report.changed } else { just_before };
        record(self.parts, [(top, Interest { warmed_to, ..self.interest })]);
        Ok(())
    }

    async fn warm_files(&mut self, folder: FileId, done: Time) -> anyhow::Result<()> {
        let (parts, Interest { since, renewed, .. }) = (self.parts, self.interest);
        let mut entries: Vec<Entry> =
            ask::pages(parts, |from| Query::List { folder, from }).await?;
        self.listed_count += entries.len() as u32;
        self.has_seen_growth |= entries.extract_if(.., |it| it.is_growing()).count() > 0;
        // What this office saved is here already.
        let roster = parts.swarm.office().roster();
        entries.retain(|it| it.committed > since && roster.member(it.author.machine).is_none());
        let files_after = |time| {
            let new = entries.iter().filter(|it| it.committed > time);
            Vec::from_iter(new.filter_map(|it| it.content.blocks()))
        };
        let bytes_after =
            |time| files_after(time).iter().map(|it| it.size).fold(0, u64::saturating_add);
        let (warmed_bytes, known_bytes) =
            (bytes_after(since), self.known(folder).map_or(0, |it| it.warmed_bytes));
        // Files too may have been moved here.
        let done = if warmed_bytes - bytes_after(done) > known_bytes { since } else { done };
        let (mut unwarmed, mut outcome) = (files_after(done), Ok(()));
        unwarmed.retain(|it| !self.warmed.contains(it));
        let warm = |file| async move { warm(parts, file).await.map(|()| file) };
        let mut warming = stream::iter(unwarmed).map(warm).buffer_unordered(FILES_AT_ONCE);
        while let Some(file) = warming.next().await {
            outcome = outcome.and(unless_general(file.map(|it| _ = self.warmed.insert(it)))?);
        }
        outcome?;
        let warmed = Interest {
            since,
            warmed_to: since,
            warmed_bytes,
            ..Interest::new(Reason::Warmed, renewed)
        };
        record(parts, [(folder, warmed)]);
        Ok(())
    }

    fn known(&self, folder: FileId) -> Option<Interest> {
        self.parts.scopes.automatic.interests.lock().get(folder)
    }
}

/// Fails only for what the next file would meet too: no room, no store or no hub.
fn unless_general(outcome: anyhow::Result<()>) -> anyhow::Result<anyhow::Result<()>> {
    let is_general = |error: &anyhow::Error| {
        error.is::<HubError>()
            || matches!(
                error.downcast_ref(),
                Some(WarmError::NoRoom(_) | WarmError::Unobtainable(Cause::Offline))
            )
    };
    match outcome {
        Err(error) if is_general(&error) => Err(error),
        outcome => Ok(outcome),
    }
}

async fn warm(parts: &Parts, file: FileRef) -> anyhow::Result<()> {
    // A small file is only its root, which must count towards the day's limit too.
    parts.swarm.warm(&[file.root], true).await?;
    parts.swarm.warm(&parts.readers.blocks(file, Due::Warming).await?, true).await?;
    parts.scopes.automatic.count_warmed(file.size);
    Ok(())
}

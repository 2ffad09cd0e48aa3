//! Thousands of hub clients in one process, and the loads that they put on the hub.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rushes_hub_api::{HubClient, HubError, Token, join};
use rushes_ledger::{Answer, Cursor, Outcome, Position, Query, Submission, Verdict};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::tree::{FRAMES_PER_SHOT, Shot, Tree};
use crate::Lab;
use crate::bench::Samples;

const CONCURRENT_JOINS: usize = 64;
const CONCURRENT_IMPORTS: usize = 8;
const OFFICE_MACHINES: u64 = 500;
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_OUTAGE: Duration = Duration::from_secs(60);

struct Workstation {
    hub: HubClient,
    /// Where it saves new frames. It follows this folder's feed.
    shot: Shot,
    operations: AtomicU64,
}

#[derive(Clone)]
pub struct Clients {
    workstations: Arc<Vec<Workstation>>,
    tree: Arc<Mutex<Tree>>,
}

#[derive(Clone, Copy)]
pub enum Pace {
    /// On a fixed schedule. Latency counts from the scheduled time, so a stall is not hidden.
    PerSecond(u32),
    /// Every workstation sends one save, and the next as soon as it is answered.
    FlatOut,
}

pub struct Timings {
    pub latencies: Samples,
    pub elapsed: Duration,
    /// The longest time in which nothing was answered.
    pub longest_gap: Duration,
}

/// When a request was due, and when it was answered.
type Span = (Instant, Instant);

impl Clients {
    pub async fn enrol(lab: &Lab, count: u64, seed: u64) -> Result<Clients> {
        let mut tokens: Vec<Token> = Vec::new();
        for office in 0..count.div_ceil(OFFICE_MACHINES) {
            let invite = format!(
                "invite --role workstation --office office-{office} --all-projects --uses {OFFICE_MACHINES}"
            );
            tokens.push(lab.administer(&invite.split(' ').collect::<Vec<_>>())?.parse()?);
        }
        let progress = ProgressBar::new(count);
        let joins = stream::iter(0..count).map(|number| {
            let token = tokens[(number / OFFICE_MACHINES) as usize].clone();
            tokio::spawn(join_as(lab, token, format!("edit-{number}")))
        });
        let joined = joins.buffer_unordered(CONCURRENT_JOINS).inspect(|_| progress.inc(1));
        let hubs: Vec<HubClient> = joined.map(|joined| joined?).try_collect().await?;

        let (mut tree, project) = Tree::new(seed, super::receipt_key(lab)?);
        let mut position = submit(&hubs[0], vec![project]).await?;
        let (shots, folders): (Vec<_>, Vec<_>) = hubs.iter().map(|_| tree.new_shot()).unzip();
        for folders in folders.chunks(FRAMES_PER_SHOT as usize) {
            position = submit(&hubs[0], folders.to_vec()).await?;
        }
        let workstations = hubs.into_iter().zip(shots).map(|(hub, shot)| {
            let mut feed = hub.follow(position);
            feed.watcher().watch(shot.id());
            tokio::spawn(async move {
                loop {
                    feed.next().await;
                }
            });
            Workstation { hub, shot, operations: AtomicU64::new(0) }
        });
        Ok(Clients {
            workstations: Arc::new(workstations.collect()),
            tree: Arc::new(Mutex::new(tree)),
        })
    }

    /// Adds whole shots, as an import would, until there are `files`. Returns files a second.
    pub async fn fill(&self, files: u64) -> Result<u64> {
        let shots = files.saturating_sub(self.files_saved()).div_ceil(FRAMES_PER_SHOT);
        let (started, progress) = (Instant::now(), ProgressBar::new(shots));
        let imports = stream::iter(0..shots as usize).map(|number| {
            let (hub, tree) = (self.workstation(number).hub.clone(), self.tree.clone());
            tokio::spawn(async move {
                let (shot, folder) = tree.lock().new_shot();
                let frames =
                    (1..=FRAMES_PER_SHOT).map(|frame| tree.lock().new_frame(shot, frame, frame));
                submit(&hub, [folder].into_iter().chain(frames).collect()).await?;
                tree.lock().full_shots.push(shot);
                anyhow::Ok(())
            })
        });
        let imports = imports.buffer_unordered(CONCURRENT_IMPORTS).inspect(|_| progress.inc(1));
        imports.map(|imported| imported?).try_collect::<()>().await?;
        Ok(((shots * FRAMES_PER_SHOT) as f64 / started.elapsed().as_secs_f64()) as u64)
    }

    pub fn hub(&self) -> &HubClient {
        &self.workstation(0).hub
    }

    pub fn full_shots(&self) -> usize {
        self.tree.lock().full_shots.len()
    }

    pub fn files_saved(&self) -> u64 {
        self.tree.lock().files
    }

    pub async fn files_at_hub(&self) -> Result<u64> {
        let hub = self.hub();
        patiently(|| hub.catch_up()).await?;
        Ok(patiently(|| hub.totals()).await?.files)
    }

    /// One save a request: half are new frames, half new versions of frames anywhere in the tree.
    pub async fn commit(self, pace: Pace, time: Duration) -> Result<Timings> {
        let per_second = match pace {
            Pace::PerSecond(rate) => rate,
            Pace::FlatOut => return self.commit_flat_out(time).await,
        };
        on_schedule(per_second, time, |number| {
            let clients = self.clone();
            async move { clients.save(number).await }
        })
        .await
    }

    async fn commit_flat_out(self, time: Duration) -> Result<Timings> {
        let started = Instant::now();
        let savers = (0..self.workstations.len()).map(|number| {
            let clients = self.clone();
            async move {
                let mut spans = Vec::new();
                while started.elapsed() < time {
                    let sent = Instant::now();
                    clients.save(number).await?;
                    spans.push((sent, Instant::now()));
                }
                Ok(spans)
            }
        });
        summarise(started, savers.collect()).await
    }

    pub async fn list(self, per_second: u32, time: Duration) -> Result<Timings> {
        on_schedule(per_second, time, |number| {
            let hub = self.workstation(number).hub.clone();
            let query = Query::List {
                folder: self.tree.lock().any_full_shot().id(),
                from: Cursor::default(),
            };
            async move {
                match patiently(|| hub.query(query.clone(), Position::default())).await?.value {
                    Answer::List(page) if page.items.len() as u64 == FRAMES_PER_SHOT => Ok(()),
                    _ => bail!("a shot was not listed with all its frames"),
                }
            }
        })
        .await
    }

    async fn save(&self, number: usize) -> Result<()> {
        let Workstation { hub, shot, operations } = self.workstation(number);
        let sequence = 1 + operations.fetch_add(1, Ordering::Relaxed);
        let (edit, submission) = {
            let mut tree = self.tree.lock();
            match tree.maybe_edit(*shot, sequence) {
                Some((edit, submission)) => (Some(edit), submission),
                None => (None, tree.new_frame(*shot, sequence, sequence)),
            }
        };
        submit(hub, vec![submission]).await?;
        edit.into_iter().for_each(|edit| self.tree.lock().committed(edit));
        Ok(())
    }

    fn workstation(&self, number: usize) -> &Workstation {
        &self.workstations[number % self.workstations.len()]
    }
}

pub fn join_as(
    lab: &Lab,
    token: Token,
    name: String,
) -> impl Future<Output = Result<HubClient>> + use<> {
    let settings = join::Settings {
        folder: lab.dir().join("disks").join(&name),
        // Never listened on. With a fixed address, all would share one range of source ports.
        listen: (std::net::Ipv4Addr::UNSPECIFIED, 0).into(),
        advertise: Some(format!("{name}.invalid:7702")),
        name,
    };
    async move { Ok(HubClient::for_command(&join::join(&token, settings).await?)?) }
}

/// Fails unless every operation commits: a conflict would mean that an earlier save was lost.
pub async fn submit(hub: &HubClient, submissions: Vec<Submission>) -> Result<Position> {
    let answered = patiently(|| hub.submit(submissions.clone(), Position::default())).await?;
    for outcome in &answered.value {
        ensure!(
            matches!(outcome, Outcome::Decided { verdict: Verdict::Committed { .. }, .. }),
            "{outcome:?}"
        );
    }
    Ok(answered.position)
}

/// Tries again while the hub is out of reach, as a workstation's queue does.
async fn patiently<T, F: Future<Output = Result<T, HubError>>>(
    request: impl Fn() -> F,
) -> Result<T> {
    let started = Instant::now();
    loop {
        match request().await {
            Err(error) if error.is_transient() && started.elapsed() < MAX_OUTAGE => {
                sleep(RETRY_DELAY).await
            }
            settled => return Ok(settled?),
        }
    }
}

async fn on_schedule<F>(
    per_second: u32,
    time: Duration,
    request: impl Fn(usize) -> F,
) -> Result<Timings>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (started, interval) = (Instant::now(), Duration::from_secs(1) / per_second);
    let mut requests = JoinSet::new();
    for number in (0..).take_while(|&number| interval * number < time) {
        let due = started + interval * number;
        sleep_until(due).await;
        // The timer wakes up to a millisecond late, which is not the hub's doing.
        let due = Instant::now().min(due + Duration::from_millis(2));
        let answered = request(number as usize);
        requests.spawn(async move { answered.await.map(|()| vec![(due, Instant::now())]) });
    }
    summarise(started, requests).await
}

async fn summarise(started: Instant, requests: JoinSet<Result<Vec<Span>>>) -> Result<Timings> {
    let mut spans = requests.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    spans.sort_by_key(|&(_, answered)| answered);
    let mut latencies = Samples::default();
    spans.iter().for_each(|&(due, answered)| latencies.push(answered - due));
    let longest_gap = spans.windows(2).map(|pair| pair[1].1 - pair[0].1).max().unwrap_or_default();
    let elapsed = spans.last().map_or(Duration::ZERO, |&(_, answered)| answered - started);
    Ok(Timings { latencies, elapsed, longest_gap })
}

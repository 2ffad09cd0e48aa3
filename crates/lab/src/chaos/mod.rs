//! `rushes lab chaos`: uneven load through real mounts while nodes fail, checked against each promise.
//!
//! A run is a series of short [`episode`]s on one studio, so that a violation comes with a small
//! record, while the studio ages as it would in use. Every disk is a tmpfs, so that it can be filled.
//! The load and most of the verdict are the independent [`audit`]'s. The seed fixes the faults and
//! each recorder's choices, but not how they interleave.

mod aftermath;
mod audit;
mod bucket;
mod cut_office;
mod dailies;
mod disk_faults;
mod episode;
mod plays_on;
mod purges;
mod saboteur;
mod screening;
mod timeline;
mod years;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{SeedableRng, rngs::StdRng};

use self::aftermath::Histories;
use self::audit::Audit;
use self::bucket::Bucket;
use self::episode::Episode;
use self::screening::{REELS, Reel};
use self::years::Years;
use crate::bench::{Caches, Report, Settings};
use crate::studio::calendar::Calendar;
use crate::studio::{OfficeSize, check_memory, s3};
use crate::units::{MIB, parse_duration, parse_size};
use crate::{Lab, Links, Node, Role, Spec, TemporaryLab};

/// Small enough that eviction is constant.
const CACHE_BYTES: u64 = 96 * MIB;
const NODE_DISK_BYTES: u64 = 512 * MIB;
/// The episodes' projects are kept whole, so a run goes on in a new studio before it is this full.
const MAX_BUCKET_BYTES: u64 = 8192 * MIB;
/// A generous bound on what one recorder adds to the bucket in a second.
const SAVED_BYTES_PER_SECOND: u64 = 4 * MIB;
const VIOLATIONS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Chooses the faults and the load
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long to go on starting episodes
    #[arg(long = "for", default_value = "2m", value_parser = parse_duration, value_name = "TIME")]
    duration: Duration,
    /// How long each spell of faults lasts, before the studio is healed and checked
    #[arg(long, default_value = "20s", value_parser = parse_duration, value_name = "TIME")]
    episode: Duration,
    #[arg(long, value_delimiter = ',', default_value = "soho=6,leith=2", value_name = "NAME=N")]
    offices: Vec<OfficeSize>,
    #[arg(long, default_value_t = 3)]
    hubs: usize,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    stores: u8,
    /// The size of the reel that every workstation streams
    #[arg(long = "reel", default_value = "96MiB", value_parser = parse_size, value_name = "SIZE")]
    reel_bytes: u64,
    /// Let days pass, so that versions expire while their bytes are saved again (needs libfaketime)
    #[arg(long)]
    years: bool,
    /// Have the first office's editors take turns at locks and read each other's desks, while it is cut and split
    #[arg(long, conflicts_with_all = ["years", "minio"])]
    cut_office: bool,
    /// Keep the bucket in MinIO (needs `minio`) [default: a folder and a stand-in for S3, in turn]
    #[arg(long)]
    minio: bool,
    #[command(flatten)]
    links: Links,
    #[command(flatten)]
    caches: Caches,
    #[command(flatten)]
    settings: Settings,
    /// Print the totals as JSON
    #[arg(long)]
    json: bool,
}

struct Run<'a> {
    arguments: &'a Arguments,
    random: StdRng,
    began: Instant,
    episodes: u64,
    totals: BTreeMap<String, u64>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    ensure!(arguments.episode >= Duration::from_secs(1), "--episode must be 1s or more");
    ensure!((MIB..=1024 * MIB).contains(&arguments.reel_bytes), "--reel must be 1MiB to 1GiB");
    if arguments.cut_office {
        return cut_an_office(&arguments);
    }
    audit::check_python()?;
    // The stores keep hundreds of connections to their bucket, which is in this process.
    rushes_terminal::raise_open_file_limit()?;
    let spec = arguments.settings.apply(Spec {
        offices: arguments.offices.clone(),
        hubs: arguments.hubs,
        // They are added once their bucket can listen on their networks.
        stores: 0,
        environment: s3::environment(),
        dns_and_dhcp: true,
        cache_bytes: CACHE_BYTES,
        full_caches: arguments.caches.are_full(),
        links: Links { namespaces: true, ..arguments.links },
        ..Spec::new(&[])
    });
    let mut run = Run {
        arguments: &arguments,
        random: StdRng::seed_from_u64(arguments.seed),
        began: Instant::now(),
        episodes: 0,
        totals: BTreeMap::new(),
    };
    let mut has_s3 = arguments.seed % 2 == 1;
    loop {
        let mut spec = spec.clone();
        let calendar = arguments.years.then(|| Calendar::for_hubs_of(&mut spec));
        let years = calendar.transpose()?.map(Years::new);
        let lab = TemporaryLab::up_after(&spec, |lab| {
            give_disks(lab, &arguments)?;
            lab.state()?.with_role(Role::Hub).try_for_each(|hub| lab.make_disk_stallable(&hub.name))
        })?;
        let report = add_stores(&lab, &arguments, has_s3 || arguments.minio)
            .and_then(|bucket| run.use_up(&lab, bucket.as_ref(), years.as_ref()));
        let report = arguments.settings.finish(&lab, report)?;
        if run.is_over() || report.has_failed() {
            return report.print(arguments.seed, arguments.json);
        }
        has_s3 = !has_s3;
    }
}

fn cut_an_office(arguments: &Arguments) -> Result<()> {
    let Arguments { offices, hubs, seed, settings, .. } = arguments;
    let office = &offices.first().context("chaos needs an office")?.name;
    let lab = TemporaryLab::up(&settings.apply(Spec {
        offices: offices.clone(),
        hubs: *hubs,
        stores: arguments.stores.into(),
        cache_bytes: CACHE_BYTES,
        links: arguments.links,
        ..Spec::new(&[])
    }))?;
    let report = cut_office::run(&lab, office, *seed, [arguments.duration, arguments.episode]);
    settings.finish(&lab, report)?.print(*seed, arguments.json)
}

fn add_stores(lab: &Lab, arguments: &Arguments, has_s3: bool) -> Result<Option<Bucket>> {
    let stores = (0..arguments.stores).map(|_| Ok(lab.add(Role::Store, None)?.name));
    let stores: Vec<String> = stores.collect::<Result<_>>()?;
    give_disks(lab, arguments)?;
    let bucket = has_s3.then(|| Bucket::serve(lab, &stores, arguments.minio)).transpose()?;
    lab.start(&stores)?;
    lab.wait_for_offices()?;
    Ok(bucket)
}

fn give_disks(lab: &Lab, arguments: &Arguments) -> Result<()> {
    let state = lab.state()?;
    let workstations = state.with_role(Role::Workstation).count() as u64;
    let saved_in =
        |time: Duration| (workstations * SAVED_BYTES_PER_SECOND).saturating_mul(time.as_secs());
    let bucket_bytes = saved_in(arguments.duration)
        .min(MAX_BUCKET_BYTES)
        .saturating_add(saved_in(arguments.episode))
        .saturating_add(REELS.len() as u64 * arguments.reel_bytes);
    let size_of = |node: &Node| match node.role {
        // The first store's disk has the bucket.
        Role::Store if node.name == "store-1" => bucket_bytes.saturating_add(NODE_DISK_BYTES),
        Role::Hub | Role::Store => NODE_DISK_BYTES,
        Role::Workstation | Role::Peer => NODE_DISK_BYTES + CACHE_BYTES + arguments.reel_bytes,
    };
    let total_bytes = state.nodes.iter().map(size_of).fold(0, u64::saturating_add);
    check_memory(1, total_bytes).context("shorten --for or --episode, or lower --reel")?;
    state.nodes.iter().try_for_each(|node| lab.limit_disk(&node.name, size_of(node)))
}

fn bucket_is_full(lab: &Lab) -> Result<bool> {
    let usage = rustix::fs::statvfs(lab.node("store-1")?.disk())?;
    Ok((usage.f_blocks - usage.f_bfree) * usage.f_frsize >= MAX_BUCKET_BYTES)
}

impl Run<'_> {
    fn is_over(&self) -> bool {
        self.episodes > 0 && self.began.elapsed() >= self.arguments.duration
    }

    fn count(&mut self, name: &str, count: u64) {
        *self.totals.entry(name.replace([' ', '-'], "_")).or_default() += count;
    }

    /// Runs episodes until the time is over or the studio is used up, and reports on all so far.
    fn use_up(
        &mut self,
        lab: &Lab,
        bucket: Option<&Bucket>,
        years: Option<&Years>,
    ) -> Result<Report> {
        let (state, audit) = (lab.state()?, Audit::unpack(lab)?);
        let workstations = Vec::from_iter(state.with_role(Role::Workstation));
        let (mut reels, mut past) = (Vec::new(), Vec::new());
        self.count("studios", 1);
        while !self.is_over() && !bucket_is_full(lab)? && !years.is_some_and(Years::is_spent) {
            let turn = past.len() % REELS.len();
            if turn == reels.len() {
                let author = workstations.choose(&mut self.random);
                let mount = lab.mount(&author.context("chaos needs workstations")?.name)?;
                reels.push(Reel::write(&audit, &mount, turn, self.arguments.reel_bytes)?);
            }
            self.episodes += 1;
            let (number, length) = (self.episodes, self.arguments.episode);
            let mut episode =
                Episode::new(lab, &audit, bucket, &reels[turn], number, length, &mut self.random)?;
            episode.years = years;
            let histories =
                self.play(&episode, &state.nodes, &past).context(format!("episode {number}"))?;
            past.push((episode.project, histories));
        }
        let mut report = Report::default();
        report.add("seconds", self.began.elapsed().as_secs());
        report.add("episodes", self.episodes);
        self.totals.iter().for_each(|(name, count)| report.add(name, count));
        report.add("violations", 0);
        Ok(report)
    }

    /// Runs one episode, and rereads one of the `past` ones' projects.
    fn play(
        &mut self,
        episode: &Episode,
        nodes: &[Node],
        past: &[(String, Histories)],
    ) -> Result<Histories> {
        let mut faults =
            saboteur::plan(nodes, episode.bucket.is_some(), episode.length, &mut self.random)?;
        // MinIO's objects are no plain files.
        faults.retain(|it| {
            !(self.arguments.minio && it.kind.strikes_blocks() && it.target.starts_with("store-"))
        });
        let (mut verdict, histories) = episode.run(&faults, &mut self.random)?;
        if let Some((project, then)) = past.choose(&mut self.random) {
            let now = episode.histories(project, &mut self.random)?;
            verdict.violations.extend(aftermath::changes(then, &now));
        }
        let violations = verdict.violations;
        violations.iter().take(VIOLATIONS_SHOWN).for_each(|violation| eprintln!("{violation}"));
        ensure!(violations.is_empty(), "promises broke {} times: see records/", violations.len());

        for fault in &faults {
            let kind = serde_json::json!(fault.kind);
            self.count(&format!("faults_{}", kind.as_str().unwrap_or_default()), 1);
        }
        let unarchived = episode.faults_while_unarchived.load(Ordering::Relaxed);
        self.count("of_those_faults_during_a_lan_first_save", unarchived.into());
        let ran_out = episode.descriptors_ran_out.load(Ordering::Relaxed);
        self.count("times_that_descriptors_ran_out", ran_out.into());
        self.count("s3_requests", episode.bucket.map_or(0, Bucket::take_request_count));
        verdict.counts.iter().for_each(|(name, &count)| self.count(name, count));
        let saves = verdict.counts.get("save").unwrap_or(&0);
        eprintln!(
            "episode {} kept every promise: {} faults, {saves} saves",
            self.episodes,
            faults.len()
        );
        Ok(histories)
    }
}

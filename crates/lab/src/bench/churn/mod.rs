//! `bench churn`: reads, saves and repair while machines keep leaving.
//!
//! A few machines of each office read and save throughout, and never leave; they are keepers and
//! holders like any other. Whoever leaves is drawn at random, but from the holders of unarchived
//! blocks while there are any. `lab chaos` is what harms a machine in the middle of its own work.

mod repairs;
mod story;
mod work;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::repairs::Repairs;
use self::story::Story;
use self::work::{Crew, WORKING_MACHINES};
use super::{Caches, Report, Settings, disks, meters};
use crate::units::{MIB, Rate, parse_size};
use crate::{Lab, Links, Node, Spec, TemporaryLab, parallel};

const OFFICES: [&str; 3] = ["soho", "leith", "digbeth"];
const IDLE_TIME: Duration = Duration::from_secs(15);
const ARCHIVING_PATIENCE: Duration = Duration::from_secs(30);
const ABSENCE_SECONDS: std::ops::Range<f64> = 15.0..45.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// Workstations, shared between three offices
    #[arg(long, default_value_t = 1000)]
    machines: usize,
    /// The percentage of them that leave each minute
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=50))]
    percent: u32,
    /// How long machines keep leaving
    #[arg(long = "for", default_value = "10m", value_parser = humantime::parse_duration, value_name = "TIME")]
    duration: Duration,
    /// The footage that each office holds and plays
    #[arg(long = "working-set", default_value = "1GiB", value_parser = parse_size, value_name = "SIZE")]
    working_set_bytes: u64,
    /// Each workstation's cache [default: such that three copies of the footage take a tenth]
    #[arg(long = "cache", value_parser = parse_size, value_name = "SIZE")]
    cache_bytes: Option<u64>,
    #[arg(long, default_value = "10gbit", value_name = "RATE")]
    lan: Rate,
    #[command(flatten)]
    caches: Caches,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Clone, Copy, Debug)]
enum Departure {
    Killed,
    Wiped,
    Frozen,
    CutOff,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let least = OFFICES.len() * (WORKING_MACHINES + 4);
    ensure!(arguments.machines >= least, "--machines must be {least} or more");
    let share =
        |(index, name)| (name, (arguments.machines + OFFICES.len() - 1 - index) / OFFICES.len());
    let offices: Vec<_> = OFFICES.into_iter().enumerate().map(share).collect();
    let share_bytes = arguments.working_set_bytes.saturating_mul(3) / offices[0].1 as u64;
    let spec = arguments.settings.apply(Spec {
        cache_bytes: arguments.cache_bytes.unwrap_or(share_bytes.saturating_mul(10)),
        node_metrics: true,
        environment: vec![("RUSHES_LOG".into(), story::LOG_FILTER.into())],
        full_caches: arguments.caches.are_full(),
        links: Links {
            uplink: Some(Rate::mbit(1000)),
            lan: Some(arguments.lan),
            ..Links::default()
        },
        ..Spec::new(&offices)
    });
    // Three copies, the store's, and those that repair makes while machines are away.
    let office_bytes = arguments
        .working_set_bytes
        .saturating_mul(5)
        .saturating_add(work::saved_bytes(arguments.duration) * 8);
    meters::check_disk(
        office_bytes
            .saturating_mul(OFFICES.len() as u64)
            .saturating_add(arguments.machines as u64 * MIB),
    )?;
    eprintln!("starting {} workstations", arguments.machines);
    let began = Instant::now();
    let lab = TemporaryLab::up(&spec)?;
    eprintln!("they were up in {} s", began.elapsed().as_secs());
    arguments.settings.finish(&lab, measure(&lab, &arguments, seed))
}

fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let offices: Vec<Vec<Node>> =
        OFFICES.iter().map(|office| lab.workstations(office)).collect::<Result<_>>()?;
    let bystanders: Vec<(usize, Node)> = (offices.iter().enumerate())
        .flat_map(|(office, nodes)| {
            nodes[WORKING_MACHINES..].iter().map(move |node| (office, node.clone()))
        })
        .collect();
    let mut report = Report::default();
    report.add("machines", arguments.machines);
    report.add("cache_bytes", lab.state()?.spec.cache_bytes);
    report.add("working_set_bytes", arguments.working_set_bytes);

    eprintln!("saving each office's working set");
    let crew = Crew::prepare(lab, &offices, arguments.working_set_bytes, seed)?;
    let aged = lab.aged_blocks()?;
    let repairs = Vec::from_iter(offices.iter().map(|nodes| Repairs::new(nodes, &aged)));
    parallel::at_once(&repairs, Repairs::wait_for_three_copies)?;
    let idle: Vec<Node> = bystanders.iter().map(|(_, node)| node.clone()).collect();
    report.add_section("idle", measure_bystanders(&idle, || thread::sleep(IDLE_TIME)).1);

    eprintln!("machines are leaving for {}", humantime::format_duration(arguments.duration));
    let blocks_pulled = || meters::pulled_bytes(lab).map(|bytes| bytes as u64);
    let blocks_pulled_before = blocks_pulled()?;
    let pulled =
        || OFFICES.iter().map(|office| Ok(lab.traffic(office)?.rx_bytes)).sum::<Result<u64>>();
    let (load, pulled_before, is_over) =
        (meters::MachineLoad::now()?, pulled()?, AtomicBool::new(false));
    let (story, ports) = (Story::new(offices.concat()), meters::Ports::now(lab, &idle)?);
    let (departures, under_churn) = measure_bystanders(&idle, || {
        thread::scope(|scope| {
            repairs.iter().for_each(|repairs| _ = scope.spawn(|| repairs.watch(&is_over)));
            scope.spawn(|| story.watch_scheduler(&is_over));
            crew.start(scope, &is_over);
            let departures = keep_leaving(lab, arguments, bystanders, &repairs, &story, seed);
            is_over.store(true, Ordering::Relaxed);
            departures
        })
    });
    let departures = departures?;
    report.add("departures", departures.len());
    report.add("departures_with_unarchived_blocks", departures.iter().filter(|had| **had).count());
    ports.add_since(&mut report, arguments.lan)?;
    story.add_scheduler_lateness(&mut report);
    report.add_section("idle_under_churn", under_churn);
    report.add("machine_busy_fraction", load.busy_fraction_since()?);
    report.add("uplink_in_bytes", pulled()? - pulled_before);
    // All that losses made the offices pull again, for repair or for a reader.
    let blocks_pulled_bytes = blocks_pulled()? - blocks_pulled_before;
    report.add("cold_bytes_read", crew.cold_bytes());
    // Signed, so that a counter which has stopped does not pass for a perfect run.
    report.add("pulled_beyond_cold_bytes", blocks_pulled_bytes as i64 - crew.cold_bytes() as i64);
    report.add_section("repair", repairs::report(repairs, &story));
    crew.finish(&mut report, &story)?;
    let archived = parallel::retry(ARCHIVING_PATIENCE, || {
        let left = disks::holders(&offices.concat(), |copy| copy.is_protected).len();
        ensure!(left == 0, "{left} blocks are still protected after every save was archived");
        Ok(())
    });
    archived.unwrap_or_else(|error| report.fail(format!("{error:#}")));
    Ok(report)
}

/// Of the machines that neither read nor save, and that were not restarted meanwhile.
fn measure_bystanders<T>(machines: &[Node], during: impl FnOnce() -> T) -> (T, Report) {
    let each = |meter: fn(&Node) -> Result<f64>| machines.iter().map(move |node| meter(node).ok());
    let (before, began): (Vec<_>, _) = (each(meters::cpu_seconds).collect(), Instant::now());
    let outcome = during();
    let percent = |(after, before): (Option<f64>, Option<f64>)| {
        Some(100.0 * (after? - before?) / began.elapsed().as_secs_f64())
    };
    let cpu: Vec<f64> = each(meters::cpu_seconds).zip(before).filter_map(percent).collect();
    let mean = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
    let mut report = Report::default();
    report.add("cpu_percent_mean", mean(&cpu));
    report.add("cpu_percent_max", cpu.iter().copied().fold(0.0, f64::max));
    report.add("memory_mib_mean", mean(&each(meters::memory_mib).flatten().collect::<Vec<_>>()));
    (outcome, report)
}

/// Returns, once they are all back, whether each machine that left had unarchived blocks. The gaps
/// between departures are exponential, as they are when machines fail independently.
fn keep_leaving(
    lab: &Lab,
    arguments: &Arguments,
    machines: Vec<(usize, Node)>,
    repairs: &[Repairs],
    story: &Story,
    seed: u64,
) -> Result<Vec<bool>> {
    let mean_gap_seconds = 60.0 * 100.0 / f64::from(arguments.percent) / arguments.machines as f64;
    let (mut random, present, began) =
        (StdRng::seed_from_u64(seed), Mutex::new(machines), Instant::now());
    let present = &present;
    thread::scope(|scope| {
        let (mut absences, mut at) = (Vec::new(), Duration::ZERO);
        while at < arguments.duration {
            thread::sleep(at.saturating_sub(began.elapsed()));
            at += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() * mean_gap_seconds);
            let how = [Departure::Killed, Departure::Wiped, Departure::Frozen, Departure::CutOff]
                [random.random_range(0..4)];
            let absence = Duration::from_secs_f64(random.random_range(ABSENCE_SECONDS));
            let mut machines = present.lock();
            ensure!(!machines.is_empty(), "every machine is away: lower --percent");
            let drawn = random.random_range(0..machines.len());
            let has_unarchived =
                |&at: &usize| disks::copies(&machines[at].1).iter().any(|copy| copy.is_protected);
            let holder = (drawn..machines.len()).chain(0..drawn).find(has_unarchived);
            let chosen = holder.unwrap_or(drawn);
            let (office, node) = machines.swap_remove(chosen);
            absences.push(scope.spawn(move || {
                leave_and_return(lab, &node, how, absence, &repairs[office], story)?;
                present.lock().push((office, node));
                anyhow::Ok(holder.is_some())
            }));
        }
        absences.into_iter().map(parallel::join).collect()
    })
}

fn leave_and_return(
    lab: &Lab,
    node: &Node,
    how: Departure,
    absence: Duration,
    repairs: &Repairs,
    story: &Story,
) -> Result<()> {
    let name = &[&node.name];
    repairs.handle_departure(node);
    story.handle_move(node, Some(how));
    match how {
        Departure::Killed => lab.kill(name),
        Departure::Wiped => lab.wipe(name),
        Departure::Frozen => lab.pause(name),
        Departure::CutOff => lab.cut(name),
    }?;
    thread::sleep(absence);
    story.handle_move(node, None);
    match how {
        Departure::Killed | Departure::Wiped => lab.start(name),
        Departure::Frozen => lab.resume(name),
        Departure::CutOff => lab.heal(name),
    }?;
    repairs.handle_return(node);
    Ok(())
}

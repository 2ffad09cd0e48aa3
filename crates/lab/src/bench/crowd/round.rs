//! One crowd: fresh footage, a reader on every machine, and whatever the case adds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use jiff::Timestamp;
use rand::seq::SliceRandom;
use rand::{Rng, rngs::StdRng};

use super::Arguments;
use super::bystander::Bystander;
use super::case::Case;
use super::material::Material;
use super::outage::{Outage, Targets};
use crate::bench::Report;
use crate::bench::cores::Cores;
use crate::bench::footage::{self, ELSEWHERE, Footage, ROOM, Reader};
use crate::bench::meters::{self, Floor, MachineLoad};
use crate::load::Viewing;
use crate::parallel::{self, sleep_until};
use crate::studio::Traffic;
use crate::studio::s3::Proxy;
use crate::{Lab, Node, Role};

const CHURN_FRACTION: f64 = 0.05;
/// Faults and late arrivals fall within this part of the floor's time.
const FAULT_WINDOW: std::ops::Range<f64> = 0.2..0.7;
const ARRIVAL_WINDOW: std::ops::Range<f64> = 0.0..0.75;
/// The uplink is looked at each time that this part of the floor's time has passed.
const TIMELINE_STEP: f64 = 0.025;

#[derive(Clone, Copy)]
enum Fault {
    Kill,
    Freeze,
    Cut,
}

pub struct Round<'a> {
    pub lab: &'a Lab,
    pub arguments: &'a Arguments,
    pub material: &'a Material,
    pub case: &'a Case,
    pub bucket: Option<&'a Proxy>,
    pub floor: Floor,
    pub project: String,
}

/// Counters that only grow, for the machines that stay.
struct Counters {
    uplink_bytes: u64,
    copied_bytes: f64,
    upload_bytes: Vec<u64>,
    trunks: Vec<Traffic>,
    room_cpu_seconds: f64,
    store_cpu_seconds: f64,
}

impl Round<'_> {
    pub fn run(&self, random: &mut StdRng) -> Result<Report> {
        let Round { lab, arguments, case, .. } = *self;
        let mut folder = self.project.clone();
        if case.revision.is_some() {
            self.warm_first_version(random)?;
            folder += "/v002";
        }
        let sent_before = lab.traffic(ELSEWHERE)?.tx_bytes;
        let sequence = self.material.source(case.frames, case.revision, random);
        let footage = Footage::publish(lab, &folder, sequence)?;
        let uploaded_bytes = lab.traffic(ELSEWHERE)?.tx_bytes - sent_before;
        let bystander =
            case.bystander.then(|| Bystander::prepare(lab, &self.project, random)).transpose()?;
        let mut room = lab.workstations(ROOM)?;
        footage::catch_up(lab, &room)?;
        if case.warm {
            lab.artist("warm", &footage.folder(&room[0]), &[])?;
        }

        // Readers that will be lost come first, and the bystander's machine, if any, after the rest.
        room[..arguments.readers].shuffle(random);
        let first_idle = room.len() - arguments.idle;
        room[first_idle..].shuffle(random);
        let [lost, idle_lost] = [arguments.readers, arguments.idle]
            .map(|count| (count as f64 * CHURN_FRACTION).ceil() as usize * usize::from(case.churn));
        let staying = &room[lost..room.len() - idle_lost];
        let leaving = [&room[..lost], &room[room.len() - idle_lost..]].concat();
        let faults = self.plan_faults(&leaving, random)?;
        let outage = case.outage.map(|outage| (outage, random.random_range(FAULT_WINDOW)));
        staying.iter().try_for_each(meters::forget_peak_memory)?;
        let before = self.counters(staying)?;

        let start = footage::starting_time(arguments.readers);
        let mut readers: Vec<Reader> = Vec::new();
        let shares = Cores::deal(if arguments.own_cores { arguments.readers } else { 1 })?;
        for (index, node) in room[..arguments.readers].iter().enumerate() {
            let cores = &shares[index % shares.len()];
            cores.confine(node)?;
            let late = case.staggered && index != lost;
            let delay = if late {
                self.part_of_floor(random.random_range(ARRIVAL_WINDOW))
            } else {
                Duration::ZERO
            };
            let view = || footage.start_viewer(lab, node, arguments.viewer, start + delay);
            readers.push(cores.run(view)?);
        }
        let finishing = readers.split_off(lost);
        sleep_until(start);
        let load = MachineLoad::now()?;
        let done = AtomicBool::new(false);
        let refused_reads = Arc::new(AtomicU64::new(0));
        let state = lab.state()?;
        let hiccuping = staying.iter().chain(state.with_role(Role::Store));
        let (viewings, timeline, aside, download, outage_length) = thread::scope(|scope| {
            let timeline = scope.spawn(|| self.uplink_percents(&done));
            for (node, done) in hiccuping.filter(|_| case.hiccups).map(|node| (node, &done)) {
                let seed = random.random();
                scope.spawn(move || super::hiccups::suffer(node, seed, done));
            }
            let outage = outage.map(|(outage, fraction)| {
                let readers = &room[lost..arguments.readers];
                let targets = Targets {
                    lab,
                    readers,
                    bucket: self.bucket,
                    lan: arguments.lan,
                    refused_reads: refused_reads.clone(),
                };
                scope.spawn(move || {
                    sleep_until(start + self.part_of_floor(fraction));
                    outage.strike(&targets, arguments.outage)
                })
            });
            let injector = scope.spawn(|| self.inject(&faults, start));
            let aside = bystander.as_ref().map(|bystander| {
                scope.spawn(|| {
                    bystander.work(&room[arguments.readers], self.part_of_floor(0.8), &done)
                })
            });
            let download = case.download.then(|| {
                scope.spawn(|| {
                    thread::sleep(self.part_of_floor(FAULT_WINDOW.start));
                    meters::plain_stream(lab, &staying[0], self.size_bytes(), Duration::ZERO)
                })
            });
            let viewings: Vec<Result<Viewing>> =
                finishing.into_iter().map(Reader::finish).collect();
            done.store(true, Ordering::Relaxed);
            parallel::join(injector)?;
            let (aside, download) = (aside.map(parallel::join), download.map(parallel::join));
            let outage_length = outage.map(parallel::join).transpose()?.flatten();
            let viewings = viewings.into_iter().collect::<Result<Vec<_>>>()?;
            let timeline = parallel::join(timeline)?;
            anyhow::Ok((
                viewings,
                timeline,
                aside.transpose()?,
                download.transpose()?,
                outage_length,
            ))
        })?;

        let busy = load.busy_fraction_since()?;
        let mut report = self.report(&viewings, staying, &before)?;
        report.add("uploaded_bytes", uploaded_bytes);
        report
            .add("uploaded_over_one_copy", uploaded_bytes as f64 / self.floor.uplink_bytes as f64);
        report.add("machine_busy_fraction", busy);
        report.add("uplink_percent_by_fortieth_of_floor", timeline);
        report.extend(aside.unwrap_or_default());
        if let Some(download) = download {
            report.add("download_over_floor", download.seconds / self.floor.seconds);
        }
        if let Some(length) = outage_length {
            report.add("outage_seconds", length.as_secs_f64());
        }
        if case.outage == Some(super::outage::Outage::Throttle) {
            report.add("refused_reads", refused_reads.load(Ordering::Relaxed));
        }
        self.recover(&faults, readers)?;
        case.outage.map_or(Ok(()), |outage| outage.recover(lab))?;
        Ok(report)
    }

    /// The office then holds it, spread over its machines, though nobody has played it.
    fn warm_first_version(&self, random: &mut StdRng) -> Result<()> {
        let sequence = self.material.source(self.case.frames, None, random);
        let first = Footage::publish(self.lab, &format!("{}/v001", self.project), sequence)?;
        let room = self.lab.workstations(ROOM)?;
        footage::catch_up(self.lab, &room)?;
        self.lab.artist("warm", &first.folder(&room[0]), &[])?;
        meters::wait_for_quiet_uplink(self.lab, ROOM)
    }

    fn size_bytes(&self) -> u64 {
        self.material.size_bytes(self.case.revision)
    }

    fn part_of_floor(&self, fraction: f64) -> Duration {
        Duration::from_secs_f64(self.floor.seconds * fraction)
    }

    /// How full the uplink is until `done`. It tells a slow start from a slow link and from slow readers.
    fn uplink_percents(&self, done: &AtomicBool) -> Result<String> {
        let full_bytes_per_s = self.floor.uplink_bytes as f64 / self.floor.seconds;
        let look = || anyhow::Ok((self.lab.traffic(ROOM)?.rx_bytes, Instant::now()));
        let (mut last, mut percents) = (look()?, Vec::new());
        while !done.load(Ordering::Relaxed) {
            thread::sleep(self.part_of_floor(TIMELINE_STEP));
            let (bytes, at) = std::mem::replace(&mut last, look()?);
            let bytes_per_s = (last.0 - bytes) as f64 / (last.1 - at).as_secs_f64();
            percents.push(format!("{:.0}", 100.0 * bytes_per_s / full_bytes_per_s));
        }
        Ok(percents.join(" "))
    }

    fn plan_faults(
        &self,
        leaving: &[Node],
        random: &mut StdRng,
    ) -> Result<Vec<(Duration, Fault, String)>> {
        let kinds = [Fault::Kill, Fault::Freeze, Fault::Cut];
        let first_kind = random.random_range(0..kinds.len());
        let machines = leaving.iter().map(|node| node.name.clone());
        let mut victims: Vec<(Fault, String)> =
            kinds.into_iter().cycle().skip(first_kind).zip(machines).collect();
        if self.case.failover {
            victims.push((Fault::Kill, self.lab.leader()?));
        }
        let mut when = || self.part_of_floor(random.random_range(FAULT_WINDOW));
        Ok(victims.into_iter().map(|(fault, name)| (when(), fault, name)).collect())
    }

    fn inject(&self, faults: &[(Duration, Fault, String)], start: Timestamp) -> Result<()> {
        parallel::at_once(faults, |(after, fault, name)| {
            sleep_until(start + *after);
            match fault {
                Fault::Kill => self.lab.kill(&[name]),
                Fault::Freeze => self.lab.pause(&[name]),
                Fault::Cut => self.lab.cut(&[name]),
            }
        })
        .map(drop)
    }

    fn recover(&self, faults: &[(Duration, Fault, String)], stranded: Vec<Reader>) -> Result<()> {
        let names: Vec<&String> = faults.iter().map(|(_, _, name)| name).collect();
        if names.is_empty() {
            return Ok(());
        }
        self.lab.kill(&names)?;
        stranded.into_iter().try_for_each(Reader::abandon)?;
        self.lab.heal(&names)?;
        self.lab.start(&names)?;
        self.lab.wait_for_voters()?;
        self.lab.wait_for_offices()
    }

    fn counters(&self, machines: &[Node]) -> Result<Counters> {
        Ok(Counters {
            uplink_bytes: self.lab.traffic(ROOM)?.rx_bytes,
            copied_bytes: meters::copied_bytes(self.lab, machines)?,
            upload_bytes: parallel::each(machines, |node| {
                Ok(self.lab.traffic(&node.name)?.tx_bytes)
            })?,
            trunks: self.lab.trunk_traffic()?,
            room_cpu_seconds: machines.iter().map(meters::cpu_seconds).sum::<Result<f64>>()?,
            store_cpu_seconds: self
                .lab
                .state()?
                .with_role(Role::Store)
                .map(meters::cpu_seconds)
                .sum::<Result<f64>>()?,
        })
    }

    fn report(&self, viewings: &[Viewing], machines: &[Node], before: &Counters) -> Result<Report> {
        let after = self.counters(machines)?;
        let worst = |figure: fn(&Viewing) -> f64| viewings.iter().map(figure).fold(0.0, f64::max);
        let size = self.size_bytes() as f64;
        let uploads = after
            .upload_bytes
            .iter()
            .zip(&before.upload_bytes)
            .map(|(after, before)| after - before);
        let peaks = machines.iter().map(meters::peak_memory_mib).collect::<Result<Vec<_>>>()?;
        let uplink_bytes = after.uplink_bytes - before.uplink_bytes;
        let read_gigabytes = size * viewings.len() as f64 / 1e9;

        let mut report = Report::default();
        report.add("slowest_over_floor", worst(|viewing| viewing.seconds) / self.floor.seconds);
        report.add("slowest_seconds", worst(|viewing| viewing.seconds));
        report.add(
            "mean_seconds",
            viewings.iter().map(|viewing| viewing.seconds).sum::<f64>() / viewings.len() as f64,
        );
        if self.arguments.viewer.fps.is_some() {
            report.extend(footage::lateness(viewings));
        }
        report.add("floor_seconds", self.floor.seconds);
        report.add("uplink_bytes", uplink_bytes);
        report.add("uplink_over_one_copy", uplink_bytes as f64 / self.floor.uplink_bytes as f64);
        report.add("busiest_upload_over_size", uploads.max().unwrap_or(0) as f64 / size);
        report.add("copied_over_size", (after.copied_bytes - before.copied_bytes) / size);
        let trunks =
            after.trunks.iter().zip(&before.trunks).map(|(after, before)| *after - *before);
        if let Some(bytes) = trunks.map(|trunk| trunk.rx_bytes.max(trunk.tx_bytes)).max() {
            report.add("busiest_trunk_over_size", bytes as f64 / size);
        }
        report.add("slowest_first_byte_seconds", worst(|viewing| viewing.first_byte_seconds));
        report.add("longest_gap_seconds", worst(|viewing| viewing.longest_gap_seconds));
        report.add(
            "cpu_seconds_per_gb_read",
            (after.room_cpu_seconds - before.room_cpu_seconds) / read_gigabytes,
        );
        // A new process counts from nothing.
        if self.case.outage != Some(Outage::Restart) {
            report.add("store_cpu_seconds", after.store_cpu_seconds - before.store_cpu_seconds);
        }
        report.add("peak_memory_mib", peaks.into_iter().fold(0.0, f64::max));
        report.add("bytes_checked", viewings.iter().map(|viewing| viewing.bytes).sum::<u64>());
        Ok(report)
    }
}

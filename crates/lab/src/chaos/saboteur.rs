//! The faults of one episode. They overlap, strike every kind of node, and are each undone.
//!
//! They stay within what the promises cover: an episode destroys or damages the disks of two
//! office machines at most, and loses one hub replica's disk at most.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use super::disk_faults;
use super::episode::Episode;
use super::timeline::{What, now};
use crate::bench::disks;
use crate::load::Program;
use crate::parallel::{self, retry};
use crate::studio::{Loss, Stall, Way};
use crate::units::{KIB, Rate};
use crate::{Node, Role};

/// The target of a fault that strikes every machine's DNS.
pub const NAME_SERVICE: &str = "dns";

const MAX_OFFICE_DISKS_LOST: usize = 2;
const MEAN_GAP_SECONDS: f64 = 1.2;
/// Some faults pass before any timeout notices them, and some outlast gossip's verdict and an election.
const FAULT_SECONDS: std::ops::Range<f64> = 0.05..8.0;
/// A cache may hang for longer than a read waits, so that a read which depends on it fails.
const HUNG_CACHE_FACTOR: f64 = 5.0;
/// How often a store's fault strikes every store, and a workstation's a quarter of an office.
const WIDE_CHANCE: f64 = 0.4;
const OFFLINE_AFTER_RESTART: Duration = Duration::from_secs(1);
const FULL_DISK_SLACK_BYTES: u64 = 64 * KIB;
const BLOCKS_DAMAGED: usize = 40;
const FULL_SWITCH: Rate = Rate::mbit(20);
const STARVED_SECONDS: std::ops::Range<f64> = 0.3..1.5;
const SNATCH: Duration = Duration::from_millis(200);
const LOST_PERCENT: u8 = 5;
/// How long a flapping uplink stays down, or up.
const FLAP_SECONDS: std::ops::Range<f64> = 0.1..1.5;
const SLOW_BUCKET_MBIT: std::ops::Range<u64> = 5..100;
const DISK_PAUSE_SECONDS: std::ops::Range<f64> = 0.05..1.0;
/// A part that half works takes longer to be found out than one that fails.
const HALF_BROKEN_FACTOR: f64 = 2.0;
const FEW_DESCRIPTORS: u64 = 256;
/// Too large to be held in memory, so it needs a descriptor for as long as it is open.
const DRAFT_BYTES: usize = 300 * KIB as usize;
const RECOVERY_PATIENCE: Duration = Duration::from_secs(90);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Kill,
    /// Cut off first, so that it dies with work queued, and comes back still cut off.
    KillOffline,
    Stop,
    Freeze,
    Cut,
    CutUplink,
    Wipe,
    RollBack,
    FillDisk,
    Damage,
    /// The bucket answers 503 to a store.
    Throttle,
    /// The bucket throttles, drops and stalls a store's requests at random.
    Falter,
    NewAddress,
    SilenceDns,
    UseUpDescriptors,
    /// Its port passes little, as behind a full switch.
    Congest,
    /// It runs only in snatches, as with no CPU to spare.
    Starve,
    /// Some of the bucket's objects vanish.
    DeleteBlocks,
    /// The disk of the bucket, or of a workstation's cache, is unmounted.
    Unmount,
    /// The bucket, or a workstation's cache, turns read-only.
    ReadOnly,
    /// Calls on the bucket, or on a workstation's cache, do not return.
    Hang,
    /// An office's uplink drops only large packets.
    WrongMtu,
    /// An office's uplink goes down and up, again and again.
    Flap,
    /// A node hears others and is not heard, or the reverse.
    OneWay,
    /// A server's cable, or an office's uplink, drops packets at random.
    LosePackets,
    /// No call on a replica's disk returns.
    StallDisk,
    /// A replica's disk works only in snatches.
    SlowDisk,
    /// A store's link to the bucket carries little.
    SlowBucket,
    /// The bucket answers 503 for some blocks, and serves the rest.
    ThrottlePrefix,
}

const KINDS: [(Kind, u32); 29] = [
    (Kind::Kill, 5),
    (Kind::KillOffline, 3),
    (Kind::Stop, 1),
    (Kind::Freeze, 3),
    (Kind::Cut, 4),
    (Kind::CutUplink, 3),
    (Kind::Wipe, 2),
    (Kind::RollBack, 2),
    (Kind::FillDisk, 2),
    (Kind::Damage, 2),
    (Kind::Throttle, 6),
    (Kind::Falter, 6),
    (Kind::NewAddress, 2),
    (Kind::SilenceDns, 1),
    (Kind::UseUpDescriptors, 2),
    (Kind::Congest, 2),
    (Kind::Starve, 2),
    (Kind::DeleteBlocks, 6),
    (Kind::Unmount, 6),
    (Kind::ReadOnly, 2),
    (Kind::Hang, 4),
    (Kind::WrongMtu, 2),
    (Kind::Flap, 2),
    (Kind::OneWay, 3),
    (Kind::LosePackets, 2),
    (Kind::StallDisk, 4),
    (Kind::SlowDisk, 3),
    (Kind::SlowBucket, 8),
    (Kind::ThrottlePrefix, 6),
];

impl Kind {
    pub fn ends_the_process(self) -> bool {
        use Kind::*;
        matches!(self, Kill | KillOffline | Stop | Wipe | RollBack)
    }

    pub fn strikes_blocks(self) -> bool {
        use Kind::*;
        matches!(self, Damage | DeleteBlocks | Unmount | ReadOnly | Hang)
    }

    fn can_strike(self, role: Role, has_s3: bool) -> bool {
        use Kind::*;
        match self {
            Throttle | Falter | SlowBucket | ThrottlePrefix => role == Role::Store && has_s3,
            StallDisk | SlowDisk => role == Role::Hub,
            CutUplink | WrongMtu | Flap | NewAddress | UseUpDescriptors | Congest => {
                role == Role::Workstation
            }
            // Replicas hold no blocks.
            Damage | ReadOnly | Hang | Unmount => role != Role::Hub,
            DeleteBlocks => role == Role::Store,
            _ => true,
        }
    }
}

#[derive(Debug)]
pub struct Fault {
    pub kind: Kind,
    pub target: String,
    at_seconds: f64,
    lasts_seconds: f64,
    seed: u64,
}

/// Draws an episode's faults. One target has one fault at a time.
pub fn plan(
    nodes: &[Node],
    has_s3: bool,
    length: Duration,
    random: &mut StdRng,
) -> Result<Vec<Fault>> {
    let mut faults: Vec<Fault> = Vec::new();
    let mut at_seconds = 0.0;
    loop {
        at_seconds += random.random_range(0.0..2.0 * MEAN_GAP_SECONDS);
        if at_seconds >= length.as_secs_f64() {
            return Ok(faults);
        }
        let roles = [(Role::Workstation, 5), (Role::Hub, 3), (Role::Store, 2)];
        let role = roles.choose_weighted(random, |(_, weight)| *weight)?.0;
        let candidates: Vec<&Node> = nodes.iter().filter(|node| node.role == role).collect();
        let node = *candidates.choose(random).context("chaos needs workstations")?;
        let weight =
            |&(kind, weight): &(Kind, u32)| weight * u32::from(kind.can_strike(role, has_s3));
        let kind = KINDS.choose_weighted(random, weight)?.0;
        let mut lasts_seconds =
            FAULT_SECONDS.start + FAULT_SECONDS.end * random.random::<f64>().powi(2);
        if (kind, role) == (Kind::Hang, Role::Workstation) {
            lasts_seconds *= HUNG_CACHE_FACTOR;
        } else if matches!(kind, Kind::WrongMtu | Kind::Flap | Kind::StallDisk | Kind::SlowBucket) {
            lasts_seconds *= HALF_BROKEN_FACTOR;
        }
        let mut victims = vec![node];
        if random.random_bool(WIDE_CHANCE) {
            victims.extend(fellow_victims(kind, node, &candidates));
        }
        for node in victims {
            let target = match kind {
                Kind::CutUplink | Kind::WrongMtu | Kind::Flap | Kind::LosePackets => {
                    node.office.as_ref().unwrap_or(&node.name).clone()
                }
                Kind::SilenceDns => NAME_SERVICE.to_owned(),
                _ => node.name.clone(),
            };
            let busy = |fault: &Fault| {
                fault.target == target && fault.at_seconds + fault.lasts_seconds > at_seconds
            };
            if !faults.iter().any(busy) && is_survivable(kind, node, nodes, &faults) {
                faults.push(Fault {
                    kind,
                    target,
                    at_seconds,
                    lasts_seconds,
                    seed: random.random(),
                });
            }
        }
    }
}

/// Those of the same role that a wide fault takes along with `node`.
fn fellow_victims<'a>(kind: Kind, node: &Node, same_role: &[&'a Node]) -> Vec<&'a Node> {
    use Kind::*;
    let is_fellow = |other: &&Node| other.office == node.office && other.name != node.name;
    let mut fellows: Vec<&Node> = same_role.iter().copied().filter(is_fellow).collect();
    fellows.truncate(match (node.role, kind) {
        (
            Role::Store,
            Kill | Stop | Freeze | Cut | Throttle | Falter | SlowBucket | ThrottlePrefix,
        ) => fellows.len(),
        (Role::Workstation, Cut | Freeze | Congest | Starve) => fellows.len() / 4,
        _ => 0,
    });
    fellows
}

fn is_survivable(kind: Kind, node: &Node, nodes: &[Node], earlier: &[Fault]) -> bool {
    let loses_disk = |kind| matches!(kind, Kind::Wipe | Kind::RollBack | Kind::Damage);
    let restarts = |kind| {
        use Kind::*;
        !matches!(
            kind,
            Freeze | Cut | Starve | SilenceDns | OneWay | LosePackets | StallDisk | SlowDisk
        )
    };
    let same_role = |fault: &&Fault| {
        nodes.iter().any(|other| other.name == fault.target && other.role == node.role)
    };
    let mut earlier = earlier.iter().filter(same_role).map(|fault| fault.kind);
    match node.role {
        Role::Workstation | Role::Peer => {
            !loses_disk(kind)
                || earlier.filter(|&kind| loses_disk(kind)).count() < MAX_OFFICE_DISKS_LOST
        }
        // Two spells of damage to the one bucket could undo each other in the wrong order.
        Role::Store => !kind.strikes_blocks() || !earlier.any(Kind::strikes_blocks),
        // A lone replica has nobody to recover from.
        Role::Hub
            if loses_disk(kind)
                && nodes.iter().filter(|node| node.role == Role::Hub).count() < 3 =>
        {
            false
        }
        // With one replica gone for good and another restarted, the hub rightly waits for an operator.
        Role::Hub => !earlier.any(|other| {
            (loses_disk(kind) && loses_disk(other))
                || (kind == Kind::Wipe && restarts(other))
                || (other == Kind::Wipe && restarts(kind))
        }),
    }
}

/// Carries the faults out, and returns once the last is undone.
pub fn strike(episode: &Episode, faults: &[Fault]) -> Result<()> {
    let mut nodes = episode.lab.state()?.nodes;
    // Looking into a cache that hangs would put other faults off.
    nodes.retain(|node| !faults.iter().any(|it| it.kind == Kind::Hang && it.target == node.name));
    let targets: BTreeSet<&String> = faults.iter().map(|fault| &fault.target).collect();
    let start = now();
    parallel::at_once(&Vec::from_iter(targets), |&target| {
        faults.iter().filter(|fault| fault.target == *target).try_for_each(|fault| {
            let wait = (start + fault.at_seconds - now()).max(0.0);
            thread::sleep(Duration::from_secs_f64(wait));
            let is_unarchived = !disks::holders(&nodes, |copy| copy.is_protected).is_empty();
            episode.faults_while_unarchived.fetch_add(is_unarchived.into(), Ordering::Relaxed);
            fault.carry_out(episode).with_context(|| format!("{fault:?}"))
        })
    })
    .map(drop)
}

impl Fault {
    fn carry_out(&self, episode: &Episode) -> Result<()> {
        let (lab, target) = (episode.lab, [&self.target]);
        let time = Duration::from_secs_f64(self.lasts_seconds);
        let wait = || thread::sleep(time);
        let restart = || retry(RECOVERY_PATIENCE, || lab.start(&target));
        let bucket = || episode.bucket.context("this studio's bucket is a folder");
        // Only the part of a fault that does harm may excuse a failed read.
        let (began, note) = (now(), |kind, began| {
            episode.timeline.record(&self.target, began, What::Fault(kind));
        });
        let mut random = StdRng::seed_from_u64(self.seed);
        let way = if random.random() { Way::In } else { Way::Out };
        let mut any_time = |seconds| Duration::from_secs_f64(random.random_range(seconds));
        let spoil = |loss, way| {
            lab.spoil_link(&self.target, loss, way)
                .inspect(|()| wait())
                .and_then(|()| lab.mend_link(&self.target))
        };
        let end = began + self.lasts_seconds;
        match self.kind {
            Kind::Kill => lab.kill(&target).inspect(|()| wait()).and_then(|()| restart()),
            Kind::KillOffline => {
                lab.cut(&target)?;
                wait();
                let killed = now();
                lab.kill(&target).and_then(|()| restart())?;
                note(Kind::KillOffline, killed);
                thread::sleep(OFFLINE_AFTER_RESTART);
                return lab.heal(&target).map(|()| note(Kind::Cut, began));
            }
            Kind::Stop => lab.stop(&target).inspect(|()| wait()).and_then(|()| restart()),
            Kind::Freeze => {
                lab.pause(&target).inspect(|()| wait()).and_then(|()| lab.resume(&target))
            }
            Kind::Cut | Kind::CutUplink => {
                lab.cut(&target).inspect(|()| wait()).and_then(|()| lab.heal(&target))
            }
            Kind::Wipe => {
                episode.lose_disk(&self.target, 0.0, || lab.wipe(&target))?;
                wait();
                restart()
            }
            Kind::RollBack => {
                // A save under way would finish on one disk and be cut short on the other, and
                // its record can tell only one story.
                let kept_s = episode.without_recorder(&self.target, || {
                    lab.pause(&target)?;
                    let kept_s = now();
                    lab.back_up_disk(&self.target)?;
                    lab.resume(&target).map(|()| kept_s)
                })?;
                note(Kind::Freeze, began);
                wait();
                let lost = now();
                episode.lose_disk(&self.target, kept_s, || lab.roll_back_disk(&self.target))?;
                return restart().map(|()| note(Kind::RollBack, lost));
            }
            Kind::FillDisk => {
                let disk = lab.node(&self.target)?.disk().to_owned();
                let whole_bytes = retry(RECOVERY_PATIENCE, || {
                    let usage = rustix::fs::statvfs(&disk)?;
                    let used_bytes = (usage.f_blocks - usage.f_bfree) * usage.f_frsize;
                    lab.limit_disk(&self.target, used_bytes + FULL_DISK_SLACK_BYTES)?;
                    Ok(usage.f_blocks * usage.f_frsize)
                })?;
                wait();
                lab.limit_disk(&self.target, whole_bytes)?;
                // A server may stop rather than run on a disk that it cannot write.
                if lab.node(&self.target)?.office.is_none() { restart() } else { Ok(()) }
            }
            Kind::Damage | Kind::DeleteBlocks | Kind::Unmount | Kind::ReadOnly | Kind::Hang => {
                let node = lab.node(&self.target)?;
                // Every store uses the first one's bucket.
                let (node, folder) = match node.role {
                    Role::Store => (lab.node("store-1")?, lab.node("store-1")?.bucket()),
                    _ => (node.clone(), node.data.join("cache")),
                };
                match self.kind {
                    Kind::Unmount => disk_faults::unmount(&folder, wait),
                    Kind::ReadOnly => disk_faults::make_read_only(&folder, wait),
                    Kind::Hang => lab.hang_folder(&folder, wait),
                    _ => self.damage(&node, wait),
                }
            }
            Kind::Throttle => bucket()?.throttle(&self.target, time),
            Kind::Falter => bucket()?.falter(&self.target, time, self.seed),
            Kind::ThrottlePrefix => bucket()?.throttle_prefix(&self.target, time, self.seed),
            Kind::SlowBucket => {
                bucket()?
                    .limit(&self.target, Some(Rate::mbit(random.random_range(SLOW_BUCKET_MBIT))))?;
                wait();
                bucket()?.limit(&self.target, None)
            }
            Kind::WrongMtu => {
                let way = if random.random() { Way::Both } else { way };
                spoil(Loss::Large, way).map(|()| note(Kind::CutUplink, began))
            }
            Kind::OneWay => spoil(Loss::All, way).map(|()| note(Kind::Cut, began)),
            Kind::LosePackets => spoil(Loss::Percent(LOST_PERCENT), Way::Both),
            Kind::Flap => {
                while now() < end {
                    let cut = now();
                    lab.cut(&target)?;
                    thread::sleep(any_time(FLAP_SECONDS));
                    lab.heal(&target).map(|()| note(Kind::CutUplink, cut))?;
                    thread::sleep(any_time(FLAP_SECONDS));
                }
                Ok(())
            }
            Kind::StallDisk => lab.stall_disk(&self.target, Stall::Whole, wait),
            Kind::SlowDisk => {
                lab.stall_disk(&self.target, Stall::Pauses(any_time(DISK_PAUSE_SECONDS)), wait)
            }
            Kind::NewAddress => lab.move_address(&self.target, wait),
            Kind::SilenceDns => {
                lab.silence_dns(true).inspect(|()| wait()).and_then(|()| lab.silence_dns(false))
            }
            Kind::UseUpDescriptors => self.use_up_descriptors(episode, wait),
            Kind::Congest => {
                lab.limit_ports(&target, Some(FULL_SWITCH))?;
                wait();
                lab.limit_ports(&target, None)
            }
            Kind::Starve => {
                while now() < end {
                    lab.pause(&target)?;
                    thread::sleep(any_time(STARVED_SECONDS));
                    lab.resume(&target)?;
                    thread::sleep(SNATCH);
                }
                Ok(())
            }
        }
        .map(|()| note(self.kind, began))
    }

    /// Lowers the workstation's limit, and has a program keep drafts open until it is refused.
    fn use_up_descriptors(&self, episode: &Episode, wait: impl Fn()) -> Result<()> {
        let pid = episode.lab.node(&self.target)?.pid.and_then(|pid| Pid::from_raw(pid as i32));
        let pid = Some(pid.context("it has exited by itself")?);
        let few = Rlimit { current: Some(FEW_DESCRIPTORS), ..getrlimit(Resource::Nofile) };
        let usual = prlimit(pid, Resource::Nofile, few)?;
        let folder = episode.lab.mount(&self.target)?.join(&episode.dailies.project);
        let (mut program, mut drafts) = (Program::start(&std::env::current_exe()?)?, Vec::new());
        let refusal = (0..FEW_DESCRIPTORS).try_for_each(|number| {
            let path = folder.join(format!("draft-{}-{number}", self.seed));
            let draft = program.open(path, libc::O_WRONLY | libc::O_CREAT)?;
            drafts.push(draft);
            program.write(draft, vec![1; DRAFT_BYTES])
        });
        // Offline, the folder may be out of reach instead.
        let ran_out = refusal.is_err_and(|error| error.raw_os_error() == Some(libc::EMFILE));
        episode.descriptors_ran_out.fetch_add(ran_out.into(), Ordering::Relaxed);
        wait();
        prlimit(pid, Resource::Nofile, usual)?;
        drafts.into_iter().for_each(|draft| _ = program.close(draft));
        Ok(())
    }

    /// A cache's damage is left for the drive to find. The store's is undone, as from a backup,
    /// since it may have had the only copy.
    fn damage(&self, node: &Node, wait: impl Fn()) -> Result<()> {
        // The newest are the ones that somebody is about to read.
        let mut blocks = if node.role == Role::Store {
            let (folder, mut files) = (node.bucket().join("v1/blocks"), Vec::new());
            list_files(&folder, &mut files).with_context(|| format!("listing {folder:?}"))?;
            let with_facts = |path| Some((fs::metadata(&path).ok()?, path));
            let mut files = Vec::from_iter(files.into_iter().filter_map(with_facts));
            files.sort_by_key(|(file, _)| std::cmp::Reverse(file.modified().ok()));
            files.into_iter().map(|(file, path)| (path, 0..file.len().max(1))).collect()
        } else {
            Vec::from_iter(disks::copies(node).into_iter().map(|copy| (copy.path, copy.bytes)))
        };
        blocks.truncate(4 * BLOCKS_DAMAGED);
        let mut random = StdRng::seed_from_u64(self.seed);
        let chosen = Vec::from_iter(blocks.choose_multiple(&mut random, BLOCKS_DAMAGED));
        if self.kind == Kind::DeleteBlocks {
            let files = std::collections::BTreeSet::from_iter(chosen.iter().map(|(path, _)| path));
            return disk_faults::delete(&Vec::from_iter(files), wait);
        }
        let mut flipped = Vec::new();
        for (path, bytes) in chosen {
            // It may have been evicted since the listing.
            let Ok(file) = File::options().read(true).write(true).open(path) else { continue };
            let offset = random.random_range(bytes.clone());
            flipped.extend(flip(&file, offset).map(|()| (file, offset)));
        }
        if node.role == Role::Store {
            wait();
            flipped.iter().try_for_each(|(file, offset)| flip(file, *offset))?;
        }
        Ok(())
    }
}

fn flip(file: &File, offset: u64) -> std::io::Result<()> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[!byte[0]], offset)
}

fn list_files(folder: &Path, files: &mut Vec<PathBuf>) -> std::io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => list_files(&entry.path(), files)?,
            false => files.push(entry.path()),
        }
    }
    Ok(())
}

//! `bench gateway`: small saves and large files over SMB, and the memory that many people take.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::footage::{AUTHOR, ELSEWHERE, ROOM};
use super::{Report, Settings};
use crate::load::Content;
use crate::studio::Gateway;
use crate::units::MIB;
use crate::{Lab, Spec, TemporaryLab, parallel};

const SMALL_FILE_BYTES: usize = 20 << 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many use the gateway
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..=200))]
    people: u16,
    /// How many small files one of them saves
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    files: u64,
    /// The size of the movie that all read at once
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u64).range(1..=4096))]
    size_mib: u64,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let spec = Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)]);
    let lab = TemporaryLab::up(&arguments.settings.apply(spec))?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, Content::new(seed)))
}

fn measure(lab: &Lab, arguments: &Arguments, content: Content) -> Result<Report> {
    let mut flags = vec!["--person-cache=64MiB", "--"];
    flags.extend(arguments.settings.mount_arguments.iter().map(String::as_str));
    let gateway = lab.make_gateway(&lab.workstations(ROOM)?[0].name, &flags)?;
    let people = Vec::from_iter((1..=arguments.people).map(|it| format!("editor-{it}")));
    gateway.add(&people[0], &["--all-projects"])?;
    let mut report = small_saves(lab, &gateway, &people[0], arguments.files, content)?;

    let movie = content.bytes((arguments.size_mib * MIB) as usize);
    fs::write(gateway.scratch.join("movie"), &movie)?;
    let seconds = timed(|| gateway.ask(&people[0], "rushes", "put movie own/movie"))?;
    report.add("large_write_gb_per_s", movie.len() as f64 / 1e9 / seconds);
    lab.artist("sync", &gateway.mount(&people[0]), &["--archived"])?;

    parallel::each(&people[1..], |person| gateway.add(person, &["--all-projects"]))?;
    report.add("idle_memory_mib", memory_mib(&gateway));
    let read = |person: &String| {
        let mut client = gateway.client("smbclient", person, "rushes");
        client.args(["--stderr", "--timeout=120", "-c", "get own/movie -"]);
        let mut client = client
            .stdout(std::process::Stdio::piped())
            .stderr(std::process::Stdio::null())
            .spawn()?;
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(client.stdout.take().expect("it is piped"))?;
        ensure!(client.wait()?.success(), "{person} could not read the movie");
        Ok(hasher.finalize())
    };
    let (is_over, hash) = (AtomicBool::new(false), blake3::hash(&movie));
    let all_read = |people: &[String]| {
        let is_right = parallel::at_once(people, read)?.iter().all(|it| *it == hash);
        ensure!(is_right, "someone read the wrong bytes");
        Ok(())
    };
    let (last, others) = people.split_last().expect("there is one at least");
    let seconds = timed(|| all_read(std::slice::from_ref(last)))?;
    report.add("one_reader_gb_per_s", movie.len() as f64 / 1e9 / seconds);
    let (seconds, peak_mib) = std::thread::scope(|scope| {
        let sampler = scope.spawn(|| {
            let mut peak_mib = 0;
            while !is_over.load(Ordering::Relaxed) {
                std::thread::sleep(SAMPLE_INTERVAL);
                peak_mib = peak_mib.max(memory_mib(&gateway));
            }
            peak_mib
        });
        let seconds = timed(|| all_read(&[others, std::slice::from_ref(last)].concat()));
        is_over.store(true, Ordering::Relaxed);
        (seconds, parallel::join(sampler))
    });
    report.add("all_readers_gb_per_s", (people.len() * movie.len()) as f64 / 1e9 / seconds?);
    report.add("reading_memory_mib", peak_mib);
    Ok(report)
}

/// The same files go through Samba and straight into the person's mount.
fn small_saves(
    lab: &Lab,
    gateway: &Gateway,
    person: &str,
    count: u64,
    content: Content,
) -> Result<Report> {
    let write_all = |folder: std::path::PathBuf| {
        fs::create_dir(&folder)?;
        let write = |it| {
            fs::write(folder.join(format!("{it}.xml")), content.part(it).bytes(SMALL_FILE_BYTES))
        };
        Ok((0..count).try_for_each(write)?)
    };
    let mount = gateway.mount(person);
    write_all(gateway.scratch.join("small"))?;
    let own = timed(|| write_all(mount.join("own")))?;
    lab.artist("sync", &mount, &[])?;
    let smb =
        timed(|| gateway.ask(person, "rushes", "mkdir smb; cd smb; lcd small; prompt; mput *"))?;
    let elsewhere = lab.mount(AUTHOR)?;
    for mount in [&mount, &elsewhere] {
        lab.artist("sync", mount, &[])?;
    }
    for file in 0..count {
        let found = fs::read(elsewhere.join(format!("smb/{file}.xml")))?;
        ensure!(found == content.part(file).bytes(SMALL_FILE_BYTES), "file {file} is wrong");
    }
    let mut report = Report::default();
    report.add("small_saves_per_s", count as f64 / smb);
    report.add("small_saves_on_the_mount_per_s", count as f64 / own);
    report.add("small_saves_over_the_mounts", own / smb);
    Ok(report)
}

fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<f64> {
    let began = Instant::now();
    work().map(|_| began.elapsed().as_secs_f64())
}

/// Of the gateway, its peer, its mounts and Samba. A page that they share counts once.
fn memory_mib(gateway: &Gateway) -> u64 {
    let kib_of = |pid| {
        let text = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
        let line = text.lines().find_map(|it| it.strip_prefix("Pss:"))?;
        line.split_whitespace().next()?.parse::<u64>().ok()
    };
    gateway.processes().into_iter().filter_map(kib_of).sum::<u64>() >> 10
}

//! `bench single`: what one workstation costs and delivers, on links that are not shaped.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::footage::{AUTHOR, ELSEWHERE, Footage, ROOM, catch_up};
use super::meters::{self, MachineLoad};
use super::{Report, Samples, Settings, turns};
use crate::load::{Content, SaveStyle, Sequence, Viewer};
use crate::studio::check_memory;
use crate::units::{GIB, KIB, MIB, parse_size};
use crate::{Lab, Links, Node, Spec, TemporaryLab};

const SAVE_BYTES: usize = 100_000;
const SAVES: u64 = 1_000;
const SAVED_FILES: u64 = 25;
const SMALL_FILE_BYTES: usize = 1_000;
const HANDOVERS: u64 = 200;
const MAX_FLOOR_BYTES: u64 = 2 * GIB;
const SEEKS: u64 = 24;
const SEEK_SPACING_BYTES: u64 = 12 * MIB;
/// Long enough for whatever a read set off in the background to show in the counters.
const SETTLING: Duration = Duration::from_millis(150);

#[derive(clap::Args)]
pub struct Arguments {
    /// The size of the large file
    #[arg(long = "size", default_value = "2GiB", value_parser = parse_size, value_name = "SIZE")]
    size_bytes: u64,
    /// How many small files to create in one folder, and list
    #[arg(long, default_value_t = 5_000)]
    files: u64,
    /// Keep the servers' disks in memory, so that the workstations have the disk to themselves
    // Gains workstation timings without the servers' disk traffic; that was not measured. Off
    // because the servers' syncs then cost nothing. Turn it on when one disk holds every node.
    // journal/measurements.md has this benchmark's runs.
    #[arg(long)]
    tmpfs: bool,
    #[command(flatten)]
    settings: Settings,
}

struct Bench<'a> {
    lab: &'a Lab,
    author: Node,
    reader: Node,
    random: StdRng,
    report: Report,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    // The author's draft and cache, the store, and the reader's cache.
    meters::check_disk(arguments.size_bytes.saturating_add(GIB).saturating_mul(4))?;
    let spec = arguments.settings.apply(Spec {
        cache_bytes: arguments.size_bytes + GIB,
        links: Links { namespaces: true, ..Links::default() },
        ..Spec::new(&[(ROOM, 1), (ELSEWHERE, 1)])
    });
    let lab = TemporaryLab::up_after(&spec, |lab| {
        let servers = lab.state()?.nodes.into_iter().filter(|node| node.mount.is_none());
        for server in servers.filter(|_| arguments.tmpfs) {
            check_memory(1, spec.cache_bytes)?;
            lab.limit_disk(&server.name, spec.cache_bytes + GIB)?;
        }
        Ok(())
    })?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, seed))
}

fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let mut bench = Bench {
        lab,
        author: lab.node(AUTHOR)?,
        reader: lab.workstations(ROOM)?.remove(0),
        random: StdRng::seed_from_u64(seed),
        report: Report::default(),
    };
    let load = MachineLoad::now()?;
    bench.report.add("idle_memory_mib", meters::memory_mib(&bench.reader)?);
    bench.disk_floors(arguments.size_bytes).context("the bare disk")?;
    bench.small_saves().context("small saves")?;
    bench.handovers().context("handing small saves over")?;
    bench.many_files(arguments.files).context("many small files")?;
    // The peaks that follow include this.
    bench.report.add("author_memory_with_files_mib", meters::memory_mib(&bench.author)?);
    bench.report.add("reader_memory_with_files_mib", meters::memory_mib(&bench.reader)?);
    bench.large_file(arguments.size_bytes).context("the large file")?;
    bench.seeks().context("seeks")?;
    bench.offline().context("reading offline")?;
    bench.report.add("machine_busy_fraction", load.busy_fraction_since()?);
    Ok(bench.report)
}

impl Bench<'_> {
    /// Makes a project, and returns its folder on the author's machine and on the reader's.
    fn project(&self, name: &str) -> Result<[std::path::PathBuf; 2]> {
        let folders =
            [self.lab.mount(AUTHOR)?.join(name), self.lab.mount(&self.reader.name)?.join(name)];
        fs::create_dir(&folders[0])?;
        self.settle()?;
        Ok(folders)
    }

    fn settle(&self) -> Result<()> {
        self.lab.artist("sync", &self.lab.mount(AUTHOR)?, &["--archived"])?;
        catch_up(self.lab, std::slice::from_ref(&self.reader))
    }

    /// The least that each kind of synced write costs on the author's disk, with no drive.
    fn disk_floors(&mut self, size_bytes: u64) -> Result<()> {
        let folder = self.author.data.with_file_name("floor");
        let sequence = Sequence::movie(self.random.random(), size_bytes.min(MAX_FLOOR_BYTES));
        let began = Instant::now();
        sequence.write(&folder)?;
        File::open(sequence.frame(&folder, 0).path)?.sync_all()?;
        let gigabytes_per_second = sequence.size_bytes as f64 / 1e9 / began.elapsed().as_secs_f64();
        self.report.add("bare_disk_write_gb_per_second", gigabytes_per_second);

        let log = File::create(folder.join("log"))?;
        for (name, len) in
            [("bare_disk_sync_100kb", SAVE_BYTES), ("bare_disk_sync_1kb", SMALL_FILE_BYTES)]
        {
            let (bytes, mut times) =
                (Content::new(self.random.random()).bytes(len), Samples::default());
            for _ in 0..SAVES {
                let began = Instant::now();
                log.write_all_at(&bytes, 0)?;
                log.sync_data()?;
                times.push(began.elapsed());
            }
            self.report.add_latencies(name, &times);
            log.set_len(0)?;
        }
        Ok(fs::remove_dir_all(folder)?)
    }

    fn large_file(&mut self, size_bytes: u64) -> Result<()> {
        let [here, there] = self.project("large")?;
        let sequence = Sequence::movie(self.random.random(), size_bytes);
        let gigabytes = size_bytes as f64 / 1e9;
        meters::forget_peak_memory(&self.author)?;
        let began = Instant::now();
        sequence.write(&here)?;
        self.report.add("large_write_gb_per_second", gigabytes / began.elapsed().as_secs_f64());
        self.settle()?;
        self.report.add(
            "large_write_until_archived_gb_per_second",
            gigabytes / began.elapsed().as_secs_f64(),
        );
        self.report.add("writing_peak_memory_mib", meters::peak_memory_mib(&self.author)?);

        for name in ["cold_read", "cached_read"] {
            meters::forget_peak_memory(&self.reader)?;
            let (cpu, traffic) =
                (meters::cpu_seconds(&self.reader)?, self.lab.traffic(&self.reader.name)?);
            let viewing = Viewer::default().view(&sequence, &there)?;
            let fetched = (self.lab.traffic(&self.reader.name)? - traffic).rx_bytes;
            self.report.add(&format!("{name}_gb_per_second"), viewing.gigabytes_per_second());
            self.report.add(
                &format!("{name}_cpu_seconds_per_gb"),
                (meters::cpu_seconds(&self.reader)? - cpu) / gigabytes,
            );
            self.report
                .add(&format!("{name}_fetched_over_size"), fetched as f64 / size_bytes as f64);
            self.report
                .add(&format!("{name}_peak_memory_mib"), meters::peak_memory_mib(&self.reader)?);
            // Without this, the next read would measure the kernel's page cache.
            let file = File::open(sequence.frame(&there, 0).path)?;
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
            thread::sleep(SETTLING);
        }
        Ok(())
    }

    fn small_saves(&mut self) -> Result<()> {
        let [here, there] = self.project("saves")?;
        let content = Content::new(self.random.random());
        let name = |save: u64| format!("scene-{}.nk", save % SAVED_FILES);
        let mut times = Samples::default();
        for save in 0..SAVES {
            let bytes = content.part(save).bytes(SAVE_BYTES);
            let began = Instant::now();
            SaveStyle::Truncate.save(&here.join(name(save)), &bytes)?;
            times.push(began.elapsed());
        }
        self.report.add_latencies("save_100kb", &times);
        self.settle()?;
        (SAVES - SAVED_FILES..SAVES).try_for_each(|save| {
            expect(&there.join(name(save)), &content.part(save).bytes(SAVE_BYTES))
        })
    }

    fn handovers(&mut self) -> Result<()> {
        let paths = self.project("handovers")?.map(|folder| folder.join("note.txt"));
        let note = |_| Content::new(self.random.random()).bytes(SMALL_FILE_BYTES);
        let times = turns::hand_over(&paths, (0..HANDOVERS).map(note))?;
        self.report.add_latencies("save_until_readable_elsewhere", &times);
        Ok(())
    }

    fn many_files(&mut self, count: u64) -> Result<()> {
        let [here, there] = self.project("many")?;
        let content = Content::new(self.random.random());
        let file =
            |index: u64| (format!("take-{index}.txt"), content.part(index).bytes(SMALL_FILE_BYTES));
        let began = Instant::now();
        for (name, bytes) in (0..count).map(file) {
            SaveStyle::Truncate.save(&here.join(name), &bytes)?;
        }
        self.report
            .add("small_files_created_per_second", count as f64 / began.elapsed().as_secs_f64());
        self.settle()?;

        let began = Instant::now();
        let listing = Command::new("ls").arg("-l").arg(&there).output()?;
        self.report.add("cold_ls_seconds", began.elapsed().as_secs_f64());
        let listed = String::from_utf8_lossy(&listing.stdout).matches("take-").count();
        ensure!(
            listing.status.success() && listed as u64 == count,
            "ls showed {listed} of {count} files"
        );
        (0..count).map(file).try_for_each(|(name, bytes)| expect(&there.join(name), &bytes))
    }

    fn seeks(&mut self) -> Result<()> {
        let sequence = Sequence::movie(self.random.random(), SEEKS * SEEK_SPACING_BYTES);
        let footage = Footage::publish(self.lab, "seeks", sequence)?;
        self.settle()?;
        let movie = sequence.frame(&footage.folder(&self.reader), 0);
        let mut places: Vec<u64> = (0..SEEKS)
            .map(|place| place * SEEK_SPACING_BYTES + self.random.random_range(2 * MIB..4 * MIB))
            .map(|offset| offset.next_multiple_of(4 * KIB))
            .collect();
        places.shuffle(&mut self.random);

        let (mut times, mut most_bytes) = (Samples::default(), 0);
        for offset in places {
            let before = self.lab.traffic(&self.reader.name)?;
            times.push(movie.sample(offset, 4 * KIB)?);
            thread::sleep(SETTLING);
            most_bytes = most_bytes.max((self.lab.traffic(&self.reader.name)? - before).rx_bytes);
        }
        self.report.add_latencies("cold_4kib_read", &times);
        self.report.add("cold_4kib_read_most_mib_moved", most_bytes as f64 / MIB as f64);
        Ok(())
    }

    /// The file is one that this process was not reading, as a stream waits out a cut instead.
    fn offline(&mut self) -> Result<()> {
        let sequence = Sequence::movie(self.random.random(), 2 * SEEK_SPACING_BYTES);
        let footage = Footage::publish(self.lab, "unread", sequence)?;
        self.settle()?;
        let movie = sequence.frame(&footage.folder(&self.reader), 0);
        fs::metadata(&movie.path)?;
        self.lab.cut(&[ROOM])?;
        for name in ["after_silent_cut", "offline"] {
            let began = Instant::now();
            let error = movie.sample(SEEK_SPACING_BYTES, 4 * KIB).err();
            let error = error.context("an uncached read worked offline")?;
            self.report.add(
                &format!("uncached_read_fails_{name}_ms"),
                began.elapsed().as_secs_f64() * 1e3,
            );
            ensure!(error.is::<std::io::Error>(), error);
        }
        Ok(())
    }
}

fn expect(path: &Path, bytes: &[u8]) -> Result<()> {
    let found = fs::read(path).with_context(|| format!("reading {}", path.display()))?;
    ensure!(found == bytes, "{} does not hold its last save", path.display());
    Ok(())
}

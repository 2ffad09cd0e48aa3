//! Several processes open, write, sync and close one file, and are killed, with a local disk as the
//! model. `RUSHES_TEST_SECONDS` makes it go on through further seeds for that long.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use libc::{O_APPEND, O_RDWR, O_TRUNC};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

const SEEDS: u64 = 12;
const STEPS: u32 = 60;
const PROCESSES: usize = 3;

/// One `open`, made on the drive and on the local disk alike.
struct Writer {
    files: [Handle; 2],
    appends: bool,
    /// The words that it has written since its last save.
    unsaved: Vec<String>,
    /// Those words are all that the file is to hold.
    is_replacing: bool,
}

struct Run<'a> {
    studio: &'a Studio,
    a: &'a Workstation,
    name: String,
    /// On the drive, and on the local disk.
    paths: [PathBuf; 2],
    processes: Vec<(Program, Option<Writer>)>,
    /// Each is in a version, unless a writer that saw it wrote over it.
    confirmed: Vec<String>,
    /// The words of replacements that were killed, which no version may hold.
    spoilt: Vec<String>,
    trace: Vec<String>,
}

impl Run<'_> {
    fn step(&mut self, random: &mut StdRng, step: u32) {
        let who = random.random_range(0..PROCESSES);
        let (program, open) = &mut self.processes[who];
        let Some(writer) = open else {
            let flags = *[O_APPEND, O_APPEND, 0, O_TRUNC, O_TRUNC].choose(random).unwrap();
            self.trace.push(format!("{who} opens with {flags:o}"));

            let files = self.paths.each_ref().map(|it| program.open(it, O_RDWR | flags));
            let files =
                files.map(|it| it.unwrap_or_else(|error| panic!("{error}: {:#?}", self.trace)));
            let (appends, is_replacing) = (flags == O_APPEND, flags == O_TRUNC);
            *open = Some(Writer { files, appends, unsaved: Vec::new(), is_replacing });
            return if is_replacing {
                self.write(who, step)
            };
        };
        match random.random_range(0..10) {
            0..4 => self.write(who, step),
            4 => {
                self.trace.push(format!("{who} reads"));
                let [read, model] = writer.files.map(|it| program.read_at(it, 0, 4096).unwrap());
                assert_eq!(read, model, "{:#?}", self.trace);
            }
            5 => {
                self.trace.push(format!("{who} syncs"));
                program.sync(writer.files[0]).unwrap();
                self.confirm(who);
            }
            6..8 => self.close(who),
            _ => self.kill(who),
        }
        self.check_reader();
    }

    /// Words have one length, so that a write covers whole ones.
    fn write(&mut self, who: usize, step: u32) {
        let (program, Some(writer)) = &mut self.processes[who] else { return };
        let word = format!("{who}.{step:03} ");
        self.trace.push(format!("{who} writes {word}"));
        writer.files.iter().for_each(|it| program.write(*it, &word).unwrap());
        writer.unsaved.push(word);
    }

    /// A reader must now see what was confirmed, unless another writer has written over it.
    fn confirm(&mut self, who: usize) {
        let writer = self.processes[who].1.as_mut().unwrap();
        let words = std::mem::take(&mut writer.unsaved);
        let is_safe = writer.appends || std::mem::take(&mut writer.is_replacing);
        let is_in_place = |it: &Writer| !it.appends && !it.is_replacing;
        let mut others = self.processes.iter().enumerate().filter(|(it, _)| *it != who);
        let may_be_covered = others.any(|(_, it)| it.1.as_ref().is_some_and(is_in_place));
        let covered = words.iter().filter(|_| is_safe && !may_be_covered);
        let kept: Vec<_> = covered.filter(|it| !self.was_written_over(it)).cloned().collect();
        self.confirmed.extend(kept);
    }

    /// Whether another writer has since written at an offset, which on a local disk may be its own.
    fn was_written_over(&self, word: &str) -> bool {
        let since = self.trace.iter().rev().take_while(|it| !it.ends_with(word));
        let (who, appending) = (&word[..1], format!(" opens with {O_APPEND:o}"));
        since.enumerate().any(|(back, line)| {
            let mut earlier = self.trace.iter().rev().skip(back);
            let opened = earlier.find(|it| it[..1] == line[..1] && it.contains("opens"));
            line.contains("writes")
                && !line.starts_with(who)
                && !opened.unwrap().ends_with(&appending)
        })
    }

    fn close(&mut self, who: usize) {
        let (program, Some(writer)) = &mut self.processes[who] else { return };
        self.trace.push(format!("{who} closes"));
        writer.files.iter().for_each(|it| program.close(*it).unwrap());
        self.confirm(who);
        // One that came back without reading what others had saved would rightly get a conflict.
        self.processes[who] = (self.studio.program(), None);
    }

    fn kill(&mut self, who: usize) {
        self.trace.push(format!("{who} is killed"));
        let fresh = (self.studio.program(), None);
        let (program, writer) = std::mem::replace(&mut self.processes[who], fresh);
        program.kill().unwrap();
        let Some(writer) = writer.filter(|it| it.is_replacing) else { return };
        // Here alone the drive differs from a local disk, which goes on from what the drive has.
        let mut probe = self.studio.program();
        let withdrawn = wait_for(&format!("the half has gone: {:#?}", self.trace), || {
            let file = probe.open(&self.paths[0], O_RDWR).unwrap();
            let text = String::from_utf8(probe.read_at(file, 0, 4096).unwrap()).unwrap();
            probe.close(file).unwrap();
            self.a.sync();
            let is_kept = story(self.a, &self.name).iter().any(|it| {
                it.starts_with("unfinished:") && writer.unsaved.iter().any(|word| it.contains(word))
            });
            let is_covered = writer.unsaved.iter().all(|it| self.was_written_over(it));
            let has_gone = writer.unsaved.iter().all(|it| !text.contains(it));
            (has_gone && (is_kept || is_covered)).then_some(text)
        });
        fs::write(&self.paths[1], withdrawn).unwrap();
        self.spoilt.extend(writer.unsaved);
    }

    /// No reader is shown a word of an unfinished replacement. With no writer, it reads the model.
    fn check_reader(&self) {
        let text = self.a.text(&self.name);
        let writers = || self.processes.iter().filter_map(|it| it.1.as_ref());
        let mut halves = writers().filter(|it| it.is_replacing).flat_map(|it| &it.unsaved);
        assert!(!halves.any(|it| text.contains(it)), "{text:?} after {:#?}", self.trace);
        if writers().next().is_none() {
            assert_eq!(text, fs::read_to_string(&self.paths[1]).unwrap(), "{:#?}", self.trace);
        }
    }

    fn check_history(&self) {
        self.a.sync();
        let story = story(self.a, &self.name);
        let is_saved = |word: &&String| {
            story.iter().any(|it| !it.starts_with("unfinished:") && it.contains(*word))
        };
        let lost = self.confirmed.iter().find(|it| !is_saved(it));
        let published = self.spoilt.iter().find(is_saved);
        assert_eq!((lost, published), (None, None), "{story:#?} after {:#?}", self.trace);
        assert_no_conflicts(&[self.a]);
    }
}

#[test]
fn processes_that_share_a_file_and_are_killed_agree_with_a_local_disk() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    let seconds = std::env::var("RUSHES_TEST_SECONDS").map_or(0, |it| it.parse().unwrap());
    let end = Instant::now() + Duration::from_secs(seconds);
    for seed in (0..).take_while(|seed| *seed < SEEDS || Instant::now() < end) {
        let name = format!("p/{seed}");
        let paths = [a.path(&name), studio.scratch().join(seed.to_string())];
        a.write(&name, "first ");
        fs::write(&paths[1], "first ").unwrap();
        let processes = (0..PROCESSES).map(|_| (studio.program(), None)).collect();
        let (confirmed, spoilt, trace) = (Vec::new(), Vec::new(), vec![format!("seed {seed}")]);
        let mut run =
            Run { studio: &studio, a: &a, name, paths, processes, confirmed, spoilt, trace };
        let mut random = StdRng::seed_from_u64(seed);
        (0..STEPS).for_each(|step| run.step(&mut random, step));
        (0..PROCESSES).for_each(|who| run.close(who));
        run.check_reader();
        run.check_history();
    }
}

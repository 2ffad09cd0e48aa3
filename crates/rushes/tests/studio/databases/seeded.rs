//! Several programs on one database, in every journal mode, while they are killed and mounts crash.
//!
//! `RUSHES_TEST_SEED` chooses the work, and `RUSHES_TEST_SECONDS` goes on with further seeds for that long.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::connection::{Connection, sql, sql_on_copy};
use crate::support::*;

const MODES: [&str; 6] = ["delete", "truncate", "persist", "wal", "memory", "off"];
const PROGRAMS: u64 = 3;
const CONNECTIONS_EACH: u64 = 6;
const VERSIONS_CHECKED: usize = 12;

/// Each transaction has as many rows as it says, and has added them to the total.
const IS_WHOLE: &str = "pragma integrity_check; \
    select count(*) from (select 1 from t group by id having count(*) != max(rows)); \
    select (select count(*) from t) - (select rows from total)";

struct Round {
    seed: u64,
    mode: &'static str,
    file: String,
    has_crash: bool,
    is_shared: bool,
}

#[test]
fn s17_seeded_programs_on_one_workstation_keep_every_committed_row() {
    run(&Studio::with_offices(&[("soho", 1)]), &["soho-1"]);
}

#[test]
fn s17_seeded_programs_on_three_workstations_keep_every_committed_row() {
    run(&Studio::with_offices(&[("soho", 2), ("leith", 1)]), &["soho-1", "soho-2", "leith-1"]);
}

fn run(studio: &Studio, names: &[&str]) {
    let setting = |name| std::env::var(name).map_or(0, |it| it.parse().unwrap());
    let until = Instant::now() + Duration::from_secs(setting("RUSHES_TEST_SECONDS"));
    let workstations = Vec::from_iter(names.iter().map(|name| studio.workstation(name)));
    workstations[0].shell("mkdir p");
    for seed in setting("RUSHES_TEST_SEED").. {
        for (mode, has_crash) in MODES.map(|it| [(it, false), (it, true)]).concat() {
            let file = format!("p/{seed}-{mode}-{has_crash}");
            let round = Round { seed, mode, file, has_crash, is_shared: names.len() > 1 };
            if round.is_crash_safe() || !has_crash {
                round.play(studio, &workstations);
            }
        }
        if Instant::now() >= until {
            break;
        }
    }
}

impl Round {
    /// Without a journal on disk, SQLite does not survive a kill on a local disk either.
    fn is_crash_safe(&self) -> bool {
        !["memory", "off"].contains(&self.mode)
    }

    fn random(&self, actor: u64) -> StdRng {
        StdRng::from_seed(*blake3::hash(format!("{} {actor}", self.file).as_bytes()).as_bytes())
    }

    fn play(&self, studio: &Studio, workstations: &[Workstation]) {
        let settle = || [workstations; 2].concat().iter().for_each(Workstation::sync);
        let tables = "create table t(id, rows, padding); create index i on t(id); \
                      create table total as select 0 as rows";
        let creation = format!("pragma journal_mode = {}; {tables}", self.mode);
        assert_eq!(sql(&workstations[0].path(&self.file), &creation), self.mode);
        settle();
        let committed: BTreeSet<u64> = thread::scope(|scope| {
            let start = |(program, on): (u64, &Workstation)| {
                let database = on.path(&self.file);
                scope.spawn(move || self.work(program, &database))
            };
            let programs =
                Vec::from_iter((0..PROGRAMS).zip(workstations.iter().cycle()).map(start));
            if self.has_crash {
                let mut random = self.random(PROGRAMS);
                thread::sleep(Duration::from_millis(random.random_range(50..400)));
                let victim = &workstations[random.random_range(0..workstations.len())];
                studio.crash_and_restart(&victim.name);
                // This also takes up any lock that the last run held, so nobody waits for its lapse.
                sql(&victim.path(&self.file), "select count(*) from t");
            }
            programs.into_iter().flat_map(|program| program.join().unwrap()).collect()
        });
        settle();
        workstations.iter().for_each(|workstation| self.check(workstation, &committed));
        eprintln!("{}: {} commits", self.file, committed.len());
    }

    /// Returns the transactions whose commit was reported.
    fn work(&self, program: u64, database: &Path) -> Vec<u64> {
        let (mut random, mut committed) = (self.random(program), Vec::new());
        for number in 0..CONNECTIONS_EACH {
            let mut connection = Connection::open(database);
            let levels = if self.has_crash { &["full"][..] } else { &["off", "normal", "full"] };
            let (level, mode) = (levels[random.random_range(0..levels.len())], self.mode);
            let patience_ms = if self.has_crash { 1000 } else { 30_000 };
            let settings = connection.run(&format!(
                "pragma busy_timeout = {patience_ms}; pragma journal_mode = {mode}; \
                 pragma synchronous = {level}; pragma cache_size = 10; \
                 pragma wal_autocheckpoint = 50; select 'ready'"
            ));
            let is_killed = self.is_crash_safe() && random.random_bool(0.5);
            let transactions = random.random_range(1..5);
            for step in (0..transactions).filter(|_| self.is_done(&settings, "ready")) {
                let id = (program * CONNECTIONS_EACH + number) * 10 + step;
                let rows = [1, 5, 200][random.random_range(0..3)];
                let afterwards = ["pragma wal_checkpoint(truncate)", "vacuum", "", "", ""];
                let afterwards = afterwards[random.random_range(0..afterwards.len())];
                connection.send(&format!(
                    "begin immediate; update total set rows = rows + {rows}; \
                     update t set padding = randomblob(400) where rowid % 37 = {step}; \
                     insert into t select {id}, {rows}, randomblob(500) \
                     from generate_series(1, {rows}); commit; select 'committed'; {afterwards}"
                ));
                let is_last = is_killed && step + 1 == transactions;
                if is_last {
                    thread::sleep(Duration::from_micros(random.random_range(0..30_000)));
                    connection.kill();
                }
                let answer = connection.answer();
                committed.extend(answer.starts_with("committed").then_some(id));
                if is_last || !self.is_done(&answer, "committed") {
                    break;
                }
            }
            if !is_killed {
                connection.close();
            }
        }
        committed
    }

    /// Only a colleague or a crash may refuse a program, and neither with word of damage.
    fn is_done(&self, answer: &str, word: &str) -> bool {
        let is_done = answer.lines().any(|line| line == word);
        let is_excused = self.is_shared || self.has_crash || answer.contains("is locked");
        let is_damaged = answer.contains("malformed") || answer.contains("not a database");
        assert!((is_done || is_excused) && !is_damaged, "{}: {answer}", self.file);
        is_done
    }

    fn check(&self, workstation: &Workstation, committed: &BTreeSet<u64>) {
        let context = format!("{} on {}, seed {}", self.file, workstation.name, self.seed);
        let conflicts = workstation.json(&["conflicts", &self.file]);
        let sides = conflicts[0]["sides"].as_array().cloned().unwrap_or_default();
        assert!(sides.is_empty() || (self.is_shared && self.has_crash), "{context}: {conflicts}");
        assert!(self.has_crash || !committed.is_empty(), "{context}");
        let file_of = |it: &Value| Path::new(it["file"].as_str().unwrap()).to_owned();
        let mut missing = committed.clone();
        for file in sides.iter().map(file_of).chain([workstation.path(&self.file)]) {
            assert_eq!(sql_on_copy(&file, IS_WHOLE), "ok\n0\n0", "{context}");
            let ids = sql_on_copy(&file, "select distinct id from t");
            ids.lines().for_each(|id| _ = missing.remove(&id.parse().unwrap()));
        }
        assert!(missing.is_empty(), "{context}: lost {missing:?}");
        let history = workstation.history(&self.file);
        let saved = Vec::from_iter(history.iter().filter(|it| it["kind"] == "saved"));
        for version in saved.iter().step_by(saved.len().div_ceil(VERSIONS_CHECKED)) {
            let found = sql_on_copy(&file_of(version), "pragma integrity_check");
            assert_eq!(found, "ok", "{context}: {version}");
        }
    }
}

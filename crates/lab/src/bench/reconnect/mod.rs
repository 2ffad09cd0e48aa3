//! `bench reconnect`: the hub is down, every workstation queues saves, and the hub returns.
//!
//! One more workstation, the witness, prepares the files and afterwards reads every outcome.

mod oracle;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rand::{SeedableRng, rngs::StdRng};
use serde_json::Value;

use self::oracle::{FIRST_CONTENT, Item, NEWER_CONTENT, Seen};
use self::plan::{File, Plan, Setting};
use super::meters::MachineLoad;
use super::storage::Storage;
use super::{Report, Settings};
use crate::load::SaveStyle;
use crate::parallel::{each, join, retry, sleep_until};
use crate::units::MIB;
use crate::{Lab, Spec, TemporaryLab};

const OFFICES: [&str; 3] = ["soho", "leith", "salford"];
const WITNESS_OFFICE: &str = "witness";
const HUBS: [&str; 3] = ["hub-1", "hub-2", "hub-3"];
/// Long enough to stop the hub in, and soon over.
const LAPSING_TERM: &str = "20s";
const PATIENCE: Duration = Duration::from_secs(180);
const KILL_POLL: Duration = Duration::from_millis(5);
const FAULTS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(3..=3000))]
    workstations: u16,
    /// How many saves each workstation queues
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(1..=1000))]
    saves: u16,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    settings: Settings,
}

/// One outage, in a project of its own.
struct Round<'a> {
    lab: &'a Lab,
    plan: Plan,
    /// The project's folder on each workstation.
    desks: Vec<PathBuf>,
    witness: PathBuf,
}

/// What the witness found.
#[derive(Default)]
struct Findings {
    faults: Vec<String>,
    /// When the hub decided each save, by its own clock.
    decided: Vec<Timestamp>,
    conflicts: usize,
}

pub fn run(arguments: Arguments, seed: u64) -> Result<Report> {
    let count = usize::from(arguments.workstations);
    let sizes = (0..).zip(OFFICES).map(|(nth, office)| (office, (count + nth) / OFFICES.len()));
    let offices: Vec<_> = sizes.chain([(WITNESS_OFFICE, 1)]).collect();
    let spec = Spec { cache_bytes: 256 * MIB, node_metrics: true, ..Spec::new(&offices) };
    let lab = TemporaryLab::up(&arguments.settings.apply(arguments.storage.apply(spec)))?;
    let _bucket = lab.keeping_logs_on_error(arguments.storage.start(&lab))?;
    arguments.settings.finish(&lab, measure(&lab, &arguments, seed))
}

fn measure(lab: &Lab, arguments: &Arguments, seed: u64) -> Result<Report> {
    let (mut report, mut random) = (Report::default(), StdRng::seed_from_u64(seed));
    let mut mounts = Vec::new();
    for office in OFFICES {
        mounts.extend(lab.workstations(office)?.into_iter().filter_map(|node| node.mount));
    }
    report.add("workstations", mounts.len());
    for (project, kills_leader) in [("undisturbed", false), ("leader_killed", true)] {
        let round = Round {
            lab,
            plan: Plan::new(mounts.len(), arguments.saves.into(), &mut random),
            desks: mounts.iter().map(|mount| mount.join(project)).collect(),
            witness: lab.mount(&format!("{WITNESS_OFFICE}-1"))?.join(project),
        };
        report.add_section(project, round.play(kills_leader).context(project)?);
    }
    Ok(report)
}

impl Round<'_> {
    fn play(&self, kills_leader: bool) -> Result<Report> {
        self.prepare().context("preparing the files")?;
        self.work_offline().context("working offline")?;

        let (load, began) = (MachineLoad::now()?, Timestamp::now());
        let killed = thread::scope(|scope| {
            let killer = kills_leader.then(|| scope.spawn(|| self.kill_leader_mid_burst()));
            self.lab.start(&HUBS)?;
            killer.map(join).transpose()
        })?;
        let held = self.wait_until_only_held_saves_are_queued()?;
        let (heard, busy) = (Timestamp::now(), load.busy_fraction_since()?);

        let burst = self.inspect(self.plan.files.iter(), false)?;
        let seconds =
            |time: Option<&Timestamp>| time.map(|it| it.duration_since(began).as_secs_f64());
        let mut report = Report::default();
        report.add("saves", self.plan.saves());
        report.add("saves_held", self.plan.saves() - burst.decided.len());
        report.add("changes_held", held);
        report.add("conflicted_files", burst.conflicts);
        report.add("first_decided_seconds", seconds(burst.decided.iter().min()));
        report.add("all_decided_seconds", seconds(burst.decided.iter().max()));
        // Asking every workstation takes a while by itself, so this is an upper bound.
        report.add("all_queues_seen_empty_seconds", seconds(Some(&heard)));
        report.add("machine_busy_fraction", busy);
        if let Some((leader, time)) = killed {
            let later = burst.decided.iter().filter(|decided| **decided > time).count();
            report.add("leader_killed_at_seconds", seconds(Some(&time)));
            report.add("saves_decided_after_the_kill", later);
            if later == 0 {
                report.fail("the burst was over before the leader died; queue more saves");
            }
            self.lab.start(&[leader])?;
        }

        each(&self.plan.teams, |team| {
            self.artist("release", team.holder, &team.reserved_folder, &[])
        })?;
        self.sync_everyone()?;
        let reserved =
            self.plan.files.iter().filter(|it| matches!(it.setting, Setting::Reserved { .. }));
        let faults = [burst.faults, self.inspect(reserved, true)?.faults].concat();
        report.add("outcomes_that_differ_from_the_oracle", faults.len());
        faults.into_iter().take(FAULTS_SHOWN).for_each(|fault| report.fail(fault));
        Ok(report)
    }

    fn artist(&self, verb: &str, workstation: usize, path: &str, flags: &[&str]) -> Result<String> {
        self.lab.artist(verb, &self.desks[workstation].join(path), flags)
    }

    fn sync_everyone(&self) -> Result<()> {
        let sync =
            |project: &PathBuf| self.lab.artist("sync", project.parent().context("no mount")?, &[]);
        each(&self.desks, sync)?;
        sync(&self.witness).map(drop)
    }

    fn on_each_desk(&self, work: impl Fn(usize, &Path) -> Result<()> + Sync) -> Result<()> {
        let desks: Vec<_> = self.desks.iter().enumerate().collect();
        each(&desks, |(index, desk)| work(*index, desk).with_context(|| desk.display().to_string()))
            .map(drop)
    }

    fn prepare(&self) -> Result<()> {
        let scopes = self.plan.teams.iter().flat_map(|it| [&it.reserved_folder, &it.lapsed_folder]);
        let folders = self.plan.files.iter().filter_map(|file| Path::new(&file.path).parent());
        for folder in folders.chain(scopes.map(Path::new)).collect::<BTreeSet<_>>() {
            fs::create_dir_all(self.witness.join(folder))?;
        }
        let write_where = |test: fn(Setting) -> bool, content: &str| {
            let files: Vec<_> = self.plan.files.iter().filter(|file| test(file.setting)).collect();
            each(&files, |file| {
                Ok(SaveStyle::Truncate.save(&self.witness.join(&file.path), content.as_bytes())?)
            })?;
            self.lab.artist("sync", &self.witness, &[])?;
            self.sync_everyone()
        };
        write_where(|setting| setting != Setting::New, FIRST_CONTENT)?;
        self.on_each_desk(|index, desk| {
            for (file, _) in self.plan.saves_by(index) {
                let found = fs::read_to_string(desk.join(&file.path)).ok();
                let expected = (file.setting != Setting::New).then_some(FIRST_CONTENT);
                ensure!(found.as_deref() == expected, "{} holds {found:?}", file.path);
            }
            Ok(())
        })?;
        write_where(|setting| setting == Setting::Stale, NEWER_CONTENT)?;
        each(&self.plan.teams, |team| {
            self.artist("reserve", team.holder, &team.reserved_folder, &["--for", "1h"])
        })?;
        Ok(())
    }

    fn work_offline(&self) -> Result<()> {
        let ends = each(&self.plan.teams, |team| {
            let flags = ["--for", LAPSING_TERM, "--json"];
            time_of(
                &serde_json::from_str::<Value>(&self.artist(
                    "reserve",
                    team.lapser,
                    &team.lapsed_folder,
                    &flags,
                )?)?["until"],
            )
        })?;
        self.lab.kill(&HUBS)?;
        ensure!(
            ends.iter().all(|end| *end > Timestamp::now()),
            "this machine took too long to stop the hub"
        );
        self.on_each_desk(|index, desk| {
            self.wait_for_status(desk, |status| status["online"] == false)?;
            for (file, save) in self.plan.saves_by(index) {
                let (path, content) = (desk.join(&file.path), save.content.as_bytes());
                let mut saved = save.style.save(&path, content);
                let is_outdated_patch =
                    (file.setting, save.style) == (Setting::Stale, SaveStyle::InPlace);
                let must_fail = is_outdated_patch && std::ptr::eq(save, &file.saves[0]);
                ensure!(!must_fail || saved.is_err(), "{} was patched while outdated", file.path);
                // An outdated program may not write in place, so it replaces the file.
                if is_outdated_patch
                    && saved
                        .as_ref()
                        .is_err_and(|it| it.kind() == std::io::ErrorKind::StaleNetworkFileHandle)
                {
                    saved = SaveStyle::Truncate.save(&path, content);
                }
                saved.with_context(|| format!("{} {:?}", file.path, save.style))?;
            }
            Ok(())
        })?;
        let last_end = ends.into_iter().max().context("no teams")?;
        sleep_until(last_end);
        Ok(())
    }

    fn wait_for_status(&self, desk: &Path, test: impl Fn(&Value) -> bool) -> Result<Value> {
        retry(PATIENCE, || {
            let status = self.lab.report("status", desk)?;
            ensure!(test(&status), "{} is still at {status}", desk.display());
            Ok(status)
        })
    }

    /// Waits on a few workstations at a time, so that the asking takes little from the burst.
    fn wait_until_only_held_saves_are_queued(&self) -> Result<u64> {
        const ASKERS: usize = 4;
        let shares: Vec<_> = self.desks.chunks(self.desks.len().div_ceil(ASKERS)).collect();
        let is_done =
            |status: &Value| status["online"] == true && status["queued"] == status["held"];
        let held = each(&shares, |desks| {
            let held = |desk: &PathBuf| {
                Ok(self.wait_for_status(desk, is_done)?["held"].as_u64().unwrap_or(0))
            };
            desks.iter().map(held).sum::<Result<u64>>()
        })?;
        Ok(held.into_iter().sum())
    }

    /// Once the leader has been sent a third of the saves.
    fn kill_leader_mid_burst(&self) -> Result<(&'static str, Timestamp)> {
        let deadline = Timestamp::now() + PATIENCE;
        let metric = |hub: &str, name| self.lab.metric(hub, name).unwrap_or(0.0) as usize;
        while Timestamp::now() < deadline {
            let sent: usize =
                HUBS.iter().map(|hub| metric(hub, "rushes_hub_submissions_total")).sum();
            if sent >= self.plan.saves() / 3
                && let Some(leader) =
                    HUBS.into_iter().find(|hub| metric(hub, "rushes_hub_is_leader") == 1)
            {
                self.lab.kill(&[leader])?;
                return Ok((leader, Timestamp::now()));
            }
            thread::sleep(KILL_POLL);
        }
        anyhow::bail!("the burst never came")
    }

    fn inspect<'f>(
        &self,
        files: impl Iterator<Item = &'f File>,
        released: bool,
    ) -> Result<Findings> {
        self.wait_for_status(&self.witness, |status| status["online"] == true)?;
        self.lab.artist("sync", &self.witness, &[])?;
        let conflicts = self.lab.report("conflicts", &self.witness)?;
        let conflicts: BTreeMap<_, _> =
            list(&conflicts).map(|it| (it["path"].as_str().map(Path::new), it)).collect();
        let files: Vec<_> = files.collect();
        let judged = each(&files, |file| {
            let path = self.witness.join(&file.path);
            let (mut seen, mut decided) = (Seen::default(), Vec::new());
            if path.exists() {
                seen.current = fs::read_to_string(&path)?;
                for item in list(&self.lab.report("history", &path)?) {
                    let content = content_of(item)?;
                    if ![FIRST_CONTENT, NEWER_CONTENT].contains(&content.as_str()) {
                        decided.push(time_of(&item["time"])?);
                    }
                    seen.history.push(Item { content, is_side: item["kind"] == "side" });
                }
            }
            let sides =
                conflicts.get(&Some(path.as_path())).into_iter().flat_map(|it| list(&it["sides"]));
            seen.sides = sides.map(content_of).collect::<Result<_>>()?;
            seen.sides.sort();
            Ok((oracle::judge(file, &seen, released), decided))
        })?;
        let mut findings = Findings { conflicts: conflicts.len(), ..Findings::default() };
        for (faults, decided) in judged {
            findings.faults.extend(faults);
            findings.decided.extend(decided);
        }
        let planned: BTreeSet<_> =
            self.plan.files.iter().map(|it| self.witness.join(&it.path)).collect();
        let strays = conflicts.keys().flatten().filter(|path| !planned.contains(**path));
        findings.faults.extend(
            strays
                .map(|path| format!("{}: nobody saved it, and it has a conflict", path.display())),
        );
        Ok(findings)
    }
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn content_of(item: &Value) -> Result<String> {
    let path = item["file"].as_str().with_context(|| format!("no file in {item}"))?;
    fs::read_to_string(path).context(path.to_owned())
}

fn time_of(value: &Value) -> Result<Timestamp> {
    Ok(value.as_str().with_context(|| format!("{value} is not a time"))?.parse()?)
}

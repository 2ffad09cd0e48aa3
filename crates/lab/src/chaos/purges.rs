//! Keeps the collector deleting through an episode. A take's project is purged again and again,
//! and each time the same bytes are saved in another project while that round runs.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use rand::{Rng, rngs::StdRng};

use super::episode::Episode;
use crate::load::Content;
use crate::{Lab, Role, parallel};

const TAKE_BYTES: usize = 3 << 20;
const PATIENCE: Duration = Duration::from_secs(30);
const REST: Duration = Duration::from_millis(200);
const KEPT: &str = "kept";

/// Returns how many purges ended. Faults stop many, and a later round then finishes them.
pub fn keep_purging(episode: &Episode, mut random: StdRng) -> u64 {
    let mut purged = 0;
    while !episode.over.load(Relaxed) {
        purged += u64::from(purge_once(episode.lab, &mut random).is_ok());
        thread::sleep(REST);
    }
    purged
}

fn purge_once(lab: &Lab, random: &mut StdRng) -> Result<()> {
    let (state, seed) = (lab.state()?, random.random::<u64>());
    let desk = state.with_role(Role::Workstation).choose(random).context("there is no desk")?;
    let (take, project) = (lab.dir().join("take"), format!("doomed-{seed}"));
    fs::write(&take, Content::new(seed).bytes(TAKE_BYTES))?;
    let on_desk = |script: String| run_in_mount(lab, &desk.name, &script, &take);
    let sync = r#""$0" sync --archived --timeout=5s"#;
    on_desk(format!(
        r#"mkdir {project} && cp "$2" {project} && {sync} {project} && rm -r {project}"#
    ))?;
    on_desk(r#""$0" sync --timeout=5s; true"#.into())?;
    thread::scope(|scope| {
        let purging =
            scope.spawn(|| lab.administer(&["admin", "purge", &project, "--now", "--yes"]));
        thread::sleep(Duration::from_millis(random.random_range(0..1000)));
        let again = on_desk(format!(
            r#"mkdir -p {KEPT} && cp "$2" {KEPT}/{seed}.part && mv {KEPT}/{seed}.part {KEPT}/{seed}"#
        ));
        parallel::join(purging).and(again).map(drop)
    })
}

/// The shell stands in the mount, so nothing lands on the bare folder if that goes. `take` is its `$2`.
pub fn run_in_mount(lab: &Lab, desk: &str, script: &str, take: &Path) -> Result<String> {
    let script = format!(r#"cd "$1" && "$0" status >/dev/null && {script}"#);
    let mut shell = Command::new("bash");
    shell.arg("-c").arg(script).args([&lab.state()?.binary, &lab.mount(desk)?, take]);
    lab.run_on(&lab.node(desk)?, &mut shell, PATIENCE)
}

/// Once the studio has recovered. Returns how many takes were saved again.
pub fn check(lab: &Lab, mount: &Path) -> Result<u64> {
    let Ok(takes) = fs::read_dir(mount.join(KEPT)) else { return Ok(0) };
    lab.administer(&["admin", "verify", KEPT])
        .context("two-losses: the collector took a live block")?;
    let mut count = 0;
    for take in takes {
        let path: PathBuf = take?.path();
        let Some(seed) = path.file_name().and_then(|it| it.to_str()?.parse().ok()) else {
            continue;
        };
        ensure!(
            fs::read(&path)? == Content::new(seed).bytes(TAKE_BYTES),
            "whole-reads: {path:?} is wrong"
        );
        count += 1;
    }
    Ok(count)
}

//! Putting cold footage in a lab, and reading it from separate processes.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;

use super::Report;
use crate::load::{Sequence, Source, Viewer, Viewing};
use crate::studio::log_tail;
use crate::{Lab, Node, parallel};

/// The measured office, and the one that footage comes from, over its own uplink.
pub const ROOM: &str = "soho";
pub const ELSEWHERE: &str = "leith";
pub const AUTHOR: &str = "leith-1";

/// A sequence in a project of its own, which no machine in the room has touched.
pub struct Footage<S = Sequence> {
    pub sequence: S,
    project: String,
}

impl<S: AsRef<dyn Source>> Footage<S> {
    /// Saves the sequence elsewhere, and returns once it is in the store. `project` may go on to
    /// name a folder in the project.
    pub fn publish(lab: &Lab, project: &str, sequence: S) -> Result<Footage<S>> {
        Self::publish_from(lab, &lab.node(AUTHOR)?, project, sequence)
    }

    pub fn publish_from(lab: &Lab, author: &Node, project: &str, sequence: S) -> Result<Self> {
        let footage = Footage { sequence, project: project.to_owned() };
        let folder = footage.folder(author);
        footage.sequence.as_ref().copy_to(&folder)?;
        lab.artist("sync", &folder, &["--archived"])?;
        Ok(footage)
    }

    pub fn folder(&self, workstation: &Node) -> PathBuf {
        workstation.mount.as_deref().expect("footage is read on workstations").join(&self.project)
    }

    /// Starts a process that reads the whole sequence, from the moment `at`.
    pub fn start_reader(&self, lab: &Lab, node: &Node, at: Timestamp) -> Result<Reader> {
        self.start_viewer(lab, node, Viewer::default(), at)
    }

    pub fn start_viewer(
        &self,
        lab: &Lab,
        node: &Node,
        viewer: Viewer,
        at: Timestamp,
    ) -> Result<Reader> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["lab", "read", "--json", &format!("--start-at={at}")]);
        command.args(self.sequence.as_ref().flags()).args(viewer.flags());
        command.arg(self.folder(node)).stdin(Stdio::null()).stdout(Stdio::piped());
        let log_name = format!("{}.reader", node.name);
        let child = lab.spawn_on(node, &mut command, &log_name)?;
        Ok(Reader { child, log: lab.logs().join(format!("{log_name}.log")) })
    }
}

/// Has workstations catch up with the hub, without looking inside any project.
pub fn catch_up(lab: &Lab, workstations: &[Node]) -> Result<()> {
    parallel::each(workstations, |node| lab.artist("sync", &lab.mount(&node.name)?, &[])).map(drop)
}

/// A moment by which this many readers can all have been started.
pub fn starting_time(readers: usize) -> Timestamp {
    Timestamp::now() + Duration::from_millis(500 + 15 * readers as u64)
}

/// How the worst of some players fared.
pub fn lateness(viewings: &[Viewing]) -> Report {
    let worst = |figure: fn(&Viewing) -> f64| viewings.iter().map(figure).fold(0.0, f64::max);
    let mut report = Report::default();
    report.add("first_frame_seconds", worst(|viewing| viewing.first_frame_seconds));
    report.add("slowest_frame_seconds", worst(|viewing| viewing.slowest_frame_seconds));
    report.add("late_frames", viewings.iter().map(|viewing| viewing.late_frames).sum::<u64>());
    report
}

pub struct Reader {
    child: Child,
    log: PathBuf,
}

impl Reader {
    pub fn finish(self) -> Result<Viewing> {
        let output = self.child.wait_with_output()?;
        ensure!(output.status.success(), "a reader failed: {}", log_tail(&self.log));
        serde_json::from_slice(&output.stdout).context("a reader's report")
    }

    /// For a reader whose machine has been lost.
    pub fn abandon(mut self) -> Result<()> {
        self.child.kill()?;
        Ok(self.child.wait().map(drop)?)
    }
}

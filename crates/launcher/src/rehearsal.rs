//! A worker leaves only after its successor has shown that it can start.

use std::env;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

const REHEARSING: &str = "RUSHES_REHEARSING";

/// If so, this process checks what a start needs and exits. Another is serving the drive.
pub fn is_rehearsal() -> bool {
    env::var_os(REHEARSING).is_some()
}

/// Gives this process's command line to whatever `program` is now. It blocks.
pub(crate) fn rehearse(program: &Path) -> Result<()> {
    let mut command = Command::new(program);
    command.args(env::args_os().skip(1)).env(REHEARSING, "1").stdin(Stdio::null());
    let done = command.output().with_context(|| format!("cannot run {}", program.display()))?;
    let complaint = String::from_utf8_lossy(&done.stderr);
    let complaint = complaint.trim().trim_start_matches("rushes: ");
    ensure!(done.status.success(), "{complaint} ({})", done.status);
    Ok(())
}

//! Names a workstation's stalled disk, on which a command would otherwise just wait.

use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{Result, ensure};

pub const PATIENCE: Duration = Duration::from_secs(5);

/// Runs `work` on a thread that need never end.
pub fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Receiver<T> {
    let (sender, outcome) = mpsc::channel();
    std::thread::spawn(move || sender.send(work()));
    outcome
}

/// Fails only if a small write neither works nor fails. It leaves no file.
pub fn require_prompt(folder: &Path) -> Result<()> {
    let place = folder.to_owned();
    let written = aside(move || -> io::Result<()> {
        let mut file = tempfile::tempfile_in(place)?;
        file.write_all(b"?")?;
        file.sync_data()
    });
    ensure!(
        written.recv_timeout(PATIENCE).is_ok(),
        "the disk of {} has stalled, or is very slow; saves on this machine wait for it",
        folder.display()
    );
    Ok(())
}

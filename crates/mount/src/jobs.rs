//! What a process has started, and whether it is waiting for that, from `/proc`.

use std::fs;
use std::time::{Duration, Instant};

use crate::process::{Closer, read_text, signals_of, status_of};
use rushes_drive::Ending;

/// A shell gets this long to come to rest.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(2);
const SETTLING_INTERVAL: Duration = Duration::from_millis(1);

/// Whether a process of that name is being killed just now. Nothing says whose fork it is, as it has
/// given up its memory.
pub(crate) fn ending_of_fork(name: &str) -> Ending {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let is_dying = entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).any(|pid| {
        Closer::inspect(pid, Some(pid)).ending != Ending::None
            && status_of(pid, "Name:").is_some_and(|it| it == name)
            && status_of(pid, "State:").is_some_and(|it| !it.starts_with(['Z', 'X']))
    });
    if is_dying { Ending::Killed } else { Ending::None }
}

pub(crate) fn children_of(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| read_text(it.path().join("children").to_str()?));
    let lists = Vec::from_iter(lists);
    lists.iter().flat_map(|it| it.split(' ')).filter_map(|it| it.parse().ok()).collect()
}

/// For a dying child of `parent` that ignores SIGINT and SIGQUIT, as POSIX has a script's background
/// jobs do. But if the script is itself in the background, all its commands do. The child is then
/// known for a job only if the script does not wait for it as for a command. False if in doubt.
/// It blocks.
pub(crate) fn is_background_job(parent: u32) -> bool {
    match signals_of(parent, "SigIgn:") {
        Some(ignored) if !ignored.has(libc::SIGINT) => return true,
        Some(_) => {}
        None => return false,
    }
    // The child cannot end before it has its answer, so a command's shell is sure to come to wait.
    let began = Instant::now();
    while began.elapsed() < MAX_SETTLING_TIME {
        let is_asleep = status_of(parent, "State:").is_some_and(|it| it.starts_with('S'));
        let waits_in = read_text(&format!("/proc/{parent}/wchan")).unwrap_or_default();
        let shell = Closer::inspect(parent, Some(parent));
        if shell.is_exiting {
            return shell.ending == Ending::None;
        } else if is_asleep && waits_in != "0" {
            // As in dash's `wait`.
            return waits_in.contains("sigsuspend");
        }
        std::thread::sleep(SETTLING_INTERVAL);
    }
    false
}

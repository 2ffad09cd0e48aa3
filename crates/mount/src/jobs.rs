//! What a process has started, and whether it is waiting for that, from `/proc`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_drive::{Ending, ProcessId};
use rushes_programs::forget_needless;

use crate::descriptors::QUICK_LOOK_DESCRIPTORS;
use crate::process::{Closer, has_ended, parent_of, program_of, read_text, signals_of, status_of};

/// A shell gets this long to come to rest.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(2);
const SETTLING_INTERVAL: Duration = Duration::from_millis(1);
/// And this long while its child waits to write.
const MAX_SETTLING_TIME_AT_WRITE: Duration = Duration::from_millis(20);
/// Past this, only those that are still running.
const MAX_REMEMBERED_JOBS: usize = 1024;
/// Where Linux has a shell sleep in `read`, or as it opens a named pipe.
const READING_WAITS: [&str; 6] =
    ["pipe_read", "wait_for_partner", "fifo_open", "wait_woken", "poll", "select"];
/// Others, such as zsh, wait in `sigsuspend` for a command too.
const SHELLS_THAT_SUSPEND_FOR_JOBS: [&str; 3] = ["dash", "ash", "busybox"];

/// The processes whose script was seen to have gone on without them. Latest last.
#[derive(Default)]
pub(crate) struct Jobs(Mutex<Vec<Job>>);

#[derive(Clone)]
pub(crate) struct Job {
    process: ProcessId,
    /// Its descriptors that are pipes, and which.
    pipes: Vec<(PathBuf, PathBuf)>,
}

impl Jobs {
    /// For a process that is waiting for its first write. bash waits for a job as it does for a
    /// command, so by the time that it has stopped one, nothing tells them apart.
    pub fn note_writer(&self, process: ProcessId) {
        if let Some(job) = Job::recognise(process) {
            let mut jobs = self.0.lock();
            forget_needless(&mut jobs, MAX_REMEMBERED_JOBS, |it| !has_ended(it.process));
            jobs.push(job);
        }
    }

    pub fn find(&self, process: ProcessId) -> Option<Job> {
        self.0.lock().iter().rfind(|it| it.process == process).cloned()
    }
}

impl Job {
    fn recognise(process: ProcessId) -> Option<Self> {
        let has = |pid, field, signal| signals_of(pid, field).is_some_and(|it| it.has(signal));
        let pid = Some(process.pid).filter(|it| has(*it, "SigIgn:", libc::SIGINT))?;
        let parent = parent_of(pid)?;
        let may_be_script =
            has(parent, "SigIgn:", libc::SIGINT) && has(parent, "SigCgt:", libc::SIGCHLD);
        if !may_be_script || !has_gone_on(parent, pid) {
            return None;
        }
        let mut pipes = Vec::new();
        for (count, entry) in fs::read_dir(format!("/proc/{pid}/fd")).ok()?.enumerate() {
            let entry = entry.ok().filter(|_| count < QUICK_LOOK_DESCRIPTORS)?;
            let link = fs::read_link(entry.path()).unwrap_or_default();
            if link.to_str().is_some_and(|it| it.starts_with("pipe:")) {
                pipes.push((entry.file_name().into(), link));
            }
        }
        Some(Self { process, pipes })
    }

    /// A shell also goes on from the start of a pipeline, and reads from `$(command)`. But it makes
    /// those a pipe of their own. It blocks.
    fn has_only_pipes_of(&self, parent: u32) -> bool {
        let descriptors = format!("/proc/{parent}/fd");
        self.pipes.iter().all(|(number, pipe)| {
            fs::read_link(Path::new(&descriptors).join(number)).is_ok_and(|it| it == *pipe)
        })
    }
}

/// Whether a shell has started another child since, or is reading. False if in doubt.
fn has_gone_on(shell: u32, child: u32) -> bool {
    let began = Instant::now();
    loop {
        let is_running = status_of(shell, "State:").is_some_and(|it| it.starts_with('R'));
        let waits_in = read_text(&format!("/proc/{shell}/wchan")).unwrap_or_default();
        // Linux names no wait for a sleeper that a busy processor still has in its queue.
        let is_running = is_running || waits_in == "0";
        // Linux lists them oldest first.
        if children_of(shell).split_last().is_some_and(|(_, older)| older.contains(&child))
            || READING_WAITS.iter().any(|it| waits_in.contains(it))
        {
            return true;
        } else if !is_running || began.elapsed() > MAX_SETTLING_TIME_AT_WRITE {
            return false;
        }
        std::thread::sleep(SETTLING_INTERVAL);
    }
}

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
/// known for a job only if the script was `seen` to go on, or does not wait for it as for a command.
/// False if in doubt. It blocks.
pub(crate) fn is_background_job(parent: u32, seen: Option<Job>) -> bool {
    match signals_of(parent, "SigIgn:") {
        Some(ignored) if !ignored.has(libc::SIGINT) => return true,
        Some(_) => {}
        None => return false,
    }
    let program = program_of(parent).unwrap_or_default();
    if program == "bash" && seen.is_some_and(|it| it.has_only_pipes_of(parent)) {
        return true;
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
            return waits_in.contains("sigsuspend")
                && SHELLS_THAT_SUSPEND_FOR_JOBS.contains(&program.as_str());
        }
        std::thread::sleep(SETTLING_INTERVAL);
    }
    false
}

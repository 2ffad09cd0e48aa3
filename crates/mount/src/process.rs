//! Who is behind a request, from `/proc`.
//!
//! `/proc/PID/stat` waits while that process is inside `execve`, which may itself be waiting for
//! this mount to answer a flush. So a thread that takes requests reads `stat` only for a caller
//! that cannot be there. `/proc/PID/status` and `statm` never wait.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use fuser::Errno;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use parking_lot::Mutex;
use rushes_drive::{Caller, Ending, Intent, ProcessId, Settings};
use rushes_programs::Invocation;

use crate::failure::Result;
use crate::jobs::Jobs;
use crate::kernel_waits;
use crate::read_mode::SAMBA;
use crate::smb_clients::client_of;

const MAX_REMEMBERED_THREADS: usize = 1024;
/// Each takes a descriptor.
const MAX_HELD_THREADS: usize = 4;
/// `status` lists every group of its user.
const MAX_PROC_FILE_BYTES: u64 = 1 << 20;
const MAX_ANCESTORS: usize = 64;
/// A command line is read from its process's memory, which a call to this mount may have locked.
const MAX_WAIT_FOR_ARGUMENTS: Duration = Duration::from_secs(2);
const FORKED_WITHOUT_EXEC: u32 = libc::PF_FORKNOEXEC as u32;

/// What the kernel says of a request's sender.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sender {
    /// Zero for the kernel itself, and for a process in a PID namespace that this one cannot see.
    pub thread: u32,
    pub uid: u32,
}

#[derive(Default)]
pub(crate) struct Callers {
    by_thread: Mutex<HashMap<u32, (Incarnation, Arc<Caller>)>>,
    held: Mutex<VecDeque<Held>>,
    settings: Arc<Settings>,
    pub jobs: Jobs,
}

/// One of the latest callers. Reading its name again is several times quicker than reading `stat`,
/// and fails once the thread has ended, whoever has its number by then.
struct Held {
    thread: u32,
    name_file: File,
    name: Option<ThreadName>,
    caller: Arc<Caller>,
}

/// Linux keeps 15 bytes, and adds a newline.
type ThreadName = [u8; 16];

fn read_name(file: &File) -> Option<ThreadName> {
    let mut name = ThreadName::default();
    file.read_at(&mut name, 0).ok().map(|_| name)
}

/// Changes when a thread's number is reused, or it runs another program or as another user.
#[derive(PartialEq, Eq)]
struct Incarnation {
    started: u64,
    name: String,
    uid: u32,
}

impl Callers {
    pub fn new(settings: Settings) -> Self {
        Self { settings: settings.into(), ..Self::default() }
    }

    pub fn is_shell(&self, program: &str) -> bool {
        self.settings.is_shell(program)
    }

    /// Not for a flush: see [`Closer`].
    pub async fn identify(&self, sender: Sender) -> Arc<Caller> {
        let Sender { thread, uid } = sender;
        let is_same = |it: &&Held| {
            (it.thread, it.caller.uid) == (thread, uid) && read_name(&it.name_file) == it.name
        };
        if let Some(held) = self.held.lock().iter().find(is_same) {
            return held.caller.clone();
        }
        let name_file = File::open(format!("/proc/{thread}/task/{thread}/comm"));
        let name = name_file.as_ref().ok().and_then(read_name);
        let caller = self.look_up(sender).await;
        if let (Ok(name_file), Some(_), 1..) = (name_file, name, caller.process.pid) {
            let mut held = self.held.lock();
            held.retain(|it| it.thread != thread);
            held.truncate(MAX_HELD_THREADS - 1);
            held.push_front(Held { thread, name_file, name, caller: caller.clone() });
        }
        caller
    }

    async fn look_up(&self, sender: Sender) -> Arc<Caller> {
        let Sender { thread, uid } = sender;
        let unknown = || Caller { uid, ..Caller::default() };
        let Some(stat) = Stat::read(&format!("/proc/{thread}/task/{thread}/stat")) else {
            return unknown().into();
        };
        let incarnation = Incarnation { started: stat.started, name: stat.name, uid };
        if let Some((known, caller)) = self.by_thread.lock().get(&thread)
            && *known == incarnation
        {
            return caller.clone();
        }
        // An ancestor may be inside `execve`.
        let caller = kernel_waits::PROCESSES.run(move || inspect(sender)).await;
        let caller = caller.ok().flatten().unwrap_or_else(unknown);
        let caller = Arc::new(Caller { intent: self.intent_of(&caller).await, ..caller });
        let mut by_thread = self.by_thread.lock();
        if by_thread.len() >= MAX_REMEMBERED_THREADS {
            by_thread.clear();
        }
        by_thread.insert(thread, (incarnation, caller.clone()));
        caller
    }

    async fn intent_of(&self, caller: &Caller) -> Intent {
        let (settings, family) = (self.settings.clone(), rushes_programs::family(caller));
        let intent = kernel_waits::PROCESSES.run(move || {
            let all = Vec::from_iter(family.iter().map(|it| invocation_of(it.pid, &settings)));
            settings.intent(&all[0], &all[1..])
        });
        let intent = tokio::time::timeout(MAX_WAIT_FOR_ARGUMENTS, intent).await;
        intent.ok().and_then(|it| it.ok()).unwrap_or(Intent::Unknown)
    }
}

/// For a sender that could not be identified: the error, unless `/proc` really does not show it.
pub(crate) fn lack_of_descriptors(sender: Sender) -> Option<Errno> {
    let is_shown = fs::exists(format!("/proc/{}/stat", sender.thread)).unwrap_or(false);
    (is_shown && has_own_proc()).then_some(Errno::EMFILE)
}

/// The kernel numbers senders as this process's PID namespace does. Another's `/proc` would take
/// them for other programs.
fn has_own_proc() -> bool {
    static IS_OWN: LazyLock<bool> = LazyLock::new(|| {
        let own = std::process::id().to_string();
        fs::read_link("/proc/self").is_ok_and(|it| it.as_os_str() == own.as_str())
    });
    *IS_OWN
}

/// The process of a thread that is waiting for a write.
pub(crate) fn process_of(thread: u32) -> Option<ProcessId> {
    let pid = pid_of(thread)?;
    Some(ProcessId { pid, started: Stat::of_process(pid)?.started })
}

/// False if in doubt: `/proc` can hide a process, or fail for want of descriptors.
pub(crate) fn has_ended(process: ProcessId) -> bool {
    // Zero stands for every caller that could not be identified.
    let Ok(pid @ 1..) = i32::try_from(process.pid) else { return false };
    kill(Pid::from_raw(pid), None) == Err(nix::Error::ESRCH)
        || Stat::of_process(process.pid).is_some_and(|stat| {
            !process.is_client() && stat.started as u32 != process.started as u32
        })
}

/// Completes once a thread that is waiting for an answer has a fatal signal, which Linux records as
/// a pending SIGKILL. FUSE reports only the first signal, and not whether it is fatal.
pub(crate) async fn doomed(thread: u32) {
    const INTERVAL: Duration = Duration::from_millis(200);
    loop {
        tokio::time::sleep(INTERVAL).await;
        if signals_of(thread, "SigPnd:").is_some_and(|it| it.has(libc::SIGKILL)) {
            return;
        }
    }
}

/// Gives up on `work` if the thread that waits for it is killed. The kernel holds a dying process
/// until its request has been answered.
pub(crate) async fn unless_doomed<T>(
    thread: u32,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        () = doomed(thread) => Err(Errno::EINTR),
    }
}

/// A process that is closing a descriptor, perhaps as it ends or runs another program.
#[derive(Clone, Copy, Default)]
pub(crate) struct Closer {
    pub pid: u32,
    pub ending: Ending,
    pub is_exiting: bool,
    /// It is inside `execve`.
    pub is_starting: bool,
    /// It is exiting with a status other than zero.
    pub has_failed: bool,
}

impl Closer {
    /// `pid` is the thread's process, if that is known already.
    pub fn inspect(thread: u32, pid: Option<u32>) -> Self {
        let Some(pid) = pid.or_else(|| pid_of(thread)) else { return Self::default() };
        // A process gives up its memory before its files.
        let sizes = read_text(&format!("/proc/{thread}/statm"));
        let is_exiting = sizes.as_ref().is_some_and(|sizes| sizes.starts_with("0 "));
        // And it closes them for another program before that has any code.
        let code = sizes.as_ref().and_then(|sizes| sizes.split(' ').nth(3));
        let is_starting = !is_exiting && code.is_none_or(|pages| pages == "0");
        let stat = is_exiting.then(|| Stat::of_process(thread)).flatten();
        let has_failed = stat.as_ref().is_some_and(|it| it.wait_status != 0);
        let ending = stat.map_or(Ending::None, |stat| match fatal_signal(thread, &stat) {
            0 => Ending::None,
            libc::SIGTERM => Ending::Stopped {
                is_fork: stat.flags & FORKED_WITHOUT_EXEC != 0,
                // POSIX has a script's background jobs ignore it.
                is_background: [libc::SIGINT, libc::SIGQUIT]
                    .iter()
                    .all(|it| Signals(stat.ignored_signals).has(*it)),
            },
            _ => Ending::Killed,
        });
        Self { pid, ending, is_exiting, is_starting, has_failed }
    }
}

/// The signal that is ending a thread, or zero. Linux hides its number from a mount that may not
/// inspect the thread, and then only one that has ended of its own will has finished its work.
fn fatal_signal(thread: u32, stat: &Stat) -> i32 {
    const SIGNAL_BITS: u32 = 0x7f;
    const SIGNALLED: u32 = libc::PF_SIGNALED as u32;
    match stat.flags & SIGNALLED != 0 && is_hidden(thread) {
        true => libc::SIGKILL,
        false => (stat.wait_status & SIGNAL_BITS) as i32,
    }
}

/// Whether Linux keeps the thread's descriptors and exit status from this mount. It waits while
/// that thread is inside `execve`.
pub(crate) fn is_hidden(thread: u32) -> bool {
    fs::read_link(format!("/proc/{thread}/cwd"))
        .is_err_and(|error| error.kind() == ErrorKind::PermissionDenied)
}

pub(crate) struct Signals(u64);

impl Signals {
    pub fn has(&self, signal: i32) -> bool {
        self.0 & 1 << (signal - 1) != 0
    }
}

pub(crate) fn signals_of(thread: u32, field: &str) -> Option<Signals> {
    u64::from_str_radix(&status_of(thread, field)?, 16).ok().map(Signals)
}

/// It waits while that process is inside `execve`.
pub(crate) fn program_of(pid: u32) -> Option<String> {
    let executable = fs::read_link(format!("/proc/{pid}/exe")).ok();
    match executable.as_ref().and_then(|path| path.file_name()?.to_str()) {
        Some(name) => Some(name.trim_end_matches(" (deleted)").into()),
        // It is hidden. This name is cut short, and is a script's own where a shell runs one.
        None => status_of(pid, "Name:"),
    }
}

fn invocation_of(pid: u32, settings: &Settings) -> Invocation {
    let program = program_of(pid).unwrap_or_default();
    if !settings.goes_by_arguments(&program) {
        return Invocation { program, ..Invocation::default() };
    }
    let line = read_text(&format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let arguments = line.split_terminator('\0').skip(1).map(String::from).collect();
    let is_fork = Stat::of_process(pid).is_some_and(|it| it.flags & FORKED_WITHOUT_EXEC != 0);
    Invocation { program, arguments, is_fork }
}

fn inspect(sender: Sender) -> Option<Caller> {
    let pid = pid_of(sender.thread).filter(|_| has_own_proc())?;
    let stat = Stat::of_process(pid)?;
    let mut ancestors = Vec::new();
    let mut parent = stat.parent;
    while ancestors.len() < MAX_ANCESTORS
        && let Some(ancestor) = Stat::of_process(parent)
    {
        ancestors.push(ProcessId { pid: parent, started: ancestor.started });
        parent = ancestor.parent;
    }
    let program = program_of(pid).unwrap_or(stat.name);
    let process = ProcessId { pid, started: stat.started };
    let process = if program == SAMBA { client_of(process, sender.uid) } else { process };
    Some(Caller { uid: sender.uid, process, ancestors, program, intent: Intent::Unknown })
}

pub(crate) fn is_only_thread(thread: u32) -> bool {
    // That folder has two links, and one for each thread.
    fs::metadata(format!("/proc/{thread}/task")).is_ok_and(|it| it.nlink() == 3)
}

#[derive(Debug, PartialEq, Eq)]
struct Stat {
    name: String,
    parent: u32,
    flags: u32,
    cpu_ticks: u64,
    started: u64,
    ignored_signals: u64,
    wait_status: u32,
}

impl Stat {
    fn of_process(pid: u32) -> Option<Self> {
        Self::read(&format!("/proc/{pid}/stat"))
    }

    fn read(path: &str) -> Option<Self> {
        Self::parse(&read_text(path)?)
    }

    fn parse(text: &str) -> Option<Self> {
        // A process chooses its name, which may hold spaces and brackets.
        let (name, rest) = text.split_once('(')?.1.rsplit_once(')')?;
        // As proc_pid_stat(5) numbers them.
        let field = |number: usize| rest.split_ascii_whitespace().nth(number - 3);
        Some(Self {
            name: name.into(),
            parent: field(4)?.parse().ok()?,
            flags: field(9)?.parse().ok()?,
            cpu_ticks: field(14)?.parse::<u64>().ok()? + field(15)?.parse::<u64>().ok()?,
            started: field(22)?.parse().ok()?,
            ignored_signals: field(33)?.parse().ok()?,
            wait_status: field(52)?.parse().ok()?,
        })
    }
}

/// It waits while that process is inside `execve`.
pub(crate) fn cpu_ticks_of(thread: u32) -> Option<u64> {
    Some(Stat::read(&format!("/proc/{thread}/task/{thread}/stat"))?.cpu_ticks)
}

pub(crate) fn parent_of(thread: u32) -> Option<u32> {
    status_of(thread, "PPid:")?.parse().ok()
}

pub(crate) fn pid_of(thread: u32) -> Option<u32> {
    status_of(thread, "Tgid:")?.parse().ok()
}

pub(crate) fn status_of(thread: u32, field: &str) -> Option<String> {
    let text = read_text(&format!("/proc/{thread}/status"))?;
    Some(text.lines().find_map(|line| line.strip_prefix(field))?.trim().to_owned())
}

pub(crate) fn read_text(path: &str) -> Option<String> {
    // These files report no size, and would otherwise be read a few bytes at a time.
    let mut bytes = Vec::with_capacity(4096);
    File::open(path).ok()?.take(MAX_PROC_FILE_BYTES).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::process::parent_id;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_name_cannot_forge_fields() {
        let fields: Vec<_> = (4..=52).map(|number| number.to_string()).collect();
        let stat = Stat::parse(&format!("7 (a) R 9 (b) S {}\n", fields.join(" ")));
        let name = "a) R 9 (b".into();
        let (ignored_signals, wait_status) = (33, 52);
        let expected = Stat {
            name,
            parent: 4,
            flags: 9,
            cpu_ticks: 29,
            started: 22,
            ignored_signals,
            wait_status,
        };
        assert_eq!(stat, Some(expected));
    }

    #[test]
    fn a_process_has_ended_once_its_number_is_free_or_reused() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let process = process_of(child.id()).unwrap();
        assert!(!has_ended(process) && !has_ended(ProcessId::default()));
        assert!(has_ended(ProcessId { started: process.started - 1, ..process }));
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(has_ended(process));
    }

    #[tokio::test]
    async fn a_caller_is_not_mistaken_for_what_it_was() {
        let mut shell = Command::new("sh");
        let shell = shell.args(["-c", "echo; read line; exec cat"]).stdin(Stdio::piped());
        let mut child = shell.stdout(Stdio::piped()).spawn().unwrap();
        let (callers, sender) = (Callers::default(), Sender { thread: child.id(), uid: 5 });
        let (mut input, mut output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        output.read_exact(&mut [0]).unwrap();
        assert_ne!(callers.identify(sender).await.program, "cat");
        input.write_all(b"\n\n").unwrap();
        output.read_exact(&mut [0]).unwrap();
        assert_eq!(callers.identify(sender).await.program, "cat");
        assert_eq!(callers.identify(Sender { uid: 6, ..sender }).await.uid, 6);
        drop(input);
        child.wait().unwrap();
        assert_ne!(callers.identify(Sender { uid: 6, ..sender }).await.program, "cat");
    }

    #[tokio::test]
    async fn a_thread_is_known_by_its_process() {
        let thread = nix::unistd::gettid().as_raw() as u32;
        let caller = Callers::default().identify(Sender { thread, uid: 5 }).await;
        assert_eq!((caller.uid, caller.process.pid), (5, std::process::id()));
        assert_eq!(caller.ancestors[0].pid, parent_id());
        assert!(caller.program.starts_with("rushes_mount"));
        assert_eq!(process_of(thread), Some(caller.process));
        let closer = Closer::inspect(thread, None);
        assert!(closer.ending == Ending::None && !closer.is_exiting && !closer.is_starting);
    }
}

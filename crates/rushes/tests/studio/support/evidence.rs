//! What a test says when it fails or hangs: what it last saw, and what each node is doing.

use std::cell::RefCell;
use std::fmt::Arguments;
use std::process::{Command, Output, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rushes_lab::Lab;
use rushes_lab::studio::log_tail;

/// A failure shows this many nodes.
const NODES_SHOWN: usize = 8;
const STATUS_PATIENCE: Duration = Duration::from_secs(5);
/// A test that has run for this long has probably hung, and nextest will soon kill it.
const HUNG_AFTER: Duration = Duration::from_secs(400);

thread_local! {
    static LAST_SEEN: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub fn see(what: Arguments) {
    LAST_SEEN.set(Some(format!("It last saw {what}")));
}

pub fn forget() {
    LAST_SEEN.set(None);
}

pub fn last_seen() -> String {
    LAST_SEEN.take().unwrap_or_default()
}

#[track_caller]
pub fn output_within(command: &mut Command, patience: Duration) -> Output {
    let output = match try_output_within(command, patience) {
        Ok(output) => output,
        Err(complaint) => panic!("{command:?} {complaint}"),
    };
    see(format_args!("{command:?} print {:.4000}", printed(&output)));
    output
}

fn try_output_within(command: &mut Command, patience: Duration) -> Result<Output, String> {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let child = command.spawn().map_err(|error| format!("cannot be run: {error}"))?;
    let (pid, (sender, ended)) = (Pid::from_raw(child.id().cast_signed()), mpsc::channel());
    // A process that is stuck in a mount can outlive SIGKILL, so this thread is never joined.
    thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
    ended.recv_timeout(patience).map_err(|_| {
        let _ = kill(pid, Signal::SIGKILL);
        let said = ended.recv_timeout(STATUS_PATIENCE).map(|it| printed(&it)).unwrap_or_default();
        format!("did not end within {patience:?}\n{said}")
    })
}

fn printed(output: &Output) -> String {
    [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it)).concat()
}

pub fn show_nodes(lab: &Lab) {
    let Ok(state) = lab.state() else { return };
    for node in state.nodes.iter().take(NODES_SHOWN) {
        let condition = match (node.is_running(), node.paused) {
            (false, _) => "not running",
            (true, true) => "paused",
            (true, false) => "running",
        };
        eprintln!("--- {}, {condition}\n{}", node.name, log_tail(&node.log));
        if let Some(mount) = node.mount.as_ref().filter(|_| condition == "running") {
            let mut status = super::rushes(&["status"]);
            match try_output_within(status.arg(mount), STATUS_PATIENCE) {
                Ok(output) => eprintln!("{}", printed(&output)),
                Err(complaint) => eprintln!("rushes status {complaint}"),
            }
        }
    }
    eprintln!("--- whole logs are kept in {}", lab.logs().display());
}

/// Speaks for a test that hangs in a call with no deadline of its own, such as a lock or a read.
pub struct Watchdog {
    _until_dropped: Sender<()>,
}

impl Watchdog {
    pub fn over(lab: &Lab) -> Watchdog {
        let (lab, (_until_dropped, dropped)) = (Lab::open(lab.dir()).unwrap(), mpsc::channel());
        thread::spawn(move || {
            if dropped.recv_timeout(HUNG_AFTER) == Err(RecvTimeoutError::Timeout) {
                let mut threads = Command::new("ps");
                threads.args(["-eLww", "-o", "pid,ppid,stat,wchan:28,comm,args"]);
                let threads = try_output_within(&mut threads, STATUS_PATIENCE);
                let threads = threads.map_or_else(|complaint| complaint, |it| printed(&it));
                eprintln!("--- still running after {HUNG_AFTER:?}\n{threads}");
                show_nodes(&lab);
            }
        });
        Watchdog { _until_dropped }
    }
}

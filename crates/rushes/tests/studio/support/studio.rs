//! A studio for one test, and the view of it from one workstation.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use nix::sys::signal::Signal;
use rushes_lab::{Lab, TemporaryLab};
use tempfile::TempDir;

use super::evidence::{self, Watchdog};
use super::{MIB, PATIENCE, Program, RUSHES, Spec, Value, fail, rushes, succeed};

/// Goes down when dropped, or when the test is killed; a failed test's logs are kept. Faults are
/// the methods of [`Lab`]: `studio.kill(&["hub-1"]).unwrap()`.
pub struct Studio {
    lab: TemporaryLab,
    /// Beside the binary, so that it can be hard-linked under other names.
    aliases: TempDir,
    allowed_deaths: Mutex<Vec<(String, i32)>>,
    _watchdog: Watchdog,
}

impl Studio {
    /// One hub replica, small caches and loopback addresses. Change it, then [`Studio::up`].
    /// No desk lists ahead, or a test could not know which folders it has never listed.
    pub fn spec(offices: &[(&str, usize)]) -> Spec {
        let (binary, mount_arguments) = (Some(RUSHES.into()), vec!["--list-ahead=off".into()]);
        Spec { hubs: 1, cache_bytes: 256 * MIB, binary, mount_arguments, ..Spec::new(offices) }
    }

    #[track_caller]
    pub fn up(spec: &Spec) -> Studio {
        Studio::up_after(spec, |_| Ok(()))
    }

    /// As [`Studio::up`], with a chance to give single nodes arguments or small disks first.
    #[track_caller]
    pub fn up_after(spec: &Spec, adjust: impl FnOnce(&Lab) -> anyhow::Result<()>) -> Studio {
        let lab = TemporaryLab::up_after(spec, adjust).unwrap();
        Studio {
            aliases: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            allowed_deaths: Mutex::default(),
            _watchdog: Watchdog::over(&lab),
            lab,
        }
    }

    #[track_caller]
    pub fn with_offices(offices: &[(&str, usize)]) -> Studio {
        Studio::up(&Studio::spec(offices))
    }

    /// A studio with workstation A (`soho-1`) and, in another office, B (`leith-1`).
    #[track_caller]
    pub fn pair() -> (Studio, Workstation, Workstation) {
        let studio = Studio::with_offices(&[("soho", 1), ("leith", 1)]);
        let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
        (studio, a, b)
    }

    #[track_caller]
    pub fn workstation(&self, name: &str) -> Workstation {
        let node = self.node(name).unwrap();
        let (mount, user) = (node.mount.unwrap(), node.user.unwrap());
        Workstation { name: node.name, user, mount, data: node.data }
    }

    /// A new long-lived process that reads and saves on command, on any workstation's paths.
    #[track_caller]
    pub fn program(&self) -> Program {
        self.program_named("editor")
    }

    /// As [`Studio::program`], for a process that the drive knows by name, such as `bash`.
    #[track_caller]
    pub fn program_named(&self, name: &str) -> Program {
        let alias = self.aliases.path().join(name);
        if !alias.exists() {
            fs::hard_link(RUSHES, &alias).unwrap();
        }
        Program::start(&alias).unwrap()
    }

    /// A folder on the local disk that goes with the studio.
    #[track_caller]
    pub fn scratch(&self) -> PathBuf {
        let folder = self.dir().join("disks/scratch");
        fs::create_dir_all(&folder).unwrap();
        folder
    }

    /// Kills a node and starts it again.
    #[track_caller]
    pub fn crash_and_restart(&self, name: &str) {
        self.kill(&[name]).unwrap();
        self.start(&[name]).unwrap();
    }

    /// A node that dies of a signal that the lab did not send fails its test, unless this was called.
    pub fn allow_death(&self, name: &str, signal: Signal) {
        self.allowed_deaths.lock().unwrap().push((name.into(), signal as i32));
    }

    fn death(&self) -> Option<String> {
        let allowed = self.allowed_deaths.lock().unwrap();
        self.state().ok()?.nodes.iter().find_map(|node| {
            let is_allowed = |signal: &i32| allowed.contains(&(node.name.clone(), *signal));
            let signal = node.unsent_signals().into_iter().find(|it| !is_allowed(it));
            let what = match node.has_panicked() {
                true => "panicked".into(),
                false => format!("died of signal {}", signal?),
            };
            Some(format!("{} {what}: see {}", node.name, node.log.display()))
        })
    }

    /// Cuts a workstation off, and waits until it has noticed.
    #[track_caller]
    pub fn go_offline(&self, workstation: &Workstation) {
        self.cut(&[&workstation.name]).unwrap();
        workstation.wait_for_status("online", false);
    }

    #[track_caller]
    pub fn go_online(&self, workstation: &Workstation) {
        self.heal(&[&workstation.name]).unwrap();
        workstation.wait_for_status("online", true);
    }
}

impl Deref for Studio {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl Drop for Studio {
    fn drop(&mut self) {
        // This fails only if the test has taken the lab down.
        let _ = self.notice_deaths();
        if std::thread::panicking() {
            evidence::show_nodes(self);
        } else if let Some(crash) = self.death() {
            evidence::show_nodes(self);
            self.lab.keep_logs();
            panic!("{crash}");
        }
    }
}

/// Paths given to its methods are relative to its mount.
#[derive(Clone, Debug)]
pub struct Workstation {
    pub name: String,
    pub user: String,
    pub mount: PathBuf,
    pub data: PathBuf,
}

impl Workstation {
    pub fn path(&self, relative: impl AsRef<Path>) -> PathBuf {
        self.mount.join(relative)
    }

    /// Writes from the test's own process, making folders as needed.
    #[track_caller]
    pub fn write(&self, relative: impl AsRef<Path>, bytes: impl AsRef<[u8]>) {
        let path = self.path(relative);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        super::SaveStyle::Truncate.save(&path, bytes.as_ref()).unwrap();
    }

    #[track_caller]
    pub fn read(&self, relative: impl AsRef<Path>) -> Vec<u8> {
        fs::read(self.path(relative)).unwrap()
    }

    #[track_caller]
    pub fn text(&self, relative: impl AsRef<Path>) -> String {
        let path = self.path(relative);
        let text = fs::read_to_string(&path).unwrap();
        evidence::see(format_args!("{} with {text:.2000}", path.display()));
        text
    }

    /// Runs `rushes` in the mount's root, and returns what it printed.
    #[track_caller]
    pub fn rushes(&self, arguments: &[&str]) -> String {
        succeed(rushes(arguments).current_dir(&self.mount))
    }

    /// As [`Workstation::rushes`], for a command that must fail. Returns its complaint.
    #[track_caller]
    pub fn rushes_fails(&self, arguments: &[&str]) -> String {
        fail(rushes(arguments).current_dir(&self.mount))
    }

    /// As [`Workstation::rushes`], with `--json`.
    #[track_caller]
    pub fn json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.rushes(&[arguments, &["--json"]].concat())).unwrap()
    }

    /// Runs a bash script in the mount's root, stopping at its first error.
    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        succeed(
            Command::new("bash").args(["-euo", "pipefail", "-c", script]).current_dir(&self.mount),
        )
    }

    /// Waits until this workstation's saves are decided, and it has seen everyone else's.
    #[track_caller]
    pub fn sync(&self) {
        self.rushes(&["sync", ".", "--timeout", &format!("{}s", PATIENCE.as_secs())]);
    }

    #[track_caller]
    pub fn status(&self) -> Value {
        self.json(&["status"])
    }

    #[track_caller]
    pub fn wait_for_status(&self, field: &str, expected: impl Into<Value>) {
        let expected = expected.into();
        let what = format!("{}'s status has {field} = {expected}", self.name);
        super::wait_until(&what, || self.status()[field] == expected);
    }

    /// A file's versions, oldest first.
    #[track_caller]
    pub fn history(&self, relative: &str) -> Vec<Value> {
        serde_json::from_value(self.json(&["history", relative])).unwrap()
    }

    #[track_caller]
    pub fn conflicts(&self) -> Vec<Value> {
        serde_json::from_value(self.json(&["conflicts"])).unwrap()
    }
}

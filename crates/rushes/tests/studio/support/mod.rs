//! What every end-to-end test uses. Helpers panic on failure, at the caller's line.

mod evidence;
mod files;
mod mapping;
mod pairs;
mod power;
mod steps;
mod studio;
mod thin_disk;
mod watcher;

use std::fmt::Debug;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;
use std::{fs, io};

pub use rushes_lab::load::program::Handle;
pub use rushes_lab::load::{Content, Program, SaveStyle};
pub use rushes_lab::units::{GIB, KIB, MIB, Rate};
pub use rushes_lab::{Lab, Links, Role, Spec};
pub use serde_json::{Value, json};

pub use self::files::{
    QUIETLY, assert_conflict, assert_told, by_style, converge, folder_of, quietness, save_outdated,
    share, share_by_style, story,
};
pub use self::mapping::Mapping;
pub use self::pairs::{assert_no_conflicts, sync};
pub use self::power::{cut_power, give_own_disk, image_of};
pub use self::steps::SlowSave;
pub use self::studio::{Studio, Workstation};
pub use self::thin_disk::ThinDisk;
pub use self::watcher::Watcher;

pub const RUSHES: &str = env!("CARGO_BIN_EXE_rushes");

/// How long something that must happen may take, on a small and busy machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// How long any one command may take. It is less than nextest allows a test, so that it is named.
const COMMAND_PATIENCE: Duration = Duration::from_secs(420);

/// Incompressible bytes that are the same for the same seed.
pub fn random_bytes(seed: u64, length: u64) -> Vec<u8> {
    Content::new(seed).bytes(length as usize)
}

/// Waits for `condition` to hold. `what` finishes the sentence "timed out waiting until".
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    wait_for(what, || condition().then_some(()));
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    evidence::forget();
    let found = rushes_lab::parallel::retry(PATIENCE, || attempt().ok_or(anyhow::anyhow!("")));
    let Ok(found) = found else {
        panic!("timed out waiting until {what}\n{}", evidence::last_seen())
    };
    found
}

/// The errno of a call that must fail.
#[track_caller]
pub fn errno<T: Debug>(result: io::Result<T>) -> i32 {
    let error = result.expect_err("the call should have failed");
    let Some(errno) = error.raw_os_error() else { panic!("not an errno: {error}") };
    errno
}

/// The names in a folder, sorted.
#[track_caller]
pub fn names_in(folder: impl AsRef<Path>) -> Vec<String> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
    let mut names: Vec<String> = entries.map(|name| name.to_string_lossy().into_owned()).collect();
    names.sort();
    evidence::see(format_args!("the names {names:?}"));
    names
}

/// A `rushes` command line, ready for [`succeed`] or [`fail`].
pub fn rushes(arguments: &[&str]) -> Command {
    let mut command = Command::new(RUSHES);
    command.args(arguments);
    command
}

/// Runs a command that must succeed, and returns its standard output.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    String::from_utf8_lossy(&finish(command, true).stdout).into_owned()
}

/// Runs a command that must fail by exiting, and returns its standard error.
#[track_caller]
pub fn fail(command: &mut Command) -> String {
    String::from_utf8_lossy(&finish(command, false).stderr).into_owned()
}

#[track_caller]
fn finish(command: &mut Command, should_succeed: bool) -> Output {
    const PANICKED: i32 = 101;
    let output = evidence::output_within(command, COMMAND_PATIENCE);
    let exited = output.status.code().is_some_and(|code| code != PANICKED);
    assert!(
        exited && output.status.success() == should_succeed,
        "{command:?} ended with {}\n{}{}",
        output.status,
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr),
    );
    output
}

/// The length of each block that saving `content` makes, index blocks included.
pub fn block_lengths(content: &[u8]) -> Vec<u64> {
    let sealer = rushes_format::Sealer::new(rushes_format::StudioSecret([0; 32]));
    let mut lengths = Vec::new();
    let each = |block: rushes_format::VerifiedBlock| lengths.push(block.bytes().len() as u64);
    rushes_cutter::seal_source(&sealer, &content, content.len() as u64, each).unwrap();
    lengths
}

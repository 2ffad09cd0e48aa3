//! Leaves a command to the release that its data folder names.
//!
//! That is found before the command line is parsed, since it may have flags that this release lacks.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use rushes_format::Role;
use rushes_hub_api::default_data_folder;

/// `status` and `doctor` must get to say that the disk has stalled. A node checks its folder again.
const MAX_WAIT_FOR_DISK: Duration = Duration::from_secs(1);

/// Flags that can come before the command, and take the next word.
const GLOBAL_FLAGS: [&str; 2] = ["--metrics", "--log-format"];

/// The program that should carry out this process's command line, unless that is this one.
pub fn other_program() -> Option<PathBuf> {
    let (answer, answered) = mpsc::channel();
    let search = thread::Builder::new().spawn(move || answer.send(find_other_program())).ok()?;
    let program = answered.recv_timeout(MAX_WAIT_FOR_DISK).ok()?;
    search.join().ok();
    program
}

fn find_other_program() -> Option<PathBuf> {
    let words = Vec::from_iter(env::args_os().skip(1));
    let roles = roles_of(&words)?;
    let given = data_flag(&words).or_else(|| env::var_os("RUSHES_DATA")).map(PathBuf::from);
    let mut defaults = roles.iter().filter_map(|role| default_data_folder(*role).ok());
    rushes_release::other_program_for(&given.or_else(|| defaults.find(|it| it.exists()))?)
}

/// Whose default folder the command uses, in order of preference. `None` if any release may run it.
fn roles_of(words: &[OsString]) -> Option<&'static [Role]> {
    let mut words = words.iter().map(|it| it.to_str());
    loop {
        match words.next()?? {
            flag if GLOBAL_FLAGS.contains(&flag) => _ = words.next(),
            flag if flag.starts_with('-') => {}
            "init" | "join" | "use-release" | "lab" | "help" | "completions" | "manual" => {
                return None;
            }
            // A mount starts these from its own program.
            rushes_artist_cli::ECHO_COMMAND
            | rushes_artist_cli::BACKINGS_COMMAND
            | rushes_launcher::ENDING_COMMAND => return None,
            "hub" => return Some(&[Role::Hub]),
            "store" => return Some(&[Role::Store]),
            "admin" | "invite" => return Some(&[Role::Hub, Role::Workstation]),
            _ => return Some(&[Role::Workstation]),
        }
    }
}

fn data_flag(words: &[OsString]) -> Option<OsString> {
    let mut words = words.iter().take_while(|it| *it != "--");
    loop {
        match words.next()?.as_bytes() {
            b"--data" => return words.next().cloned(),
            word => {
                if let Some(folder) = word.strip_prefix(b"--data=") {
                    return Some(std::ffi::OsStr::from_bytes(folder).into());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_and_its_folder_are_found_among_unknown_flags() {
        for (line, role, folder) in [
            ("--log-format json hub run --new-flag x --data a", Some(Role::Hub), Some("a")),
            ("mount hub --data=b", Some(Role::Workstation), Some("b")),
            ("gateway run -- --data c", Some(Role::Workstation), None),
            ("use-release 2 --data", None, None),
            ("--version", None, None),
        ] {
            let words = Vec::from_iter(line.split(' ').map(OsString::from));
            let found = (roles_of(&words).map(|it| it[0]), data_flag(&words));
            assert_eq!(found, (role, folder.map(OsString::from)), "{line}");
        }
    }
}

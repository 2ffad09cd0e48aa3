//! smbtorture's smb2 suites. Whatever a plain folder passes with the same settings, the gateway
//! must pass too, unless `torture.tsv` says why not.
//!
//! `smb2.notify` is left out, as it fails or hangs by chance on a plain folder too.

use std::fs;
use std::process::Command;

use rushes_lab::parallel;
use rushes_lab::studio::Gateway;

use super::up;
use crate::support::*;

const EXCUSED: &str = include_str!("torture.tsv");
/// Each takes most of a minute or more in a debug build, or is a benchmark.
const TOO_LONG: [&str; 6] = [
    "smb2.compound_find.compound_find_close",
    "smb2.create.bench-path-contention-shared",
    "smb2.dir.large-files",
    "smb2.dir.many",
    "smb2.dir.modify",
    "smb2.dir.sorted",
];
const AT_ONCE: usize = 4;

fn is_excused(test: &str) -> bool {
    EXCUSED.lines().filter_map(|it| it.split_once('\t')).any(|(name, _reason)| name == test)
}

fn tests_of(suites: &[&str]) -> Vec<String> {
    let listed = succeed(Command::new("smbtorture").arg("--list"));
    let is_chosen = |line: &&str| suites.iter().any(|it| line.starts_with(&format!("smb2.{it}.")));
    let names = listed.lines().filter(is_chosen).filter_map(|it| it.rsplit_once('.'));
    names.map(|(test, _)| test.into()).filter(|it: &String| !TOO_LONG.contains(&&it[..])).collect()
}

/// What it printed, unless it passed.
fn failure(gateway: &Gateway, share: &str, test: &str) -> Option<String> {
    let mut torture = gateway.client("smbtorture", "ann", share);
    let output = torture.arg("--basedir").arg(&gateway.scratch).arg(test).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stdout).into())
}

fn torture(suites: &[&str]) {
    let ((studio, gateway, _b), tests) = (up(), tests_of(suites));
    let (mut shares, plain) = (String::new(), gateway.scratch.join("plain"));
    // Each test leaves files behind, so each has shares of its own.
    for number in 0..tests.len() {
        for (kind, top) in [("drive", &gateway.mount("ann").join("p")), ("plain", &plain)] {
            let folder = top.join(number.to_string());
            fs::create_dir_all(&folder).unwrap();
            shares += &format!("[{kind}{number}]\ncopy = rushes\npath = {}\n", folder.display());
        }
        shares += "vfs objects = catia fruit streams_xattr acl_xattr\n";
    }
    succeed(Command::new("chmod").args(["-R", "777"]).arg(plain));
    fs::write(gateway.node.data.join("gateway/samba/local.conf"), shares).unwrap();

    let compare = |&(number, test): &(usize, &String)| {
        let on = |kind| failure(&gateway, &format!("{kind}{number}"), test);
        // An excuse is for what only the gateway fails, so these show that Samba itself is set up well.
        if is_excused(test) {
            return Ok(Err(on("plain").map(|said| format!("{test}, on a plain folder\n{said}"))));
        }
        let Some(said) = on("drive") else { return Ok(Ok(())) };
        Ok(Err(on("plain").is_none().then(|| format!("{test}\n{said}"))))
    };
    let numbered = Vec::from_iter(tests.iter().enumerate());
    let outcomes = parallel::on_threads(AT_ONCE, &numbered, compare).unwrap();
    let passed = outcomes.iter().filter(|it| it.is_ok()).count();
    println!("{passed} of {} passed", tests.len());
    let faults = Vec::from_iter(outcomes.into_iter().filter_map(|it| it.err()?));
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    assert!(passed * 2 > tests.len(), "most failed, on the plain folder too");
    super::sync_person(&studio, &gateway, "ann");
}

#[test]
fn opening_reading_and_writing() {
    torture(&[
        "connect",
        "tcon",
        "create",
        "read",
        "rw",
        "compound",
        "compound_async",
        "sharemode",
        "deny",
        "maximum_allowed",
    ]);
}

#[test]
fn names_and_folders() {
    torture(&[
        "mkdir",
        "dir",
        "compound_find",
        "rename",
        "delete-on-close-perms",
        "charset",
        "mangle",
    ]);
}

#[test]
fn attributes_and_streams() {
    torture(&[
        "getinfo",
        "setinfo",
        "fileid",
        "streams",
        "ea",
        "timestamps",
        "dosmode",
        "openattr",
        "winattr",
    ]);
}

#[test]
fn locks() {
    torture(&["lock"]);
}

#[test]
fn server_side_copies_and_sparse_files() {
    torture(&["ioctl"]);
}

//! Other people's file system tests, run on a mount.

use std::fs;
use std::process::Command;

use crate::support::*;

/// Whatever a suite leaves in `p` must reach B unchanged.
fn check_both_agree(a: &Workstation, b: &Workstation) {
    sync(a, b);
    let digests = [a, b].map(|workstation| workstation.shell("cksum p/*"));
    assert_eq!(digests[0], digests[1]);
    assert_no_conflicts(&[a, b]);
}

#[test]
fn fsx_finds_no_wrong_byte() {
    let (studio, a, b) = Studio::pair();
    let settings = studio.scratch().join("fsx.toml");
    // Several blocks long, and reopened often, so that most drafts lie over a committed version.
    let text = "flen = 4194304
        [opsize]
        max = 262144
        [weights]
        close_open = 1
        copy_file_range = 2
        fdatasync = 0.5
        fsync = 0.5
        invalidate = 2
        posix_fallocate = 1
        punch_hole = 1
        sendfile = 1";
    fs::write(&settings, text).unwrap();
    fs::create_dir(a.path("p")).unwrap();
    for seed in ["1", "2"] {
        let mut fsx = Command::new("fsx");
        fsx.args(["-N", "4000", "-S", seed, "-P"]).arg(studio.scratch()).arg("-f").arg(&settings);
        succeed(fsx.arg(a.path(format!("p/fsx-{seed}"))));
    }
    check_both_agree(&a, &b);
}

#[test]
fn fio_verifies_random_writes_here_and_on_another_workstation() {
    let (_studio, a, b) = Studio::pair();
    fs::create_dir(a.path("p")).unwrap();
    let fio = "fio --directory=p --size=32m --rw=randwrite --bsrange=4k-1m --verify=crc32c \
               --verify_fatal=1 --verify_state_save=0";
    let jobs = "--name=plain --name=synced --fsync=16 --name=mapped --ioengine=mmap \
                --name=direct --ioengine=libaio --direct=1 --iodepth=8";
    a.shell(&format!("{fio} {jobs}"));
    check_both_agree(&a, &b);
    b.shell(&format!("{fio} --verify_only --readonly {jobs}"));
}

/// So that no test starts to fail unseen behind one of the patterns below.
const PJDFSTEST_PASSES: usize = 177;

/// Each decision, and parts of the names of the tests that fail because of it.
const DIFFERENCES: [(&str, &[&str]); 6] = [
    ("no pipes, sockets or devices", &["fifo", "::block", "::char", "socket", "mknod::"]),
    (
        "no hard links",
        &[
            "::link::",
            "rename::preserve_metadata",
            "rename::to_multiply_linked",
            "unlink::unchanged_ctime_failed",
            "unlink::update_ctime_success",
        ],
    ),
    ("a folder's link count is 1", &["rename::updates_link_parent"]),
    (
        "no owners: everyone whom the mount admits is judged by the owner's bits",
        &[
            "uid_gid_eq_euid_egid",
            "chmod::failed_chmod_unchanged_ctime",
            "rename::unchanged_ctime_failed",
            "::truncate::unchanged_ctime_failed",
            "utimensat::nobody",
            "utimensat::utime_now_nobody",
            "utimensat::write_perm",
        ],
    ),
    (
        "the time of last access is that of last modification",
        &[
            "utimensat::changes_timestamps",
            "utimensat::follow_symlink",
            "utimensat::subsecond",
            "utimensat::utime_omit",
            "utimensat::y2038",
        ],
    ),
    ("a running program may be saved over, and keeps its version", &["etxtbsy"]),
];

#[test]
fn pjdfstest_fails_only_where_the_drive_differs_on_purpose() {
    let mut spec = Studio::spec(&[("soho", 1)]);
    spec.mount_arguments.push("--allow-other".into());
    let studio = Studio::up(&spec);
    let a = studio.workstation("soho-1");
    let settings = studio.scratch().join("pjdfstest.toml");
    let text = r#"[features]
        posix_fallocate = {}
        utime_now = {}
        utimensat = {}
        [settings]
        naptime = 0.02
        allow_remount = false
        expected_failures = []
        [dummy_auth]
        entries = [["nobody", "nogroup"], ["daemon", "daemon"]]"#;
    fs::write(&settings, text).unwrap();
    fs::create_dir(a.path("p")).unwrap();

    let output =
        Command::new("pjdfstest").arg("-c").arg(settings).arg("-p").arg(a.path("p")).output();
    let report = String::from_utf8(output.expect("pjdfstest is installed").stdout).unwrap();
    let with_outcome = |outcome| {
        let names = report.lines().filter_map(move |line| line.strip_suffix(outcome));
        names.map(|name| format!("::{}", name.trim()))
    };
    let parts = || DIFFERENCES.iter().flat_map(|(_, parts)| *parts);
    let unexplained =
        with_outcome(" FAILED").filter(|name| !parts().any(|part| name.contains(part)));
    assert_eq!(unexplained.collect::<Vec<_>>(), [""; 0], "{report}");
    assert!(with_outcome(" ok").count() >= PJDFSTEST_PASSES, "{report}");
}

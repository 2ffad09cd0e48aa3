//! A copy whose source cannot be read leaves its target as it was.

use crate::support::*;

#[test]
fn e36_a_program_that_cannot_read_its_source_leaves_the_last_save_and_its_user_is_told() {
    let (studio, a, b) = Studio::pair();
    let copies = [
        ("dd", "dd if=hero.mov of=dd bs=64k"),
        ("python", "python3 -c \"import shutil; shutil.copyfile('hero.mov', 'python')\""),
        ("cp", "cp --reflink=never hero.mov cp"),
        (
            "sendfile",
            "python3 -c 'import os\nwhile os.sendfile(1, 0, None, 1 << 20): pass' < hero.mov > sendfile",
        ),
        ("script", "{ echo head; tail -c 9 hero.mov; } > script"),
        ("unopened", "cat cold.mov > unopened"),
    ];
    a.write("p/hero.mov", random_bytes(1, 48 * MIB));
    a.write("p/cold.mov", random_bytes(2, MIB));
    share(&a, &b, copies.map(|(target, _)| format!("p/{target}")));
    a.rushes(&["sync", "--archived"]);
    b.shell("head -c 4096 p/hero.mov > /dev/null");
    studio.go_offline(&b);
    for (_, copy) in copies {
        b.shell(&format!("cd p; ! {copy}"));
    }
    studio.go_online(&b);
    converge(&b, &a);
    let notices = b.status()["notices"].take();
    for (target, _) in copies {
        let target = format!("p/{target}");
        assert_eq!([a.text(&target), b.text(&target)], ["v1", "v1"], "{target}");
        let is_told = |it: &Value| {
            it["path"].as_str().unwrap().ends_with(&target)
                && it["text"].as_str().unwrap().contains("could not read")
        };
        assert!(notices.as_array().unwrap().iter().any(is_told), "{target}: {notices:#}");
    }
}

#[test]
fn e36_a_failed_read_ahead_that_no_program_is_shown_leaves_its_save_alone() {
    let (studio, a, b) = Studio::pair();
    // The fault waits for the read-ahead that covers its page, so that has failed before the close.
    let cases = [
        ("mapped", "pass"),
        (
            "advised",
            "m.madvise(mmap.MADV_RANDOM); os.posix_fadvise(0, 0, 0, os.POSIX_FADV_WILLNEED)",
        ),
    ];
    for (seed, (target, _)) in (1..).zip(cases) {
        a.write(format!("p/{target}.mov"), [b"head", &random_bytes(seed, 24 * MIB)[..]].concat());
    }
    share(&a, &b, cases.map(|(target, _)| format!("p/{target}")));
    a.rushes(&["sync", "--archived"]);
    b.shell("for it in p/*.mov; do head -c 4096 $it > /dev/null; done");
    studio.go_offline(&b);
    for (target, advice) in cases {
        let map = "import mmap, os; m = mmap.mmap(0, 0, prot=mmap.PROT_READ)";
        let script = format!("{map}; {advice}; os.write(1, m[:4])");
        b.shell(&format!("cd p; python3 -c '{script}' < {target}.mov > {target}"));
    }
    studio.go_online(&b);
    converge(&b, &a);
    assert_eq!(cases.map(|(target, _)| a.text(format!("p/{target}"))), ["head", "head"]);
    let notices = b.status()["notices"].to_string();
    assert!(!notices.contains("could not read"), "{notices}");
}

//! A path's history covers the files that were deleted from it, and each number restores its line.

use crate::support::*;

/// Each line that the command prints for people: its number, and its content or else its kind.
fn lines(workstation: &Workstation, file: &str) -> Vec<String> {
    let line = |line: &str| {
        let content = line.find('/').map(|at| workstation.text(line[at..].trim_end()));
        let words = Vec::from_iter(line.split_whitespace());
        format!("{} {}", words[0], content.as_deref().unwrap_or(words[3]))
    };
    workstation.rushes(&["history", file]).lines().skip(1).map(line).collect()
}

#[test]
fn t6_history_lists_every_file_that_was_deleted_from_a_path() {
    const CUT: &str = "p/shots/cut";
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, [CUT]);
    for (script, by) in [
        ("rm -r p/shots", &a),
        ("mkdir p/shots; echo -n second > p/shots/cut", &b),
        ("rm p/shots/cut", &b),
        ("echo -n third > p/shots/cut", &a),
    ] {
        by.shell(script);
        converge(by, if by.name == a.name { &b } else { &a });
    }
    assert_eq!(lines(&b, CUT), ["-4 v1", "-3 deleted", "-2 second", "-1 deleted", "1 third"]);
    let oldest = &b.history(CUT)[0]["earlier"][0];
    assert_eq!(
        (&oldest["version"], b.text(oldest["file"].as_str().unwrap())),
        (&json!(-4), "v1".into())
    );

    for empty in ["-1", "-5", "0"] {
        assert!(b.rushes_fails(&["restore", CUT, "--version", empty]).contains("no version"));
        assert_eq!(b.text(CUT), "third");
    }
    b.rushes(&["restore", CUT, "--version", "-4"]);
    a.sync();
    assert_eq!((a.text(CUT), names_in(a.path("p/shots")).len()), ("v1".into(), 1));
    assert_eq!(lines(&a, CUT)[..4], ["-4 second", "-3 deleted", "-2 third", "-1 deleted"]);
    assert_eq!(story(&a, CUT), ["v1", "deleted", "restored:v1"]);
}

#[test]
fn t6_a_folder_does_not_hide_the_file_that_had_its_name() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    a.shell("rm p/cut; mkdir p/cut; echo -n inside > p/cut/frame");
    sync(&a, &b);
    assert_eq!(story(&b, "p/cut"), ["v1", "deleted"]);
    let restored = b.json(&["restore", "p/cut", "--version", "-2"]);
    assert_eq!(b.text(restored[0]["path"].as_str().unwrap()), "v1");
    assert_eq!(b.text("p/cut/frame"), "inside");
}

#[test]
fn a_folder_that_was_made_again_gets_each_earlier_ones_files_and_then_no_more() {
    let (_studio, a, _b) = Studio::pair();
    for name in ["older", "newer"] {
        a.write(format!("p/shots/010/{name}"), name);
        a.sync();
        a.shell("rm -r p/shots");
        a.sync();
    }
    a.shell("mkdir -p p/shots/010");
    for back in [&["newer"][..], &["newer", "older"]] {
        a.rushes(&["restore", "p/shots"]);
        assert_eq!(names_in(a.path("p/shots/010")), back);
    }
    assert!(a.rushes_fails(&["restore", "p/shots"]).contains("nothing left"));
}

#[test]
fn t35_restoring_an_earlier_files_version_names_the_number_that_was_asked_for() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    for script in ["rm p/cut", "echo -n second > p/cut"] {
        b.shell(script);
        sync(&b, &a);
    }
    assert_eq!(lines(&a, "p/cut"), ["-2 v1", "-1 deleted", "1 second"]);
    let said = a.rushes(&["restore", "p/cut", "--version", "-2"]);
    assert!(said.contains("from version -2, which is now version 1"), "{said}");
    assert!(lines(&a, "p/cut").contains(&"1 v1".into()));
}

#[test]
fn t45_a_time_as_history_prints_it_restores_that_version() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    let listing = a.rushes(&["history", "p/cut"]);
    let words = Vec::from_iter(listing.lines().nth(1).unwrap().split_whitespace());
    // So that the next version is in another second.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    a.write("p/cut", "v2");
    a.rushes(&["restore", "p/cut", "--at", &words[1..3].join(" ")]);
    assert_eq!(a.text("p/cut"), "v1");
}

#[test]
fn t46_verify_covers_everything_that_has_had_its_path() {
    let (studio, a, _b) = Studio::pair();
    for seed in 0..2 {
        a.shell("rm -rf p/renders");
        a.sync();
        a.write("p/renders/frame", random_bytes(seed, MIB));
        a.sync();
    }
    for path in ["p/renders", "p/renders/frame"] {
        let report = studio.administer(&["admin", "verify", path, "--json"]).unwrap();
        assert_eq!(serde_json::from_str::<Value>(&report).unwrap()["versions"], 2, "{path}");
    }
}

//! A colleague is told when their work is lost though some read seemed to have loaded it.

use crate::support::*;

/// For each file Ann runs the first command, Bob the second and Ann the third. `$L` is a file on
/// a local disk. Returns the files that Bob is warned of, and those that he is told of quietly.
fn told_after(cases: &[(&str, [&str; 3])]) -> [Vec<String>; 2] {
    let ((_studio, a, b), local) = (Studio::pair(), tempfile::tempdir().unwrap());
    a.shell("mkdir p");
    for (step, (here, there)) in [(&a, &b), (&b, &a), (&a, &b)].into_iter().enumerate() {
        for (file, commands) in cases {
            let local = local.path().join(file);
            here.shell(&format!("cd p; F={file}; L={}; {}", local.display(), commands[step]));
        }
        converge(here, there);
    }
    assert_no_conflicts(&[&a, &b]);
    let notices: Vec<Value> = serde_json::from_value(b.json(&["notices"])).unwrap();
    [false, true].map(|is_quiet| {
        let notices = notices.iter().map(Value::to_string);
        let notices = String::from_iter(notices.filter(|it| it.contains(QUIETLY) == is_quiet));
        let files = cases.iter().map(|(file, _)| file.to_string());
        files.filter(|file| notices.contains(&format!("/p/{file}"))).collect()
    })
}

#[test]
fn u4_putting_back_an_earlier_version_is_told_whatever_was_read() {
    let first = "head -c 5M /dev/urandom > $L; cp $L $F";
    let paint = "cksum $F; head -c 5M /dev/urandom > $F";
    let cases = [("back", [first, paint, "cksum $F; cp $L $F"]), ("new", [first, paint, paint])];
    assert_eq!(told_after(&cases), [["back"], ["new"]]);
}

#[test]
fn u5_dropping_all_that_a_colleague_changed_is_told_whatever_was_read() {
    let (first, edit) = ("seq 500 > $L; cp $L $F", "sed -i s/^70$/bob/ $F");
    let cases = [
        ("stale", [first, edit, "cksum $F; echo ann >> $L; cp $L $F"]),
        ("renamed", [first, edit, "cksum $F; sed s/^9$/ann/ $L > $F.tmp; mv $F.tmp $F"]),
        ("fresh", [first, edit, "cp $F $L; echo ann >> $L; cp $L $F"]),
    ];
    assert_eq!(told_after(&cases), [vec!["stale", "renamed"], vec!["fresh"]]);
}

#[test]
fn u6_patches_that_add_up_and_a_read_of_only_ones_own_appendix_are_told() {
    let work = "head -c 64K /dev/urandom > $F";
    let patch = |quarters| {
        format!(
            "for n in {quarters}; do head -c 9 $F > $L; dd if=/dev/zero of=$F bs=16K count=1 seek=$n conv=notrunc; done"
        )
    };
    let cut = "head -c 9 $F > $L; truncate -s 40K $F; truncate -s 24K $F";
    let own = r#"head -c 640K /dev/zero >> $F; perl -e 'open F, $ARGV[0]; sysseek F, 65536, 0;
        sysread F, $x, 655360; close F; open F, ">", $ARGV[0]; print F "ann"' $F"#;
    let cases = [
        ("all", [":", work, &patch("0 1 2 3")]),
        ("half", [":", work, &patch("0 1")]),
        ("cut", [":", work, cut]),
        ("own", [":", work, own]),
    ];
    assert_eq!(told_after(&cases), [vec!["all", "cut", "own"], vec!["all", "half", "cut"]]);
}

#[test]
fn u6_a_numbered_copy_that_a_person_made_is_no_backup() {
    let cases = [
        ("copied", [":", "seq 9 > $F; cp $F ${F}2; seq 5 > $F", "rm ${F}2"]),
        ("moved", [":", "seq 8 > $F; mv $F ${F}2", "seq 4 > $F; rm ${F}2"]),
        ("backup", [":", "seq 7 > $F; mv $F $F.bak", "seq 3 > $F; rm $F.bak"]),
    ];
    assert_eq!(told_after(&cases), [vec!["copied", "moved"], vec![]]);
}

#[test]
fn u5_a_stale_edit_of_a_compressed_file_is_told_after_another_programs_load() {
    let stale = "cksum $F; seq 0 500 | gzip > $F";
    let cases = [("packed", ["seq 500 | gzip > $F", "cksum $F; seq 600 | gzip > $F", stale])];
    assert_eq!(told_after(&cases), [vec![], vec!["packed"]]);
}

#[test]
fn u5_content_disproves_the_savers_own_load_at_any_size_and_in_place() {
    let publish = |mode: &str| {
        format!(
            "python3 -c 'import sys; mine, _ = (open(it).read() for it in sys.argv[1:])
open(sys.argv[2], \"{mode}\").write(mine)' $L $F"
        )
    };
    let (first, edit) = ("seq 2000000 > $L; cp $L $F", "sed -i s/^70$/bo/ $F");
    let stale = |mode| format!("sed -i s/^90$/an/ $L; {}", publish(mode));
    let cases = [
        ("large", [first, edit, &stale("w")]),
        ("patched", [first, edit, &stale("r+")]),
        ("fresh", [first, edit, "sed -i s/^90$/an/ $F"]),
    ];
    assert_eq!(told_after(&cases), [vec!["large", "patched"], vec![]]);
}

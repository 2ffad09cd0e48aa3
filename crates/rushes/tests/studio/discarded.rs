//! A save that loses a colleague's work conflicts, or they are told, though some read seemed to load it.

use crate::support::*;

const COMPARE_AND_COPY: &str = r#"mine, _ = (open(it, "rb").read() for it in sys.argv[1:])
open(sys.argv[2], "wb").write(mine)"#;
const MAP_AND_COPY: &str = r#"with open(sys.argv[2]) as it: mmap.mmap(it.fileno(), 0, prot=1)[0]
open(sys.argv[2], "w").write(open(sys.argv[1]).read())"#;

fn python(program: &str) -> String {
    format!("python3 -c 'import mmap, sys\n{program}' $L $F")
}

/// For each file Ann runs the first command, Bob the second and Ann the third. `$L` is a file on
/// a local disk. Returns the files that conflict, the others that Bob is warned of, and those that he
/// is told of quietly.
fn outcomes(cases: &[(&str, [&str; 3])]) -> [Vec<String>; 3] {
    let ((_studio, a, b), local) = (Studio::pair(), tempfile::tempdir().unwrap());
    a.shell("mkdir p");
    for (step, (here, there)) in [(&a, &b), (&b, &a), (&a, &b)].into_iter().enumerate() {
        for (file, commands) in cases {
            let local = local.path().join(file);
            here.shell(&format!("cd p; F={file}; L={}; {}", local.display(), commands[step]));
        }
        converge(here, there);
    }
    let among = |text: &str| {
        let files = cases.iter().map(|(file, _)| file.to_string());
        Vec::from_iter(files.filter(|file| text.contains(&format!("/p/{file}"))))
    };
    let conflicts = among(&b.json(&["conflicts"]).to_string());
    let notices: Vec<Value> = serde_json::from_value(b.json(&["notices"])).unwrap();
    let [warned, quiet] = [false, true].map(|is_quiet| {
        let notices = notices.iter().map(Value::to_string);
        let mut told =
            among(&String::from_iter(notices.filter(|it| it.contains(QUIETLY) == is_quiet)));
        told.retain(|it| !conflicts.contains(it));
        told
    });
    [conflicts, warned, quiet]
}

#[test]
fn u4_putting_back_an_earlier_version_conflicts_after_another_programs_read() {
    let first = "head -c 5M /dev/urandom > $L; cp $L $F";
    let paint = "cksum $F; head -c 5M /dev/urandom > $F";
    let cases = [("back", [first, paint, "cksum $F; cp $L $F"]), ("new", [first, paint, paint])];
    assert_eq!(outcomes(&cases), [vec!["back"], vec![], vec!["new"]]);
}

#[test]
fn u5_dropping_all_that_a_colleague_changed_conflicts_whatever_was_read() {
    let (first, edit) = ("seq 500 > $L; cp $L $F", "sed -i s/^70$/bob/ $F");
    let cases = [
        ("stale", [first, edit, "cksum $F; echo ann >> $L; cp $L $F"]),
        ("renamed", [first, edit, "cksum $F; sed s/^9$/ann/ $L > $F.tmp; mv $F.tmp $F"]),
        ("mapped", [first, edit, &format!("echo ann >> $L; {}", python(MAP_AND_COPY))]),
        ("fresh", [first, edit, "cp $F $L; echo ann >> $L; cp $L $F"]),
    ];
    assert_eq!(outcomes(&cases), [vec!["stale", "renamed", "mapped"], vec![], vec!["fresh"]]);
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
    assert_eq!(outcomes(&cases), [vec![], vec!["all", "cut", "own"], vec!["all", "half", "cut"]]);
}

#[test]
fn u6_a_numbered_copy_that_a_person_made_is_no_backup() {
    let cases = [
        ("copied", [":", "seq 9 > $F; cp $F ${F}2; seq 5 > $F", "rm ${F}2"]),
        ("moved", [":", "seq 8 > $F; mv $F ${F}2", "seq 4 > $F; rm ${F}2"]),
        ("backup", [":", "seq 7 > $F; mv $F $F.bak", "seq 3 > $F; rm $F.bak"]),
    ];
    assert_eq!(outcomes(&cases), [vec![], vec!["copied", "moved"], vec![]]);
}

#[test]
fn u5_a_stale_edit_of_a_compressed_file_conflicts_and_one_that_cannot_be_compared_is_told() {
    let steps = |pack: &str, last: &str| {
        let [first, bobs, anns] =
            ["", "s/^70$/bob/", last].map(|it| format!("seq 500 | sed '{it}' | {pack} > $L"));
        [
            format!("{first}; cp $L $F"),
            format!("{bobs}; {}", python(COMPARE_AND_COPY)),
            format!("{anns}; {}", python(COMPARE_AND_COPY)),
        ]
    };
    let zip = "python3 -c 'import sys, io, zipfile; out = io.BytesIO()
with zipfile.ZipFile(out, \"w\", 8) as it: it.writestr(\"cut\", sys.stdin.read())
sys.stdout.buffer.write(out.getvalue())'";
    let (stale, fresh) = ("s/^90$/ann/", "s/^70$/bob/; s/^90$/ann/");
    let unknown = "(head -c 4 /dev/zero; sha512sum | tr -d '\\n')";
    let all = [
        ("gzip", steps("gzip", stale)),
        ("zip", steps(zip, stale)),
        ("fresh", steps("gzip", fresh)),
        ("unknown", steps(unknown, stale)),
    ];
    let cases = all.each_ref().map(|(file, steps)| (*file, steps.each_ref().map(String::as_str)));
    assert_eq!(outcomes(&cases), [vec!["gzip", "zip"], vec![], vec!["unknown"]]);
}

#[test]
fn k1_an_edit_of_the_same_line_a_revert_and_a_turn_under_a_lock_commit() {
    let (first, edit) = ("seq 500 > $L; cp $L $F", "sed -i s/^70$/bob/ $F");
    let undo = "cksum $F; echo ann >> $L; cp $L $F";
    let cases = [
        ("same", [first, edit, "sed -i s/bob/ann/ $F"]),
        ("added", [first, "echo bob >> $F", "sed -i s/bob/ann/ $F"]),
        ("reverted", [first, edit, "sed -i s/bob/70/ $F"]),
        ("flocked", [first, edit, &format!("export F L; flock job sh -c '{undo}'")]),
        ("guarded", [first, edit, &format!("mkdir job.lock; {undo}; rmdir job.lock")]),
        ("late", [first, edit, "cksum $F; echo ann >> $L; flock job cp $L $F"]),
    ];
    let warned = vec!["added", "reverted", "flocked", "guarded"];
    assert_eq!(outcomes(&cases), [vec!["late"], warned, vec!["same"]]);
}

#[test]
fn k1_an_outdated_save_conflicts_after_a_shared_date_a_later_save_or_a_slow_refill() {
    let (first, edit) = ("(echo on 01-09; seq 500) > $L; cp $L $F", "sed -i s/^70$/bob/ $F");
    let (date, stale) = ("sed -i s/01-09/01-10/", "sed -i s/^90$/ann/ $L");
    let (own, backed_up) = ("sed -i s/^80$/own/ $F", python(COMPARE_AND_COPY));
    let cases = [
        (
            "dated",
            [
                first,
                &format!("{date} $F; {edit}"),
                &format!("{date} $L; {stale}; cksum $F; cp $L $F"),
            ],
        ),
        ("later", [first, edit, &format!("{stale}; {own}; cp $L $F")]),
        ("refilled", [first, edit, &format!("{stale}; cksum $F; rm $F; sleep 4; cp $L $F")]),
        (
            "appended",
            [
                &format!("{first}; cksum $F"),
                "echo bob was here >> $F",
                &format!("echo ann too >> $L; {backed_up}"),
            ],
        ),
        ("extended", [first, "echo bob >> $F", "cp $F $L; sed -i 's/bob/bob ok/' $L; cp $L $F"]),
        ("honest", [first, edit, &format!("{own}; cp $F $L; {stale}; cp $L $F; {date} $F")]),
        (
            "retried",
            [first, edit, &format!("{own}; cp $F $L; sed -i '100,300s/^/x/' $F; cp $L $F")],
        ),
        ("undone", [first, edit, "sed -i s/bob/own/ $F; cp $L $F"]),
    ];
    let conflicts = vec!["dated", "later", "refilled", "appended"];
    assert_eq!(outcomes(&cases), [conflicts, vec!["extended"], vec!["undone"]]);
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
    assert_eq!(outcomes(&cases), [vec!["large", "patched"], vec![], vec![]]);
}

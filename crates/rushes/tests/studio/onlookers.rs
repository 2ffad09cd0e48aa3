//! A read that only compares or previews a colleague's version does not pass for the person's own.

use crate::loading::conflicted;
use crate::support::*;

/// For each case Ann publishes `$L/$F`, Bob paints on it, and Ann runs that command before she
/// publishes a new file of her own. Returns Bob's workstation.
fn publish_after(cases: &[(&str, &str)]) -> (Studio, Workstation) {
    let ((studio, a, b), local) = (Studio::pair(), tempfile::tempdir().unwrap());
    let run = |on: &Workstation, file: &str, command: &str| {
        on.shell(&format!("L={}; F={file}; {command}", local.path().display()));
    };
    let make = "head -c 300000 /dev/urandom >";
    a.shell("mkdir p");
    cases.iter().for_each(|(file, _)| run(&a, file, &format!("{make} $L/$F; rsync $L/$F p/")));
    converge(&a, &b);
    cases.iter().for_each(|(file, _)| run(&b, file, &format!("cksum p/$F; {make} p/$F")));
    converge(&b, &a);
    for (file, look) in cases {
        run(&a, file, &format!("{make} $L/$F; {look}; rsync -c $L/$F p/"));
    }
    converge(&a, &b);
    (studio, b)
}

fn assert_no_load(cases: &[(&str, &str)]) {
    let (_studio, b) = publish_after(cases);
    assert_eq!(conflicted(&b), Vec::from_iter(cases.iter().map(|it| it.0)));
}

#[test]
fn o136_an_rsync_that_only_compares_is_no_load() {
    assert_no_load(&[
        ("dry-pull", "rsync -nc p/$F $L/"),
        ("dry-push", "rsync -nc $L/$F p/"),
        ("skipped", "rsync -c --ignore-existing p/$F $L/"),
        ("unfinished", "rsync -I --no-whole-file --only-write-batch=$L/batch $L/$F p/"),
    ]);
}

#[test]
fn o138_a_thumbnailers_script_or_child_is_no_load() {
    let script = |first: &str, text: &str| {
        let file = "$L/a-long-named-thumbnailer";
        format!("printf '#!{first}\\n{text}\\n' > {file}; chmod +x {file}; {file} p/$F")
    };
    assert_no_load(&[
        ("child", "cp /usr/bin/find $L/tumblerd; $L/tumblerd p/$F -exec cksum {} +"),
        ("perl", &script("/usr/bin/env perl", "1 while <>")),
        ("shell", &script("/bin/sh", "cksum $1; true")),
    ]);
}

#[test]
fn o136_a_copy_out_that_seems_only_to_look_still_sets_a_first_base() {
    let ((_studio, a, b), local) = (Studio::pair(), tempfile::tempdir().unwrap());
    let local = local.path().display();
    b.shell("mkdir p; for f in equal option script; do echo v1 > p/$f; done");
    converge(&b, &a);
    a.shell(&format!(
        "L={local}; echo v1 > $L/equal; rsync -c p/equal $L/; rsync --exclude a:b p/option $L/
         echo 'cp p/script $1; true' > $L/thumbnails.sh; sh $L/thumbnails.sh $L"
    ));
    b.shell("for f in p/*; do echo bob > $f; done");
    converge(&b, &a);
    a.shell(&format!("for f in equal option script; do cp {local}/$f p/; done"));
    converge(&a, &b);
    assert_eq!(conflicted(&b), ["equal", "option", "script"]);
}

#[test]
fn o138_a_thumbnail_by_an_unlisted_program_buys_no_silence() {
    let thumbnail = "cp /usr/bin/find $L/nautilus; $L/nautilus p/$F -exec cksum {} +";
    let (_studio, b) = publish_after(&[("f", thumbnail)]);
    assert_eq!((conflicted(&b), quietness(&b)), (vec![], vec![true]));
}

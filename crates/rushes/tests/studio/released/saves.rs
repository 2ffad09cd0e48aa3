//! Every way of saving, at each stage of its way to the hub. `make-saves` says what was done.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::{has_homes, newcomer, restore_hub, studio_from};
use crate::salvage::recovered;
use crate::support::*;

/// Each workstation, and the folder that it worked in.
const AUTHORS: [(&str, &str); 3] =
    [("soho-2", "unsent"), ("soho-3", "sent"), ("soho-4", "answered")];
const STYLES: [&str; 12] = [
    "in-place",
    "renamed-over",
    "vim",
    "blender",
    "unlinked",
    "slow-vim",
    "slow-blender",
    "slow-unlinked",
    "moved-onto",
    "slow-moved",
    "swapped",
    "marked",
];

for_each_release!({
    of_8cbe9d0: "8cbe9d0-saves.tar.xz",
    of_87b3e4c: "87b3e4c-saves.tar.xz",
    of_01544c6b: "01544c6b-saves.tar.xz",
} [
    released_queues_show_every_save_with_no_network,
    released_saves_are_judged_once_and_on_their_bases_however_far_they_had_got,
    released_recent_saves_are_recovered_for_a_hub_that_is_restored_without_them,
]);
// A hub that is restored from this release's bucket has every save, so there is none to recover.
for_each_release!({
    of_990f25c7: "990f25c7-saves.tar.xz",
    of_85c44137: "85c44137-saves.tar.xz",
} [
    released_queues_show_every_save_with_no_network,
    released_saves_are_judged_once_and_on_their_bases_however_far_they_had_got,
]);

fn studio_of(archive: &str) -> Studio {
    studio_from(archive, &Spec { hubs: 1, ..Studio::spec(&[("soho", 5)]) })
}

fn in_shift_jis(folder: &Path, ending: &str) -> PathBuf {
    folder.join(OsStr::from_bytes(&[b"\x83A\x83C", ending.as_bytes()].concat()))
}

#[track_caller]
fn text(path: PathBuf) -> String {
    fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

/// What met no colleague's work, and so looks the same before and after it is sent.
#[track_caller]
fn assert_has_the_undisputed_work(on: &Workstation, folder: &str) {
    let work = on.path(folder);
    let saved = STYLES.map(|style| format!("clean/{style}/f"));
    for name in saved.iter().map(String::as_str).chain(["new-folder/f", "link", "open-new"]) {
        assert_eq!(text(work.join(name)), "mine", "{folder}/{name}");
    }
    for name in ["clean/blender/f1", "clean/slow-blender/f1", "clean/before/f", "new-name", "open"]
    {
        assert_eq!(text(work.join(name)), "v1", "{folder}/{name}");
    }
    for style in ["vim", "slow-vim", "renamed-over", "moved-onto"] {
        assert_eq!(names_in(work.join("clean").join(style)), ["f"], "{folder}: {style}");
    }
    for gone in
        ["clean/deleted/f", "old-name", "old-folder", "tree", "made/f", "private", "waiting"]
    {
        assert!(!work.join(gone).exists(), "{folder}/{gone}");
    }
    let found = |name| fs::metadata(work.join(name)).unwrap();
    let modes = ["new-name", "new-folder", "made/g"].map(|name| found(name).mode() & 0o777);
    assert_eq!((modes, found("tagged").mtime() / 86_400), ([0o600, 0o700, 0o640], 11_356));
    assert_eq!(on.shell(&format!("getfattr --only-values -n user.tag {folder}/tagged")), "red");
    assert_eq!(text(work.join("copy")), "v1");
    assert_eq!(text(in_shift_jis(&work, "")), "mine");
    assert_eq!(text(in_shift_jis(&work, "-folder/f")), "v1");
}

/// The contents of a file's conflict, current or not, sorted.
#[track_caller]
fn disputed(on: &Workstation, file: &str) -> Vec<String> {
    let conflicts = on.json(&["conflicts", file]);
    let sides =
        conflicts[0]["sides"].as_array().unwrap_or_else(|| panic!("{file} has no conflict"));
    let tell = |side: &Value| match side["deleted"] == true {
        true => "deleted".into(),
        false => text(side["file"].as_str().unwrap().into()),
    };
    let mut contents: Vec<_> = sides.iter().map(tell).chain([on.text(file)]).collect();
    contents.sort();
    contents
}

#[track_caller]
fn assert_has_decided_everything(on: &Workstation, folder: &str) {
    assert_has_the_undisputed_work(on, folder);
    assert_eq!(on.json(&["conflicts", &format!("{folder}/clean")]), json!([]));
    for style in STYLES {
        let mut contents = disputed(on, &format!("{folder}/stale/{style}/f"));
        // The release kept the first step of this save as a side of its own.
        contents.retain(|it| style != "slow-unlinked" || it != "deleted");
        assert_eq!(contents, ["mine", "theirs"], "{folder}: {style}");
        let story = story(on, &format!("{folder}/clean/{style}/f"));
        assert_eq!(story.iter().filter(|it| it.ends_with("mine")).count(), 1, "{style}: {story:?}");
    }
    assert_eq!(disputed(on, &format!("{folder}/stale/deleted/f")), ["deleted", "theirs"]);
    assert!(disputed(on, &format!("{folder}/contested")).contains(&"mine".into()));
    for renamed in ["followed", "heard"] {
        assert_eq!(story(on, &format!("{folder}/{renamed}-renamed")), ["v1", "mine"]);
    }
    // The disk of `sent` is a copy from before its drafts were first recovered.
    let halves = vec!["unfinished:half"; if folder == "sent" { 2 } else { 1 }];
    assert_eq!(story(on, &format!("{folder}/open")), [vec!["v1"], halves].concat());
    assert_eq!(on.text(format!("{folder}/held/f")), "mine");
    assert!(!on.path(format!("{folder}/.DS_Store")).exists());
}

/// Returns once the author has nothing left to send.
fn drain(archive: &str, studio: &Studio, (author, folder): (&str, &str)) -> Workstation {
    let author = studio.workstation(author);
    wait_until("only the held save is left", || {
        let status = author.status();
        status["online"] == true && status["queued"] == 1 && status["held"] == 1
    });
    match has_homes(archive) {
        true => studio.administer(&["admin", "break", &format!("/{folder}/held")]).unwrap(),
        false => studio.workstation("soho-1").rushes(&["release", &format!("{folder}/held")]),
    };
    wait_until("the held save is sent", || author.status()["queued"] == 0);
    author
}

fn released_queues_show_every_save_with_no_network(archive: &str) {
    let studio = studio_of(archive);
    studio.start(&AUTHORS.map(|(author, _)| author)).unwrap();
    for (author, folder) in AUTHORS {
        let author = studio.workstation(author);
        assert_has_the_undisputed_work(&author, folder);
        let texts =
            ["held/f", ".DS_Store", "Thumbs.db"].map(|it| author.text(format!("{folder}/{it}")));
        assert_eq!(texts, ["mine", "mine", "v1"]);
    }
    for style in STYLES {
        assert_eq!(studio.workstation("soho-2").text(format!("unsent/stale/{style}/f")), "mine");
    }
}

fn released_saves_are_judged_once_and_on_their_bases_however_far_they_had_got(archive: &str) {
    let studio = studio_of(archive);
    studio.start(&["hub-1", "store-1"]).unwrap();
    studio.start(&["soho-1", "soho-2", "soho-3", "soho-4"]).unwrap();
    let reader = newcomer(&studio, "soho-5");
    for (author, folder) in AUTHORS {
        let author = drain(archive, &studio, (author, folder));
        author.sync();
        // What its user read before the upgrade is still the base.
        let later = ["clean", "stale"].map(|it| format!("{folder}/{it}/later/f"));
        later.iter().for_each(|file| author.write(file, "mine"));
        fs::write(in_shift_jis(&author.path(folder), "-later"), "mine").unwrap();
        sync(&author, &reader);
        for on in [&author, &reader] {
            assert_eq!(story(on, &later[0]), ["v1", "mine"]);
            assert_eq!(disputed(on, &later[1]), ["mine", "theirs"]);
            assert_eq!(text(in_shift_jis(&on.path(folder), "-later")), "theirs");
            assert_has_the_undisputed_work(on, folder);
        }
        assert_has_decided_everything(&reader, folder);
    }
}

fn released_recent_saves_are_recovered_for_a_hub_that_is_restored_without_them(archive: &str) {
    let studio = studio_of(archive);
    restore_hub(&studio, &["hub-1"]);
    studio.start(&["soho-1", "soho-4"]).unwrap();
    let reader = newcomer(&studio, "soho-5");
    let author = drain(archive, &studio, AUTHORS[2]);
    sync(&author, &reader);
    assert_told(&author, "rename from /answered/old-name");
    for (folder, current) in [("clean", "v1"), ("stale", "theirs")] {
        for style in STYLES {
            let file = format!("answered/{folder}/{style}/f");
            assert_eq!(reader.text(&file), current, "{file}");
            if style == "slow-moved" {
                // It is two renames, and no save.
                assert_eq!(reader.text(format!("{}/other", folder_of(&file))), "mine");
                continue;
            }
            // The swapped one was made in a new folder, which then took this one's name.
            let saved_at = [file.clone(), file.replace("swapped", "next")];
            let saved_at = saved_at.iter().filter(|it| reader.path(folder_of(it)).exists());
            let mut back = saved_at.flat_map(|it| recovered(&reader, it));
            assert!(back.any(|it| reader.text(it) == "mine"), "{file}");
        }
    }
}

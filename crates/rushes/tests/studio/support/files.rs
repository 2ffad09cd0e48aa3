//! One file for each save style, so that one studio tests them all.

use super::{SaveStyle, Workstation, names_in, sync};

/// Each style with a path of its own, in a folder of its own under `project`.
pub fn by_style(project: &str) -> impl Iterator<Item = (SaveStyle, String)> {
    SaveStyle::ALL.into_iter().map(move |style| (style, format!("{project}/{style:?}/f.txt")))
}

pub fn folder_of(file: &str) -> &str {
    file.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// Has `author` create the files with `v1` in them, and returns when `other` can open them offline.
#[track_caller]
pub fn share<S: AsRef<str>>(
    author: &Workstation,
    other: &Workstation,
    files: impl IntoIterator<Item = S>,
) {
    let files: Vec<S> = files.into_iter().collect();
    files.iter().for_each(|file| author.write(file.as_ref(), "v1"));
    sync(author, other);
    files.iter().for_each(|file| assert_eq!(other.text(file.as_ref()), "v1"));
}

/// As [`share`], for the files of [`by_style`].
#[track_caller]
pub fn share_by_style(author: &Workstation, other: &Workstation, project: &str) {
    share(author, other, by_style(project).map(|(_, file)| file));
}

/// Makes the save of a program that holds an older version than the file's. In place that must be
/// refused, and the program then replaces the file.
#[track_caller]
pub fn save_outdated(style: SaveStyle, mut save: impl FnMut(SaveStyle) -> std::io::Result<()>) {
    if style == SaveStyle::InPlace {
        assert_eq!(super::errno(save(style)), libc::ESTALE);
        return save(SaveStyle::Truncate).unwrap();
    }
    save(style).unwrap();
}

/// Returns once each workstation shows everything that either has saved.
#[track_caller]
pub fn converge(first: &Workstation, second: &Workstation) {
    sync(first, second);
    first.sync();
}

/// The content of each item in a file's history, after its kind unless it is an ordinary save.
#[track_caller]
pub fn story(workstation: &Workstation, file: &str) -> Vec<String> {
    let tell = |item: &super::Value| {
        let text = item["file"].as_str().map(|path| std::fs::read_to_string(path).unwrap());
        match (item["kind"].as_str().unwrap(), text) {
            ("saved", Some(text)) => text,
            (kind, Some(text)) => format!("{kind}:{text}"),
            (kind, None) => kind.into(),
        }
    };
    workstation.history(file).iter().map(tell).collect()
}

/// Checks that `file` has the only conflict in its folder, and that every content opens, both
/// through `rushes conflicts` and beside the file.
#[track_caller]
pub fn assert_conflict(workstations: &[&Workstation], file: &str, current: &str, sides: &[&str]) {
    let read = |path: &std::path::Path| std::fs::read_to_string(path).unwrap();
    for workstation in workstations {
        let folder = workstation.path(folder_of(file));
        let conflicts = workstation.json(&["conflicts", folder_of(file)]);
        let [conflict] = &conflicts.as_array().unwrap()[..] else {
            panic!("{file} on {}: {conflicts:#}", workstation.name)
        };
        assert_eq!(conflict["path"].as_str(), workstation.path(file).to_str());
        assert_eq!(workstation.text(file), current, "{file}");
        let reported = conflict["sides"].as_array().unwrap().iter();
        let reported = reported.filter(|side| side["deleted"] == false);
        let reported: Vec<_> =
            reported.map(|it| read(it["file"].as_str().unwrap().as_ref())).collect();
        assert_eq!(reported, sides, "{file}");
        let beside = names_in(&folder).into_iter().filter(|name| name.contains(" (conflict, "));
        let mut beside: Vec<_> = beside.map(|name| read(&folder.join(name))).collect();
        let mut expected = sides.to_vec();
        beside.sort();
        expected.sort();
        assert_eq!(beside, expected, "{file}");
    }
}

/// In every quiet notice, and in no other.
pub const QUIETLY: &str = "may not have had your latest work";

/// For each notice in `rushes status`, whether it is a quiet one.
pub fn quietness(workstation: &Workstation) -> Vec<bool> {
    let notices = workstation.status()["notices"].take();
    let notices = notices.as_array().unwrap().iter();
    notices.map(|it| it["text"].as_str().unwrap().contains(QUIETLY)).collect()
}

#[track_caller]
pub fn assert_told(workstation: &Workstation, words: &str) {
    super::wait_until(&format!("{} is told {words:?}", workstation.name), || {
        let notices = workstation.status()["notices"].take();
        notices.as_array().unwrap().iter().any(|it| it["text"].as_str().unwrap().contains(words))
    });
}

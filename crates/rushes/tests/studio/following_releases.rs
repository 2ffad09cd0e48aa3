//! Releases side by side. The second is a copy of this program with another number.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;
use std::process::Command;

use rushes_release::{INSTALLED_VARIABLE, named_by, number};

use crate::support::*;

fn make_next_release(program: &Path) {
    fs::copy(RUSHES, program).unwrap();
    let mark = format!("This is Rushes release {}", number());
    let at = memchr::memmem::find(&fs::read(program).unwrap(), mark.as_bytes()).unwrap();
    let next = format!("This is Rushes release {}", number() + 1);
    File::options()
        .write(true)
        .open(program)
        .unwrap()
        .write_all_at(next.as_bytes(), at as u64)
        .unwrap();
}

#[test]
fn a_desk_follows_its_studio_once_it_has_the_release_and_its_programs_only_pause() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (next, program) = ((number() + 1).to_string(), folder.path().join("program"));
    let installed = folder.path().join(&next).join("rushes");
    make_next_release(&program);
    fs::create_dir(installed.parent().unwrap()).unwrap();
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.environment.push((INSTALLED_VARIABLE.into(), folder.path().to_str().unwrap().into()));
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let on = |node: &str, arguments: &[&str]| {
        let mut command = Command::new(&program);
        command.args(arguments).arg("--data").arg(studio.node(node).unwrap().data);
        command
    };
    let releases_of = |name: &str| {
        let listed = on("hub-1", &["admin", "machines", "--json"]).output().unwrap().stdout;
        let listed: Vec<Value> = serde_json::from_slice(&listed).unwrap_or_default();
        listed
            .into_iter()
            .find(|it| it["name"] == name)
            .map(|it| json!([it["release"], it["installed"]]))
    };
    share(&b, &a, ["p/cut"]);
    let (mut editor, mut player) = (studio.program(), studio.program());
    let reader = player.open(a.path("p/cut"), libc::O_RDONLY).unwrap();
    editor.read(a.path("p/cut")).unwrap();
    let export = editor.open(a.path("p/cut"), libc::O_WRONLY | libc::O_TRUNC).unwrap();
    editor.write(export, "before, ").unwrap();

    // A later release converts nothing until the studio has moved on.
    studio.stop(&[&b.name, "hub-1", "store-1"]).unwrap();
    let needed = format!("install the package rushes-{}", number());
    assert!(fail(&mut on("hub-1", &["hub", "run"])).contains(&needed));
    assert!(fail(&mut on(&b.name, &["peer"])).contains(&needed));
    studio.pause(&[&a.name]).unwrap();
    symlink(&program, &installed).unwrap();
    for server in ["hub-1", "store-1"] {
        succeed(&mut on(server, &["use-release", &next]));
    }
    studio.start(&["hub-1", "store-1"]).unwrap();

    fs::remove_file(&installed).unwrap();
    studio.resume(&[&a.name]).unwrap();
    let needed = format!("install the package rushes-{next}");
    wait_until("it says why", || a.status()["offline_reason"].to_string().contains(&needed));
    let old = json!([rushes_release::version(), [number()]]);
    wait_until("it is listed", || releases_of(&a.name).is_some_and(|it| it == old));
    a.write("p/meanwhile", "queued");

    symlink(&program, &installed).unwrap();
    studio.start(&[&b.name]).unwrap();
    for desk in [&a, &b] {
        desk.wait_for_status("online", true);
        assert_eq!(named_by(&desk.data).unwrap(), Some(number() + 1));
    }
    editor.write(export, "and after").unwrap();
    editor.close(export).unwrap();
    sync(&a, &b);
    assert_eq!(story(&b, "p/cut"), ["v1", "before, and after"]);
    assert_eq!(b.text("p/meanwhile"), "queued");
    assert_eq!(player.read_at(reader, 0, 2).unwrap(), b"v1");
    let is_new = |it: Value| it[0].as_str().is_some_and(|it| it.starts_with(&format!("{next}.")));
    wait_until("it is listed anew", || releases_of(&a.name).is_some_and(is_new));
}

#[test]
fn y40_a_restore_does_not_move_the_studio_to_a_release_that_is_only_installed() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (own, next) = (folder.path().join(number().to_string()), folder.path().join("next"));
    fs::create_dir(&own).and_then(|()| symlink(RUSHES, own.join("rushes"))).unwrap();
    make_next_release(&next);
    let studio = Studio::with_offices(&[("soho", 1)]);
    studio.administer(&["hub", "backup"]).unwrap();
    let key = crate::backup::save_recovery_key(&studio, "hub-1");
    studio.wipe(&["hub-1"]).unwrap();
    let mut restore = crate::backup::restore(&studio, &key, &[]);
    let mut too_new = Command::new(next);
    too_new.args(restore.get_args()).env(INSTALLED_VARIABLE, folder.path());
    assert!(fail(&mut too_new).contains(&format!("Restore it with {}", own.display())));
    succeed(restore.env(INSTALLED_VARIABLE, folder.path()));
}

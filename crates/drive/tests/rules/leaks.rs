//! Two members of `p` and `secret` work at random, through outages and long uploads. Bob has only `p`.
//! Every name that he can reach, at the hub or at their desks, must have been put there on purpose.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rushes_format::MachineId;
use rushes_ledger::{Access, Action, Answer, Cursor, DrivePath, FileId, Name, Query, User};

use crate::support::*;

const SEEDS: u64 = 60;
const STEPS: usize = 60;
const BOB: MachineId = MachineId(2);

/// Those that can be listed.
fn folders_at(desk: &mut Station, may_be_renamed: bool) -> Vec<String> {
    let (mut all, mut next) = (Vec::new(), vec!["p".to_owned(), "secret".to_owned()]);
    if may_be_renamed {
        next = desk.list("").unwrap_or_default();
    }
    while let Some(folder) = next.pop() {
        let Ok(names) = desk.list(&folder) else { continue };
        next.extend(
            names.iter().filter(|it| it.starts_with('d')).map(|it| format!("{folder}/{it}")),
        );
        all.push(folder);
    }
    all
}

fn paths_on_hub(hub: &Hub, question: Query) -> Vec<String> {
    let Ok(Answer::Files(page)) = hub.query(BOB, question) else { panic!("no listing") };
    page.items.iter().map(|it| it.path.to_string()).collect()
}

fn paths_at_desk(desk: &mut Station) -> Vec<String> {
    let (mut all, mut next) = (Vec::new(), vec![DrivePath::default()]);
    while let Some(folder) = next.pop() {
        let question = DeskQuestion { folder: folder.clone(), sought: Sought::Page(None) };
        let answer = desk.call(|drive, now| Ok(drive.show_to_colleague(now, BOB, &question)?));
        let Ok(DeskAnswer::Entries { entries, .. }) = answer else { continue };
        for entry in entries {
            let path = DrivePath([&folder.0[..], &[entry.name]].concat());
            all.push(path.to_string());
            next.push(path);
        }
    }
    all
}

/// Returns whether the hub has made the move.
fn move_folder(desk: &mut Station, from: &str, into: &str, name: &str) -> bool {
    let Ok(folder) = desk.stat(into) else { return false };
    let moved = desk.rename(&process(), from, format!("{into}/{name}").trim_matches('/')).ok();
    let name = Name::new(name).unwrap();
    let Some(claim) = moved.and_then(|()| desk.drive.rename_claim(desk.now(), folder.node, &name))
    else {
        return false;
    };
    desk.run();
    desk.call(|drive, now| drive.confirm_rename(now, &claim, false)).is_ok()
}

fn is_project(hub: &Hub, id: FileId) -> bool {
    matches!(hub.query(BOB, Query::File(id)), Ok(Answer::File(it)) if it.entry.parent == FileId::ROOT)
}

fn tell_of_bobs_rights(hub: &Hub, desks: &mut [Station; 2]) -> User {
    let Ok(Answer::Rights(bob)) = hub.query(BOB, Query::Rights) else { panic!("no rights") };
    for desk in desks {
        desk.drive.set_colleagues([(BOB, ("bob".into(), bob.clone()))].into());
        desk.run();
    }
    bob
}

/// Ann changes the projects' names, or Bob's rights end and begin again. Neither shares anything.
fn stir(hub: &Hub, desks: &mut [Station; 2], project: FileId, dice: &mut SmallRng) {
    let desk = &mut desks[dice.random_range(0..2)];
    let names = desk.list("").unwrap_or_default();
    match (dice.random_range(0..8), names.choose(dice)) {
        (0, Some(name)) if name.starts_with(['p', 's']) => {
            _ = desk.rename(&process(), name, &format!("{}{}", &name[..1], dice.random_range(0..3)))
        }
        (1, _) if is_project(hub, project) => {
            for access in [None, Some(*[Access::Viewer, Access::Editor].choose(dice).unwrap())] {
                hub.manage(Action::Grant { user: "bob".into(), project, access });
                let has_none = tell_of_bobs_rights(hub, desks).projects.is_empty();
                assert!(!has_none || desks.iter_mut().all(|it| paths_at_desk(it).is_empty()));
            }
        }
        _ => {}
    }
}

#[test]
fn random_work_shows_an_outsider_only_what_was_put_in_his_project() {
    work_at_random(false);
}

#[test]
fn so_it_does_while_projects_are_renamed_and_his_rights_change() {
    work_at_random(true);
}

fn work_at_random(is_stirred: bool) {
    for seed in 0..SEEDS {
        let ((hub, mut ann, _), mut dice) = (pair(), SmallRng::seed_from_u64(seed));
        ["secret", "secret/d private", "p/d public"]
            .iter()
            .for_each(|it| _ = ann.mkdir(it).unwrap());
        ann.sync();
        let (user, project) = ("bob".to_owned(), hub.entry("p").id);
        hub.manage(Action::SetUser { user: user.clone(), admin: None, all_projects: Some(false) });
        hub.manage(Action::Grant { user, project, access: Some(Access::Viewer) });
        let mut desks = [ann, third(&hub)];
        tell_of_bobs_rights(&hub, &mut desks);
        let (under, from) = (FileId::ROOT, Cursor::default);
        let mut shared = BTreeSet::new();

        for step in 0..STEPS {
            if is_stirred {
                stir(&hub, &mut desks, project, &mut dice);
            }
            let desk = &mut desks[dice.random_range(0..2)];
            let folders = folders_at(desk, is_stirred);
            let (Some(into), Some(other)) = (folders.choose(&mut dice), folders.choose(&mut dice))
            else {
                continue;
            };
            let name =
                format!("{step} {}", if into.starts_with('p') { "public" } else { "private" });
            match dice.random_range(0..if is_stirred { 19 } else { 17 }) {
                0 | 1 => _ = desk.mkdir(&format!("{into}/d{name}")),
                2..5 => {
                    let by = process();
                    if let Ok(opened) = desk.open_empty(&by, &format!("{into}/f{name}")) {
                        desk.put(&opened, "work");
                        desk.close(&by, &opened);
                    }
                }
                // It stays open, and so goes wherever its folder does.
                5 => _ = desk.open_empty(&process(), &format!("{into}/log{step}")),
                6 => {
                    let file = desk.list(into).into_iter().flatten().find(|it| it.starts_with('f'));
                    file.inspect(|it| _ = desk.unlink(&format!("{into}/{it}")));
                    desk.sync();
                }
                14..17 => {
                    let files =
                        desk.list(other).into_iter().flatten().filter(|it| it.starts_with('f'));
                    if let Some(file) = Vec::from_iter(files).choose(&mut dice) {
                        let (from, to) = (format!("{other}/{file}"), format!("{into}/f{name}"));
                        _ = desk.rename(&process(), &from, &to);
                    }
                }
                // A folder becomes a project of Bob's, and any project may become a folder.
                roll @ (7..11 | 17 | 18) if other.contains('/') || roll == 18 => {
                    let (into, name) = match roll {
                        17 => ("", format!("p{step} public")),
                        _ => (&**into, format!("d{name}")),
                    };
                    let has_moved = move_folder(desk, other, into, &name);
                    if has_moved && roll == 17 {
                        let (project, access) = (hub.entry(&name).id, Some(Access::Viewer));
                        hub.manage(Action::Grant { user: "bob".into(), project, access });
                        tell_of_bobs_rights(&hub, &mut desks);
                    }
                    if has_moved && name.ends_with("public") {
                        let all = paths_on_hub(&hub, Query::Tree { under, from: from() });
                        let moved = all.iter().filter(|it| it.contains(&format!("/{name}/")));
                        shared
                            .extend(moved.filter_map(|it| Some(it.rsplit_once('/')?.1.to_owned())));
                    }
                }
                11 if desk.drive.can_commit() => desk.disconnect(),
                12 => desk.stall_uploads_from = *[1, u64::MAX].choose(&mut dice).unwrap(),
                _ if !desk.drive.can_commit() => desk.connect(),
                _ => {}
            }
            desks.iter_mut().for_each(Station::run);

            let mut reached = paths_on_hub(&hub, Query::Tree { under, from: from() });
            reached.extend(paths_on_hub(&hub, Query::Trash { under, from: from() }));
            reached.extend(desks.iter_mut().flat_map(paths_at_desk));
            let is_leak = |name: &str| name.ends_with("private") && !shared.contains(name);
            let leak = reached.iter().find(|it| it.split('/').any(is_leak));
            assert_eq!(leak, None, "seed {seed}, step {step}");
        }
    }
}

/// Both have seen `p/shots/cut` and the empty project `closed`.
fn studio() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    ["closed", "p/shots"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&process(), "p/shots/cut", "v1");
    sync(&mut a, &mut b);
    ["closed", "p/shots"].iter().for_each(|it| _ = (a.names(it), b.names(it)));
    (hub, a, b)
}

#[test]
fn z129_a_save_that_goes_on_from_a_queued_one_stays_in_the_project_that_that_was_for() {
    for is_renamed in [false, true] {
        let ((hub, mut a, mut b), writer) = (studio(), process());
        let (project, access) = (hub.entry("closed").id, Some(Access::Viewer));
        hub.manage(Action::Grant { user: "client".into(), project, access });
        a.stall_uploads_from = 1;
        a.write(&writer, "p/shots/ending", "secret");
        b.rename(&process(), "p/shots", "closed/shots").unwrap();
        b.sync();
        a.run();
        a.write(&writer, "closed/shots/ending", "patched secret");
        is_renamed.then(|| a.rename(&writer, "closed/shots/ending", "closed/shots/last").unwrap());
        a.stall_uploads_from = u64::MAX;
        a.sync();
        let name = if is_renamed { "last" } else { "ending" };
        assert_eq!(a.names("closed/shots"), ["cut"]);
        assert_eq!(a.names("p/shots"), [name]);
        assert_eq!(a.peek(&format!("p/shots/{name}")), "patched secret");
    }
}

/// As [`studio`], with a reader of `closed` whom `p` has not.
fn studio_with_client() -> (Hub, Station, Station) {
    let (hub, a, b) = studio();
    let (project, access) = (hub.entry("closed").id, Some(Access::Viewer));
    hub.manage(Action::Grant { user: "client".into(), project, access });
    (hub, a, b)
}

#[test]
fn z128_an_offline_move_shares_what_its_mover_had_and_leaves_a_colleagues_edit() {
    for is_edited in [false, true] {
        let ((hub, mut a, mut b), mover) = (studio_with_client(), process());
        let file = hub.entry("p/shots/cut").id;
        a.disconnect();
        a.rename(&mover, "p/shots/cut", "closed/cut").unwrap();
        is_edited.then(|| b.write(&process(), "p/shots/cut", "secret"));
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.entry("closed/cut").id != file, is_edited);
        for desk in [&mut a, &mut b] {
            assert_eq!(desk.peek("closed/cut"), "v1");
            assert_eq!(desk.names("p/shots").len(), usize::from(is_edited));
        }
        a.write(&mover, "closed/cut", "v2");
        sync(&mut a, &mut b);
        assert_eq!(b.peek("closed/cut"), "v2");
    }
}

#[test]
fn z128_a_folders_move_that_failed_for_its_program_is_not_made_later_for_new_readers() {
    let (_hub, mut a, mut b) = studio_with_client();
    let into = a.stat("closed").unwrap().node;
    a.divert_next_batch = true;
    a.rename(&process(), "p/shots", "closed/shots").unwrap();
    let claim = a.drive.rename_claim(a.now(), into, &Name::new("shots").unwrap()).unwrap();
    a.run();
    a.drive.handle_unanswered(a.now(), a.diverted.iter().map(|it| it.operation.id));
    a.disconnect();
    a.call(|drive, now| drive.confirm_rename(now, &claim, false)).unwrap_err();
    b.write(&process(), "p/shots/fees", "secret");
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    assert!(a.names("closed").is_empty());
    assert_eq!(a.names("p/shots"), ["cut", "fees"]);
}

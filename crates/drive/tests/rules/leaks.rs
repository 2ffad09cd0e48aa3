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
fn folders_at(desk: &mut Station) -> Vec<String> {
    let (mut all, mut next) = (Vec::new(), vec!["p".to_owned(), "secret".to_owned()]);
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
    let moved = desk.rename(&process(), from, &format!("{into}/{name}")).ok();
    let name = Name::new(name).unwrap();
    let Some(claim) = moved.and_then(|()| desk.drive.rename_claim(desk.now(), folder.node, &name))
    else {
        return false;
    };
    desk.run();
    desk.call(|drive, now| drive.confirm_rename(now, &claim, false)).is_ok()
}

#[test]
fn random_work_shows_an_outsider_only_what_was_put_in_his_project() {
    for seed in 0..SEEDS {
        let ((hub, mut ann, _), mut dice) = (pair(), SmallRng::seed_from_u64(seed));
        ["secret", "secret/d private", "p/d public"]
            .iter()
            .for_each(|it| _ = ann.mkdir(it).unwrap());
        ann.sync();
        let (user, project) = ("bob".to_owned(), hub.entry("p").id);
        hub.manage(Action::SetUser { user: user.clone(), admin: None, all_projects: Some(false) });
        hub.manage(Action::Grant { user, project, access: Some(Access::Viewer) });
        let bob = User { projects: [(project, Access::Viewer)].into(), ..User::default() };
        let mut desks = [ann, third(&hub)];
        desks
            .iter_mut()
            .for_each(|it| it.drive.set_colleagues([(BOB, ("bob".into(), bob.clone()))].into()));
        let (under, from) = (FileId::ROOT, Cursor::default);
        let mut shared = BTreeSet::new();

        for step in 0..STEPS {
            let desk = &mut desks[dice.random_range(0..2)];
            let folders = folders_at(desk);
            let (Some(into), Some(other)) = (folders.choose(&mut dice), folders.choose(&mut dice))
            else {
                continue;
            };
            let name =
                format!("{step} {}", if into.starts_with('p') { "public" } else { "private" });
            match dice.random_range(0..14) {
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
                    let file = desk.names(into).into_iter().find(|it| it.starts_with('f'));
                    file.inspect(|it| _ = desk.unlink(&format!("{into}/{it}")));
                    desk.sync();
                }
                7..11 if other.contains('/') => {
                    let has_moved = move_folder(desk, other, into, &format!("d{name}"));
                    if has_moved && into.starts_with('p') {
                        let all = paths_on_hub(&hub, Query::Tree { under, from: from() });
                        let moved = all.iter().filter(|it| it.contains(&format!("/d{name}/")));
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

//! Seeded mixes of copies, moves between projects, snapshots, restores, reservations and purges, over
//! weeks of collecting and forgetting, while a laptop is away with edits and copies of its own.

use std::collections::BTreeMap;
use std::fs;

use rand::prelude::*;

use super::Years;
use crate::support::*;

const PROJECTS: [&str; 2] = ["film", "ad"];

#[test]
fn no_mix_of_moves_snapshots_purges_and_absences_loses_a_held_block() {
    (0..2).for_each(mix);
}

fn mix(seed: u64) {
    let it =
        Years::up(|spec| Spec { links: Links { namespaces: true, ..Links::default() }, ..spec });
    let mut mix = Mix { it, dice: SmallRng::seed_from_u64(seed), files: BTreeMap::new() };
    for project in PROJECTS {
        ["0", "1"].into_iter().for_each(|name| mix.save(format!("{project}/{name}")));
        mix.it.a.sync();
        mix.it.admin(&["retain", project, "--versions", "7d", "--trash", "7d"]);
    }
    for absence in 0..3 {
        let edit = mix.leave_with_an_edit(absence);
        for week in 0..3 {
            (0..5).for_each(|step| mix.step(&format!("{absence}-{week}-{step}")));
            mix.it.calendar.pass(8).unwrap();
            mix.it.admin(&["collect"]);
        }
        mix.come_back_and_check(absence, &edit);
    }
    let expired = |it: &serde_json::Value| it["kind"] == "expired";
    assert!(mix.it.a.history("film/take-0").iter().any(expired), "the collector has run");
}

struct Mix {
    it: Years,
    dice: SmallRng,
    /// What must be readable, in projects and in snapshots.
    files: BTreeMap<String, Vec<u8>>,
}

impl Mix {
    fn save(&mut self, path: String) {
        let bytes = random_bytes(self.dice.random(), MIB);
        drop(fs::read(self.it.a.path(&path)));
        self.it.a.write(&path, &bytes);
        self.files.insert(path, bytes);
    }

    fn step(&mut self, name: &str) {
        let live = self.files.iter().filter(|(path, _)| !path.starts_with('.'));
        let (old, bytes) =
            live.choose(&mut self.dice).map(|(a, b)| (a.clone(), b.clone())).unwrap();
        let (a, project) = (&self.it.a, *PROJECTS.choose(&mut self.dice).unwrap());
        let new = format!("{project}/{name}");
        match self.dice.random_range(0..8) {
            0 | 1 => self.save(old),
            2 => {
                a.shell(&format!("cp {old} {new}; rm {old}"));
                self.files.remove(&old);
                self.files.insert(new, bytes);
            }
            3 => {
                a.rushes(&["reserve", &old, "--for", "10d"]);
                a.shell(&format!("mv {old} {new}"));
                a.sync();
                // While anything is reserved, a lone hub does not believe its clock's jumps.
                a.rushes(&["release", &new]);
                self.files.remove(&old);
                self.files.insert(new, bytes);
            }
            4 => {
                a.rushes(&["snapshot", project, "--name", name]);
                let inside = self.files.clone().into_iter().filter(|it| it.0.starts_with(project));
                let top = format!(".rushes-snapshots/{project}/{name}");
                self.files.extend(inside.map(|(path, it)| (path.replacen(project, &top, 1), it)));
            }
            5 => {
                let Some((path, bytes)) =
                    self.files.clone().into_iter().find(|it| it.0.starts_with('.'))
                else {
                    return;
                };
                let [_, project, name, _] = Vec::from_iter(path.split('/'))[..] else { panic!() };
                a.shell(&format!("cp --no-preserve=mode {path} {new}"));
                a.rushes(&["snapshot", project, "--name", name, "--drop"]);
                self.files.retain(|it, _| folder_of(it) != folder_of(&path));
                self.files.insert(new, bytes);
            }
            6 => {
                a.shell(&format!("rm {old}"));
                a.sync();
                a.rushes(&["restore", &old]);
            }
            _ => {
                a.shell(&format!("mkdir job; mv {old} job/clip"));
                a.sync();
                a.shell(&format!("cp job/clip {new}; rm -r job"));
                a.rushes(&["sync", ".", "--archived"]);
                self.it.admin(&["purge", "job", "--now", "--yes"]);
                self.files.remove(&old);
                self.files.insert(new, bytes);
            }
        }
        self.it.a.rushes(&["sync", ".", "--archived"]);
    }

    /// The take that it has copied and appended to is then replaced, and it keeps no block of it.
    fn leave_with_an_edit(&mut self, absence: u32) -> Vec<u8> {
        let (it, take) = (&self.it, format!("film/take-{absence}"));
        it.save(&take, self.dice.random());
        it.b.sync();
        let edit = [it.b.read(&take), b"marks".into()].concat();
        it.studio.go_offline(&it.b);
        it.b.shell(&format!("cp {take} {take}-edit; printf marks >> {take}-edit"));
        super::holding::stop_with_no_cache(it, "leith-1");
        it.save(&take, self.dice.random());
        edit
    }

    fn come_back_and_check(&mut self, absence: u32, edit: &[u8]) {
        let Years { studio, a, b, .. } = &self.it;
        studio.heal(&["leith-1"]).and_then(|()| studio.start(&["leith-1"])).unwrap();
        sync(b, a);
        self.files.insert(format!("film/take-{absence}-edit"), edit.into());
        self.files.iter().for_each(|(path, bytes)| assert!(b.read(path) == *bytes, "{path}"));
        self.it.admin(&["verify"]);
    }
}

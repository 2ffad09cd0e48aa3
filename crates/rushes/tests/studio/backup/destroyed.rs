//! B2: every replica and some workstations are destroyed at a random instant, while people work.

use std::fs;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rushes_lab::studio::s3::S3;

use super::{restore, save_recovery_key};
use crate::hub_faults::{assert_has, commit};
use crate::support::*;

const DESKS: [&str; 3] = ["soho-1", "soho-2", "leith-1"];

/// What commands reported as done.
#[derive(Default)]
struct Confirmed {
    saved: Mutex<Vec<String>>,
    reserved: Mutex<Vec<String>>,
    revoked: Mutex<Vec<String>>,
    is_over: AtomicBool,
}

fn works(command: &mut Command) -> Option<String> {
    let output = command.output().ok().filter(|it| it.status.success())?;
    String::from_utf8(output.stdout).ok()
}

impl Confirmed {
    fn repeat(&self, step: impl Fn(usize) -> Option<()>) {
        (0..).take_while(|_| !self.is_over.load(Ordering::Relaxed)).for_each(|it| _ = step(it));
    }

    fn save_and_reserve(&self, desk: &Workstation, number: usize) -> Option<()> {
        let name = format!("film/{}-{number}", desk.name);
        let path = desk.path(&name);
        fs::write(&path, &name).ok()?;
        works(rushes(&["sync", "--archived", "--timeout", "3s"]).arg(&path))?;
        self.saved.lock().unwrap().push(name.clone());
        works(rushes(&["reserve", "--for", "1d"]).arg(&path))?;
        self.reserved.lock().unwrap().push(name);
        Some(())
    }

    fn enrol_and_revoke(&self, studio: &Studio, number: usize) -> Option<()> {
        let (hub, name) = (studio.node("hub-1").ok()?.data, format!("stolen-{number}-laptop"));
        let token = works(rushes(&["invite", "--office", "away", "--data"]).arg(&hub))?;
        let mut join = rushes(&["join", token.trim(), "--name", &name, "--listen", "127.0.0.1:1"]);
        works(join.arg("--data").arg(studio.scratch().join(&name)))?;
        works(rushes(&["admin", "revoke", &name, "--data"]).arg(&hub))?;
        self.revoked.lock().unwrap().push(name);
        Some(())
    }
}

fn destroy_at_a_random_instant(spec: Spec, seed: u64) {
    let (studio, mut random) = (&Studio::up(&spec), StdRng::seed_from_u64(seed));
    let (key_file, desks) =
        (save_recovery_key(studio, "hub-1"), DESKS.map(|it| studio.workstation(it)));
    commit(&desks[0], "film/first");
    desks.iter().for_each(Workstation::sync);
    let (doomed, survivors) = desks.split_at(random.random_range(1..DESKS.len()));
    let doomed = doomed.iter().map(|it| &*it.name).chain(["hub-1", "hub-2", "hub-3"]);

    let confirmed = &Confirmed::default();
    let lists = [&confirmed.saved, &confirmed.reserved, &confirmed.revoked];
    std::thread::scope(|scope| {
        let stop = crate::hub_faults::Stop(&confirmed.is_over);
        for desk in &desks {
            scope.spawn(|| confirmed.repeat(|number| confirmed.save_and_reserve(desk, number)));
        }
        scope.spawn(|| confirmed.repeat(|number| confirmed.enrol_and_revoke(studio, number)));
        wait_until("there is some of each", || lists.iter().all(|it| it.lock().unwrap().len() > 1));
        std::thread::sleep(Duration::from_millis(random.random_range(0..2000)));
        studio.wipe(&Vec::from_iter(doomed)).unwrap();
        drop(stop);
        succeed(&mut restore(studio, &key_file, &[]));
        studio.start(&["hub-1"]).unwrap();
    });

    let [saved, reserved, revoked] = lists.map(|it| it.lock().unwrap().clone());
    let newcomer = studio.add(Role::Workstation, Some("leith")).unwrap().name;
    studio.start(&[&newcomer]).unwrap();
    let newcomer = studio.workstation(&newcomer);
    assert_has(&newcomer, &saved);
    for name in reserved {
        assert_eq!(errno(fs::write(newcomer.path(&name), "no")), libc::EBUSY, "{name}");
    }
    let machines = studio.administer(&["admin", "machines"]).unwrap();
    assert_eq!(revoked.iter().find(|name| machines.contains(*name)), None);
    for desk in survivors {
        desk.sync();
        assert!(!desk.status()["notices"].to_string().contains("lost"), "{}", desk.status());
    }
}

fn spec() -> Spec {
    Spec { hubs: 3, ..Studio::spec(&[("soho", 2), ("leith", 1)]) }
}

#[test]
fn b2_all_that_was_confirmed_returns_from_a_folder() {
    (0..2).for_each(|seed| destroy_at_a_random_instant(spec(), seed));
}

#[test]
fn b2_all_that_was_confirmed_returns_from_a_distant_bucket() {
    let s3 = S3::start().unwrap();
    s3.proxy.set(|_| rushes_lab::studio::s3::Treatment::Delay(Duration::from_millis(50)));
    destroy_at_a_random_instant(spec().over_s3(s3.proxy.address), 2);
}

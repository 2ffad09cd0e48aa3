//! An office that has lost the hub goes on working together.

mod desks;

use std::fs::{self, File};
use std::sync::Barrier;
use std::time::Duration;
use std::{io, thread};

use serde_json::json;

use crate::support::*;

#[test]
fn a_desk_plays_what_only_its_neighbour_had_read() {
    let spec = Spec { mount_arguments: Vec::new(), ..Studio::spec(&[("soho", 2), ("leith", 1)]) };
    let studio = Studio::up(&spec);
    let [ann, bob, far] = ["soho-1", "soho-2", "leith-1"].map(|it| studio.workstation(it));
    let frame = random_bytes(1, 20_000);
    far.shell("mkdir -p film/shots/sh010 film/shots/unread film/work other/plates");
    for file in ["film/shots/sh010/f.1", "film/shots/unread/f.1", "film/work/cut", "other/plates/f"]
    {
        far.write(file, &frame);
    }
    far.rushes(&["sync", ".", "--archived"]);
    [&ann, &bob].into_iter().for_each(Workstation::sync);
    ann.read("other/plates/f");
    ann.read("film/shots/sh010/f.1");
    bob.read("film/work/cut");
    bob.wait_for_status("folders_listed_ahead", 2);

    studio.cut(&["soho"]).unwrap();
    bob.wait_for_status("online", false);
    assert_eq!(bob.read("film/shots/sh010/f.1"), frame);
    for unlisted in ["film/shots/unread", "other/plates"] {
        assert_eq!(
            errno(fs::read_dir(bob.path(unlisted)).and_then(|mut it| it.next().transpose())),
            libc::EIO
        );
    }
}

#[test]
fn a_desk_that_was_off_learns_from_a_colleague_who_has_lost_access() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [ann, bob, eve] = ["soho-1", "soho-2", "soho-3"].map(|it| studio.workstation(it));
    ann.wait_for_status("colleagues", json!([bob.name, eve.name]));
    studio.stop(&[&ann.name]).unwrap();
    bob.wait_for_status("colleagues", json!([eve.name]));
    studio.administer(&["admin", "user", &eve.user, "--all-projects", "off"]).unwrap();
    bob.wait_for_status("colleagues", json!([]));

    studio.kill(&["hub-1"]).unwrap();
    studio.start(&[&ann.name]).unwrap();
    ann.wait_for_status("office_machines", 3);
    ann.wait_for_status("colleagues", json!([bob.name]));
}

/// Three desks that know each other and have read `p/bin.avb` and `q/notes`, with their uplink cut.
fn cut_office() -> (Studio, [Workstation; 3]) {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let desks = ["soho-1", "soho-2", "soho-3"].map(|it| studio.workstation(it));
    desks[0].write("p/bin.avb", "v1");
    desks[0].write("q/notes", "v1");
    for desk in &desks {
        desk.sync();
        desk.read("p/bin.avb");
        desk.read("q/notes");
    }
    // A machine that has only just joined has yet to be told, and offline no list ever gains a desk.
    desks.iter().for_each(wait_for_both_colleagues);
    studio.cut(&["soho"]).unwrap();
    desks.iter().for_each(|it| it.wait_for_status("online", false));
    desks.iter().for_each(wait_for_both_colleagues);
    (studio, desks)
}

fn lock(desk: &Workstation) -> io::Result<()> {
    File::create_new(desk.path("p/bin.lck")).map(drop)
}

fn unlock(desk: &Workstation) {
    fs::remove_file(desk.path("p/bin.lck")).unwrap();
}

fn wait_for_both_colleagues(desk: &Workstation) {
    wait_until("it knows both", || desk.status()["colleagues"].as_array().unwrap().len() == 2);
}

/// Has each desk try at once, and returns the one that succeeds.
fn race<T: Send>(
    desks: &[Workstation],
    refusal: i32,
    attempt: impl Fn(&Workstation) -> io::Result<T> + Sync,
) -> (usize, T) {
    let start = Barrier::new(desks.len());
    let attempt = |desk| {
        start.wait();
        attempt(desk)
    };
    let outcomes = thread::scope(|scope| {
        let all = Vec::from_iter(desks.iter().map(|desk| scope.spawn(move || attempt(desk))));
        Vec::from_iter(all.into_iter().map(|it| it.join().unwrap()))
    });
    let errnos = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err()?.raw_os_error()));
    assert_eq!(errnos, vec![refusal; desks.len() - 1]);
    outcomes.into_iter().enumerate().find_map(|(desk, it)| Some((desk, it.ok()?))).unwrap()
}

#[test]
fn a_lock_has_one_holder_and_an_edited_bin_stays_with_its_editor() {
    let (studio, desks) = cut_office();
    let (_, held) = race(&desks, libc::EAGAIN, |desk| {
        let file = File::open(desk.path("p/bin.avb"))?;
        file.try_lock().map_err(|it| match it {
            fs::TryLockError::WouldBlock => io::Error::from_raw_os_error(libc::EAGAIN),
            fs::TryLockError::Error(error) => error,
        })?;
        Ok(file)
    });
    held.unlock().unwrap();

    let (viewer, ()) = race(&desks, libc::EEXIST, lock);
    let [bob, ann] = [viewer, (viewer + 1) % 3].map(|it| &desks[it]);
    unlock(bob);
    lock(ann).unwrap();
    ann.write("p/bin.avb", "ann");
    unlock(ann);
    studio.crash_and_restart(&ann.name);
    desks.iter().for_each(wait_for_both_colleagues);
    assert_eq!(errno(lock(bob)), libc::EEXIST);
    assert_told(bob, &format!("{} has saved bin.avb on {}", ann.user, ann.name));

    bob.rushes(&["office", "ignore", &ann.name]);
    lock(bob).unwrap();
    unlock(bob);

    studio.heal(&["soho"]).unwrap();
    converge(ann, bob);
    lock(bob).unwrap();
    assert_eq!(bob.text("p/bin.avb"), "ann");
    assert_no_conflicts(&[ann, bob]);
}

/// By then an absent desk is no longer awaited, and roll calls are at their slowest.
const GOSSIP_SETTLING_TIME: Duration = Duration::from_secs(5);

#[test]
fn y30_a_desk_that_has_just_started_hears_of_a_holder_that_joined_while_it_was_off() {
    let studio = Studio::with_offices(&[("soho", 2)]);
    let [ann, cy] = ["soho-1", "soho-2"].map(|it| studio.workstation(it));
    ann.write("p/bin.avb", "v1");
    ann.sync();
    studio.stop(&[&ann.name]).unwrap();
    let newcomer = studio.add(Role::Workstation, Some("soho")).unwrap();
    studio.start(&[&newcomer.name]).unwrap();
    let bob = studio.workstation(&newcomer.name);
    bob.read("p/bin.avb");
    bob.wait_for_status("colleagues", json!([cy.name]));
    studio.stop(&[&cy.name]).unwrap();
    studio.kill(&["hub-1"]).unwrap();
    bob.wait_for_status("online", false);
    lock(&bob).unwrap();
    thread::sleep(GOSSIP_SETTLING_TIME);

    studio.start(&[&ann.name]).unwrap();
    assert_eq!(errno(lock(&ann)), libc::EEXIST);
}

#[test]
fn y30_a_desk_whose_cable_is_just_back_asks_those_that_gossip_had_dropped() {
    let (studio, [ann, bob, cy]) = cut_office();
    studio.keep_apart(&ann.name, &[&bob.name, &cy.name]).unwrap();
    ann.wait_for_status("office_machines", 1);
    ann.wait_for_status("colleagues", json!([]));
    bob.wait_for_status("office_machines", 2);
    lock(&bob).unwrap();
    thread::sleep(GOSSIP_SETTLING_TIME);

    studio.mend_link(&ann.name).unwrap();
    assert_eq!(errno(lock(&ann)), libc::EEXIST);
}

#[test]
fn a_desk_that_has_the_hub_back_first_waits_for_the_editors_commit() {
    let (studio, [ann, bob, _]) = cut_office();
    lock(&ann).unwrap();
    ann.write("p/bin.avb", "ann");
    unlock(&ann);
    studio.keep_apart(&ann.name, &["hub-1"]).unwrap();
    studio.heal(&["soho"]).unwrap();
    bob.wait_for_status("online", true);
    assert_eq!(errno(lock(&bob)), libc::EEXIST);

    studio.mend_link(&ann.name).unwrap();
    wait_until("she has committed", || lock(&bob).is_ok());
    assert_eq!(bob.text("p/bin.avb"), "ann");
    bob.write("p/bin.avb", "bob");
    unlock(&bob);
    converge(&ann, &bob);
    assert_eq!(story(&ann, "p/bin.avb"), ["v1", "ann", "bob"]);
    assert_no_conflicts(&[&ann, &bob]);
}

#[test]
fn edits_in_a_split_office_or_on_a_copy_from_a_colleagues_desk_conflict_and_are_both_kept() {
    let (studio, [ann, bob, cy]) = cut_office();
    let anns = desks::at(&ann, "q/notes");
    ann.write("q/notes", "ann");
    desks::wait_to_read(&bob, &anns, b"ann");
    bob.shell(&format!("cp {anns} q/notes; printf ' and bob' >> q/notes"));

    studio.keep_apart(&ann.name, &[&bob.name, &cy.name]).unwrap();
    for (desk, text) in [(&ann, "ann"), (&bob, "bob")] {
        lock(desk).unwrap();
        desk.write("p/bin.avb", text);
        unlock(desk);
    }
    studio.keep_apart(&bob.name, &["hub-1"]).unwrap();
    studio.mend_link(&ann.name).unwrap();
    studio.heal(&["soho"]).unwrap();
    ann.wait_for_status("queued", 0);
    studio.mend_link(&bob.name).unwrap();
    bob.wait_for_status("online", true);
    converge(&bob, &ann);
    assert_conflict(&[&ann, &bob], "p/bin.avb", "ann", &["bob"]);
    assert_conflict(&[&ann, &bob], "q/notes", "ann", &["ann and bob"]);
}

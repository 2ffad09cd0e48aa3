//! A folder's only writer finds every closed save, wherever its workstation crashes.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

const NAMES: [&str; 4] = ["p/a.prj", "p/a.prj.bak", "p/b.prj", "p/e.0001.exr"];

/// What a local disk would hold.
type Files = BTreeMap<&'static str, String>;

fn shown(station: &mut Station) -> Files {
    let contents = NAMES.map(|it| station.stat(it).is_ok().then(|| (it, station.peek(it))));
    contents.into_iter().flatten().collect()
}

fn change(a: &mut Station, editor: &Caller, rng: &mut StdRng, files: &mut Files, content: String) {
    let [name, other] = [(); 2].map(|()| *NAMES.choose(rng).unwrap());
    for it in [name, other] {
        if a.look(editor, it).is_ok() {
            a.read(editor, it);
        }
    }
    let exists = files.contains_key(name);
    match rng.random_range(0..7) {
        0..=2 if exists => {
            a.rename(editor, name, other).unwrap();
            let moved = files.remove(name).unwrap();
            files.insert(other, moved);
        }
        3 if exists => {
            a.unlink_as(editor, name).unwrap();
            files.remove(name);
        }
        4 => {
            let opened = a.open_empty(editor, name).unwrap();
            a.put(&opened, &content);
            // Its `close` has returned, and the release never comes.
            a.flush(editor, &opened, false);
            a.restart();
            files.insert(name, content);
        }
        _ => {
            a.save(editor, name, &content, *Style::ALL.choose(rng).unwrap()).unwrap();
            files.insert(name, content);
        }
    }
}

fn disturb(hub: &Hub, a: &mut Station, rng: &mut StdRng) {
    match rng.random_range(0..12) {
        0 | 1 => a.restart(),
        2 | 3 => a.sync(),
        4 => hub.pass(Duration::from_secs(1)),
        5 => a.run(),
        6 => a.disconnect(),
        7 => a.connect(),
        8 => a.lose_next_reply = true,
        9 => a.stall_uploads_from ^= u64::MAX,
        _ => {}
    }
}

#[test]
fn o47_renames_and_refills_lose_no_closed_save_in_a_crash() {
    write_alone(500, false);
}

#[test]
fn nor_do_they_with_a_restart_before_every_call() {
    write_alone(50, true);
}

fn write_alone(seeds: u64, restarts_always: bool) {
    for seed in 0..seeds {
        let (hub, mut a, mut b) = pair();
        a.restarts_always = restarts_always;
        let (mut rng, mut files, editor) = (StdRng::seed_from_u64(seed), Files::new(), process());
        for step in 0..12 {
            change(&mut a, &editor, &mut rng, &mut files, format!("v{step}"));
            (0..2).for_each(|_| disturb(&hub, &mut a, &mut rng));
            assert_eq!(shown(&mut a), files, "seed {seed}, step {step}");
        }
        a.connect();
        a.stall_uploads_from = u64::MAX;
        (0..3).for_each(|_| sync(&mut a, &mut b));
        assert_eq!([&shown(&mut a), &shown(&mut b)], [&files; 2], "seed {seed}");
        assert_eq!(hub.conflicts(), [""; 0], "seed {seed}");
    }
}

#[test]
fn o47_a_refill_that_a_crash_cuts_short_is_unfinished() {
    for is_slow in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.rename(&editor, "p/f", "p/f.in").unwrap();
        if is_slow {
            a.sync();
        }
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "half");
        a.restart();
        a.sync();
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f.in"), "v1");
        assert_eq!(b.stat("p/f").is_err(), is_slow);
        assert_eq!(hub.history(if is_slow { "p/f.in" } else { "p/f" }), ["v1", "unfinished:half"]);
    }
}

/// One program is saving `f`, and needs its last save back. The other has finished with `f`, and
/// begins a new one. Up to the crash their calls are the same, so each gets what loses nothing.
#[test]
fn limit_o131_a_save_and_a_new_file_look_alike_until_a_crash_so_the_old_content_stays() {
    for aside in [Some("p/f.in"), None] {
        let endings = ["v1, edited", "unrelated"].map(|it| [(it, false), (it, true)]);
        for (new, is_cut_short) in endings.concat() {
            let ((hub, mut a, mut b), program) = (pair_with_file(), process());
            a.read(&program, "p/f");
            match aside {
                Some(aside) => a.rename(&program, "p/f", aside).unwrap(),
                None => a.unlink_as(&program, "p/f").unwrap(),
            }
            let opened = a.open_empty(&program, "p/f").unwrap();
            a.put(&opened, new);
            if is_cut_short {
                a.restart()
            } else {
                a.close(&program, &opened)
            }
            sync(&mut a, &mut b);
            assert_eq!(b.peek("p/f"), if is_cut_short { "v1" } else { new });
            let kind = if is_cut_short { "unfinished:" } else { "" };
            assert_eq!(hub.history("p/f"), ["v1".into(), format!("{kind}{new}")]);
            aside.inspect(|it| assert_eq!(b.peek(it), "v1"));
            let is_told = a.status().notices.iter().any(|it| it.path.to_string() == "/p/f");
            assert_eq!(is_told, is_cut_short, "{aside:?}");
        }
    }
}

#[test]
fn o131_a_move_to_a_lasting_name_outlasts_such_a_crash() {
    let to = "p/g";
    let ((_hub, mut a, mut b), editor) = (pair_with_file(), process());
    let old = a.read(&editor, "p/f");
    a.rename(&editor, "p/f", to).unwrap();
    a.open_empty(&editor, "p/f").unwrap();
    a.restart();
    sync(&mut a, &mut b);
    assert_eq!(b.peek(to), old);
    let is_back = b.stat("p/f").is_ok() && b.peek("p/f") == old;
    assert!(!is_back, "the old name has the old content again");
}

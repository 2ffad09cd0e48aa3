//! Conflicts that open, or grow, in the middle of someone's save or resolve, with everyone online.

use std::fs;
use std::time::{Duration, Instant};

use crate::support::*;

/// Under the time for which the drive takes an emptied name to be the first half of a save.
const REFILL_TIME: Duration = Duration::from_millis(1900);

/// Leaves "bob" as the file's version, and "stale" as a side, once `on`'s queue has drained.
fn make_conflict(studio: &Studio, on: &Workstation, file: &str) {
    let mut stale = studio.program();
    stale.read(on.path(file)).unwrap();
    on.write(file, "bob");
    stale.save(on.path(file), "stale", SaveStyle::Truncate).unwrap();
}

#[test]
fn c10_a_conflict_that_arrives_at_any_step_of_a_save_refuses_it_whole_or_takes_it_in() {
    let (studio, a, b) = Studio::pair();
    let mut folders = 0..;
    for style in SaveStyle::ALL {
        let step_count = SlowSave::new(studio.program(), &a.path("f"), "", style).steps_left();
        for steps_before in 1..step_count {
            // A round in which this machine was too slow to play the program is no test of it.
            let (file, outcome) = wait_for("the conflict arrives in mid-save", || {
                let folder = format!("p/{style:?}-{steps_before}-{}", folders.next().unwrap());
                let (file, marker) = (format!("{folder}/f.txt"), format!("{folder}/marker"));
                share(&a, &b, [&file]);
                let mut save = SlowSave::new(studio.program(), &a.path(&file), "ann", style);
                let began = Instant::now();
                (0..steps_before).for_each(|_| save.step().unwrap());
                make_conflict(&studio, &b, &file);
                b.sync();
                // `sync` on A would send the first half of its save.
                b.write(&marker, "");
                wait_until("A has heard", || names_in(a.path(&folder)).contains(&"marker".into()));
                let outcome = save.finish().map_err(|error| error.raw_os_error());
                (began.elapsed() < REFILL_TIME).then_some((file, outcome))
            });
            converge(&a, &b);
            match (style, steps_before) {
                // The save had ended, and only its backup was left to delete.
                (SaveStyle::RenameAwayAndCreate, 4) => {
                    assert_eq!(outcome, Ok(()), "{file}");
                    let story = story(&b, &file);
                    assert!(story.iter().any(|item| item.ends_with("ann")), "{file}: {story:?}");
                }
                // Only the temporary file had been touched.
                (SaveStyle::RenameOver, _) | (SaveStyle::RenameAwayAndOnto, ..4) => {
                    assert_eq!(outcome, Err(Some(libc::EBUSY)), "{file}");
                    assert_conflict(&[&a, &b], &file, "bob", &["stale"]);
                }
                _ => {
                    assert_eq!(outcome, Ok(()), "{file}");
                    assert_conflict(&[&a, &b], &file, "bob", &["stale", "ann"]);
                }
            }
        }
    }
}

#[test]
fn c10_two_programs_that_save_until_they_are_refused_lose_no_save_and_never_the_file() {
    let (studio, a, b) = Studio::pair();
    for round in 0..3 {
        let project = format!("p{round}");
        share_by_style(&a, &b, &project);
        for (style, file) in by_style(&project) {
            let save_until_refused = |on: &Workstation, mut editor: Program| {
                let mut saved = Vec::new();
                wait_until("a save is refused", || {
                    let content = format!("{} {}", on.name, saved.len());
                    let mut outcome = editor.save(on.path(&file), &content, style);
                    let refusal = outcome.as_ref().err().and_then(|it| it.raw_os_error());
                    if (style, refusal) == (SaveStyle::InPlace, Some(libc::ESTALE)) {
                        outcome = editor.save(on.path(&file), &content, SaveStyle::Truncate);
                    }
                    saved.extend(outcome.is_ok().then_some(content));
                    outcome.is_err() && errno(outcome) == libc::EBUSY
                });
                assert!(!editor.read(on.path(&file)).unwrap().is_empty(), "{file}");
                saved
            };
            let editors = [&a, &b].map(|on| {
                let mut editor = studio.program();
                editor.read(on.path(&file)).unwrap();
                (on, editor)
            });
            let mut saved = std::thread::scope(|scope| {
                let saving =
                    editors.map(|(on, it)| scope.spawn(move || save_until_refused(on, it)));
                saving.map(|thread| thread.join().unwrap()).concat()
            });
            converge(&a, &b);
            let story = story(&b, &file);
            let mut kept: Vec<_> = story[1..].iter().map(|it| it.replace("side:", "")).collect();
            saved.sort();
            kept.sort();
            assert_eq!(kept, saved, "{file}");
        }
    }
}

/// Keeping both makes a file of each side that the resolve saw, so a side that is neither a file
/// nor still open was resolved unseen.
#[test]
fn c17_a_side_that_arrives_during_a_resolve_stays_open() {
    const FILES: usize = 24;
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.links.rtt = Some(ROUND_TRIP);
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let mut rounds = 0..;
    wait_until("a side has arrived between a resolve's look and its decision", || {
        let folder = format!("p{}", rounds.next().unwrap());
        let files: Vec<_> =
            (b'a'..).take(FILES).map(|it| format!("{folder}/{}", it as char)).collect();
        share(&a, &b, &files);
        let mut late = studio.program();
        let open = |file| late.open(a.path(file), libc::O_WRONLY | libc::O_TRUNC).unwrap();
        let handles: Vec<_> = files.iter().map(open).collect();
        files.iter().for_each(|file| make_conflict(&studio, &b, file));
        b.sync();
        let resolve =
            || rushes(&["resolve", &folder, "--keep", "both"]).current_dir(&b.mount).output();
        let resolved = std::thread::scope(|scope| {
            let mut resolving = None;
            for (number, handle) in handles.into_iter().enumerate() {
                if number == FILES / 3 {
                    resolving = Some(scope.spawn(resolve));
                }
                late.write(handle, "late").unwrap();
                late.close(handle).unwrap();
                std::thread::sleep(ROUND_TRIP / 2);
            }
            resolving.unwrap().join().unwrap().unwrap()
        });
        let is_reported = String::from_utf8_lossy(&resolved.stderr).contains("arrived meanwhile");
        assert_eq!(resolved.status.success(), !is_reported, "{resolved:?}");
        converge(&a, &b);

        let conflicts = b.json(&["conflicts", &folder]);
        let time =
            |item: &Value| item["time"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
        let came_in_between = |file: &&String| {
            let mut conflicts = conflicts.as_array().unwrap().iter();
            let open = conflicts.find(|it| it["path"].as_str() == b.path(file).to_str());
            let kept = fs::read_to_string(b.path(format!("{file} ({})", a.user))).ok();
            let Some(conflict) = open else {
                assert_eq!(kept.as_deref(), Some("late"), "{file} was resolved unseen");
                return false;
            };
            let [side] = &conflict["sides"].as_array().unwrap()[..] else { panic!("{conflict}") };
            assert_eq!((side["workstation"].as_str(), kept), (Some(a.name.as_str()), None));
            time(side) < time(&b.history(&format!("{file} ({})", b.user))[0])
        };
        let has_raced = files.iter().filter(came_in_between).count() > 0;
        assert!(is_reported || !has_raced, "it said that a conflict had ended which never did");
        has_raced
    });
}

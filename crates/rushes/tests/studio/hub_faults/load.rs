//! Three people who keep working whatever happens to the hub, and check every answer.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;

use super::*;

const OFFICES: [(&str, usize); 2] = [("soho", 2), ("leith", 1)];
const DESKS: [&str; 3] = ["soho-1", "soho-2", "leith-1"];
/// They take turns at it, and each writes the number of the turn.
const SHARED: &str = "film/turns";
const PAUSE: Duration = Duration::from_millis(40);

pub fn spec(hubs: usize) -> Spec {
    Spec { hubs, ..Studio::spec(&OFFICES) }
}

pub struct Load<'a> {
    studio: &'a Studio,
    desks: [Workstation; 3],
    /// The last that a save acknowledged.
    turn: AtomicUsize,
    /// Of `held`, as the first desk was granted it, once all have heard.
    reservation: Mutex<Option<Value>>,
    is_over: AtomicBool,
}

/// What one person has left in their own folder.
#[derive(Default)]
struct Own {
    files: BTreeMap<String, String>,
    /// Each save of `notes`.
    notes: Vec<String>,
}

/// Runs `faults`, which must call [`Load::go_on`], and then checks everything on every workstation.
pub fn under_load(studio: &Studio, faults: impl FnOnce(&Load)) {
    let desks = DESKS.map(|name| studio.workstation(name));
    for desk in &desks {
        commit(desk, &format!("{}/notes", desk.name));
    }
    ["held/cut", "freed/cut"].iter().for_each(|file| commit(&desks[0], file));
    desks[0].write(SHARED, "0");
    desks[0].rushes(&["reserve", "freed", "--for", "1d"]);
    for desk in [&desks[0], &desks[1], &desks[2]] {
        desk.sync();
        assert_eq!([desk.text(SHARED), desk.text("held/cut")], ["0", "held/cut"]);
    }
    let (turn, reservation, is_over) = Default::default();
    let load = &Load { studio, desks, turn, reservation, is_over };
    let owns = std::thread::scope(|scope| {
        let people = [0, 1, 2].map(|number| scope.spawn(move || load.work(number)));
        let stop = Stop(&load.is_over);
        faults(load);
        load.take_turns();
        drop(stop);
        people.map(|person| person.join().unwrap())
    });
    load.check(&owns);
}

impl Load<'_> {
    /// Has one reservation released and another granted, and everyone commit. Call it once.
    pub fn go_on(&self) {
        self.take_turns();
        self.desks[0].rushes(&["release", "freed"]);
        let granted = self.desks[0].json(&["reserve", "held", "--for", "1d"]);
        self.desks.iter().for_each(Workstation::sync);
        *self.reservation.lock().unwrap() = Some(granted);
        self.take_turns();
    }

    /// Returns once each has built on a colleague's commit.
    #[track_caller]
    pub fn take_turns(&self) {
        let goal = self.turn.load(Ordering::SeqCst) + DESKS.len() + 1;
        wait_until("all have had a turn", || {
            assert!(!self.is_over.load(Ordering::Relaxed), "someone has had a wrong answer");
            self.turn.load(Ordering::SeqCst) >= goal
        });
    }

    fn work(&self, number: usize) -> Own {
        let (_stop, desk) = (Stop(&self.is_over), &self.desks[number]);
        let mut own = Own { notes: vec![format!("{}/notes", desk.name)], ..Own::default() };
        let (mut seen, mut step) = (0, 0);
        while !self.is_over.load(Ordering::Relaxed) {
            own.change(desk, step);
            seen = self.follow_turns(number, seen);
            if step % 8 == 0 && self.reservation.lock().unwrap().is_some() {
                self.check_reservations(desk);
                assert!(number == 0 || !tries(desk, &["reserve", "held/cut", "--for", "1h"]));
            }
            std::thread::sleep(PAUSE);
            step += 1;
        }
        own
    }

    fn follow_turns(&self, number: usize, seen: usize) -> usize {
        let (desk, last) = (&self.desks[number], self.turn.load(Ordering::SeqCst));
        // Its content may not be cached while the store is away.
        let Ok(text) = fs::read_to_string(desk.path(SHARED)) else { return seen };
        let shown: usize = text.parse().unwrap();
        assert!(shown >= seen, "{} has gone back from turn {seen} to {shown}", desk.name);
        if shown == last && last % DESKS.len() == number {
            desk.write(SHARED, (last + 1).to_string());
            self.turn.store(last + 1, Ordering::SeqCst);
            return last + 1;
        }
        shown
    }

    /// Returns how many it shows.
    fn check_reservations(&self, desk: &Workstation) -> usize {
        let granted = self.reservation.lock().unwrap().clone().expect("the load went on");
        let terms = |it: &Value| (it["number"].clone(), it["until"].clone());
        let all = desk.json(&["reservations"]);
        let shown = Vec::from_iter(all.as_array().unwrap().iter().map(terms));
        assert!(shown.contains(&terms(&granted)), "{}: {shown:?}", desk.name);
        shown.len()
    }

    fn check(&self, owns: &[Own; 3]) {
        self.desks.iter().for_each(Workstation::sync);
        // It has seen nothing, so it shows only what the hub has.
        let newcomer = self.studio.add(Role::Workstation, Some("leith")).unwrap();
        self.studio.start(&[&newcomer.name]).unwrap();
        let newcomer = self.studio.workstation(&newcomer.name);
        for reader in self.desks.iter().chain([&newcomer]) {
            reader.sync();
            for (author, own) in DESKS.iter().zip(owns) {
                let names = names_in(reader.path(author)).into_iter().filter(|it| it != "notes");
                let files = names.map(|it| (it.clone(), reader.text(format!("{author}/{it}"))));
                assert_eq!(BTreeMap::from_iter(files), own.files, "{author} on {}", reader.name);
            }
            assert_eq!(reader.text(SHARED), self.turn.load(Ordering::SeqCst).to_string());
            assert_no_conflicts(&[reader]);
            assert_eq!(self.check_reservations(reader), 1);
            let notices = reader.status()["notices"].to_string();
            let troubles =
                ["lost part", "recovered", "gone back", "did not take", "no longer reserved"];
            assert!(!troubles.iter().any(|it| notices.contains(it)), "{notices}");
        }
        assert_eq!(errno(fs::write(newcomer.path("held/cut"), "no")), libc::EBUSY);
        let turns = (0..=self.turn.load(Ordering::SeqCst)).map(|turn| turn.to_string());
        assert_eq!(story(&newcomer, SHARED), Vec::from_iter(turns));
        for (author, own) in DESKS.iter().zip(owns) {
            assert_eq!(story(&newcomer, &format!("{author}/notes")), own.notes);
        }
    }
}

impl Own {
    fn change(&mut self, desk: &Workstation, step: usize) {
        let path = |name: &str| desk.path(format!("{}/{name}", desk.name));
        let (text, take) = (format!("{} {step}", desk.name), format!("take-{step:05}"));
        match step % 6 {
            0..=2 => {
                fs::write(path(&take), &text).unwrap();
                self.files.insert(take, text);
            }
            3 => {
                let (old, text) = self.files.pop_last().unwrap();
                fs::rename(path(&old), path(&format!("kept-{step}"))).unwrap();
                self.files.insert(format!("kept-{step}"), text);
            }
            4 => fs::remove_file(path(&self.files.pop_last().unwrap().0)).unwrap(),
            _ => {
                fs::write(path("notes"), &text).unwrap();
                self.notes.push(text);
            }
        }
    }
}

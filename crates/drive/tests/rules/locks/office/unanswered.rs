//! Requests for a lock's name that reached the hub, or may yet, though their desks never heard.

use rushes_ledger::{Change, Command, Operation, Seen, Submission};

use super::*;

const LOCK: &str = "p/bin.lck";

/// One desk's call for the lock, and then its hold on it.
struct Turn {
    desk: usize,
    caller: Caller,
    /// `None` for a lock file.
    folder: Option<Stat>,
    request: Vec<Submission>,
}

impl Turn {
    /// Its request is on its way as the desk loses the hub.
    fn begin(office: &mut Office, desk: usize, is_folder: bool) -> Self {
        let (caller, (above, name)) = (process(), office.place(desk, LOCK));
        let folder = is_folder.then(|| {
            office.call(desk, |it, now| it.make_folder(now, above, &name, 0o755)).unwrap()
        });
        office.begin_claim(desk, &caller);
        let station = &mut office.desks[desk];
        let request = std::mem::take(&mut station.diverted);
        station.drive.handle_unanswered(station.now(), request.iter().map(|it| it.operation.id));
        Self { desk, caller, folder, request }
    }

    fn arrive(&self, office: &Office) {
        let (actor, submissions) = (id(self.desk).into(), self.request.clone());
        office.hub.run(Command::Submit { actor, submissions });
    }

    /// One call, of the several that it may take.
    fn step(&self, office: &mut Office) -> Result<(), Stop> {
        let Some(made) = &self.folder else { return office.try_to_create(self.desk, &self.caller) };
        let station = &mut office.desks[self.desk];
        station.drive.confirm_name(station.now(), made)
    }

    fn take(&self, office: &mut Office) -> Result<(), Errno> {
        let (Self { desk, caller, .. }, (above, name)) = (self, office.place(self.desk, LOCK));
        let opened = match &self.folder {
            Some(made) => {
                office.call(*desk, |it, now| it.confirm_name(now, made))?;
                office.desks[*desk].open_empty(caller, &self.text_file())?
            }
            None => office.call(*desk, |it, now| it.create(now, caller, above, &name, 0o644))?,
        };
        office.desks[*desk].put(&opened, NAMES[*desk]);
        office.desks[*desk].close(caller, &opened);
        Ok(())
    }

    fn text_file(&self) -> String {
        format!("{LOCK}{}", if self.folder.is_some() { "/owner" } else { "" })
    }

    fn release(&self, office: &mut Office) {
        let station = &mut office.desks[self.desk];
        station.unlink_as(&self.caller, &self.text_file()).unwrap();
        if self.folder.is_some() {
            station.rmdir(LOCK).unwrap();
        }
    }
}

fn come_back(office: &mut Office, desk: usize) {
    office.desks[desk].connect();
    office.desks[desk].sync();
}

#[test]
fn w115_the_winner_keeps_its_lock_whenever_the_losers_request_arrives_and_none_is_left() {
    let cases = (0..5).flat_map(|it| [ANN, BOB].map(|first| (it, first)));
    for (case, is_folder) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let ((arrival, first), mut office) = (case, Office::new());
        let [anns, bobs] = [ANN, BOB].map(|desk| Turn::begin(&mut office, desk, is_folder));
        let arrive_at = |moment, office: &Office| {
            [&bobs, &anns].iter().filter(|_| moment == arrival).for_each(|it| it.arrive(office))
        };
        arrive_at(0, &office);
        office.desks.iter_mut().for_each(Station::disconnect);
        assert_eq!([&bobs, &anns].map(|it| it.take(&mut office)), [Err(Errno::Exists), Ok(())]);
        office.restart(BOB);
        for (moment, desk) in [(1, first), (2, 1 - first)] {
            come_back(&mut office, desk);
            arrive_at(moment, &office);
        }
        come_back(&mut office, CY);
        assert_eq!(office.desks[CY].peek(&anns.text_file()), "ann", "{case:?} {is_folder}");
        assert_eq!(office.hub.conflicts(), [""; 0], "{case:?} {is_folder}");

        anns.release(&mut office);
        office.desks[ANN].sync();
        arrive_at(3, &office);
        office.desks.iter_mut().for_each(Station::sync);
        assert_eq!(office.desks[CY].names("p"), ["bin.avb"], "{case:?} {is_folder}");
    }
}

#[test]
fn w117_a_request_that_was_given_up_does_not_pass_for_the_lock_once_the_hub_is_back() {
    let mut office = Office::new();
    office.desks[BOB].stall_uploads_from = 1;
    office.desks[BOB].write(&process(), "p/slow", "x");
    let [anns, bobs] = [ANN, BOB].map(|desk| Turn::begin(&mut office, desk, false));
    office.desks.iter_mut().for_each(Station::disconnect);
    assert_eq!([&bobs, &anns].map(|it| it.take(&mut office)), [Err(Errno::Exists), Ok(())]);
    [ANN, BOB, CY].into_iter().for_each(|desk| come_back(&mut office, desk));
    anns.release(&mut office);
    [ANN, BOB].into_iter().for_each(|desk| office.desks[desk].sync());

    bobs.take(&mut office).unwrap();
    assert_eq!(office.hub.find(LOCK).unwrap().deleted, None);
}

#[test]
fn w117_a_request_that_gave_way_does_not_win_by_showing_in_the_hubs_news() {
    for is_folder in [false, true] {
        let mut office = Office::new();
        let [anns, bobs] = [ANN, BOB].map(|desk| Turn::begin(&mut office, desk, is_folder));
        bobs.arrive(&office);
        office.desks.iter_mut().for_each(Station::disconnect);
        assert!(bobs.step(&mut office).is_err());
        anns.take(&mut office).unwrap();

        office.desks[BOB].connect();
        office.desks[BOB].divert_next_batch = true;
        assert_eq!(office.desks[BOB].names("p"), ["bin.avb", "bin.lck"]);
        assert_eq!(bobs.take(&mut office), Err(Errno::Exists));
    }
}

#[test]
fn only_an_editor_removes_an_abandoned_name_and_only_while_it_is_empty() {
    let mut office = Office::new();
    let (user, project) = (String::from("cy"), office.hub.entry("p").id);
    office.hub.manage(Action::Grant { user: user.clone(), project, access: Some(Access::Viewer) });
    office.hub.manage(Action::SetUser { user, admin: None, all_projects: Some(false) });
    for folder in ["p/full.lock", "p/empty.lock"] {
        office.mkdir(ANN, folder).unwrap();
    }
    office.desks[ANN].write(&process(), "p/full.lock/owner", "ann");
    office.desks[ANN].sync();

    let cases =
        [(BOB, "p/bin.avb"), (BOB, "p/full.lock"), (CY, "p/empty.lock"), (BOB, "p/empty.lock")];
    let removed = cases.map(|(desk, name)| {
        let entry = office.hub.entry(name);
        let change = Change::Clear(Seen { at: entry.place(), version: entry.made_by });
        let (op, made) = (office.desks[desk].drive.new_op_id(), office.hub.time());
        let operation = Operation { id: op, reservation: None, made, change };
        let submissions = vec![Submission { abandoned: vec![entry.made_by], ..operation.into() }];
        office.hub.run(Command::Submit { actor: id(desk).into(), submissions });
        office.hub.find(name).unwrap().deleted.is_some()
    });
    assert_eq!(removed, [false, false, false, true]);
}

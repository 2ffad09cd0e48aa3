//! What a workstation hears from the others of its office.

use rushes_drive::{
    Caller, DeskAnswer, DeskQuestion, Drive, Need, NodeId, Now, OFFICE_NAME, RowsInMemory,
    Settings, Sought, Stop, Task,
};
use rushes_format::{MachineId, codec};
use rushes_hub_api::colleagues::{Colleague, Colleagues};
use rushes_ledger::{Access, DrivePath, FileId, Name, User};

use crate::Target;

const OWN: MachineId = MachineId(1);
const OTHER: MachineId = MachineId(2);

/// A list that may strike rights off this machine's own, and must add none.
pub const LISTS: Target = Target {
    name: "colleagues",
    seeds: || vec![codec::encode(&list(9, Access::Viewer))],
    run: |input| {
        let Ok(later) = codec::decode::<Colleagues>(input) else { return false };
        let (before, mut after) = (list(1, Access::Editor), list(1, Access::Editor));
        after.strike_by(OTHER, &later);
        for (id, Colleague { user, .. }) in &after.desks {
            let projects = user.projects.keys().chain([&FileId::ROOT]);
            assert!(
                projects
                    .into_iter()
                    .all(|it| user.access(*it) <= before.desks[id].user.access(*it))
            );
        }
        true
    },
};

fn list(index: u64, access: Access) -> Colleagues {
    let desk = |id: u64| {
        let projects = [(FileId([7; 16]), access)].into();
        let user = User { all_projects: id == 3, projects, ..User::default() };
        (MachineId(id), Colleague::new(format!("soho-{id}"), user))
    };
    Colleagues::of_office(index, (1..5).map(desk).collect())
}

/// A question about a lock, to a workstation that is asking for one itself.
pub const LOCK_QUESTIONS: Target = Target {
    name: "lock-questions",
    seeds: || {
        let mut drive = asking_drive();
        let question = std::iter::from_fn(|| drive.poll_task()).find_map(|task| match task {
            Task::AskColleague { question, .. } => Some(codec::encode(&*question)),
            _ => None,
        });
        question.into_iter().collect()
    },
    run: |input| {
        let Ok(question) = codec::decode(input) else { return false };
        asking_drive().answer_colleague(Now::default(), OTHER, &question);
        true
    },
};

/// A question about this desk's saved work. A machine that is no colleague must be told nothing.
pub const DESK_QUESTIONS: Target = Target {
    name: "desk-questions",
    seeds: || Vec::from_iter(desk_questions().iter().map(codec::encode)),
    run: |input| {
        let Ok(question) = codec::decode::<DeskQuestion>(input) else { return false };
        let (mut drive, now, stranger) = (asking_drive(), Now::default(), MachineId(3));
        _ = drive.show_to_colleague(now, OTHER, &question);
        _ = drive.save_for_colleague(now, OTHER, &question.folder);
        assert_eq!(drive.show_to_colleague(now, stranger, &question), Ok(DeskAnswer::NoSuchFolder));
        assert!(drive.save_for_colleague(now, stranger, &question.folder).is_err());
        true
    },
};

/// A colleague's answer to each question of a listing, which must come to an end, and leave no record.
pub const DESK_ANSWERS: Target = Target {
    name: "desk-answers",
    seeds: || {
        let answer = |it| asking_drive().show_to_colleague(Now::default(), OTHER, &it).unwrap();
        Vec::from_iter(desk_questions().map(answer).iter().map(codec::encode))
    },
    run: |input| {
        let Ok(answer) = codec::decode::<DeskAnswer>(input) else { return false };
        let (mut drive, now, name) = (asking_drive(), Now::default(), |it| Name::new(it).unwrap());
        let office = drive.lookup(now, NodeId::ROOT, &name(OFFICE_NAME)).unwrap().node;
        let desk = drive.lookup(now, office, &name("soho-2")).unwrap().node;
        drive.take_writes();
        let (mut after, mut questions) = (None, 0);
        loop {
            match drive.list(now, desk, after.as_ref(), 2).map(|mut page| page.pop()) {
                Ok(Some(last)) => {
                    assert!(last.stat.node.is_in_office());
                    assert!(after.replace(last.key.clone()) < Some(last.key));
                }
                Err(Stop::Need(Need::Desk(number))) => {
                    questions += 1;
                    assert!(questions <= 2);
                    drive.handle_desks_answer(now, number, Some(answer.clone()));
                }
                _ => break,
            }
        }
        assert!(drive.take_writes().rows.is_empty());
        true
    },
};

fn desk_questions() -> [DeskQuestion; 3] {
    let [film, bin] = ["film", "bin.avb"].map(|it| Name::new(it).unwrap());
    [
        (vec![], Sought::Page(None)),
        (vec![film.clone()], Sought::Page(None)),
        (vec![film], Sought::Name(bin.key())),
    ]
    .map(|(folder, sought)| DeskQuestion { folder: DrivePath(folder), sought })
}

fn asking_drive() -> Drive {
    let (now, name) = (Now::default(), |text| Name::new(text).unwrap());
    let mut drive = Drive::recover(Settings::default(), OWN, 9, RowsInMemory::holding([])).unwrap();
    _ = drive.list(now, NodeId::ROOT, None, 1);
    drive.handle_page(now, FileId::ROOT, Default::default(), Vec::new(), true);
    drive.handle_offline(now);
    let editor = User { all_projects: true, ..User::default() };
    drive.set_colleagues([(OTHER, ("soho-2".into(), editor))].into());
    drive.set_colleagues_in_reach([OTHER].into());
    let project = drive.make_folder(now, NodeId::ROOT, &name("film"), 0o755).unwrap().node;
    drive.symlink(now, &Caller::default(), project, &name("bin.avb"), b"elsewhere").unwrap();
    drive.make_folder(now, project, &name("bin.lck"), 0o755).unwrap_err();
    drive
}

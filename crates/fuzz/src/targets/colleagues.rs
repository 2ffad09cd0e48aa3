//! What a workstation hears from the others of its office.

use rushes_drive::{Caller, Drive, NodeId, Now, RowsInMemory, Settings, Task};
use rushes_format::{MachineId, codec};
use rushes_hub_api::colleagues::{Colleague, Colleagues};
use rushes_ledger::{Access, FileId, Name, User};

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

//! A colleague's saved work, as it shows in the office's folder.

use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::{Access, User};

use crate::support::*;

const ANN: MachineId = MachineId(1);
const BOB: MachineId = MachineId(2);
const A_MOMENT: Duration = Duration::from_millis(250);

/// Offline. Both have seen `p/f`, and only Ann may see the project `secret`.
struct Desks {
    hub: Hub,
    ann: Station,
    bob: Station,
    question_count: usize,
}

impl Desks {
    fn new() -> Self {
        let (hub, mut ann, mut bob) = pair_with_file();
        ann.mkdir("secret").unwrap();
        ann.write(&process(), "secret/plot", "twist");
        sync(&mut ann, &mut bob);
        bob.drive.set_colleagues([(ANN, ("ann".into(), User::default()))].into());
        let mut desks = Self { hub, ann, bob, question_count: 0 };
        desks.let_bob_see(&["p"]);
        desks.ann.disconnect();
        desks.bob.disconnect();
        desks
    }

    fn let_bob_see(&mut self, projects: &[&str]) {
        let projects = projects.iter().map(|it| (self.hub.entry(it).id, Access::Viewer)).collect();
        let user = User { projects, ..User::default() };
        self.ann.drive.set_colleagues([(BOB, ("bob".into(), user))].into());
    }

    /// Bob's questions, with what Ann answers now.
    fn answers(&mut self) -> Vec<(u64, Option<DeskAnswer>)> {
        self.bob.run();
        let (now, questions) = (self.ann.now(), std::mem::take(&mut self.bob.desk_questions));
        self.question_count += questions.len();
        let answer = |(number, it)| (number, self.ann.drive.show_to_colleague(now, BOB, &it).ok());
        questions.into_iter().map(answer).collect()
    }

    fn call<T>(&mut self, call: impl Fn(&mut Drive, Now) -> Result<T, Stop>) -> Result<T, Errno> {
        let now = self.bob.now();
        let first = call(&mut self.bob.drive, now);
        for (number, answer) in self.answers() {
            self.bob.drive.handle_desks_answer(now, number, answer);
        }
        first.or_else(|_| call(&mut self.bob.drive, now)).map_err(|stop| match stop {
            Stop::Refused(refusal) => refusal.errno,
            Stop::Need(need) => panic!("one answer was not enough: {need:?}"),
        })
    }

    /// At Ann's desk, as Bob finds it.
    fn stat(&mut self, text: &str) -> Result<Stat, Errno> {
        let root = self.bob.stat("").unwrap();
        let way = path(&format!("{OFFICE_NAME}/ann/{text}")).0;
        way.iter()
            .try_fold(root, |it, name| self.call(|drive, now| drive.lookup(now, it.node, name)))
    }

    fn names(&mut self, text: &str) -> Result<Vec<String>, Errno> {
        let (folder, mut all) = (self.stat(text)?.node, Vec::<Listed>::new());
        loop {
            let after = all.last().map(|it| it.key.clone());
            match self.call(|drive, now| drive.list(now, folder, after.as_ref(), 300))? {
                page if page.is_empty() => {
                    return Ok(all.iter().map(|it| it.stat.name.to_string()).collect());
                }
                page => all.extend(page),
            }
        }
    }

    fn size(&mut self, text: &str) -> Result<u64, Errno> {
        self.stat(text).map(|it| it.content().unwrap().size())
    }
}

#[test]
fn it_shows_queued_saves_over_committed_ones_and_no_draft_or_scratch_file() {
    let mut it = Desks::new();
    it.ann.mkdir("p/made").unwrap();
    for name in ["p/made/new", "p/.DS_Store", "p/cut.tmp"] {
        it.ann.write(&process(), name, "saved");
    }
    for name in ["p/unsaved", "p/f"] {
        let draft = it.ann.open_empty(&process(), name).unwrap();
        it.ann.put(&draft, "half of it");
    }
    it.bob.record();

    assert!(matches!(it.stat("p/f").unwrap().content(), Some(Content::Colleagues(_))));
    it.hub.pass(Duration::from_secs(60));
    assert_eq!(it.names("p").unwrap(), ["f", "made"]);
    let committed = it.hub.entry("p/f").content.into();
    assert_eq!(it.stat("p/f").unwrap().content(), Some(&committed));
    let queued = it.stat("p/made/new").unwrap();
    assert!(matches!(queued.content(), Some(Content::Colleagues(save)) if save.size == 5));
    let version = queued.saved.unwrap().version;
    assert!(it.bob.judge(|judge, _| judge.reading(queued.node, version)).is_none());
    assert!(it.bob.drive.take_writes().rows.is_empty());
    assert_eq!(it.bob.names("p"), ["f"]);
}

#[test]
fn nothing_there_can_be_changed() {
    let mut it = Desks::new();
    let (folder, file) = (it.stat("p").unwrap().node, it.stat("p/f").unwrap().node);
    let (own, caller) = (it.bob.stat("p").unwrap().node, process());
    let [f, g] = ["f", "g"].map(|it| Name::new(it).unwrap());
    let refusals = [
        it.call(|drive, now| drive.create(now, &caller, folder, &g, 0o644).map(drop)),
        it.call(|drive, now| drive.make_folder(now, folder, &g, 0o755).map(drop)),
        it.call(|drive, now| drive.begin_write(now, &caller, file, OpenFlags::default()).map(drop)),
        it.call(|drive, now| drive.unlink(now, &caller, folder, &f)),
        it.call(|drive, now| drive.rename(now, &caller, (folder, &f), (own, &g), false)),
        it.call(|drive, now| drive.rename(now, &caller, (own, &f), (folder, &g), false)),
        it.bob.mkdir(OFFICE_NAME).map(drop),
    ];
    assert_eq!(refusals, [Err(Errno::Forbidden); 7]);
    assert!(it.bob.drive.is_taken(own, &f));
}

#[test]
fn a_colleague_is_shown_only_their_own_projects_and_only_while_they_are_on_them() {
    let mut it = Desks::new();
    assert_eq!(it.names("").unwrap(), ["p"]);
    assert_eq!(it.stat("secret"), Err(Errno::NotFound));
    let now = it.ann.now();
    assert!(it.ann.drive.save_for_colleague(now, BOB, &path("secret/plot")).is_err());
    let (project, _) = it.ann.drive.save_for_colleague(now, BOB, &path("p/f")).unwrap();

    // Bob stands in the folder, so he looks up no project.
    let folder = it.stat("p").unwrap().node;
    it.let_bob_see(&["secret"]);
    it.hub.pass(A_MOMENT);
    assert_eq!(it.call(|drive, now| drive.list(now, folder, None, 9)), Err(Errno::NotFound));
    assert!(!it.ann.drive.may_show(BOB, project));

    assert_eq!(it.size("secret/plot"), Ok(5));
    it.ann.drive.handle_revoked(now);
    it.hub.pass(A_MOMENT);
    assert!(it.size("secret/plot").is_err());
}

#[test]
fn a_change_shows_after_a_moment_and_a_late_answer_does_not_undo_it() {
    let mut it = Desks::new();
    it.ann.write(&process(), "p/new", "1");
    let folder = it.stat("p").unwrap().node;
    let now = it.bob.now();
    it.bob.drive.list(now, folder, None, 9).unwrap_err();
    let (number, late) = it.answers().remove(0);

    it.ann.write(&process(), "p/new", "22");
    assert_eq!(it.size("p/new"), Ok(2));
    it.bob.drive.handle_desks_answer(now, number, late);
    assert_eq!(it.size("p/new"), Ok(2));

    it.ann.unlink("p/new").unwrap();
    // Until then it may be half of a save.
    it.hub.pass(Duration::from_secs(2));
    it.ann.run();
    assert_eq!(it.names("p").unwrap(), ["f"]);
    assert_eq!(it.size("p/new"), Err(Errno::NotFound));
}

#[test]
fn a_wide_folder_is_listed_in_pages_and_a_name_costs_one_question() {
    let mut it = Desks::new();
    let names = Vec::from_iter((0..1100).map(|number| format!("{number:04}")));
    it.ann.mkdir("p/wide").unwrap();
    names.iter().for_each(|name| drop(it.ann.symlink(&format!("p/wide/{name}"), "x").unwrap()));
    assert_eq!(it.size("p/wide/0700"), Ok(1));
    assert_eq!(it.question_count, 3);
    assert_eq!(it.names("p/wide").unwrap(), names);
    assert_eq!(it.question_count, 6);
}

#[test]
fn a_desk_that_does_not_answer_gives_an_error_and_not_an_empty_folder() {
    let mut it = Desks::new();
    let (folder, now) = (it.stat("p").unwrap().node, it.bob.now());
    let Err(Stop::Need(Need::Desk(number))) = it.bob.drive.list(now, folder, None, 9) else {
        panic!("it did not ask")
    };
    it.bob.drive.handle_desks_answer(now, number, None);
    assert_eq!(it.names("p"), Err(Errno::Offline));
    it.hub.pass(A_MOMENT);
    assert_eq!(it.names("p").unwrap(), ["f"]);
}

#[test]
fn n8_it_shows_both_twins_of_a_case_sensitive_project() {
    use rushes_ledger::{Action, Case, ProjectChange};
    let mut it = Desks::new();
    let (name, new_id) = (Name::new("tools").unwrap(), FileId::new(7, 7));
    let change = ProjectChange { name, new_id, case: Some(Case::Sensitive), links: None };
    it.hub.manage(Action::SetProject(change));
    it.ann.connect();
    it.ann.mkdir("tools/Lib").unwrap();
    it.ann.sync();
    it.ann.disconnect();
    it.let_bob_see(&["tools"]);
    it.ann.write(&process(), "tools/Lib/a", "1");
    it.ann.write(&process(), "tools/Lib/A", "22");
    assert_eq!([it.size("tools/Lib/A"), it.size("tools/Lib/a")], [Ok(2), Ok(1)]);
    assert_eq!(it.names("tools/Lib").unwrap(), ["A", "a"]);
}

#[test]
fn y32_a_file_is_there_between_the_steps_of_its_save() {
    let (mut desks, editor) = (Desks::new(), process());
    desks.ann.read(&editor, "p/f");
    desks.ann.rename(&editor, "p/f", "p/f1").unwrap();
    assert_eq!(desks.names("p").unwrap(), ["f"]);
    desks.ann.sync();
    assert_eq!(desks.names("p").unwrap(), ["f1"]);
}

#[test]
fn y7_a_folder_shows_only_to_those_who_may_read_the_project_in_which_the_hub_has_it() {
    for case in ["is kept", "has a queued rename", "is moving out"] {
        let mut it = Desks::new();
        let (from, to) = match case {
            "is moving out" => ("secret/cut", "p/cut"),
            _ => ("p/cut", "secret/deep/cut"),
        };
        let mut cy = third(&it.hub);
        ["secret/deep", from].iter().for_each(|folder| _ = cy.mkdir(folder).unwrap());
        it.ann.connect();
        sync(&mut cy, &mut it.ann);
        it.ann.stall_uploads_from = 1;
        it.ann.write(&process(), &format!("{from}/log"), "a long upload");
        let shown = match case {
            "is moving out" => it.ann.rename(&process(), from, to).map(|()| to).unwrap(),
            "is kept" => from,
            _ => it.ann.rename(&process(), from, "p/final").map(|()| "p/final").unwrap(),
        };
        if case != "is moving out" {
            assert!(it.stat(shown).is_ok(), "{case}");
            cy.rename(&process(), from, to).unwrap();
            cy.sync();
            let (folder, file) = (it.hub.entry("p").id, it.hub.entry(to).id);
            let news = rushes_ledger::News::File(rushes_ledger::Update::Absent { folder, file });
            it.ann.drive.handle_news(it.ann.now(), it.hub.position(), [news]);
        }
        it.hub.pass(A_MOMENT);
        assert_eq!(it.names("p").unwrap(), ["f"], "{case}");
        assert_eq!(it.stat(shown).err(), Some(Errno::NotFound), "{case}");
    }
}

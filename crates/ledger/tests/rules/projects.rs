//! A project's letter case, and its links.

use crate::support::*;

fn set(studio: &mut Studio, by: MachineId, case: Option<Case>, links: Option<Links>) -> Reply {
    let (name, new_id) = (studio.file(studio.project).entry.name, studio.new_id());
    let change = ProjectChange { name: name.clone(), new_id, case, links };
    let reply = studio.manage(by, Action::SetProject(change));
    let found = studio.ask(HUB, Query::Lookup(DrivePath(vec![name])));
    let Ok(Answer::File(project)) = found else { panic!("no project: {found:?}") };
    studio.project = project.entry.id;
    reply
}

#[test]
fn n8_case_is_chosen_while_a_project_is_empty_and_its_other_settings_stay() {
    let (mut studio, file) = with_file();
    let (old, sensitive) = (studio.file(studio.project).entry, Some(Case::Sensitive));
    let refused = set(&mut studio, HUB, sensitive, Some(Links::Copy));
    assert!(matches!(refused, Reply::Refused(Refusal::Invalid(_))));
    assert_eq!(studio.file(studio.project).entry, old);

    studio.commit(A, delete_of(&file));
    let (user, project) = (old.author.user.clone(), old.id);
    studio.manage(HUB, Action::Grant { user, project, access: Some(Access::Admin) });
    studio.manage(HUB, Action::Keep(Keeping::Quota { project, bytes: Some(9) }));
    assert_eq!(set(&mut studio, HUB, None, Some(Links::Copy)), Reply::Done);
    assert_eq!(set(&mut studio, C, sensitive, None), Reply::Refused(Refusal::Forbidden));
    assert_eq!(set(&mut studio, old.author.machine, sensitive, None), Reply::Done);

    let new = studio.file(studio.project).entry;
    assert_eq!((new.id.case(), Links::of(&new.attributes)), (Case::Sensitive, Links::Copy));
    assert_eq!(new.author, old.author);
    let Ok(Answer::Rights(rights)) = studio.ask(old.author.machine, Query::Rights) else {
        panic!("no rights")
    };
    assert_eq!(rights.projects, [(old.id, Access::Admin), (new.id, Access::Admin)].into());
    let Ok(Answer::Usage(usage)) = studio.ask(HUB, Query::Usage(new.id)) else {
        panic!("no usage")
    };
    assert_eq!(usage.quota.map(|it| it.bytes), Some(9));
    studio.create(A, new.id, "a", 1);
    studio.create(B, new.id, "A", 2);
    assert_eq!(set(&mut studio, HUB, sensitive, None), Reply::Done);
    assert_eq!(studio.names(C, new.id), ["A", "a"]);
}

#[test]
fn n8_the_hub_moves_no_folder_between_the_two_kinds_of_project() {
    let mut studio = Studio::new();
    set(&mut studio, HUB, Some(Case::Sensitive), None);
    let (folder, place) = (studio.new_id().with_case(Case::Sensitive), place(studio.project, "d"));
    let inside =
        studio.commit(A, Change::MakeFolder { folder, place, attributes: Default::default() });
    let other = studio.folder(A, FileId::ROOT, "other");
    let outside = studio.folder(A, other.id, "e");
    for (moved, into) in [(&inside, other.id), (&outside, studio.project)] {
        assert!(matches!(studio.refusal(A, rename_of(moved, into, "x")), Refusal::Invalid(_)));
    }
    assert_eq!(studio.commit(A, rename_of(&inside, FileId::ROOT, "own")).id, folder);
}

#[test]
fn n9_no_change_of_attributes_sets_links() {
    let mut studio = Studio::new();
    let xattrs = [(ByteBuf::from(Links::XATTR), Some(ByteBuf::from("copy")))].into();
    let (folder, patch) = (studio.project, AttributePatch { xattrs, ..Default::default() });
    let refusal = studio.refusal(C, Change::SetFolderAttributes { folder, patch });
    assert_eq!(refusal, Refusal::Forbidden);
}

#[test]
fn w123_a_projects_settings_outlast_a_change_of_its_mode_and_the_trash() {
    let mut studio = Studio::new();
    set(&mut studio, HUB, Some(Case::Sensitive), None);
    let folder = studio.project;
    let settings = |studio: &Studio| {
        let project = studio.file(folder).entry;
        (project.id.case(), Links::of(&project.attributes))
    };
    for links in [Links::Copy, Links::Refuse] {
        set(&mut studio, HUB, None, Some(links));
        let patch = AttributePatch { mode: Some(0o775), ..Default::default() };
        studio.commit(A, Change::SetFolderAttributes { folder, patch });
        assert_eq!(settings(&studio), (Case::Sensitive, links));

        studio.commit(HUB, Change::DeleteFolder { folder, since: OpId::NONE });
        studio.commit(HUB, Change::Restore { file: folder, version: 1, base: None });
        assert_eq!(settings(&studio), (Case::Sensitive, links));
    }
}

use crate::support::*;

const GUEST: MachineId = MachineId(9);

fn with_guest() -> (Studio, Entry) {
    let (mut studio, file) = with_file();
    studio.manage(HUB, Action::Invite(invitation(1)));
    studio.join(invitation(1).id, GUEST, "guest");
    (studio, file)
}

fn grant(studio: &mut Studio, by: MachineId, access: Access) -> Reply {
    let (user, project) = ("Guest".into(), studio.project);
    studio.manage(by, Action::Grant { user, project, access: Some(access) })
}

#[test]
fn an_outline_has_the_small_folders_below_and_only_for_those_who_may_see_them() {
    let (mut studio, _) = with_guest();
    let shots = studio.folder(A, studio.project, "shots");
    let [frames, comp] = ["frames", "comp"].map(|name| studio.folder(A, shots.id, name));
    let script = studio.create(A, comp.id, "script", 1);
    (0..100).for_each(|frame| _ = studio.create(A, frames.id, &frame.to_string(), 2));

    let expected = [(shots.id, vec![comp.clone(), frames]), (comp.id, vec![script])];
    assert_eq!(outline(&studio.tables, &A.into(), studio.project), expected);
    for top in [FileId::ROOT, studio.project, shots.id] {
        assert_eq!(outline(&studio.tables, &GUEST.into(), top), []);
    }
}

#[test]
fn an_outsider_gets_no_name_and_no_key() {
    let (mut studio, file) = with_guest();
    studio.create(A, FileId::ROOT, "loose", 2);
    studio.reserve(A, file.id);
    let from = Cursor::default;
    for question in [
        Query::List { folder: studio.project, from: from() },
        Query::File(file.id),
        Query::Lookup(studio.file(file.id).path),
        Query::History { file: file.id, from: from() },
        Query::Trash { under: studio.project, from: from() },
    ] {
        assert_eq!(studio.ask(GUEST, question), Err(Refusal::NotFound));
    }
    assert!(studio.names(GUEST, FileId::ROOT).is_empty());
    assert!(studio.paths(GUEST, |from| Query::Tree { under: FileId::ROOT, from }).is_empty());
    let none = Answer::Reservations(Page { items: Vec::new(), next: None });
    assert_eq!(studio.ask(GUEST, Query::Reservations { from: from() }), Ok(none));

    let delete = studio.submission(delete_of(&file));
    let refused = Verdict::Refused(Refusal::NotFound);
    assert_eq!(
        studio.submit(GUEST, &[delete]),
        [Outcome::Decided { verdict: refused, updates: vec![] }]
    );
    studio.commit(A, save_of(&file, 3));
    let guest = rights(&studio.tables, &GUEST.into()).unwrap();
    assert!(!studio.events.iter().any(|event| guest.admits(&event.audience)));
    let posing = Actor { machine: GUEST, user: Some("ann".into()) };
    assert_eq!(rights(&studio.tables, &posing), Ok(guest));
}

#[test]
fn each_level_of_access_adds_its_own_rights_and_a_forbidden_save_is_not_dropped() {
    let (mut studio, file) = with_guest();
    let project = studio.file(studio.project).entry;
    let save = studio.submission(save_of(&file, 2));
    assert_eq!(grant(&mut studio, A, Access::Viewer), Reply::Refused(Refusal::Forbidden));

    grant(&mut studio, HUB, Access::Viewer);
    assert_eq!(studio.names(GUEST, FileId::ROOT), ["film"]);
    assert_eq!(studio.resend(GUEST, &save), Err(Hold::Forbidden));

    grant(&mut studio, HUB, Access::Editor);
    assert_eq!(studio.resend(GUEST, &save), Ok(Verdict::Committed { file: file.id }));
    assert_eq!(studio.refusal(GUEST, rename_of(&project, FileId::ROOT, "x")), Refusal::Forbidden);
    let (_, making) = studio.making(FileId::ROOT, "own");
    assert_eq!(studio.attempt(GUEST, making), Err(Hold::Forbidden));

    grant(&mut studio, HUB, Access::Admin);
    studio.commit(GUEST, rename_of(&project, FileId::ROOT, "x"));
    assert_eq!(studio.ask(GUEST, Query::Audit { after: 0 }), Err(Refusal::Forbidden));
    let Ok(Answer::Audit(log)) = studio.ask(HUB, Query::Audit { after: 0 }) else { panic!() };
    let last: Vec<_> =
        log.iter().rev().take(3).map(|it| [&*it.by.user, &it.action, &it.detail]).collect();
    let grant = ["hub/hub-1", "grant", "guest in /film: admin"];
    assert_eq!(last, [["guest", "rename", "/x from /film"], grant, ["guest", "save", "/x/f"]]);
}

#[test]
fn an_invitation_has_a_number_of_uses_and_an_end() {
    let (mut studio, _) = with_guest();
    let bad = Reply::Refused(Refusal::BadInvitation);
    studio.manage(HUB, Action::Invite(invitation(1)));
    assert_eq!(studio.join(invitation(1).id, MachineId(10), "second"), bad);
    assert!(matches!(studio.join(invitation(1).id, GUEST, "guest"), Reply::Joined(_)));

    studio.manage(HUB, Action::Invite(Invitation { expires: studio.now + HOUR, ..invitation(2) }));
    let taken = studio.join(invitation(2).id, MachineId(10), "ANN");
    assert!(matches!(taken, Reply::Refused(Refusal::Invalid(_))));
    studio.now = studio.now + HOUR;
    assert_eq!(studio.join(invitation(2).id, MachineId(10), "second"), bad);
    assert_eq!(studio.manage(A, Action::Invite(invitation(3))), Reply::Refused(Refusal::Forbidden));
}

#[test]
fn a_replacement_takes_the_name_and_user_and_revokes_the_old_machine() {
    let (mut studio, file) = with_file();
    studio.reserve(A, file.id);
    studio.manage(HUB, Action::Invite(Invitation { replace: Some("ann".into()), ..invitation(1) }));
    let Reply::Joined(heir) = studio.join(invitation(1).id, MachineId(10), "ann") else { panic!() };
    assert_eq!((heir.replaces, heir.user.as_deref()), (Some(A), Some("ann")));
    assert_eq!(studio.ask(A, Query::Rights), Err(Refusal::NotEnrolled));
    studio.commit(B, save_of(&file, 2));
}

#[test]
fn a_revoked_machines_name_does_not_lead_to_its_users_rights() {
    let mut studio = Studio::new();
    studio.manage(HUB, Action::Revoke(A));
    studio.manage(HUB, Action::Invite(invitation(1)));
    let reply = studio.join(invitation(1).id, GUEST, "ann");
    assert!(matches!(reply, Reply::Refused(Refusal::Invalid(_))));
}

#[test]
fn a_warm_order_stands_until_it_is_withdrawn() {
    let (mut studio, file) = with_file();
    let offices =
        |studio: &Studio| match studio.ask(B, Query::WarmOrders { from: Cursor::default() }) {
            Ok(Answer::WarmOrders(page)) => page.items.into_iter().map(|it| it.office).collect(),
            _ => vec!["no answer".to_owned()],
        };
    studio.manage(
        A,
        Action::Warm { office: None, scope: file.id, at: None, cut: None, relinks: None },
    );
    assert_eq!(offices(&studio), ["soho"]);
    studio.manage(B, Action::Unwarm { office: Some("Soho".into()), scope: file.id });
    assert!(offices(&studio).is_empty());
}

#[test]
fn the_first_bucket_claimed_is_the_studios_until_it_is_replaced() {
    let mut studio = Studio::new();
    let claim = |id: &str, replace| Action::ClaimBucket { id: id.into(), replace };
    assert_eq!(studio.manage(A, claim("x", false)), Reply::Refused(Refusal::Forbidden));
    for (id, replace, is_done) in
        [("x", false, true), ("x", false, true), ("y", false, false), ("y", true, true)]
    {
        assert_eq!(studio.manage(HUB, claim(id, replace)) == Reply::Done, is_done);
    }
}

#[test]
fn one_machine_cannot_use_up_anothers_operation_ids() {
    let (mut studio, file) = with_guest();
    let save = studio.submission(save_of(&file, 2));
    let mut forged = save.clone();
    forged.operation.change = Change::Unlock { file: file.id };
    assert_eq!(studio.resend(GUEST, &forged), Ok(Verdict::Done));
    assert_eq!(studio.resend(A, &save), Ok(Verdict::Committed { file: file.id }));
}

#[test]
fn a_replacement_keeps_the_user_and_office_of_a_machine_revoked_since_the_invitation() {
    let mut studio = Studio::new();
    let replacing = Invitation { replace: Some("ann".into()), office: None, ..invitation(1) };
    studio.manage(HUB, Action::Invite(replacing));
    studio.manage(HUB, Action::Revoke(A));
    let Reply::Joined(heir) = studio.join(invitation(1).id, GUEST, "laptop") else { panic!() };
    assert_eq!((heir.user.as_deref(), heir.office.as_deref()), (Some("ann"), Some("soho")));
}

#[test]
fn a_replacement_never_revokes_someone_elses_machine_that_has_taken_the_name() {
    let mut studio = Studio::new();
    studio.manage(HUB, Action::Invite(Invitation { replace: Some("ann".into()), ..invitation(1) }));
    studio.manage(HUB, Action::Revoke(A));
    studio.manage(HUB, Action::Invite(Invitation { role: Role::Store, ..invitation(2) }));
    studio.join(invitation(2).id, MachineId(10), "ann");
    studio.join(invitation(1).id, GUEST, "laptop");
    assert!(rights(&studio.tables, &MachineId(10).into()).is_ok());
}

#[test]
fn a13_an_editor_of_all_projects_renames_and_deletes_only_those_that_they_made() {
    let mut studio = Studio::new();
    let (film, own) = (studio.file(studio.project).entry, studio.folder(B, FileId::ROOT, "own"));
    for change in
        [rename_of(&film, FileId::ROOT, "x"), rename_of(&film, own.id, "x"), delete_of(&film)]
    {
        // As a program's, which must not be held for a right that it never had.
        let sent = Submission { ancestors: vec![FileId::ROOT], ..studio.submission(change) };
        assert_eq!(studio.resend(B, &sent), Ok(Verdict::Refused(Refusal::Forbidden)));
    }
    let own = studio.commit(B, rename_of(&own, FileId::ROOT, "renamed"));
    studio.commit(B, delete_of(&own));
    let access = Some(Access::Admin);
    studio.manage(HUB, Action::Grant { user: "bob".into(), project: film.id, access });
    studio.commit(B, delete_of(&film));
}

#[test]
fn the_audit_log_lists_changes_of_attributes() {
    let (mut studio, file) = with_file();
    let after = studio.totals().last_audit;
    let patch = AttributePatch { mode: Some(0o444), ..Default::default() };
    studio.commit(B, Change::SetAttributes { of: seen(&file), patch: patch.clone() });
    studio.commit(B, Change::SetFolderAttributes { folder: studio.project, patch });
    let Ok(Answer::Audit(log)) = studio.ask(HUB, Query::Audit { after }) else { panic!() };
    let log = Vec::from_iter(log.iter().map(|it| [&*it.by.user, &it.action, &it.detail]));
    assert_eq!(log, [["bob", "attributes", "/film/f"], ["bob", "attributes", "/film"]]);
}

//! Rights come only from an invitation or a grant that an admin can see and withdraw.

use crate::support::*;

const GUEST: MachineId = MachineId(9);
const LAPTOP: MachineId = MachineId(10);
const LATER: MachineId = MachineId(11);

fn for_maya(tag: u8) -> Invitation {
    Invitation { user: Some("maya".into()), admin: true, ..invitation(tag) }
}

#[track_caller]
fn invite(studio: &mut Studio, by: MachineId, invitation: Invitation) -> InvitationId {
    assert_eq!(studio.manage(by, Action::Invite(invitation.clone())), Reply::Done);
    invitation.id
}

fn joins(studio: &mut Studio, id: InvitationId, machine: MachineId, name: &str) -> bool {
    matches!(studio.join(id, machine, name), Reply::Joined(_))
}

fn is_admin(studio: &Studio, machine: MachineId) -> bool {
    rights(&studio.tables, &machine.into()).is_ok_and(|user| user.admin)
}

/// Maya runs the studio from `LAPTOP`, which joined with an invitation that has a use left.
fn with_admins_laptop() -> Studio {
    let mut studio = Studio::new();
    let id = invite(&mut studio, HUB, Invitation { uses_left: 2, ..for_maya(1) });
    assert!(joins(&mut studio, id, LAPTOP, "laptop"));
    studio
}

fn demote_maya(studio: &mut Studio) {
    let action = Action::SetUser { user: "Maya".into(), admin: Some(false), all_projects: None };
    assert_eq!(studio.manage(HUB, action), Reply::Done);
}

#[test]
fn a1_a_machine_cannot_take_the_name_of_someone_who_is_invited() {
    let mut studio = Studio::new();
    let [hers, plain] = [for_maya(1), invitation(2)].map(|it| invite(&mut studio, HUB, it));
    assert!(!joins(&mut studio, plain, GUEST, "MAYA"));
    assert!(joins(&mut studio, hers, LAPTOP, "laptop") && is_admin(&studio, LAPTOP));
}

#[test]
fn a1_a_name_that_a_machine_chose_is_invited_only_once_it_is_confirmed_or_revoked() {
    let mut squatted = Studio::new();
    let plain = invite(&mut squatted, HUB, invitation(2));
    assert!(joins(&mut squatted, plain, GUEST, "maya"));
    let refused = squatted.manage(HUB, Action::Invite(for_maya(1)));
    assert!(matches!(refused, Reply::Refused(Refusal::Invalid(_))), "{refused:?}");

    for (action, is_hers) in
        [(Action::Revoke(GUEST), false), (Action::ConfirmUser("maya".into()), true)]
    {
        let mut studio = squatted.clone();
        assert_eq!(studio.manage(HUB, action), Reply::Done);
        let hers = invite(&mut studio, HUB, for_maya(1));
        assert!(joins(&mut studio, hers, LAPTOP, "laptop"));
        assert_eq!(is_admin(&studio, GUEST), is_hers);
    }
}

#[test]
fn a1_an_invitation_of_the_last_release_gives_nothing_to_a_machine_that_took_its_name() {
    let mut studio = Studio::new();
    invite_as_released(&mut studio, for_maya(1));
    let plain = invite(&mut studio, HUB, invitation(2));
    assert!(joins(&mut studio, plain, GUEST, "maya"));
    studio.join(for_maya(1).id, LAPTOP, "laptop");
    assert!(!is_admin(&studio, GUEST));
}

fn invite_as_released(studio: &mut Studio, invitation: Invitation) {
    let command = Command::Manage { actor: HUB.into(), action: Action::Invite(invitation) };
    let (index, command) =
        (position(&studio.tables).index + 1, rushes_format::codec::encode(&command));
    rushes_editions::replay(Rules::Fourth, &mut studio.tables, index, studio.now, &[command])
        .unwrap();
}

#[test]
fn a2_a_machine_that_is_shut_out_has_no_invitation_left_to_return_with() {
    let revoke = |studio: &mut Studio| drop(studio.manage(HUB, Action::Revoke(LAPTOP)));
    let replace = |studio: &mut Studio| {
        let id =
            invite(studio, HUB, Invitation { replace: Some("laptop".into()), ..invitation(6) });
        assert!(joins(studio, id, GUEST, "laptop"));
    };
    for shut_out in [revoke, replace, demote_maya] {
        let mut studio = with_admins_laptop();
        let made = invite(&mut studio, LAPTOP, Invitation { role: Role::Hub, ..invitation(2) });
        let console = Actor { machine: HUB, user: Some("maya".into()) };
        let action = Action::InviteFrom { invitation: invitation(3), signed_in_from: LAPTOP };
        assert_eq!(studio.run(Command::Manage { actor: console, action }), Reply::Done);
        invite_as_released(&mut studio, invitation(4));
        let unrelated = invite(&mut studio, HUB, invitation(5));

        shut_out(&mut studio);
        for id in [for_maya(1).id, made, invitation(3).id, invitation(4).id] {
            assert!(!joins(&mut studio, id, LATER, "again"), "{id:?}");
        }
        assert!(joins(&mut studio, unrelated, LATER, "again"));
    }
}

#[test]
fn a2_an_invitation_that_a_wrong_clock_had_ended_is_withdrawn_all_the_same() {
    let day = std::time::Duration::from_secs(24 * 60 * 60);
    for action in [Action::Revoke(LAPTOP), Action::BeginRecovery] {
        let mut studio = with_admins_laptop();
        let right = studio.now;
        let made = invite(&mut studio, LAPTOP, Invitation { expires: right + day, ..for_maya(2) });
        studio.now = right + 2 * day;
        assert_eq!(studio.manage(HUB, action), Reply::Done);
        studio.now = right;
        studio.run(Command::TurnTimeBack(right));
        assert!(!joins(&mut studio, made, LATER, "again"));
    }
}

#[test]
fn a2_a_rooms_invitation_does_not_give_back_a_right_that_one_of_its_users_has_lost() {
    for (admin, all_projects) in [(Some(false), None), (None, Some(false))] {
        let mut studio = Studio::new();
        let room =
            |tag| Invitation { uses_left: 9, admin: true, all_projects: true, ..invitation(tag) };
        let [known, other] = [room(1), room(2)].map(|it| invite(&mut studio, HUB, it));
        assert!(joins(&mut studio, known, GUEST, "temp"));
        studio.manage(HUB, Action::SetUser { user: "temp".into(), admin, all_projects });
        assert!(!joins(&mut studio, known, LATER, "again"));
        assert!(joins(&mut studio, other, LATER, "again"));
    }
}

#[test]
fn a28_turning_a_right_off_withdraws_the_invitation_that_has_yet_to_give_it() {
    for (admin, all_projects) in [(Some(false), None), (None, Some(false))] {
        let mut studio = Studio::new();
        let hers = invite(&mut studio, HUB, Invitation { all_projects: true, ..for_maya(1) });
        invite_as_released(&mut studio, invitation(2));
        studio.manage(HUB, Action::SetUser { user: "maya".into(), admin, all_projects });
        assert!(!joins(&mut studio, hers, LAPTOP, "laptop"));
        assert!(joins(&mut studio, invitation(2).id, LATER, "other"));
    }
}

#[test]
fn a2_a_workstation_cannot_put_its_invitation_down_to_another_machine() {
    let mut studio = with_admins_laptop();
    studio.manage(LAPTOP, Action::InviteFrom { invitation: invitation(2), signed_in_from: HUB });
    studio.manage(HUB, Action::Revoke(LAPTOP));
    assert!(!joins(&mut studio, invitation(2).id, LATER, "again"));
}

#[test]
fn a12_a_replacement_revokes_only_the_machine_that_was_meant_and_that_is_audited() {
    let mut studio = Studio::new();
    let replacing = |tag, name: &str| Invitation { replace: Some(name.into()), ..invitation(tag) };
    let anns = invite(&mut studio, HUB, replacing(1, "ann"));
    studio.manage(HUB, Action::Revoke(A));
    let bobs =
        invite(&mut studio, HUB, Invitation { user: Some("robert".into()), ..invitation(2) });
    assert!(joins(&mut studio, bobs, GUEST, "ann"));
    assert!(joins(&mut studio, anns, LAPTOP, "laptop"));
    assert!(rights(&studio.tables, &GUEST.into()).is_ok());

    let cys = invite(&mut studio, HUB, replacing(3, "cy"));
    assert!(joins(&mut studio, cys, LATER, "cy"));
    let Ok(Answer::Audit(log)) = studio.ask(HUB, Query::Audit { after: 0 }) else { panic!() };
    let revoked = log.iter().filter(|it| it.action == "revoke").map(|it| &*it.detail);
    assert_eq!(Vec::from_iter(revoked), ["workstation ann", "workstation cy"]);
}

#[test]
fn a7_taking_access_from_nobody_is_refused_and_makes_no_user() {
    let mut studio = Studio::new();
    let users = studio.ask(HUB, Query::Users { from: Cursor::default() });
    let action = Action::Grant { user: "anne".into(), project: studio.project, access: None };
    assert!(matches!(studio.manage(HUB, action), Reply::Refused(Refusal::Invalid(_))));
    assert_eq!(studio.ask(HUB, Query::Users { from: Cursor::default() }), users);
}

#[test]
fn a20_a_page_of_the_audit_log_is_bounded_with_its_paths() {
    let mut studio = Studio::new();
    let mut folder = studio.project;
    (0..40).for_each(|_| folder = studio.folder(A, folder, &"d".repeat(250)).id);
    (0..600).for_each(|number| _ = studio.create(A, folder, &number.to_string(), 1));
    let Ok(Answer::Audit(log)) = studio.ask(HUB, Query::Audit { after: 0 }) else { panic!() };
    let bytes: usize = log.iter().map(|it| it.detail.len()).sum();
    assert!((1..limits::MAX_PAGE_BYTES + 20_000).contains(&bytes), "{bytes}");
}

#[test]
fn a17_the_audit_log_names_a_file_that_was_moved_over_another() {
    let (mut studio, notes) = with_file();
    let closed = studio.folder(A, FileId::ROOT, "closed").id;
    let plate = studio.create(A, closed, "plate", 2);
    studio.commit(B, Put { from: Some(seen(&plate)), ..save_of(&notes, 2) });
    let Ok(Answer::Audit(log)) = studio.ask(HUB, Query::Audit { after: 0 }) else { panic!() };
    let last = log.last().unwrap();
    assert_eq!(
        [&*last.by.user, &last.action, &last.detail],
        ["bob", "save", "/film/f from /closed/plate"]
    );
}

#[test]
fn h134_a_replacement_does_not_repeat_what_the_machine_that_it_replaced_has_sent() {
    let (mut studio, file) = with_file();
    let (id, change) =
        (OpId { incarnation: 77, sequence: 1 }, rename_of(&file, studio.project, "moved"));
    let operation = Operation { id, reservation: None, made: Time::ZERO, change };
    let send = |by: MachineId| Command::Submit {
        actor: by.into(),
        submissions: vec![operation.clone().into()],
    };
    studio.run(send(A));
    studio.commit(B, rename_of(&studio.file(file.id).entry, studio.project, "f"));
    let token =
        invite(&mut studio, HUB, Invitation { replace: Some("ann".into()), ..invitation(1) });
    assert!(joins(&mut studio, token, LATER, "ann"));
    studio.run(send(LATER));
    assert_eq!(studio.names(B, studio.project), ["f"]);
}

#[test]
fn h134_a_copy_does_not_repeat_what_its_data_folder_sent_under_a_later_id() {
    for (between, name) in [("maya", "f"), ("stranger", "moved")] {
        let (mut studio, file) = with_file();
        let (id, change) =
            (OpId { incarnation: 77, sequence: 1 }, rename_of(&file, studio.project, "moved"));
        let operation = Operation { id, reservation: None, made: Time::ZERO, change };
        let rejoin_and_send = |studio: &mut Studio, tag, machine: MachineId, user: &str| {
            let token =
                invite(studio, HUB, Invitation { user: Some(user.into()), ..for_maya(tag) });
            assert!(joins(studio, token, machine, &format!("laptop-{tag}")));
            let submissions = vec![Submission { formerly: vec![A], ..operation.clone().into() }];
            studio.run(Command::Submit { actor: machine.into(), submissions });
        };
        studio.manage(HUB, Action::Revoke(A));
        rejoin_and_send(&mut studio, 1, LAPTOP, between);
        studio.commit(B, rename_of(&studio.file(file.id).entry, studio.project, "f"));
        rejoin_and_send(&mut studio, 2, LATER, "maya");
        assert_eq!(studio.names(B, studio.project), [name]);
    }
}

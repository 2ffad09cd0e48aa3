//! What a lost history had taken away stays away.

use crate::outsiders::{GUEST, grant, with_guest_editor};
use crate::support::*;

fn heed(studio: &mut Studio, pages: &[Register]) {
    for page in pages {
        assert_eq!(studio.manage(HUB, Action::Heed(page.clone())), Reply::Done);
    }
}

#[test]
fn a6_a_lost_historys_register_only_takes_away_and_only_once() {
    let mut restored = with_guest_editor();
    let (mut lost, film, late) = (restored.clone(), restored.project, MachineId(10));
    lost.manage(HUB, Action::Invite(invitation(2)));
    lost.join(invitation(2).id, late, "late");
    [B, late].into_iter().for_each(|machine| _ = lost.manage(HUB, Action::Revoke(machine)));
    grant(&mut lost, film, Some(Access::Viewer));
    for (user, has) in [("ann", false), ("cy", true)] {
        let (admin, all_projects) = (Some(has), Some(has));
        lost.manage(HUB, Action::SetUser { user: user.into(), admin, all_projects });
    }
    let pages = register(&lost.tables);
    let forbidden = Reply::Refused(Refusal::Forbidden);
    assert_eq!(lost.manage(C, Action::Heed(pages[0].clone())), forbidden);

    restored.manage(HUB, Action::BeginRecovery);
    heed(&mut restored, &pages);
    let access = |studio: &Studio, who: MachineId| {
        rights(&studio.tables, &who.into()).map(|user| user.access(film))
    };
    assert_eq!(
        [A, B, C, GUEST].map(|who| access(&restored, who)),
        [Ok(None), Err(Refusal::NotEnrolled), Ok(Some(Access::Editor)), Ok(Some(Access::Viewer))]
    );
    assert!(member(&restored.tables, late).is_some_and(|it| it.revoked.is_some()));

    let own = register(&restored.tables);
    grant(&mut restored, film, Some(Access::Admin));
    heed(&mut restored, &[pages, own].concat());
    assert_eq!(access(&restored, GUEST), Ok(Some(Access::Admin)));
}

#[test]
fn a24_access_that_both_histories_give_stays_whichever_right_gave_it() {
    let mut restored = with_guest_editor();
    let (mut lost, film) = (restored.clone(), restored.project);
    let all_projects = Some(true);
    lost.manage(HUB, Action::SetUser { user: "guest".into(), admin: None, all_projects });
    grant(&mut lost, film, None);
    restored.manage(HUB, Action::BeginRecovery);
    heed(&mut restored, &register(&lost.tables));
    let guest = rights(&restored.tables, &GUEST.into()).unwrap();
    assert_eq!((guest.access(film), guest.all_projects), (Some(Access::Editor), false));
}

#[test]
fn z43_a_right_to_every_project_becomes_no_grant_of_its_own() {
    let set = |studio: &mut Studio, has| {
        let (admin, all_projects) = (Some(has), Some(has));
        studio.manage(HUB, Action::SetUser { user: "guest".into(), admin, all_projects });
    };
    for later in [Some(Access::Viewer), None] {
        let mut restored = with_guest_editor();
        let film = restored.project;
        grant(&mut restored, film, Some(Access::Viewer));
        set(&mut restored, true);
        let mut lost = restored.clone();
        grant(&mut lost, film, later);
        lost.manage(HUB, Action::Invite(invitation(2)));
        restored.manage(HUB, Action::BeginRecovery);
        heed(&mut restored, &register(&lost.tables));
        set(&mut restored, false);
        assert_eq!(rights(&restored.tables, &GUEST.into()).unwrap().access(film), later);
    }
}

#[test]
fn z44_a_gateway_that_was_replaced_before_the_backup_takes_nobody_with_it() {
    let mut restored = Studio::new();
    assert_eq!(restored.manage(A, Action::Lodge(B)), Reply::Done);
    let name = member(&restored.tables, B).unwrap().name;
    let again =
        Invitation { replace: Some(name.clone()), user: Some("bob".into()), ..invitation(2) };
    restored.manage(HUB, Action::Invite(again));
    restored.join(invitation(2).id, MachineId(10), &name);
    assert!(member(&restored.tables, B).unwrap().revoked.is_some());
    let mut lost = restored.clone();
    lost.manage(HUB, Action::Invite(invitation(3)));
    lost.join(invitation(3).id, MachineId(11), "late");
    restored.manage(HUB, Action::BeginRecovery);
    heed(&mut restored, &register(&lost.tables));
    assert_eq!(member(&restored.tables, A).unwrap().revoked, None);
}

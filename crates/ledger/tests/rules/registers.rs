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

//! Workstations that leave, expire and come back.

use std::time::Duration;

use rushes_format::{BlockId, MachineId};
use rushes_ledger::*;

use crate::support::{invitation, *};

const NODES: [MachineId; 3] = [MachineId(21), MachineId(22), MachineId(23)];

fn for_a_farm() -> Invitation {
    let (user, ephemeral) = (Some("farm".into()), Some(Duration::from_secs(60)));
    Invitation { user, ephemeral, all_projects: true, uses_left: u32::MAX, ..invitation(9) }
}

fn with_a_node() -> Studio {
    let mut studio = Studio::new();
    assert_eq!(studio.manage(HUB, Action::Invite(for_a_farm())), Reply::Done);
    assert_eq!(name_given(&mut studio, NODES[0], "node"), "node");
    studio
}

fn name_given(studio: &mut Studio, id: MachineId, name: &str) -> String {
    match studio.join(for_a_farm().id, id, name) {
        Reply::Joined(member) => member.name,
        refused => panic!("{refused:?}"),
    }
}

fn is_listed(studio: &Studio, id: MachineId) -> bool {
    members(&studio.tables).iter().any(|it| it.id == id)
}

fn holds_anything(studio: &Studio, id: MachineId) -> bool {
    let Ok(Answer::Spans(spans)) = studio.ask(HUB, Query::Spans) else { panic!() };
    spans.iter().any(|it| it.machine == id && !it.is_given_up)
        || studio.totals().reservations > 0
        || studio.tables.contains_key(&keys::holder(BlockId([1; 32]), id))
}

fn hold() -> Action {
    Action::Keep(Keeping::HoldRoots(vec![BlockId([1; 32])]))
}

#[test]
fn a_node_that_leaves_expires_or_is_revoked_holds_nothing_and_frees_its_name() {
    let node = NODES[0];
    for (by, end) in
        [(node, Action::Leave), (HUB, Action::Expire(vec![node])), (HUB, Action::Revoke(node))]
    {
        let mut studio = with_a_node();
        studio.reserve(node, studio.project);
        assert_eq!(studio.manage(node, hold()), Reply::Done);
        assert!(holds_anything(&studio, node));
        assert_eq!(studio.manage(by, end.clone()), Reply::Done);
        assert_ne!(studio.manage(node, hold()), Reply::Done);
        assert!(!holds_anything(&studio, node), "{end:?}");
        assert_eq!(is_listed(&studio, node), end == Action::Revoke(node));
        assert_eq!(name_given(&mut studio, NODES[1], "node"), "node");
    }
}

#[test]
fn nodes_get_names_of_their_own_however_long_the_one_they_share() {
    let (mut studio, long) = (with_a_node(), "é".repeat(32));
    let names = [31, 32, 33].map(|id| name_given(&mut studio, MachineId(id), &long));
    assert!(names[0] == long && names[1] != long && !names[..2].contains(&names[2]));
    assert!(names.iter().all(|it| it.len() <= limits::MAX_LABEL_BYTES));
}

#[test]
fn an_expired_node_delivers_its_saves_and_comes_back_though_its_name_is_taken() {
    let (mut studio, node) = (with_a_node(), NODES[0]);
    studio.manage(HUB, Action::Expire(vec![node]));
    name_given(&mut studio, NODES[1], "node");
    studio.create(node, studio.project, "early.exr", 1);
    assert_eq!(studio.manage(node, Action::Keep(Keeping::Return)), Reply::Done);
    assert!(is_listed(&studio, node) && holds_anything(&studio, node));
    assert_ne!(member(&studio.tables, node).unwrap().name, "node");
    studio.create(node, studio.project, "late.exr", 2);
}

#[test]
fn a_departed_node_can_be_revoked_and_then_stays_out() {
    let (mut studio, node) = (with_a_node(), NODES[0]);
    studio.manage(node, Action::Leave);
    assert_eq!(studio.manage(HUB, Action::Revoke(node)), Reply::Done);
    let refused = Reply::Refused(Refusal::NotEnrolled);
    assert_eq!(studio.manage(node, Action::Keep(Keeping::Return)), refused);
    let lines = register(&studio.tables).remove(0).lines;
    assert!(lines.iter().any(|it| matches!(it, Registered::Revoked(it) if it.id == node)));
}

#[test]
fn only_the_hub_expires_a_machine_and_only_an_ephemeral_one() {
    let mut studio = with_a_node();
    let forbidden = Reply::Refused(Refusal::Forbidden);
    assert_eq!(studio.manage(A, Action::Expire(NODES.into())), forbidden);
    assert_eq!(studio.manage(A, Action::Leave), forbidden);
    studio.manage(HUB, Action::Expire(vec![A, HUB]));
    assert!([A, HUB, NODES[0]].iter().all(|it| is_listed(&studio, *it)));
}

#[test]
fn an_ephemeral_invitation_needs_a_user_and_some_patience_and_makes_no_admin() {
    for unfit in [
        Invitation { user: None, ..for_a_farm() },
        Invitation { admin: true, ..for_a_farm() },
        Invitation { role: rushes_format::Role::Store, ..for_a_farm() },
        Invitation { ephemeral: Some(Duration::from_secs(1)), ..for_a_farm() },
    ] {
        let reply = Studio::new().manage(HUB, Action::Invite(unfit));
        assert!(matches!(reply, Reply::Refused(Refusal::Invalid(_))), "{reply:?}");
    }
}

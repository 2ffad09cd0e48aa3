//! Two computers that run from copies of one data folder.

use std::time::Duration;

use rushes_hub_api::protocol::{HubProtocol, Request, Response, unpack};
use rushes_hub_api::{Enrolment, HubClient, HubError, Occupant, Reception, Report};
use rushes_ledger::*;
use rushes_wire::{Connection, Expect, Priority};
use tempfile::TempDir;
use tokio_util::task::AbortOnDropHandle;

use crate::rig::*;

fn keep_reporting(client: &HubClient) -> AbortOnDropHandle<()> {
    let client = client.clone();
    AbortOnDropHandle::new(tokio::spawn(
        async move { client.keep_reporting(Report::default).await },
    ))
}

fn start_copy(of: &Enrolment) -> (TempDir, HubClient) {
    let folder = TempDir::new().unwrap();
    let copy = Enrolment { folder: folder.path().into(), ..of.clone() };
    (folder, HubClient::for_node(&copy, &copy.identity().unwrap()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_a_copy_is_turned_away_while_the_original_runs_and_its_commands_are_not() {
    let rig = Rig::start(1).await;
    let (enrolment, original) = rig.workstation("ana", true).await;
    let _reporting = keep_reporting(&original);
    let (_folder, copy) = start_copy(&enrolment);
    assert_eq!(copy.wait_for_hub(PATIENCE).await, Err(HubError::Copied));
    make_project(&original, "film").await;
    make_project(&HubClient::for_command(&enrolment).unwrap(), "advert").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_a_copy_neither_commits_nor_stays_attached_through_a_follower() {
    let rig = Rig::start(3).await;
    let (enrolment, original) = rig.workstation("ana", true).await;
    let _reporting = keep_reporting(&original);
    make_project(&original, "film").await;
    let follower = rig.enrolments[(rig.leader() + 1) % 3].listen.to_string();
    let (identity, hub) = (enrolment.identity().unwrap(), Expect::Role(rushes_format::Role::Hub));
    let copy = Connection::<HubProtocol>::connect(&follower, &identity, hub).await.unwrap();
    let occupant = Occupant::default();

    let attach = Request::Attach {
        standing: None,
        milestone: None,
        occupant: Some((occupant, Reception::Served)),
        token: Time::ZERO,
    };
    let turned_away = async {
        loop {
            let mut pulses = copy.call(attach.clone(), Default::default(), Priority::Waiting);
            let reason = loop {
                if let Err(reason) = unpack(pulses.next().await.unwrap()) {
                    break reason;
                }
            };
            if reason == HubError::Copied {
                return;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    patiently(turned_away).await;
    let submit = Request::Submit {
        submissions: vec![creation(FileId::ROOT, "f", Content::Empty)],
        at_least: Position::default(),
        user: None,
        occupant: Some(occupant),
    };
    let reply = unpack(copy.ask(submit, Default::default(), Priority::Waiting).await.unwrap());
    assert!(!matches!(reply, Ok(Response::Outcomes { .. })), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_a_folder_that_was_put_back_follows_a_run_that_fell_silent_with_its_connection_open() {
    let rig = Rig::start(1).await;
    let (enrolment, _silent) = rig.workstation("ana", true).await;
    let (_folder, next) = start_copy(&enrolment);
    next.wait_for_hub(PATIENCE).await.unwrap();
    make_project(&next, "film").await;
}

/// A workstation that has made a project, has asked for `hold` on it, and has then gone off.
async fn holding(rig: &Rig, hold: impl FnOnce(FileId) -> Change) -> (Enrolment, Verdict) {
    let (enrolment, original) = rig.workstation("ana", true).await;
    let film = make_project(&original, "film").await;
    let answered = original.submit(vec![submission(|_| hold(film)).1], Position::default()).await;
    let Outcome::Decided { verdict, .. } = answered.unwrap().value.remove(0) else { panic!() };
    (enrolment, verdict)
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_a_copy_is_kept_out_while_the_original_is_off_with_a_reservation() {
    let rig = Rig::start(1).await;
    let term = Duration::from_secs(3600);
    let (enrolment, verdict) = holding(&rig, |scope| Change::Reserve { scope, term }).await;
    let Verdict::Reserved(reservation) = verdict else { panic!("{verdict:?}") };
    let (_folder, copy) = start_copy(&enrolment);
    assert_eq!(copy.wait_for_hub(PATIENCE).await, Err(HubError::HeldElsewhere));

    let original = HubClient::for_node(&enrolment, &enrolment.identity().unwrap());
    make_folder(&original, reservation.scope, "reel").await;
    drop(original);

    // As for a folder that was moved.
    let command = HubClient::for_command(&enrolment).unwrap();
    command.manage(Action::BreakReservation(reservation.id)).await.unwrap();
    let (_folder, moved) = start_copy(&enrolment);
    moved.wait_for_hub(PATIENCE).await.unwrap();
    make_project(&moved, "advert").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_a_copy_is_kept_out_while_the_original_is_off_with_a_lock() {
    let rig = Rig::start(1).await;
    let lock = |file| Change::Lock { file, mode: LockMode::Exclusive, base: None };
    let (enrolment, verdict) = holding(&rig, lock).await;
    assert_eq!(verdict, Verdict::Done);
    let (_folder, copy) = start_copy(&enrolment);
    assert_eq!(copy.wait_for_hub(PATIENCE).await, Err(HubError::HeldElsewhere));
}

#[tokio::test(flavor = "multi_thread")]
async fn a25_a_computer_keeps_its_reservation_while_its_parts_are_replaced_one_by_one() {
    let rig = Rig::start(1).await;
    let term = Duration::from_secs(3600);
    let (enrolment, _) = holding(&rig, |scope| Change::Reserve { scope, term }).await;
    let own = Occupant::of(&enrolment.folder).home;
    let (address, identity) = (rig.enrolments[0].listen.to_string(), enrolment.identity().unwrap());
    let hub = Expect::Role(rushes_format::Role::Hub);
    let hub = Connection::<HubProtocol>::connect(&address, &identity, hub).await.unwrap();
    let submit_from = async |card, disks| {
        let mut home = Home { disks: Some(disks), ..own };
        home.hardware =
            [Some(card), own.hardware[0].filter(|_| card == 1 && disks == 1), None, None];
        let submit = Request::Submit {
            submissions: Vec::new(),
            at_least: Position::default(),
            user: None,
            occupant: Some(Occupant { home, ..Occupant::of(&enrolment.folder) }),
        };
        // It takes over once the last run has been silent for a while.
        loop {
            let reply = hub.ask(submit.clone(), Default::default(), Priority::Waiting).await;
            match unpack(reply.unwrap()) {
                Err(HubError::Unavailable(_)) => {
                    tokio::time::sleep(Duration::from_millis(50)).await
                }
                answer => return answer.map(drop),
            }
        }
    };
    for (card, disks) in [(1, 1), (2, 1), (2, 2)] {
        assert_eq!(patiently(submit_from(card, disks)).await, Ok(()), "card {card}, disks {disks}");
    }
    assert_eq!(patiently(submit_from(3, 3)).await, Err(HubError::HeldElsewhere));
}

/// The first answer to a computer that shows the original's path, and no hardware.
async fn attach_with(rig: &Rig, enrolment: &Enrolment, token: Time) -> Result<(), HubError> {
    let home = Home { folder: Occupant::of(&enrolment.folder).home.folder, ..Home::default() };
    let occupant = Some((Occupant { run: 1, home }, Reception::NoneYet));
    let (address, identity) = (rig.enrolments[0].listen.to_string(), enrolment.identity().unwrap());
    let hub = Expect::Role(rushes_format::Role::Hub);
    let copy = Connection::<HubProtocol>::connect(&address, &identity, hub).await.unwrap();
    let attach = Request::Attach { standing: None, milestone: None, occupant, token };
    let mut pulses = copy.call(attach, Default::default(), Priority::Waiting);
    unpack(pulses.next().await.unwrap()).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_a_copy_from_before_a_reservation_is_kept_out_whatever_its_hardware_tells() {
    let rig = Rig::start(1).await;
    let (enrolment, original) = rig.workstation("ana", true).await;
    let (mut images, mut held) = (vec![enrolment.token()], Vec::new());
    for name in ["film", "advert"] {
        let (scope, term) = (make_project(&original, name).await, Duration::from_secs(3600));
        let asking = vec![submission(|_| Change::Reserve { scope, term }).1];
        let answer = original.submit(asking, Position::default()).await.unwrap().value.remove(0);
        let Outcome::Decided { verdict: Verdict::Reserved(it), .. } = answer else { panic!() };
        held.push(it.id);
        images.push(enrolment.token());
    }
    drop(original);

    // Each reservation that ends lets in the image from just before it.
    for lacking in (0..=held.len()).rev() {
        for (number, token) in images.iter().enumerate() {
            let expected = if number < lacking { Err(HubError::HeldElsewhere) } else { Ok(()) };
            assert_eq!(
                attach_with(&rig, &enrolment, *token).await,
                expected,
                "{number}, {lacking}"
            );
        }
        if let Some(last) = held.pop() {
            rig.admin.manage(Action::BreakReservation(last)).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_a_copy_of_a_folder_from_after_a_reservation_is_kept_out_too() {
    let rig = Rig::start(1).await;
    let (enrolment, original) = rig.workstation("ana", true).await;
    let (scope, term) = (make_project(&original, "film").await, Duration::from_secs(3600));
    let asking = vec![submission(|_| Change::Reserve { scope, term }).1];
    original.submit(asking, Position::default()).await.unwrap();
    drop(original);
    let (file, token) = (enrolment.folder.join("reserved"), enrolment.token());
    // As release 1 wrote it.
    std::fs::write(&file, rushes_format::codec::encode(&token)).unwrap();
    assert_eq!(attach_with(&rig, &enrolment, enrolment.token()).await, Ok(()));

    let folder = TempDir::new().unwrap();
    std::fs::copy(file, folder.path().join("reserved")).unwrap();
    let copy = Enrolment { folder: folder.path().into(), ..enrolment.clone() };
    assert_eq!(attach_with(&rig, &enrolment, copy.token()).await, Err(HubError::HeldElsewhere));
    assert_eq!(enrolment.token(), token);
}

#[tokio::test(flavor = "multi_thread")]
async fn a19_so_is_an_image_from_after_it_once_the_original_has_raised_its_token() {
    let rig = Rig::start(1).await;
    let (enrolment, original) = rig.workstation("ana", true).await;
    let (scope, term) = (make_project(&original, "film").await, Duration::from_secs(3600));
    let asking = vec![submission(|_| Change::Reserve { scope, term }).1];
    original.submit(asking, Position::default()).await.unwrap();
    let image = enrolment.token();
    original.raise_token().await.unwrap();
    drop(original);
    assert_eq!(attach_with(&rig, &enrolment, image).await, Err(HubError::HeldElsewhere));
    // An image that is made now is the original after a reboot, in all that it can say.
    assert_eq!(attach_with(&rig, &enrolment, enrolment.token()).await, Ok(()));
}

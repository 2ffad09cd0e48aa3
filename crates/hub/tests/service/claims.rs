//! What a workstation says of a lost history counts only if the hub had said it first.

use std::time::Duration;

use rushes_format::Role;
use rushes_hub_api::protocol::{HubProtocol, Request, Response, unpack};
use rushes_hub_api::{HubClient, Revocation};
use rushes_ledger::*;
use rushes_wire::{Connection, Expect, Priority};

use crate::rig::*;

const HOUR: Duration = Duration::from_secs(3600);

async fn outcome(client: &HubClient, submission: Submission) -> Outcome {
    client.submit(vec![submission], Position::default()).await.unwrap().value.remove(0)
}

async fn verdict(client: &HubClient, change: Change) -> Verdict {
    match outcome(client, submission(|_| change).1).await {
        Outcome::Decided { verdict, .. } => verdict,
        held => panic!("{held:?}"),
    }
}

/// A save that claims to have been decided long ago, with the seal of a real one.
async fn backdated(client: &HubClient, folder: FileId) -> Submission {
    let real = outcome(client, creation(folder, "real", Content::Empty)).await;
    let Outcome::Decided { trace: Some(trace), .. } = real else { panic!("{real:?}") };
    let trace = Trace { time: Time(1), ..trace };
    let resent = Resent { trace, waits_for: Patience::Nobody, refused_by: None, restores: None };
    Submission { resent: Some(resent.into()), ..creation(folder, "false", Content::Empty) }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_cannot_be_backdated() {
    let rig = Rig::start(1).await;
    let (_, ana) = rig.workstation("ana", true).await;
    let film = make_project(&ana, "film").await;
    let Outcome::Decided { verdict, .. } = outcome(&ana, backdated(&ana, film).await).await else {
        panic!()
    };
    let [made, saved] = [film, verdict.file().unwrap()].map(|id| ana.locate(id));
    assert!(saved.await.unwrap().entry.committed >= made.await.unwrap().entry.committed);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_no_false_claim_passes_or_ends_a_colleagues_reservation() {
    let rig = Rig::start(1).await;
    let ((_, ana), (enrolment, ben)) =
        (rig.workstation("ana", true).await, rig.workstation("ben", true).await);
    let film = make_project(&ana, "film").await;
    let save = backdated(&ben, film).await;
    let Verdict::Reserved(held) = verdict(&ana, Change::Reserve { scope: film, term: HOUR }).await
    else {
        panic!()
    };
    rig.admin.manage(Action::BeginRecovery).await.unwrap();

    let recall = Recollection::Reservation {
        id: ReservationId(held.id.0 + 1),
        scope: film,
        ancestors: Vec::new(),
        granted: held.granted,
        until: held.until,
        holder: enrolment.member.id,
        seal: held.seal,
    };
    assert_eq!(
        verdict(&ben, Change::Recall(vec![recall])).await,
        Verdict::Recalled(vec![Fate::Over])
    );
    assert!(matches!(outcome(&ben, save).await, Outcome::Held(Hold::Reserved(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stores_key_revokes_nobody() {
    let rig = Rig::start(1).await;
    let (ana, _) = rig.workstation("ana", true).await;
    let store = rig.join(&rig.invite(Role::Store, |_| {}).await, "vault").await.unwrap();
    let (address, identity) = (rig.enrolments[0].listen.to_string(), store.identity().unwrap());
    let hub = Connection::<HubProtocol>::connect(&address, &identity, Expect::Role(Role::Hub));
    let forged = Revocation::new(store.secrets.receipts.as_ref().unwrap(), ana.member.id);
    let request = Request::Revocations(vec![forged]);
    let reply = hub.await.unwrap().ask(request, Default::default(), Priority::Waiting).await;
    let reply = unpack(reply.unwrap());
    assert!(matches!(&reply, Ok(Response::Revocations(all)) if all.is_empty()), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a21_a_seal_is_good_only_for_the_change_that_it_was_given_for() {
    let mut rig = Rig::start(1).await;
    let (_, ana) = rig.workstation("ana", true).await;
    let film = make_project(&ana, "film").await;
    let (state, copy) = (rig.enrolments[0].folder.join("replica"), tempfile::tempdir().unwrap());
    let copy_files = |from: &std::path::Path, to: &std::path::Path| {
        let copying = std::process::Command::new("cp").arg("-aT").arg(from).arg(to).status();
        assert!(copying.unwrap().success());
    };
    rig.stop(0).await;
    copy_files(&state, copy.path());
    rig.restart(0).await;
    ana.wait_for_hub(PATIENCE).await.unwrap();
    let real = creation(film, "real", Content::Empty);
    let Outcome::Decided { trace: Some(trace), .. } = outcome(&ana, real.clone()).await else {
        panic!()
    };
    rig.stop(0).await;
    std::fs::remove_dir_all(&state).unwrap();
    copy_files(copy.path(), &state);
    rig.restart(0).await;
    ana.wait_for_hub(PATIENCE).await.unwrap();

    let (time, mut other) = (trace.time, creation(film, "other", Content::Empty));
    other.operation.id = real.operation.id;
    other.resent = Some(
        Resent { trace, waits_for: Patience::Nobody, refused_by: None, restores: None }.into(),
    );
    let Outcome::Decided { verdict, .. } = outcome(&ana, other).await else { panic!() };
    let saved = ana.locate(verdict.file().unwrap()).await.unwrap().entry;
    assert!(saved.committed > time, "another change has its seal");
}

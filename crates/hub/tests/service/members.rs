//! What the service checks before the ledger sees a command: receipts, keys and certificates.

use std::time::{Duration, SystemTime};

use rushes_format::{BlockId, BlockKey, FileRef, ReceiptKey, Role};
use rushes_hub_api::join::{Application, JoinError, JoinProtocol};
use rushes_hub_api::{Enrolment, HubClient, HubError, InvitationSecret, Token};
use rushes_ledger::*;
use rushes_wire::{Authority, Connection, MachineKey, Priority};

use crate::rig::*;

const BAD_INVITATION: HubError = HubError::Refused(Refusal::BadInvitation);

#[tokio::test(flavor = "multi_thread")]
async fn only_the_stores_receipt_for_that_content_commits_a_save() {
    let rig = Rig::start(1).await;
    let (enrolment, client) = rig.workstation("ana", true).await;
    assert!(enrolment.secrets.receipts.is_none() && enrolment.secrets.authority.is_none());
    let key = rig.enrolments[0].secrets.receipts.as_ref().unwrap();
    let file = FileRef { root: BlockId([1; 32]), key: BlockKey([2; 32]), size: 3 };
    let save = creation(FileId::ROOT, "f", Content::Blocks(file));

    for forged in [ReceiptKey([0; 32]).issue(file.root, 0), key.issue(BlockId([9; 32]), 0)] {
        let attempt = Submission { receipt: Some(forged.clone()), ..save.clone() };
        let outcomes = client.submit(vec![attempt], Position::default()).await.unwrap().value;
        assert_eq!(outcomes, [Outcome::Held(Hold::NoReceipt)]);
        assert!(client.archived(vec![(file.root, forged)]).await.is_err());
    }
    commit(&client, vec![Submission { receipt: Some(key.issue(file.root, 0)), ..save }]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_guessed_secret_is_refused_without_touching_the_log() {
    let rig = Rig::start(1).await;
    let token = rig.invite(Role::Workstation, |_| {}).await;
    let guess = Token { secret: InvitationSecret::generate(), ..token };
    let before = rig.admin.catch_up().await.unwrap();
    for attempt in 0..10 {
        let refused = rig.join(&guess, &format!("guess-{attempt}")).await;
        assert!(matches!(refused, Err(JoinError::Hub(BAD_INVITATION))));
    }
    // The log's own clock may have ticked meanwhile.
    assert!(rig.admin.catch_up().await.unwrap().index < before.index + 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_used_invitation_answers_only_the_holder_of_the_key_that_used_it() {
    let rig = Rig::start(1).await;
    let token = rig.invite(Role::Workstation, |_| {}).await;
    let joined = rig.join(&token, "ana").await.unwrap();
    let hub = Connection::<JoinProtocol>::connect_as_applicant(&token.hubs[0], token.authority);
    let hub = hub.await.unwrap();
    let application =
        |key| Application::new(token.secret, "ana".into(), "a:1".into(), key).unwrap();
    let apply = async |application| {
        hub.ask(application, Default::default(), Priority::Waiting).await.unwrap().head
    };

    let repeat = apply(application(&joined.credentials.key)).await.unwrap();
    assert_eq!(repeat.member.id, joined.member.id);
    let other_key = MachineKey::generate().unwrap();
    let mut borrowed = application(&other_key);
    assert_eq!(apply(borrowed.clone()).await.unwrap_err(), BAD_INVITATION);
    borrowed.key = joined.credentials.key.public().unwrap();
    assert_eq!(apply(borrowed).await.unwrap_err(), BAD_INVITATION);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_workstation_cannot_act_or_sign_in_as_someone_else() {
    let rig = Rig::start(1).await;
    rig.workstation("ana", true).await;
    let (_, client) = rig.workstation("ben", false).await;
    let forbidden = HubError::Refused(Refusal::Forbidden);
    assert_eq!(client.acting_as("ana").totals().await.unwrap_err(), forbidden);
    assert_eq!(client.acting_as("ana").sign_in_code(PATIENCE).await.unwrap_err(), forbidden);
    assert_eq!(client.machines().await.unwrap_err(), forbidden);
    let revoke_hub = Action::Revoke(rig.enrolments[0].member.id);
    assert_eq!(client.manage(revoke_hub).await.unwrap_err(), forbidden);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_renews_an_ageing_certificate_and_announces_its_address_without_undoing_the_next() {
    let rig = Rig::start(1).await;
    let token = rig.invite(Role::Store, |_| {}).await;
    let mut enrolment = rig.join(&token, "store-1").await.unwrap();
    let authority = rig.enrolments[0].secrets.authority.as_ref().unwrap();
    let (peer, key) =
        (enrolment.identity().unwrap().peer().clone(), enrolment.credentials.key.public());
    let soon = SystemTime::now() + Duration::from_secs(3600);
    enrolment.credentials.certificate = authority.sign(&peer, &key.unwrap(), soon).unwrap();
    enrolment.advertise = Some("moved.invalid:7701".into());
    // As `rushes admin readdress` leaves it for the next start.
    let advertise = Some("next.invalid:7701".to_owned());
    Enrolment { advertise: advertise.clone(), ..enrolment.clone() }.save().unwrap();

    let _node = HubClient::for_node(&enrolment, &enrolment.identity().unwrap());
    let stored_expiry =
        || Enrolment::load(&enrolment.folder).unwrap().credentials.certificate.expires();
    let renewed = async {
        while stored_expiry().unwrap() < SystemTime::now() + Authority::CERTIFICATE_LIFE / 2 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    patiently(renewed).await;
    assert_eq!(Enrolment::load(&enrolment.folder).unwrap().advertise, advertise);
    let mut rosters = rig.admin.roster();
    let moved =
        rushes_hub_api::Contact { id: enrolment.member.id, address: "moved.invalid:7701".into() };
    let announced = rosters.wait_for(|roster| roster.stores.contains(&moved));
    patiently(announced).await.unwrap();
    let restarted = HubClient::for_command(&Enrolment::load(&enrolment.folder).unwrap()).unwrap();
    restarted.wait_for_hub(PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_office_is_told_of_its_own_stores_first_and_of_other_offices_last() {
    let rig = Rig::start(1).await;
    let join = async |role, office: &str| {
        let token = rig.invite(role, |new| new.office = Some(office.into())).await;
        rig.join(&token, &format!("{role}-{office}")).await.unwrap()
    };
    let [leith, soho] = [join(Role::Store, "leith").await, join(Role::Store, "soho").await];
    let _stores = [&leith, &soho].map(|it| HubClient::for_node(it, &it.identity().unwrap()));
    for (office, first, last) in [("soho", &soho, &leith), ("leith", &leith, &soho)] {
        let desk = HubClient::for_command(&join(Role::Workstation, office).await).unwrap();
        desk.wait_for_hub(PATIENCE).await.unwrap();
        let mut rosters = desk.roster();
        let roster = patiently(rosters.wait_for(|it| it.gossip.is_some() && it.stores.len() == 3));
        let stores = roster.await.unwrap().stores.clone();
        assert_eq!([stores[0].id, stores[2].id], [first.member.id, last.member.id]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revoking_the_leader_leaves_a_working_hub_without_it() {
    let rig = Rig::start(3).await;
    let token = rig.invite(Role::Workstation, |new| new.admin = true).await;
    let admin = HubClient::for_command(&rig.join(&token, "ana").await.unwrap()).unwrap();
    let leader = &rig.enrolments[rig.leader()].member;
    admin.manage(Action::Revoke(leader.id)).await.unwrap();

    make_project(&admin, "film").await;
    let voters = admin.status().await.unwrap().voters;
    assert!(voters.len() == 2 && !voters.contains(&leader.name), "{voters:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a18_a_store_is_given_neither_the_studios_secret_nor_the_gossip_key() {
    let rig = Rig::start(1).await;
    let store = rig.join(&rig.invite(Role::Store, |_| {}).await, "vault").await.unwrap();
    let stored = std::fs::read(store.folder.join("enrolment")).unwrap();
    let secrets = rushes_format::codec::encode(&rig.enrolments[0].secrets);
    let is_stored = |field: &[u8]| {
        // The field's name, two bytes of length, and the key.
        let at = secrets.windows(field.len()).position(|it| it == field).unwrap() + field.len() + 2;
        stored.windows(32).any(|it| it == &secrets[at..][..32])
    };
    assert_eq!([&b"studio"[..], b"gossip", b"receipts"].map(is_stored), [false, false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_from_a_bucket_that_has_been_given_up_commits_nothing() {
    let rig = Rig::start(1).await;
    let (_, client) = rig.workstation("ana", true).await;
    let key = rig.enrolments[0].secrets.receipts.as_ref().unwrap();
    let file = FileRef { root: BlockId([1; 32]), key: BlockKey([2; 32]), size: 3 };
    let save = creation(FileId::ROOT, "f", Content::Blocks(file));
    let receipt_after = async |action| {
        let position = rig.admin.manage(action).await.unwrap();
        let answer = rig.admin.query(Query::Bucket, position).await.unwrap().value;
        let Answer::Bucket(Some((_, record))) = answer else { panic!("{answer:?}") };
        key.issue(file.root, record.epoch)
    };
    let claim = |id: &str| Action::ClaimBucket { id: id.into(), replace: true };
    let stamp =
        |after, is_copy| Action::StampBucket { id: "b".into(), after, stamp: [1; 16], is_copy };
    let (first, second) = (receipt_after(claim("a")).await, receipt_after(claim("b")).await);
    assert_eq!(receipt_after(stamp(None, false)).await, second);
    assert!(rig.admin.manage(stamp(None, false)).await.is_err(), "it follows no stamp");
    let (_, guest) = rig.workstation("ben", false).await;
    assert!(guest.manage(stamp(Some([1; 16]), true)).await.is_err(), "it is no store");
    let current = receipt_after(stamp(Some([1; 16]), true)).await;

    for void in [first, second] {
        let attempt = Submission { receipt: Some(void.clone()), ..save.clone() };
        let outcomes = client.submit(vec![attempt], Position::default()).await.unwrap().value;
        assert_eq!(outcomes, [Outcome::Held(Hold::NoReceipt)]);
        assert!(client.archived(vec![(file.root, void)]).await.is_err());
    }
    commit(&client, vec![Submission { receipt: Some(current), ..save }]).await;
}

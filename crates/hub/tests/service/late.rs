//! B6: requests that arrive late, or slowly.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::Role;
use rushes_hub_api::protocol::{HubProtocol, Leader, Pulse, Request, Response, pack, unpack};
use rushes_hub_api::{Enrolment, HubClient, HubError};
use rushes_ledger::*;
use rushes_wire::{Connection, Expect, Priority, Server};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::rig::*;

async fn admin_through(rig: &Rig, address: SocketAddr) -> HubClient {
    let (hubs, folder) = (vec![address.to_string()], rig.bucket().join("no roster"));
    let client = HubClient::for_command(&Enrolment { hubs, folder, ..rig.enrolments[0].clone() });
    let client = client.unwrap();
    client.wait_for_hub(PATIENCE).await.unwrap();
    client
}

#[tokio::test(flavor = "multi_thread")]
async fn a30_a_grant_that_arrives_after_its_withdrawal_changes_nothing() {
    let rig = Rig::start(1).await;
    let (ana, hub) = (rig.workstation("ana", false).await.0, &rig.enrolments[0]);
    let (project, identity) = (make_project(&rig.admin, "film").await, hub.identity().unwrap());
    let direct = Connection::<HubProtocol>::connect(hub.listen, &identity, Expect::Role(Role::Hub));
    let (direct, copies) = (direct.await.unwrap(), Arc::new(Mutex::new(Vec::new())));
    let (onward, kept) = (direct.clone(), copies.clone());
    // It keeps a copy of every command, and holds the first back.
    let relay = Server::bind(SocketAddr::new(hub.listen.ip(), 0), &identity).unwrap();
    let relay = relay.serve::<HubProtocol, _>(move |_, message, responder| {
        let (onward, request) = (onward.clone(), message.head);
        let is_command = matches!(request, Request::Manage { .. });
        let is_held = is_command && kept.lock().is_empty();
        kept.lock().extend(is_command.then(|| request.clone()));
        async move {
            while matches!(request, Request::Attach { .. }) && !responder.is_cancelled() {
                let pulse =
                    Pulse { leader: Leader::Here, milestone: None, roster: None, time: None };
                let (packing, payload) = pack(&Ok(Response::Pulse(pulse)));
                let _ = responder.send(packing, payload, Priority::Waiting).await;
                sleep(Duration::from_millis(100)).await;
            }
            let (packing, payload) = pack(&match is_held || responder.is_cancelled() {
                true => Err(HubError::Failed("cut off".into())),
                false => {
                    unpack(onward.ask(request, Bytes::new(), Priority::Waiting).await.unwrap())
                }
            });
            responder.finish(packing, payload, Priority::Waiting);
        }
    });
    let relay = relay.start();
    let admin = admin_through(&rig, relay.local_addr()).await;
    let grant = |access| admin.manage(Action::Grant { user: "ana".into(), project, access });
    let access = || rights(&rig.view(), &ana.member.id.into()).unwrap().access(project);

    grant(Some(Access::Editor)).await.unwrap_err();
    grant(Some(Access::Viewer)).await.unwrap();
    assert_eq!(access(), Some(Access::Viewer));
    grant(None).await.unwrap();
    let copies = copies.lock().clone();
    for copy in copies {
        direct.ask(copy, Bytes::new(), Priority::Waiting).await.unwrap();
        assert_eq!(access(), None);
    }
    // Those that overtake each other while their senders wait are all carried out.
    futures::future::try_join_all((0..20).map(|_| grant(Some(Access::Editor)))).await.unwrap();
    assert_eq!(access(), Some(Access::Editor));
}

#[tokio::test(flavor = "multi_thread")]
async fn h112_a_batch_that_is_slow_to_cross_is_answered() {
    const CROSSING: Duration = Duration::from_secs(36);
    let rig = Rig::start(1).await;
    let (project, hub) = (make_project(&rig.admin, "film").await, rig.enrolments[0].listen);
    let target = || Vec::from_iter((0..1000).map(|_| rand::random_range(1..=255))).into();
    let save = |number| creation(project, &format!("{number}"), Content::Symlink(target()));
    let batch = Vec::from_iter((0..1000).map(save));
    let began = std::time::Instant::now();
    let uplink = TcpSocket::new_v4().unwrap();
    uplink.set_recv_buffer_size(4096).unwrap();
    uplink.bind(SocketAddr::new(hub.ip(), 0)).unwrap();
    let (address, uplink) = (uplink.local_addr().unwrap(), uplink.listen(8).unwrap());
    tokio::spawn(async move {
        let (mut from_office, mut to_office) = uplink.accept().await?.0.into_split();
        let (mut from_hub, mut to_hub) = TcpStream::connect(hub).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_hub, &mut to_office).await });
        let mut piece = [0; 1024];
        while let bytes @ 1.. = from_office.read(&mut piece).await? {
            if began.elapsed() < CROSSING {
                sleep(Duration::from_millis(50)).await;
            }
            to_hub.write_all(&piece[..bytes]).await?;
        }
        std::io::Result::Ok(())
    });
    commit(&admin_through(&rig, address).await, batch).await;
    assert!(began.elapsed() > CROSSING);
}

#[tokio::test(flavor = "multi_thread")]
async fn a30_a_request_that_arrives_very_late_reserves_and_locks_nothing() {
    use rushes_ledger::{Change, Hold, LockMode, Outcome, Position, limits::TICKET_TERM};
    let rig = Rig::start(1).await;
    let (scope, hub) = (make_project(&rig.admin, "film").await, rig.enrolments[0].listen);
    let uplink = tokio::net::TcpListener::bind((hub.ip(), 0)).await.unwrap();
    let (address, cut) = (uplink.local_addr().unwrap(), Arc::new(tokio::sync::Mutex::new(())));
    let mended = cut.clone();
    tokio::spawn(async move {
        let (mut from_office, mut to_office) = uplink.accept().await?.0.into_split();
        let (mut from_hub, mut to_hub) = TcpStream::connect(hub).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_hub, &mut to_office).await });
        let mut piece = [0; 1024];
        while let bytes @ 1.. = from_office.read(&mut piece).await? {
            drop(mended.lock().await);
            to_hub.write_all(&piece[..bytes]).await?;
        }
        std::io::Result::Ok(())
    });
    let client = admin_through(&rig, address).await;
    let changes = [
        Change::Reserve { scope, term: Duration::from_secs(3600) },
        Change::Lock { file: scope, mode: LockMode::Exclusive, base: None },
        Change::RenewLocks { files: vec![scope] },
    ];
    let requests = changes.map(|change| {
        let mut request = creation(scope, "unused", Content::Empty);
        request.operation.change = change;
        request
    });
    let send = async || client.submit(requests.to_vec(), Position::default()).await.unwrap().value;
    let cut = cut.lock().await;
    let (late, ()) = tokio::join!(send(), async {
        sleep(TICKET_TERM + Duration::from_secs(1)).await;
        drop(cut);
    });
    assert_eq!(late, [const { Outcome::Held(Hold::Late) }; 3]);
    assert!(send().await.iter().all(|it| matches!(it, Outcome::Decided { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn h119_a_follower_tells_its_leaders_time_so_that_every_request_has_a_deadline() {
    let rig = Rig::start(3).await;
    let hub = &rig.enrolments[(rig.leader() + 1) % 3];
    let (identity, role) = (hub.identity().unwrap(), Expect::Role(Role::Hub));
    let follower = Connection::<HubProtocol>::connect(hub.listen, &identity, role).await.unwrap();
    let attach =
        Request::Attach { standing: None, milestone: None, occupant: None, token: Time::ZERO };
    let told = async {
        loop {
            let mut pulses = follower.call(attach.clone(), Bytes::new(), Priority::Waiting);
            if let Ok(Response::Pulse(Pulse { leader: Leader::At(_), time: Some(_), .. })) =
                unpack(pulses.next().await.unwrap())
            {
                return;
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    patiently(told).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn u23_a_command_that_the_bucket_has_not_taken_is_unknown_and_takes_effect_later() {
    let mut rig = Rig::start(1).await;
    let (ana, _) = rig.workstation("ana", false).await;
    rig.stop_store().await;
    let promotion = Action::SetUser { user: "ana".into(), admin: Some(true), all_projects: None };
    let answer = rig.admin.manage(promotion.clone()).await;
    assert!(matches!(answer, Err(HubError::Unknown(_))), "{answer:?}");

    // Its sender gets that same answer if the hub has taken it in just before it noticed.
    let replica = rig.hubs[0].as_ref().unwrap().replica.clone();
    let actor = rig.enrolments[0].member.id.into();
    replica.decide(Command::Manage { actor, action: promotion }).await.unwrap();
    rig.start_store().await;
    until(|| rights(&rig.view(), &ana.member.id.into()).unwrap().admin).await;
}

//! A client that goes without a processor, and a replica that does nothing but pulse.

use std::time::Duration;

use rushes_hub_api::protocol::{HubProtocol, Leader, Pulse, Request, Response, pack};
use rushes_hub_api::{FeedItem, HubClient};
use rushes_ledger::{FileId, Position};
use rushes_wire::{Priority, Server};
use tokio::time::{sleep, timeout};

use crate::rig::{Rig, patiently};

/// The test has one thread, so blocking it stalls the client.
#[tokio::test]
async fn a_client_does_not_take_its_own_stall_for_the_hubs_silence() {
    let mut rig = Rig::start(1).await;
    let (enrolment, _) = rig.workstation("ana", true).await;
    rig.stop(0).await;
    let address = enrolment.hub_addresses(&enrolment.last_roster()).remove(0);
    let _silent = patiently(async {
        loop {
            match std::net::TcpListener::bind(&address) {
                Ok(listener) => break listener,
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
    })
    .await;

    let client = HubClient::for_command(&enrolment).unwrap();
    sleep(Duration::from_millis(50)).await;
    std::thread::sleep(Duration::from_millis(2200));
    sleep(Duration::from_millis(50)).await;
    assert_eq!(client.offline_reason(), None);
    patiently(client.offline()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_that_never_comes_fails_although_the_replica_pulses() {
    let mut rig = Rig::start(1).await;
    rig.stop(0).await;
    let hub = &rig.enrolments[0];
    let server = Server::bind(hub.listen, &hub.identity().unwrap()).unwrap();
    let server = server.serve::<HubProtocol, _>(|_, request, responder| async move {
        while !responder.is_cancelled() {
            if matches!(request.head, Request::Attach { .. }) {
                let pulse =
                    Pulse { leader: Leader::Here, milestone: None, roster: None, time: None };
                let (packing, payload) = pack(&Ok(Response::Pulse(pulse)));
                let _ = responder.send(packing, payload, Priority::Waiting).await;
            }
            sleep(Duration::from_millis(100)).await;
        }
    });
    let _stuck = server.start();

    let client = HubClient::for_command(hub).unwrap();
    patiently(client.online()).await;
    let mut feed = client.follow(Position::default());
    feed.watcher().list(FileId::ROOT);
    let item = timeout(Duration::from_secs(45), feed.next()).await.expect("it hangs");
    assert!(matches!(item, FeedItem::NotListed { folder: FileId::ROOT, .. }), "{item:?}");
}

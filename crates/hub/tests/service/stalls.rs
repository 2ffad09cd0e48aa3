//! A client that goes without a processor.

use std::time::Duration;

use rushes_hub_api::HubClient;
use tokio::time::sleep;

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

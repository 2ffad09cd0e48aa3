//! Offices over real sockets.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::time::Duration;

use rushes_format::{DiskId, MachineId};
use rushes_office::{Office, OfficeConfig};

fn free_address() -> SocketAddr {
    UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap()
}

fn start(dir: &Path, number: u64, address: SocketAddr) -> Office {
    Office::start(OfficeConfig {
        id: MachineId(number),
        office: "soho".into(),
        listen: address,
        advertise: address,
        weight: 1,
        switch: None,
        disk: DiskId(number),
        gossip_key: [1; 32],
        peers_file: dir.join(number.to_string()),
    })
    .unwrap()
}

async fn wait_for_count(office: &Office, count: usize) {
    let mut roster = office.watch();
    let counted = roster.wait_for(|roster| roster.members().len() == count);
    tokio::time::timeout(Duration::from_secs(20), counted).await.unwrap().unwrap();
}

#[tokio::test]
async fn machines_join_leave_return_without_the_hub_and_are_revoked() {
    let dir = tempfile::tempdir().unwrap();
    let first_address = free_address();
    let first = start(dir.path(), 1, first_address);
    let [second, third] = [2, 3].map(|number| start(dir.path(), number, free_address()));
    for office in [&second, &third] {
        office.set_enrolled(vec![(MachineId(1), first_address)], BTreeSet::new());
    }
    for office in [&first, &second, &third] {
        wait_for_count(office, 3).await;
    }

    third.leave().await;
    wait_for_count(&second, 2).await;
    let third = start(dir.path(), 3, free_address());
    wait_for_count(&second, 3).await;

    drop(first);
    wait_for_count(&third, 2).await;
    third.set_enrolled(Vec::new(), BTreeSet::from([MachineId(2)]));
    wait_for_count(&third, 1).await;
}

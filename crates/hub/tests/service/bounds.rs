//! Callers and news of any size leave the hub, and the feed, working.

use std::time::Duration;

use rushes_format::Role;
use rushes_hub_api::FeedItem;
use rushes_hub_api::protocol::{HubProtocol, Request, unpack};
use rushes_ledger::*;
use rushes_wire::{Connection, Expect, Priority};

use crate::rig::*;

fn resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_machine_that_asks_and_then_freezes_costs_the_hub_little_memory() {
    let rig = Rig::start(1).await;
    let (enrolment, client) = rig.workstation("ana", true).await;
    let folder = make_project(&client, "p").await;
    let link = |n: u32| {
        let target: Vec<u8> = (0..4000).map(|_| rand::random_range(1..=255)).collect();
        creation(folder, &n.to_string(), Content::Symlink(target.into()))
    };
    commit(&client, (0..600).map(link).collect()).await;

    let (before, query) = (resident_mib(), Query::List { folder, from: Cursor::default() });
    let list = Request::Query { query: query.clone(), at_least: Position::default(), user: None };
    let ((thaw, frozen), (asked, has_asked)) =
        (std::sync::mpsc::channel::<()>(), tokio::sync::oneshot::channel());
    let machine = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let (address, identity) = (&enrolment.hubs[0], enrolment.identity().unwrap());
            let hub =
                Connection::<HubProtocol>::connect(address, &identity, Expect::Role(Role::Hub));
            let hub = hub.await.unwrap();
            let ask = |_| hub.call(list.clone(), Default::default(), Priority::Waiting);
            let mut calls: Vec<_> = (0..1000).map(ask).collect();
            tokio::time::sleep(Duration::from_millis(50)).await;
            asked.send(()).unwrap();
            let _ = frozen.recv();
            // It was only slow, so it has lost nothing.
            for call in &mut calls[..20] {
                unpack(patiently(call.next()).await.unwrap()).unwrap();
            }
        });
    });
    has_asked.await.unwrap();
    // Reads are taken in order, so these come after all that the hub will do for the other.
    for _ in 0..10 {
        client.query(query.clone(), Position::default()).await.unwrap();
    }
    let grown = resident_mib().saturating_sub(before);
    drop(thaw);
    assert!(grown < 512, "one connection's unsent replies hold {grown} MiB");
    tokio::task::spawn_blocking(|| machine.join().unwrap()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_wants_more_listings_than_a_connection_queues_gets_them_all() {
    const FOLDERS: u64 = 20_000;
    let rig = Rig::start(1).await;
    let (enrolment, _) = rig.workstation("ana", true).await;
    // On one thread, nothing is sent while the wishes pile up.
    let following = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let client = rushes_hub_api::HubClient::for_command(&enrolment).unwrap();
            client.wait_for_hub(PATIENCE).await.unwrap();
            let mut feed = client.follow(Position::default());
            (0..FOLDERS).for_each(|number| feed.watcher().list(FileId::new(9, number)));
            let mut answered = 0;
            while answered < FOLDERS {
                let item = next_news(&mut feed).await;
                answered += u64::from(matches!(
                    item,
                    FeedItem::NotListed { error: rushes_hub_api::HubError::Refused(_), .. }
                ));
            }
        })
    };
    patiently(tokio::task::spawn_blocking(following)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_missed_more_news_than_a_message_holds_is_given_it_in_several() {
    const NOTICES: usize = 360;
    let rig = Rig::start(1).await;
    let (_, client) = rig.workstation("ana", true).await;
    let mut folder = FileId::ROOT;
    for _ in 0..400 {
        folder = make_folder(&client, folder, &"d".repeat(250)).await;
    }
    let (_, other) = rig.workstation("ben", true).await;
    let start = client.catch_up().await.unwrap();
    for batch in Vec::from_iter(0..NOTICES).chunks(20) {
        for (author, target) in [(&client, b"a"), (&other, b"b")] {
            let content = || Content::Symlink(target.to_vec().into());
            let saves = batch.iter().map(|n| creation(folder, &n.to_string(), content()));
            author.submit(saves.collect(), Position::default()).await.unwrap();
        }
    }
    let end = client.catch_up().await.unwrap();

    let mut feed = other.follow(start);
    loop {
        match patiently(feed.next()).await {
            FeedItem::Changes { position, .. } | FeedItem::Reset { position, .. } => {
                if position.index >= end.index {
                    break;
                }
            }
            item => panic!("{item:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn d4_a_cursor_that_is_longer_than_any_key_stops_no_replica() {
    let rig = Rig::start(1).await;
    let folder = make_project(&rig.admin, "film").await;
    let from = || Cursor(vec![b'a'; 70_000].into());
    for query in [
        Query::Members { from: from() },
        Query::List { folder, from: from() },
        Query::Subfolders { folder, from: from() },
    ] {
        let answered = rig.admin.query_or_refusal(query, Position::default()).await;
        assert_eq!(answered.err(), None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn known_bug_h120_new_locks_wait_once_an_outage_has_filled_the_backlog_and_the_status_says_so()
 {
    let mut rig = Rig::start(1).await;
    make_project(&rig.admin, "film").await;
    rig.stop_store().await;
    let replica = &rig.hubs[0].as_ref().unwrap().replica;
    until(|| replica.stall().is_some()).await;
    // These are refused, and take the room of 90,000 locks.
    for _ in 0..17 {
        let (actor, action) =
            (rig.enrolments[0].member.id.into(), Action::SetAddress("a".repeat(8 << 20)));
        replica.decide(Command::Manage { actor, action }).await.unwrap();
    }
    assert!(!replica.grants_locks());
    assert!(replica.stall().unwrap().contains("locks"));
}

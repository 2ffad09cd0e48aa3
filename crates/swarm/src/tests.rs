//! Whole swarms in one process, for the faults that no honest node can be made to show.

use std::collections::HashMap;
use std::future::ready;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rushes_cache::Class;
use rushes_format::{DiskId, ReceiptKey, Sealer, StudioSecret, VerifiedBlock};
use rushes_office::{OfficeConfig, Roster, Slot};
use rushes_store::{Backend, Bucket};
use rushes_wire::testing::TestStudio;
use rushes_wire::{Listener, Message, Priority, Responder};
use tokio::sync::watch;
use tokio::time::timeout;

use super::*;
use crate::protocol::{Contact, Peers, Request, Response};

mod enclosed;
mod guesses;
mod offline;
mod referrals;
mod warming;

struct Rig {
    studio: TestStudio,
    folder: tempfile::TempDir,
    store: Listener,
    offices: Vec<(Office, SocketAddr)>,
    /// For the machines that join next.
    is_virtual: bool,
    cache_bytes: u64,
}

impl Rig {
    async fn start() -> Self {
        let (studio, folder) = (TestStudio::new(), tempfile::tempdir().unwrap());
        let bucket = Bucket::open(&Backend::Folder(folder.path().join("bucket"))).await.unwrap();
        let server = Server::bind("127.0.0.1:0".parse().unwrap(), &studio.store()).unwrap();
        let store =
            rushes_store::serve(server, bucket, ReceiptKey([1; 32]), Default::default(), None)
                .start();
        Self {
            studio,
            folder,
            store,
            offices: Vec::new(),
            is_virtual: false,
            cache_bytes: 256 << 20,
        }
    }

    fn store_client(&self, identity: Identity) -> StoreClient {
        StoreClient::start(identity, watch::channel(vec![self.store.local_addr().to_string()]).1)
    }

    async fn stored_blocks(&self, count: usize) -> Vec<VerifiedBlock> {
        let mut content = vec![0; count << 20];
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut content);
        let (_, blocks) = Sealer::new(StudioSecret([1; 32])).seal_file(&content);
        let client = self.store_client(self.studio.workstation("leith"));
        for block in &blocks {
            client.put(block, Due::Save).await.unwrap();
        }
        blocks
    }

    fn join_gossip(&mut self) -> (Identity, Office, SocketAddr) {
        let identity = self.studio.workstation("soho");
        // An address of its own, so that no other test takes the port before it is bound again.
        let host = [127, rand::random_range(254..=255), rand::random(), rand::random_range(1..255)];
        let listen = TcpListener::bind(SocketAddr::from((host, 0))).unwrap().local_addr().unwrap();
        let disk = DiskId(identity.id().0);
        let office = Office::start(OfficeConfig {
            id: identity.id(),
            office: "soho".into(),
            listen,
            advertise: listen,
            weight: 1,
            switch: None,
            disk: if self.is_virtual { rushes_office::guest(disk) } else { disk },
            gossip_key: [2; 32],
            peers_file: self.folder.path().join(format!("{}.peers", identity.id())),
        });
        let office = office.unwrap();
        self.offices.push((office.clone(), listen));
        (identity, office, listen)
    }

    fn honest_machine(&mut self) -> Swarm {
        let (identity, office, listen) = self.join_gossip();
        let cache =
            Cache::open(&self.folder.path().join(identity.id().to_string()), self.cache_bytes)
                .unwrap();
        let store = self.store_client(identity.clone());
        let settings = Settings { lan_first: true, ..Settings::default() };
        Swarm::start(Parts { identity, listen, cache, office, store, settings }).unwrap()
    }

    /// Claims to have every block, and sends `bytes` for each.
    fn lying_machine(&mut self, bytes: Bytes) -> Listener {
        let (identity, _, address) = self.join_gossip();
        let me = Contact { id: identity.id(), address };
        let lie = move |_, request: Message<Request>, responder: Responder<Peers>| {
            let (response, payload) = match request.head {
                Request::Ask { .. } => (Response::naming(me, false), Bytes::new()),
                Request::Get { .. } => (Response::Block, bytes.clone()),
                _ => (Response::Yes, Bytes::new()),
            };
            async move { responder.finish(response, payload, Priority::Waiting) }
        };
        Server::bind(address, &identity).unwrap().serve(lie).start()
    }

    /// Is alive and has nothing, and never answers an ask, as if it were waiting for the asker.
    fn waiting_machine(&mut self) -> Listener {
        let (identity, _, address) = self.join_gossip();
        let wait = |_, request: Message<Request>, responder: Responder<Peers>| async move {
            match request.head {
                Request::Ask { .. } => responder.cancelled().await,
                _ => responder.finish(Response::No, Bytes::new(), Priority::Waiting),
            }
        };
        Server::bind(address, &identity).unwrap().serve(wait).start()
    }

    async fn wait_until_all_have_met(&self) {
        let addresses: Vec<_> =
            self.offices.iter().map(|(office, at)| (office.id(), *at)).collect();
        self.offices
            .iter()
            .for_each(|(office, _)| office.set_enrolled(addresses.clone(), [].into()));
        for (office, _) in &self.offices {
            let mut rosters = office.watch();
            let met = rosters.wait_for(|roster| roster.members().len() == addresses.len());
            timeout(Duration::from_secs(60), met).await.unwrap().unwrap();
        }
    }
}

async fn all_fetch(machines: &[Swarm], blocks: &[VerifiedBlock]) {
    for block in blocks {
        let fetches: Vec<_> =
            machines.iter().map(|swarm| swarm.fetch(block.id(), Due::NEXT)).collect();
        for fetch in fetches {
            assert_eq!(fetch.await.as_ref(), Ok(block));
        }
    }
}

fn pulled_bytes(machines: &[Swarm]) -> u64 {
    machines.iter().map(|swarm| swarm.traffic().pulled.bytes()).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn r6_peers_that_send_wrong_or_short_bytes_cost_neither_a_read_nor_a_second_pull() {
    let mut rig = Rig::start().await;
    let blocks = rig.stored_blocks(24).await;
    let machines: Vec<_> = (0..4).map(|_| rig.honest_machine()).collect();
    let _liars = [blocks[0].bytes().clone(), blocks[1].bytes().slice(..1000)]
        .map(|bytes| rig.lying_machine(bytes));
    rig.wait_until_all_have_met().await;
    all_fetch(&machines, &blocks[2..]).await;
    let stored_bytes: usize = blocks[2..].iter().map(|block| block.bytes().len()).sum();
    assert_eq!(pulled_bytes(&machines), stored_bytes as u64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_block_that_nobody_has_fails_for_every_reader_and_names_the_cause() {
    let mut rig = Rig::start().await;
    let machines: Vec<_> = (0..3).map(|_| rig.honest_machine()).collect();
    rig.wait_until_all_have_met().await;
    let id = BlockId([9; 32]);
    let fetches: Vec<_> = machines.iter().map(|swarm| swarm.fetch(id, Due::NOW)).collect();
    for fetch in fetches {
        assert_eq!(fetch.await, Err(FetchError { id, cause: Cause::Missing }));
    }
}

/// A block whose keeper is `keeper`.
fn kept_by(keeper: MachineId, reader: &Swarm, blocks: Vec<VerifiedBlock>) -> VerifiedBlock {
    let roster = reader.office().roster();
    let is_kept = |block: &VerifiedBlock| roster.keeper(Slot::of(block.id())).unwrap().id == keeper;
    blocks.into_iter().find(is_kept).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_keeper_that_answers_probes_but_has_lost_an_ask_is_asked_again_with_no_break() {
    let mut rig = Rig::start().await;
    let (blocks, reader) = (rig.stored_blocks(32).await, rig.honest_machine());
    let (identity, _, address) = rig.join_gossip();
    let me = Contact { id: identity.id(), address };
    let bytes: HashMap<_, _> = blocks.iter().map(|it| (it.id(), it.bytes().clone())).collect();
    let lost_ask = Mutex::new(None);
    let forget = move |_, request: Message<Request>, responder: Responder<Peers>| {
        let (response, payload) = match (request.head, &mut *lost_ask.lock()) {
            (Request::Ask { .. }, lost @ None) => {
                *lost = Some(responder);
                return ready(());
            }
            // A keeper drops its pull as soon as no ask is open.
            (Request::Ask { .. }, Some(lost)) if lost.cancelled().now_or_never().is_none() => {
                (Response::naming(me, false), Bytes::new())
            }
            (Request::Get { id, .. }, _) => (Response::Block, bytes[&id].clone()),
            _ => (Response::No, Bytes::new()),
        };
        responder.finish(response, payload, Priority::Waiting);
        ready(())
    };
    // It listens before they meet, or the reader's first dial could be refused.
    let _keeper = Server::bind(address, &identity).unwrap().serve(forget).start();
    rig.wait_until_all_have_met().await;
    let block = kept_by(me.id, &reader, blocks);
    let fetch = reader.fetch(block.id(), Due::NOW);
    assert_eq!(timeout(Duration::from_secs(20), fetch).await.expect("it hangs"), Ok(block));
    assert_eq!(pulled_bytes(&[reader]), 0);
}

/// A keeper that wakes from a freeze may read a reader's abandoned connection after its new one,
/// and a search that was dropped may report its block after a new one has begun.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_ask_that_a_stale_message_from_the_same_reader_displaces_is_still_answered() {
    let mut rig = Rig::start().await;
    let (reader, keeper) = (rig.honest_machine(), rig.honest_machine());
    rig.wait_until_all_have_met().await;
    let keeper = Contact::from(reader.office().roster().member(keeper.id()).unwrap());
    let connection = reader.0.links.connect(keeper).await.unwrap();
    let (id, due) = (BlockId([9; 32]), Due::NOW);
    let ask = || Request::Ask { id, due, avoided: Default::default() };
    for stale in [ask(), Request::Got { id, block_bytes: 1 }] {
        let mut live = connection.call(ask(), Bytes::new(), Priority::Waiting);
        let _stale = connection.call(stale, Bytes::new(), Priority::Waiting);
        let answer = timeout(Duration::from_secs(20), live.next()).await;
        assert!(matches!(answer.expect("no answer").unwrap().head, Response::No));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_that_never_report_their_blocks_hold_a_source_only_for_a_lease() {
    let mut rig = Rig::start().await;
    let keeper = rig.honest_machine();
    let readers = [(); 5].map(|()| rig.honest_machine());
    rig.wait_until_all_have_met().await;
    let id = kept_by(keeper.id(), &keeper, rig.stored_blocks(96).await).id();
    let keeper = Contact::from(keeper.office().roster().member(keeper.id()).unwrap());
    for reader in readers {
        let ask = Request::Ask { id, due: Due::NOW, avoided: Default::default() };
        let asking = reader.0.links.ask(keeper, ask, Bytes::new(), Priority::Waiting);
        let answer = timeout(Duration::from_secs(20), asking).await.expect("no answer");
        assert!(matches!(answer.unwrap().head, Response::From { .. }));
    }
}

/// A restart loses the order in which blocks came, so holders may disagree on which are oldest.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn holders_whose_oldest_blocks_are_each_others_to_archive_do_not_wait_for_each_other() {
    let mut rig = Rig::start().await;
    let machines = [rig.honest_machine(), rig.honest_machine()];
    rig.wait_until_all_have_met().await;
    let (roster, sealer) = (machines[0].office().roster(), Sealer::new(StudioSecret([1; 32])));
    let kept_by = |swarm: &Swarm| -> Vec<VerifiedBlock> {
        let blocks = (0u32..).flat_map(|number| sealer.seal_file(&number.to_le_bytes()).1);
        let is_its =
            |block: &_| roster.rank(Slot::of(VerifiedBlock::id(block)), swarm.id()) == Some(0);
        blocks.filter(is_its).take(MAX_BLOCKS_PER_PASS).collect()
    };
    // No block is archived while it is lent, which lets both disks fill first.
    let blocks = machines.each_ref().map(kept_by);
    let mut loans = Vec::new();
    for (swarm, order) in machines.iter().zip([[1, 0], [0, 1]]) {
        for block in order.iter().flat_map(|&keeper| &blocks[keeper]) {
            loans.push(swarm.lend(block));
            swarm.cache().protect(block, Class::Kept).unwrap();
        }
    }
    drop(loans);
    let archived = async {
        while machines.iter().any(|swarm| swarm.cache().usage().protected_blocks > 0) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(30), archived).await.expect("never archived");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn dialling_a_frozen_machine_ends_as_soon_as_it_leaves_the_roster() {
    let (identity, office, _) = Rig::start().await.join_gossip();
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let links = links::Links::new(identity, office);
    let peer = Contact { id: MachineId(1), address: frozen.local_addr().unwrap() };
    let mut dialling = std::pin::pin!(links.connect(peer));
    assert!(futures::poll!(&mut dialling).is_pending());
    links.keep_only(&Roster::new(Vec::new()));
    assert!(timeout(Duration::from_secs(2), dialling).await.expect("it dials on").is_err());
}

/// Only a peer's current link is probed, so nothing else would end such a call.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_call_ends_with_its_link_even_one_that_was_still_dialling() {
    let mut rig = Rig::start().await;
    let (identity, office, _) = rig.join_gossip();
    let (links, mute) = (links::Links::new(identity, office), rig.studio.workstation("soho"));
    let ignore = |_, _, responder: Responder<Peers>| async move { responder.cancelled().await };
    let server = Server::bind("127.0.0.1:0".parse().unwrap(), &mute).unwrap().serve(ignore).start();
    let peer = Contact { id: mute.id(), address: server.local_addr() };
    let leave = || links.keep_only(&Roster::new(Vec::new()));
    let move_away = || links.sound_out(Contact { address: rig.store.local_addr(), ..peer });
    for end_link in [&leave as &dyn Fn(), &move_away] {
        let asking = links.ask(peer, Request::Ping, Bytes::new(), Priority::Waiting);
        let mut asking = std::pin::pin!(asking);
        assert!(futures::poll!(&mut asking).is_pending());
        end_link();
        let ended = timeout(Duration::from_secs(20), asking).await;
        assert!(ended.expect("the call outlived its link").is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_becomes_the_keeper_during_its_search_stops_waiting_for_the_others() {
    let mut rig = Rig::start().await;
    let blocks = rig.stored_blocks(48).await;
    let _others = [(); 4].map(|()| rig.waiting_machine());
    let swarm = rig.honest_machine();
    rig.wait_until_all_have_met().await;
    let rank =
        |roster: &Roster, block: &VerifiedBlock| roster.rank(Slot::of(block.id()), swarm.id());
    let block = blocks.iter().find(|it| rank(&swarm.office().roster(), it) == Some(0)).unwrap();

    swarm.office().set_slow(true).await;
    swarm.office().watch().wait_for(|roster| rank(roster, block) != Some(0)).await.unwrap();
    let fetch = swarm.fetch(block.id(), Due::NEXT);
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(fetch.outcome().is_none());
    swarm.office().set_slow(false).await;
    // Waiting out each of the four would take eight seconds.
    assert_eq!(timeout(Duration::from_secs(3), fetch).await.unwrap().as_ref(), Ok(block));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_holder_that_claims_blocks_and_never_archives_them_is_passed_over() {
    let mut rig = Rig::start().await;
    let (holder, (identity, _, address)) = (rig.honest_machine(), rig.join_gossip());
    let claim = |_, request: Message<Request>, responder: Responder<Peers>| {
        let response = match request.head {
            Request::Upkeep(upkeep::Request::Check(ids, _)) => {
                let standing = rushes_cache::Standing { class: Class::Kept, protected: true };
                Response::Upkeep(upkeep::Response::Checked(upkeep::Checked {
                    disk: DiskId(1),
                    is_leaving: false,
                    reaches_store: true,
                    archived_count: 7,
                    is_paced: false,
                    standings: vec![Some(standing); ids.len()],
                }))
            }
            _ => Response::Upkeep(upkeep::Response::Noted),
        };
        responder.finish(response, Bytes::new(), Priority::Waiting);
        ready(())
    };
    let _stuck = Server::bind(address, &identity).unwrap().serve(claim).start();
    rig.wait_until_all_have_met().await;
    let sealer = Sealer::new(StudioSecret([1; 32]));
    let blocks = (0u32..64).flat_map(|number| sealer.seal_file(&number.to_le_bytes()).1).collect();
    let block = kept_by(identity.id(), &holder, blocks);
    holder.cache().protect(&block, Class::Kept).unwrap();
    let archived = async {
        while holder.store().missing(&[block.id()]).await != Ok(Vec::new()) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(30), archived).await.expect("never archived");
}

/// Has each read of a cached block take `time`, as on a disk with no page cache before it.
fn slow_down(cache: std::path::PathBuf, block: VerifiedBlock, time: Duration) {
    let mut copies = rushes_cache::inspection::copies_in(&cache).into_iter();
    let path = copies.find(|copy| copy.id == block.id() && copy.offset == 0).unwrap().path;
    let next = cache.join(block.id().to_string());
    let make =
        |path: &_| std::process::Command::new("mkfifo").arg::<&std::path::Path>(path).status();
    std::fs::remove_file(&path).and_then(|()| make(&path)).unwrap();
    std::thread::spawn(move || -> std::io::Result<()> {
        loop {
            make(&next)?;
            let mut pipe = std::fs::File::options().write(true).open(&path)?;
            std::fs::rename(&next, &path)?;
            let bytes = block.bytes().clone();
            std::thread::spawn(move || {
                std::thread::sleep(time);
                std::io::Write::write_all(&mut pipe, &bytes)
            });
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_block_that_the_store_has_lost_is_read_from_a_holder_whose_disk_is_slow() {
    let mut rig = Rig::start().await;
    let (reader, holder) = (rig.honest_machine(), rig.honest_machine());
    rig.wait_until_all_have_met().await;
    let sealer = Sealer::new(StudioSecret([1; 32]));
    let blocks = (0u32..64).flat_map(|number| sealer.seal_file(&number.to_le_bytes()).1).collect();
    let block = kept_by(reader.id(), &reader, blocks);
    holder.cache().put(&block, Class::Kept).unwrap();
    let cache = rig.folder.path().join(holder.id().to_string());
    slow_down(cache, block.clone(), Duration::from_millis(1500));
    assert_eq!(reader.fetch(block.id(), Due::NOW).await, Ok(block));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_save_commits_on_the_word_of_virtual_machines_whose_computers_are_unknown() {
    let mut rig = Rig::start().await;
    let [author, _first, _second] = [(); 3].map(|()| rig.honest_machine());
    rig.is_virtual = true;
    let _guests = [(); 3].map(|()| rig.honest_machine());
    rig.wait_until_all_have_met().await;
    assert!(!author.may_commit_lan_first(1 << 30));
    rig.is_virtual = false;
    let _third = rig.honest_machine();
    rig.wait_until_all_have_met().await;
    assert!(author.may_commit_lan_first(1 << 30));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_is_pulled_in_its_keepers_place_is_the_offices_first_copy() {
    let mut rig = Rig::start().await;
    let (blocks, reader) = (rig.stored_blocks(16).await, rig.honest_machine());
    let _keeper = rig.waiting_machine();
    rig.wait_until_all_have_met().await;
    for id in blocks.iter().map(VerifiedBlock::id) {
        reader.pull(id, watch::channel(Due::NOW).1, rushes_store::Referral::Refused).await.unwrap();
        while !reader.cache().contains(id) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(reader.cache().standing(id), Some(Class::First.into()));
    }
}

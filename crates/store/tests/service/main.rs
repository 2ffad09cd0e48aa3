//! The store over a local folder, through its client.

mod barring;
mod faults;
mod health;
mod log;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rand::{RngCore, SeedableRng};
use rushes_format::{BlockId, FileRef, MachineId, ReceiptKey, Sealer, StudioSecret, VerifiedBlock};
use rushes_store::{
    Backend, Bucket, Meter, Pulled, Referral, StoreClient, StoreError, Walked, serve,
};
use rushes_wire::testing::TestStudio;
use rushes_wire::{Due, Listener, Server};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

const KEY: ReceiptKey = ReceiptKey([7; 32]);

struct Rig {
    folder: tempfile::TempDir,
    listener: Listener,
    client: StoreClient,
    studio: TestStudio,
    meter: Meter,
}

impl Rig {
    async fn start() -> Self {
        let (studio, folder) = (TestStudio::new(), tempfile::tempdir().unwrap());
        let bucket = Bucket::open(&Backend::Folder(folder.path().into())).await.unwrap();
        let server = Server::bind("127.0.0.1:0".parse().unwrap(), &studio.store()).unwrap();
        let meter = Meter::default();
        let listener = serve(server, bucket, KEY, meter.clone(), None).start();
        let addresses = watch::channel(vec![listener.local_addr().to_string()]).1;
        let client = StoreClient::start(studio.workstation("soho"), addresses);
        Self { folder, listener, client, studio, meter }
    }

    fn machine_in(&self, office: &str) -> (MachineId, StoreClient) {
        let identity = self.studio.workstation(office);
        let addresses = watch::channel(vec![self.listener.local_addr().to_string()]).1;
        (identity.id(), StoreClient::start(identity, addresses))
    }

    async fn pull(&self, id: BlockId) -> Result<VerifiedBlock, StoreError> {
        match self
            .client
            .pull(id, watch::channel(Due::NOW).1, Referral::Refused, &Default::default())
            .await?
        {
            Pulled::Block(block) => Ok(block),
            Pulled::SentTo(holder) => panic!("it was referred to {holder}"),
        }
    }

    async fn put(&self, blocks: &[VerifiedBlock]) {
        for block in blocks {
            self.client.put(block, Due::Save).await.unwrap();
        }
    }

    fn file_of(&self, id: BlockId) -> PathBuf {
        self.folder.path().join(format!("v1/blocks/{:02x}/{id}", id.0[0]))
    }
}

fn file(bytes: usize) -> (FileRef, Vec<VerifiedBlock>) {
    let mut content = vec![0; bytes];
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut content);
    Sealer::new(StudioSecret([1; 32])).seal_file(&content)
}

#[tokio::test]
async fn a_receipt_is_given_only_for_a_whole_tree() {
    let (rig, (file, blocks)) = (Rig::start().await, file(5 << 20));
    rig.put(&blocks[1..]).await;
    let walked = rig.client.receipt(file.root).await.unwrap();
    assert!(matches!(walked, Walked::Missing(ids) if ids == [blocks[0].id()]));
    rig.put(&blocks[..1]).await;
    let walked = rig.client.receipt(file.root).await.unwrap();
    assert!(matches!(walked, Walked::Whole(receipt) if KEY.confirms(file.root, &receipt)));
    for block in &blocks {
        assert_eq!(rig.pull(block.id()).await.as_ref(), Ok(block));
    }
}

#[tokio::test]
async fn a_damaged_block_is_never_served_and_is_replaced_while_the_reader_waits() {
    let (rig, (_, blocks)) = (Rig::start().await, file(2 << 20));
    let id = blocks[0].id();
    rig.put(&blocks).await;
    std::fs::write(rig.file_of(id), b"rot").unwrap();
    let holder = async {
        assert_eq!(rig.client.wanted().await, Ok(vec![id]));
        rig.put(&blocks[..1]).await;
    };
    assert_eq!(tokio::join!(rig.pull(id), holder).0.as_ref(), Ok(&blocks[0]));
}

#[tokio::test]
async fn saving_a_block_again_mends_damage_that_nobody_had_noticed() {
    let (rig, (file, blocks)) = (Rig::start().await, file(2 << 20));
    rig.put(&blocks).await;
    std::fs::write(rig.file_of(blocks[0].id()), b"rot").unwrap();
    rig.put(&blocks).await;
    assert!(matches!(rig.client.verify(rand::random(), file.root).await, Ok(Walked::Whole(_))));
}

#[tokio::test]
async fn a_second_pull_from_one_office_is_told_who_has_the_block_unless_it_objects() {
    let (rig, (_, blocks)) = (Rig::start().await, file(1 << 20));
    rig.put(&blocks).await;
    let [(first, a), (second, b), (_, elsewhere)] =
        ["soho", "soho", "leith"].map(|it| rig.machine_in(it));
    let pull = async |client: &StoreClient, referral| {
        client
            .pull(blocks[0].id(), watch::channel(Due::NOW).1, referral, &Default::default())
            .await
            .unwrap()
    };
    let (block, welcome) =
        (Pulled::Block(blocks[0].clone()), || Referral::Welcome { doubted: vec![] });
    // The store hears that a block has arrived a moment after its machine has it.
    let has_sent = async |copies: usize| {
        let bytes = (copies * blocks[0].bytes().len()) as u64;
        while rig.meter.by_office()["soho"].down.bytes_total < bytes {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    assert_eq!(pull(&a, welcome()).await, block);
    has_sent(1).await;
    assert_eq!(pull(&b, welcome()).await, Pulled::SentTo(first));
    assert_eq!(pull(&elsewhere, welcome()).await, block);
    assert_eq!(pull(&b, Referral::Refused).await, block);
    has_sent(2).await;
    assert_eq!(pull(&a, welcome()).await, Pulled::SentTo(second));
}

#[tokio::test]
async fn a_pull_that_is_abandoned_at_any_moment_and_made_again_gives_the_right_block() {
    let (rig, (_, blocks)) = (Rig::start().await, file(8 << 20));
    rig.put(&blocks).await;
    for (polls, block) in (0..64).zip(blocks.iter().cycle()) {
        let (abandoned, urgency) = (CancellationToken::new(), watch::channel(Due::Warming).1);
        let abandon = async {
            for _ in 0..polls {
                tokio::task::yield_now().await;
            }
            abandoned.cancel();
        };
        let pull = rig.client.pull(block.id(), urgency, Referral::Refused, &abandoned);
        match tokio::join!(pull, abandon).0 {
            Ok(pulled) => assert_eq!(pulled, Pulled::Block(block.clone())),
            Err(error) => assert_eq!(error, StoreError::NotFound),
        }
        assert_eq!(rig.pull(block.id()).await.as_ref(), Ok(block));
    }
}

#[tokio::test]
async fn a_relieving_pull_goes_ahead_only_beside_another_and_one_of_them_gets_the_block() {
    let (rig, (_, blocks)) = (Rig::start().await, file(1 << 20));
    let (id, [(_, keeper), (_, stand_in)]) =
        (blocks[0].id(), ["soho"; 2].map(|it| rig.machine_in(it)));
    let pull = async |client: &StoreClient, id, referral| {
        client.pull(id, watch::channel(Due::NOW).1, referral, &Default::default()).await
    };
    rig.put(&blocks[1..]).await;
    assert_eq!(
        pull(&stand_in, blocks[1].id(), Referral::Relieving).await,
        Err(StoreError::NotFound)
    );

    // The bucket lacks the block, so the keeper's pull stays open.
    let relieving = async {
        assert_eq!(rig.client.wanted().await, Ok(vec![id]));
        let storing = async {
            while rig.client.wanted().await.unwrap().len() < 2 {}
            rig.put(&blocks[..1]).await;
        };
        tokio::join!(pull(&stand_in, id, Referral::Relieving), storing).0
    };
    let pulling = pull(&keeper, id, Referral::Welcome { doubted: vec![] });
    let outcomes: [_; 2] = tokio::join!(pulling, relieving).into();
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    assert!(outcomes.contains(&Ok(Pulled::Block(blocks[0].clone()))));
}

#[tokio::test]
async fn a_block_that_three_machines_offer_together_is_sent_by_one() {
    let (rig, (_, blocks)) = (Rig::start().await, file(1 << 20));
    let [(_, a), (_, b), (_, c)] = ["soho"; 3].map(|office| rig.machine_in(office));
    let block = blocks.iter().max_by_key(|block| block.bytes().len()).unwrap();
    let put = async |client: StoreClient| client.put(block, Due::Save).await.unwrap();
    tokio::join!(put(a), put(b), put(c));
    assert_eq!(rig.meter.by_office()["soho"].up.bytes_total, block.bytes().len() as u64);
}

#[tokio::test]
async fn e50_more_objects_are_listed_than_one_message_holds() {
    let rig = Rig::start().await;
    let folder = rig.folder.path().join("v1/objects");
    std::fs::create_dir_all(&folder).unwrap();
    let names = Vec::from_iter((0..8192).map(|number| format!("hub-{number:0196}")));
    names.iter().for_each(|name| std::fs::write(folder.join(name), "").unwrap());
    let addresses = watch::channel(vec![rig.listener.local_addr().to_string()]).1;
    let hub = StoreClient::start(rig.studio.hub(), addresses);
    assert!(hub.list_objects("hub-").await.unwrap() == names);
}

#[tokio::test]
async fn a_workstation_may_not_touch_the_backups() {
    let rig = Rig::start().await;
    let refusal = rig.client.list_objects("").await.unwrap_err();
    assert!(refusal.to_string().contains("only the hub"), "{refusal}");
}

#[tokio::test]
async fn a_store_that_has_gone_fails_requests_promptly() {
    let Rig { listener, client, folder: _folder, .. } = Rig::start().await;
    assert_eq!(client.missing(&[BlockId([0; 32])]).await, Ok(vec![BlockId([0; 32])]));
    listener.stop().await;
    let start = Instant::now();
    assert_eq!(client.missing(&[BlockId([0; 32])]).await, Err(StoreError::Unreachable));
    assert!(start.elapsed() < Duration::from_secs(2));
}

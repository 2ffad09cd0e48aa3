//! B3: a receipt is about the bucket as it is now, and good copies mend what it has lost.

use std::fs;
use std::path::Path;
use std::process::Command;

use rushes_store::Reach;
use tokio::time::timeout;

use super::*;

const PATIENCE: Duration = Duration::from_secs(20);

async fn is_asked_for(rig: &Rig, id: BlockId) -> bool {
    timeout(PATIENCE, rig.client.damaged().wait_for(|ids| ids.contains(&id))).await.is_ok()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn nothing_is_written_or_vouched_for_where_the_bucket_used_to_be() {
    let (rig, (file, blocks)) = (Rig::start().await, file(3 << 20));
    let (bucket, elsewhere) = (rig.folder.path().join("v1"), rig.folder.path().join("unmounted"));
    rig.put(&blocks[1..]).await;
    fs::rename(&bucket, &elsewhere).unwrap();
    let mut put = std::pin::pin!(rig.client.put(&blocks[0], Due::Save));
    let mut reach = rig.client.reach();
    tokio::select! {
        stored = &mut put => panic!("with no bucket, it said {stored:?}"),
        _ = reach.wait_for(|reach| *reach == Reach::Away) => {}
    }
    assert!(!bucket.exists() && rig.client.receipt(file.root).await.is_err());
    fs::rename(&elsewhere, &bucket).unwrap();
    put.await.unwrap();
    assert!(rig.file_of(blocks[0].id()).exists());
}

#[tokio::test]
async fn a_block_that_has_vanished_gets_no_receipt_and_is_asked_for() {
    let (rig, (file, blocks)) = (Rig::start().await, file(3 << 20));
    rig.put(&blocks).await;
    for (way, lost) in blocks.iter().take(3).enumerate() {
        assert!(matches!(rig.client.receipt(file.root).await, Ok(Walked::Whole(_))));
        fs::remove_file(rig.file_of(lost.id())).unwrap();
        let walked = match way {
            0 => rig.client.receipt(file.root).await,
            1 => rig.client.receipt_of_upload(file.root, None).await,
            _ => rig.client.missing(&[lost.id()]).await.map(Walked::Missing),
        };
        assert!(matches!(&walked, Ok(Walked::Missing(ids)) if *ids == [lost.id()]), "{walked:?}");
        assert!(is_asked_for(&rig, lost.id()).await);
        rig.put(std::slice::from_ref(lost)).await;
    }
}

#[tokio::test]
async fn verify_asks_for_blocks_that_are_missing_or_unreadable_and_goes_on() {
    let (rig, (file, blocks)) = (Rig::start().await, file(3 << 20));
    rig.put(&blocks).await;
    let lost = [blocks[0].id(), blocks[1].id()];
    lost.iter().for_each(|id| fs::remove_file(rig.file_of(*id)).unwrap());
    // Reading it fails as reading a bad sector does.
    std::os::unix::fs::symlink(lost[1].to_string(), rig.file_of(lost[1])).unwrap();
    let walked = rig.client.verify(rand::random(), file.root).await;
    assert!(matches!(&walked, Ok(Walked::Missing(ids)) if *ids == lost), "{walked:?}");
    assert!(is_asked_for(&rig, lost[0]).await && is_asked_for(&rig, lost[1]).await);
    rig.put(&blocks[..2]).await;
    assert!(matches!(rig.client.verify(rand::random(), file.root).await, Ok(Walked::Whole(_))));
}

#[tokio::test]
async fn a_block_that_a_reader_waits_for_is_asked_for_however_many_are_damaged() {
    let (rig, (_, blocks)) = (Rig::start().await, file(4 << 20));
    for batch in (0..8000u32).collect::<Vec<_>>().chunks(100) {
        let ids = batch.iter().map(|number| BlockId::of(&number.to_le_bytes()));
        let verify = async |id| {
            fs::create_dir_all(rig.file_of(id).with_file_name("")).unwrap();
            fs::write(rig.file_of(id), "rot").unwrap();
            rig.client.verify(rand::random(), id).await.unwrap();
        };
        futures::future::join_all(ids.map(verify)).await;
    }
    for block in &blocks {
        let keeper = async {
            assert!(is_asked_for(&rig, block.id()).await);
            rig.put(std::slice::from_ref(block)).await;
        };
        assert_eq!(tokio::join!(rig.pull(block.id()), keeper).0.as_ref(), Ok(block));
    }
}

#[tokio::test]
async fn pulls_of_blocks_that_are_not_in_yet_hold_up_no_other() {
    let (rig, (_, blocks)) = (Rig::start().await, file(1 << 20));
    rig.put(&blocks).await;
    let absent = (0..300u32).map(|number| Box::pin(rig.pull(BlockId::of(&number.to_le_bytes()))));
    let other = async {
        while rig.client.wanted().await.unwrap().len() < 192 {}
        rig.pull(blocks[0].id()).await
    };
    tokio::select! {
        biased;
        _ = futures::future::select_all(absent) => panic!("it waited until they gave up"),
        pulled = other => assert_eq!(pulled.as_ref(), Ok(&blocks[0])),
    }
}

#[tokio::test]
async fn an_older_copy_that_takes_the_buckets_place_gives_no_receipt() {
    let (rig, (file, blocks)) = (Rig::start().await, file(3 << 20));
    let at = |name| rig.folder.path().join(name);
    copy(&at("v1"), &at("backup"));
    rig.put(&blocks).await;
    // A second stamp is begun only once the first is recorded.
    let stamp_count = || fs::read_dir(at("v1/stamps")).map_or(0, Iterator::count);
    let began = Instant::now();
    while stamp_count() < 2 && began.elapsed() < PATIENCE {
        rig.put(&blocks[blocks.len() - 1..]).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    copy(&at("v1/blocks"), &at("backup"));
    fs::rename(at("v1"), at("real")).unwrap();
    fs::rename(at("backup"), at("v1")).unwrap();
    let walked = rig.client.receipt(file.root).await;
    assert!(walked.is_err(), "{walked:?}");
}

#[tokio::test]
async fn an_older_copy_that_has_been_accepted_once_stays_accepted() {
    let (folder, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (backend, path) = (Backend::Folder(folder.path().into()), data.path().join("stamp"));
    let (id, stamp) = (Bucket::open(&backend).await.unwrap().id().to_owned(), "ab".repeat(16));
    fs::write(&path, format!("{id} {stamp}\n")).unwrap();
    for (waived, is_accepted) in [(None, false), (Some(stamp), true), (None, true)] {
        let stamp_file = rushes_store::StampFile { path: path.clone(), waived };
        assert_eq!(Bucket::open_stamped(&backend, Some(stamp_file)).await.is_ok(), is_accepted);
    }
}

#[tokio::test]
async fn a_small_change_to_a_large_file_gets_no_receipt_over_a_lost_block() {
    let (rig, (file, blocks)) = (Rig::start().await, file(300 << 20));
    let store = async |block| rig.client.put(block, Due::Save).await.unwrap();
    futures::future::join_all(blocks.iter().map(store)).await;
    assert!(matches!(rig.client.receipt(file.root).await, Ok(Walked::Whole(_))));
    fs::remove_file(rig.file_of(blocks[100].id())).unwrap();
    let walked = rig.client.receipt_of_upload(file.root, None).await.unwrap();
    assert!(matches!(walked, Walked::Missing(_)), "it vouches for a block that is gone");
}

#[tokio::test]
async fn a_block_that_has_been_cut_short_or_written_over_gets_no_receipt() {
    let (rig, (file, blocks)) = (Rig::start().await, file(3 << 20));
    rig.put(&blocks).await;
    let write = |block: &VerifiedBlock, bytes: &[u8]| {
        fs::write(rig.file_of(block.id()), bytes).unwrap();
        // The file system's clock may not have moved yet.
        let written = fs::File::open(rig.file_of(block.id())).unwrap();
        written.set_modified(std::time::SystemTime::UNIX_EPOCH).unwrap();
    };
    write(&blocks[0], &blocks[0].bytes()[..10]);
    write(&blocks[1], &vec![0; blocks[1].bytes().len()]);
    write(&blocks[2], blocks[2].bytes());
    let (walked, lost) = (rig.client.receipt(file.root).await, [blocks[0].id(), blocks[1].id()]);
    assert!(matches!(&walked, Ok(Walked::Missing(ids)) if *ids == lost), "{walked:?}");
    assert!(is_asked_for(&rig, lost[0]).await && is_asked_for(&rig, lost[1]).await);
}

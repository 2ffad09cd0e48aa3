//! R7 and R10: a store and its callers are judged by progress, and not by being connected.

use std::fs;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::*;

const PATIENCE: Duration = Duration::from_secs(20);

#[tokio::test]
async fn a_store_that_answers_its_probes_but_cannot_read_or_write_a_block_is_left() {
    let (rig, (_, blocks)) = (Rig::start().await, file(2 << 20));
    rig.put(&blocks[..1]).await;
    for way in ["write", "read", "hang"] {
        let (folder, id) = (tempfile::tempdir().unwrap(), blocks[0].id());
        let bucket = Bucket::open(&Backend::Folder(folder.path().into())).await.unwrap();
        let pipe = folder.path().join(rig.file_of(id).strip_prefix(&rig.folder).unwrap());
        if way == "hang" {
            fs::create_dir_all(pipe.with_file_name("")).unwrap();
            assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        } else {
            fs::write(folder.path().join("v1/blocks"), "").unwrap();
        }
        let server = Server::bind("127.0.0.1:0".parse().unwrap(), &rig.studio.store()).unwrap();
        let ailing = serve(server, bucket, KEY, Meter::default(), None).start();
        let (addresses, listed) = watch::channel(vec![ailing.local_addr().to_string()]);
        let client = StoreClient::start(rig.studio.workstation("soho"), listed);
        client.list_objects("").await.unwrap_err();
        addresses.send_modify(|it| it.push(rig.listener.local_addr().to_string()));
        let using = async {
            if way == "write" {
                return client.put(&blocks[1], Due::Save).await;
            }
            let urgency = watch::channel(Due::NOW).1;
            client.pull(id, urgency, Referral::Refused, &Default::default()).await.map(drop)
        };
        let outcome = timeout(PATIENCE, using).await;
        // This ends the read that hangs.
        let _ = fs::File::options().read(true).write(true).open(&pipe);
        assert_eq!(outcome.ok(), Some(Ok(())), "{way}");
    }
}

#[tokio::test]
async fn pulls_leave_a_store_that_answers_but_delivers_little() {
    pulls_leave_a_store_that_is_slow_after(0).await;
}

#[tokio::test]
async fn pulls_leave_a_store_that_turns_slow() {
    pulls_leave_a_store_that_is_slow_after(16 << 20).await;
}

async fn pulls_leave_a_store_that_is_slow_after(quick_bytes: usize) {
    let (rig, (_, blocks)) = (Rig::start().await, file(quick_bytes + (48 << 20)));
    rig.put(&blocks).await;
    let bucket = Bucket::open(&Backend::Folder(rig.folder.path().into())).await.unwrap();
    let server = Server::bind("127.0.0.1:0".parse().unwrap(), &rig.studio.store()).unwrap();
    let slow = serve(server, bucket, KEY, Meter::default(), None).start();
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses =
        [port.local_addr().unwrap(), rig.listener.local_addr()].map(|it| it.to_string());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = port.accept().await {
            let mut far = TcpStream::connect(slow.local_addr()).await.unwrap();
            tokio::spawn(async move {
                let ((mut up, mut to_near), (mut down, mut to_far)) = (near.split(), far.split());
                let trickle = async {
                    let _ = copy(&mut (&mut down).take(quick_bytes as u64), &mut to_near).await;
                    let mut piece = vec![0; 16 << 10];
                    while let Ok(bytes @ 1..) = down.read(&mut piece).await {
                        let _ = to_near.write_all(&piece[..bytes]).await;
                        sleep(Duration::from_millis(16)).await;
                    }
                };
                tokio::join!(copy(&mut up, &mut to_far), trickle)
            });
        }
    });
    let addresses = watch::channel(addresses.into()).1;
    let (client, never) =
        (StoreClient::start(rig.studio.workstation("soho"), addresses), Default::default());
    client.first_answers().await;
    let pull = async |block: &VerifiedBlock| {
        let pulled =
            client.pull(block.id(), watch::channel(Due::Save).1, Referral::Refused, &never);
        assert_eq!(pulled.await, Ok(Pulled::Block(block.clone())));
    };
    futures::future::join_all(blocks.iter().map(pull)).await;
    assert!(rig.meter.by_office()["soho"].down.bytes_total > 8 << 20);
}

#[tokio::test]
async fn a_reader_that_vanishes_with_many_pulls_open_does_not_stall_its_office() {
    let (rig, (_, blocks)) = (Rig::start().await, file(300 << 20));
    let store = async |block| rig.client.put(block, Due::Save).await.unwrap();
    futures::future::join_all(blocks[1..].iter().map(store)).await;
    let (cable, address) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), rig.listener.local_addr());
    let addresses = watch::channel(vec![cable.local_addr().unwrap().to_string()]).1;
    let cut = CancellationToken::new();
    let is_cut = cut.clone();
    tokio::spawn(async move {
        while let Some(Ok((mut near, _))) = is_cut.run_until_cancelled(cable.accept()).await {
            let (mut far, is_cut) = (TcpStream::connect(address).await.unwrap(), is_cut.clone());
            tokio::spawn(async move {
                is_cut
                    .run_until_cancelled(tokio::io::copy_bidirectional(&mut near, &mut far))
                    .await;
                std::future::pending::<()>().await;
            });
        }
    });
    let lost = StoreClient::start(rig.studio.workstation("soho"), addresses);
    let pull = async |client: &StoreClient, block: &VerifiedBlock| {
        let urgency = watch::channel(Due::Warming).1;
        client.pull(block.id(), urgency, Referral::Refused, &Default::default()).await
    };
    let cutting = async {
        while rig.meter.by_office()["soho"].down.bytes_total == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        cut.cancel();
    };
    tokio::join!(futures::future::join_all(blocks[1..].iter().map(|it| pull(&lost, it))), cutting);
    rig.put(&blocks[..1]).await;
    assert!(timeout(PATIENCE, pull(&rig.client, &blocks[0])).await.expect("it stalls").is_ok());
}

#[tokio::test]
async fn offers_that_the_bucket_cannot_take_do_not_keep_a_reader_waiting() {
    let (rig, (_, blocks)) = (Rig::start().await, file(8 << 20));
    rig.put(&blocks[..1]).await;
    let shard = |it: &VerifiedBlock| rig.file_of(it.id()).parent().unwrap().to_owned();
    let offered = blocks.iter().find(|it| !shard(it).exists()).unwrap();
    let wanted = blocks[1..].iter().find(|it| shard(it) != shard(offered)).unwrap();
    fs::create_dir_all(shard(offered).parent().unwrap()).unwrap();
    // Nothing is found through it, and nothing can be written.
    std::os::unix::fs::symlink("nowhere", shard(offered)).unwrap();
    let (_, holder) = rig.machine_in("leith");
    let offering = async {
        loop {
            holder.put(offered, Due::NOW).await.unwrap_err();
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = offering => {}
        pulled = timeout(3 * PATIENCE, rig.pull(wanted.id())) => assert!(pulled.expect("it waits on").is_err()),
    }
}

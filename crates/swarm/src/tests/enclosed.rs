//! Blocks that come with their keeper's answer.

use super::*;

async fn short_blocks(rig: &Rig, count: u8) -> Vec<VerifiedBlock> {
    let client = rig.store_client(rig.studio.workstation("leith"));
    let mut blocks = Vec::new();
    for number in 0..count {
        blocks.extend(Sealer::new(StudioSecret([1; 32])).seal_file(&[number; 100]).1);
    }
    for block in &blocks {
        client.put(block, Due::Save).await.unwrap();
    }
    blocks
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_short_block_comes_with_the_answer_whether_or_not_it_had_to_be_pulled() {
    let mut rig = Rig::start().await;
    let (blocks, keeper) = (short_blocks(&rig, 1).await, rig.honest_machine());
    let asker = rig.studio.workstation("soho");
    let address = rig.offices[0].1;
    let connection = rushes_wire::Connection::<Peers>::connect(
        address,
        &asker,
        rushes_wire::Expect::Machine(keeper.id()),
    );
    let (connection, block) = (connection.await.unwrap(), &blocks[0]);
    for _ in 0..2 {
        let ask = Request::Ask { id: block.id(), due: Due::NOW, avoided: Default::default() };
        let answer = connection.ask(ask, Bytes::new(), Priority::Waiting).await.unwrap();
        assert_eq!(&answer.payload, block.bytes());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_keeper_that_encloses_wrong_bytes_costs_no_read() {
    let mut rig = Rig::start().await;
    let (blocks, reader) = (short_blocks(&rig, 64).await, rig.honest_machine());
    let (identity, _, address) = rig.join_gossip();
    let (me, wrong) = (Contact { id: identity.id(), address }, Bytes::from_static(b"wrong"));
    let lie = move |_, _, responder: Responder<Peers>| {
        responder.finish(Response::naming(me, false), wrong.clone(), Priority::Waiting);
    };
    let _keeper = Server::bind(address, &identity).unwrap().serve_at_once(lie).start();
    rig.wait_until_all_have_met().await;
    let block = kept_by(me.id, &reader, blocks);
    assert_eq!(reader.fetch(block.id(), Due::NOW).await, Ok(block));
}

//! Whom the store may name to a machine, instead of sending it a block.

use rushes_store::{Pulled, Referral};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn d113_a_keeper_that_was_slow_a_moment_ago_may_be_named_unless_it_has_gone() {
    let mut rig = Rig::start().await;
    let id = rig.stored_blocks(1).await[0].id();
    let (keeper, reader) = (rig.honest_machine(), rig.honest_machine());
    rig.wait_until_all_have_met().await;
    let pull = async |machine: &Swarm, doubted| {
        machine.pull(id, watch::channel(Due::NOW).1, Referral::Welcome { doubted }).await.unwrap()
    };
    let gone = MachineId(1);
    // On a busy machine, gossip may suspect the keeper for a moment.
    let doubting = async {
        loop {
            [keeper.id(), gone].into_iter().for_each(|it| reader.0.transfers.pass_over(it));
            match reader.still_failing() {
                doubted if doubted == [gone] => return doubted,
                _ => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let doubted = timeout(Duration::from_secs(30), doubting).await.expect("only one is doubted");
    assert!(matches!(pull(&keeper, Vec::new()).await, Pulled::Block(_)));
    assert_eq!(pull(&reader, doubted).await, Pulled::SentTo(keeper.id()));
}

//! Warming that nobody ordered.

use rushes_cache::Stamp;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn guesses_displace_yesterdays_work_and_never_todays() {
    for (age, is_displaced) in [(Duration::from_hours(1), false), (Duration::from_hours(24), true)]
    {
        let mut rig = Rig { cache_bytes: 32 << 20, ..Rig::start().await };
        let (blocks, swarm) = (rig.stored_blocks(36).await, rig.honest_machine());
        rig.wait_until_all_have_met().await;
        swarm.cache().shrink_to_fit();
        let (work, guesses) = blocks.split_at(blocks.len() * 2 / 3);
        for block in work {
            swarm.cache().put_copy(block, Class::First, Stamp::now().before(age)).unwrap();
        }
        let mut warmed_count = 0;
        for guess in guesses {
            warmed_count += usize::from(swarm.warm(&[guess.id()], true).await.is_ok());
        }
        assert!(warmed_count > 0);
        assert_eq!(warmed_count == guesses.len(), is_displaced);
        assert_eq!(work.iter().any(|it| !swarm.cache().contains(it.id())), is_displaced);
    }
}

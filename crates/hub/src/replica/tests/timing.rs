//! Log time on a lone replica that has started with something reserved, and has heard no workstation.

use rushes_ledger::{Change, FileId, Time};

use super::fixture::{Hub, submit};
use crate::replica::*;

async fn with_a_reservation() -> Hub {
    let mut hub = Hub::of(1).await;
    hub.work(1).await;
    let change = Change::Reserve { scope: FileId::new(1, 1), term: Duration::from_secs(3600) };
    hub.commit(|actor| submit(actor, 100, change.clone())).await;
    hub
}

#[tokio::test(flavor = "multi_thread")]
async fn h45_a_lag_too_short_to_wait_for_is_made_up() {
    let mut hub = with_a_reservation().await;
    let began = Instant::now();
    // As after a start from a disk of 200 ms ago. A slower machine would rightly wait instead.
    loop {
        let committed = hub.work(1).await;
        let shared = &hub.replica(0).shared;
        shared.state.wait_until_applied(committed.index).await;
        let logged = rushes_ledger::time(&shared.state.view());
        tokio::time::sleep(Duration::from_millis(200)).await;
        shared.pace.turn_back(logged);
        let (before, next) = (Time(clock::wall_clock_ms()), shared.next_log_time());
        if Time(clock::wall_clock_ms()).since(logged) < Duration::from_millis(900) {
            return assert!(next >= before, "log time lags by {:?}", before.since(next));
        }
        assert!(began.elapsed() < Duration::from_secs(30));
        shared.pace.turn_back(Time(clock::wall_clock_ms()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn h22_its_own_clock_is_not_believed_while_its_log_may_yet_bring_a_reservation() {
    let mut hub = Hub::of(1).await;
    let committed = hub.work(1).await;
    let shared = &hub.replica(0).shared;
    shared.state.wait_until_applied(committed.index).await;
    shared.set_starting(Some("its log".into()));
    // To the replica, that is a clock which is ahead by more than it makes up.
    let logged = rushes_ledger::time(&shared.state.view());
    tokio::time::sleep(Duration::from_secs(3)).await;
    shared.pace.turn_back(logged);
    let before = Time(clock::wall_clock_ms());
    assert!(shared.next_log_time() < before);
    shared.set_starting(None);
    assert!(shared.next_log_time() >= before);
}

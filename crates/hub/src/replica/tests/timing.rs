//! Log time on a lone replica that has started with something reserved, and has heard no workstation.

use rushes_ledger::{Change, FileId, Patience, Resent, Time, Trace};

use super::fixture::{Hub, make_folder, submit};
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
async fn h45_a_change_that_is_sent_again_counts_at_its_old_time_however_far_log_time_lags() {
    let mut hub = with_a_reservation().await;
    hub.kill(0).await;
    // Longer than the wait for a workstation's clock, in which log time runs on.
    tokio::time::sleep(Duration::from_secs(7)).await;
    let time = Time(clock::wall_clock_ms());
    hub.start(0).await;
    let sent_again = |actor| {
        let mut command = make_folder(actor, 2);
        let Command::Submit { submissions, .. } = &mut command else { unreachable!() };
        let trace = Trace { time, ..Trace::unanswered(Vec::new()) };
        let waits_for = Patience::Everyone;
        submissions[0].resent =
            Some(Resent { trace, waits_for, refused_by: None, restores: None }.into());
        command
    };
    hub.commit(sent_again).await;
    let logged = rushes_ledger::time(&hub.replica(0).local_view());
    assert!(logged >= time, "it is dated {:?} too early", time.since(logged));
}

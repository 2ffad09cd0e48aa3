//! Sizes at which anything quadratic would take hours.

mod bounds;
mod pages;
mod queue;
mod remembering;
mod scans;
mod stretches;

use rushes_ledger::AttributePatch;

use crate::support::*;

#[test]
fn a_hundred_thousand_operations_queue_offline_and_drain() {
    const ROUNDS: usize = 25_000;
    let (hub, mut a, mut b) = pair_with_file();
    a.disconnect();
    let editor = process();
    for round in 0..ROUNDS {
        a.write(&editor, &format!("p/shot.{round:05}.exr"), "frame");
        a.save(&editor, "p/f", "again", Style::ALL[round % 3]).unwrap();
        a.set("p/f", AttributePatch { modified_ns: Some(1), ..Default::default() }).unwrap();
        a.mkdir(&format!("p/{round}")).unwrap();
        a.rmdir(&format!("p/{round}")).unwrap();
    }
    assert_eq!(a.status().queued, 4 * ROUNDS as u64);
    a.restart();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(a.status().queued, 0);
    assert_eq!(b.names("p").len(), ROUNDS + 1);
    assert_eq!(hub.entry("p/f").version, ROUNDS as u64 + 1);
}

#[test]
fn thousands_of_markers_follow_a_slow_save_in_a_few_batches() {
    const MARKERS: usize = 20_000;
    let (hub, mut a, mut b) = pair_with_file();
    a.stall_uploads_from = 1;
    a.write(&process(), "p/f", "a long render");
    (0..MARKERS).for_each(|number| a.write(&process(), &format!("p/{number}.done"), ""));
    a.run();
    b.run();
    assert_eq!(b.names("p"), ["f"]);
    let before = hub.position().index;
    a.stall_uploads_from = u64::MAX;
    sync(&mut a, &mut b);
    assert_eq!(b.names("p").len(), MARKERS + 1);
    assert!(hub.position().index - before < MARKERS as u64 / 100);
}

#[test]
fn the_view_forgets_the_folders_used_longest_ago() {
    let (hub, mut a, mut b) = pair();
    for folder in 0..20 {
        a.mkdir(&format!("p/{folder}")).unwrap();
        (0..10).for_each(|file| a.write(&process(), &format!("p/{folder}/{file}"), "x"));
    }
    b.settings.max_view_entries = 100;
    b.restart();
    b.drive.keep_folder(hub.entry("p/0").id, true);
    for folder in 0..20 {
        hub.pass(std::time::Duration::from_secs(1));
        assert_eq!(b.names(&format!("p/{folder}")).len(), 10);
    }
    b.run();
    assert!(b.disk.rows.len() < 120, "{} rows", b.disk.rows.len());
    b.disconnect();
    assert!(b.list("p/0").is_ok() && b.list("p/19").is_ok());
    assert_eq!(b.list("p/1"), Err(Errno::Offline));
}

#[test]
fn h131_the_view_follows_no_more_folders_than_a_feed_may() {
    let (_hub, mut a, _b) = pair();
    for reel in 0..402 {
        a.mkdir(&format!("p/{reel}")).unwrap();
        (0..500).for_each(|shot| _ = a.mkdir(&format!("p/{reel}/{shot}")).unwrap());
        a.sync();
    }
    assert!(a.watched.len() < 200_000, "{}", a.watched.len());
    assert_eq!(a.names("p/0").len(), 500);
}

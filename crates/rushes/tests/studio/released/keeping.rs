//! What kept and destroyed versions in a released studio goes on doing so. See `make-keeping`.

use std::time::UNIX_EPOCH;

use rushes_lab::studio::calendar::Calendar;

use super::*;
use crate::collecting::Years;

/// The day after the archive's last, 2087-01-21, counted from 1970.
const NEXT_DAY: u64 = 42_755;
const TAKE_BYTES: usize = 3_000_000;

for_each_release!({
    of_e083d0a1: "e083d0a1-keeping.tar.xz",
    of_990f25c7: "990f25c7-keeping.tar.xz",
    of_85c44137: "85c44137-keeping.tar.xz",
} [
    a_released_snapshot_retention_purge_hold_and_freed_draft_all_go_on,
    so_they_do_when_the_hub_is_restored_from_the_released_log,
]);

fn released_years(archive: &str) -> Years {
    let mut spec = Spec { hubs: 1, ..Studio::spec(&[("soho", 1), ("leith", 2)]) };
    let calendar = Calendar::for_hubs_of(&mut spec).unwrap();
    let studio = studio_from(archive, &spec);
    calendar.pass((NEXT_DAY - UNIX_EPOCH.elapsed().unwrap().as_secs() / 86_400) as u32).unwrap();
    Years { a: studio.workstation("soho-1"), b: studio.workstation("leith-1"), studio, calendar }
}

fn versions(on: &Workstation, file: &str) -> Vec<Option<Vec<u8>>> {
    let read = |it: &Value| it["file"].as_str().map(|path| fs::read(path).unwrap());
    on.history(file).iter().map(read).collect()
}

fn assert_goes_on(it: &Years) {
    let take = |word| lines(word, TAKE_BYTES);
    let reader = newcomer(&it.studio, "leith-2");
    assert!(
        versions(&reader, "film/reel/plate") == [None, Some(take("locked")), Some(take("current"))]
    );
    assert_eq!(reader.json(&["usage", "film"])["quota_bytes"], 1_000_000_000_000_u64);

    // Both authors stay away while their work's blocks grow old, and the purge falls due.
    for _ in 0..2 {
        it.calendar.pass(15).unwrap();
        it.admin(&["collect"]);
    }
    it.studio.start(&[&it.a.name, &it.b.name]).unwrap();
    [&it.a, &it.b, &reader].iter().for_each(|it| _ = it.rushes(&["sync", "--archived"]));
    assert!(reader.read("film/movie") == lines("movie", 100_000_000));
    let edit = [take("original"), b"appended".into()].concat();
    assert!(versions(&reader, "film/take").ends_with(&[Some(take("replaced")), Some(edit)]));
    assert!(reader.read(".rushes-snapshots/film/lock/plate") == take("locked"));
    assert!(reader.read("film/reel/plate") == take("current"));
    it.admin(&["verify"]);
}

fn a_released_snapshot_retention_purge_hold_and_freed_draft_all_go_on(archive: &str) {
    let it = released_years(archive);
    it.studio.start(&["hub-1", "store-1"]).unwrap();
    assert_goes_on(&it);
    it.a.rushes_fails(&["restore", "ad/spot"]);
}

fn so_they_do_when_the_hub_is_restored_from_the_released_log(archive: &str) {
    let it = released_years(archive);
    restore_hub(&it.studio, &["hub-1"]);
    assert_goes_on(&it);
}

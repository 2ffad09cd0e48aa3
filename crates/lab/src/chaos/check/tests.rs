//! Each checker passes a sound record, and catches each fault planted in it.

use super::*;

fn event(node: &str, at: f64, what: What) -> Event {
    Event { node: node.to_owned(), began: at, ended: at + 0.5, what }
}

fn save(node: &str, at: f64, content: &str, base: Option<&str>) -> Event {
    let (file, base) = ("d/f".to_owned(), base.map(str::to_owned));
    let style = SaveStyle::Truncate;
    event(node, at, What::Save { file, content: content.to_owned(), base, style, errno: None })
}

fn read(node: &str, at: f64, content: &str) -> Event {
    event(node, at, What::Read { file: "d/f".to_owned(), result: Ok(content.to_owned()) })
}

fn reserve(node: &str, at: f64, scope: &str) -> Event {
    event(node, at, What::Reserve { scope: scope.to_owned(), until: at + 10.0 })
}

fn version(kind: Kind, node: &str, content: &str) -> Version {
    Version { kind, workstation: node.to_owned(), content: Some(Ok(content.to_owned())) }
}

/// A saves v1; A and B both build on it; B's save becomes a conflict.
fn sound() -> Record {
    let history = vec![
        version(Kind::Saved, "a", "v1"),
        version(Kind::Saved, "a", "v2"),
        version(Kind::Side, "b", "stale"),
    ];
    let last = BTreeMap::from([("d/f".to_owned(), Ok("v2".to_owned()))]);
    Record {
        events: vec![
            save("a", 0.0, "v1", None),
            read("b", 2.0, "v1"),
            save("a", 3.0, "v2", Some("v1")),
            save("b", 4.0, "stale", Some("v1")),
            read("b", 5.0, "stale"),
            read("b", 6.0, "v2"),
        ],
        histories: BTreeMap::from([("d/f".to_owned(), history)]),
        final_reads: BTreeMap::from([("b".to_owned(), last)]),
    }
}

fn broken_by(plant: impl FnOnce(&mut Record)) -> Vec<&'static str> {
    let mut record = sound();
    plant(&mut record);
    record.events.sort_by(|a, b| a.ended.total_cmp(&b.ended));
    let mut promises: Vec<_> = check(&record).iter().map(|violation| violation.promise).collect();
    promises.dedup();
    promises
}

fn history(record: &mut Record) -> &mut Vec<Version> {
    record.histories.get_mut("d/f").unwrap()
}

#[test]
fn a_sound_record_passes() {
    assert!(broken_by(|_| ()).is_empty());
}

#[test]
fn a_dropped_save_is_caught_unless_its_disk_was_lost_before_a_sync() {
    let drop_and = |events: Vec<Event>| {
        broken_by(|record| {
            history(record).pop();
            record.events.extend(events);
        })
    };
    let loss = |since| event("b", 9.0, What::DiskLoss { since });
    assert_eq!(drop_and(vec![]), ["never-dropped"]);
    assert!(drop_and(vec![loss(0.0)]).is_empty());
    assert_eq!(drop_and(vec![loss(7.0)]), ["never-dropped"]);
    assert_eq!(drop_and(vec![event("b", 7.0, What::Synced), loss(0.0)]), ["never-dropped"]);
}

#[test]
fn overwrites_repeats_and_disagreement_are_caught() {
    let overwrite = |record: &mut Record| {
        history(record)[2].kind = Kind::Saved;
        record.events.pop();
        record.final_reads.clear();
    };
    assert_eq!(broken_by(overwrite), ["one-order"]);
    assert_eq!(
        broken_by(|record| history(record).push(version(Kind::Side, "a", "v2"))),
        ["one-order"]
    );
    let lagging = BTreeMap::from([("d/f".to_owned(), Ok("v1".to_owned()))]);
    assert_eq!(
        broken_by(|record| drop(record.final_reads.insert("a".to_owned(), lagging))),
        ["one-order"]
    );
}

#[test]
fn mixed_stale_foreign_and_missing_reads_are_caught() {
    let missing = What::Read { file: "d/f".to_owned(), result: Err(libc::ENOENT) };
    for planted in [
        read("b", 8.0, "mixed"),
        read("b", 8.0, "v1"),
        read("a", 8.0, "v1"),
        read("a", 8.0, "stale"),
        event("b", 8.0, missing),
    ] {
        assert_eq!(broken_by(|record| record.events.push(planted)), ["whole-reads"]);
    }
    assert_eq!(
        broken_by(|record| history(record).insert(0, version(Kind::Saved, "b", "half"))),
        ["whole-reads"]
    );
}

#[test]
fn overlapping_reservations_and_intruders_are_caught() {
    let with = |events: Vec<Event>| broken_by(|record| record.events.extend(events));
    let release = event("a", 21.0, What::Release { scope: "d".to_owned() });
    assert_eq!(
        with(vec![reserve("a", 20.0, "d"), reserve("b", 22.0, "d/f")]),
        ["exclusive-reservations"]
    );
    assert!(with(vec![reserve("a", 20.0, "d"), release, reserve("b", 22.0, "d/f")]).is_empty());
    assert!(with(vec![reserve("a", 20.0, "d"), reserve("b", 22.0, "d-old")]).is_empty());
    assert_eq!(with(vec![reserve("b", 1.0, "d")]), ["exclusive-reservations"]);
}

#[test]
fn an_unreadable_version_is_caught() {
    let lost = Version { content: Some(Err("EIO".to_owned())), ..version(Kind::Saved, "a", "") };
    assert_eq!(broken_by(|record| history(record).insert(0, lost)), ["two-losses"]);
}

#[test]
fn an_old_history_that_changes_is_caught() {
    let mut later = sound();
    assert!(unchanged(&sound().histories, &later.histories).is_empty());
    history(&mut later).pop();
    assert_eq!(unchanged(&sound().histories, &later.histories).len(), 1);
}

#[test]
fn a_save_that_was_cut_short_excuses_only_the_reads_after_it() {
    let with_cut_at = |at| {
        broken_by(|record| {
            let mut cut = save("b", at, "whole", Some("v2"));
            let What::Save { errno, .. } = &mut cut.what else { unreachable!() };
            *errno = Some(libc::ENOSPC);
            record.events.extend([read("b", 8.0, "part"), cut]);
        })
    };
    assert_eq!(with_cut_at(7.0), [""; 0]);
    assert_eq!(with_cut_at(9.0), ["whole-reads"]);
}

#[test]
fn a_failed_read_is_excused_only_by_a_fault_under_which_none_is_promised() {
    use super::super::record::Struck;
    use super::super::saboteur::Kind::*;

    let stream = Event {
        ended: 21.0,
        ..event("b", 10.0, What::Stream { has_frames: false, errno: Some(libc::EIO) })
    };
    let open = event("b", 20.5, What::Read { file: "d/f".to_owned(), result: Err(libc::EIO) });
    let on = |node: &str| Struck::Workstations(vec![node.to_owned()]);
    for (kind, struck, excuses_stream, excuses_open) in [
        (Kill, Struck::Store, false, false),
        (Kill, on("a"), false, false),
        (Cut, on("b"), false, true),
        (Kill, Struck::Hub, false, true),
        (Kill, on("b"), true, true),
        (Damage, Struck::Store, true, true),
    ] {
        let fault = event("x", 20.0, What::Fault { kind, struck });
        for (failure, is_excused) in [(&stream, excuses_stream), (&open, excuses_open)] {
            let broken = broken_by(|record| record.events.extend([fault.clone(), failure.clone()]));
            assert_eq!(broken, if is_excused { vec![] } else { vec!["plays-on"] }, "{fault:?}");
        }
    }
}

//! A version can become current again under its old id. What was done meanwhile is not built on it.

use rushes_ledger::Side;

use crate::support::*;
use crate::unloaded::resolve;

/// Bob's `reader` has loaded "v2", which Ann has deleted. Cy's `stale` still has the one before.
fn deleted(reader: &Caller, stale: &Caller) -> (Hub, Station, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    let mut c = third(&hub);
    c.read(stale, "p/f");
    a.read(&process(), "p/f");
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    b.read(reader, "p/f");
    a.unlink("p/f").unwrap();
    a.sync();
    (hub, a, b, c)
}

#[test]
fn o106_a_new_file_does_not_replace_a_version_that_a_resolve_has_brought_back() {
    for style in Style::ALL {
        let (reader, stale) = (process(), process());
        let (hub, mut a, mut b, mut c) = deleted(&reader, &stale);
        b.sync();
        b.disconnect();
        b.save(&reader, "p/f", "new", style).unwrap();
        c.write(&stale, "p/f", "stale");
        sync(&mut c, &mut a);
        resolve(&hub, &mut a, false);
        b.connect();
        sync(&mut b, &mut a);
        assert_eq!((a.peek("p/f"), a.sides("p")), ("v2".into(), vec!["new".into()]), "{style:?}");
    }
}

#[test]
fn o106_nor_one_that_a_colleague_has_renamed_back() {
    let ((_hub, mut a, mut b), reader) = (pair_with_file(), process());
    let first = b.read(&reader, "p/f");
    a.rename(&process(), "p/f", "p/g").unwrap();
    sync(&mut a, &mut b);
    b.disconnect();
    b.write(&reader, "p/f", "new");
    a.rename(&process(), "p/g", "p/f").unwrap();
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    assert_eq!((a.peek("p/f"), a.sides("p")), (first, vec!["new".into()]));
}

#[test]
fn o106_a_program_that_finds_that_version_there_saves_on_it() {
    for (style, is_slow) in Style::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (reader, stale) = (process(), process());
        let (hub, mut a, mut b, mut c) = deleted(&reader, &stale);
        c.write(&stale, "p/f", "stale");
        sync(&mut c, &mut a);
        resolve(&hub, &mut a, false);
        b.sync();
        if is_slow {
            b.unlink_as(&reader, "p/f").unwrap();
            b.sync();
        }
        b.save(&reader, "p/f", "new", style).unwrap();
        sync(&mut b, &mut a);
        assert_eq!((a.peek("p/f"), hub.conflicts()), ("new".into(), vec![]), "{style:?}");
    }
}

/// Resolves the conflict for the side that has `content`.
fn choose(hub: &Hub, station: &mut Station, content: &str) {
    let entry = hub.entry("p/f");
    let has_it = |it: &&Side| it.content.as_ref().is_some_and(|it| hub.text(it) == content);
    let keep = Keep::Side(entry.sides.iter().find(has_it).unwrap().op);
    let seen = entry.sides.iter().map(|it| it.op).collect();
    station.request(Change::Resolve { file: entry.id, current: entry.made_by, seen, keep });
    assert_eq!(station.peek("p/f"), content);
}

/// Cy removes "v2" unread and Bob fills the name. Ann sees that.
fn refill(a: &mut Station, b: &mut Station, c: &mut Station) {
    c.sync();
    c.unlink_as(&shell(), "p/f").unwrap();
    sync(c, b);
    b.write(&process(), "p/f", "bob");
    sync(b, a);
}

/// Bob has saved "v2", which Cy's `stale` has missed.
fn missed(stale: &Caller) -> (Hub, Station, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    let mut c = third(&hub);
    c.read(stale, "p/f");
    b.write(&process(), "p/f", "v2");
    sync(&mut b, &mut a);
    (hub, a, b, c)
}

#[test]
fn o111_an_outdated_deletion_conflicts_though_its_programs_version_is_chosen_meanwhile() {
    let (editor, stale) = (process(), process());
    let (hub, mut a, mut b, mut c) = missed(&stale);
    a.read(&editor, "p/f");
    refill(&mut a, &mut b, &mut c);
    a.disconnect();
    a.unlink_as(&editor, "p/f").unwrap();
    c.write(&stale, "p/f", "stale");
    sync(&mut c, &mut b);
    choose(&hub, &mut b, "v2");
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.peek("p/f")), (vec!["/p/f".into()], "v2".into()));
}

#[test]
fn o71_a_file_that_was_opened_unread_is_not_replaced_by_a_program_that_has_read_another() {
    let (editor, stale) = (process(), process());
    let (hub, mut a, mut b, mut c) = missed(&stale);
    hub.enrol(&[(4, "di")]);
    let mut d = Station::new(&hub, 4);
    let opened = d.open(&editor, "p/f", OpenFlags { truncate: false, append: false }).unwrap();
    refill(&mut d, &mut b, &mut c);
    assert_eq!(d.read(&editor, "p/f"), "bob");
    d.put(&opened, "di");
    c.write(&stale, "p/f", "stale");
    sync(&mut c, &mut a);
    choose(&hub, &mut a, "v2");
    d.sync();
    d.close(&editor, &opened);
    sync(&mut d, &mut a);
    assert_eq!((a.peek("p/f"), a.sides("p")), ("v2".into(), vec!["di".into()]));
}

#[test]
fn o119_nor_if_its_user_reads_another_after_the_first_write() {
    let (editor, stale) = (process(), process());
    let (hub, mut a, mut b, mut c) = missed(&stale);
    hub.enrol(&[(4, "di")]);
    let mut d = Station::new(&hub, 4);
    let opened = d.open(&editor, "p/f", OpenFlags { truncate: false, append: false }).unwrap();
    d.put(&opened, "half");
    refill(&mut d, &mut b, &mut c);
    assert_eq!(d.read(&process(), "p/f"), "bob");
    d.put(&opened, "di");
    c.write(&stale, "p/f", "stale");
    sync(&mut c, &mut a);
    choose(&hub, &mut a, "v2");
    d.close(&editor, &opened);
    sync(&mut d, &mut a);
    assert_eq!(hub.conflicts(), ["/p/f"], "it is no conflict");
}

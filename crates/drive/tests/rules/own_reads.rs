//! Only the saver's own read buys silence. A lesser proof gives a quiet notice, and a day's are one line.

use std::time::Duration;

use crate::clients::client;
use crate::guard::{PEEK, append, child_of, read_part};
use crate::support::*;

/// Ann has saved `p/f`, and Bob has edited it.
fn bobs_turn() -> (Hub, Station, Station) {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    b.read(&editor, "p/f");
    b.write(&editor, "p/f", "bob");
    sync(&mut b, &mut a);
    (hub, a, b)
}

fn notices(station: &Station) -> Vec<String> {
    station.status().notices.iter().map(|it| it.text.clone()).collect()
}

#[test]
fn u5_a_load_buys_silence_only_for_its_own_process_and_its_children() {
    for style in Style::ALL {
        for saver in ["itself", "its child", "another"] {
            let ((hub, mut a, mut b), reader) = (bobs_turn(), process());
            a.read(&process(), "p/f");
            a.read(&reader, "p/f");
            let by = match saver {
                "itself" => reader,
                "its child" => child_of(&reader, process()),
                _ => process(),
            };
            a.save(&by, "p/f", "ann", style).unwrap();
            sync(&mut a, &mut b);
            assert!(hub.conflicts().is_empty() && b.peek("p/f") == "ann", "{style:?} {saver}");
            let told = b.quietness();
            assert_eq!(told, vec![true; usize::from(saver == "another")], "{style:?} {saver}");
        }
    }
}

#[test]
fn u5_a_process_that_has_held_another_version_may_have_discarded_its_load() {
    for (style, has_written) in Style::ALL.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let ((hub, mut a, mut b), [ann, bob]) = (pair_with_file(), [process(), process()]);
        if has_written {
            a.write(&ann, "p/f", "v2")
        } else {
            drop(a.read(&ann, "p/f"))
        }
        sync(&mut a, &mut b);
        b.read(&bob, "p/f");
        b.write(&bob, "p/f", "bob");
        sync(&mut b, &mut a);
        a.read(&ann, "p/f");
        a.save(&ann, "p/f", "ann", style).unwrap();
        sync(&mut a, &mut b);
        assert!(hub.conflicts().is_empty() && b.was_told(QUIETLY), "{style:?} {has_written}");
    }
}

#[test]
fn u5_a_patch_after_a_peek_is_told_and_an_append_is_not_until_its_file_is_replaced() {
    let ((_hub, mut a, mut b), tagger) = (bobs_turn(), process());
    read_part(&mut a, &tagger, "p/f", PEEK);
    a.save(&tagger, "p/f", "Bob", Style::InPlace).unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told(QUIETLY));

    let (_hub, mut a, mut b) = bobs_turn();
    a.read(&process(), "p/f");
    append(&mut a, &process(), "p/f", "+");
    sync(&mut a, &mut b);
    assert!(!b.was_told(""));
    a.write(&process(), "p/f", "stale");
    sync(&mut a, &mut b);
    assert!(b.was_told(QUIETLY));
}

#[test]
fn o139_each_client_is_told_of_what_its_persons_others_do_to_its_work() {
    for has_loaded in [true, false] {
        let ((hub, mut a, _b), [desktop, laptop]) = (pair(), [1, 2].map(client));
        a.write(&desktop, "p/f", "v1");
        a.write(&desktop, "p/f", "desktop");
        a.sync();
        has_loaded.then(|| a.read(&laptop, "p/f"));
        a.write(&laptop, "p/f", "laptop");
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "desktop", "laptop"]);
        assert_eq!([a.was_told(QUIETLY), a.was_told("")], [!has_loaded; 2]);
    }
}

#[test]
fn u5_a_days_quiet_notices_are_one_line_and_raise_no_popup() {
    let (hub, mut a, mut b) = pair();
    let day = Duration::from_secs(24 * 3600);
    hub.pass(day - Duration::from_millis(hub.time().0 % day.as_millis() as u64));
    let turn = |a: &mut Station, b: &mut Station, file: &str| {
        b.write(&process(), file, "bob");
        sync(b, a);
        a.read(&process(), file);
        a.write(&process(), file, "ann");
        sync(a, b);
    };
    ["p/f", "p/g", "p/h"].into_iter().for_each(|file| turn(&mut a, &mut b, file));
    let [line] = &notices(&b)[..] else { panic!("{:?}", notices(&b)) };
    assert!(line.contains("/p/f and 2 more"), "{line}");
    hub.pass(day);
    turn(&mut a, &mut b, "p/i");
    assert_eq!((notices(&b).len(), b.popups), (2, 0));
}

//! Projects in which `a` and `A` are two names.

use rushes_ledger::{Action, Case, ProjectChange};

use crate::support::*;

fn make_sensitive(hub: &Hub) {
    let (name, new_id) = (Name::new("p").unwrap(), FileId::new(7, 7));
    let change = ProjectChange { name, new_id, case: Some(Case::Sensitive), links: None };
    hub.manage(Action::SetProject(change));
}

fn sensitive_pair() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    make_sensitive(&hub);
    sync(&mut a, &mut b);
    a.mkdir("p/d").unwrap();
    sync(&mut a, &mut b);
    assert!(b.names("p/d").is_empty());
    (hub, a, b)
}

#[test]
fn n8_twins_keep_their_own_histories_in_every_style_of_saving() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = sensitive_pair();
        let (ann, bob) = (process(), process());
        b.disconnect();
        for version in ["1", "2"] {
            a.save(&ann, "p/d/shot", &format!("small {version}"), style).unwrap();
            b.save(&bob, "p/d/SHOT", &format!("large {version}"), style).unwrap();
            sync(&mut a, &mut b);
            b.connect();
            sync(&mut b, &mut a);
        }
        b.disconnect();
        b.restart();
        assert_eq!([b.peek("p/d/shot"), b.peek("p/d/SHOT")], ["small 2", "large 2"], "{style:?}");
        assert_eq!(hub.history("p/d/shot"), ["small 1", "small 2"], "{style:?}");
        assert_eq!(hub.history("p/d/SHOT"), ["large 1", "large 2"], "{style:?}");
    }
}

#[test]
fn n8_an_outdated_save_conflicts_at_its_own_name_only() {
    let (_hub, mut a, mut b) = sensitive_pair();
    for name in ["p/d/f", "p/d/F"] {
        a.write(&process(), name, "v1");
    }
    sync(&mut a, &mut b);
    let (ann, bob) = (process(), process());
    b.read(&bob, "p/d/F");
    a.read(&ann, "p/d/F");
    a.write(&ann, "p/d/F", "ann");
    sync(&mut a, &mut b);
    b.read(&bob, "p/d/f");
    b.write(&bob, "p/d/F", "bob");
    b.write(&bob, "p/d/f", "free");
    sync(&mut b, &mut a);
    assert_eq!([a.peek("p/d/F"), a.peek("p/d/f")], ["ann", "free"]);
    assert_eq!(a.sides("p/d"), ["bob"]);
}

#[test]
fn n8_a_rename_to_another_case_replaces_and_composition_still_does_not_count() {
    let (_hub, mut a, mut b) = sensitive_pair();
    let ann = process();
    for name in ["p/d/Caf\u{e9}", "p/d/caf\u{e9}", "p/d/Cafe\u{301}"] {
        a.write(&ann, name, name);
    }
    a.mkdir("p/D").unwrap();
    sync(&mut a, &mut b);
    assert_eq!((b.names("p").len(), b.names("p/d").len()), (2, 2));
    a.rename(&ann, "p/d/caf\u{e9}", "p/d/Caf\u{e9}").unwrap();
    a.rmdir("p/D").unwrap();
    sync(&mut a, &mut b);
    assert_eq!((b.names("p"), b.names("p/d")), (vec!["d".into()], vec!["Caf\u{e9}".into()]));
    assert_eq!(b.peek("p/d/Caf\u{e9}"), "p/d/caf\u{e9}");
}

#[test]
fn n8_no_move_makes_twins_in_another_project() {
    let (_hub, mut a, _b) = sensitive_pair();
    a.mkdir("q").unwrap();
    a.mkdir("q/e").unwrap();
    for name in ["p/d/f", "p/d/F"] {
        a.write(&process(), name, name);
    }
    a.sync();
    for (from, to) in [("p/d", "q/d"), ("p", "q/p"), ("q/e", "p/e")] {
        assert_eq!(a.rename(&process(), from, to), Err(Errno::CrossesCase));
    }
    a.rename(&process(), "p/d/f", "q/f").unwrap();
    assert_eq!(a.rename(&process(), "p/d/F", "q/F"), Err(Errno::Exists));
    assert_eq!(a.mkdir("P").err(), Some(Errno::Exists));
}

#[test]
fn n8_work_from_before_the_change_still_arrives() {
    let (hub, mut a, mut b) = pair();
    assert!(b.names("p").is_empty());
    b.disconnect();
    let bob = process();
    b.mkdir("p/Shots").unwrap();
    for name in ["p/Notes", "p/Shots/One"] {
        b.write(&bob, name, "v1");
    }
    make_sensitive(&hub);
    a.sync();
    a.write(&process(), "p/notes", "ann's");
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    for station in [&mut a, &mut b] {
        assert_eq!(station.names("p"), ["Notes", "Shots", "notes"]);
        assert_eq!([station.peek("p/Notes"), station.peek("p/Shots/One")], ["v1", "v1"]);
    }
}

#[test]
fn n8_a_hub_that_has_lost_the_project_gets_both_twins_back() {
    let (hub, mut a, mut b) = pair();
    a.rmdir("p").unwrap();
    sync(&mut a, &mut b);
    let backup = hub.back_up();
    make_sensitive(&hub);
    a.sync();
    for name in ["p/f", "p/F"] {
        a.write(&process(), name, name);
    }
    a.sync();
    a.disconnect();
    b.disconnect();
    hub.restore(backup);
    a.connect();
    b.connect();
    sync(&mut a, &mut b);
    let names = b.names("p");
    assert_eq!(Vec::from_iter(names.iter().map(|it| b.peek(&format!("p/{it}")))), ["p/F", "p/f"]);
}

/// Samba looks for a missing name in any case, and opens what it finds.
#[test]
fn y20_a_client_that_asks_for_a_missing_name_does_not_save_over_its_twin() {
    let ((hub, mut a, mut b), client) = (sensitive_pair(), crate::clients::client(1));
    ["p/a", "p/A"].iter().for_each(|it| b.write(&process(), it, "bob"));
    sync(&mut b, &mut a);
    ["p/a", "p/A"].iter().for_each(|it| drop(a.read(&client, it)));
    a.unlink_as(&client, "p/A").unwrap();
    a.look(&client, "p/A").unwrap_err();
    assert!(a.save(&client, "p/a", "for A", Style::Truncate).is_err());
    a.write(&client, "p/new", "for A");
    assert!(a.rename(&client, "p/new", "p/a").is_err());
    assert!(a.was_told("another case"));
    hub.pass(std::time::Duration::from_secs(10));
    a.write(&client, "p/a", "for a");
    a.sync();
    assert_eq!(hub.history("p/a"), ["bob", "for a"]);
}

#[test]
fn y20_nor_does_it_delete_or_rename_that() {
    let ((_hub, mut a, mut b), client) = (sensitive_pair(), crate::clients::client(1));
    b.write(&process(), "p/a", "bob");
    sync(&mut b, &mut a);
    a.look(&client, "p/A").unwrap_err();
    assert_eq!(a.unlink_as(&client, "p/a"), Err(Errno::Forbidden));
    assert_eq!(a.rename(&client, "p/a", "p/b"), Err(Errno::Forbidden));
}

//! Python's cache of bytecode stays on its machine.

use crate::support::*;

const CACHE: &str = "p/tool/__pycache__";
const BYTECODE: &str = "p/tool/__pycache__/m.cpython-311.pyc";

fn pair_with_package() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/tool").unwrap();
    a.write(&process(), "p/tool/m.py", "source");
    sync(&mut a, &mut b);
    assert_eq!(b.names("p/tool"), ["m.py"]);
    (hub, a, b)
}

/// As Python writes it.
fn compile(station: &mut Station, bytecode: &str) {
    let (python, unfinished) = (process(), format!("{BYTECODE}.140234567890"));
    _ = station.mkdir(CACHE);
    station.write(&python, &unfinished, bytecode);
    station.rename(&python, &unfinished, BYTECODE).unwrap();
}

#[test]
fn n6_each_machine_has_its_own_and_loses_it_with_the_package() {
    let (hub, mut a, mut b) = pair_with_package();
    b.disconnect();
    compile(&mut a, "ann's");
    compile(&mut b, "bob's");
    b.connect();
    sync(&mut a, &mut b);
    b.restart();
    assert_eq!([a.peek(BYTECODE), b.peek(BYTECODE)], ["ann's", "bob's"]);
    assert!(hub.everything().keys().all(|it| !it.contains(".pyc")));
    assert_eq!(b.drive.files_never_sent(), [path(BYTECODE)]);

    // pip moves a package's folders aside before it deletes them.
    a.rename(&process(), CACHE, "p/tool/~_pycache__").unwrap();
    sync(&mut a, &mut b);
    assert!(b.drive.saves_kept_here().is_empty() && b.drive.unsent_saves().is_empty());
    a.unlink("p/tool/~_pycache__/m.cpython-311.pyc").unwrap();
    a.rmdir("p/tool/~_pycache__").unwrap();
    a.unlink("p/tool/m.py").unwrap();
    a.rmdir("p/tool").unwrap();
    sync(&mut a, &mut b);
    assert!(b.names("p").is_empty() && b.drive.files_never_sent().is_empty());
    assert_eq!((b.names(""), b.status().notices.len()), (vec!["p".into()], 0));
}

#[test]
fn n6_everything_else_is_shared() {
    let (hub, mut a, mut b) = pair_with_package();
    a.mkdir(CACHE).unwrap();
    a.mkdir("p/tool/__pycache__/old").unwrap();
    let beside = ["notes.txt", "m.pyc.bak", "m.pyc.", "m.py.1", "old/m.pyc"];
    let shared = beside.map(|it| format!("{CACHE}/{it}"));
    let shared = Vec::from_iter(shared.into_iter().chain(["p/tool/m.pyc".into()]));
    shared.iter().for_each(|it| a.write(&process(), it, "work"));
    compile(&mut a, "shipped");
    a.rename(&process(), BYTECODE, "p/tool/n.pyc").unwrap();
    sync(&mut a, &mut b);
    shared.iter().for_each(|it| assert_eq!(hub.history(it), ["work"], "{it}"));
    assert_eq!(b.peek("p/tool/n.pyc"), "shipped");
}

#[test]
fn n6_what_was_committed_earlier_is_read_and_then_renewed_without_a_conflict() {
    let (hub, mut a, mut b) = pair_with_package();
    a.mkdir("p/tool/old").unwrap();
    a.write(&process(), "p/tool/old/m.cpython-311.pyc", "stale");
    a.sync();
    a.rename(&process(), "p/tool/old", CACHE).unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.read(&process(), BYTECODE), "stale");
    b.disconnect();
    compile(&mut a, "ann's");
    compile(&mut b, "bob's");
    b.connect();
    sync(&mut a, &mut b);
    assert_eq!([a.peek(BYTECODE), b.peek(BYTECODE)], ["ann's", "bob's"]);
    assert!(hub.conflicts().is_empty() && hub.find(BYTECODE).unwrap().deleted.is_some());
    b.unlink(BYTECODE).unwrap();
    b.rmdir(CACHE).unwrap();
    sync(&mut b, &mut a);
    assert_eq!(a.names("p/tool"), ["m.py"]);
}

/// Python goes by the source's size and time, and a reproducible build can keep both.
#[test]
fn y19_it_goes_when_a_colleague_replaces_its_source() {
    for style in Style::ALL {
        let ((_hub, mut a, mut b), installer) = (pair_with_package(), process());
        compile(&mut b, "old");
        b.write(&process(), &format!("{CACHE}/more.cpython-311.pyc"), "another's");
        sync(&mut b, &mut a);
        a.read(&installer, "p/tool/m.py");
        a.save(&installer, "p/tool/m.py", "SOURCE", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!(b.names(CACHE), ["more.cpython-311.pyc"], "{style:?}");
        compile(&mut b, "new");
        sync(&mut a, &mut b);
        assert_eq!(b.peek(BYTECODE), "new", "{style:?}");
    }
}

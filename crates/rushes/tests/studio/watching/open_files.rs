//! A watcher hears of a close only when the writer has gone, however that ends.

use std::fs::File;
use std::io::Write;

use super::*;

/// A file that A has half written and synced, of which B's watcher has heard only writes.
fn half(a: &Workstation, watcher: &Watcher, name: &str) -> File {
    let is_new = !a.path(name).exists();
    let mut file = File::create(a.path(name)).unwrap();
    file.write_all(b"half").and_then(|()| file.sync_all()).unwrap();
    is_new.then(|| watcher.hears(&format!("CREATE {name}")));
    watcher.hears(&format!("MODIFY {name}"));
    file
}

fn watched() -> (Studio, Workstation, Workstation, Watcher) {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/old"]);
    let watcher = Watcher::inotifywait(&b.mount, &["p"]);
    (studio, a, b, watcher)
}

#[test]
fn f15_a_colleagues_fsync_is_heard_as_a_write_and_only_the_close_as_a_close() {
    let (_studio, a, b, watcher) = watched();
    for name in ["p/card", "p/old"] {
        let mut file = half(&a, &watcher, name);
        file.write_all(b" and more").and_then(|()| file.sync_all()).unwrap();
        watcher.hears(&format!("MODIFY {name}"));
        file.write_all(b" and all").unwrap();
        drop(file);
        watcher.hears(&written(name));
        assert_eq!(b.text(name), "half and more and all");
    }
    drop(half(&a, &watcher, "p/synced"));
    watcher.hears(&written("p/synced"));
    assert_eq!(story(&b, "p/synced"), ["half"]);
}

#[test]
fn f15_the_close_comes_after_a_rename_a_reservation_a_kill_and_a_crash() {
    let (studio, a, b, watcher) = watched();
    let file = half(&a, &watcher, "p/first");
    a.shell("mv p/first p/moved");
    watcher.hears("MOVED_FROM p/first; MOVED_TO p/moved");
    b.rushes(&["reserve", "p/moved", "--for=1h"]);
    drop(file);
    watcher.hears(&written("p/moved"));

    a.shell("python3 -c 'import os; f = os.open(\"p/old\", os.O_RDWR | os.O_TRUNC); os.write(f, b\"synced\"); os.fsync(f)
os.ftruncate(f, 0); os.write(f, b\"lost\"); os.kill(os.getpid(), 9)' || true");
    watcher.until("CLOSE_WRITE,CLOSE p/old");
    assert_eq!(b.text("p/old"), "synced");

    let _file = half(&a, &watcher, "p/crashed");
    studio.crash_and_restart(&a.name);
    watcher.hears(&written("p/crashed"));
}

#[test]
fn f15_watchdog_finds_the_whole_file_at_each_close_in_every_style_of_save() {
    const INGEST: &str = "
    def on_closed(self, it): self.take(it.src_path)
    def on_moved(self, it): self.take(it.dest_path)
    def take(self, path):
        try: print(path, open(path).read())
        except FileNotFoundError: pass";
    let (_studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    let watcher = watchdog(&b, INGEST);
    for (style, file) in by_style("p") {
        style.save(&a.path(&file), b"v2").unwrap();
        a.sync();
        let earlier = watcher.until(&format!("{file} v2"));
        assert!(earlier.iter().all(|it| !it.starts_with(&format!("{file} "))), "{earlier:?}");
    }
}

//! Programs that watch folders hear of colleagues' changes.

mod changes;
mod harmless;
mod open_files;

use std::process::Command;

use crate::support::*;

fn written(path: &str) -> String {
    format!("MODIFY {path}; CLOSE_WRITE,CLOSE {path}")
}

fn created(path: &str) -> String {
    format!("CREATE {path}; {}", written(path))
}

/// Python's watchdog on the tree `p`, with a handler that has these `methods`.
fn watchdog(desk: &Workstation, methods: &str) -> Watcher {
    let program = format!(
        "import os
from watchdog.events import FileSystemEventHandler
from watchdog.observers import Observer
class Ingest(FileSystemEventHandler):{methods}
observer = Observer()
observer.schedule(Ingest(), 'p', recursive=True)
observer.start()
print('ready')
observer.join()"
    );
    let mut python = Command::new("/usr/bin/python3");
    let watcher = Watcher::start(python.args(["-uc", &program]).current_dir(&desk.mount));
    watcher.hears("ready");
    watcher
}

#[test]
fn r15_a_colleagues_change_gives_the_events_of_a_local_one() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/old", "q/far"]);
    let watcher = Watcher::inotifywait(&b.mount, &["p"]);
    for (script, events) in [
        ("echo 1 > p/f", &*created("p/f")),
        ("echo 2 > p/f", &written("p/f")),
        ("chmod 444 p/f", "ATTRIB p/f"),
        ("mv p/f p/F", "MOVED_FROM p/f; MOVED_TO p/F"),
        ("mv -f p/F p/old", "MOVED_FROM p/F; MOVED_TO p/old"),
        ("mv q/far p/café", "MOVED_TO p/café"),
        ("mv p/café q/", "MOVED_FROM p/café"),
        ("rm -f p/old", "DELETE p/old"),
        ("ln -s /nowhere p/link", "CREATE p/link"),
        ("mkdir p/d", "CREATE,ISDIR p/d"),
        ("mv p/d p/e", "MOVED_FROM,ISDIR p/d; MOVED_TO,ISDIR p/e"),
        ("rmdir p/e", "DELETE,ISDIR p/e"),
    ] {
        a.shell(script);
        a.sync();
        watcher.hears(events);
    }
    assert_eq!([names_in(b.path("p")), names_in(b.path("q"))], [["link"], ["café"]]);
}

#[test]
fn a_change_made_here_is_heard_only_once() {
    let (_studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    let watcher = Watcher::inotifywait(&b.mount, &["-r", "p"]);
    by_style("p").for_each(|(style, file)| style.save(&b.path(file), b"v2").unwrap());
    b.shell("cd p; echo 1 > f; chmod 600 f; mv f g; mkdir d; mv d e; mv g e; echo > h; rm h");
    watcher.until("DELETE p/h");
    sync(&b, &a);
    a.write("p/last", "1");
    watcher.hears(&created("p/last"));
}

#[test]
fn a_watcher_of_a_tree_hears_of_all_that_is_in_new_and_deleted_folders() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/old"]);
    let watcher = Watcher::inotifywait(&b.mount, &["-r", "p"]);
    a.write("p/d/f", "1");
    watcher.hears(&format!("CREATE,ISDIR p/d; {}", created("p/d/f")));
    a.shell("mv p/d p/e");
    watcher.hears("MOVED_FROM,ISDIR p/d; MOVED_TO,ISDIR p/e; MOVE_SELF p/e/");
    a.shell("rm -r p/e");
    a.sync();
    watcher.hears("DELETE p/e/f");
    let mut last = [(); 2].map(|()| watcher.lines.recv_timeout(PATIENCE).unwrap());
    last.sort();
    assert_eq!(last, ["DELETE,ISDIR p/e", "DELETE_SELF p/e/"]);
    a.rushes(&["restore", "p/e/f"]);
    sync(&a, &b);
    assert_eq!(b.text("p/e/f"), "1");
}

#[test]
fn watchdog_finds_each_file_whole_when_it_is_closed() {
    const INGEST: &str = "
    def on_closed(self, it): print('closed', it.src_path, len(open(it.src_path, 'rb').read()))
    def on_moved(self, it): print('moved', it.src_path, it.dest_path)
    def on_deleted(self, it): print('deleted', it.src_path, os.path.exists(it.src_path))";
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/in/old"]);
    let watcher = watchdog(&b, INGEST);
    for (script, line) in [
        ("head -c 3000000 /dev/urandom > p/in/a.mov", "closed p/in/a.mov 3000000"),
        ("mkdir p/card; echo 1234 > p/card/b.wav", "closed p/card/b.wav 5"),
        ("mv p/in/a.mov p/card", "moved p/in/a.mov p/card/a.mov"),
        ("rm p/in/old", "deleted p/in/old False"),
    ] {
        a.shell(script);
        a.sync();
        watcher.hears(line);
    }
}

#[test]
fn a_folder_that_was_never_listed_here_can_be_watched() {
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir -p p/deep/in");
    sync(&a, &b);
    let watcher = Watcher::inotifywait(&b.mount, &["p/deep/in"]);
    a.write("p/deep/in/f", "1");
    watcher.hears(&created("p/deep/in/f"));
}

#[test]
fn a_watch_on_an_open_file_hears_every_save_and_the_file_keeps_its_version() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let open = std::fs::File::open(b.path("p/f")).unwrap();
    let watcher = Watcher::inotifywait(&b.mount, &["p/f"]);
    for saver in [&b, &a, &b, &a] {
        saver.shell("echo more >> p/f");
        watcher.hears(&written("p/f"));
        converge(&a, &b);
    }
    assert_eq!(std::io::read_to_string(open).unwrap(), "v1");
    a.shell("mv p/f p/g");
    a.sync();
    watcher.hears("MOVE_SELF p/f");
    a.shell("cat p/g; rm p/g");
    a.sync();
    watcher.until("DELETE_SELF p/f");
}

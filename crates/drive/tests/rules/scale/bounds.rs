//! Past a bound on what is remembered of programs, a save ends as it does within it.

use rushes_drive::{Caller, Pruning};

use crate::support::*;

fn prune(station: &mut Station, running: &Caller) {
    let mut pruning = Pruning::default();
    while !pruning.is_over() {
        station.judge(|it, now| it.prune_bases(now, &mut pruning));
        pruning.ask(|process| process != running.process);
    }
    station.restart();
}

fn crowd_reads(station: &mut Station, file: &str, count: usize) {
    (0..count).for_each(|_| _ = station.read(&process(), file));
}

#[test]
fn y33_a_colleagues_save_or_a_rename_here_rewrites_no_row_for_each_reader() {
    let changes: [fn(&mut Station, &mut Station); 2] = [
        |_, b| b.write(&process(), "p/f", "bob"),
        |a, _| a.rename(&process(), "p/f", "p/g").unwrap(),
    ];
    for change in changes {
        let (_hub, mut a, mut b) = pair_with_file();
        crowd_reads(&mut a, "p/f", 500);
        a.record();
        let before = a.disk.rows.clone();
        change(&mut a, &mut b);
        sync(&mut b, &mut a);
        let changed = a.disk.rows.iter().filter(|(key, row)| before.get(*key) != Some(row));
        assert!(changed.count() < 30);
    }
}

/// Bob's version and the sides, once an editor that read first has saved by way of a child.
fn outcome(
    crowd: usize,
    style: Style,
    story: fn(&mut Station, &mut Station, &Caller) -> String,
) -> (String, Vec<String>) {
    let ((_hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    crowd_reads(&mut a, "p/f", crowd);
    let file = story(&mut a, &mut b, &editor);
    crowd_reads(&mut a, &file, crowd + 1);
    a.restart();
    _ = a.save(&editor, &file, "ann", style);
    sync(&mut a, &mut b);
    (b.peek(&file), b.sides("p"))
}

#[test]
fn y33_an_editor_among_many_readers_fares_as_it_does_alone() {
    fn bob_saves(a: &mut Station, b: &mut Station, file: &str) -> String {
        b.write(&process(), file, "bob");
        sync(b, a);
        file.into()
    }
    let stories: [fn(&mut Station, &mut Station, &Caller) -> String; 4] = [
        |_, _, _| "p/f".into(),
        |a, b, _| bob_saves(a, b, "p/f"),
        |a, b, editor| {
            bob_saves(a, b, "p/f");
            a.read(editor, "p/f");
            "p/f".into()
        },
        |a, b, _| {
            b.rename(&process(), "p/f", "p/g").unwrap();
            sync(b, a);
            bob_saves(a, b, "p/g")
        },
    ];
    for (number, story) in stories.into_iter().enumerate() {
        for style in Style::ALL {
            assert_eq!(outcome(150, style, story), outcome(0, style, story), "{number} {style:?}");
        }
    }
}

#[test]
fn y34_the_readers_of_a_file_that_is_out_of_sight_are_kept_on_the_disk_until_they_end() {
    let ((_hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    b.mkdir("p/final").unwrap();
    b.rename(&process(), "p/f", "p/final/f").unwrap();
    sync(&mut b, &mut a);
    b.write(&process(), "p/final/f", "bob");
    sync(&mut b, &mut a);
    prune(&mut a, &editor);
    a.write(&editor, "p/final/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(b.sides("p/final"), ["ann"]);
}

#[test]
fn y34_a_base_outlasts_any_number_of_publishes_of_its_folder() {
    for within in ["", "/notes"] {
        let ((_hub, mut a, mut b), editor) = (pair(), process());
        let publish = |b: &mut Station, number: usize| {
            b.mkdir("p/next").unwrap();
            _ = b.mkdir(&format!("p/next{within}"));
            b.write(&process(), &format!("p/next{within}/f"), "bob");
            _ = b.rename(&process(), "p/live", &format!("p/old/{number}"));
            b.rename(&process(), "p/next", "p/live").unwrap();
        };
        b.mkdir("p/old").unwrap();
        let (folder, file) = (format!("p/live{within}"), format!("p/live{within}/f"));
        for number in 0..36 {
            publish(&mut b, number);
            sync(&mut b, &mut a);
            if number == 0 {
                a.read(&editor, &file);
            } else if !within.is_empty() {
                // So each former folder has something to remember.
                a.look(&process(), "p/live/status").unwrap_err();
            }
        }
        a.write(&editor, &file, "ann");
        sync(&mut a, &mut b);
        assert_eq!(b.sides(&folder), ["ann"], "{within}");
    }
}

#[test]
fn y38_repointing_a_link_copies_nothing_for_players_that_have_ended() {
    let (_hub, mut a, mut b) = pair();
    let mut rows_added = Vec::new();
    for version in 0..8 {
        let before = a.disk.rows.keys().filter(|it| it[0] == b'B').count();
        b.mkdir(&format!("p/v{version}")).unwrap();
        let frames = Vec::from_iter((0..5).map(|it| format!("p/v{version}/v{version}.{it}.exr")));
        frames.iter().for_each(|it| b.write(&process(), it, "frame"));
        b.symlink("p/next", &format!("v{version}")).unwrap();
        b.rename(&process(), "p/next", "p/latest").unwrap();
        sync(&mut b, &mut a);
        let player = process();
        frames.iter().for_each(|it| _ = a.read(&player, it));
        prune(&mut a, &process());
        rows_added.push(a.disk.rows.keys().filter(|it| it[0] == b'B').count() - before);
    }
    assert!(rows_added[7] <= rows_added[2], "{rows_added:?}");
}

#[test]
fn a_base_follows_as_many_links_as_linux_does() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    b.symlink("p/0", "f").unwrap();
    (1..20).for_each(|it| _ = b.symlink(&format!("p/{it}"), &(it - 1).to_string()).unwrap());
    sync(&mut b, &mut a);
    a.read(&editor, "p/f");
    b.save(&process(), "p/19", "bob", Style::Rsync).unwrap();
    sync(&mut b, &mut a);
    a.write(&editor, "p/19", "ann");
    a.sync();
    assert_eq!(hub.conflicts().len(), 1);
}

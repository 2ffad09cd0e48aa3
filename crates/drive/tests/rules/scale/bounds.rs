//! Past a bound on what is remembered of programs, a save ends as it does within it.

use rushes_drive::{Caller, Pruning};

use crate::support::*;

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
    let mut pruning = Pruning::default();
    while !pruning.is_over() {
        a.judge(|it, now| it.prune_bases(now, &mut pruning));
        pruning.ask(|process| process != editor.process);
    }
    a.restart();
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

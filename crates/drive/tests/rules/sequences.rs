//! Every short sequence of steps between hearing of a colleague's version and replacing it.

use std::time::Duration;

use crate::guard::{PEEK, append, child_of, lock, read_part};
use crate::support::*;

const FILE: &str = "p/r/s/f";

/// How Bob's version came to the path.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Arrival {
    Saved,
    /// `rm -r r; mkdir -p r/s`
    Remade,
    /// `mv r old; mv new r`, and Ann had listed `new/s`.
    Swapped,
}

/// How Ann's editor knew the name before Bob saved there.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    Never,
    Missed,
    Saved,
    Read,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Append,
    Peek,
    MoveOver,
    MoveAway,
    /// And the old name is refilled at once, so that what moved is a copy.
    MoveAndRefill,
    Restart,
    GoOffline,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Save(Style),
    Turn(Style),
    SlowRefill,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Who {
    Editor,
    Child,
    Shell,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    past: Past,
    steps: [Option<Step>; 2],
    end: End,
    who: Who,
}

fn cases() -> Vec<Case> {
    use Step::*;
    let steps = [Append, Peek, MoveOver, MoveAway, MoveAndRefill, Restart, GoOffline].map(Some);
    let pairs = steps.into_iter().flat_map(|first| steps.map(|second| [first, second]));
    let styles = [Style::Truncate, Style::Rsync, Style::Vim, Style::Tar];
    let ends = styles.into_iter().flat_map(|it| [End::Save(it), End::Turn(it)]);
    let mut all = Vec::new();
    for steps in pairs.chain(steps.map(|it| [it, None])).chain([[None; 2]]) {
        for end in ends.clone().chain([End::SlowRefill]) {
            for past in [Past::Never, Past::Missed, Past::Saved, Past::Read] {
                all.extend([Who::Editor, Who::Child, Who::Shell].map(|who| Case {
                    past,
                    steps,
                    end,
                    who,
                }));
            }
        }
    }
    all
}

struct Run {
    hub: Hub,
    ann: Station,
    bob: Station,
    editor: Caller,
    /// Where Bob's content is.
    file: String,
}

impl Run {
    fn new(past: Past, arrival: Arrival) -> Self {
        let ((hub, mut ann, mut bob), editor) = (pair(), process());
        ["p/r", "p/r/s"].iter().for_each(|it| _ = ann.mkdir(it).unwrap());
        match past {
            Past::Never => {}
            Past::Missed => _ = ann.look(&editor, FILE).unwrap_err(),
            Past::Saved => ann.write(&editor, FILE, "v1"),
            Past::Read => {
                ann.write(&process(), FILE, "v1");
                ann.read(&editor, FILE);
            }
        }
        ["p/over0", "p/over1"].iter().for_each(|it| ann.write(&process(), it, "old"));
        sync(&mut ann, &mut bob);
        let bobs = process();
        if bob.stat(FILE).is_ok() {
            bob.read(&bobs, FILE);
        }
        match arrival {
            Arrival::Saved => bob.write(&bobs, FILE, "bob"),
            Arrival::Remade => {
                _ = bob.unlink_as(&bobs, FILE);
                ["p/r/s", "p/r"].iter().for_each(|it| bob.rmdir(it).unwrap());
                ["p/r", "p/r/s"].iter().for_each(|it| _ = bob.mkdir(it).unwrap());
                bob.write(&bobs, FILE, "bob");
            }
            Arrival::Swapped => {
                ["p/new", "p/new/s"].iter().for_each(|it| _ = bob.mkdir(it).unwrap());
                bob.write(&bobs, "p/new/s/f", "bob");
                sync(&mut bob, &mut ann);
                ann.names("p/new/s");
                bob.rename(&bobs, "p/r", "p/old").unwrap();
                bob.rename(&bobs, "p/new", "p/r").unwrap();
            }
        }
        sync(&mut bob, &mut ann);
        ann.stat(FILE).unwrap();
        Self { hub, ann, bob, editor, file: FILE.into() }
    }

    fn caller(&self, who: Who) -> Caller {
        match who {
            Who::Editor => self.editor.clone(),
            Who::Child => child_of(&self.editor, process()),
            Who::Shell => shell(),
        }
    }

    fn step(&mut self, who: Who, step: Step, nth: usize) {
        let (by, ann) = (self.caller(who), &mut self.ann);
        match step {
            Step::Append => append(ann, &by, &self.file, "+note"),
            Step::Peek => read_part(ann, &by, &self.file, PEEK),
            Step::Restart => ann.restart(),
            Step::GoOffline => ann.disconnect(),
            Step::MoveOver | Step::MoveAway | Step::MoveAndRefill => {
                let to = format!("p/{}{nth}", if step == Step::MoveOver { "over" } else { "free" });
                ann.rename(&by, &self.file, &to).unwrap();
                let from = std::mem::replace(&mut self.file, to);
                if step == Step::MoveAndRefill {
                    ann.write(&by, &from, "refill");
                }
            }
        }
    }

    /// Fails if an earlier step has frozen the file.
    fn end(&mut self, who: Who, end: End) -> Result<(), Errno> {
        let (by, ann, file) = (self.caller(who), &mut self.ann, &self.file);
        match end {
            End::Save(style) => ann.save(&by, file, "ann", style),
            End::Turn(style) => {
                let held = ann.open(&by, file, OpenFlags { truncate: false, append: true })?;
                lock(ann, &held);
                ann.save(&by, file, "ann", style)?;
                ann.close(&by, &held);
                ann.drive.unlock(ann.now(), held.node);
                Ok(())
            }
            End::SlowRefill => {
                ann.unlink_as(&by, file)?;
                self.hub.pass(Duration::from_secs(5));
                ann.run();
                ann.save(&by, file, "ann", Style::Truncate)
            }
        }
    }

    /// Whether Bob has had a notice that is not a quiet one.
    fn has_warned(&self) -> bool {
        self.bob.quietness().contains(&false)
    }

    /// Whether there is a conflict, and whether Bob has had a notice.
    fn play(&mut self, Case { steps, end, who, .. }: Case) -> (bool, bool) {
        for (nth, step) in steps.into_iter().flatten().enumerate() {
            self.step(who, step, nth);
        }
        let ended = self.end(who, end);
        if steps.contains(&Some(Step::GoOffline)) {
            self.ann.connect();
        }
        // A restart holds a rename back for longer.
        self.ann.sync();
        sync(&mut self.ann, &mut self.bob);
        let is_conflict = !self.hub.conflicts().is_empty();
        assert!(ended.is_ok() || is_conflict, "{ended:?}");
        (is_conflict, !self.bob.status().notices.is_empty())
    }
}

#[track_caller]
fn assert_none(failed: Vec<Case>) {
    assert!(failed.is_empty(), "{} cases, such as {:?}", failed.len(), failed[0]);
}

#[test]
fn o48_no_sequence_of_steps_buries_an_unloaded_version_in_silence() {
    let is_silent = |case: &Case| {
        let mut run = Run::new(case.past, Arrival::Saved);
        !run.play(*case).0 && !run.has_warned()
    };
    assert_none(cases().into_iter().filter(is_silent).collect());
}

#[test]
fn after_a_load_no_sequence_of_steps_gives_a_conflict_or_a_warning() {
    let is_noisy = |case: &Case| {
        let mut run = Run::new(case.past, Arrival::Saved);
        run.ann.read(&run.editor, FILE);
        let (is_conflict, is_told) = run.play(*case);
        let held_another = matches!(case.past, Past::Saved | Past::Read);
        is_conflict || is_told != held_another || run.has_warned()
    };
    assert_none(cases().into_iter().filter(|it| it.who != Who::Shell).filter(is_noisy).collect());
}

#[test]
fn o76_a_version_that_came_in_a_new_folder_is_guarded_like_any_other() {
    let differs = |case: &Case| {
        [false, true].into_iter().any(|is_loaded| {
            let [saved, remade, swapped] =
                [Arrival::Saved, Arrival::Remade, Arrival::Swapped].map(|it| {
                    let mut run = Run::new(case.past, it);
                    if is_loaded {
                        run.ann.read(&run.editor, FILE);
                    }
                    (run.play(*case), run.has_warned())
                });
            saved != remade || saved != swapped
        })
    };
    assert_none(cases().into_iter().filter(|it| it.steps[1].is_none()).filter(differs).collect());
}

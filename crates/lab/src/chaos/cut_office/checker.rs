//! Judges an episode by what is promised to an office without the hub. Pure.
//!
//! The one excuse is that two desks were parted. A bin that two such desks both held, or that one held
//! without the other's save, has *forked*: from then on it may conflict, but must still lose nothing.

use std::collections::BTreeMap;

use super::record::{Ending, Read, Record, Span, Turn};

/// A save shows at the next desk within this time.
const SHOWING_SECONDS: f64 = 1.0;

#[derive(Default)]
pub struct Verdict {
    pub violations: Vec<String>,
    pub counts: BTreeMap<String, u64>,
}

impl Verdict {
    fn count(&mut self, name: &str, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    fn require(&mut self, is_kept: bool, promise: &str, what: &dyn std::fmt::Debug) {
        self.violations.extend((!is_kept).then(|| format!("{promise}: {what:?}")));
    }
}

pub fn judge(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    record.wrong_answers.iter().for_each(|it| verdict.require(false, "right-answers", it));
    record.endings.iter().for_each(|it| judge_bin(record, it, &mut verdict));
    record.reads.iter().for_each(|it| judge_read(record, it, &mut verdict));
    record.faults.iter().for_each(|(kind, _)| verdict.count(&format!("faults_{kind}"), 1));
    verdict.count("refusals", record.refusals);
    verdict
}

fn overlap(one: Span, other: Span) -> bool {
    one.began < other.ended && other.began < one.ended
}

/// With no `other`, from any desk.
fn were_parted(record: &Record, desk: &String, other: Option<&String>, span: Span) -> bool {
    let mut partings = record.partings.iter().filter(|it| overlap(it.span, span));
    partings.any(|it| other.is_none_or(|other| it.side.contains(desk) != it.side.contains(other)))
}

fn asking(turn: &Turn) -> Span {
    Span { began: turn.asked, ended: turn.held.began }
}

fn judge_bin(record: &Record, ending: &Ending, verdict: &mut Verdict) {
    let mut turns = Vec::from_iter(record.turns.iter().filter(|it| it.bin == ending.bin));
    turns.sort_by(|a, b| a.held.began.total_cmp(&b.held.began));
    // Two desks' lock files can meet at the hub, though their turns did not.
    let (mut has_forked, mut may_locks_meet) = (false, false);
    for (number, turn) in turns.iter().enumerate() {
        may_locks_meet |= were_parted(record, &turn.desk, None, asking(turn));
        let mut has_missed_any = false;
        for earlier in &turns[..number] {
            let is_excused = were_parted(record, &turn.desk, Some(&earlier.desk), asking(turn));
            let is_shared = overlap(turn.held, earlier.held);
            verdict.require(
                !is_shared || is_excused,
                "one-holder",
                &(earlier.held, &earlier.desk, turn),
            );
            let has_missed = (turn.seen.as_ref().zip(earlier.added.as_ref()))
                .is_some_and(|(seen, line)| !is_shared && !seen.contains(line));
            let is_kept = !has_missed || is_excused || has_forked || has_missed_any;
            verdict.require(is_kept, "sees-last-save", &(&earlier.added, turn));
            has_missed_any |= has_missed || is_shared;
        }
        has_forked |= has_missed_any;
        verdict.count(if has_forked { "turns_after_a_fork" } else { "turns" }, 1);
        let is_in_cut = record.cuts.iter().any(|it| overlap(*it, turn.held));
        verdict.count("of_all_turns_in_cuts", is_in_cut.into());
    }
    for turn in &turns {
        let is_excused = has_forked || may_locks_meet;
        verdict.require(turn.error.is_none() || is_excused, "holder-may-work", turn);
        let is_kept = |line| ending.kept.iter().any(|it| it.contains(line));
        verdict.require(turn.added.as_ref().is_none_or(is_kept), "nothing-lost", turn);
    }
    let added = turns.iter().filter_map(|it| it.added.as_ref());
    let is_in_order = !ending.has_conflict && ending.current.iter().skip(1).eq(added);
    verdict.require(is_in_order || has_forked, "no-conflict", &ending.bin);
    verdict.require(!ending.is_lock_left || may_locks_meet, "no-lock-left", &ending.bin);
}

fn judge_read(record: &Record, read: &Read, verdict: &mut Verdict) {
    let saves = || record.saves.iter().filter(|it| it.desk == read.author);
    let Ok(number) = read.found else {
        // A committed take comes as blocks, through whichever desk keeps their slots.
        let is_excused = !read.is_at_desk || were_parted(record, &read.desk, None, read.span);
        verdict.require(is_excused && read.found == Err(libc::EIO), "desk-is-readable", read);
        return verdict.count("excused_reads", 1);
    };
    let save = saves().find(|it| it.number == number && it.span.began < read.span.ended);
    let Some(save) = save else { return verdict.require(false, "was-saved", read) };
    if read.is_at_desk {
        let mut due = saves().filter(|it| it.span.ended + SHOWING_SECONDS < read.span.began);
        verdict.require(due.all(|it| it.number <= number), "shows-in-a-second", read);
    } else {
        let has_both = |it: &Span| it.began < save.span.began && read.span.ended < it.ended;
        verdict.require(!record.cuts.iter().any(has_both), "only-committed", read);
    }
    verdict.count(if read.is_at_desk { "reads_at_desks" } else { "ordinary_reads" }, 1);
}

#[cfg(test)]
mod tests {
    use super::super::record::{Bin, Lock, Parting, Save};
    use super::*;

    const BIN: Bin = Bin { lock: Lock::File, is_edited: true, is_for_cuts: false };

    fn lines(text: &str) -> Vec<String> {
        text.split(' ').map(String::from).collect()
    }

    fn second(began: u8) -> Span {
        Span { began: began.into(), ended: f64::from(began) + 1.0 }
    }

    /// In a cut, Ann saves her take a second time and Bob reads it. Each has a turn at a bin.
    fn sound() -> Record {
        let turn = |desk: &str, at, seen| Turn {
            desk: desk.into(),
            bin: BIN,
            asked: f64::from(at) - 0.1,
            held: second(at),
            seen: Some(lines(seen)),
            added: Some(desk.into()),
            error: None,
        };
        let save = |at| Save { desk: "ann".into(), number: u64::from(at), span: second(at) };
        let (desk, author) = ("bob".into(), "ann".into());
        let current = lines("new ann bob");
        Record {
            turns: vec![turn("ann", 1, "new"), turn("bob", 3, "new ann")],
            saves: vec![save(1), save(6)],
            reads: vec![Read { desk, author, is_at_desk: true, span: second(9), found: Ok(6) }],
            cuts: vec![Span { began: 5.0, ended: 20.0 }],
            endings: vec![Ending {
                bin: BIN,
                kept: vec![current.clone()],
                current,
                has_conflict: false,
                is_lock_left: false,
            }],
            ..Record::default()
        }
    }

    fn broken(record: &Record) -> Vec<String> {
        judge(record).violations.iter().map(|it| it.split(':').next().unwrap().into()).collect()
    }

    #[test]
    fn each_promise_is_seen_to_break() {
        type Spoil = fn(&mut Record);
        let faults: [(&str, Spoil); 10] = [
            ("one-holder", |it| it.turns[0].held.ended = 3.5),
            ("sees-last-save", |it| it.turns[1].seen = Some(lines("new"))),
            ("holder-may-work", |it| it.turns[1].error = Some("gone".into())),
            ("nothing-lost", |it| it.endings[0].kept = vec![lines("new ann")]),
            ("no-conflict", |it| it.endings[0].has_conflict = true),
            ("no-lock-left", |it| it.endings[0].is_lock_left = true),
            ("desk-is-readable", |it| it.reads[0].found = Err(libc::EIO)),
            ("was-saved", |it| it.reads[0].found = Ok(7)),
            ("shows-in-a-second", |it| it.reads[0].found = Ok(1)),
            ("only-committed", |it| it.reads[0].is_at_desk = false),
        ];
        assert_eq!(broken(&sound()), [""; 0]);
        for (promise, spoil) in faults {
            let mut record = sound();
            spoil(&mut record);
            assert_eq!(broken(&record), [promise]);
        }
    }

    #[test]
    fn a_fork_is_excused_only_between_desks_that_were_parted_then_and_must_lose_nothing() {
        for (side, at, kept, expected) in [
            ("bob", 2, "new bob", &[][..]),
            ("bob", 2, "new", &["nothing-lost"]),
            ("bob", 1, "new bob", &["sees-last-save"]),
            ("ann bob", 2, "new bob", &["sees-last-save"]),
        ] {
            let mut record = sound();
            record.turns[1].seen = Some(lines("new"));
            record.endings[0].has_conflict = true;
            record.endings[0].kept = vec![lines("new ann"), lines(kept)];
            record.partings.push(Parting { side: lines(side), span: second(at) });
            assert_eq!(broken(&record), expected, "{side} at {at}");
        }
    }
}

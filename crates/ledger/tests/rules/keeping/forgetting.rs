//! What the hub forgets, and what it must answer all the same.

use super::*;

impl Studio {
    fn weeks(&mut self, count: u32, absent: &[MachineId]) {
        for _ in 0..count {
            self.pass(8, absent);
            self.run_round();
        }
    }

    fn numbers(&self, file: FileId) -> Vec<u64> {
        match self.ask(HUB, Query::History { file, from: Cursor::default() }) {
            Ok(Answer::History(page)) => page.items.iter().map(|it| it.number).collect(),
            _ => Vec::new(),
        }
    }

    fn plan(&self, at: Time) -> Option<Answer> {
        self.ask(
            HUB,
            Query::RestorePlan {
                under: self.project,
                at,
                lag: Default::default(),
                from: Cursor::default(),
            },
        )
        .ok()
    }

    fn stored_bytes(&self) -> usize {
        self.tables.iter().map(|(key, row)| key.len() + row.len()).sum()
    }

    fn has_verdict(&self, sender: MachineId, sent: &Submission) -> bool {
        self.tables.contains_key(&keys::verdict(sender, sent.operation.id))
    }
}

#[test]
fn expired_saves_and_files_leave_only_bits_and_half_a_hash() {
    let bytes_after = |turns: usize| {
        let (mut studio, mut file) = retaining();
        for turn in 0..turns {
            file = studio.commit(A, save_of(&file, 2));
            let frame = studio.create(B, studio.project, &format!("{turn}.tmp"), 3);
            let frame = studio.commit(B, rename_of(&frame, frame.parent, &format!("{turn}.exr")));
            studio.commit(B, delete_of(&frame));
        }
        studio.weeks(4, &[]);
        assert_eq!(studio.numbers(file.id), [1, file.version]);
        studio.stored_bytes()
    };
    let grown = bytes_after(64 + 1280) - bytes_after(64);
    assert!(grown < 5 * 4 * 1280, "{grown} bytes stay of {} operations", 4 * 1280);
}

#[test]
fn an_old_disk_repeats_nothing_and_loses_nothing_after_its_verdicts_have_gone() {
    let (mut studio, v1) = retaining();
    let first = studio.submission(save_of(&v1, 2));
    let never_sent = studio.creation(studio.project, "unsent", 9);
    let never_sent = studio.submission(never_sent);
    let (_, merging) = studio.making(FileId::ROOT, "film");
    let merging = studio.submission(merging);
    studio.submit(A, &[first.clone(), merging.clone()]);
    let v2 = studio.file(v1.id).entry;
    let deletion = studio.submission(delete_of(&v2));
    studio.resend(A, &deletion).unwrap();
    studio.weeks(3, &[]);
    assert!(!studio.has_verdict(A, &first) && studio.numbers(v1.id).is_empty());

    let ops = [&first, &never_sent, &deletion].map(|it| it.operation.id);
    let undecided = studio.ask(A, Query::Undecided { ops: ops.into(), formerly: Vec::new() });
    assert_eq!(undecided, Ok(Answer::Operations(vec![ops[1]])));
    assert_eq!(studio.resend(A, &first), Ok(Verdict::Done));
    assert_eq!(studio.resend(B, &Submission { formerly: vec![A], ..first }), Ok(Verdict::Done));
    assert_eq!(studio.resend(A, &merging), Ok(Verdict::Committed { file: studio.project }));
    let receipt = studio.submission(save_of(&v1, 9)).receipt;
    studio.resend(A, &Submission { after: vec![ops[0]], receipt, ..never_sent }).unwrap();
    assert_eq!(studio.names(A, studio.project), ["unsent"]);
}

#[test]
fn an_absent_sender_hears_its_verdict_and_a_refused_lock_is_never_called_granted() {
    let (mut studio, v1) = retaining();
    let lock = Change::Lock { file: v1.id, mode: LockMode::Exclusive, base: None };
    let (save, refused) = (studio.submission(save_of(&v1, 2)), studio.submission(lock.clone()));
    let verdict = studio.resend(C, &save);
    studio.attempt(A, lock.clone()).unwrap();
    studio.resend(B, &refused).unwrap();
    studio.weeks(20, &[C]);
    assert_eq!(studio.resend(C, &save), verdict);
    assert!(!studio.has_verdict(B, &refused));
    studio.attempt(A, lock).unwrap();
    assert!(matches!(studio.resend(B, &refused), Ok(Verdict::Refused(_))));
}

#[test]
fn an_old_position_is_still_told_from_one_of_a_lost_history() {
    let (mut studio, _) = retaining();
    (0..600).for_each(|_| _ = studio.keep(A, Keeping::Return));
    let all = Vec::from_iter((1..600).map(|index| position_at(&studio.tables, index).unwrap()));
    studio.weeks(2, &[]);
    assert_eq!(position_at(&studio.tables, 511), None);
    for it in all {
        assert!(knows(&studio.tables, it));
        assert!(!knows(&studio.tables, Position { hash: it.hash.rotate_left(7), ..it }));
    }
}

#[test]
fn a_late_edit_still_follows_a_rename_of_a_forgotten_version_into_a_conflict() {
    let (mut studio, v1) = retaining();
    studio.weeks(2, &[C]);
    let save = |studio: &mut Studio, file: Entry, tag| studio.commit(A, save_of(&file, tag));
    let v3 = [2, 3].into_iter().fold(v1.clone(), |file, tag| save(&mut studio, file, tag));
    let moved = studio.commit(A, rename_of(&v3, v3.parent, "g"));
    save(&mut studio, moved, 4);
    studio.weeks(3, &[C]);
    assert_eq!(studio.numbers(v1.id), [1, 2, 4]);
    assert_eq!(studio.conflict(C, save_of(&v1, 5)).id, v1.id);
}

#[test]
fn whatever_is_forgotten_a_restore_to_a_time_is_right_or_refused_and_a_snapshots_is_right() {
    let (mut answered, mut forgotten) = (0, 0);
    for seed in 0..30 {
        let (mut studio, file) = with_store();
        studio.retain(Retention { daily: 40 * DAY, trash: 20 * DAY, ..A_WEEK });
        let mut dice = Dice::new(seed, vec![studio.project, studio.project, file.id]);
        let (mut times, mut snapshot) = (Vec::new(), None);
        for turn in 0..200 {
            let change = dice.change(&mut studio);
            drop(studio.attempt([A, B][turn % 2], change));
            studio.now = studio.now + HOUR;
            times.push(studio.now);
            if turn == 60 && studio.file(studio.project).deleted.is_none() {
                studio.take_snapshot(1, studio.project);
                studio.do_chores();
                snapshot = Some(studio.now);
            }
            studio.now = studio.now + 2 * HOUR;
        }
        let mut remembering = studio.clone();
        for _ in 0..7 {
            studio.weeks(1, &[]);
            remembering.pass(8, &[]);
            remembering.expire();
            for &at in &times {
                let plan = studio.plan(at);
                if plan.is_some() || Some(at) == snapshot {
                    assert_eq!(plan, remembering.plan(at), "seed {seed} at {at}");
                    answered += 1;
                }
            }
            let live = |it: &Studio| {
                Vec::from_iter(
                    it.appraisals(None).into_iter().filter(|it| it.tenure != Tenure::Expired),
                )
            };
            assert_eq!(live(&studio), live(&remembering), "seed {seed}");
        }
        let lost = |id: &FileId| remembering.numbers(*id).len() - studio.numbers(*id).len();
        forgotten += dice.ids.iter().map(lost).sum::<usize>();
    }
    assert!(answered > 1000 && forgotten > 100, "{answered} plans, {forgotten} items");
}

#[test]
fn any_operation_is_safe_beside_forgetting_and_none_applies_twice() {
    for seed in 0..40 {
        let (mut studio, file) = retaining();
        let mut dice = Dice::new(seed, vec![studio.project, studio.project, file.id]);
        let (mut decided, mut late) = (Vec::new(), Vec::new());
        for turn in 0..300 {
            let change = dice.change(&mut studio);
            let sent = ([A, B][turn % 2], studio.submission(change));
            if turn % 7 == 0 {
                late.push(sent);
            } else if studio.resend(sent.0, &sent.1).is_ok_and(|it| it.file().is_some()) {
                decided.push(sent);
            }
            if turn % 20 == 19 {
                studio.weeks(1, &[]);
            }
            dice.ids.retain(|&id| studio.ask(HUB, Query::File(id)).is_ok());
        }
        let before = studio.totals().operations;
        for (sender, sent) in decided {
            assert!(
                studio.resend(sender, &sent).is_ok() && studio.events.is_empty(),
                "seed {seed}"
            );
        }
        assert_eq!(studio.totals().operations, before, "seed {seed}");
        for (sender, sent) in late {
            let verdict = studio.attempt(sender, sent.operation.change.clone());
            if let (Change::Put(put), Some(file)) =
                (sent.operation.change, verdict.ok().and_then(|it| it.file()))
            {
                assert!(studio.history(file).contains(&Some(put.content)), "seed {seed}");
            }
        }
    }
}

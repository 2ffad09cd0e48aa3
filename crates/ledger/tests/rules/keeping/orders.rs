//! G8: an order that destroys is carried out only if what it was given for is still true.

use super::*;

impl Studio {
    fn purges(&self) -> Vec<Purge> {
        let Ok(Answer::Purges(all)) = self.ask(HUB, Query::Purges) else { panic!() };
        all
    }

    fn order_purge(&mut self) {
        let order = Keeping::Purge { project: self.project, is_now: false };
        assert_eq!(self.keep(HUB, order), Reply::Done);
    }

    fn mentions(&self, text: &str) -> usize {
        self.tables.values().filter(|row| String::from_utf8_lossy(row).contains(text)).count()
    }
}

fn doomed() -> (Studio, Entry) {
    let (mut studio, file) = with_store();
    let project = studio.file(studio.project).entry;
    [&file, &project].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    studio.order_purge();
    (studio, file)
}

#[test]
fn e9_a_leader_that_saw_a_snapshot_half_filled_cannot_drop_it_once_it_is_ready() {
    let (mut studio, _) = with_store();
    studio.take_snapshot(1, studio.project);
    let [first, last] = chores(&studio.tables).try_into().unwrap();
    studio.keep(HUB, first);
    let outdated = chores(&studio.tables);
    studio.keep(HUB, last);
    outdated.into_iter().for_each(|it| _ = studio.keep(HUB, it));
    studio.do_chores();
    assert_eq!(studio.frozen(A, 1, studio.project).map(|it| it.len()), Some(1));
}

#[test]
fn e13_a_restored_hub_ends_its_round_and_purges_only_what_is_ordered_again() {
    let (mut studio, _) = doomed();
    let running = studio.open();
    studio.keep(HUB, Keeping::AskForRound);
    studio.pass(8, &[]);
    studio.manage(HUB, Action::BeginRecovery);
    let open =
        RoundStep::Open { after: running.number, epoch: bucket_record(&studio.tables).epoch };
    let unasked = studio.step(RoundId { number: running.number + 1, nonce: 0 }, open);
    assert_eq!(unasked, Reply::Refused(Refusal::Stale));

    studio.pass(30, &[]);
    assert_eq!(studio.expire(), [0; 0]);
    assert!(studio.purges()[0].is_suspended());
    studio.order_purge();
    studio.pass(8, &[]);
    assert_eq!(studio.expire(), [1]);
}

#[test]
fn e1_a_restore_into_a_namesake_suspends_the_purge() {
    let (mut studio, file) = doomed();
    let stray = studio.folder(A, FileId::ROOT, "film");
    let restored = studio.commit(A, Change::Restore { file: file.id, version: 1, base: None });
    assert_eq!(restored.parent, stray.id);
    studio.pass(8, &[]);
    assert_eq!(studio.expire(), [0; 0]);
    assert!(matches!(&studio.purges()[..], [it] if it.is_suspended()));
    assert_eq!(studio.mentions("part of it has been restored"), 1);
    studio.commit(A, Change::Restore { file: studio.project, version: 1, base: None });
    assert_eq!((studio.purges(), studio.mentions("cancelled by a restore")), (vec![], 1));
}

#[test]
fn e24_a_purge_that_a_late_save_overtakes_stays_listed_and_is_audited_once() {
    let (mut studio, _) = doomed();
    studio.create(B, studio.project, "notes", 2);
    assert!(studio.purges()[0].is_suspended());
    for _ in 0..2 {
        studio.pass(8, &[]);
        assert_eq!(studio.expire(), [0; 0]);
    }
    assert_eq!((studio.purges().len(), studio.mentions("is suspended")), (1, 1));
}

#[test]
fn x7_bringing_a_project_back_leaves_its_makers_rights_with_its_maker() {
    for way in 0..3 {
        let (mut studio, _) = with_store();
        let show = studio.folder(A, FileId::ROOT, "show");
        let clip = studio.create(A, show.id, "clip", 2);
        [&clip, &show].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
        let change = match way {
            0 => Change::Restore { file: show.id, version: 1, base: None },
            1 => Change::Restore { file: clip.id, version: 1, base: None },
            _ => studio.creation(show.id, "late", 3).into(),
        };
        studio.commit(B, change);
        let show = studio.file(show.id).entry;
        let rename = rename_of(&show, FileId::ROOT, "mine");
        assert_eq!(studio.refusal(B, rename.clone()), Refusal::Forbidden, "{way}");
        studio.commit(A, rename);
    }
}

//! E12: the record of what a bucket lacks after it has gone back.

use super::*;

impl Studio {
    fn stocktaking(&self) -> Stocktaking {
        let Ok(Answer::Stocktaking(progress)) = self.ask(A, Query::Stocktaking) else { panic!() };
        progress
    }

    fn replace_bucket(&mut self, id: &str) -> Stocktaking {
        self.now = self.now + DAY;
        let claim = Action::ClaimBucket { id: id.into(), replace: true };
        assert_eq!(self.manage(HUB, claim), Reply::Done);
        self.stocktaking()
    }

    /// Replaces the bucket with one that lacks every version. Returns the setback.
    fn lose_everything(&mut self) -> u64 {
        self.replace_bucket("first");
        let setback = self.replace_bucket("second").setback;
        let all =
            self.appraisals(None).into_iter().map(|it| Shortfall { id: it.id, root: it.root });
        for step in [StockStep::Lacking(all.collect()), StockStep::Reached(None)] {
            assert_eq!(self.keep(HUB, Keeping::TakeStock(setback, step)), Reply::Done);
        }
        setback
    }

    /// Each one's number, and whether it is current.
    fn lacking(&self, asker: MachineId) -> Vec<(u64, bool)> {
        let question = Query::Lacking { from: Cursor::default() };
        let Ok(Answer::Lacking(page)) = self.ask(asker, question) else { panic!() };
        page.items.iter().map(|it| (it.version.id.1, it.is_current)).collect()
    }
}

#[test]
fn e12_each_setback_begins_the_search_again_and_voids_the_last_ones_late_steps() {
    let (mut studio, file) = with_file();
    assert_eq!(studio.stocktaking().next, None);
    let setback = studio.lose_everything();
    assert_eq!(studio.stocktaking(), Stocktaking { setback, next: None });
    let cleared = || StockStep::Cleared(vec![VersionId(file.id, 1)]);
    let by_a_desk = studio.keep(A, Keeping::TakeStock(setback, cleared()));
    assert_eq!(by_a_desk, Reply::Refused(Refusal::Forbidden));

    let again = studio.replace_bucket("third");
    assert_eq!(again.next, Some(Cursor::default()));
    for late in [cleared(), StockStep::Reached(None)] {
        assert_ne!(studio.keep(HUB, Keeping::TakeStock(setback, late)), Reply::Done);
    }
    assert_eq!((studio.stocktaking(), studio.lacking(A)), (again.clone(), vec![(1, true)]));
    studio.keep(HUB, Keeping::TakeStock(again.setback, cleared()));
    assert_eq!(studio.lacking(A), []);
}

#[test]
fn e12_a_loss_is_named_only_to_those_who_may_see_its_file() {
    let (mut studio, _) = with_file();
    let closed = Invitation { all_projects: false, ..invitation(9) };
    studio.manage(HUB, Action::Invite(closed.clone()));
    studio.join(closed.id, MachineId(9), "outsider");
    studio.lose_everything();
    assert_eq!((studio.lacking(B), studio.lacking(MachineId(9))), (vec![(1, true)], vec![]));
}

#[test]
fn e12_a_lost_version_is_named_and_sought_until_it_expires() {
    let (mut studio, file) = retaining();
    studio.lose_everything();
    studio.commit(A, save_of(&file, 2));
    let is_sought = |studio: &Studio| {
        let question = Query::Shortfalls { from: Cursor::default() };
        let Ok(Answer::Shortfalls(page)) = studio.ask(HUB, question) else { panic!() };
        page.items[0].1
    };
    assert_eq!((studio.lacking(B), is_sought(&studio)), (vec![(1, false)], true));
    studio.pass(30, &[]);
    assert_eq!(studio.expire(), [1]);
    assert_eq!((studio.lacking(B), is_sought(&studio)), (vec![], false));
}

#[test]
fn e12_a_lost_side_that_becomes_a_file_of_its_own_is_named_there() {
    let (mut studio, v1) = with_file();
    studio.commit(A, save_of(&v1, 2));
    let file = studio.conflict(B, save_of(&v1, 3));
    studio.lose_everything();
    let kept = KeptSide { side: file.sides[0].op, file: FileId::new(9, 9), name: name("kept") };
    studio.commit(A, resolve_of(&file, Keep::Both(vec![kept])));
    let question = Query::Lacking { from: Cursor::default() };
    let Ok(Answer::Lacking(page)) = studio.ask(A, question) else { panic!() };
    let current = page.items.iter().filter(|it| it.is_current).map(|it| it.version.root.0[0]);
    assert_eq!(current.sum::<u8>(), 2 + 3);
}

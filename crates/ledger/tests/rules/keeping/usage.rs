//! Tallies against a recount, quotas, and searches against a walk.

use std::collections::BTreeMap;

use rand::Rng;
use rushes_ledger::rows::Rows;
use rushes_ledger::tree::{Stored, Tree};

use super::*;

impl Studio {
    /// Whether another file has been given that content, and has not been forgotten since.
    fn has_copy(&self, file: FileId, root: rushes_format::BlockId) -> bool {
        let ids = self.tables.keys().filter_map(|key| key.strip_prefix(keys::FILES));
        let others = ids.map(|id| FileId(id.try_into().unwrap())).filter(|id| *id != file);
        others.flat_map(|id| self.tables.all::<Version>(&keys::histories(id))).any(|it| {
            it.expired.is_some()
                || it.content.and_then(|it| it.blocks()).is_some_and(|it| it.root == root)
        })
    }

    fn usage(&self, asker: MachineId, id: FileId) -> UsageReport {
        let Ok(Answer::Usage(report)) = self.ask(asker, Query::Usage(id)) else { panic!("{id:?}") };
        report
    }

    fn found(&self, asker: MachineId, under: FileId, pattern: &[u8]) -> Vec<String> {
        let (mut leads, mut paths) = (Lead::all_under(under), Vec::new());
        while let Some(lead) = leads.pop() {
            let question =
                Query::Search { pattern: Name::new(pattern).unwrap(), leads: vec![lead] };
            let Ok(Answer::Search(found)) = self.ask(asker, question) else { panic!() };
            paths.extend(found.matches.iter().map(|it| it.path.to_string()));
            leads.extend(found.leads);
        }
        paths.sort();
        paths
    }

    /// Every folder's usage, and a search, against what the files' and versions' own rows say.
    fn assert_recount_agrees(&self, case: usize) {
        let ids = self.tables.keys().filter_map(|key| key.strip_prefix(keys::FILES));
        let ids = ids.map(|id| FileId(id.try_into().unwrap()));
        let all = ids.filter_map(|id| self.tables.stored(id).filter(|it| it.entry.id == id));
        let (mut sums, mut paths) = (BTreeMap::<_, Usage>::new(), Vec::new());
        for Stored { entry, deleted, .. } in all {
            let history = self.tables.all::<Version>(&keys::histories(entry.id));
            let root_of = |it: &Version| Some(it.content.as_ref()?.blocks()?.root);
            let brought_back = |root| {
                let is_back =
                    |kind| matches!(kind, VersionKind::Restored(_) | VersionKind::Chosen(_));
                history.iter().filter(|it| is_back(it.kind) && root_of(it) == Some(root)).count()
            };
            let mut own = Usage::default();
            let mut versions =
                Vec::from_iter(history.iter().filter(|it| it.expired.is_none()).cloned());
            // Of the versions that share a content, the current one is the last to go uncounted.
            versions.sort_by_key(|it| it.number == entry.version);
            let (mut repeats, mut lent) = (BTreeMap::new(), BTreeMap::new());
            for version in versions {
                let Some(blocks) = version.content.and_then(|it| it.blocks()) else { continue };
                let row = self.tables.row(&keys::repeats(entry.id, blocks.root)).unwrap_or(0u64);
                // Its top bit says that another file has taken one version's bytes over.
                let (recorded, taken_over) = ((row << 1 >> 1) as i64, (row >> 63) as i64);
                assert!(taken_over == 0 || self.has_copy(entry.id, blocks.root), "case {case}");
                lent.insert(blocks.root, taken_over);
                let left = repeats.entry(blocks.root).or_insert(recorded + taken_over);
                assert!(
                    *left - taken_over <= brought_back(blocks.root) as i64,
                    "case {case}: a save is uncounted"
                );
                *left -= 1;
                *match deleted {
                    _ if *left >= 0 => continue,
                    Some(_) => &mut own.trash_bytes,
                    None if version.number == entry.version => &mut own.current_bytes,
                    None => &mut own.history_bytes,
                } += blocks.size;
            }
            assert!(
                repeats.iter().all(|(root, left)| *left < lent[root]),
                "case {case}: a content is uncounted"
            );
            let lineage = self.tables.lineage(entry.parent);
            if deleted.is_none() && entry.has_version() {
                *if entry.is_folder() { &mut own.folders } else { &mut own.files } += 1;
                paths.push(lineage.path_of(&entry).to_string());
            }
            *sums.entry(entry.id).or_default() +=
                if entry.is_folder() { Usage::default() } else { own };
            for &above in lineage.ids.iter().chain([&FileId::ROOT]) {
                *sums.entry(above).or_default() += own;
            }
        }
        let hub = self.some_hub();
        for (id, sum) in sums {
            assert_eq!(self.usage(hub, id).usage, sum, "case {case}: {id:?}");
        }
        paths.sort();
        assert_eq!(self.found(hub, FileId::ROOT, b"*"), paths, "case {case}");
        paths.retain(|it| it.ends_with("(ann)"));
        assert_eq!(self.found(hub, FileId::ROOT, b"*(ANN)"), paths, "case {case}");
    }

    fn some_hub(&self) -> MachineId {
        let is_hub = |it: &Member| it.role == Role::Hub && it.revoked.is_none();
        members(&self.tables).into_iter().find(is_hub).unwrap().id
    }

    fn act_at_random(&mut self, dice: &mut Dice, rules: Rules) {
        let submissions = [(); 3].map(|()| dice.change(self)).map(|it| self.submission(it)).into();
        let actor = [A, B][dice.dice.random_range(0..2)].into();
        let (index, batch) =
            (position(&self.tables).index + 1, Command::Submit { actor, submissions });
        apply_under(rules, &mut self.tables, index, self.now, &[batch]);
        dice.ids.retain(|&id| id == FileId::ROOT || self.ask(HUB, Query::File(id)).is_ok());
    }

    fn fill(&mut self, rules: Rules, folder: FileId, files: usize) {
        for number in 0..files {
            let creation = self.creation(folder, &format!("shot.{number:05}.exr"), 1);
            let (actor, submissions) = (A.into(), vec![self.submission(creation)]);
            let (index, batch) =
                (position(&self.tables).index + 1, Command::Submit { actor, submissions });
            apply_under(rules, &mut self.tables, index, self.now, &[batch]);
        }
    }
}

#[test]
fn tallies_and_searches_agree_with_a_recount_through_any_operations_expiry_and_purges() {
    let mut purges = 0;
    for seed in 0..40 {
        let (mut studio, file) = retaining();
        let mut dice = Dice::new(seed as u64, vec![FileId::ROOT, studio.project, file.id]);
        for _ in 0..8 {
            (0..25).for_each(|_| studio.act_at_random(&mut dice, Rules::LATEST));
            studio.assert_recount_agrees(seed);
            studio.pass(8, &[]);
            for &project in &dice.ids {
                let reply = studio.keep(HUB, Keeping::Purge { project, is_now: true });
                purges += usize::from(reply == Reply::Done);
            }
            studio.run_round();
            studio.assert_recount_agrees(seed);
        }
    }
    assert!(purges > 20, "{purges}");
}

#[test]
fn a_census_counts_each_file_once_while_they_are_changed_and_moved() {
    for seed in 0..10 {
        let (mut studio, _) = retaining();
        let mut dice = Dice::new(seed as u64, vec![FileId::ROOT, studio.project]);
        let frames = studio.folder(A, studio.project, "frames").id;
        dice.ids.push(frames);
        studio.tables.remove(keys::CENSUS);
        // The files that follow lie on both sides of the first step's end.
        studio.fill(Rules::Fifth, frames, 1000);
        (0..150).for_each(|_| studio.act_at_random(&mut dice, Rules::Fifth));
        for _ in 0..2 {
            assert!(!studio.usage(A, FileId::ROOT).is_complete);
            studio.pass(8, &[]);
            studio.expire();
            (0..60).for_each(|_| studio.act_at_random(&mut dice, Rules::LATEST));
            studio.keep(HUB, Keeping::TakeCensus);
        }
        studio.assert_recount_agrees(seed);
    }
}

#[test]
fn a_census_counts_what_every_earlier_edition_has_left() {
    let mut studio = Studio::new();
    for (number, tables) in crate::released::upgraded_tables().enumerate() {
        studio.tables = tables;
        while chores(&studio.tables).contains(&Keeping::TakeCensus) {
            assert_eq!(studio.keep(studio.some_hub(), Keeping::TakeCensus), Reply::Done);
        }
        studio.assert_recount_agrees(number);
    }
}

#[test]
fn usage_and_searches_show_only_the_projects_that_the_asker_may_see() {
    let (mut studio, _) = with_file();
    let (film, secret) = (studio.project, studio.folder(A, FileId::ROOT, "secret").id);
    studio.create(A, secret, "f", 20);
    studio.create(A, FileId::ROOT, "loose", 100);
    let (user, access) = (|| "bob".to_owned(), Some(Access::Viewer));
    studio.manage(HUB, Action::SetUser { user: user(), admin: None, all_projects: Some(false) });
    studio.manage(HUB, Action::Grant { user: user(), project: film, access });

    let expected = Usage { files: 1, folders: 1, current_bytes: 1, ..Usage::default() };
    let report = studio.usage(B, FileId::ROOT);
    assert_eq!((report.usage, report.growth), (expected, Growth::default()));
    assert_eq!(studio.ask(B, Query::Usage(secret)), Err(Refusal::NotFound));
    let projects = studio.ask(B, Query::Subfolders { folder: FileId::ROOT, from: <_>::default() });
    assert!(matches!(projects, Ok(Answer::Subfolders(it)) if it.items.len() == 1));
    assert_eq!(studio.found(B, FileId::ROOT, b"*"), ["/film", "/film/f"]);
    assert_eq!(studio.found(B, secret, b"*"), [""; 0]);
    studio.manage(HUB, Action::Grant { user: user(), project: FileId::ROOT, access });
    assert_eq!(studio.usage(B, FileId::ROOT).usage.current_bytes, 101);
}

#[test]
fn g5_a_quota_is_a_studio_admins_is_announced_as_it_is_crossed_and_stops_no_save() {
    let (mut studio, small) = with_file();
    let project = studio.project;
    let told = |studio: &Studio| {
        studio.events.iter().find_map(|it| match it.news {
            News::Quota(_, quota) => quota.map(|it| it.is_reached()),
            _ => None,
        })
    };
    let order = Keeping::Quota { project, bytes: Some(100) };
    assert_eq!(studio.keep(A, order.clone()), Reply::Refused(Refusal::Forbidden));
    studio.keep(HUB, order);
    assert_eq!(told(&studio), Some(false));
    let other = studio.folder(A, FileId::ROOT, "other");
    let large = studio.create(A, other.id, "large", 99);
    studio.commit(A, rename_of(&other, project, "moved in"));
    assert_eq!(told(&studio), Some(true));
    studio.commit(A, save_of(&small, 2));
    assert_eq!(told(&studio), None);
    studio.commit(A, delete_of(&large));
    assert_eq!(told(&studio), Some(false));
}

#[test]
fn patterns_are_the_shells_and_ignore_case_and_composition() {
    let mut studio = Studio::new();
    let names: [&[u8]; _] =
        [b"Shot.1001.EXR", "Cafe\u{301}.mov".as_bytes(), b"a[1].+$", b"caf\xe9.MOV", b"a\nb"];
    for name in names {
        let mut creation = studio.creation(studio.project, "x", 1);
        creation.at.name = Name::new(name).unwrap();
        studio.commit(A, creation);
    }
    let cases: [(&[u8], usize); _] = [
        (b"shot", 0),
        (b"shot.100[0-2].exr", 1),
        (b"shot.100[!1].exr", 0),
        ("CAFÉ.*".as_bytes(), 1),
        (b"caf?.mov", 2),
        (b"*.mov", 2),
        (b"caf\xe9*", 1),
        (br"a\[1].+$", 1),
        (b"a[[]1[]]*", 1),
        (b"a[*", 1),
        (b"a?b", 1),
        (br"a\", 0),
    ];
    for (pattern, count) in cases {
        let found = studio.found(A, FileId::ROOT, pattern);
        assert_eq!(found.len(), count, "{}", pattern.escape_ascii());
    }
    assert!(NamePattern::new(&name("[9-0]")).is_err());
}

#[test]
fn t64_a_named_class_matches_as_in_the_shell() {
    for (pattern, matched, other) in [
        ("sh[[:digit:]]", "sh1", "shd"),
        ("[![:digit:]]*", "a1", "1a"),
        ("[[:upper:]_]x", "éx", "1x"),
        ("a[[:space:][:punct:]]b", "a-b", "aab"),
        ("[]a-]", "-", "b"),
    ] {
        let pattern = NamePattern::new(&name(pattern)).unwrap();
        let matches = |it: &str| pattern.matches(it.as_bytes());
        assert!(matches(matched) && !matches(other), "{matched}, {other}");
    }
    assert!(NamePattern::new(&name("[[:number:]]")).is_err());
}

#[test]
fn a_search_goes_on_past_a_full_answer_and_a_wide_folder() {
    let mut studio = Studio::new();
    studio.fill(Rules::LATEST, studio.project, 5000);
    for number in 0..1100 {
        let folder = studio.folder(A, studio.project, &format!("v{number}"));
        studio.fill(Rules::LATEST, folder.id, 1);
    }
    assert_eq!(studio.found(A, FileId::ROOT, b"*.exr").len(), 6100);
}

#[test]
fn a_year_of_growth_keeps_its_start_and_is_finest_lately() {
    let mut studio = Studio::new();
    let (project, began) = (studio.project, studio.now);
    for hour in 0..365 * 24 {
        studio.create(A, project, &hour.to_string(), 1);
        studio.now = studio.now + HOUR;
    }
    let growth = studio.usage(A, project).growth;
    assert!(growth.0.len() <= 256);
    assert_eq!(growth.a_week_before(studio.now + WEEK).unwrap().1.files, 365 * 24);
    assert_eq!(growth.0[0], (Time(began.0 - 1), Usage::default()));
    for (days_ago, hours_out) in [(1, 6), (7, 18), (300, 120)] {
        let files = growth.a_week_before(began + (372 - days_ago) * DAY).unwrap().1.files;
        assert!(files.abs_diff(u64::from(365 - days_ago) * 24) <= hours_out, "{days_ago}: {files}");
    }
}

impl Studio {
    fn weeks_growth(&self, project: FileId) -> i64 {
        let UsageReport { usage, growth, .. } = self.usage(HUB, project);
        let then = growth.a_week_before(self.now).unwrap().1;
        usage.all_bytes().cast_signed() - then.all_bytes().cast_signed()
    }
}

#[test]
fn t72_what_is_brought_back_counts_once_until_its_last_version_expires() {
    let (mut studio, v1) = retaining();
    let all_bytes = |it: &Studio| it.usage(HUB, it.project).usage.all_bytes();
    let v2 = studio.commit(A, save_of(&v1, 20));
    studio.take_snapshot(1, studio.project);
    studio.do_chores();
    studio.commit(A, delete_of(&v2));
    let back = studio.commit(A, Change::Restore { file: v1.id, version: 2, base: None });
    let first = Change::Restore { file: v1.id, version: 1, base: Some(back.made_by) };
    let first = studio.commit(A, first);
    let frozen = Some((1, VersionId(v1.id, 2)));
    studio.commit(A, Put { frozen, ..save_of(&first, 20) });
    assert_eq!(all_bytes(&studio), 21);
    let file = studio.conflict(B, save_of(&v1, 100));
    studio.commit(A, resolve_of(&file, Keep::Side(file.sides[0].op)));
    assert_eq!(all_bytes(&studio), 121);
    studio.pass(8, &[]);
    studio.run_round();
    assert_eq!(all_bytes(&studio), 120, "the snapshot has one");
    studio.assert_recount_agrees(0);
}

#[test]
fn t72_a_side_that_is_kept_beside_its_file_counts_once() {
    let (mut studio, v1) = retaining();
    let all_bytes = |it: &Studio| it.usage(HUB, it.project).usage.all_bytes();
    studio.commit(A, save_of(&v1, 20));
    let file = studio.conflict(B, save_of(&v1, 100));
    let (side, name) = (&file.sides[0], Name::new("beside").unwrap());
    let kept = KeptSide { side: side.op, file: studio.new_id(), name };
    let file = studio.commit(A, resolve_of(&file, Keep::Both(vec![kept])));
    assert_eq!(all_bytes(&studio), 121);
    studio.assert_recount_agrees(0);
    let base = Some(file.made_by);
    studio.commit(A, Change::Restore { file: v1.id, version: side.version, base });
    assert_eq!(all_bytes(&studio), 221, "both files show it");
    studio.pass(8, &[]);
    studio.run_round();
    assert_eq!(all_bytes(&studio), 200);
    studio.assert_recount_agrees(1);
}

#[test]
fn y42_t72_a_snapshots_file_comes_back_from_any_trash_and_over_any_file_and_counts_once() {
    let (mut studio, v1) = retaining();
    let all_bytes = |it: &Studio| it.usage(HUB, it.project).usage.all_bytes();
    let v2 = studio.commit(A, save_of(&v1, 20));
    studio.take_snapshot(1, studio.project);
    studio.do_chores();
    let frozen = Some((1, VersionId(v1.id, 2)));
    let elsewhere = studio.folder(A, studio.project, "elsewhere");
    let moved = studio.commit(A, rename_of(&v2, elsewhere.id, "moved"));
    studio.commit(A, delete_of(&moved));
    let creation = Put { frozen, ..studio.creation(studio.project, &v1.name.to_string(), 20) };
    let back = studio.commit(A, creation);
    assert_eq!((back.id, back.place(), all_bytes(&studio)), (v1.id, v1.place(), 21));

    // A colleague gives another file that name, and then corrects its case.
    studio.commit(A, delete_of(&back));
    let mut other = studio.create(A, studio.project, "draft", 200);
    for name in [v1.name.to_string(), v1.name.to_string().to_uppercase()] {
        other = studio.commit(B, rename_of(&other, studio.project, &name));
    }
    let base = Base::RefilledUnread(other.made_by);
    studio.commit(A, Put { frozen, base, ..save_of(&other, 20) });
    assert_eq!(all_bytes(&studio), 221);
    studio.assert_recount_agrees(0);
}

#[test]
fn t72_a_weeks_growth_is_what_was_written_or_moved_in_that_week() {
    let (mut studio, _) = with_store();
    let (film, root) = (studio.project, FileId::ROOT);
    let reel = studio.folder(A, film, "reel");
    let old = studio.create(A, reel.id, "old", 100);
    studio.pass(30, &[]);
    studio.create(A, film, "new", 20);
    studio.pass(1, &[]);
    studio.commit(A, delete_of(&old));
    let old = studio.commit(A, Change::Restore { file: old.id, version: 1, base: None });
    assert_eq!([film, root].map(|it| studio.weeks_growth(it)), [20, 20]);

    let reel = studio.commit(A, rename_of(&reel, root, "reel"));
    assert_eq!([film, reel.id, root].map(|it| studio.weeks_growth(it)), [-80, 100, 20]);
    studio.pass(8, &[]);
    assert_eq!([film, reel.id, root].map(|it| studio.weeks_growth(it)), [0, 0, 0]);
    let reel = studio.commit(A, rename_of(&reel, film, "reel"));
    studio.pass(1, &[]);
    let reel = studio.commit(A, rename_of(&reel, root, "reel"));
    let old = studio.commit(A, save_of(&old, 7));
    [&old, &reel].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    assert_eq!([film, reel.id, root].map(|it| studio.weeks_growth(it)), [0, 7, 7]);
}

#[test]
fn t72_a_person_who_was_only_invited_goes_with_their_last_invitation() {
    let (mut studio, _) = with_store();
    let is_listed = |it: &Studio, name| it.tables.contains_key(&keys::user(name));
    let invited = [(20, "evve"), (21, "Evve"), (22, "bob"), (23, "guest")].map(|(tag, name)| {
        let invitation = Invitation { user: Some(name.into()), ..invitation(tag) };
        studio.manage(HUB, Action::ConfirmUser(name.into()));
        assert_eq!(studio.manage(HUB, Action::Invite(invitation.clone())), Reply::Done);
        (invitation.id, name)
    });
    let (project, access) = (studio.project, Some(Access::Viewer));
    studio.manage(HUB, Action::Grant { user: "guest".into(), project, access });
    studio.manage(
        HUB,
        Action::SetUser { user: "bob".into(), admin: None, all_projects: Some(false) },
    );
    for ((id, name), stays) in invited.into_iter().zip([true, false, true, true]) {
        assert_eq!(studio.manage(HUB, Action::CancelInvitation(id)), Reply::Done);
        assert_eq!(is_listed(&studio, name), stays, "{name}");
    }
}

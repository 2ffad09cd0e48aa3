use rushes_format::{DiskId, Holder};

use crate::support::*;

#[test]
fn s6_s7_a_repeat_gets_the_first_verdict_and_the_present_state() {
    let (mut studio, v1) = with_file();
    let lost_reply = studio.submission(save_of(&v1, 2));
    let first = studio.submit(A, std::slice::from_ref(&lost_reply)).remove(0);
    assert!(matches!(first, Outcome::Decided { .. }), "{first:?}");
    let v3 =
        studio.commit(A, Put { base: Base::Edited(lost_reply.operation.id), ..save_of(&v1, 3) });

    let verdict = Verdict::Committed { file: v1.id };
    let updates = vec![Update::Present(Box::new(v3))];
    assert_eq!(studio.submit(A, &[lost_reply]), [Outcome::Decided { verdict, updates }]);
    assert_eq!(studio.history(v1.id), [1, 2, 3].map(|tag| Some(bytes(tag))));
}

#[test]
fn s4_an_unfinished_save_is_kept_and_freezes_nothing() {
    let (mut studio, v1) = with_file();
    let verdict = studio.attempt(B, Put { kind: SaveKind::Unfinished, ..save_of(&v1, 2) });
    assert_eq!(verdict, Ok(Verdict::Kept { file: v1.id, version: 2 }));
    assert_eq!(studio.file(v1.id).entry, v1);
    assert_eq!(studio.notices(B), [NoticeKind::Unfinished { version: 2 }]);
    assert_eq!(studio.commit(B, save_of(&v1, 3)).version, 3);
}

#[test]
fn what_depends_on_a_save_without_a_receipt_waits_and_the_rest_does_not() {
    let (mut studio, v1) = with_file();
    let first = Submission { receipt: None, ..studio.submission(save_of(&v1, 2)) };
    let first_id = first.operation.id;
    let second = studio.submission(Put { base: Base::Edited(first_id), ..save_of(&v1, 3) });
    let removal = studio.submission(delete_of(&studio.file(studio.project).entry));
    let other = studio.creation(studio.project, "g", 4);
    let mut batch = [first, second, studio.submission(other), removal];

    let outcomes = studio.submit(A, &batch);
    let behind = Outcome::Held(Hold::Behind(first_id));
    assert_eq!(outcomes[..2], [Outcome::Held(Hold::NoReceipt), behind.clone()]);
    assert!(matches!(outcomes[2..], [Outcome::Decided { .. }, Outcome::Held(Hold::Behind(_))]));

    batch[1].after = vec![first_id];
    assert_eq!(studio.submit(A, &batch[1..2]), [behind]);
    batch[0].receipt = Some(RECEIPT);
    studio.submit(A, &batch[..2]);
    assert_eq!(studio.file(v1.id).entry.content, bytes(3));
}

#[test]
fn a_backup_never_makes_a_conflict() {
    let (mut studio, v1) = with_file();
    let backup = Put::new(
        studio.new_id(),
        Base::Nothing,
        place(v1.parent, "f.bak"),
        v1.content.clone(),
        Attributes::default(),
    );
    let backup = Put { kind: SaveKind::Backup, backup_of: Some(seen(&v1)), ..backup };
    studio.create(A, v1.parent, "f.bak", 2);
    assert_eq!(studio.refusal(B, backup.clone()), Refusal::Stale);
    assert_eq!(studio.totals().conflicts, 0);

    // Content that no history has is no backup, whatever its sender says.
    studio.conflict(B, Put { content: bytes(3), ..backup });
}

#[test]
fn an_office_receipt_needs_three_other_machines_and_is_marked_until_archived() {
    let (mut studio, v1) = with_file();
    let mut save = studio.submission(save_of(&v1, 2));
    let mut send = |machines: [u64; 3]| {
        let holders = machines.map(|id| Holder { machine: MachineId(id), disk: DiskId(0) }).into();
        save.receipt = Some(Receipt::Office { holders, epoch: 0, base: None });
        studio.resend(A, &save)
    };
    for too_few in [[1, 2, 3], [2, 2, 3], [2, 3, 99]] {
        assert_eq!(send(too_few), Err(Hold::NoReceipt));
    }
    assert!(send([2, 3, 4]).is_ok());

    let roots = vec![BlockId([1; 32]), BlockId([2; 32])];
    let question = Query::UnarchivedAmong(roots.clone());
    assert_eq!(studio.ask(A, question.clone()), Ok(Answer::Roots(vec![roots[1]])));
    studio.run(Command::Archived { roots, epoch: 0 });
    assert_eq!(studio.ask(A, question), Ok(Answer::Roots(Vec::new())));
    assert_eq!(studio.totals().unarchived, 0);
}

#[test]
fn a_restored_hub_is_noticed_and_takes_resubmissions() {
    let (mut studio, v1) = with_file();
    let backup = studio.tables.clone();
    let (folder, making) = studio.making(studio.project, "new");
    studio.commit(B, making.clone());
    let creation = studio.creation(folder, "g", 5);
    let recent = [studio.submission(save_of(&v1, 2)), studio.submission(creation)];
    studio.submit(A, &recent);
    let seen = position(&studio.tables);
    assert_eq!(studio.ask(A, Query::Knows(seen)), Ok(Answer::Knows(true)));

    studio.tables = backup;
    studio.commit(B, save_of(&v1, 3));
    (0..3).for_each(|number| _ = studio.folder(B, studio.project, &number.to_string()));
    assert_eq!(studio.ask(A, Query::Knows(seen)), Ok(Answer::Knows(false)));
    assert!(matches!(studio.resend(A, &recent[0]), Ok(Verdict::Conflict { .. })));
    assert_eq!(studio.resend(A, &recent[1]), Err(Hold::UnknownFolder(folder)));
    studio.commit(A, making);
    assert!(matches!(studio.resend(A, &recent[1]), Ok(Verdict::Committed { .. })));
}

#[test]
fn s12_attributes_make_no_version_and_a_time_stays_with_its_content() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, save_of(&v1, 2));
    let patch = AttributePatch { mode: Some(0o600), modified_ns: Some(9), ..Default::default() };
    let change = |entry| Change::SetAttributes { of: seen(entry), patch: patch.clone() };
    let late = studio.commit(A, change(&v1));
    assert_eq!((late.version, late.attributes.mode, late.attributes.modified_ns), (2, 0o600, 0));
    assert_eq!(studio.commit(B, change(&v2)).attributes.modified_ns, 9);
}

#[test]
fn input_past_the_limits_is_refused() {
    let (mut studio, v1) = with_file();
    let mut large = save_of(&v1, 2);
    let value = ByteBuf::from(vec![0; limits::MAX_XATTR_BYTES]);
    large.attributes.xattrs.insert(ByteBuf::from("user.x"), value);
    let in_a_file = studio.creation(v1.id, "g", 3);
    let folder = Put { content: Content::Folder, ..save_of(&v1, 2) };
    for save in [large, in_a_file, folder, Put { purpose: Purpose::Placeholder, ..save_of(&v1, 2) }]
    {
        assert!(matches!(studio.refusal(A, save), Refusal::Invalid(_)));
    }
    let submissions = vec![studio.submission(save_of(&v1, 2)); limits::MAX_SUBMISSIONS + 1];
    let reply = studio.run(Command::Submit { actor: A.into(), submissions });
    assert!(matches!(reply, Reply::Refused(Refusal::Invalid(_))));
    let damaged = Query::Tree { under: FileId::ROOT, from: Cursor(ByteBuf::from([1, 2, 3])) };
    assert!(matches!(studio.ask(A, damaged), Err(Refusal::Invalid(_))));
}

#[test]
fn u14_no_receipt_archives_a_save_whose_inherited_blocks_are_unread() {
    let (mut studio, v1) = with_file();
    let (edit, copy) = (save_of(&v1, 2), studio.creation(studio.project, "copy", 2));
    let roots = vec![edit.content.blocks().unwrap().root];
    for (put, is_unread) in [(edit, true), (copy, false)] {
        let sent = Submission { is_unread, ..studio.submission(put) };
        studio.resend(A, &sent).unwrap();
        let asked = Query::Unarchived { from: Default::default() };
        let Ok(Answer::Unarchived(page)) = query(&studio.tables, &B.into(), &asked) else {
            panic!()
        };
        assert!(matches!(&page.items[..], [it] if it.is_unread && it.holders.is_empty()));
    }
    let epoch = bucket_record(&studio.tables).epoch;
    studio.run(Command::Archived { roots: roots.clone(), epoch });
    let left = query(&studio.tables, &B.into(), &Query::UnarchivedAmong(roots));
    assert_eq!(left, Ok(Answer::Roots(Vec::new())));
}

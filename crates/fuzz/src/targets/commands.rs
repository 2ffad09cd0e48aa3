//! An enrolled machine's requests, carried through to the hub's rules. A panic here would stop
//! every replica, and stop it again each time that it replayed its log.

use std::sync::LazyLock;
use std::time::Duration;

use rushes_format::{BlockId, BlockKey, FileRef, MachineId, Receipt, Role, codec};
use rushes_hub_api::protocol::{Request, Response};
use rushes_ledger::*;

use crate::Target;

const HUB: MachineId = MachineId(1);
const WORKSTATIONS: [MachineId; 2] = [MachineId(2), MachineId(3)];

pub const COMMANDS: Target = Target {
    name: "commands",
    seeds: || vec![codec::encode(&requests())],
    run: |input| codec::decode(input).map(answer).is_ok(),
};

fn invitation() -> Invitation {
    Invitation {
        id: InvitationId([1; 32]),
        role: Role::Workstation,
        office: Some("soho".into()),
        user: None,
        all_projects: true,
        admin: true,
        uses_left: 2,
        expires: Time(u64::MAX),
        replace: None,
        ephemeral: None,
    }
}

static STUDIO: LazyLock<MemoryTables> = LazyLock::new(|| {
    let applicant = |id: MachineId| Applicant {
        id,
        name: format!("m{}", id.0),
        address: Some("host:1".into()),
        public_key: vec![id.0 as u8; 32].into(),
    };
    let mut commands = vec![
        Command::Found(applicant(HUB)),
        Command::Manage { actor: HUB.into(), action: Action::Invite(invitation()) },
    ];
    let join = |id| Command::Join { invitation: invitation().id, applicant: applicant(id) };
    commands.extend(WORKSTATIONS.map(join));
    let mut tables = MemoryTables::new();
    let replies = apply(&mut tables, 1, Time(1000), &commands).replies;
    assert!(!replies.iter().any(|reply| matches!(reply, Reply::Refused(_))), "{replies:?}");
    tables
});

/// The two workstations take turns to send, a second apart.
pub fn answer(requests: Vec<Request>) -> Vec<Response> {
    let mut tables = STUDIO.clone();
    let mut responses = Vec::new();
    for ((request, machine), index) in
        requests.into_iter().zip(WORKSTATIONS.iter().cycle()).zip(2..)
    {
        let actor = Actor::from(*machine);
        let command = match request {
            Request::Submit { submissions, .. } => Command::Submit { actor, submissions },
            Request::Manage { action, ticket: Some(ticket), .. } => {
                Command::ManageOnce { actor, action, ticket }
            }
            Request::Manage { action, .. } => Command::Manage { actor, action },
            Request::Archived(roots) => {
                Command::Archived { roots: roots.iter().map(|r| r.0).collect(), epoch: 0 }
            }
            Request::Query { query: asked, .. } => {
                let answer = query(&tables, &actor, &asked);
                responses.push(Response::Answer { position: position(&tables), answer });
                continue;
            }
            _ => continue,
        };
        let Applied { position, mut replies, .. } =
            apply(&mut tables, index, Time(index * 1000), &[command]);
        if let Some(Reply::Outcomes(outcomes)) = replies.pop() {
            responses.push(Response::Outcomes { position, outcomes });
        }
    }
    assert!(tables.keys().all(|key| key.len() <= u16::MAX.into()), "no replica could store a key");
    responses
}

/// Every kind of change, and most actions and queries, on a small tree with a conflict in it.
pub fn requests() -> Vec<Request> {
    let [project, inner, file, copy] = [1, 2, 3, 4].map(|number| FileId::new(1, number));
    let op = |sequence| OpId { incarnation: 1, sequence };
    let place = |folder, name: &str| Place { folder, name: Name::new(name).unwrap() };
    let blocks = FileRef { root: BlockId([5; 32]), key: BlockKey([6; 32]), size: 9 };
    let save = |base, content| {
        Put::new(file, base, place(inner, "f"), content, Attributes::default()).into()
    };
    let seen = |name, sequence| Seen { at: place(inner, name), version: op(sequence) };
    let make =
        |folder, place| Change::MakeFolder { folder, place, attributes: Attributes::default() };
    let xattrs = [(ByteBuf::from(b"user.a".to_vec()), Some(ByteBuf::from(vec![1])))].into();
    let patch =
        AttributePatch { mode: Some(0o600), modified_ns: Some(1), xattrs, ends_growth: true };
    let both =
        Keep::Both(vec![KeptSide { side: op(5), file: copy, name: Name::new("g").unwrap() }]);
    let batches = [
        vec![
            make(project, place(FileId::ROOT, "p")),
            make(inner, place(project, "d")),
            save(Base::Nothing, Content::Empty),
            save(Base::Edited(op(3)), Content::Blocks(blocks)),
        ],
        vec![save(Base::Unread(op(3)), Content::Symlink(b"x".to_vec().into()))],
        vec![
            Change::Resolve { file, current: op(4), seen: vec![op(5)], keep: both },
            Change::SetAttributes { of: seen("f", 4), patch: patch.clone() },
            Change::SetFolderAttributes { folder: inner, patch },
            Change::Move { from: seen("g", 5), to: place(project, "f"), is_render: true },
            Change::Succeed { at: place(project, "f"), replaced: inner, base: op(4) },
            Change::MoveFolder {
                folder: inner,
                from: place(project, "d"),
                to: place(project, "e"),
            },
            Change::Lock { file, mode: LockMode::Exclusive, base: None },
            Change::RenewLocks { files: vec![file] },
            Change::Unlock { file },
        ],
        vec![
            Change::Clear(seen("f", 4)),
            Change::DeleteFolder { folder: inner, since: op(1) },
            Change::Restore { file, version: 1, base: None },
            Change::Reserve { scope: inner, term: Duration::from_secs(9) },
            Change::Release { reservation: ReservationId(2) },
            Change::ReportLoss,
        ],
    ];

    let (at_least, from) = (Position::default(), Cursor::default);
    let mut sequences = 1..;
    let mut submission = |change| Submission {
        operation: Operation {
            id: op(sequences.next().unwrap()),
            reservation: None,
            made: Time(1),
            change,
        },
        receipt: Some(Receipt::Store { epoch: 0, proof: [0; 32] }),
        after: vec![op(1)],
        taken_back: vec![op(0)],
        outdated_base: Some(op(1)),
        resent: None,
        is_repeat: true,
        formerly: vec![rushes_format::MachineId(1)],
        awaits_versions: false,
        is_untraced: false,
        replaces_nothing: true,
        project: Some(FileId::ROOT),
        may_be_duplicate: true,
        abandoned: vec![op(3)],
        replaces_folder: None,
        is_unread: true,
        meant: Some(rushes_ledger::Meant::new(FileId::ROOT, FileId::ROOT)),
        carries_lock: false,
        reclaims_lock: false,
        waits: None,
        locks_name: None,
        claims_name: None,
        proof: rushes_ledger::Proof {
            uids: vec![1000],
            loaded: vec![op(1)],
            keeps: Some(op(2)),
            is_blind: false,
            work: Some(op(1)),
            ..Default::default()
        },
        path_from: Some(FileId::ROOT),
        ancestors: vec![FileId::ROOT],
        attributes_seen: Some(Default::default()),
        folder_path: Some(Default::default()),
        source_path: None,
        until: None,
        token: None,
        renumbering: Some(rushes_ledger::Renumbering { base: op(1), has_kept_file: false }),
        data_seen: Some(op(1)),
        is_open: true,
    };
    let submits = batches.map(|batch| {
        let submissions = batch.into_iter().map(&mut submission).collect();
        Request::Submit { submissions, at_least, user: None, occupant: None }
    });
    let rule = Retention { versions: limits::MIN_RETENTION, ..Retention::EVERYTHING };
    let actions = [
        Action::Grant { user: "m3".into(), project, access: Some(Access::Viewer) },
        Action::Warm { office: None, scope: inner, at: Some(Time(5)), cut: None, relinks: None },
        Action::BreakReservation(ReservationId(1)),
        Action::Invite(Invitation { id: InvitationId([2; 32]), ..invitation() }),
        Action::SetAddress("host:2".into()),
        Action::Lodge(MachineId(9)),
        Action::SignOut,
        Action::SetProject(ProjectChange {
            name: Name::new("tools").unwrap(),
            new_id: FileId::new(9, 9),
            case: Some(Case::Sensitive),
            links: Some(Links::Copy),
        }),
        Action::BreakClaim(Default::default()),
        Action::Revoke(MachineId(9)),
        Action::Keep(Keeping::Retain { project, rule }),
        Action::Keep(Keeping::Quota { project, bytes: Some(1) }),
        Action::Keep(Keeping::Renew { since: Time(1), roots: vec![blocks.root] }),
        Action::Keep(Keeping::HoldBlocks { draft: 1, save: OpId::NONE, blocks: vec![blocks.root] }),
        Action::Keep(Keeping::Abandon(vec![VersionId(file, 2)])),
        Action::Keep(Keeping::Snapshot(
            1,
            SnapshotStep::Take { scope: inner, name: Name::new("s").unwrap() },
        )),
        Action::Keep(Keeping::Purge { project, is_now: true }),
    ];
    let queries = [
        Query::List { folder: inner, from: from() },
        Query::Lookup(DrivePath(vec![Name::new("p").unwrap()])),
        Query::History { file, from: Cursor(vec![0; 8].into()) },
        Query::Conflicts { under: project, from: from() },
        Query::Trash { under: project, from: from() },
        Query::Tree { under: FileId::ROOT, from: from() },
        Query::RestorePlan {
            under: project,
            at: Time(2500),
            lag: Default::default(),
            from: from(),
        },
        Query::Notices { after: 0 },
        Query::Audit { after: 0 },
        Query::Totals,
        Query::Usage(FileId::ROOT),
        Query::Subfolders { folder: project, from: from() },
        Query::Search {
            pattern: Name::new(r"*[!a-é]?\[").unwrap(),
            leads: rushes_ledger::Lead::all_under(FileId::ROOT),
        },
        Query::Appraisals { trial: Some((project, rule)), from: from() },
        Query::Frozen { folder: FrozenFolder::Project(project), from: from() },
    ];
    let actions = actions.map(|action| Request::Manage { action, user: None, ticket: None });
    let queries = queries.map(|query| Request::Query { query, at_least, user: None });
    submits.into_iter().chain(actions).chain(queries).collect()
}

#[cfg(test)]
mod tests {
    use rmpv::Value;

    use super::*;

    /// Makes the `skipped`th string of `value` very long. Returns whether it has that many.
    fn lengthen(value: &mut Value, skipped: &mut usize) -> bool {
        const BYTES: usize = 70_000;
        *value = match value {
            Value::Array(all) => return all.iter_mut().any(|it| lengthen(it, skipped)),
            Value::Map(all) => return all.iter_mut().any(|(_, it)| lengthen(it, skipped)),
            Value::String(_) if *skipped == 0 => "a".repeat(BYTES).into(),
            Value::Binary(_) if *skipped == 0 => vec![b'a'; BYTES].into(),
            other => {
                *skipped -= usize::from(other.as_slice().is_some());
                return false;
            }
        };
        true
    }

    #[test]
    fn d4_no_long_field_of_any_request_becomes_a_key() {
        let sound = rmpv::decode::read_value(&mut &codec::encode(&requests())[1..]).unwrap();
        let tried = (0..).map_while(|mut skipped| {
            let (mut value, mut input) = (sound.clone(), vec![codec::RECORD_VERSION]);
            lengthen(&mut value, &mut skipped).then(|| {
                rmpv::encode::write_value(&mut input, &value).unwrap();
                (COMMANDS.run)(&input)
            })
        });
        assert!(tried.filter(|was_read| *was_read).count() > 5);
    }
}

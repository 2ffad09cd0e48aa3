use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rushes_format::{BlockId, BlockKey, FileRef, MachineId, Role};
use rushes_ledger::*;

use super::path;

const HUB: MachineId = MachineId(100);

#[derive(Clone, Default)]
pub struct Log {
    pub tables: MemoryTables,
    pub feed: Vec<(Position, Vec<Event>)>,
}

#[derive(Clone)]
pub struct Backup(Log);

#[derive(Default)]
pub struct Shared {
    pub log: Log,
    pub elapsed: Duration,
    pub store: BTreeMap<BlockId, String>,
    pub lost_blocks: Vec<BlockId>,
    pub starts: u64,
}

#[derive(Clone, Default)]
pub struct Hub(pub Rc<RefCell<Shared>>);

fn applicant(id: MachineId, name: &str) -> Applicant {
    let public_key = id.0.to_le_bytes().to_vec().into();
    Applicant { id, name: name.into(), address: None, public_key }
}

fn invitation(first_machine: u64, uses_left: u32) -> Invitation {
    Invitation {
        id: InvitationId([first_machine as u8 - 1; 32]),
        role: Role::Workstation,
        office: Some("soho".into()),
        user: None,
        all_projects: true,
        admin: false,
        uses_left,
        expires: Time(u64::MAX),
        replace: None,
        ephemeral: None,
    }
}

impl Hub {
    pub fn new() -> Self {
        let hub = Self::default();
        hub.run(Command::Found(applicant(HUB, "hub-1")));
        hub.enrol(&[(1, "ann"), (2, "bob")]);
        hub
    }

    pub fn enrol(&self, machines: &[(u64, &str)]) {
        let invitation = invitation(machines[0].0, machines.len() as u32);
        self.manage(Action::Invite(invitation.clone()));
        for &(id, name) in machines {
            let applicant = applicant(MachineId(id), name);
            self.run(Command::Join { invitation: invitation.id, applicant });
        }
    }

    pub fn back_up(&self) -> Backup {
        Backup(self.0.borrow().log.clone())
    }

    pub fn restore(&self, backup: Backup) {
        self.restore_and_wait_for_reports(backup);
        self.manage(Action::AllowReservations);
    }

    pub fn restore_and_wait_for_reports(&self, backup: Backup) {
        self.0.borrow_mut().log = backup.0;
        self.pass(Duration::from_secs(1));
        self.manage(Action::BeginRecovery);
    }

    /// Every file and folder that has had each path, in the trash or not, with its whole history.
    pub fn everything(&self) -> BTreeMap<String, Vec<(Located, Vec<Version>)>> {
        let (under, from, mut all) = (FileId::ROOT, Cursor::default, BTreeMap::<_, Vec<_>>::new());
        for walk in [Query::Tree { under, from: from() }, Query::Trash { under, from: from() }] {
            let Ok(Answer::Files(files)) = self.query(HUB, walk) else { panic!("no files") };
            for file in files.items {
                let question = Query::History { file: file.entry.id, from: from() };
                let Ok(Answer::History(page)) = self.query(HUB, question) else {
                    panic!("no history")
                };
                all.entry(file.path.to_string()).or_default().push((file, page.items));
            }
        }
        all
    }

    pub fn time(&self) -> Time {
        Time(1_800_000_000_000) + self.0.borrow().elapsed
    }

    pub fn pass(&self, time: Duration) {
        self.0.borrow_mut().elapsed += time;
        self.apply(&[]);
    }

    pub fn run(&self, command: Command) -> Reply {
        self.apply(&[command]).remove(0)
    }

    fn apply(&self, commands: &[Command]) -> Vec<Reply> {
        let (index, now) = (self.position().index + 1, self.time());
        let log = &mut self.0.borrow_mut().log;
        let applied = apply(&mut log.tables, index, now, commands);
        log.feed.push((applied.position, applied.events));
        applied.replies
    }

    pub fn manage(&self, action: Action) {
        assert_eq!(self.run(Command::Manage { actor: HUB.into(), action }), Reply::Done);
    }

    /// Purges a deleted project at once.
    pub fn purge(&self, project: FileId) {
        const STORE: MachineId = MachineId(101);
        let invitation = Invitation { role: Role::Store, office: None, ..invitation(STORE.0, 1) };
        self.manage(Action::Invite(Invitation { all_projects: false, ..invitation.clone() }));
        self.run(Command::Join { invitation: invitation.id, applicant: applicant(STORE, "store") });
        self.manage(Action::Keep(Keeping::Purge { project, is_now: true }));
        self.manage(Action::Keep(Keeping::AskForRound));
        let Ok(Answer::Collection(_, epoch)) = self.query(STORE, Query::Collection) else {
            panic!("the store is not told of rounds")
        };
        let round = RoundId { number: 1, nonce: 0 };
        let end = RoundStep::End(RoundReport::default());
        for step in [RoundStep::Open { after: 0, epoch }, RoundStep::Bar, end] {
            let action = Action::Keep(Keeping::Collect { round, step });
            assert_eq!(self.run(Command::Manage { actor: STORE.into(), action }), Reply::Done);
            while let Some(chore) = self.next_chore() {
                self.manage(Action::Keep(chore));
            }
        }
    }

    fn next_chore(&self) -> Option<Keeping> {
        chores(&self.0.borrow().log.tables).into_iter().next()
    }

    pub fn position(&self) -> Position {
        position(&self.0.borrow().log.tables)
    }

    pub fn query(&self, machine: MachineId, question: Query) -> Result<Answer, Refusal> {
        query(&self.0.borrow().log.tables, &machine.into(), &question)
    }

    pub fn stretch(&self, machine: MachineId, spot: &Spot, sizes: StretchSizes) -> Option<Stretch> {
        stretch(&self.0.borrow().log.tables, &machine.into(), spot, sizes)
    }

    pub fn seal(&self, text: &str) -> FileRef {
        let root = BlockId(blake3::hash(text.as_bytes()).into());
        self.0.borrow_mut().store.insert(root, text.into());
        FileRef { root, key: BlockKey([1; 32]), size: text.len() as u64 }
    }

    pub fn text(&self, content: &Content) -> String {
        match content {
            Content::Blocks(file) => self.0.borrow().store[&file.root].clone(),
            Content::Symlink(target) => String::from_utf8_lossy(target).into(),
            _ => String::new(),
        }
    }

    /// The file at a path, or else the last one deleted there.
    pub fn find(&self, text: &str) -> Option<Located> {
        match self.query(HUB, Query::Lookup(path(text))) {
            Ok(Answer::File(located)) => Some(*located),
            _ => None,
        }
    }

    pub fn entry(&self, text: &str) -> Entry {
        self.find(text).unwrap_or_else(|| panic!("the hub has never had {text}")).entry
    }

    /// Each item's content, after `side:`, `unfinished:` or `deleted` if it is one of those.
    pub fn history(&self, text: &str) -> Vec<String> {
        let question = Query::History { file: self.entry(text).id, from: Cursor::default() };
        let Ok(Answer::History(page)) = self.query(HUB, question) else { panic!("no history") };
        let describe = |version: &Version| {
            let text = version.content.as_ref().map_or("deleted".into(), |it| self.text(it));
            match version.kind {
                VersionKind::Side(_) => format!("side:{text}"),
                VersionKind::Unfinished => format!("unfinished:{text}"),
                _ => text,
            }
        };
        page.items.iter().map(describe).collect()
    }

    pub fn conflicts(&self) -> Vec<String> {
        let question = Query::Conflicts { under: FileId::ROOT, from: Cursor::default() };
        let Ok(Answer::Files(page)) = self.query(HUB, question) else { panic!("no conflicts") };
        page.items.iter().map(|located| located.path.to_string()).collect()
    }
}

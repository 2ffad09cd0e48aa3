//! A studio in memory: a hub, workstations A to E, and one project.

use std::time::Duration;

pub use rushes_format::{BlockId, BlockKey, FileRef, MachineId, Receipt, Role};
pub use rushes_ledger::*;

pub const HUB: MachineId = MachineId(100);
pub const A: MachineId = MachineId(1);
pub const B: MachineId = MachineId(2);
pub const C: MachineId = MachineId(3);
pub const HOUR: Duration = Duration::from_secs(3600);
pub const RECEIPT: Receipt = Receipt::Store { epoch: 0, proof: [0; 32] };

#[derive(Clone)]
pub struct Studio {
    pub tables: MemoryTables,
    pub now: Time,
    pub project: FileId,
    /// Of the last entry.
    pub events: Vec<Event>,
    /// What the next operations carry.
    pub reservation: Option<ReservationId>,
    /// The edition that the next commands are proposed under.
    pub rules: Rules,
    sequence: u64,
}

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn place(folder: FileId, text: &str) -> Place {
    Place { folder, name: name(text) }
}

pub fn bytes(tag: u8) -> Content {
    Content::Blocks(FileRef {
        root: BlockId([tag; 32]),
        key: BlockKey([tag; 32]),
        size: tag.into(),
    })
}

pub fn seen(entry: &Entry) -> Seen {
    Seen { at: entry.place(), version: entry.made_by }
}

pub fn save_of(entry: &Entry, tag: u8) -> Put {
    let base = Base::Edited(entry.made_by);
    Put::new(entry.id, base, entry.place(), bytes(tag), Attributes::default())
}

pub fn delete_of(entry: &Entry) -> Change {
    match entry.is_folder() {
        true => Change::DeleteFolder { folder: entry.id, since: OpId::NONE },
        false => Change::Clear(seen(entry)),
    }
}

pub fn rename_of(entry: &Entry, folder: FileId, to: &str) -> Change {
    let to = place(folder, to);
    match entry.is_folder() {
        true => Change::MoveFolder { folder: entry.id, from: entry.place(), to },
        false => Change::Move { from: seen(entry), to, is_render: false },
    }
}

pub fn resolve_of(entry: &Entry, keep: Keep) -> Change {
    let seen = entry.sides.iter().map(|side| side.op).collect();
    Change::Resolve { file: entry.id, current: entry.made_by, seen, keep }
}

pub fn sides(entry: &Entry) -> Vec<Option<Content>> {
    entry.sides.iter().map(|side| side.content.clone()).collect()
}

pub fn applicant(id: MachineId, name: &str) -> Applicant {
    Applicant {
        id,
        name: name.into(),
        address: None,
        public_key: ByteBuf::from(id.0.to_le_bytes()),
    }
}

pub fn invitation(tag: u8) -> Invitation {
    Invitation {
        id: InvitationId([tag; 32]),
        role: Role::Workstation,
        office: Some("soho".into()),
        user: None,
        all_projects: false,
        admin: false,
        uses_left: 1,
        expires: Time(u64::MAX),
        replace: None,
        ephemeral: None,
    }
}

impl Studio {
    pub fn new() -> Self {
        let mut studio = Self {
            tables: MemoryTables::new(),
            now: Time(1_000_000),
            project: FileId::ROOT,
            events: Vec::new(),
            reservation: None,
            rules: Rules::LATEST,
            sequence: 0,
        };
        studio.run(Command::Found(applicant(HUB, "hub-1")));
        let open = Invitation { uses_left: 5, all_projects: true, ..invitation(0) };
        studio.manage(HUB, Action::Invite(open.clone()));
        for (id, name) in (1..).zip(["ann", "bob", "cy", "di", "ed"]) {
            studio.join(open.id, MachineId(id), name);
        }
        studio.project = studio.folder(A, FileId::ROOT, "film").id;
        studio
    }

    pub fn run(&mut self, command: Command) -> Reply {
        let index = position(&self.tables).index + 1;
        let mut applied = apply_under(self.rules, &mut self.tables, index, self.now, &[command]);
        self.events = applied.events;
        applied.replies.remove(0)
    }

    pub fn manage(&mut self, machine: MachineId, action: Action) -> Reply {
        self.run(Command::Manage { actor: machine.into(), action })
    }

    pub fn join(&mut self, invitation: InvitationId, id: MachineId, name: &str) -> Reply {
        self.run(Command::Join { invitation, applicant: applicant(id, name) })
    }

    pub fn new_id(&mut self) -> FileId {
        self.sequence += 1;
        FileId::new(7, self.sequence)
    }

    pub fn submission(&mut self, change: impl Into<Change>) -> Submission {
        self.sequence += 1;
        let (id, reservation) = (OpId::from((7, self.sequence)), self.reservation);
        let operation = Operation { id, reservation, made: Time::ZERO, change: change.into() };
        let loaded = match &operation.change {
            Change::Put(put) if !put.base.is_unread() => Vec::from_iter(put.base.version()),
            _ => Vec::new(),
        };
        let proof = Proof { loaded, ..Proof::default() };
        let receipt = Receipt::Store { epoch: bucket_record(&self.tables).epoch, proof: [0; 32] };
        Submission { receipt: Some(receipt), proof, ..operation.into() }
    }

    pub fn submit(&mut self, machine: MachineId, submissions: &[Submission]) -> Vec<Outcome> {
        match self.run(Command::Submit { actor: machine.into(), submissions: submissions.into() }) {
            Reply::Outcomes(outcomes) => outcomes,
            other => panic!("{other:?}"),
        }
    }

    pub fn resend(&mut self, machine: MachineId, sent: &Submission) -> Result<Verdict, Hold> {
        match self.submit(machine, std::slice::from_ref(sent)).remove(0) {
            Outcome::Decided { verdict, .. } => Ok(verdict),
            Outcome::Held(hold) => Err(hold),
        }
    }

    pub fn attempt(&mut self, who: MachineId, change: impl Into<Change>) -> Result<Verdict, Hold> {
        let submission = self.submission(change);
        self.resend(who, &submission)
    }

    pub fn refusal(&mut self, machine: MachineId, change: impl Into<Change>) -> Refusal {
        match self.attempt(machine, change) {
            Ok(Verdict::Refused(refusal)) => refusal,
            other => panic!("{other:?}"),
        }
    }

    /// Returns the file that the change landed on, in the trash or not.
    pub fn commit(&mut self, machine: MachineId, change: impl Into<Change>) -> Entry {
        match self.attempt(machine, change) {
            Ok(Verdict::Committed { file }) => self.file(file).entry,
            other => panic!("{other:?}"),
        }
    }

    pub fn conflict(&mut self, machine: MachineId, change: impl Into<Change>) -> Entry {
        match self.attempt(machine, change) {
            Ok(Verdict::Conflict { file, .. }) => self.file(file).entry,
            other => panic!("{other:?}"),
        }
    }

    pub fn creation(&mut self, folder: FileId, name: &str, tag: u8) -> Put {
        Put::new(
            self.new_id(),
            Base::Nothing,
            place(folder, name),
            bytes(tag),
            Attributes::default(),
        )
    }

    pub fn create(&mut self, machine: MachineId, folder: FileId, name: &str, tag: u8) -> Entry {
        let save = self.creation(folder, name, tag);
        self.commit(machine, save)
    }

    pub fn making(&mut self, parent: FileId, name: &str) -> (FileId, Change) {
        let (folder, place) = (self.new_id(), place(parent, name));
        (folder, Change::MakeFolder { folder, place, attributes: Attributes::default() })
    }

    pub fn folder(&mut self, machine: MachineId, parent: FileId, name: &str) -> Entry {
        let (_, change) = self.making(parent, name);
        self.commit(machine, change)
    }

    pub fn reserve(&mut self, machine: MachineId, scope: FileId) -> Reservation {
        match self.attempt(machine, Change::Reserve { scope, term: HOUR }) {
            Ok(Verdict::Reserved(reservation)) => *reservation,
            other => panic!("{other:?}"),
        }
    }

    pub fn ask(&self, machine: MachineId, question: Query) -> Result<Answer, Refusal> {
        query(&self.tables, &machine.into(), &question)
    }

    pub fn file(&self, id: FileId) -> Located {
        let Ok(Answer::File(found)) = self.ask(HUB, Query::File(id)) else { panic!("no {id:?}") };
        *found
    }

    pub fn names(&self, machine: MachineId, folder: FileId) -> Vec<String> {
        let (mut names, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(from) = next {
            let Ok(Answer::List(page)) = self.ask(machine, Query::List { folder, from }) else {
                panic!("{folder:?} cannot be listed")
            };
            names.extend(page.items.iter().map(|entry| entry.name.to_string()));
            next = page.next;
        }
        names
    }

    pub fn paths(&self, machine: MachineId, question: impl Fn(Cursor) -> Query) -> Vec<String> {
        let (mut paths, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(from) = next {
            let Ok(Answer::Files(page)) = self.ask(machine, question(from)) else { panic!() };
            paths.extend(page.items.iter().map(|found| found.path.to_string()));
            next = page.next;
        }
        paths
    }

    pub fn trash(&self, under: FileId) -> Vec<String> {
        self.paths(HUB, |from| Query::Trash { under, from })
    }

    pub fn history(&self, file: FileId) -> Vec<Option<Content>> {
        let question = Query::History { file, from: Cursor::default() };
        let Ok(Answer::History(page)) = self.ask(HUB, question) else { panic!("no {file:?}") };
        page.items.into_iter().map(|version| version.content).collect()
    }

    pub fn notices(&self, machine: MachineId) -> Vec<NoticeKind> {
        let Ok(Answer::Notices(all)) = self.ask(machine, Query::Notices { after: 0 }) else {
            panic!()
        };
        all.into_iter().map(|notice| notice.kind).collect()
    }

    pub fn totals(&self) -> Totals {
        let Ok(Answer::Totals(totals)) = self.ask(HUB, Query::Totals) else { panic!() };
        totals
    }
}

/// A studio with one file, `/film/f`, that A made with content 1.
pub fn with_file() -> (Studio, Entry) {
    let mut studio = Studio::new();
    let file = studio.create(A, studio.project, "f", 1);
    (studio, file)
}

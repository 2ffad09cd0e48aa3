//! Frozen: what released editions of the rules did with a log entry.
//!
//! A replica that restarts applies again the entries that it had not flushed, and each must do
//! exactly what it did on the replicas that had. So nothing here is ever mended, and only types
//! are shared with the live rules. These modules are [`Rules::Fourth`], and [`earlier`] has what the
//! editions before it did otherwise. From [`Rules::Fifth`] on, they run on the live rules.
//! The ledger's `tests/rules/released.rs` pins the results.

mod attributes;
mod clear;
mod conflicts;
mod earlier;
mod folders;
mod locks;
mod members;
mod moves;
mod orders;
mod put;
mod removals;
mod replacing;
mod reservations;
mod spots;
mod storing;
mod submit;
mod updates;
mod waiting;

use std::collections::BTreeMap;
use std::rc::Rc;

pub use earlier::{is_upgraded, upgrade};
use rushes_format::codec::{self, DecodeError};

use rushes_ledger::access::Caller;
use rushes_ledger::rows::{Head, Rows, RowsMut};
use rushes_ledger::tree::{Lineage, Tree};
use rushes_ledger::{
    Action, Applied, Audience, AuditRecord, Author, Command, DrivePath, Entry, Event, FileId, Hold,
    News, Notice, NoticeKind, OpId, Position, Refusal, Rules, TablesMut, Time, User, keys,
};

/// As [`rushes_ledger::apply`], for encoded commands. Nobody awaits them any more, so replies may be left out.
pub fn replay(
    rules: Rules,
    tables: &mut impl TablesMut,
    index: u64,
    now: Time,
    commands: &[impl AsRef<[u8]>],
) -> Result<Applied, DecodeError> {
    if rules < Rules::Fourth {
        return earlier::replay(rules, tables, index, now, commands);
    }
    upgrade(tables);
    if rules >= Rules::Fifth {
        let commands = commands.iter().map(|command| codec::decode(command.as_ref()));
        let commands = commands.collect::<Result<Vec<_>, _>>()?;
        return Ok(rushes_ledger::apply_under(rules, tables, index, now, &commands));
    }
    let mut step = Step::begin(tables, index, now);
    for command in commands {
        // A refusal changes nothing.
        let _ = step.run(&codec::decode(command.as_ref())?);
    }
    Ok(step.finish())
}

/// One log entry being applied.
struct Step<'a, T> {
    tables: &'a mut T,
    head: Head,
    hasher: blake3::Hasher,
    events: Vec<Event>,
    touched: BTreeMap<FileId, updates::Touched>,
    /// Forgotten whenever a folder changes place.
    lineages: BTreeMap<FileId, Rc<Lineage>>,
}

/// The operation in hand.
struct Op<'a> {
    id: OpId,
    caller: &'a Caller,
    /// It was made under a reservation that has ended.
    is_late: bool,
    made: Time,
}

/// Why an operation changes nothing.
enum Stop {
    Held(Hold),
    Refused(Refusal),
}

impl From<Hold> for Stop {
    fn from(hold: Hold) -> Self {
        Self::Held(hold)
    }
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

fn invalid(reason: impl Into<String>) -> Refusal {
    Refusal::Invalid(reason.into())
}

impl<'a, T: TablesMut> Step<'a, T> {
    fn begin(tables: &'a mut T, index: u64, now: Time) -> Self {
        let mut head = tables.head();
        head.totals.time = head.totals.time.max(now);
        head.position.index = index;
        // Only numbers and ids are hashed, never encodings, so that releases agree on the hash.
        let mut hasher = blake3::Hasher::new();
        for number in [head.position.hash, index, now.0] {
            hasher.update(&number.to_le_bytes());
        }
        let (touched, lineages) = Default::default();
        let mut step = Self { tables, head, hasher, events: Vec::new(), touched, lineages };
        step.expire_reservations();
        step
    }

    fn run(&mut self, command: &Command) -> Result<(), Refusal> {
        match command {
            Command::Submit { actor, submissions } => {
                self.submit(&Caller::identify(self.tables, actor)?, submissions)
            }
            Command::Manage { actor, action } => {
                self.manage(&Caller::identify(self.tables, actor)?, action)
            }
            Command::Found(applicant) => self.found(applicant).map(drop),
            Command::Join { invitation, applicant } => self.join(*invitation, applicant).map(drop),
            Command::TurnTimeBack(_) | Command::ManageOnce { .. } => Err(Refusal::Forbidden),
            Command::Archived { roots, .. } => {
                roots.iter().for_each(|&root| self.mark_archived(root));
                Ok(())
            }
        }
    }

    fn manage(&mut self, caller: &Caller, action: &Action) -> Result<(), Refusal> {
        match action {
            Action::Invite(invitation) => self.invite(caller, invitation),
            Action::CancelInvitation(id) => self.cancel_invitation(caller, *id),
            Action::Revoke(machine) => self.revoke(caller, *machine),
            Action::SetAddress(address) => self.set_address(caller, address),
            Action::SetUser { user, admin, all_projects } => {
                self.set_user(caller, user, *admin, *all_projects)
            }
            Action::Grant { user, project, access } => self.grant(caller, user, *project, *access),
            Action::BreakReservation(id) => self.break_reservation(caller, *id),
            Action::ClaimBucket { id, replace } => self.claim_bucket(caller, id, *replace),
            Action::Warm { office, scope, at, .. } => {
                self.warm(caller, office.as_deref(), *scope, *at)
            }
            Action::Unwarm { office, scope } => self.unwarm(caller, office.as_deref(), *scope),
            _ => Err(invalid("the action is of a later edition")),
        }
    }

    fn finish(mut self) -> Applied {
        let mut events = self.file_events();
        events.append(&mut self.events);
        self.hasher.update(&self.head.totals.last_audit.to_le_bytes());
        let mut hash = [0; 8];
        self.hasher.finalize_xof().fill(&mut hash);
        let position = Position { index: self.head.position.index, hash: u64::from_le_bytes(hash) };
        self.head.position = position;
        self.tables.put_row(&keys::position(position.index), &position.hash);
        self.tables.put_row(keys::HEAD, &self.head);
        Applied { position, time: self.now(), replies: Vec::new(), events }
    }

    fn now(&self) -> Time {
        self.head.totals.time
    }

    fn lineage(&mut self, folder: FileId) -> Rc<Lineage> {
        if let Some(known) = self.lineages.get(&folder) {
            return known.clone();
        }
        let lineage = Rc::new(self.tables.lineage(folder));
        // An unknown folder has no lineage now, and may be made later in this entry.
        if !lineage.ids.is_empty() {
            self.lineages.insert(folder, lineage.clone());
        }
        lineage
    }

    fn project(&mut self, entry: &Entry) -> FileId {
        self.lineage(entry.parent).project_of(entry)
    }

    fn path(&mut self, entry: &Entry) -> DrivePath {
        self.lineage(entry.parent).path_of(entry)
    }

    fn announce(&mut self, audience: Audience, news: News) {
        self.events.push(Event { audience, news });
    }

    /// Tells each of `users` once, if they may see `entry`.
    fn notify(&mut self, by: &Author, users: &[&str], entry: &Entry, kind: NoticeKind) {
        let project = self.project(entry);
        for (at, &user) in users.iter().enumerate() {
            let rights: Option<User> = self.tables.row(&keys::user(user));
            if users[..at].contains(&user) || rights.and_then(|it| it.access(project)).is_none() {
                continue;
            }
            self.head.totals.last_notice += 1;
            let notice = Notice {
                number: self.head.totals.last_notice,
                user: user.to_owned(),
                time: self.now(),
                file: entry.id,
                path: self.path(entry),
                by: by.clone(),
                kind: kind.clone(),
                part: None,
                project: None,
            };
            self.tables.put_row(&keys::notice(user, notice.number), &notice);
            self.announce(Audience::User(user.to_owned()), News::Notice(Box::new(notice)));
        }
    }

    fn audit(&mut self, by: &Author, action: &str, detail: String) {
        self.audit_file(by, action, detail, None);
    }

    fn audit_file(&mut self, by: &Author, action: &str, detail: String, file: Option<FileId>) {
        self.head.totals.last_audit += 1;
        let (number, time) = (self.head.totals.last_audit, self.now());
        let record = AuditRecord {
            number,
            time,
            by: by.clone(),
            action: action.into(),
            detail,
            file,
            about: None,
        };
        self.tables.put_row(&keys::audit(number), &record);
    }
}

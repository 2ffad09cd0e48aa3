//! Silence needs proof: a version's owners are told whenever another person replaces or deletes it,
//! unless the operation proves that its own process had loaded it, and no other. A lesser proof
//! makes the notice a quiet one, [`NoticeKind::Superseded`].
//!
//! This is a step after the verdict, which it never changes. It goes by what [`Step::store`] has
//! taken from the tree and put there, so it knows nothing of how each kind of change is judged.

mod putting_back;

use std::collections::BTreeSet;
use std::time::Duration;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use super::copies::originals;
use super::{Op, Step};
use crate::limits::{MAX_HISTORY_SEARCH, bound};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Author, Base, Change, Content, Entry, FileId, Member, Name, NoticeKind, OpId, Ownership,
    PartOfWork, Person, Proof, Purpose, Rules, Submission, TablesMut, Time, Version, keys,
};

/// Two users of a machine are enough, as whoever replaces their work differs from one of them.
/// So are two clients of a user.
const MAX_OWNERS_ALIKE: usize = 2;
/// A render that goes on for longer than this is announced again.
const FOLDER_NOTICE_LIFE: Duration = Duration::from_secs(24 * 3600);

/// The row of one version.
#[derive(Default, Deserialize)]
struct Owners {
    /// Its authors, and the owners of whatever they kept in it without loading that.
    people: Vec<Person>,
    /// Another person has deleted it, with a proof.
    is_deleted_untold: bool,
    /// It was made at a backup's name, with content that the original had already had.
    is_made_as_copy: bool,
    /// It was moved to a name such as `take2`, by no step of a save.
    #[serde(default)]
    is_numbered_by_hand: bool,
    /// The file in which it is current beside earlier twins, and those: see `duplicates`.
    #[serde(default)]
    twins: Option<(FileId, Vec<OpId>)>,
    /// It is a side that its workstation made by changing this version, which stayed current.
    #[serde(default)]
    grew_from: Option<OpId>,
}

/// Rows are encoded by position, so only their last fields can be left out.
impl Serialize for Owners {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_origin = self.grew_from.is_some();
        let has_twins = self.twins.is_some() || has_origin;
        let has_number = self.is_numbered_by_hand || has_twins;
        let count = 3 + usize::from(has_number) + usize::from(has_twins) + usize::from(has_origin);
        let mut row = serializer.serialize_struct("Owners", count)?;
        row.serialize_field("people", &self.people)?;
        row.serialize_field("is_deleted_untold", &self.is_deleted_untold)?;
        row.serialize_field("is_made_as_copy", &self.is_made_as_copy)?;
        if has_number {
            row.serialize_field("is_numbered_by_hand", &self.is_numbered_by_hand)?;
        }
        if has_twins {
            row.serialize_field("twins", &self.twins)?;
        }
        if has_origin {
            row.serialize_field("grew_from", &self.grew_from)?;
        }
        row.end()
    }
}

impl Owners {
    fn add(&mut self, rules: Rules, people: impl IntoIterator<Item = Person>) {
        for person in people {
            // Those whose work was seen get only a quiet notice, so they stand for no other.
            let is_as_seen = |it: &Person| {
                rules < Rules::Ninth || it.ownership.was_seen == person.ownership.was_seen
            };
            let alike =
                self.people.iter().filter(|it| it.machine == person.machine && is_as_seen(it));
            let users = BTreeSet::from_iter(alike.clone().map(|it| it.uid).chain([person.uid]));
            let clients = alike.filter(|it| it.uid == person.uid).count() + 1;
            if users.len().max(clients) <= MAX_OWNERS_ALIKE && !self.people.contains(&person) {
                self.people.push(person);
            }
        }
    }
}

/// A version that a file shows, and that is not empty.
struct Held {
    file: Entry,
    op: OpId,
    number: u64,
    content: Content,
    author: Author,
    committed: Time,
    is_side: bool,
    /// It passes for a backup, but only by the number at the end of its name.
    may_be_backup: bool,
}

impl Held {
    fn all_of(stored: &Stored) -> impl Iterator<Item = (OpId, bool)> {
        let entry = &stored.entry;
        let sides = entry.sides.iter().filter(|it| it.content.is_some()).map(|it| (it.op, true));
        sides.chain([(entry.made_by, false)]).filter(|_| stored.is_live())
    }

    /// What `stored` shows, and `other` does not show in the same place.
    fn only_in(stored: &Stored, other: Option<&Stored>) -> Vec<Self> {
        let entry = &stored.entry;
        let other =
            other.filter(|it| (it.entry.parent, &it.entry.name) == (entry.parent, &entry.name));
        let is_only_here = |it: &_| other.is_none_or(|other| Self::all_of(other).all(|o| o != *it));
        let held = Self::all_of(stored).filter(is_only_here).filter_map(|(op, is_side)| {
            let side = entry.sides.iter().find(|it| is_side && it.op == op && it.content.is_some());
            let (number, content, author, committed) = match side {
                Some(it) => (it.version, it.content.as_ref()?, &it.author, it.committed),
                None => (entry.version, &entry.content, &entry.author, entry.committed),
            };
            (content.size() > 0).then(|| {
                let (file, content, author) = (entry.clone(), content.clone(), author.clone());
                Self { file, op, number, content, author, committed, is_side, may_be_backup: false }
            })
        });
        held.collect()
    }
}

/// What the operation in hand has taken from the tree, and what it has put there.
#[derive(Default)]
pub(super) struct Traffic {
    left: Vec<Held>,
    arrived: Vec<Held>,
    loaded: Vec<OpId>,
    second_hand: Vec<OpId>,
    refills_own_move: bool,
    precedes_verdict: bool,
    /// It renames a file that somebody else has already taken from that name.
    pub repeats_rename: bool,
}

impl Traffic {
    pub(super) fn new(proof: &Proof) -> Self {
        Self {
            loaded: proof.loaded.clone(),
            second_hand: proof.second_hand.clone(),
            refills_own_move: proof.refills_own_move,
            precedes_verdict: proof.precedes_verdict,
            ..Self::default()
        }
    }
}

impl<T: TablesMut> Step<'_, T> {
    /// The fifth edition asked for no proof.
    pub(super) fn counts_as_loaded(&self, version: OpId) -> bool {
        self.traffic.as_ref().is_none_or(|it| it.loaded.contains(&version))
    }

    pub(super) fn is_second_hand(&self, version: OpId) -> bool {
        self.traffic.as_ref().is_some_and(|it| it.second_hand.contains(&version))
    }

    pub(super) fn repeats_rename(&self) -> bool {
        self.traffic.as_ref().is_some_and(|it| it.repeats_rename)
    }

    pub(super) fn precedes_verdict(&self) -> bool {
        self.traffic.as_ref().is_some_and(|it| it.precedes_verdict)
    }

    /// The earlier twins of the file's current version.
    pub(super) fn twins_of(&self, file: &Entry) -> Vec<OpId> {
        self.twins_if_duplicate(file.id, file.made_by).unwrap_or_default()
    }

    /// Set if that version came as a duplicate, even once all its twins have gone.
    pub(super) fn twins_if_duplicate(&self, file: FileId, version: OpId) -> Option<Vec<OpId>> {
        let twins = self.tables.row::<Owners>(&keys::owners(version))?.twins;
        twins.filter(|it| it.0 == file).map(|it| it.1)
    }

    pub(super) fn take_twins(&mut self, file: &Entry) -> Vec<OpId> {
        let twins = self.twins_if_duplicate(file.id, file.made_by);
        if twins.is_some() {
            self.edit_owners(file.made_by, |it| it.twins = None);
        }
        twins.unwrap_or_default()
    }

    pub(super) fn set_twins(&mut self, file: &Entry, twins: Vec<OpId>) {
        self.edit_owners(file.made_by, |it| it.twins = Some((file.id, twins)));
    }

    /// `new` is about to be stored.
    pub(super) fn note_traffic(&mut self, old: Option<&Stored>, new: &Stored) {
        let Some(mut traffic) = self.traffic.take() else { return };
        for left in old.map(|old| Held::only_in(old, Some(new))).unwrap_or_default() {
            let is_it = |it: &mut Held| (it.file.id, it.op) == (left.file.id, left.op);
            let is_passing = traffic.arrived.extract_if(.., is_it).next().is_some();
            // The operation may go on to make another backup there.
            let is_backup = || {
                self.is_superseded_backup(&left.file)
                    && !self.owners_of(left.op, &left.author).is_numbered_by_hand
            };
            let may_be_backup = !is_passing && !left.is_side && is_backup();
            if !is_passing && (!may_be_backup || self.may_be_take(&left.file.name)) {
                traffic.left.push(Held { may_be_backup, ..left });
            }
        }
        traffic.arrived.extend(Held::only_in(new, old));
        self.traffic = Some(traffic);
    }

    /// A save has filled a path that `old` had, until it was deleted or its folder was put aside.
    /// Together those replace it, and that asks for more proof than the first step did.
    pub(super) fn note_refill(&mut self, file: &Entry, old: &Version, is_put_aside: bool) {
        let row = self.tables.row::<Owners>(&keys::owners(old.op));
        let is_put_aside =
            is_put_aside || self.traffic.as_ref().is_some_and(|it| it.refills_own_move);
        let is_untold = is_put_aside || row.is_some_and(|it| it.is_deleted_untold);
        let Version { op, number, content, author, committed, .. } = old.clone();
        if let (Some(traffic), Some(content)) = (&mut self.traffic, content.filter(|_| is_untold))
            && content.size() > 0
        {
            let (file, is_side, may_be_backup) = (file.clone(), false, false);
            let old = Held { file, op, number, content, author, committed, is_side, may_be_backup };
            traffic.left.push(old);
        }
    }

    pub(super) fn tell_owners(&mut self, op: &Op, sent: &Submission, is_recorded: bool) {
        let Some(Traffic { left, arrived, .. }) = self.traffic.take() else { return };
        let (change, proof) = (&sent.operation.change, &sent.proof);
        // A move that meets another file can make a side of its own.
        let is_version = matches!(change, Change::Put(_) | Change::Restore { .. })
            || (self.rules >= Rules::Eighth
                && matches!(change, Change::Move { .. })
                && arrived.iter().any(|it| it.op == op.id));
        if is_recorded && is_version {
            self.note_authors(op, change, proof, &arrived);
        }
        if let Change::Move { from, to, .. } = change
            && self.is_numbered(&to.name)
            && !self.is_numbered(&from.at.name)
            && to.name.is_backup_of(&from.at.name)
        {
            arrived
                .iter()
                .for_each(|new| self.edit_owners(new.op, |it| it.is_numbered_by_hand = true));
        }
        left.iter().for_each(|old| self.tell_owners_of(op, sent, old, &arrived));
    }

    fn tell_owners_of(&mut self, op: &Op, sent: &Submission, old: &Held, arrived: &[Held]) {
        let (change, proof) = (&sent.operation.change, &sent.proof);
        let owners = self.owners_of(old.op, &old.author);
        // A side's author has been told of the conflict, and that one side would be chosen.
        let is_rejected = old.is_side && matches!(change, Change::Resolve { .. });
        let spared = self.owners_who_lose_nothing(old, &owners);
        let has_heard = |it: &Person| match it.machine == old.author.machine {
            true => is_rejected,
            false => spared.iter().any(|other| (other.machine, other.uid) == (it.machine, it.uid)),
        };
        let other_than = |is_same: fn(Person, Person) -> bool| {
            let is_another = |it: &Person| senders(op, proof).any(|sender| !is_same(sender, *it));
            Vec::from_iter(
                owners.people.iter().copied().filter(|it| is_another(it) && !has_heard(it)),
            )
        };
        let (others, elsewhere) = (other_than(Person::is), other_than(Person::is_at_client_of));
        let is_loaded =
            proof.loaded.contains(&old.op) && (others.is_empty() || !self.puts_back(change, old));
        let is_proven = is_loaded && proof.has_own_load(old.op);
        let heirs = Vec::from_iter(owners.people.iter().map(|it| it.seen_if(is_loaded)));
        let is_kept = !is_proven && self.bequeath(op, proof, old, &heirs, arrived);
        let is_deleted_untold =
            is_loaded && !elsewhere.is_empty() && matches!(change, Change::Clear(_));
        if is_deleted_untold != owners.is_deleted_untold {
            self.tables.put_row(&keys::owners(old.op), &Owners { is_deleted_untold, ..owners });
        }
        let is_same = arrived.iter().any(|it| it.content == old.content);
        let is_overwritten = proof.overwrites && proof.keeps == Some(old.op) && !is_same;
        let is_whole = (is_loaded && is_same) || (is_kept && !is_overwritten);
        if is_proven || is_whole || elsewhere.is_empty() || self.is_copy_of_history(old) {
            return;
        }
        let is_unseen = !(is_loaded || is_kept || old.may_be_backup);
        let warned =
            Vec::from_iter(others.into_iter().filter(|it| is_unseen && !it.ownership.was_seen));
        let is_unwarned = |it: &Person| warned.iter().all(|warned| warned.machine != it.machine);
        let rest = Vec::from_iter(elsewhere.into_iter().filter(is_unwarned));
        for (owners, is_quiet) in [(warned, false), (rest, true)] {
            if !owners.is_empty() {
                self.tell_of_loss(op, sent, old, &owners, is_quiet);
            }
        }
    }

    /// Those of the version that the side `old` grew from, if that is still current.
    fn owners_who_lose_nothing(&self, old: &Held, owners: &Owners) -> Vec<Person> {
        let origin = owners.grew_from.filter(|_| old.is_side);
        let file = origin.and_then(|_| self.tables.stored(old.file.id));
        let file = file.filter(|it| it.is_live() && Some(it.entry.made_by) == origin);
        file.map_or(Vec::new(), |it| self.owners_of(it.entry.made_by, &it.entry.author).people)
    }

    /// Whether it saves what the file held before `old`. Then no load shows that `old` was seen.
    fn puts_back(&mut self, change: &Change, old: &Held) -> bool {
        let Change::Put(put) = change else { return false };
        self.rules >= Rules::Seventh
            && put.content != old.content
            && self.had_before(old.file.id, old.number, &put.content)
    }

    /// People number their files too, so only a program's save makes a backup at such a name.
    fn is_numbered(&self, name: &Name) -> bool {
        self.rules >= Rules::Seventh && name.as_bytes().last().is_some_and(u8::is_ascii_digit)
    }

    /// `mv take take2` and a new `take` look just like a slow save. Only Blender's numbers are sure.
    fn may_be_take(&self, name: &Name) -> bool {
        let digits = name.as_bytes().iter().rev().take_while(|it| it.is_ascii_digit()).count();
        let stem = &name.as_bytes()[..name.as_bytes().len() - digits];
        self.rules >= Rules::Eighth && digits > 0 && !stem.ends_with(b".blend")
    }

    fn note_authors(&mut self, op: &Op, change: &Change, proof: &Proof, arrived: &[Held]) {
        let is_unloaded = |it: &OpId| !proof.has_own_load(*it);
        let kept = match *change {
            Change::Restore { file, version, .. } => (self.tables.stored(file))
                .and_then(|it| self.tables.version(it.entry.id, version))
                .filter(|it| is_unloaded(&it.op))
                .map(|it| self.owners_of(it.op, &it.author)),
            _ => proof.keeps.filter(is_unloaded).and_then(|it| self.tables.row(&keys::owners(it))),
        };
        let is_copy = arrived.iter().any(|it| {
            it.op == op.id && !self.is_numbered(&it.file.name) && self.is_in_originals_history(it)
        });
        let was_seen = proof.keeps.is_some_and(|it| proof.loaded.contains(&it));
        let kept = kept.unwrap_or_default().people.into_iter().map(|it| it.seen_if(was_seen));
        let side = arrived.iter().find(|it| it.op == op.id && it.is_side);
        let grew_from = side.map(|it| it.file.made_by).filter(|it| proof.keeps == Some(*it));
        let grew_from = grew_from.filter(|_| self.rules >= Rules::Ninth);
        let rules = self.rules;
        self.edit_owners(op.id, |owners| {
            owners.grew_from = grew_from;
            owners.is_made_as_copy |= is_copy && owners.people.is_empty();
            owners.add(rules, senders(op, proof).chain(kept));
        });
    }

    /// Gives the `owners` of `old` to each version that holds its work now. Returns whether one
    /// holds all that was not seen. A backup does not count, as it will go without a word.
    fn bequeath(
        &mut self,
        op: &Op,
        proof: &Proof,
        old: &Held,
        owners: &[Person],
        arrived: &[Held],
    ) -> bool {
        let mut is_kept = false;
        for new in arrived {
            let is_same = new.content == old.content;
            if is_same || (new.op == op.id && proof.keeps == Some(old.op)) {
                if new.op != old.op {
                    let rules = self.rules;
                    self.edit_owners(new.op, |it| it.add(rules, owners.iter().copied()));
                }
                let is_backup = !new.is_side && self.is_named_backup(&new.file);
                is_kept |=
                    (is_same || !proof.is_blind) && !is_backup && !self.is_copy_of_history(new);
            }
        }
        is_kept
    }

    /// Senders choose their operations' ids, so nobody is ever taken out of a row.
    fn edit_owners(&mut self, version: OpId, edit: impl FnOnce(&mut Owners)) {
        let mut owners: Owners = self.tables.row(&keys::owners(version)).unwrap_or_default();
        edit(&mut owners);
        self.tables.put_row(&keys::owners(version), &owners);
    }

    fn owners_of(&self, version: OpId, author: &Author) -> Owners {
        let mut owners: Owners = self.tables.row(&keys::owners(version)).unwrap_or_default();
        // It is older than these rows.
        if owners.people.iter().all(|it| it.machine != author.machine) {
            let writer = self.tables.row::<Author>(&keys::renamed_from(author.machine, version));
            let authors = [author].into_iter().chain(&writer);
            owners.add(
                self.rules,
                authors.map(|it| Person {
                    machine: it.machine,
                    uid: None,
                    ownership: Ownership::default(),
                }),
            );
        }
        owners
    }

    /// Whether it is a backup that a program has made by copying: see `copies`.
    fn is_copy_of_history(&self, held: &Held) -> bool {
        self.is_in_originals_history(held) && self.owners_of(held.op, &held.author).is_made_as_copy
    }

    fn is_in_originals_history(&self, held: &Held) -> bool {
        let Entry { parent, name, .. } = &held.file;
        let mut files = originals(name).filter_map(|it| self.tables.child(*parent, &it));
        files.any(|file| {
            let mut history = self.tables.history_backwards(&file).take(bound(MAX_HISTORY_SEARCH));
            history.any(|it| it.kind.took_effect() && it.content.as_ref() == Some(&held.content))
        })
    }

    fn tell_of_loss(
        &mut self,
        op: &Op,
        sent: &Submission,
        old: &Held,
        owners: &[Person],
        is_quiet: bool,
    ) {
        let members = owners.iter().map(|it| self.tables.row::<Member>(&keys::member(it.machine)));
        let users = Vec::from_iter(members.filter_map(|it| it?.user));
        let mut users = Vec::from_iter(users.iter().map(String::as_str));
        let (by, version) = (&op.caller.author, old.number);
        let put = match &sent.operation.change {
            Change::Put(put) => Some(put),
            _ => None,
        };
        if is_quiet {
            return self.notify(by, &users, &old.file, NoticeKind::Superseded { version });
        }
        let is_rerender = !old.is_side
            && old.file.purpose == Purpose::Render
            && put.is_some_and(|it| !it.purpose.is_edit());
        if let Some(folder) = self.tables.stored(old.file.parent).filter(|_| is_rerender) {
            let key = |user| keys::rerendered(folder.entry.id, user);
            users.retain(|user| self.is_first_in_folder(&key(*user), old.committed));
            return self.notify(by, &users, &folder.entry, NoticeKind::Rerendered);
        }
        let is_deleted = self.tables.stored(old.file.id).is_some_and(|it| !it.is_live());
        let kind = match put.map(|it| it.base) {
            _ if is_deleted => NoticeKind::DeletedUnread,
            Some(Base::Doubted(_)) => NoticeKind::ReplacedInDoubt { version },
            Some(Base::Edited(_)) if old.author.machine != by.machine => {
                NoticeKind::ReplacedInDoubt { version }
            }
            _ => NoticeKind::ReplacedUnread { version },
        };
        // With no proof, a whole run of its workstation counts as one piece of work.
        let work = sent.proof.work.unwrap_or(OpId { sequence: 0, ..op.id });
        let part = PartOfWork { work, committed: old.committed };
        self.notify_of_part(by, &users, &old.file, kind, Some(part));
    }

    /// Whether a version needs a notice, where one covers all that its user had committed in the
    /// folder by then. `key` records when that was.
    pub(super) fn is_first_in_folder(&mut self, key: &[u8], committed: Time) -> bool {
        let covers = |told: Time| committed <= told && self.now() < told + FOLDER_NOTICE_LIFE;
        let is_first = !self.tables.row(key).is_some_and(covers);
        if is_first {
            self.tables.put_row(key, &self.head.totals.time);
        }
        is_first
    }
}

fn senders(op: &Op, proof: &Proof) -> impl Iterator<Item = Person> {
    let machine = op.caller.author.machine;
    let uids = proof.uids.iter().copied().map(Some).chain(proof.uids.is_empty().then_some(None));
    let clients = proof.clients.iter().copied().map(Some);
    let clients = clients.chain(proof.clients.is_empty().then_some(None));
    uids.flat_map(move |uid| {
        clients.clone().map(move |client| Person {
            machine,
            uid,
            ownership: Ownership { client, was_seen: false },
        })
    })
}

#[cfg(test)]
mod tests {
    use rushes_format::MachineId;

    use super::*;

    #[test]
    fn a_machines_third_user_is_an_owner_if_only_that_ones_work_is_unseen() {
        let person = |uid, was_seen| Person {
            machine: MachineId(1),
            uid: Some(uid),
            ownership: Ownership { client: None, was_seen },
        };
        let counts = [Rules::Eighth, Rules::Ninth].map(|rules| {
            let mut owners = Owners::default();
            owners
                .add(rules, [person(1, true), person(2, true), person(3, true), person(4, false)]);
            owners.people.iter().filter(|it| !it.ownership.was_seen).count()
        });
        assert_eq!(counts, [0, 1]);
    }
}

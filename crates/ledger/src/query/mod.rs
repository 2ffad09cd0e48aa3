//! Answering questions. Every name and key passes the asker's rights on its way out.

mod keeping;
mod occupants;
mod outline;
mod restoring;
mod salvage;
mod search;
mod snapshots;
pub(crate) mod stocktaking;
mod stretch;
mod usage;
mod walk;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::outline::outline;
pub use self::stretch::{Stretch, StretchSizes, stretch};
use self::walk::{Reach, walk};
use crate::access::Caller;
use crate::forgetting::verdicts::verdict_of;
use crate::limits::{MAX_FORMER_IDS, MAX_LISTED_IDS, MAX_PAGE_BYTES};
use crate::rows::{Rows, knows};
use crate::tenure::{collection, is_purged};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Actor, Answer, AuditRecord, ByteBuf, Cursor, DrivePath, Entry, FileId, Invitation,
    Located, Notice, Page, Query, Refusal, Reservation, Tables, Unarchived, User, Version,
    WarmOrder, keys,
};

/// Answers with only what `asker` may see. The answer holds at [`crate::position`].
pub fn query(tables: &impl Tables, asker: &Actor, query: &Query) -> Result<Answer, Refusal> {
    let view = View { tables, caller: Caller::identify(tables, asker)? };
    let caller = &view.caller;
    Ok(match query {
        Query::List { folder, from } => Answer::List(view.list(*folder, from)?),
        Query::File(id) => Answer::File(Box::new(view.find(*id).ok_or(Refusal::NotFound)?)),
        Query::Lookup(path) => Answer::File(Box::new(
            view.occupants(path).into_iter().next().ok_or(Refusal::NotFound)?,
        )),
        Query::Occupants(path) => {
            let items = Some(view.occupants(path)).filter(|all| !all.is_empty());
            Answer::Files(Page { items: items.ok_or(Refusal::NotFound)?, next: None })
        }
        Query::Whereabouts(path) => Answer::Whereabouts(view.whereabouts(path)),
        Query::Revived { under, from } => Answer::Files(view.revived(*under, from)?),
        Query::History { file, from } => {
            let (file, kind) = (view.start(*file)?, crate::VersionKind::Checkpoint);
            let growing = tables.stored(file).map(|it| it.entry).filter(|it| it.is_growing());
            let page = tables.page::<Version>(&keys::histories(file), from);
            Answer::History(page.filter_map(|it| match &growing {
                Some(entry) if entry.version == it.number => Some(Version { kind, ..it }),
                _ => (![kind, crate::VersionKind::Superseded].contains(&it.kind)).then_some(it),
            }))
        }
        Query::Conflicts { under, from } => Answer::Files(view.conflicts(*under, from)?),
        Query::Trash { under, from } => {
            let trashed =
                |stored: Stored| view.is_in_trash(&stored).then(|| view.locate(stored)).flatten();
            Answer::Files(walk(&view, view.start(*under)?, Reach::Trash, from, trashed)?)
        }
        Query::Incomplete { under, from } => Answer::Files(view.incomplete(*under, from)?),
        Query::FilesById { under, from } => Answer::Files(view.files_by_id(*under, from)?),
        Query::LastInTrash { under, from } => {
            let last = |it: Stored| {
                let departed = tables.departed(it.entry.parent, &it.entry.name);
                let is_last = departed.is_none_or(|last| last.file == it.entry.id);
                let is_free =
                    it.entry.is_folder() || tables.child(it.entry.parent, &it.entry.name).is_none();
                (view.is_in_trash(&it) && is_last && is_free).then(|| view.locate(it)).flatten()
            };
            Answer::Files(walk(&view, view.start(*under)?, Reach::Trash, from, last)?)
        }
        Query::Tree { under, from } => {
            let located = |stored| view.locate(stored);
            Answer::Files(walk(&view, view.start(*under)?, Reach::Live, from, located)?)
        }
        Query::RestorePlan { under, at, lag, from } => {
            Answer::RestorePlan(view.restore_plan(*under, *at, *lag, from)?)
        }
        Query::Reservations { from } => Answer::Reservations(
            tables.page(keys::RESERVATIONS, from).keep(|it: &Reservation| view.sees(it.scope)),
        ),
        Query::Notices { after } => Answer::Notices(view.notices(*after)),
        Query::Knows(position) => Answer::Knows(knows(tables, *position)),
        Query::Undecided { ops, .. } if ops.len() > MAX_LISTED_IDS => {
            return Err(Refusal::Invalid(format!("ask about {MAX_LISTED_IDS} operations at most")));
        }
        Query::Undecided { ops, formerly } => {
            let senders = || formerly.iter().take(MAX_FORMER_IDS).chain([&caller.author.machine]);
            let is_undecided = |op: &_| senders().all(|it| verdict_of(tables, *it, *op).is_none());
            Answer::Operations(ops.iter().copied().filter(is_undecided).collect())
        }
        Query::StillKept { saves, formerly } => Answer::Saves(view.still_kept(saves, formerly)?),
        Query::Strayed(folders) => Answer::Folders(view.strayed(folders)?),
        Query::Setback => Answer::Setback(stocktaking::setback(tables)),
        Query::Stocktaking => Answer::Stocktaking(stocktaking::progress(tables)),
        Query::Shortfalls { from } => {
            caller.require_admin()?;
            Answer::Shortfalls(stocktaking::shortfalls(tables, from))
        }
        Query::Lacking { from } => Answer::Lacking(view.lacking(from)),
        Query::SignOuts(machine) => {
            Answer::SignOuts(tables.row(&keys::sign_outs(*machine)).unwrap_or_default())
        }
        Query::Rights => Answer::Rights(caller.user.clone()),
        Query::Access { user, project } => {
            caller.require(Access::Admin, *project)?;
            let user: Option<User> = tables.row(&keys::user(user.trim()));
            Answer::Access(user.and_then(|user| user.access(*project)))
        }
        Query::Members { from } => Answer::Members(tables.page(keys::MEMBERS, from)),
        Query::Departed { from } => {
            caller.require_admin()?;
            Answer::Members(tables.page(keys::DEPARTED, from))
        }
        Query::Users { from } => {
            caller.require_admin()?;
            Answer::Users(tables.page(keys::USERS, from))
        }
        Query::Invitations { from } => {
            caller.require_admin()?;
            let now = tables.head().totals.time;
            let is_open = |it: &Invitation| it.uses_left > 0 && it.expires > now;
            Answer::Invitations(tables.page(keys::INVITATIONS, from).keep(is_open))
        }
        Query::Audit { after } => {
            caller.require_admin()?;
            // The paths count towards the page.
            let (mut records, mut bytes) = (Vec::new(), 0);
            for mut record in tables.page::<AuditRecord>(keys::AUDIT, &past(*after)).items {
                if bytes > MAX_PAGE_BYTES {
                    break;
                }
                if let Some(file) = record.file {
                    let path = DrivePath(tables.lineage(file).names);
                    match path.0.is_empty() && file != FileId::ROOT {
                        true => record.detail.insert_str(0, "(a file that has expired)"),
                        false => record.detail.insert_str(0, &path.to_string()),
                    }
                }
                bytes += record.detail.len();
                records.push(AuditRecord { about: None, ..record });
            }
            Answer::Audit(records)
        }
        Query::WarmOrders { from } => {
            Answer::WarmOrders(view.page_of(keys::WARM_ORDERS, from, |order: WarmOrder| {
                Some(WarmOrder { path: view.find(order.scope)?.path, ..order })
            }))
        }
        Query::Unarchived { from } => Answer::Unarchived(
            tables.page(keys::UNARCHIVED, from).keep(|it: &Unarchived| view.sees(it.file)),
        ),
        Query::UnarchivedAmong(roots) if roots.len() > MAX_LISTED_IDS => {
            return Err(Refusal::Invalid(format!("ask about {MAX_LISTED_IDS} roots at most")));
        }
        Query::UnarchivedAmong(roots) => {
            let is_marked = |&root: &_| tables.get(&keys::unarchived(root)).is_some();
            Answer::Roots(roots.iter().copied().filter(is_marked).collect())
        }
        Query::Lock(file) => {
            Answer::Lock(crate::apply::lock_elsewhere(tables, caller, view.start(*file)?))
        }
        Query::WantedLock(file) => {
            Answer::Lock(crate::apply::wanted_lock(tables, caller, view.start(*file)?))
        }
        Query::Bucket => {
            Answer::Bucket(tables.row(keys::BUCKET).map(|id| (id, crate::bucket_record(tables))))
        }
        Query::Policy(project) => Answer::Policy(tables.row(&keys::policy(view.start(*project)?))),
        Query::Appraisals { trial, from } => Answer::Appraisals(view.appraisals(*trial, from)?),
        Query::Collection => {
            caller.require_store()?;
            Answer::Collection(collection(tables).map(Box::new), crate::bucket_record(tables).epoch)
        }
        Query::Snapshots { from } => Answer::Snapshots(view.snapshots(from)),
        Query::Frozen { folder, from } => Answer::Frozen(view.frozen(*folder, from)?),
        Query::Purge(project) => Answer::Purge(tables.row(&keys::purge(view.start(*project)?))),
        Query::Purges => Answer::Purges(view.purges()?),
        Query::Spans => Answer::Spans(crate::strangers::with_their_spans(tables)),
        Query::Strangers => {
            caller.require_admin()?;
            Answer::Strangers(crate::strangers::names(tables))
        }
        Query::HeldBlocks { from } => Answer::HeldBlocks(view.held(keys::HELD_BLOCKS, from)?),
        Query::BorrowedRoots { from } => Answer::HeldBlocks(view.held(keys::BORROWED_ROOTS, from)?),
        Query::HeldRoots { from } => {
            caller.require_store()?;
            Answer::HeldBlocks(crate::sparing::held_roots(tables, from))
        }
        Query::SparedRoots { which, from } => {
            caller.require_store()?;
            Answer::HeldBlocks(crate::sparing::spared_roots(tables, *which, from))
        }
        Query::Unerased(project) => {
            caller.require_admin()?;
            Answer::Unerased(tables.row(&keys::unerased(*project)).unwrap_or_default())
        }
        Query::PendingPurges => {
            caller.require_admin()?;
            Answer::PendingPurges(crate::sparing::pending_purges(tables))
        }
        Query::ProjectOf(version) => Answer::Projects(Vec::from_iter(view.project_of(*version))),
        Query::HeldDrafts { from } => {
            let held = tables.page(&keys::held_drafts(caller.author.machine), from);
            Answer::HeldDrafts(held.filter_map(|(draft, _): (u64, Vec<crate::OpId>)| Some(draft)))
        }
        Query::Usage(id) => Answer::Usage(view.usage(*id)?),
        Query::Subfolders { folder, from } => Answer::Subfolders(view.subfolders(*folder, from)?),
        Query::Search { pattern, leads } => Answer::Search(view.search(pattern, leads)?),
        Query::Totals => Answer::Totals(tables.head().totals),
    })
}

/// The cursor after a numbered row.
fn past(number: u64) -> Cursor {
    Cursor(ByteBuf::from(number.saturating_add(1).to_be_bytes()))
}

impl<T> Page<T> {
    pub(crate) fn filter_map<U>(self, convert: impl FnMut(T) -> Option<U>) -> Page<U> {
        Page { items: self.items.into_iter().filter_map(convert).collect(), next: self.next }
    }

    fn keep(self, is_kept: impl Fn(&T) -> bool) -> Self {
        self.filter_map(|item| is_kept(&item).then_some(item))
    }
}

/// The tables as one asker may see them.
struct View<'a, T> {
    tables: &'a T,
    caller: Caller,
}

impl<T: Tables> View<'_, T> {
    fn locate(&self, stored: Stored) -> Option<Located> {
        let lineage = self.tables.lineage(stored.entry.parent);
        self.caller.sees(self.tables, &lineage, &stored).then(|| Located {
            path: lineage.path_of(&stored.entry),
            entry: stored.entry,
            deleted: stored.deleted,
        })
    }

    fn find(&self, id: FileId) -> Option<Located> {
        self.locate(self.tables.stored(id)?)
    }

    /// It is deleted, and has not expired.
    fn is_in_trash(&self, stored: &Stored) -> bool {
        let last = || self.tables.version(stored.entry.id, stored.entry.version);
        !stored.is_live()
            && !is_purged(self.tables, stored.entry.id)
            && last().is_none_or(|it| it.expired.is_none())
    }

    fn sees(&self, id: FileId) -> bool {
        id == FileId::ROOT || self.find(id).is_some()
    }

    /// The real id behind one that the asker named.
    fn start(&self, id: FileId) -> Result<FileId, Refusal> {
        match id {
            FileId::ROOT => Ok(id),
            _ => self.find(id).map(|found| found.entry.id).ok_or(Refusal::NotFound),
        }
    }

    fn list(&self, folder: FileId, from: &Cursor) -> Result<Page<Entry>, Refusal> {
        if folder == FileId::ROOT {
            return walk(self, folder, Reach::Children, from, |stored| Some(stored.entry));
        }
        let found = self.find(folder).filter(|it| it.deleted.is_none() && it.entry.is_folder());
        let children = keys::children(found.ok_or(Refusal::NotFound)?.entry.id);
        Ok(self.tables.page(&children, from).filter_map(|stored: Stored| Some(stored.entry)))
    }

    /// The next that name no project which the asker has lost. None only at the end.
    fn notices(&self, after: u64) -> Vec<Notice> {
        let user = &self.caller.user;
        let is_shown = |it: &Notice| match it.project {
            Some(project) => user.access(project).is_some(),
            None => user.may_create_projects() || self.sees(it.file),
        };
        let mut page = Page { items: Vec::new(), next: Some(past(after)) };
        while let Some(from) = page.next.as_ref().filter(|_| page.items.is_empty()) {
            page = self.tables.page(&keys::notices(&user.name), from).keep(is_shown);
        }
        page.items
    }

    fn conflicts(&self, under: FileId, from: &Cursor) -> Result<Page<Located>, Refusal> {
        let under = self.start(under)?;
        let is_under =
            |&id: &FileId| under == FileId::ROOT || self.tables.lineage(id).ids.contains(&under);
        Ok(self.page_of(keys::CONFLICTS, from, |id| self.find(Some(id).filter(is_under)?)))
    }

    /// A page that is sized by what `show` makes of the rows under `prefix`.
    fn page_of<Row: DeserializeOwned, Item: Serialize>(
        &self,
        prefix: &[u8],
        from: &Cursor,
        show: impl Fn(Row) -> Option<Item>,
    ) -> Page<Item> {
        let mut budget = walk::Budget::default();
        let (mut items, mut next) = (Vec::new(), Some(from.clone()));
        while let Some(from) = next.as_ref().filter(|_| budget.spend_row()) {
            let row = self.tables.rows(prefix, from, 1).filter_map(&show);
            items.extend(row.items.into_iter().inspect(|item| budget.spend_bytes(item)));
            next = row.next;
        }
        Page { items, next }
    }
}

//! The kernel's inodes, and which of them each lookup and each open gets.
//!
//! The kernel keeps one size and one page cache for an inode, so two versions of a file can be
//! open at once only as two inodes. Both report the same `st_ino`. An inode shows one version
//! for as long as anyone has it open; a writer takes over an inode that nobody else has open.
//!
//! When an open arrives at the wrong inode it is refused with `ESTALE`, and the kernel looks the
//! path up again. It does that only once, so the inode that the second lookup gives is set aside
//! for that thread, and accepted whatever has been saved meanwhile. A writer's open is begun in
//! that lookup, as the file that it would open may have been replaced by the time it comes.

mod inheriting;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use parking_lot::Mutex;
use rushes_drive::{Caller, Content, DraftId, NodeId, Stat};
use rushes_ledger::{Name, NameKey, OpId};
use rushes_staging::Snapshot;
use tokio::sync::oneshot;

use self::inheriting::Inheritance;
pub(crate) use self::inheriting::Wanted;
use crate::body::Body;
use crate::failure::Result;
use crate::passthrough::Backing;
use crate::takeover::Entry;
use crate::volume::CACHE_TIME;

/// A file's first inode has its `st_ino` for a number. Those are all below this.
const FIRST_SPARE_NUMBER: u64 = 1 << 63;

/// Past this, the kernel is not allowed to cache further names of a folder.
const MAX_CACHED_NAMES: usize = 1 << 18;

/// The kernel forgets inodes only when it is short of memory itself. Past this many files, it is
/// told to drop those that it met first.
const MAX_MET_FILES: usize = 150_000;
/// A sequence passes through, so a frame that has been opened goes after this many later files.
const MAX_RECENT_FILES: usize = 4096;
const DROPPED_TOGETHER: usize = 256;

/// A refused thread that has not come back by now has died, or found that its path had gone.
pub(crate) const MAX_RETRY_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shows {
    Folder,
    Version(OpId),
    Draft(DraftId),
}

impl Shows {
    /// `None` for a new file that has not been saved yet.
    pub fn last_save(stat: &Stat) -> Option<Self> {
        let saved = stat.saved.as_ref()?;
        Some(if stat.is_folder() { Self::Folder } else { Self::Version(saved.version) })
    }
}

pub(crate) struct Inode {
    pub node: NodeId,
    pub shows: Shows,
    /// As last known, for when the drive has moved on from what the inode shows.
    pub attributes: FileAttr,
    /// Kept while the inode is in use, as the drive forgets a version that has been replaced.
    pub body: Option<Body>,
    /// A symlink's, which a path that is being walked needs even if the link has just been replaced.
    pub target: Option<Box<[u8]>>,
    /// Its name was removed or replaced on this workstation.
    pub is_unlinked: bool,
    /// By Samba, whose readers must not take it for missing.
    pub is_renamed_over: bool,
    /// The kernel has read some of it into the page cache.
    pub has_pages: bool,
    /// Its length has changed in a way that the kernel may not have followed.
    pub may_end_elsewhere: bool,
    /// That of its version, when it was last looked up.
    pub content: Option<Content>,
    /// Set if its version has been a checkpoint.
    pub growing: Option<rushes_drive::Growing>,
    pub former: Option<Arc<Former>>,
    /// Each handle that was opened while it lived holds it.
    pub backing: Weak<Backing>,
    /// The echoes' helper may have it open, uncounted.
    pub has_been_echoed: bool,
    /// It serves only the handles that are open already.
    is_set_aside: bool,
    /// An earlier process gave it to the kernel, and it takes no new open.
    is_inherited: bool,
    /// The version that the record says it shows.
    recorded: Option<OpId>,
    /// The one process that may read it through the page cache, while it is in use.
    cached_for: Option<u32>,
    first_met: SystemTime,
    /// The folder and the name that last led to a file.
    met_at: Option<(NodeId, Name)>,
    was_opened: bool,
    lookups: u64,
    handles: u32,
    /// By threads whose second lookup gave it.
    awaited: u32,
}

/// What an inode showed before Samba wrote or renamed over it, and still shows to Samba's readers.
pub(crate) struct Former {
    pub version: OpId,
    pub attributes: FileAttr,
    pub content: Option<Content>,
    /// Staged bytes go once they are committed, so they are held for opens that may be under way.
    pub bytes: Mutex<Option<Snapshot>>,
}

/// Its stem ends with a number of three digits or more. A wrong answer costs a lookup, or some memory.
fn is_frame(name: &Name) -> bool {
    let mut last_parts = name.as_bytes().rsplit(|it| *it == b'.').take(2);
    last_parts
        .any(|part| part.last_chunk::<3>().is_some_and(|it| it.iter().all(u8::is_ascii_digit)))
}

impl Inode {
    fn new(node: NodeId, shows: Shows, attributes: FileAttr) -> Self {
        Self {
            node,
            shows,
            attributes,
            body: None,
            target: None,
            is_unlinked: false,
            is_renamed_over: false,
            has_pages: false,
            may_end_elsewhere: false,
            content: None,
            growing: None,
            former: None,
            backing: Weak::new(),
            has_been_echoed: false,
            is_set_aside: false,
            is_inherited: false,
            recorded: None,
            cached_for: None,
            first_met: SystemTime::now(),
            met_at: None,
            was_opened: false,
            lookups: 0,
            handles: 0,
            awaited: 0,
        }
    }

    /// Its place, unless it is in use or has lost that.
    fn idle_at(&self) -> Option<&(NodeId, Name)> {
        self.met_at.as_ref().filter(|_| self.handles + self.awaited == 0 && !self.is_unlinked)
    }

    /// The folder and the name by which programs know it.
    pub fn known_at(&self) -> Option<(NodeId, Name)> {
        self.met_at.clone().filter(|_| !self.is_unlinked)
    }

    pub fn is_backed(&self) -> bool {
        self.backing.strong_count() > 0
    }

    /// For an open that has been counted. Linux wants one backing for all of an inode's handles, or none.
    pub fn may_be_passed(&self) -> bool {
        self.is_backed() || (self.handles + self.awaited == 1 && !self.has_been_echoed)
    }

    /// The backing that such an open must name, which may be the one that it has `made`.
    pub fn back(&mut self, made: Option<&Arc<Backing>>) -> Option<Arc<Backing>> {
        self.backing.upgrade().or_else(|| {
            let made = made.filter(|_| self.may_be_passed())?;
            self.backing = Arc::downgrade(made);
            Some(made.clone())
        })
    }

    /// Returns whether it has a former version.
    pub fn keep_former(
        &mut self,
        stat: &Stat,
        bytes_of: impl Fn(&Content) -> Option<Snapshot>,
    ) -> bool {
        if let (Shows::Version(version), None) = (self.shows, &self.former) {
            let current = stat.content().filter(|_| Shows::last_save(stat) == Some(self.shows));
            let content = current.cloned().or(self.content.take());
            let (bytes, attributes) = (content.as_ref().and_then(bytes_of).into(), self.attributes);
            self.former = Some(Former { version, attributes, content, bytes }.into());
        }
        self.former.is_some()
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Intent {
    Read,
    Write { caller: Arc<Caller>, flags: i32 },
}

/// A handle that waits for its open. Dropping this without a word has the handle released.
pub(crate) struct BegunOpen {
    pub handle: FileHandle,
    pub claim: oneshot::Sender<()>,
}

/// An open that was refused, and that the kernel is about to make again.
struct Retry {
    intent: Intent,
    /// `None` once the path has been seen to be walked again.
    refused: Option<INodeNo>,
    given: Option<INodeNo>,
    begun: Option<BegunOpen>,
    /// A name that a lookup found empty. The kernel may give up there, or look once more.
    missing: Option<(NodeId, Name)>,
    since: Instant,
}

/// Whether an open is the kernel's last attempt, and why it is at this inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Attempt {
    First,
    /// The second lookup gave this inode.
    Directed,
    /// There was no second lookup: the path is a descriptor's, under `/proc`.
    Reopened,
}

/// One that a program has begun, and not read to its end.
pub(crate) struct Listing {
    pub folder: NodeId,
    /// Each name that has been changed here since, and whether it showed anything before.
    pub was_taken: HashMap<NameKey, bool>,
}

pub(crate) struct Inodes {
    /// Kernels before 6.2 can only drop a cached name, which takes their paths away from the open
    /// files and working folders at it. So they may cache only that a name is missing.
    pub can_expire_names: bool,
    /// `stat .` looks up no name, and must wait for the hub's news too.
    pub asks_about_folders: bool,
    /// Files that a rename has replaced, until it is answered. Their names still lead to them.
    pub being_replaced: Vec<NodeId>,
    /// The names of the echo that is under way.
    pub echoed: Vec<(NodeId, Name)>,
    pub listings: HashMap<FileHandle, Listing>,
    /// How many more files of scanned folders are listed with their attributes.
    pub scan_credit: usize,
    by_number: HashMap<INodeNo, Box<Inode>>,
    by_node: HashMap<NodeId, Vec<INodeNo>>,
    /// The names that the kernel may have cached in each folder.
    cached_names: HashMap<NodeId, HashMap<Name, bool>>,
    /// The inodes of files, oldest first. From `recent` each passes to one of the others.
    recent: VecDeque<INodeNo>,
    kept: VecDeque<INodeNo>,
    unwanted: VecDeque<INodeNo>,
    is_thinning: bool,
    retries: HashMap<u32, Retry>,
    next_spare_number: u64,
    inheritance: Inheritance,
}

impl Inodes {
    pub fn new(root: FileAttr) -> Self {
        let mut inodes = Self {
            can_expire_names: false,
            asks_about_folders: false,
            being_replaced: Vec::new(),
            echoed: Vec::new(),
            listings: HashMap::new(),
            scan_credit: 0,
            by_number: HashMap::new(),
            by_node: HashMap::new(),
            cached_names: HashMap::new(),
            recent: VecDeque::new(),
            kept: VecDeque::new(),
            unwanted: VecDeque::new(),
            is_thinning: false,
            retries: HashMap::new(),
            next_spare_number: FIRST_SPARE_NUMBER,
            inheritance: Inheritance::default(),
        };
        inodes.look_up(NodeId::ROOT, Shows::Folder, root);
        inodes
    }

    pub fn get(&mut self, number: INodeNo) -> Result<&mut Inode> {
        self.note_wanted(number);
        self.by_number.get_mut(&number).map(Box::as_mut).ok_or(Errno::ESTALE)
    }

    pub fn node(&mut self, number: INodeNo) -> Result<NodeId> {
        Ok(self.get(number)?.node)
    }

    /// For how long the kernel may answer `stat` itself. Not at all, if that depends on who asks, or when.
    pub fn attributes_time(&self, number: INodeNo) -> Duration {
        let inode = self.by_number.get(&number);
        let depends = inode
            .is_some_and(|it| it.former.is_some() || it.is_renamed_over || it.growing.is_some());
        if depends || self.asks_about(number) { Duration::ZERO } else { CACHE_TIME }
    }

    /// The root must answer without the hub, or nothing could tell that the drive is mounted.
    pub fn asks_about(&self, number: INodeNo) -> bool {
        self.asks_about_folders
            && number != INodeNo::ROOT
            && self.by_number.get(&number).is_some_and(|it| it.shows == Shows::Folder)
    }

    pub fn of_node(&self, node: NodeId) -> &[INodeNo] {
        self.by_node.get(&node).map_or(&[], Vec::as_slice)
    }

    pub fn of_files(&self) -> Vec<INodeNo> {
        let files = self.by_number.iter().filter(|(_, it)| it.shows != Shows::Folder);
        files.map(|(number, _)| *number).collect()
    }

    /// The nodes whose inodes `/proc` shows by these numbers, each with when the kernel met it.
    pub fn shown_as(&self, numbers: &BTreeSet<u64>) -> Vec<(NodeId, SystemTime)> {
        let mut found =
            Vec::from_iter(numbers.iter().flat_map(|it| self.by_number.get(&INodeNo(*it))));
        // After a `stat`, a file's later inode shows by the number of its first.
        if found.len() < numbers.len() {
            let later = self.by_number.iter().filter(|(number, _)| number.0 >= FIRST_SPARE_NUMBER);
            found.extend(
                later.map(|it| it.1).filter(|it| numbers.contains(&it.node.inode_number())),
            );
        }
        // A watched folder may be one that the drive has yet to come across.
        let dormant = self.dormant_watched(numbers).into_iter().map(|it| (it.1, SystemTime::now()));
        found.into_iter().map(|it| (it.node, it.first_met)).chain(dormant).collect()
    }

    pub fn look_up_again(&mut self, number: INodeNo) -> Result<()> {
        self.get(number)?.lookups += 1;
        self.record_lookup(number);
        Ok(())
    }

    /// Counts one lookup of an inode that shows this.
    pub fn look_up(&mut self, node: NodeId, shows: Shows, attributes: FileAttr) -> INodeNo {
        match shows {
            Shows::Folder => self.wake_folder(node, attributes),
            Shows::Version(version) => self.wake_version(node, version, attributes),
            Shows::Draft(_) => {}
        }
        let number = self.find(node, shows).unwrap_or_else(|| {
            let mut number = attributes.ino;
            if self.by_number.contains_key(&number) || self.is_inherited(number) {
                number = INodeNo(self.next_spare_number);
                self.next_spare_number += 1;
            }
            self.by_node.entry(node).or_default().push(number);
            self.inheritance.newly_held.push(node);
            number
        });
        let new = || Box::new(Inode::new(node, shows, attributes));
        let inode = self.by_number.entry(number).or_insert_with(new);
        inode.lookups += 1;
        inode.is_unlinked = false;
        inode.attributes = attributes;
        self.record_lookup(number);
        number
    }

    /// Follows a file's [`Self::look_up`]. Returns whether to start calling [`Self::next_to_thin`].
    pub fn note_met(&mut self, number: INodeNo, folder: NodeId, name: &Name) -> bool {
        self.record_name(number, folder, name);
        if self.get(number).is_ok_and(|it| it.met_at.replace((folder, name.clone())).is_none()) {
            self.recent.push_back(number);
        }
        if self.recent.len() > MAX_RECENT_FILES
            && let Some(oldest) = self.recent.pop_front()
            && let Some(inode) = self.by_number.get(&oldest)
        {
            let is_spent = inode.was_opened && inode.idle_at().is_some_and(|it| is_frame(&it.1));
            if is_spent { &mut self.unwanted } else { &mut self.kept }.push_back(oldest);
        }
        if self.kept.len() + MAX_RECENT_FILES > MAX_MET_FILES {
            self.unwanted.extend(self.kept.pop_front());
        }
        self.unwanted.len() >= DROPPED_TOGETHER && !std::mem::replace(&mut self.is_thinning, true)
    }

    pub fn note_renamed(&mut self, node: NodeId, folder: NodeId, name: &Name) {
        for number in self.of_node(node).to_vec() {
            self.record_name(number, folder, name);
            if let Ok(Inode { met_at: Some(place), .. }) = self.get(number) {
                *place = (folder, name.clone());
            }
        }
    }

    /// Names for the kernel to drop, with their folders. An open file's path must stay.
    pub fn next_to_thin(&mut self) -> Option<Vec<(INodeNo, Name)>> {
        self.is_thinning = self.unwanted.len() >= DROPPED_TOGETHER;
        self.is_thinning.then_some(())?;
        let oldest = Vec::from_iter(self.unwanted.drain(..DROPPED_TOGETHER));
        let idle = oldest.into_iter().filter_map(|number| {
            let inode = self.get(number).ok()?;
            inode.idle_at()?;
            // If the kernel holds on to it, as for a watch, its next lookup queues it again.
            let (folder, name) = inode.met_at.take()?;
            self.uncache_name(folder, &name);
            if self.cached_names.get(&folder).is_some_and(HashMap::is_empty) {
                self.cached_names.remove(&folder);
            }
            Some((*self.of_node(folder).first()?, name))
        });
        Some(idle.collect())
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        self.record_forgetting(number, lookups);
        self.update(number, |inode| inode.lookups = inode.lookups.saturating_sub(lookups));
    }

    pub fn opened(&mut self, number: INodeNo, body: &Body) {
        self.update(number, |inode| {
            inode.handles += 1;
            inode.was_opened = true;
            inode.body = Some(body.clone());
        });
    }

    /// Whether this process is the only one to ask for the page cache. A read that waits for the
    /// network keeps its pages locked, and another's read of them would wait unheard by the drive.
    pub fn claim_page_cache(&mut self, number: INodeNo, process: u32) -> bool {
        self.get(number).is_ok_and(|inode| *inode.cached_for.get_or_insert(process) == process)
    }

    pub fn released(&mut self, number: INodeNo) {
        self.update(number, |inode| inode.handles -= 1);
    }

    /// The kernel marks the inode of a folder that it removes or replaces as dead, for as long as
    /// anyone is in it. So if the folder comes back, it must be as another inode.
    pub fn bury_folder(&mut self, node: NodeId) {
        for number in self.by_node.remove(&node).unwrap_or_default() {
            self.record(|| Entry::Unlinked(number.0));
        }
        self.cached_names.remove(&node);
    }

    pub fn note_unlinked(&mut self, node: NodeId) {
        for number in self.of_node(node).to_vec() {
            self.record(|| Entry::Unlinked(number.0));
            self.update(number, |inode| inode.is_unlinked = true);
        }
    }

    /// Its handles have moved on to other bytes, and its pages are right only when just dropped.
    pub fn set_aside(&mut self, number: INodeNo, shows: Shows) {
        self.update(number, |inode| (inode.shows, inode.is_set_aside) = (shows, true));
        self.record_shown(number);
    }

    /// Whether a writer may turn the inode into its draft without anyone else noticing.
    pub fn is_free_for_writer(&self, number: INodeNo) -> bool {
        self.by_number
            .get(&number)
            .is_some_and(|it| it.handles + it.awaited == 0 && !it.is_backed())
    }

    /// Notes that the thread's open is being refused, and returns the errno that makes it retry.
    pub fn refuse(&mut self, thread: u32, intent: Intent, refused: INodeNo) -> Errno {
        if self.attempt(thread, refused) == Attempt::Reopened {
            tracing::warn!(
                thread,
                ?intent,
                "an open has failed with ESTALE: the version that it names is in use or gone"
            );
            self.end_retry(thread);
            return Errno::ESTALE;
        }
        // A directed attempt may yet be a first one, after an open that the kernel gave up.
        let lapsed =
            self.retries.iter().filter(|(_, retry)| retry.since.elapsed() > MAX_RETRY_WAIT);
        for thread in lapsed.map(|(&thread, _)| thread).chain([thread]).collect::<Vec<_>>() {
            self.end_retry(thread);
        }
        self.retries.insert(
            thread,
            Retry {
                intent,
                refused: Some(refused),
                given: None,
                begun: None,
                missing: None,
                since: Instant::now(),
            },
        );
        Errno::ESTALE
    }

    /// What the thread wants, if it is looking a path up for the second time.
    pub fn retry_intent(&self, thread: u32, folder: NodeId, name: &Name) -> Option<Intent> {
        let retry = self.retries.get(&thread)?;
        let is_same_open = retry.missing.as_ref().is_none_or(|it| (it.0, &it.1) == (folder, name));
        (is_same_open && retry.since.elapsed() <= MAX_RETRY_WAIT).then(|| retry.intent.clone())
    }

    pub fn note_missing(&mut self, thread: u32, folder: NodeId, name: &Name) {
        let Some(retry) = self.retries.get_mut(&thread) else { return };
        retry.begun = None;
        retry.missing.get_or_insert_with(|| (folder, name.clone()));
        if let Some(given) = retry.given.take() {
            self.update(given, |inode| inode.awaited -= 1);
        }
    }

    /// A lookup has found a folder or a link, so the path goes on, whatever was missing there before.
    pub fn note_passed(&mut self, thread: u32, folder: NodeId, name: &Name) {
        let Some(retry) = self.retries.get_mut(&thread) else { return };
        if retry.missing.take_if(|it| (it.0, &it.1) == (folder, name)).is_some() {
            retry.refused = None;
        }
    }

    /// The kernel does not say when it gives an open up, as it does on finding the name empty. But an
    /// open with other flags is another one. `wanted` is `None` for one that only reads.
    pub fn note_open(&mut self, thread: u32, wanted: Option<i32>) {
        let is_another = |retry: &Retry| match retry.intent {
            Intent::Read => wanted.is_some(),
            Intent::Write { flags, .. } => wanted != Some(flags),
        };
        if self.retries.get(&thread).is_some_and(is_another) {
            self.end_retry(thread);
        }
    }

    /// Sets the inode aside for the thread's second attempt.
    pub fn direct(&mut self, thread: u32, number: INodeNo, body: Option<Body>) {
        let Some(retry) = self.retries.get_mut(&thread) else { return };
        let earlier = retry.given.replace(number);
        self.update(number, |inode| {
            inode.awaited += 1;
            inode.body = inode.body.take().or(body);
        });
        if let Some(earlier) = earlier {
            self.update(earlier, |inode| inode.awaited -= 1);
        }
    }

    /// Keeps the handle for the thread's second attempt, in place of any earlier one.
    pub fn begin_open(&mut self, thread: u32, begun: BegunOpen) {
        if let Some(retry) = self.retries.get_mut(&thread) {
            retry.begun = Some(begun);
        }
    }

    /// The handle that was begun for this very open, unless it has been released since.
    pub fn claim_open(&mut self, thread: u32, number: INodeNo, wanted: i32) -> Option<FileHandle> {
        let retry = self.retries.get_mut(&thread).filter(|retry| retry.given == Some(number))?;
        let is_same = matches!(retry.intent, Intent::Write { flags, .. } if flags == wanted);
        let BegunOpen { handle, claim } = retry.begun.take().filter(|_| is_same)?;
        claim.send(()).ok().map(|()| handle)
    }

    pub fn attempt(&self, thread: u32, number: INodeNo) -> Attempt {
        match self.retries.get(&thread) {
            Some(retry) if retry.given == Some(number) => Attempt::Directed,
            Some(Retry { refused, given: None, missing: None, .. }) if *refused == Some(number) => {
                Attempt::Reopened
            }
            _ => Attempt::First,
        }
    }

    pub fn end_retry(&mut self, thread: u32) {
        if let Some(Retry { given: Some(given), .. }) = self.retries.remove(&thread) {
            self.update(given, |inode| inode.awaited -= 1);
        }
    }

    /// Returns whether the kernel may cache where the name leads.
    pub fn cache_name(&mut self, folder: NodeId, name: &Name, is_folder: bool) -> bool {
        if !self.can_expire_names {
            self.uncache_name(folder, name);
        }
        self.can_expire_names && self.note_cached(folder, name, is_folder)
    }

    /// A name with several spellings is never cached, as a change made through one spelling would
    /// leave the others behind.
    fn note_cached(&mut self, folder: NodeId, name: &Name, is_folder: bool) -> bool {
        let names = self.cached_names.entry(folder).or_default();
        let is_echoed = self.echoed.iter().any(|it| (it.0, &it.1) == (folder, name));
        let may_cache = name.as_bytes().is_ascii() && !is_echoed && names.len() < MAX_CACHED_NAMES;
        if may_cache {
            names.insert(name.clone(), is_folder);
        }
        may_cache
    }

    pub fn uncache_name(&mut self, folder: NodeId, name: &Name) {
        self.cached_names.get_mut(&folder).and_then(|names| names.remove(name));
    }

    /// Each name comes with whether it led to a folder.
    pub fn take_cached_names(&mut self, folder: NodeId) -> HashMap<Name, bool> {
        self.cached_names.remove(&folder).unwrap_or_default()
    }

    /// Prefers an inode that is open, so that readers of one version share a page cache.
    fn find(&self, node: NodeId, shows: Shows) -> Option<INodeNo> {
        let suits = |inode: &Inode| {
            let is_for_writers = inode.former.is_some() && matches!(shows, Shows::Version(_));
            inode.shows == shows && !inode.is_set_aside && !is_for_writers
        };
        let suitable = self.of_node(node).iter().filter(|it| suits(&self.by_number[it]));
        suitable.min_by_key(|number| self.by_number[number].handles == 0).copied()
    }

    /// Makes a change, then drops whatever nobody needs any more.
    fn update(&mut self, number: INodeNo, change: impl FnOnce(&mut Inode)) {
        let Some(inode) = self.by_number.get_mut(&number) else { return };
        change(inode);
        if inode.handles + inode.awaited > 0 {
            return;
        }
        (inode.body, inode.cached_for) = (None, None);
        if inode.lookups == 0 && number != INodeNo::ROOT {
            let node = inode.node;
            self.by_number.remove(&number);
            let siblings = self.by_node.entry(node).or_default();
            siblings.retain(|&sibling| sibling != number);
            if siblings.is_empty() {
                self.by_node.remove(&node);
                self.cached_names.remove(&node);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::volume::Owner;

    const FILE: NodeId = NodeId(7);
    const ST_INO: INodeNo = INodeNo(70);
    const THREAD: u32 = 1;

    fn version(sequence: u64) -> Shows {
        Shows::Version(OpId { incarnation: 1, sequence })
    }

    /// A table in which someone is reading the file's first version.
    fn with_a_reader() -> (Inodes, FileAttr) {
        let root = Owner::of_this_process().root_attributes();
        let (mut inodes, attributes) = (Inodes::new(root), FileAttr { ino: ST_INO, ..root });
        assert_eq!(inodes.look_up(FILE, version(1), attributes), ST_INO);
        inodes.opened(ST_INO, &Body::Version(Snapshot::default()));
        (inodes, attributes)
    }

    #[test]
    fn each_version_has_one_inode_until_the_kernel_forgets_it() {
        let (mut inodes, attributes) = with_a_reader();
        let second = inodes.look_up(FILE, version(2), attributes);
        assert_ne!(second, ST_INO);
        assert_eq!(inodes.look_up(FILE, version(2), attributes), second);

        inodes.forget(second, 2);
        inodes.forget(ST_INO, 1);
        assert_eq!(inodes.of_node(FILE), [ST_INO]);
        inodes.released(ST_INO);
        assert_eq!(inodes.of_node(FILE), []);
    }

    #[test]
    fn the_files_met_first_are_dropped_unless_they_are_open() {
        let (mut inodes, attributes) = with_a_reader();
        let name = |number: usize| Name::new(number.to_string()).unwrap();
        inodes.note_met(ST_INO, NodeId::ROOT, &name(0));
        let starts = (1..MAX_MET_FILES + DROPPED_TOGETHER + 5).filter(|it| {
            let number = inodes.look_up(NodeId(100 + *it as u128), version(1), attributes);
            inodes.note_met(number, NodeId::ROOT, &name(*it))
        });
        assert_eq!(starts.count(), 1);
        let oldest = Vec::from_iter((1..DROPPED_TOGETHER).map(|it| (INodeNo::ROOT, name(it))));
        assert_eq!([inodes.next_to_thin(), inodes.next_to_thin()], [Some(oldest), None]);
    }

    #[test]
    fn of_the_files_that_have_been_opened_only_frames_are_dropped_early() {
        let (mut inodes, attributes) = with_a_reader();
        let name = |text: &str| Name::new(text).unwrap();
        let mut meet = |nth: usize, text: &str, is_opened: bool, renamed: Option<&str>| {
            let node = NodeId(100 + nth as u128);
            let number = inodes.look_up(node, version(1), attributes);
            inodes.note_met(number, NodeId::ROOT, &name(text));
            if is_opened {
                inodes.opened(number, &Body::Version(Snapshot::default()));
                inodes.released(number);
            }
            renamed.inspect(|it| inodes.note_renamed(node, NodeId::ROOT, &name(it)));
        };
        meet(0, "tools.py", true, None);
        meet(1, "only-listed.0001.exr", false, None);
        meet(2, "render.tmp", true, Some("a.0002.exr"));
        let frame = |nth| format!("a.{nth:04}.exr");
        (3..MAX_RECENT_FILES + DROPPED_TOGETHER + 5)
            .for_each(|it| meet(it, &frame(it), true, None));
        let frames = (2..2 + DROPPED_TOGETHER).map(|it| (INodeNo::ROOT, name(&frame(it))));
        assert_eq!([inodes.next_to_thin(), inodes.next_to_thin()], [Some(frames.collect()), None]);
    }

    #[test]
    fn a_begun_open_goes_only_to_its_own_second_attempt_and_is_otherwise_let_go() {
        const FLAGS: i32 = libc::O_WRONLY;
        for (flags, expected) in [(FLAGS, Some(FileHandle(5))), (FLAGS | libc::O_TRUNC, None)] {
            let (mut inodes, attributes) = with_a_reader();
            assert!(!inodes.is_free_for_writer(ST_INO));
            inodes.refuse(THREAD, Intent::Write { caller: Arc::default(), flags: FLAGS }, ST_INO);
            assert_eq!(inodes.attempt(THREAD, ST_INO), Attempt::Reopened);

            let given = inodes.look_up(FILE, Shows::Draft(DraftId(1)), attributes);
            let (claim, mut claimed) = oneshot::channel();
            inodes.direct(THREAD, given, None);
            inodes.begin_open(THREAD, BegunOpen { handle: FileHandle(5), claim });
            assert_eq!(inodes.claim_open(THREAD + 1, given, FLAGS), None);
            assert_eq!(inodes.claim_open(THREAD, given, flags), expected);
            assert_eq!(claimed.try_recv().is_ok(), expected.is_some());
        }
    }
}

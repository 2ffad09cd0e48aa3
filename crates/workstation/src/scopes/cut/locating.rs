//! Finding a cut's media in the drive, from the paths that another machine knew it by.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rushes_drive::{Content, Errno, NodeId, Stat, Stop};
use rushes_ledger::{DrivePath, FileId, Handles, Name, Place, Relinks, Spot};
use rushes_timeline::{Sequence, Use, WrittenPath};

use super::doubts::Guess;
use crate::Parts;
use crate::scopes::walk::{PAGE_ENTRIES, SpotId, list};

/// Eleven hours at 24 frames a second.
const MAX_FRAMES: usize = 1_000_000;
const MAX_LINKS: usize = 40;

/// A change to any of these may change what is found.
#[derive(Default)]
pub(super) struct Consulted {
    pub spots: HashSet<SpotId>,
    pub folders: HashSet<FileId>,
}

/// With its folder.
type Entry = (FileId, Stat);

#[derive(Default)]
pub(super) struct Found {
    pub files: Vec<Entry>,
    pub is_movie: bool,
    pub missing: Option<String>,
    /// What the timeline's address came to.
    pub path: DrivePath,
    pub guesses: Vec<Guess>,
}

/// A folder from which a written path may lead on, and the names that are left.
struct Start<'a> {
    from: &'a [NodeId],
    names: Vec<Vec<u8>>,
    /// How many of the path's folders are taken for the other machine's mount.
    dropped: usize,
    basis: Basis,
}

#[derive(Clone, Copy, PartialEq)]
enum Basis {
    /// A map, a relative path, or this workstation's mount.
    Exact,
    /// A project's name, which an ordinary folder may have too.
    Project,
    Ending,
}

/// With the numbers that it has.
type Numbered = (Sequence, Range<i64>);

/// The folders below the root that lead to one, and that one.
type Way = Vec<NodeId>;

pub(super) struct Locator<'a> {
    parts: &'a Parts,
    entering: &'a (dyn Fn(FileId) + Sync),
    to_timeline: Way,
    relinks: &'a Relinks,
    is_pinning: bool,
    /// A cut may take a thousand stills from one folder.
    listings: Mutex<HashMap<NodeId, Arc<[String]>>>,
    consulted: Mutex<Consulted>,
    frame_count: AtomicUsize,
}

impl<'a> Locator<'a> {
    pub async fn new(
        parts: &'a Parts,
        entering: &'a (dyn Fn(FileId) + Sync),
        timeline: &[Place],
        relinks: &'a Relinks,
        is_pinning: bool,
    ) -> Result<Self> {
        let (to_timeline, listings, consulted, frame_count) = Default::default();
        let locator = Self {
            parts,
            entering,
            to_timeline,
            relinks,
            is_pinning,
            listings,
            consulted,
            frame_count,
        };
        let names = timeline.iter().map(|it| it.name.as_bytes().to_vec()).collect();
        let mut to_timeline = locator.follow(Way::new(), names).await?.unwrap_or_default().0;
        to_timeline.pop();
        Ok(Self { to_timeline, ..locator })
    }

    pub fn enter_whole(&self, folder: FileId) {
        self.consulted.lock().folders.insert(folder);
        (self.entering)(folder);
    }

    pub fn into_consulted(self) -> Consulted {
        self.consulted.into_inner()
    }

    /// More than one, if the path may mean any of several files.
    pub async fn find(&self, used: &Use, handles: Handles) -> Result<Vec<Found>> {
        let mut namesakes = None;
        for path in used.media.paths() {
            let (mut matches, mut project_at) = (Vec::<Found>::new(), None);
            for Start { from, names, dropped, basis } in self.starts(&path).await? {
                // An ending that leaves out the project's name is no rival to it.
                if basis == Basis::Ending && project_at.is_some_and(|it| dropped > it) {
                    break;
                }
                if let Some((way, _)) = self.follow(from.to_vec(), names).await?
                    && let Some(found) = self.find_in(&way, &path, used, handles).await?
                {
                    if matches.iter().all(|it| it.path != found.path) {
                        matches.push(found);
                    }
                    match basis {
                        Basis::Exact => return Ok(matches),
                        Basis::Project => _ = project_at.get_or_insert(dropped),
                        Basis::Ending => break,
                    }
                }
            }
            if project_at.is_some() && matches.len() == 1 {
                return Ok(matches);
            }
            matches.iter_mut().for_each(|it| it.guesses.push(Guess::Namesake));
            if project_at.is_some() {
                return Ok(matches);
            }
            namesakes = namesakes.or((!matches.is_empty()).then_some(matches));
        }
        let missing = Some(used.media.address.clone());
        Ok(namesakes.unwrap_or(vec![Found { missing, ..Found::default() }]))
    }

    /// The other machine had the drive mounted somewhere, so the path goes on from a map or a project's
    /// name. Or it may have had one of the timeline's own folders, and the longest match wins.
    async fn starts(&self, path: &WrittenPath) -> Result<Vec<Start<'_>>> {
        const MAX_DROPPED: usize = 32;
        let droppable = &path.folders[..path.folders.len().min(MAX_DROPPED)];
        let rest = |dropped| path.folders.iter().skip(dropped).map(|it| it.clone().into_bytes());
        let map_of = |depth| Some((depth, self.relinks.maps.get(&path.folder_key(depth))?));
        if let Some((depth, folder)) = (0..=droppable.len()).rev().find_map(map_of) {
            let names = folder.0.iter().map(|it| it.as_bytes().into()).chain(rest(depth)).collect();
            return Ok(vec![Start { from: &[], names, dropped: depth, basis: Basis::Exact }]);
        }
        let start =
            |from, dropped, basis| Start { from, names: rest(dropped).collect(), dropped, basis };
        let projects = self.look_up(&[], droppable).await?;
        let projects = projects.iter().enumerate().filter(|it| it.1.is_some());
        let basis = if self.is_through_mount(path) { Basis::Exact } else { Basis::Project };
        let mut starts = Vec::from_iter(projects.map(|it| start(&[][..], it.0, basis)));
        if basis != Basis::Exact {
            let last_project_at = starts.last().map_or(usize::MAX, |it| it.dropped);
            // None of a relative path's names are another machine's.
            let foreign = droppable.iter().take_while(|it| !path.is_relative || *it == "..");
            for dropped in 0..=foreign.count().min(last_project_at) {
                let own = (1..=self.to_timeline.len()).rev().map(|it| &self.to_timeline[..it]);
                starts.extend(own.map(|from| start(from, dropped, Basis::Ending)));
            }
        }
        if path.is_relative {
            starts.insert(0, start(&self.to_timeline, 0, Basis::Exact));
        }
        Ok(starts)
    }

    /// Its next name is then a project's, even if this user sees none such.
    fn is_through_mount(&self, path: &WrittenPath) -> bool {
        let folder = Path::new("/").join(path.folders.join("/"));
        !path.is_relative && folder.starts_with(&self.parts.mount)
    }

    async fn find_in(
        &self,
        way: &Way,
        path: &WrittenPath,
        used: &Use,
        handles: Handles,
    ) -> Result<Option<Found>> {
        let named = self.file(way, path.name.clone()).await?;
        let is_movie = path.is_movie() && named.is_some();
        let mut found = Found { files: Vec::from_iter(named), is_movie, ..Found::default() };
        let sequences = match found.files.is_empty() {
            true => Vec::from_iter(self.marked_in(way, path, used).await?),
            false => self.started_by(way, path, used).await?,
        };
        let may_stop_short = !sequences.is_empty()
            && sequences.iter().all(|(sequence, numbers)| used.may_outrun(sequence, numbers));
        for sequence in sequences {
            self.add_frames(&mut found, way, sequence, used, handles).await?;
        }
        found.guesses.extend((may_stop_short && found.missing.is_none()).then_some(Guess::Still));
        if let Some(is_part) = path.parts().filter(|_| !found.files.is_empty()) {
            let names = self.names_in(last_of(way)).await?;
            let parts = Vec::from_iter(names.iter().filter(|it| is_part(it)).cloned());
            found.files.extend(self.files(way, &parts).await?.into_iter().flatten());
        }
        if found.files.is_empty() {
            return Ok(None);
        }
        let naming = self.parts.local.privately(|drive, now| {
            way.iter().map(|it| Ok(drive.stat(now, *it)?.name)).collect::<Result<Vec<_>, Stop>>()
        });
        let folders = naming.await?;
        if let Some(card) = self.card_at(way, &folders).await? {
            found.files.push(card);
            found.guesses.push(Guess::Card);
            found.is_movie = false;
        } else if let Some((_, last)) =
            found.files.iter().filter(|it| may_be_split(&it.1)).max_by_key(|it| &it.1.name)
            && fills_a_part(last.content().map_or(0, rushes_drive::Content::size))
        {
            found.guesses.push(Guess::Card);
        }
        found.path = DrivePath(folders.into_iter().chain(Name::new(&*path.name).ok()).collect());
        Ok(Some(found))
    }

    /// The folder with a card's parts of a clip, if `way` leads by those `names` into a camera's card.
    async fn card_at(&self, way: &Way, names: &[Name]) -> Result<Option<Entry>> {
        let texts = Vec::from_iter(names.iter().map(Name::to_string));
        let Some(at) = rushes_timeline::card_among(&texts) else { return Ok(None) };
        Ok(self.look_up(&way[..at], &[names[at].as_bytes()]).await?.pop().flatten())
    }

    /// The sequence for which a name such as `a.####.exr` stands.
    async fn marked_in(
        &self,
        way: &Way,
        path: &WrittenPath,
        used: &Use,
    ) -> Result<Option<Numbered>> {
        let Some(mut sequence) = Sequence::of(&used.media, path).filter(|it| !it.is_guess) else {
            return Ok(None);
        };
        // A folder of frames may be far wider than the cut's share of it, so it is searched only at need.
        let mut numbers = sequence.stated(&used.media);
        if numbers.is_none() {
            let names = self.names_in(last_of(way)).await?;
            numbers = sequence.find_among(names.iter().map(String::as_str));
        }
        Ok(numbers.map(|it| (sequence, it)))
    }

    /// The sequences that a file may start. If its folder leaves that in doubt, all are taken.
    async fn started_by(&self, way: &Way, path: &WrittenPath, used: &Use) -> Result<Vec<Numbered>> {
        let mut guesses = Vec::new();
        for mut guess in Sequence::starting_at(&used.media, path) {
            let (second, stated) = (guess.first.unwrap_or(0) + 1, guess.stated(&used.media));
            let has_second = self.file(way, guess.name(second)).await?.is_some();
            if let Some(stated) = stated.filter(|_| has_second) {
                guess.is_guess = self.file(way, guess.name(stated.end - 1)).await?.is_none();
            }
            guesses.push((guess, has_second));
        }
        let whole = guesses.iter().map(|it| &it.0).filter(|it| !it.is_guess);
        let whole =
            Vec::from_iter(whole.filter_map(|it| Some((it.clone(), it.stated(&used.media)?))));
        if guesses.is_empty() || !whole.is_empty() {
            return Ok(whole);
        }
        let listing = self.names_in(last_of(way)).await?;
        let names = || listing.iter().map(String::as_str);
        guesses.sort_by_cached_key(|it| it.0.count_among(names()));
        let likeliest_first = guesses.into_iter().rev().enumerate();
        let found = likeliest_first.filter_map(|(rank, (mut guess, has_second))| {
            let numbers = guess.find_among(names())?;
            guess.is_guess = rank > 0 || !guess.is_surely_frames(used, path, &numbers, has_second);
            Some((guess, numbers))
        });
        Ok(found.collect())
    }

    async fn add_frames(
        &self,
        found: &mut Found,
        way: &Way,
        (sequence, numbers): Numbered,
        used: &Use,
        handles: Handles,
    ) -> Result<()> {
        let frames = used.frames_in(&sequence, &numbers, handles.seconds(used.media.frames_per_s));
        let wanted = frames.wanted.iter().flat_map(|it| it.clone().step_by(frames.step));
        let wanted = Vec::from_iter(wanted.take(MAX_FRAMES + 1));
        let count = self.frame_count.fetch_add(wanted.len(), Relaxed) + wanted.len();
        ensure!(
            count <= MAX_FRAMES,
            "it uses over {MAX_FRAMES} frames of sequences; export it a reel at a time"
        );

        let mut absent = Vec::new();
        for page in wanted.chunks(PAGE_ENTRIES) {
            let names = Vec::from_iter(page.iter().map(|it| sequence.name(*it)));
            let files = self.files(way, &names).await?;
            absent.extend(page.iter().zip(&files).filter(|it| it.1.is_none()).map(|it| *it.0));
            found.files.extend(files.into_iter().flatten());
        }
        let mut absent = absent.into_iter().filter(|number| {
            let next = frames.required.partition_point(|it| it.end <= *number);
            frames.required.get(next).is_some_and(|it| it.contains(number))
        });
        let missing = absent.next().map(|first| match absent.count() {
            0 => format!("frame {first} of {}", used.media.address),
            more => format!("frame {first} and {more} more of {}", used.media.address),
        });
        found.missing = found.missing.take().or(missing);
        Ok(())
    }

    async fn names_in(&self, folder: NodeId) -> Result<Arc<[String]>> {
        if let Some(names) = self.listings.lock().get(&folder) {
            return Ok(names.clone());
        }
        let stats = match list(self.parts, folder, &|it| self.enter_whole(it), Duration::ZERO).await
        {
            Err(refusal) if is_absence(refusal.errno) => Vec::new(),
            listing => listing?.0,
        };
        let names = stats.iter().filter_map(|it| str::from_utf8(it.name.as_bytes()).ok());
        let names = Arc::from_iter(names.map(String::from));
        Ok(self.listings.lock().entry(folder).or_insert(names).clone())
    }

    async fn file(&self, way: &Way, name: String) -> Result<Option<Entry>> {
        Ok(self.files(way, &[name]).await?.pop().flatten())
    }

    /// What each name leads to.
    async fn files(&self, way: &Way, names: &[String]) -> Result<Vec<Option<Entry>>> {
        let mut entries = self.look_up(way, names).await?;
        for entry in &mut entries {
            if let Some((_, link)) =
                entry.take_if(|it| matches!(it.1.content(), Some(Content::Symlink(_))))
            {
                *entry = self
                    .follow(way.clone(), vec![link.name.as_bytes().into()])
                    .await?
                    .and_then(|it| it.1);
            }
        }
        Ok(entries)
    }

    /// Goes through symlinks, as far as they stay in the drive.
    async fn follow(
        &self,
        mut way: Way,
        mut names: Vec<Vec<u8>>,
    ) -> Result<Option<(Way, Option<Entry>)>> {
        let (mut last, mut links) = (None, 0);
        names.reverse();
        while let Some(name) = names.pop() {
            if name == b".." {
                (_, last) = (way.pop(), None);
                continue;
            }
            let Some(entry) = self.look_up(&way, &[name]).await?.pop().flatten() else {
                return Ok(None);
            };
            let Some(Content::Symlink(target)) = entry.1.content() else {
                way.push(entry.1.node);
                last = Some(entry);
                continue;
            };
            let mount = [self.parts.mount.as_os_str().as_encoded_bytes(), b"/"].concat();
            let target = target.strip_prefix(&mount[..]).inspect(|_| way.clear()).unwrap_or(target);
            links += 1;
            if links > MAX_LINKS || target.starts_with(b"/") {
                return Ok(None);
            }
            names.extend(
                target
                    .rsplit(|it| *it == b'/')
                    .filter(|it| !matches!(*it, b"" | b"."))
                    .map(Vec::from),
            );
        }
        Ok(Some((way, last)))
    }

    /// In any case, as on the machines that editors use.
    async fn look_up(
        &self,
        way: &[NodeId],
        names: &[impl AsRef<[u8]>],
    ) -> Result<Vec<Option<Entry>>> {
        let (local, node, mut entries) = (&self.parts.local, last_of(way), Vec::new());
        let folder = local.peek(|drive| drive.file_id(node)).unwrap_or(node.into());
        (self.entering)(folder);
        for page in names.chunks(PAGE_ENTRIES) {
            let mut unread = page;
            let looking = local.privately(|drive, now| {
                // Offline, programs list a folder to find a sequence, and only a listing says what is absent.
                if self.is_pinning
                    && let Err(need @ Stop::Need(_)) = drive.list(now, node, None, 0)
                {
                    return Err(need);
                }
                while let Some(name) = unread.first() {
                    let mut stat = None;
                    if let Ok(name) = Name::new(name.as_ref()) {
                        let spot = Spot { folder, key: name.key_in(folder) };
                        self.consulted.lock().spots.insert(spot.lock_id());
                        stat = match drive.lookup(now, node, &name) {
                            Err(Stop::Refused(it)) if is_absence(it.errno) => drive.stat_at(&spot),
                            found => Some(found?),
                        };
                    }
                    entries.push(stat.map(|it| (folder, it)));
                    unread = &unread[1..];
                }
                Ok(())
            });
            looking.await?;
            tokio::task::yield_now().await;
        }
        Ok(entries)
    }
}

fn last_of(way: &[NodeId]) -> NodeId {
    way.last().copied().unwrap_or(NodeId::ROOT)
}

fn is_absence(errno: Errno) -> bool {
    matches!(errno, Errno::NotFound | Errno::NotFolder)
}

fn may_be_split(file: &Stat) -> bool {
    rushes_timeline::may_be_split(&file.name.to_string())
}

/// A camera begins the next part of a clip just short of 2 or 4 GiB.
fn fills_a_part(size: u64) -> bool {
    [2 << 30, 4 << 30].iter().any(|limit: &u64| (limit - limit / 8..=*limit).contains(&size))
}

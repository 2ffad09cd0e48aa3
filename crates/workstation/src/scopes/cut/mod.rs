//! A scope that is a cut: a timeline's file, and the frames that it uses wherever they are in the drive.
//!
//! `locating` finds the media by name, and `reading` gets the bytes of timelines and of movies'
//! indexes. What is found is not stored: a pin holds those bytes too, so a restart works it all out again
//! offline. Whatever rests on a guess is taken, and is one of the `doubts` until a person accepts it.

mod doubts;
mod locating;
mod reading;

use std::collections::{HashMap, HashSet};
use std::iter::repeat;
use std::ops::Range;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rushes_drive::{Content, Stat};
use rushes_format::FileRef;
use rushes_ledger::{DrivePath, FileId, Handles, Place, Relinks, Spot};
use rushes_timeline::{Cut, Use};
use rushes_wire::Due;

use super::walk::{Contents, Manner, SpotId, spot_id, walk_as};
use crate::Parts;
pub(super) use doubts::Shortfall;
use doubts::{Doubt, Guess};
use locating::{Consulted, Locator};
pub(crate) use reading::timeline as read_timeline;

const MEDIA_AT_ONCE: usize = 16;

/// The bytes that these uses take from a movie, or `None` for all.
struct Trimmed {
    uses: Vec<Use>,
    ranges: Option<Box<[Range<u64>]>>,
    /// The addresses of those that may play more than it holds.
    doubted: Vec<(String, Guess)>,
}

/// What the last look found.
pub(super) struct CutSurvey {
    pub handles: Handles,
    timeline: Option<(Content, Arc<Cut>)>,
    movies: HashMap<(SpotId, FileRef), Trimmed>,
    consulted: Consulted,
    pub shortfall: Shortfall,
    /// A movie whose index cannot be read stops no other.
    pub trouble: Option<anyhow::Error>,
}

pub(super) struct Look<'a, E> {
    pub parts: &'a Parts,
    pub manner: Manner,
    /// Hears of each folder before a name in it is looked at.
    pub entering: E,
    /// For reading movies' indexes. `None` if only names are wanted.
    pub due: Option<Due>,
    pub relinks: &'a Relinks,
}

/// The path and the digest of each doubt that a pin of the timeline would have now.
pub(super) async fn doubts_of(
    parts: &Parts,
    (timeline, file): (&DrivePath, Stat),
    relinks: &Relinks,
) -> anyhow::Result<impl Iterator<Item = (DrivePath, u64)> + use<>> {
    // Nothing is kept, so only their names matter.
    let places = timeline.0.iter().map(|it| Place { folder: FileId::ROOT, name: it.clone() });
    let (manner, due) = (Manner::PROMPT, Some(Due::Pinning));
    let look = Look { parts, manner, entering: |_| (), due, relinks };
    let mut survey = CutSurvey::new(Handles::NONE);
    survey.look(look, file, &Vec::from_iter(places)).await?;
    Ok(survey.shortfall.doubts.into_iter().map(|it| (it.taken.clone(), it.digest())))
}

impl CutSurvey {
    pub fn new(handles: Handles) -> Self {
        let (movies, consulted, shortfall) = Default::default();
        Self { handles, timeline: None, movies, consulted, shortfall, trouble: None }
    }

    pub fn depends_on(&self, spot: &Spot) -> bool {
        self.consulted.folders.contains(&spot.folder)
            || self.consulted.spots.contains(&spot.lock_id())
    }

    /// `top` is the timeline's file, which `places` lead to.
    pub async fn look(
        &mut self,
        Look { parts, manner, entering, due, relinks }: Look<'_, impl Fn(FileId) + Send + Sync>,
        top: Stat,
        places: &[Place],
    ) -> anyhow::Result<Contents> {
        let content = top.content().cloned().unwrap_or(Content::Empty);
        let cut = match &self.timeline {
            Some((read, cut)) if *read == content => cut.clone(),
            _ => Arc::new(read_timeline(parts, top.node).await?),
        };
        self.timeline = Some((content, cut.clone()));

        let locator =
            Locator::new(parts, &entering, places, relinks, due == Some(Due::Pinning)).await?;
        let handles = self.handles;
        let finding = (0..cut.uses.len()).map(|it| locator.find(&cut.uses[it], handles).boxed());
        let found: Vec<_> =
            stream::iter(finding).buffered(manner.folders_at_once).try_collect().await?;
        let (mut missing, mut doubts, mut paths) =
            (cut.unlinked.clone(), Vec::new(), HashMap::new());
        let mut tops = vec![(places.last().map_or(FileId::ROOT, |it| it.folder), top)];
        let (mut seen, mut movies) = (HashSet::new(), HashMap::<_, Vec<_>>::new());
        let found = cut.uses.iter().zip(found).flat_map(|(used, all)| repeat(used).zip(all));
        for (used, found) in found {
            missing.extend(found.missing);
            let (taken, address) = (&found.path, &used.media.address);
            let doubt = |guess| Doubt { taken: taken.clone(), address: address.clone(), guess };
            doubts.extend(found.guesses.into_iter().map(doubt));
            for (folder, stat) in found.files {
                let spot = spot_id(folder, &stat);
                if let Some(Content::Blocks(file)) = stat.content().filter(|_| found.is_movie) {
                    movies.entry((spot, *file)).or_default().push(used.clone());
                    paths.insert((spot, address), taken.clone());
                }
                tops.extend(seen.insert(spot).then_some((folder, stat)));
            }
        }
        let mut contents = walk_as(manner, parts, tops, |it| locator.enter_whole(it)).await?;
        self.consulted = locator.into_consulted();

        if let Some(due) = due {
            let keys = Vec::from_iter(movies.keys().copied());
            let failed = self.trim(parts, movies, due).await;
            let ranges =
                |key| self.movies.get(&key).map_or(Some([].into()), |it| it.ranges.clone());
            contents.only = keys.into_iter().filter_map(|it| Some((it.0, ranges(it)?))).collect();
            self.trouble =
                failed.map(|(spot, error)| match contents.names.iter().find(|it| it.0 == spot) {
                    Some((_, name)) => error.context(format!("it lacks {name}")),
                    None => error,
                });
            for ((spot, _), trimmed) in &self.movies {
                doubts.extend(trimmed.doubted.iter().map(|(address, guess)| Doubt {
                    taken: paths[&(*spot, address)].clone(),
                    address: address.clone(),
                    guess: *guess,
                }));
            }
        }
        let accepted = HashSet::<&u64>::from_iter(&relinks.accepted);
        doubts.retain(|it| !accepted.contains(&it.digest()));
        self.shortfall = Shortfall { missing, doubts: doubts.into_iter().collect() };
        Ok(contents)
    }

    /// Returns the first movie that could not be read.
    async fn trim(
        &mut self,
        parts: &Parts,
        mut movies: HashMap<(SpotId, FileRef), Vec<Use>>,
        due: Due,
    ) -> Option<(SpotId, anyhow::Error)> {
        self.movies.retain(|key, known| movies.get(key) == Some(&known.uses));
        movies.retain(|key, _| !self.movies.contains_key(key));
        let handles = self.handles;
        let trim = |(key, uses): ((_, _), Vec<_>)| async move {
            (key, reading::movie(parts, key.1, uses, handles, due).await)
        };
        let mut trimming = stream::iter(movies).map(trim).buffer_unordered(MEDIA_AT_ONCE);
        let mut failed = None;
        while let Some((key, trimmed)) = trimming.next().await {
            match trimmed {
                Ok(trimmed) => _ = self.movies.insert(key, trimmed),
                Err(error) => _ = failed.get_or_insert((key.0, error.into())),
            }
        }
        failed
    }
}

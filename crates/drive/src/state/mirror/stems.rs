//! Finds the names with one stem, such as `shot.nk` for `shot`, among any number such as `shot.0001.exr`.
//!
//! They sort among each other, so a long search goes a step at a time. It is then kept up to date while it is used.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::limits::bound;
use rushes_ledger::{NameKey, Spot};

use super::Mirror;

/// A step holds the drive's lock.
const STEP_NAMES: usize = 4096;
/// A search of fewer names is made afresh each time.
const MIN_KEPT_NAMES: usize = 64;
const MAX_REST: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Stems(BTreeMap<Spot, Search>);

struct Search {
    /// Some may have gone since.
    found: BTreeSet<NameKey>,
    /// `None` once it has ended.
    goes_on_after: Option<Spot>,
    used: Duration,
}

pub(crate) fn stem_of(Spot { folder, key }: &Spot) -> Spot {
    let dot = key.0.iter().rposition(|it| *it == b'.').filter(|dot| *dot > 0);
    Spot { folder: *folder, key: NameKey(key.0[..dot.unwrap_or(key.0.len())].into()) }
}

/// Every name that starts with it has the stem, or a longer one.
pub(crate) fn with_dot(stem: &Spot) -> Spot {
    Spot { folder: stem.folder, key: NameKey([&stem.key.0[..], b"."].concat()) }
}

impl Stems {
    pub fn note(&mut self, spot: &Spot) {
        if !self.0.is_empty()
            && let Some(search) = self.0.get_mut(&stem_of(spot))
        {
            search.found.insert(spot.key.clone());
        }
    }
}

impl Mirror {
    /// Takes a step, and returns whether [`Self::with_stem`] will be quick.
    pub fn search_stem(&mut self, now: Duration, stem: &Spot) -> bool {
        let kept = self.stems.0.remove(stem);
        let (is_kept, start) = (kept.is_some(), Some(with_dot(stem)));
        let mut search =
            kept.unwrap_or(Search { found: BTreeSet::new(), goes_on_after: start, used: now });
        let from = search.goes_on_after.take();
        let step = from.iter().flat_map(|it| self.alike_after(stem, it)).take(bound(STEP_NAMES));
        let step = Vec::from_iter(step);
        search.found.extend(step.iter().filter(|it| stem_of(it) == *stem).map(|it| it.key.clone()));
        search.goes_on_after = step.get(bound(STEP_NAMES) - 1).cloned();
        let has_ended = search.goes_on_after.is_none();
        if !is_kept && step.len() < bound(MIN_KEPT_NAMES) {
            return true;
        } else if !is_kept {
            self.stems.0.retain(|_, it| now < it.used + MAX_REST);
        }
        self.stems.0.insert(stem.clone(), Search { used: now, ..search });
        has_ended
    }

    /// It may give names that have gone.
    pub fn with_stem(&self, stem: &Spot) -> BTreeSet<NameKey> {
        match self.stems.0.get(stem).filter(|it| it.goes_on_after.is_none()) {
            Some(search) => search.found.clone(),
            None => {
                let alike = self.alike_after(stem, &with_dot(stem));
                alike.filter(|it| stem_of(it) == *stem).map(|it| it.key).collect()
            }
        }
    }

    fn alike_after(&self, stem: &Spot, after: &Spot) -> impl Iterator<Item = Spot> + use<'_> {
        let next = |it: &Spot| Some(Spot { folder: it.folder, key: self.next_key(it)?.clone() });
        let prefix = with_dot(stem).key.0;
        std::iter::successors(next(after), next).take_while(move |it| it.key.0.starts_with(&prefix))
    }
}

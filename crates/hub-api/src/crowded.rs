//! A feed sends a crowded conflict's sides once, and afterwards only how they have changed.
//!
//! Otherwise a file that every workstation has saved costs the hub by the cube of their number.
//! Both ends of a feed note the same entries in the same order, so the hub knows what its follower has.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use rushes_ledger::{Entry, FileId, News, Side, Update};
use serde::{Deserialize, Serialize};

use crate::{HubError, Step};

/// Fewer sides take little more room than the rest of their entry.
const MIN_SIDES: usize = 4;
/// Any others are sent whole.
const MAX_FILES: usize = 256;

/// The sides of an entry that was sent without them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SidePatch(Vec<Piece>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Piece {
    /// These, of the sides that the file was last sent with.
    Kept(Range<usize>),
    New(Box<Side>),
}

/// Something about each of the crowded conflicts that were last noted.
pub struct Crowded<T>(VecDeque<(FileId, T)>);

impl<T> Default for Crowded<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

/// The entry that this news brings, if it is a crowded conflict's.
pub fn crowded_entry(news: &News) -> Option<&Entry> {
    let News::File(Update::Present(entry)) = news else { return None };
    Some(&**entry).filter(|it| it.sides.len() >= MIN_SIDES)
}

impl<T> Crowded<T> {
    /// Returns what was noted of the file before.
    pub fn note(&mut self, file: FileId, value: T) -> Option<T> {
        let at = self.0.iter().rposition(|(it, _)| *it == file);
        let former = at.and_then(|at| self.0.remove(at));
        if self.0.len() == MAX_FILES {
            self.0.pop_front();
        }
        self.0.push_back((file, value));
        former.map(|(_, it)| it)
    }
}

impl Crowded<Vec<Side>> {
    /// Gives the entries their sides. `patches` go by the number of their news in all the steps.
    pub fn complete(
        &mut self,
        steps: &mut [Step],
        patches: Vec<(usize, SidePatch)>,
    ) -> Result<(), HubError> {
        let mut patches = patches.into_iter().peekable();
        for (number, news) in steps.iter_mut().flat_map(|it| &mut it.news).enumerate() {
            if let News::File(Update::Present(entry)) = news
                && let Some((_, patch)) = patches.next_if(|(of, _)| *of == number)
            {
                let known = self.0.iter().rfind(|(file, _)| *file == entry.id);
                let sides = known.and_then(|(_, known)| patch.apply(known));
                entry.sides = sides.ok_or_else(HubError::wrong_reply)?;
            }
            if let Some(entry) = crowded_entry(news) {
                self.note(entry.id, entry.sides.clone());
            }
        }
        patches.next().map_or(Ok(()), |_| Err(HubError::wrong_reply()))
    }
}

impl SidePatch {
    pub fn between(old: &[Side], new: &[Side]) -> Self {
        let places: HashMap<_, _> =
            old.iter().enumerate().map(|(at, it)| (it.version, at)).collect();
        let mut pieces = Vec::new();
        for side in new {
            match (places.get(&side.version).filter(|at| old[**at] == *side), pieces.last_mut()) {
                (Some(at), Some(Piece::Kept(run))) if run.end == *at => run.end += 1,
                (Some(at), _) => pieces.push(Piece::Kept(*at..at + 1)),
                (None, _) => pieces.push(Piece::New(Box::new(side.clone()))),
            }
        }
        Self(pieces)
    }

    /// `None` if it was not made for these sides.
    fn apply(self, old: &[Side]) -> Option<Vec<Side>> {
        let (mut sides, mut kept) = (Vec::new(), 0);
        for piece in self.0 {
            match piece {
                Piece::Kept(run) => {
                    kept += run.len().min(old.len() + 1);
                    sides.extend_from_slice(old.get(run).filter(|_| kept <= old.len())?);
                }
                Piece::New(side) => sides.push(*side),
            }
        }
        Some(sides)
    }
}

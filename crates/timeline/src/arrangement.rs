//! A timeline, whatever its format, and the walk that finds what shows through its nesting.

use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use rushes_movie::merged;

use crate::{Cut, Error, Media, Span, Use, limits};

pub(crate) const MAX_DEPTH: usize = 64;
/// A sequence can be used many times by one that is itself used many times.
const MAX_STEPS: usize = 5_000_000;

/// Longer than any media, and small enough to do sums with.
pub(crate) const ALWAYS: Span = -1e9..1e9;

/// A span leaves out the frame at its end. One that is held there shows, so the span takes this much of it.
const HELD_S: f64 = 0.011;

pub(crate) enum Content {
    Media(Media),
    Unlinked(String),
    /// With the number of groups on the longest way down from it, itself included.
    Group(Vec<Placed>, usize),
}

impl Content {
    pub const NOTHING: Self = Self::Group(Vec::new(), 0);

    /// Walking a group recurses, and so does dropping it. So none is made that is too deep for that.
    pub fn group(members: Vec<Placed>) -> Result<Self, Error> {
        let height_of =
            |it: &Placed| if let Self::Group(_, height) = *it.content { height } else { 0 };
        match members.iter().map(height_of).max().unwrap_or(0) {
            below @ ..=MAX_DEPTH => Ok(Self::Group(members, below + 1)),
            _ => Err(Error::TooNested),
        }
    }
}

pub(crate) struct Placed {
    /// When it shows in its group, with its transitions.
    pub during: Span,
    /// One for each way to read the file.
    pub timings: Vec<Timing>,
    pub content: Rc<Content>,
}

/// From a group's time to that of something in it.
#[derive(Clone)]
pub(crate) enum Timing {
    /// Straight lines through two or more points, in order, which go on past the ends.
    Through(Vec<(f64, f64)>),
    Unknown,
}

impl Timing {
    pub fn steady(at_s: f64, from_s: f64, speed: f64) -> Self {
        Self::Through(vec![(at_s, from_s), (at_s + 1.0, from_s + speed)])
    }

    pub fn point_count(&self) -> usize {
        if let Self::Through(points) = self { points.len() } else { 1 }
    }

    fn inner(&self, outer: &Span, steps: &mut usize) -> Span {
        let Self::Through(points) = self else { return ALWAYS };
        *steps += points.len();
        let at = |time: f64| {
            let next = points.partition_point(|it| it.0 <= time).clamp(1, points.len() - 1);
            let ((x0, y0), (x1, y1)) = (points[next - 1], points[next]);
            y0 + (time - x0) * (y1 - y0) / (x1 - x0)
        };
        let (first, last) = (at(outer.start), at(outer.end));
        if !(first.is_finite() && last.is_finite()) {
            return ALWAYS;
        }
        let turns = points.iter().filter(|it| outer.contains(&it.0)).map(|it| it.1);
        let reached = turns.chain([first, last]);
        let all = reached.clone().fold(first..first, |all, it| all.start.min(it)..all.end.max(it));
        let rests_at_end = reached.filter(|it| *it == all.end).count() > 1;
        all.start..all.end + if rests_at_end { HELD_S } else { 0.0 }
    }
}

#[derive(Default)]
struct Walk<'a> {
    /// In the order of their first use.
    leaves: Vec<(&'a Content, Vec<Span>)>,
    places: HashMap<*const Content, usize>,
    steps: usize,
}

pub(crate) fn flatten(timelines: &[Rc<Content>]) -> Result<Cut, Error> {
    let mut walk = Walk::default();
    timelines.iter().try_for_each(|it| walk.visit(it, ALWAYS, 0))?;
    let (mut uses, mut unlinked) = (Vec::<Use>::new(), BTreeSet::new());
    let mut by_address = HashMap::<&str, usize>::new();
    for (content, spans) in walk.leaves {
        match content {
            Content::Media(media) => match by_address.get(&*media.address) {
                Some(&known) if uses[known].media == *media => uses[known].spans.extend(spans),
                _ => {
                    limits::ADDRESS_BYTES.check(media.address.len())?;
                    by_address.insert(&media.address, uses.len());
                    uses.push(Use { media: media.clone(), spans });
                }
            },
            Content::Unlinked(name) => _ = unlinked.insert(name.clone()),
            Content::Group(..) => {}
        }
        limits::MEDIA.check(uses.len() + unlinked.len())?;
    }
    let uses = uses.into_iter().map(|it| Use { spans: merged(it.spans), ..it }).collect();
    Ok(Cut { uses, unlinked: Vec::from_iter(unlinked) })
}

impl<'a> Walk<'a> {
    fn visit(&mut self, content: &'a Content, shown: Span, depth: usize) -> Result<(), Error> {
        /// Clips that only touch a trim can seem to pass it by this much.
        const SLIVER_S: f64 = 1e-6;
        let Content::Group(group, _) = content else {
            let place = *self.places.entry(content).or_insert(self.leaves.len());
            match self.leaves.get_mut(place) {
                Some((_, spans)) => spans.push(shown),
                None => self.leaves.push((content, vec![shown])),
            }
            return Ok(());
        };
        self.steps += group.len();
        if depth > MAX_DEPTH || self.steps > MAX_STEPS {
            return Err(Error::TooNested);
        }
        for Placed { during, timings, content } in group {
            let shown = shown.start.max(during.start)..shown.end.min(during.end);
            for timing in timings.iter().filter(|_| shown.end - shown.start > SLIVER_S) {
                let inner = timing.inner(&shown, &mut self.steps);
                self.visit(content, inner, depth + 1)?;
            }
        }
        Ok(())
    }
}

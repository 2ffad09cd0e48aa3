//! Final Cut Pro 7's XML, as it, Premiere, Resolve and Hiero write it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use roxmltree::{Document, Node, NodeId, ParsingOptions};

use crate::arrangement::{ALWAYS, Content, MAX_DEPTH, Placed, Timing};
use crate::paths::extension;
use crate::{Error, Media, Span, limits};

const MAX_NODES: u32 = 16_000_000;

type Result<T> = std::result::Result<T, Error>;

#[derive(Default)]
struct Reader<'a> {
    /// A file or a sequence is written out once, and elsewhere is only its id.
    definitions: HashMap<(&'a str, &'a str), Node<'a, 'a>>,
    contents: HashMap<NodeId, Rc<Content>>,
    /// Each is read once, however many clips refer to it.
    lengths: HashMap<NodeId, Length>,
    speed_points: usize,
}

pub(crate) fn read(text: &str) -> Result<Vec<Rc<Content>>> {
    limits::check_xml(text)?;
    let options = ParsingOptions { allow_dtd: true, nodes_limit: MAX_NODES, ..Default::default() };
    let document =
        Document::parse_with_options(text, options).map_err(|error| Error::Xml(error.into()))?;
    let top = Some(document.root_element()).filter(|it| it.has_tag_name("xmeml"));
    let mut reader = Reader::default();
    for node in document.descendants().filter(|it| it.first_element_child().is_some()) {
        identity(node).map(|it| reader.definitions.entry(it).or_insert(node));
    }
    let (mut timelines, mut unread) = (Vec::new(), vec![top.ok_or(Error::OtherFormat)?]);
    while let Some(node) = unread.pop() {
        match node.tag_name().name() {
            "sequence" => timelines.push(reader.content(node, None, 0)?),
            "xmeml" | "project" | "bin" | "children" => unread.extend(node.children().rev()),
            _ => {}
        }
    }
    match timelines.is_empty() {
        true => Err(Error::Invalid("it has no sequence".into())),
        false => Ok(timelines),
    }
}

impl<'a> Reader<'a> {
    fn defined(&self, node: Node<'a, 'a>) -> Node<'a, 'a> {
        let is_whole = child(node, "pathurl").or(child(node, "media")).is_some();
        *identity(node)
            .filter(|_| !is_whole)
            .and_then(|it| self.definitions.get(&it))
            .unwrap_or(&node)
    }

    fn content(
        &mut self,
        node: Node<'a, 'a>,
        outer_rate: Option<f64>,
        depth: usize,
    ) -> Result<Rc<Content>> {
        let node = self.defined(node);
        if let Some(known) = self.contents.get(&node.id()) {
            return Ok(known.clone());
        } else if depth > MAX_DEPTH {
            return Err(Error::TooNested);
        }
        let rate = rate(node)?.or(outer_rate).ok_or_else(|| invalid(node, "has no rate"))?;
        let content = Rc::new(match node.has_tag_name("file") {
            true => file(node, rate)?,
            false => self.sequence(node, rate, depth)?,
        });
        self.contents.insert(node.id(), content.clone());
        Ok(content)
    }

    fn length(&mut self, node: Node<'a, 'a>) -> Result<Length> {
        let node = self.defined(node);
        Ok(match self.lengths.entry(node.id()) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(Length::read(node)?),
        })
    }

    fn sequence(&mut self, node: Node<'a, 'a>, track_rate: f64, depth: usize) -> Result<Content> {
        let kinds = children(node, "media").flat_map(|it| it.children());
        let tracks = kinds.flat_map(|it| children(it, "track")).filter(is_enabled);
        let mut group = Vec::new();
        for item in tracks.flat_map(|it| children(it, "clipitem")).filter(is_enabled) {
            let clip = Clip::read(item, track_rate)?;
            let mut own_timings = HashMap::new();
            // Final Cut keeps a clip for each of a multiclip's angles.
            let angles = children(item, "multiclip").flat_map(|it| children(it, "angle"));
            let holders =
                angles.flat_map(|it| children(it, "clip")).flat_map(|it| it.descendants());
            let files = item.children().chain(holders).filter(|it| it.has_tag_name("file"));
            for source in files.chain(child(item, "sequence")) {
                let content = self.content(source, Some(clip.rate), depth + 1)?;
                let length_s = self.length(source)?.seconds(clip.rate);
                let timings = match source.parent() == Some(item) {
                    true => match own_timings.entry(length_s.map(f64::to_bits)) {
                        Entry::Occupied(known) => Vec::clone(known.get()),
                        Entry::Vacant(new) => new.insert(clip.timings(length_s)?).clone(),
                    },
                    false => vec![Timing::Unknown],
                };
                limits::LENGTHS_IN_A_CLIP.check(own_timings.len())?;
                self.speed_points += timings.iter().map(Timing::point_count).sum::<usize>();
                limits::SPEED_POINTS.check(self.speed_points)?;
                group.push(Placed { during: clip.during.clone(), timings, content });
            }
        }
        Content::group(group)
    }
}

fn file(node: Node, frames_per_s: f64) -> Result<Content> {
    Ok(match (text(node, "pathurl"), text(node, "name")) {
        (Some(address), _) => Content::Media(Media {
            address: address.into(),
            frames_per_s,
            start_s: Some(0.0),
            duration_s: Length::read(node)?.seconds(frames_per_s),
            is_still: is_marked_as_still(node),
            numbering: None,
        }),
        (None, Some(name)) if extension(name).is_some() => Content::Unlinked(name.into()),
        // It refers to a file that is defined nowhere.
        _ if node.first_element_child().is_none() => {
            node.attribute("id").map_or(Content::NOTHING, |id| Content::Unlinked(id.into()))
        }
        // Titles, slugs and adjustment layers.
        _ => Content::NOTHING,
    })
}

fn is_marked_as_still(file: Node) -> bool {
    let mut videos = children(file, "media").flat_map(|it| children(it, "video"));
    videos.any(|it| says(it, "stillframe", "true"))
}

struct Clip<'a> {
    item: Node<'a, 'a>,
    rate: f64,
    track_rate: f64,
    /// In the track: with its transitions, and from its in point to its out point.
    during: Span,
    marked: Option<Span>,
}

impl<'a> Clip<'a> {
    fn read(item: Node<'a, 'a>, track_rate: f64) -> Result<Self> {
        let time = |node, name| Ok(frames(node, name)?.map(|it| it / track_rate));
        let transition = |beside: Option<Node<'a, 'a>>| -> Result<_> {
            let Some(node) = beside.filter(|it| it.has_tag_name("transitionitem")) else {
                return Ok(None);
            };
            Ok(time(node, "start")?.zip(time(node, "end")?))
        };
        let before = transition(item.prev_sibling_element())?;
        let after = transition(item.next_sibling_element())?;
        // An edge that lies in a transition is written as -1.
        let start = time(item, "start")?.or(before.map(|it| it.0));
        let end = time(item, "end")?.or(after.map(|it| it.1));
        let marked = start.zip(end).map(|(start, end)| start..end);
        let during = marked.clone().map_or(ALWAYS, |Span { start, end }| {
            let earliest = before.filter(|it| it.1 >= start).map_or(start, |it| it.0.min(start));
            earliest..after.filter(|it| it.0 <= end).map_or(end, |it| it.1.max(end))
        });
        Ok(Self { item, rate: rate(item)?.unwrap_or(track_rate), track_rate, during, marked })
    }

    fn timings(&self, source_s: Option<f64>) -> Result<Vec<Timing>> {
        let (Some(marked), Some(first)) = (&self.marked, frames(self.item, "in")?) else {
            return Ok(vec![Timing::Unknown]);
        };
        let (remap, length_s) = (Remap::read(self.item)?, marked.end - marked.start);
        let count = frames(self.item, "out")?.map_or(length_s * self.rate, |last| last - first);
        // Where a clip's rate is not its sequence's, programs count its points in either.
        let fills = |rate: f64| (count - length_s * rate).abs() < 1.5;
        let mut rates = vec![self.rate];
        rates.extend(Some(self.track_rate).filter(|it| *it != self.rate && fills(*it)));
        // A subclip's points count from its own start in Final Cut, and from its file's elsewhere.
        let mut offsets = vec![0.0];
        if let Some(subclip) = child(self.item, "subclipinfo") {
            offsets.extend(frames(subclip, "startoffset")?.filter(|it| *it > 0.0));
        }

        let mut timings = Vec::new();
        for (rate, offset) in
            rates.iter().flat_map(|rate| offsets.iter().map(move |it| (*rate, it)))
        {
            let curves = remap.curves(
                first,
                count,
                length_s * rate,
                fills(rate),
                source_s.map(|it| it * rate),
            );
            let Some(curves) = curves else { return Ok(vec![Timing::Unknown]) };
            let point = |(shown, source): (f64, f64)| {
                (marked.start + shown / rate, (source + offset) / rate)
            };
            timings.extend(
                curves.into_iter().map(|it| Timing::Through(it.into_iter().map(point).collect())),
            );
        }
        Ok(timings)
    }
}

/// From frames since a clip's in point to frames of its source.
type Curve = Vec<(f64, f64)>;

/// The Time Remap filter.
struct Remap {
    speed: f64,
    is_reversed: bool,
    /// From frames of the retimed source, in which in and out points count, to those of the real one.
    graph: Vec<(f64, f64)>,
    /// The in point, if the graph marks it.
    first: Option<f64>,
}

impl Remap {
    fn read(item: Node) -> Result<Self> {
        let mut remap = Self { speed: 1.0, is_reversed: false, graph: Vec::new(), first: None };
        let effects =
            children(item, "filter").filter(is_enabled).flat_map(|it| children(it, "effect"));
        let effects = effects.filter(|it| says(*it, "effectid", "timeremap"));
        for parameter in effects.flat_map(|it| children(it, "parameter")) {
            match text(parameter, "parameterid") {
                Some("speed") => {
                    let percent = number(parameter, "value")?.unwrap_or(100.0);
                    remap.speed = percent.abs() / 100.0;
                    remap.is_reversed |= percent < 0.0;
                }
                Some("reverse") => remap.is_reversed |= says(parameter, "value", "true"),
                Some("graphdict") => {
                    for key in children(parameter, "keyframe") {
                        let when = number(key, "when")?;
                        remap.graph.extend(when.zip(number(key, "value")?));
                        remap.first =
                            remap.first.or(when.filter(|_| says(key, "speedkfin", "true")));
                    }
                }
                _ => {}
            }
        }
        remap.graph.sort_by(|a, b| a.0.total_cmp(&b.0));
        remap.graph.dedup_by_key(|it| it.0);
        Ok(remap)
    }

    /// For points that are `count` apart from `first`, in a clip that lasts `shown` frames. If they
    /// do not fill it they are the real source's. `None` if it takes the source's length to tell.
    fn curves(
        &self,
        first: f64,
        count: f64,
        shown: f64,
        fills: bool,
        source: Option<f64>,
    ) -> Option<Vec<Curve>> {
        let line = |from: f64, length: f64| vec![(0.0, from), (shown, from + length)];
        let mut curves = if self.graph.len() > 1 {
            let first = self.first.unwrap_or(first);
            vec![self.graph.iter().map(|(when, value)| (when - first, *value)).collect()]
        } else if self.speed == 1.0 {
            vec![line(first, if count < 0.0 { count } else { count.max(shown) })]
        } else if fills {
            vec![line(first * self.speed, shown * self.speed), line(first, shown * self.speed)]
        } else {
            vec![line(first, count)]
        };
        let rises = |curve: &Curve| curve[0].1 < curve[curve.len() - 1].1;
        if self.is_reversed && curves.iter().all(rises) {
            // Either the points count from the source's end, or the same frames play backwards.
            let mirrored =
                |curve: &Curve, sum: f64| curve.iter().map(|it| (it.0, sum - it.1)).collect();
            let turned =
                |curve: &Curve| curve.iter().rev().map(|it| (shown - it.0, it.1)).collect();
            let source = source?;
            curves = curves.iter().flat_map(|it| [mirrored(it, source), turned(it)]).collect();
        }
        Some(curves)
    }
}

fn identity<'a>(node: Node<'a, 'a>) -> Option<(&'a str, &'a str)> {
    Some((node.tag_name().name(), node.attribute("id")?))
}

fn children<'a>(node: Node<'a, 'a>, name: &'static str) -> impl Iterator<Item = Node<'a, 'a>> {
    node.children().filter(move |it| it.has_tag_name(name))
}

fn child<'a>(node: Node<'a, 'a>, name: &'static str) -> Option<Node<'a, 'a>> {
    children(node, name).next()
}

fn text<'a>(node: Node<'a, 'a>, name: &'static str) -> Option<&'a str> {
    Some(child(node, name)?.text()?.trim()).filter(|it| !it.is_empty())
}

fn says(node: Node, name: &'static str, word: &str) -> bool {
    text(node, name).is_some_and(|it| it.eq_ignore_ascii_case(word))
}

fn is_enabled(node: &Node) -> bool {
    !says(*node, "enabled", "false")
}

fn number(node: Node, name: &'static str) -> Result<Option<f64>> {
    let parse = |text: &str| {
        let number = text.parse().ok().filter(|it: &f64| it.is_finite());
        number.ok_or_else(|| {
            invalid(node, &format!("has \"{text:.40}\" as its {name}, which is not a number"))
        })
    };
    text(node, name).map(parse).transpose()
}

/// A negative count is one that is not set.
fn frames(node: Node, name: &'static str) -> Result<Option<f64>> {
    Ok(number(node, name)?.filter(|it| *it >= 0.0))
}

fn rate(node: Node) -> Result<Option<f64>> {
    let Some(rate) = child(node, "rate") else { return Ok(None) };
    let exact = |base: f64| if says(rate, "ntsc", "true") { base.ceil() / 1.001 } else { base };
    Ok(number(rate, "timebase")?.filter(|it| *it > 0.0).map(exact))
}

#[derive(Clone, Copy)]
struct Length {
    frames: Option<f64>,
    rate: Option<f64>,
}

impl Length {
    fn read(node: Node) -> Result<Self> {
        Ok(Self { rate: rate(node)?, frames: frames(node, "duration")?.filter(|it| *it > 0.0) })
    }

    fn seconds(self, outer_rate: f64) -> Option<f64> {
        Some(self.frames? / self.rate.unwrap_or(outer_rate))
    }
}

fn invalid(node: Node, problem: &str) -> Error {
    let line = node.document().text_pos_at(node.range().start).row;
    Error::Invalid(format!("the <{}> at line {line} {problem}", node.tag_name().name()))
}

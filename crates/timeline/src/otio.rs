//! OpenTimelineIO, as its own library, Resolve, Premiere, Hiero and the adapter for Avid's AAF write it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;

use regex::Regex;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::arrangement::{Content, Placed, Timing};
use crate::frames::Numbering;
use crate::paths::extension;
use crate::{Error, Media, Sequence, Span, limits};

/// What a clip with no range at all counts for in its track.
const UNKNOWN_LENGTH_S: f64 = 86_400.0;

/// Anything in a timeline, or the timeline itself.
#[derive(Deserialize)]
struct Item {
    #[serde(rename = "OTIO_SCHEMA")]
    schema: Schema,
    name: Option<String>,
    enabled: Option<bool>,
    metadata: Option<Authors>,
    tracks: Option<Box<Item>>,
    children: Option<Vec<Item>>,
    source_range: Option<TimeRange>,
    effects: Option<Vec<Effect>>,
    in_offset: Option<Time>,
    out_offset: Option<Time>,
    media_reference: Option<Box<Reference>>,
    media_references: Option<BTreeMap<String, Option<Box<Reference>>>>,
    active_media_reference_key: Option<String>,
}

#[derive(Deserialize)]
struct Schema(String);

#[derive(Deserialize)]
struct Authors {
    #[serde(rename = "Resolve_OTIO")]
    resolve: Option<IgnoredAny>,
    #[serde(rename = "PremierePro_OTIO")]
    premiere: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Reference {
    #[serde(rename = "OTIO_SCHEMA")]
    schema: Schema,
    available_range: Option<TimeRange>,
    target_url: Option<String>,
    target_url_base: Option<String>,
    name_prefix: Option<String>,
    name_suffix: Option<String>,
    start_frame: Option<i32>,
    frame_step: Option<u32>,
    frame_zero_padding: Option<usize>,
    missing_frame_policy: Option<String>,
    rate: Option<f64>,
}

#[derive(Deserialize)]
struct Effect {
    #[serde(rename = "OTIO_SCHEMA")]
    schema: Schema,
    enabled: Option<bool>,
    time_scalar: Option<f64>,
}

#[derive(Clone, Copy, Deserialize)]
struct TimeRange {
    start_time: Time,
    duration: Time,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "RationalTime")]
struct Time {
    seconds: f64,
    rate: f64,
}

#[derive(Deserialize)]
struct RationalTime {
    value: f64,
    rate: f64,
}

impl TryFrom<RationalTime> for Time {
    type Error = String;

    fn try_from(RationalTime { value, rate }: RationalTime) -> Result<Self, String> {
        match value / rate {
            seconds if rate > 0.0 && seconds.is_finite() => Ok(Self { seconds, rate }),
            _ if value == 0.0 => Ok(Self { seconds: 0.0, rate: 1.0 }),
            _ => Err(format!("{value} frames at {rate} a second is not a time")),
        }
    }
}

impl TimeRange {
    fn span(self) -> Span {
        self.start_time.seconds..self.start_time.seconds + self.duration.seconds
    }
}

impl Schema {
    fn name(&self) -> &str {
        self.0.split('.').next().unwrap_or_default()
    }
}

pub(crate) fn read(text: &str) -> Result<Vec<Rc<Content>>, Error> {
    limits::check_json(text)?;
    let top: Item = serde_json::from_str(&strict(text)).map_err(Error::Json)?;
    if top.tracks.is_none() && top.children.is_none() && top.schema.name() != "Clip" {
        return Err(Error::Invalid("it has no tracks".into()));
    }
    Ok(vec![Content::group(vec![top.place(0.0)?])?.into()])
}

/// OpenTimelineIO writes numbers that JSON does not have. They become `null`.
fn strict(text: &str) -> Cow<'_, str> {
    static STRING_OR_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?s)"(?:[^"\\]|\\.)*"?|-?(?:NaN|Infinity|Inf)"#).expect("it is valid")
    });
    let (mut mended, mut copied) = (String::new(), 0);
    for number in STRING_OR_NUMBER.find_iter(text).filter(|it| !it.as_str().starts_with('"')) {
        mended.extend([&text[copied..number.start()], "null"]);
        copied = number.end();
    }
    if copied == 0 { text.into() } else { (mended + &text[copied..]).into() }
}

impl Item {
    fn place(&self, at_s: f64) -> Result<Placed, Error> {
        let (content, available) = match self.schema.name() {
            "Clip" => self.clip()?,
            _ => self.group()?,
        };
        let trim = self.source_range.map(TimeRange::span).or(available.clone());
        // A converted EDL has its record timecode where a track's trim would be.
        let is_no_trim = |trim: &Span| {
            self.schema.name() != "Clip"
                && available.as_ref().is_some_and(|it| !it.contains(&trim.start))
        };
        let timings = match &trim {
            _ if self.enabled == Some(false) => Vec::new(),
            Some(trim) if is_no_trim(trim) => vec![Timing::Unknown],
            Some(trim) => self.timings(at_s, trim, available),
            None => vec![Timing::Unknown],
        };
        let length_s = trim.map_or(UNKNOWN_LENGTH_S, |it| it.end - it.start);
        Ok(Placed { during: at_s..at_s + length_s, timings, content: content.into() })
    }

    /// With the times that it fills.
    fn group(&self) -> Result<(Content, Option<Span>), Error> {
        let is_track = matches!(self.schema.name(), "Track" | "Sequence");
        let (mut group, mut end_s, mut lead_s) = (Vec::<Placed>::new(), 0.0, 0.0);
        let seconds = |offset: Option<Time>| offset.map_or(0.0, |it| it.seconds.max(0.0));
        for child in self.children.iter().flatten().chain(self.tracks.as_deref()) {
            if child.schema.name() == "Transition" {
                group
                    .last_mut()
                    .into_iter()
                    .for_each(|it| it.during.end += seconds(child.out_offset));
                lead_s = seconds(child.in_offset);
                continue;
            }
            let placed = group.push_mut(child.place(if is_track { end_s } else { 0.0 })?);
            end_s = placed.during.end.max(end_s);
            placed.during.start -= std::mem::take(&mut lead_s);
        }
        Ok((Content::group(group)?, Some(0.0..end_s)))
    }

    fn clip(&self) -> Result<(Content, Option<Span>), Error> {
        let key = self.active_media_reference_key.as_deref().unwrap_or("DEFAULT_MEDIA");
        let active = self.media_references.as_ref().and_then(|it| it.get(key));
        let reference = active.unwrap_or(&self.media_reference).as_deref();
        let name =
            self.name.as_deref().filter(|it| !it.is_empty()).unwrap_or("a clip with no name");
        // Resolve writes titles and adjustment clips as it does media that it has lost.
        let is_generated = reference.is_some_and(|it| it.schema.name() == "GeneratorReference")
            || self.metadata.as_ref().is_some_and(|it| it.resolve.is_some())
                && extension(name).is_none();
        let affixes = reference.iter().flat_map(|it| [&it.name_prefix, &it.name_suffix]).flatten();
        limits::NAME_BYTES.check(affixes.map(String::len).sum())?;
        let content = match reference.and_then(|it| it.media(self.source_range)) {
            Some(media) => Content::Media(media),
            None if is_generated => Content::NOTHING,
            None => Content::Unlinked(name.into()),
        };
        Ok((content, reference.and_then(|it| it.available_range).map(TimeRange::span)))
    }

    /// `trim` starts in the content's time, and lasts as long as the item does in its group's.
    fn timings(&self, at_s: f64, trim: &Span, available: Option<Span>) -> Vec<Timing> {
        let mut speed = 1.0;
        for effect in self.effects.iter().flatten().filter(|it| it.enabled != Some(false)) {
            match effect.schema.name() {
                "LinearTimeWarp" => speed *= effect.time_scalar.unwrap_or(1.0),
                "FreezeFrame" => speed = 0.0,
                // Each program describes a ramp in its own way.
                "TimeEffect" => return vec![Timing::Unknown],
                _ => {}
            }
        }
        // Backwards, an EDL's start is the first frame shown, and Hiero's and Resolve's the last.
        // Premiere counts it from the end of the media.
        let mut starts = vec![trim.start];
        if speed < 0.0 {
            starts.push(trim.start - speed * (trim.end - trim.start));
            let is_premiere = self.metadata.as_ref().is_some_and(|it| it.premiere.is_some());
            starts.extend(
                available.filter(|_| is_premiere).map(|it| it.end - (trim.start - it.start)),
            );
        }
        starts.into_iter().map(|from_s| Timing::steady(at_s, from_s, speed)).collect()
    }
}

impl Reference {
    fn media(&self, trim: Option<TimeRange>) -> Option<Media> {
        let (address, numbering) = match self.schema.name() {
            "ImageSequenceReference" => {
                let [base, prefix, suffix] =
                    [&self.target_url_base, &self.name_prefix, &self.name_suffix]
                        .map(|it| it.as_deref().unwrap_or_default());
                let first = self.start_frame.unwrap_or(1).into();
                let numbering = Numbering {
                    sequence: Sequence::new(
                        prefix,
                        self.frame_zero_padding.unwrap_or(0),
                        suffix,
                        Some(first),
                    ),
                    step: self.frame_step.unwrap_or(1),
                    may_have_gaps: self
                        .missing_frame_policy
                        .as_ref()
                        .is_some_and(|it| it != "error"),
                };
                let slash = if base.is_empty() || base.ends_with(['/', '\\']) { "" } else { "/" };
                (format!("{base}{slash}{prefix}#{suffix}"), Some(numbering))
            }
            _ => (self.target_url.clone().filter(|it| !it.is_empty())?, None),
        };
        let counted_at = self.available_range.or(trim).map_or(1.0, |it| it.duration.rate);
        Some(Media {
            address,
            frames_per_s: self.rate.filter(|it| *it > 0.0).unwrap_or(counted_at),
            start_s: self.available_range.map(|it| it.start_time.seconds),
            duration_s: self.available_range.map(|it| it.duration.seconds).filter(|it| *it > 0.0),
            is_still: false,
            numbering,
        })
    }
}

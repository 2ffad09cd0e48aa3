//! A piece of media as a timeline describes it, and where the timeline's times fall in the real one.

use rushes_movie::Index;

use crate::arrangement::ALWAYS;
use crate::frames::Numbering;
use crate::{Span, WrittenPath};

#[derive(Clone, Debug, PartialEq)]
pub struct Media {
    /// A path or a URL, as it was written.
    pub address: String,
    pub frames_per_s: f64,
    /// What the timeline calls the time of its first frame.
    pub(crate) start_s: Option<f64>,
    pub(crate) duration_s: Option<f64>,
    pub(crate) numbering: Option<Numbering>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Use {
    pub media: Media,
    pub(crate) spans: Vec<Span>,
}

impl Media {
    /// What its address may mean, the likeliest first.
    pub fn paths(&self) -> Vec<WrittenPath> {
        WrittenPath::readings(&self.address)
    }

    pub(crate) fn frame_count(&self) -> Option<f64> {
        self.duration_s.map(|it| (it * self.frames_per_s).round())
    }

    /// Counts `span` from the first frame. Unless the timeline's own start puts it inside the media,
    /// it may count from the media's timecode or from zero. It is empty if none does.
    pub(crate) fn place(&self, span: &Span, timecode_s: Option<f64>, duration_s: f64) -> Vec<Span> {
        let from = |start_s: f64| {
            let placed = span.start - start_s..span.end - start_s;
            (placed.end >= 0.0 && placed.start < duration_s).then_some(placed)
        };
        match self.start_s.and_then(from) {
            Some(placed) => vec![placed],
            None => timecode_s.into_iter().chain([0.0]).filter_map(from).collect(),
        }
    }
}

impl Use {
    /// The parts of `movie` that play, and their handles. It is all of it if they are not in it.
    pub fn spans_in(&self, movie: &Index, handles_s: f64) -> Vec<Span> {
        // An editor can have a clip's frames play at another rate than the one in its file.
        let stretch = match self.media.frame_count() == Some(movie.frame_count() as f64) {
            true => self.media.frames_per_s / movie.frames_per_s(),
            false => 1.0,
        };
        let placed = self.spans.iter().flat_map(|span| {
            let placed = self.media.place(span, movie.start_s, movie.duration_s() / stretch);
            if placed.is_empty() { vec![ALWAYS] } else { placed }
        });
        placed.map(|it| (it.start - handles_s) * stretch..(it.end + handles_s) * stretch).collect()
    }
}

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
    /// The timeline says that it is one picture, whatever length it gives.
    pub(crate) is_still: bool,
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
        let from = |start_s| counted_from(span, start_s, duration_s);
        match self.start_s.and_then(from) {
            Some(placed) => vec![placed],
            None => timecode_s.into_iter().chain([0.0]).filter_map(from).collect(),
        }
    }

    /// Times are counts of frames, and timelines write 24 for 23.976, or the reverse. These turn its
    /// seconds into the movie's, where they differ. A movie of no standard rate may have either.
    fn recounts(&self, movie: &Index) -> Vec<f64> {
        let pace = |rate: f64| rate / rate.round();
        let (written, real) = (pace(self.frames_per_s), pace(movie.frames_per_s()));
        let standard = [1.0, 1.0 / 1.001];
        let known = standard.into_iter().find(|it| (it - real).abs() < 1e-5);
        let paces = standard.into_iter().filter(|it| known.is_none_or(|known| known == *it));
        paces.map(|it| written / it).filter(|it| (1e-9..0.01).contains(&(it - 1.0).abs())).collect()
    }
}

impl Use {
    /// The parts of `movie` that play, and their handles. It is all of it if they are not in it.
    pub fn spans_in(&self, movie: &Index, handles_s: f64) -> Vec<Span> {
        let readings = self.spans.iter().map(|it| self.readings_in(movie, it, handles_s));
        readings.flat_map(|it| if it.is_empty() { vec![ALWAYS] } else { it }).collect()
    }

    /// Whether some clip plays on past the end of `movie`, however its times are counted.
    pub fn outruns(&self, movie: &Index) -> bool {
        // A rate such as 23.976 rounds a clip's end by up to a frame.
        let end_s = movie.duration_s() + 1.0 / self.media.frames_per_s;
        // A speed ramp does not say where it ends.
        let mut clips = self.spans.iter().filter(|it| it.start > ALWAYS.start / 2.0);
        clips.any(|span| self.readings_in(movie, span, 0.0).iter().all(|it| it.end > end_s))
    }

    /// Where `span` and its handles may be, in the movie's own seconds.
    fn readings_in(&self, movie: &Index, span: &Span, handles_s: f64) -> Vec<Span> {
        // An editor can have a clip's frames play at another rate than the one in its file.
        let stretch = match self.media.frame_count() == Some(movie.frame_count() as f64) {
            true => self.media.frames_per_s / movie.frames_per_s(),
            false => 1.0,
        };
        let mut spans = Vec::new();
        for stretch in [stretch].into_iter().chain(self.media.recounts(movie)) {
            let (timecode_s, duration_s) =
                (movie.start_s.map(|it| it / stretch), movie.duration_s() / stretch);
            let mut placed = self.media.place(span, timecode_s, duration_s);
            // It may have been rendered again from another timecode.
            let moved = timecode_s.filter(|_| self.media.start_s.is_some_and(|it| it > 0.0));
            placed.extend(moved.and_then(|it| counted_from(span, it, duration_s)));
            let real = |it: Span| (it.start - handles_s) * stretch..(it.end + handles_s) * stretch;
            spans.extend(placed.into_iter().map(real));
        }
        spans
    }
}

/// `None` if that puts it outside the media.
fn counted_from(span: &Span, start_s: f64, duration_s: f64) -> Option<Span> {
    let placed = span.start - start_s..span.end - start_s;
    (placed.end >= 0.0 && placed.start < duration_s).then_some(placed)
}

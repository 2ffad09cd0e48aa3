//! Finds the frame number in a file's name.

const MAX_DIGITS: usize = 18;
/// A name's frame number is the one with the most of these neighbours: a shot has more frames than
/// versions.
const NEIGHBOURS: [i64; 12] = [1, -1, 2, -2, 3, -3, 4, -4, 6, -6, 10, -10];
/// Files of these kinds hold many frames, or none, whatever their number suggests.
const CLIP_EXTENSIONS: [&str; 18] = [
    "mov", "mp4", "m4v", "m4a", "qt", "mxf", "mkv", "avi", "webm", "mts", "r3d", "braw", "crm",
    "wav", "bwf", "aif", "aiff", "flac",
];

/// What the frames of one sequence have in common: `shot.` and `.exr` in `shot.1001.exr`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NamePattern {
    prefix: Vec<u8>,
    suffix: Vec<u8>,
}

#[derive(Clone)]
pub struct FrameName {
    pub pattern: NamePattern,
    pub number: u64,
    pub digits: usize,
}

impl FrameName {
    /// One for each run of digits outside the extension, the last first.
    pub fn readings(name: &[u8]) -> impl Iterator<Item = Self> {
        let dot = name.iter().rposition(|byte| *byte == b'.');
        let extension = dot.filter(|dot| !name[dot + 1..].iter().all(u8::is_ascii_digit));
        let mut unread = &name[..extension.unwrap_or(name.len())];
        let runs = std::iter::from_fn(move || {
            let end = unread.iter().rposition(u8::is_ascii_digit)? + 1;
            let digits = unread[..end].iter().rev().take_while(|b| b.is_ascii_digit()).count();
            unread = &unread[..end - digits];
            Some(end - digits..end)
        });
        runs.filter(|run| run.len() <= MAX_DIGITS).filter_map(move |run| {
            let (prefix, suffix) = (name[..run.start].to_vec(), name[run.end..].to_vec());
            let number = std::str::from_utf8(&name[run.clone()]).ok()?.parse().ok()?;
            Some(Self { pattern: NamePattern { prefix, suffix }, number, digits: run.len() })
        })
    }

    /// The reading that makes the longest sequence of the folder, or the last of equals.
    pub fn choose(name: &[u8], exists: impl Fn(&[u8]) -> bool) -> Option<Self> {
        let neighbours = |frame: &Self| {
            let numbers =
                NEIGHBOURS.iter().filter_map(|step| frame.number.checked_add_signed(*step));
            numbers.filter(|number| exists(&frame.pattern.name(*number, frame.digits))).count()
        };
        let mut readings: Vec<Self> = Self::readings(name).collect();
        readings.sort_by_cached_key(|frame| std::cmp::Reverse(neighbours(frame)));
        readings.into_iter().next()
    }
}

impl NamePattern {
    pub fn name(&self, number: u64, digits: usize) -> Vec<u8> {
        self.with_number(format!("{number:0digits$}").as_bytes())
    }

    pub fn with_number(&self, number: &[u8]) -> Vec<u8> {
        [&self.prefix, number, &self.suffix].concat()
    }

    pub fn is_of_clips(&self) -> bool {
        let extension = self.suffix.rsplit(|byte| *byte == b'.').next().unwrap_or_default();
        CLIP_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known.as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_frame_number_is_found_wherever_it_stands() {
        for shape in [
            "shot.#.exr",
            "a01_v2.#.jp2",
            "plate.#",
            "#_left.dpx",
            "sh010_#_v2.exr",
            "A001C003.#.beauty_4k.v2.dpx",
        ] {
            let versions = ["v1", "v2", "v3"].map(|version| shape.replace("v2", version));
            let names = |shape: &String| {
                (90..120).map(|n| shape.replace('#', &format!("{n:04}"))).collect::<Vec<_>>()
            };
            let folder: Vec<String> = versions.iter().flat_map(names).collect();
            let exists = |name: &[u8]| folder.iter().any(|other| other.as_bytes() == name);
            let frame = FrameName::choose(shape.replace('#', "0099").as_bytes(), exists).unwrap();
            let next = frame.pattern.name(frame.number + 1, frame.digits);
            assert_eq!(next, shape.replace('#', "0100").as_bytes());
        }
        assert!(FrameName::choose(b"movie.mp4", |_| true).is_none());
        assert!(FrameName::choose(b"99999999999999999999999.exr", |_| true).is_none());
    }
}

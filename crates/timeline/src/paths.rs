//! Paths and URLs as Macs, Windows and Linux write them.

use percent_encoding::percent_decode_str;
use unicode_normalization::UnicodeNormalization;

const MOVIE_EXTENSIONS: [&str; 6] = ["mov", "qt", "mp4", "m4v", "m4a", "mxf"];
/// With movies, these are never frames of a sequence. Any other file may be.
const CLIP_EXTENSIONS: [&str; 17] = [
    "aac", "aif", "aifc", "aiff", "avi", "braw", "bwf", "crm", "flac", "m2ts", "mkv", "mp3", "mpg",
    "mts", "r3d", "wav", "webm",
];
/// Numbered files of these kinds are frames, where JPEGs and raw photographs are as often stills.
const FRAME_EXTENSIONS: [&str; 16] = [
    "ari", "arx", "bmp", "cin", "dng", "dpx", "exr", "j2c", "j2k", "jp2", "png", "sgi", "sxr",
    "tga", "tif", "tiff",
];
/// Cameras carry a long clip of these kinds on from `_001` to `_002`.
const SPANNED_EXTENSIONS: [&str; 2] = ["crm", "r3d"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrittenPath {
    /// Whether it starts at the timeline's folder. Otherwise its first names are another machine's.
    pub is_relative: bool,
    /// `..` comes only at the start, and so does a drive's letter.
    pub folders: Vec<String>,
    pub name: String,
}

impl WrittenPath {
    /// Some programs escape plain paths, and others do not escape URLs.
    pub(crate) fn readings(address: &str) -> Vec<Self> {
        // `%04d` stands for a frame's number.
        let guarded = address.replace("%0", "%250");
        let unescaped = percent_decode_str(&guarded).decode_utf8().unwrap_or(address.into());
        let is_url = scheme(address).is_some_and(|it| it.len() > 1);
        let texts = if is_url { [&unescaped, address] } else { [address, &unescaped] };
        let mut readings = Vec::from(texts.map(Self::of));
        readings.dedup();
        readings
    }

    fn of(text: &str) -> Self {
        let path = scheme(text).map_or(text, |it| &text[it.len() + 1..]);
        let mut folders = Vec::<String>::new();
        for name in path.split(['/', '\\']).filter(|it| !matches!(*it, "" | ".")) {
            if folders.pop_if(|last| name == ".." && last != "..").is_none() {
                folders.push(name.into());
            }
        }
        let name = folders.pop().unwrap_or_default();
        let is_relative = !path.starts_with(['/', '\\']);
        if path.starts_with("//localhost/") && !folders.is_empty() {
            folders.remove(0);
        } else if let Some(letter) = scheme(text).filter(|it| it.len() == 1 && !is_relative) {
            folders.insert(0, format!("{letter}:"));
        }
        Self { is_relative, folders, name }
    }

    /// One text for every way of writing the path of its first `depth` folders.
    pub fn folder_key(&self, depth: usize) -> String {
        let root = if self.is_relative { "" } else { "/" };
        folded(&format!("{root}{}", self.folders[..depth].join("/")))
    }

    /// As [`Self::folder_key`], for a folder that a person has typed.
    pub fn key_of_folder(typed: &str) -> String {
        let inside = Self::readings(&format!("{typed}/file")).swap_remove(0);
        inside.folder_key(inside.folders.len())
    }

    /// Cameras' raw formats can look like these inside, and keep more than their index tells.
    pub fn is_movie(&self) -> bool {
        has_extension(&self.name, &MOVIE_EXTENSIONS)
    }

    pub(crate) fn is_clip(&self) -> bool {
        self.is_movie() || has_extension(&self.name, &CLIP_EXTENSIONS)
    }

    pub(crate) fn is_of_frames(&self) -> bool {
        has_extension(&self.name, &FRAME_EXTENSIONS)
    }

    /// If it is one part of a clip, this tells the names of all the parts, and of their sidecars.
    pub fn parts(&self) -> Option<impl Fn(&str) -> bool + use<>> {
        fn unnumbered(stem: &str) -> Option<&str> {
            let (clip, number) = stem.rsplit_once('_')?;
            number.bytes().all(|it| it.is_ascii_digit()).then_some(clip)
        }
        let stem = |name: &str| folded(name.rsplit_once('.').map_or(name, |it| it.0));
        let clip = unnumbered(&stem(&self.name))?.to_owned();
        has_extension(&self.name, &SPANNED_EXTENSIONS).then_some(move |name: &str| {
            let stem = stem(name);
            stem == clip || unnumbered(&stem) == Some(&clip)
        })
    }
}

/// Whether cameras record a long clip as several files of this kind.
pub fn may_be_split(name: &str) -> bool {
    has_extension(name, &SPANNED_EXTENSIONS) || has_extension(name, &["m2ts", "mts"])
}

/// Which of the `folders` that lead to a clip holds all of it, on a card whose own records link a clip's
/// parts and its sound: AVCHD, P2, XDCAM EX or Canon XF.
pub fn card_among(folders: &[String]) -> Option<usize> {
    let names = Vec::from_iter(folders.iter().map(|it| folded(it)));
    let height = match Vec::from_iter(names.iter().map(String::as_str))[..] {
        [.., "bdmv", "stream"] | [.., "contents", "video" | "audio" | "avclip"] => 2,
        [.., "bpav", "clpr", _] => 3,
        [.., "contents", "clips001", _] => 1,
        _ => return None,
    };
    Some(names.len() - height)
}

/// Names are the same in any case, and however their accents are composed.
pub(crate) fn folded(name: &str) -> String {
    if name.is_ascii() {
        return name.to_ascii_lowercase();
    }
    name.nfd().flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect()
}

/// Or a drive's letter.
fn scheme(text: &str) -> Option<&str> {
    Some(text.split_once(':')?.0).filter(|it| it.bytes().all(|it| it.is_ascii_alphabetic()))
}

fn has_extension(name: &str, known: &[&str]) -> bool {
    extension(name).is_some_and(|it| known.iter().any(|known| it.eq_ignore_ascii_case(known)))
}

pub(crate) fn extension(name: &str) -> Option<&str> {
    let is_one =
        |it: &&str| (2..=4).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_alphanumeric());
    Some(name.rsplit_once('.')?.1).filter(is_one)
}

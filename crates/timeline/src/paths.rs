//! Paths and URLs as Macs, Windows and Linux write them.

use percent_encoding::percent_decode_str;

const MOVIE_EXTENSIONS: [&str; 6] = ["mov", "qt", "mp4", "m4v", "m4a", "mxf"];
const PICTURE_EXTENSIONS: [&str; 18] = [
    "ari", "arx", "bmp", "cin", "dng", "dpx", "exr", "hdr", "j2c", "j2k", "jp2", "jpeg", "jpg",
    "png", "sgi", "tga", "tif", "tiff",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrittenPath {
    /// Whether it starts at the timeline's folder. Otherwise its first names are another machine's.
    pub is_relative: bool,
    /// `..` comes only at the start.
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
        Self { is_relative: !path.starts_with(['/', '\\']), folders, name }
    }

    /// Cameras' raw formats can look like these inside, and keep more than their index tells.
    pub fn is_movie(&self) -> bool {
        has_extension(&self.name, &MOVIE_EXTENSIONS)
    }

    pub(crate) fn is_picture(&self) -> bool {
        has_extension(&self.name, &PICTURE_EXTENSIONS)
    }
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

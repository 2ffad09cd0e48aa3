//! File names: kept as first typed, and compared without regard to Unicode composition or, in most
//! folders, to letter case.

use std::fmt;

use caseless::Caseless;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use unicode_normalization::UnicodeNormalization;

use crate::limits::MAX_NAME_BYTES;
use crate::{Case, FileId};

const FORK_PREFIX: &[u8] = b"._";

/// One valid path component. `==` compares spelling; compare [`Name::key_in`] for "the same name".
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "ByteBuf")]
pub struct Name(#[serde(serialize_with = "serde_bytes::serialize")] Vec<u8>);

/// Equal for names that one folder cannot hold together. Listings are in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameKey(#[serde(with = "serde_bytes")] pub Vec<u8>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("a name may have {MAX_NAME_BYTES} bytes at most")]
    TooLong,
    #[error("a name may not be empty, `.` or `..`, or contain `/` or a zero byte")]
    Invalid,
}

impl Name {
    pub fn new(bytes: impl Into<Vec<u8>>) -> Result<Self, NameError> {
        let bytes = bytes.into();
        if bytes.len() > MAX_NAME_BYTES {
            Err(NameError::TooLong)
        } else if matches!(&bytes[..], b"" | b"." | b"..")
            || bytes.iter().any(|byte| matches!(byte, b'/' | 0))
        {
            Err(NameError::Invalid)
        } else {
            Ok(Self(bytes))
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// What tells it from the other names in `folder`.
    pub fn key_in(&self, folder: FileId) -> NameKey {
        self.key_as(folder.case())
    }

    pub fn key_as(&self, case: Case) -> NameKey {
        match (case, str::from_utf8(&self.0)) {
            (Case::Insensitive, _) => self.key(),
            (_, Ok(text)) if !text.is_ascii() => NameKey(String::from_iter(text.nfc()).into()),
            _ => NameKey(self.0.clone()),
        }
    }

    /// Without letter case, as for a project's name, a pattern or an ending. It is not the key of a
    /// name in a case-sensitive folder: see [`Self::key_in`].
    pub fn key(&self) -> NameKey {
        NameKey(match str::from_utf8(&self.0) {
            Ok(text) if !text.is_ascii() => {
                text.nfd().default_case_fold().nfc().collect::<String>().into_bytes()
            }
            Ok(text) => text.to_ascii_lowercase().into_bytes(),
            // In Shift-JIS or Big5 a byte that looks like a letter can be half of a character.
            Err(_) => self.0.clone(),
        })
    }

    /// Whether it is the name under which Samba keeps a Mac's resource fork.
    pub fn is_fork(&self) -> bool {
        self.as_bytes().starts_with(FORK_PREFIX)
    }

    /// Whether it would be that of some file's resource fork, if it were not too long.
    pub fn is_overlong_fork(name: &[u8]) -> bool {
        Self::forked_by(name).is_some_and(|it| it.fork().is_none())
    }

    /// That of the file whose resource fork this is.
    pub fn forked(&self) -> Option<Self> {
        Self::forked_by(self.as_bytes())
    }

    fn forked_by(fork: &[u8]) -> Option<Self> {
        Self::new(fork.strip_prefix(FORK_PREFIX)?).ok()
    }

    /// That of this file's resource fork, unless it would be too long.
    pub fn fork(&self) -> Option<Self> {
        Self::new(&[FORK_PREFIX, self.as_bytes()].concat()[..]).ok()
    }

    /// Whether programs give this name to the old content of `original`, as in `f~`, `plan.bak` or
    /// `shot.blend1`. The hub's rules depend on it, so it is no setting.
    pub fn is_backup_of(&self, original: &Self) -> bool {
        const ENDINGS: [&[u8]; 5] = [b".bak", b".backup", b".old", b".orig", b".prev"];
        /// Shorter extensions, such as `mp3` and `jp2`, end in digits of their own.
        const MIN_SHIFTED_EXTENSION: usize = 4;

        let (name, original) = (self.key().0, original.key().0);
        let is_ending = |text: &[u8]| ENDINGS.contains(&text);
        let is_count = |text: &[u8]| matches!(text, [b'1'..=b'9'] | [b'1'..=b'9', b'0'..=b'9']);
        let dot = original.iter().rposition(|&byte| byte == b'.').filter(|&at| at > 0);
        let (stem, extension) = original.split_at(dot.unwrap_or(original.len()));
        let digits = original.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        let (uncounted, count) = original.split_at(original.len() - digits);
        match name.strip_prefix(&original[..]) {
            Some([]) => false,
            Some([.., b'~']) => true,
            Some(rest) if is_ending(rest) => true,
            Some(rest) if digits == 0 => is_count(rest.strip_prefix(b".").unwrap_or(rest)),
            // Programs that keep several backups shift each along.
            _ if is_count(count) && extension.len() > MIN_SHIFTED_EXTENSION + digits => {
                name.strip_prefix(uncounted).is_some_and(is_count)
            }
            _ => !is_ending(extension) && name.strip_prefix(stem).is_some_and(is_ending),
        }
    }

    /// As [`Self::with_note`]. If the stem is shortened, the note tells it from others that begin alike.
    pub fn with_distinct_note(&self, note: &str) -> Self {
        match self.0.len() + note.len() + " ()".len() > MAX_NAME_BYTES {
            true => self.with_note(&format!("{note}, {:.8}", blake3::hash(&self.0).to_hex())),
            false => self.with_note(note),
        }
    }

    /// `shot.exr` becomes `shot (note).exr`, its stem shortened if the name would be too long.
    pub fn with_note(&self, note: &str) -> Self {
        const MAX_NOTE_BYTES: usize = 160;
        const MAX_EXTENSION_BYTES: usize = 32;

        let note = note[..note.floor_char_boundary(MAX_NOTE_BYTES)].replace(['/', '\0'], "_");
        let note = format!(" ({note})");
        let dot = self.0.iter().rposition(|&byte| byte == b'.');
        let dot = dot.filter(|&at| at > 0 && self.0.len() - at <= MAX_EXTENSION_BYTES);
        let (stem, extension) = self.0.split_at(dot.unwrap_or(self.0.len()));
        let room = MAX_NAME_BYTES - note.len() - extension.len();
        let kept = str::from_utf8(stem)
            .map_or(room.min(stem.len()), |text| text.floor_char_boundary(room));
        Self([&stem[..kept], note.as_bytes(), extension].concat())
    }
}

impl TryFrom<ByteBuf> for Name {
    type Error = NameError;

    fn try_from(bytes: ByteBuf) -> Result<Self, NameError> {
        Self::new(bytes.into_vec())
    }
}

/// Control characters are escaped, so that a name cannot drive a terminal.
impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0).chars().try_for_each(|c| match c.is_control() {
            true => write!(f, "{}", c.escape_default()),
            false => write!(f, "{c}"),
        })
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}

/// A name in a folder, as it is spelled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub folder: FileId,
    pub name: Name,
}

impl Place {
    pub fn spot(&self) -> Spot {
        Spot { folder: self.folder, key: self.key() }
    }

    pub fn key(&self) -> NameKey {
        self.name.key_in(self.folder)
    }
}

/// A name in a folder, in any spelling. It keeps its last version even while it is empty.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    pub folder: FileId,
    pub key: NameKey,
}

impl Spot {
    /// Stands for the name in a lock, while its file is new and has no id on the hub.
    pub fn lock_id(&self) -> FileId {
        let mut id = [0; 16];
        blake3::Hasher::new()
            .update(&self.folder.0)
            .update(&self.key.0)
            .finalize_xof()
            .fill(&mut id);
        FileId(id)
    }
}

/// Names from the root down, as they were when the path was made.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DrivePath(pub Vec<Name>);

impl DrivePath {
    /// Whether it is `folder` or lies under it, in a project that has this `case`.
    pub fn is_within(&self, folder: &Self, case: Case) -> bool {
        let cases = [Case::Insensitive].into_iter().chain(std::iter::repeat(case));
        let mut names = self.0.iter().zip(&folder.0).zip(cases);
        self.0.len() >= folder.0.len() && names.all(|((a, b), it)| a.key_as(it) == b.key_as(it))
    }

    /// Relative to the root, with no leading slash and nothing escaped.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().map(Name::as_bytes).collect::<Vec<_>>().join(&b'/')
    }
}

impl fmt::Display for DrivePath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return f.write_str("/");
        }
        self.0.iter().try_for_each(|name| write!(f, "/{name}"))
    }
}

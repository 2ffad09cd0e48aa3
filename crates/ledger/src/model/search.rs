//! Finding files by name.

use regex::bytes::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};

use crate::{Cursor, DrivePath, FileId, Name, Refusal, Time};

const ANYTHING: &str = "(?s-u:.*)";
const SKETCH_BYTES: usize = 128;

/// Some of a search. Each can be given to the hub by itself, so several may run side by side.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub folder: FileId,
    /// It is for the folders in `folder`, and not for the names there.
    pub goes_deeper: bool,
    pub from: Cursor,
}

impl Lead {
    pub fn all_under(folder: FileId) -> Vec<Self> {
        [true, false]
            .map(|goes_deeper| Self { folder, goes_deeper, from: Cursor::default() })
            .into()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    pub matches: Vec<Match>,
    /// What is left to search.
    pub leads: Vec<Lead>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Match {
    pub path: DrivePath,
    pub id: FileId,
    /// `None` for a folder.
    pub size: Option<u64>,
    pub committed: Time,
}

/// A whole name, with the shell's `*`, `?`, `[…]` and `\`. It ignores case, as names do.
pub struct NamePattern {
    regex: Regex,
    /// With `*` for each wildcard, since one letter of a name can be several of its key, as `ß` is.
    loose: Regex,
    needs: NameSketch,
}

impl NamePattern {
    pub fn new(pattern: &Name) -> Result<Self, Refusal> {
        let key = pattern.key().0;
        let (mut regex, mut needs, mut literal) =
            (String::from("^"), NameSketch::default(), Vec::new());
        let mut loose = regex.clone();
        for chunk in key.utf8_chunks() {
            let mut rest = chunk.valid();
            while !rest.is_empty() {
                if let Some((wildcard, after)) = split_wildcard(rest) {
                    needs.add(&std::mem::take(&mut literal));
                    regex += &wildcard;
                    loose += ANYTHING;
                    rest = after;
                } else {
                    let escaped = rest.strip_prefix('\\').filter(|it| !it.is_empty());
                    let text = escaped.unwrap_or(rest);
                    let (letter, after) = text.split_at(text.ceil_char_boundary(1));
                    literal.extend(letter.bytes());
                    regex += &regex::escape(letter);
                    loose += &regex::escape(letter);
                    rest = after;
                }
            }
            literal.extend(chunk.invalid());
            for it in [&mut regex, &mut loose] {
                it.extend(chunk.invalid().iter().map(|byte| format!(r"(?-u:\x{byte:02x})")));
            }
        }
        needs.add(&literal);
        let reason = r"a range in the pattern runs backwards, or a class is unknown; for a bracket itself, write \[";
        let build = |it: String| {
            let regex = RegexBuilder::new(&(it + "$")).case_insensitive(true).build();
            regex.map_err(|_| Refusal::Invalid(reason.into()))
        };
        Ok(Self { regex: build(regex)?, loose: build(loose)?, needs })
    }

    /// As its key, or as it was typed. A byte that is not UTF-8 is one letter.
    pub fn matches_name(&self, name: &Name) -> bool {
        let chunks = name.as_bytes().utf8_chunks();
        let typed = chunks.map(|it| it.valid().to_owned() + &"\u{fffd}".repeat(it.invalid().len()));
        self.matches(&name.key().0) || self.matches(String::from_iter(typed).as_bytes())
    }

    pub(crate) fn may_match(&self, name_key: &[u8]) -> bool {
        self.loose.is_match(name_key)
    }

    pub fn matches(&self, name_key: &[u8]) -> bool {
        self.regex.is_match(name_key)
    }

    pub(crate) fn may_match_in(&self, names: &NameSketch) -> bool {
        self.needs.0.iter().zip(names.0).all(|(needed, had)| needed & !had == 0)
    }
}

/// The regular expression for a wildcard that `text` starts with, and what follows it.
fn split_wildcard(text: &str) -> Option<(String, &str)> {
    match text.split_at_checked(1)? {
        ("*", rest) => Some((ANYTHING.into(), rest)),
        ("?", rest) => Some(("(?s:.)".into(), rest)),
        ("[", rest) => {
            let negated = rest.strip_prefix(['!', '^']);
            let inside = negated.unwrap_or(rest);
            let (mut rest, mut class) = (inside, String::new());
            // A bracket that comes first is a member.
            while class.is_empty() || !rest.starts_with(']') {
                let (member, after) = split_member(rest)?;
                class += &member;
                rest = after;
            }
            let sign = negated.map_or("", |_| "^");
            Some((format!("[{sign}{class}]"), &rest[1..]))
        }
        _ => None,
    }
}

/// Likewise for a named class, a range or a letter between brackets.
fn split_member(text: &str) -> Option<(String, &str)> {
    if let Some((name, rest)) = text.strip_prefix("[:").and_then(|it| it.split_once(":]")) {
        let class = match name.to_lowercase().as_str() {
            "alpha" | "upper" | "lower" => r"\p{Alphabetic}",
            "alnum" => r"\p{Alphabetic}0-9",
            "digit" => "0-9",
            "xdigit" => "0-9a-f",
            "space" => r"\s",
            "blank" => r"\p{Zs}\t",
            "punct" => r"\p{P}\p{S}",
            "cntrl" => r"\p{Cc}",
            "print" => r"\P{Cc}",
            "graph" => r"[^\p{Cc}\s]",
            // This does not compile, so the pattern is refused.
            _ => r"\p{}",
        };
        return Some((class.into(), rest));
    }
    let (first, rest) = split_letter(text)?;
    let range = rest.strip_prefix('-').filter(|it| !it.starts_with(']'));
    let (last, rest) = range.map_or(Some((first, rest)), split_letter)?;
    Some((format!("{}-{}", first.escape_unicode(), last.escape_unicode()), rest))
}

fn split_letter(text: &str) -> Option<(char, &str)> {
    let mut letters = text.chars();
    Some((letters.next()?, letters.as_str()))
}

/// A Bloom filter of the runs of three bytes in some names, by which a search passes over a folder.
/// Runs of digits are left out, or a sequence's frame numbers would fill it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NameSketch(#[serde(with = "serde_bytes")] [u8; SKETCH_BYTES]);

impl Default for NameSketch {
    fn default() -> Self {
        Self([0; SKETCH_BYTES])
    }
}

impl NameSketch {
    pub fn add(&mut self, name_key: &[u8]) {
        for run in name_key.array_windows().filter(|it| !it.iter().all(u8::is_ascii_digit)) {
            let [a, b, c] = run.map(|it: u8| it.to_ascii_lowercase());
            let hash = u32::from_le_bytes([a, b, c, 0]).wrapping_mul(0x9e37_79b1);
            let bit = (hash >> (u32::BITS - (8 * SKETCH_BYTES).ilog2())) as usize;
            self.0[bit / 8] |= 1 << (bit % 8);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own |= other);
    }
}

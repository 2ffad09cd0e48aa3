//! Bounds on a timeline. Every desk of an office reads one that is warmed, whoever saved it, so no
//! part of it may cost memory or stack out of proportion to its text.

use xmlparser::{ElementEnd, Token, Tokenizer};

use crate::Error;

pub const MAX_BYTES: u64 = 256 << 20;

pub(crate) struct Limit(usize, &'static str);

pub(crate) const MEDIA: Limit = Limit(100_000, "pieces of media; export it a reel at a time");
pub(crate) const SPEED_POINTS: Limit = Limit(5_000_000, "points in its clips' speed graphs");
/// A clip is read again for each. Editors give it one.
pub(crate) const LENGTHS_IN_A_CLIP: Limit = Limit(16, "sources of different lengths in one clip");
pub(crate) const NAME_BYTES: Limit = Limit(255, "bytes in a frame's name");
/// The longest path, with every byte escaped.
pub(crate) const ADDRESS_BYTES: Limit = Limit(3 * 4096, "bytes in a path");
const OBJECTS: Limit = Limit(2_000_000, "objects and lists; export it a reel at a time");
const ATTRIBUTES: Limit = Limit(2_000_000, "attributes; export it a reel at a time");
const ATTRIBUTES_OF_ONE: Limit = Limit(256, "attributes in one element");
const DEPTH: Limit = Limit(512, "elements inside one another");
const NAMESPACES: Limit = Limit(1024, "declarations of namespaces");

impl Limit {
    pub fn check(self, count: usize) -> Result<(), Error> {
        let Self(limit, what) = self;
        if count > limit { Err(Error::TooLarge { what, limit }) } else { Ok(()) }
    }
}

pub(crate) fn check_json(text: &str) -> Result<(), Error> {
    OBJECTS.check(text.bytes().filter(|it| matches!(it, b'{' | b'[')).count())
}

/// The tree's parser bounds only its nodes. It compares each attribute with its element's others,
/// and copies every namespace in scope to each element that adds one.
pub(crate) fn check_xml(text: &str) -> Result<(), Error> {
    // No editor writes these, and they can make a short file very long.
    if text.contains("<!ENTITY") {
        return Err(Error::Invalid("it declares XML entities".into()));
    }
    let (mut all, mut of_one, mut namespaces, mut depth) = (0, 0, 0, 0_usize);
    let mut deepest = 0;
    for token in Tokenizer::from(text) {
        match token.map_err(|error| Error::Xml(error.into()))? {
            Token::ElementStart { .. } => {
                (of_one, depth) = (0, depth + 1);
                deepest = depth.max(deepest);
            }
            Token::ElementEnd { end: ElementEnd::Close(..) | ElementEnd::Empty, .. } => {
                depth = depth.saturating_sub(1)
            }
            Token::Attribute { prefix, local, .. } => {
                (all, of_one) = (all + 1, of_one + 1);
                namespaces += usize::from(prefix == "xmlns" || local == "xmlns");
                ATTRIBUTES.check(all)?;
                ATTRIBUTES_OF_ONE.check(of_one)?;
                NAMESPACES.check(namespaces)?;
            }
            _ => {}
        }
    }
    // The parser has better words for one that is cut short.
    DEPTH.check(if depth == 0 { deepest } else { 0 })
}

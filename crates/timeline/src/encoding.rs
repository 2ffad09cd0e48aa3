//! A timeline's bytes as text.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use xmlparser::{Token, Tokenizer};

/// A byte order mark decides. Sound UTF-8 is taken as such, since programs write it under any label.
pub(crate) fn decode(bytes: &[u8]) -> Cow<'_, str> {
    let likeliest = match bytes {
        [0, ..] => UTF_16BE,
        [_, 0, ..] => UTF_16LE,
        _ => UTF_8,
    };
    let (text, _, is_malformed) = likeliest.decode(bytes);
    match declared(&text)
        .filter(|it| is_malformed && likeliest == UTF_8 && it.is_ascii_compatible())
    {
        Some(encoding) => encoding.decode(bytes).0,
        None => text,
    }
}

fn declared(text: &str) -> Option<&'static Encoding> {
    match Tokenizer::from(text.trim_start()).next()?.ok()? {
        Token::Declaration { encoding, .. } => Encoding::for_label(encoding?.as_bytes()),
        _ => None,
    }
}

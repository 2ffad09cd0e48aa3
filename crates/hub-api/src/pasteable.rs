//! Bytes as one word that people can pass on: a prefix, then base 32 with a checksum.
//!
//! It survives changes of letter case, quotation marks, and the line breaks that mail adds.

use data_encoding::BASE32_NOPAD;

const CHECKSUM_BYTES: usize = 4;
const MAX_TEXT_BYTES: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PasteError {
    #[error("it should start with `{0}`")]
    WrongKind(&'static str),
    #[error("it is cut short or mistyped; copy all of it again")]
    Damaged,
}

/// `prefix` must be in lower case.
pub fn encode(prefix: &str, body: &[u8]) -> String {
    let checked = [body, &checksum(body)].concat();
    format!("{prefix}{}", BASE32_NOPAD.encode(&checked).to_ascii_lowercase())
}

pub fn decode(prefix: &'static str, text: &str) -> Result<Vec<u8>, PasteError> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(PasteError::Damaged);
    }
    let is_wrapping = |c: char| c.is_whitespace() || "\u{feff}\u{200b}\"'`“”‘’<>".contains(c);
    let text = text.replace(is_wrapping, "").to_ascii_lowercase();
    let encoded = text.strip_prefix(prefix).ok_or(PasteError::WrongKind(prefix))?;
    let checked = BASE32_NOPAD.decode(encoded.to_ascii_uppercase().as_bytes()).unwrap_or_default();
    match checked.split_last_chunk() {
        Some((body, sum)) if checksum(body) == *sum => Ok(body.into()),
        _ => Err(PasteError::Damaged),
    }
}

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash is longer")
}

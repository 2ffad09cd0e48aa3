//! SMB carries only Unicode. So Samba is given each byte of a name that is not UTF-8 as a private character.

use std::borrow::Cow;

/// Plus the byte. No font or program is known to use these.
const FIRST_STAND_IN: u32 = 0x10_FE00;

pub(crate) fn escaped(name: &[u8]) -> Cow<'_, str> {
    let mut text = match str::from_utf8(name) {
        Ok(text) => return text.into(),
        Err(_) => String::new(),
    };
    for chunk in name.utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(
            chunk.invalid().iter().filter_map(|it| char::from_u32(FIRST_STAND_IN + u32::from(*it))),
        );
    }
    text.into()
}

/// `None` unless it is what [`escaped`] makes of another name.
pub(crate) fn unescaped(shown: &[u8]) -> Option<Vec<u8>> {
    let (text, mut name) = (str::from_utf8(shown).ok().filter(|it| !it.is_ascii())?, Vec::new());
    for letter in text.chars() {
        match u8::try_from(u32::from(letter).wrapping_sub(FIRST_STAND_IN)) {
            Ok(byte) => name.push(byte),
            Err(_) => name.extend(letter.encode_utf8(&mut [0; 4]).bytes()),
        }
    }
    (name != shown && escaped(&name) == text).then_some(name)
}

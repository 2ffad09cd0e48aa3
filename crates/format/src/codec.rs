//! The one encoding for messages and stored records: a version byte, then MessagePack.
//!
//! Fields are written by name, so a later release can add one with `#[serde(default)]` and still
//! read what is stored today. Renaming a field or a variant is a format change.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub const RECORD_VERSION: u8 = 1;

/// Deeper than any record nests, and shallow enough that hostile input cannot exhaust the stack.
const MAX_DEPTH: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("the record is empty")]
    Empty,
    #[error(
        "the record has format version {0}, and this release reads {RECORD_VERSION}; upgrade Rushes"
    )]
    UnknownVersion(u8),
    #[error("the record is malformed: {0}")]
    Malformed(#[from] rmp_serde::decode::Error),
}

pub fn encode<T: Serialize + ?Sized>(record: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    bytes.push(RECORD_VERSION);
    rmp_serde::encode::write_named(&mut bytes, record).expect("records are plain data");
    bytes
}

/// The length of what [`encode`] would give, without making it.
pub fn encoded_bytes<T: Serialize + ?Sized>(record: &T) -> usize {
    struct Counter(usize);
    impl std::io::Write for Counter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let mut counter = Counter(size_of_val(&RECORD_VERSION));
    rmp_serde::encode::write_named(&mut counter, record).expect("records are plain data");
    counter.0
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Empty),
        Some((&RECORD_VERSION, body)) => {
            let mut decoder = rmp_serde::Deserializer::from_read_ref(body);
            decoder.set_max_depth(MAX_DEPTH);
            Ok(T::deserialize(&mut decoder)?)
        }
        Some((&version, _)) => Err(DecodeError::UnknownVersion(version)),
    }
}

/// Declares a struct as an earlier release wrote it, and what it is today. The fields after `and` are
/// the later ones, so a new one does not compile until it has a value there. A field is converted by
/// `into`, or by the function after its type.
#[macro_export]
macro_rules! frozen {
    (
        $name:ident => $today:path {
            $($(#[$attribute:meta])* $field:ident: $type:ty $(=> $convert:expr)?,)*
        } $(and { $($later:ident: $value:expr),* })?
    ) => {
        #[derive(serde::Deserialize)]
        pub struct $name {
            $($(#[$attribute])* $field: $type,)*
        }

        impl From<$name> for $today {
            fn from(old: $name) -> Self {
                Self { $($field: $crate::frozen!(@ old.$field $(, $convert)?),)* $($($later: $value,)*)? }
            }
        }
    };
    (@ $old:expr) => { $old.into() };
    (@ $old:expr, $convert:expr) => { ($convert)($old) };
}

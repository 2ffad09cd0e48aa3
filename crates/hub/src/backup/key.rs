//! The recovery key, and the encryption that it opens.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use bytes::Bytes;
use rushes_format::codec;
use rushes_hub_api::{Secrets, pasteable};
use rushes_wire::Authority;

const PREFIX: &str = "rushes-recovery1-";
const SEALED_VERSION: u8 = 1;

/// Everything that only a hub knows and that never changes: enough to reach the store, to read a
/// backup and to be trusted by the studio's machines again.
pub struct RecoveryKey(pub Secrets);

impl RecoveryKey {
    pub fn authority(&self) -> Result<&Authority> {
        self.0.authority.as_ref().context("only a hub's data folder holds the recovery key")
    }

    /// Its key comes from the authority's, which no store or workstation has.
    pub(crate) fn cipher(&self) -> Result<Cipher> {
        let key = self.authority()?.derive_key("rushes hub backup 1");
        Ok(Cipher(RandomizedNonceKey::new(&AES_256_GCM, &key)?))
    }
}

impl fmt::Display for RecoveryKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&pasteable::encode(PREFIX, &codec::encode(&self.0)))
    }
}

impl FromStr for RecoveryKey {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = pasteable::decode(PREFIX, text).map_err(|_| {
            anyhow!("this is not a whole recovery key, which starts with `{PREFIX}`; copy all of it again")
        })?;
        Ok(Self(codec::decode(&bytes)?))
    }
}

/// A sealed object is a version, the ciphertext and its nonce. `label` is authenticated with it,
/// so that the store cannot pass one object off as another.
pub struct Cipher(RandomizedNonceKey);

impl Cipher {
    pub fn seal(&self, label: &str, plain: &[u8]) -> Result<Bytes> {
        let mut body = plain.to_vec();
        let nonce = self.0.seal_in_place_append_tag(Aad::from(label), &mut body)?;
        Ok([&[SEALED_VERSION][..], &body, nonce.as_ref()].concat().into())
    }

    pub fn open(&self, label: &str, sealed: &[u8]) -> Option<Bytes> {
        let (body, nonce) =
            sealed.strip_prefix(&[SEALED_VERSION])?.split_last_chunk::<NONCE_LEN>()?;
        let mut body = body.to_vec();
        let length =
            self.0.open_in_place(Nonce::from(nonce), Aad::from(label), &mut body).ok()?.len();
        body.truncate(length);
        Some(body.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pasted_key_opens_only_its_own_studios_objects_under_their_own_labels() {
        let key = RecoveryKey(Secrets::generate().unwrap());
        let sealed = key.cipher().unwrap().seal("part 1", b"rows").unwrap();
        let text = key.to_string().to_uppercase();
        let pasted = format!("\u{feff}{}\r\n{}\r\n", &text[..70], &text[70..]);
        let cipher = pasted.parse::<RecoveryKey>().unwrap().cipher().unwrap();
        assert_eq!(cipher.open("part 1", &sealed).unwrap(), &b"rows"[..]);
        assert_eq!(cipher.open("part 2", &sealed), None);
        assert_eq!(cipher.open("part 1", &sealed[..5]), None);
        let stranger = RecoveryKey(Secrets::generate().unwrap()).cipher().unwrap();
        assert_eq!(stranger.open("part 1", &sealed), None);
        assert!(text[..text.len() - 8].parse::<RecoveryKey>().is_err());
    }
}

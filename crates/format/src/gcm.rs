//! AES-GCM, for blocks and for links, by whichever library is the faster on this processor.
//!
//! AWS-LC has code for 512-bit vectors and for 128-bit ones. Most desktops have 256 bits, for which
//! only `ring` has code. Both give the same bytes. See journal/cost-of-a-block.md.

use ::ring::aead as ring;
use aws_lc_rs::aead as aws_lc;

pub const NONCE_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;

const LENGTH_LIMIT: &str = "blocks and records are far below the cipher's length limit";

/// The key, the nonce, the header or the bytes are not those that were sealed.
#[derive(Debug, PartialEq, Eq)]
pub struct Forged;

/// One key. It must never seal two different messages under one nonce.
pub struct Gcm(Library);

enum Library {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

fn is_ring_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

impl Gcm {
    /// `key` has 16 or 32 bytes.
    pub fn new(key: &[u8]) -> Self {
        Self::in_library(key, is_ring_faster())
    }

    fn in_library(key: &[u8], is_ring: bool) -> Self {
        const KEY_LENGTH: &str = "keys have 16 or 32 bytes";
        Self(if is_ring {
            let cipher = if key.len() == 16 { &ring::AES_128_GCM } else { &ring::AES_256_GCM };
            let key = ring::UnboundKey::new(cipher, key).expect(KEY_LENGTH);
            Library::Ring(ring::LessSafeKey::new(key).into())
        } else {
            let cipher = if key.len() == 16 { &aws_lc::AES_128_GCM } else { &aws_lc::AES_256_GCM };
            let key = aws_lc::UnboundKey::new(cipher, key).expect(KEY_LENGTH);
            Library::AwsLc(aws_lc::LessSafeKey::new(key))
        })
    }

    /// Appends `content` and `trailer`, encrypted, and then the tag, which also covers `header`.
    pub fn seal(
        &self,
        nonce: [u8; NONCE_BYTES],
        header: &[u8],
        [content, trailer]: [&[u8]; 2],
        out: &mut Vec<u8>,
    ) {
        match &self.0 {
            Library::AwsLc(key) => {
                let (nonce, header) = for_aws_lc(nonce, header);
                key.seal_out_of_place_append(nonce, header, content, trailer, out)
                    .expect(LENGTH_LIMIT);
            }
            Library::Ring(key) => {
                let ((nonce, header), start) = (for_ring(nonce, header), out.len());
                out.extend_from_slice(content);
                out.extend_from_slice(trailer);
                let tag = key.seal_in_place_separate_tag(nonce, header, &mut out[start..]);
                out.extend_from_slice(tag.expect(LENGTH_LIMIT).as_ref());
            }
        }
    }

    /// Decrypts `sealed`, which ends with its tag, where it lies. Returns the content.
    pub fn open_in_place<'a>(
        &self,
        nonce: [u8; NONCE_BYTES],
        header: &[u8],
        sealed: &'a mut [u8],
    ) -> Result<&'a mut [u8], Forged> {
        match &self.0 {
            Library::AwsLc(key) => {
                let (nonce, header) = for_aws_lc(nonce, header);
                key.open_in_place(nonce, header, sealed).or(Err(Forged))
            }
            Library::Ring(key) => {
                let (nonce, header) = for_ring(nonce, header);
                key.open_in_place(nonce, header, sealed).or(Err(Forged))
            }
        }
    }

    /// Decrypts `body` into `out`, which is as long.
    pub fn open_into(
        &self,
        nonce: [u8; NONCE_BYTES],
        header: &[u8],
        [body, tag]: [&[u8]; 2],
        out: &mut [u8],
    ) -> Result<(), Forged> {
        match &self.0 {
            Library::AwsLc(key) => {
                let (nonce, header) = for_aws_lc(nonce, header);
                key.open_separate_gather(nonce, header, body, tag, out).or(Err(Forged))
            }
            Library::Ring(key) => {
                let ((nonce, header), tag) = (for_ring(nonce, header), tag.try_into());
                out.copy_from_slice(body);
                key.open_in_place_separate_tag(nonce, header, tag.or(Err(Forged))?, out, 0..)
                    .map_or(Err(Forged), |_| Ok(()))
            }
        }
    }
}

fn for_aws_lc(nonce: [u8; NONCE_BYTES], header: &[u8]) -> (aws_lc::Nonce, aws_lc::Aad<&[u8]>) {
    (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header))
}

fn for_ring(nonce: [u8; NONCE_BYTES], header: &[u8]) -> (ring::Nonce, ring::Aad<&[u8]>) {
    (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(header))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: [u8; NONCE_BYTES] = [5; NONCE_BYTES];

    #[test]
    fn both_libraries_seal_alike_and_open_only_what_was_sealed() {
        for (key_bytes, length) in [(16, 0), (16, 16_384), (32, 1), (32, 300_001)] {
            let mut content = vec![0; length];
            blake3::Hasher::new().finalize_xof().fill(&mut content);
            let keys = [false, true].map(|is_ring| Gcm::in_library(&[7; 32][..key_bytes], is_ring));
            let [sealed, by_ring] = keys.each_ref().map(|key| {
                let mut out = b"header".to_vec();
                key.seal(NONCE, b"header", [&content, b"!"], &mut out);
                out
            });
            assert!(sealed == by_ring);
            content.push(b'!');
            for key in &keys {
                assert!(open_both_ways(key, sealed.clone()).as_ref() == Ok(&content));
                for changed in [0, 6, sealed.len() - 1] {
                    let mut forged = sealed.clone();
                    forged[changed] ^= 1;
                    assert!(open_both_ways(key, forged) == Err(Forged));
                }
            }
        }
    }

    fn open_both_ways(key: &Gcm, mut sealed: Vec<u8>) -> Result<Vec<u8>, Forged> {
        let (header, rest) = sealed.split_at_mut(6);
        let (body, tag) = rest.split_at(rest.len() - TAG_BYTES);
        let mut out = vec![0; body.len()];
        let apart = key.open_into(NONCE, header, [body, tag], &mut out).map(|()| out);
        assert!(key.open_in_place(NONCE, header, rest).map(|it| it.to_vec()) == apart);
        apart
    }
}

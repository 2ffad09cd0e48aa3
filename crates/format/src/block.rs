//! A sealed block: a clear header that anyone may read, then an encrypted body.
//!
//! ```text
//! version u8 | kind u8 | compression u8 | plain length u32 | child count u16
//! child count × (kind u8 | id [32])
//! AES-256-GCM body | tag [16]              the header is the associated data
//! ```
//! Numbers are little-endian. The key is a keyed hash of the header and the body as it is
//! encrypted, so no key ever seals two different messages and the nonce can be constant.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use rushes_picture::Hint;

use crate::compression::Compression;
use crate::gcm::{Gcm, NONCE_BYTES, TAG_BYTES};
use crate::{BlockError, BlockId, BlockKey, Sealer, buffers, compression};

pub const BLOCK_VERSION: u8 = 1;

/// The most that one block holds once opened.
pub const MAX_PLAIN_BYTES: usize = 4 << 20;

/// The most entries that a reader accepts in one index block.
pub const MAX_ENTRIES: usize = 1024;

/// No sealed block is longer: the largest body, with room for the largest header.
pub const MAX_BLOCK_BYTES: usize = MAX_PLAIN_BYTES + (64 << 10);

const FIXED_HEADER_BYTES: usize = 9;
const CHILD_BYTES: usize = 33;
const NONCE: [u8; NONCE_BYTES] = [0; _];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BlockKind {
    Data = 0,
    Index = 1,
}

/// A block that an index names. Its kind is in the clear so that a walk reads no data block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Child {
    pub id: BlockId,
    pub kind: BlockKind,
}

/// Sealed bytes that are known to hash to their id. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct VerifiedBlock {
    id: BlockId,
    bytes: Bytes,
}

/// A block cut into its parts, with every length checked.
pub(crate) struct Parts<'a> {
    kind: BlockKind,
    compression: Compression,
    pub plain_len: usize,
    children: Vec<Child>,
    header: &'a [u8],
    body: &'a [u8],
    tag: &'a [u8],
}

impl VerifiedBlock {
    /// The only way in for bytes from a disk or the network.
    pub fn verify(id: BlockId, bytes: Bytes) -> Result<Self, BlockError> {
        if bytes.len() <= MAX_BLOCK_BYTES && BlockId::of(&bytes) == id {
            Ok(Self { id, bytes })
        } else {
            Err(BlockError::Damaged(id))
        }
    }

    pub fn id(&self) -> BlockId {
        self.id
    }

    /// The sealed bytes, as they are stored and sent.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn kind(&self) -> Result<BlockKind, BlockError> {
        Ok(self.parts()?.kind)
    }

    /// The blocks that this one names, in file order, repeats included. Needs no key.
    pub fn children(&self) -> Result<Vec<Child>, BlockError> {
        Ok(self.parts()?.children)
    }

    /// The content of a data block. Readers of a file use [`crate::IndexEntry::open_data`], which also
    /// checks the length.
    pub fn open_data(&self, key: &BlockKey) -> Result<Bytes, BlockError> {
        Ok(self.open(BlockKind::Data, key)?.0)
    }

    pub(crate) fn seal(
        sealer: &Sealer,
        kind: BlockKind,
        children: &[Child],
        plain: &[u8],
        hint: &Hint,
    ) -> (Self, BlockKey) {
        assert!(plain.len() <= MAX_PLAIN_BYTES && children.len() <= MAX_ENTRIES);
        let (compression, body) = (sealer.compress)(plain, hint);
        let body = &*body;

        let mut header = vec![BLOCK_VERSION, kind as u8, compression as u8];
        header.put_u32_le(plain.len() as u32);
        header.put_u16_le(children.len() as u16);
        for child in children {
            header.put_u8(child.kind as u8);
            header.put_slice(&child.id.0);
        }

        // The header states its own length, so no two blocks give the hash the same input.
        let mut hasher = blake3::Hasher::new_keyed(&sealer.secret.0);
        let key = BlockKey(hasher.update(&header).update(body).finalize().into());

        let mut sealed = Vec::with_capacity(header.len() + body.len() + TAG_BYTES);
        sealed.put_slice(&header);
        Gcm::new(&key.0).seal(NONCE, &header, [body, &[]], &mut sealed);
        (Self { id: BlockId::of(&sealed), bytes: sealed.into() }, key)
    }

    pub(crate) fn open(
        &self,
        kind: BlockKind,
        key: &BlockKey,
    ) -> Result<(Bytes, Vec<Child>), BlockError> {
        let parts = self.parts_as(kind)?;
        let plain = buffers::filled(parts.plain_len, |plain| self.open_into(&parts, key, plain))?;
        Ok((plain, parts.children))
    }

    /// `plain` has the length that the header states. Every byte of it is written, unless this fails.
    pub(crate) fn open_into(
        &self,
        &Parts { compression, header, body, tag, .. }: &Parts,
        key: &BlockKey,
        plain: &mut [u8],
    ) -> Result<(), BlockError> {
        let decrypt = |out: &mut _| {
            let done = Gcm::new(&key.0).open_into(NONCE, header, [body, tag], out);
            done.map_err(|_| BlockError::WrongKey(self.id))
        };
        if compression == Compression::None && body.len() == plain.len() {
            return decrypt(plain);
        }
        buffers::with_scratch(body.len(), |body| {
            decrypt(body)?;
            match compression::decompress(compression, body, plain) {
                Some(length) if length == plain.len() => Ok(()),
                Some(_) => Err(self.malformed("its body is not the length that its header states")),
                None => Err(self.malformed("its body does not decompress")),
            }
        })
    }

    pub(crate) fn parts_as(&self, kind: BlockKind) -> Result<Parts<'_>, BlockError> {
        let parts = Some(self.parts()?).filter(|parts| parts.kind == kind);
        parts.ok_or_else(|| self.malformed("it is not the kind of block that its parent names"))
    }

    pub(crate) fn malformed(&self, problem: &'static str) -> BlockError {
        BlockError::Malformed { id: self.id, problem }
    }

    fn parts(&self) -> Result<Parts<'_>, BlockError> {
        match self.bytes.first() {
            Some(&version) if version != BLOCK_VERSION => {
                Err(BlockError::UnknownVersion { id: self.id, version })
            }
            _ => Parts::parse(&self.bytes).map_err(|problem| self.malformed(problem)),
        }
    }
}

impl<'a> Parts<'a> {
    fn parse(sealed: &'a [u8]) -> Result<Self, &'static str> {
        const SHORT: &str = "it is cut short";
        let mut fixed = sealed.get(1..FIXED_HEADER_BYTES).ok_or(SHORT)?;
        let kind = BlockKind::parse(fixed.get_u8())?;
        let compression = match fixed.get_u8() {
            0 => Compression::None,
            1 => Compression::Zstandard,
            2 => Compression::Picture,
            _ => return Err("its compression is unknown"),
        };
        let plain_len = fixed.get_u32_le() as usize;
        let child_count = usize::from(fixed.get_u16_le());
        if plain_len > MAX_PLAIN_BYTES {
            return Err("its content is longer than a block may be");
        }
        if child_count > MAX_ENTRIES || (kind == BlockKind::Data && child_count > 0) {
            return Err("it names too many children");
        }

        let header_len = FIXED_HEADER_BYTES + child_count * CHILD_BYTES;
        let (header, rest) = sealed.split_at_checked(header_len).ok_or(SHORT)?;
        let (body, tag) = rest.split_last_chunk::<TAG_BYTES>().ok_or(SHORT)?;
        let (children, _) = header[FIXED_HEADER_BYTES..].as_chunks::<CHILD_BYTES>();
        let children = children
            .iter()
            .map(|[kind, id @ ..]| Ok(Child { id: BlockId(*id), kind: BlockKind::parse(*kind)? }))
            .collect::<Result<_, &str>>()?;
        Ok(Self { kind, compression, plain_len, children, header, body, tag })
    }
}

impl BlockKind {
    fn parse(byte: u8) -> Result<Self, &'static str> {
        match byte {
            0 => Ok(Self::Data),
            1 => Ok(Self::Index),
            _ => Err("it names an unknown kind of block"),
        }
    }
}

impl fmt::Debug for VerifiedBlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "block {:?} ({} bytes)", self.id, self.bytes.len())
    }
}

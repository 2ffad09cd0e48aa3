//! What machines of one office send each other over UDP: a version, a body, and a keyed hash.
//!
//! The body is postcard, as foca's own is: field names would triple the datagrams that a roll takes.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::Member;
use crate::nearness::Sounding;

const VERSION: u8 = 2;

/// Fits an ordinary Ethernet frame, even through a tunnel.
pub(crate) const MAX_DATAGRAM_BYTES: usize = 1400;
pub(crate) const MAX_SWIM_BYTES: usize = 1300;

/// With IPv6 addresses and the longest numbers, this many still fit a datagram.
pub(crate) const MEMBERS_PER_ROLL: usize = 16;
pub(crate) const MACHINES_PER_FINDING: usize = 128;

pub(crate) type Record = foca::Member<Member>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Datagram {
    Swim(Vec<u8>),
    /// Asks for the receiver's roll, unless its members have this digest too.
    RollCall {
        from: Member,
        digest: u64,
    },
    /// Part of what the sender believes about each machine.
    Roll {
        from: Member,
        member_count: usize,
        records: Vec<Record>,
    },
    Sounding(MachineId, Sounding),
}

/// Lets in only the enrolled machines of one office.
pub(crate) struct OfficeKey([u8; 32]);

impl OfficeKey {
    pub fn new(gossip_key: &[u8; 32], office: &str) -> Self {
        Self(blake3::keyed_hash(gossip_key, office.as_bytes()).into())
    }

    pub fn seal(&self, datagram: &Datagram) -> Vec<u8> {
        let mut bytes = postcard::to_extend(datagram, vec![VERSION]).expect("it is plain data");
        bytes.extend(blake3::keyed_hash(&self.0, &bytes).as_bytes());
        bytes
    }

    pub fn open(&self, bytes: &[u8]) -> Option<Datagram> {
        let (signed, proof) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let body = signed.strip_prefix(&[VERSION])?;
        (blake3::keyed_hash(&self.0, signed) == *proof).then(|| postcard::from_bytes(body).ok())?
    }
}

#[cfg(test)]
mod tests {
    use rushes_format::DiskId;

    use super::*;

    #[test]
    fn the_largest_roll_fits_and_opens_only_whole_in_its_own_office() {
        let from = Member {
            id: MachineId(u64::MAX),
            address: "[::1]:65535".parse().unwrap(),
            weight: u32::MAX,
            disk: DiskId(u64::MAX),
            generation: u64::MAX,
            is_slow: true,
            switch: Some(crate::Switch::named("a")),
        };
        let records = vec![Record::new(from, u16::MAX, foca::State::Down); MEMBERS_PER_ROLL];
        let key = OfficeKey::new(&[1; 32], "soho");
        let sealed = key.seal(&Datagram::Roll { from, member_count: usize::MAX, records });
        assert!(sealed.len() <= MAX_DATAGRAM_BYTES && key.open(&sealed).is_some());
        assert!(OfficeKey::new(&[1; 32], "leith").open(&sealed).is_none());
        assert!(OfficeKey::new(&[2; 32], "soho").open(&sealed).is_none());
        assert!((0..sealed.len()).all(|length| key.open(&sealed[..length]).is_none()));
    }
}

//! What machines of one office send each other over UDP: a version, a body, and a keyed hash.
//!
//! The body is postcard, as foca's own is: field names would triple the datagrams that a roll takes.
//! Just after the key has changed, hashes under the former keys come between the body and the last.

use std::time::Duration;

use foca::{Codec, PostcardCodec};
use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::Member;
use crate::nearness::Sounding;

const VERSION: u8 = 2;

/// Fits an ordinary Ethernet frame, even through a tunnel.
pub(crate) const MAX_DATAGRAM_BYTES: usize = 1400;
pub(crate) const MAX_SWIM_BYTES: usize = 1300;

/// Machines hear of a new key at different moments, and a busy one may be seconds late. For this long
/// the former key serves too, or each change would have them give each other up for dead. It serves
/// only between members, so it lets nobody in.
const FORMER_KEY_TIME: Duration = Duration::from_secs(10);
const MAX_FORMER_KEYS: usize = 2;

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

impl Datagram {
    fn sender(&self) -> Option<MachineId> {
        match self {
            Self::RollCall { from, .. } | Self::Roll { from, .. } => Some(from.id),
            Self::Sounding(from, _) => Some(*from),
            Self::Swim(bytes) => {
                let header: foca::Header<Member> = PostcardCodec.decode_header(&bytes[..]).ok()?;
                Some(header.src.id)
            }
        }
    }
}

/// The office's key, if this machine is to gossip, and those that it has lately replaced.
pub(crate) struct Keys {
    current: Option<OfficeKey>,
    /// The latest first, each with the time until which it serves.
    former: Vec<(OfficeKey, Duration)>,
}

impl Keys {
    pub fn new(current: Option<OfficeKey>) -> Self {
        Self { current, former: Vec::new() }
    }

    pub fn rotate(&mut self, key: OfficeKey, now: Duration) {
        if let Some(old) = self.current.replace(key).filter(|old| *old != key) {
            self.former.insert(0, (old, now + FORMER_KEY_TIME));
            self.former.truncate(MAX_FORMER_KEYS);
        }
    }

    pub fn seal(
        &self,
        datagram: &Datagram,
        is_to_member: impl Fn() -> bool,
        now: Duration,
    ) -> Option<Vec<u8>> {
        Some(self.current?.seal_also_for(self.former(now).filter(|_| is_to_member()), datagram))
    }

    /// Also says whether the sender's newest key is one of these. If not, it may have a later one.
    pub fn open(
        &self,
        bytes: &[u8],
        is_member: impl Fn(MachineId) -> bool,
        now: Duration,
    ) -> Option<(Datagram, bool)> {
        (0..=MAX_FORMER_KEYS).find_map(|depth| {
            let inner = &bytes[..bytes.len().checked_sub(depth * blake3::OUT_LEN)?];
            let opened = self.current?.open(inner).or_else(|| {
                let late = self.former(now).find_map(|key| key.open(inner));
                late.filter(|it| it.sender().is_some_and(&is_member))
            });
            Some((opened?, depth == 0))
        })
    }

    fn former(&self, now: Duration) -> impl Iterator<Item = OfficeKey> {
        self.former.iter().filter(move |(_, until)| now < *until).map(|(key, _)| *key)
    }
}

/// Lets in only the enrolled machines of one office.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct OfficeKey([u8; 32]);

impl OfficeKey {
    pub fn new(gossip_key: &[u8; 32], office: &str) -> Self {
        Self(blake3::keyed_hash(gossip_key, office.as_bytes()).into())
    }

    #[cfg(test)]
    pub fn seal(&self, datagram: &Datagram) -> Vec<u8> {
        self.seal_also_for([].into_iter(), datagram)
    }

    /// Each hash covers all that is before it, and decoding ignores whatever follows the body.
    fn seal_also_for(&self, others: impl Iterator<Item = Self>, datagram: &Datagram) -> Vec<u8> {
        let mut bytes = postcard::to_extend(datagram, vec![VERSION]).expect("it is plain data");
        let room = MAX_DATAGRAM_BYTES.saturating_sub(bytes.len()) / blake3::OUT_LEN;
        for key in others.take(room.saturating_sub(1)).chain([*self]) {
            bytes.extend(blake3::keyed_hash(&key.0, &bytes).as_bytes());
        }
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
    fn machines_hear_each_other_for_a_while_although_one_is_late_with_the_key() {
        let key = |number| OfficeKey::new(&[number; 32], "soho");
        let [mut prompt, late, new] = [1, 1, 3].map(|number| Keys::new(Some(key(number))));
        (1..=3).for_each(|number| prompt.rotate(key(number), Duration::ZERO));
        let machines = vec![MachineId(u64::MAX); MACHINES_PER_FINDING - 1];
        let found = Sounding::Found { switch: crate::Switch::named("a"), count: 1, machines };
        let datagram = Datagram::Sounding(MachineId(1), found);
        let all = |is_member, now| {
            let pairs = [(&prompt, &late), (&late, &prompt), (&prompt, &new), (&new, &prompt)];
            pairs.map(|(from, by)| {
                let sealed = from.seal(&datagram, || is_member, now)?;
                assert!(sealed.len() <= MAX_DATAGRAM_BYTES);
                by.open(&sealed, |_| is_member, now).map(|(_, has_newest_key)| has_newest_key)
            })
        };
        let (soon, apart) = (FORMER_KEY_TIME / 2, [None, None, Some(true), Some(true)]);
        assert_eq!(all(true, soon), [Some(false), Some(true), Some(true), Some(true)]);
        assert_eq!([all(false, soon), all(true, FORMER_KEY_TIME)], [apart; 2]);
    }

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

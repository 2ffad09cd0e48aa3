//! Which of the office's machines are somewhere else, as a laptop is on a visit or behind a VPN.
//!
//! Blocks to or from those would cross the uplink, so each side leaves the other out of its roster.
//! A queue makes an echo late too. So it is networks that are judged, this machine's own is never far,
//! and one prompt echo from any machine of another shows for good that it is near.
//!
//! Pure. Call `handle_*` as things happen, and [`Distances::poll_probes`] at the next timeout.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use rushes_format::MachineId;

/// The `round` of its probes, which no survey reaches.
pub(crate) const ROUND: u8 = u8::MAX;
/// Wi-Fi at its best does better, and two offices' uplinks in a row seldom do.
const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(4);
/// Until so many, a network counts as near.
const LATE_ECHOES: usize = 20;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A far network is probed at every so many turns.
const FAR_PROBE_TURNS: usize = 5;

#[derive(Default)]
struct Network {
    machines: Vec<MachineId>,
    is_known_near: bool,
    late_echoes: usize,
    probe_count: usize,
}

impl Network {
    fn is_far(&self) -> bool {
        !self.is_known_near && self.late_echoes >= LATE_ECHOES
    }
}

#[derive(Default)]
pub(crate) struct Distances {
    own: Option<IpAddr>,
    others: BTreeMap<IpAddr, Network>,
    turn: usize,
    next_turn_at: Duration,
}

/// By the usual size of a subnet. A larger one is judged in parts.
pub fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V4(it) => Ipv4Addr::from_bits(it.to_bits() >> 8 << 8).into(),
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
    }
}

impl Distances {
    pub fn is_far(&self, address: IpAddr) -> bool {
        self.others.get(&network_of(address)).is_some_and(Network::is_far)
    }

    pub fn handle_members(
        &mut self,
        own_address: IpAddr,
        members: impl Iterator<Item = (MachineId, IpAddr)>,
    ) {
        let own = network_of(own_address);
        if self.own.replace(own) != Some(own) {
            self.others.clear();
        }
        self.others.values_mut().for_each(|network| network.machines.clear());
        for (id, address) in members.filter(|(_, address)| network_of(*address) != own) {
            self.others.entry(network_of(address)).or_default().machines.push(id);
        }
        self.others.retain(|_, network| !network.machines.is_empty());
    }

    /// Returns whether that has changed who is far.
    pub fn handle_echo(&mut self, from: IpAddr, round_trip: Duration) -> bool {
        let Some(network) = self.others.get_mut(&network_of(from)) else { return false };
        let was_far = network.is_far();
        network.is_known_near |= round_trip < MAX_NEAR_ROUND_TRIP;
        network.late_echoes += usize::from(!network.is_known_near);
        network.is_far() != was_far
    }

    pub fn next_timeout(&self) -> Option<Duration> {
        self.others.values().any(|network| !network.is_known_near).then_some(self.next_turn_at)
    }

    /// Whom to probe now. A network's machines take turns.
    pub fn poll_probes(&mut self, now: Duration) -> Vec<MachineId> {
        if now < self.next_turn_at {
            return Vec::new();
        }
        (self.turn, self.next_turn_at) = (self.turn + 1, now + PROBE_INTERVAL);
        let is_turn_of_far = self.turn.is_multiple_of(FAR_PROBE_TURNS);
        let is_due = |it: &&mut Network| !it.is_known_near && (is_turn_of_far || !it.is_far());
        let next = |network: &mut Network| {
            network.probe_count += 1;
            network.machines[network.probe_count % network.machines.len()]
        };
        self.others.values_mut().filter(is_due).map(next).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_is_far_only_until_its_first_prompt_echo_and_is_judged_afresh_after_a_move() {
        let [me, neighbour, upstairs, hotel]: [IpAddr; 4] =
            ["10.0.1.1", "10.0.1.2", "10.0.2.1", "10.9.0.1"].map(|it| it.parse().unwrap());
        let members = [(MachineId(1), neighbour), (MachineId(2), upstairs)];
        let after_late_echoes = |distances: &mut Distances| {
            [neighbour, upstairs].map(|from| {
                for _ in 0..LATE_ECHOES {
                    assert!(!distances.is_far(from));
                    distances.handle_echo(from, Duration::from_millis(40));
                }
                distances.is_far(from)
            })
        };
        let mut distances = Distances::default();
        distances.handle_members(me, members.into_iter());
        assert_eq!(distances.poll_probes(Duration::ZERO), [MachineId(2)]);
        assert_eq!(after_late_echoes(&mut distances), [false, true]);

        assert!(distances.handle_echo(upstairs, Duration::from_millis(1)));
        assert_eq!(after_late_echoes(&mut distances), [false, false]);
        assert_eq!(distances.next_timeout(), None);

        distances.handle_members(hotel, members.into_iter());
        assert_eq!(after_late_echoes(&mut distances), [true, true]);
    }
}

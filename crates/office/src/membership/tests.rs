//! Whole offices on a simulated network and clock.

use super::*;
use crate::roster::tests::member;

const STEP: Duration = Duration::from_millis(5);

struct Network {
    machines: Vec<Membership>,
    /// Machines hear each other only on the same side.
    sides: Vec<u8>,
    /// A paused machine does nothing, and its datagrams wait for it.
    paused_until: Vec<Duration>,
    inboxes: Vec<Vec<Datagram>>,
    loss_percent: u32,
    datagrams_sent: usize,
    now: Duration,
    rng: SmallRng,
}

impl Network {
    /// Every machine starts at once, knowing only three others.
    fn start(count: usize) -> Self {
        let mut rng = SmallRng::seed_from_u64(1);
        let start = |number| {
            let mut machine = Membership::new(member(number, 1), number, Duration::ZERO);
            let contacts = (0..count as u64).sample(&mut rng, 3).into_iter().map(|n| member(n, 1));
            machine.handle_contacts(contacts.map(|m| (m.id, m.address)).collect());
            machine
        };
        Self {
            machines: (0..count as u64).map(start).collect(),
            sides: vec![0; count],
            paused_until: vec![Duration::ZERO; count],
            inboxes: vec![Vec::new(); count],
            loss_percent: 0,
            datagrams_sent: 0,
            now: Duration::ZERO,
            rng,
        }
    }

    fn formed(count: usize) -> Self {
        let mut network = Self::start(count);
        network.agree_within(5);
        network.run_for(5);
        network
    }

    fn step(&mut self) {
        self.now += STEP;
        for (from, machine) in self.machines.iter_mut().enumerate() {
            if self.paused_until[from] > self.now {
                continue;
            }
            for datagram in std::mem::take(&mut self.inboxes[from]) {
                machine.handle_datagram(datagram, self.now);
            }
            machine.handle_timeout(self.now);
            while let Some((address, datagram)) = machine.poll_transmit() {
                let to = usize::from(address.port());
                self.datagrams_sent += 1;
                if self.sides[from] == self.sides[to]
                    && !self.rng.random_ratio(self.loss_percent, 100)
                {
                    self.inboxes[to].push(datagram);
                }
            }
        }
    }

    fn run_for(&mut self, seconds: u32) {
        (0..seconds * 200).for_each(|_| self.step());
    }

    /// Runs until each machine on side 0 counts exactly the machines on side 0.
    fn agree_within(&mut self, seconds: u64) -> Duration {
        let started = self.now;
        let count = self.sides.iter().filter(|&&side| side == 0).count();
        let is_right = |network: &Self, at: usize| {
            let machine = &network.machines[at];
            network.sides[at] != 0
                || machine.foca.num_members() + 1 == count
                    && machine.members().all(|m| network.sides[m.id.0 as usize] == 0)
        };
        while !(0..self.machines.len()).all(|at| is_right(self, at)) {
            assert!(self.now - started < Duration::from_secs(seconds), "no agreement");
            self.step();
        }
        eprintln!("agreed in {:?}", self.now - started);
        self.now - started
    }

    fn reborn(&self) -> Vec<u64> {
        self.machines
            .iter()
            .map(Membership::me)
            .filter(|m| m.generation > 1)
            .map(|m| m.id.0)
            .collect()
    }
}

#[test]
fn an_office_of_333_forms_goes_quiet_and_notices_departures() {
    let mut network = Network::formed(333);
    network.run_for(10);
    network.datagrams_sent = 0;
    network.run_for(5);
    assert!(network.datagrams_sent / 333 / 5 <= 8, "{} datagrams", network.datagrams_sent);
    for gone in [7, 100, 200] {
        network.sides[gone] = gone as u8;
        network.agree_within(4);
    }
    assert_eq!(network.reborn(), [0; 0]);
}

#[test]
fn lost_datagrams_short_pauses_and_false_reports_convict_nobody() {
    let mut network = Network::formed(40);
    network.loss_percent = 10;
    for second in 0..120 {
        network.paused_until[second % 40] = network.now + Duration::from_millis(900);
        network.machines[(second + 9) % 40].handle_suspicion(MachineId(3), network.now);
        network.run_for(1);
    }
    assert_eq!(network.reborn(), [0; 0]);
    network.agree_within(1);
}

#[test]
fn when_the_whole_host_is_starved_nobody_is_convicted() {
    let mut network = Network::formed(40);
    for _ in 0..12_000 {
        for until in network.paused_until.iter_mut().filter(|until| **until < network.now) {
            *until = network.now + Duration::from_millis(network.rng.random_range(10..2000));
        }
        network.step();
    }
    assert_eq!(network.reborn(), [0; 0]);
}

#[test]
fn an_office_whose_verdicts_prove_wrong_waits_longer_until_they_stop() {
    let mut network = Network::formed(40);
    for _ in 0..12_000 {
        for until in network.paused_until[..20].iter_mut().filter(|until| **until < network.now) {
            if network.rng.random_ratio(1, 400) {
                *until = network.now + Duration::from_millis(network.rng.random_range(500..4000));
            }
        }
        network.step();
    }
    let rebirths: u64 = network.machines.iter().map(|it| it.me().generation - 1).sum();
    assert!(rebirths < 30, "{rebirths} rebirths");
    network.sides[30] = 1;
    network.agree_within(12);
    network.run_for(70);
    network.sides[31] = 2;
    network.agree_within(4);
}

#[test]
fn a_machine_that_was_cut_off_returns_without_harming_others() {
    for seconds in [3, 8, 60] {
        let mut network = Network::formed(40);
        network.sides[5] = 1;
        network.run_for(seconds);
        network.sides[5] = 0;
        network.agree_within(6);
        network.run_for(5);
        network.agree_within(1);
        assert_eq!(network.reborn(), [5], "after {seconds} s");
    }
}

#[test]
fn a_divided_office_heals() {
    let mut network = Network::formed(60);
    network.sides[30..].fill(1);
    network.agree_within(20);
    network.run_for(20);
    network.sides.fill(0);
    network.agree_within(15);
    network.run_for(5);
    let generations: Vec<_> = network.machines.iter().map(Membership::me).collect();
    network.run_for(20);
    assert_eq!(generations, network.machines.iter().map(Membership::me).collect::<Vec<_>>());
}

#[test]
fn a_machine_whose_clock_went_back_still_rejoins() {
    let mut network = Network::formed(5);
    let contacts = vec![(MachineId(1), member(1, 1).address)];
    for (generation, expected) in [(1000, 1000), (10, 1001)] {
        network.machines[0] =
            Membership::new(Member { generation, ..member(0, 1) }, 0, network.now);
        network.machines[0].handle_contacts(contacts.clone());
        network.run_for(2);
        network.agree_within(1);
        assert!(network.machines[3].members().any(|m| m.generation == expected));
    }
}

#[test]
fn the_whole_office_suspects_a_reported_machine_well_before_the_verdict() {
    let mut network = Network::formed(100);
    network.sides[7] = 1;
    network.machines[0].handle_suspicion(MachineId(7), network.now);
    (0..240).for_each(|_| network.step());
    for machine in network.machines.iter().filter(|machine| machine.me().id.0 != 7) {
        assert_eq!(Vec::from_iter(machine.suspects()), [MachineId(7)]);
    }
    network.sides[7] = 0;
    network.run_for(5);
    assert!(network.machines.iter().all(|machine| machine.suspects().count() == 0));
    assert_eq!(network.reborn(), [0; 0]);
}

#[test]
fn a_suspicion_whose_refutation_was_missed_does_not_last() {
    let mut network = Network::formed(200);
    network.machines[0].apply([Record::new(member(7, 1), 0, State::Suspect)], false);
    network.machines[0].age_suspicions();
    network.run_for(1);
    assert_eq!(network.machines[0].suspects().count(), 1);
    network.run_for(3);
    assert_eq!(network.machines[0].suspects().count(), 0);
}

/// A faulty or revoked machine can spread false rumours. The harm must end when the rumours do.
#[test]
fn an_office_recovers_from_false_generations_however_high_and_however_told() {
    for generation in [u64::MAX, MAX_GENERATION_LEAD + 10_000, 1 << 40] {
        for is_swim in [false, true] {
            let mut network = Network::formed(9);
            network.sides[8] = 1;
            network.agree_within(10);
            let gone = member(8, 1);
            let misplace = |number| {
                let (disk, address) = (rushes_format::DiskId(u64::MAX), gone.address);
                Record::alive(Member { generation, disk, address, ..member(number, 1) })
            };
            let records: Vec<_> = (0..8).map(misplace).collect();
            for (to, inbox) in network.inboxes[..8].iter_mut().enumerate() {
                let (src, dst) = (Member { generation: 2, ..gone }, network.machines[to].me());
                let (mut bytes, message) = (Vec::new(), foca::Message::Gossip);
                let header = foca::Header { src, src_incarnation: 0, dst, message };
                PostcardCodec.encode_header(&header, &mut bytes).unwrap();
                bytes.extend(8u16.to_be_bytes());
                records.iter().for_each(|it| PostcardCodec.encode_member(it, &mut bytes).unwrap());
                inbox.push(match is_swim {
                    true => Datagram::Swim(bytes),
                    false => {
                        Datagram::Roll { from: gone, member_count: 8, records: records.clone() }
                    }
                });
            }
            network.run_for(60);
            network.datagrams_sent = 0;
            network.run_for(5);
            let counts =
                Vec::from_iter(network.machines[..8].iter().map(|it| it.members().count()));
            let rate = network.datagrams_sent / 8 / 5;
            assert!(
                counts == [8; 8] && rate <= 50,
                "{generation}: {counts:?}, {rate} a second each"
            );
        }
    }
}

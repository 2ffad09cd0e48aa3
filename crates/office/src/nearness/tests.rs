//! One machine surveys a modelled office, in which a machine's number modulo 4 is its switch.

use super::*;

const MS: Duration = Duration::from_millis(1);

fn machines(is_chosen: impl Fn(u64) -> bool) -> Vec<MachineId> {
    (0..80).filter(|number| is_chosen(*number)).map(MachineId).collect()
}

/// The machines that machine 0 then takes for its neighbours. `delay` is `None` for a lost echo.
fn survey(mut delay: impl FnMut(u64) -> Option<Duration>) -> Vec<MachineId> {
    let mut nearness = Nearness::new(MachineId(0), 1);
    nearness.begin_survey(machines(|number| number > 0), Duration::ZERO);
    while let Some(now) = nearness.next_timeout() {
        nearness.handle_timeout(now);
        while let Some((peer, sounding)) = nearness.poll_transmit() {
            if let (Sounding::Probe { round, sent_at }, Some(delay)) =
                (sounding.stamped(now), delay(peer.0))
            {
                // Each peer's clock is its own, and its processor is busy for a while.
                let (came_at, held) = (MS * 1000 * peer.0 as u32, MS * (peer.0 % 7) as u32);
                let echo = Sounding::Echo { round, sent_at, held: came_at }.stamped(came_at + held);
                nearness.handle(peer, echo, now + delay + held, now);
            }
        }
    }
    nearness.poll_switches().unwrap_or_default().into_keys().collect()
}

#[test]
fn a_full_trunk_shows_who_is_near_through_losses_and_a_full_port_of_ones_own() {
    let mut rng = SmallRng::seed_from_u64(1);
    let near = survey(|peer| match peer % 4 {
        0 => Some(5 * MS),
        _ => rng.random_bool(0.8).then(|| 5 * MS + MS * rng.random_range(4..20)),
    });
    assert_eq!(near, machines(|number| number % 4 == 0));
}

#[test]
fn slow_ports_dead_machines_and_passing_queues_make_no_switch() {
    let mut rng = SmallRng::seed_from_u64(1);
    let near = survey(|peer| match peer {
        1..5 => Some(80 * MS),
        5..25 => None,
        _ => Some(MS / 20 + 2 * MS * u32::from(rng.random_bool(0.15))),
    });
    assert_eq!(near, []);
}

#[test]
fn a_confirmed_switch_outlasts_noise_and_coarser_findings_and_yields_to_a_confirmed_move() {
    let mut nearness = Nearness::new(MachineId(0), 1);
    let mut hear = |label, machines: Vec<MachineId>, seconds| {
        let found = Sounding::Found { switch: Switch(label), count: machines.len(), machines };
        nearness.handle(MachineId(1), found, Duration::ZERO, Duration::from_secs(seconds));
        nearness.poll_switches().unwrap()[&MachineId(0)].0
    };
    let (own, moved) = (machines(|n| n % 4 == 0), machines(|n| n == 0 || n % 4 == 1));
    assert_eq!([hear(1, own.clone(), 0), hear(1, own, 0)], [1, 1]);
    assert_eq!(hear(2, machines(|n| n % 3 == 0), 10), 1);
    assert_eq!([20, 21].map(|at| hear(3, machines(|n| n % 4 != 3), at)), [1, 1]);
    assert_eq!([30, 31].map(|at| hear(4, moved.clone(), at)), [1, 4]);
}

#[test]
fn too_few_machines_make_no_switch_whether_found_so_or_left_over() {
    assert_eq!(survey(|peer| Some(if peer < 3 { MS } else { 20 * MS })), []);

    let mut nearness = Nearness::new(MachineId(0), 1);
    for (label, machines) in [(1, machines(|n| n < 10)), (2, machines(|n| (2..10).contains(&n)))] {
        let found = Sounding::Found { switch: Switch(label), count: machines.len(), machines };
        nearness.handle(MachineId(1), found, Duration::ZERO, Duration::ZERO);
    }
    let placed: Vec<_> = nearness.poll_switches().unwrap().into_keys().collect();
    assert_eq!(placed, machines(|n| (2..10).contains(&n)));
}

#[test]
fn a_switch_that_keeps_being_found_does_not_grow_by_findings_that_are_only_alike() {
    let mut nearness = Nearness::new(MachineId(0), 1);
    let mut hear = |label, count| {
        let found = Sounding::Found {
            switch: Switch(label),
            count,
            machines: machines(|n| n < count as u64),
        };
        nearness.handle(MachineId(1), found, Duration::ZERO, Duration::ZERO);
        nearness.poll_switches().unwrap()[&MachineId(0)].0
    };
    assert_eq!([8; 3].map(|count| hear(1, count)), [1; 3]);
    // Whenever the trunk's queue drains for a moment, some far machines answer promptly too.
    let noise = [(2, 9), (3, 11), (4, 10), (5, 13), (6, 14)];
    assert_eq!(noise.map(|(label, count)| hear(label, count)), [1; 5]);
    // A machine that has really joined it is there every time.
    assert_eq!([9; 4].map(|count| hear(7, count)).last(), Some(&7));
}

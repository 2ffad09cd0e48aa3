//! Offices whose ports and trunks are unequal. These tests count bytes with the kernel's counters.

use rushes_lab::Wiring;

use crate::crowd::{FILE, publish, pulled_during, read_together, total_bytes};
use crate::support::*;

fn office(machines: usize, wiring: Wiring) -> (Studio, Vec<Workstation>) {
    let mut spec = Studio::spec(&[("soho", machines), ("leith", 1)]);
    (spec.links.uplink, spec.wiring) = (Some("200mbit".parse().unwrap()), wiring);
    let studio = Studio::up(&spec);
    let room = (1..=machines).map(|n| studio.workstation(&format!("soho-{n}"))).collect();
    (studio, room)
}

/// Has `readers` read a new movie, which the uplink must carry once. Returns its size.
fn read_cold(studio: &Studio, readers: &[Workstation], seed: u64) -> f64 {
    let files = [(format!("{FILE}.{seed}"), random_bytes(seed, 64 * MIB))];
    publish(&studio.workstation("leith-1"), &files, readers);
    let copies = pulled_during(studio, || read_together(readers, &files)) / total_bytes(&files);
    assert!(copies < 1.10, "pulled {copies} copies");
    total_bytes(&files)
}

/// How often each block of a crowd entered the busier of two switches. By chance it would be 3.8.
fn crossings(name_switches: bool, crowds_before: u64) -> f64 {
    let trunk = Some("300mbit".parse().unwrap());
    let (studio, room) =
        office(16, Wiring { switches: vec![2], trunk, name_switches, ..Wiring::default() });
    (0..crowds_before).for_each(|seed| _ = read_cold(&studio, &room, seed));
    let before = studio.trunk_traffic().unwrap();
    let size = read_cold(&studio, &room, crowds_before);
    let trunks = studio.trunk_traffic().unwrap().into_iter().zip(before);
    trunks.map(|(after, before)| (after - before).rx_bytes).max().unwrap() as f64 / size
}

#[test]
fn a_block_crosses_a_trunk_about_once_where_the_switches_are_named() {
    let crossings = crossings(true, 0);
    assert!(crossings < 2.0, "{crossings} crossings");
}

#[test]
fn an_office_learns_its_switches_from_a_crowd_that_fills_their_trunks() {
    let crossings = crossings(false, 1);
    assert!(crossings < 2.0, "{crossings} crossings");
}

#[test]
fn a_crowd_goes_round_idle_machines_on_slow_ports() {
    let slow_rate = Some("50mbit".parse().unwrap());
    let (studio, room) = office(8, Wiring { slow_ports: 2, slow_rate, ..Wiring::default() });
    let (readers, slow) = room.split_at(6);
    read_cold(&studio, readers, 1);
    let received = || slow.iter().map(|it| studio.traffic(&it.name).unwrap().rx_bytes).sum::<u64>();
    let before = received();
    let size = read_cold(&studio, readers, 2);
    // As keepers they would take a quarter of it, and as holders half as much again.
    let share = (received() - before) as f64 / size;
    assert!(share < 0.1, "they received {share} of the movie");
}

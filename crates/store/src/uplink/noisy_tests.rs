//! The schedule on a link whose packets, machines and timers are late at random.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng, rngs::StdRng};
use rushes_wire::{Due, RoundTrip};

use super::schedule::{Grain, Schedule, Ticket};

const BLOCK_BYTES: u64 = 1 << 20;
const PACKET_BYTES: u64 = 64 << 10;
const OPEN_PULLS: usize = 100;
const AHEAD: Due = Due::Share(rushes_wire::Turn { behind: 16 << 20, stride: 1 });
/// Times are in seconds. What happens before this is not counted.
const START: f64 = 5.0;
const END: f64 = 25.0;
const LEAST_TIMEOUT: f64 = 0.2;

/// A machine stops for `share` of the time, and for `mean` seconds at once.
#[derive(Clone, Copy, Debug, Default)]
struct Stalls {
    share: f64,
    mean: f64,
}

/// When each stall ends, and when it begins.
struct Stalled(Vec<(f64, f64)>);

impl Stalls {
    fn draw(self, mut time: f64, random: &mut StdRng) -> Stalled {
        let mut stalls = Vec::new();
        while self.share > 0.0 && time < END {
            let mut length = |mean: f64| -mean * random.random_range(f64::EPSILON..1.0).ln();
            let begin = time + length(self.mean * (1.0 / self.share - 1.0));
            time = begin + length(self.mean);
            stalls.push((time, begin));
        }
        Stalled(stalls)
    }
}

impl Stalled {
    /// When the machine does what it should have done at `time`.
    fn runs_at(&self, time: f64) -> f64 {
        let stall = self.0.get(self.0.partition_point(|(end, _)| *end <= time));
        stall.filter(|(_, begin)| *begin <= time).map_or(time, |(end, _)| *end)
    }
}

#[derive(Clone, Copy, Debug)]
struct Office {
    bytes_per_s: f64,
    round_trip: f64,
    /// The longest queue that the router holds.
    buffer: f64,
    machine_count: usize,
    /// Each way, a packet is held for up to so long, and so are those behind it.
    jitter: f64,
    machines: Stalls,
    store: Stalls,
    /// The stalls stop kernels too, and so show in the round trips that those measure.
    are_virtual: bool,
    /// All is calm until then.
    noisy_from: f64,
    /// And the jitter ends then.
    noisy_until: f64,
    /// Somebody asks for a block at once, this often.
    seek_interval: f64,
}

const CALM: Office = Office {
    bytes_per_s: 125e6,
    round_trip: 0.02,
    buffer: 0.05,
    machine_count: 80,
    jitter: 0.0,
    machines: Stalls { share: 0.0, mean: 0.0 },
    store: Stalls { share: 0.0, mean: 0.0 },
    are_virtual: true,
    noisy_from: 0.0,
    noisy_until: END,
    seek_interval: END,
};

enum Event {
    Timer,
    Seek,
    /// A packet comes to the link's queue. The last of a piece carries that piece's size.
    Queued {
        ticket: Ticket,
        machine: usize,
        bytes: u64,
        piece_bytes: u64,
        sent_at: f64,
    },
    Acknowledged {
        machine: usize,
        sent_at: f64,
    },
    Received {
        ticket: Ticket,
        bytes: u64,
    },
    Silence {
        ticket: Ticket,
        since: f64,
    },
}

struct Pull {
    machine: usize,
    undelivered_bytes: u64,
    heard_at: f64,
    is_seek: bool,
}

#[derive(Debug)]
struct Outcome {
    /// The share of the link that was used.
    used: f64,
    /// The same, before that began to be counted.
    used_at_first: f64,
    /// What the middle packet met in the link's queue, and what one in a hundred did, in milliseconds.
    queue_ms: [f64; 2],
    /// The share of bytes that overflowed it.
    lost: f64,
}

impl Office {
    fn run(self, seed: u64) -> Outcome {
        let (mut random, zero) = (StdRng::seed_from_u64(seed), Instant::now());
        let instant = |time: f64| zero + Duration::from_secs_f64(time);
        let store = self.store.draw(self.noisy_from, &mut random);
        let machines =
            (0..self.machine_count).map(|_| self.machines.draw(self.noisy_from, &mut random));
        let machines = Vec::from_iter(machines);
        let kernel = |of: &Stalled, time| if self.are_virtual { of.runs_at(time) } else { time };
        let minimum = Duration::from_secs_f64(self.round_trip);
        let path =
            RoundTrip { smoothed: minimum, minimum, window_bytes: 2 << 20, ..RoundTrip::default() };
        let mut paths = vec![path; self.machine_count];
        let mut schedule = Schedule::new(Grain::Pieces, minimum);
        let (mut events, mut event_count) = (BTreeMap::new(), 0);
        let mut pulls = HashMap::<Ticket, Pull>::new();
        // When each connection, each direction of the cable and the link can take the next packet.
        let mut sending = vec![0f64; self.machine_count];
        // Until then a connection delivers nothing, for want of a lost packet.
        let mut mended = sending.clone();
        let (mut there, mut back, mut link_free) = (0f64, 0f64, 0f64);
        let (mut has_timer, mut first_bytes, mut carried_bytes, mut queues) =
            (false, 0, 0, Vec::new());
        let (mut now, mut event) = (0.0, Event::Seek);
        while now < END {
            let mut plan = |time: f64, event| {
                event_count += 1;
                events.insert((time.to_bits(), event_count), event);
            };
            let is_noisy = (self.noisy_from..self.noisy_until).contains(&now);
            let jitter = if is_noisy { self.jitter } else { 0.0 };
            let is_store_awake =
                !matches!(event, Event::Queued { .. } | Event::Acknowledged { .. });
            let mut wanted = Vec::new();
            match event {
                Event::Timer => has_timer = false,
                Event::Seek => {
                    wanted.extend((now > 0.0).then_some(Due::NOW));
                    plan(store.runs_at(now + self.seek_interval), Event::Seek);
                }
                Event::Queued { ticket, machine, bytes, piece_bytes, .. }
                    if link_free - now > self.buffer =>
                {
                    // Nothing follows the last packet to show that it is missing.
                    let noticed = if piece_bytes > 0 { LEAST_TIMEOUT } else { self.buffer };
                    let sent_at = now + self.round_trip + noticed;
                    mended[machine] = mended[machine].max(sent_at + self.round_trip);
                    paths[machine].resent_bytes += bytes as u32;
                    plan(sent_at, Event::Queued { ticket, machine, bytes, piece_bytes, sent_at });
                }
                Event::Queued { ticket, machine, bytes, piece_bytes, sent_at } => {
                    let queue = (link_free - now).max(0.0);
                    link_free = now + queue + bytes as f64 / self.bytes_per_s;
                    first_bytes += if link_free < START { bytes } else { 0 };
                    if (START..END).contains(&link_free) {
                        carried_bytes += bytes;
                        queues.push(queue * 1e3);
                    }
                    back = back.max(link_free + self.round_trip + jitter * random.random::<f64>());
                    let (machine_stalls, early) = (&machines[machine], self.round_trip / 2.0);
                    let acked_at = kernel(machine_stalls, back - early) + early;
                    plan(kernel(&store, acked_at), Event::Acknowledged { machine, sent_at });
                    if piece_bytes > 0 {
                        let told_at = machine_stalls.runs_at(back - early) + early + 1e-4;
                        let told_at = told_at.max(mended[machine]);
                        plan(
                            store.runs_at(told_at),
                            Event::Received { ticket, bytes: piece_bytes },
                        );
                    }
                }
                Event::Acknowledged { machine, sent_at } => {
                    let smoothed = &mut paths[machine].smoothed;
                    *smoothed = (*smoothed * 7 + Duration::from_secs_f64(now - sent_at)) / 8;
                }
                Event::Received { ticket, bytes } => {
                    let pull = pulls.get_mut(&ticket).unwrap();
                    (pull.undelivered_bytes, pull.heard_at) = (pull.undelivered_bytes - bytes, now);
                    schedule.handle_delivered(instant(now), ticket, bytes, paths[pull.machine]);
                    if pull.undelivered_bytes == 0 {
                        schedule.handle_end(ticket);
                        pulls.remove(&ticket);
                    }
                }
                Event::Silence { ticket, since } => {
                    if pulls.get(&ticket).is_some_and(|pull| pull.heard_at <= since) {
                        schedule.handle_silence(ticket, instant(now - (now - since) / 3.0));
                        plan(
                            store.runs_at(now + (now - since).min(0.1)),
                            Event::Silence { ticket, since },
                        );
                    }
                }
            }
            if is_store_awake {
                let open_count = pulls.values().filter(|pull| !pull.is_seek).count();
                for due in wanted.into_iter().chain(vec![AHEAD; OPEN_PULLS - open_count]) {
                    let (machine, place) =
                        (random.random_range(0..self.machine_count), schedule.place(due));
                    let id = Some(([127, 0, 0, 1], machine as u16).into());
                    let ticket = schedule.handle_request(
                        instant(now),
                        id,
                        paths[machine],
                        place,
                        BLOCK_BYTES,
                    );
                    let is_seek = due == Due::NOW;
                    pulls.insert(
                        ticket,
                        Pull { machine, undelivered_bytes: BLOCK_BYTES, heard_at: now, is_seek },
                    );
                }
                while let Some((ticket, granted)) = schedule.poll_grant(instant(now)) {
                    let pull = pulls.get_mut(&ticket).unwrap();
                    let (machine, mut left) = (pull.machine, granted);
                    pull.heard_at = now;
                    let patience = 0.03
                        + 2.0 * paths[machine].smoothed.min(schedule.round_trip()).as_secs_f64();
                    plan(store.runs_at(now + patience), Event::Silence { ticket, since: now });
                    while left > 0 {
                        let bytes = left.min(PACKET_BYTES);
                        left -= bytes;
                        let sent_at = kernel(&store, sending[machine].max(now));
                        sending[machine] = sent_at + bytes as f64 / self.bytes_per_s;
                        let held = jitter * random.random::<f64>();
                        there = there.max(now + held);
                        let piece_bytes = if left == 0 { granted } else { 0 };
                        plan(
                            there.max(sent_at),
                            Event::Queued { ticket, machine, bytes, piece_bytes, sent_at },
                        );
                    }
                }
                if let Some(wake) = schedule.poll_timeout(instant(now)).filter(|_| !has_timer) {
                    has_timer = true;
                    let late = random.random_range(1e-5..1e-3);
                    plan(store.runs_at((wake - zero).as_secs_f64() + late), Event::Timer);
                }
            }
            let ((time, _), next) = events.pop_first().unwrap();
            (now, event) = (f64::from_bits(time), next);
        }
        queues.sort_by(f64::total_cmp);
        Outcome {
            used: carried_bytes as f64 / self.bytes_per_s / (END - START),
            used_at_first: first_bytes as f64 / self.bytes_per_s / START,
            lost: paths.iter().map(|it| f64::from(it.resent_bytes)).sum::<f64>()
                / (first_bytes + carried_bytes) as f64,
            queue_ms: [50, 99].map(|percent| queues[queues.len() * percent / 100]),
        }
    }
}

/// The store's machine is calmer than the readers', and its tunnel adds jitter.
const BUSY: Office = Office {
    machine_count: 367,
    jitter: 0.008,
    machines: Stalls { share: 0.2, mean: 0.015 },
    store: Stalls { share: 0.04, mean: 0.01 },
    ..CALM
};

#[test]
fn noise_that_was_there_from_the_start_leaves_the_link_full() {
    let hiccups = Stalls { share: 0.2, mean: 0.015 };
    let offices = [
        BUSY,
        Office { seek_interval: 2.0, ..BUSY },
        Office { jitter: 0.015, ..CALM },
        Office { jitter: 0.015, round_trip: 0.08, ..CALM },
        Office { store: hiccups, machines: hiccups, are_virtual: false, ..CALM },
    ];
    for (office, seed) in offices.into_iter().zip(0..) {
        let outcome = office.run(seed);
        assert!(outcome.used > 0.97 && outcome.used_at_first > 0.6, "{office:?}: {outcome:?}");
        assert!(outcome.lost < 0.01, "{office:?}: {outcome:?}");
    }
}

#[test]
fn jitter_that_begins_in_mid_read_costs_little_and_makes_no_longer_queue() {
    let outcome = Office { jitter: 0.015, noisy_from: START, ..CALM }.run(0);
    assert!(outcome.used > 0.97 && outcome.queue_ms[0] < 15.0, "{outcome:?}");
}

#[test]
fn a_store_that_has_its_processor_half_the_time_still_fills_nine_tenths() {
    let outcome = Office { store: Stalls { share: 0.5, mean: 0.01 }, ..CALM }.run(0);
    assert!(outcome.used > 0.9, "{outcome:?}");
}

#[test]
fn the_queue_is_short_on_a_calm_link_and_once_noise_has_ended() {
    let seeking = Office { seek_interval: 0.3, ..CALM }.run(0);
    assert!(seeking.used > 0.99 && seeking.queue_ms[1] < 15.0, "{seeking:?}");
    for office in [CALM, Office { jitter: 0.015, noisy_until: START - 1.0, ..CALM }] {
        let Outcome { used, queue_ms: [usual, long], .. } = office.run(0);
        assert!(used > 0.99 && usual < 17.0 && long < 35.0, "{office:?}: {used}, {usual}, {long}");
    }
}

//! Hostile input, in a process that aborts if it ever holds more memory than the cap.

use std::alloc::System;
use std::panic::catch_unwind;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rushes_format::{BlockKind, MAX_ENTRIES, MAX_PLAIN_BYTES, codec};
use rushes_fuzz::targets::blocks::{KEY, header, seal};
use rushes_fuzz::targets::commands::{answer, requests};
use rushes_fuzz::{TARGETS, mutate};
use rushes_hub_api::Token;
use rushes_hub_api::join::JoinProtocol;
use rushes_hub_api::protocol::{HubProtocol, MAX_REPLY_BYTES, Packing, Request, unpack};
use rushes_ledger::{ByteBuf, Name, limits};
use rushes_wire::testing::requests_in;
use rushes_wire::{Error, Message, Protocol};

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, 256 << 20);

const MUTANTS_PER_TARGET: u64 = 4000;
/// Generous for a busy machine. Doing the work that is refused would take far longer.
const QUICKLY: Duration = Duration::from_secs(2);

#[test]
fn no_mutation_of_a_valid_input_panics() {
    for target in TARGETS {
        let (name, seeds) = (target.name, (target.seeds)());
        assert!(seeds.iter().all(|seed| (target.run)(seed)), "a seed of {name} is refused");
        let mut accepted = 0;
        for number in 0..MUTANTS_PER_TARGET {
            let mut rng = StdRng::seed_from_u64(number);
            let mut input = seeds.choose(&mut rng).unwrap().clone();
            (0..rng.random_range(1..4)).for_each(|_| mutate(&mut input, &mut rng));
            let run = catch_unwind(|| (target.run)(&input));
            accepted +=
                u64::from(run.unwrap_or_else(|_| panic!("{name} fails on mutant {number}")));
        }
        let telling = MUTANTS_PER_TARGET / 50..MUTANTS_PER_TARGET;
        assert!(telling.contains(&accepted), "{name} accepted {accepted} mutants");
    }
}

#[track_caller]
fn quickly<T>(work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    assert!(started.elapsed() < QUICKLY);
    result
}

fn is_refused_unread<P: Protocol>(head_bytes: usize, payload_bytes: usize) -> bool {
    let lengths = [head_bytes, payload_bytes].map(|bytes| (bytes as u32).to_be_bytes());
    let opening = [&[0; 5][..], &[1], &[0; 8], lengths.as_flattened()].concat();
    matches!(block_on(requests_in::<P>(&opening)).1, Error::TooLarge { .. })
}

#[test]
fn a_message_past_its_limit_is_refused_before_it_is_read() {
    let (head, payload) = (HubProtocol::MAX_HEAD_BYTES, HubProtocol::MAX_PAYLOAD_BYTES);
    assert!(!is_refused_unread::<HubProtocol>(head, payload));
    for (head, payload) in [(head + 1, 0), (0, payload + 1), (usize::MAX, usize::MAX)] {
        assert!(is_refused_unread::<HubProtocol>(head, payload));
    }
    assert!(is_refused_unread::<JoinProtocol>(JoinProtocol::MAX_HEAD_BYTES + 1, 0));
    assert!(is_refused_unread::<JoinProtocol>(1, 1));
}

#[test]
fn a_record_cannot_claim_more_than_it_holds_or_nest_without_end() {
    let four_billion_items = [b"\x01\x81\xa8Archived\xdd".as_slice(), &[0xff; 4]].concat();
    let nested = [b"\x01\x81\xa6Report\x81\xa1x".as_slice(), &[0x91; 1 << 20]].concat();
    for record in [four_billion_items, nested] {
        assert!(quickly(|| codec::decode::<Request>(&record)).is_err());
    }
    let long_name = codec::encode(&ByteBuf::from(vec![b'a'; limits::MAX_NAME_BYTES + 1]));
    assert!(codec::decode::<Name>(&long_name).is_err());
    assert!(quickly(|| format!("rushes1-{}", "a".repeat(1 << 24)).parse::<Token>()).is_err());
}

/// Zeros, many times the memory cap, in a few kilobytes.
fn bomb() -> Vec<u8> {
    const BYTES: u64 = 1 << 30;
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.set_pledged_src_size(Some(BYTES)).unwrap();
    std::io::copy(&mut std::io::Read::take(std::io::repeat(0), BYTES), &mut encoder).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn compressed_bytes_cannot_grow_past_a_limit() {
    let bomb = bomb();
    let just_over = zstd::bulk::compress(&vec![0; MAX_REPLY_BYTES + 1], 1).unwrap();
    for payload in [bomb.clone(), just_over] {
        let reply = quickly(|| unpack(Message { head: Packing::Zstd, payload: payload.into() }));
        assert!(reply.unwrap_err().to_string().contains("too large"));
    }
    for claimed in [MAX_PLAIN_BYTES as u32, 1 << 30] {
        let block = seal(&[header(BlockKind::Data, true, claimed, &[]), bomb.clone()].concat());
        assert!(quickly(|| block.open_data(&KEY)).is_err());
    }
}

#[test]
fn an_index_cannot_have_too_many_entries_or_too_many_bytes() {
    let holes = |count: usize, length: u64| {
        let body = [vec![0; 4], [&[0][..], &length.to_le_bytes()].concat().repeat(count)].concat();
        seal(&[header(BlockKind::Index, false, body.len() as u32, &[]), body].concat())
    };
    assert!(holes(MAX_ENTRIES, 1).open_index(&KEY).is_ok());
    for block in [holes(MAX_ENTRIES + 1, 1), holes(400_000, 1), holes(2, u64::MAX / 2)] {
        assert!(quickly(|| block.open_index(&KEY)).is_err());
    }
}

#[test]
fn a_batch_past_its_limit_is_refused_whole() {
    let Request::Submit { submissions, at_least, .. } = requests().remove(0) else { panic!() };
    let batch = |count| {
        let submissions = vec![submissions[0].clone(); count];
        quickly(|| {
            answer(vec![Request::Submit { submissions, at_least, user: None, occupant: None }])
        })
        .len()
    };
    assert_eq!((batch(limits::MAX_SUBMISSIONS), batch(limits::MAX_SUBMISSIONS + 1)), (1, 0));
}

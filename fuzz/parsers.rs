//! Runs the target named by `RUSHES_FUZZ_TARGET` under libFuzzer, starting from its seeds.

#![no_main]

use std::sync::LazyLock;
use std::{env, fs};

use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rushes_fuzz::{TARGETS, Target, mutate};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = env::var("RUSHES_FUZZ_TARGET").unwrap_or_default();
    let target = TARGETS.into_iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("name one of {:?}", TARGETS.map(|target| target.name)))
});

fn sow_corpus() {
    for (number, seed) in (TARGET.seeds)().iter().enumerate() {
        let path = format!("{}/corpus/{}/seed-{number}", env!("CARGO_MANIFEST_DIR"), TARGET.name);
        fs::write(path, seed).expect("scripts/fuzz makes the corpus folder");
    }
}

fuzz_target!(init: sow_corpus(), |input: &[u8]| {
    (TARGET.run)(input);
});

fuzz_mutator!(|buffer: &mut [u8], size: usize, max_size: usize, seed: u32| {
    if seed % 4 == 0 {
        return fuzzer_mutate(buffer, size, max_size);
    }
    let mut input = buffer[..size].to_vec();
    mutate(&mut input, &mut SmallRng::seed_from_u64(seed.into()));
    input.truncate(max_size);
    buffer[..input.len()].copy_from_slice(&input);
    input.len()
});

//! Sizes and speeds of the codec on files, in blocks of 1 MiB. Each is decoded with every choice of
//! instructions that the processor has, into memory that is in no cache, as on a workstation.
use std::time::Instant;

use rushes_picture::{Codes, Hint, Recognised, decoders, encode, recognise};

const BLOCK_BYTES: usize = 1 << 20;
const ROOM_BYTES: usize = 256 << 20;

/// The best of five.
fn seconds(mut work: impl FnMut()) -> f64 {
    let once = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64()
    };
    (0..5).map(once).fold(f64::MAX, f64::min)
}

fn main() {
    let (mut room, mut place) = (vec![1; ROOM_BYTES], 0);
    for path in std::env::args().skip(1) {
        let file = std::fs::read(&path).unwrap();
        let read =
            &mut |at: u64, length: usize| Some(file.get(at as usize..)?.get(..length)?.to_vec());
        let picture = recognise(read);
        let (mut size, mut today, mut refused) = (0, 0, 0);
        let (mut encoding, mut decoding) = (0.0, vec![0.0; decoders().count()]);
        for (index, block) in file.chunks(BLOCK_BYTES).enumerate() {
            let mut coded = None;
            encoding += seconds(|| {
                let hint = match &picture {
                    Recognised::Picture(it) => it.hint((index * BLOCK_BYTES) as u64, block),
                    _ => Hint::default(),
                };
                coded = encode(block, &hint, Codes::Best);
            });
            for ((_, decode), total) in decoders().zip(&mut decoding) {
                let Some(coded) = &coded else { break };
                *total += seconds(|| {
                    place = (place + BLOCK_BYTES) % ROOM_BYTES;
                    decode(coded, &mut room[place..][..block.len()]).unwrap();
                });
            }
            refused += usize::from(coded.is_none());
            size += coded.map_or(block.len(), |coded| coded.len());
            today += zstd::bulk::compress(block, 1).unwrap().len();
        }
        let share = |bytes| 100.0 * bytes as f64 / file.len() as f64;
        let rate = |seconds: f64| file.len() as f64 / seconds / 1e6;
        let decoding =
            decoders().zip(decoding).map(|((name, _), it)| format!("{name} {:.0}", rate(it)));
        println!(
            "{:26} {:6.2}%  zstd {:5.1}%  {refused} refused  MB/s: encode and check {:.0}, decode {}",
            path.rsplit('/').next().unwrap(),
            share(size),
            share(today),
            rate(encoding),
            Vec::from_iter(decoding).join(", "),
        );
    }
}

//! Sizes and speeds of the codec on files, in blocks of 1 MiB.
use std::time::Instant;

use rushes_picture::{Codes, Hint, Recognised, decode, encode, recognise};

fn main() {
    for path in std::env::args().skip(1) {
        let file = std::fs::read(&path).unwrap();
        let read =
            &mut |at: u64, length: usize| Some(file.get(at as usize..)?.get(..length)?.to_vec());
        let picture = recognise(read);
        let (mut size, mut today, mut refused, mut times) = (0, 0, 0, [0.0; 2]);
        let mut out = vec![0; 1 << 20];
        for (index, block) in file.chunks(1 << 20).enumerate() {
            let (mut best, mut coded) = ([f64::MAX; 2], None);
            for _ in 0..5 {
                let start = Instant::now();
                let hint = match &picture {
                    Recognised::Picture(picture) => picture.hint((index as u64) << 20, block),
                    _ => Hint::default(),
                };
                coded = encode(block, &hint, Codes::Best);
                best[0] = best[0].min(start.elapsed().as_secs_f64());
                let start = Instant::now();
                if let Some(coded) = &coded {
                    decode(coded, &mut out[..block.len()]).unwrap();
                }
                best[1] = best[1].min(start.elapsed().as_secs_f64());
            }
            refused += usize::from(coded.is_none());
            size += coded.map_or(block.len(), |coded| coded.len());
            today += zstd::bulk::compress(block, 1).unwrap().len();
            times = [times[0] + best[0], times[1] + best[1]];
        }
        let share = |bytes| 100.0 * bytes as f64 / file.len() as f64;
        let [encode, decode] = times.map(|seconds| file.len() as f64 / seconds / 1e6);
        let name = path.rsplit('/').next().unwrap();
        println!(
            "{name:26} {:6.2}%  zstd {:5.1}%  encode and check {encode:6.0}  decode {decode:6.0} MB/s  {refused} refused",
            share(size),
            share(today)
        );
    }
}

//! `decoded CACHE_FOLDER PICTURE...`: reading from a cache of coded blocks, and from one whose blocks
//! were decoded and sealed again as they are. Both are hashed and decrypted on every read.
use std::path::Path;
use std::time::Instant;

use rushes_cache::{Cache, Class};
use rushes_format::{Sealer, StudioSecret};
use rushes_picture::{Hint, Recognised, recognise};

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    stat.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let sealer = Sealer::new(StudioSecret([1; 32]));
    for kind in ["coded", "decoded"] {
        let folder = Path::new(&arguments[0]).join(kind);
        let cache = Cache::open(&folder, 8 << 30).unwrap();
        let (mut entries, mut plain, mut stored, mut filling) = (Vec::new(), 0.0, 0.0, 0.0);
        for path in &arguments[1..] {
            let file = std::fs::read(path).unwrap();
            let read =
                &mut |at: u64, length| Some(file.get(at as usize..)?.get(..length)?.to_vec());
            let Recognised::Picture(picture) = recognise(read) else { panic!("{path}") };
            for (index, bytes) in (0..).zip(file.chunks(1 << 20)) {
                let (mut block, mut entry) =
                    sealer.seal_data_hinted(bytes, &picture.hint(index << 20, bytes));
                let start = cpu_seconds();
                if kind == "decoded" {
                    (block, entry) = sealer
                        .seal_data_hinted(&entry.open_data(&block).unwrap(), &Hint::default());
                }
                cache.put(&block, Class::Read).unwrap();
                filling += cpu_seconds() - start;
                (plain, stored) = (plain + bytes.len() as f64, stored + block.bytes().len() as f64);
                entries.push((block.id(), entry));
            }
        }
        let gigabytes = plain / 1e9;
        println!(
            "{kind}: holds {:.2} plain bytes a byte; filling {:.2} CPU s/GB",
            plain / stored,
            filling / gigabytes
        );
        for threads in [1, 4, 1, 4, 1, 4] {
            let start = Instant::now();
            let cpu: f64 = std::thread::scope(|scope| {
                let parts = entries.chunks(entries.len().div_ceil(threads)).map(|part| {
                    scope.spawn(|| {
                        for (id, entry) in &*part {
                            entry.open_data(&cache.get(*id).unwrap()).unwrap();
                        }
                        cpu_seconds()
                    })
                });
                parts.collect::<Vec<_>>().into_iter().map(|part| part.join().unwrap()).sum()
            });
            let speed = gigabytes / start.elapsed().as_secs_f64();
            println!("  {threads} threads: {speed:.2} GB/s, {:.2} CPU s/GB", cpu / gigabytes);
        }
        std::fs::remove_dir_all(folder).unwrap();
    }
}

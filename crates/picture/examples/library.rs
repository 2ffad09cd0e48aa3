//! pco on the channels of 10-bit DPX (big-endian), 16-bit RGB (big-endian) or half EXR, in blocks
//! of 1 MiB. Unpacking is not timed.
use std::time::Instant;

fn main() {
    for path in std::env::args().skip(1) {
        let file = std::fs::read(&path).unwrap();
        let (mut size, mut times) = (0, [0.0; 2]);
        for block in file.chunks(1 << 20) {
            let halves = block.as_chunks().0.iter().copied();
            let words = block.as_chunks().0.iter().map(|&word| u32::from_be_bytes(word));
            let planes: Vec<Vec<u16>> = if path.ends_with(".exr") {
                vec![halves.map(u16::from_le_bytes).collect()]
            } else if file[803] == 10 {
                [2, 12, 22]
                    .map(|at| words.clone().map(|word| (word >> at) as u16 & 1023).collect())
                    .into()
            } else {
                [0, 1, 2]
                    .map(|at| halves.clone().skip(at).step_by(3).map(u16::from_be_bytes).collect())
                    .into()
            };
            for plane in planes {
                let start = Instant::now();
                let coded = pco::standalone::simple_compress(&plane, &Default::default()).unwrap();
                times[0] += start.elapsed().as_secs_f64();
                let start = Instant::now();
                assert!(pco::standalone::simple_decompress::<u16>(&coded).unwrap() == plane);
                times[1] += start.elapsed().as_secs_f64();
                size += coded.len();
            }
        }
        let [encode, decode] = times.map(|seconds| file.len() as f64 / seconds / 1e6);
        let share = 100.0 * size as f64 / file.len() as f64;
        println!("{path:26} {share:6.2}%  encode {encode:6.0}  decode {decode:6.0} MB/s");
    }
}

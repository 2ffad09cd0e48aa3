use std::path::Path;

use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::description::Image;
use crate::layout::{Field, Layout, Role, Segment, Word};
use crate::predict::{Plane, Predictor, Source, Tap};
use crate::processor::Processor;
use crate::weigh::MAX_TAPS;
use crate::{Codes, Hint, Malformed, Recognised, decode, encode, recognise};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures");

const ENDINGS: [(Codes, &str); 2] = [(Codes::Huffman, "coded"), (Codes::Rice, "rice.coded")];

fn fixture(name: &str) -> Vec<u8> {
    std::fs::read(Path::new(FIXTURES).join(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
}

fn pictures() -> Vec<(String, Vec<u8>)> {
    let names = std::fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().file_name());
    let names = names.map(|name| name.into_string().unwrap());
    let mut names: Vec<_> = names
        .filter(|name| ![".coded", ".md", ".block"].iter().any(|end| name.ends_with(end)))
        .collect();
    names.sort();
    assert!(names.len() >= 18);
    names.into_iter().map(|name| (name.clone(), fixture(&name))).collect()
}

fn recognised(file: &[u8]) -> Recognised {
    recognise(&mut |at, length| Some(file.get(at as usize..)?.get(..length)?.to_vec()))
}

fn hint(file: &[u8], start: usize, end: usize) -> Hint {
    match recognised(file) {
        Recognised::Picture(picture) => picture.hint(start as u64, &file[start..end]),
        _ => Hint::default(),
    }
}

fn assert_decodes(coded: &[u8], block: &[u8], what: &str) {
    for processor in Processor::all() {
        let mut decoded: Vec<u8> = block.iter().map(|byte| !byte).collect();
        assert_eq!(
            decode::decode(processor, coded, &mut decoded),
            Some(()),
            "{what}, {processor:?}"
        );
        assert!(decoded == block, "{what}, {processor:?}");
    }
}

/// Without the writer's own check, which would hide a fault by declining the block.
fn coded_alike_by_all(block: &[u8], hint: &Hint, what: &str) -> Option<Vec<u8>> {
    let [.., best] = [Codes::Huffman, Codes::Rice, Codes::Best].map(|codes| {
        let plain = encode::encode(Processor::Plain, block, hint, codes);
        for processor in Processor::all() {
            assert!(
                encode::encode(processor, block, hint, codes) == plain,
                "{what}, {processor:?}"
            );
        }
        plain.inspect(|coded| assert_decodes(coded, block, what))
    });
    best
}

#[test]
fn blocks_coded_by_earlier_releases_decode() {
    for (name, file) in pictures() {
        for (codes, ending) in ENDINGS {
            let path = Path::new(FIXTURES).join(format!("{name}.{ending}"));
            if std::env::var_os("RUSHES_ADD_FIXTURES").is_some() && !path.exists() {
                std::fs::write(path, encode(&file, &hint(&file, 0, file.len()), codes).unwrap())
                    .unwrap();
            }
            assert_decodes(&fixture(&format!("{name}.{ending}")), &file, &name);
        }
    }
}

#[test]
fn huffman_codes_are_written_as_the_last_release_wrote_them() {
    let code = |(_, file): (_, Vec<u8>)| encode(&file, &hint(&file, 0, file.len()), Codes::Huffman);
    let bytes = pictures().into_iter().flat_map(code).flatten();
    let sum = bytes.fold(0_u64, |sum, byte| sum.wrapping_mul(1_000_003) ^ u64::from(byte));
    assert_eq!(sum, 0xce0c_644c_13be_9141, "this is not what 01544c6b made");
}

#[test]
fn grain_gets_rice_codes_and_a_clean_picture_huffman_codes() {
    let (header, random) = (fixture("ff-10be.dpx"), &mut StdRng::seed_from_u64(5));
    for (one_in, expected) in [(1, Codes::Rice), (20, Codes::Huffman)] {
        let mut file = header[..1664].to_vec();
        file[772..780].copy_from_slice(&[0, 0, 2, 0, 0, 0, 1, 0]);
        for _ in 0..512 * 256 {
            let samples = [2, 12, 22].map(|bit| {
                let grain = -8.0 * (random.random::<f64>() / random.random::<f64>()).ln();
                ((500.0 + if random.random_ratio(1, one_in) { grain } else { 0.0 }) as u32) << bit
            });
            file.extend(samples.iter().sum::<u32>().to_be_bytes());
        }
        let hint = hint(&file, 0, file.len());
        let best = coded_alike_by_all(&file, &hint, "grain").unwrap();
        assert!(Some(best) == encode(&file, &hint, expected), "{expected:?}");
    }
}

#[test]
fn padding_that_is_flat_in_most_rows_is_exact_in_all() {
    let (mut file, random) =
        (fixture("ff-10be.dpx")[..1664].to_vec(), &mut StdRng::seed_from_u64(7));
    file[772..780].copy_from_slice(&[0, 0, 1, 0, 0, 0, 1, 0]);
    for row in 0..256_u32 {
        // The flat stretches are of every length from 1 to 20 rows.
        let is_flat = (8 * row + 1).isqrt().pow(2) != 8 * row + 1;
        for x in 0..256 {
            let padding = if is_flat || x < 200 { 1 } else { random.random_range(0..4) };
            file.extend(
                ((row + x + random.random_range(0..8)) * 0x40_1004 + padding).to_be_bytes(),
            );
        }
    }
    for start in [0, 2000, 2500] {
        coded_alike_by_all(&file[start..], &hint(&file, start, file.len()), "padding").unwrap();
    }
}

#[test]
fn blocks_that_use_the_whole_format_decode() {
    let random = &mut StdRng::seed_from_u64(4);
    for number in 0..4 {
        let name = format!("any-{number}.block");
        let path = Path::new(FIXTURES).join(&name);
        let block: Vec<u8> = (0..3000).map(|_| random.random::<u8>() >> (2 * number)).collect();
        let images = [any_image(random, 3000)];
        for (codes, ending) in ENDINGS {
            let coded_path = path.with_added_extension(ending);
            if std::env::var_os("RUSHES_ADD_FIXTURES").is_some() && !coded_path.exists() {
                let coded = encode::encode_images(Processor::Plain, &block, &images, codes);
                std::fs::write(coded_path, coded.unwrap()).unwrap();
                std::fs::write(&path, &block).unwrap();
            }
            assert_decodes(&fixture(&format!("{name}.{ending}")), &fixture(&name), &name);
        }
    }
}

#[test]
fn every_kind_of_picture_gains_on_zstandard() {
    for (name, file) in pictures() {
        let coded = coded_alike_by_all(&file, &hint(&file, 0, file.len()), &name);
        let (ours, theirs) =
            (coded.expect(&name).len(), zstd::bulk::compress(&file, 1).unwrap().len());
        assert!(ours * 100 < theirs * 90, "{name}: {ours} bytes against {theirs}");
    }
}

#[test]
fn a_block_may_start_and_end_anywhere() {
    let mut random = StdRng::seed_from_u64(1);
    for (name, file) in pictures() {
        let coded = (0..20).filter_map(|_| {
            let start = random.random_range(0..file.len() / 2);
            let end = random.random_range(file.len() * 3 / 4..=file.len());
            let what = format!("{name} from {start} to {end}");
            coded_alike_by_all(&file[start..end], &hint(&file, start, end), &what)
        });
        assert!(coded.count() > 0, "{name}");
    }
}

#[test]
fn a_longer_header_changes_no_block_of_pixels() {
    for name in ["oiio-half.exr", "oiio-half-tiled.exr", "oiio-parts.exr"] {
        let short = fixture(name);
        let long = [&short[..8], b"note\0string\0\x03\0\0\0abc", &short[8..]].concat();
        let [short, long] = [short, long].map(|file| {
            let Recognised::Picture(picture) = recognised(&file) else { panic!("{name}") };
            let first = picture.edges()[0] as usize;
            assert_eq!(file[first..first + 4], [0; 4], "the first chunk is not at the edge");
            let start = first + 1001;
            encode(&file[start..], &hint(&file, start, file.len()), Codes::Best).unwrap()
        });
        assert!(short == long, "{name}");
    }
}

#[test]
fn a_header_that_is_not_all_written_is_asked_for_again() {
    for (name, length) in
        [("ff-10be.dpx", 800), ("oiio-half.exr", 100), ("ff-16.tif", 9000), ("ff-8.dpx", 2)]
    {
        assert!(matches!(recognised(&fixture(name)[..length]), Recognised::NotYet), "{name}");
    }
    assert!(matches!(recognised(&fixture("ff-v210.mov")), Recognised::Other));
}

#[test]
fn noise_is_declined_whatever_its_header_says() {
    let mut random = StdRng::seed_from_u64(2);
    for name in ["ff-10be.dpx", "ff-16.tif", "oiio-half.exr", "ff-float.exr", "ff-v210.mov"] {
        let file = fixture(name);
        let noise: Vec<u8> = file.iter().map(|_| random.random()).collect();
        assert_eq!(encode(&noise, &hint(&file, 0, file.len()), Codes::Best), None, "{name}");
    }
}

#[test]
fn coded_bytes_of_the_wrong_length_are_refused() {
    for (_, ending) in ENDINGS {
        let (coded, mut block) =
            (fixture(&format!("ff-10be.dpx.{ending}")), fixture("ff-10be.dpx"));
        for length in 0..coded.len() {
            assert_eq!(decode(&coded[..length], &mut block), Err(Malformed));
        }
        assert_eq!(decode(&[&coded[..], &[0]].concat(), &mut block), Err(Malformed));
        assert_eq!(decode(&coded, &mut block[1..]), Err(Malformed));
        block.push(0);
        assert_eq!(decode(&coded, &mut block), Err(Malformed));
    }
}

/// Blocks are decoded into memory that others have left, so none of that may show through.
#[test]
fn damaged_codes_give_one_outcome_on_every_processor_whatever_the_memory_held() {
    let (mut random, mut accepted_count) = (StdRng::seed_from_u64(6), 0);
    for (name, file) in pictures() {
        for (_, ending) in ENDINGS {
            let sound = fixture(&format!("{name}.{ending}"));
            for round in 0..120 {
                let (mut coded, at) = (sound.clone(), random.random_range(1..sound.len()));
                match round % 3 {
                    0 => coded[at] ^= 1 << random.random_range(0..8),
                    1 => coded.swap(at - 1, at),
                    _ => coded[at.saturating_sub(40)..at].fill([0, 255][round % 2]),
                }
                let outcome = |processor, stale| {
                    let mut block = vec![stale; file.len()];
                    decode::decode(processor, &coded, &mut block).map(|()| block)
                };
                let plain = outcome(Processor::Plain, 0);
                accepted_count += usize::from(plain.is_some());
                for processor in Processor::all() {
                    let is_alike = outcome(processor, 255) == plain;
                    assert!(is_alike, "{name}.{ending}, round {round}, {processor:?}");
                }
            }
        }
    }
    assert!(accepted_count > 500, "{accepted_count}");
}

/// Reaches what no writer chooses today: any fields, any order, and weights that overflow.
#[test]
fn any_layout_with_any_predictors_is_exact_on_every_processor() {
    let random = &mut StdRng::seed_from_u64(3);
    for round in 0..300 {
        let spread = 255 >> random.random_range(0..8);
        let block: Vec<u8> = (0..8000).map(|_| random.random_range(0..=spread)).collect();
        let images = [any_image(random, block.len())];
        for (codes, _) in ENDINGS {
            let plain = encode::encode_images(Processor::Plain, &block, &images, codes);
            for processor in Processor::all() {
                assert!(
                    encode::encode_images(processor, &block, &images, codes) == plain,
                    "round {round}"
                );
            }
            assert_decodes(&plain.unwrap(), &block, &format!("round {round}"));
        }
    }
}

fn any_image(random: &mut StdRng, block_bytes: usize) -> Image {
    let units = random.random_range(2..block_bytes / 50);
    let segments = (0..random.random_range(1..4)).map(|_| {
        let word = Word { bytes: 1 << random.random_range(0..3), big_endian: random.random() };
        let unit_bytes = word.bytes.max(2) * random.random_range(1..6);
        let (mut fields, mut left) = (Vec::new(), unit_bytes * 8);
        while left > 0 {
            let bits = random.random_range(6..24).min(16).min(left);
            fields.push(Field {
                bits,
                is_float: bits == 16 && random.random(),
                role: Role::Filler,
            });
            left -= bits;
        }
        Segment { word, fields, bytes: units * unit_bytes - random.random_range(0..unit_bytes) }
    });
    let layout = Layout::new(segments.collect()).unwrap();
    let mut order: Vec<usize> = (0..layout.fields().count()).collect();
    order.sort_by_cached_key(|_| random.random::<u32>());
    let planes = (0..order.len()).map(|position| {
        let [top, even, odd] = [(); 3].map(|()| any_predictor(random, &order, position));
        Plane { index: order[position], top, inner: [even, odd] }
    });
    let planes = planes.collect();
    let mut edges: Vec<usize> = (0..6).map(|_| random.random_range(0..=block_bytes)).collect();
    edges.sort();
    let pieces = edges.chunks(2).map(|pair| pair[0]..pair[1]).filter(|piece| !piece.is_empty());
    Image {
        phase: random.random_range(0..layout.row_bytes()),
        layout,
        planes,
        pieces: pieces.collect(),
    }
}

fn any_predictor(random: &mut StdRng, order: &[usize], position: usize) -> Predictor {
    let taps = (0..random.random_range(0..=MAX_TAPS)).map(|_| {
        let other = random.random_range(0..order.len());
        let sources = if other < position { 0..4 } else { 1..3 };
        Tap {
            plane: order[other],
            source: Source::ALL[random.random_range(sources)],
            step: random.random_range(-1..=1i8).into(),
            weight: [random.random(), i16::MIN, 1][random.random_range(0..3)],
        }
    });
    Predictor { taps: taps.collect(), bias: random.random(), is_chained: random.random() }
}

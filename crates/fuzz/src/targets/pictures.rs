//! Picture files that lie, and coded blocks from a writer who holds the keys.

use rushes_picture::{Codes, Hint, Recognised, decode, encode, recognise};

use crate::Target;

/// An input is a file.
pub const DPX: Target = Target { name: "dpx", seeds: || files(".dpx"), run: file };
pub const TIFF: Target = Target { name: "tiff", seeds: || files(".tif"), run: file };
pub const EXR: Target = Target { name: "exr", seeds: || files(".exr"), run: file };
pub const V210: Target = Target { name: "v210", seeds: || files(".mov"), run: file };
/// An input is a block's length in two bytes, then its coded bytes.
pub const CODED: Target = Target { name: "coded", seeds: coded_blocks, run: coded };

fn files(ending: &str) -> Vec<Vec<u8>> {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../picture/fixtures"));
    let mut paths: Vec<_> = folder.unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.to_string_lossy().ends_with(ending));
    paths.sort();
    paths.iter().map(|path| std::fs::read(path).unwrap()).collect()
}

/// Most of a file is samples, which no mutation can make wrong. So each input is also tried with
/// a few bytes changed near its ends, where the headers are.
fn file(input: &[u8]) -> bool {
    let mut spoilt = input.to_vec();
    let noise = blake3::hash(input);
    for &[low, high, byte, end] in &noise.as_bytes().as_chunks().0[..3] {
        let at = usize::from(u16::from_le_bytes([low, high])) % 900 % input.len().max(1);
        let at = if end % 4 == 0 { input.len().saturating_sub(at % 200 + 1) } else { at };
        spoilt.get_mut(at).into_iter().for_each(|old| *old = byte);
    }
    is_coded(&spoilt);
    is_coded(input)
}

/// In a build with debug assertions, `encode` panics if its bytes do not decode to the block.
fn is_coded(file: &[u8]) -> bool {
    let header =
        recognise(&mut |at, length| Some(file.get(at as usize..)?.get(..length)?.to_vec()));
    let hint = |start: usize| match &header {
        Recognised::Picture(picture) => picture.hint(start as u64, &file[start..]),
        _ => Hint::default(),
    };
    let [whole, ..] =
        [(0, Codes::Best), (file.len() / 3, Codes::Rice), (file.len() / 4, Codes::Huffman)]
            .map(|(start, codes)| encode(&file[start..], &hint(start), codes));
    whole.is_some()
}

/// The description is taken out of its Zstandard frame, so that mutations reach its fields.
fn coded_blocks() -> Vec<Vec<u8>> {
    let pictures = [".dpx", ".tif", ".exr", ".mov"].into_iter();
    let pairs = pictures.flat_map(|kind| {
        ["coded", "rice.coded"]
            .into_iter()
            .flat_map(move |ending| files(kind).into_iter().zip(files(&format!("{kind}.{ending}"))))
    });
    let seeds = pairs.map(|(file, coded)| {
        let number_bytes =
            |at: usize| coded[at..].iter().position(|&byte| byte < 0x80).unwrap() + 1;
        let length = &coded[..number_bytes(0)];
        let frame = &coded[length.len() + number_bytes(length.len())..];
        let body = match zstd::zstd_safe::find_frame_compressed_size(frame) {
            Ok(bytes) => {
                let description = zstd::decode_all(&frame[..bytes]).unwrap();
                [length, length, &description, &frame[bytes..]].concat()
            }
            Err(_) => coded,
        };
        [&(file.len() as u16).to_le_bytes()[..], &body].concat()
    });
    seeds.collect()
}

fn coded(input: &[u8]) -> bool {
    let Some((length, coded)) = input.split_first_chunk() else { return false };
    // Blocks are decoded into buffers that held others, so no byte may be left as it was.
    let [first, second] = [0, 0xff].map(|filler| {
        let mut block = vec![filler; u16::from_le_bytes(*length).into()];
        decode(coded, &mut block).map(|()| block)
    });
    assert!(first == second);
    first.is_ok()
}

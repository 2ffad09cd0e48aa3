//! Movies whose headers lie. An input is repeated, with zeros between, to fill a few MiB.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use rushes_cutter::{Cutter, Source};
use rushes_format::cut::{DATA_BLOCK_BYTES, MAX_INLINE_BYTES};

use crate::Target;

pub const CUTS: Target = Target { name: "cuts", seeds, run };

const FILE_BYTES: u64 = 5 << 18;
/// As long as a frame of DNxHD 36, and a little sound.
const PERIOD_BYTES: u64 = 188_416 + 2000;

struct Repeated<'a> {
    input: &'a [u8],
    read_bytes: Cell<u64>,
}

impl Source for Repeated<'_> {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        assert!(range.end <= FILE_BYTES);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read_bytes.update(|sum| sum + bytes.len() as u64);
        for copy in (0..range.end).step_by(PERIOD_BYTES as usize) {
            let offsets = copy.max(range.start)..range.end.min(copy + self.input.len() as u64);
            for at in offsets {
                bytes[(at - range.start) as usize] = self.input[(at - copy) as usize];
            }
        }
        Ok(bytes)
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let (mov, mxf) = (&b"\0\0\0\0mdat"[..], &b"\x06\x0e\x2b\x34\x02\x05"[..]);
    let prores = b"\0\x02\0\0icpf\0\x94\0\0";
    let dnx = |id: u32| {
        let raster = [1080_u16.to_be_bytes(), 1920_u16.to_be_bytes()].concat();
        [&b"\0\0\x02\x80\x03"[..], &[0; 19], &raster, &[0; 12], &id.to_be_bytes()].concat()
    };
    let element = b"\x06\x0e\x2b\x34\x01\x02\x01\x01\x0d\x01\x03\x01\x15\x01\x08\x00\x83\x02\0\0";
    vec![
        [mov, prores].concat(),
        [mov, &dnx(1253)].concat(),
        [mxf, element, &dnx(1274)].concat(),
        [mxf, element].concat(),
    ]
}

/// Accepted if frames were found.
fn run(input: &[u8]) -> bool {
    let source = Repeated { input, read_bytes: 0.into() };
    let (mut cutter, mut pieces) = (Cutter::open(&source, FILE_BYTES).unwrap(), 0);
    while let start = cutter.offset()
        && start < FILE_BYTES
    {
        let piece = cutter.cut(&source, FILE_BYTES).unwrap();
        let limit = if start == 0 { MAX_INLINE_BYTES } else { DATA_BLOCK_BYTES };
        assert!(
            piece.start == start
                && (start + 1..=FILE_BYTES.min(start + limit)).contains(&piece.end)
        );
        pieces += 1;
    }
    assert!(pieces <= FILE_BYTES / (16 << 10), "{pieces} pieces");
    assert!(source.read_bytes.get() <= 16 * FILE_BYTES);
    pieces > 5
}

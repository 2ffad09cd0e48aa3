//! QuickTime and ISO 14496-12: the sample tables in a `moov`.

use std::iter::{from_fn, repeat_n};

use crate::Failure::{self, Unexplained};
use crate::track::{Edit, Track, Unit};
use crate::{Index, MAX_INDEX_BYTES, Source, big_endian, max_units};

const MAX_TOP_ATOMS: usize = 64;
const MAX_EDITS: usize = 1024;
const LONG_HEADER_BYTES: u64 = 16;

pub(crate) async fn index(source: &impl Source) -> Result<Index, Failure> {
    let (mut structure, mut moov, mut at) = (Vec::new(), None, 0);
    while at < source.size() {
        let start = source.read(at..at + LONG_HEADER_BYTES).await?;
        let (kind, header, length) = header(&start, source.size() - at).ok_or(Unexplained)?;
        // Programs open a fragmented movie by reading some of every fragment.
        if kind == b"moof" || structure.len() == MAX_TOP_ATOMS {
            return Err(Unexplained);
        } else if kind == b"moov" && moov.is_none() && length <= MAX_INDEX_BYTES {
            moov = Some(source.read(at + header..at + length).await?);
        }
        let is_skipped = matches!(kind, b"mdat" | b"free" | b"skip");
        structure.push(at..at + LONG_HEADER_BYTES.max(if is_skipped { 0 } else { length }));
        at += length;
    }
    let moov = moov.ok_or(Unexplained)?;
    if refers_elsewhere(&moov) {
        return Err(Failure::Reference);
    }
    let tables = Tables::all(&moov).ok_or(Unexplained)?;
    let tracks = tracks(&moov, &tables, source).ok_or(Unexplained)?;
    let mut start_s = None;
    if let Some((at, frame_s)) = tables.iter().find_map(Tables::timecode) {
        let frames = big_endian(&source.read(at..at.saturating_add(4)).await?, 0..4);
        start_s = frames.map(|it| it as f64 * frame_s);
        structure.push(at..at.saturating_add(4));
    }
    Ok(Index { structure, tracks, start_s })
}

/// Each entry of a track's `dref` has a flag that says its media is in this file.
fn refers_elsewhere(moov: &[u8]) -> bool {
    let traks = atoms(moov).filter(|it| it.0 == b"trak");
    let lists = traks.filter_map(|it| find(it.1, &[b"mdia", b"minf", b"dinf", b"dref"])?.get(8..));
    let is_elsewhere = |(_, entry): (_, &[u8])| entry.get(3).is_some_and(|flags| flags & 1 == 0);
    lists.flat_map(atoms).any(is_elsewhere) || find(moov, &[b"rmra"]).is_some()
}

fn tracks(moov: &[u8], tables: &[Tables], source: &impl Source) -> Option<Vec<Track>> {
    let movie_scale = time_scale(find(moov, &[b"mvhd"])?)?;
    let mut edges = Vec::from_iter(tables.iter().flat_map(|it| &it.chunks).copied());
    edges.push(source.size());
    edges.sort_unstable();
    let mut room = max_units(source) as usize;
    let tracks = tables.iter().map(|it| {
        let (units, length_s) = it.units(&edges, room)?;
        room -= units.len();
        units.iter().all(|it| it.bytes.end <= source.size()).then_some(())?;
        Track::new(units, length_s, it.edits(movie_scale, length_s)?)
    });
    tracks.collect()
}

/// An atom's kind, the length of its header, and its whole length, which is within `room`.
fn header(bytes: &[u8], room: u64) -> Option<(&[u8], u64, u64)> {
    let (header, length) = match big_endian(bytes, 0..4)? {
        0 => (8, room),
        1 => (LONG_HEADER_BYTES, big_endian(bytes, 8..16)?),
        length => (8, length),
    };
    (header..=room).contains(&length).then_some((bytes.get(4..8)?, header, length))
}

fn atoms(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    from_fn(move || {
        let (kind, header, length) = header(bytes, bytes.len() as u64)?;
        Some((kind, &bytes.split_off(..length as usize)?[header as usize..]))
    })
}

fn find<'a>(bytes: &'a [u8], path: &[&[u8; 4]]) -> Option<&'a [u8]> {
    path.iter().try_fold(bytes, |bytes, kind| Some(atoms(bytes).find(|it| it.0 == *kind)?.1))
}

/// The rows of a table that follow its version and their count, as fields of these widths.
fn rows<const N: usize>(
    table: &[u8],
    widths: [usize; N],
) -> Option<impl Iterator<Item = [u64; N]>> {
    let (count, row_bytes) = (big_endian(table, 4..8)? as usize, widths.iter().sum());
    let rows = table[8..].get(..count * row_bytes)?.chunks(row_bytes);
    Some(rows.map(move |row| {
        let mut end = 0;
        widths.map(|width| {
            end += width;
            big_endian(row, end - width..end).expect("it is a whole row")
        })
    }))
}

/// Times are twice as wide in an atom's second version.
fn time_bytes(atom: &[u8]) -> usize {
    if atom.first() == Some(&1) { 8 } else { 4 }
}

fn time_scale(header: &[u8]) -> Option<f64> {
    let at = 4 + 2 * time_bytes(header);
    big_endian(header, at..at + 4).filter(|it| *it > 0).map(|it| it as f64)
}

struct Tables<'a> {
    trak: &'a [u8],
    stbl: &'a [u8],
    handler: &'a [u8],
    scale: f64,
    chunks: Vec<u64>,
}

impl<'a> Tables<'a> {
    /// Of the tracks that hold anything, pictures first.
    fn all(moov: &'a [u8]) -> Option<Vec<Self>> {
        let traks = atoms(moov).filter(|it| it.0 == b"trak");
        let mut all: Vec<_> = traks.map(|it| Self::of(it.1)).collect::<Option<_>>()?;
        all.retain(|it| !it.chunks.is_empty());
        all.sort_by_key(|it| it.handler != b"vide");
        Some(all)
    }

    fn of(trak: &'a [u8]) -> Option<Self> {
        let stbl = find(trak, &[b"mdia", b"minf", b"stbl"])?;
        let offsets = |kind, width| rows(find(stbl, &[kind])?, [width]);
        Some(Self {
            trak,
            stbl,
            handler: find(trak, &[b"mdia", b"hdlr"])?.get(8..12)?,
            scale: time_scale(find(trak, &[b"mdia", b"mdhd"])?)?,
            chunks: offsets(b"stco", 4).or_else(|| offsets(b"co64", 8))?.flatten().collect(),
        })
    }

    fn table(&self, kind: &[u8; 4]) -> Option<&'a [u8]> {
        find(self.stbl, &[kind])
    }

    /// Where the first frame's number is, and how long a frame lasts.
    fn timecode(&self) -> Option<(u64, f64)> {
        let entry = find(self.table(b"stsd")?.get(8..)?, &[b"tmcd"])?;
        let scale = big_endian(entry, 16..20).filter(|it| *it > 0)?;
        Some((self.chunks[0], big_endian(entry, 20..24)? as f64 / scale as f64))
    }

    /// With how long they last. `edges` are the starts of every track's chunks, and the file's end.
    fn units(&self, edges: &[u64], room: usize) -> Option<(Vec<Unit>, f64)> {
        let stsz = self.table(b"stsz")?;
        let fixed_size = Some(big_endian(stsz, 4..8)?).filter(|it| *it > 0);
        let mut sizes = rows(&stsz[4..], [4]).into_iter().flatten().flatten();
        let mut clock = Clock { runs: rows(self.table(b"stts")?, [4, 4])?, run: [0; 2], ticks: 0 };
        let delays = self.table(b"ctts").and_then(|it| rows(it, [4, 4])).into_iter().flatten();
        let mut delays = delays.flat_map(|[count, ticks]| repeat_n(ticks as i32, count as usize));
        let keys = self.table(b"stss").and_then(|it| rows(it, [4]));
        let mut keys = keys.map(|it| it.flatten().peekable());
        let mut layouts = rows(self.table(b"stsc")?, [4, 4, 4])?.peekable();
        // Uncompressed sound has a sample for each tick, and is taken a chunk at a time.
        let is_by_chunk = self.handler == b"soun" && fixed_size.is_some();

        let (mut units, mut per_chunk) = (Vec::new(), 0);
        for (number, mut at) in (1..).zip(self.chunks.iter().copied()) {
            while let Some([_, samples, _]) = layouts.next_if(|it| it[0] <= number) {
                per_chunk = samples;
            }
            let (count, samples) = if is_by_chunk { (1, per_chunk) } else { (per_chunk, 1) };
            (units.len() + count as usize <= room).then_some(())?;
            for _ in 0..count {
                let end = match fixed_size.or_else(|| sizes.next())? {
                    // QuickTime's older sound tracks say 1, whatever the size.
                    1 if is_by_chunk => *edges.get(edges.partition_point(|it| *it <= at))?,
                    size => at.checked_add(size * samples)?,
                };
                let ticks = clock.ticks as f64 + f64::from(delays.next().unwrap_or(0));
                let sample = units.len() as u64 + 1;
                let is_key =
                    is_by_chunk || keys.as_mut().is_none_or(|it| it.next_if_eq(&sample).is_some());
                units.push(Unit { bytes: at..end, shown_s: ticks / self.scale, is_key });
                clock.pass(samples)?;
                at = end;
            }
        }
        Some((units, clock.ticks as f64 / self.scale))
    }

    fn edits(&self, movie_scale: f64, length_s: f64) -> Option<Vec<Edit>> {
        const NORMAL_SPEED: u64 = 1 << 16;
        let list = find(self.trak, &[b"edts", b"elst"]).unwrap_or_default();
        let (width, mut edits, mut at_s) = (time_bytes(list), Vec::new(), 0.0);
        for [ticks, from, speed] in rows(list, [width, width, 4]).into_iter().flatten() {
            let is_pause = from >> (8 * width - 1) == 1;
            let lasts_s =
                if ticks == 0 && !is_pause { length_s } else { ticks as f64 / movie_scale };
            if !is_pause {
                (speed == NORMAL_SPEED && edits.len() < MAX_EDITS).then_some(())?;
                edits.push(Edit { span: at_s..at_s + lasts_s, from_s: from as f64 / self.scale });
            }
            at_s += lasts_s;
        }
        if edits.is_empty() {
            edits.push(Edit { span: 0.0..length_s, from_s: 0.0 });
        }
        Some(edits)
    }
}

/// Goes through `stts`, whose rows are a number of samples and the ticks that each lasts.
struct Clock<R> {
    runs: R,
    run: [u64; 2],
    ticks: u64,
}

impl<R: Iterator<Item = [u64; 2]>> Clock<R> {
    fn pass(&mut self, mut samples: u64) -> Option<()> {
        while samples > 0 {
            if self.run[0] == 0 {
                self.run = self.runs.next()?;
            }
            let passed = samples.min(self.run[0]);
            self.ticks = self.ticks.checked_add(passed * self.run[1])?;
            self.run[0] -= passed;
            samples -= passed;
        }
        Some(())
    }
}

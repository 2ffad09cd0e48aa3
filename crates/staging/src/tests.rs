//! Random edits against a plain byte vector, then the cases that the model cannot see.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use rushes_format::{BlockId, FileRef, Sealer, StudioSecret, VerifiedBlock};
use tempfile::TempDir;

use crate::stored::StoredFiles;
use crate::{BlockSink, BlockSource, Draft, Piece, Snapshot, Spooling, Staging};

const MIB: u64 = 1 << 20;
const PIECE_BYTES: usize = 400_000;

#[derive(Clone, Default)]
struct Store {
    blocks: Arc<Mutex<HashMap<BlockId, VerifiedBlock>>>,
    added_bytes: Arc<AtomicUsize>,
    fetched_bytes: Arc<AtomicUsize>,
}

impl BlockSource for Store {
    async fn fetch(&self, id: BlockId) -> io::Result<VerifiedBlock> {
        let block = self.blocks.lock().get(&id).cloned().ok_or(io::ErrorKind::NotFound)?;
        self.fetched_bytes.fetch_add(block.bytes().len(), SeqCst);
        Ok(block)
    }
}

impl BlockSink for Store {
    async fn add(&mut self, block: VerifiedBlock) -> io::Result<()> {
        self.added_bytes.fetch_add(block.bytes().len(), SeqCst);
        self.blocks.lock().insert(block.id(), block);
        Ok(())
    }
}

impl Store {
    async fn seal(&self, snapshot: &Snapshot) -> FileRef {
        snapshot.seal(&sealer(), self, &mut self.clone()).await.unwrap()
    }

    /// Returns whether there was anything to free.
    async fn free(&self, draft: &Draft) -> bool {
        let Some(part) = draft.oldest_part() else { return false };
        draft.take_from_store(&part, self.seal(&part).await).unwrap();
        true
    }

    async fn bytes(&self, pieces: io::Result<Vec<Piece>>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for piece in pieces.unwrap() {
            let start = bytes.len();
            match piece {
                Piece::Bytes(piece) => bytes.extend_from_slice(&piece),
                Piece::Zeros(len) => bytes.resize(start + len as usize, 0),
                Piece::Stored { file, offset, len } => {
                    bytes.resize(start + len as usize, 0);
                    StoredFiles::new(self).read(file, offset, &mut bytes[start..]).await.unwrap();
                }
            }
        }
        bytes
    }

    async fn content(&self, snapshot: &Snapshot) -> Vec<u8> {
        self.bytes(snapshot.read(0, u64::MAX)).await
    }

    /// Bytes added and fetched since the last call.
    fn traffic(&self) -> (u64, u64) {
        (self.added_bytes.swap(0, SeqCst) as u64, self.fetched_bytes.swap(0, SeqCst) as u64)
    }
}

fn sealer() -> Sealer {
    Sealer::new(StudioSecret([7; 32]))
}

fn seal_at_once(content: &[u8]) -> FileRef {
    rushes_cutter::seal_source(&sealer(), &content, content.len() as u64, drop).unwrap()
}

fn started() -> (TempDir, Staging) {
    let folder = TempDir::new().unwrap();
    let staging = Staging::open(folder.path()).unwrap();
    staging.finish_recovery().unwrap();
    (folder, staging)
}

fn noise(rng: &mut StdRng, len: u64) -> Vec<u8> {
    let mut bytes = vec![0; len as usize];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Sizes of every magnitude, often on or beside a boundary of the cutting.
fn size(rng: &mut StdRng) -> u64 {
    match rng.random_range(0..4) {
        0 => rng.random_range(0..64),
        1 => rng.random_range(0..300_000),
        2 => rng.random_range(0..3 * MIB),
        _ => {
            [64 << 10, 120 << 10, MIB, 2 * MIB][rng.random_range(0..4)] + rng.random_range(0..3) - 1
        }
    }
}

fn overwrite(model: &mut Vec<u8>, offset: u64, data: &[u8]) {
    if !data.is_empty() {
        let end = offset as usize + data.len();
        model.resize(end.max(model.len()), 0);
        model[offset as usize..end].copy_from_slice(data);
    }
}

fn window(model: &[u8], offset: u64, len: u64) -> std::ops::Range<usize> {
    (offset as usize).min(model.len())..((offset + len) as usize).min(model.len())
}

async fn check_random_edits(seed: u64, is_short_of_disk: bool) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let ((folder, staging), store) = (started(), Store::default());
    let mut saves = vec![(Snapshot::default(), Vec::new())];
    let (mut draft, mut model) = (staging.draft(0, &saves[0].0), Vec::new());
    let mut freeing = None;
    for step in 1..60 {
        // Whatever a program does can come between the two halves of freeing.
        if is_short_of_disk && rng.random() {
            staging.limit_spools(size(rng));
            match freeing.take() {
                None => freeing = draft.oldest_part().map(|part| (draft.clone(), part)),
                Some((draft, part)) => {
                    draft.take_from_store(&part, store.seal(&part).await).unwrap()
                }
            }
        }
        let (offset, len) = (size(rng), size(rng));
        let (earlier, earlier_model) = saves[rng.random_range(0..saves.len())].clone();
        match rng.random_range(0..14) {
            0..5 => {
                let offset = if rng.random_ratio(1, 4) { model.len() as u64 } else { offset };
                let data = noise(rng, len);
                // In pieces, as a stream of appends is.
                for (at, piece) in (offset..).step_by(PIECE_BYTES).zip(data.chunks(PIECE_BYTES)) {
                    if draft.accept(at, piece).unwrap() != Spooling::Arranged && rng.random() {
                        draft.spool_held();
                    }
                }
                overwrite(&mut model, offset, &data);
            }
            5 => {
                draft.set_len(offset + len).unwrap();
                model.resize((offset + len) as usize, 0);
            }
            6 => {
                draft.punch_hole(offset, len).unwrap();
                let window = window(&model, offset, len);
                model[window].fill(0);
            }
            7 => {
                let (source, bytes) = match rng.random() {
                    true => (earlier, earlier_model),
                    false => (draft.excerpt(0, u64::MAX), model.clone()),
                };
                let (to, len) = (if rng.random() { offset } else { size(rng) }, 2 * len);
                let data = &bytes[window(&bytes, offset, len)];
                assert_eq!(draft.copy_from(&source, offset, to, len).unwrap(), data.len() as u64);
                overwrite(&mut model, to, data);
            }
            8 | 9 => saves.push((draft.snapshot().unwrap(), model.clone())),
            10 => saves.push((Snapshot::stored(store.seal(&earlier).await), earlier_model)),
            11 => drop(draft.seal_settled(draft.revision(), &sealer(), &mut store.clone()).await),
            12 => (draft, model) = (staging.draft(step, &earlier), earlier_model),
            _ => {
                let read = store.bytes(draft.read(offset, len)).await;
                assert!(read == model[window(&model, offset, len)], "seed {seed}, step {step}");
            }
        }
    }

    // A second opening of the folder sees what a start after a crash would.
    let _ = draft.accept(1, b"last").unwrap();
    overwrite(&mut model, 1, b"last");
    draft.spool_held();
    let restarted = Staging::open(folder.path()).unwrap();
    let recovered = restarted.recover(draft.id()).unwrap().unwrap();
    assert!(store.content(&recovered.snapshot().unwrap()).await == model, "seed {seed}");
    saves.push((draft.snapshot().unwrap(), model));
    for (snapshot, model) in &saves {
        let decoded = restarted.decode(&snapshot.encode()).unwrap();
        assert!(!decoded.complete_checksums().unwrap(), "seed {seed}: bytes with no checksum");
        let sealed = Snapshot::stored(store.seal(snapshot).await);
        let checked = Snapshot::stored(store.seal(&decoded).await);
        assert_eq!(sealed.as_stored(), checked.as_stored(), "seed {seed}: it depends on the memo");
        for form in [snapshot, &decoded, &sealed, &checked] {
            assert!(store.content(form).await == *model, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn drafts_snapshots_records_and_sealed_files_all_match_a_plain_vector() {
    for seed in 0..40 {
        check_random_edits(seed, false).await;
    }
}

#[tokio::test]
async fn so_they_do_while_their_disk_is_being_freed() {
    for seed in 0..40 {
        check_random_edits(seed, true).await;
    }
}

#[tokio::test]
async fn s14_a_long_write_takes_a_window_of_disk_and_sends_its_bytes_about_once() {
    for (seed, seals_early) in [(0, true), (1, true), (2, false)] {
        let rng = &mut StdRng::seed_from_u64(seed);
        let ((folder, staging), mut store) = (started(), Store::default());
        let mut content = if seed == 0 { noise(rng, 32 * MIB) } else { movie(rng) };
        staging.limit_spools(4 * MIB);
        let draft = staging.draft(1, &Snapshot::default());
        for piece in content.chunks(PIECE_BYTES) {
            draft.write(draft.len(), piece).unwrap();
            if seals_early {
                draft.seal_settled(draft.revision(), &sealer(), &mut store).await.unwrap();
            }
            while staging.spooled_bytes() > 10 * MIB {
                assert!(store.free(&draft).await, "seed {seed}");
            }
        }
        draft.write(8, b"size").unwrap();
        overwrite(&mut content, 8, b"size");
        let saved = Snapshot::stored(store.seal(&draft.snapshot().unwrap()).await);
        let (added, fetched) = store.traffic();
        let allowance = content.len() as u64 / 8;
        assert!(added < content.len() as u64 + allowance, "seed {seed}: {added} added");
        assert!(fetched < allowance, "seed {seed}: {fetched} fetched");
        let recovered = Staging::open(folder.path()).unwrap().recover(1).unwrap().unwrap();
        for form in [saved, recovered.snapshot().unwrap()] {
            assert!(store.content(&form).await == content, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn s10_a_small_edit_of_a_huge_file_moves_one_block_and_a_copy_moves_none() {
    let ((_folder, staging), store) = (started(), Store::default());
    let draft = staging.draft(1, &Snapshot::default());
    draft.write(0, &noise(&mut StdRng::seed_from_u64(1), 2 * MIB)).unwrap();
    let clip = Snapshot::stored(store.seal(&draft.snapshot().unwrap()).await);
    let draft = staging.draft(2, &clip);
    for number in 2..3000 {
        draft.copy_from(&clip, MIB, number * MIB, MIB).unwrap();
    }
    let huge = store.seal(&draft.snapshot().unwrap()).await;
    store.traffic();

    let edit = staging.draft(3, &Snapshot::stored(huge));
    edit.write(1500 * MIB + 5, &[1; 4096]).unwrap();
    assert_eq!(store.traffic(), (0, 0));
    store.seal(&edit.snapshot().unwrap()).await;
    let (added, fetched) = store.traffic();
    assert!(added < MIB * 5 / 4 && fetched < MIB * 5 / 4, "{added} added, {fetched} fetched");

    let copy = staging.draft(4, &Snapshot::default());
    for offset in (0..huge.size).step_by(1 << 30) {
        copy.copy_from(&Snapshot::stored(huge), offset, offset, 1 << 30).unwrap();
    }
    assert_eq!(store.seal(&copy.snapshot().unwrap()).await, huge);
    assert_eq!(store.traffic(), (0, 0));
}

#[tokio::test]
async fn blocks_sealed_while_writing_are_not_sealed_again_unless_they_change() {
    let ((_folder, staging), store) = (started(), Store::default());
    let mut content = noise(&mut StdRng::seed_from_u64(2), 8 * MIB);
    let draft = staging.draft(1, &Snapshot::default());
    draft.write(0, &content).unwrap();
    draft.seal_settled(draft.revision(), &sealer(), &mut store.clone()).await.unwrap();
    assert!(store.traffic().0 > 6 * MIB);

    draft.write(3 * MIB, b"patch").unwrap();
    overwrite(&mut content, 3 * MIB, b"patch");
    assert_eq!(store.seal(&draft.snapshot().unwrap()).await, seal_at_once(&content));
    assert!(store.traffic().0 < MIB * 9 / 4, "the patched block, the last one and the root");
}

/// As each block arrives, the draft's program wakes and writes a byte more.
struct Interrupting<'a>(&'a Draft, Store);

impl BlockSink for Interrupting<'_> {
    async fn add(&mut self, block: VerifiedBlock) -> io::Result<()> {
        self.0.write(self.0.len(), b"x").unwrap();
        self.1.add(block).await
    }
}

#[tokio::test]
async fn a_writer_that_goes_on_while_its_last_blocks_are_sealed_has_none_passed_over() {
    let ((_folder, staging), mut store) = (started(), Store::default());
    let (draft, rng) = (staging.draft(1, &Snapshot::default()), &mut StdRng::seed_from_u64(3));
    for end in [24 * MIB, 48 * MIB] {
        draft.write(draft.len(), &noise(rng, end - 1000 - draft.len())).unwrap();
        let mut sink = Interrupting(&draft, store.clone());
        draft.seal_settled(draft.revision(), &sealer(), &mut sink).await.unwrap();
    }
    draft.seal_settled(draft.revision(), &sealer(), &mut store).await.unwrap();
    let early = store.traffic().0;
    let least = draft.len() - rushes_cutter::REACH_BYTES - rushes_format::cut::HEAD_BYTES;
    assert!(early >= least, "{early} of {} bytes went early", draft.len());
    store.seal(&draft.snapshot().unwrap()).await;
    assert!(early + store.traffic().0 < draft.len() + MIB / 4, "a block was sent twice");
}

/// A MOV as ffmpeg writes it: a length to be patched, then frames with sound between them.
fn movie(rng: &mut StdRng) -> Vec<u8> {
    let mut movie = b"\0\0\0\x08wide\0\0\0\0mdat".to_vec();
    for _ in 0..40 {
        let len = rng.random_range(50_000..3 * MIB / 2);
        movie.extend((len as u32 + 12).to_be_bytes());
        movie.extend(b"icpf\0\x94\0\0");
        let sound = [0, 6000, 40_000][rng.random_range(0..3)];
        movie.extend(noise(rng, len + sound));
    }
    movie
}

#[tokio::test]
async fn the_same_bytes_give_the_same_blocks_however_they_are_written() {
    for seed in 0..8 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let ((_folder, staging), mut store) = (started(), Store::default());
        let mut content = if seed % 2 == 0 { movie(rng) } else { noise(rng, 30 * MIB) };
        let draft = staging.draft(1, &Snapshot::default());
        while let start = draft.len() as usize
            && start < content.len()
        {
            let end = content.len().min(start + size(rng) as usize);
            draft.write(start as u64, &content[start..end]).unwrap();
            while draft.seal_settled(draft.revision(), &sealer(), &mut store).await.unwrap() {}
        }
        let early = store.traffic().0;
        assert!(early > content.len() as u64 - 3 * MIB, "seed {seed}: {early} bytes went early");

        draft.write(8, b"size").unwrap();
        overwrite(&mut content, 8, b"size");
        let file = store.seal(&draft.snapshot().unwrap()).await;
        assert!(store.traffic().0 < 3 * MIB, "seed {seed}");
        assert_eq!(file, seal_at_once(&content), "seed {seed}");

        let (at, patch) = (rng.random_range(0..content.len() as u64 - 4096), noise(rng, 4096));
        let edit = staging.draft(2, &Snapshot::stored(file));
        edit.write(at, &patch).unwrap();
        overwrite(&mut content, at, &patch);
        let edited = store.seal(&edit.snapshot().unwrap()).await;
        let (added, fetched) = store.traffic();
        assert!(added.max(fetched) < MIB * 5 / 4, "seed {seed}: {added} added, {fetched} fetched");
        assert!(store.content(&Snapshot::stored(edited)).await == content, "seed {seed}");
    }
}

#[tokio::test]
async fn pixels_sealed_early_are_sealed_again_if_their_header_changes() {
    let ((_folder, staging), mut store) = (started(), Store::default());
    let mut dpx = vec![0; 2048];
    for (at, field) in [(0, &b"SDPX\0\0\x08\0"[..]), (770, &[0, 1]), (800, &[50, 0, 0, 10, 0, 1])] {
        overwrite(&mut dpx, at, field);
    }
    let raster = |width: u32| [width.to_be_bytes(), ((1 << 20) / width).to_be_bytes()].concat();
    overwrite(&mut dpx, 772, &raster(512));
    let grain = noise(&mut StdRng::seed_from_u64(8), MIB).into_iter().map(|it| u32::from(it % 16));
    let grey = (0_u32..).zip(grain).map(|(at, grain)| at % 512 + grain);
    dpx.extend(grey.flat_map(|grey| (grey * 0x0040_1004).to_be_bytes()));
    let (draft, before) = (staging.draft(1, &Snapshot::default()), seal_at_once(&dpx));
    draft.write(0, &dpx).unwrap();
    draft.seal_settled(draft.revision(), &sealer(), &mut store).await.unwrap();
    assert_eq!(store.seal(&draft.snapshot().unwrap()).await, before);

    draft.write(772, &raster(1024)).unwrap();
    overwrite(&mut dpx, 772, &raster(1024));
    assert_eq!(store.seal(&draft.snapshot().unwrap()).await, seal_at_once(&dpx));
    let blocks = store.blocks.lock().len();
    assert!(blocks >= 10, "only {blocks} blocks, so the header gave no hint");
}

#[tokio::test]
async fn appended_lines_store_little_whether_or_not_their_base_has_been_sealed() {
    for (first_bytes, sealed_every) in
        [(1_500_000, 1), (1_500_000, 300), (100_000, 1), (100_000, 7)]
    {
        let rng = &mut StdRng::seed_from_u64(7);
        let ((_folder, staging), store) = (started(), Store::default());
        let mut log = noise(rng, first_bytes);
        let (file, blocks) = sealer().seal_file(&log);
        store.blocks.lock().extend(blocks.into_iter().map(|block| (block.id(), block)));
        let stored = || store.blocks.lock().values().map(|it| it.bytes().len()).sum::<usize>();
        let (before, mut base) = (stored(), Snapshot::stored(file));
        for number in 1..=300 {
            let (draft, line) = (staging.draft(number, &base), noise(rng, 80));
            draft.write(draft.len(), &line).unwrap();
            log.extend(line);
            base = draft.snapshot().unwrap();
            let sealed = Snapshot::stored(store.seal(&base).await);
            if number % sealed_every == 0 {
                base = sealed;
            }
        }
        assert!(stored() - before < 1_500_000, "{first_bytes}: {} stored", stored() - before);
        assert!(store.content(&base).await == log);
    }
}

/// The save in `record` seals as it is, and not with a bit flipped at any one of `offsets`.
async fn assert_damage_is_noticed(folder: &TempDir, record: &[u8], offsets: &[u64]) {
    let (store, path) = (Store::default(), folder.path().join("1-0.spool"));
    let sound = std::fs::read(&path).unwrap();
    for altered in offsets.iter().map(Some).chain([None]) {
        let mut bytes = sound.clone();
        altered.inspect(|&&at| bytes[at as usize] ^= 1);
        std::fs::write(&path, bytes).unwrap();
        let queued = Staging::open(folder.path()).unwrap().decode(record).unwrap();
        let sealed = queued.seal(&sealer(), &store, &mut store.clone()).await;
        let draft = Staging::open(folder.path()).unwrap().draft(2, &queued);
        let read = [queued.read(0, queued.len()), draft.read(0, queued.len())];
        for failure in read.map(Result::err).into_iter().chain([sealed.err()]) {
            let failure = failure.map(|error| error.kind());
            assert_eq!(failure, altered.and(Some(io::ErrorKind::InvalidData)), "{altered:?}");
        }
        assert!(queued.into_remains().read(0, u64::MAX).is_ok());
    }
}

#[tokio::test]
async fn a_save_that_the_disk_has_altered_is_not_sealed() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    for chunk in noise(&mut StdRng::seed_from_u64(4), 6 * MIB).chunks(100_000) {
        draft.write(draft.len(), chunk).unwrap();
    }
    draft.write(8, b"a patched header").unwrap();
    draft.set_len(6 * MIB - 5).unwrap();
    let snapshot = draft.snapshot().unwrap();
    draft.write(6 * MIB, b"appended before the record is made").unwrap();
    assert_damage_is_noticed(&folder, &snapshot.encode(), &[2, 9, 5000, MIB, 6 * MIB - 6]).await;
}

#[tokio::test]
async fn a_save_that_is_altered_just_after_it_was_written_is_not_sealed() {
    let ((folder, staging), store) = (started(), Store::default());
    let draft = staging.draft(1, &Snapshot::default());
    draft.write(0, &noise(&mut StdRng::seed_from_u64(4), MIB)).unwrap();
    let snapshot = draft.snapshot().unwrap();
    let spool = std::fs::File::options().write(true).open(folder.path().join("1-0.spool"));
    std::os::unix::fs::FileExt::write_all_at(&spool.unwrap(), b"rot", 5000).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(50));
    let sealed = snapshot.seal(&sealer(), &store, &mut store.clone()).await;
    for failure in [sealed.err(), snapshot.read(0, MIB).err()] {
        assert_eq!(failure.map(|error| error.kind()), Some(io::ErrorKind::InvalidData));
    }
}

#[tokio::test]
async fn u31_damage_is_noticed_however_lately_the_bytes_were_written_or_checked() {
    let rng = &mut StdRng::seed_from_u64(31);
    for round in 0..12 {
        let ((folder, staging), store) = (started(), Store::default());
        let (draft, mut content) = (staging.draft(1, &Snapshot::default()), vec![0; MIB as usize]);
        for start in (0..40).map(|_| rng.random_range(0..MIB - 70_000)).collect::<Vec<_>>() {
            let bytes = noise(rng, 1 + start % 70_000);
            draft.write(start, &bytes).unwrap();
            content[start as usize..][..bytes.len()].copy_from_slice(&bytes);
        }
        let at = rng.random_range(0..MIB);
        draft.write(at, &[content[at as usize]]).unwrap();
        draft.set_len(MIB).unwrap();
        let mut snapshot = draft.snapshot().unwrap();
        let restarted = (round % 2 == 1).then(|| Staging::open(folder.path()).unwrap());
        restarted.iter().for_each(|it| snapshot = it.decode(&snapshot.encode()).unwrap());
        assert!(store.content(&snapshot).await == content);
        let spool = std::fs::File::options().write(true).open(folder.path().join("1-0.spool"));
        std::os::unix::fs::FileExt::write_all_at(&spool.unwrap(), &[!content[at as usize]], at)
            .unwrap();
        let read = [snapshot.read(at, 1).err(), draft.read(0, MIB).err()];
        let sealed = snapshot.seal(&sealer(), &store, &mut store.clone()).await;
        for failure in read.into_iter().chain([sealed.err()]) {
            assert_eq!(failure.map(|it| it.kind()), Some(io::ErrorKind::InvalidData), "{round}");
        }
    }
}

#[tokio::test]
async fn every_one_of_many_scattered_writes_is_checked() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    for number in (0..6000).rev() {
        draft.write(number * 1000, &[number as u8; 100]).unwrap();
    }
    let record = draft.snapshot().unwrap().encode();
    assert_damage_is_noticed(&folder, &record, &[0, 1_000_050, 5_999_099]).await;
}

#[tokio::test]
async fn a_recovered_draft_is_checked_from_its_recovery_on() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    draft.write(0, &noise(&mut StdRng::seed_from_u64(5), 2 * MIB)).unwrap();
    let restarted = Staging::open(folder.path()).unwrap();
    let recovered = restarted.recover(1).unwrap().unwrap().snapshot().unwrap();
    assert!(recovered.complete_checksums().unwrap() && !recovered.complete_checksums().unwrap());
    assert_damage_is_noticed(&folder, &recovered.encode(), &[0, MIB, 2 * MIB - 1]).await;
}

#[test]
fn spools_stay_until_their_snapshot_is_released_and_its_readers_are_gone() {
    let (folder, staging) = started();
    let files = || std::fs::read_dir(folder.path()).unwrap().count();
    let save = |staging: &Staging, id| {
        let draft = staging.draft(id, &Snapshot::default());
        draft.write(0, &[1; MIB as usize]).unwrap();
        draft.snapshot().unwrap()
    };
    let (kept, orphan) = (save(&staging, 1), save(&staging, 2));
    let record = kept.encode();
    drop((kept.retain(), orphan.retain(), kept, orphan, staging));
    assert_eq!(files(), 2);

    let staging = Staging::open(folder.path()).unwrap();
    let reader = staging.decode(&record).unwrap();
    let retained = reader.retain();
    staging.finish_recovery().unwrap();
    retained.release();
    assert_eq!(files(), 1);
    assert_eq!(reader.read(5, 1).unwrap(), [Piece::Bytes(vec![1].into())]);
    drop(reader);
    assert_eq!(files(), 0);
    assert!(staging.decode(&record).is_err());
}

#[test]
fn a_reused_spool_holds_nothing_of_its_last_file() {
    let (folder, staging) = started();
    staging.draft(1, &Snapshot::default()).write(0, b"another project's").unwrap();
    staging.folder.spares.wait_until_synced();
    let draft = staging.draft(2, &Snapshot::default());
    draft.write(2, b"x").unwrap();
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1);
    let recovered = Staging::open(folder.path()).unwrap().recover(2).unwrap().unwrap();
    assert_eq!(recovered.read(0, 99).unwrap(), [Piece::Bytes("\0\0x".into())]);
}

#[test]
fn s8_a_full_disk_refuses_writes_and_still_finishes_the_save() {
    let (_folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    draft.write(0, b"kept").unwrap();
    staging.set_full(true);
    assert_eq!(draft.write(4, b"more").unwrap_err().raw_os_error(), Some(libc::ENOSPC));
    assert_eq!(draft.snapshot().unwrap().len(), 4);
    assert_eq!(draft.write(u64::MAX, b"x").unwrap_err().raw_os_error(), Some(libc::EFBIG));
}

#[test]
fn a_small_save_needs_no_spool() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    assert_eq!(draft.accept(0, b"small").unwrap(), Spooling::Soon);
    assert_eq!(draft.accept(0, b"S").unwrap(), Spooling::Arranged);
    let record = draft.snapshot().unwrap().encode();
    draft.spool_held();
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    let saved = staging.decode(&record).unwrap().read(0, 9).unwrap();
    assert_eq!(saved, [Piece::Bytes("S".into()), Piece::Bytes("mall".into())]);
}

#[tokio::test]
async fn held_writes_that_cannot_be_spooled_refuse_the_next_write_and_are_still_saved() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    assert_eq!(draft.accept(0, b"answered").unwrap(), Spooling::Soon);
    std::fs::create_dir(folder.path().join("1-0.spool")).unwrap();
    draft.spool_held();
    draft.accept(8, &[1; MIB as usize]).unwrap_err();
    let saved = staging.decode(&draft.snapshot().unwrap().encode()).unwrap();
    assert_eq!(Store::default().content(&saved).await, b"answered");
}

#[test]
fn an_append_is_answered_early_only_into_space_that_is_set_aside() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    let append = || draft.accept(draft.len(), &vec![1; MIB as usize]).unwrap();
    let spool = || std::fs::metadata(folder.path().join("1-0.spool")).unwrap();
    let answers: Vec<_> = (0..20)
        .map(|_| {
            let spooling = append();
            assert!(
                spool().blocks() * 512 >= draft.len() && spool().len() + 4 * MIB >= draft.len()
            );
            spooling
        })
        .collect();
    assert!(answers.contains(&Spooling::Now) && spool().len() < 20 * MIB);
    let _saved = draft.snapshot().unwrap();
    drop(draft);
    assert!(spool().len() == 20 * MIB && spool().blocks() * 512 < 21 * MIB);
}

#[test]
fn w87_a_write_that_leaves_a_gap_gives_back_the_space_that_was_set_aside() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    for mebibyte in [0, 1, 10, 11, 20] {
        draft.write(mebibyte * MIB, &vec![1; MIB as usize]).unwrap();
    }
    let spool = std::fs::metadata(folder.path().join("1-0.spool")).unwrap();
    assert_eq!(spool.len(), 21 * MIB);
    assert!(spool.blocks() * 512 < 7 * MIB, "{} blocks", spool.blocks());
}

#[test]
fn a_start_gives_back_the_space_that_a_crashed_stream_had_set_aside() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::default());
    draft.write(0, &vec![1; MIB as usize]).unwrap();
    std::mem::forget(draft);
    let spool = || std::fs::metadata(folder.path().join("1-0.spool")).unwrap();
    assert!(spool().blocks() * 512 > 4 * MIB);
    let _restarted = Staging::open(folder.path()).unwrap();
    assert!(spool().len() == MIB && spool().blocks() * 512 < 2 * MIB);
}

#[tokio::test]
async fn a_stream_that_is_spooled_and_saved_by_other_threads_loses_nothing() {
    let ((_folder, staging), store) = (started(), Store::default());
    let (draft, rng) = (staging.draft(1, &Snapshot::default()), &mut StdRng::seed_from_u64(6));
    let content = noise(rng, 40 * MIB);
    let records: Vec<_> = std::thread::scope(|scope| {
        let mut saves = Vec::new();
        while let start = draft.len() as usize
            && start < content.len()
        {
            let end =
                content.len().min(start + [16, 200_000, MIB as usize][rng.random_range(0..3)]);
            if draft.accept(start as u64, &content[start..end]).unwrap() != Spooling::Arranged {
                scope.spawn(|| draft.spool_held());
            }
            if rng.random_ratio(1, 12) {
                saves.push((end, scope.spawn(|| draft.snapshot().unwrap().encode())));
            }
        }
        saves.into_iter().map(|(least_len, record)| (least_len, record.join().unwrap())).collect()
    });
    for (least_len, record) in records {
        let saved = store.content(&staging.decode(&record).unwrap()).await;
        assert!(saved.len() >= least_len && content.starts_with(&saved));
    }
    assert!(store.content(&draft.snapshot().unwrap()).await == content);
}

#[test]
fn an_edit_whose_log_was_lost_is_not_taken_for_the_whole_file() {
    let (folder, staging) = started();
    let draft = staging.draft(1, &Snapshot::stored(sealer().seal_file(b"the base").0));
    draft.write(4, b"edit").unwrap();
    std::fs::remove_file(folder.path().join("1.changes")).unwrap();
    assert!(Staging::open(folder.path()).unwrap().recover(1).unwrap().is_none());
}

#[tokio::test]
async fn w102_the_records_of_a_log_grow_with_its_lines_and_not_with_their_square() {
    for reopens in [true, false] {
        let (rng, (_folder, staging)) = (&mut StdRng::seed_from_u64(1), started());
        let (mut draft, mut log) = (staging.draft(1, &Snapshot::default()), Vec::new());
        let (mut queue, mut record_bytes) = (Vec::new(), 0);
        for number in 2..2002 {
            let line = noise(rng, 25);
            let _ = draft.accept(draft.len(), &line).unwrap();
            log.extend(line);
            let save = draft.snapshot().unwrap();
            draft.note_recorded(save.revision());
            record_bytes += save.encode().len() as u64;
            if reopens {
                draft = staging.draft(number, &staging.decode(&save.encode()).unwrap());
            }
            queue.push(save);
        }
        assert!(record_bytes + staging.spooled_bytes() < 6 * MIB, "{record_bytes}");
        for (count, save) in (1..).zip(&queue).step_by(37) {
            assert!(Store::default().content(save).await == log[..25 * count]);
        }
    }
}

#[test]
fn w95_a_log_that_never_reached_the_disk_hides_no_first_spool() {
    for left in [&[][..], &[0; 4096]] {
        let (folder, staging) = started();
        let draft = staging.draft(1, &Snapshot::default());
        draft.write(0, b"take").unwrap();
        draft.set_len(100).unwrap();
        std::fs::write(folder.path().join("1.changes"), left).unwrap();
        let recovered = Staging::open(folder.path()).unwrap().recover(1).unwrap();
        assert_eq!(recovered.map(|it| it.len()), Some(4));
    }
}

#[test]
fn a_damaged_record_is_an_error_or_a_readable_file_and_never_a_panic() {
    let (rng, (_folder, staging)) = (&mut StdRng::seed_from_u64(3), started());
    let draft = staging.draft(1, &Snapshot::stored(sealer().seal_file(&[1; 5000]).0));
    draft.write(1 << 33, &noise(rng, MIB)).unwrap();
    draft.snapshot().unwrap();
    draft.write(100, b"inline").unwrap();
    let record = draft.snapshot().unwrap().encode();
    let mut accepted = 0;
    for _ in 0..50_000 {
        let mut damaged = record.clone();
        for _ in 0..rng.random_range(1..4) {
            let byte = [rng.random(), 0, 0xff, 0xcf][rng.random_range(0..4)];
            damaged[rng.random_range(0..record.len())] = byte;
        }
        if let Ok(snapshot) = staging.decode(&damaged) {
            accepted += 1;
            for offset in [0, 1 << 33, snapshot.len().saturating_sub(9)] {
                snapshot.read(offset, 4096).unwrap();
            }
        }
    }
    assert!(accepted > 100, "the damage never got past the decoder");
}

#[test]
fn a_stored_record_still_reads() {
    let (_folder, staging) = started();
    let record = hex::decode(STORED_RECORD).unwrap();
    let pieces = staging.decode(&record).unwrap().read(0, 99).unwrap();
    assert_eq!(pieces, [Piece::Zeros(2), Piece::Bytes("hi".into()), Piece::Zeros(3)]);
}

const STORED_RECORD: &str = "0182a36c656e07a7657874656e74739183a5737461727402a36c656e02\
                             a6736f7572636581a6496e6c696e65c4026869";

#[test]
fn a_draft_refuses_more_pieces_than_a_record_can_hold() {
    let folder = tempfile::tempdir().unwrap();
    let staging = Staging::open(folder.path()).unwrap();
    let draft = staging.draft(1, &Snapshot::default());
    draft.write(0, b"x").unwrap();
    let byte = draft.excerpt(0, 1).extents.iter().next().unwrap().clone();
    let mut pieces = crate::extents::Extents::default();
    for start in 0..crate::draft::MAX_EXTENTS as u64 {
        pieces.put(crate::extents::Extent { start, ..byte.clone() });
    }
    let pieces = Snapshot::detached(pieces);
    let full = staging.draft(2, &pieces);
    let refusals = [
        full.write(1 << 30, b"z"),
        full.accept(1 << 30, b"z").map(drop),
        full.punch_hole(5, 1),
        draft.copy_from(&pieces, 0, 1, pieces.len()).map(drop),
    ];
    assert_eq!(refusals.map(|it| it.unwrap_err().raw_os_error()), [Some(libc::EFBIG); 4]);
}

mod growing {
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn within_a_run_each_snapshot_begins_with_the_last_and_seals_as_it_would_alone() {
        for seed in 0..8 {
            let ((_folder, staging), store) = (started(), Store::default());
            let (mut dice, draft) = (StdRng::seed_from_u64(seed), growing_draft(&staging));
            let (mut model, mut last, mut whole_runs) =
                (Vec::new(), (None, Vec::new()), Vec::new());
            staging.limit_spools(4 * MIB);
            for _ in 0..60 {
                let data = noise(&mut dice, 600_000);
                let mut taken = None;
                match dice.random_range(0..20) {
                    0 if !last.1.is_empty() => {
                        whole_runs.push(model.clone());
                        let at = dice.random_range(0..last.1.len());
                        model[at] ^= 1;
                        _ = draft.accept(at as u64, &model[at..=at]).unwrap();
                    }
                    1 => taken = Some(draft.snapshot().unwrap()),
                    2 => _ = store.free(&draft).await,
                    3..10 => taken = draft.checkpoint().unwrap(),
                    _ => {
                        _ = draft.accept(model.len() as u64, &data).unwrap();
                        model.extend(data);
                    }
                }
                let ended = draft.take_ended_runs(taken.as_ref()).unwrap();
                for (at, snapshot) in ended.iter().chain(&taken).enumerate() {
                    let file = store.seal(snapshot).await;
                    assert_eq!(
                        file,
                        store.seal(&staging.decode(&snapshot.encode()).unwrap()).await
                    );
                    let content = store.content(&Snapshot::stored(file)).await;
                    match at < ended.len() {
                        true => assert!(whole_runs.contains(&content), "seed {seed}"),
                        false => assert!(model.starts_with(&content), "seed {seed}"),
                    }
                    assert!(snapshot.run() > last.0 || content.starts_with(&last.1), "seed {seed}");
                    last = (snapshot.run(), content);
                }
            }
            assert!(last.1.len() > model.len() / 2);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_checkpoints_of_a_fast_stream_store_no_block_twice() {
        let ((_folder, staging), store) = (started(), Store::default());
        let (mut dice, draft) = (StdRng::seed_from_u64(1), growing_draft(&staging));
        for _ in 0..20 {
            for _ in 0..20 {
                draft.write(draft.len(), &noise(&mut dice, 300_000)).unwrap();
            }
            store.seal(&draft.checkpoint().unwrap().unwrap()).await;
        }
        store.seal(&draft.snapshot().unwrap()).await;
        assert!(store.traffic().0 < draft.len() * 101 / 100);
    }

    #[test]
    fn a_gap_is_not_shown_and_a_truncation_ends_the_recording() {
        let (_folder, staging) = started();
        let draft = growing_draft(&staging);
        let shown = || draft.checkpoint().unwrap().map(|it| it.len());
        draft.set_len(MIB).unwrap();
        draft.write(0, b"one").unwrap();
        assert_eq!([shown(), shown(), shown()], [None, Some(3), None]);
        draft.write(3, b"two").unwrap();
        draft.set_len(0).unwrap();
        let ended = draft.take_ended_runs(None).unwrap();
        assert_eq!((ended[0].len(), ended[0].run()), (6, Some(0)));
        assert_eq!(draft.snapshot().unwrap().run(), None);
    }

    fn growing_draft(staging: &Staging) -> Draft {
        let draft = staging.draft(1, &Snapshot::default());
        draft.begin_growing();
        draft
    }

    fn noise(dice: &mut StdRng, max_bytes: usize) -> Vec<u8> {
        let mut bytes = vec![0; dice.random_range(1..max_bytes)];
        dice.fill_bytes(&mut bytes);
        bytes
    }
}

#[tokio::test]
async fn a_draft_takes_in_its_stored_bytes_but_never_over_a_later_write() {
    let ((_folder, staging), store) = (started(), Store::default());
    let mut model = noise(&mut StdRng::seed_from_u64(1), 3 * MIB);
    let first = staging.draft(1, &Snapshot::default());
    first.write(0, &model).unwrap();
    let file = store.seal(&first.snapshot().unwrap()).await;
    let (draft, stored) = (staging.draft(2, &Snapshot::stored(file)), model.clone());
    let mut edits = vec![(2 * MIB, b"later"), (7, b"early")];
    while let Some(part) = draft.next_stored(0, MIB) {
        if let Some((offset, edit)) = edits.pop() {
            draft.write(offset, edit).unwrap();
            overwrite(&mut model, offset, edit);
        }
        draft.take_in(part, &stored[window(&stored, part.offset, part.len)]).unwrap();
    }
    assert!(draft.stored_files().is_empty());
    assert!(store.content(&draft.snapshot().unwrap()).await == model);
}

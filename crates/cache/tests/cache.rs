use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_cache::inspection::copies_in;
use rushes_cache::{Cache, CacheError, Change, Class, Stamp, Standing, WORKING_SET_AGE};
use rushes_format::{BlockId, DiskId, VerifiedBlock};

const BLOCK_BYTES: u64 = 4096;
const EVERY_ID: std::ops::RangeInclusive<BlockId> = BlockId([0; 32])..=BlockId([255; 32]);

fn block(number: u64) -> VerifiedBlock {
    let bytes = number.to_le_bytes().repeat(BLOCK_BYTES as usize / 8);
    VerifiedBlock::verify(BlockId::of(&bytes), bytes.into()).unwrap()
}

fn cache_of(blocks: u64) -> (tempfile::TempDir, Cache) {
    let dir = tempfile::tempdir().unwrap();
    let cache = Cache::open(dir.path(), blocks * BLOCK_BYTES).unwrap();
    (dir, cache)
}

fn put_all(cache: &Cache, numbers: std::ops::Range<u64>, class: Class) {
    numbers.for_each(|number| cache.put(&block(number), class).unwrap());
}

fn held(cache: &Cache, numbers: std::ops::Range<u64>) -> usize {
    numbers.filter(|&number| cache.contains(block(number).id())).count()
}

fn standings(cache: &Cache) -> Vec<(BlockId, Standing)> {
    cache.held_in(EVERY_ID, 100).into_iter().map(|(id, held)| (id, held.standing)).collect()
}

/// For each copy on the disk, the file that it is in.
fn files(dir: &Path) -> Vec<PathBuf> {
    copies_in(dir).into_iter().map(|copy| copy.path).collect()
}

fn bytes_in_slabs(dir: &Path) -> u64 {
    let paths = fs::read_dir(dir.join("blocks/v2")).unwrap().map(|file| file.unwrap().path());
    let slabs = paths.filter(|path| path.extension().unwrap() == "slab");
    slabs.map(|slab| fs::metadata(slab).unwrap().blocks() * 512).sum()
}

/// Each is longer or shorter than the one before, by part of a page or by many.
fn large(number: u64) -> VerifiedBlock {
    let bytes = number.to_le_bytes().repeat(40_000 + (number as usize * 37_003) % 90_000);
    VerifiedBlock::verify(BlockId::of(&bytes), bytes.into()).unwrap()
}

#[test]
fn a_copy_is_read_at_once_only_while_it_is_sound_and_in_an_open_slab() {
    let (dir, cache) = cache_of(4);
    put_all(&cache, 0..4, Class::Read);
    let at_once = |number| cache.get_at_once(block(number).id());
    assert_eq!(at_once(0), None);
    // An old kernel opens none.
    let is_open = cache.open_slab_of(block(0).id());
    assert_eq!(at_once(0), is_open.then(|| block(0).bytes().clone()));

    let copy = copies_in(dir.path()).into_iter().find(|it| it.id == block(2).id()).unwrap();
    let slab = fs::File::options().write(true).open(copy.path).unwrap();
    slab.write_all_at(b"torn", copy.offset).unwrap();
    assert_eq!(at_once(2), None);

    cache.close_slabs();
    assert_eq!(at_once(0), None);
    put_all(&cache, 4..5, Class::Read);
    assert_eq!(cache.contains(block(0).id()), is_open, "the use is counted in the end");
}

#[test]
fn a_batch_soon_notices_that_its_cache_was_deleted_and_leaves_nothing_open() {
    let (dir, cache) = cache_of(64);
    let open_count = || {
        let files = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let paths = files.filter_map(|file| fs::read_link(file.path()).ok());
        paths.filter(|path| path.starts_with(dir.path().join("blocks"))).count()
    };
    let batch = cache.begin_batch();
    put_all(&cache, 0..4, Class::Read);
    assert!(open_count() >= 2);
    fs::remove_dir_all(dir.path().join("blocks")).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(60));
    put_all(&cache, 4..5, Class::Read);
    assert_eq!([0, 4].map(|number| cache.get(block(number).id())), [None, Some(block(4))]);
    drop(batch);
    assert_eq!(open_count(), 0);
}

#[test]
fn reading_at_once_never_sets_the_disk_to_work() {
    let (dir, cache) = cache_of(16_384);
    let blocks = Vec::from_iter((0..40).map(large));
    blocks.iter().for_each(|block| cache.put(block, Class::Read).unwrap());
    let slab = fs::File::open(&files(dir.path())[0]).unwrap();
    slab.sync_all().unwrap();
    rustix::fs::fadvise(slab, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let asked_of_disks = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find(|line| line.starts_with("read_bytes")).unwrap().to_owned()
    };
    // The first round also brings this program's own code into memory.
    for (round, block) in blocks.iter().enumerate() {
        let before = asked_of_disks();
        let at_once = cache.get_at_once(block.id());
        assert!(round == 0 || asked_of_disks() == before, "round {round}");
        assert!(at_once.or_else(|| cache.get_for_peer(block.id())).unwrap() == block.bytes());
        cache.open_slab_of(block.id());
        cache.get_at_once(blocks[0].id());
    }
}

#[test]
fn what_has_left_the_working_set_goes_first_then_spares_and_then_the_offices_oldest() {
    let (_dir, cache) = cache_of(16);
    let copy = |number, age| {
        cache.put_copy(&block(number), Class::Kept, Stamp::now().before(age)).unwrap()
    };
    (0..4).for_each(|number| copy(number, WORKING_SET_AGE * 2));
    (4..8).for_each(|number| copy(number, WORKING_SET_AGE / 4));
    (8..12).for_each(|number| copy(number, WORKING_SET_AGE / 2));
    put_all(&cache, 12..16, Class::Read);
    let left = || [0, 4, 8, 12].map(|first| held(&cache, first..first + 4));
    put_all(&cache, 100..104, Class::Kept);
    assert_eq!(left(), [0, 4, 4, 4]);
    put_all(&cache, 104..107, Class::Kept);
    assert_eq!(left(), [0, 4, 3, 2], "reads keep their share");
}

#[test]
fn a_background_copy_keeps_its_blocks_age_and_displaces_nothing_younger_that_is_counted_on() {
    let (_dir, cache) = cache_of(16);
    let [newer, older] = [4, 2].map(|part| Stamp::now().before(WORKING_SET_AGE / part));
    put_all(&cache, 0..2, Class::Read);
    put_all(&cache, 2..15, Class::Kept);
    cache.put_copy(&block(15), Class::Kept, older).unwrap();
    assert!(cache.peek(block(15).id()).is_some());
    assert_eq!(cache.held(block(15).id()).unwrap().used, older);
    assert_eq!([older, newer].map(|it| cache.has_room_for_copy(1, Class::Kept, it)), [false, true]);
    assert!(matches!(cache.put_copy(&block(16), Class::Kept, older), Err(CacheError::Full { .. })));
    cache.put_copy(&block(16), Class::Kept, newer).unwrap();
    assert_eq!((held(&cache, 0..15), held(&cache, 15..16)), (15, 0));

    let (sender, changes) = std::sync::mpsc::channel();
    cache.watch(move |_, change| sender.send(change).unwrap());
    cache.get(block(16).id()).unwrap();
    assert!(cache.held(block(16).id()).unwrap().used > newer);
    assert_eq!(Vec::from_iter(changes.try_iter()), [Change::Used]);
}

#[test]
fn first_copies_outlast_younger_second_ones_until_they_leave_the_working_set() {
    let (dir, cache) = cache_of(16);
    let [old, stale] = [WORKING_SET_AGE / 2, WORKING_SET_AGE * 2].map(|it| Stamp::now().before(it));
    (0..4).for_each(|number| cache.put_copy(&block(number), Class::First, stale).unwrap());
    (4..8).for_each(|number| cache.put_copy(&block(number), Class::First, old).unwrap());
    put_all(&cache, 8..16, Class::Kept);

    let cache = Cache::open(dir.path(), 16 * BLOCK_BYTES).unwrap();
    put_all(&cache, 16..20, Class::Kept);
    assert_eq!((held(&cache, 0..4), held(&cache, 4..20)), (0, 16));
    put_all(&cache, 100..120, Class::Read);
    cache.put_copy(&block(0), Class::First, old).unwrap();
    assert_eq!(held(&cache, 0..8), 5);
}

#[test]
fn a_long_read_leaves_the_offices_copies_and_keeps_what_was_used_last() {
    let (_dir, cache) = cache_of(16);
    put_all(&cache, 0..8, Class::Kept);
    for number in 100..200 {
        put_all(&cache, number..number + 1, Class::Read);
        assert!(cache.get(block(100).id()).is_some());
    }
    assert_eq!((held(&cache, 0..8), held(&cache, 193..200)), (8, 7));
}

#[test]
fn protected_and_pinned_copies_outlast_pressure_a_restart_and_a_smaller_cache() {
    let (dir, cache) = cache_of(16);
    cache.protect(&block(0), Class::Read).unwrap();
    cache.set_pins(1, vec![block(1).id(), block(2).id()]).unwrap();
    cache.set_pins(2, vec![block(2).id()]).unwrap();
    put_all(&cache, 10..50, Class::Kept);
    put_all(&cache, 1..3, Class::Read);
    put_all(&cache, 50..90, Class::Kept);
    let disk_id = cache.disk_id();

    let cache = Cache::open(dir.path(), BLOCK_BYTES).unwrap();
    assert_eq!((held(&cache, 0..3), cache.usage().blocks, cache.disk_id()), (3, 3, disk_id));
    assert_eq!(cache.protected(), [block(0).id()]);

    cache.release(block(0).id());
    cache.set_pins(1, Vec::new()).unwrap();
    let cache = Cache::open(dir.path(), BLOCK_BYTES).unwrap();
    assert_eq!(standings(&cache), [(block(2).id(), Class::Read.into())]);
}

#[test]
fn protected_copies_cannot_take_the_whole_cache() {
    let (_dir, cache) = cache_of(16);
    let accepted = (0..16).filter(|&n| cache.protect(&block(n), Class::Kept).is_ok()).count();
    assert_eq!(accepted, 12);
    put_all(&cache, 100..120, Class::Read);
}

#[test]
fn a_torn_changed_or_missing_copy_is_discarded_and_reported() {
    let (dir, cache) = cache_of(16);
    let changes = Arc::new(Mutex::new(Vec::new()));
    let seen = changes.clone();
    cache.watch(move |_, change| seen.lock().push(change));
    let harms: [fn(&Path); 3] = [
        |file| fs::write(file, []).unwrap(),
        |file| fs::write(file, [1; BLOCK_BYTES as usize]).unwrap(),
        |file| fs::remove_file(file).unwrap(),
    ];
    let reads: [fn(&Cache, BlockId) -> bool; 2] =
        [|cache, id| cache.get(id).is_some(), |cache, id| cache.get_for_peer(id).is_some()];
    for harm in harms {
        for (part, is_read) in ["slab", "index"].into_iter().flat_map(|it| reads.map(|r| (it, r))) {
            put_all(&cache, 0..1, Class::Kept);
            assert!(is_read(&cache, block(0).id()));
            harm(&files(dir.path())[0].with_extension(part));
            assert!(!is_read(&cache, block(0).id()));
            assert_eq!((cache.usage().bytes, files(dir.path()).len()), (0, 0));
        }
    }
    assert_eq!(*changes.lock(), [Change::Added(Class::Kept.into()), Change::Damaged].repeat(12));
}

#[test]
fn a_copy_whose_file_was_deleted_is_not_confirmed() {
    let (dir, cache) = cache_of(16);
    cache.protect(&block(0), Class::Kept).unwrap();
    assert!(cache.confirm(block(0).id()).is_some_and(|standing| standing.protected));
    fs::remove_file(&files(dir.path())[0]).unwrap();
    assert_eq!((cache.confirm(block(0).id()), cache.usage().blocks), (None, 0));
}

#[test]
fn protecting_a_torn_copy_mends_it() {
    let (dir, cache) = cache_of(16);
    put_all(&cache, 0..1, Class::Kept);
    fs::write(&files(dir.path())[0], [0; 10]).unwrap();
    cache.protect(&block(0), Class::Read).unwrap();
    assert_eq!((cache.get(block(0).id()), files(dir.path()).len()), (Some(block(0)), 1));
}

#[test]
fn a_version_1_folder_opens_and_a_crashs_leavings_are_cleared() {
    let dir = tempfile::tempdir().unwrap();
    let (id, bytes) = (block(0).id(), block(0).bytes().clone());
    let shelf = dir.path().join(format!("blocks/{}", &id.to_string()[..1]));
    fs::create_dir_all(&shelf).unwrap();
    fs::create_dir_all(dir.path().join("pins")).unwrap();
    fs::write(dir.path().join("disk"), [1, 42]).unwrap();
    fs::write(dir.path().join("pins/0a"), [&[1, 0x91, 0xc4, 32][..], &id.0].concat()).unwrap();
    for label in ["4096.S.20000", "4096.r.20000", "4096.l.20000.part"] {
        fs::write(shelf.join(format!("{id}.{label}")), &bytes).unwrap();
    }

    let cache = Cache::open(dir.path(), 1 << 20).unwrap();
    assert_eq!((cache.disk_id(), cache.pin_owners()), (DiskId(42), vec![10]));
    assert_eq!(cache.standing(id), Some(Standing { class: Class::Kept, protected: true }));
    assert_eq!((cache.get(id), files(dir.path()).len()), (Some(block(0)), 1));
}

#[test]
fn racing_threads_leave_the_disk_and_the_inventory_agreeing() {
    let (dir, cache) = cache_of(24);
    cache.watch(|id, change| assert_ne!(change, Change::Damaged, "{id}"));
    std::thread::scope(|scope| {
        for thread in 0..8u64 {
            let cache = &cache;
            scope.spawn(move || {
                for step in 0..1500 {
                    let dice = BlockId::of(&(thread << 32 | step).to_le_bytes()).0;
                    let block = block(u64::from(dice[0] % 48));
                    let class = Class::from(dice[1] % 3);
                    match dice[2] % 32 {
                        0 => drop(cache.protect(&block, class)),
                        1..6 => cache.release(block.id()),
                        6..10 => drop(cache.regrade(block.id(), class, Stamp::now())),
                        10..20 => drop(cache.put(&block, class)),
                        _ => assert!(cache.get(block.id()).is_none_or(|found| found == block)),
                    }
                }
            });
        }
    });
    assert!(cache.usage().bytes <= 24 * BLOCK_BYTES);
    assert_eq!(files(dir.path()).len() as u64, cache.usage().blocks);
    let reopened = Cache::open(dir.path(), 24 * BLOCK_BYTES).unwrap();
    assert_eq!(standings(&reopened), standings(&cache));
}

#[test]
fn large_blocks_written_over_evicted_ones_are_whole_and_leave_nothing_behind() {
    let (dir, cache) = cache_of(1000);
    let blocks: Vec<_> = (0..60).map(large).collect();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for block in &blocks {
                cache.put(block, Class::Read).unwrap();
                assert_eq!(cache.peek(block.id()).as_ref(), Some(block));
            }
        });
        cache.watch(|_, change| assert_ne!(change, Change::Damaged));
        while !writer.is_finished() {
            for block in &blocks {
                assert!(cache.peek(block.id()).is_none_or(|found| found == *block));
            }
        }
    });
    let held = cache.held_in(EVERY_ID, usize::MAX);
    assert!((3..12).contains(&held.len()));
    assert_eq!(files(dir.path()).len(), held.len());
    assert!(held.iter().all(|(id, _)| cache.confirm(*id).is_some()));
}

#[test]
fn a_copy_that_cannot_be_renamed_is_released_all_the_same_and_can_be_protected_again() {
    let (dir, cache) = cache_of(8);
    cache.protect(&block(0), Class::Kept).unwrap();
    let name = files(dir.path())[0].display().to_string();
    fs::create_dir(name.replace(".S.", ".s.")).unwrap();
    cache.release(block(0).id());
    assert_eq!((cache.protected(), cache.get(block(0).id())), (vec![], Some(block(0))));
    cache.protect(&block(0), Class::Kept).unwrap();
    assert_eq!((cache.protected().len(), cache.get(block(0).id())), (1, Some(block(0))));
}

#[test]
fn copies_that_went_with_their_disk_come_back_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let (path, away) = (dir.path().join("cache"), dir.path().join("away"));
    let cache = Cache::open(&path, 16 * BLOCK_BYTES).unwrap();
    (0..2).for_each(|number| cache.protect(&block(number), Class::Kept).unwrap());
    put_all(&cache, 2..4, Class::Kept);
    fs::rename(&path, &away).unwrap();
    assert!((0..4).all(|number| cache.get(block(number).id()).is_none()));
    assert!(held(&cache, 0..4) == 0 && !cache.find_mislaid());
    fs::create_dir(&path).unwrap();
    assert!(cache.protect(&block(5), Class::Kept).is_err(), "it wrote in the bare mount point");

    fs::remove_dir(&path).and_then(|()| fs::rename(&away, &path)).unwrap();
    put_all(&cache, 1..3, Class::Kept);
    assert!(cache.find_mislaid() && !cache.has_mislaid());
    assert!((0..4).all(|number| cache.get(block(number).id()) == Some(block(number))));
    assert_eq!((cache.protected().len(), files(&path).len()), (2, 4));
}

#[test]
fn a_cache_whose_folder_has_been_deleted_is_still_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("cache");
    let _first = Cache::open_alone(&path, BLOCK_BYTES).unwrap();
    fs::remove_dir_all(&path).unwrap();
    assert!(matches!(Cache::open_alone(&path, BLOCK_BYTES), Err(CacheError::InUse { .. })));
}

#[test]
fn a_cache_that_is_deleted_or_emptied_again_and_again_makes_its_folders_again() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("cache");
    let cache = Cache::open(&path, 16 * BLOCK_BYTES).unwrap();
    for (number, doomed) in (0..).zip(["", "blocks", "", "blocks"]) {
        fs::remove_dir_all(path.join(doomed)).unwrap();
        cache.protect(&block(number), Class::Kept).unwrap();
        assert!(cache.find_mislaid(), "it takes its disk to be away");
    }
}

#[test]
fn d72_every_copy_that_has_left_the_disk_is_reported_though_none_is_read() {
    for doomed in ["", "blocks", "blocks/v2"] {
        let (dir, cache) = cache_of(1000);
        put_all(&cache, 0..600, Class::Kept);
        let lost = Arc::new(Mutex::new(0));
        let counted = lost.clone();
        cache.watch(move |_, change| *counted.lock() += usize::from(change == Change::Damaged));
        assert!(!cache.take_stock());
        fs::remove_dir_all(dir.path().join(doomed)).unwrap();
        cache.protect(&block(600), Class::Kept).unwrap();
        while cache.take_stock() {}
        assert_eq!((*lost.lock(), held(&cache, 0..601)), (600, 1), "{doomed}");
    }
}

#[test]
fn a_shelf_an_index_or_a_pin_list_that_cannot_be_read_costs_only_itself() {
    let (dir, cache) = cache_of(64);
    put_all(&cache, 0..64, Class::Read);
    cache.set_pins(1, vec![block(0).id()]).unwrap();
    drop(cache);
    let (slabs, shelf) = (files(dir.path()), dir.path().join("blocks/0"));
    let lost_count = slabs.iter().filter(|slab| **slab == slabs[0]).count();
    let index = slabs[0].with_extension("index");
    fs::remove_file(&index).and_then(|()| fs::create_dir(&index)).unwrap();
    fs::remove_dir_all(&shelf).and_then(|()| fs::write(&shelf, "")).unwrap();
    fs::create_dir(dir.path().join("pins/2")).unwrap();
    let cache = Cache::open(dir.path(), 64 * BLOCK_BYTES).expect("it opens");
    assert_eq!((held(&cache, 0..64), cache.pin_owners()), (64 - lost_count, vec![1]));
}

#[test]
fn slabs_stay_within_the_capacity_and_give_room_back_when_it_falls() {
    let (dir, cache) = cache_of(4000);
    // The file system's own records of a file count too.
    let fits = |blocks: u64| bytes_in_slabs(dir.path()) <= (blocks + 8) * BLOCK_BYTES;
    for number in 0..200 {
        cache.put(&large(number), Class::Read).unwrap();
        assert!(fits(4000), "after {number}");
    }
    assert!(!fits(3000));
    let cache = Cache::open(dir.path(), 1000 * BLOCK_BYTES).unwrap();
    assert!(fits(1000) && cache.get(large(199).id()) == Some(large(199)));
}

#[test]
fn a_slab_that_was_deleted_and_made_again_confirms_none_of_its_old_copies() {
    let (dir, cache) = cache_of(64);
    put_all(&cache, 0..1, Class::Read);
    fs::remove_file(&files(dir.path())[0]).unwrap();
    put_all(&cache, 1..32, Class::Read);
    assert_eq!((cache.confirm(block(0).id()), held(&cache, 0..32)), (None, 31));
}

/// As after a power cut that kept only some of the writes to each index.
#[test]
fn rows_of_evicted_copies_that_come_back_cost_no_sound_copy() {
    let (dir, cache) = cache_of(4000);
    (0..40).for_each(|number| cache.put(&large(number), Class::Read).unwrap());
    let index = |slab: PathBuf| slab.with_extension("index");
    let old = files(dir.path()).into_iter().map(index).map(|it| (fs::read(&it).unwrap(), it));
    let old = std::collections::BTreeSet::from_iter(old);
    (40..50).for_each(|number| cache.put(&large(number), Class::Read).unwrap());
    for (rows, path) in old {
        fs::write(&path, [rows, fs::read(&path).unwrap()].concat()).unwrap();
    }
    let reopened = Cache::open(dir.path(), 8000 * BLOCK_BYTES).unwrap();
    (50..55).for_each(|number| reopened.put(&large(number), Class::Read).unwrap());
    assert!(cache.held_in(EVERY_ID, 100).into_iter().all(|(id, _)| reopened.get(id).is_some()));
}

#[test]
fn damage_to_an_index_costs_one_copy_for_each_row_and_never_a_protected_one() {
    let (dir, cache) = cache_of(64);
    put_all(&cache, 0..32, Class::Kept);
    cache.protect(&block(31), Class::Kept).unwrap();
    let index = fs::File::options().write(true).open(files(dir.path())[0].with_extension("index"));
    index.unwrap().write_all_at(b"damage", 30).unwrap();
    assert_eq!(held(&Cache::open(dir.path(), 1 << 20).unwrap(), 0..32), 31);
    fs::remove_dir_all(dir.path().join("blocks/v2")).unwrap();
    let cache = Cache::open(dir.path(), 1 << 20).unwrap();
    assert_eq!((cache.usage().blocks, cache.get(block(31).id())), (1, Some(block(31))));
}

#[test]
fn the_copies_of_version_1_serve_until_they_are_the_oldest_and_its_protected_ones_stay() {
    let (dir, _) = cache_of(8);
    fs::remove_dir(dir.path().join("blocks/v2")).unwrap();
    for (number, letter) in (0..).zip("TRrtsl".chars()) {
        let (id, day) = (block(number).id(), 19_000 + number);
        let name = format!("blocks/{:x}/{id}.4096.{letter}.{day}", id.0[0] >> 4);
        fs::write(dir.path().join(name), block(number).bytes()).unwrap();
    }
    let cache = Cache::open(dir.path(), 8 * BLOCK_BYTES).unwrap();
    assert!((0..6).all(|number| cache.peek(block(number).id()) == Some(block(number))));
    assert_eq!(cache.get_for_peer(block(3).id()).as_ref(), Some(block(3).bytes()));
    put_all(&cache, 10..14, Class::Kept);
    let cache = Cache::open(dir.path(), 8 * BLOCK_BYTES).unwrap();
    let left = Vec::from_iter((0..14).filter(|number| cache.get(block(*number).id()).is_some()));
    assert_eq!((left, cache.protected().len()), (vec![0, 1, 3, 5, 10, 11, 12, 13], 2));
}

#[test]
fn a_cache_opens_before_it_is_listed_and_a_read_waits_for_that() {
    let (dir, cache) = cache_of(16);
    put_all(&cache, 0..1, Class::Kept);
    // The listing cannot get past a pipe until somebody has opened its other end.
    let pipe = dir.path().join("blocks/v2/99.index");
    fs::write(pipe.with_extension("slab"), "").unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let cache = Cache::open_alone(dir.path(), 16 * BLOCK_BYTES).unwrap();
    cache.set_pins(1, vec![block(0).id()]).unwrap();
    std::thread::scope(|scope| {
        let read = scope.spawn(|| cache.get(block(0).id()));
        assert!(!cache.is_listed());
        fs::write(&pipe, "").unwrap();
        assert_eq!(read.join().unwrap(), Some(block(0)));
    });
    assert!(cache.is_listed() && cache.usage().pinned_bytes == BLOCK_BYTES);
    fs::remove_file(dir.path().with_added_extension("lock")).unwrap();
}

#[test]
fn d118_a_full_cache_keeps_fresh_saves_up_to_half_its_size_whatever_else_it_holds() {
    for (firsts, others) in [(0, 96), (40, 30), (66, 0), (66, 30), (84, 12), (96, 0)] {
        let (_dir, cache) = cache_of(96);
        put_all(&cache, 0..firsts, Class::First);
        put_all(&cache, 100..100 + others, Class::Kept);
        put_all(&cache, 200..296 - firsts - others, Class::Read);
        for number in 300..340 {
            cache.put_save(&block(number), Class::Read).unwrap();
        }
        put_all(&cache, 400..600, Class::Read);
        assert_eq!(held(&cache, 300..340), 40, "beside {firsts} first copies and {others} others");
    }
}

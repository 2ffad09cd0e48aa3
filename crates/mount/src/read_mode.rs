//! Whether a file is read through the kernel's page cache, or straight into the program's memory.
//!
//! Reading straight saves a copy and the kernel's page handling, and shows the reader exactly what
//! the program asked for. But every read is then a request, so small ones are several times
//! slower. The choice must be made at `open`, so it goes by how the program has read lately.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fuser::FopenFlags;
use parking_lot::Mutex;
use rushes_drive::Watch;

/// Scripts, libraries and project files are read again and again, and cost little to cache.
const MAX_ALWAYS_CACHED_BYTES: u64 = 1 << 20;

/// Below this, a request costs more than the copy that it saves.
const SMALL_READ_BYTES: u32 = 128 << 10;

/// More small reads in a row than parsing a header takes.
const SMALL_READS_IN_A_HABIT: u32 = 32;

/// Reads through the cache hide their sizes, so a habit is checked again once it is this old, on
/// a file that is small enough for a wrong guess to cost little.
const HABIT_TIME: Duration = Duration::from_secs(600);
const MAX_TRIAL_FILE_BYTES: u64 = 64 << 20;
const MAX_HABITS: usize = 256;

/// Samba opens a file by reopening a descriptor, so it cannot be led to another inode to write.
/// It never maps a file either. If it reads straight, its writers can share its readers' inode,
/// and an open that only asks for attributes can be told from one that loads the file.
pub(crate) const SAMBA: &str = "smbd";

#[derive(Default)]
pub(crate) struct ReadModes {
    /// Set if the kernel can map a file that bypasses its cache, and keeps the cache right after
    /// a write that does. Both came in Linux 6.6.
    pub can_bypass_cache: OnceLock<()>,
    /// When each program was last seen making small reads.
    small_readers: Mutex<HashMap<String, Instant>>,
}

/// All that decides how a read-only open is served.
#[derive(Clone, Copy, Default)]
pub(crate) struct Open<'a> {
    pub program: &'a str,
    pub watch: Option<Watch>,
    pub file_bytes: u64,
    pub is_draft: bool,
    pub is_growing: bool,
    /// By some program, through another handle.
    pub is_mapped: bool,
    /// Another handle has given its inode a backing, which its mappings will use.
    pub is_backed: bool,
    /// It is the frame that its sequence was expected to come to.
    pub is_frame: bool,
    pub is_colleagues: bool,
    pub asks_for_direct: bool,
}

pub(crate) struct Route {
    pub reads: Option<DirectReads>,
    /// False for a handle whose reads are only counted. In all else that stays an open through the
    /// cache: it sets a base, and a peek has no size.
    pub is_direct: bool,
    /// No `read` can be answered unseen by the page cache.
    pub shows_every_read: bool,
    pub flags: FopenFlags,
}

/// Follows the reads of one handle that bypasses the cache.
pub(crate) struct DirectReads {
    program: String,
    /// `None` if its reads say nothing of how the program reads footage.
    small_in_a_row: Option<AtomicU32>,
}

impl DirectReads {
    pub fn by(program: &str) -> Self {
        Self { program: program.into(), small_in_a_row: Some(0.into()) }
    }

    pub fn is_samba(&self) -> bool {
        self.program == SAMBA
    }
}

impl ReadModes {
    /// `may_have_cache` claims the page cache for the opener. `is_cache_stuck` says that emptying it
    /// would wait for another program's read, which is waiting out an outage.
    pub fn route(
        &self,
        open: &Open,
        may_have_cache: impl FnOnce() -> bool,
        is_cache_stuck: impl FnOnce() -> bool,
    ) -> Route {
        let Open { program, watch, .. } = *open;
        let (is_sambas, is_exact) = (program == SAMBA, watch == Some(Watch::Exact));
        if open.is_backed {
            let (reads, flags) = (Some(DirectReads::by(program)), FopenFlags::FOPEN_DIRECT_IO);
            return Route { reads, is_direct: is_sambas, shows_every_read: false, flags };
        }
        let reads = (!open.is_draft).then(|| self.for_version(open, may_have_cache)).flatten();
        // Of a draft, a page read just before a write that bypasses the cache could stay there.
        let is_direct = reads.is_some()
            || (open.is_draft && (is_sambas || self.can_bypass_cache.get().is_some()));
        let counted = (!is_direct).then(|| self.to_count(open)).flatten();
        let keeps_cache = match watch {
            // Even a direct handle's `sendfile` reads the cache.
            Some(Watch::Exact) => is_direct && is_cache_stuck(),
            Some(Watch::Uncached) => is_direct,
            _ => true,
        };
        // Linux then bypasses its cache by itself.
        let asks_for_direct = open.asks_for_direct && !open.is_draft && !is_exact && !is_sambas;
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, keeps_cache);
        flags
            .set(FopenFlags::FOPEN_DIRECT_IO, (is_direct && !asks_for_direct) || counted.is_some());
        let shows_every_read = counted.is_some() || watch == Some(Watch::Uncached);
        Route { reads: reads.or(counted), is_direct, shows_every_read, flags }
    }

    /// `None` means through the cache.
    fn for_version(
        &self,
        open: &Open,
        may_have_cache: impl FnOnce() -> bool,
    ) -> Option<DirectReads> {
        let Open { program, file_bytes, .. } = *open;
        let is_large = file_bytes > MAX_ALWAYS_CACHED_BYTES;
        // Mapping a handle that bypasses the cache drops every program's pages.
        let is_quicker = || !open.is_mapped && !self.has_small_reads(program, file_bytes);
        // The page cache takes five requests for a small frame, which pays only if it is played again.
        let is_replay = open.is_colleagues && open.watch == Some(Watch::Trusting);
        let is_small_frame =
            open.is_frame && !is_large && file_bytes >= SMALL_READ_BYTES.into() && !is_replay;
        if program == SAMBA {
            return Some(DirectReads::by(program));
        }
        if is_small_frame && is_quicker() {
            // It has room for few small reads, so fewer make a habit.
            let small_in_a_row = Some((SMALL_READS_IN_A_HABIT * 3 / 4).into());
            return self.direct(program).map(|reads| DirectReads { small_in_a_row, ..reads });
        }
        let is_direct = (is_large && is_quicker())
            || open.watch == Some(Watch::Exact)
            || open.is_growing
            || (!may_have_cache() && !open.is_mapped);
        self.direct(program).filter(|_| is_direct)
    }

    /// For a colleague's version that its process has not loaded. The kernel would read most of a
    /// small file ahead of a peek.
    fn to_count(&self, open: &Open) -> Option<DirectReads> {
        let is_needed = matches!(open.watch, Some(Watch::Uncached | Watch::Casual))
            && (1..=MAX_ALWAYS_CACHED_BYTES).contains(&open.file_bytes);
        let reads = self.direct(open.program).filter(|_| is_needed)?;
        Some(DirectReads { small_in_a_row: None, ..reads })
    }

    /// `None` if the kernel cannot do without its cache.
    fn direct(&self, program: &str) -> Option<DirectReads> {
        self.can_bypass_cache.get().map(|()| DirectReads::by(program))
    }

    /// However the program reads. A draft's cached pages would outlast a crash of the mount, and
    /// SQLite would then read a half-written database, as it could no longer find the journal.
    pub fn choose_for_writer(&self, program: &str) -> Option<DirectReads> {
        self.direct(program)
    }

    pub fn note_read(&self, reads: &DirectReads, len: u32) {
        let Some(small_in_a_row) = &reads.small_in_a_row else { return };
        if len >= SMALL_READ_BYTES {
            small_in_a_row.store(0, Relaxed);
        } else if small_in_a_row.fetch_add(1, Relaxed) == SMALL_READS_IN_A_HABIT {
            let mut small_readers = self.small_readers.lock();
            if small_readers.len() >= MAX_HABITS {
                small_readers.clear();
            }
            small_readers.insert(reads.program.clone(), Instant::now());
        }
    }

    fn has_small_reads(&self, program: &str, file_bytes: u64) -> bool {
        let mut small_readers = self.small_readers.lock();
        let is_old = small_readers.get(program).is_some_and(|seen| seen.elapsed() > HABIT_TIME);
        if is_old && file_bytes <= MAX_TRIAL_FILE_BYTES {
            small_readers.remove(program);
        }
        small_readers.contains_key(program)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_FILE_BYTES: u64 = 50 << 20;

    fn modes() -> ReadModes {
        ReadModes { can_bypass_cache: ().into(), ..ReadModes::default() }
    }

    fn route(modes: &ReadModes, open: Open) -> Route {
        modes.route(&open, || true, || false)
    }

    #[test]
    fn only_a_long_run_of_small_reads_sends_a_program_through_the_cache() {
        let by = |program| Open { program, file_bytes: LARGE_FILE_BYTES, ..Open::default() };
        assert!(!route(&ReadModes::default(), by("player")).is_direct);
        let modes = modes();
        assert!(!route(&modes, Open { file_bytes: 1000, ..by("player") }).is_direct);

        let [player, parser] = ["player", "parser"].map(|it| route(&modes, by(it)).reads.unwrap());
        for read in 0..1000 {
            modes.note_read(&player, if read % 10 == 0 { 1 << 20 } else { 4096 });
            modes.note_read(&parser, 4096);
        }
        assert!(route(&modes, by("player")).is_direct);
        assert!(!route(&modes, by("parser")).is_direct);
    }

    #[test]
    fn a_small_frame_goes_through_the_cache_once_it_is_played_again() {
        let frame = Open { file_bytes: 300_000, is_frame: true, ..Open::default() };
        for (is_colleagues, watch, is_direct) in [
            (true, Watch::Uncached, true),
            (false, Watch::Trusting, true),
            (true, Watch::Trusting, false),
        ] {
            let open = Open { is_colleagues, watch: Some(watch), ..frame };
            assert_eq!(route(&modes(), open).is_direct, is_direct, "{is_colleagues} {watch:?}");
        }
        assert!(!route(&modes(), Open { is_frame: false, ..frame }).is_direct);
    }

    #[test]
    fn every_read_that_decides_a_base_or_a_notice_is_a_request() {
        for bits in 0..32_u8 {
            let [is_large, is_mapped, is_frame, is_draft, asks_for_direct] =
                std::array::from_fn(|at| bits >> at & 1 == 1);
            let file_bytes = if is_large { LARGE_FILE_BYTES } else { 300_000 };
            let open = Open {
                file_bytes,
                is_mapped,
                is_frame,
                is_draft,
                asks_for_direct,
                ..Open::default()
            };
            let flags = |watch| route(&modes(), Open { watch: Some(watch), ..open }).flags;
            assert_eq!(flags(Watch::Exact), FopenFlags::FOPEN_DIRECT_IO, "{bits}");
            let is_direct = flags(Watch::Casual).contains(FopenFlags::FOPEN_DIRECT_IO);
            assert!(is_direct || is_large || asks_for_direct, "{bits}");
        }
    }
}

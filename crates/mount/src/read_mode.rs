//! Whether a file is read through the kernel's page cache, or straight into the program's memory.
//!
//! Reading straight saves a copy and the kernel's page handling, and shows the reader exactly what
//! the program asked for. But every read is then a request, so small ones are several times
//! slower. The choice must be made at `open`, so it goes by how the program has read lately.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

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

/// Follows the reads of one handle that bypasses the cache.
pub(crate) struct DirectReads {
    program: String,
    /// `None` if its reads say nothing of how the program reads footage.
    small_in_a_row: Option<AtomicU32>,
}

impl DirectReads {
    fn by(program: &str) -> Self {
        Self { program: program.into(), small_in_a_row: Some(0.into()) }
    }

    pub fn is_samba(&self) -> bool {
        self.program == SAMBA
    }
}

impl ReadModes {
    /// `None` means through the cache. So it is for a file that `is_mapped`, because mapping a handle
    /// that bypasses the cache drops every program's pages.
    pub fn choose(&self, program: &str, file_bytes: u64, is_mapped: bool) -> Option<DirectReads> {
        let is_direct = program == SAMBA
            || (file_bytes > MAX_ALWAYS_CACHED_BYTES
                && !is_mapped
                && self.can_bypass_cache.get().is_some()
                && !self.has_small_reads(program, file_bytes));
        is_direct.then(|| DirectReads::by(program))
    }

    /// For an open whose every read must be seen, however the program reads.
    pub fn to_watch(&self, program: &str, watch: Option<Watch>) -> Option<DirectReads> {
        self.direct(program).filter(|_| watch == Some(Watch::Exact))
    }

    /// For a colleague's version that its user has not loaded. The kernel would read most of a small
    /// file ahead of a peek.
    pub fn to_count(&self, program: &str, watch: Watch, file_bytes: u64) -> Option<DirectReads> {
        let is_needed = matches!(watch, Watch::Uncached | Watch::Casual)
            && (1..=MAX_ALWAYS_CACHED_BYTES).contains(&file_bytes);
        let reads = self.direct(program).filter(|_| is_needed)?;
        Some(DirectReads { small_in_a_row: None, ..reads })
    }

    /// `None` if the kernel cannot do without its cache.
    pub fn direct(&self, program: &str) -> Option<DirectReads> {
        self.can_bypass_cache.get().map(|()| DirectReads::by(program))
    }

    /// However the program reads. A draft's cached pages would outlast a crash of the mount, and
    /// SQLite would then read a half-written database, as it could no longer find the journal.
    pub fn choose_for_writer(&self, program: &str) -> Option<DirectReads> {
        self.can_bypass_cache.get().map(|()| DirectReads::by(program))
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

    #[test]
    fn only_a_long_run_of_small_reads_sends_a_program_through_the_cache() {
        let modes = ReadModes::default();
        assert!(modes.choose("player", LARGE_FILE_BYTES, false).is_none());
        modes.can_bypass_cache.set(()).unwrap();
        assert!(modes.choose("player", 1000, false).is_none());

        let [player, parser] =
            ["player", "parser"].map(|name| modes.choose(name, LARGE_FILE_BYTES, false).unwrap());
        for read in 0..1000 {
            modes.note_read(&player, if read % 10 == 0 { 1 << 20 } else { 4096 });
            modes.note_read(&parser, 4096);
        }
        assert!(modes.choose("player", LARGE_FILE_BYTES, false).is_some());
        assert!(modes.choose("parser", LARGE_FILE_BYTES, false).is_none());
    }
}

//! The bases that reads have begun, until the journal has them.
//!
//! A read cannot wait for a sync, and a program that outlives a crash of the mount must not lose its
//! base. So each is written here, unsynced, before its read is answered. A power cut loses those of
//! the last few milliseconds, along with the programs.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use parking_lot::Mutex;

const FILE_NAME: &str = "first-reads";
/// Reads can come so fast that the journal never has them all. Past this the file starts again,
/// from those that the journal lacks.
const MAX_FILE_BYTES: usize = 1 << 20;

pub(crate) struct FirstReads(Mutex<State>);

struct State {
    /// Each record follows its length, in two bytes.
    file: File,
    file_bytes: usize,
    /// Those that the journal may lack, each with its mark there.
    waiting: VecDeque<(u64, Vec<u8>)>,
}

impl FirstReads {
    /// Gives `recover` each that the last run left.
    pub fn open(data: &Path, mut recover: impl FnMut(&[u8])) -> io::Result<Self> {
        let file =
            File::options().read(true).append(true).create(true).open(data.join(FILE_NAME))?;
        let mut left = Vec::new();
        (&file).take(2 * MAX_FILE_BYTES as u64).read_to_end(&mut left)?;
        let mut rest = &left[..];
        while let Some((len, body)) = rest.split_first_chunk()
            && let Some((record, after)) = body.split_at_checked(u16::from_le_bytes(*len).into())
        {
            recover(record);
            rest = after;
        }
        Ok(Self(State { file, file_bytes: left.len(), waiting: VecDeque::new() }.into()))
    }

    /// With no room for them, the journal alone must do.
    pub fn add(&self, records: &[Vec<u8>], mark: u64) {
        let framed = |it: &Vec<u8>| [&(it.len() as u16).to_le_bytes()[..], it].concat();
        let bytes = Vec::from_iter(records.iter().flat_map(framed));
        let state = &mut *self.0.lock();
        if state.file_bytes < 2 * MAX_FILE_BYTES {
            state.file.write_all(&bytes).ok();
            state.file_bytes += bytes.len();
            state.waiting.push_back((mark, bytes));
        }
    }

    /// The journal has all that came up to that mark.
    pub fn forget(&self, durable: u64) {
        let state = &mut *self.0.lock();
        while state.waiting.pop_front_if(|(mark, _)| *mark <= durable).is_some() {}
        let is_due = state.waiting.is_empty() || state.file_bytes >= MAX_FILE_BYTES;
        if is_due && state.file_bytes > 0 && state.file.set_len(0).is_ok() {
            let waiting = Vec::from_iter(state.waiting.iter().flat_map(|(_, it)| it).copied());
            state.file.write_all(&waiting).ok();
            state.file_bytes = waiting.len();
        }
    }
}

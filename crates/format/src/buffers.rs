//! Memory for opening blocks into. Fresh memory must first be zeroed, which is a pass over every byte,
//! so threads that open a stream share what its last few blocks have left.

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

/// What a program frees between two bursts of opening.
const MAX_SPARE_COUNT: usize = 12;
/// Lengths are rounded up to this, so that one block's memory suits the next.
const STEP_BYTES: usize = 64 << 10;

/// The latest last, which is the likeliest to be in a processor's cache.
type Spare = Mutex<VecDeque<Vec<u8>>>;

thread_local! {
    static SPARE: OnceCell<Arc<Spare>> = const { OnceCell::new() };
    /// It never leaves its thread, so it stays in that core's cache.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

struct Lent(Vec<u8>, Weak<Spare>);

/// For a thread that opens block after block. The memory is freed when the last such thread ends.
pub fn reuse_buffers_on_this_thread() {
    static SHARED: Mutex<Weak<Spare>> = Mutex::new(Weak::new());
    let mut shared = SHARED.lock();
    SPARE.with(|own| {
        *shared = Arc::downgrade(own.get_or_init(|| shared.upgrade().unwrap_or_default()))
    });
}

/// Memory that is needed only while a block is being opened. It may hold another block's bytes.
pub(crate) fn with_scratch<T>(length: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    if SPARE.with(|own| own.get().is_none()) {
        return work(&mut vec![0; length]);
    }
    SCRATCH.with_borrow_mut(|scratch| {
        if scratch.len() < length {
            *scratch = vec![0; length.next_multiple_of(STEP_BYTES)];
        }
        work(&mut scratch[..length])
    })
}

/// `fill` must write every byte or fail, because it may be given another block's.
pub(crate) fn filled<E>(
    length: usize,
    fill: impl FnOnce(&mut [u8]) -> Result<(), E>,
) -> Result<Bytes, E> {
    let Some(spare) = SPARE.with(|own| own.get().cloned()).filter(|_| length > STEP_BYTES) else {
        let mut fresh = vec![0; length];
        return fill(&mut fresh).map(|()| fresh.into());
    };
    let used = {
        let mut spare = spare.lock();
        let latest = spare.iter().rposition(|it| (length..=length * 3 / 2).contains(&it.len()));
        latest.and_then(|at| spare.remove(at))
    };
    let mut buffer = used.unwrap_or_else(|| vec![0; length.next_multiple_of(STEP_BYTES)]);
    fill(&mut buffer[..length])?;
    Ok(Bytes::from_owner(Lent(buffer, Arc::downgrade(&spare))).slice(..length))
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        let Some(spare) = self.1.upgrade() else { return };
        let mut spare = spare.lock();
        if spare.len() == MAX_SPARE_COUNT {
            spare.pop_front();
        }
        spare.push_back(std::mem::take(&mut self.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_reused_only_once_nobody_holds_any_of_it() {
        reuse_buffers_on_this_thread();
        let of = |length, byte| {
            let fill = |bytes: &mut [u8]| {
                bytes.fill(byte);
                Ok::<_, ()>(())
            };
            filled(length, fill).unwrap()
        };
        let part = of(300_000, 1).slice(..10);
        let (place, second) = (part.as_ptr(), of(300_000, 2));
        assert!(part == [1; 10][..] && second.as_ptr() != place);
        drop(part);
        let shorter = of(250_000, 3);
        assert!(shorter.as_ptr() == place && shorter == vec![3; 250_000]);
    }
}

//! Lists of which only the latest items usually matter, though an older one may.

use std::collections::BTreeSet;

use rushes_ledger::limits::bound;

use crate::ProcessId;

/// Call it before each addition to `all`, which has its oldest first. Past the `usual` number, older items
/// go only once they are not needed. That is asked only when `all` is full, and it is then left half empty.
pub fn forget_needless<T>(all: &mut Vec<T>, usual: usize, mut is_needed: impl FnMut(&T) -> bool) {
    if all.len() > bound(usual) && all.len() == all.capacity() {
        all.extract_if(..all.len() - bound(usual), |it| !is_needed(it)).for_each(drop);
        all.reserve_exact(all.len());
    }
}

/// For the threads that have written through one handle. A process that is running keeps one, or its death
/// would go unnoticed, and its half of a file could become the version. So does the opener.
pub fn forget_ended_threads(
    threads: &mut Vec<(u32, ProcessId)>,
    opener: ProcessId,
    has_ended: impl Fn(ProcessId) -> bool,
) {
    const MAX_THREADS: usize = 64;
    let mut seen = BTreeSet::new();
    forget_needless(threads, MAX_THREADS, |&(_, it)| {
        seen.insert(it) && (it == opener || !has_ended(it))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_running_writer_outlasts_any_number_of_later_ones() {
        let (process, mut threads) = (|pid| ProcessId { pid, started: 1 }, Vec::new());
        for pid in 0..1000 {
            forget_ended_threads(&mut threads, process(0), |it| it != process(7));
            threads.push((pid, process(pid)));
        }
        assert_eq!(threads[..2], [(0, process(0)), (7, process(7))]);
        assert!(threads.len() < 200);
    }

    #[test]
    fn what_is_needed_outlasts_any_number_of_later_items_and_the_rest_do_not_pile_up() {
        let (mut all, mut looks) = (Vec::new(), 0);
        for item in 0..10_000 {
            forget_needless(&mut all, 4, |it| {
                looks += 1;
                it % 100 == 0
            });
            all.push(item);
        }
        assert!((0..10_000).step_by(100).all(|it| all.contains(&it)));
        assert!(all.len() <= 256 && looks < 100_000, "{} items, {looks} looks", all.len());
    }
}

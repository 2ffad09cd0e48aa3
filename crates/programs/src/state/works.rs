//! Which changes belong to one piece of work, so that a colleague gets one notice for them all.
//!
//! It is only a guess, and decides how notices are shown, never whether there is one.

use std::time::Duration;

use hashlink::LruCache;
use rushes_ledger::OpId;
use rushes_ledger::limits::bound;

use crate::{Caller, Now, ProcessId};

const MAX_PROCESSES: usize = 1024;
/// A script's commands are its children, or those of its subshells.
const GENERATIONS: usize = 2;
/// Between two commands of a script.
const MAX_PAUSE_OF_SCRIPT: Duration = Duration::from_secs(30);
/// Between two changes by one process, which may be copying a large file.
const MAX_PAUSE_OF_PROCESS: Duration = Duration::from_secs(15 * 60);

/// The work that each process last had a part in, and when.
pub(crate) struct Works {
    by_itself: LruCache<ProcessId, (OpId, Duration)>,
    by_its_commands: LruCache<(u32, ProcessId), (OpId, Duration)>,
}

impl Default for Works {
    fn default() -> Self {
        Self {
            by_itself: LruCache::new(bound(MAX_PROCESSES)),
            by_its_commands: LruCache::new(bound(MAX_PROCESSES)),
        }
    }
}

impl Works {
    /// The work that the caller's change `op` goes on with, or begins.
    pub fn join(&mut self, now: Now, by: &Caller, op: OpId) -> OpId {
        let within =
            |pause, (work, last): (OpId, Duration)| (now.steady < last + pause).then_some(work);
        let scripts = [&by.process].into_iter().chain(by.ancestors.iter().take(GENERATIONS));
        let scripts = Vec::from_iter(scripts.map(|it| (by.uid, *it)));
        let own = self.by_itself.get(&by.process).and_then(|it| within(MAX_PAUSE_OF_PROCESS, *it));
        let of_script = |it| within(MAX_PAUSE_OF_SCRIPT, *self.by_its_commands.peek(it)?);
        let work = own.or_else(|| scripts.iter().find_map(of_script)).unwrap_or(op);
        self.by_itself.insert(by.process, (work, now.steady));
        scripts.into_iter().for_each(|it| _ = self.by_its_commands.insert(it, (work, now.steady)));
        work
    }

    /// A script that waits for its saves to commit has finished something.
    pub fn end_scripts(&mut self) {
        self.by_its_commands.clear();
    }
}

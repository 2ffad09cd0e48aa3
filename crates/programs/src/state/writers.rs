//! Writers. A writer is one `open`, with all the processes that inherit it.
//!
//! What it has done since its last save is its own, and each save settles it. None of this is on disk,
//! but a restart of the mount hands it to the next process by its fields' names.

pub mod released;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rushes_ledger::OpId;
use rushes_ledger::limits::bound;
use serde::{Deserialize, Serialize};

use super::behind::Guarded;
use super::drafts::Unread;
use crate::{Caller, DraftId, Ending, Flush, ProcessId};

/// Past this, one range stands for them all.
const MAX_REFUSED_RANGES: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Handle {
    pub draft: DraftId,
    pub opener: Caller,
    /// Until it reads or first changes the draft.
    pub unread: Option<Unread>,
    pub guarded: Guarded,
    /// Its changes in place have been found to make no mixture.
    pub may_patch: bool,
    /// The opener has closed its last descriptor.
    pub is_closed: bool,
    /// A process has closed it, and kept a mapping.
    pub is_mapped: bool,
    /// When the latest run of written-back pages began, and when its last came.
    pub stores: Option<(Duration, Duration)>,
    /// The processes that have written through it, and still hold it.
    pub writers: BTreeSet<ProcessId>,
    pub unsaved: Unsaved,
    /// Its own bytes, from when another replacement crossed its own.
    pub aside: Option<DraftId>,
    /// It has asked for an empty file to fill, and not saved since. There may have been no content
    /// for it to replace.
    pub is_filling: bool,
    pub doubtful_close: Option<DoubtfulClose>,
    /// Until then, its client may prove to have gone.
    pub doubted_until: Option<std::time::Duration>,
    /// Its last `close` had only emptied the file, and left it to a child.
    pub is_left_to_child: bool,
    /// Its user has heard that stores through a mapping were lost.
    pub is_told_of_stores: bool,
    /// It has thrown content away, and no read has failed since. An `fsync` does not end that.
    pub may_have_saved_half: bool,
}

/// A `close` that saved a replacement, and may not have been its process's last.
#[derive(Debug, Serialize, Deserialize)]
pub struct DoubtfulClose {
    pub process: ProcessId,
    /// As they were before it.
    pub unsaved: Unsaved,
    pub grown_from: Option<OpId>,
}

/// What a writer has done since its last save.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unsaved {
    /// The number of its latest change to the draft.
    pub change: Option<u64>,
    /// It has done more than open the file.
    pub is_written: bool,
    /// It has done more than give the file its size.
    pub has_data: bool,
    /// It threw the old content away, so half of the new is worse than none.
    pub is_replacing: bool,
    /// It has put nothing in that content's place yet.
    pub is_blank: bool,
    /// The latest change that history has as unfinished.
    pub kept: Option<u64>,
    /// The latest that an `fsync` has saved, but for the unfilled room at the end.
    pub synced: Option<u64>,
    pub cut: Option<Cut>,
    /// The draft has gone on without it.
    pub is_withdrawn: bool,
    /// Pages of a mapping are among what was refused, and no program has been told of that.
    pub has_lost_stores: bool,
    /// It has appended, and was then refused a change in place that belongs with that.
    pub is_outdated: bool,
    /// A read has failed in a process that has it, so its new content may lack what that was for.
    pub has_failed_read: bool,
    has_opener_written: bool,
    /// A process other than the opener has written and gone, as the commands of a script do.
    has_run_commands: bool,
    /// The others that have written since the opener did. `None` is the kernel, or one too many.
    children: BTreeSet<Option<ProcessId>>,
    last_writer: Option<ProcessId>,
    /// What writes were refused, and no later one has covered.
    refused: Vec<Range<u64>>,
}

/// The death that cut a writer short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cut {
    /// Of a child. A script that goes on writing means to keep it all.
    Child,
    /// Of an opener that only handed the file to a job, which may yet finish it.
    Launcher,
    /// Of an opener that had more commands to run. Only an `fsync` says that the file is whole.
    Script,
    /// Of an opener that was writing, or of its client.
    Opener,
}

impl Handle {
    pub fn new(draft: DraftId, opener: Caller, unread: Option<Unread>) -> Self {
        let (stores, writers, unsaved) = Default::default();
        let (is_closed, is_mapped, aside) = (false, false, None);
        let guarded = Guarded::CREATED;
        Self {
            draft,
            opener,
            unread,
            guarded,
            may_patch: false,
            is_closed,
            is_mapped,
            stores,
            writers,
            unsaved,
            aside,
            is_filling: false,
            doubtful_close: None,
            doubted_until: None,
            is_left_to_child: false,
            is_told_of_stores: false,
            may_have_saved_half: false,
        }
    }

    /// `by` has written or resized. It is `None` for the kernel's writeback.
    pub fn note_writer(&mut self, by: Option<ProcessId>) {
        self.writers.extend(by);
        let unsaved = &mut self.unsaved;
        unsaved.last_writer = by;
        if by == Some(self.opener.process) {
            unsaved.has_opener_written = true;
            unsaved.children.clear();
        } else {
            unsaved.children.insert(by);
        }
        unsaved.cut.take_if(|cut| *cut == Cut::Child || (*cut == Cut::Launcher && by.is_some()));
    }

    /// Whether one of these processes opened it, and still has it.
    pub fn is_open_in(&self, processes: &[ProcessId]) -> bool {
        !self.is_closed && processes.contains(&self.opener.process)
    }

    /// Whether any of its unsaved changes may be this process's.
    pub fn may_have_changes_of(&self, process: ProcessId) -> bool {
        self.writers.contains(&process) || self.unsaved.children.contains(&None)
    }

    /// A process that lives on, or ends of its own will, has closed its last descriptor.
    pub fn note_left(&mut self, process: ProcessId) {
        let has_written = self.writers.remove(&process);
        if process == self.opener.process {
            self.is_closed = true;
        } else if has_written {
            self.unsaved.children.remove(&Some(process));
            self.unsaved.has_run_commands = true;
            self.unsaved.cut.take_if(|cut| *cut == Cut::Launcher);
        }
    }

    /// `parent` holds the file for the commands that it runs, so what they write is its work too.
    pub fn note_script(&mut self, parent: ProcessId) {
        self.writers.insert(parent);
        self.unsaved.children.insert(Some(parent));
    }

    /// Returns whether this death cuts the writer short. `is_shell` is said of the opener.
    pub fn note_death(&mut self, flush: &Flush, is_shell: bool) -> bool {
        let Flush { process, ending, .. } = *flush;
        let cut = self.unsaved.change.and_then(|_| self.cut_by(process, ending, is_shell));
        self.writers.remove(&process);
        self.is_closed |= process == self.opener.process;
        // A child that dies after its opener must not make the cut a lighter one.
        if cut.is_some_and(|it| it != Cut::Child) || self.unsaved.cut.is_none() {
            self.unsaved.cut = cut;
        }
        cut.is_some()
    }

    fn cut_by(&self, process: ProcessId, ending: Ending, is_shell: bool) -> Option<Cut> {
        let Unsaved { has_opener_written, has_run_commands, ref children, .. } = self.unsaved;
        let has_stored = children.contains(&None);
        if ending == Ending::Disconnected {
            return Some(Cut::Opener);
        } else if process == self.opener.process {
            return Some(match has_opener_written || has_stored {
                true => Cut::Opener,
                false if is_shell || has_run_commands => Cut::Script,
                false => Cut::Launcher,
            });
        }
        let has_written = children.contains(&Some(process)) || (is_shell && has_stored);
        let is_followed = self.unsaved.last_writer.is_some_and(|it| it != process);
        // An opener that is still there can finish what it began, and stop the helpers that it needs
        // no more. But a shell does not notice that one of its commands has failed.
        let is_finished_by_opener = !self.is_closed
            && match ending {
                Ending::Stopped { is_fork, is_background } => {
                    is_fork || is_followed || (has_opener_written && (is_background || !is_shell))
                }
                _ => has_opener_written && !is_shell,
            };
        (has_written && !is_finished_by_opener).then_some(Cut::Child)
    }
}

impl Unsaved {
    /// What it has written must not become a version: it is half of a replacement, or has gaps
    /// that its program knows nothing of.
    pub fn is_cut_short(&self) -> bool {
        (self.is_replacing && (self.cut.is_some() || self.has_failed_read))
            || (self.is_outdated && !self.is_replacing)
            || ((self.is_replacing || self.has_lost_stores) && self.was_refused())
    }

    pub fn has_only_emptied(&self) -> bool {
        self.is_replacing && self.is_blank
    }

    pub fn was_refused(&self) -> bool {
        !self.refused.is_empty()
    }

    pub fn note_refused(&mut self, range: Range<u64>) {
        self.note_covered(&range);
        self.refused.extend(Some(range).filter(|it| !it.is_empty()));
    }

    pub fn note_covered(&mut self, covered: &Range<u64>) {
        if self.refused.is_empty() {
            return;
        }
        let rest = self.refused.iter().flat_map(|it| {
            [it.start..it.end.min(covered.start), it.start.max(covered.end)..it.end]
        });
        self.refused = rest.filter(|it| !it.is_empty()).collect();
        if self.refused.len() > bound(MAX_REFUSED_RANGES) {
            let whole =
                self.refused.drain(..).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
            self.refused.extend(whole);
        }
    }

    /// A save holds the draft's first `changes` changes.
    pub fn settle(&mut self, changes: u64) {
        match self.change > Some(changes) {
            true => (self.is_replacing, self.is_blank) = (false, false),
            false => *self = Self::default(),
        }
    }
}

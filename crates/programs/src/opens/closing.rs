//! What still holds an open file after a process has closed one descriptor of it.

use serde::{Deserialize, Serialize};

use crate::{HandleId, Hold, Judge, ProcessId};

/// A number of opens, as nearly as it is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opens {
    pub least: usize,
    pub most: usize,
}

/// What a platform can find out about the closing process. Looks are slow, so each is asked for only
/// if it matters. One that cannot be made has the default answer.
#[expect(async_fn_in_trait, reason = "callers know the type, and so whether it can be sent")]
pub trait Inspector {
    /// How many opens of the file it has descriptors of. Unless `is_thorough`, a long look is given up.
    async fn count_opens(&self, _is_thorough: bool) -> Option<Opens> {
        None
    }

    async fn has_shared_mapping(&self) -> bool {
        false
    }

    /// Its parent, unless that is the opener, and how many opens of the file that has.
    async fn parent(&self) -> Option<(ProcessId, Opens)> {
        None
    }

    /// Whether it is a server, and it will soon be known if a client asked for this.
    async fn awaits_answer(&self) -> bool {
        false
    }

    async fn has_left_it_to_child(&self) -> bool {
        false
    }
}

/// A client closes the files of a program that it has killed, as that program would have. The only
/// sign is a replacement that is short: of the size that it was given, or of the `last` save, by much
/// or at the end of a buffer.
pub fn looks_cut_short(size: u64, written: u64, last: u64) -> bool {
    const BUFFER_BYTES: u64 = 4096;
    let is_far_shorter = size < last - last / 4;
    written < size
        || (size < last && size.is_multiple_of(BUFFER_BYTES))
        || (last > BUFFER_BYTES && is_far_shorter)
}

/// What is known of a `close` without a look.
#[derive(Clone, Copy, Default)]
pub struct Closing {
    pub is_exiting: bool,
    /// It is starting another program.
    pub is_starting: bool,
    /// The process's other opens of the file, which look the same.
    pub others: Opens,
    is_opener: bool,
    is_replacing: bool,
    has_only_emptied: bool,
    is_awaited: bool,
}

impl Closing {
    pub fn of(judge: &Judge, writer: HandleId, is_opener: bool) -> Self {
        let (is_replacing, has_only_emptied) =
            (judge.is_replacing(writer), judge.has_only_emptied(writer));
        let is_awaited = judge.settings().closes_wait;
        Self { is_opener, is_replacing, has_only_emptied, is_awaited, ..Self::default() }
    }

    /// Also returns whether counting shows this open to be among the process's own.
    pub async fn by_descriptors(self, process: &impl Inspector) -> (Hold, Option<bool>) {
        if self.is_starting {
            return (Hold::Doubtful, None);
        } else if self.is_exiting {
            return (Hold::Nothing, Some(false));
        }
        // Only in a replacement can a wrong guess publish half a file, and only a `close`
        // that waits for the hub cannot leave the save to its release.
        match process.count_opens(self.is_replacing || self.is_awaited).await {
            Some(held) if held.most == 0 => (Hold::Nothing, Some(false)),
            Some(held) if held.least > self.others.most => (Hold::Descriptor, Some(true)),
            // Counting can race with other threads, and a doubtful save can be taken back. But in
            // doubt an emptying is no save at all.
            Some(held) if held.most <= self.others.least => {
                (if self.has_only_emptied { Hold::Nothing } else { Hold::Doubtful }, Some(false))
            }
            _ => (Hold::Doubtful, None),
        }
    }

    /// What else has the file, given the `hold` of its descriptors.
    pub async fn by_other_means(self, hold: Hold, process: &impl Inspector) -> Hold {
        let Self { is_opener, is_replacing, others, .. } = self;
        // Beside another open, the mapping may be that one's.
        let may_be_mapped = (hold == Hold::Nothing || others.most == 0 || is_replacing)
            && !self.is_exiting
            && !self.is_starting;
        if hold == Hold::Descriptor {
            hold
        } else if may_be_mapped && process.has_shared_mapping().await {
            Hold::Mapping
        } else if !is_opener
            && is_replacing
            && let Some((parent, held)) = process.parent().await
            && held.least > others.most
        {
            Hold::Parent(parent)
        } else if is_opener && is_replacing && process.awaits_answer().await {
            if hold == Hold::Nothing { Hold::Provisional } else { hold }
        } else if self.has_only_emptied
            && hold == Hold::Nothing
            && process.has_left_it_to_child().await
        {
            Hold::Child
        } else {
            hold
        }
    }
}

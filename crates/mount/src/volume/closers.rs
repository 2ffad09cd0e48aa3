//! What a flush means: who is closing, how it is ending, and what it still holds.

use std::sync::atomic::Ordering;

use fuser::Errno;
use rushes_drive::{Ending, Flush, Hold, NodeId, ProcessId};

use super::{Handle, Locked, Volume, Writer};
use crate::descriptors::{
    OpenFile, Opens, QUICK_LOOK_DESCRIPTORS, count_opens, has_lost_its_client,
};
use crate::failure::Result;
use crate::jobs::{children_of, ending_of_fork, is_background_job};
use crate::kernel_waits;
use crate::process::{Closer, Sender, is_hidden, parent_of, program_of, status_of};
use crate::read_mode::SAMBA;
use crate::smb_answers::Answer;

/// How deep the scripts that share one redirection may be nested.
const MAX_SCRIPTS_PER_HANDLE: usize = 16;

impl Volume {
    pub(super) async fn describe_flush(
        &self,
        handle: &Handle,
        writer: &Writer,
        sender: Sender,
    ) -> Flush {
        let (thread, threads) = (sender.thread, writer.threads.lock().clone());
        let has_written = threads.iter().find(|(known, _)| *known == thread);
        let closer = Closer::inspect(thread, has_written.map(|(_, process)| process.pid));
        let known =
            threads.iter().map(|&(_, process)| process).rfind(|process| process.pid == closer.pid);
        let process = known.unwrap_or(ProcessId { pid: closer.pid, started: 0 });
        let is_opener = process == writer.opener.process;
        // A process that only inherited the descriptor has no say in the save.
        let has_say = known.is_some() || writer.scripts.lock().contains(&closer.pid);
        let ending = match has_say && !is_opener {
            true => self.ending_of_child(closer, process).await,
            false => closer.ending,
        };
        let mut flush = Flush { process, ending, hold: Hold::Unknown };
        if is_opener {
            *writer.is_with_opener.lock() = closer.is_exiting.then_some(false);
        } else if !closer.is_exiting {
            self.note_inherited_close(handle, closer).await;
        }
        let file = self.open_file(handle, writer.access);
        let Some(file) = file.filter(|_| has_say && ending == Ending::None) else {
            return flush;
        };
        if is_opener && writer.opener.program == SAMBA && writer.has_lost_client(sender).await {
            return Flush { ending: Ending::Disconnected, ..flush };
        }
        let (is_replacing, has_only_emptied) = (self.workstation).with_drive(|drive, _| {
            (drive.judge().is_replacing(writer.id), drive.judge().has_only_emptied(writer.id))
        });
        let others = self.other_opens(handle, writer, closer.pid);
        flush.hold = match closer {
            Closer { is_starting: true, .. } => Hold::Doubtful,
            Closer { is_exiting: true, .. } => Hold::Nothing,
            _ => {
                let (hold, is_held) = hold_of(file, thread, others, is_replacing).await;
                if is_opener {
                    *writer.is_with_opener.lock() = is_held;
                }
                // Counting can race with other threads, and a doubtful save can be taken back. But
                // in doubt an emptying is no save at all.
                if is_held == Some(false) && has_only_emptied { Hold::Nothing } else { hold }
            }
        };
        if flush.hold == Hold::Descriptor {
            return flush;
        }
        // Beside another open, the mapping may be that one's.
        let may_be_mapped = flush.hold == Hold::Nothing || others.most == 0 || is_replacing;
        if may_be_mapped
            && !closer.is_exiting
            && !closer.is_starting
            && writer.access == libc::O_RDWR
            && look(move || file.is_mapped_by(thread)).await
        {
            *writer.mapper.lock() =
                Some((flush, status_of(closer.pid, "Name:").unwrap_or_default()));
            flush.hold = Hold::Mapping;
        } else if !is_opener
            && is_replacing
            && let Some(pid) = parent_of(thread).filter(|it| *it != writer.opener.process.pid)
            && look(move || {
                file.descriptors_of(pid, usize::MAX)
                    .is_some_and(|it| count_opens(pid, &it).least > others.most)
            })
            .await
        {
            let parent = threads.iter().map(|it| it.1).rfind(|it| it.pid == pid);
            flush.hold = Hold::Parent(parent.unwrap_or(ProcessId { pid, started: 0 }));
            let mut scripts = writer.scripts.lock();
            scripts.retain(|it| *it != pid);
            scripts.truncate(MAX_SCRIPTS_PER_HANDLE - 1);
            scripts.insert(0, pid);
        } else if is_replacing
            && is_opener
            && handle.is_sambas
            && let Some(answer) = look(move || Answer::expect(closer.pid)).await
        {
            *writer.answer_to_close.lock() = Some(answer);
            flush.hold = if flush.hold == Hold::Nothing { Hold::Provisional } else { flush.hold };
        } else if has_only_emptied
            && flush.hold == Hold::Nothing
            && look(move || is_left_to_child(file, closer.pid)).await
        {
            flush.hold = Hold::Child;
        }
        flush
    }

    /// A shell goes on after a command that SIGTERM stopped, and after a subshell too.
    async fn ending_of_child(&self, closer: Closer, process: ProcessId) -> Ending {
        let Ending::Stopped { is_fork, is_background } = closer.ending else {
            return closer.ending;
        };
        let parent = parent_of(closer.pid).unwrap_or_default();
        let seen = self.callers.jobs.find(process);
        let is_background = is_background && look(move || is_background_job(parent, seen)).await;
        let program = look(move || program_of(parent)).await.unwrap_or_default();
        let is_subshell =
            self.workstation.with_drive(|drive, _| drive.settings().is_shell(&program));
        Ending::Stopped { is_fork: is_fork && (is_background || !is_subshell), is_background }
    }

    pub(super) fn open_file(&self, handle: &Handle, access: i32) -> Option<OpenFile> {
        let numbers = [handle.inode.0, handle.node.inode_number()];
        Some(OpenFile { device: (*self.device.get()?)?, numbers, access })
    }

    /// As a writer's open ends. Its process may or may not have its family's opens of the file.
    pub(super) async fn note_inherited(&self, handle: &Handle, writer: &Writer) {
        if writer.draft.is_shared.load(Ordering::SeqCst) {
            self.count_inherited(handle, writer, Some(false)).await;
        }
    }

    /// A process has closed a descriptor of another's open, perhaps the last that it had inherited.
    async fn note_inherited_close(&self, closed: &Handle, closer: Closer) {
        let writers = self.writers_of(closed.node);
        for handle in writers.iter().filter(|it| it.opener.pid == closer.pid) {
            let Some(writer) = &handle.writer else { continue };
            if writer.inherited.lock().take().is_some() && !closer.is_starting {
                let is_held = *writer.is_with_opener.lock();
                self.count_inherited(handle, writer, is_held).await;
            }
        }
    }

    /// `is_held` says whether the writer itself is among its opener's descriptors.
    async fn count_inherited(&self, handle: &Handle, writer: &Writer, is_held: Option<bool>) {
        let pid = writer.opener.process.pid;
        let (own, ancestors) = self.opens_of_family(handle, writer, pid);
        let count = move |file: OpenFile| {
            Some(count_opens(pid, &file.descriptors_of(pid, QUICK_LOOK_DESCRIPTORS)?))
        };
        if ancestors > 0
            && let Some(file) = self.open_file(handle, writer.access)
            && let Some(held) = look(move || count(file)).await
        {
            let own = with_open(own, is_held);
            let (least, most) =
                (held.least.saturating_sub(own.most), held.most.saturating_sub(own.least));
            *writer.inherited.lock() = Some(Opens { least, most });
        }
    }

    /// How many other opens of the file the process holds, which `/proc` would show alike.
    fn other_opens(&self, handle: &Handle, writer: &Writer, pid: u32) -> Opens {
        let (own, ancestors) = self.opens_of_family(handle, writer, pid);
        let inherited = writer.inherited.lock().unwrap_or(Opens { least: 0, most: ancestors });
        let surely = if pid == handle.opener.pid { inherited.least.min(ancestors) } else { 0 };
        Opens { least: own.least + surely, most: own.most + inherited.most.min(ancestors) }
    }

    /// Those others that the process or the writer's opener has made or written through, and how many
    /// more that opener's ancestors have made.
    fn opens_of_family(&self, handle: &Handle, writer: &Writer, pid: u32) -> (Opens, usize) {
        let handles = self.handles.read();
        let others = handles.values().filter(|it| it.node == handle.node);
        let others = others.filter_map(|it| it.writer.as_ref());
        let (mut own, mut ancestors) = (Opens::default(), 0);
        for other in others.filter(|it| it.id != writer.id && it.access == writer.access) {
            let opener = other.opener.process;
            if opener.pid == pid {
                own = with_open(own, *other.is_with_opener.lock());
            } else if opener == writer.opener.process
                || other.threads.lock().iter().any(|(_, it)| it.pid == pid)
            {
                own = with_open(own, None);
            } else if writer.opener.ancestors.contains(&opener) {
                ancestors += 1;
            }
        }
        (own, ancestors)
    }
}

impl Locked<'_> {
    /// Nothing would tell a hidden program's last `close` from any other, or its exit from a crash.
    /// So half of what it put in place of a file's content could become the version.
    pub(super) fn admit_emptying(&mut self, sender: Sender, node: NodeId) -> Result<()> {
        if !self.drive.has_shared_content(node) || !is_hidden(sender.thread) {
            return Ok(());
        }
        let reason = "this mount may not inspect the program, so it cannot tell when that has \
                      finished; write a new file and rename it, or run the mount as root";
        self.drive.note_refusal(self.now, node, None, Some(reason));
        Err(Errno::EPERM)
    }
}

/// `is_held` is `None` if that is not known.
fn with_open(opens: Opens, is_held: Option<bool>) -> Opens {
    Opens {
        least: opens.least + usize::from(is_held == Some(true)),
        most: opens.most + usize::from(is_held != Some(false)),
    }
}

/// What a thread that lives on still holds, and whether counting shows this open to be among that.
async fn hold_of(
    file: OpenFile,
    thread: u32,
    others: Opens,
    is_replacing: bool,
) -> (Hold, Option<bool>) {
    let count = move |limit| Some(count_opens(thread, &file.descriptors_of(thread, limit)?));
    let held = match count(QUICK_LOOK_DESCRIPTORS) {
        // Only then can a wrong guess publish half a file.
        None if is_replacing => look(move || count(usize::MAX)).await,
        held => held,
    };
    match held {
        Some(held) if held.most == 0 => (Hold::Nothing, Some(false)),
        Some(held) if held.least > others.most => (Hold::Descriptor, Some(true)),
        Some(held) if held.most <= others.least => (Hold::Doubtful, Some(false)),
        _ => (Hold::Doubtful, None),
    }
}

/// A child that is about to run its program holds every descriptor for a moment, which is no hold.
fn is_left_to_child(file: OpenFile, pid: u32) -> bool {
    let children = children_of(pid).into_iter();
    let held = children.filter_map(|it| file.descriptors_of(it, QUICK_LOOK_DESCRIPTORS));
    held.flatten().any(|it| it.survives_exec)
}

impl Writer {
    /// Whether its opener may have a descriptor or a mapping of it.
    pub(super) fn is_still_its_openers(&self) -> bool {
        *self.is_with_opener.lock() != Some(false) || self.mapper.lock().is_some()
    }

    /// For one of Samba's. It tidies up after a client that has gone, and no longer acts as that user.
    pub(super) async fn has_lost_client(&self, sender: Sender) -> bool {
        let is_tidying = sender.uid == 0 && self.opener.uid != 0;
        is_tidying || look(move || has_lost_its_client(sender.thread)).await
    }

    /// Pages are being written back. If their mapper has gone, a fork of it has the mapping.
    pub(super) fn note_stores(&self) {
        if self.death_of_mapper().is_none()
            && let Some((flush, name)) = self.mapper.lock().as_mut()
            && status_of(flush.process.pid, "State:").is_none_or(|it| it.starts_with('Z'))
        {
            flush.ending = ending_of_fork(name);
        }
    }

    /// Before a release. What passed for its opener's `close` may have been none.
    pub(super) async fn late_ending(&self) -> Option<Flush> {
        let answer = self.answer_to_close.lock().take()?;
        let ending = answer.is_never_given().await.then_some(Ending::Disconnected)?;
        Some(Flush { process: self.opener.process, ending, hold: Hold::Unknown })
    }

    /// A process that holds only a mapping makes no flush as it dies. But it waits for its pages to
    /// be written back, and seldom goes before the release.
    pub(super) fn death_of_mapper(&self) -> Option<Flush> {
        let mut mapper = self.mapper.lock();
        let (flush, _) = mapper.as_mut()?;
        if flush.ending == Ending::None {
            flush.ending = Closer::inspect(flush.process.pid, Some(flush.process.pid)).ending;
        }
        Some(*flush).filter(|it| it.ending != Ending::None)
    }
}

/// For a look at `/proc` that may wait for one of this mount's answers.
pub(super) async fn look<T: Default + Send + 'static>(
    look: impl FnOnce() -> T + Send + 'static,
) -> T {
    kernel_waits::PROCESSES.run(look).await.unwrap_or_default()
}

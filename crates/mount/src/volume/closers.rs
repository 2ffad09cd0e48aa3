//! Finds out who is closing, how it is ending, and what it still holds.

use std::sync::atomic::Ordering;

use fuser::Errno;
use rushes_drive::{Ending, Flush, Hold, NodeId, ProcessId};
use rushes_programs::{Closing, Inspector, forget_needless, looks_cut_short};

use super::{Handle, Locked, Volume, Writer};
use crate::descriptors::{OpenFile, Opens, QUICK_LOOK_DESCRIPTORS, has_lost_its_client};
use crate::failure::Result;
use crate::jobs::{children_of, ending_of_fork, is_background_job};
use crate::kernel_waits;
use crate::process::{Closer, Sender, is_hidden, is_only_thread, parent_of, program_of, status_of};
use crate::read_mode::SAMBA;
use crate::smb_answers::{Answers, Outcome, is_connected};

/// Of those that share one redirection. Past this, only those that are still running are remembered.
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
        if handle.is_sambas && self.judge(|it, _| it.is_replacing(writer.id)) {
            let last = self.workstation.with_drive(|drive, now| drive.stat(now, handle.node));
            let last = last.ok().and_then(|it| Some(it.content()?.size())).unwrap_or(0);
            let written = writer.written_bytes.load(Ordering::Relaxed);
            let is_short = looks_cut_short(writer.draft.bytes.len(), written, last);
            writer.is_closed_short.store(is_short, Ordering::Relaxed);
        }
        let mut closing = self.judge(|it, _| Closing::of(it, writer.id, is_opener));
        (closing.is_exiting, closing.is_starting) = (closer.is_exiting, closer.is_starting);
        closing.others = self.other_opens(handle, writer, closer.pid);
        let looks = Looks { file, thread, pid: closer.pid, writer, answers: &self.answers };
        let (hold, is_held) = closing.by_descriptors(&looks).await;
        if is_opener {
            *writer.is_with_opener.lock() = is_held;
        }
        flush.hold = closing.by_other_means(hold, &looks).await;
        if flush.hold == Hold::Mapping {
            let name = status_of(closer.pid, "Name:").unwrap_or_default();
            *writer.mapper.lock() = Some((Flush { hold, ..flush }, name));
        } else if let Hold::Parent(ProcessId { pid, .. }) = flush.hold {
            let mut scripts = writer.scripts.lock();
            scripts.retain(|it| *it != pid);
            forget_needless(&mut scripts, MAX_SCRIPTS_PER_HANDLE, |it| parent_of(*it).is_some());
            scripts.push(pid);
        }
        flush
    }

    /// Before a release. What passed for its opener's `close` may have been none.
    pub(super) async fn late_ending(&self, writer: &Writer) -> Option<Flush> {
        let answer = writer.answer_to_close.lock().take()?;
        let outcome = answer.outcome().await;
        if outcome == Outcome::Unknown {
            self.workstation.with_drive(|drive, now| drive.give_up_on_close(now, writer.id));
        }
        let (process, ending) = (writer.opener.process, Ending::Disconnected);
        (outcome == Outcome::Withheld).then_some(Flush { process, ending, hold: Hold::Unknown })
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
        if ancestors > 0
            && let Some(file) = self.open_file(handle, writer.access)
            && let Some(held) = look(move || file.opens_of(pid, QUICK_LOOK_DESCRIPTORS)).await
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

/// A closing thread, as `/proc` shows it.
struct Looks<'a> {
    file: OpenFile,
    thread: u32,
    pid: u32,
    writer: &'a Writer,
    answers: &'a Answers,
}

impl Inspector for Looks<'_> {
    async fn count_opens(&self, is_thorough: bool) -> Option<Opens> {
        let Self { file, thread, .. } = *self;
        match file.opens_of(thread, QUICK_LOOK_DESCRIPTORS) {
            None if is_thorough => look(move || file.opens_of(thread, usize::MAX)).await,
            held => held,
        }
    }

    async fn has_shared_mapping(&self) -> bool {
        let Self { file, thread, .. } = *self;
        let is_mapped = move || file.is_mapped_by(thread);
        // Only another thread could make that wait, and leaving this one costs a `close` four wake-ups.
        file.access == libc::O_RDWR
            && if is_only_thread(thread) { is_mapped() } else { look(is_mapped).await }
    }

    async fn parent(&self) -> Option<(ProcessId, Opens)> {
        let Self { file, thread, writer, .. } = *self;
        let pid = parent_of(thread).filter(|it| *it != writer.opener.process.pid)?;
        let known = writer.threads.lock().iter().map(|it| it.1).rfind(|it| it.pid == pid);
        let held = look(move || file.opens_of(pid, usize::MAX)).await?;
        Some((known.unwrap_or(ProcessId { pid, started: 0 }), held))
    }

    async fn awaits_answer(&self) -> bool {
        let Self { pid, writer, answers, .. } = *self;
        let answer = if writer.opener.program == SAMBA { answers.expect(pid).await } else { None };
        answer.map(|it| *writer.answer_to_close.lock() = Some(it)).is_some()
    }

    /// A child that is about to run its program holds every descriptor for a moment, which is no hold.
    async fn has_left_it_to_child(&self) -> bool {
        let Self { file, pid, .. } = *self;
        let held = move |child| file.descriptors_of(child, QUICK_LOOK_DESCRIPTORS);
        look(move || {
            children_of(pid).into_iter().filter_map(held).flatten().any(|it| it.survives_exec)
        })
        .await
    }
}

impl Writer {
    /// Whether its opener may have a descriptor or a mapping of it.
    pub(super) fn is_still_its_openers(&self) -> bool {
        *self.is_with_opener.lock() != Some(false) || self.mapper.lock().is_some()
    }

    /// For one of Samba's. It tidies up after a client that has gone, and no longer acts as that user.
    pub(super) async fn has_lost_client(&self, sender: Sender) -> bool {
        let is_tidying = sender.uid == 0 && self.opener.uid != 0;
        let pid = self.opener.process.pid;
        is_tidying || look(move || !is_connected(pid) && has_lost_its_client(sender.thread)).await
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

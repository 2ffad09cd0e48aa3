//! What a flush means: who is closing, how it is ending, and what it still holds.

use rushes_drive::{Ending, Flush, Hold, ProcessId};

use super::{Handle, Volume, Writer};
use crate::descriptors::{OpenFile, has_lost_its_client};
use crate::kernel_waits;
use crate::process::{Closer, parent_of};
use crate::read_mode::SAMBA;

/// How deep the scripts that share one redirection may be nested.
const MAX_SCRIPTS_PER_HANDLE: usize = 16;

impl Volume {
    pub(super) async fn describe_flush(
        &self,
        handle: &Handle,
        writer: &Writer,
        thread: u32,
    ) -> Flush {
        let threads = writer.threads.lock().clone();
        let has_written = threads.iter().find(|(known, _)| *known == thread);
        let closer = Closer::inspect(thread, has_written.map(|(_, process)| process.pid));
        let known =
            threads.iter().map(|&(_, process)| process).rfind(|process| process.pid == closer.pid);
        let process = known.unwrap_or(ProcessId { pid: closer.pid, started: 0 });
        let mut flush = Flush { process, ending: closer.ending, hold: Hold::Unknown };
        let is_opener = process == writer.opener.process;
        let file = self.device.get().copied().flatten().map(|device| OpenFile {
            device,
            numbers: [handle.inode.0, handle.node.inode_number()],
            access: writer.access,
        });
        // A process that only inherited the descriptor has no say in the save.
        let has_say = known.is_some() || writer.scripts.lock().contains(&closer.pid);
        let Some(file) = file.filter(|_| has_say && closer.ending == Ending::None) else {
            return flush;
        };
        if is_opener && writer.opener.program == SAMBA {
            // It closes the files of a client that has gone, as if that had finished.
            if on_own_thread(move || has_lost_its_client(thread)).await {
                return Flush { ending: Ending::Disconnected, ..flush };
            }
        }
        let others = self.other_opens(handle, writer, closer.pid);
        flush.hold = match closer {
            Closer { is_starting: true, .. } => Hold::Unknown,
            Closer { is_exiting: true, .. } => Hold::Nothing,
            _ => match file.opens_held_by(thread) {
                Some(0) => Hold::Nothing,
                Some(held) if held > others => return Flush { hold: Hold::Descriptor, ..flush },
                _ => Hold::Unknown,
            },
        };
        if flush.hold == Hold::Nothing
            && !closer.is_exiting
            && writer.access == libc::O_RDWR
            && on_own_thread(move || file.is_mapped_by(thread)).await
        {
            *writer.mapper.lock() = Some(Flush { ending: Ending::None, ..flush });
            flush.hold = Hold::Mapping;
        } else if !is_opener
            && self.workstation.with_drive(|drive, _| drive.is_replacing(writer.id))
            && let Some(pid) = parent_of(thread).filter(|it| *it != writer.opener.process.pid)
            && on_own_thread(move || file.opens_held_by(pid) > Some(others)).await
        {
            let parent = threads.iter().map(|it| it.1).rfind(|it| it.pid == pid);
            flush.hold = Hold::Parent(parent.unwrap_or(ProcessId { pid, started: 0 }));
            let mut scripts = writer.scripts.lock();
            scripts.retain(|it| *it != pid);
            scripts.truncate(MAX_SCRIPTS_PER_HANDLE - 1);
            scripts.insert(0, pid);
        }
        flush
    }

    /// How many other opens of the file the process may hold, which `/proc` would show alike.
    fn other_opens(&self, handle: &Handle, writer: &Writer, pid: u32) -> usize {
        let handles = self.handles.read();
        let others = handles.values().filter(|it| it.node == handle.node);
        let others = others.filter_map(|it| it.writer.as_ref());
        let is_in_reach = |other: &&Writer| {
            let opener = other.opener.process;
            let is_related = opener.pid == pid
                || opener == writer.opener.process
                || writer.opener.ancestors.contains(&opener)
                || other.threads.lock().iter().any(|(_, it)| it.pid == pid);
            other.id != writer.id && other.access == writer.access && is_related
        };
        others.filter(is_in_reach).count()
    }
}

impl Writer {
    /// A process that holds only a mapping makes no flush as it dies. But it waits for its pages to
    /// be written back, and seldom goes before the release.
    pub(super) fn death_of_mapper(&self) -> Option<Flush> {
        let mut mapper = self.mapper.lock();
        let flush = mapper.as_mut()?;
        if flush.ending == Ending::None {
            flush.ending = Closer::inspect(flush.process.pid, Some(flush.process.pid)).ending;
        }
        Some(*flush).filter(|it| it.ending != Ending::None)
    }
}

/// For a look at `/proc` that may wait for one of this mount's answers.
async fn on_own_thread(look: impl FnOnce() -> bool + Send + 'static) -> bool {
    kernel_waits::PROCESSES.run(look).await.unwrap_or(false)
}

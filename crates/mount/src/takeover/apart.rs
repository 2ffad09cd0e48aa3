//! Threads that have no descriptor but the device, for notices that wait inside the kernel.
//!
//! Such a wait cannot be killed, and may be for a request that this process will now never answer. An
//! ordinary thread would keep the data folder locked, and the ports taken, against the one process that can.

use std::cell::OnceCell;
use std::io;
use std::os::fd::RawFd;
use std::sync::mpsc;

type Notice = Box<dyn FnOnce() + Send>;

thread_local! {
    /// It ends with this thread. `None` if it could not be started.
    static COMPANION: OnceCell<Option<mpsc::Sender<Notice>>> = const { OnceCell::new() };
}

/// Waits for `notice`, which may use no descriptor but `device`: so it must not log, or wake a task.
pub(crate) fn run(
    device: RawFd,
    notice: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    COMPANION.with(|companion| {
        let Some(companion) = companion.get_or_init(|| start(device)) else { return notice() };
        let (answer, answered) = mpsc::channel();
        companion.send(Box::new(move || drop(answer.send(notice())))).expect("it outlasts this");
        answered.recv().expect("a notice does not panic")
    })
}

fn start(device: RawFd) -> Option<mpsc::Sender<Notice>> {
    let (companion, notices) = mpsc::channel::<Notice>();
    let thread = std::thread::Builder::new().name("notice".into()).spawn(move || {
        keep_only(device as u32);
        notices.into_iter().for_each(|notice| notice());
    });
    thread.ok().map(|_| companion)
}

#[allow(unsafe_code)]
fn keep_only(device: u32) {
    // SAFETY: the first call gives this thread a table of its own, and only then is anything closed.
    // The thread uses no other descriptor.
    unsafe {
        let (close, unshare) = (libc::SYS_close_range, libc::CLOSE_RANGE_UNSHARE);
        if libc::syscall(close, device + 1, u32::MAX, unshare) == 0 {
            libc::syscall(close, 0, device - 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    #[test]
    fn a_notice_has_the_device_alone_and_other_threads_keep_theirs() {
        let [before, device, after] = [(); 3].map(|()| tempfile::tempfile().unwrap());
        let numbers = [&before, &device, &after].map(AsRawFd::as_raw_fd);
        let open = move || numbers.map(|it| std::fs::exists(format!("/proc/thread-self/fd/{it}")));
        let seen = super::run(numbers[1], move || {
            Err(std::io::Error::other(format!("{:?}", open().map(Result::unwrap))))
        });
        assert_eq!(seen.unwrap_err().to_string(), "[false, true, false]");
        assert_eq!(open().map(Result::unwrap), [true; 3]);
    }
}

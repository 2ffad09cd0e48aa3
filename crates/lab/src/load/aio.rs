//! Reads by Linux's asynchronous calls, for which the C library has no wrappers.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use crate::units::MIB;

const DEPTH: usize = 16;
const PART_BYTES: usize = MIB as usize;
const READ_COMMAND: u16 = 0;

/// Linux's `io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    data: u64,
    request: u64,
    result: i64,
    second_result: i64,
}

/// Ending one takes milliseconds, so a thread keeps its own.
struct Context(libc::c_ulong);

thread_local! {
    static CONTEXT: Context = Context::new();
}

#[allow(unsafe_code)]
impl Context {
    /// After a failure it is zero, and every call says that it is invalid.
    fn new() -> Self {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the kernel writes one number there.
        unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut id) };
        Self(id)
    }

    fn read(&self, file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let parts = buffer.chunks_mut(PART_BYTES).take(DEPTH).zip((offset..).step_by(PART_BYTES));
        let mut requests = Vec::from_iter(parts.map(|(part, at)| {
            // SAFETY: it has only numbers.
            let mut request: libc::iocb = unsafe { std::mem::zeroed() };
            (request.aio_lio_opcode, request.aio_fildes) = (READ_COMMAND, file.as_raw_fd() as u32);
            (request.aio_buf, request.aio_nbytes) = (part.as_mut_ptr() as u64, part.len() as u64);
            request.aio_offset = at as i64;
            request
        }));
        let list = Vec::from_iter(requests.iter_mut().map(std::ptr::from_mut));
        // SAFETY: each names its own part of `buffer`, and all are waited for below.
        let count =
            unsafe { libc::syscall(libc::SYS_io_submit, self.0, list.len(), list.as_ptr()) };
        let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
        let (mut events, mut done) = ([Event::default(); DEPTH], 0);
        while done < count {
            let (rest, no_limit) = (&mut events[done..count], std::ptr::null::<libc::timespec>());
            let (len, rest) = (rest.len(), rest.as_mut_ptr());
            // SAFETY: the kernel writes that many events at most. Only a signal makes it fail.
            let more =
                unsafe { libc::syscall(libc::SYS_io_getevents, self.0, len, len, rest, no_limit) };
            done += usize::try_from(more).unwrap_or(0);
        }
        let bytes = |it: &Event| {
            usize::try_from(it.result).map_err(|_| io::Error::from_raw_os_error(-it.result as i32))
        };
        events[..count].iter().map(bytes).sum()
    }
}

impl Drop for Context {
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

/// Submits the first parts of `buffer` together, and returns how many bytes they have read.
pub fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    CONTEXT.with(|it| it.read(file, buffer, offset))
}

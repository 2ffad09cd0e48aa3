//! A long-lived process that reads and saves on command.
//!
//! The drive judges a save by what the saving *process* read, so a test that plays two programs
//! needs two processes. A separate process can also be killed mid-save, and keeps its open files
//! out of the children that its owner starts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use anyhow::Result;
use rustix::process::{Pid, WaitOptions, waitpid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::save::{SaveStyle, close};

/// A file that a [`Program`] has open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Handle(u64);

#[derive(Serialize, Deserialize)]
enum Request {
    Read(PathBuf),
    Save(PathBuf, ByteBuf, SaveStyle),
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
    Run(Vec<String>),
    Open(PathBuf, i32),
    ReadAt(Handle, u64, usize),
    Write(Handle, ByteBuf),
    WriteAt(Handle, u64, ByteBuf),
    Size(Handle),
    Sync(Handle),
    TryLock(Handle),
    Unlock(Handle),
    Close(Handle),
}

/// An errno if there is one, and a description.
type Failure = (Option<i32>, String);

/// Each call returns when the process has finished it, with the errno that the process got.
pub struct Program {
    child: Child,
    requests: BufWriter<ChildStdin>,
    replies: BufReader<ChildStdout>,
}

impl Program {
    /// `binary` is `rushes`, or a link to it whose name the process should go by.
    pub fn start(binary: &Path) -> io::Result<Program> {
        let mut command = Command::new(binary);
        command.args(["lab", "program"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn()?;
        let requests = BufWriter::new(child.stdin.take().expect("stdin is piped"));
        let replies = BufReader::new(child.stdout.take().expect("stdout is piped"));
        Ok(Program { child, requests, replies })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// SIGKILL, with its files still open.
    pub fn kill(mut self) -> io::Result<()> {
        self.child.kill()?;
        self.child.wait().map(drop)
    }

    /// Opens a file, reads it all and closes it.
    pub fn read(&mut self, path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
        self.call(Request::Read(path.as_ref().into())).map(ByteBuf::into_vec)
    }

    pub fn save(
        &mut self,
        path: impl AsRef<Path>,
        bytes: impl AsRef<[u8]>,
        style: SaveStyle,
    ) -> io::Result<()> {
        self.call(Request::Save(path.as_ref().into(), ByteBuf::from(bytes.as_ref()), style))
    }

    pub fn rename(&mut self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
        self.call(Request::Rename(from.as_ref().into(), to.as_ref().into()))
    }

    pub fn remove(&mut self, path: impl AsRef<Path>) -> io::Result<()> {
        self.call(Request::Remove(path.as_ref().into()))
    }

    /// Runs a child to its end, and returns what it printed.
    pub fn run(&mut self, command_line: &[&str]) -> io::Result<Vec<u8>> {
        let words = command_line.iter().map(|&word| word.to_owned()).collect();
        self.call(Request::Run(words)).map(ByteBuf::into_vec)
    }

    /// `flags` are those of `open(2)`, such as `libc::O_WRONLY | libc::O_TRUNC`.
    pub fn open(&mut self, path: impl AsRef<Path>, flags: i32) -> io::Result<Handle> {
        self.call(Request::Open(path.as_ref().into(), flags))
    }

    /// Returns less than `length` only at the end of the file.
    pub fn read_at(&mut self, file: Handle, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.call(Request::ReadAt(file, offset, length)).map(ByteBuf::into_vec)
    }

    pub fn write(&mut self, file: Handle, bytes: impl AsRef<[u8]>) -> io::Result<()> {
        self.call(Request::Write(file, ByteBuf::from(bytes.as_ref())))
    }

    pub fn write_at(
        &mut self,
        file: Handle,
        offset: u64,
        bytes: impl AsRef<[u8]>,
    ) -> io::Result<()> {
        self.call(Request::WriteAt(file, offset, ByteBuf::from(bytes.as_ref())))
    }

    pub fn size(&mut self, file: Handle) -> io::Result<u64> {
        self.call(Request::Size(file))
    }

    pub fn sync(&mut self, file: Handle) -> io::Result<()> {
        self.call(Request::Sync(file))
    }

    /// An exclusive `flock` that does not wait.
    pub fn try_lock(&mut self, file: Handle) -> io::Result<()> {
        self.call(Request::TryLock(file))
    }

    pub fn unlock(&mut self, file: Handle) -> io::Result<()> {
        self.call(Request::Unlock(file))
    }

    pub fn close(&mut self, file: Handle) -> io::Result<()> {
        self.call(Request::Close(file))
    }

    fn call<T: DeserializeOwned>(&mut self, request: Request) -> io::Result<T> {
        rmp_serde::encode::write(&mut self.requests, &request).map_err(io::Error::other)?;
        self.requests.flush()?;
        let reply: Result<T, Failure> =
            rmp_serde::from_read(&mut self.replies).map_err(io::Error::other)?;
        reply.map_err(|(errno, text)| {
            errno.map_or(io::Error::other(text), io::Error::from_raw_os_error)
        })
    }
}

impl Drop for Program {
    /// Waits elsewhere, since a process inside a frozen mount cannot die until the mount does.
    fn drop(&mut self) {
        let _ = self.child.kill();
        if matches!(self.child.try_wait(), Ok(None)) {
            let pid = Pid::from_child(&self.child);
            std::thread::spawn(move || waitpid(Some(pid), WaitOptions::empty()));
        }
    }
}

/// The process's side: obeys requests on standard input until it closes.
pub(crate) fn serve() -> Result<()> {
    let mut requests = io::stdin().lock();
    let mut files = OpenFiles::default();
    while let Ok(request) = rmp_serde::from_read(&mut requests) {
        match request {
            Request::Read(path) => reply(fs::read(path).map(ByteBuf::from)),
            Request::Save(path, bytes, style) => reply(style.save(&path, &bytes)),
            Request::Rename(from, to) => reply(fs::rename(from, to)),
            Request::Remove(path) => reply(fs::remove_file(path)),
            Request::Run(words) => reply(run_child(&words)),
            Request::Open(path, flags) => reply(files.open(&path, flags)),
            Request::ReadAt(handle, offset, length) => {
                reply(files.get(handle).and_then(|file| read_at(file, offset, length)))
            }
            Request::Write(handle, bytes) => {
                reply(files.get(handle).and_then(|mut file| file.write_all(&bytes)))
            }
            Request::WriteAt(handle, offset, bytes) => {
                reply(files.get(handle).and_then(|file| file.write_all_at(&bytes, offset)))
            }
            Request::Size(handle) => {
                reply(files.get(handle).and_then(File::metadata).map(|status| status.len()))
            }
            Request::Sync(handle) => reply(files.get(handle).and_then(File::sync_all)),
            Request::TryLock(handle) => reply(files.get(handle).and_then(|file| {
                Ok(rustix::fs::flock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive)?)
            })),
            Request::Unlock(handle) => reply(files.get(handle).and_then(File::unlock)),
            Request::Close(handle) => {
                reply(files.open.remove(&handle).ok_or_else(bad_handle).and_then(close))
            }
        }?;
    }
    Ok(())
}

fn reply<T: Serialize>(result: io::Result<T>) -> Result<()> {
    let result: Result<T, Failure> =
        result.map_err(|error| (error.raw_os_error(), error.to_string()));
    let mut replies = io::stdout().lock();
    replies.write_all(&rmp_serde::to_vec(&result)?)?;
    Ok(replies.flush()?)
}

#[derive(Default)]
struct OpenFiles {
    open: BTreeMap<Handle, File>,
    opened_count: u64,
}

impl OpenFiles {
    fn open(&mut self, path: &Path, flags: i32) -> io::Result<Handle> {
        let access = flags & libc::O_ACCMODE;
        let mut options = File::options();
        options.read(access != libc::O_WRONLY).write(access != libc::O_RDONLY).custom_flags(flags);
        self.opened_count += 1;
        let handle = Handle(self.opened_count);
        self.open.insert(handle, options.open(path)?);
        Ok(handle)
    }

    fn get(&self, handle: Handle) -> io::Result<&File> {
        self.open.get(&handle).ok_or_else(bad_handle)
    }
}

fn bad_handle() -> io::Error {
    io::Error::from_raw_os_error(libc::EBADF)
}

fn read_at(file: &File, offset: u64, length: usize) -> io::Result<ByteBuf> {
    let mut bytes = vec![0; length];
    let mut filled = 0;
    while filled < length {
        match file.read_at(&mut bytes[filled..], offset + filled as u64)? {
            0 => break,
            count => filled += count,
        }
    }
    bytes.truncate(filled);
    Ok(bytes.into())
}

fn run_child(words: &[String]) -> io::Result<ByteBuf> {
    let (program, arguments) = words.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    let output = Command::new(program).args(arguments).stdin(Stdio::null()).output()?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!("{program} failed ({}): {complaint}", output.status)));
    }
    Ok(output.stdout.into())
}

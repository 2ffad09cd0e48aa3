//! What a process that has closed a descriptor still holds, from `/proc`.
//!
//! The links in `/proc/PID/fd` may wait while that process is inside `execve`, as `stat` does. So
//! ask only about a process that is known to be outside it, or on a thread that may block.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

pub(crate) use rushes_programs::Opens;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// A quick look goes no further. Each descriptor takes three calls to inspect.
pub(crate) const QUICK_LOOK_DESCRIPTORS: usize = 512;
/// Enough for the lines that every descriptor has.
const FDINFO_BYTES: usize = 256;

/// A device's major and minor numbers.
pub(crate) type Device = (u32, u32);

/// Asks nothing of the file system, which may be this one.
pub(crate) fn device_of(path: &Path) -> Option<Device> {
    identity_of(path).map(|(device, _)| device)
}

fn identity_of(path: &Path) -> Option<(Device, u64)> {
    let stat = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
    Some(((stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino))
}

/// A file of this mount, as `/proc` shows it.
#[derive(Clone, Copy)]
pub(crate) struct OpenFile {
    pub device: Device,
    /// The kernel shows the inode's own number or its `st_ino`, whichever it was told last.
    pub numbers: [u64; 2],
    pub access: i32,
}

/// One descriptor of an [`OpenFile`].
pub(crate) struct Descriptor {
    number: i32,
    /// Duplicates share their flags and offset.
    looks: (i32, String),
    pub survives_exec: bool,
}

impl Descriptor {
    /// `None` if it only names its file.
    pub fn number_if_open(&self) -> Option<i32> {
        (self.looks.0 & libc::O_PATH == 0).then_some(self.number)
    }
}

/// What the `open` that the thread is waiting in will return, if no other thread opens or closes.
pub(crate) fn lowest_free(thread: u32) -> Option<i32> {
    let entries = fs::read_dir(format!("/proc/{thread}/fd")).ok()?.flatten();
    let used: BTreeSet<i32> =
        entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect();
    (0..).find(|it| !used.contains(it))
}

/// How many opens a thread's descriptors belong to.
fn count_opens(thread: u32, descriptors: &[Descriptor]) -> Opens {
    let (mut opens, mut is_exact) = (Vec::new(), true);
    for Descriptor { number, .. } in descriptors {
        let place = opens.binary_search_by(|it| {
            let order = compare_opens(thread, *it, *number);
            is_exact &= order.is_some();
            order.unwrap_or(Ordering::Equal)
        });
        if let Err(place) = place {
            opens.insert(place, *number);
        }
    }
    let unlike = || BTreeSet::from_iter(descriptors.iter().map(|it| &it.looks)).len();
    match is_exact {
        true => Opens { least: opens.len(), most: opens.len() },
        false => Opens { least: unlike(), most: descriptors.len() },
    }
}

/// Equal for duplicates. `None` if either has gone, or `kcmp` is missing or forbidden.
#[allow(unsafe_code)]
fn compare_opens(thread: u32, one: i32, other: i32) -> Option<Ordering> {
    const KCMP_FILE: libc::c_long = 0;
    let [thread, one, other] = [thread.cast_signed(), one, other].map(libc::c_long::from);
    // SAFETY: for this kind of comparison, every argument is a plain number.
    match unsafe { libc::syscall(libc::SYS_kcmp, thread, thread, KCMP_FILE, one, other) } {
        0 => Some(Ordering::Equal),
        1 => Some(Ordering::Less),
        2 => Some(Ordering::Greater),
        _ => None,
    }
}

impl OpenFile {
    /// Those that the thread holds. `None` if that cannot be found out, or it has over `limit` in all.
    pub fn descriptors_of(&self, thread: u32, limit: usize) -> Option<Vec<Descriptor>> {
        let mut found = Vec::new();
        for (count, entry) in fs::read_dir(format!("/proc/{thread}/fdinfo")).ok()?.enumerate() {
            let entry = entry.ok().filter(|_| count < limit)?;
            let mut bytes = [0; FDINFO_BYTES];
            let len = match File::open(entry.path()).and_then(|mut it| it.read(&mut bytes)) {
                Ok(len) => len,
                // Another thread has closed it.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
                Err(_) => return None,
            };
            let text = String::from_utf8_lossy(&bytes[..len]);
            let field = |name| text.lines().find_map(|it| it.strip_prefix(name)).map(str::trim);
            let flags = i32::from_str_radix(field("flags:")?, 8).ok()?;
            let is_ours = |number: u64| self.numbers.contains(&number);
            let link = || Path::new(&format!("/proc/{thread}/fd")).join(entry.file_name());
            // Linux has shown the inode here since 5.14, which spares a look at other file systems.
            if flags & libc::O_ACCMODE == self.access
                && field("ino:").and_then(|it| it.parse().ok()).is_none_or(is_ours)
                && identity_of(&link()).is_some_and(|it| it.0 == self.device && is_ours(it.1))
            {
                let number = entry.file_name().to_str()?.parse().ok()?;
                let looks = (flags & !libc::O_CLOEXEC, field("pos:")?.to_owned());
                found.push(Descriptor {
                    number,
                    looks,
                    survives_exec: flags & libc::O_CLOEXEC == 0,
                });
            }
        }
        Some(found)
    }

    pub fn opens_of(&self, thread: u32, limit: usize) -> Option<Opens> {
        Some(count_opens(thread, &self.descriptors_of(thread, limit)?))
    }

    pub fn is_at(&self, thread: u32, descriptor: u32) -> bool {
        let identity = identity_of(Path::new(&format!("/proc/{thread}/fd/{descriptor}")));
        identity.is_some_and(|it| it.0 == self.device && self.numbers.contains(&it.1))
    }

    /// Whether the thread has a shared mapping of the file. It waits for the process's other threads
    /// to finish mapping and unmapping, which may need this mount.
    pub fn is_mapped_by(&self, thread: u32) -> bool {
        self.has_mapping(thread, |access| access.ends_with('s')) == Some(true)
    }

    /// Whether it surely has one of any kind. That waits in the same way.
    pub fn is_in_memory_of(&self, thread: u32) -> bool {
        self.has_mapping(thread, |_| true) == Some(true)
    }

    /// Whether it surely has none of any kind. That waits in the same way.
    pub fn is_unmapped_by(&self, thread: u32) -> bool {
        self.has_mapping(thread, |_| true) == Some(false)
    }

    fn has_mapping(&self, thread: u32, is_of_kind: impl Fn(&str) -> bool) -> Option<bool> {
        let maps = File::open(format!("/proc/{thread}/maps")).ok()?;
        let device = format!("{:02x}:{:02x}", self.device.0, self.device.1);
        Some(BufReader::new(maps).split(b'\n').map_while(Result::ok).any(|line| {
            let mut fields = line.split(|it| *it == b' ').flat_map(str::from_utf8);
            matches!([(); 5].map(|()| fields.next().unwrap_or_default()), [_, access, _, on, number] if is_of_kind(access)
                && on == device
                && number.parse().is_ok_and(|it| self.numbers.contains(&it)))
        }))
    }
}

/// Each one's descriptor and inode number. `None` if the mount may not inspect the process.
pub(crate) fn sockets_of(thread: u32) -> Option<Vec<(i32, String)>> {
    let entries = fs::read_dir(format!("/proc/{thread}/fd")).ok()?.flatten();
    let links = Vec::from_iter(entries.filter_map(|it| {
        Some((it.file_name().to_str()?.parse().ok()?, fs::read_link(it.path()).ok()?))
    }));
    let sockets = links.iter().filter_map(|(number, link)| {
        Some((*number, link.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.to_owned()))
    });
    (!links.is_empty()).then(|| sockets.collect())
}

/// Whether a server's process is left with no TCP connection. False if in doubt.
pub(crate) fn has_lost_its_client(thread: u32) -> bool {
    const ESTABLISHED: &str = "01";
    let Some(sockets) = sockets_of(thread) else { return false };
    let sockets = BTreeSet::from_iter(sockets.iter().map(|(_, inode)| inode.as_str()));
    let tables = ["tcp", "tcp6"].map(|it| File::open(format!("/proc/{thread}/net/{it}")));
    let is_known = tables[0].is_ok();
    let mut lines = tables.into_iter().flatten().flat_map(|it| BufReader::new(it).lines());
    is_known
        && !lines.any(|line| {
            let Ok(line) = line else { return true };
            let fields: Vec<_> = line.split_ascii_whitespace().collect();
            fields.get(3) == Some(&ESTABLISHED)
                && fields.get(9).is_some_and(|it| sockets.contains(it))
        })
}

/// Whether the process has a file of that name open on a mount that has stopped.
pub(crate) fn has_on_dead_mount(pid: u32, name: &[u8]) -> bool {
    let is_dead =
        |link| nix::sys::statfs::statfs(&link).is_err_and(|it| it == nix::Error::ENOTCONN);
    links_to(pid, name).any(is_dead)
}

/// Whether the process has any file of that name open.
pub(crate) fn has_by_name(pid: u32, name: &[u8]) -> bool {
    links_to(pid, name).next().is_some()
}

fn links_to(pid: u32, name: &[u8]) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    entries.map(|it| it.path()).filter(move |link| {
        let path = fs::read_link(link).unwrap_or_default();
        let last = path.file_name().unwrap_or_default().as_encoded_bytes();
        // A name that could not be looked up again shows as deleted.
        last.strip_suffix(b" (deleted)").unwrap_or(last) == name
    })
}

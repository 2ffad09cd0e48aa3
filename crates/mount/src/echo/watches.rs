//! Which of this mount's inodes programs watch. FUSE is not told, but `/proc` lists every watch.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::time::Duration;

use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;
use rustix::fs::{Dir, Mode, OFlags, readlinkat_raw};

use crate::descriptors::Device;
use crate::process::program_of;
use crate::read_mode::SAMBA;

const INOTIFY_LINK: &[u8] = b"anon_inode:inotify";

/// What each process was last seen to watch, and the processor time that it had used by then. Most
/// have not run since, and their descriptors need no second look.
#[derive(Default)]
pub(super) struct Watches(HashMap<i32, (Duration, Vec<u64>)>);

impl Watches {
    /// Returns the inodes' numbers, and the processor time that it took to find them. It blocks.
    pub fn find(&mut self, device: Device) -> (BTreeSet<u64>, Duration) {
        let used = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Into::into);
        let began = used();
        if let Ok(entries) = fs::read_dir("/proc") {
            let pids = entries.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
            // Rushes watches nothing, and a gateway runs it many times over, with many sockets each.
            let own = fs::read_link("/proc/self/exe").unwrap_or_default();
            let is_other =
                |pid: &i32| fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| it != own);
            let others = pids.filter(is_other);
            let all = others.filter_map(|pid| {
                let time = clock_getcpuclockid(Pid::from_raw(pid)).ok()?.now().ok()?.into();
                let known = self.0.remove(&pid).filter(|(then, _)| *then == time);
                Some((pid, known.or_else(|| Some((time, watched_by(pid, device)?)))?))
            });
            self.0 = all.collect();
        }
        let numbers = self.0.values().flat_map(|(_, numbers)| numbers).copied().collect();
        (numbers, used().saturating_sub(began))
    }

    /// Those of the last look that Samba watches, and those that nothing else does. It blocks.
    pub fn of_samba(&self) -> [BTreeSet<u64>; 2] {
        let (mut own, mut others) = (BTreeSet::new(), BTreeSet::new());
        for (pid, (_, numbers)) in self.0.iter().filter(|(_, it)| !it.1.is_empty()) {
            let is_samba = program_of(pid.cast_unsigned()).is_some_and(|it| it == SAMBA);
            if is_samba { &mut own } else { &mut others }.extend(numbers);
        }
        let alone = &own - &others;
        [own, alone]
    }
}

fn watched_by(pid: i32, (major, minor): Device) -> Option<Vec<u64>> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut folder =
        Dir::new(rustix::fs::open(format!("/proc/{pid}/fd"), flags, Mode::empty()).ok()?).ok()?;
    let (mut numbers, mut link) = (Vec::new(), [0; INOTIFY_LINK.len() + 1]);
    let device = format!(" sdev:{:x} ", major << 20 | minor);
    while let Some(Ok(entry)) = folder.read() {
        let len = readlinkat_raw(folder.fd().ok()?, entry.file_name(), &mut link).unwrap_or(0);
        if link[..len] == *INOTIFY_LINK {
            let path = format!("/proc/{pid}/fdinfo/{}", entry.file_name().to_str().ok()?);
            numbers.extend(fs::read_to_string(path).unwrap_or_default().lines().filter_map(
                |line| {
                    let (_, number) = line.split_once(&device)?.0.split_once(" ino:")?;
                    u64::from_str_radix(number, 16).ok()
                },
            ));
        }
    }
    Some(numbers)
}

//! The process that asks Linux to read ahead in one file.
//!
//! It is not a thread of the mount, for the reason that the echoes' helper is not. Nor does the mount
//! store pages by itself: that waits for any page that is being read, and a mount that was killed
//! then would never end.

use std::io::{self, Read};
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::thread;

use rushes_ledger::Name;
use rustix::fs::{Advice, fadvise};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

/// The hidden subcommand that runs [`fill_ahead`].
pub const FILL_COMMAND: &str = "fill-ahead";

/// One gets pages for about 1.8 GB/s.
const THREADS: usize = 2;

pub(crate) struct Helper(Child);

/// In the drive's top folder, it leads that helper to its file, whatever has become of the file's name.
pub(crate) fn name_for(helper: u32) -> Name {
    Name::new(format!(".rushes-{FILL_COMMAND}-{helper}").as_bytes()).expect("it is short and plain")
}

impl Helper {
    /// It opens nothing until its first order.
    pub fn start(mount_point: &Path) -> io::Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("rushes").args([FILL_COMMAND, "--"]).arg(mount_point).kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().map(Self)
    }

    pub fn pid(&self) -> u32 {
        self.0.id().expect("it is waited for only at its end")
    }

    pub async fn end(mut self) {
        self.0.kill().await.ok();
    }

    pub async fn order(&mut self, ranges: &[Range<u64>]) -> io::Result<()> {
        let numbers = ranges.iter().flat_map(|it| [it.start, it.end - it.start]);
        let bytes = Vec::from_iter(numbers.flat_map(u64::to_ne_bytes));
        self.0.stdin.as_mut().expect("it is piped").write_all(&bytes).await
    }
}

/// Carries out its mount's orders, until that ends.
pub fn fill_ahead(mount_point: &Path) -> anyhow::Result<()> {
    let Some(first) = next_order() else { return Ok(()) };
    let file = std::fs::File::open(mount_point.join(name_for(std::process::id()).to_string()))?;
    // It is only advice, so the program that needs the pages meets any error.
    let advise = |(offset, len)| _ = fadvise(&file, offset, Some(len), Advice::WillNeed);
    advise(first);
    thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| std::iter::from_fn(next_order).for_each(advise));
        }
    });
    Ok(())
}

fn next_order() -> Option<(u64, NonZeroU64)> {
    let mut order = [[0; size_of::<u64>()]; 2];
    io::stdin().read_exact(order.as_flattened_mut()).ok()?;
    let [offset, len] = order.map(u64::from_ne_bytes);
    Some((offset, NonZeroU64::new(len)?))
}

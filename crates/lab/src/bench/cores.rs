//! Holding processes to some of the test machine's cores.

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::{Node, parallel};

pub struct Cores(CpuSet);

impl Cores {
    /// Up to `count` of those that this process may use, and the rest, or all if there is no rest.
    pub fn split(count: usize) -> Result<(Cores, Cores)> {
        let (all, mut few) = (sched_getaffinity(None)?, CpuSet::new());
        let mut rest = all;
        for core in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).take(count) {
            few.set(core);
            rest.unset(core);
        }
        Ok((Cores(few), Cores(if rest.count() == 0 { all } else { rest })))
    }

    /// Those that this process may use, in equal runs of neighbours.
    pub fn deal(among: usize) -> Result<Vec<Cores>> {
        let all = sched_getaffinity(None)?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)));
        ensure!(among <= cores.len(), "{} cores cannot be dealt among {among}", cores.len());
        let share = |cores: &[usize]| {
            let mut share = CpuSet::new();
            cores.iter().for_each(|&core| share.set(core));
            Cores(share)
        };
        Ok(cores.chunks(cores.len() / among).take(among).map(share).collect())
    }

    pub fn count(&self) -> u32 {
        self.0.count()
    }

    pub fn confine(&self, node: &Node) -> Result<()> {
        let pid = node.pid.with_context(|| format!("{} is not running", node.name))?;
        for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = Pid::from_raw(task?.file_name().to_string_lossy().parse()?);
            match sched_setaffinity(thread, &self.0) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// The threads and processes that `work` starts are held to them too.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        std::thread::scope(|scope| {
            parallel::join(scope.spawn(|| {
                sched_setaffinity(None, &self.0)?;
                work()
            }))
        })
    }
}

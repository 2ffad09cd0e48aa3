//! `rushes restart`. The call that asks for it is answered by the new process.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use rushes_mount::RESTART_XATTR;
use rushes_terminal::inert;
use rustix::io::Errno;

use crate::session::{Link, Session};

/// Linux allows no more.
const MAX_ANSWER_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct Restart {
    /// Any path in the drive
    #[arg(default_value = ".")]
    path: PathBuf,
}

impl Restart {
    pub fn run(self) -> Result<()> {
        self.restart().with_context(|| format!("cannot restart {}", self.path.display()))?;
        println!("A new process serves the drive.");
        Ok(())
    }

    fn restart(&self) -> Result<()> {
        let (path, mut answer) =
            (Session::find(&self.path, Link::Followed)?.path, vec![0; MAX_ANSWER_BYTES]);
        let existing = path.ancestors().find(|it| it.exists()).unwrap_or(&path);
        match rustix::fs::getxattr(existing, RESTART_XATTR, &mut answer[..]) {
            Ok(0) => Ok(()),
            Ok(len) => bail!("{}", inert(&String::from_utf8_lossy(&answer[..len]))),
            Err(Errno::NODATA) => {
                bail!("an earlier release mounted it; stop it and start it again")
            }
            Err(Errno::CONNABORTED | Errno::NOTCONN) => {
                bail!(
                    "the new process did not take over, so open files are lost; see the mount's log"
                )
            }
            Err(error) => Err(error.into()),
        }
    }
}

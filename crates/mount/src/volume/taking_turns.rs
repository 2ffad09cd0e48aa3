//! Samba passes a share mode from one person to the next at the `close`, before that save has been
//! committed. So on a gateway, a name waits for what the other people's mounts have queued at it.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use rushes_drive::{Drive, NodeId};
use rushes_ledger::{Name, Spot};
use tokio::time::{sleep, timeout};

use super::Volume;
use crate::failure::Result;
use crate::inodes::Shows;
use crate::process::Sender;

/// All of a client's requests wait behind one. Samba itself can put an open off for a minute.
const MAX_WAIT: Duration = Duration::from_secs(1);
const INTERVAL: Duration = Duration::from_millis(2);
/// A look at a long queue holds the drive, so this many times as long passes before the next.
const REST_FACTOR: u32 = 10;

#[derive(PartialEq, Eq)]
enum Turn {
    Unchanged,
    Followed,
    Unsent,
}

impl Volume {
    /// After a change to the node, and before its call returns.
    pub(super) fn hold_turn(&self, node: NodeId) {
        let Some(turns) = self.turns.clone() else { return };
        let spot = self.workstation.with_drive(|drive, _| drive.spot_of(node));
        if !spot.is_some_and(|it| turns.hold(it)) {
            return;
        }
        let workstation = self.workstation.clone();
        tokio::spawn(async move {
            loop {
                let (is_any_left, cost) = workstation.with_drive(|drive, _| {
                    let (began, is_sending) = (Instant::now(), drive.sending());
                    (turns.pass_on(|it| !is_sending(it)), began.elapsed())
                });
                if !is_any_left {
                    break;
                }
                sleep(INTERVAL.max(cost * REST_FACTOR)).await;
            }
        });
    }

    /// Before a lookup. If that is in vain, the open is put off.
    pub(super) async fn await_turn_at(&self, folder: INodeNo, name: &OsStr) {
        if self.turns.is_some() {
            let folder = self.inodes.lock().node(folder).ok();
            let spot_of = |drive: &Drive| {
                let name = Name::new(name.as_bytes()).ok()?;
                Some(rushes_programs::spot_of(drive.file_id(folder?)?, &name))
            };
            self.follow_turn(spot_of).await;
        }
    }

    /// Before an open. Samba has taken the size of this inode's version, and can be led to no other.
    /// But after EAGAIN it looks the name up again, every second.
    pub(super) async fn await_turn(&self, sender: Sender, number: INodeNo) -> Result<()> {
        if self.turns.is_none() {
            return Ok(());
        }
        let (node, shows) = self.inodes.lock().get(number).map(|it| (it.node, it.shows))?;
        let turn = self.follow_turn(|drive| drive.spot_of(node)).await;
        if turn == Turn::Unchanged {
            return Ok(());
        }
        let stat = self.workstation.with_drive(|drive, now| drive.stat(now, node)).ok();
        let is_outdated = matches!(shows, Shows::Version(_))
            && stat.as_ref().and_then(Shows::last_save) != Some(shows);
        // Samba opens a resource fork by its name, and takes any error there for a lack of access.
        let is_fork = stat.is_some_and(|it| it.name.forked().is_some());
        let must_retry = !is_fork && (turn == Turn::Unsent || is_outdated);
        if must_retry && self.is_samba(sender).await { Err(Errno::EAGAIN) } else { Ok(()) }
    }

    async fn follow_turn(&self, spot_of: impl FnOnce(&Drive) -> Option<Spot>) -> Turn {
        let spot = self.workstation.with_drive(|drive, _| spot_of(drive));
        let Some((turns, spot)) = self.turns.as_ref().zip(spot) else { return Turn::Unchanged };
        let sent = async {
            while turns.is_held_elsewhere(&spot) {
                sleep(INTERVAL).await;
            }
        };
        if timeout(MAX_WAIT, sent).await.is_err() {
            return Turn::Unsent;
        }
        let Some(news) = turns.news_of(&spot) else { return Turn::Unchanged };
        self.workstation.await_hub().await;
        turns.note_followed(news);
        Turn::Followed
    }
}

//! Echoes the changes that are due, one at a time and in order.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use fuser::INodeNo;
use rushes_drive::{NodeId, ShownChange, What};
use rushes_ledger::Name;
use tokio::time::sleep;

use super::calls::Call;
use super::helper::{Helper, Verb, Way};
use super::stage::{BACKSTAGE, BACKSTAGE_INODE, Part};
use super::stat_at;
use super::trees::from_tops;
use crate::inodes::Shows;
use crate::volume::Volume;

/// An attempt fails if a folder on its way is moved just then.
const MAX_ATTEMPTS: usize = 5;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Player {
    volume: Arc<Volume>,
    mount_point: PathBuf,
    /// Started for the first echo.
    helper: Option<Helper>,
}

impl Player {
    pub async fn run(volume: Arc<Volume>, mount_point: PathBuf) {
        let mut player = Self { volume: volume.clone(), mount_point, helper: None };
        loop {
            let change = volume.echoes.next_watched(&volume.workstation).await;
            while volume.workstation.showable().await.is_err() {
                sleep(RETRY_DELAY).await;
            }
            let Some(change) = player.unless_overtaken(change).await else { continue };
            for call in player.calls_for(&change) {
                if let Err(error) = player.play(&call).await {
                    tracing::debug!(name = %change.at.1, "a watcher was not told: {error}");
                }
            }
        }
    }

    /// Leaves out what a program here has undone since, as its watchers have heard that already.
    async fn unless_overtaken(&self, change: ShownChange) -> Option<ShownChange> {
        let mut source = change.source().cloned();
        let is_refilled = match &source {
            Some(place) => self.is_overtaken(place, false).await,
            None => false,
        };
        source.take_if(|_| is_refilled);
        if self.is_overtaken(&change.at, change.what != What::Deleted).await {
            return source.map(|at| ShownChange {
                what: What::Deleted,
                at,
                former: None,
                ..change
            });
        }
        Some(if is_refilled { ShownChange { what: What::Created, ..change } } else { change })
    }

    async fn is_overtaken(&self, place: &(NodeId, Name), is_filled: bool) -> bool {
        let Volume { workstation, echoes, .. } = &*self.volume;
        let is_explained = || echoes.queues.lock().due.has_any_at(place);
        if place.0 == BACKSTAGE
            || workstation.with_drive(|drive, _| stat_at(drive, place).is_some()) == is_filled
            || is_explained()
        {
            return false;
        }
        workstation.kernel_caught_up().await;
        // A folder can go out of sight with all that is in it.
        !is_explained() && workstation.with_drive(|it, _| it.path_of_folder(place.0).is_some())
    }

    fn calls_for(&self, change: &ShownChange) -> Vec<Call> {
        let is_watched = |node: &NodeId| self.volume.echoes.queues.lock().watched.contains(node);
        let (node, mut calls) = (change.file.node, Vec::new());
        let is_at_name = change.file.is_folder() || change.what == What::Attributes;
        if is_at_name || change.places().any(|it| is_watched(&it.0)) {
            calls = Call::at_names(change);
        }
        // Samba hears of a new write time only by ATTRIB.
        if change.what == What::Saved
            && self.volume.echoes.queues.lock().sambas.contains(&change.at.0)
        {
            calls.extend(Call::at_names(&ShownChange { what: What::Attributes, ..change.clone() }));
        }
        let from_tops = self.volume.workstation.with_drive(|drive, _| {
            from_tops(drive, &self.volume.echoes.queues.lock().tops, change)
        });
        calls.extend(from_tops.iter().flat_map(Call::at_paths));
        let mut tell = |verb, inodes: Vec<_>| {
            calls.extend(inodes.into_iter().map(|it| Call::at_inode(verb, it)));
        };
        if let Some(former) = change.former.filter(is_watched) {
            let verb = match change.what {
                What::Attributes => None,
                What::Deleted => Some(Verb::Remove),
                _ if former == node && change.file.is_being_written() => Some(Verb::Grow),
                _ => Some(if former == node { Verb::Write } else { Verb::Remove }),
            };
            verb.inspect(|verb| tell(*verb, self.outdated_inodes(former)));
        }
        if change.source().is_some()
            && !is_at_name
            && change.former != Some(node)
            && is_watched(&node)
        {
            tell(Verb::Rename, self.volume.inodes.lock().of_node(node).to_vec());
        }
        calls
    }

    /// A watch stays on the inode of the version that was there when it began.
    fn outdated_inodes(&self, node: NodeId) -> Vec<INodeNo> {
        self.volume.workstation.with_drive(|drive, now| {
            let current = drive.stat(now, node).ok().as_ref().and_then(Shows::last_save);
            let mut inodes = self.volume.inodes.lock();
            let mut all = inodes.of_node(node).to_vec();
            let is_outdated = |shows| shows != Shows::Folder && Some(shows) != current;
            all.retain(|it| inodes.get(*it).is_ok_and(|it| is_outdated(it.shows)));
            all
        })
    }

    async fn play(&mut self, call: &Call) -> io::Result<()> {
        let (volume, mut attempts) = (self.volume.clone(), 0);
        loop {
            attempts += 1;
            let scene = volume.workstation.with_drive(|drive, _| {
                call.scene(&self.mount_point, drive, &volume.inodes.lock(), attempts == 1)
            });
            volume.set_stage(&scene.parts);
            // Linux asks again anyway before it makes a name.
            if attempts > 1 || scene.parts.iter().any(|it| it.is_taken) {
                self.drop_names(&scene.parts, false).await;
            }
            let result = self.order(call.verb, &scene.ways).await;
            self.drop_names(&scene.parts, result.is_ok()).await;
            volume.set_stage(&[]);
            if result.is_ok() || attempts == MAX_ATTEMPTS {
                return result;
            }
        }
    }

    async fn drop_names(&self, parts: &[Part], only_backstage: bool) {
        for Part { at: (folder, name), .. } in parts {
            let inode = match *folder {
                BACKSTAGE => Some(BACKSTAGE_INODE),
                _ if only_backstage => None,
                _ => self.volume.inodes.lock().of_node(*folder).first().copied(),
            };
            if let Some(inode) = inode {
                self.volume.kernel().forget_name(inode, name.clone()).await;
            }
        }
    }

    async fn order(&mut self, verb: Verb, ways: &[Way]) -> io::Result<()> {
        let pid = &self.volume.echoes.stage.helper;
        loop {
            let error = match self.helper.take().map_or_else(Helper::start, Ok) {
                Ok(helper) => {
                    if pid.swap(helper.pid(), SeqCst) != helper.pid() {
                        self.volume.record_helper(helper.pid());
                    }
                    match self.helper.insert(helper).call(verb, ways).await {
                        Ok(result) => return result,
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            tracing::warn!("cannot run the process that tells watchers of changes: {error}");
            // Its pipes have closed, so it can make no more calls.
            pid.store(0, SeqCst);
            self.helper = None;
            sleep(RETRY_DELAY).await;
        }
    }
}

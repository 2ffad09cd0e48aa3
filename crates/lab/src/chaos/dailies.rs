//! Takes that each office has warmed and one desk there has pinned, and that every desk opens one
//! after another without having listed them. An uplink that is cut must not stop that (R5, R12).

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::StdRng};

use super::episode::Episode;
use super::timeline::{Reading, What, now};
use crate::load::{Content, Program};
use crate::units::KIB;
use crate::{Lab, Node};

const TAKES: u64 = 40;
const TAKE_BYTES: usize = 100 * KIB as usize;

pub struct Dailies {
    /// From the top of the drive.
    pub project: PathBuf,
    content: Content,
    /// One in each office.
    holders: Vec<Node>,
}

impl Dailies {
    pub fn plan(lab: &Lab, project: PathBuf, random: &mut StdRng) -> Result<Dailies> {
        let mut holders = Vec::new();
        for office in lab.state()?.offices {
            holders.extend(lab.workstations(&office.name)?.choose(random).cloned());
        }
        Ok(Dailies { project, content: Content::new(random.random()), holders })
    }

    fn folder_in(&self, mount: &Path) -> PathBuf {
        mount.join(&self.project).join("takes")
    }

    fn take_in(&self, mount: &Path, number: u64) -> PathBuf {
        self.folder_in(mount).join(format!("take-{number}/clip.mov"))
    }

    /// The desks that are online when this returns have been given what they need.
    pub fn write_and_warm(&self, lab: &Lab, author: &str) -> Result<()> {
        let mount = lab.mount(author)?;
        for number in 0..TAKES {
            let take = self.take_in(&mount, number);
            fs::create_dir_all(take.with_file_name(""))?;
            fs::write(take, self.content.part(number).bytes(TAKE_BYTES))?;
        }
        lab.artist("sync", &mount, &["--archived"])?;
        lab.wait_for_offices()?;
        self.holders.iter().try_for_each(|holder| {
            let mount = lab.mount(&holder.name)?;
            lab.artist("sync", &mount, &[])?;
            lab.artist("pin", &self.folder_in(&mount), &[])?;
            lab.artist("warm", &self.folder_in(&mount), &[]).map(drop)
        })
    }

    /// Leaves the caches to later episodes.
    pub fn unpin(&self, lab: &Lab) -> Result<()> {
        for holder in &self.holders {
            // A pin goes with a disk that is lost.
            let _ = lab.artist("unpin", &self.folder_in(&lab.mount(&holder.name)?), &[]);
        }
        Ok(())
    }

    /// Opens each take once, spread over the episode, and records how that went.
    pub fn review(&self, episode: &Episode, desk: &Node, mut random: StdRng) -> Result<()> {
        let holder = self.holders.iter().find(|holder| holder.office == desk.office);
        let holder = &holder.context("an office has no holder")?.name;
        let mut program = Program::start(&std::env::current_exe()?)?;
        let (mount, mut takes) = (episode.lab.mount(&desk.name)?, Vec::from_iter(0..TAKES));
        takes.shuffle(&mut random);
        for number in takes.into_iter().take_while(|_| !episode.over.load(Ordering::Relaxed)) {
            let (take, began) = (self.take_in(&mount, number), now());
            let what = match program.read(&take) {
                Ok(bytes) => {
                    let is_right = bytes == self.content.part(number).bytes(TAKE_BYTES);
                    ensure!(is_right, "whole-reads: wrong bytes in {}", take.display());
                    What::ReadWarmed
                }
                Err(error) => What::FailedRead {
                    errno: error.raw_os_error().context("a reviewer died")?,
                    reading: Reading::Warmed { holder: holder.clone() },
                },
            };
            episode.timeline.record(&desk.name, began, what);
            thread::sleep(episode.length / TAKES as u32);
        }
        Ok(())
    }
}

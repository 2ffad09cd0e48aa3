//! The programs at each desk. One takes turns at bins, one saves a take, and one reads colleagues' takes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::StdRng};
use rustix::fs::{FlockOperation, flock};

use super::record::{Bin, Lock, Read, Save, Span, Turn};
use super::{Desk, Episode};
use crate::chaos::timeline::now;
use crate::load::Content;

/// Several of the parts in which a desk sends it.
const TAKE_BYTES: usize = 1200 << 10;
const MAX_HOLD_MS: u64 = 30;
/// A lock that someone has, or a bin that has a conflict or a newer version.
const REFUSALS: [i32; 4] = [libc::EEXIST, libc::EAGAIN, libc::EBUSY, libc::ESTALE];

pub(super) type Program<'a> = fn(&Episode<'a>, &Desk, &mut StdRng) -> Result<Duration>;

pub(super) fn read_lines(file: &Path) -> io::Result<Vec<String>> {
    Ok(fs::read_to_string(file)?.lines().map(String::from).collect())
}

fn take(number: u64) -> Vec<u8> {
    [&number.to_le_bytes()[..], &Content::new(number).bytes(TAKE_BYTES)].concat()
}

impl<'a> Episode<'a> {
    /// Each step says how long to rest after it, at most.
    pub(super) fn repeat(&self, desk: &Desk, step: Program<'a>, mut random: StdRng) -> Result<()> {
        while !self.is_over() {
            let is_up = desk.steps.read();
            let rest = step(self, desk, &mut random).with_context(|| desk.node.name.clone())?;
            drop(is_up);
            thread::sleep(rest.mul_f64(random.random()));
        }
        Ok(())
    }

    pub(super) fn take_turns(&self, desk: &Desk, random: &mut StdRng) -> Result<Duration> {
        let bins = Vec::from_iter(Bin::all().into_iter().filter(|it| !it.is_for_cuts));
        let hold = Duration::from_millis(random.random_range(0..MAX_HOLD_MS));
        self.take_turn(desk, *bins.choose(random).context("there are bins")?, hold);
        Ok(Duration::from_millis(60))
    }

    /// Returns whether it got the lock.
    pub(super) fn take_turn(&self, desk: &Desk, bin: Bin, hold: Duration) -> bool {
        let (file, name) = (self.path(desk, &bin.file()), self.path(desk, &bin.lock_name()));
        let (asked, who) = (now(), &desk.node.name);
        let locked = match bin.lock {
            Lock::File => File::create_new(&name).map(Some),
            Lock::Folder => fs::create_dir(&name).map(|()| None),
            Lock::Flock => File::options().read(true).append(true).open(&file).and_then(|it| {
                flock(&it, FlockOperation::NonBlockingLockExclusive)?;
                Ok(Some(it))
            }),
        };
        let mut open = match locked {
            Ok(open) => open,
            Err(error) => {
                let record = &mut *self.record.lock();
                match error.raw_os_error().is_some_and(|it| REFUSALS.contains(&it)) {
                    true => record.refusals += 1,
                    false => record.wrong_answers.push(format!("{who} locks {bin:?}: {error}")),
                }
                return false;
            }
        };
        let held = Span { began: now(), ended: 0.0 };
        let mut turn =
            Turn { desk: who.clone(), bin, asked, held, seen: None, added: None, error: None };
        let mut work = || {
            let flocked = match bin.lock {
                Lock::File => {
                    open.take().map_or(Ok(()), |mut it| writeln!(it, "{who}")).map(|()| None)
                }
                Lock::Folder => fs::write(name.join("owner"), who).map(|()| None),
                Lock::Flock => Ok(open.as_mut()),
            }?;
            let text = match &flocked {
                Some(file) => io::read_to_string(&**file)?,
                None => fs::read_to_string(&file)?,
            };
            turn.seen = Some(text.lines().map(String::from).collect());
            thread::sleep(hold);
            let line = format!("{who} at {asked}");
            match flocked {
                _ if !bin.is_edited => return Ok(()),
                Some(file) => {
                    file.write_all(format!("{line}\n").as_bytes()).and(file.sync_all())?
                }
                None => fs::write(&file, format!("{text}{line}\n"))?,
            }
            turn.added = Some(line);
            io::Result::Ok(())
        };
        let worked = work();
        turn.held.ended = now();
        let released = match (bin.lock, open) {
            (Lock::Flock, Some(file)) => file.unlock(),
            (Lock::Folder, _) => fs::remove_dir_all(&name),
            _ => fs::remove_file(&name),
        };
        turn.error = worked.and(released).err().map(|it| it.to_string());
        self.record.lock().turns.push(turn);
        true
    }

    pub(super) fn save_takes(&self, desk: &Desk, _: &mut StdRng) -> Result<Duration> {
        self.save_take(desk).map(|()| Duration::from_secs(2))
    }

    pub(super) fn save_take(&self, desk: &Desk) -> Result<()> {
        let (name, began) = (desk.node.name.clone(), now());
        let number = (began * 1e6) as u64;
        fs::write(self.path(desk, &format!("{name}.mov")), take(number))?;
        let span = Span { began, ended: now() };
        self.record.lock().saves.push(Save { desk: name, number, span });
        Ok(())
    }

    pub(super) fn read_takes(&self, desk: &Desk, random: &mut StdRng) -> Result<Duration> {
        let others = Vec::from_iter(self.desks.iter().filter(|it| it.mount != desk.mount));
        let author = others.choose(random).context("there are colleagues")?.node.name.clone();
        let (is_at_desk, began) = (random.random_ratio(3, 4), now());
        let top = if is_at_desk { format!(".rushes-office/{author}") } else { String::new() };
        let path = desk.mount.join(top).join(&self.project).join(format!("{author}.mov"));
        let (bytes, span) = (fs::read(&path), Span { began, ended: now() });
        let found = match bytes {
            Err(error) => Err(error.raw_os_error().unwrap_or_default()),
            Ok(bytes) => {
                let number = bytes.first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
                if bytes != take(number) {
                    let what = format!("{} is no whole save at {began}", path.display());
                    self.record.lock().wrong_answers.push(what);
                }
                Ok(number)
            }
        };
        let desk = desk.node.name.clone();
        self.record.lock().reads.push(Read { desk, author, is_at_desk, span, found });
        Ok(Duration::from_millis(200))
    }
}

//! Two series of faults that overlap: one takes the hub or the bucket away, and one parts the desks.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::StdRng};

use super::record::{Bin, Parting, Span};
use super::{Desk, Episode};
use crate::Role;
use crate::chaos::timeline::now;

/// Two desks that list each other again have greeted each other within this time.
const GREETING_TIME: Duration = Duration::from_secs(2);

fn pause(random: &mut StdRng, longest_ms: u64) {
    thread::sleep(Duration::from_millis(random.random_range(0..longest_ms)));
}

fn names<'a>(desks: impl IntoIterator<Item = &'a Desk>) -> Vec<String> {
    desks.into_iter().map(|it| it.node.name.clone()).collect()
}

impl Episode<'_> {
    pub(super) fn keep_cutting(&self, mut random: StdRng) -> Result<()> {
        let (lab, state) = (self.lab, self.lab.state()?);
        let with_role = |role| Vec::from_iter(state.with_role(role).map(|it| it.name.clone()));
        let (hubs, stores) = (with_role(Role::Hub), with_role(Role::Store));
        let office = [self.desks[0].node.office.clone().context("a desk has an office")?];
        let mut is_first = true;
        while !self.is_over() {
            pause(&mut random, 2000);
            let began = now();
            let kind = match if is_first { 0 } else { random.random_range(1..5) } {
                0 | 1 => {
                    lab.cut(&office)?;
                    let began = now();
                    if std::mem::take(&mut is_first) && !self.may_split {
                        self.try_a_long_cut()?;
                    }
                    pause(&mut random, 6000);
                    self.record.lock().cuts.push(Span { began, ended: now() });
                    // The hub comes back for some desks before the others.
                    let late = self.some_desks(&mut random).0;
                    hubs.iter().try_for_each(|hub| lab.keep_apart(hub, &late))?;
                    lab.heal(&office)?;
                    pause(&mut random, 4000);
                    "uplink"
                }
                2 => {
                    let some = self.some_desks(&mut random).0;
                    hubs.iter().try_for_each(|hub| lab.keep_apart(hub, &some))?;
                    pause(&mut random, 8000);
                    "hub_for_some"
                }
                kind => {
                    let (servers, kind) =
                        if kind == 3 { (&hubs, "hub") } else { (&stores, "bucket") };
                    lab.cut(servers)?;
                    pause(&mut random, 8000);
                    lab.heal(servers)?;
                    kind
                }
            };
            hubs.iter().try_for_each(|hub| lab.mend_link(hub))?;
            self.record.lock().faults.push((kind.into(), Span { began, ended: now() }));
        }
        Ok(())
    }

    /// A bin that is only viewed passes from desk to desk. One that is edited stays with its editor, and
    /// the others are told who that is.
    fn try_a_long_cut(&self) -> Result<()> {
        self.wait_for_status("is still online", |status| status["online"] == false)?;
        for bin in Bin::all().into_iter().filter(|it| it.is_for_cuts) {
            let editor = &self.desks[0].node.name;
            for desk in self.desks {
                let (name, file) = (&desk.node.name, bin.file());
                let must_be_refused = bin.is_edited && name != editor;
                let wrong = match self.take_turn(desk, bin, Duration::ZERO) {
                    true if must_be_refused => {
                        format!("{name} got {file}, which {editor} had edited")
                    }
                    false if !must_be_refused => {
                        format!("{name} was refused {file}, which was free")
                    }
                    false if !self.was_told(desk, &format!("saved {file} on {editor}"))? => {
                        format!("{name} was not told who has {file}")
                    }
                    _ => continue,
                };
                self.record.lock().wrong_answers.push(wrong);
            }
        }
        Ok(())
    }

    fn was_told(&self, desk: &Desk, words: &str) -> Result<bool> {
        Ok(self.lab.report("status", &desk.mount)?["notices"].to_string().contains(words))
    }

    pub(super) fn keep_splitting(&self, mut random: StdRng) -> Result<()> {
        while !self.is_over() {
            pause(&mut random, 8000);
            let began = now();
            let (kind, side) = if random.random_ratio(2, 3) {
                let (side, others) = self.some_desks(&mut random);
                side.iter().try_for_each(|desk| self.lab.keep_apart(desk, &others))?;
                pause(&mut random, 6000);
                side.iter().try_for_each(|desk| self.lab.mend_link(desk))?;
                ("split", side)
            } else {
                let desk = self.desks.choose(&mut random).context("there are desks")?;
                let (_no_steps, side) = (desk.steps.write(), names([desk]));
                self.lab.kill(&side)?;
                self.lab.start(&side)?;
                ("restart", side)
            };
            // A short split may end before the office has noticed it.
            for _ in 0..2 {
                self.wait_for_colleagues()?;
                thread::sleep(GREETING_TIME / 2);
            }
            let (span, record) = (Span { began, ended: now() }, &mut *self.record.lock());
            record.partings.push(Parting { side, span });
            record.faults.push((kind.into(), span));
        }
        Ok(())
    }

    /// And the rest. Neither is none.
    fn some_desks(&self, random: &mut StdRng) -> (Vec<String>, Vec<String>) {
        let mut some = names(self.desks);
        some.shuffle(random);
        let rest = some.split_off(random.random_range(1..some.len()));
        (some, rest)
    }
}

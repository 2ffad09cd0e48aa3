//! Retention, expiry, and the hub's part in a round of the collector.
//!
//! An expired version loses its key at once, and its row later: see `forgetting`. No rule
//! makes a new version of one. That, and the epoch on every receipt, is all that the collector
//! needs of the other rules: a save either committed before the bar, or was vouched for after it.

use rushes_format::{BlockId, BlockKey, Role};

use super::purges::Haste;
use super::{Step, bucket_record, invalid};
use crate::access::Caller;
use crate::forgetting::{self, Horizon};
use crate::limits::{MAX_LISTED_IDS, MAX_PROBLEM_BYTES, RETENTION_NOTICE};
use crate::rows::{Rows, RowsMut};
use crate::tenure::{Appraiser, collection, is_purged};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Collection, Content, FileId, Keeping, Policy, Purge, Refusal, Retention, Round,
    RoundId, RoundStep, Rules, TablesMut, Tenure, Time, Version, VersionId, keys, sparing,
};

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn keep(&mut self, caller: &Caller, keeping: &Keeping) -> Result<(), Refusal> {
        let machine = caller.author.machine;
        match keeping {
            Keeping::Retain { project, rule } => self.retain(caller, *project, *rule),
            Keeping::Renew { since, roots } => self.renew_span(machine, *since, roots),
            Keeping::HoldRoots(roots) => self.add_roots(machine, roots),
            Keeping::Return => {
                self.come_back(machine);
                self.open_span(machine, None)
            }
            Keeping::HoldBlocks { draft, save, blocks } => {
                self.hold_blocks(machine, (*draft, *save), blocks)
            }
            Keeping::ReleaseBlocks { draft } => {
                self.release_blocks(machine, *draft);
                Ok(())
            }
            Keeping::TakeOverLoans(formerly) => self.take_over_loans(caller, formerly),
            Keeping::BorrowOnly(roots) => self.borrow_only(caller.author.machine, roots),
            Keeping::BorrowMore(roots) => self.borrow_more(machine, roots),
            Keeping::Borrow(projects) => self.borrow(caller, projects),
            Keeping::GiveUp(machine) => self.give_up(caller, *machine),
            Keeping::GiveUpForPurge { machine, project } => {
                self.give_up_for_purge(caller, *machine, *project)
            }
            Keeping::Abandon(versions) => self.abandon(caller, versions),
            Keeping::Snapshot(id, step) => self.snapshot(caller, *id, step),
            Keeping::Purge { project, is_now } => {
                self.order_purge(caller, *project, if *is_now { Haste::Now } else { Haste::None })
            }
            Keeping::PurgeUnarchived(project) => self.order_purge(caller, *project, Haste::Forced),
            Keeping::CancelPurge(project) => self.cancel_purge(caller, *project),
            Keeping::Erase(project) => self.erase(caller, *project),
            Keeping::TakeStock(setback, step) => self.take_stock(caller, *setback, step),
            Keeping::TakeCensus => self.take_census(caller),
            Keeping::Quota { project, bytes } => self.set_quota(caller, *project, *bytes),
            Keeping::Forget(step) => {
                self.require_hub(caller)?;
                let gone = forgetting::forget(self.tables, self.rules, step)?;
                gone.iter().for_each(|file| self.erase_tally(file));
                Ok(())
            }
            Keeping::AskForRound => {
                caller.require_admin()?;
                let collection = Collection { is_asked_for: true, ..self.collection()? };
                self.tables.put_row(keys::COLLECTION, &collection);
                Ok(())
            }
            Keeping::Collect { round, step } => self.collect(caller, *round, step),
        }
    }

    /// Deleted or not.
    pub(super) fn project_row(&self, id: FileId) -> Result<Stored, Refusal> {
        let found =
            self.tables.stored(id).filter(|it| it.entry.id == id).ok_or(Refusal::NotFound)?;
        let is_project = found.entry.parent == FileId::ROOT && found.entry.is_folder();
        is_project.then_some(found).ok_or_else(|| invalid("a project is a folder at the top"))
    }

    fn retain(&mut self, caller: &Caller, project: FileId, rule: Retention) -> Result<(), Refusal> {
        caller.require(Access::Admin, project)?;
        self.project_row(project)?;
        rule.check()?;
        let old: Option<Policy> = self.tables.row(&keys::policy(project));
        if old.map_or(Retention::EVERYTHING, |it| it.rule) == rule {
            return Ok(());
        }
        let earlier = old.map_or(Retention::EVERYTHING, |it| it.in_force(self.now()));
        let policy = Policy { rule, starts: self.now() + RETENTION_NOTICE, earlier };
        self.tables.put_row(&keys::policy(project), &policy);
        self.begin_collection();
        self.audit_file(&caller.author, "retain", format!(": {rule}"), Some(project));
        Ok(())
    }

    pub(super) fn begin_collection(&mut self) {
        if collection(self.tables).is_none() {
            let first = Collection { began: self.now(), ..Collection::default() };
            self.tables.put_row(keys::COLLECTION, &first);
        }
    }

    /// The one that is under way, and the one that has been asked for.
    pub(super) fn call_off_rounds(&mut self) {
        let Some(mut all) = collection(self.tables) else { return };
        all.stop_running("the hub was restored while it ran");
        self.tables.put_row(keys::COLLECTION, &Collection { is_asked_for: false, ..all });
    }

    fn collection(&self) -> Result<Collection, Refusal> {
        collection(self.tables).ok_or_else(|| {
            invalid("every project keeps all its history; see `rushes admin retain --help`")
        })
    }

    fn collect(&mut self, caller: &Caller, id: RoundId, step: &RoundStep) -> Result<(), Refusal> {
        if caller.role != Role::Store {
            return Err(Refusal::Forbidden);
        }
        let (mut all, epoch) = (self.collection()?, bucket_record(self.tables).epoch);
        let latest = all.latest_number();
        // A store's own clock may be wrong.
        let is_due = all.running.is_some() || all.next_due() <= self.now();
        let has_remains = self.rules >= Rules::Seventh && all.has_remains_of_purge();
        let running = all.running.take().filter(|it| it.id == id && it.epoch == epoch);
        let mut round = match running {
            Some(round) => round,
            None if is_due
                && *step == (RoundStep::Open { after: latest, epoch })
                && id.number > latest =>
            {
                all.is_asked_for = false;
                self.open_round(caller, id, epoch, has_remains)
            }
            None => return Err(Refusal::Stale),
        };
        self.advance(&mut round, step)?;
        if let RoundStep::End(report) = step {
            if report.problem.is_none() && round.has_barred {
                all.collected_round = id.number;
                self.note_purges_collected();
                let (time, index) = (self.now(), self.head.position.index);
                let now = Horizon { time, index, collected_round: id.number };
                forgetting::begin_if_due(self.tables, now);
            }
            let (versions, objects) = (round.expired_versions, report.deleted_objects);
            let detail = format!("{versions} versions expired, {objects} objects deleted");
            self.audit(&caller.author, "collect", detail);
            all.last = Some(round);
        } else {
            all.running = Some(round);
        }
        self.tables.put_row(keys::COLLECTION, &all);
        Ok(())
    }

    fn open_round(&mut self, caller: &Caller, id: RoundId, epoch: u64, has_remains: bool) -> Round {
        self.close_silent_spans();
        let has_remains = sparing::forget_released_drafts(self.tables) || has_remains;
        let begun = self.tables.all(keys::PURGES).into_iter().filter(Purge::has_begun);
        let remains_until = begun.map(|it| it.due).max().filter(|_| has_remains);
        Round {
            purges_until: self.begin_purges(caller).max(remains_until),
            ..Round::new(id, caller.author.machine, self.now(), epoch)
        }
    }

    fn advance(&mut self, round: &mut Round, step: &RoundStep) -> Result<(), Refusal> {
        round.heard = self.now();
        match step {
            RoundStep::Expire(_) if round.has_barred => return Err(Refusal::Stale),
            RoundStep::Sweep if !round.has_barred => return Err(Refusal::Stale),
            RoundStep::Expire(versions) => {
                round.expired_versions += self.expire_due(bounded(versions)?, round.id.number);
            }
            RoundStep::StopSparing(roots) => {
                sparing::forget_unheld(self.tables, round.heard, bounded(roots)?)
            }
            RoundStep::Bar if !round.has_barred => {
                self.void_receipts(bucket_record(self.tables).stamp);
                (round.has_barred, round.epoch) = (true, bucket_record(self.tables).epoch);
            }
            RoundStep::Report(report) | RoundStep::End(report) => {
                bounded(&report.unreadable)?;
                round.report = report.clone();
                if let Some(problem) = &mut round.report.problem {
                    problem.truncate(problem.floor_char_boundary(MAX_PROBLEM_BYTES));
                }
            }
            RoundStep::Open { .. } | RoundStep::Bar | RoundStep::Sweep => {}
        }
        Ok(())
    }

    fn expire_due(&mut self, versions: &[VersionId], round: u64) -> u64 {
        let appraiser = Appraiser::new(self.tables, self.rules);
        let mut expire = |id: &VersionId| {
            let (file, version) = self.unexpired(*id)?;
            let root = version.content.as_ref()?.blocks()?.root;
            let tenure = appraiser.tenure(self.tables, (&file, &version, root), None);
            if tenure == Tenure::Due {
                self.spare_if_purged(&appraiser, (*id, &file), (root, version.committed));
            }
            (tenure == Tenure::Due).then(|| self.expire((id.0, Some(file)), version, round))
        };
        versions.iter().filter(|id| expire(id).is_some()).count() as u64
    }

    fn spare_if_purged(
        &mut self,
        appraiser: &Appraiser,
        (id, file): (VersionId, &Stored),
        content: (BlockId, Time),
    ) {
        let (project, now) = (self.tables.keeper_of(file), self.now());
        if self.rules == Rules::Seventh {
            sparing::seventh::spare_if_held(self.tables, &appraiser.spans, &file.entry, content);
        } else if self.rules >= Rules::Eighth && is_purged(self.tables, project) {
            sparing::spare(self.tables, (project, now), content, false);
            if self.rules >= Rules::Ninth {
                let shown = appraiser.last_in_snapshot(self.tables, id);
                sparing::note_shown(self.tables, (project, now), shown);
            }
        }
    }

    /// It ends the round under way, whose count relies on nothing expiring.
    fn abandon(&mut self, caller: &Caller, versions: &[VersionId]) -> Result<(), Refusal> {
        caller.require_admin()?;
        let mut all = self.collection()?;
        for (file, version) in bounded(versions)?.iter().filter_map(|it| self.unexpired(*it)) {
            if file.is_live() && file.entry.shows(version.number) {
                let path = self.tables.lineage(file.entry.parent).path_of(&file.entry);
                return Err(invalid(format!("{path} is current; delete or replace it first")));
            }
        }
        for &id in versions {
            // A snapshot's version outlasts the purge of its file.
            let is_purged = self.rules >= Rules::Seventh && self.tables.stored(id.0).is_none();
            let (file, version) = match (self.unexpired(id), self.kept_version(id)) {
                (Some((file, version)), _) => (Some(file), version),
                (None, Some(version)) if is_purged => (None, version),
                _ => continue,
            };
            let about = file.is_some().then_some(id.0);
            let Some(blocks) = version.content.as_ref().and_then(Content::blocks) else { continue };
            self.stop_awaiting(blocks.root, id.0);
            self.expire((id.0, file), version, all.latest_number() + 1);
            self.audit_file(&caller.author, "abandon", format!(": version {}", id.1), about);
        }
        all.stop_running("versions were given up while it ran");
        self.tables.put_row(keys::COLLECTION, &all);
        Ok(())
    }

    fn kept_version(&self, VersionId(file, number): VersionId) -> Option<Version> {
        self.tables.version(file, number).filter(|it| it.expired.is_none())
    }

    fn unexpired(&self, id: VersionId) -> Option<(Stored, Version)> {
        self.tables.stored(id.0).filter(|it| it.entry.id == id.0).zip(self.kept_version(id))
    }

    fn expire(&mut self, (id, old): (FileId, Option<Stored>), mut version: Version, round: u64) {
        let mut file = old.clone();
        file.iter_mut().for_each(|it| self.uncount(it, &version));
        let Some(Content::Blocks(blocks)) = &mut version.content else { return };
        (blocks.key, version.expired) = (BlockKey([0; 32]), Some(round));
        if let Some((old, mut file)) = old.zip(file) {
            if file.entry.version == version.number {
                assert!(!file.is_live(), "a current version never expires");
                file.entry.content = Content::Blocks(*blocks);
            }
            self.rewrite(&old, &file);
        }
        self.tables.put_row(&keys::history(id, version.number), &version);
    }
}

fn bounded<V>(versions: &[V]) -> Result<&[V], Refusal> {
    let too_many = || invalid(format!("name {MAX_LISTED_IDS} versions at a time at most"));
    Some(versions).filter(|it| it.len() <= MAX_LISTED_IDS).ok_or_else(too_many)
}

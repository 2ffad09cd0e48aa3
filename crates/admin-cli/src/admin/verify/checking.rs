//! Has the store verify one file's versions. Any of them may be purged or expire meanwhile.

use std::time::Duration;

use anyhow::Result;
use rushes_format::FileRef;
use rushes_hub_api::HubError;
use rushes_ledger::{
    Answer, DrivePath, FileId, FrozenBody, FrozenEntry, Query, Time, Version, VersionId,
};
use rushes_store::{StoreClient, StoreError, SurveyId, Walked};

use super::{Fault, File, Findings, FrozenPage, Obstacle, overlap};
use crate::session::{Session, unless_gone};

/// An office whose holders have sent nothing for this long may not hold the version at all.
const MAX_ARCHIVING_TIME: Duration = Duration::from_hours(24);

pub(super) struct Checker<'a> {
    pub session: &'a Session,
    pub store: &'a StoreClient,
    pub survey: SurveyId,
}

impl Checker<'_> {
    pub async fn check_file(&self, (file, path): File) -> Result<Findings> {
        let mut findings = Findings::default();
        for Version { number, content, committed, .. } in self.kept_versions(file).await? {
            let Some(blocks) = content.and_then(|it| it.blocks()) else { continue };
            let age = Time::from(jiff::Timestamp::now()).since(committed);
            let found = self.check((path.to_string(), number), blocks, age).await?;
            if found.damaged == 0
                || self.kept_versions(file).await?.iter().any(|it| it.number == number)
            {
                findings.absorb(found);
            }
        }
        Ok(findings)
    }

    /// Unless it is checked with its file's history, which leaves out the checkpoints of recordings.
    pub async fn check_frozen(
        &self,
        page: &FrozenPage,
        top: &DrivePath,
        (entry, path): (FrozenEntry, DrivePath),
    ) -> Result<Findings> {
        let hub = &self.session.hub;
        if let (FrozenBody::File(_, content), Some(VersionId(file, number))) =
            (entry.body, entry.version)
            && let Some(blocks) = content.blocks()
        {
            let version =
                self.kept_versions(file).await?.into_iter().find(|it| it.number == number);
            if version.is_some()
                && unless_gone(hub.locate(file).await)?.is_some_and(|it| overlap(&it.path, top))
            {
                return Ok(Findings::default());
            }
            let now = Time::from(jiff::Timestamp::now());
            let age = version.map_or(Duration::MAX, |it| now.since(it.committed));
            let name = format!("{path} in snapshot {}", page.snapshot);
            let found = self.check((name, number), blocks, age).await?;
            if found.damaged == 0 || unless_gone(self.session.query(page.query()).await)?.is_some()
            {
                return Ok(found);
            }
        }
        Ok(Findings::default())
    }

    async fn kept_versions(&self, file: FileId) -> Result<Vec<Version>, HubError> {
        let history =
            self.session.hub.query_pages(usize::MAX, |from| Query::History { file, from });
        let mut versions: Vec<Version> = unless_gone(history.await)?.unwrap_or_default();
        versions.retain(|it| it.expired.is_none());
        Ok(versions)
    }

    async fn check(
        &self,
        (path, version): (String, u64),
        FileRef { root, size, .. }: FileRef,
        age: Duration,
    ) -> Result<Findings> {
        let Self { session, store, survey } = *self;
        let mut findings = Findings { versions: 1, bytes: size, ..Findings::default() };
        // Asked first, so that a version archived meanwhile is not taken for damaged.
        let is_unarchived =
            session.query(Query::UnarchivedAmong(vec![root])).await? != Answer::Roots(Vec::new());
        match store.verify(survey, root).await {
            Ok(Walked::Whole(_)) => {}
            Ok(Walked::Missing(_)) if is_unarchived && age < MAX_ARCHIVING_TIME => {
                findings.unarchived = 1
            }
            Ok(Walked::Missing(blocks)) => {
                let blocks = blocks.iter().map(ToString::to_string).collect();
                (findings.damaged, findings.faults) = (1, vec![Fault { path, version, blocks }]);
            }
            Err(StoreError::Hindered(hindrance)) => {
                let obstacle = Obstacle { path, version, hindrance };
                (findings.unchecked, findings.obstacles) = (1, vec![obstacle]);
            }
            Err(error) => {
                let cause = store.bucket_trouble().map_or(error.into(), anyhow::Error::msg);
                return Err(cause.context(format!("cannot verify {path}")));
            }
        }
        Ok(findings)
    }
}

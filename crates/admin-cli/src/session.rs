//! An administrator's connection to the hub, from a hub's data folder or an admin's workstation.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rushes_format::Role;
use rushes_hub_api::{Enrolment, EnrolmentError, HubClient, HubError};
use rushes_ledger::{Answer, DrivePath, FileId, Located, Member, Name, Position, Query};

/// Covers a replica that has just been started, and an election.
const MAX_WAIT_FOR_HUB: Duration = Duration::from_secs(10);

pub struct Session {
    pub enrolment: Enrolment,
    pub hub: HubClient,
    /// Includes everything committed before the command started.
    pub position: Position,
}

/// The folder named; else this account's hub folder; else its workstation's.
pub fn load_enrolment(folder: Option<&Path>) -> Result<Enrolment> {
    Ok(match folder {
        Some(folder) => Enrolment::load(folder)?,
        None => match Enrolment::load_as(Role::Hub, None) {
            Err(EnrolmentError::NotEnrolled(_)) => Enrolment::load_as(Role::Workstation, None)?,
            loaded => loaded?,
        },
    })
}

/// As [`load_enrolment`]; else this account's store's.
pub fn load_any_enrolment(folder: Option<&Path>) -> Result<Enrolment> {
    load_enrolment(folder).or_else(|error| match error.downcast_ref() {
        Some(EnrolmentError::NotEnrolled(_)) if folder.is_none() => {
            Enrolment::load_as(Role::Store, None).map_err(|_| error)
        }
        _ => Err(error),
    })
}

impl Session {
    pub async fn open(folder: Option<&Path>) -> Result<Self> {
        let enrolment = load_enrolment(folder)?;
        let hub = HubClient::for_command(&enrolment)?;
        hub.wait_for_hub(MAX_WAIT_FOR_HUB).await.map_err(|error| match error {
            HubError::Offline(_) => anyhow!("{error}; is `rushes hub run` running?"),
            other => other.into(),
        })?;
        let position = match hub.catch_up().await {
            // It may take an administrator to bring a store back.
            Err(HubError::Unrecorded(_)) => Position::default(),
            position => position?,
        };
        Ok(Self { enrolment, hub, position })
    }

    pub async fn query(&self, query: Query) -> Result<Answer, HubError> {
        Ok(self.hub.query(query, self.position).await?.value)
    }

    /// Those that are not revoked.
    pub async fn members(&self) -> Result<Vec<Member>> {
        Ok(self.all_members().await?.into_iter().filter(|it| it.revoked.is_none()).collect())
    }

    pub async fn all_members(&self) -> Result<Vec<Member>> {
        Ok(self.hub.query_pages(usize::MAX, |from| Query::Members { from }).await?)
    }

    /// A live file or folder, by its path from the top of the drive.
    pub async fn locate(&self, path: &DrivePath) -> Result<Located> {
        let file = self.locate_or_deleted(path).await?;
        ensure!(file.deleted.is_none(), "{path} has been deleted");
        Ok(file)
    }

    /// Deleted or not.
    pub async fn project(&self, path: &DrivePath) -> Result<FileId> {
        let found = self.locate_or_deleted(path).await?;
        ensure!(
            found.is_project(),
            "{path} is not a project; name a folder at the top of the drive"
        );
        Ok(found.entry.id)
    }

    pub async fn locate_or_deleted(&self, path: &DrivePath) -> Result<Located> {
        let answer = self.query(Query::Lookup(path.clone())).await;
        match answer.with_context(|| format!("cannot find {path}"))? {
            Answer::File(file) => Ok(*file),
            _ => bail!(HubError::wrong_reply()),
        }
    }
}

/// A path from the top of the drive, with or without slashes round it.
pub fn parse_drive_path(text: &str) -> Result<DrivePath> {
    let names = text.split('/').filter(|name| !name.is_empty()).map(Name::new);
    Ok(DrivePath(names.collect::<Result<_, _>>()?))
}

pub fn unless_gone<T>(answer: Result<T, HubError>) -> Result<Option<T>, HubError> {
    match answer {
        Err(HubError::Refused(rushes_ledger::Refusal::NotFound)) => Ok(None),
        answer => answer.map(Some),
    }
}

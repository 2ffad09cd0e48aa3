//! How a machine of any release learns which one its studio runs, and says what it has installed.
//!
//! Every release speaks this to every other, so it may not change. No program travels over it.

use std::time::Duration;

use bytes::Bytes;
use rushes_format::Role;
use rushes_wire::{Connection, Expect, Priority, Protocol};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{Enrolment, HubError};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

pub struct ReleaseProtocol;

impl Protocol for ReleaseProtocol {
    const NAME: &'static str = "rushes-release/1";
    const MAX_HEAD_BYTES: usize = 1 << 10;
    const MAX_PAYLOAD_BYTES: usize = 0;
    type Request = Releases;
    /// Only from a leader that serves. One replica that was upgraded by itself must move nobody.
    type Response = Option<u32>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// With its build, as in `1.0`.
    pub runs: String,
    pub installed: Vec<u32>,
}

impl Releases {
    pub fn here() -> Self {
        Self { runs: rushes_release::version(), installed: rushes_release::installed() }
    }

    /// As in `1, 2`.
    pub fn installed_text(&self) -> String {
        Vec::from_iter(self.installed.iter().map(u32::to_string)).join(", ")
    }
}

/// Whether a replica has answered, and does not speak this release's protocol.
pub fn may_be_another(reason: &HubError) -> bool {
    *reason == rushes_wire::Error::NotOffered.into()
}

/// `None` if no leader answers.
pub async fn of_studio(enrolment: &Enrolment) -> Option<u32> {
    let identity = enrolment.identity().ok()?;
    let ask = |address: String| {
        let identity = identity.clone();
        timeout(ANSWER_TIMEOUT, async move {
            let hub = Connection::<ReleaseProtocol>::connect(
                &*address,
                &identity,
                Expect::Role(Role::Hub),
            );
            hub.await.ok()?.ask(Releases::here(), Bytes::new(), Priority::Waiting).await.ok()?.head
        })
    };
    let addresses = enrolment.hub_addresses(&enrolment.last_roster());
    let mut answers = JoinSet::from_iter(addresses.into_iter().map(ask));
    loop {
        if let Ok(Ok(Some(release))) = answers.join_next().await? {
            return Some(release);
        }
    }
}

/// Call it before a node opens anything that it might convert. A folder of an earlier release goes
/// forward only where its studio has, and a replica's only when it is told to.
pub async fn require_own(enrolment: &Enrolment) -> Result<(), String> {
    let (data, own) = (&enrolment.folder, rushes_release::number());
    let named = check_own(enrolment).await?;
    if named == Some(own) {
        return Ok(());
    }
    match rushes_release::name(data, own) {
        // It must start on a full disk too.
        Err(_) if named.is_none() => Ok(()),
        written => written.map_err(|it| format!("cannot write in {}: {it}", data.display())),
    }
}

/// Fails as [`require_own`] would, and changes nothing. Returns the release that the folder names.
pub async fn check_own(enrolment: &Enrolment) -> Result<Option<u32>, String> {
    let (data, own) = (&enrolment.folder, rushes_release::number());
    let named = rushes_release::named_by(data).map_err(|it| it.to_string())?;
    let may_follow = |named| named < own && enrolment.member.role != Role::Hub;
    match named {
        Some(named)
            if named != own && !(may_follow(named) && of_studio(enrolment).await == Some(own)) =>
        {
            return Err(format!(
                "{} is for release {named}, and this is release {own}; install the package \
                 rushes-{named}. To move the studio itself on, see `rushes use-release --help`",
                data.display()
            ));
        }
        _ => {}
    }
    Ok(named)
}

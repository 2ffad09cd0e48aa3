//! The page in each person's `news` share: what `rushes status` would tell them, and a link that
//! signs them in to the console. Having logged in to Samba is their proof of who they are.

use std::convert::Infallible;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::Result;
use maud::{DOCTYPE, Markup, html};
use rushes_hub_api::{Enrolment, HubClient};
use rushes_workstation::control::reports::Status;

use crate::person::{Home, Person};

const FILE_NAME: &str = "Rushes.html";
const ONLINE: &str = "Online.";
/// A link works once, so this is how long someone waits for another.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const LINK_LIFE: Duration = Duration::from_secs(60);

pub(crate) async fn keep_current(
    person: &Person,
    home: &Home,
    console: Option<&str>,
) -> Infallible {
    loop {
        let status = person.status().await.ok();
        let is_online = status.as_ref().is_some_and(|it| it.online);
        let link = match console.filter(|_| is_online) {
            Some(console) => sign_in_link(person, console).await.ok(),
            None => None,
        };
        if let Err(error) = publish(home, &page(status.as_ref(), link.as_deref())) {
            tracing::warn!("cannot write {}'s news: {error}", person.name);
        }
        tokio::time::sleep(if is_online { RENEWAL_INTERVAL } else { RETRY_INTERVAL }).await;
    }
}

/// Whether their page says that they are online, which it does a moment after they are.
pub(crate) fn says_online(person: &Person) -> bool {
    let page = Home::of(person).and_then(|home| fs::read_to_string(home.news().join(FILE_NAME)));
    page.is_ok_and(|it| it.contains(&format!("<p>{ONLINE}")))
}

async fn sign_in_link(person: &Person, console: &str) -> Result<String> {
    let hub = HubClient::for_command(&Enrolment::load(&person.data)?)?;
    hub.wait_for_hub(RENEWAL_INTERVAL).await?;
    Ok(rushes_hub_api::SignInCode::link(console, &hub.sign_in_code(LINK_LIFE).await?))
}

fn publish(home: &Home, page: &Markup) -> std::io::Result<()> {
    let draft = home.news().join(".new");
    fs::write(&draft, &page.0)?;
    fs::set_permissions(&draft, Permissions::from_mode(0o644))?;
    fs::rename(draft, home.news().join(FILE_NAME))
}

fn page(status: Option<&Status>, link: Option<&str>) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta http-equiv="refresh" content=(RENEWAL_INTERVAL.as_secs());
            title { "Rushes" }
            body style="font-family: system-ui; max-width: 45em; margin: 2em auto" {
                @match status {
                    Some(status) => (report(status, link)),
                    None => p { "Your workstation on the gateway is not running. Ask whoever runs it." },
                }
            }
        }
    }
}

fn report(status: &Status, link: Option<&str>) -> Markup {
    let local = |time: jiff::Timestamp| time.to_zoned(jiff::tz::TimeZone::system());
    html! {
        h1 { "Rushes, as " (status.user) }
        p {
            (if status.online { ONLINE } else { "Offline: saves wait on the gateway." })
            " Changes still to be sent: " (status.queued) ". Conflicts: " (status.conflicts) "."
        }
        @if let Some(reason) = &status.offline_reason {
            p { "Why it is offline: " (reason) }
        }
        @if let Some(link) = link {
            p { a href=(link) { "Open the console" } ", for conflicts, history and the trash." }
        }
        ul {
            @for notice in status.notices.iter().rev() {
                li {
                    (local(notice.time).strftime("%a %H:%M")) " "
                    b { (notice.path.strip_prefix(&status.mount).unwrap_or(&notice.path)) }
                    " " (notice.text)
                }
            }
        }
    }
}

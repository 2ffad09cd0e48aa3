//! Listing and revoking machines and invitations.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rushes_format::Role;
use rushes_hub_api::Token;
use rushes_ledger::{Action, Invitation, InvitationId, Member, Query, is_same_label};
use rushes_terminal::say;
use serde_json::json;

use super::output::Output;
use crate::session::Session;

/// Covers the hub's change to another store.
const MAX_WAIT_FOR_STORE: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub async fn list(session: &Session, output: Output) -> Result<()> {
    let mut machines = session.hub.machines().await.context("cannot list the machines")?;
    machines.sort_by_cached_key(|m| (m.member.office.clone(), m.member.name.clone()));
    let rows = machines.into_iter().map(|machine| {
        let member = machine.member;
        json!({
            "name": member.name,
            "id": member.id.to_string(),
            "role": member.role,
            "office": member.office,
            "user": member.user,
            "address": member.address,
            "joined": member.joined.to_string(),
            "ephemeral": member.ephemeral.is_some(),
            "online": machine.online,
            "queued": machine.report.as_ref().map(|report| report.queued_saves),
            "release": machine.releases.as_ref().map(|it| &it.runs),
            "installed": machine.releases.as_ref().map(|it| &it.installed),
            "report": machine.report,
        })
    });
    output.table(
        &["name", "role", "office", "user", "address", "online", "release", "installed", "queued"],
        rows,
    )
}

async fn departed(session: &Session) -> Result<Vec<Member>> {
    let listing = session.hub.query_pages(usize::MAX, |from| Query::Departed { from });
    listing.await.context("cannot list the machines that have departed")
}

pub async fn list_departed(session: &Session, output: Output) -> Result<()> {
    let mut members = departed(session).await?;
    members.sort_by_key(|it| it.departed);
    let rows = members.into_iter().map(|member| {
        json!({
            "name": member.name,
            "id": member.id.to_string(),
            "office": member.office,
            "user": member.user,
            "joined": member.joined.to_string(),
            "departed": member.departed.map(|it| it.to_string()),
        })
    });
    output.table(&["name", "id", "office", "user", "joined", "departed"], rows)
}

pub async fn revoke(session: &Session, name: &str) -> Result<()> {
    let members = ever_enrolled(session).await.with_context(|| format!("cannot revoke {name}"))?;
    let members = Vec::from_iter(members.into_iter().filter(|it| it.revoked.is_none()));
    let member = only_one_named(&members, "machine", name)?;
    let open =
        invitations(session).await.with_context(|| format!("cannot revoke {}", member.name))?;
    let was_recording = session.hub.status().await.is_ok_and(|it| it.commits_wait_for.is_none());
    let revoked = session.hub.revoke(member.id).await;
    revoked.with_context(|| format!("cannot revoke {}", member.name))?;
    let way_back = match member.ephemeral {
        Some(_) => "Its token still works; `rushes admin uninvite` withdraws that",
        None => "It can join again only with a new invitation",
    };
    say!("Revoked {}. {way_back}.", member.name)?;
    if member.role == Role::Store && members.iter().filter(|it| it.role == Role::Store).count() == 1
    {
        say!("That was the only store. Until another joins, nothing is archived or backed up.")?;
    }
    // A machine that has revoked itself can ask no more.
    let is_own = member.id == session.enrolment.member.id;
    if !open.is_empty() && !is_own {
        let left = invitations(session).await?.len();
        let withdrawn = open.len().saturating_sub(left);
        say!(
            "Invitations withdrawn with it: {withdrawn}. Still open: {left}; see `rushes admin invitations`."
        )?;
    }
    let is_recorded = if is_own { was_recording } else { wait_until_recorded(session).await? };
    ensure!(
        is_recorded,
        "no store has recorded this yet, and a restore would undo it. Start a store, and see \
         `rushes admin status`; if the hub is restored first, revoke {} again",
        member.name
    );
    Ok(())
}

async fn wait_until_recorded(session: &Session) -> Result<bool> {
    let began = Instant::now();
    loop {
        let status = session.hub.status().await;
        let status = status
            .context("cannot tell whether a store has recorded it; see `rushes admin status`")?;
        if !status.has_unrecorded_revocation || began.elapsed() >= MAX_WAIT_FOR_STORE {
            return Ok(!status.has_unrecorded_revocation);
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Those that are revoked or have departed too.
pub(super) async fn ever_enrolled(session: &Session) -> Result<Vec<Member>> {
    let mut members = session.all_members().await?;
    members.extend(departed(session).await?);
    // One may have departed between the two questions.
    members.sort_by_key(|it| (it.joined, it.id));
    members.dedup_by_key(|it| it.id);
    Ok(members)
}

/// A name passes to a replacement, and from one ephemeral node to the next. An id never does.
pub(super) fn only_one_named<'a>(
    members: &'a [Member],
    kind: &str,
    name: &str,
) -> Result<&'a Member> {
    // An id may have been copied from the list below, with its colon.
    let id = name.trim_end_matches(':');
    let is_named = |it: &&Member| is_same_label(name, &it.name) || it.id.to_string() == id;
    match Vec::from_iter(members.iter().filter(is_named))[..] {
        [] => bail!("no {kind} is named {name:?}; see `rushes admin machines`"),
        [member] => Ok(member),
        ref several => {
            let describe = |it: &&Member| {
                let address = it.address.as_deref().unwrap_or("no address");
                let state = match (it.revoked, it.departed) {
                    (Some(time), _) => format!("revoked {time}"),
                    (None, Some(time)) => format!("departed {time}"),
                    (None, None) => "in use".into(),
                };
                format!("\n  {}: at {address}, joined {}, {state}", it.id, it.joined)
            };
            let choices = String::from_iter(several.iter().map(describe));
            let what = match several.iter().all(|it| it.role == Role::Hub) {
                true => "a replica and its replacement".into(),
                false => format!("several {kind}s"),
            };
            bail!("{name:?} names {what}; give one of these ids:{choices}")
        }
    }
}

async fn invitations(session: &Session) -> Result<Vec<Invitation>> {
    let listing = session.hub.query_pages(usize::MAX, |from| Query::Invitations { from });
    listing.await.context("cannot list the invitations")
}

fn short_id(id: InvitationId) -> String {
    id.0[..6].iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn describe_invitation(invitation: &Invitation) -> serde_json::Value {
    json!({
        "id": short_id(invitation.id),
        "role": invitation.role,
        "office": invitation.office,
        "user": invitation.user,
        "admin": invitation.admin,
        "all_projects": invitation.all_projects,
        "uses_left": invitation.uses_left,
        "expires": invitation.expires.to_string(),
        "ephemeral": invitation.ephemeral.is_some(),
        "expire_after_s": invitation.ephemeral.map(|it| it.as_secs()),
    })
}

pub async fn list_invitations(session: &Session, output: Output) -> Result<()> {
    let open = invitations(session).await?;
    let rows = open.iter().map(describe_invitation);
    output.table(&["id", "role", "office", "user", "admin", "uses_left", "expires"], rows)
}

pub async fn uninvite(session: &Session, typed: &str) -> Result<()> {
    let wanted = match typed.parse::<Token>() {
        Ok(token) => short_id(token.secret.id()),
        Err(_) => typed.trim().to_ascii_lowercase(),
    };
    let mut open = invitations(session).await?.into_iter().map(|invitation| invitation.id);
    let Some(id) = open.find(|id| short_id(*id) == wanted) else {
        bail!("that invitation is not open; see `rushes admin invitations`");
    };
    session.hub.manage(Action::CancelInvitation(id)).await?;
    say!("Withdrew invitation {wanted}.")?;
    Ok(())
}

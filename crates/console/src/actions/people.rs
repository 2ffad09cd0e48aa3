//! Rights, access, invitations and revoking.

use std::time::Duration;

use axum::Form;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Redirect, Response};
use maud::html;
use rushes_format::Role;
use rushes_hub_api::{Answered, HubError, InvitationSecret, Token};
use rushes_ledger::{
    Access, Action, Answer, Invitation, InvitationId, Query, Refusal, Time, is_same_label,
};
use serde::Deserialize;

use super::{done, drawn_once, end};
use crate::Shared;
use crate::error::PageResult;
use crate::pages::files::parse_id;
use crate::pages::people::{candidates, person_url};
use crate::pages::{invitations, machines};
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, frame};
use crate::view::parts::file_url;

/// A box that is not ticked is not sent.
#[derive(Deserialize)]
pub struct RightsForm {
    token: String,
    user: String,
    admin: Option<String>,
    all_projects: Option<String>,
    /// As the page showed the boxes.
    #[serde(default)]
    was_admin: bool,
    #[serde(default)]
    had_all_projects: bool,
}

pub async fn set_rights(visitor: Visitor, Form(form): Form<RightsForm>) -> PageResult<Response> {
    visitor.session.check_form(&form.token)?;
    let changed = |sent: Option<String>, shown| Some(sent.is_some()).filter(|now| *now != shown);
    let admin = changed(form.admin, form.was_admin);
    let all_projects = changed(form.all_projects, form.had_all_projects);
    visitor.hub.manage(Action::SetUser { user: form.user.clone(), admin, all_projects }).await?;
    Ok(match admin == Some(false) && is_same_label(&form.user, &visitor.rights.name) {
        true => done(&visitor, "You no longer run the studio.").await,
        false => Redirect::to(&person_url(&form.user)).into_response(),
    })
}

#[derive(Deserialize)]
pub struct GrantForm {
    token: String,
    user: String,
    project: String,
    /// Absent to take the access away.
    access: Option<Access>,
    /// Sent by the button that takes it away in a form that also has a choice of access.
    remove: Option<String>,
}

pub async fn grant(
    State(site): State<Shared>,
    visitor: Visitor,
    Form(form): Form<GrantForm>,
) -> PageResult<Response> {
    visitor.session.check_form(&form.token)?;
    let (user, project) = (form.user.trim().to_owned(), parse_id(&form.project)?);
    // The hub would make a new person of a misspelt name.
    if !candidates(&site, &visitor, project).await?.iter().any(|it| is_same_label(&user, &it.name))
    {
        let reason = format!("nobody is called {user}; check the spelling, or have them invited");
        return Err(Refusal::Invalid(reason).into());
    }
    let access = form.access.filter(|_| form.remove.is_none());
    let position =
        visitor.hub.manage(Action::Grant { user: user.clone(), project, access }).await?;
    let now = match visitor.hub.query(Query::Access { user: user.clone(), project }, position).await
    {
        Ok(Answered { value: Answer::Access(now), .. }) => now,
        Ok(_) => return Err(HubError::wrong_reply().into()),
        Err(HubError::Refused(_)) => {
            return Ok(done(&visitor, "Your own access has been changed.").await);
        }
        Err(error) => return Err(error.into()),
    };
    if let Some(kept) = now.filter(|_| now > access) {
        let kept = if kept == Access::Admin { "admin" } else { "editor" };
        let content = html! {
            p.card.notice.warn role="alert" {
                bdi { (user) } " is still an " (kept) " of this project, as of every project. "
                "Whoever runs the studio can change that on the person's page."
            }
        };
        return Ok(frame(&visitor.session, None, Refresh::Still, content).into_response());
    }
    let next = match visitor.rights.admin {
        true => person_url(&user),
        // Only a studio admin may look at people, so a project's admin is told on its page.
        false => format!("{}?granted=true", file_url(project)),
    };
    Ok(Redirect::to(&next).into_response())
}

#[derive(Debug, Deserialize)]
pub struct InviteForm {
    token: String,
    nonce: String,
    office: String,
    user: String,
    admin: Option<String>,
    all_projects: Option<String>,
    uses: String,
    hours: u16,
}

/// For workstations. A replica or a store is invited at a terminal, where it is also set up.
pub async fn invite(
    State(site): State<Shared>,
    visitor: Visitor,
    Form(form): Form<InviteForm>,
) -> PageResult {
    visitor.session.check_form(&form.token)?;
    let uses = form.uses.trim().parse().ok().filter(|uses| *uses > 0);
    let secret = InvitationSecret(drawn_once(&visitor, &form.nonce, &format!("{form:?}")));
    let invitation = Invitation {
        id: secret.id(),
        role: Role::Workstation,
        office: Some(form.office),
        user: Some(form.user).filter(|user| !user.trim().is_empty()),
        all_projects: form.all_projects.is_some(),
        admin: form.admin.is_some(),
        uses_left: uses
            .ok_or(Refusal::Invalid("the number of machines must be 1 or more".into()))?,
        expires: Time::from(jiff::Timestamp::now()) + Duration::from_hours(form.hours.into()),
        replace: None,
        ephemeral: None,
    };
    let signed_in_from = visitor.session.machine();
    let action = Action::InviteFrom { invitation: invitation.clone(), signed_in_from };
    visitor.hub.manage(action).await?;
    // The form may have been sent before, so the page shows what is left of the invitation.
    let open =
        visitor.hub.query_pages::<Invitation>(usize::MAX, |from| Query::Invitations { from });
    let invitation =
        open.await?.into_iter().find(|it| it.id == invitation.id).ok_or_else(|| {
            Refusal::Invalid("that invitation has been used or has ended; make another".into())
        })?;
    let token = Token::new(&site.enrolment, &site.hub.roster().borrow(), invitation.role, secret);
    Ok(invitations::made(&visitor, &invitation, &token))
}

#[derive(Deserialize)]
pub struct UninviteForm {
    token: String,
    invitation: String,
}

pub async fn uninvite(visitor: Visitor, Form(form): Form<UninviteForm>) -> PageResult<Redirect> {
    visitor.session.check_form(&form.token)?;
    let id = hex::FromHex::from_hex(form.invitation).map_err(|_| Refusal::NotFound)?;
    end(&visitor, Action::CancelInvitation(InvitationId(id))).await?;
    Ok(Redirect::to("/invitations"))
}

#[derive(Deserialize)]
pub struct RevokeForm {
    token: String,
}

pub async fn revoke(
    visitor: Visitor,
    Path(id): Path<String>,
    Form(form): Form<RevokeForm>,
) -> PageResult<Response> {
    visitor.session.check_form(&form.token)?;
    let member = machines::member(&visitor, &id).await?;
    visitor.hub.revoke(member.id).await?;
    // It may have been this replica, or the machine that this browser was signed in from.
    let time = member.revoked.unwrap_or(jiff::Timestamp::now().into());
    Ok(done(&visitor, &format!("{}: {}", member.name, machines::revoked_on(&member, time))).await)
}

//! Rights, access, invitations and revoking.

use std::time::Duration;

use axum::Form;
use axum::extract::{Path, State};
use axum::response::Redirect;
use rushes_format::Role;
use rushes_hub_api::{InvitationSecret, Token};
use rushes_ledger::{Access, Action, Invitation, InvitationId, Refusal, Time};
use serde::Deserialize;

use super::{drawn_once, end};
use crate::Shared;
use crate::error::PageResult;
use crate::pages::files::parse_id;
use crate::pages::people::person_url;
use crate::pages::{invitations, machines};
use crate::sessions::Visitor;
use crate::view::parts::file_url;

/// A box that is not ticked is not sent.
#[derive(Deserialize)]
pub struct RightsForm {
    token: String,
    user: String,
    admin: Option<String>,
    all_projects: Option<String>,
}

pub async fn set_rights(visitor: Visitor, Form(form): Form<RightsForm>) -> PageResult<Redirect> {
    visitor.session.check_form(&form.token)?;
    let (admin, all_projects) = (Some(form.admin.is_some()), Some(form.all_projects.is_some()));
    visitor.hub.manage(Action::SetUser { user: form.user.clone(), admin, all_projects }).await?;
    Ok(Redirect::to(&person_url(&form.user)))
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

pub async fn grant(visitor: Visitor, Form(form): Form<GrantForm>) -> PageResult<Redirect> {
    visitor.session.check_form(&form.token)?;
    let (user, project) = (form.user.trim().to_owned(), parse_id(&form.project)?);
    let next = match visitor.rights.admin {
        true => person_url(&user),
        // Only a studio admin may look at people, so a project's admin is told on its page.
        false => format!("{}?granted=true", file_url(project)),
    };
    let access = form.access.filter(|_| form.remove.is_none());
    visitor.hub.manage(Action::Grant { user, project, access }).await?;
    Ok(Redirect::to(&next))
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
    };
    visitor.hub.manage(Action::Invite(invitation.clone())).await?;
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
) -> PageResult<Redirect> {
    visitor.session.check_form(&form.token)?;
    let member = machines::member(&visitor, &id).await?;
    visitor.hub.manage(Action::Revoke(member.id)).await?;
    Ok(Redirect::to(&machines::revoking_url(&member)))
}

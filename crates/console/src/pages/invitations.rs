//! Inviting workstations, and the invitations that can still be used.

use std::collections::BTreeSet;

use axum::extract::Query as Parameters;
use maud::{Markup, html};
use rushes_hub_api::Token;
use rushes_ledger::{Invitation, Query, User, is_same_label};

use super::machines::offices;
use super::people::{rights_boxes, users};
use crate::error::PageResult;
use crate::paging::Paging;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, Section, form_nonce, form_token, page};
use crate::view::parts::{count, moment, row, table};

const TERMS: [(u16, &str); 3] = [(1, "an hour"), (24, "a day"), (168, "a week")];
const USUAL_HOURS: u16 = 24;

pub async fn list(visitor: Visitor, Parameters(paging): Parameters<Paging>) -> PageResult {
    let (open, links) =
        paging.fetch::<Invitation>(&visitor, |from| Query::Invitations { from }).await?;
    let users = users(&visitor).await?;
    let rows = open.iter().map(|invitation| {
        let is_named = |user: &&User| invitation.user.as_ref().is_some_and(|it| is_same_label(it, &user.name));
        let user = users.iter().find(is_named).cloned().unwrap_or_default();
        let id = hex::encode(invitation.id.0);
        row(
            &id,
            [
                html! {
                    @if invitation.uses_left > u32::MAX / 2 { "Any number of " (invitation.role) "s" }
                    @else { (count(invitation.uses_left.into(), &invitation.role.to_string())) }
                    @if invitation.ephemeral.is_some() { span.badge.warn { "ephemeral" } }
                },
                html! { bdi { (invitation.office.as_deref().unwrap_or_default()) } },
                html! {
                    bdi { (invitation.user.as_deref().unwrap_or_default()) }
                    @if invitation.admin || user.admin { span.badge.warn { "runs the studio" } }
                    @if invitation.all_projects || user.all_projects { span.badge.good { "all projects" } }
                },
                moment(invitation.expires),
                html! {
                    form method="post" action="/invitations/withdraw" {
                        (form_token(&visitor.session))
                        button.quiet name="invitation" value=(id) { "Withdraw" }
                    }
                },
            ],
        )
    });
    let content = html! {
        h1 { "Invitations" }
        (form(&visitor, offices(&visitor).await?))
        h2 { "Open" }
        (table(&["Admits", "Office", "Person", "Until", ""], "No invitation is open.", rows))
        (links)
    };
    Ok(page(&visitor, Section::Invitations, Refresh::Still, content))
}

fn form(visitor: &Visitor, offices: BTreeSet<String>) -> Markup {
    html! {
        form.card method="post" action="/invitations" {
            (form_token(&visitor.session)) (form_nonce())
            div.fields {
                label { "Office" input name="office" list="offices" required; }
                datalist #offices { @for office in offices { option value=(office) {} } }
                label { "Person" input name="user" placeholder="named after the machine"; }
                label { "Machines" input name="uses" type="number" min="1" value="1" required; }
                label { "Lasts" select name="hours" {
                    @for (hours, label) in TERMS { option value=(hours) selected[hours == USUAL_HOURS] { (label) } }
                } }
            }
            div.row { (rights_boxes(&User::default())) }
            button.primary { "Invite a workstation" }
        }
    }
}

pub fn made(visitor: &Visitor, invitation: &Invitation, token: &Token) -> Markup {
    let content = html! {
        h1 { "Invitation made" }
        section.card {
            p { "On the new workstation, run this, and then " code { "rushes mount DIR" } ":" }
            p { code.token { "rushes join " (token.to_string()) } }
            p.dim {
                "It admits " (count(invitation.uses_left.into(), "machine")) " until " (moment(invitation.expires))
                ". Keep it as you would a password. It cannot be shown again."
            }
        }
        p { a href="/invitations" { "Back to the invitations" } }
    };
    page(visitor, Section::Invitations, Refresh::Still, content)
}

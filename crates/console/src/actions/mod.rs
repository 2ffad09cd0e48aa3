//! The forms that change something. Each names exactly what its page showed, so a page that has
//! gone out of date is refused by the hub instead of acting on something newer. Sending a form
//! twice, as a double click does, is the same as sending it once.

pub mod files;
pub mod people;

use axum::response::{IntoResponse, Response};
use maud::html;
use rushes_hub_api::HubError;
use rushes_ledger::{Action, Refusal};

use crate::error::PageResult;
use crate::pages::people::unrecorded;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, frame};

/// Random, yet the same each time that one drawing of a form is sent with the same `choices`.
fn drawn_once<const N: usize>(visitor: &Visitor, nonce: &str, choices: &str) -> [u8; N] {
    let mut hasher = blake3::Hasher::new_derive_key("rushes console form 1");
    let mut bytes = [0; N];
    hasher.update(format!("{:?}", (&visitor.session.form_token, nonce, choices)).as_bytes());
    hasher.finalize_xof().fill(&mut bytes);
    bytes
}

/// Confirms a change after which the visitor may be unable to open any page that would show it.
async fn done(visitor: &Visitor, what: &str) -> Response {
    let content = html! {
        p.card.notice.good role="status" { bdi { (what) } }
        (unrecorded(visitor).await)
    };
    frame(&visitor.session, None, Refresh::Still, content).into_response()
}

/// For an action that ends something, which has succeeded too if that is gone already.
async fn end(visitor: &Visitor, action: Action) -> PageResult<()> {
    match visitor.hub.manage(action).await {
        Ok(_) | Err(HubError::Refused(Refusal::NotFound)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

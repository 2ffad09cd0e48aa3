//! The forms that change something. Each names exactly what its page showed, so a page that has
//! gone out of date is refused by the hub instead of acting on something newer. Sending a form
//! twice, as a double click does, is the same as sending it once.

pub mod files;
pub mod people;
pub mod restoring;

use axum::response::{IntoResponse, Response};
use maud::html;
use rushes_hub_api::{HubClient, HubError};
use rushes_ledger::{
    Action, Change, FileId, Hold, OpId, Operation, Outcome, Position, Refusal, Verdict,
};

use crate::error::PageResult;
use crate::pages::people::unrecorded;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, frame};

/// Everyone's commits wait behind each batch.
const CHANGES_AT_ONCE: usize = 256;

/// Random, yet the same each time that one drawing of a form is sent with the same `choices`.
fn drawn_once<const N: usize>(visitor: &Visitor, nonce: &str, choices: &str) -> [u8; N] {
    let mut hasher = blake3::Hasher::new_derive_key("rushes console form 1");
    let mut bytes = [0; N];
    hasher.update(format!("{:?}", (&visitor.session.form_token, nonce, choices)).as_bytes());
    hasher.finalize_xof().fill(&mut bytes);
    bytes
}

pub fn malformed() -> Refusal {
    Refusal::Invalid("the form is malformed; open its page again".into())
}

/// Each change has a number from [`drawn_once`], so the hub answers a repeat with the first outcome.
/// All are tried. Returns the file that each landed on, or why it was refused.
async fn submit(
    hub: HubClient,
    changes: Vec<(u64, Change)>,
) -> PageResult<Vec<Result<Option<FileId>, Refusal>>> {
    let operation = |(incarnation, change)| {
        let (id, made) = (OpId { incarnation, sequence: 0 }, jiff::Timestamp::now().into());
        Operation { id, reservation: None, made, change }.into()
    };
    // The console has no queue, so what a workstation would hold is simply not done.
    let result = |outcome| match outcome {
        Outcome::Decided { verdict: Verdict::Refused(refusal), .. } => Err(refusal),
        Outcome::Decided { verdict, .. } => Ok(verdict.file()),
        Outcome::Held(Hold::Reserved(reservation)) => Err(Refusal::Reserved(reservation)),
        Outcome::Held(Hold::Forbidden) => Err(Refusal::Forbidden),
        Outcome::Held(other) => Err(Refusal::Invalid(other.to_string())),
    };
    let mut results = Vec::new();
    for batch in changes.chunks(CHANGES_AT_ONCE) {
        let batch = batch.iter().cloned().map(operation).collect();
        results.extend(hub.submit(batch, Position::default()).await?.value.into_iter().map(result));
    }
    Ok(results)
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

//! A request that cannot be served, as a page that says why.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use maud::{Markup, html};
use rushes_hub_api::HubError;
use rushes_ledger::Refusal;

use crate::view::layout::{Refresh, lone_card};

pub type PageResult<T = Markup> = Result<T, PageError>;

pub enum PageError {
    SignedOut,
    /// The form was not made by a page of this session.
    ForeignForm,
    Hub(HubError),
}

impl From<HubError> for PageError {
    fn from(error: HubError) -> Self {
        Self::Hub(error)
    }
}

impl From<Refusal> for PageError {
    fn from(refusal: Refusal) -> Self {
        Self::Hub(refusal.into())
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        let (status, reason) = match self {
            Self::SignedOut => return crate::pages::sign_in::refusal(None),
            Self::ForeignForm => {
                (StatusCode::FORBIDDEN, "the form is out of date; open its page again".into())
            }
            Self::Hub(error) => (status_of(&error), error.to_string()),
        };
        let is_passing = status == StatusCode::SERVICE_UNAVAILABLE;
        let body = html! {
            h1 { @if is_passing { "Waiting for the hub" } @else { "That cannot be done" } }
            p.sentence { (reason) "." }
            p { a href="/" { "Back to the console" } }
        };
        let refresh = if is_passing { Refresh::Live } else { Refresh::Still };
        (status, lone_card("Problem", refresh, body)).into_response()
    }
}

fn status_of(error: &HubError) -> StatusCode {
    match error {
        HubError::Refused(Refusal::NotFound) => StatusCode::NOT_FOUND,
        HubError::Refused(Refusal::Forbidden | Refusal::NotEnrolled) => StatusCode::FORBIDDEN,
        HubError::Refused(_) => StatusCode::CONFLICT,
        _ if error.is_transient() => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_GATEWAY,
    }
}

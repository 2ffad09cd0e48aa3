//! A request that cannot be served, as a page that says why.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use maud::{Markup, html};
use rushes_hub_api::HubError;
use rushes_ledger::Refusal;

use crate::sessions::Session;
use crate::view::layout::{Refresh, frame};

pub type PageResult<T = Markup> = Result<T, PageError>;

#[derive(Clone)]
pub struct PageError {
    status: StatusCode,
    reason: String,
}

impl From<HubError> for PageError {
    fn from(error: HubError) -> Self {
        let status = match &error {
            HubError::Refused(Refusal::NotFound) => StatusCode::NOT_FOUND,
            HubError::Refused(Refusal::Forbidden | Refusal::NotEnrolled) => StatusCode::FORBIDDEN,
            HubError::Refused(_) => StatusCode::CONFLICT,
            error if error.is_transient() => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_GATEWAY,
        };
        Self::new(status, error)
    }
}

impl From<Refusal> for PageError {
    fn from(refusal: Refusal) -> Self {
        HubError::from(refusal).into()
    }
}

/// [`crate::sessions::guard`] makes the page, because only it knows whose it is.
impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        Extension(self).into_response()
    }
}

impl PageError {
    pub fn new(status: StatusCode, reason: impl ToString) -> Self {
        Self { status, reason: reason.to_string() }
    }

    /// For a request that reached no page or action.
    pub fn not_understood(status: StatusCode, is_form: bool) -> Self {
        match is_form {
            true => Self::new(status, crate::actions::malformed()),
            false => Self::new(status, "no page has that address"),
        }
    }

    /// A page comes back by itself when the hub does. A form is never sent again unasked.
    pub fn page(&self, session: &Session, was_form: bool) -> Response {
        let is_passing = self.status == StatusCode::SERVICE_UNAVAILABLE;
        let content = html! {
            section.card.notice.bad role="alert" { div {
                h1 { @if is_passing { "The hub does not answer" } @else { "That cannot be done" } }
                p { "Reason: " (self.reason) "." }
                @if is_passing && was_form {
                    p { "The change may or may not have been made. Go back, and look again." }
                }
            } }
        };
        let refresh = if is_passing && !was_form { Refresh::Live } else { Refresh::Still };
        (self.status, frame(session, None, refresh, content)).into_response()
    }
}

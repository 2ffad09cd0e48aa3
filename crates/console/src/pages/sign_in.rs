//! Signing in with a code from `rushes admin sign-in`, and signing out.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use axum_extra::extract::CookieJar;
use maud::html;
use rushes_hub_api::Pass;
use serde::Deserialize;

use crate::Shared;
use crate::sessions::Session;
use crate::view::layout::{form_nonce, lone_card};

const HUB_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
pub struct SignInForm {
    code: Option<String>,
    nonce: Option<String>,
}

/// A link may carry the code. It works once, so it is worthless in a browser's history.
pub async fn show(
    site: State<Shared>,
    held: CookieJar,
    Query(form): Query<SignInForm>,
) -> Response {
    submit(site, held, Form(SignInForm { nonce: None, ..form })).await
}

pub async fn submit(
    State(site): State<Shared>,
    held: CookieJar,
    Form(form): Form<SignInForm>,
) -> Response {
    let Some(code) = form.code else { return refusal(None) };
    // In a task, as a second click hangs up on the first, perhaps with its code spent.
    let signing_in = tokio::spawn(async move {
        let _one_at_a_time = site.sessions.signing_in.lock().await;
        let form = form.nonce.map(|nonce| (code.clone(), nonce));
        let cookie = match form.as_ref().and_then(|form| site.sessions.just_opened_by(form)) {
            Some(cookie) => cookie,
            None => site.sessions.open(redeem(&site, &code).await?, form),
        };
        site.sessions.close_displaced(&held, &cookie);
        Ok(cookie)
    });
    match signing_in.await.unwrap_or_else(|error| Err(error.to_string())) {
        Ok(cookie) => (CookieJar::new().add(cookie), Redirect::to("/")).into_response(),
        Err(problem) => refusal(Some(problem)),
    }
}

async fn redeem(site: &Shared, code: &str) -> Result<Pass, String> {
    let code = code.parse().map_err(|error| format!("That is not a sign-in code: {error}."))?;
    // A replica that has just started serves before its own client has attached.
    let _told_below = site.hub.wait_for_hub(HUB_PATIENCE).await;
    let pass = site.hub.redeem(code).await.map_err(|error| format!("Try again soon: {error}."))?;
    pass.ok_or(
        "That code has been used or has expired, or the hub has a new leader. Make another.".into(),
    )
}

/// All that a signed-out browser ever sees.
pub fn refusal(problem: Option<String>) -> Response {
    let content = html! {
        h1 { "Sign in" }
        p { "Run " code { "rushes admin sign-in" } " on your workstation, and paste its code here." }
        @if let Some(problem) = problem { p.problem role="alert" { (problem) } }
        form method="post" action="/sign-in" {
            (form_nonce())
            input type="password" name="code" aria-label="Sign-in code" autocomplete="off"
                required autofocus;
            button.primary { "Sign in" }
        }
    };
    (StatusCode::UNAUTHORIZED, lone_card("Sign in", content)).into_response()
}

/// It needs no form token, so that a tab of an earlier session can do it too. Another site cannot:
/// a browser leaves the cookie out of what that posts.
pub async fn sign_out(
    State(site): State<Shared>,
    Extension(session): Extension<Arc<Session>>,
) -> Redirect {
    site.sessions.close(&session);
    Redirect::to("/sign-in")
}

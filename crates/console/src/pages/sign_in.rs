//! Signing in with a code from `rushes admin sign-in`, and signing out.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use axum_extra::extract::CookieJar;
use maud::html;
use rushes_hub_api::Pass;
use serde::Deserialize;

use crate::Shared;
use crate::error::PageResult;
use crate::sessions::Session;
use crate::view::layout::lone_card;

#[derive(Deserialize)]
pub struct SignInForm {
    code: Option<String>,
}

/// A link may carry the code. It works once, so it is worthless in a browser's history.
pub async fn show(site: State<Shared>, Query(form): Query<SignInForm>) -> Response {
    submit(site, Form(form)).await
}

pub async fn submit(State(site): State<Shared>, Form(form): Form<SignInForm>) -> Response {
    let Some(code) = form.code else { return refusal(None) };
    match redeem(&site, &code).await {
        Ok(pass) => {
            (CookieJar::new().add(site.sessions.open(pass)), Redirect::to("/")).into_response()
        }
        Err(problem) => refusal(Some(problem)),
    }
}

async fn redeem(site: &Shared, code: &str) -> Result<Pass, String> {
    let code = code.parse().map_err(|error| format!("That is not a sign-in code: {error}."))?;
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
            input type="password" name="code" aria-label="Sign-in code" autocomplete="off"
                required autofocus;
            button.primary { "Sign in" }
        }
    };
    (StatusCode::UNAUTHORIZED, lone_card("Sign in", content)).into_response()
}

#[derive(Deserialize)]
pub struct SignOutForm {
    token: String,
}

pub async fn sign_out(
    State(site): State<Shared>,
    Extension(session): Extension<Arc<Session>>,
    Form(form): Form<SignOutForm>,
) -> PageResult<Redirect> {
    session.check_form(&form.token)?;
    site.sessions.close(&session);
    Ok(Redirect::to("/sign-in"))
}

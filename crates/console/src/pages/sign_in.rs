//! Signing in with a code from `rushes admin sign-in`, and signing out.

use axum::Form;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use axum_extra::extract::CookieJar;
use maud::html;
use rushes_hub_api::SignInError;
use serde::Deserialize;

use crate::Shared;
use crate::error::PageResult;
use crate::sessions::Visitor;
use crate::view::layout::{Refresh, lone_card};

#[derive(Deserialize)]
pub struct SignInForm {
    code: Option<String>,
}

/// A link may carry the code. It works once, so it is worthless in a browser's history.
pub async fn show(site: State<Shared>, Query(form): Query<SignInForm>) -> Response {
    submit(site, Form(form)).await
}

pub async fn submit(State(site): State<Shared>, Form(form): Form<SignInForm>) -> Response {
    match form.code.map(|code| site.sessions.open(&code)) {
        Some(Ok(cookie)) => (CookieJar::new().add(cookie), Redirect::to("/")).into_response(),
        failed => refusal(failed.and_then(Result::err)),
    }
}

/// All that a signed-out browser ever sees.
pub fn refusal(problem: Option<SignInError>) -> Response {
    let content = html! {
        h1 { "Sign in" }
        p { "Run " code { "rushes admin sign-in" } " on your workstation, and paste its code here." }
        @if let Some(problem) = problem { p.problem role="alert" { (problem.to_string()) } }
        form method="post" action="/sign-in" {
            input type="password" name="code" aria-label="Sign-in code" autocomplete="off"
                required autofocus;
            button.primary { "Sign in" }
        }
    };
    (StatusCode::UNAUTHORIZED, lone_card("Sign in", Refresh::Still, content)).into_response()
}

#[derive(Deserialize)]
pub struct SignOutForm {
    token: String,
}

pub async fn sign_out(
    State(site): State<Shared>,
    visitor: Visitor,
    Form(form): Form<SignOutForm>,
) -> PageResult<Redirect> {
    visitor.check_form(&form.token)?;
    site.sessions.close(&visitor);
    Ok(Redirect::to("/sign-in"))
}

//! The web console: pages rendered on the server, and one script that keeps them current.
//!
//! It is a client of the hub like any other, and asks with the signed-in person's rights, so the
//! hub's rules alone decide what a page shows. Its sessions and plots are in memory: a restart
//! signs everyone out and empties the plots.

mod actions;
mod certificate;
mod error;
mod health;
mod pages;
mod paging;
mod sessions;
mod view;
mod watch;

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{from_fn_with_state, map_response};
use axum::response::{Redirect, Response};
use axum::routing::{get, post};
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use rushes_hub_api::{Enrolment, HubClient};
use tokio_util::task::AbortOnDropHandle;

pub use self::certificate::TlsFiles;
use self::sessions::Sessions;
use self::watch::Watch;

/// Room for the form that names every side of the largest conflict.
const MAX_FORM_BYTES: usize = 128 << 10;
const REQUEST_HEADER_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Settings {
    listen: SocketAddr,
    tls: Option<(RustlsConfig, TlsFiles)>,
    session_life: Duration,
}

impl Settings {
    /// `tls` is required unless `listen` is a loopback address.
    pub async fn check(
        listen: SocketAddr,
        tls: Option<TlsFiles>,
        session_life: Duration,
    ) -> Result<Self> {
        ensure!(
            tls.is_some() || listen.ip().is_loopback(),
            "a console on {listen} would send sign-ins and file names over the network in the \
             clear; give --console-certificate and --console-key, or listen on 127.0.0.1"
        );
        let tls = match tls {
            Some(files) => Some((files.load().await?, files)),
            None => None,
        };
        Ok(Self { listen, tls, session_life })
    }
}

/// Stops listening when dropped.
pub struct Console {
    url: String,
    _task: AbortOnDropHandle<()>,
}

struct Site {
    /// With every right. Pages use [`sessions::Visitor::hub`] instead.
    hub: HubClient,
    enrolment: Enrolment,
    sessions: Sessions,
    watch: Watch,
}

type Shared = Arc<Site>;

impl Console {
    /// `hub` and `enrolment` must be a hub replica's own.
    pub async fn start(settings: Settings, hub: HubClient, enrolment: Enrolment) -> Result<Self> {
        let Settings { listen, tls, session_life } = settings;
        let listener = TcpListener::bind(listen)
            .with_context(|| format!("cannot serve the console on {listen}"))?;
        listener.set_nonblocking(true)?;
        let url = format!(
            "{}://{}",
            if tls.is_some() { "https" } else { "http" },
            listener.local_addr()?
        );

        let sessions = Sessions::new(session_life, tls.is_some());
        let site = Arc::new(Site { hub, enrolment, sessions, watch: Watch::default() });
        let service = routes(site.clone()).into_make_service();
        let mut server = axum_server::from_tcp(listener)?;
        let timer = hyper_util::rt::TokioTimer::new();
        server.http_builder().http1().timer(timer).header_read_timeout(REQUEST_HEADER_TIMEOUT);
        let serving = async move {
            match tls {
                Some((config, files)) => tokio::select! {
                    ended = server.acceptor(RustlsAcceptor::new(config.clone())).serve(service) => ended,
                    never = files.keep_reloading(&config) => never,
                },
                None => server.serve(service).await,
            }
        };
        let task = tokio::spawn(async move {
            tokio::select! {
                () = site.watch.keep_sampling(&site.hub) => {}
                result = serving => tracing::error!(?result, "the console has stopped"),
            }
        });
        Ok(Self { url, _task: AbortOnDropHandle::new(task) })
    }

    pub fn url(&self) -> &str {
        &self.url
    }
}

fn routes(site: Shared) -> Router {
    let style = ([(header::CONTENT_TYPE, "text/css")], include_str!("view/style.css"));
    let script = ([(header::CONTENT_TYPE, "text/javascript")], include_str!("view/live.js"));
    Router::new()
        .route("/", get(pages::overview::show))
        .route("/transfers", get(pages::transfers::show))
        .route("/machines", get(pages::machines::show))
        .route("/machines/departed", get(pages::machines::show_departed))
        .route("/machines/{id}/revoke", get(pages::machines::confirm_revoking))
        .route("/machines/{id}/revoke", post(actions::people::revoke))
        .route("/files", get(pages::files::show_root))
        .route("/files/{id}", get(pages::files::show))
        .route("/files/{id}/find", get(pages::finding::find))
        .route("/files/{id}/trash", get(pages::finding::trash))
        .route("/files/{id}/restore", post(actions::restoring::restore))
        .route("/files/{id}/resolve", post(actions::files::resolve))
        .route("/files/{id}/break", post(actions::files::break_reservation))
        .route("/files/{id}/warm", post(actions::files::warm))
        .route("/files/{id}/unwarm", post(actions::files::unwarm))
        .route("/conflicts", get(pages::lists::conflicts))
        .route("/reservations", get(pages::lists::reservations))
        .route("/warming", get(pages::lists::warming))
        .route("/unarchived", get(pages::lists::unarchived))
        .route("/people", get(pages::people::list))
        .route("/person", get(pages::people::show).post(actions::people::set_rights))
        .route("/access", post(actions::people::grant))
        .route("/invitations", get(pages::invitations::list).post(actions::people::invite))
        .route("/invitations/withdraw", post(actions::people::uninvite))
        .route("/audit", get(pages::lists::audit))
        .route("/sign-out", post(pages::sign_in::sign_out))
        // A browser asks for a form's address again when its tab is restored.
        .method_not_allowed_fallback(Redirect::to("/"))
        .fallback(StatusCode::NOT_FOUND)
        .layer(from_fn_with_state(site.clone(), sessions::guard))
        .route("/style.css", get(style))
        .route("/live.js", get(script))
        .route("/sign-in", get(pages::sign_in::show).post(pages::sign_in::submit))
        .layer(DefaultBodyLimit::max(MAX_FORM_BYTES))
        .layer(map_response(add_safety_headers))
        .with_state(site)
}

/// With no inline script allowed, a slip in escaping could still run nothing.
async fn add_safety_headers(mut response: Response) -> Response {
    let policy = "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self'; \
                  img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'";
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

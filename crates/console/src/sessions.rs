//! Who a browser is signed in as. Keeping or ending a session needs no hub.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum_extra::extract::CookieJar;
use axum_extra::extract::cookie::{Cookie, SameSite};
use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_hub_api::{HubClient, HubError, Pass};
use rushes_ledger::{Answer, Member, Position, Query, Refusal, Totals, User};
use tokio::time::timeout;

use crate::Shared;
use crate::error::{PageError, PageResult};
use crate::pages::sign_in;

const COOKIE: &str = "rushes-session";
/// Marks a live page's own requests. It must not go on showing old news while one waits.
const POLL_HEADER: &str = "rushes-poll";
const POLL_PATIENCE: Duration = Duration::from_millis(2500);
/// How long a sign-in form may be sent again.
const REPEAT_TIME: Duration = Duration::from_secs(30);
/// One person's further sign-ins end their oldest session.
const MAX_SESSIONS_PER_USER: usize = 32;

pub struct Sessions {
    life: Duration,
    is_https: bool,
    open: Mutex<HashMap<String, Arc<Session>>>,
    /// Held while a code is redeemed, so that a repeat finds the session.
    pub signing_in: tokio::sync::Mutex<()>,
}

pub struct Session {
    id: String,
    pass: Pass,
    started: Instant,
    /// The code and the drawing of the form that opened it.
    opened_by: Option<(String, String)>,
    /// Every form carries this, which another site cannot know.
    pub form_token: String,
    /// For the frame round a page, which must show while the hub is away. It grants nothing.
    pub last_rights: Mutex<User>,
}

pub fn random_word() -> String {
    hex::encode(rand::random::<[u8; 24]>())
}

impl Sessions {
    pub fn new(life: Duration, is_https: bool) -> Self {
        Self { life, is_https, open: Mutex::default(), signing_in: Default::default() }
    }

    pub fn open(&self, pass: Pass, opened_by: Option<(String, String)>) -> Cookie<'static> {
        let mut open = self.open.lock();
        open.retain(|_, session| session.started.elapsed() < self.life);
        let own = || open.values().filter(|session| session.pass.user == pass.user);
        if own().count() >= MAX_SESSIONS_PER_USER
            && let Some(oldest) = own().min_by_key(|session| session.started).cloned()
        {
            open.remove(&oldest.id);
        }

        let (id, form_token, started) = (random_word(), random_word(), Instant::now());
        let last_rights = Mutex::default();
        let session = Session { id: id.clone(), pass, started, opened_by, form_token, last_rights };
        open.insert(id.clone(), Arc::new(session));
        self.cookie(id)
    }

    /// For the second of a double click, whose browser has thrown the first answer away.
    pub fn just_opened_by(&self, form: &(String, String)) -> Option<Cookie<'static>> {
        let open = self.open.lock();
        let is_its = |it: &&Arc<Session>| {
            it.opened_by.as_ref() == Some(form) && it.started.elapsed() < REPEAT_TIME
        };
        open.values().find(is_its).map(|session| self.cookie(session.id.clone()))
    }

    fn cookie(&self, id: String) -> Cookie<'static> {
        let cookie = Cookie::build((COOKIE, id)).path("/").http_only(true);
        cookie.same_site(SameSite::Lax).secure(self.is_https).build()
    }

    /// A browser keeps one cookie, so nobody could sign out of the session that `new` displaces.
    pub fn close_displaced(&self, held: &CookieJar, new: &Cookie) {
        if let Some(old) = held.get(COOKIE).filter(|old| old.value() != new.value()) {
            self.open.lock().remove(old.value());
        }
    }

    pub fn close(&self, session: &Session) {
        self.open.lock().remove(&session.id);
    }

    fn find(&self, id: &str) -> Option<Arc<Session>> {
        let session = self.open.lock().get(id).cloned();
        session.filter(|session| session.started.elapsed() < self.life)
    }
}

impl Session {
    /// Where its sign-in code was made.
    pub fn machine(&self) -> MachineId {
        self.pass.machine
    }

    /// Refuses a form that no page of this session made.
    pub fn check_form(&self, token: &str) -> PageResult<()> {
        let refusal = || {
            PageError::new(StatusCode::FORBIDDEN, "the form is out of date; open its page again")
        };
        (token == self.form_token).then_some(()).ok_or_else(refusal)
    }
}

/// Stands before everything but signing in. It also turns a [`PageError`] into its page.
pub async fn guard(State(site): State<Shared>, mut request: Request, next: Next) -> Response {
    let Some(cookie) = CookieJar::from_headers(request.headers()).get(COOKIE).cloned() else {
        return sign_in::refusal(None);
    };
    let is_revoked =
        |session: &Session| site.hub.roster().borrow().revoked.contains(&session.pass.machine);
    let Some(session) = site.sessions.find(cookie.value()).filter(|it| !is_revoked(it)) else {
        return sign_in::refusal(Some("Your session has ended.".into()));
    };
    request.extensions_mut().insert(session.clone());
    let is_form = request.method() == Method::POST;
    let patience =
        if request.headers().contains_key(POLL_HEADER) { POLL_PATIENCE } else { Duration::MAX };
    let response = timeout(patience, next.run(request)).await.unwrap_or_else(|_| {
        let advice = "check that most of its replicas are running, and can reach each other";
        PageError::new(StatusCode::SERVICE_UNAVAILABLE, advice).into_response()
    });
    match response.extensions().get::<PageError>() {
        Some(error) => error.page(&session, is_form),
        None if response.status().is_client_error() => {
            PageError::not_understood(response.status(), is_form).page(&session, is_form)
        }
        None => response,
    }
}

/// A signed-in browser, and a hub that answers it.
pub struct Visitor {
    /// With this person's rights.
    pub hub: HubClient,
    /// As they are now, not as they were at sign-in.
    pub rights: User,
    pub session: Arc<Session>,
}

impl FromRequestParts<Shared> for Visitor {
    type Rejection = PageError;

    async fn from_request_parts(request: &mut Parts, site: &Shared) -> PageResult<Self> {
        let session: Arc<Session> = request.extensions.get().cloned().ok_or(Refusal::Forbidden)?;
        // The guard goes by the roster, which hears of a revocation a moment after its admin does.
        let members = site.hub.query_pages::<Member>(usize::MAX, |from| Query::Members { from });
        let sign_outs = site.hub.query(Query::SignOuts(session.machine()), Position::default());
        if members.await?.iter().any(|it| it.id == session.machine() && it.revoked.is_some())
            || matches!(sign_outs.await?.value, Answer::SignOuts(now) if now > session.pass.sign_outs)
        {
            site.sessions.close(&session);
            return Err(PageError::new(StatusCode::UNAUTHORIZED, "your session has ended"));
        }
        let user = session.pass.user.as_ref();
        let hub = user.map_or_else(|| site.hub.clone(), |user| site.hub.acting_as(user));
        let Answer::Rights(rights) = hub.query(Query::Rights, Position::default()).await?.value
        else {
            return Err(HubError::wrong_reply().into());
        };
        *session.last_rights.lock() = rights.clone();
        Ok(Self { hub, rights, session })
    }
}

impl Visitor {
    pub fn require_admin(&self) -> PageResult<()> {
        self.rights.admin.then_some(()).ok_or(Refusal::Forbidden.into())
    }

    pub async fn query(&self, query: Query) -> PageResult<Answer> {
        Ok(self.hub.query(query, Position::default()).await?.value)
    }

    /// For the pages that only a studio admin may see.
    pub async fn totals_as_admin(&self) -> PageResult<Totals> {
        self.require_admin()?;
        Ok(self.hub.totals().await?)
    }
}

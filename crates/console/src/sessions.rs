//! Who a browser is signed in as.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum_extra::extract::CookieJar;
use axum_extra::extract::cookie::{Cookie, SameSite};
use parking_lot::Mutex;
use rushes_hub_api::{HubClient, Pass, SignInError, SignInKey};
use rushes_ledger::{Answer, Position, Query, Refusal, Time, Totals, User};

use crate::Shared;
use crate::error::{PageError, PageResult};

const COOKIE: &str = "rushes-session";
const SESSION_LIFE: Duration = Duration::from_secs(12 * 60 * 60);
/// One person's further sign-ins end their oldest session.
const MAX_SESSIONS_PER_USER: usize = 32;
/// Past this, no code is taken until earlier ones have expired.
const MAX_SPENT_CODES: usize = 100_000;

pub struct Sessions {
    key: SignInKey,
    is_https: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: HashMap<String, Session>,
    /// By serial, until they would have expired anyway.
    spent_codes: HashMap<u64, Time>,
}

#[derive(Clone)]
struct Session {
    pass: Pass,
    started: Instant,
    form_token: String,
}

fn random_word() -> String {
    hex::encode(rand::random::<[u8; 24]>())
}

impl Sessions {
    pub fn new(key: SignInKey, is_https: bool) -> Self {
        Self { key, is_https, state: Mutex::default() }
    }

    pub fn open(&self, code: &str) -> Result<Cookie<'static>, SignInError> {
        let now = jiff::Timestamp::now().into();
        let pass = self.key.check(code, now)?;
        let State { open, spent_codes } = &mut *self.state.lock();
        spent_codes.retain(|_, expires| *expires >= now);
        if spent_codes.len() >= MAX_SPENT_CODES
            || spent_codes.insert(pass.serial, pass.expires).is_some()
        {
            return Err(SignInError::Spent);
        }
        open.retain(|_, session| session.started.elapsed() < SESSION_LIFE);
        let own: Vec<_> = open.iter().filter(|(_, open)| open.pass.user == pass.user).collect();
        if own.len() >= MAX_SESSIONS_PER_USER {
            let oldest =
                own.iter().min_by_key(|(_, open)| open.started).map(|(id, _)| (*id).clone());
            open.retain(|id, _| Some(id) != oldest.as_ref());
        }

        let id = random_word();
        open.insert(
            id.clone(),
            Session { pass, started: Instant::now(), form_token: random_word() },
        );
        let cookie = Cookie::build((COOKIE, id)).path("/").http_only(true).same_site(SameSite::Lax);
        Ok(cookie.secure(self.is_https).build())
    }

    pub fn close(&self, visitor: &Visitor) {
        self.state.lock().open.remove(&visitor.session_id);
    }

    fn find(&self, id: &str) -> Option<Session> {
        let session = self.state.lock().open.get(id).cloned();
        session.filter(|session| session.started.elapsed() < SESSION_LIFE)
    }
}

/// A signed-in browser. Asking for one in a handler is what guards the page.
pub struct Visitor {
    /// With this person's rights.
    pub hub: HubClient,
    /// As they are now, not as they were at sign-in.
    pub rights: User,
    /// Every form carries this, which another site cannot know.
    pub form_token: String,
    session_id: String,
}

impl FromRequestParts<Shared> for Visitor {
    type Rejection = PageError;

    async fn from_request_parts(request: &mut Parts, site: &Shared) -> PageResult<Self> {
        let cookies = CookieJar::from_headers(&request.headers);
        let session_id = cookies.get(COOKIE).ok_or(PageError::SignedOut)?.value().to_owned();
        let Session { pass, form_token, .. } = (site.sessions.find(&session_id))
            .filter(|session| !site.hub.roster().borrow().revoked.contains(&session.pass.machine))
            .ok_or(PageError::SignedOut)?;
        let hub = pass.user.map_or_else(|| site.hub.clone(), |user| site.hub.acting_as(&user));
        match hub.query(Query::Rights, Position::default()).await?.value {
            Answer::Rights(rights) => Ok(Self { hub, rights, form_token, session_id }),
            _ => Err(PageError::SignedOut),
        }
    }
}

impl Visitor {
    pub fn check_form(&self, token: &str) -> PageResult<()> {
        (token == self.form_token).then_some(()).ok_or(PageError::ForeignForm)
    }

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

//! Resolving conflicts, breaking reservations and warming.

use axum::Form;
use axum::extract::Path;
use axum::response::Redirect;
use rushes_ledger::{Action, Change, Entry, FileId, Handles, Keep, OpId, ReservationId};
use serde::{Deserialize, Serialize};

use super::{drawn_once, end, malformed, submit};
use crate::error::PageResult;
use crate::pages::files::{locate, parse_id};
use crate::sessions::Visitor;
use crate::view::parts::file_url;

/// A conflict as a page showed it.
#[derive(Serialize, Deserialize)]
pub struct Seen {
    current: OpId,
    sides: Vec<OpId>,
}

impl Seen {
    pub fn field(entry: &Entry) -> String {
        let sides = entry.sides.iter().map(|side| side.op).collect();
        serde_json::to_string(&Self { current: entry.made_by, sides }).expect("plain data")
    }
}

#[derive(Deserialize)]
pub struct ResolveForm {
    token: String,
    nonce: String,
    seen: String,
    /// `current`, `both`, or a side's place in `seen`.
    keep: String,
}

pub async fn resolve(
    visitor: Visitor,
    Path(id): Path<String>,
    Form(form): Form<ResolveForm>,
) -> PageResult<Redirect> {
    visitor.session.check_form(&form.token)?;
    let file = parse_id(&id)?;
    let drawn = u64::from_le_bytes(drawn_once(&visitor, &form.nonce, &form.keep));
    let seen: Seen = serde_json::from_str(&form.seen).map_err(|_| malformed())?;
    let keep = match form.keep.as_str() {
        "current" => Keep::Current,
        "both" => {
            let mut entry = locate(&visitor, file).await?.entry;
            entry.sides.retain(|side| seen.sides.contains(&side.op));
            let mut ids = kept_files(drawn);
            Keep::Both(entry.sides_as_files(|| ids.next().expect("they never end")))
        }
        place => {
            let side = place.parse().ok().and_then(|place: usize| seen.sides.get(place));
            Keep::Side(*side.ok_or_else(malformed)?)
        }
    };
    let change = Change::Resolve { file, current: seen.current, seen: seen.sides, keep };
    submit(visitor.hub, vec![(drawn, change)]).await?.pop().transpose()?;
    let kept = if form.keep == "both" { format!("?kept={drawn}") } else { String::new() };
    Ok(Redirect::to(&(file_url(file) + &kept)))
}

/// The ids of the files that a form makes of a conflict's sides, given the number that it drew.
pub fn kept_files(drawn: u64) -> impl Iterator<Item = FileId> {
    (1..).map(move |sequence| FileId::new(drawn, sequence))
}

#[derive(Deserialize)]
pub struct BreakForm {
    token: String,
    reservation: u64,
}

pub async fn break_reservation(
    visitor: Visitor,
    Path(id): Path<String>,
    Form(form): Form<BreakForm>,
) -> PageResult<Redirect> {
    visitor.session.check_form(&form.token)?;
    end(&visitor, Action::BreakReservation(ReservationId(form.reservation))).await?;
    Ok(Redirect::to(&file_url(parse_id(&id)?)))
}

#[derive(Deserialize)]
pub struct WarmForm {
    token: String,
    office: String,
    /// A number of frames, if the file is to be warmed as a cut.
    #[serde(default)]
    handles: String,
}

pub async fn warm(
    visitor: Visitor,
    Path(id): Path<String>,
    Form(WarmForm { token, office, handles }): Form<WarmForm>,
) -> PageResult<Redirect> {
    let cut = handles.parse().ok().map(Handles::Frames);
    manage(&visitor, &token, &id, |scope| Action::Warm {
        office: Some(office),
        scope,
        at: None,
        cut,
        relinks: None,
    })
    .await
}

pub async fn unwarm(
    visitor: Visitor,
    Path(id): Path<String>,
    Form(WarmForm { token, office, .. }): Form<WarmForm>,
) -> PageResult<Redirect> {
    manage(&visitor, &token, &id, |scope| Action::Unwarm { office: Some(office), scope }).await
}

async fn manage(
    visitor: &Visitor,
    token: &str,
    id: &str,
    action: impl FnOnce(FileId) -> Action,
) -> PageResult<Redirect> {
    visitor.session.check_form(token)?;
    let file = parse_id(id)?;
    visitor.hub.manage(action(file)).await?;
    Ok(Redirect::to(&file_url(file)))
}

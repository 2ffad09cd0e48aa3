//! Pins, warm orders and reservations: the commands that keep a scope somewhere, or to oneself.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Context as _, anyhow, bail, ensure};
use jiff::Timestamp;
use rushes_ledger::{self as ledger, Action, Change, FileId, Handles, Query, Verdict, WarmOrder};

use super::naming::REPLACED;
use super::settling::settle_or_fail;
use super::{Context, drive_path, sync};
use crate::control::reports::{Kept, Reservation, Reserved};
use crate::scopes::{self, Owner, relinks};
use crate::{ask, follow};

/// A file that is named as a cut and is none is refused here, before any pin or order changes.
async fn scope_of(context: &Context<'_>, cut: Option<Handles>) -> anyhow::Result<FileId> {
    sync::settle(context).await;
    if cut.is_some()
        && let Some((timeline, _)) = context.stat(&context.path).await?
    {
        // A side has its file's pin, and so could not have frames of its own.
        let is_side = !timeline.conflicted
            && context.parts.local.peek(|it| !it.rivals_of(timeline.node).is_empty());
        ensure!(!is_side, "it is a side of a conflict; resolve that, or name a copy of it");
        context.report("reading it");
        scopes::read_timeline(context.parts, timeline.node).await?;
    }
    context.current_file().await
}

pub(super) async fn relink(
    context: &Context<'_>,
    maps: Vec<(String, Option<OsString>)>,
    checked: &[OsString],
) -> anyhow::Result<()> {
    let (parts, timeline) = (context.parts, &context.path);
    scope_of(context, Some(Handles::NONE)).await?;
    let checked = checked.iter().map(|it| drive_path(parts, it)).collect::<Result<Vec<_>, _>>()?;
    let mut folders = Vec::new();
    for (from, folder) in maps {
        folders.push((from, folder.map(|it| drive_path(parts, &it)).transpose()?));
    }
    relinks::map(parts, timeline, folders).await?;
    match context.stat(timeline).await?.filter(|_| !checked.is_empty()) {
        Some((file, _)) => relinks::accept(parts, (timeline, file), &checked).await,
        None => Ok(()),
    }
}

pub(super) async fn pin(context: &Context<'_>, cut: Option<Handles>) -> anyhow::Result<Kept> {
    let (parts, file) = (context.parts, scope_of(context, cut).await?);
    let was_pinned = parts.scopes.contains(Owner::Pin(file));
    scopes::pin(parts, file, &context.path, cut).await;
    let ready = wait_until_ready(context, Owner::Pin(file)).await;
    let is_replaced = ready.is_ok() && context.has_lost_path(file).await?;
    // A pin that can never be met would only crowd out the cache. One that waits for the network stays.
    if !was_pinned && (is_replaced || parts.scopes.does_not_fit(Owner::Pin(file))) {
        scopes::unpin(parts, file).await;
    }
    ensure!(!is_replaced, REPLACED);
    ready
}

pub(super) async fn unpin(context: &Context<'_>) -> anyhow::Result<()> {
    let pins = context.parts.scopes.all().into_iter().filter_map(|(owner, path, _)| match owner {
        Owner::Pin(file) => Some((file, path)),
        _ => None,
    });
    // A pin's path is that of its last review, which a rename may since have outdated.
    let named = context.stat(&context.path).await.ok().flatten().map(|(_, file)| file);
    let is_under_named =
        |file| context.parts.local.peek(|drive| named.is_some_and(|it| drive.is_under(file, it)));
    let (inside, outside): (Vec<_>, Vec<_>) = pins
        .partition(|(file, path)| is_under_named(*file) || context.is_within(path, &context.path));
    for (file, _) in &inside {
        scopes::unpin(context.parts, *file).await;
    }
    match outside.iter().find(|(_, path)| context.is_within(&context.path, path)) {
        Some((_, above)) if inside.is_empty() => {
            bail!("it is pinned as part of {above}; unpin that")
        }
        _ if inside.is_empty() => bail!("it is not pinned; `rushes status` lists what is"),
        _ => Ok(()),
    }
}

pub(super) async fn warm(
    context: &Context<'_>,
    at: Option<Timestamp>,
    cut: Option<Handles>,
) -> anyhow::Result<Option<Kept>> {
    let (scope, at) = (scope_of(context, cut).await?, at.map(Into::into));
    let relinks = cut.and(relinks::remembered(context.parts, context.path.0.first()));
    let relinks = relinks.map(|it| Box::new((*it).clone()));
    context.parts.hub.manage(Action::Warm { office: None, scope, at, cut, relinks }).await?;
    follow::catch_up(context.parts).await?;
    match at {
        Some(_) => Ok(None),
        None => {
            let ready = wait_until_ready(context, Owner::Warm(scope)).await;
            // Even if some of it failed, the rest is to play.
            context.report(scopes::Desks::DOING);
            let listed = scopes::wait_for_desks(context.parts, scope).await;
            ready.and_then(|kept| listed.map(|()| Some(kept)))
        }
    }
}

pub(super) async fn unwarm(context: &Context<'_>) -> anyhow::Result<()> {
    sync::settle(context).await;
    let (parts, named) = (context.parts, context.file_or_deleted().await?);
    let mut orders: Vec<WarmOrder> = ask::pages(parts, |from| Query::WarmOrders { from }).await?;
    orders.retain(|order| Some(&order.office) == parts.member.office.as_ref());
    // By path too, since the folder that was ordered may have been deleted and made again.
    let (mut inside, mut outside) = (Vec::new(), Vec::new());
    for mut order in orders {
        let is_named = order.scope == named || context.is_within(&order.path, &context.path);
        order.path = ask::whereabouts(parts, &order.path).await?;
        if is_named || context.is_within(&order.path, &context.path) {
            &mut inside
        } else {
            &mut outside
        }
        .push(order);
    }
    for WarmOrder { scope, .. } in inside {
        parts.hub.manage(Action::Unwarm { office: None, scope }).await?;
    }
    follow::catch_up(parts).await?;
    if let Some(above) = outside.iter().find(|order| context.is_within(&context.path, &order.path))
    {
        bail!("it is still kept warm, as part of {}; unwarm that", above.path);
    }
    Ok(())
}

pub(super) async fn reserve(context: &Context<'_>, term: Duration) -> anyhow::Result<Reserved> {
    let held = |file| context.parts.local.peek(|drive| drive.own_scope_at(file));
    // An extension waits for nothing. If it fails, the second request says why.
    if let Some(scope) = context.file().await.ok().and_then(held) {
        let _ = request_reservation(context, scope, term).await;
    }
    // A save that commits later changes the scope, which is then not ready after all.
    sync::settle(context).await;
    let file = context.current_file().await?;
    let held = held(file);
    let scope = held.unwrap_or(file);
    let Verdict::Reserved(granted) = request_reservation(context, scope, term).await? else {
        bail!("the hub did not grant it; try again");
    };
    // From the grant on, no colleague can move it. So this is the last moment at which one could have.
    let is_at_path = context.is_within(&granted.path, &context.path)
        && context.is_within(&context.path, &granted.path);
    if held.is_none() && !is_at_path && context.has_been_left(scope).await {
        let release = context.request(Change::Release { reservation: granted.id }).await;
        release.with_context(|| {
            format!("it has moved, and {} was reserved; release that", granted.path)
        })?;
        bail!("a colleague has just moved it to {}; try again", granted.path);
    }
    // The scope is pinned as it stood when it was granted, or later.
    let _ = follow::catch_up(context.parts).await;
    // A save from an earlier version would conflict.
    follow::vouch_for(context.parts, scope).await;
    scopes::follow_reservations(context.parts);
    let ready = wait_until_ready(context, Owner::Reservation(granted.id)).await;
    let not_ready_offline = ready.err().map(|error| format!("{error:#}"));
    Ok(Reserved { reservation: describe(context, &granted), not_ready_offline })
}

async fn request_reservation(
    context: &Context<'_>,
    scope: FileId,
    term: Duration,
) -> anyhow::Result<Verdict> {
    let others: Vec<_> = context.parts.local.peek(|drive| {
        drive.reservations().filter(|it| it.scope != scope).map(|it| it.id).collect()
    });
    context.parts.to_release.lock().retain(|id| others.contains(id));
    context.request(Change::Reserve { scope, term }).await
}

pub(super) async fn release(context: &Context<'_>) -> anyhow::Result<()> {
    let parts = context.parts;
    let held: Vec<_> = parts.local.peek(|drive| {
        let mine = drive.reservations().filter(|r| r.holder.machine == parts.member.id);
        mine.map(|r| (r.id, r.scope, r.path.clone())).collect()
    });
    let named = context.stat(&context.path).await.ok().flatten().map(|(_, file)| file);
    let (inside, outside): (Vec<_>, Vec<_>) = held.into_iter().partition(|(_, scope, path)| {
        Some(*scope) == named || context.is_within(path, &context.path)
    });
    if inside.is_empty() {
        let above = outside.iter().find(|(.., path)| context.is_within(&context.path, path));
        let (.., above) =
            above.context("this workstation has not reserved it; see `rushes reservations`")?;
        bail!("it is reserved as part of {above}; release that");
    }
    if let Some(reason) = parts.hub.offline_reason() {
        bail!("{reason}; release it when you are online, or let it run out");
    }
    parts.to_release.lock().extend(inside.iter().map(|(reservation, ..)| reservation));
    let mut kept = None;
    for (reservation, scope, path) in inside {
        sync::drain(context, scope).await?;
        // If the scope was deleted, whatever has been put at its name since is the scope.
        settle_or_fail(context, &path).await?;
        if !parts.to_release.lock().contains(&reservation) {
            kept = Some(path);
            continue;
        }
        context.request(Change::Release { reservation }).await?;
    }
    let _ = follow::catch_up(parts).await;
    if let Some(path) = kept {
        bail!("{path} has ended or been reserved again meanwhile; see `rushes reservations`");
    }
    Ok(())
}

pub(super) async fn reservations(context: &Context<'_>) -> Vec<Reservation> {
    let _ = follow::catch_up(context.parts).await;
    active_reservations(context, |r| {
        context.is_within(&r.path, &context.path) || context.is_within(&context.path, &r.path)
    })
}

pub(super) fn active_reservations(
    context: &Context<'_>,
    wanted: impl Fn(&ledger::Reservation) -> bool,
) -> Vec<Reservation> {
    let mut all: Vec<_> = context.parts.local.peek(|drive| {
        drive.reservations().filter(|r| wanted(r)).map(|r| describe(context, r)).collect()
    });
    all.sort_by(|a, b| a.path.cmp(&b.path));
    all
}

fn describe(context: &Context<'_>, reservation: &ledger::Reservation) -> Reservation {
    Reservation {
        number: reservation.id.0,
        path: context.absolute(&reservation.path),
        user: reservation.holder.user.clone(),
        workstation: reservation.holder.workstation.clone(),
        since: reservation.granted.timestamp(),
        until: reservation.until.timestamp(),
        mine: reservation.holder.machine == context.parts.member.id,
    }
}

async fn wait_until_ready(context: &Context<'_>, owner: Owner) -> anyhow::Result<Kept> {
    let ended = || anyhow!("it was cancelled before it was ready");
    let (mut standing, review) = context.parts.scopes.review(owner).ok_or_else(ended)?;
    loop {
        let now = standing.borrow_and_update().clone();
        if let Some(result) = now.result.filter(|_| now.reviewed >= review) {
            return result.map_err(|problem| anyhow!(problem));
        }
        context.progress.send_replace(now.progress);
        ensure!(standing.changed().await.is_ok(), ended());
    }
}

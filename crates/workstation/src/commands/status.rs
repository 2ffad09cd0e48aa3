//! `rushes status`: what is where, and whether this machine may be switched off.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use rushes_drive::{Content, OFFICE_NAME, QueuedChange, QueuedState};
use rushes_ledger::FileId;
use tokio::time::timeout;

use super::{Context, activity, conflicts, keeping};
use crate::control::reports::{Change, Notice, Scope, Status, count};
use crate::journal::set_aside;
use crate::publish::archive;
use crate::scopes::{Owner, Standing};
use crate::{Parts, space};

/// Status must be quick most of all when the hub is not, so it then counts from the local view.
const HUB_PATIENCE: Duration = Duration::from_secs(1);
const MIN_DISK_STALL: Duration = Duration::from_secs(5);
/// How such a notice starts. Notices are stored as their text alone.
const CONFLICT_NOTICE: &str = "has a conflict";

pub(super) async fn status(context: &Context<'_>) -> Status {
    let parts = context.parts;
    parts.following.first_answer().await;
    let notices = parts.local.peek(|drive| drive.status(FileId::ROOT)).notices;
    let (conflicts, notices, office, hub, losses) = tokio::join!(
        timeout(HUB_PATIENCE, conflicts::count(context)),
        still_true(context, notices),
        timeout(HUB_PATIENCE, activity::of_office(context)),
        timeout(HUB_PATIENCE, parts.hub.status()),
        timeout(HUB_PATIENCE, super::sync::lacking::notices(context))
    );
    let conflicts = match conflicts {
        Ok(Ok(count)) => count,
        _ => parts.local.peek(|drive| drive.conflicts(FileId::ROOT).len() as u64),
    };
    let office = office.ok().flatten();
    let queue = parts.local.peek(|drive| drive.status(FileId::ROOT));
    let (member, cache) = (&parts.member, parts.swarm.cache());
    let lacking = parts.publisher.setbacks.lacking();
    let (usage, unarchived) =
        (cache.usage(), (parts.archive.committed().len() + lacking.len()) as u64);
    let office_machines = parts.swarm.office().roster().members().len() as u64;

    let mut not_safe_because = Vec::new();
    if queue.open_drafts > 0 {
        not_safe_because
            .push(format!("programs are still writing {}", count(queue.open_drafts, "file")));
    }
    if queue.queued > 0 {
        not_safe_because.push(format!("only this machine has {}", count(queue.queued, "change")));
    }
    let not_sent = parts.local.peek(|drive| drive.saves_kept_here());
    if !not_sent.is_empty() {
        let saves = count(not_sent.len() as u64, "save");
        not_safe_because.push(format!("only this machine has {saves} that could not be sent"));
    }
    if lacking.iter().any(|it| !it.is_lost()) {
        not_safe_because.push(
            "the bucket may have gone back, and is not yet known to have all of its saves".into(),
        );
    }
    if !cache.is_listed() {
        not_safe_because.push("it is still finding out what its cache holds for the office".into());
    }
    let protected_bytes = parts.swarm.bytes_protected_for_others();
    if protected_bytes > 0 {
        let bytes = ByteSize(protected_bytes);
        not_safe_because
            .push(format!("it holds {bytes} for the office that the store has not received yet"));
    } else if archive::rests_on_staging(parts) {
        not_safe_because.push("the store has not received all of its saves, and too few other machines are known to hold them".into());
    }

    crate::scopes::check_queue(parts);
    let is_behind = parts.following.is_behind();
    let scopes = |wanted: fn(Owner, &Standing) -> bool| {
        let all = parts.scopes.all().into_iter().filter(|(owner, _, it)| wanted(*owner, it));
        all.map(|(_, path, standing)| scope(context.absolute(&path), &standing, is_behind))
            .collect()
    };
    let mut reservations = keeping::active_reservations(context, |_| true);
    reservations.retain(|reservation| reservation.mine);
    Status {
        workstation: member.name.clone(),
        user: member.user.clone().unwrap_or_default(),
        office: member.office.clone().unwrap_or_default(),
        mount: parts.mount.to_string_lossy().into_owned(),
        online: queue.online,
        offline_reason: crate::revoked::offline_reason(parts)
            .await
            .filter(|_| !queue.online)
            .map(|reason| parts.other_release.reason().unwrap_or(reason.to_string())),
        store_reachable: parts.swarm.store().is_reachable(),
        store_unreachable_reason: parts.swarm.store().link_trouble(),
        bucket_trouble: parts.swarm.store().bucket_trouble(),
        commits_wait_for: hub.ok().and_then(|status| status.ok()?.commits_wait_for),
        office_machines,
        far_machines: parts.swarm.office().roster().far_count() as u64,
        queued: queue.queued,
        queued_bytes: queue.queued_bytes,
        held: queue.held,
        local_files: parts.local.peek(|drive| drive.count_local_work() as u64),
        never_sent: (parts.local.peek(|drive| drive.files_never_sent()).iter())
            .filter(|path| context.is_within(path, &context.path))
            .map(|path| context.absolute(path))
            .collect(),
        not_sent: (not_sent.iter().map(|path| context.absolute(path)))
            .chain(set_aside_notice(&parts.data).map(|notice| notice.path))
            .collect(),
        unarchived,
        conflicts,
        open_files: queue.open_drafts,
        protected_bytes,
        cache_bytes: usage.bytes,
        cache_capacity_bytes: cache.capacity_bytes(),
        safe_to_shut_down: not_safe_because.is_empty(),
        not_safe_because,
        changes: queue.changes.into_iter().map(|queued| change(context, queued)).collect(),
        pins: scopes(|owner, _| owner.is_pinning()),
        warming: scopes(|owner, standing| match owner {
            Owner::Listings(_) => standing.does_not_fit,
            _ => !owner.is_pinning(),
        }),
        reservations,
        notices: (notices.into_iter())
            .map(|n| Notice {
                time: n.time.timestamp(),
                path: context.absolute(&n.path),
                text: n.text,
            })
            .chain(losses.unwrap_or_default())
            .chain(set_aside_notice(&parts.data))
            .chain(full_disk_notice(parts))
            .chain(stalled_disk_notice(&parts.data))
            .collect(),
        auto_warmed: parts.scopes.automatic.report(),
        folders_listed_ahead: parts.scopes.automatic.folders_listed_ahead(),
        colleagues: crate::colleagues::names_in_reach(parts),
        office_folder: parts.mount.join(OFFICE_NAME).to_string_lossy().into_owned(),
        working_set: office.as_ref().and_then(|office| office.working_set),
        uplink: office.as_ref().and_then(|office| office.uplink),
        pulling: office.map(|office| activity::pulls(context, &office)).unwrap_or_default(),
    }
}

fn full_disk_notice(parts: &Parts) -> Option<Notice> {
    space::is_full(parts).then(|| Notice {
        time: jiff::Timestamp::now(),
        path: parts.data.to_string_lossy().into_owned(),
        text: "is on a full disk, so saves are refused, and this machine may go offline. Free some space, or some inodes if `df -i` shows none".into(),
    })
}

fn stalled_disk_notice(data: &Path) -> Option<Notice> {
    (rushes_disk::stalls::lateness(data) > MIN_DISK_STALL).then(|| Notice {
        time: jiff::Timestamp::now(),
        path: data.to_string_lossy().into_owned(),
        text: "is on a disk that has stalled, or is very slow; saves wait for it".into(),
    })
}

/// A notice of a conflict says how things stand, so it lasts only as long as the conflict. The
/// others say what happened, and stay true.
async fn still_true(
    context: &Context<'_>,
    mut notices: Vec<rushes_drive::Notice>,
) -> Vec<rushes_drive::Notice> {
    let is_of_conflict = |notice: &rushes_drive::Notice| notice.text.starts_with(CONFLICT_NOTICE);
    if !notices.iter().any(is_of_conflict) {
        return notices;
    }
    let open = match timeout(HUB_PATIENCE, conflicts::open_under(context, FileId::ROOT)).await {
        Ok(Ok(open)) => open,
        _ => context.parts.local.peek(|drive| drive.conflicts(FileId::ROOT)),
    };
    // Newest first, so that a file's earlier conflicts are not told again with its present one.
    let mut untold: BTreeSet<_> = open.into_iter().map(|(path, _)| path).collect();
    notices.reverse();
    notices.retain(|notice| !is_of_conflict(notice) || untold.remove(&notice.path));
    notices.reverse();
    notices
}

fn set_aside_notice(data: &Path) -> Option<Notice> {
    let folder = data.join(set_aside::FOLDER);
    Some(Notice {
        time: folder.metadata().and_then(|it| it.modified()).ok()?.try_into().ok()?,
        path: folder.to_string_lossy().into_owned(),
        text: set_aside::EXPLANATION.into(),
    })
}

fn change(context: &Context<'_>, queued: QueuedChange) -> Change {
    let (state, reason) = match queued.state {
        QueuedState::Uploading => ("uploading", context.parts.publisher.problem()),
        QueuedState::Waiting => ("waiting", None),
        QueuedState::Held(reason) => ("held", Some(reason)),
    };
    Change {
        path: context.absolute(&queued.path),
        action: queued.action.into(),
        size: queued.content.as_ref().map_or(0, Content::size),
        time: queued.queued.timestamp(),
        state: state.into(),
        reason,
    }
}

fn scope(path: String, standing: &Standing, is_behind: bool) -> Scope {
    if is_behind {
        return Scope { path, ready: false, state: "catching up with the hub".into() };
    }
    let (ready, state) = match &standing.result {
        Some(Ok(kept)) if standing.is_current() => match standing.desks.hindrance() {
            None => (true, format!("ready, {}{}", ByteSize(kept.bytes), kept.caveat())),
            Some(hindrance) => (false, hindrance),
        },
        Some(Err(problem)) => (false, problem.clone()),
        _ => (false, standing.progress.doing.clone()),
    };
    Scope { path, ready, state }
}

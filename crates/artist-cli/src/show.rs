//! Reports for people. Every line and cell is made inert, since others choose the names in them.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use rushes_drive::REFUSAL;
use rushes_terminal::{inert, print, print_table};
use rushes_workstation::control::reports::{
    Conflict, Copies, Flow, Kept, Notice, Pull, Purpose, Reservation, Reserved, Restored, Side,
    Status, Trashed, Uplink, Version, count,
};

/// Of each list in `status`, which has to fit on a screen.
const MAX_LINES: usize = 5;

pub fn status(status: Status) -> Result<()> {
    let Status { workstation, user, office, mount, office_machines, .. } = &status;
    let mut lines = vec![format!(
        "{workstation} ({user}) in {office}, with {} up, at {mount}",
        count(*office_machines, "machine")
    )];
    lines.push(match (&status.offline_reason, status.online, status.store_reachable) {
        (Some(reason), ..) => format!("Offline: {reason}"),
        (None, false, _) => "Connecting to the hub".into(),
        (None, true, false) => "Online, but the store cannot be reached".into(),
        (None, true, true) => "Online".into(),
    });
    let queueing = |what| format!("Saves stay queued here, as the hub is waiting for {what}");
    lines.extend(status.commits_wait_for.as_ref().map(queueing));
    let can_commit = status.online && status.store_reachable && status.commits_wait_for.is_none();
    if !can_commit && !status.colleagues.is_empty() {
        let (desks, folder) =
            (count(status.colleagues.len() as u64, "desk"), &status.office_folder);
        lines.push(format!("What colleagues have saved on {desks} can be read under {folder}"));
    }
    if let Some(reason) = &status.store_unreachable_reason {
        lines.push(format!("Store: {reason}"));
    }
    if let Some(trouble) = &status.bucket_trouble {
        lines.push(format!("Bucket: {trouble}"));
    }
    if status.far_machines >= *office_machines {
        let others = count(status.far_machines, "machine");
        lines.push(format!(
            "This machine is too far from {others} of {office} to share blocks with"
        ));
    }
    lines.push(format!(
        "Cache: {} of {}",
        ByteSize(status.cache_bytes),
        ByteSize(status.cache_capacity_bytes)
    ));
    lines.extend(status.working_set.map(|it| {
        let (size, span) =
            (ByteSize(it.bytes), indicatif::HumanDuration(Duration::from_secs(it.span_s)));
        format!("{office}'s working set: {size}, all that it used in the last {span}")
    }));
    let warmed = status.auto_warmed;
    lines.extend(warmed.read_bytes.saturating_mul(100).checked_div(warmed.bytes).map(|percent| {
        format!(
            "Warmed automatically: {}, of which {percent}% has been read",
            ByteSize(warmed.bytes)
        )
    }));
    lines.extend(status.uplink.map(uplink));
    if !status.pulling.is_empty() {
        lines.push(format!("{office} is pulling:"));
        lines.extend(first_few(status.pulling.iter().map(pull)));
    }

    if status.queued > 0 {
        let held = if status.held > 0 { format!(", {} held", status.held) } else { String::new() };
        lines.push(format!(
            "Saved here, not committed yet: {} ({}){held}",
            count(status.queued, "change"),
            ByteSize(status.queued_bytes)
        ));
        lines.extend(status.changes.iter().take(MAX_LINES).map(|change| {
            let reason =
                change.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
            format!("  {} {}, {}{reason}", change.action, change.path, change.state)
        }));
        let unlisted = status.queued.saturating_sub(status.changes.len().min(MAX_LINES) as u64);
        lines.extend((unlisted > 0).then(|| format!("  and {unlisted} more")));
    }
    let not_sent = status.not_sent.iter();
    lines.extend(first_few(not_sent.map(|path| format!("Not sent, and only here: {path}"))));
    lines.extend(first_few(status.never_sent.iter().map(|path| never_sent(path))));
    lines.push(match (status.unarchived, status.queued + status.not_sent.len() as u64) {
        (0, 0) if !status.never_sent.is_empty() => {
            "Everything else saved here is committed and archived".into()
        }
        (0, 0) => "Everything saved here is committed and archived".into(),
        (0, _) => "Everything committed from here is archived".into(),
        (saves, _) => format!("Committed, not archived yet: {}", count(saves, "save")),
    });
    if status.conflicts > 0 {
        lines.push(format!("{}: see `rushes conflicts`", count(status.conflicts, "open conflict")));
    }
    let reserved = status.reservations.iter();
    lines.extend(first_few(
        reserved.map(|r| format!("Reserved: {} until {}", r.path, local(r.until))),
    ));
    for (label, mut scopes) in [("Pinned", status.pins), ("Warming", status.warming)] {
        scopes.sort_by_key(|scope| scope.ready);
        lines.extend(first_few(
            scopes.iter().map(|it| format!("{label}: {}, {}", it.path, it.state)),
        ));
    }
    if !status.notices.is_empty() {
        lines.push("Lately:".into());
        // One copy can be refused something for every file, and must not hide what became of a save.
        let (refusals, others): (Vec<_>, Vec<_>) =
            status.notices.iter().rev().partition(|it| it.text.starts_with(REFUSAL));
        for newest in [others, refusals] {
            let line = |n: &&Notice| format!("  {} {} {}", local(n.time), n.path, n.text);
            lines.extend(first_few(newest.iter().map(line)));
        }
    }
    lines.push(match status.safe_to_shut_down {
        true => "It is safe to shut down".into(),
        false => format!("Do not shut down yet: {}", status.not_safe_because.join("; ")),
    });
    say(lines)
}

pub fn never_sent(path: &str) -> String {
    format!("Never sent because of its name, so only here: {path}")
}

fn first_few(lines: impl ExactSizeIterator<Item = String>) -> impl Iterator<Item = String> {
    let more = lines.len().saturating_sub(MAX_LINES);
    lines.take(MAX_LINES).chain((more > 0).then(|| format!("  and {more} more; --json lists all")))
}

pub fn uplink(Uplink { down, up }: Uplink) -> String {
    let flow = |way: &str, flow: Flow| {
        let fullness = flow.percent_full().map(|percent| format!(" ({percent}% full)"));
        format!("{}/s {way}{}", ByteSize(flow.bytes_per_s), fullness.unwrap_or_default())
    };
    format!("Uplink: {}, {}", flow("in", down), flow("out", up))
}

fn pull(pull: &Pull) -> String {
    let why = match pull.purpose {
        Purpose::Reading => format!("read on {}", count(pull.machines, "machine")),
        Purpose::Pinning => format!("pinned on {}", count(pull.machines, "machine")),
        Purpose::Warming => "warming".into(),
    };
    let left = match pull.seconds_left.map(Duration::from_secs) {
        Some(time) => format!("about {} left", indicatif::HumanDuration(time)),
        None if pull.stalled => "stalled".into(),
        None => "time left unknown".into(),
    };
    let (done, total) = (ByteSize(pull.done_bytes), ByteSize(pull.total_bytes));
    format!("  {}, {why}: {done} of {total}, {left}", pull.path)
}

pub fn pinned(kept: Kept) -> Result<()> {
    say([format!("Ready for offline: {}", amount(kept))])
}

pub fn warmed(kept: Option<Kept>, at: Option<Timestamp>) -> Result<()> {
    let later = at.map(|at| format!("Warming starts at {}", local(at)));
    say(kept.map(|kept| format!("In this office: {}{}", amount(kept), kept.caveat())).or(later))
}

pub fn reserved(Reserved { reservation, not_ready_offline }: Reserved) -> Result<()> {
    let offline = not_ready_offline
        .map_or("Ready for offline".into(), |why| format!("Not ready for offline: {why}"));
    say([format!("Reserved {} until {}", reservation.path, local(reservation.until)), offline])
}

pub fn reservations(all: Vec<Reservation>) -> Result<()> {
    let row = |r: Reservation| [r.user, r.workstation, local(r.until), r.path];
    table("No reservations", &["user", "workstation", "until", "path"], all, row)
}

pub fn conflicts(all: Vec<Conflict>) -> Result<()> {
    if all.is_empty() {
        return say(["No conflicts".into()]);
    }
    let side = |label: &str, side: &Side| {
        if side.version == 0 {
            return format!("  {label} no file, as nothing was committed under this name");
        }
        let what = if side.deleted {
            "deleted it".into()
        } else {
            format!("{}, {}", ByteSize(side.size), side.file)
        };
        format!("  {label} {} on {}, {}: {what}", side.user, side.workstation, local(side.time))
    };
    let mut lines = Vec::new();
    for conflict in &all {
        lines.extend([
            format!("{}: {}", conflict.path, conflict.reason),
            side("current:", &conflict.current),
        ]);
        lines.extend(conflict.sides.iter().map(|other| side("other:  ", other)));
    }
    lines.push("End each with `rushes resolve PATH --keep current|mine|both|FILE`".into());
    say(lines)
}

pub fn resolved(paths: Vec<String>) -> Result<()> {
    say(paths.iter().map(|path| format!("Resolved {path}")))
}

pub fn history(mut own: Vec<Version>) -> Result<()> {
    let earlier = own.first_mut().map(|first| std::mem::take(&mut first.earlier));
    let all = [earlier.unwrap_or_default(), own].concat();
    let whole_seconds =
        jiff::TimestampRound::new().smallest(jiff::Unit::Second).mode(jiff::RoundMode::Ceil);
    let row = |v: Version| {
        [
            v.version.to_string(),
            // Rounded up, so that `restore --at` with it means this version and not the one before.
            local(v.time.round(whole_seconds).unwrap_or(v.time)),
            v.kind,
            v.user,
            v.workstation,
            ByteSize(v.size).to_string(),
            local(v.saved.round(whole_seconds).unwrap_or(v.saved)),
            v.file.unwrap_or_default(),
        ]
    };
    table(
        "No version is committed yet",
        &["version", "time", "kind", "user", "workstation", "size", "made", "file"],
        all,
        row,
    )
}

/// An earlier file's versions have negative numbers, but only until it is back.
pub fn restored(all: Vec<Restored>, asked: Option<i64>) -> Result<()> {
    if all.is_empty() {
        return say([
            "Nothing has changed since then, except for any renames and moves, which stay".into(),
        ]);
    }
    let purge = all.iter().find_map(|it| it.purge);
    let lines = all.into_iter().map(|Restored { path, version, .. }| match version {
        Some(version) if let Some(asked @ ..0) = asked => {
            format!("Restored {path} from version {asked}, which is now version {version}")
        }
        Some(version) => format!("Restored {path} from version {version}"),
        None => format!("Moved {path} to the trash"),
    });
    say(lines.chain(purge.map(|it| it.to_string())))
}

pub fn trash(all: Vec<Trashed>) -> Result<()> {
    let row = |t: Trashed| {
        [
            local(t.time),
            t.user,
            if t.folder { "folder".into() } else { ByteSize(t.size).to_string() },
            t.path,
        ]
    };
    table("The trash is empty", &["deleted", "by", "size", "path"], all, row)
}

pub fn notices(all: Vec<Notice>) -> Result<()> {
    table("No notices", &["time", "path", "what"], all, |it| [local(it.time), it.path, it.text])
}

pub fn copies(copies: Copies) -> Result<()> {
    let [none, one, two, more] = copies.blocks_by_copies;
    let mut lines = vec![
        format!("{} in {}", count(copies.blocks, "block"), count(copies.files, "file")),
        format!(
            "In this office: {more} with three copies or more, {two} with two, {one} with one, {none} with none"
        ),
        if copies.archived {
            "All archived in the store"
        } else {
            "The store has not confirmed that it is all archived"
        }
        .into(),
    ];
    lines
        .extend((copies.queued_files > 0).then(|| {
            format!("Saved only on this machine: {}", count(copies.queued_files, "file"))
        }));
    say(lines)
}

pub fn say(lines: impl IntoIterator<Item = String>) -> Result<()> {
    print(&lines.into_iter().map(|line| inert(&line) + "\n").collect::<String>())
}

fn table<T, const N: usize>(
    if_empty: &str,
    headings: &[&str; N],
    all: Vec<T>,
    row: impl Fn(T) -> [String; N],
) -> Result<()> {
    if all.is_empty() {
        say([if_empty.into()])
    } else {
        print_table(headings, all.into_iter().map(row))
    }
}

fn amount(kept: Kept) -> String {
    format!("{}, {}", count(kept.files, "file"), ByteSize(kept.bytes))
}

/// In a form that `--at` reads back.
fn local(time: Timestamp) -> String {
    time.to_zoned(TimeZone::system()).strftime("%F %T").to_string()
}

//! The commands that artists use. Each finds its workstation from a path in the drive.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use jiff::Timestamp;
use rushes_ledger::Handles;
use rushes_terminal::{inert, print_json, print_table, typed};
use rushes_workstation::control::reports::Conflict;
use rushes_workstation::control::{Command as Call, RestorePoint, Snapshot};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::resolve::resolve;
use crate::session::{Link, Session, all_sent};
use crate::usage::{Paths, measure, show_usage};
use crate::{hash_lists, show};

#[derive(clap::Args)]
pub struct Target {
    /// A file or folder in the drive
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Print JSON, for scripts
    #[arg(long)]
    json: bool,
}

/// For a command that changes something, which should never be the current folder by accident.
#[derive(clap::Args)]
#[command(mut_arg("path", |path| path.required(true).default_value(None)))]
pub struct Named {
    #[command(flatten)]
    target: Target,
}

/// What a pin or a warm order covers.
#[derive(clap::Args)]
pub struct Scope {
    #[command(flatten)]
    named: Named,
    /// PATH is a timeline, in OpenTimelineIO or Final Cut Pro 7 XML: take the frames that it uses
    #[arg(long)]
    cut: bool,
    /// Also take this much on either side of each clip, as in 2s, or 12f for frames
    #[arg(long, value_name = "T", requires = "cut", value_parser = handles)]
    handles: Option<Handles>,
    /// The timeline's paths under FROM mean this folder of the drive, as in /Volumes/show=film. It is
    /// remembered for the project's cuts, until it is given with no folder
    #[arg(long, value_name = "FROM=FOLDER", requires = "cut", value_parser = map)]
    map: Vec<(String, Option<PathBuf>)>,
    /// You have checked the doubtful media at or under this path in the drive. That is remembered
    #[arg(long, value_name = "PATH", requires = "cut")]
    accept: Vec<PathBuf>,
}

impl Scope {
    fn cut(&self) -> Option<Handles> {
        self.cut.then(|| self.handles.unwrap_or(Handles::NONE))
    }

    fn relink_and<T: DeserializeOwned>(&self, session: &Session, call: Call) -> Result<T> {
        let in_drive = |path: &PathBuf, link| -> Result<OsString> {
            let found = Session::find(path, link).map(|it| it.path.into());
            found.map_err(|error| anyhow!("{}: {error:#}", path.display()))
        };
        let mut maps = Vec::new();
        for (from, folder) in &self.map {
            let folder = folder.as_ref().map(|it| in_drive(it, Link::Followed)).transpose()?;
            maps.push((from.clone(), folder));
        }
        let checked = self.accept.iter().map(|it| in_drive(it, Link::Itself));
        let checked = checked.collect::<Result<Vec<_>>>()?;
        if !maps.is_empty() || !checked.is_empty() {
            session.call::<()>(Call::Relink { maps, checked })?;
        }
        session.call(call)
    }
}

fn map(text: &str) -> Result<(String, Option<PathBuf>), String> {
    let (from, folder) = (text.split_once('=').filter(|it| !it.0.is_empty())).ok_or(
        "give the other machine's path and a folder of the drive, as in /Volumes/show=film",
    )?;
    Ok((from.into(), (!folder.is_empty()).then(|| folder.into())))
}

fn handles(text: &str) -> Result<Handles, String> {
    let lower = text.trim().to_lowercase();
    let frames =
        ["f", "frame", "frames"].iter().find_map(|it| lower.strip_suffix(it)?.trim().parse().ok());
    (frames.map(Handles::Frames).or_else(|| typed::duration(text).ok().map(Handles::Time)))
        .ok_or_else(|| {
            format!("{text:?} is neither a length of time, such as 2s, nor frames, such as 12f")
        })
}

#[derive(clap::Args)]
pub struct Ended {
    #[command(flatten)]
    named: Named,
    /// Changes nothing, so that a cut can be ended as it was named.
    #[arg(long, hide = true)]
    cut: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what is saved, held and committed, and whether it is safe to shut down
    Status(Target),
    /// Wait until this workstation's saves under a path are on the hub, and it has seen everyone else's
    Sync {
        #[command(flatten)]
        target: Target,
        /// Also wait until they are in the store
        // Gains the assurance that saves outlive the whole office. Off because it waits for the
        // uplink, which was not measured for this command. Turn it on before retiring the source of
        // a copy. See journal/bugs/T9-sync-archived-after-copy.md.
        #[arg(long)]
        archived: bool,
        /// Give up after this long, as in 30s
        #[arg(long, value_name = "T", value_parser = typed::duration)]
        timeout: Option<Duration>,
    },
    /// Keep a path on this machine, new versions too, for working offline
    Pin(Scope),
    /// Stop keeping a path on this machine
    Unpin(Ended),
    /// Bring a path into this office, and keep it current
    Warm {
        #[command(flatten)]
        scope: Scope,
        /// Start at this time, as in 03:00, and return at once
        #[arg(long, value_name = "TIME", value_parser = typed::future_time)]
        at: Option<Timestamp>,
    },
    /// End this office's order to keep a path warm
    Unwarm(Ended),
    /// Take or extend the sole right to save in a path, and pin it
    Reserve {
        #[command(flatten)]
        named: Named,
        /// For how long from now, as in 8h
        #[arg(long = "for", value_name = "T", value_parser = typed::duration)]
        term: Duration,
    },
    /// Send what is saved in a reserved path, then give the reservation back
    Release(Named),
    /// List the reservations in or around a path
    Reservations(Target),
    /// List the open conflicts under a path, with a file for each side
    Conflicts(Target),
    /// End a conflict, or all those under a folder
    Resolve {
        #[command(flatten)]
        named: Named,
        /// What to keep. FILE is one of the sides, or any file in which you have merged them
        #[arg(long, value_name = "current|mine|both|FILE")]
        keep: PathBuf,
    },
    /// List the versions at a path, oldest first, with a path that opens each
    History(Named),
    /// Bring back a version, a folder as it was, or something from the trash
    Restore {
        #[command(flatten)]
        named: Named,
        /// A number from `rushes history`
        #[arg(long, value_name = "N", conflicts_with = "at", allow_negative_numbers = true)]
        version: Option<i64>,
        /// As it was at this time, as in 14:30 or "2h ago". Newer files go to the trash
        #[arg(long, value_name = "TIME", value_parser = typed::past_time)]
        at: Option<(Timestamp, bool)>,
        /// As it was when this snapshot was taken
        #[arg(long, value_name = "NAME", conflicts_with_all = ["at", "version"])]
        snapshot: Option<OsString>,
    },
    /// Keep a folder as it is now, whatever its project's retention
    Snapshot {
        #[command(flatten)]
        named: Named,
        /// What to call it. No other snapshot in the project may have this name
        #[arg(long)]
        name: OsString,
        /// Drop the snapshot of that name instead
        #[arg(long)]
        drop: bool,
    },
    /// List the snapshots in or around a path, with a read-only folder that shows each
    Snapshots(Target),
    /// Let colleagues read new files under a folder while they are still being written
    Live {
        #[command(flatten)]
        named: Named,
        /// Show new files only once they are closed again
        #[arg(long)]
        off: bool,
    },
    /// List what was deleted under a path
    Trash(Target),
    /// Show how much a path and each folder in it hold, with their history and trash
    Usage(Target),
    /// Find files and folders by name, without listing any folder
    Find {
        #[command(flatten)]
        target: Target,
        /// A whole name in any case, with *, ? and [a-z], as in 'sh010*.exr'. Quote it
        #[arg(long, value_name = "PATTERN", allow_hyphen_values = true)]
        name: OsString,
    },
    /// List each file of yours that was replaced or deleted unread, and the hub's other notices
    Notices(Target),
    /// Print the changes under a path as they commit, until stopped
    Changes(Target),
    /// Ask the office who really holds a path's blocks
    Copies(Target),
    /// Deal with the other workstations of this office while the hub is away
    #[command(subcommand)]
    Office(OfficeCommand),
}

#[derive(clap::Subcommand)]
pub enum OfficeCommand {
    /// Take locks although a colleague's workstation refuses, until the hub is back. Edits may then conflict
    Ignore {
        /// The workstation that `rushes status` names
        desk: String,
        #[command(flatten)]
        target: Target,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Status(target) => {
                target.with("report on", Link::Itself, Session::status, show::status)
            }
            Self::Sync { target, archived, timeout } => target.with(
                "sync",
                Link::Followed,
                |session| {
                    let sync =
                        |it: &Session| all_sent(it.call_within(Call::Sync { archived }, timeout)?);
                    target.link_beside(session).iter().chain([session]).try_for_each(sync)?;
                    // Its source may be wiped next.
                    if archived {
                        let never_sent = session.status()?.never_sent;
                        for path in &never_sent {
                            rushes_terminal::complain(&inert(&show::never_sent(path)));
                        }
                        hash_lists::require_unlisted(&session.path, &never_sent)?;
                    }
                    Ok(())
                },
                |()| Ok(()),
            ),
            Self::Pin(scope) => scope.named.target.with(
                "pin",
                Link::Followed,
                |session| scope.relink_and(session, scope.cut().map_or(Call::Pin, Call::PinCut)),
                show::pinned,
            ),
            Self::Unpin(it) => it.named.target.ask("unpin", Call::Unpin, |()| Ok(())),
            Self::Warm { scope, at } => {
                let call =
                    scope.cut().map_or(Call::Warm { at }, |handles| Call::WarmCut { at, handles });
                let warm = |session: &Session| scope.relink_and(session, call);
                scope.named.target.with("warm", Link::Followed, warm, |kept| show::warmed(kept, at))
            }
            Self::Unwarm(it) => it.named.target.ask("unwarm", Call::Unwarm, |()| Ok(())),
            Self::Reserve { named, term } => {
                named.target.ask("reserve", Call::Reserve { term }, show::reserved)
            }
            Self::Release(Named { target }) => target.ask("release", Call::Release, |()| Ok(())),
            Self::Reservations(target) => {
                target.ask("list the reservations of", Call::Reservations, show::reservations)
            }
            Self::Conflicts(target) => target.with(
                "list the conflicts of",
                Link::Itself,
                |session| target.conflicts(session),
                show::conflicts,
            ),
            Self::Resolve { named, keep } => named.target.with(
                "resolve",
                Link::Itself,
                |session| resolve(session, &keep),
                show::resolved,
            ),
            Self::History(Named { target }) => {
                target.ask("show the history of", Call::History, show::history)
            }
            Self::Restore { named, version, at, snapshot } => {
                let at = at.map(|(time, is_relative)| match is_relative {
                    true => RestorePoint::Ago(time),
                    false => RestorePoint::At(time),
                });
                let is_exact = snapshot.is_some();
                let point = version
                    .map(RestorePoint::Version)
                    .or(at)
                    .or(snapshot.map(RestorePoint::Snapshot));
                named.target.ask(
                    "restore",
                    Call::Restore(point.unwrap_or(RestorePoint::Undeleted)),
                    |all: Vec<_>| match all.is_empty() && is_exact {
                        true => rushes_terminal::say!("It is already as in the snapshot"),
                        false => show::restored(all, version),
                    },
                )
            }
            Self::Snapshot { named, name, drop: false } => {
                named.target.ask("snapshot", Call::Snapshot(name), |it| show_snapshots(vec![it]))
            }
            Self::Snapshot { named, name, drop: true } => {
                named.target.ask("drop a snapshot of", Call::DropSnapshot(name), |()| Ok(()))
            }
            Self::Snapshots(target) => {
                target.ask("list the snapshots of", Call::Snapshots, show_snapshots)
            }
            Self::Live { named, off } => named.target.with(
                "mark",
                Link::Followed,
                |it| crate::live::set(it, !off),
                |()| Ok(()),
            ),
            Self::Trash(target) => target.ask("list the trash of", Call::Trash, show::trash),
            Self::Usage(target) => target.with("measure", Link::Followed, measure, show_usage),
            Self::Find { target, name } => target.ask("search", Call::Find(name), Paths::show),
            Self::Notices(target) => {
                target.ask("list the notices of", Call::Notices, show::notices)
            }
            Self::Changes(target) => target.run("follow", Link::Followed, |session| {
                crate::changes::follow(session, target.json)
            }),
            Self::Copies(target) => target.ask("count the copies of", Call::Copies, show::copies),
            Self::Office(OfficeCommand::Ignore { desk, target }) => {
                target.ask("ignore a colleague in", Call::IgnoreColleague(desk), |()| Ok(()))
            }
        }
    }
}

impl Target {
    fn ask<T: Serialize + DeserializeOwned>(
        &self,
        verb: &str,
        call: Call,
        for_people: impl FnOnce(T) -> Result<()>,
    ) -> Result<()> {
        let link = match call {
            Call::History | Call::Restore(_) => Link::Itself,
            _ => Link::Followed,
        };
        self.with(verb, link, |session| session.call(call), for_people)
    }

    /// The symlink that was followed to `session`, if it is in a drive.
    fn link_beside(&self, session: &Session) -> Option<Session> {
        Session::find(&self.path, Link::Itself).ok().filter(|link| link.path != session.path)
    }

    /// A symlink's own, or failing that those of what it leads to.
    fn conflicts(&self, session: &Session) -> Result<Vec<Conflict>> {
        let own: Vec<_> = session.call(Call::Conflicts)?;
        match own.is_empty() && session.path.is_symlink() {
            true => Session::find(&self.path, Link::Followed)?.call(Call::Conflicts),
            false => Ok(own),
        }
    }

    fn with<T: Serialize>(
        &self,
        verb: &str,
        link: Link,
        work: impl FnOnce(&Session) -> Result<T>,
        for_people: impl FnOnce(T) -> Result<()>,
    ) -> Result<()> {
        let report = self.run(verb, link, work)?;
        if self.json { print_json(&report) } else { for_people(report) }
    }

    fn run<T>(
        &self,
        verb: &str,
        link: Link,
        work: impl FnOnce(&Session) -> Result<T>,
    ) -> Result<T> {
        Session::find(&self.path, link).and_then(|session| work(&session)).map_err(|error| {
            let path = std::path::absolute(&self.path).unwrap_or_else(|_| self.path.clone());
            anyhow!(inert(&format!("cannot {verb} {}: {error:#}", path.display())))
        })
    }
}

fn show_snapshots(all: Vec<Snapshot>) -> Result<()> {
    let row = |it: Snapshot| [it.name, format!("{:.0}", it.time), it.user, it.path, it.folder];
    print_table(&["name", "time", "user", "path", "folder"], all.into_iter().map(row))
}

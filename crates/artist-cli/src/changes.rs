//! `rushes changes`: prints each change as it comes.

use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use rushes_terminal::{complain, inert, json_line};
use rushes_workstation::control::Command;
use rushes_workstation::control::reports::Changed;

use crate::session::Session;

/// It ends well only once its reader has seen enough.
pub fn follow(session: &Session, as_json: bool) -> Result<()> {
    let ended = session.follow(Command::Changes, |changes: Vec<Changed>| {
        if changes.is_empty() {
            complain(&inert(&format!("Watching {}", session.path.display())));
        }
        changes.iter().try_for_each(|change| {
            let line = if as_json { json_line(change)? } else { for_people(change) };
            Ok(writeln!(io::stdout(), "{line}")?)
        })
    });
    let is_unheard = |error: &io::Error| error.kind() == ErrorKind::BrokenPipe;
    match ended {
        Err(error) if !error.downcast_ref().is_some_and(is_unheard) => Err(error),
        _ => Ok(()),
    }
}

fn for_people(Changed { time, kind, path, from, folder, user, .. }: &Changed) -> String {
    let slash = if *folder { "/" } else { "" };
    let detail = match (from, kind.as_str()) {
        (Some(from), _) => format!(", from {from}{slash}"),
        (None, "created" | "saved") => format!(", by {user}"),
        _ => String::new(),
    };
    inert(&format!("{time:.0}  {kind:10}  {path}{slash}{detail}"))
}

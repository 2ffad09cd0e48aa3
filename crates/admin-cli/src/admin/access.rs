//! People, and their access to projects.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use rushes_ledger::{Access, Action, DrivePath, Entry, FileId, Query, User, is_same_label};
use serde_json::json;

use super::output::Output;
use crate::session::{Session, parse_drive_path};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    /// May neither read the project nor list its names
    None,
    /// May read
    Viewer,
    /// May read and write
    Editor,
    /// May also grant access, break reservations, and rename or delete the project
    Admin,
}

#[derive(clap::Args)]
pub struct Grant {
    /// Whose access to set
    user: String,
    /// A folder at the top of the drive; `/` is the files beside those folders
    #[arg(value_parser = parse_drive_path)]
    project: DrivePath,
    /// What they may do
    #[arg(value_enum, ignore_case = true)]
    access: Level,
}

impl Grant {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { user, project: path, access } = self;
        let mut project = FileId::ROOT;
        if !path.0.is_empty() {
            let entry = session.locate(&path).await?.entry;
            ensure!(
                entry.parent == FileId::ROOT && entry.is_folder(),
                "{path} is not a project; access is given to a folder at the top of the drive"
            );
            project = entry.id;
        }
        let access = match access {
            Level::None => None,
            Level::Viewer => Some(Access::Viewer),
            Level::Editor => Some(Access::Editor),
            Level::Admin => Some(Access::Admin),
        };
        let granted =
            session.hub.manage(Action::Grant { user: user.clone(), project, access }).await;
        granted.with_context(|| format!("cannot set the access of {user:?} to {path}"))?;
        println!("Access of {user} to {path}: {}.", access.map_or("none", word));
        note_if_unknown(session, &user).await?;

        // Only a studio admin may list the users, so for a project's admin there is no note.
        let wider = (users(session).await.unwrap_or_default().iter())
            .find(|known| is_same_label(&user, &known.name))
            .and_then(|known| known.access(project))
            .filter(|effective| Some(*effective) > access);
        if let Some(effective) = wider {
            let effective = word(effective);
            println!("They are still an {effective} of every project; see `rushes admin user`.");
        }
        Ok(())
    }
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("rights").required(true).multiple(true)))]
pub struct SetUser {
    /// Created if need be
    user: String,
    /// Whether they run the studio
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), group = "rights")]
    admin: Option<bool>,
    /// Whether they create projects, and write in all of them
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), group = "rights")]
    all_projects: Option<bool>,
}

impl SetUser {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { user, admin, all_projects } = self;
        let set =
            session.hub.manage(Action::SetUser { user: user.clone(), admin, all_projects }).await;
        set.with_context(|| format!("cannot change the rights of {user:?}"))?;
        println!("Changed the rights of {user}.");
        note_if_unknown(session, &user).await
    }
}

/// Rights may be set before their user joins, so a mistyped name is no error to the hub.
async fn note_if_unknown(session: &Session, typed: &str) -> Result<()> {
    let mut users = session.members().await?.into_iter().filter_map(|member| member.user);
    if !users.any(|user| is_same_label(typed, &user)) {
        println!("No workstation belongs to {typed} yet; if one should, check the spelling.");
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct SignIn {
    /// From a hub's folder: sign in as this person, not as the hub itself
    #[arg(long)]
    user: Option<String>,
    /// How long the code can wait to be used
    #[arg(long = "for", value_name = "TIME", default_value = "10m")]
    #[arg(value_parser = rushes_terminal::typed::duration)]
    term: Duration,
    /// Print a link to the console at this address, such as https://hub.example.com:7780
    #[arg(long)]
    url: Option<String>,
}

impl SignIn {
    pub async fn run(self, session: &Session) -> Result<()> {
        let hub =
            self.user.map_or_else(|| session.hub.clone(), |user| session.hub.acting_as(&user));
        let code = hub.sign_in_code(self.term).await.context("cannot make a sign-in code")?;
        match self.url {
            Some(url) => println!("{}/sign-in?code={code}", url.trim().trim_end_matches('/')),
            None => println!("{code}"),
        }
        Ok(())
    }
}

async fn users(session: &Session) -> Result<Vec<User>> {
    let users = session.hub.query_pages(usize::MAX, |from| Query::Users { from });
    users.await.context("cannot list the users")
}

pub async fn list(session: &Session, output: Output) -> Result<()> {
    let users = users(session).await?;
    let top = |from| Query::List { folder: FileId::ROOT, from };
    let top = session.hub.query_pages::<Entry>(usize::MAX, top).await?;
    let mut names: BTreeMap<_, _> =
        top.iter().map(|entry| (entry.id, entry.name.to_string())).collect();
    names.insert(FileId::ROOT, "/".into());

    let rows = users.into_iter().map(|user| {
        let projects =
            user.projects.iter().filter_map(|(id, access)| Some((names.get(id)?, word(*access))));
        json!({
            "user": user.name,
            "admin": user.admin,
            "all_projects": user.all_projects,
            "projects": projects.collect::<BTreeMap<_, _>>(),
        })
    });
    output.table(&["user", "admin", "all_projects", "projects"], rows)
}

fn word(access: Access) -> &'static str {
    match access {
        Access::Viewer => "viewer",
        Access::Editor => "editor",
        Access::Admin => "admin",
    }
}

//! People, and their access to projects.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use rushes_hub_api::{Answered, HubError};
use rushes_ledger::{Access, Action, Answer, DrivePath, FileId, Name, Query, User, is_same_label};
use rushes_terminal::{inert, say};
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
        let access = match access {
            Level::None => None,
            Level::Viewer => Some(Access::Viewer),
            Level::Editor => Some(Access::Editor),
            Level::Admin => Some(Access::Admin),
        };
        let projects = match access {
            Some(_) => vec![project_at(session, &path).await?],
            None => granted_at(session, &user, &path).await?,
        };
        let mut kept = None;
        for project in projects {
            let action = Action::Grant { user: user.clone(), project, access };
            let granted = session.hub.manage(action).await;
            let position =
                granted.with_context(|| format!("cannot set the access of {user:?} to {path}"))?;
            kept = kept.max(
                match session
                    .hub
                    .query(Query::Access { user: user.clone(), project }, position)
                    .await
                {
                    Ok(Answered { value: Answer::Access(now), .. }) => now,
                    // The asker has given up their own.
                    Err(HubError::Refused(_)) => None,
                    Ok(_) => return Err(HubError::wrong_reply().into()),
                    Err(error) => {
                        return Err(error).context("cannot check the access that is left");
                    }
                },
            );
        }
        match kept.filter(|_| kept > access).map(word) {
            Some(kept) => say!(
                "{user} is still an {kept} of every project, {path} included; see `rushes admin user`."
            )?,
            None => say!("Access of {user} to {path}: {}.", access.map_or("none", word))?,
        }
        name_machines(session, &user).await
    }
}

async fn project_at(session: &Session, path: &DrivePath) -> Result<FileId> {
    if path.0.is_empty() {
        return Ok(FileId::ROOT);
    }
    let entry = session.locate(path).await?.entry;
    ensure!(
        entry.parent == FileId::ROOT && entry.is_folder(),
        "{path} is not a project; access is given to a folder at the top of the drive"
    );
    Ok(entry.id)
}

/// Every project that a withdrawal at `path` is for. A deleted one still opens through the trash,
/// and one that was moved into another may be moved back.
async fn granted_at(session: &Session, typed: &str, path: &DrivePath) -> Result<Vec<FileId>> {
    let keys = |path: &DrivePath| Vec::from_iter(path.0.iter().map(Name::key));
    let mut projects = Vec::new();
    // Only a studio admin may list the users.
    if matches!(session.query(Query::Rights).await?, Answer::Rights(own) if own.admin) {
        let user = users(session).await?.into_iter().find(|it| is_same_label(typed, &it.name));
        for project in user.into_iter().flat_map(|user| user.projects.into_keys()) {
            if project != FileId::ROOT
                && let Some(found) = session.hub.locate_granted(project).await?
                && keys(&found.path) == keys(path)
            {
                projects.push(project);
            }
        }
    }
    match session.query(Query::Lookup(path.clone())).await {
        Ok(Answer::File(found)) if found.is_project() => projects.push(found.entry.id),
        _ if projects.is_empty() => projects.push(project_at(session, path).await?),
        _ => {}
    }
    projects.sort();
    projects.dedup();
    Ok(projects)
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
    /// Say that the machine which chose this name is that person's, so that they can be invited by it
    #[arg(long, group = "rights")]
    confirm: bool,
}

impl SetUser {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { user, admin, all_projects, confirm } = self;
        let setting = Action::SetUser { user: user.clone(), admin, all_projects };
        let confirming = confirm.then(|| Action::ConfirmUser(user.clone()));
        for action in confirming.into_iter().chain(admin.or(all_projects).map(|_| setting)) {
            let set = session.hub.manage(action).await;
            set.with_context(|| format!("cannot change the rights of {user:?}"))?;
        }
        say!("Changed the rights of {user}.")?;
        name_machines(session, &user).await
    }
}

/// Shows who has got a right. It may be set before its user joins, so a mistyped name is no error.
async fn name_machines(session: &Session, typed: &str) -> Result<()> {
    let mut members = session.members().await?;
    members.retain(|member| member.user.as_ref().is_some_and(|user| is_same_label(typed, user)));
    match Vec::from_iter(members.iter().map(|member| inert(&member.name))).join(", ") {
        none if none.is_empty() => {
            say!("No workstation belongs to {typed} yet; if one should, check the spelling.")
        }
        names => say!("It applies on {names}."),
    }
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
            Some(url) => say!("{}", rushes_hub_api::SignInCode::link(&url, &code))?,
            None => say!("{code}")?,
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
    let mut names = BTreeMap::from([(FileId::ROOT, "/".to_owned())]);
    for &project in users.iter().flat_map(|user| user.projects.keys()) {
        if let Entry::Vacant(unnamed) = names.entry(project)
            && let Some(found) = session.hub.locate_granted(project).await?
        {
            unnamed.insert(found.project_label());
        }
    }

    let rows = users.into_iter().map(|user| {
        // Deleted projects can share a name, and the greater access is the one to know of.
        let mut projects = Vec::from_iter(
            user.projects.iter().filter_map(|(id, access)| Some((*access, names.get(id)?))),
        );
        projects.sort();
        let projects = projects.into_iter().map(|(access, name)| (name, word(access)));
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

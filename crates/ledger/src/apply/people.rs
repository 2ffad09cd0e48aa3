//! People, and their rights.

use super::members::label;
use super::{Step, invalid};
use crate::access::{Caller, members};
use crate::limits::MAX_PROJECTS_PER_USER;
use crate::rows::{Rows, RowsMut};
use crate::tree::Tree;
use crate::{Access, Audience, FileId, Invitation, Member, News, Refusal, TablesMut, User, keys};

impl<T: TablesMut> Step<'_, T> {
    /// Gives a new workstation's user the invitation's rights, and returns their name. An applicant
    /// picks its own name, so that name must never lead to someone else's rights.
    pub(super) fn admit_user(
        &mut self,
        invitation: &Invitation,
        replaced: Option<&Member>,
        machine_name: &str,
    ) -> Result<String, Refusal> {
        let mut user = match invitation.user.as_ref().or(replaced.and_then(|old| old.user.as_ref()))
        {
            Some(name) => self.invited_user(name, replaced)?,
            None if self.tables.get(&keys::user(machine_name)).is_some() => {
                return Err(invalid(format!(
                    "a user called {machine_name} exists; choose another --name, or invite with --user"
                )));
            }
            None => {
                self.tables.put_row(&keys::self_named(machine_name), &());
                self.user_or_new(machine_name)
            }
        };
        user.admin |= invitation.admin;
        user.all_projects |= invitation.all_projects;
        self.put_user(user.clone());
        Ok(user.name)
    }

    /// The user that an invitation names. If a machine has chosen that name for itself, it would
    /// share whatever the invited person is given, and may be anybody's.
    pub(super) fn invited_user(
        &mut self,
        name: &str,
        replaced: Option<&Member>,
    ) -> Result<User, Refusal> {
        let user = self.user_or_new(name);
        let is_theirs = |machine: &Member| machine.user.as_ref() == Some(&user.name);
        if self.tables.get(&keys::self_named(name)).is_none() || replaced.is_some_and(is_theirs) {
            return Ok(user);
        }
        if let Some(machine) =
            members(self.tables).iter().find(|it| it.revoked.is_none() && is_theirs(it))
        {
            return Err(invalid(format!(
                "no invitation named {name}: the machine {} chose that name itself. If it is that person's, run `rushes admin user {name} --confirm`; if not, revoke it",
                machine.name
            )));
        }
        self.tables.delete(&keys::self_named(name));
        Ok(user)
    }

    pub(super) fn confirm_user(&mut self, caller: &Caller, name: &str) -> Result<(), Refusal> {
        caller.require_admin()?;
        let user = self.known_user(name)?;
        self.tables.delete(&keys::self_named(&user.name));
        self.audit(&caller.author, "rights", format!("{}: confirmed", user.name));
        Ok(())
    }

    fn known_user(&self, name: &str) -> Result<User, Refusal> {
        let name = label("user", name)?;
        let unknown = || invalid(format!("nobody is called {name}; check the spelling"));
        self.tables.row(&keys::user(&name)).ok_or_else(unknown)
    }

    pub(super) fn set_user(
        &mut self,
        caller: &Caller,
        name: &str,
        admin: Option<bool>,
        all_projects: Option<bool>,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        let mut user = self.user_or_new(&label("user", name)?);
        let before = user.clone();
        user.admin = admin.unwrap_or(user.admin);
        user.all_projects = all_projects.unwrap_or(user.all_projects);
        let detail =
            format!("{}: admin {}, all projects {}", user.name, user.admin, user.all_projects);
        self.audit(&caller.author, "rights", detail);
        self.withdraw_invitations_of_user(&caller.author, &before, admin, all_projects);
        self.put_user(user);
        Ok(())
    }

    pub(super) fn grant(
        &mut self,
        caller: &Caller,
        name: &str,
        project: FileId,
        access: Option<Access>,
    ) -> Result<(), Refusal> {
        caller.require(Access::Admin, project)?;
        let lineage = self.tables.lineage(project);
        let is_project = self.tables.stored(project).is_some_and(|it| it.entry.is_folder())
            && lineage.ids == [project];
        if access.is_some() && !is_project && project != FileId::ROOT {
            return Err(invalid("access is given to a project: a folder at the top of the drive"));
        }
        let mut user = match access {
            Some(_) => self.user_or_new(&label("user", name)?),
            None => self.known_user(name)?,
        };
        match access {
            Some(access) => user.projects.insert(project, access),
            None => user.projects.remove(&project),
        };
        if user.projects.len() > MAX_PROJECTS_PER_USER {
            return Err(invalid(format!(
                "a user may be in {MAX_PROJECTS_PER_USER} projects at most"
            )));
        }
        let level = access.map_or("none".into(), |it| format!("{it:?}").to_lowercase());
        let path = crate::DrivePath(lineage.names);
        self.audit(&caller.author, "grant", format!("{} in {path}: {level}", user.name));
        self.put_user(user);
        Ok(())
    }

    fn user_or_new(&self, name: &str) -> User {
        let new = || User { name: name.to_owned(), ..User::default() };
        self.tables.row(&keys::user(name)).unwrap_or_else(new)
    }

    pub(super) fn put_user(&mut self, user: User) {
        let key = keys::user(&user.name);
        let before = self.tables.row(&key);
        if before.as_ref() != Some(&user) {
            // First, while the feed still tells them of those projects.
            if before.is_some() {
                self.end_reservations_beyond(&user);
            }
            self.tables.put_row(&key, &user);
            self.announce(Audience::User(user.name.clone()), News::Rights(user));
        }
    }
}

//! Enrolment, revocation and people's rights.

use rushes_format::{MachineId, Role};

use super::{Step, invalid};
use rushes_ledger::access::{Caller, member};
use rushes_ledger::limits::{
    MAX_ADDRESS_BYTES, MAX_LABEL_BYTES, MAX_PROJECTS_PER_USER, MAX_PUBLIC_KEY_BYTES,
};
use rushes_ledger::rows::{Rows, RowsMut};
use rushes_ledger::tree::Tree;
use rushes_ledger::{
    Access, Applicant, Audience, Author, FileId, Invitation, InvitationId, Member, News, Refusal,
    TablesMut, User, keys,
};

/// The name of a user, an office or a machine, without the spaces that were typed around it.
pub(super) fn label(kind: &str, text: &str) -> Result<String, Refusal> {
    let text = text.trim();
    if !(1..=MAX_LABEL_BYTES).contains(&text.len())
        || text.contains(|c: char| c == '/' || c.is_control())
    {
        return Err(invalid(format!(
            "the {kind}'s name needs 1 to {MAX_LABEL_BYTES} bytes, with no slash or control character"
        )));
    }
    Ok(text.to_owned())
}

fn check_address(address: &str) -> Result<(), Refusal> {
    if address.len() > MAX_ADDRESS_BYTES || address.contains(char::is_control) {
        return Err(invalid("the address is not a host and a port"));
    }
    Ok(())
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn found(&mut self, applicant: &Applicant) -> Result<Member, Refusal> {
        match self.tables.first::<Member>(keys::MEMBERS) {
            Some(_) => self.repeat(applicant).ok_or(invalid("the studio exists already")),
            None => {
                let member = self.new_member(applicant, Role::Hub)?;
                self.enrol(&member);
                Ok(member)
            }
        }
    }

    pub(super) fn join(
        &mut self,
        id: InvitationId,
        applicant: &Applicant,
    ) -> Result<Member, Refusal> {
        let invitation: Invitation =
            self.tables.row(&keys::invitation(id)).ok_or(Refusal::BadInvitation)?;
        let replaced = self.replaced_by(&invitation).filter(|old| old.role == invitation.role);
        self.admit(invitation, replaced, applicant)
    }

    pub(super) fn replaced_by(&self, invitation: &Invitation) -> Option<Member> {
        self.named(invitation.replace.as_deref()?.trim())
    }

    pub(super) fn admit(
        &mut self,
        mut invitation: Invitation,
        replaced: Option<Member>,
        applicant: &Applicant,
    ) -> Result<Member, Refusal> {
        if let Some(member) = self.repeat(applicant).filter(|it| it.role == invitation.role) {
            return Ok(member);
        }
        if invitation.uses_left == 0 || invitation.expires <= self.now() {
            return Err(Refusal::BadInvitation);
        }
        let mut member = self.new_member(applicant, invitation.role)?;
        member.replaces = replaced.as_ref().map(|old| old.id);
        member.office =
            invitation.office.clone().or(replaced.as_ref().and_then(|old| old.office.clone()));
        if self.named(&member.name).is_some_and(|other| Some(other.id) != member.replaces) {
            return Err(invalid(format!(
                "a machine called {} is enrolled; choose another --name, or invite with --replace",
                member.name
            )));
        }
        if member.role == Role::Workstation {
            let mut user = self.user_for(&invitation, replaced.as_ref(), &member.name)?;
            user.admin |= invitation.admin;
            user.all_projects |= invitation.all_projects;
            member.user = Some(user.name.clone());
            self.put_user(user);
        }

        invitation.uses_left -= 1;
        self.tables.put_row(&keys::invitation(invitation.id), &invitation);
        match replaced {
            Some(old) if old.role == Role::Hub => {
                self.tables.delete(&keys::member_named(&old.name))
            }
            Some(old) => self.strike_off(old),
            None => {}
        }
        self.enrol(&member);
        Ok(member)
    }

    /// An applicant picks its own name, so that name must never lead to someone else's rights.
    fn user_for(
        &self,
        invitation: &Invitation,
        replaced: Option<&Member>,
        machine_name: &str,
    ) -> Result<User, Refusal> {
        match invitation.user.as_ref().or(replaced.and_then(|old| old.user.as_ref())) {
            Some(name) => Ok(self.user_or_new(name)),
            None if self.tables.get(&keys::user(machine_name)).is_some() => Err(invalid(format!(
                "a user called {machine_name} exists; choose another --name, or invite with --user"
            ))),
            None => Ok(self.user_or_new(machine_name)),
        }
    }

    fn repeat(&self, applicant: &Applicant) -> Option<Member> {
        let id = self.tables.row(&keys::member_with_key(&applicant.public_key))?;
        member(self.tables, id).filter(|member| member.revoked.is_none())
    }

    fn named(&self, name: &str) -> Option<Member> {
        member(self.tables, self.tables.row(&keys::member_named(name))?)
    }

    fn new_member(&self, applicant: &Applicant, role: Role) -> Result<Member, Refusal> {
        applicant.address.as_deref().map(check_address).transpose()?;
        if applicant.public_key.len() > MAX_PUBLIC_KEY_BYTES
            || member(self.tables, applicant.id).is_some()
            || self.tables.get(&keys::member_with_key(&applicant.public_key)).is_some()
        {
            return Err(invalid("this machine's key cannot be used; join from an empty folder"));
        }
        Ok(Member {
            id: applicant.id,
            name: label("machine", &applicant.name)?,
            role,
            office: None,
            user: None,
            address: applicant.address.clone(),
            public_key: applicant.public_key.clone(),
            joined: self.now(),
            revoked: None,
            replaces: None,
            ephemeral: None,
            departed: None,
        })
    }

    fn enrol(&mut self, member: &Member) {
        self.tables.put_row(&keys::member_named(&member.name), &member.id);
        self.tables.put_row(&keys::member_with_key(&member.public_key), &member.id);
        self.hasher.update(&member.id.0.to_le_bytes());
        let user =
            member.user.clone().unwrap_or_else(|| format!("{}/{}", member.role, member.name));
        let author = Author { user, workstation: member.name.clone(), machine: member.id };
        self.audit(&author, "join", format!("{} {}", member.role, member.name));
        self.put_member(member.clone());
    }

    fn put_member(&mut self, member: Member) {
        self.tables.put_row(&keys::member(member.id), &member);
        self.announce(Audience::Everyone, News::Member(Box::new(member)));
    }

    pub(super) fn invite(&mut self, caller: &Caller, asked: &Invitation) -> Result<(), Refusal> {
        // The old machine may be revoked before the new one joins, as a stolen one is.
        let (office, user) =
            self.replaced_by(asked).map(|old| (old.office, old.user)).unwrap_or_default();
        let (office, user) = (asked.office.clone().or(office), asked.user.clone().or(user));
        self.record_invitation(caller, &Invitation { office, user, ..asked.clone() })
    }

    pub(super) fn record_invitation(
        &mut self,
        caller: &Caller,
        asked: &Invitation,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        if self.tables.get(&keys::invitation(asked.id)).is_some() {
            return Ok(());
        }
        let checked =
            |kind, text: &Option<String>| text.as_ref().map(|it| label(kind, it)).transpose();
        let invitation = Invitation {
            office: checked("office", &asked.office)?.map(|it| it.to_ascii_lowercase()),
            user: checked("user", &asked.user)?,
            replace: checked("machine", &asked.replace)?,
            ..asked.clone()
        };
        let Invitation { role, uses_left, expires, .. } = invitation;
        if let Some(name) = &invitation.replace {
            self.named(name).filter(|old| old.role == role).ok_or_else(|| {
                invalid(format!("no {role} called {name} is enrolled, so none can be replaced"))
            })?;
        }
        self.tables.put_row(&keys::invitation(invitation.id), &invitation);
        let mut detail = format!("{uses_left} {role} until {expires}");
        detail.extend(invitation.user.iter().map(|user| format!(", for {user}")));
        detail.extend(invitation.office.iter().map(|office| format!(", in {office}")));
        detail.extend(invitation.admin.then_some(", as an admin"));
        detail.extend(invitation.all_projects.then_some(", with all projects"));
        self.audit(&caller.author, "invite", detail);
        Ok(())
    }

    pub(super) fn cancel_invitation(
        &mut self,
        caller: &Caller,
        id: InvitationId,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        let key = keys::invitation(id);
        let invitation: Invitation = self.tables.row(&key).ok_or(Refusal::NotFound)?;
        self.audit(
            &caller.author,
            "uninvite",
            format!("{} {}", invitation.uses_left, invitation.role),
        );
        self.tables.put_row(&key, &Invitation { uses_left: 0, ..invitation });
        Ok(())
    }

    pub(super) fn revoke(&mut self, caller: &Caller, machine: MachineId) -> Result<(), Refusal> {
        caller.require_admin()?;
        let member = member(self.tables, machine).ok_or(Refusal::NotFound)?;
        if member.revoked.is_none() {
            self.audit(&caller.author, "revoke", format!("{} {}", member.role, member.name));
            self.strike_off(member);
        }
        Ok(())
    }

    fn strike_off(&mut self, member: Member) {
        if self.named(&member.name).is_some_and(|named| named.id == member.id) {
            self.tables.delete(&keys::member_named(&member.name));
        }
        self.end_reservations_of(member.id);
        self.put_member(Member { revoked: Some(self.now()), ..member });
    }

    pub(super) fn set_address(&mut self, caller: &Caller, address: &str) -> Result<(), Refusal> {
        check_address(address)?;
        let member = member(self.tables, caller.author.machine).ok_or(Refusal::NotEnrolled)?;
        if member.address.as_deref() != Some(address) {
            self.put_member(Member { address: Some(address.to_owned()), ..member });
        }
        Ok(())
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
        user.admin = admin.unwrap_or(user.admin);
        user.all_projects = all_projects.unwrap_or(user.all_projects);
        let detail =
            format!("{}: admin {}, all projects {}", user.name, user.admin, user.all_projects);
        self.audit(&caller.author, "rights", detail);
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
        let mut user = self.user_or_new(&label("user", name)?);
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
        let path = rushes_ledger::DrivePath(lineage.names);
        self.audit(&caller.author, "grant", format!("{} in {path}: {level}", user.name));
        self.put_user(user);
        Ok(())
    }

    fn user_or_new(&self, name: &str) -> User {
        let new = || User { name: name.to_owned(), ..User::default() };
        self.tables.row(&keys::user(name)).unwrap_or_else(new)
    }

    fn put_user(&mut self, user: User) {
        let key = keys::user(&user.name);
        if self.tables.row(&key).as_ref() != Some(&user) {
            self.tables.put_row(&key, &user);
            self.announce(Audience::User(user.name.clone()), News::Rights(user));
        }
    }
}

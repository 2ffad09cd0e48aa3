//! Who an actor is, and what they may do.

use rushes_format::{MachineId, Role};

use crate::rows::Rows;
use crate::tree::{Lineage, Stored, Tree};
use crate::{
    Access, Actor, Author, FileId, Invitation, InvitationId, Member, Refusal, Tables, User, keys,
};

/// An enrolled machine, revoked, departed or neither.
pub fn member(tables: &impl Tables, machine: MachineId) -> Option<Member> {
    tables.row(&keys::member(machine)).or_else(|| tables.row(&keys::departed_member(machine)))
}

/// Every machine that was ever enrolled, but for those that have departed.
pub fn members(tables: &impl Tables) -> Vec<Member> {
    tables.all(keys::MEMBERS)
}

/// Used up or not. Asked before a join is proposed, so that a made-up secret writes nothing.
pub fn invitation(tables: &impl Tables, id: InvitationId) -> Option<Invitation> {
    tables.row(&keys::invitation(id))
}

/// The rights that `actor` has now, for filtering the feed with [`User::admits`].
pub fn rights(tables: &impl Tables, actor: &Actor) -> Result<User, Refusal> {
    Caller::identify(tables, actor).map(|caller| caller.user)
}

pub struct Caller {
    pub author: Author,
    pub user: User,
    pub office: Option<String>,
    pub role: Role,
    is_ephemeral: bool,
}

impl Caller {
    pub fn identify_as_user(tables: &impl Tables, actor: &Actor) -> Result<Self, Refusal> {
        let member = member(tables, actor.machine).filter(|member| member.revoked.is_none());
        let member = member.ok_or(Refusal::NotEnrolled)?;
        let is_hub = member.role == Role::Hub;
        let user = match actor.user.as_ref().filter(|_| is_hub).or(member.user.as_ref()) {
            Some(name) => tables.row(&keys::user(name)).ok_or(Refusal::Forbidden)?,
            // No user can have a slash in their name, so a machine is never taken for one.
            None => {
                let name = format!("{}/{}", member.role, member.name);
                User { name, admin: is_hub, ..User::default() }
            }
        };
        let author =
            Author { user: user.name.clone(), workstation: member.name, machine: member.id };
        let is_ephemeral = member.ephemeral.is_some();
        Ok(Self { author, user, office: member.office, role: member.role, is_ephemeral })
    }

    /// As [`Self::identify_as_user`], but an ephemeral machine is no admin: its token makes any number.
    pub fn identify(tables: &impl Tables, actor: &Actor) -> Result<Self, Refusal> {
        let mut caller = Self::identify_as_user(tables, actor)?;
        if caller.is_ephemeral {
            caller.user = caller.user.without_admin();
        }
        Ok(caller)
    }

    /// Whether it may see a file, which is in the trash or not, and the path that leads there.
    pub fn sees(&self, tables: &impl Tables, above: &Lineage, stored: &Stored) -> bool {
        self.may(Access::Viewer, above.project_of(&stored.entry))
            && (stored.is_live() || self.may(Access::Viewer, tables.project_of_stored(stored)))
    }

    pub fn may(&self, access: Access, project: FileId) -> bool {
        self.user.access(project) >= Some(access)
    }

    /// An outsider is not told that the project exists.
    pub fn require(&self, access: Access, project: FileId) -> Result<(), Refusal> {
        match self.user.access(project) {
            None => Err(Refusal::NotFound),
            Some(held) if held < access => Err(Refusal::Forbidden),
            Some(_) => Ok(()),
        }
    }

    /// Or a studio admin.
    pub fn require_store(&self) -> Result<(), Refusal> {
        if self.role == Role::Store { Ok(()) } else { self.require_admin() }
    }

    pub fn require_admin(&self) -> Result<(), Refusal> {
        if self.user.admin { Ok(()) } else { Err(Refusal::Forbidden) }
    }
}

impl User {
    /// An editor wherever they were an admin.
    pub fn without_admin(mut self) -> Self {
        self.all_projects |= std::mem::take(&mut self.admin);
        self.projects.values_mut().for_each(|it| *it = Access::Editor.min(*it));
        self
    }
}

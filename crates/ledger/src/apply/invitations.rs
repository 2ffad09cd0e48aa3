//! Making and withdrawing invitations. None outlasts the standing of whoever knows its secret.

use rushes_format::{MachineId, Role};
use serde::{Deserialize, Serialize};

use super::members::label;
use super::{Step, invalid};
use crate::access::{Caller, member, members};
use crate::rows::{Rows, RowsMut};
use crate::{
    Author, Invitation, InvitationId, Member, Refusal, Rules, TablesMut, User, is_same_label, keys,
};

/// An invitation of an earlier edition has none, so anyone may have made it.
#[derive(Serialize, Deserialize)]
struct Origin {
    user: String,
    machine: MachineId,
    /// The machine that had the name in [`Invitation::replace`].
    replaces: Option<MachineId>,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn invite(
        &mut self,
        caller: &Caller,
        asked: &Invitation,
        signed_in_from: Option<MachineId>,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        let is_hub =
            member(self.tables, caller.author.machine).is_some_and(|it| it.role == Role::Hub);
        let machine = signed_in_from.filter(|_| is_hub).unwrap_or(caller.author.machine);
        member(self.tables, machine)
            .filter(|it| it.revoked.is_none())
            .ok_or(Refusal::NotEnrolled)?;
        if self.tables.get(&keys::invitation(asked.id)).is_some() {
            return Ok(());
        }
        super::ephemeral::check_invitation(asked)?;
        let checked =
            |kind, text: &Option<String>| text.as_ref().map(|it| label(kind, it)).transpose();
        let Invitation { role, uses_left, expires, .. } = *asked;
        let replace = checked("machine", &asked.replace)?;
        let find = |name: &String| {
            self.named(name).filter(|old| old.role == role).ok_or_else(|| {
                invalid(format!("no {role} called {name} is enrolled, so none can be replaced"))
            })
        };
        let old = replace.as_ref().map(find).transpose()?;
        // The old machine may be revoked before the new one joins, as a stolen one is.
        let (office, user) = old.clone().map(|old| (old.office, old.user)).unwrap_or_default();
        let invitation = Invitation {
            office: checked("office", &asked.office)?.map(|it| it.to_ascii_lowercase()).or(office),
            user: checked("user", &asked.user)?.or(user),
            replace,
            ..asked.clone()
        };
        // From now on no applicant can take the name.
        if let Some(name) = invitation.user.as_ref().filter(|_| role == Role::Workstation) {
            let user = self.invited_user(name, old.as_ref())?;
            self.put_user(user);
        }

        let origin =
            Origin { user: caller.user.name.clone(), machine, replaces: old.map(|it| it.id) };
        self.tables.put_row(&keys::invitation(invitation.id), &invitation);
        self.tables.put_row(&keys::invitation_origin(invitation.id), &origin);
        let mut detail = format!("{uses_left} {role} until {expires}");
        detail.extend(invitation.user.iter().map(|user| format!(", for {user}")));
        detail.extend(invitation.office.iter().map(|office| format!(", in {office}")));
        detail.extend(invitation.admin.then_some(", as an admin"));
        detail.extend(invitation.all_projects.then_some(", with all projects"));
        detail.extend(invitation.ephemeral.map(|_| ", ephemeral"));
        self.audit(&caller.author, "invite", detail);
        Ok(())
    }

    /// The machine that was meant, or one that has replaced it, if it still has the name.
    pub(super) fn replaced_by(&self, invitation: &Invitation) -> Option<Member> {
        let named = self.named(invitation.replace.as_deref()?)?;
        let is_meant = match self.origin(invitation.id) {
            Some(origin) => {
                let predecessor = |it: &Member| member(self.tables, it.replaces?);
                std::iter::successors(Some(named.clone()), predecessor)
                    .any(|it| Some(it.id) == origin.replaces)
            }
            None => invitation
                .user
                .as_ref()
                .zip(named.user.as_ref())
                .is_none_or(|(a, b)| is_same_label(a, b)),
        };
        (is_meant && named.role == invitation.role).then_some(named)
    }

    pub(super) fn cancel_invitation(
        &mut self,
        caller: &Caller,
        id: InvitationId,
    ) -> Result<(), Refusal> {
        caller.require_admin()?;
        let invitation: Invitation =
            self.tables.row(&keys::invitation(id)).ok_or(Refusal::NotFound)?;
        self.withdraw(&caller.author, invitation.clone());
        if let Some(name) = invitation.user.filter(|_| self.rules >= Rules::Eighth) {
            self.forget_if_only_invited(&name);
        }
        Ok(())
    }

    /// One who has ever had a machine, has been given a right, or is still invited, stays.
    fn forget_if_only_invited(&mut self, name: &str) {
        let Some(user) = self.tables.row::<User>(&keys::user(name)) else { return };
        let is_theirs = |it: Option<String>| it.is_some_and(|it| is_same_label(&it, name));
        let mut invitations = self.tables.all::<Invitation>(keys::INVITATIONS).into_iter();
        let departed = self.tables.all::<Member>(keys::DEPARTED);
        if user == (User { name: user.name.clone(), ..User::default() })
            && !members(self.tables).into_iter().chain(departed).any(|it| is_theirs(it.user))
            && !invitations.any(|it| it.uses_left > 0 && is_theirs(it.user))
        {
            self.tables.delete(&keys::user(name));
        }
    }

    /// Those that it made, and the one that it joined with.
    pub(super) fn withdraw_invitations_of_machine(&mut self, by: &Author, machine: MachineId) {
        let joined_with: Option<InvitationId> = self.tables.row(&keys::joined_with(machine));
        self.withdraw_each(by, |invitation, origin| {
            Some(invitation.id) == joined_with || origin.is_none_or(|it| it.machine == machine)
        });
    }

    /// Those that `user` could no longer make, and those that would give a right that is turned off.
    pub(super) fn withdraw_invitations_of_user(
        &mut self,
        by: &Author,
        user: &User,
        admin: Option<bool>,
        all_projects: Option<bool>,
    ) {
        let (is_no_admin, is_confined) = (admin == Some(false), all_projects == Some(false));
        if !is_no_admin && !is_confined {
            return;
        }
        let machines =
            members(self.tables).into_iter().filter(|it| it.user.as_ref() == Some(&user.name));
        let joined_with: Vec<InvitationId> =
            machines.filter_map(|it| self.tables.row(&keys::joined_with(it.id))).collect();
        self.withdraw_each(by, |invitation, origin| {
            let is_theirs = joined_with.contains(&invitation.id)
                || invitation.user.as_ref().is_some_and(|it| is_same_label(it, &user.name));
            let gives =
                (is_no_admin && invitation.admin) || (is_confined && invitation.all_projects);
            let is_demoted = user.admin && is_no_admin;
            (is_theirs && gives) || (is_demoted && origin.is_none_or(|it| it.user == user.name))
        });
    }

    /// Expired ones too, as log time may yet be turned back.
    fn withdraw_each(
        &mut self,
        by: &Author,
        is_chosen: impl Fn(&Invitation, Option<Origin>) -> bool,
    ) {
        for invitation in self.tables.all::<Invitation>(keys::INVITATIONS) {
            if invitation.uses_left > 0 && is_chosen(&invitation, self.origin(invitation.id)) {
                self.withdraw(by, invitation);
            }
        }
    }

    fn withdraw(&mut self, by: &Author, invitation: Invitation) {
        if invitation.expires > self.now() {
            self.audit(by, "uninvite", format!("{} {}", invitation.uses_left, invitation.role));
        }
        self.tables
            .put_row(&keys::invitation(invitation.id), &Invitation { uses_left: 0, ..invitation });
    }

    fn origin(&self, id: InvitationId) -> Option<Origin> {
        self.tables.row(&keys::invitation_origin(id))
    }
}

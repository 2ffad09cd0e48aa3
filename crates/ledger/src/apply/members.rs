//! Enrolling and revoking machines.

use rushes_format::{MachineId, Role};

use super::{Step, invalid};
use crate::access::{Caller, member};
use crate::limits::{MAX_ADDRESS_BYTES, MAX_LABEL_BYTES, MAX_PUBLIC_KEY_BYTES};
use crate::rows::{Rows, RowsMut};
use crate::{
    Applicant, Audience, Author, Invitation, InvitationId, Member, News, Refusal, TablesMut, keys,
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

pub(super) fn author_of(member: &Member) -> Author {
    let user = member.user.clone().unwrap_or_else(|| format!("{}/{}", member.role, member.name));
    Author { user, workstation: member.name.clone(), machine: member.id }
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn found(&mut self, applicant: &Applicant) -> Result<Member, Refusal> {
        match self.tables.first::<Member>(keys::MEMBERS) {
            Some(_) => self.repeat(applicant).ok_or(invalid("the studio exists already")),
            None => {
                let member = self.new_member(applicant, Role::Hub)?;
                self.enrol(&member);
                self.skip_census();
                Ok(member)
            }
        }
    }

    pub(super) fn join(
        &mut self,
        id: InvitationId,
        applicant: &Applicant,
    ) -> Result<Member, Refusal> {
        let mut invitation: Invitation =
            self.tables.row(&keys::invitation(id)).ok_or(Refusal::BadInvitation)?;
        if let Some(member) = self.repeat(applicant).filter(|it| it.role == invitation.role) {
            return Ok(member);
        }
        if invitation.uses_left == 0 || invitation.expires <= self.now() {
            return Err(Refusal::BadInvitation);
        }
        let replaced = self.replaced_by(&invitation);
        let mut member = self.new_member(applicant, invitation.role)?;
        member.ephemeral = invitation.ephemeral;
        if member.ephemeral.is_some() {
            member.name = self.unused_name(&member);
        }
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
            member.user = Some(self.admit_user(&invitation, replaced.as_ref(), &member.name)?);
        }

        invitation.uses_left -= 1;
        self.tables.put_row(&keys::invitation(invitation.id), &invitation);
        // A farm's invitation outlasts any one of its nodes.
        if member.ephemeral.is_none() {
            self.tables.put_row(&keys::joined_with(member.id), &id);
        }
        if member.role == Role::Workstation {
            self.note_borrower(member.id, true);
        }
        match replaced {
            Some(old) if old.role == Role::Hub => {
                self.tables.delete(&keys::member_named(&old.name))
            }
            Some(old) => self.strike_off(&author_of(&member), old),
            None => {}
        }
        self.enrol(&member);
        Ok(member)
    }

    fn repeat(&self, applicant: &Applicant) -> Option<Member> {
        let id = self.tables.row(&keys::member_with_key(&applicant.public_key))?;
        member(self.tables, id).filter(|member| member.revoked.is_none())
    }

    pub(super) fn named(&self, name: &str) -> Option<Member> {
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
        self.audit(&author_of(member), "join", format!("{} {}", member.role, member.name));
        self.put_member(member.clone());
    }

    pub(super) fn put_member(&mut self, member: Member) {
        let [present, departed] = [keys::member(member.id), keys::departed_member(member.id)];
        let (now, before) =
            if member.departed.is_some() { (departed, present) } else { (present, departed) };
        if member.ephemeral.is_some() {
            self.tables.delete(&before);
        }
        self.tables.put_row(&now, &member);
        self.announce(Audience::Everyone, News::Member(Box::new(member)));
    }

    pub(super) fn revoke(&mut self, caller: &Caller, machine: MachineId) -> Result<(), Refusal> {
        caller.require_admin()?;
        let member = member(self.tables, machine).ok_or(Refusal::NotFound)?;
        if member.revoked.is_none() {
            self.strike_off(&caller.author, member);
        }
        self.revoke_lodgers(caller, machine);
        Ok(())
    }

    pub(super) fn sign_out(&mut self, caller: &Caller) -> Result<(), Refusal> {
        let key = keys::sign_outs(caller.author.machine);
        self.tables.put_row(&key, &(self.tables.row::<u64>(&key).unwrap_or_default() + 1));
        Ok(())
    }

    pub(super) fn strike_off(&mut self, by: &Author, member: Member) {
        self.audit(by, "revoke", format!("{} {}", member.role, member.name));
        self.withdraw_invitations_of_machine(by, member.id);
        if self.named(&member.name).is_some_and(|named| named.id == member.id) {
            self.tables.delete(&keys::member_named(&member.name));
            self.give_name_back(&member);
        }
        self.end_reservations_of(member.id);
        if member.ephemeral.is_some() {
            self.end_holds(member.id);
        }
        self.put_member(Member { revoked: Some(self.now()), departed: None, ..member });
    }

    /// A replica gives its name up when its replacement joins, and that one may never take over.
    fn give_name_back(&mut self, replacement: &Member) {
        let predecessor = |it: &Member| member(self.tables, it.replaces?);
        let old = std::iter::successors(predecessor(replacement), predecessor)
            .find(|it| it.revoked.is_none());
        if let Some(old) = old.filter(|it| self.named(&it.name).is_none()) {
            self.tables.put_row(&keys::member_named(&old.name), &old.id);
        }
    }

    pub(super) fn set_address(&mut self, caller: &Caller, address: &str) -> Result<(), Refusal> {
        check_address(address)?;
        let member = member(self.tables, caller.author.machine).ok_or(Refusal::NotEnrolled)?;
        if member.address.as_deref() != Some(address) {
            self.put_member(Member { address: Some(address.to_owned()), ..member });
        }
        Ok(())
    }
}

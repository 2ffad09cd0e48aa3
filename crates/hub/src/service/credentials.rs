//! Giving out credentials: certificates for newcomers and for members whose own are ageing, and
//! sign-in codes for the console.

use std::time::{Duration, Instant, SystemTime};

use rushes_format::{MachineId, Role};
use rushes_hub_api::join::{Admission, Application};
use rushes_hub_api::{HubError, Pass, SignInCode};
use rushes_ledger::{self as ledger, Actor, Applicant, Command, Member, Refusal, Reply};
use rushes_wire::{Authority, Certificate, Peer, PublicKey};

use super::Service;
use super::unrecorded::Wait;

const MAX_SIGN_IN_TERM: Duration = Duration::from_secs(24 * 60 * 60);

impl Service {
    pub(super) async fn admit(
        &self,
        id: MachineId,
        application: Application,
    ) -> Result<Box<Admission>, HubError> {
        let busy = |_| HubError::Unavailable("many machines are joining at once".into());
        let _slot = self.application_slots.try_acquire().map_err(busy)?;
        // Anybody can get this far, so nothing is logged on the strength of a guess.
        let invitation = application.secret.id();
        let view = self.replica.catch_up_applied().await?;
        // A lone replica's log time can lag behind its clock.
        let is_open = |it: &ledger::Invitation| it.expires.0 > self.replica.now_ms();
        let open = ledger::invitation(&view, invitation).filter(is_open);
        let open = open.filter(|_| application.is_signed_by_its_key());
        let open = open.ok_or(Refusal::BadInvitation)?;
        if application.user.is_some()
            && !application.may_be_for(&invitee(&view, &open, &application.name))
        {
            return Err(Refusal::Forbidden.into());
        }
        let wait = Wait::to_enrol(open.role);
        drop(view);
        let applicant = Applicant {
            id,
            name: application.name,
            address: Some(application.address),
            public_key: application.key.0.to_vec().into(),
        };
        let (_, Reply::Joined(member)) =
            self.commit(Command::Join { invitation, applicant }, wait).await?
        else {
            unreachable!("a join that is not refused makes a member");
        };
        tracing::info!(name = member.name, role = %member.role, "a machine has joined");
        let beacon = self.directory.beacon();
        let roster = beacon.borrow().roster_for(&peer_of(&member));
        Ok(Box::new(Admission {
            authority: self.authority.certificate().clone(),
            certificate: self.certify(&member)?,
            secrets: self.secrets.shared_with(member.role),
            roster: (*roster).clone(),
            member,
        }))
    }

    pub(super) async fn renew(&self, machine: MachineId) -> Result<Certificate, HubError> {
        let view = self.replica.catch_up_applied().await?;
        self.certify(&ledger::member(&view, machine).ok_or(Refusal::NotEnrolled)?)
    }

    /// `None` for a machine that was only replaced.
    pub(super) fn revoked_at(&self, machine: MachineId) -> Option<ledger::Time> {
        let view = self.replica.applied_view();
        let time = ledger::member(&view, machine)?.revoked?;
        let took_its_place = |it: &Member| it.replaces == Some(machine) && it.joined == time;
        (!ledger::members(&view).iter().any(took_its_place)).then_some(time)
    }

    pub(super) async fn sign_in_code(
        &self,
        asker: &Peer,
        user: Option<String>,
        term: Duration,
    ) -> Result<String, HubError> {
        if term > MAX_SIGN_IN_TERM {
            return Err(Refusal::Invalid("a sign-in code may last a day at most".into()).into());
        }
        let actor = Actor { machine: asker.id, user };
        let rights =
            match (ledger::rights(&self.replica.catch_up_applied().await?, &actor), &actor.user) {
                (Err(Refusal::Forbidden), Some(name)) => {
                    Err(Refusal::Invalid(format!("nobody is called {name}; check the spelling")))
                }
                (rights, _) => rights,
            }?;
        let member = ledger::member(&self.replica.applied_view(), asker.id);
        // A browser has all the rights of its user, who may be an admin.
        if member.is_some_and(|it| it.ephemeral.is_some()) {
            return Err(Refusal::Invalid("an ephemeral node cannot sign in".into()).into());
        }
        let user = match asker.role {
            Role::Hub => actor.user,
            Role::Workstation => Some(rights.name),
            Role::Store => return Err(Refusal::Forbidden.into()),
        };
        self.require_lead()?;
        let (view, query) = (self.replica.applied_view(), ledger::Query::SignOuts(asker.id));
        let ledger::Answer::SignOuts(sign_outs) = ledger::query(&view, &asker.id.into(), &query)?
        else {
            unreachable!("a query has the answer of its name");
        };
        let pass = Pass { user, machine: asker.id, sign_outs };
        Ok(self.codes.issue(Instant::now(), pass, term).to_string())
    }

    pub(super) fn redeem(&self, asker: &Peer, code: SignInCode) -> Result<Option<Pass>, HubError> {
        if asker.role != Role::Hub {
            return Err(Refusal::Forbidden.into());
        }
        self.require_lead()?;
        Ok(self.codes.redeem(Instant::now(), code))
    }

    fn certify(&self, member: &Member) -> Result<Certificate, HubError> {
        let key = member.public_key[..].try_into().ok().filter(|_| member.revoked.is_none());
        let key = PublicKey(key.ok_or(Refusal::NotEnrolled)?);
        // One slow clock, even the leader's, must not make certificates that have expired already.
        let agreed = SystemTime::UNIX_EPOCH + Duration::from_millis(self.replica.now_ms());
        let expires = agreed.max(SystemTime::now()) + Authority::CERTIFICATE_LIFE;
        let signed = self.authority.sign(&peer_of(member), &key, expires);
        signed.map_err(|error| HubError::Failed(error.to_string()))
    }
}

/// The user of a workstation that joins with this invitation, under this name.
fn invitee(view: &impl ledger::Tables, invitation: &ledger::Invitation, name: &str) -> String {
    let is_replaced = |it: &Member| {
        let replaced = invitation.replace.as_ref();
        it.revoked.is_none() && replaced.is_some_and(|name| ledger::is_same_label(name, &it.name))
    };
    let replaced = || ledger::members(view).into_iter().find(is_replaced)?.user;
    invitation.user.clone().or_else(replaced).unwrap_or_else(|| name.into())
}

/// What a member's certificate says.
pub(super) fn peer_of(member: &Member) -> Peer {
    Peer {
        id: member.id,
        role: member.role,
        name: member.name.clone(),
        office: member.office.clone().unwrap_or_default(),
    }
}

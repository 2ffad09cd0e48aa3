//! An invitation as one pasteable word: where the hub is, how to recognise it, and a secret.

use std::fmt;
use std::str::FromStr;

use rushes_format::Role;
use rushes_ledger::InvitationId;
use rushes_wire::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::pasteable::{self, PasteError};
use crate::{Enrolment, Roster};

const PREFIX: &str = "rushes1-";
const ROLES: [Role; 3] = [Role::Hub, Role::Store, Role::Workstation];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// Only for choosing defaults. The hub goes by its own record of the invitation.
    pub role: Role,
    pub authority: Fingerprint,
    pub secret: InvitationSecret,
    pub hubs: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationSecret(#[serde(with = "serde_bytes")] pub [u8; 16]);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the token is not a usable invitation: {0}")]
pub struct TokenError(pub PasteError);

impl InvitationSecret {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn id(&self) -> InvitationId {
        InvitationId(blake3::derive_key("rushes invitation 1", &self.0))
    }
}

impl fmt::Debug for InvitationSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("InvitationSecret(..)")
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = ROLES.iter().position(|role| *role == self.role).expect("every role is listed");
        let hubs = self.hubs.join(",");
        let body = [&[role as u8][..], &self.authority.0, &self.secret.0, hubs.as_bytes()].concat();
        f.write_str(&pasteable::encode(PREFIX, &body))
    }
}

impl FromStr for Token {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let body = pasteable::decode(PREFIX, text).map_err(TokenError)?;
        Self::from_bytes(&body).ok_or(TokenError(PasteError::Damaged))
    }
}

impl Token {
    /// For an invitation to the studio that `inviter` belongs to.
    pub fn new(inviter: &Enrolment, roster: &Roster, role: Role, secret: InvitationSecret) -> Self {
        let authority = inviter.credentials.authority.fingerprint();
        Self { role, authority, secret, hubs: inviter.hub_addresses(roster) }
    }

    fn from_bytes(body: &[u8]) -> Option<Self> {
        let (role, rest) = body.split_first()?;
        let (authority, rest) = rest.split_first_chunk()?;
        let (secret, hubs) = rest.split_first_chunk()?;
        let hubs = str::from_utf8(hubs).ok().filter(|hubs| !hubs.contains(char::is_control))?;
        Some(Self {
            role: *ROLES.get(usize::from(*role))?,
            authority: Fingerprint(*authority),
            secret: InvitationSecret(*secret),
            hubs: hubs.split(',').map(String::from).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn token() -> Token {
        Token {
            role: Role::Workstation,
            authority: Fingerprint([7; 32]),
            secret: InvitationSecret([9; 16]),
            hubs: vec!["hub-1.example:7700".into(), "[fd00::2]:7700".into()],
        }
    }

    #[test]
    fn a_token_survives_being_pasted() {
        let text = token().to_string();
        let (first, second) = text.split_at(70);
        for pasted in [
            text.clone(),
            text.to_uppercase(),
            format!("\u{feff}{text}\r\n"),
            format!("“{first}\r\n  {second}”"),
        ] {
            assert_eq!(pasted.parse(), Ok(token()));
        }
    }

    #[test]
    fn a_damaged_token_is_named_as_such() {
        let text = token().to_string();
        for length in PREFIX.len()..text.len() {
            assert_eq!(text[..length].parse::<Token>(), Err(TokenError(PasteError::Damaged)));
        }
        assert_eq!("hunter2".parse::<Token>(), Err(TokenError(PasteError::WrongKind(PREFIX))));
    }
}

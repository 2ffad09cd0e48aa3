//! An invitation as one pasteable word: where the hub is, how to recognise it, and a secret.
//!
//! After the prefix it is base 32 of `role, fingerprint, secret, addresses, checksum`, so it
//! survives changes of letter case and the line breaks that mail adds.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_NOPAD;
use rushes_format::Role;
use rushes_ledger::InvitationId;
use rushes_wire::Fingerprint;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "rushes1-";
const CHECKSUM_BYTES: usize = 4;
const MAX_TOKEN_BYTES: usize = 8192;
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
pub enum TokenError {
    #[error(
        "this is not an invitation, which starts with `{PREFIX}`; get one with `rushes invite`"
    )]
    NotAToken,
    #[error("the invitation is cut short or mistyped; copy all of it again")]
    Damaged,
}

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

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash is longer")
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = ROLES.iter().position(|role| *role == self.role).expect("every role is listed");
        let hubs = self.hubs.join(",");
        let mut body =
            [&[role as u8][..], &self.authority.0, &self.secret.0, hubs.as_bytes()].concat();
        body.extend(checksum(&body));
        write!(f, "{PREFIX}{}", BASE32_NOPAD.encode(&body).to_ascii_lowercase())
    }
}

impl FromStr for Token {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        if text.len() > MAX_TOKEN_BYTES {
            return Err(TokenError::NotAToken);
        }
        let is_wrapping = |c: char| c.is_whitespace() || "\u{feff}\u{200b}\"'`“”‘’<>".contains(c);
        let text = text.replace(is_wrapping, "").to_ascii_lowercase();
        let encoded = text.strip_prefix(PREFIX).ok_or(TokenError::NotAToken)?;
        let bytes = BASE32_NOPAD.decode(encoded.to_ascii_uppercase().as_bytes());
        bytes.ok().as_deref().and_then(Self::from_bytes).ok_or(TokenError::Damaged)
    }
}

impl Token {
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, _) = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum)?;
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
            assert_eq!(text[..length].parse::<Token>(), Err(TokenError::Damaged));
        }
        assert_eq!("hunter2".parse::<Token>(), Err(TokenError::NotAToken));
    }
}

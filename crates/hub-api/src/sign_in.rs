//! Codes that sign a browser in to the console. Any replica can issue one, and any can check it.

use rushes_format::{MachineId, codec};
use rushes_ledger::Time;
use rushes_wire::Authority;
use serde::{Deserialize, Serialize};

use crate::pasteable::{self, PasteError};

const PREFIX: &str = "console1-";

/// What a code vouches for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Whose rights the browser gets. `None` is the hub's own, which are all of them.
    pub user: Option<String>,
    /// The machine that asked for the code. Revoking it signs the browser out.
    pub machine: MachineId,
    pub expires: Time,
    /// Random, so that a console can take each code only once.
    pub serial: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignInError {
    #[error("That is not a sign-in code: {0}.")]
    Unreadable(#[from] PasteError),
    #[error("That code is not from this studio.")]
    Foreign,
    #[error("That code has expired or has been used.")]
    Spent,
}

pub struct SignInKey([u8; 32]);

impl SignInKey {
    pub fn of(authority: &Authority) -> Self {
        Self(authority.derive_key("rushes console sign-in 1"))
    }

    pub fn issue(&self, pass: &Pass) -> String {
        let record = codec::encode(pass);
        let proof = blake3::keyed_hash(&self.0, &record);
        pasteable::encode(PREFIX, &[proof.as_bytes(), record.as_slice()].concat())
    }

    pub fn check(&self, code: &str, now: Time) -> Result<Pass, SignInError> {
        let body = pasteable::decode(PREFIX, code)?;
        let (proof, record) = body.split_first_chunk().ok_or(PasteError::Damaged)?;
        // Comparing a `Hash` takes constant time.
        if blake3::keyed_hash(&self.0, record) != *proof {
            return Err(SignInError::Foreign);
        }
        let pass: Pass = codec::decode(record).map_err(|_| PasteError::Damaged)?;
        if pass.expires < now { Err(SignInError::Spent) } else { Ok(pass) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_works_only_in_its_studio_and_its_time() {
        let key = || SignInKey::of(&Authority::generate().unwrap());
        let (ours, theirs) = (key(), key());
        let pass = Pass { user: None, machine: MachineId(1), expires: Time(100), serial: 7 };
        let code = ours.issue(&pass);
        assert_eq!(ours.check(&code, Time(100)), Ok(pass));
        assert_eq!(ours.check(&code, Time(101)), Err(SignInError::Spent));
        assert_eq!(theirs.check(&code, Time(100)), Err(SignInError::Foreign));
    }
}

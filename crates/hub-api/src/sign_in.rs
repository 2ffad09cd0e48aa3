//! Codes that sign a browser in to the console. Only the replica that made one knows it.

use std::fmt;
use std::str::FromStr;

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::pasteable::{self, PasteError};

const PREFIX: &str = "console1-";

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignInCode(#[serde(with = "serde_bytes")] [u8; 20]);

/// What a code is exchanged for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Whose rights the browser gets. `None` is the hub's own, which are all of them.
    pub user: Option<String>,
    /// The machine that asked for the code. Revoking it signs the browser out.
    pub machine: MachineId,
    /// That machine's count at the time. A further one does the same.
    pub sign_outs: u64,
}

impl SignInCode {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// `console` is its address, as someone typed it.
    pub fn link(console: &str, code: &str) -> String {
        format!("{}/sign-in?code={code}", console.trim().trim_end_matches('/'))
    }
}

impl fmt::Debug for SignInCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SignInCode(..)")
    }
}

impl fmt::Display for SignInCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&pasteable::encode(PREFIX, &self.0))
    }
}

impl FromStr for SignInCode {
    type Err = PasteError;

    fn from_str(text: &str) -> Result<Self, PasteError> {
        pasteable::decode(PREFIX, text)?.try_into().map(Self).map_err(|_| PasteError::Damaged)
    }
}

//! Why a request to the bucket came to nothing. None of these says anything about what the bucket
//! holds: a block is damaged only once the bucket has given wrong bytes, or said that it has none.

use std::{fmt, io};

use object_store::RetryError;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

const MAX_CAUSE_CHARS: usize = 400;
const IN_COLD_STORAGE: &str = "the object is in cold storage, and must be brought back";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct Hindrance {
    pub kind: HindranceKind,
    pub cause: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HindranceKind {
    /// It said no, and will until somebody acts: wrong keys, a policy, cold storage, a full disk.
    Refused,
    /// It asked for patience, or took too long.
    Slow,
    /// It could not be reached, or gave an error that means neither.
    Unknown,
}

impl Hindrance {
    pub(crate) fn silence() -> Self {
        Self { kind: HindranceKind::Slow, cause: "it does not answer".into() }
    }

    /// New keys or a new policy take some seconds to reach all of a service. Cold storage takes hours.
    pub(crate) fn is_refusal_that_may_pass(&self) -> bool {
        self.kind == HindranceKind::Refused && !self.cause.ends_with(IN_COLD_STORAGE)
    }

    pub(crate) fn of(error: &anyhow::Error) -> Self {
        if let Some(known) = error.downcast_ref::<Self>() {
            return known.clone();
        }
        let of_s3 = error.chain().find_map(|cause| {
            let answer = cause.downcast_ref::<RetryError>()?;
            Some(of_answer(answer.status()?.as_u16(), answer.body().unwrap_or_default()))
        });
        let (kind, cause) = of_s3.unwrap_or_else(|| {
            let kind = error.downcast_ref().and_then(HindranceKind::of_call);
            (kind.unwrap_or(HindranceKind::Unknown), error.root_cause().to_string())
        });
        let cause = cause.chars().filter(|it| !it.is_control()).take(MAX_CAUSE_CHARS).collect();
        Self { kind, cause }
    }
}

impl HindranceKind {
    /// For a folder. `None` for an error that can mean damage.
    pub(crate) fn of_call(error: &io::Error) -> Option<Self> {
        Some(match Errno::from_io_error(error)? {
            Errno::ACCESS | Errno::PERM | Errno::ROFS | Errno::NOSPC | Errno::DQUOT => {
                Self::Refused
            }
            Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN | Errno::TIMEDOUT => {
                Self::Slow
            }
            Errno::STALE | Errno::NOTCONN | Errno::HOSTDOWN => Self::Unknown,
            _ => return None,
        })
    }
}

fn of_answer(status: u16, body: &str) -> (HindranceKind, String) {
    let field = |name| Some(body.split_once(name)?.1.split_once('<')?.0);
    let code = field("<Code>").unwrap_or_default();
    let kind = match (status, code) {
        (408 | 429 | 503 | 504, _)
        | (_, "RequestTimeout" | "Throttling" | "ThrottlingException") => HindranceKind::Slow,
        // The request was spoilt on its way.
        (_, "IncompleteBody" | "BadDigest" | "XAmzContentSHA256Mismatch") => HindranceKind::Unknown,
        (300..=408 | 410..=499 | 501 | 507, _) => HindranceKind::Refused,
        _ => HindranceKind::Unknown,
    };
    let message = match code {
        "InvalidObjectState" => Some(IN_COLD_STORAGE),
        _ => field("<Message>"),
    };
    let answer = format!("HTTP {status} {code}").trim_end().to_owned();
    (kind, message.map_or(answer.clone(), |message| format!("{answer}: {message}")))
}

impl fmt::Display for Hindrance {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.kind {
            HindranceKind::Refused => write!(f, "it refuses ({})", self.cause),
            HindranceKind::Slow => write!(f, "it is slow ({})", self.cause),
            HindranceKind::Unknown => f.write_str(&self.cause),
        }
    }
}

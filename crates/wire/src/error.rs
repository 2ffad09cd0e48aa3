//! Why a connection or a call failed.

use std::io;

use rustls::CertificateError;

pub type Result<T> = std::result::Result<T, Error>;

/// Cheap to clone, because one broken connection fails all of its calls.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("cannot reach {address}: {cause}")]
    Unreachable { address: String, cause: String },
    #[error(
        "small packets reach {address} and come back, but full-sized ones are lost; check the MTU \
         of this machine, of that one, and of any VPN between them"
    )]
    LargePacketsLost { address: String },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: String },
    #[error("the connection ended: {0}")]
    Lost(String),
    /// This side will not talk to the other.
    #[error("{0}")]
    Untrusted(String),
    /// The other side will not talk to this one. Trying again does not help.
    #[error("refused: {0}")]
    Refused(String),
    /// It says nothing of this machine, and passes once both are upgraded.
    #[error("the other machine does not offer this service; check its address and release")]
    NotOffered,
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("a {part} of {bytes} bytes is over the limit of {limit} for {protocol}")]
    TooLarge { protocol: &'static str, part: &'static str, bytes: usize, limit: usize },
    #[error("too many messages are waiting on this connection; the other machine may be stalled")]
    Busy,
    #[error("the call has no more replies")]
    Ended,
    #[error("the caller cancelled the call")]
    Cancelled,
    #[error("unusable certificate or key: {0}")]
    Certificate(String),
}

impl Error {
    pub(crate) fn certificate(cause: impl ToString) -> Self {
        Self::Certificate(cause.to_string())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use rustls::AlertDescription::*;
        use rustls::Error::{AlertReceived, InvalidCertificate};

        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(InvalidCertificate(CertificateError::ExpiredContext { .. })) => Self::Untrusted(
                "the other machine's certificate has expired; check both clocks".into(),
            ),
            Some(InvalidCertificate(cause)) => Self::Untrusted(format!(
                "the other machine is not enrolled in this studio ({cause}); check the address"
            )),
            Some(AlertReceived(CertificateExpired)) => Self::Refused(
                "this machine's certificate has expired; check the clocks, or `rushes join` again"
                    .into(),
            ),
            Some(AlertReceived(NoApplicationProtocol)) => Self::NotOffered,
            // Other alerts, such as the one for a record damaged on the way, judge no certificate.
            Some(AlertReceived(
                alert @ (BadCertificate
                | CertificateUnknown
                | DecryptError
                | UnknownCA
                | UnsupportedCertificate),
            )) => Self::Refused(format!(
                "the other machine does not accept this one's certificate ({alert:?}); \
                 enrol with `rushes join`"
            )),
            _ if error.kind() == io::ErrorKind::UnexpectedEof => {
                Self::Lost("the other machine closed it".into())
            }
            _ => Self::Lost(error.to_string()),
        }
    }
}

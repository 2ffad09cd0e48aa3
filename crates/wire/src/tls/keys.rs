//! Seals and opens the records of TLS 1.3 (RFC 8446, section 5), once the handshake is over. No I/O.
//!
//! rustls would copy each byte twice on its way in or out. Here a block is sealed from where it
//! lies, and a record is opened where it was received. rustls still derives every key.

use std::ops::Range;

use rushes_format::gcm::{Gcm, NONCE_BYTES, TAG_BYTES};
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets,
    InvalidMessage, PeerMisbehaved,
};

use crate::tls::TlsResult;

const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 1 << 14;
pub(crate) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CONTENT_BYTES + 256;
/// Every sealed record poses as application data of TLS 1.2.
const HEADER_START: [u8; 3] = [23, 3, 3];
/// At most 16 GiB, a sixteenth of what AES-GCM is safe for.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 50 } else { 1 << 20 };
/// Records that bring no data would otherwise keep a thread from its other connections.
const MAX_EMPTY_RECORDS_IN_A_ROW: u32 = 32;

const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
/// It asks the other end to update its key too.
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];
const CLOSE_NOTIFY: &[u8] = &[1, 0];

/// The length of the record that `bytes` begin with, if all of it is there.
pub(crate) fn first_record_bytes(bytes: &[u8]) -> TlsResult<Option<usize>> {
    let Some(&[kind, _, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
    match (kind.into(), HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))) {
        (ContentType::Unknown(_), _) => Err(InvalidMessage::InvalidContentType.into()),
        (_, length @ ..=MAX_RECORD_BYTES) => Ok((length <= bytes.len()).then_some(length)),
        _ => Err(Error::PeerSentOversizedRecord),
    }
}

/// A key, and the number of its first record.
type Secret = (u64, ConnectionTrafficSecrets);

/// rustls's key schedule, at either end.
trait Schedule: Send + Sync {
    fn next_to_seal(&mut self) -> TlsResult<Secret>;
    fn next_to_open(&mut self) -> TlsResult<Secret>;
}

impl<End: Send + Sync> Schedule for KernelConnection<End> {
    fn next_to_seal(&mut self) -> TlsResult<Secret> {
        self.update_tx_secret()
    }

    fn next_to_open(&mut self) -> TlsResult<Secret> {
        self.update_rx_secret()
    }
}

/// One direction's key.
struct Key {
    cipher: Gcm,
    iv: Iv,
    next_record: u64,
}

impl Key {
    fn new((next_record, secret): Secret) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secret else {
            unreachable!("no other cipher is offered or accepted")
        };
        Self { cipher: Gcm::new(key.as_ref()), iv, next_record }
    }

    /// The only source of nonces, so none is used twice.
    fn take_nonce(&mut self) -> [u8; NONCE_BYTES] {
        let nonce = cipher::Nonce::new(&self.iv, self.next_record);
        self.next_record = self.next_record.strict_add(1);
        nonce.0
    }

    fn seal(&mut self, kind: ContentType, content: &[u8], out: &mut Vec<u8>) {
        let ([a, b, c], [high, low]) =
            (HEADER_START, ((content.len() + 1 + TAG_BYTES) as u16).to_be_bytes());
        let (header, nonce) = ([a, b, c, high, low], self.take_nonce());
        out.extend(header);
        self.cipher.seal(nonce, &header, [content, &[kind.into()]], out);
    }

    fn open<'a>(&mut self, record: &'a mut [u8]) -> TlsResult<(ContentType, &'a [u8])> {
        let ((header, sealed), nonce) = (record.split_at_mut(HEADER_BYTES), self.take_nonce());
        let out = self.cipher.open_in_place(nonce, header, sealed).or(Err(Error::DecryptError))?;
        if out.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        // The content is followed by its type, and then by any number of zeros.
        match out.iter().rposition(|byte| *byte != 0) {
            Some(end) if header.starts_with(&HEADER_START) => Ok((out[end].into(), &out[..end])),
            _ => Err(PeerMisbehaved::IllegalTlsInnerPlaintext.into()),
        }
    }
}

pub(crate) struct Keys {
    schedule: Box<dyn Schedule>,
    sealing: Key,
    opening: Key,
    owes_update: bool,
    empty_records_in_a_row: u32,
}

impl Keys {
    pub fn new<End: Send + Sync + 'static>(
        (secrets, schedule): (ExtractedSecrets, KernelConnection<End>),
    ) -> Self {
        Self {
            schedule: Box::new(schedule),
            sealing: Key::new(secrets.tx),
            opening: Key::new(secrets.rx),
            owes_update: false,
            empty_records_in_a_row: 0,
        }
    }

    /// Appends the records that carry `content`.
    pub fn seal(&mut self, kind: ContentType, content: &[u8], out: &mut Vec<u8>) -> TlsResult<()> {
        for content in content.chunks(MAX_CONTENT_BYTES) {
            if std::mem::take(&mut self.owes_update) || self.sealing.next_record >= RECORDS_PER_KEY
            {
                self.sealing.seal(ContentType::Handshake, KEY_UPDATE, out);
                self.sealing = Key::new(self.schedule.next_to_seal()?);
            }
            self.sealing.seal(kind, content, out);
        }
        Ok(())
    }

    pub fn seal_end(&mut self, out: &mut Vec<u8>) -> TlsResult<()> {
        self.seal(ContentType::Alert, CLOSE_NOTIFY, out)
    }

    /// Opens the next record where it lies. Returns where in it the data then is, or `None` at the
    /// stream's end. After that, or an error, it must not be called again.
    pub fn open(&mut self, record: &mut [u8]) -> TlsResult<Option<Range<usize>>> {
        let data_bytes = match self.opening.open(record)? {
            (ContentType::ApplicationData, data) => data.len(),
            (ContentType::Handshake, update @ (KEY_UPDATE | KEY_UPDATE_REQUEST)) => {
                self.owes_update |= update == KEY_UPDATE_REQUEST;
                self.opening = Key::new(self.schedule.next_to_open()?);
                0
            }
            (ContentType::Alert, &[_level, alert]) => match alert.into() {
                AlertDescription::CloseNotify => return Ok(None),
                alert => return Err(Error::AlertReceived(alert)),
            },
            // No server of a studio sends tickets, or asks for a certificate later.
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        };
        self.empty_records_in_a_row =
            if data_bytes > 0 { 0 } else { self.empty_records_in_a_row + 1 };
        if self.empty_records_in_a_row > MAX_EMPTY_RECORDS_IN_A_ROW {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        Ok(Some(HEADER_BYTES..HEADER_BYTES + data_bytes))
    }
}

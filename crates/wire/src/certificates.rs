//! The studio's certificate authority, machine keys, and what a certificate says.

use std::fmt;
use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    PKCS_ED25519,
};
use rushes_format::{MachineId, Role};
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{AttributeTypeAndValue, X509Certificate};

use crate::{Credentials, Error, Peer, Result};

/// Every machine's certificate carries this one host name. Machines change address, so callers
/// check the [`Peer`] in the certificate instead.
pub(crate) const SERVER_NAME: &str = "machine.rushes.invalid";

/// An X.509 certificate in DER.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate(#[serde(with = "serde_bytes")] pub Vec<u8>);

/// The BLAKE3 hash of a certificate. An invitation carries the authority's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// An Ed25519 private key in PKCS #8.
#[derive(Clone, Serialize, Deserialize)]
pub struct MachineKey(#[serde(with = "serde_bytes")] pub(crate) Vec<u8>);

/// An Ed25519 public key. It is all that the authority takes from an applicant, who therefore
/// cannot choose its own name, role or powers as it could in a signing request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// Signs the certificates of one studio. Only hub replicas hold it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Authority {
    certificate: Certificate,
    key: MachineKey,
}

impl Authority {
    /// How long a machine's certificate lasts.
    pub const CERTIFICATE_LIFE: Duration = Duration::from_secs(365 * 24 * 60 * 60);

    pub fn generate() -> Result<Self> {
        let key = MachineKey::generate()?;
        let signed = authority_params().self_signed(&key.pair()?).map_err(Error::certificate)?;
        Ok(Self { certificate: Certificate(signed.der().to_vec()), key })
    }

    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Whether its key is, to the last bit, the one that its certificate is for. Other keys are
    /// derived from those bits.
    pub fn is_sound(&self) -> bool {
        let Ok(parsed) = parse(&self.certificate.0) else { return false };
        let public = &*parsed.public_key().subject_public_key.data;
        let encoded =
            Ed25519KeyPair::from_pkcs8(&self.key.0).ok().and_then(|it| it.to_pkcs8().ok());
        self.key.public().is_ok_and(|it| it.0 == public)
            && encoded.is_some_and(|it| it.as_ref() == self.key.0)
    }

    /// A secret that only this studio's hub replicas can compute, one for each `purpose`.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.key.0)
    }

    /// Certifies that the holder of `key` is `peer`. The certificate is valid from long ago, so
    /// that a machine with a slow clock still accepts it.
    pub fn sign(&self, peer: &Peer, key: &PublicKey, expires: SystemTime) -> Result<Certificate> {
        let mut params =
            CertificateParams::new([SERVER_NAME.into()]).map_err(Error::certificate)?;
        params.not_before = SystemTime::UNIX_EPOCH.into();
        params.not_after = expires.into();
        params.distinguished_name = DistinguishedName::new();
        let subject = &mut params.distinguished_name;
        subject.push(DnType::CommonName, peer.id.to_string());
        subject.push(DnType::OrganizationName, peer.role.to_string());
        subject.push(DnType::OrganizationalUnitName, peer.name.as_str());
        if !peer.office.is_empty() {
            subject.push(DnType::LocalityName, peer.office.as_str());
        }
        let issuer = Issuer::new(authority_params(), self.key.pair()?);
        let signed = params.signed_by(key, &issuer).map_err(Error::certificate)?;
        Ok(Certificate(signed.der().to_vec()))
    }

    /// For [`crate::Identity::is_vouched_for`]. `message` must start with a label of its own.
    pub fn vouch_for(&self, message: &[u8]) -> Result<Vec<u8>> {
        self.key.sign(message)
    }

    /// Makes a key and a certificate at once, for a machine that holds the authority itself.
    pub fn issue(&self, peer: &Peer) -> Result<Credentials> {
        let key = MachineKey::generate()?;
        let expires = SystemTime::now() + Self::CERTIFICATE_LIFE;
        let certificate = self.sign(peer, &key.public()?, expires)?;
        Ok(Credentials { authority: self.certificate.clone(), certificate, key })
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Rushes studio");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}

impl MachineKey {
    pub fn generate() -> Result<Self> {
        let pair = KeyPair::generate_for(&PKCS_ED25519).map_err(Error::certificate)?;
        Ok(Self(pair.serialize_der()))
    }

    pub fn public(&self) -> Result<PublicKey> {
        self.pair()?.public_key_raw().try_into().map(PublicKey).map_err(Error::certificate)
    }

    /// Proves possession of this key outside TLS. `message` must start with a label of its own.
    pub fn sign(&self, message: &[u8]) -> Result<Vec<u8>> {
        rcgen::SigningKey::sign(&self.pair()?, message).map_err(Error::certificate)
    }

    fn pair(&self) -> Result<KeyPair> {
        KeyPair::try_from(self.0.as_slice()).map_err(Error::certificate)
    }
}

impl PublicKey {
    pub fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature).is_ok()
    }
}

impl rcgen::PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl Certificate {
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.0)
    }

    pub(crate) fn key(&self) -> Result<PublicKey> {
        let parsed = parse(&self.0)?;
        let key = &*parsed.public_key().subject_public_key.data;
        key.try_into().map(PublicKey).map_err(Error::certificate)
    }

    pub fn expires(&self) -> Result<SystemTime> {
        Ok(parse(&self.0)?.validity().not_after.to_datetime().into())
    }
}

impl Fingerprint {
    pub(crate) fn of(certificate: &[u8]) -> Self {
        Self(blake3::hash(certificate).into())
    }
}

/// Reads the subject of a certificate whose signature the caller has checked.
pub(crate) fn subject(certificate: &[u8]) -> Result<Peer> {
    fn text<'a>(mut values: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>) -> &'a str {
        values.next().and_then(|value| value.as_str().ok()).unwrap_or_default()
    }

    let parsed = parse(certificate)?;
    let subject = parsed.subject();
    let id = u64::from_str_radix(text(subject.iter_common_name()), 16)
        .map_err(|_| Error::certificate("it names no machine"))?;
    let role = [Role::Hub, Role::Store, Role::Workstation]
        .into_iter()
        .find(|role| role.to_string() == text(subject.iter_organization()))
        .ok_or_else(|| Error::certificate("it names no role"))?;
    Ok(Peer {
        id: MachineId(id),
        role,
        name: text(subject.iter_organizational_unit()).into(),
        office: text(subject.iter_locality()).into(),
    })
}

fn parse(certificate: &[u8]) -> Result<X509Certificate<'_>> {
    Ok(x509_parser::parse_x509_certificate(certificate).map_err(Error::certificate)?.1)
}

/// Keys must never reach a log.
impl fmt::Debug for MachineKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MachineKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestStudio;

    #[test]
    fn h86_any_flipped_bit_of_the_authoritys_key_is_noticed() {
        let sound = Authority::generate().unwrap();
        assert!(sound.is_sound());
        for bit in 0..8 * sound.key.0.len() {
            let mut rotten = sound.clone();
            rotten.key.0[bit / 8] ^= 1 << (bit % 8);
            assert!(!rotten.is_sound(), "{bit}");
        }
    }

    #[test]
    fn a_clock_that_was_reset_finds_a_certificate_valid_already() {
        let studio = TestStudio::new();
        let certificate = studio.authority().issue(studio.hub().peer()).unwrap().certificate;
        assert_eq!(parse(&certificate.0).unwrap().validity().not_before.timestamp(), 0);
    }
}

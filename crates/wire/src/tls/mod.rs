//! TLS settings: version 1.3 only, one cipher, one key exchange, and the studio's authority as
//! the only root of trust.

pub(crate) mod handshake;
pub(crate) mod keys;
pub(crate) mod records;

use std::sync::{Arc, LazyLock};
use std::time::SystemTime;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore,
    ServerConfig, SignatureScheme, WantsVerifier,
};

use crate::full_packets::PaddedCertificate;
use crate::{Credentials, Error, Fingerprint, Result};

/// Blocks are already sealed with AES-256, so the link uses the cheaper AES-128.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

const VERSIONS: &[&rustls::SupportedProtocolVersion] = &[&rustls::version::TLS13];

/// One certificate's settings for both ends. Sessions are never resumed, so every connection
/// checks a current certificate.
pub(crate) struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: ServerConfig,
    pub expires: SystemTime,
}

impl Tls {
    pub fn new(credentials: &Credentials) -> Result<Self> {
        let authority = CertificateDer::from(credentials.authority.0.clone());
        let roots = trust(&authority).map_err(Error::certificate)?;
        // The authority rides along for applicants, who know only its fingerprint.
        let chain = vec![credentials.certificate.0.clone().into(), authority];
        let key = || PrivatePkcs8KeyDer::from(credentials.key.0.clone()).into();

        let mut client = client_builder()
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain[..1].to_vec(), key())
            .map_err(Error::certificate)?;
        client.resumption = Resumption::disabled();
        client.enable_secret_extraction = true;

        // A caller without a certificate gets past the handshake, and no further unless it
        // asked for a protocol that is served to applicants.
        let callers = WebPkiClientVerifier::builder_with_provider(roots, PROVIDER.clone())
            .allow_unauthenticated()
            .build()
            .map_err(Error::certificate)?;
        let own = CertifiedKey::from_der(chain, key(), &PROVIDER).map_err(Error::certificate)?;
        let mut server = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(VERSIONS)
            .expect("the provider has a TLS 1.3 cipher")
            .with_client_cert_verifier(callers)
            .with_cert_resolver(Arc::new(PaddedCertificate(own)));
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;
        Ok(Self { client: Arc::new(client), server, expires: credentials.certificate.expires()? })
    }
}

/// Settings for a machine that has an invitation and no certificate yet.
pub(crate) fn applicant(authority: Fingerprint) -> Arc<ClientConfig> {
    let verifier = Arc::new(PinnedAuthority(authority));
    let mut client = client_builder()
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_no_client_auth();
    client.enable_secret_extraction = true;
    Arc::new(client)
}

fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(VERSIONS)
        .expect("the provider has a TLS 1.3 cipher")
}

pub(crate) type TlsResult<T> = std::result::Result<T, rustls::Error>;

fn trust(authority: &CertificateDer<'_>) -> TlsResult<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.clone())?;
    Ok(Arc::new(roots))
}

/// The ordinary check, against whichever certificate in the server's chain has this fingerprint.
#[derive(Debug)]
struct PinnedAuthority(Fingerprint);

impl ServerCertVerifier for PinnedAuthority {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> TlsResult<ServerCertVerified> {
        let authority = chain
            .iter()
            .find(|candidate| Fingerprint::of(candidate) == self.0)
            .ok_or(CertificateError::UnknownIssuer)?;
        WebPkiServerVerifier::builder_with_provider(trust(authority)?, PROVIDER.clone())
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))?
            .verify_server_cert(certificate, &[], name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> TlsResult<HandshakeSignatureValid> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> TlsResult<HandshakeSignatureValid> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

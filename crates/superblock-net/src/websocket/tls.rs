//! TLS as a way through firewalls. It authenticates nobody: Noise proves the entry's listed key inside it, so whoever
//! ends TLS sees and can do only what any router can on plain TCP. See `journal/entries.md`.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};

use superblock_wire::Host;
use tokio_rustls::{
    TlsConnector,
    client::TlsStream,
    rustls::{
        CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
        client::{
            Resumption,
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
            verify_server_cert_signed_by_trust_anchor, verify_server_name,
        },
        crypto::{
            CryptoProvider, GetRandomFailed, KeyProvider, SecureRandom, WebPkiSupportedAlgorithms, ring,
        },
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime},
        server::ParsedCertificate,
        sign::SigningKey,
    },
};

use super::Stream;

/// Works without root certificates, with a wrong clock, and behind a firewall that inspects TLS.
#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        use SignatureScheme::*;
        vec![
            ECDSA_NISTP256_SHA256,
            ECDSA_NISTP384_SHA384,
            ED25519,
            RSA_PSS_SHA256,
            RSA_PSS_SHA384,
            RSA_PKCS1_SHA256,
            RSA_PKCS1_SHA384,
        ]
    }
}

/// The default provider would link the code for signatures, which a wallet neither makes nor checks.
#[derive(Debug)]
struct AnonymousClient;

impl SecureRandom for AnonymousClient {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(bytes).map_err(|_| GetRandomFailed)
    }
}

impl KeyProvider for AnonymousClient {
    fn load_private_key(&self, _: PrivateKeyDer<'static>) -> Result<Arc<dyn SigningKey>, Error> {
        Err(Error::General("a wallet has no client certificate".to_owned()))
    }
}

static CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let provider = CryptoProvider {
        cipher_suites: ring::ALL_CIPHER_SUITES.to_vec(),
        kx_groups: ring::ALL_KX_GROUPS.to_vec(),
        signature_verification_algorithms: WebPkiSupportedAlgorithms { all: &[], mapping: &[] },
        secure_random: &AnonymousClient,
        key_provider: &AnonymousClient,
    };
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate))
        .with_no_client_auth();
    // A session ticket would link a wallet's calls.
    config.resumption = Resumption::disabled();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    config.into()
});

fn build_server_name(host: &Host) -> io::Result<ServerName<'static>> {
    match host {
        Host::Ip(address) => Ok(ServerName::from(*address)),
        Host::Name(name) => ServerName::try_from(name.to_string()).map_err(io::Error::other),
    }
}

pub(super) async fn connect_tls(
    stream: Box<dyn Stream>,
    host: &Host,
) -> io::Result<TlsStream<Box<dyn Stream>>> {
    TlsConnector::from(CONFIG.clone()).connect(build_server_name(host)?, stream).await
}

/// Returns why a browser rejects the certificate on `stream`, a connection to `host`, at the Unix time `now`. Only its
/// dates and names are checked, because its issuer would need the browser's root certificates.
pub async fn find_certificate_defect(
    stream: Box<dyn Stream>,
    host: &Host,
    now: Duration,
) -> io::Result<Option<&'static str>> {
    let stream = connect_tls(stream, host).await?;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let Some(Ok(certificate)) = certificate.map(ParsedCertificate::try_from) else {
        return Ok(Some("its certificate is malformed"));
    };
    // The dates are checked before the search for an issuer, which always fails.
    let (roots, now) = (RootCertStore::empty(), UnixTime::since_unix_epoch(now));
    Ok(match verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &[], now, &[]) {
        Err(Error::InvalidCertificate(CertificateError::ExpiredContext { .. })) => {
            Some("its certificate has expired")
        }
        Err(Error::InvalidCertificate(CertificateError::NotValidYetContext { .. })) => {
            Some("its certificate is not valid yet")
        }
        _ => verify_server_name(&certificate, &build_server_name(host)?)
            .err()
            .map(|_| "its certificate is for another name"),
    })
}

//! TLS for ports that take a bearer token.
//!
//! The server's key is derived from the token. So there are no certificates to hand out or renew, and a client that checks
//! the certificate sends its token only to a server that has it already.

use std::fmt;
use std::sync::Arc;

use rcgen::{Certificate, CertificateParams, DnType, KeyPair};
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::{default_provider, sign};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use ureq::Agent;
use ureq::config::{Config, ConfigBuilder};
use ureq::http::Uri;
use ureq::tls::{RootCerts, TlsConfig};
use ureq::typestate::AgentScope;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};
use wire::Secret;

/// The server names of every such certificate. A relay has two tokens, and a scraper asks for the second's by its name.
pub(super) const NAME: &str = "meshline";
pub(super) const METRICS_NAME: &str = "meshline-metrics";

/// What precedes the seed of an Ed25519 key in PKCS #8 (RFC 8410, section 7).
const KEY_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// Ed25519 signs deterministically, so everyone who has the token makes the same bytes.
fn certify(token: &Secret) -> (Certificate, KeyPair) {
    let make = || {
        let key = KeyPair::try_from([&KEY_PREFIX[..], &token.derive(b"meshline tls").0].concat())?;
        let mut params = CertificateParams::new([NAME, METRICS_NAME].map(String::from))?;
        params.distinguished_name.push(DnType::CommonName, NAME);
        params.self_signed(&key).map(|certificate| (certificate, key))
    };
    make().expect("any 32 bytes are a key")
}

/// The certificate of a server that has this `token`, in PEM.
pub fn certificate_of(token: &Secret) -> String {
    certify(token).0.pem()
}

/// The settings of a server, which is asked for its present `token` at each handshake, by the name that the client gave.
pub fn tls_by_token(token: impl Fn(&str) -> Option<Secret> + Send + Sync + 'static) -> Arc<ServerConfig> {
    let builder = ServerConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().expect("the provider has them");
    builder.with_no_client_auth().with_cert_resolver(Arc::new(ByToken(token))).into()
}

struct ByToken<F>(F);

impl<F: Fn(&str) -> Option<Secret> + Send + Sync> ResolvesServerCert for ByToken<F> {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let (certificate, key) = certify(&self.0(hello.server_name().unwrap_or(NAME))?);
        Some(CertifiedKey::new(vec![certificate.into()], sign::any_supported_type(&key.into()).ok()?).into())
    }
}

impl<F> fmt::Debug for ByToken<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ByToken")
    }
}

/// The settings of a client that uses no proxy, and believes no certificate but that of any `token`.
pub(crate) fn client_settings(token: Option<&Secret>) -> ConfigBuilder<AgentScope> {
    let roots = token.map(|it| ureq::tls::Certificate::from_der(certify(it).0.der()).to_owned());
    let tls = TlsConfig::builder().root_certs(RootCerts::from(roots));
    let tls = tls.unversioned_rustls_crypto_provider(default_provider().into());
    Agent::config_builder().proxy(None).tls_config(tls.build())
}

/// A client with these `settings`, for which [`NAME`] is the host and port of `url`.
pub(super) fn agent_for(url: &str, settings: Config) -> Agent {
    Agent::with_parts(settings, DefaultConnector::new(), At(url.into()))
}

#[derive(Debug)]
struct At(String);

impl Resolver for At {
    fn resolve(
        &self,
        _: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let uri = self.0.parse().map_err(|_| ureq::Error::BadUri(self.0.clone()))?;
        DefaultResolver::default().resolve(&uri, config, timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Operators keep copies, and some clients take only the very same bytes.
    #[test]
    fn a_tokens_certificate_never_changes() {
        assert_eq!(config::preamble::short_hash(&certificate_of(&Secret([7; 32]))), "eab8d22d944a5be8");
    }
}

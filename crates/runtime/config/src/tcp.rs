//! The `[tcp]` table, and certificates.

use std::error::Error;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::Problem;
use crate::document::Document;

/// The port that all of a relay's services share, for clients that can't use UDP.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TcpConfig {
    /// Its addresses, such as `[::]:443`.
    pub listen: Vec<SocketAddr>,
    /// The TLS certificate. By default it is that of `[turn]`, or else self-signed, which is enough for the caller library.
    pub tls: Option<Certificate>,
}

/// A TLS certificate and its key, as two PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    /// The certificate, followed by its chain.
    pub cert: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl TcpConfig {
    /// The files that it names.
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.tls.iter_mut().flat_map(|tls| [&mut tls.cert, &mut tls.key])
    }

    /// Checks the table, and reads its files. The port serves TURN too, so it may use the certificate `of_turn`.
    pub fn load(
        &self,
        document: &Document,
        of_turn: Option<&Certificate>,
    ) -> Result<Arc<ServerConfig>, Problem> {
        if self.listen.is_empty() {
            return Err(document.problem("tcp.listen", "there is no address", "give one, such as [::]:443"));
        }
        match (&self.tls, of_turn) {
            (Some(files), _) => files.load(document, "tcp.tls"),
            (None, Some(files)) => files.load(document, "turn.tls"),
            (None, None) => self_signed().map_err(|error| Problem::new(error, "report this")),
        }
    }
}

impl Certificate {
    /// Reads the files, which `document` names under `key`.
    pub fn load(&self, document: &Document, key: &str) -> Result<Arc<ServerConfig>, Problem> {
        let read = || {
            let chain = CertificateDer::pem_file_iter(&self.cert)?.collect::<Result<_, _>>()?;
            server_config(chain, PrivateKeyDer::from_pem_file(&self.key)?)
        };
        read().map_err(|error| {
            let what = format!("cannot serve TLS with {}: {error}", self.cert.display());
            document.problem(key, what, "name a certificate and its own private key, both in PEM")
        })
    }
}

/// The settings of a TLS server with a new certificate, which no authority has signed.
pub fn self_signed() -> Result<Arc<ServerConfig>, Box<dyn Error>> {
    let made = rcgen::generate_simple_self_signed(["meshline.invalid".into()])?;
    server_config(vec![made.cert.into()], made.signing_key.into())
}

fn server_config(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Arc<ServerConfig>, Box<dyn Error>> {
    let builder = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
    Ok(Arc::new(builder.with_single_cert(chain, key)?))
}

//! Mutual TLS, for proxies to etcd, etcd to etcd, and gate to gate.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use crate::Error;

/// The time between two readings of the files.
const REREAD: Duration = Duration::from_secs(1);

/// A certificate's serial number, big-endian and with no leading zero.
pub type Serial = Vec<u8>;

pub fn serial_of(certificate: &CertificateDer) -> Option<Serial> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    Some(parsed.serial().iter().copied().skip_while(|&byte| byte == 0).collect())
}

/// One machine's PEM files. A store's certificate serves both ways, and names its advertised hosts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The authority that signed every certificate of the cell and its proxies.
    pub ca: PathBuf,
    /// This machine's certificate.
    pub cert: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl Tls {
    /// The serial number of this machine's certificate.
    pub(crate) fn serial(&self) -> Option<Serial> {
        serial_of(&CertificateDer::from_pem_file(&self.cert).ok()?)
    }

    /// Client settings for gRPC to etcd.
    pub(crate) fn for_grpc(&self) -> Result<ClientTlsConfig, Error> {
        let (identity, ca) = (Identity::from_pem(read(&self.cert)?, read(&self.key)?), read(&self.ca)?);
        // The client would accept that, and then trust no node.
        if !CertificateDer::pem_slice_iter(&ca).flatten().any(|it| RootCertStore::empty().add(it).is_ok()) {
            return Err(Error::Setting(format!("put the cell's authority in {}", self.ca.display())));
        }
        Ok(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(ca)).identity(identity))
    }

    /// Client and server settings for connections between gates.
    pub(crate) fn for_gates(&self) -> Result<GateTls, Error> {
        let files = self.clone();
        Current::new(Some(self.clone()), move || files.both_ways())
    }

    fn both_ways(&self) -> Result<(TlsConnector, TlsAcceptor), Error> {
        let (ca, cert, key) = (read(&self.ca)?, read(&self.cert)?, read(&self.key)?);
        let build = || -> Result<_, Box<dyn std::error::Error>> {
            let mut roots = RootCertStore::empty();
            for authority in CertificateDer::pem_slice_iter(&ca) {
                roots.add(authority?)?;
            }
            let chain = CertificateDer::pem_slice_iter(&cert).collect::<Result<Vec<_>, _>>()?;
            let key = PrivateKeyDer::from_pem_slice(&key)?;
            let (roots, provider) = (Arc::new(roots), Arc::new(aws_lc_rs::default_provider()));
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
            let client = ClientConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_client_auth_cert(chain.clone(), key.clone_key())?;
            let server = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain, key)?;
            Ok((Arc::new(client).into(), Arc::new(server).into()))
        };
        build().map_err(|error| Error::Setting(format!("check the PEM files under `tls`: {error}")))
    }
}

/// Something that was made from PEM files, and is made again when those are renewed.
#[derive(Clone)]
pub struct Current<T>(watch::Receiver<T>);

impl<T: Clone + Send + Sync + 'static> Current<T> {
    /// The files are read again in a thread of their own, so a disk that hangs delays only their renewal.
    pub fn new(
        files: Option<Tls>,
        make: impl Fn() -> Result<T, Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let mut used = files.as_ref().and_then(contents);
        let (renewals, current) = watch::channel(make()?);
        let Some(files) = files else { return Ok(Self(current)) };
        thread::spawn(move || {
            while !renewals.is_closed() {
                thread::sleep(REREAD);
                let present = contents(&files);
                if present != used
                    && let Ok(value) = make()
                {
                    used = present;
                    renewals.send_replace(value);
                }
            }
        });
        Ok(Self(current))
    }

    /// Files that can't be used, as in the middle of a renewal, change nothing.
    pub fn get(&self) -> T {
        self.0.borrow().clone()
    }
}

/// A gate's settings as a client and as a server.
pub type GateTls = Current<(TlsConnector, TlsAcceptor)>;

fn contents(files: &Tls) -> Option<[Vec<u8>; 3]> {
    Some([read(&files.ca).ok()?, read(&files.cert).ok()?, read(&files.key).ok()?])
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    fs::read(path).map_err(Error::file(path))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_renewal_counts_only_once_both_its_files_are_there() {
        let dir = tempfile::tempdir().unwrap();
        let [ca, cert, key] = ["ca", "cert", "key"].map(|name| dir.path().join(name));
        [&ca, &cert, &key].into_iter().for_each(|file| fs::write(file, "old").unwrap());
        let (tls, (mismatch, mismatches)) = (Tls { ca, cert, key }, mpsc::channel());
        let files = tls.clone();
        let make = move || match [read(&files.cert)?, read(&files.key)?] {
            [cert, key] if cert == key => Ok(cert),
            _ => Err(Error::Setting(format!("{:?}", mismatch.send(())))),
        };
        let mut current = Current::new(Some(tls.clone()), make).unwrap();
        fs::write(&tls.cert, "new").unwrap();
        (0..2).for_each(|_| mismatches.recv_timeout(60 * REREAD).unwrap());
        assert_eq!(current.get(), b"old");
        fs::write(&tls.key, "new").unwrap();
        tokio::time::timeout(60 * REREAD, current.0.changed()).await.unwrap().unwrap();
        assert_eq!(current.get(), b"new");
    }
}

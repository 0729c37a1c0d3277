//! The `[tcp]` table, and certificates.

use std::error::Error;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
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
        let wrong =
            |what| document.problem(key, what, "name a certificate and its own private key, both in PEM");
        let [cert, key] = [&self.cert, &self.key].map(|it| it.display());
        let read = |path| read_pem(path).map_err(|problem| wrong(format!("cannot serve TLS: {problem}")));
        let chain = CertificateDer::pem_slice_iter(&read(&self.cert)?).collect::<Result<Vec<_>, _>>().ok();
        let chain = chain.filter(|it| !it.is_empty());
        let chain = chain
            .ok_or_else(|| wrong(format!("cannot serve TLS: {cert} has no whole certificate in PEM")))?;
        let private = PrivateKeyDer::from_pem_slice(&read(&self.key)?).map_err(|_| {
            wrong(format!("cannot serve TLS: {key} has no whole, unencrypted private key in PEM"))
        })?;
        server_config(chain, private)
            .map_err(|error| wrong(format!("cannot serve TLS with {cert} and {key}: {error}")))
    }
}

/// A PEM file as the parser needs it. That silently skips a block whose marker has anything else on its line, such as a byte
/// order mark, or the end of the previous file where two were joined.
fn read_pem(path: &Path) -> Result<Vec<u8>, Problem> {
    let bytes = std::fs::read(path).map_err(|error| Problem::io("read", path, &error))?;
    let text = String::from_utf8_lossy(&bytes).replace("-----BEGIN ", "\n-----BEGIN ");
    Ok(text.split(['\r', '\n']).flat_map(|line| [line.trim(), "\n"]).collect::<String>().into())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pem_files_are_read_however_they_were_saved_and_an_error_names_the_right_one() {
        let folder = tempfile::tempdir().unwrap();
        let files =
            Certificate { cert: folder.path().join("chain.pem"), key: folder.path().join("private.pem") };
        let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["a".into()]).unwrap());
        let load = || files.load(&Document::default(), "tcp.tls").map(drop).map_err(|it| it.to_string());
        let savers: [fn(&str) -> String; 5] = [
            |it| it.into(),
            |it| format!("\u{feff}{it}"),
            |it| it.replace('\n', "\t\r\n"),
            |it| it.replace('\n', "\n  "),
            |it| it.trim_end().into(),
        ];
        for save in savers {
            std::fs::write(&files.cert, save(&own.cert.pem()) + &save(&other.cert.pem())).unwrap();
            std::fs::write(&files.key, save(&own.signing_key.serialize_pem())).unwrap();
            let chain = read_pem(&files.cert).unwrap();
            assert!(
                CertificateDer::pem_slice_iter(&chain)
                    .flatten()
                    .eq([&own, &other].map(|it| it.cert.der().clone()))
            );
            assert_eq!(load(), Ok(()));
        }
        let blames_only_the_key =
            || load().is_err_and(|it| it.contains("private.pem") && !it.contains("chain.pem"));
        std::fs::write(&files.key, "").unwrap();
        assert!(blames_only_the_key());
        std::fs::remove_file(&files.key).unwrap();
        assert!(blames_only_the_key());
    }
}

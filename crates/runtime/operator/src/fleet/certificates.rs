//! Certificates for a cell's mutual TLS. Each cell has its own authority, whose certificates grant access until revoked.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::Path;

use mailbox::Tls;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, SanType};
use wire::CellId;

use crate::document::Document;
use crate::publish::preamble;
use crate::{Problem, secrets};

/// A cell's certificate authority. Neither it nor what it issues expires, so a cell never stops for a missed renewal.
pub(super) struct Authority {
    cell: CellId,
    issuer: Issuer<'static, KeyPair>,
    /// Its own certificate.
    pem: String,
}

impl Authority {
    pub fn new(cell: CellId) -> Result<Self, Problem> {
        let (params, key) = (authority(cell), KeyPair::generate().map_err(failed)?);
        let pem = params.self_signed(&key).map_err(failed)?.pem();
        Ok(Self { cell, issuer: Issuer::new(params, key), pem })
    }

    /// Whether `out` has the last file that [`Self::save`] writes.
    pub fn is_saved(cell: CellId, out: &Path) -> bool {
        out.join(format!("cell-{}-ca.pem", cell.0)).exists()
    }

    /// The fingerprint of the authority's certificate in `folder`, if there is one.
    pub fn fingerprint(cell: CellId, folder: &Path) -> Option<String> {
        let pem = Document::read(&folder.join(format!("cell-{}-ca.pem", cell.0))).ok()?.text;
        Some(preamble::short_hash(pem.trim()))
    }

    /// The authority that was saved in `out`.
    pub fn load(cell: CellId, out: &Path) -> Result<Self, Problem> {
        let read = |end| Document::read(&out.join(format!("cell-{}-ca.{end}", cell.0))).map(|it| it.text);
        let key = KeyPair::from_pem(&read("key")?).map_err(failed)?;
        Ok(Self { cell, issuer: Issuer::new(authority(cell), key), pem: read("pem")? })
    }

    /// Saves the authority's key in `out`, so that the operator can certify more hosts. No host needs this key.
    pub fn save(&self, out: &Path) -> Result<(), Problem> {
        let path = out.join(self.files().ca);
        secrets::write_durably(&path.with_extension("key"), &self.issuer.key().serialize_pem())?;
        secrets::write_durably(&path, &self.pem)
    }

    /// Certifies the store node at `ip`. Loopback is named too, since etcd and local tools connect there.
    pub fn certify_node(&self, name: &str, ip: IpAddr, folder: &Path) -> Result<Tls, Problem> {
        let mut params = named(name);
        let addresses = [ip, Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        params.subject_alt_names = addresses.map(SanType::IpAddress).into();
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        self.issue(&params, folder)
    }

    /// Certifies a relay as a client. It can't pose as a node to other clients.
    pub fn certify_client(&self, unique_name: &str, folder: &Path) -> Result<Tls, Problem> {
        self.certify_client_as(unique_name, daemon::tenant(unique_name).serial(), folder)
    }

    /// The same under a random serial number, for a relay whose usual one is revoked.
    pub fn certify_client_again(&self, unique_name: &str, folder: &Path) -> Result<Tls, Problem> {
        self.certify_client_as(
            unique_name,
            [&[2][..], &secrets::random_number().to_be_bytes()].concat(),
            folder,
        )
    }

    fn certify_client_as(&self, unique_name: &str, serial: Vec<u8>, folder: &Path) -> Result<Tls, Problem> {
        let mut params = named(unique_name);
        params.serial_number = Some(serial.into());
        params.extended_key_usages = vec![ClientAuth];
        self.issue(&params, folder)
    }

    /// Writes a host's three files into its `folder`, and returns their names there.
    fn issue(&self, params: &CertificateParams, folder: &Path) -> Result<Tls, Problem> {
        let (key, files) = (KeyPair::generate().map_err(failed)?, self.files());
        let certificate = params.signed_by(&key, &self.issuer).map_err(failed)?;
        secrets::write_durably(&folder.join(&files.ca), &self.pem)?;
        secrets::write_durably(&folder.join(&files.cert), &certificate.pem())?;
        secrets::write_durably(&folder.join(&files.key), &key.serialize_pem())?;
        Ok(files)
    }

    fn files(&self) -> Tls {
        let [ca, cert, key] =
            ["-ca.pem", ".pem", ".key"].map(|end| format!("cell-{}{end}", self.cell.0).into());
        Tls { ca, cert, key }
    }
}

fn authority(cell: CellId) -> CertificateParams {
    let mut params = named(&format!("cell-{} authority", cell.0));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.use_authority_key_identifier_extension = true;
    params
}

fn failed(error: rcgen::Error) -> Problem {
    Problem::new(format!("cannot make a certificate: {error}"), "report this")
}

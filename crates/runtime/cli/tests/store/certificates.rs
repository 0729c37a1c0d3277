//! A proxy's PEM files, while it serves.

use std::fs;

use super::calls::quick;
use super::*;

#[test]
fn a_proxy_serves_while_a_read_of_its_certificate_hangs() {
    let dir = tempfile::tempdir().unwrap();
    let [ca, key, cert, pipe] = ["ca", "key", "cert", "pipe"].map(|name| dir.path().join(name));
    let tls = mailbox::Tls { cert: ca.clone(), ca, key };
    let mut rig =
        Rig::new(env!("CARGO_BIN_EXE_meshline"), |config| Config { tls: Some(tls.clone()), ..quick(config) });
    let host = rig.cell.config(0).listen.gate.ip().to_string();
    let signed = rcgen::generate_simple_self_signed([host, "127.0.0.1".into()]).unwrap();
    fs::write(&tls.ca, signed.cert.pem()).unwrap();
    fs::write(&tls.key, signed.signing_key.serialize_pem()).unwrap();
    fs::copy(&tls.ca, &cert).unwrap();
    (0..3).for_each(|place| rig.start(place));
    let (endpoints, tls) = (rig.cell.endpoints(0), Some(mailbox::Tls { cert: cert.clone(), ..tls }));
    let backend = mailbox::Backend::Etcd { endpoints, tls };
    let proxy = Mailbox::open(&mailbox::Config { backend, ..mailbox::Config::etcd(Vec::new()) }).unwrap();
    store(&proxy, &[(1, 1)].into());

    run(Command::new("mkfifo").arg(&pipe));
    fs::rename(pipe, &cert).unwrap();
    // This returns once the proxy has opened the pipe, whose read then hangs.
    let _silent_writer = fs::File::options().write(true).open(cert).unwrap();
    store(&proxy, &[(2, 1)].into());
    assert_eq!(count_lost(&proxy, &[(1, 1), (2, 1)].into()), 0);
}

//! The TURN servers of a lab, set up so that tools on the same machine can use them.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use daemon::{Certificate, TurnConfig, secrets};
use scenario::Scenario;
use wire::Secret;

/// Below the ports that Linux gives to programs that ask for any, and below every lab's block.
const RELAYED_PORTS: (u16, u16) = (16_384, 32_767);

/// Writes the shared secret, and a certificate that nobody signed, into the folder of all `hosts`.
pub fn write_files(hosts: &Path, secret: &Secret) -> Result<()> {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    secrets::write_private(&hosts.join("turn.secret"), &String::from(*secret))?;
    secrets::write_private(&hosts.join("turn.crt"), &identity.cert.pem())?;
    Ok(secrets::write_private(&hosts.join("turn.key"), &identity.signing_key.serialize_pem())?)
}

pub fn config(listen: SocketAddr, scenario: &Scenario) -> TurnConfig {
    let mut config = TurnConfig::new(listen, "../turn.secret");
    config.tls = Some(Certificate { cert: "../turn.crt".into(), key: "../turn.key".into() });
    config.rules.ports = RELAYED_PORTS;
    // A scenario's own calls meet the rules that `meshline fleet --turn` writes.
    if scenario.has_turn() {
        config.rules.signed_names = true;
        return config;
    }
    // A scenario restarts a drained relay at a set time, so it must have gone by then.
    config.drain_s = 0;
    config.rules.allow_peers = vec!["127.0.0.0/8".parse().expect("a network")];
    // A load generator makes all of its allocations under one name.
    let rules = &mut config.rules;
    let most = rules.allocations_at_an_address();
    rules.user_mbps *= most as f64;
    rules.calls_per_user *= most;
    (rules.allocations_per_user, rules.video_calls_per_user) = (most, most);
    config
}

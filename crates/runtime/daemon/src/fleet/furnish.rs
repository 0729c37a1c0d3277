//! Writes a new relay's folder: its keys, and a configuration that suits its host.

use std::net::SocketAddr;
use std::path::Path;

use wire::Identity;

use super::cells::NewCell;
use super::hosts::{Host, RELAY_PORT, local_ip};
use super::{Newcomer, Options, folder, make_folder, shared_secret};
use crate::admin::token_of;
use crate::{
    ADMIN_PORT, Certificate, Config, Listing, Problem, Proxy, TcpConfig, TurnConfig, publish, secrets,
};

/// The default TURN port (RFC 8656, section 5).
const TURN_PORT: u16 = 3478;

/// How many other relays a new one is told to ask, if it has lost its directory. They are drawn at random.
const SEEDS: usize = 4;

/// Writes a new relay's keys and configuration.
pub(super) fn furnish(
    out: &Path,
    Listing { directory, admin }: &Listing,
    &Newcomer { id, host, ref key }: &Newcomer,
    new_cells: &[NewCell],
    options: &Options,
) -> Result<(), Problem> {
    let (folder, fleet_secret) = (folder(out, directory, id), secrets::read(&out.join("fleet.key"))?);
    let publisher = Identity::new(&secrets::read(&out.join(publish::KEY_FILE))?).signing_key();
    let listen = (local_ip(host), host.address.port()).into();
    let mut config = Config::new(directory.relay_name(id), listen, publisher);
    let state = options.state.clone().unwrap_or_default();
    config.directory = state.join(&config.directory);
    let mut seeds: Vec<_> = admin.iter().filter(|&(&other, _)| other != id).collect();
    seeds.sort_by_key(|(other, _)| other.weight(id.weight(0)));
    config.seeds = seeds.into_iter().take(SEEDS).map(|(_, url)| url.clone()).collect();
    make_folder(&folder)?;
    key.iter().try_for_each(|key| secrets::write(&folder.join(&config.key_file), key))?;
    secrets::write(&folder.join(&config.fleet_secret_files[0]), &fleet_secret)?;
    if options.open_admin {
        config.admin.listen = config.listen;
    } else if host.address.ip().is_loopback() {
        config.admin.listen = host.address;
    }
    config.admin.listen.set_port(admin_port(host));
    if options.open_admin {
        secrets::write(
            &folder.join("admin.key"),
            &token_of(&shared_secret(out, "admin.key")?, &config.name),
        )?;
        secrets::write(&folder.join("metrics.key"), &shared_secret(out, "metrics.key")?)?;
        config.admin.metrics_token_file = Some("metrics.key".into());
        config.admin.token_file = Some("admin.key".into());
    }
    // Browsers verify the certificate, so a relay that serves web pages must not start with a self-signed one.
    let tls = host.web.as_ref().filter(|url| url.starts_with("wss:"));
    let tls = tls.map(|_| Certificate { cert: "fullchain.pem".into(), key: "privkey.pem".into() });
    config.tcp = host.tcp_port.map(|port| TcpConfig { listen: vec![(config.listen.ip(), port).into()], tls });
    if options.turn {
        secrets::write(&folder.join("turn.secret"), &shared_secret(out, "turn.secret")?)?;
        config.turn = Some(TurnConfig::new((config.listen.ip(), TURN_PORT).into(), "turn.secret"));
    }
    let cells = directory.cells.iter().filter(|(_, cell)| cell.proxies.contains(&id));
    let store = |cell| match new_cells.iter().find(|new| new.id == cell) {
        Some(new) => new.admit(&config.name, &host.site, &folder),
        None => Ok(mailbox::Config::redb(state.join("mail.redb"))),
    };
    config.mailbox =
        cells.map(|(&cell, _)| store(cell).map(|store| Proxy { cell, store })).collect::<Result<_, _>>()?;
    config.write(&folder.join("relay.toml"))
}

/// The host's admin port. Relays that share a host each use the number of their UDP port, which is free for TCP.
fn admin_port(host: &Host) -> u16 {
    if host.address.port() == RELAY_PORT { ADMIN_PORT } else { host.address.port() }
}

pub(super) fn admin_url(host: &Host, options: &Options) -> Option<String> {
    let address = SocketAddr::new(host.address.ip(), admin_port(host));
    (options.open_admin || address.ip().is_loopback()).then(|| format!("http://{address}"))
}

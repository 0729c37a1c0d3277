//! Writes a new relay's folder: its keys, and a configuration that suits its host.

use std::net::SocketAddr;
use std::path::Path;

use wire::{CellId, Directory, Identity, RelayId, Secret};

use super::hosts::{Host, RELAY_PORT, local_ip};
use super::{cells, folder, make_folder};
use crate::admin::token_of;
use crate::document::Document;
use crate::{
    ADMIN_PORT, Certificate, Config, Listing, Problem, Proxy, TcpConfig, TurnConfig, publish, secrets,
};
use config::record::{Defaults, Record};

/// The default TURN port (RFC 8656, section 5).
const TURN_PORT: u16 = 3478;

/// How many other relays a new one is told to ask, if it has lost its directory. They are drawn at random, and are
/// ephemeral only if no others are left.
const SEEDS: usize = 4;

/// Writes the keys and the configuration of the relay `id`, and its private `key` unless the host has made its own.
fn furnish(
    out: &Path,
    Listing { directory, admin }: &Listing,
    (id, key): (RelayId, Option<Secret>),
    record: &Record,
    options: &Defaults,
) -> Result<(), Problem> {
    let (host, shared) = (&Host::of(directory, id), |name| secrets::read(&out.join(name)));
    let folder = folder(out, directory, id);
    // An earlier attempt may have left a copy.
    let copy =
        |name: &Path, secret: Secret| secrets::write_durably(&folder.join(name), &String::from(secret));
    let publisher = Identity::new(&shared(publish::KEY_FILE)?).signing_key();
    let listen = (local_ip(host), host.address.port()).into();
    let mut config = Config::new(directory.relay_name(id), listen, publisher);
    let state = options.state.clone().unwrap_or_default();
    config.directory = state.join(&config.directory);
    let mut seeds: Vec<_> = admin.iter().filter(|&(&other, _)| other != id).collect();
    seeds.sort_by_cached_key(|(other, _)| {
        (directory.member(**other).is_some_and(|it| it.is_ephemeral), other.weight(id.weight(0)))
    });
    config.seeds = seeds.into_iter().take(SEEDS).map(|(_, url)| url.clone()).collect();
    make_folder(&folder)?;
    key.iter().try_for_each(|key| secrets::write(&folder.join(&config.key_file), key))?;
    copy(&config.fleet_secret_files[0], shared("fleet.key")?)?;
    if options.open_admin {
        config.admin.listen = config.listen;
    } else if host.address.ip().is_loopback() {
        config.admin.listen = host.address;
    }
    config.admin.listen.set_port(admin_port(host));
    if options.open_admin {
        copy("admin.key".as_ref(), token_of(&shared("admin.key")?, &directory.unique_name(id)))?;
        copy("metrics.key".as_ref(), shared("metrics.key")?)?;
        config.admin.metrics_token_file = Some("metrics.key".into());
        config.admin.token_file = Some("admin.key".into());
    }
    // Browsers verify the certificate, so a relay that serves web pages must not start with a self-signed one.
    let tls = host.web.as_ref().filter(|url| url.starts_with("wss:"));
    let tls = tls.map(|_| Certificate { cert: "fullchain.pem".into(), key: "privkey.pem".into() });
    config.tcp = host.tcp_port.map(|port| TcpConfig { listen: vec![(config.listen.ip(), port).into()], tls });
    if options.turn {
        // It may be any text.
        let secret = Document::read(&out.join("turn.secret"))?.text;
        secrets::write_durably(&folder.join("turn.secret"), secret.strip_suffix('\n').unwrap_or(&secret))?;
        let turn = config.turn.insert(TurnConfig::new((config.listen.ip(), TURN_PORT).into(), "turn.secret"));
        turn.rules.signed_names = options.signed_names == Some(true);
    }
    let mailboxes =
        cells::served_by(id, directory).map(|cell| mailbox(out, directory, (id, cell), record, &state));
    config.mailbox = mailboxes.collect::<Result<_, _>>()?;
    config.write(&folder.join("relay.toml"))
}

/// The same, but a folder that is there keeps its settings, as far as the `record` allows: it may be older than that. Its
/// cells' stores may have been others if its relay `was_never_published`. Returns a note if that has changed it.
pub(super) fn furnish_or_refit(
    out: &Path,
    listing @ Listing { directory, .. }: &Listing,
    newcomer @ (id, _): (RelayId, Option<Secret>),
    (record, options): (&Record, &Defaults),
    was_never_published: bool,
) -> Result<Option<String>, Problem> {
    let folder = folder(out, directory, id);
    let path = folder.join("relay.toml");
    if !path.exists() {
        return furnish(out, listing, newcomer, record, options).map(|()| None);
    }
    let config = Config::read(&path)?;
    let state = config.directory.parent().unwrap_or(Path::new(""));
    let refit = |cell| {
        let old = config.mailbox.iter().find(|it| it.cell == cell);
        let is_sound = !was_never_published && !cells::has_another_authority(cell, record, &folder);
        let mut new = match old.filter(|_| is_sound) {
            Some(old) => old.clone(),
            None => mailbox(out, directory, (id, cell), record, state)?,
        };
        if let Some(old) = old.filter(|it| it.store.backend == new.store.backend) {
            new = old.clone();
        }
        if let Some(recorded) = record.cell.get(&cell) {
            let merge = if was_never_published { cells::with_limits } else { cells::greater };
            new.store.limits = merge(new.store.limits, recorded.limits);
        }
        Ok(new)
    };
    let mailbox = cells::served_by(id, directory).map(refit).collect::<Result<Vec<_>, Problem>>()?;
    if mailbox == config.mailbox {
        return Ok(None);
    }
    Config { mailbox, ..config }.write(&path)?;
    Ok(Some(format!("{} has CHANGED, since its relay's cells have: copy it again.", folder.display())))
}

/// Moves aside the folder of an earlier relay with the number of the new relay `id`. A relay may have kept mail there.
pub(super) fn clear_former_folder(out: &Path, directory: &Directory, id: RelayId) -> Result<(), Problem> {
    let folder = folder(out, directory, id);
    let Some(new) = directory.member(id).filter(|it| it.generation > 0 && folder.exists()) else {
        return Ok(());
    };
    let aside = folder.with_added_extension(format!(
        "before-{}-{:08x}",
        new.generation,
        secrets::random_number() as u32
    ));
    std::fs::rename(&folder, aside).map_err(|error| Problem::io("rename", &folder, &error))
}

/// The settings of the relay `id` for a `cell` of which it is a proxy. Its certificates are written into its folder.
fn mailbox(
    out: &Path,
    directory: &Directory,
    (id, cell): (RelayId, CellId),
    record: &Record,
    state: &Path,
) -> Result<Proxy, Problem> {
    let (name, folder) = (directory.unique_name(id), folder(out, directory, id));
    let store = match cells::is_one_file(cell, directory, out) {
        true => mailbox::Config::redb(state.join("mail.redb")),
        false => cells::admit(cell, record, (&name, directory.site_name(id.site)), &folder, out)?,
    };
    Ok(Proxy { cell, store })
}

/// The host's admin port. Relays that share a host each use the number of their UDP port, which is free for TCP.
fn admin_port(host: &Host) -> u16 {
    if host.address.port() == RELAY_PORT { ADMIN_PORT } else { host.address.port() }
}

pub(super) fn admin_url(host: &Host, options: &Defaults) -> Option<String> {
    let address = SocketAddr::new(host.address.ip(), admin_port(host));
    (options.open_admin || address.ip().is_loopback()).then(|| format!("http://{address}"))
}

/// Has the relay in `folder` believe the publishers of the fleet in `out`, whose directory is this `file`.
pub(super) fn list_publishers(folder: &Path, file: &str, out: &Path) -> Result<(), Problem> {
    let own = Identity::new(&secrets::read(&out.join(publish::KEY_FILE))?).signing_key();
    let (path, publishers) = (folder.join("relay.toml"), publish::rotation::publishers(file, own));
    let config = Config::read(&path)?;
    if config.publishers == publishers { Ok(()) } else { Config { publishers, ..config }.write(&path) }
}

//! Fuzz targets for text: tokens, credentials and operators' files. Whatever parses must also be usable.

use std::path::Path;
use std::sync::LazyLock;

use caller::{Caller, Options};
use config::{Config, Listing};
use relay::{Policy, Relay, Setup};
use scenario::{Atlas, Scenario};
use wire::{Claims, Credential, Directory, Instant, Issuer, Outbox, PublicKey, Span, VideoRate};

use attack::{APP_KEY, FLEET_SECRET, START, UNIX_START, World, identity};

/// A token or a credential. The corpus has tokens that this issuer did not sign, and none may pass as its.
pub fn token(input: &[u8]) {
    static STRANGER: LazyLock<PublicKey> =
        LazyLock::new(|| Issuer::new(&APP_KEY.derive(b"stranger")).public_key());
    assert!(Claims::verify(input, &[*STRANGER], None).is_err());

    let peeked = str::from_utf8(input).ok().and_then(|token| Claims::peek(token).ok());
    if let Some(claims) = peeked.or_else(|| serde_json::from_slice(input).ok()) {
        let issuer = Issuer::new(&APP_KEY);
        let read =
            Claims::verify(issuer.sign(&claims).as_bytes(), &[issuer.public_key()], claims.aud.as_deref());
        assert_eq!(read, Ok(claims));
    }
    if let Ok(credential) = serde_json::from_slice::<Credential>(input) {
        let mut caller = Caller::new(START, &credential, Options::default(), [1; 32]);
        moments().for_each(|now| caller.advance(now, &mut Outbox::default()));
    }
}

/// A relay's configuration.
pub fn config(input: &[u8]) {
    if let Some(config) = through_a_file(input, Config::read) {
        run(&attack::directory(&[1, 1], 100.0), config.policy);
    }
}

/// The directory file.
pub fn directory(input: &[u8]) {
    if let Some(Listing { directory, .. }) = through_a_file(input, Listing::read) {
        run(&directory, Policy::default());
        let homes = [directory.sites.keys().min(), directory.sites.keys().max()];
        let homes = homes.map(|home| home.map_or(0, |site| site.0));
        World::empty(directory).mint(VideoRate::USUAL, homes);
    }
}

/// A scenario, and a line for `lab fault`.
pub fn scenario(input: &[u8]) {
    static ATLAS: LazyLock<Atlas> = LazyLock::new(|| Atlas::open(None).expect("it is built in"));
    let Ok(text) = str::from_utf8(input) else { return };
    match Scenario::parse(text, Path::new("fuzzed.toml"), &ATLAS) {
        Ok(scenario) => {
            drop(scenario.parse_fault(text.lines().last().unwrap_or_default().trim_start_matches('#')))
        }
        Err(error) => drop(error.to_string()),
    }
}

fn through_a_file<T, E: ToString>(input: &[u8], read: impl Fn(&Path) -> Result<T, E>) -> Option<T> {
    let file = tempfile::NamedTempFile::new().expect("there is a folder for temporary files");
    std::fs::write(&file, input).expect("it has room");
    read(file.path()).map_err(|problem| problem.to_string()).ok()
}

/// Runs the last lane of the first relay of `directory` alone for a while.
fn run(directory: &Directory, policy: Policy) {
    let Some(id) = directory.relays().next() else { return };
    let lane = wire::Lane::of(u16::MAX, directory.lanes(id));
    let (identity, directory, fleet_secrets) = (identity(id), directory.clone().into(), vec![FLEET_SECRET]);
    let setup =
        Setup { id, lane, identity, directory, fleet_secrets, policy, unix_time: UNIX_START, seed: [1; 32] };
    let mut relay = Relay::new(START, setup);
    moments().for_each(|now| relay.advance(now, &mut Outbox::default()));
    relay.route_to(id.site, &Default::default());
}

fn moments() -> impl Iterator<Item = Instant> {
    [0, 500, 3_000].into_iter().map(|millis| START + Span::from_millis(millis))
}

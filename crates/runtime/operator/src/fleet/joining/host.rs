//! The new host's side of a join.

use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use daemon::registrar::{REGISTRAR_FILE, agent, agent_within, exchange};
use directory::Signed;
use wire::{Identity, PublicKey, Secret};

use super::message::{Answer, Application, Ephemeral, seal};
use super::rejoin;
use crate::fleet::{hosts, make_folder, with_key};
use crate::publish::Edition;
use crate::{Config, Problem, document, secrets};
use config::DIRECTORY_FILE;
use config::record::MAKE_A_NEW_KEY;
use daemon::disk::{self, PROVISIONAL_FILE};

/// Beside a key that `join` has made and that has yet to be admitted, this file holds its public half.
const NEW_KEY_FILE: &str = "relay.key.unlisted";

/// How long an ephemeral host that is listed already waits for each answer. Its relay can run without one.
const LISTED_PATIENCE: Duration = Duration::from_secs(15);

/// What a host asks for, besides its line.
#[derive(Clone, Default)]
pub struct Wishes {
    /// See [`Application::state`].
    pub state: Option<PathBuf>,
    /// See [`Application::replaces`].
    pub replaces: bool,
    /// See [`Application::is_ephemeral`].
    pub is_ephemeral: bool,
}

/// Joins the fleet of the registrar at `url`, as the host that `line` describes, and writes the relay's files to `out`.
/// Returns its name, and whether the fleet has confirmed the directory that lists it.
///
/// A key that is in `out` already is kept, so a join that failed can be repeated. An ephemeral host whose key has
/// left the fleet makes another.
pub fn join(
    registrar: (&str, &Secret),
    line: &[String],
    out: &Path,
    wishes: &Wishes,
) -> Result<(String, bool), Problem> {
    match apply(registrar, line, out, wishes.clone()) {
        Err(problem) if wishes.is_ephemeral && problem.remedy() == MAKE_A_NEW_KEY => {
            let [config, key] = ["relay.toml", "relay.key"].map(|name| out.join(name));
            if config.exists() {
                let former = out.join(rejoin::FORMER_FILE);
                std::fs::rename(&config, former).map_err(|error| Problem::io("rename", &config, &error))?;
            }
            std::fs::remove_file(&key).map_err(|error| Problem::io("delete", &key, &error))?;
            apply(registrar, line, out, wishes.clone())
        }
        outcome => outcome,
    }
}

/// Whether the relay in `out` can start with a published directory that lists its key.
pub fn is_listed(out: &Path) -> bool {
    daemon::Settings::load(&out.join("relay.toml")).is_ok_and(|it| it.signed.version().serial > 0)
}

/// A client of the registrar, for the host whose files are in `out`.
fn client(out: &Path, is_ephemeral: bool) -> ureq::Agent {
    if is_ephemeral && is_listed(out) { agent_within(LISTED_PATIENCE) } else { agent() }
}

/// The address of the ephemeral host whose files are in `out`, as the registrar at `url` sees it. Any but a public one is more
/// likely a mistake than one that callers reach.
pub fn own_address(url: &str, out: &Path) -> Result<IpAddr, Problem> {
    const SAY_IT: &str = "give the address at which callers and relays reach this host, with --address";
    let answer = match client(out, true).get(format!("{}/v1/address", url.trim_end_matches('/'))).call() {
        Ok(response) => response.into_body().into_with_config().limit(64).read_to_string().ok(),
        Err(ureq::Error::StatusCode(_)) => None,
        Err(error) => return Err(unanswered(url, &error.to_string())),
    };
    match answer.and_then(|it| it.parse().ok()) {
        Some(ip) if turn::is_public(ip) => Ok(ip),
        Some(ip) => {
            Err(Problem::new(format!("the registrar sees this host at {ip}, which is not public"), SAY_IT))
        }
        None => Err(Problem::new(format!("{url} does not tell a host its address"), SAY_IT)),
    }
}

fn unanswered(url: &str, why: &str) -> Problem {
    Problem::new(
        format!("{url} did not answer: {why}"),
        "give the URL and the token of a running `meshline enrol`",
    )
}

fn apply(
    (url, token): (&str, &Secret),
    line: &[String],
    out: &Path,
    Wishes { state, replaces, is_ephemeral }: Wishes,
) -> Result<(String, bool), Problem> {
    let (address, words) =
        line.split_first().ok_or_else(|| Problem::new("no host is named", hosts::SHAPE))?;
    let address = hosts::resolve(address).map_err(|what| Problem::new(what, hosts::SHAPE))?;
    make_folder(out)?;
    let identity = own_identity(out)?;
    let keys = [identity.exchange_key(), identity.signing_key()];
    let unanswered = |why: String| unanswered(url, &why);
    let agent = client(out, is_ephemeral);
    let challenge = exchange(&agent, url, None).map_err(|error| unanswered(error.to_string()))?;
    let own = Ephemeral::new();
    let application = Application {
        address,
        words: words.into(),
        keys,
        state,
        replaces,
        is_ephemeral,
        was_published: was_published(out, keys[0]).unwrap_or_else(|| !is_new(out, keys[0])),
        challenge,
        ephemeral: own.public(),
    };
    let json = serde_json::to_vec(&application).map_err(|error| Problem::new(error, "use paths in UTF-8"))?;
    let request = seal(token, &[], json);

    let answer = exchange(&agent, url, Some(&request)).map_err(|error| unanswered(error.to_string()))?;
    match own.open(token, &request, &answer).ok_or_else(|| unanswered("it is not the registrar".into()))? {
        Answer::Refused { what, remedy } => Err(Problem::new(what, remedy)),
        Answer::Admitted { name, mut files, is_published } => {
            if is_ephemeral {
                rejoin::keep_own_settings(out, &mut files, is_published);
            }
            let files = files.iter().filter_map(|(file, text)| Some((Path::new(file).file_name()?, text)));
            let (directory, others): (Vec<_>, Vec<_>) = files.partition(|(file, _)| *file == DIRECTORY_FILE);
            others.into_iter().try_for_each(|(file, text)| write(&out.join(file), text))?;
            directory.into_iter().try_for_each(|(_, text)| write_directory(out, text, is_published))?;
            write(&out.join(REGISTRAR_FILE), &format!("{url}\n"))?;
            [NEW_KEY_FILE, rejoin::FORMER_FILE].iter().for_each(|it| _ = std::fs::remove_file(out.join(it)));
            Ok((name, is_published))
        }
    }
}

/// That of the key in `out`, which is made if there is none.
fn own_identity(out: &Path) -> Result<Identity, Problem> {
    let path = out.join("relay.key");
    // An empty file is what a command leaves that is killed as it makes one.
    if path.metadata().map_or_else(|error| error.kind() == ErrorKind::NotFound, |it| it.len() == 0) {
        let key = secrets::random();
        write(&out.join(NEW_KEY_FILE), &String::from(Identity::new(&key).exchange_key()))?;
        std::fs::remove_file(&path).ok();
        secrets::write(&path, &key)?;
    }
    secrets::read(&path).map(|key| Identity::new(&key))
}

/// Whether a join has made this `key`. Any other may have been removed by a version that kept no record of that.
fn is_new(out: &Path, key: PublicKey) -> bool {
    document::read_text(&out.join(NEW_KEY_FILE)).is_ok_and(|it| it == String::from(key))
}

/// Whether the relay in `out` has had a published directory that lists its `key`. One that has heard of its removal may
/// have only a later directory, and then its key is older than the configuration that it was given.
fn was_published(out: &Path, key: PublicKey) -> Option<bool> {
    let path = out.join("relay.toml");
    let config = Config::read(&path).ok()?.anchored(&path);
    let modified = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
    let shows_it = |copy: &PathBuf| {
        let copy = Edition::parse(copy, std::fs::read_to_string(copy).ok()?).ok()?;
        let directory = &copy.listing.directory;
        let has_left = directory.relay_named(&config.name).is_none()
            && !out.join(PROVISIONAL_FILE).exists()
            && modified(&out.join("relay.key")) <= modified(&path);
        Some(copy.version.serial > 0 && (with_key(directory, key).is_some() || has_left))
    };
    Some([&config.directory, &out.join(DIRECTORY_FILE)].into_iter().any(|it| shows_it(it) == Some(true)))
}

/// The copy that is there may be the relay's own, and have a change that this `file` lacks.
fn write_directory(out: &Path, file: &str, is_published: bool) -> Result<(), Problem> {
    let (path, publishers) = (out.join(DIRECTORY_FILE), Config::read(&out.join("relay.toml"))?.publishers);
    let version = |file: &str| Signed::open(file, &publishers).ok().map(|it| it.version());
    let is_newer = version(file) > disk::open(&path, &publishers).ok().map(|it| it.version());
    if !path.exists() || is_published && is_newer {
        disk::replace(&path, &publishers, file, || write(&path, file))?;
    }
    if is_published { Ok(()) } else { write(&out.join(PROVISIONAL_FILE), file) }
}

fn write(path: &Path, text: &str) -> Result<(), Problem> {
    document::replace(path, text, 0o600).map_err(|error| Problem::io("write", path, &error))
}

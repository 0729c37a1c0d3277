//! The new host's side of a join.

use std::path::{Path, PathBuf};
use std::time::Duration;

use directory::Signed;
use ureq::Agent;
use wire::{Identity, PublicKey, Secret};

use super::message::{Answer, Application, Ephemeral, seal};
use crate::config::DIRECTORY_FILE;
use crate::fleet::{hosts, make_folder, with_key};
use crate::publish::Edition;
use crate::spread::disk::{self, PROVISIONAL_FILE};
use crate::{Config, Problem, document, secrets};

/// The registrar takes one host at a time, so a host may wait for many others.
const TIMEOUT: Duration = Duration::from_secs(300);

/// The longest answer, which holds a directory.
const MOST_BYTES: u64 = 64 << 20;

/// Joins the fleet of the registrar at `url`, as the host that `line` describes, and writes the relay's files to `out`.
/// Returns its name, and whether the fleet has confirmed the directory that lists it.
///
/// A key that is in `out` already is kept, so a join that failed can be repeated.
pub fn join(
    (url, token): (&str, &Secret),
    line: &[String],
    (out, state): (&Path, Option<PathBuf>),
    replaces: bool,
) -> Result<(String, bool), Problem> {
    let (address, words) =
        line.split_first().ok_or_else(|| Problem::new("no host is named", hosts::SHAPE))?;
    let address = hosts::resolve(address).map_err(|what| Problem::new(what, hosts::SHAPE))?;
    make_folder(out)?;
    let identity = Identity::new(&secrets::read_or_create(&out.join("relay.key"))?);
    let keys = [identity.exchange_key(), identity.signing_key()];
    let unanswered = |why: String| {
        Problem::new(
            format!("{url} did not answer: {why}"),
            "give the URL and the token that `meshline enrol` printed",
        )
    };
    let agent: Agent = Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build().into();
    let challenge = exchange(&agent, url, None).map_err(|error| unanswered(error.to_string()))?;
    let own = Ephemeral::new();
    let application = Application {
        address,
        words: words.into(),
        keys,
        state,
        replaces,
        was_published: was_published(out, keys[0]).unwrap_or_default(),
        challenge,
        ephemeral: own.public(),
    };
    let json = serde_json::to_vec(&application).map_err(|error| Problem::new(error, "use paths in UTF-8"))?;
    let request = seal(token, &[], json);

    let answer = exchange(&agent, url, Some(&request)).map_err(|error| unanswered(error.to_string()))?;
    match own.open(token, &request, &answer).ok_or_else(|| unanswered("it is not the registrar".into()))? {
        Answer::Refused { what, remedy } => Err(Problem::new(what, remedy)),
        Answer::Admitted { name, files, is_published } => {
            let files = files.iter().filter_map(|(file, text)| Some((Path::new(file).file_name()?, text)));
            let (directory, others): (Vec<_>, Vec<_>) = files.partition(|(file, _)| *file == DIRECTORY_FILE);
            others.into_iter().try_for_each(|(file, text)| write(&out.join(file), text))?;
            directory.into_iter().try_for_each(|(_, text)| write_directory(out, text, is_published))?;
            Ok((name, is_published))
        }
    }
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
        write(&path, file)?;
    }
    if is_published { Ok(()) } else { write(&out.join(PROVISIONAL_FILE), file) }
}

fn write(path: &Path, text: &str) -> Result<(), Problem> {
    document::replace(path, text, 0o600).map_err(|error| Problem::io("write", path, &error))
}

/// Posts a `request`, or else asks for a challenge.
fn exchange(agent: &Agent, url: &str, request: Option<&[u8]>) -> Result<Vec<u8>, ureq::Error> {
    let url = format!("{}/v1/join", url.trim_end_matches('/'));
    let response = match request {
        Some(request) => agent.post(url).send(request)?,
        None => agent.get(url).call()?,
    };
    response.into_body().into_with_config().limit(MOST_BYTES).read_to_vec()
}

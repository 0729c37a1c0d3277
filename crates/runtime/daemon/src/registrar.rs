//! A host's client of the registrar, `meshline enrol`. A relay uses it to leave the fleet.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use ureq::Agent;
use ureq::http::StatusCode;
use wire::{Identity, PublicKey};

use crate::{Config, Problem, document, secrets};

/// The file in which a host keeps the URL at which it joined.
pub const REGISTRAR_FILE: &str = "registrar.url";

/// A host may wait for several changes that take their full time to fail.
const TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// The longest answer, which holds a directory.
const MOST_BYTES: u64 = 64 << 20;

/// A relay's request to be taken out. It holds no secret, and needs no token.
#[derive(Serialize, Deserialize)]
pub struct Departure {
    /// Its key for handshakes.
    pub key: PublicKey,
    /// What the registrar has just given it.
    pub challenge: Vec<u8>,
    signature: Vec<u8>,
}

impl Departure {
    /// Signs the `challenge` with the relay's key.
    pub fn new(identity: &Identity, challenge: Vec<u8>) -> Self {
        Self {
            key: identity.exchange_key(),
            signature: identity.sign(&Self::statement(&challenge)),
            challenge,
        }
    }

    /// Whether the holder of `signing_key` made it.
    pub fn is_signed_by(&self, signing_key: PublicKey) -> bool {
        signing_key.signed(&Self::statement(&self.challenge), &self.signature)
    }

    fn statement(challenge: &[u8]) -> Vec<u8> {
        [b"meshline leave", challenge].concat()
    }
}

/// Has the registrar take out the relay whose configuration is at `path`. By default that is the one at which it joined.
/// It returns once the fleet has confirmed that, and the key is refused from then on.
pub fn leave(path: &Path, url: Option<String>) -> Result<(), Problem> {
    let identity = Identity::new(&secrets::read(&Config::read(path)?.anchored(path).key_file)?);
    let unknown = |_| {
        Problem::new(
            "this host did not join at a registrar",
            "give the URL at which `meshline enrol` listens",
        )
    };
    let url =
        url.map_or_else(|| document::read_text(&path.with_file_name(REGISTRAR_FILE)).map_err(unknown), Ok)?;
    let url = url.trim().trim_end_matches('/');
    let unanswered =
        |why| Problem::new(format!("{url} did not answer: {why}"), "start `meshline enrol`, or give its URL");
    let departure = Departure::new(&identity, exchange(&agent(), url, None).map_err(unanswered)?);
    let request = agent().post(format!("{url}/v1/leave")).config().http_status_as_error(false).build();
    let mut response =
        request.send(serde_json::to_vec(&departure).expect("it is plain data")).map_err(unanswered)?;
    match response.body_mut().read_to_string().map_err(unanswered)?.trim_end().rsplit_once('\n') {
        _ if response.status() == StatusCode::NO_CONTENT => Ok(()),
        Some((what, remedy)) => Err(Problem::new(what, remedy)),
        None => Err(unanswered(ureq::Error::StatusCode(response.status().as_u16()))),
    }
}

/// An HTTP client for the registrar.
pub fn agent() -> Agent {
    agent_within(TIMEOUT)
}

/// One that gives each request this much time.
pub fn agent_within(timeout: Duration) -> Agent {
    let settings = crate::admin::client_settings(None).timeout_connect(Some(CONNECT_TIMEOUT));
    settings.timeout_global(Some(timeout)).build().into()
}

/// Posts a `request`, or else asks for a challenge.
pub fn exchange(agent: &Agent, url: &str, request: Option<&[u8]>) -> Result<Vec<u8>, ureq::Error> {
    let url = format!("{}/v1/join", url.trim_end_matches('/'));
    let response = match request {
        Some(request) => agent.post(url).send(request)?,
        None => agent.get(url).call()?,
    };
    response.into_body().into_with_config().limit(MOST_BYTES).read_to_vec()
}

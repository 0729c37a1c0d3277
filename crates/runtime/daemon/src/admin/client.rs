//! HTTP client of the admin API, used by the command line, the lab and the dashboard.

use std::io::ErrorKind;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use directory::{Ballot, Version, Vote};
use relay::{CallStatus, Hop, Sighting, Stretch};
use serde::de::DeserializeOwned;
use tokio_rustls::rustls;
use ureq::http::{Response, StatusCode, Uri};
use ureq::{Agent, Body, RequestBuilder};
use wire::Secret;

use super::{Bulletin, Report, RouteReport, SignedVotes, census, is_loopback, publication, tls, voting};
use crate::Problem;
use crate::records::{Found, Query, SEARCH_LIMIT};

/// Default request timeout: a few RTTs to the far side of the world.
const USUAL_TIMEOUT: Duration = Duration::from_secs(2);

/// What the paths that need no token begin with.
const OPEN_PATHS: [&str; 3] = ["/healthz", "/readyz", "/v1/directory"];

/// A blocking client of one relay.
#[derive(Clone)]
pub struct Client {
    agent: Agent,
    url: String,
    token: Option<String>,
    /// The way for requests that bear the token, unless the relay is on loopback.
    tls: Option<Agent>,
    timeout: Duration,
}

impl Client {
    /// A client of the relay whose API is at `url`, such as `http://127.0.0.1:9400`. Beyond loopback its `token` goes only by
    /// [TLS](super::tls), on the same port.
    pub fn new(url: &str, token: Option<&str>) -> Self {
        // No redirects, so that the token goes only to the relay.
        let settings =
            |token| tls::client_settings(token).http_status_as_error(false).max_redirects(0).build();
        let token = token.and_then(|it| it.parse::<Secret>().ok());
        Self {
            agent: settings(None).into(),
            url: url.trim_end_matches('/').into(),
            token: token.map(Into::into),
            tls: token.as_ref().filter(|_| !is_near(url)).map(|it| tls::agent_for(url, settings(Some(it)))),
            timeout: USUAL_TIMEOUT,
        }
    }

    /// Sets the timeout of each request.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Whether the relay answers, and can place calls.
    pub fn is_ready(&self) -> bool {
        self.accepted(self.get("/readyz").call()).is_ok()
    }

    /// Whether its host refuses the connection, as it does while the relay is not running.
    pub fn is_stopped(&self) -> bool {
        matches!(self.get("/healthz").call(), Err(ureq::Error::Io(it)) if it.kind() == ErrorKind::ConnectionRefused)
    }

    /// The relay's status report.
    pub fn status(&self) -> Result<Report, Problem> {
        self.read(self.get("/v1/status").call())
    }

    /// The relay's view of the links out of the site named `from`, or of all links.
    pub fn links(&self, from: Option<&str>) -> Result<Vec<Hop>, Problem> {
        self.read(self.get("/v1/links").query_pairs(from.map(|from| ("from", from))).call())
    }

    /// The relay's recent notices of failures and reroutes, oldest first.
    pub fn notices(&self) -> Result<Vec<Bulletin>, Problem> {
        self.read(self.get("/v1/notices").call())
    }

    /// The route that the relay would give a new call to the site named `to`.
    pub fn route(&self, to: &str) -> Result<RouteReport, Problem> {
        self.read(self.get("/v1/route").query("to", to).call())
    }

    /// The route that it would try next, after those that were `refused`.
    pub fn next_route(&self, to: &str, refused: &relay::Refused) -> Result<RouteReport, Problem> {
        self.read(self.request(Agent::post, "/v1/route").query("to", to).send_json(refused))
    }

    /// What is too full at its site for a new call's `route`, if it leads there.
    pub fn shortages(&self, route: wire::Route) -> Result<Option<Vec<relay::Shortage>>, Problem> {
        self.read(self.request(Agent::post, "/v1/shortages").send_json(route))
    }

    /// A sample of the call legs for which this relay is the edge: a few dozen at most.
    pub fn calls(&self) -> Result<Vec<CallStatus>, Problem> {
        self.read(self.get("/v1/calls").call())
    }

    /// The legs of one call for which this relay is the edge. `call` is the app's name for it, or the id from a log.
    pub fn call(&self, call: &str) -> Result<Vec<CallStatus>, Problem> {
        let call = percent_encoding::utf8_percent_encode(call, percent_encoding::NON_ALPHANUMERIC);
        self.read(self.get(&format!("/v1/calls/{call}")).call())
    }

    /// Why this relay has lately not served the parties of one call.
    pub fn troubles(&self, call: &str) -> Result<Vec<relay::TroubleStatus>, Problem> {
        let call = percent_encoding::utf8_percent_encode(call, percent_encoding::NON_ALPHANUMERIC);
        self.read(self.get(&format!("/v1/troubles/{call}")).call())
    }

    /// The stretches of one call that have lately ended at this relay.
    pub fn stretches(&self, call: &str) -> Result<Vec<Stretch>, Problem> {
        let call = percent_encoding::utf8_percent_encode(call, percent_encoding::NON_ALPHANUMERIC);
        self.read(self.get(&format!("/v1/stretches/{call}")).call())
    }

    /// The stretches and refusals that the relay has for a `query`. It reads its files, which may take long.
    pub fn history(&self, query: &Query) -> Result<Found, Problem> {
        let patient = self.clone().with_timeout(self.timeout + SEARCH_LIMIT);
        let request = patient.request(Agent::post, "/v1/history?admissions");
        self.read(request.config().timeout_connect(Some(self.timeout)).build().send_json(query))
    }

    /// Starts a census: from now on, the relay records which calls' media it carries.
    pub fn start_census(&self) -> Result<(), Problem> {
        self.accepted(self.post("/v1/census/start")).map(drop)
    }

    /// Ends the census, and returns the calls that it recorded.
    pub fn take_census(&self) -> Result<Vec<Sighting>, Problem> {
        self.read(self.post("/v1/census/take")).map(census::unpack)
    }

    /// The file of the relay's directory, unless that is the `known` one. It may be old, and its signature is yet to be checked.
    pub fn directory(&self, known: Version) -> Result<Option<String>, Problem> {
        match self.get("/v1/directory").header("if-none-match", publication::tag(known)).call() {
            Ok(response) if response.status() == StatusCode::NOT_MODIFIED => Ok(None),
            outcome => {
                let body = self.accepted(outcome)?.into_with_config().limit(publication::MOST_BYTES as u64);
                body.read_to_string().map(Some).map_err(|error| self.unanswered(&error))
            }
        }
    }

    /// The serial of that directory, which its entity tag begins with.
    pub(crate) fn directory_serial(&self, known: Version) -> Option<u64> {
        let request = self.request(Agent::head, "/v1/directory");
        let response = request.header("if-none-match", publication::tag(known)).call().ok()?;
        if response.status() == StatusCode::NOT_MODIFIED {
            return Some(known.serial);
        }
        publication::serial_in(response.headers().get("etag")?)
    }

    /// The file of the newest directory that the relay has, even if that is not in force.
    pub fn newest_directory(&self) -> Result<String, Problem> {
        self.file("/v1/directory/newest")
    }

    /// That of a directory which was overruled without being seen. It is empty if the relay has kept none.
    pub fn overruled_directory(&self) -> Result<String, Problem> {
        self.file("/v1/directory/overruled")
    }

    fn file(&self, path: &str) -> Result<String, Problem> {
        let body = self.accepted(self.get(path).call())?.into_with_config();
        body.limit(publication::MOST_BYTES as u64).read_to_string().map_err(|error| self.unanswered(&error))
    }

    /// The relay's answer to a `ballot`, and its neighbours' if it is to `gather` them.
    pub fn vote(&self, ballot: &Ballot, gather: bool) -> Result<Vec<Vote>, Problem> {
        self.signed_votes(ballot, gather).map(|it| it.votes)
    }

    /// The same, with its signature. A client that has a token asks by TLS beyond loopback.
    pub fn signed_votes(&self, ballot: &Ballot, gather: bool) -> Result<SignedVotes, Problem> {
        let path = format!("/v1/directory/vote?{}", if gather { voting::GATHER } else { "" });
        let challenge = String::from(crate::secrets::random());
        let request = self.request(Agent::post, &path).header(voting::CHALLENGE_HEADER, &challenge);
        let body = serde_json::to_string(ballot).expect("it is plain data");
        let outcome = request.content_type("application/json").send(body);
        let signature = outcome.as_ref().ok().and_then(|it| it.headers().get(voting::SIGNATURE_HEADER));
        let signature = signature.and_then(|it| BASE64_URL_SAFE_NO_PAD.decode(it).ok()).unwrap_or_default();
        let body = self.accepted(outcome)?.read_to_vec().map_err(|error| self.unanswered(&error))?;
        let votes = serde_json::from_slice(&body).map_err(|error| self.unanswered(&error.into()))?;
        Ok(SignedVotes { votes, statement: voting::statement(challenge.as_bytes(), &body), signature })
    }

    /// Whether its relay is on this machine, or behind a tunnel that begins here.
    pub fn is_near(&self) -> bool {
        is_near(&self.url)
    }

    /// Gives the relay a directory to spread. The outer error is that it gave no verdict, and the inner its refusal.
    pub fn publish(&self, file: &str) -> Result<Result<(), Problem>, Problem> {
        self.put_directory(file, "")
    }

    /// The same, unless the relay has forgotten that it promised this version.
    pub fn publish_as_promised(&self, file: &str) -> Result<Result<(), Problem>, Problem> {
        self.put_directory(file, &format!("?{}", publication::PROMISED))
    }

    fn put_directory(&self, file: &str, query: &str) -> Result<Result<(), Problem>, Problem> {
        match self.request(Agent::put, &format!("/v1/directory{query}")).send(file) {
            Ok(mut response) if response.status() == publication::REFUSED => {
                let said = response.body_mut().read_to_string().unwrap_or_default();
                let (what, remedy) = said.trim().rsplit_once('\n').unwrap_or((&said, "see that relay's log"));
                Ok(Err(Problem::new(format!("{} refused the directory: {what}", self.url), remedy)))
            }
            outcome => self.accepted(outcome).map(|_| Ok(())),
        }
    }

    fn get(&self, path: &str) -> RequestBuilder<ureq::typestate::WithoutBody> {
        self.request(Agent::get, path)
    }

    fn post(&self, path: &str) -> Outcome {
        self.request(Agent::post, path).send_empty()
    }

    fn request<B>(&self, method: fn(&Agent, String) -> RequestBuilder<B>, path: &str) -> RequestBuilder<B> {
        let is_open =
            OPEN_PATHS.iter().any(|it| path.starts_with(it)) && !path.starts_with("/v1/directory/vote");
        let token = self.token.as_ref().filter(|_| !is_open);
        let request = match token.and(self.tls.as_ref()) {
            Some(agent) => method(agent, format!("https://{}{path}", tls::NAME)),
            None => method(&self.agent, format!("{}{path}", self.url)),
        };
        let request = request.config().timeout_global(Some(self.timeout)).build();
        match token {
            Some(token) => request.header("authorization", format!("Bearer {token}")),
            None => request,
        }
    }

    fn accepted(&self, outcome: Outcome) -> Result<Body, Problem> {
        let (head, mut body) = outcome.map_err(|error| self.unanswered(&error))?.into_parts();
        match head.status {
            status if status.is_success() => Ok(body),
            StatusCode::UNAUTHORIZED => Err(Problem::new(
                format!("{} wants its token", self.url),
                "name the right one with --token-file",
            )),
            _ => {
                let said = body.read_to_string().unwrap_or_default();
                Err(Problem::new(format!("{} says: {}", self.url, said.trim()), "see that relay's log"))
            }
        }
    }

    fn read<T: DeserializeOwned>(&self, outcome: Outcome) -> Result<T, Problem> {
        self.accepted(outcome)?.read_json().map_err(|error| self.unanswered(&error))
    }

    fn unanswered(&self, error: &ureq::Error) -> Problem {
        if matches!(error, ureq::Error::Io(it) if it.get_ref().is_some_and(|it| it.is::<rustls::Error>())) {
            return Problem::new(
                format!("{} did not prove by TLS that it has the token, and so was not sent it", self.url),
                "check the address and --token-file; a relay of 0.2.0 has no TLS, so upgrade it, or ask with that version",
            );
        }
        let remedy = "check that the relay runs, and that this is its admin address";
        Problem::new(format!("no answer from {}: {error}", self.url), remedy)
    }
}

fn is_near(url: &str) -> bool {
    url.parse::<Uri>().is_ok_and(|it| it.host().is_some_and(is_loopback))
}

type Outcome = Result<Response<Body>, ureq::Error>;

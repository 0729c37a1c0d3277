//! The bodies of requests, and their limits. `openapi.json` says what each field means.

use std::ops::RangeInclusive;

use daemon::Listing;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use turn::Terms;
use wire::{Deadline, Secret, SiteId, VideoRate};

use crate::Order;
use crate::places::Places;

/// Any e-mail address fits, and so does the token that it goes in.
const USER_BYTES: RangeInclusive<usize> = 1..=256;

/// A token's mail is kept for as long as it lasts, so that is at most a week.
const VALID_S: RangeInclusive<u32> = 1..=7 * 86_400;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with the parties `a` and `b`")]
pub struct NewCall {
    a: Party,
    b: Party,
    #[serde(default)]
    pages: bool,
    #[serde(default)]
    deadline_ms: Deadline,
    #[serde(default)]
    valid_s: Lifetime,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a `user`, and a `site` or a `position`")]
struct Party {
    user: User,
    site: Option<String>,
    position: Option<Position>,
    #[serde(default)]
    video_kbps: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a `credential`")]
pub struct Renewal {
    pub credential: OldCredential,
    #[serde(default)]
    pub valid_s: Lifetime,
}

/// The parts of a credential that can't be worked out again.
#[derive(Deserialize)]
#[serde(expecting = "a credential, as an object")]
pub struct OldCredential {
    pub token: String,
    pub secret: Secret,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a `user`, and a `site` or a `position`")]
pub struct TurnClient {
    pub user: User,
    site: Option<String>,
    position: Option<Position>,
    #[serde(default)]
    pub deadline_ms: Deadline,
    #[serde(default)]
    pub valid_s: Lifetime,
    #[serde(default)]
    pub fleet_only: bool,
    video_kbps: Option<u32>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a `latitude` and a `longitude`")]
struct Position {
    latitude: f64,
    longitude: f64,
    /// Makes serde refuse a bare pair, which GeoJSON writes in the other order.
    #[serde(flatten)]
    _by_name: (),
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct User(pub String);

impl TryFrom<String> for User {
    type Error = String;
    fn try_from(name: String) -> Result<Self, String> {
        within("its length in bytes", name.len(), USER_BYTES)?;
        // A token is JSON, in which a quote takes two bytes, and a control character up to six.
        let escaped = serde_json::json!(name).to_string().len() - r#""""#.len();
        within("it is too long: its length with JSON's escapes", escaped, USER_BYTES).map(|_| Self(name))
    }
}

/// In seconds.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "u32")]
pub struct Lifetime(u32);

impl Lifetime {
    pub fn end(self, now: u64) -> u64 {
        now + u64::from(self.0)
    }
}

impl Default for Lifetime {
    fn default() -> Self {
        Self(3_600)
    }
}

impl TryFrom<u32> for Lifetime {
    type Error = String;
    fn try_from(seconds: u32) -> Result<Self, String> {
        within("it", seconds, VALID_S).map(Self)
    }
}

impl NewCall {
    pub fn order(self, listing: &Listing, places: &Places) -> Result<Order, String> {
        let check = |name: &str, party: &Party| {
            let video = within("`video_kbps`", party.video_kbps, 0..=VideoRate::MOST.0).map(VideoRate);
            let both =
                video.and_then(|it| Ok((site(listing, places, party.site.as_deref(), party.position)?, it)));
            both.map_err(|why| format!("{name}: {why}"))
        };
        let (a, b) = (check("a", &self.a)?, check("b", &self.b)?);
        Ok(Order {
            name: None,
            sites: [a.0, b.0],
            video: [a.1, b.1],
            users: [self.a, self.b].map(|it| Some(it.user.0)),
            pages: self.pages,
            deadline: self.deadline_ms,
            valid_s: self.valid_s.0,
        })
    }
}

impl TurnClient {
    /// Those of a credential that `expires` then.
    pub fn terms(&self, expires: u64) -> Result<Terms, String> {
        let check = |kbps| within("`video_kbps`", kbps, 0..=VideoRate::MOST.0).map(VideoRate);
        let video = self.video_kbps.map(check).transpose()?;
        Ok(Terms { expires, deadline: self.deadline_ms, video, is_fleet_only: self.fleet_only })
    }

    pub fn site(&self, listing: &Listing, places: &Places) -> Result<SiteId, String> {
        site(listing, places, self.site.as_deref(), self.position)
    }
}

/// Reads a JSON body. An error names the field.
pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    let mut json =
        serde_json::Deserializer::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body));
    let not_json = |error: &serde_json::Error| format!("the body is not JSON in UTF-8: {error}");
    match serde_path_to_error::deserialize(&mut json) {
        Ok(request) => json.end().map(|()| request).map_err(|it| not_json(&it)),
        Err(error) if error.inner().is_data() => Err(without_value(error.to_string())),
        Err(error) => Err(not_json(error.inner())),
    }
}

/// serde quotes a string that stands where it should not. That may be a whole credential, and backends log errors.
fn without_value(mut error: String) -> String {
    if let Some(start) = error.find(": string \"")
        && let Some(length) = error[start..].rfind(", expected ")
    {
        error.replace_range(start..start + length, ": string");
    }
    error
}

/// The site with this `name`, or the nearest to this `position`.
fn site(
    listing: &Listing,
    places: &Places,
    name: Option<&str>,
    position: Option<Position>,
) -> Result<SiteId, String> {
    let here = match (name, position) {
        (Some(name), None) => return listing.site(name).map_err(|problem| problem.in_full()),
        (None, Some(Position { latitude, longitude, .. })) => {
            (within("`latitude`", latitude, -90.0..=90.0)?, within("`longitude`", longitude, -180.0..=180.0)?)
        }
        _ => return Err("give either a `site` or a `position`".into()),
    };
    places.nearest(here).ok_or_else(|| "no site in the directory has a position, so give a `site`".into())
}

fn within<T: PartialOrd + std::fmt::Debug>(
    what: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<T, String> {
    match range.contains(&value) {
        true => Ok(value),
        false => {
            Err(format!("{what} must be from {:?} to {:?}, and is {value:?}", range.start(), range.end()))
        }
    }
}

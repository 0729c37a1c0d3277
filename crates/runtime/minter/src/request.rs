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

/// Each person in a room sends its media once to each other one. A home's uplink can't take more than three copies.
pub const MOST_IN_A_ROOM: usize = 4;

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

/// One person who joins a room.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a room's `members` and a `newcomer`")]
pub struct Entrance {
    members: Vec<Party>,
    newcomer: Party,
    #[serde(default)]
    deadline_ms: Deadline,
    #[serde(default)]
    pub valid_s: Lifetime,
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
        let (a, b) = (self.a.check("a", listing, places)?, self.b.check("b", listing, places)?);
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

impl Entrance {
    pub fn is_room_full(&self) -> bool {
        self.members.len() >= MOST_IN_A_ROOM
    }

    pub fn users(&self) -> impl Iterator<Item = &str> {
        self.members.iter().chain([&self.newcomer]).map(|it| it.user.0.as_str())
    }

    /// A call with each member. The newcomer is party B, which tells `clients/js` who leaves if the call is refused.
    pub fn orders(&self, listing: &Listing, places: &Places) -> Result<Vec<Order>, String> {
        let b = self.newcomer.check("newcomer", listing, places)?;
        let order = |(place, member): (usize, &Party)| {
            let field = format!("members[{place}]");
            if self.users().filter(|it| *it == member.user.0).count() > 1 {
                return Err(format!(
                    "{field}: this `user` is named twice; one who returns is only the newcomer"
                ));
            }
            let a = member.check(&field, listing, places)?;
            Ok(Order {
                name: None,
                sites: [a.0, b.0],
                video: [a.1, b.1],
                users: [member, &self.newcomer].map(|it| Some(it.user.0.clone())),
                pages: true,
                deadline: self.deadline_ms,
                valid_s: self.valid_s.0,
            })
        };
        self.members.iter().enumerate().map(order).collect()
    }
}

impl Party {
    /// Its home and its video. An error begins with the name of its `field`.
    fn check(&self, field: &str, listing: &Listing, places: &Places) -> Result<(SiteId, VideoRate), String> {
        let video = within("`video_kbps`", self.video_kbps, 0..=VideoRate::MOST.0).map(VideoRate);
        let both = video.and_then(|it| Ok((site(listing, places, self.site.as_deref(), self.position)?, it)));
        both.map_err(|why| format!("{field}: {why}"))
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

//! The messages on a page's socket after its first, which is its token. Each is one JSON object.

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use relay::{ClientReport, ForPage, PageRoute, PageStatus};
use serde::{Deserialize, Serialize};
use wire::access::{Ticket, Voucher};
use wire::mail::{Assurance, MAX_FRAGMENT, MessageFragment, Record, Rejection, Reply};
use wire::{EdgeHint, RelayId};

/// What lets a page in after its token has expired. A status gives it, and the URL of a later socket has it as parameters of
/// the same names. A relay of an earlier version ignores them there.
#[derive(Default)]
pub(super) struct Proofs {
    pub joined: Option<Ticket>,
    pub admitted: Option<Voucher>,
    /// A `joined` that the page has stored, of any age. With it a former issuer's token may collect.
    pub member: Option<Ticket>,
}

impl Proofs {
    /// Those in the `query` of a socket's URL.
    pub fn of(query: &str) -> Self {
        let find = |name| BASE64_URL_SAFE_NO_PAD.decode(parameter(query, name)?).ok();
        let admitted = find("admitted=").and_then(|it| it.try_into().ok());
        let [joined, member] = ["joined=", "member="].map(|name| find(name).map(Ticket));
        Self { joined, admitted: admitted.map(Voucher), member }
    }
}

/// The longest name of a load. It must fit a close frame.
const LONGEST_LOAD: usize = 64;

/// What a load calls itself in the `query` of a socket's URL. A relay only passes it to the socket that this one replaces.
pub(super) fn load_of(query: &str) -> Option<String> {
    parameter(query, "load=").filter(|it| it.len() <= LONGEST_LOAD).map(String::from)
}

/// Whether the `query` of a socket's URL says that the page has come only for its mail. It then replaces no page in the call.
pub(super) fn only_collects(query: &str) -> bool {
    parameter(query, "collects=").is_some()
}

fn parameter<'a>(query: &'a str, prefix: &str) -> Option<&'a str> {
    query.split('&').find_map(|it| it.strip_prefix(prefix))
}

/// A message from a page. Any may be lost in the overlay, so a page retransmits until it is answered.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Up {
    /// Requests the call's status. With `stand_by`, the relay also holds the party's ticket, as its standby.
    /// `hung_up` and `report` are for the call's record. `ice` is the ufrag and the password of the page's own ICE agent.
    /// `turn_name` is the user name of its credential's TURN servers.
    Status {
        stand_by: bool,
        #[serde(default)]
        hung_up: bool,
        ice: Option<[String; 2]>,
        report: Option<ClientReport>,
        turn_name: Option<String>,
    },
    /// A note for the other party's page, which is believed to be at the relay `to`.
    Note { to: Option<RelayId>, body: Sealed },
    /// Stores a fragment in the call's mailbox, unless this party has stored one with this or a higher number.
    /// A [`Summary`] replaces the last one, and its answer has the number 0.
    Put {
        attempt: u8,
        state: u32,
        number: u64,
        body: Sealed,
        /// The package of `84367a9` leaves it out. It has one claim for all its fragments, and may put any again.
        is_summary: Option<bool>,
        /// With a summary: its party has hung up, and needs the other's fragments up to this number no more.
        collected: Option<u64>,
    },
    /// Fetches the other party's fragments, starting at number `from`.
    Fetch { attempt: u8, from: u64, copy: u8 },
    /// Fetches one of this party's own.
    Recall { attempt: u8, number: u64, copy: u8 },
}

/// A message to a page. Most are the mailbox's [`Reply`].
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Down {
    Status {
        is_admitted: bool,
        is_heard: bool,
        is_expired: bool,
        is_cut_off: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        move_to: Option<RelayId>,
        refusal: Option<Refusal>,
        route: Option<PageRoute>,
        /// Proof that the page came in time, in the first status of a socket. See [`Proofs`].
        #[serde(skip_serializing_if = "Option::is_none")]
        joined: Option<String>,
        /// Dated proof that its call is admitted, in each status while it is.
        #[serde(skip_serializing_if = "Option::is_none")]
        admitted: Option<String>,
        /// The relays that a new credential would name, and its own does not. Each socket is told of a change once.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        new_edges: Vec<EdgeHint>,
    },
    /// What the credential's TURN servers take in place of its name and password, which expire with its token.
    TurnLogin {
        username: String,
        credential: String,
    },
    Note {
        from: RelayId,
        body: Sealed,
    },
    Stored {
        number: u64,
        stamp: Option<u32>,
    },
    Carried {
        number: u64,
        stamp: u32,
    },
    Rejected {
        number: u64,
        reason: String,
        /// Another incarnation of this party has stored a fragment first.
        is_taken: bool,
        /// The `state` of a put whose token is void, if its party has joined with another since.
        #[serde(skip_serializing_if = "Option::is_none")]
        barred: Option<u32>,
        /// With `barred`: the mailbox can't tell whether that other token exists.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        may_be_own: bool,
    },
    /// The page's token lets it store no fragment with this `number`, nor any later one.
    Unstored {
        number: u64,
    },
    /// It has no body if its retention has run out, or it was a summary. The last summary comes instead.
    Recalled {
        number: u64,
        body: Option<Sealed>,
        summary: Option<Summary>,
    },
    #[serde(rename = "letter")]
    MessageFragment {
        number: u64,
        body: Sealed,
    },
    Fetched {
        from: u64,
        highest: u64,
        own_highest: u64,
        found: bool,
        /// See [`wire::mail::Records::next`]. It shows a page where a log that has lost records ends.
        next: u64,
        expired: bool,
        assurance: Assurance,
        summary: Option<Summary>,
    },
}

/// See [`wire::mail::SUMMARY`].
#[derive(Serialize)]
pub(super) struct Summary {
    number: u64,
    body: Sealed,
}

impl Summary {
    fn of(record: Option<Record>) -> Option<Self> {
        let Record { version, body } = record.filter(Record::is_summary)?;
        Some(Self { number: version, body: Sealed(body[1..].to_vec()) })
    }
}

#[derive(Serialize)]
pub(super) struct Refusal {
    reason: &'static str,
    retry_after_ms: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    age_ms: Option<u16>,
}

impl Down {
    pub fn status(
        PageStatus { is_admitted, is_heard, is_cut_off, move_to, refusal, route }: PageStatus,
        is_expired: bool,
        Proofs { joined, admitted, .. }: Proofs,
        new_edges: Vec<EdgeHint>,
    ) -> Self {
        let refusal = refusal.map(|it| Refusal {
            reason: it.reason.name(),
            retry_after_ms: it.retry_after.as_millis_f64() as u64,
            age_ms: it.reason.age_ms(),
        });
        let joined = joined.map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.0));
        let admitted = admitted.map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.0));
        Self::Status {
            is_admitted,
            is_heard,
            is_expired,
            is_cut_off,
            move_to,
            refusal,
            route,
            joined,
            admitted,
            new_edges,
        }
    }
}

impl Down {
    pub fn of(message: ForPage) -> Option<Self> {
        Some(match message {
            ForPage::Note(from, body) => Self::Note { from, body: Sealed(body) },
            ForPage::Mail(Reply::Stored(number, stamp)) => Self::Stored { number, stamp },
            ForPage::Mail(Reply::Carried(number, stamp)) => Self::Carried { number, stamp },
            ForPage::Mail(Reply::Rejected(number, why)) => {
                let barred = if let Rejection::Barred(state) | Rejection::Void(state) = why {
                    Some(state)
                } else {
                    None
                };
                let is_taken =
                    barred.is_some() || matches!(why, Rejection::Conflict | Rejection::Overtaken(_));
                Self::Rejected {
                    number,
                    reason: why.to_string(),
                    is_taken,
                    barred,
                    may_be_own: matches!(why, Rejection::Void(_)),
                }
            }
            ForPage::OwnMail(Reply::MessageFragment(MessageFragment { number, body })) => {
                Self::Recalled { number, body: Some(Sealed(body)), summary: None }
            }
            ForPage::OwnMail(Reply::Fetched { from, expired, records, .. }) => {
                let summary = Summary::of(records.theirs);
                let is_gone = expired || summary.as_ref().is_some_and(|it| it.number >= from);
                is_gone.then_some(Self::Recalled { number: from, body: None, summary })?
            }
            ForPage::OwnMail(_) => return None,
            ForPage::Mail(Reply::MessageFragment(MessageFragment { number, body })) => {
                Self::MessageFragment { number, body: Sealed(body) }
            }
            ForPage::Mail(Reply::Fetched {
                from,
                highest,
                expired,
                own_highest,
                found,
                assurance,
                records,
            }) => {
                let (next, summary) = (records.next, Summary::of(records.theirs));
                Self::Fetched { from, highest, own_highest, found, next, expired, assurance, summary }
            }
        })
    }
}

/// End-to-end encrypted bytes, in Base64. They fit one overlay packet.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(super) struct Sealed(pub Vec<u8>);

impl TryFrom<String> for Sealed {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bytes = BASE64_STANDARD.decode(text).ok().filter(|bytes| bytes.len() <= MAX_FRAGMENT);
        bytes.map(Self).ok_or("this is not Base64, or is too long")
    }
}

impl From<Sealed> for String {
    fn from(sealed: Sealed) -> Self {
        BASE64_STANDARD.encode(sealed.0)
    }
}

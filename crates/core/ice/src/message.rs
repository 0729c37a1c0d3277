//! The messages between a party's candidates. Any may be lost, duplicated or reordered.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use wire::access::{Epoch, Reason, Refusal, Ticket};
use wire::{Instant, Lane, Leg, RelayId, SiteId, Span, VideoRate};

use crate::liveness::Watched;

/// From one relay to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the edge, or to all who may be: "I hear this party's checks." It is answered with a [`Lead`].
    Offer {
        /// The party.
        leg: Leg,
        /// The author could take it over.
        is_able: bool,
        /// Where the author hears it: at an address for which the edge vouches, if there is one.
        #[serde(default)]
        heard_at: Option<IpAddr>,
        /// The ports from which it hears it at that address.
        #[serde(default)]
        ports: Vec<u16>,
        /// Its RTT to that address.
        #[serde(default)]
        round_trip: Option<Span>,
        /// The author is nearly full, and so has little time for a dark site's parties.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_busy: bool,
    },
    /// Who the party's edge is.
    Lead {
        /// The party.
        leg: Leg,
        /// The latest that the author knows.
        lead: Lead,
        /// The edge asks the reader to take over now.
        hands_over: bool,
        /// From the edge: where it knows the party, unless that has fallen silent there. With a refusal it has only the
        /// generation of the dial that was refused.
        #[serde(default)]
        party: Option<Sighting>,
        /// From the edge: the password with which the party can prove itself, if its page has given that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        password: Option<Box<OwnPassword>>,
    },
    /// "Are you there?"
    Ping(Watched),
    /// The answer.
    Pong(Watched),
    /// To a party's other candidates: "I can't verify its checks."
    UnknownPassword {
        /// The party.
        leg: Leg,
        /// What they claim.
        ufrag: String,
    },
    /// The answer, if a call was admitted with that ufrag.
    Password {
        /// The party.
        leg: Leg,
        /// As in the question.
        ufrag: String,
        /// The password that goes with it.
        password: String,
    },
    /// From the edge to its successors: "The party may have left, so take no echo for its own."
    Absent {
        /// The party.
        leg: Leg,
        /// The SSRCs of its streams, by which the reader can tell it from the address's next owner.
        #[serde(default)]
        streams: Vec<u32>,
    },
    /// From the edge to its standby: "I send this party no packet that will be younger than this when my lease ends."
    Floor {
        /// The party.
        leg: Leg,
        /// That age.
        floor: Span,
        /// This is the standby's answer.
        is_confirmed: bool,
    },
    /// From a standby to the witness: "Do you hear this sibling?"
    Missed {
        /// The sibling.
        edge: RelayId,
        /// The standby's clock.
        asked: Instant,
    },
    /// The answer.
    Unheard {
        /// As in the question.
        edge: RelayId,
        /// Likewise.
        asked: Instant,
        /// How long ago it was last heard.
        silence: Span,
    },
    /// From the edge to its first successors: "The party now sends from here."
    Moved {
        /// The party.
        leg: Leg,
        /// Its new address.
        address: SocketAddr,
        /// The SSRCs of its streams, by which the reader can tell it from the address's next owner.
        #[serde(default)]
        streams: Vec<u32>,
        /// The [`wire::UserId`]s of those who may be there. One may be denied, and never show the reader her credential.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        users: Vec<u64>,
    },
    /// From an edge to its standby: "Take none of my parties' packets of the next second."
    Waive {
        /// The edge's clock.
        asked: Instant,
        /// How many lanes it has. Only a standby with as many can answer for all of the asking lane's calls at once.
        lanes: u8,
    },
    /// The answer.
    Waived {
        /// As in the question.
        asked: Instant,
        /// For how long it has already taken none.
        idle: Span,
    },
    /// From the edge to its standby: "The party's audio has got this far." A packet from well before that may be a repeat.
    AudioClock {
        /// The party.
        leg: Leg,
        /// Its SSRC, its timestamp now, and its ticks in a second.
        clock: [u32; 3],
    },
    /// From the edge to the party's candidates: "It has begun a stream." They would otherwise hear of it from the next lead.
    Streams {
        /// The party.
        leg: Leg,
        /// The SSRCs of all its streams, by which the reader can tell it from the former owner of an address.
        /// They are no proof of it, since the newest may be from the next owner of its own.
        streams: Vec<u32>,
    },
    /// To every sibling: "I am taking over a failed edge's parties, and am behind with my leads. Wait for them."
    CatchingUp,
    /// The answer to [`Self::Waive`] from a relay with another number of lanes. Each that shares calls with the edge's gives one.
    WaivedInPart {
        /// As in the question.
        asked: Instant,
        /// For how long it has already taken none.
        idle: Span,
        /// The lane that makes this promise.
        lane: Lane,
    },
    /// To an edge at another site: "I take you for dead, and have drawn your parties." Its link may have failed one way only.
    Drawn,
}

/// What an edge knows of where its party is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Its IP addresses. A NAT may give each relay another port.
    pub addresses: Vec<IpAddr>,
    /// A digest of its own ufrag.
    pub generation: u64,
    /// Its ports.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ports: Vec<u16>,
    /// The SSRCs of its streams, which prove it at an address that is in doubt.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub streams: Vec<u32>,
}

/// The password of a party's own ICE agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnPassword {
    /// A digest of the ufrag that goes with it.
    pub generation: u64,
    /// Its `a=ice-pwd`.
    pub password: String,
}

/// An edge's announcement that it carries a party, with all that a successor needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// The edge.
    pub edge: RelayId,
    /// Grows with each change of edge.
    pub epoch: Epoch,
    /// Grows with each change to the rest.
    pub revision: u32,
    /// The candidates that could take over, in the order in which they should. The first is the standby.
    pub successors: Vec<RelayId>,
    /// The call's admission state.
    pub admission: Admission,
    /// The party has repeated packets up to so long after it first sent them, and may do so at its next edge.
    #[serde(default)]
    pub repeats_within: Span,
    /// The party is on a floating address, which a sibling of the edge would take over with no bid.
    #[serde(default)]
    pub has_heir: bool,
    /// The site that is nearest to the party, if that is not the one that the backend guessed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home: Option<SiteId>,
}

impl Lead {
    /// Orders all announcements for one party, so that its candidates agree on the latest.
    pub(crate) fn order(&self) -> impl Ord + use<> {
        (self.epoch.moves, self.epoch.incarnation, self.edge, self.revision)
    }

    /// Whether it has a ticket, and `other` only says that another relay has not admitted the call. That is no proof against
    /// a ticket, whatever its epoch. A denial is, and so is the word of this lead's own edge.
    pub(crate) fn outranks(&self, other: &Self) -> bool {
        let is_own_word = (self.edge, self.epoch) == (other.edge, other.epoch);
        self.ticket().is_some() && other.ticket().is_none() && !other.is_denied() && !is_own_word
    }

    /// The first successor at the edge's site, and the first elsewhere.
    pub(crate) fn first_successors(&self) -> impl Iterator<Item = RelayId> {
        let first = |is_here| self.successors.iter().find(|it| (it.site == self.edge.site) == is_here);
        [true, false].map(first).into_iter().flatten().copied()
    }

    pub(crate) fn is_refused(&self) -> bool {
        matches!(self.admission, Admission::Refused(_))
    }

    pub(crate) fn refusal(&self) -> Option<Reason> {
        if let Admission::Refused(refusal) = self.admission { Some(refusal.reason) } else { None }
    }

    pub(crate) fn is_denied(&self) -> bool {
        self.refusal() == Some(Reason::Denied)
    }

    pub(crate) fn ticket(&self) -> Option<&Ticket> {
        match &self.admission {
            Admission::Admitted(ticket, _) => Some(ticket),
            Admission::Waiting | Admission::Refused(_) => None,
        }
    }
}

/// A call's admission state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// It is not decided yet.
    Waiting,
    /// Any edge can resume it from this ticket, which reserves so much video.
    Admitted(Ticket, VideoRate),
    /// No candidate should answer the party any more.
    Refused(Refusal),
}

#[test]
fn a_lead_is_read_as_it_was_written_whichever_of_its_last_fields_are_set() {
    let (edge, epoch) = (RelayId { site: SiteId(1), index: 2 }, Epoch { incarnation: 3, moves: 4 });
    for (repeats_within, has_heir) in
        [(0, false), (0, true), (5, false), (5, true)].map(|it| (Span(it.0), it.1))
    {
        for home in [None, Some(SiteId(7))] {
            let (successors, admission) = (vec![edge], Admission::Waiting);
            let lead =
                Lead { edge, epoch, revision: 6, successors, admission, repeats_within, has_heir, home };
            assert_eq!(wire::decode(&wire::encode(&lead)), Ok(lead));
        }
    }
}

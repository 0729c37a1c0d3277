//! Signals: the control messages between relays. They cross the overlay in packets, as media does.
//!
//! Hops repair their loss, but any signal may still be lost, duplicated or reordered. So each states a whole fact, and
//! is repeated until it is answered or for as long as it is true.

mod delivery;
pub mod leg_state;
mod token_digest;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use routing::{
    Delta, Holdings, Lsa, Overbooking, Reading, Refresh, Reservation, ReservationRequest, Resource, Shortage,
};
use serde::{Deserialize, Serialize};
use wire::{CellId, Instant, Lane, LaneId, Leg, Rate, RelayId, SiteId, Span, VideoRate, mail};

pub use self::leg_state::LegState;
pub use self::token_digest::TokenDigest;
use crate::links::Report;
use crate::load::LoadReport;
use record::Half;

/// A signal and its author.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub from: RelayId,
    pub signal: Signal,
    /// The author's lane.
    #[serde(default, skip_serializing_if = "Lane::is_only")]
    pub lane: Lane,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// To trunk peers: "I am draining."
    Leaving,
    /// Link state inside a site. It is believed only if it comes straight from a relay of that site.
    Local(Local),
    /// Site leader to site leader: an encoded [`Lsa`], signed by the author.
    SignedLsa { lsa: Vec<u8>, signature: Vec<u8> },
    /// Site leader to site leader: "I hold this sequence number of your LSA; yours must be higher."
    Outdated { seq: u64 },

    /// Edge to site leader.
    ReservationRequest(ReservationRequest),
    /// Site leader to edge. The request was granted if nothing is short.
    Answer { request: ReservationRequest, short: Vec<Shortage> },
    /// Edge to site leader: "I won't use what this was granted."
    Withdraw(ReservationRequest),
    /// Edge to site leader.
    Refresh(Refresh),

    /// Edge to the other party's edge and standby.
    LegState(LegState),
    /// Edge to the call's rendezvous points.
    Seek(LegState),
    /// Rendezvous point to edge: what the other party's edge left there.
    Introduce(LegState),

    /// Edge to store proxy.
    Mail {
        cell: CellId,
        leg: Leg,
        request: mail::Request,
        #[serde(default)]
        validity: Option<mail::Validity>,
        /// It is a fetch of the leg's own fragments, which an earlier incarnation of a page stored.
        #[serde(default)]
        is_own: bool,
    },
    /// Store proxy to edge.
    MailReply {
        leg: Leg,
        reply: mail::Reply,
        #[serde(default)]
        is_own: bool,
    },

    /// To its siblings, and the far gateways that choose among them: "I am busy."
    Load(LoadReport),
    /// To a trunk peer: "my directory no longer lists you."
    StruckOff,

    /// Between the candidate edges of WebRTC parties.
    Ice(ice::Message),
    /// Sealed call control from a web page, to the relays where the page of `leg` may be.
    Note { leg: Leg, body: Vec<u8> },

    /// To a trunk peer: a message of the protocol that spreads the signed directory.
    Directory(Vec<u8>),

    /// Unused. Signals are known by their place, and `61ee3f41` sends the end of a leg in this one.
    LegEnded(Box<Half>),

    /// To a caller's other edges: "no issuer that I know signed this; is it in an admitted call?"
    UnknownToken { leg: Leg, token: TokenDigest },
    /// The answer, if it is. A page's edge also sends it in answer to each offer.
    Vouch { leg: Leg, token: TokenDigest },

    /// For when a site leader's ledgers may not be the truth.
    Audit(Audit),

    /// To a trunk peer, by [`wire::Channel::Lease`].
    Lease(Vec<u8>),
    /// To any relay, by [`wire::Channel::Voters`].
    Voters(Vec<u8>),

    /// From one TURN server to another: a [post](wire::embedded::Postmark), for one of its workers or for all.
    Turn {
        worker: Option<u8>,
        #[serde(with = "serde_bytes")]
        post: Vec<u8>,
        is_assured: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Audit {
    /// A site leader that misses a sibling, to a far gateway, and from there to that leader's siblings: "I lead, and
    /// these of my ledgers are over half full."
    Leading { leader: RelayId, tight: BTreeSet<Resource> },
    /// To a site leader, by any relay: "your site has another, and these of its ledgers are over half full."
    Rival { of: RelayId, tight: BTreeSet<Resource> },

    /// Site leader to edge: "what do your callers have of this?"
    Overbooked(Overbooking),
    /// The answer.
    Holdings(Overbooking, Holdings),
    /// Site leader to edge: "this leg must give up what it has there."
    Revoke(Overbooking, Leg),

    /// Edge to the caller's standby and the other party's edge: "this caller is silent here."
    Missing(Leg),
    /// The answer, if it is so: "it has another edge."
    Found(Leg),

    /// Edge to the edge that wrote a ticket: "this leg has come here with a ticket of yours, of this date and for so much video."
    Resumed { leg: Leg, video: VideoRate, written: u64 },
    /// The answer, if it is so: "only this much is still kept for it, or nothing."
    Released(Leg, Option<VideoRate>),
    /// Edge to siblings: "since this date I keep only this much for this leg, or nothing."
    Lowered { leg: Leg, kept: Option<VideoRate>, date: u64 },
    /// Edge to siblings: "this leg has come with a ticket that I wrote before I restarted." The answer is `Released`.
    Forgotten { leg: Leg, video: VideoRate, written: u64 },
    /// Edge to siblings: "this is the time by the clock that dates my tickets."
    Clock(u64),
    /// Another answer to `Resumed`: "I have restarted since I wrote that ticket."
    Restarted(Leg),
    /// To a caller's other edges: "the issuer of this token has been removed, and its holder had hung up at this date."
    Ended { leg: Leg, token: TokenDigest, date: u64 },

    /// An edge to a caller's next one: "have you room for this leg, with so much video?"
    WantsRoom(Leg, VideoRate),
    /// The answer, if it has.
    HasRoom(Leg),

    /// The last edge of a silent party, to the edge of the other, which waits: "this is held for that leg, and so much
    /// video for mine, for so long."
    Kept { leg: Leg, held: Reservation, far: VideoRate, lasts: Span },

    /// The answer to `Ended`, which is repeated until this comes.
    EndNoted { leg: Leg, token: TokenDigest, date: u64 },

    /// Rendezvous point to two edges: "these two incarnations of this leg are at different edges."
    Twins(Leg, [u32; 2]),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Local {
    /// Gateway to site leader.
    Readings(Vec<Reading>),
    /// To a gateway: "another gateway has trouble on the link to this site; probe it now."
    Look(SiteId),
    /// Site leader to all.
    Deltas(Vec<Delta>),
    /// The sequence numbers that the author holds, by site. The answer is the LSAs that it lacks.
    Digest(Vec<u64>),
    /// In answer to a digest.
    Lsa(Lsa),
    /// Site leader to all: the ledgers that are over half full.
    Tight(BTreeSet<Resource>),
    /// Gateway to the other gateways of the link to this site.
    Bandwidth(SiteId, Report),
    /// To a sibling that has just started: "this site has been serving callers all along."
    Warm,
    /// Gateway to a site leader that is none: "the link to this site is known to carry only so much", or no longer is.
    Limit(SiteId, Option<Rate>),
    /// Unused. Signals are known by their place, and `61ee3f41` names its directory in this one.
    Holds((u64, u32)),
    /// Site leader to all: "admitted calls lack capacity here, so other sites' callers should go home when they can."
    Crowded,
    /// Site leader to all: "I go on leading, though a relay that outranks me may be back."
    Incumbent,
    /// To all: "I have just started, so another relay should lead."
    Unfit,
    /// The answer to either of those: "I go along with that." A sibling that finds the sender too slow does not, and rank then decides.
    Heeded,
    /// To the site leader: "I have no CPU time for calls in transit whose hash bucket is below this."
    ShedsTransit(u8),
    /// To a gateway: "tell me whether this site has failed, or this relay there."
    Watch(ice::Watched),
    /// The answer, which is repeated at each change. The author's clock orders them.
    Verdict { target: ice::Watched, has_failed: bool, dated: Instant },
    /// To a neighbour on the site's ring: "I watch my neighbours for this long; do so too." It is also the answer.
    OnDuty { lasts: Span },
    /// To all: "these neighbours of mine have missed a round of probes, or lose packets; check them if you rely on them."
    Suspects { siblings: Vec<RelayId>, are_lossy: bool },
    /// New site leader to all: the ledgers that may be over half full. A successor may grant one in so many shares of any other.
    Inherited { tight: BTreeSet<Resource>, shares: u8 },
    /// From a gateway to those who watch its site: "this relay there has restarted."
    Restarted(RelayId),
    /// Gateway to the other gateways of the link to this site: "I can't cross it, so pass me nothing for it."
    Lost(SiteId),
}

/// The start of an encoded [`Envelope`].
#[derive(Deserialize)]
struct Head {
    from: RelayId,
    variant: u32,
}

impl Envelope {
    pub fn author(&self) -> LaneId {
        LaneId { relay: self.from, lane: self.lane }
    }

    /// Whether `body` is a signal that must come straight from its author, and `via` is another relay. Every hop checks
    /// this, not only the last: otherwise a forgery could be routed through the relay that it names as its author.
    pub fn is_hearsay(body: &[u8], via: RelayId) -> bool {
        Self::first_hand_author(body).is_some_and(|from| from != via)
    }

    /// The author of `body`, if it is a signal that must come straight from its author.
    pub fn first_hand_author(body: &[u8]) -> Option<RelayId> {
        // Only the start of a signal is read, so that passing one on is cheap and works for those of later versions.
        static FIRST_HAND: LazyLock<[u32; 6]> = LazyLock::new(|| {
            [
                Signal::Leaving,
                Signal::Local(Local::Look(SiteId(0))),
                Signal::Load(LoadReport::default()),
                Signal::StruckOff,
                Signal::Directory(Vec::new()),
                Signal::Lease(Vec::new()),
            ]
            .map(|signal| signal.variant())
        });
        wire::decode(body)
            .ok()
            .and_then(|Head { from, variant }| FIRST_HAND.contains(&variant).then_some(from))
    }
}

impl Signal {
    /// The number that stands for its kind on the wire.
    fn variant(&self) -> u32 {
        wire::decode(&wire::encode(self)).expect("a signal begins with that number")
    }

    /// Whether it is about reservations, and for a site's leader.
    pub fn is_for_ledgers(&self) -> bool {
        matches!(self, Self::ReservationRequest(_) | Self::Withdraw(_) | Self::Refresh(_))
    }

    pub fn is_link_state(&self) -> bool {
        matches!(self, Self::Local(_) | Self::SignedLsa { .. } | Self::Outdated { .. })
    }
}

#[cfg(test)]
mod released;

#[cfg(test)]
mod tests {
    use routing::LinkMetrics;
    use serde::de::value::{Error, U32Deserializer};

    use super::*;

    #[test]
    fn what_a_relay_says_of_itself_is_believed_only_from_its_own_trunk() {
        let [from, other] = [0, 1].map(|index| RelayId { site: SiteId(0), index });
        for signal in [
            Signal::Leaving,
            Signal::Local(Local::Look(from.site)),
            Signal::Load(LoadReport::default()),
            Signal::StruckOff,
            Signal::Directory(vec![1]),
            Signal::Lease(vec![1]),
        ] {
            let body = wire::encode(&Envelope { from, signal, lane: Lane::default() });
            assert_eq!([from, other].map(|via| Envelope::is_hearsay(&body, via)), [false, true]);
        }
    }

    #[test]
    fn link_state_for_the_most_sites_fits_in_one_packet() {
        let (from, seq, link_metrics) =
            (RelayId { site: SiteId(255), index: 255 }, 1 << 48, LinkMetrics::DOWN);
        let lsa = wire::encode(&Lsa { site: from.site, seq, links: vec![link_metrics; 256] });
        let signal = Signal::SignedLsa { lsa, signature: vec![0; 64] };
        assert!(
            wire::encode(&Envelope { from, signal, lane: Lane::of(u16::MAX, u8::MAX) }).len()
                <= wire::MAX_SEALED
        );
    }

    /// `targets/src/overlay.rs` writes signals by their numbers.
    #[test]
    fn the_fuzzer_can_spell_every_signal() {
        assert_eq!(Signal::SignedLsa { lsa: vec![], signature: vec![] }.variant(), 2);
        let beyond = Signal::deserialize(U32Deserializer::<Error>::new(u32::MAX)).unwrap_err();
        assert!(beyond.to_string().ends_with("0 <= i < 25"), "{beyond}");
    }
}

//! The edges named in the credential or by an edge, and what is known of each.

use trunk::{AccessId, Health};
use wire::access::{Addresses, Reason};
use wire::{BaseRtt, EdgeHint, Instant, PublicKey, RelayId};

use super::isolation::Report;
use super::room::Room;
use crate::backoff::Backoff;

/// How well a relay works at present, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Fit,
    /// It works, but is lossy, was lately left for loss, has rejected us, or is cut off from the other relays.
    Poor,
    /// It does not answer, or was not dialled.
    Dead,
}

/// A relay's distance and, at the home site, its priority: the order when nothing has failed, best first.
pub type Preference = (usize, usize);

/// A trunk to an edge.
pub struct Session {
    pub id: AccessId,
    /// The key with which the relay was dialled.
    pub key: PublicKey,
    pub health: Health,
    /// When `health` last changed, or it was dialled.
    pub since: Instant,
    /// When it first answered.
    pub connected: Option<Instant>,
    /// When it was last the edge or the standby, or could have been needed as one.
    pub needed: Instant,
    /// Whether it has ever been the edge.
    pub attached: bool,
    /// The edge that it was last asked to watch.
    pub watches: Option<RelayId>,
    /// When it rejected us: it refused the call, or told us to go elsewhere.
    pub rejected_at: Option<Instant>,
    /// Until when it is avoided after being left for packet loss. An idle trunk's own loss estimate decays too soon.
    pub avoided_until: Instant,
    /// The RTT of the link between its site and the home site, if it has reported one.
    pub link: Option<BaseRtt>,
    pub room: Room,
}

impl Session {
    pub fn new(now: Instant, id: AccessId, key: PublicKey) -> Self {
        Self {
            id,
            key,
            health: Health::Down,
            since: now,
            connected: None,
            needed: now,
            attached: false,
            watches: None,
            rejected_at: None,
            avoided_until: now,
            link: None,
            room: Room::Unknown,
        }
    }
}

/// A relay that could be the edge.
pub struct Edge {
    /// Its key here is the credential's, or the last with which it answered. Its addresses are the last that were dialled.
    pub hint: EdgeHint,
    /// The key that an edge last told us for it.
    pub told_key: Option<PublicKey>,
    /// The credential's addresses, or the last at which it answered, and those that an edge last told us.
    pub own: Addresses,
    pub told: Option<Addresses>,
    /// Other addresses that an edge has listed, though it saw no move. Ours may be a forwarder's, so both are tried by turns.
    pub listed: Option<Addresses>,
    /// The credential does not name it.
    pub is_hearsay: bool,
    /// How often it has been dialled since it last answered.
    pub dials: u32,
    /// The last dial tried what we were told, while no relay answered.
    has_tried_told: bool,
    /// 0 at the home site, 1 at the next, and so on.
    pub distance: usize,
    /// Its position in the credential, so 0 is best. A relay that the edge recommends moves to the front.
    pub priority: usize,
    pub session: Option<Session>,
    /// When it is worth dialling again.
    pub redial: Backoff,
    /// When the caller last left it because it failed.
    pub failed_over_at: Option<Instant>,
    /// When the caller last left it for packet loss.
    pub left_for_loss_at: Option<Instant>,
    /// When the caller last left it because its media was late from there.
    pub left_late_at: Option<Instant>,
    /// Why it refused the call.
    pub refused: Option<Reason>,
    pub report: Report,
}

impl Edge {
    /// The edges of a credential, in its order.
    pub fn all(hints: &[EdgeHint]) -> Vec<Self> {
        let distance =
            |at: usize| hints[..=at].windows(2).filter(|pair| pair[0].id.site != pair[1].id.site).count();
        hints.iter().enumerate().map(|(at, hint)| Self::new(hint.clone(), distance(at), at)).collect()
    }

    pub fn new(hint: EdgeHint, distance: usize, priority: usize) -> Self {
        Self {
            told_key: None,
            own: hint.addresses(),
            told: None,
            listed: None,
            is_hearsay: false,
            dials: 0,
            has_tried_told: false,
            hint,
            priority,
            distance,
            session: None,
            redial: Backoff::default(),
            failed_over_at: None,
            left_for_loss_at: None,
            left_late_at: None,
            refused: None,
            report: Report::default(),
        }
    }

    /// Sets the addresses for the next dial, and gives the key. A stolen edge may have lied, so a caller that
    /// `is_stranded` tries its own and those that it was told by turns.
    pub fn prepare_dial(&mut self, is_stranded: bool) -> PublicKey {
        let is_turn_of_own = is_stranded && self.has_tried_told;
        self.has_tried_told = is_stranded && !is_turn_of_own;
        self.dials = self.dials.wrapping_add(1);
        let listed = self.listed.filter(|_| self.told.is_none() && self.dials.is_multiple_of(2));
        self.hint.set_addresses(self.told.filter(|_| !is_turn_of_own).or(listed).unwrap_or(self.own));
        self.told_key.filter(|_| !is_turn_of_own).unwrap_or(self.hint.key)
    }

    pub fn fitness(&self, now: Instant) -> Fitness {
        match &self.session {
            Some(session) if session.health == Health::Good => match session.rejected_at {
                None if now >= session.avoided_until && !self.is_isolated(now) => Fitness::Fit,
                _ => Fitness::Poor,
            },
            Some(session) if session.health == Health::Lossy => Fitness::Poor,
            _ => Fitness::Dead,
        }
    }

    /// Distance, and at the home site also the credential's order. That order spreads a site's callers and standbys
    /// evenly, so returning to it after a failure restores the headroom for the next one.
    pub fn preference(&self) -> Preference {
        (self.distance, if self.distance == 0 { self.priority } else { 0 })
    }

    pub fn is_connected(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.connected.is_some())
    }

    /// Whether it has refused the call or told us to go elsewhere, in this session.
    pub fn has_rejected(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.rejected_at.is_some())
    }

    /// Whether it was dialled and has yet to answer.
    pub fn is_connecting(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.connected.is_none())
    }
}

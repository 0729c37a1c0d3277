//! Measures a client's last mile during its call, with challenges to its ICE agent.
//!
//! TURN has no exchange that the server can begin. But an ICE agent must reject an unsigned Binding request from its peer,
//! and that error comes back through this server. Only a client that has sent checks and data is challenged.
//!
//! pion, libdatachannel and werift ignore such a request. But they answer their peers' checks, which pass here too.
//!
//! A client with a format of its own shows no sending times. But a packet that follows an echo was sent after that
//! echo's challenge. So such a client is challenged all the time.

use rtp::Challenge;
use rtp::age::{NOTABLE, Unconfirmed, Uplink};
use wire::prefetch::Pass;
use wire::{Instant, Kind, Span};

/// The interval between challenges while there seems to be a queue or samples are lacking, and otherwise.
const INTERVALS: (Span, Span) = (Span::from_millis(80), Span::from_secs(2));

/// A client that has answered none of so many is left alone.
const MOST_UNANSWERED: u8 = 12;

pub struct LastMile {
    /// The RTT that is counted in every age anyway.
    counted: Span,
    /// The RTT that its nonce has shown, for a client that answers no challenge.
    pub by_nonce: Span,
    /// How each challenge's identifier begins. It ends in when it was sent, in ms.
    prefix: [u8; 8],
    is_ice: bool,
    /// How many challenges it has been sent, and when the last was.
    challenges: (u8, Instant),
    /// The latest RTTs, newest first, and the least of all.
    round_trips: [Option<Span>; 3],
    shortest: Option<Span>,
    /// The latest RTTs without their waits on the uplink.
    ways_down: [Option<Span>; 3],
    /// When the latest challenge that has been answered was sent.
    echoed: Option<Instant>,
    /// This call has had a packet that is neither STUN, DTLS nor RTP.
    has_own_format: bool,
    /// When the latest challenge that has been answered since then was sent.
    answered: Option<Instant>,
    /// The identifier of its peer's latest check, and when that was first handed to it.
    peers_check: Option<([u8; 12], Instant)>,
    confirmed: Uplink,
    unconfirmed: Box<Unconfirmed>,
}

/// The latest RTTs, the least, the last answered challenge and the streams' waits, as one pair hands them to another.
pub struct Measured([Option<Span>; 3], Option<Span>, Option<Instant>, Uplink);

impl LastMile {
    pub fn new(counted: Span, prefix: [u8; 8]) -> Self {
        let (is_ice, challenges, round_trips, shortest, confirmed, unconfirmed) = Default::default();
        Self {
            counted,
            by_nonce: counted,
            prefix,
            is_ice,
            challenges,
            round_trips,
            shortest,
            ways_down: round_trips,
            echoed: None,
            has_own_format: false,
            answered: None,
            peers_check: None,
            confirmed,
            unconfirmed,
        }
    }

    /// Says whether a `packet`, whose date counts the usual RTT, is the echo of a challenge.
    pub fn on_echo(&mut self, dated: Instant, packet: &[u8]) -> bool {
        let Some((head, &[a, b, c, d, ..])) = packet.split_at_checked(16) else { return false };
        self.is_ice |= head[..2] == [0, 1] && rtp::is_stun(head);
        if let Some((_, sent)) =
            self.peers_check.filter(|(id, _)| head[0] == 1 && packet[8..].starts_with(id))
        {
            self.unconfirmed.on_answer(dated - sent);
        }
        if head[0] != 1 || head[8..] != self.prefix {
            return false;
        }
        let ms = millis(dated + self.counted).wrapping_sub(u32::from_be_bytes([a, b, c, d]));
        let round_trip = Span::from_millis(ms.cast_signed().try_into().unwrap_or(0));
        self.round_trips.rotate_right(1);
        self.round_trips[0] = Some(round_trip);
        let least = self.shortest.unwrap_or(round_trip);
        self.shortest = Some(least.min(round_trip));
        self.confirmed.on_echo(round_trip, least, Span::ZERO);
        self.ways_down.rotate_right(1);
        self.ways_down[0] = Some(round_trip - self.confirmed.wait_of_echo(dated).min(round_trip - least));
        let sent = Some(dated + self.counted - round_trip);
        self.echoed = self.echoed.max(sent);
        self.answered = self.answered.max(sent.filter(|_| self.has_own_format));
        true
    }

    /// Notes a `packet` that the client is handed.
    pub fn on_delivery(&mut self, now: Instant, packet: &[u8]) {
        if let Some(&[0, 1, _, _, _, _, _, _, ref id @ ..]) = packet.first_chunk::<20>()
            && rtp::is_stun(packet)
            && self.peers_check.is_none_or(|(latest, _)| latest != *id)
        {
            self.peers_check = Some((*id, now));
        }
    }

    /// How much older than its date a `packet` is, and the challenge that the client is due, if any.
    pub fn on_packet(
        &mut self,
        now: Instant,
        dated: Instant,
        packet: &[u8],
        kind: Kind,
    ) -> (Span, Option<Challenge>) {
        let unconfirmed = match self.shortest {
            Some(_) => Span::ZERO,
            None => self.unconfirmed.wait(dated, packet, kind == Kind::Audio),
        };
        let lag = self.confirmed.lag(dated, packet);
        let longest = self.echoed.zip(self.shortest).map(|(sent, least)| dated + self.counted - sent - least);
        let wait = self.confirmed.wait(dated, packet, kind == Kind::Video, longest);
        let is_urgent = wait >= NOTABLE || self.has_queue() || self.round_trips.contains(&None);
        let is_due = now >= self.challenges.1 + if is_urgent { INTERVALS.0 } else { INTERVALS.1 };
        self.has_own_format |= matches!(packet, [64..=127 | 192..=255, ..]);
        let challenge = (is_due && self.is_willing() && is_data(packet)).then(|| self.challenge(now));
        let measured = |shortest: Span| self.excess().max(shortest + wait - self.counted);
        let since_echo = self.answered.map_or(Span::ZERO, |sent| dated - sent);
        ((self.shortest.map_or(unconfirmed + self.excess(), measured) + lag).max(since_echo), challenge)
    }

    /// Whether `packet` is the first data on a pair that a client of ICE has so far only checked.
    pub fn begins_with(&self, packet: &[u8]) -> bool {
        self.is_ice && self.challenges.0 == 0 && is_data(packet)
    }

    /// What the latest measured of a client's `pairs` knows. They all share one uplink.
    pub fn latest<'a>(pairs: impl Iterator<Item = &'a Self>) -> Option<Measured> {
        let Self { round_trips, shortest, echoed, confirmed, .. } =
            pairs.filter(|it| it.shortest.is_some()).max_by_key(|it| it.challenges.1)?;
        Some(Measured(*round_trips, *shortest, *echoed, confirmed.clone()))
    }

    pub fn inherit(&mut self, Measured(round_trips, shortest, echoed, confirmed): Measured) {
        (self.round_trips, self.shortest, self.echoed, self.confirmed) =
            (round_trips, shortest, echoed, confirmed);
    }

    /// When a challenge is next due though no packet comes.
    pub fn deadline(&self) -> Instant {
        self.answered.map_or(Instant::NEVER, |_| self.challenges.1 + INTERVALS.0)
    }

    pub fn challenge(&mut self, now: Instant) -> Challenge {
        self.challenges = (self.challenges.0.saturating_add(1), now);
        rtp::challenge((u128::from(u64::from_be_bytes(self.prefix)) << 32 | u128::from(millis(now))).into())
    }

    /// The call has ended, and with it the challenges that need no packet.
    pub fn end_call(&mut self) {
        (self.has_own_format, self.answered) = (false, None);
    }

    /// By how much the RTT is above what is counted anyway. It is the least of three, so that one stall is not taken for it.
    fn excess(&self) -> Span {
        if self.shortest.is_none() && !self.is_willing() {
            return self.by_nonce - self.counted;
        }
        self.round_trips.into_iter().min().flatten().unwrap_or_default() - self.counted
    }

    /// The same for a packet to the client, which a queue on the uplink does not delay.
    pub fn downlink_excess(&self) -> Span {
        let way_down = self.ways_down.into_iter().min().flatten();
        way_down.map_or(self.excess(), |it| self.excess().min(it - self.counted))
    }

    pub fn prefetch(&self, pass: Pass) {
        self.confirmed.prefetch(pass);
        if self.shortest.is_none() {
            pass.fetch(&*self.unconfirmed);
        }
    }

    pub fn has_answered(&self) -> bool {
        self.shortest.is_some()
    }

    /// Whether the latest echo met a queue. Packets may be dropped for it until one shows that it has drained.
    fn has_queue(&self) -> bool {
        self.round_trips[0].zip(self.shortest).is_some_and(|(latest, least)| latest >= least + NOTABLE)
    }

    fn is_willing(&self) -> bool {
        self.is_ice && (self.shortest.is_some() || self.challenges.0 < MOST_UNANSWERED)
    }
}

/// Whether it is neither STUN nor a handshake of DTLS (RFC 7983).
fn is_data(packet: &[u8]) -> bool {
    !matches!(packet, [] | [0..=3 | 20..=22, ..])
}

fn millis(time: Instant) -> u32 {
    (time.0 / 1_000) as u32
}

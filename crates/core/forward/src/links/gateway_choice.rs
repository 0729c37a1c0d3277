//! Gateway selection and failover: which gateways carry a link's packets at each end, avoiding dead or lossy ones.
//!
//! Flows are hashed over the healthiest gateways, as in ECMP.

use routing::Gateways;
use wire::{Address, Header, Instant, Kind, RelayId, Span};

use super::Link;
use super::link::Choice;
use crate::neighbours::{Neighbours, Tier};
use crate::switch::Packet;

/// Gateways are chosen again at every change of health, and this often so that the end of a probation is noticed.
const CHOICE_LIFETIME: Span = Span::from_millis(250);

/// Above this RTT, the death of a far gateway would cause an audible gap: 200 ms, less 33 between video packets, less
/// about 50 to detect it on a lightly loaded trunk.
const LONG_HOP: Span = Span::from_millis(115);

/// A braid sends a call to two far gateways by turns. It changes between them this often: with each audio packet.
const STRAND: Span = Span::from_millis(20);

impl Link {
    pub fn reconsider(&mut self) {
        self.choice.until = Instant(0);
    }

    #[inline]
    pub fn refresh(&mut self, now: Instant, me: RelayId, neighbours: &Neighbours) {
        if now >= self.choice.until {
            self.choose(now, me, neighbours);
        }
    }

    fn choose(&mut self, now: Instant, me: RelayId, neighbours: &Neighbours) {
        let choice = &mut self.choice;
        choice.until = now + CHOICE_LIFETIME;
        best_of(&self.near, now, neighbours, &mut choice.near);
        if !self.is_served {
            return;
        }
        choice.far_tier = best_of(&self.far, now, neighbours, &mut choice.far);
        choice.sound.clear();
        choice.sound.extend(self.far.ranked.iter().filter(|&&far| neighbours.tier(now, far).is_sound()));
        choice.round_robin.reset(now, &choice.far, self.far_capacity, neighbours);
        let can_pass_on = |&far: &RelayId| {
            let report = neighbours.load_of(now, far);
            !report.is_nearly_full() && !report.is_apart
        };
        let is_short_handed = choice.round_robin.is_active() && choice.sound.len() < self.far.ranked.len();
        choice.is_braided = neighbours.quality(choice.far[0]).is_some_and(|trunk| trunk.rtt > LONG_HOP)
            && !is_short_handed
            && choice.far.iter().all(can_pass_on);
        let paired = !self.far.whole_site && choice.near.len() >= choice.far.len();
        let place = || choice.near.iter().position(|&near| near == me).unwrap_or(me.index.into());
        choice.partner = paired.then(place);
        let given_up = |&relay: &RelayId| neighbours.given_up_at(relay);
        choice.cut_at = self.far.ranked.iter().map(given_up).max().filter(|_| !choice.far_tier.answers());
        let in_use = self.near.ranked.iter().take(self.near.width);
        choice.running =
            in_use.filter(|&&it| it == me || neighbours.health(it) < trunk::Health::Down).count();
        choice.siblings.clear();
        choice.siblings.extend(self.near.ranked.iter().filter(|&near| *near != me && now < given_up(near)));
        // If one answers, the silent ones are sending nothing. If none does, it may be this relay that is not heard.
        let answers = |&sibling: &RelayId| given_up(&sibling) == Instant::NEVER;
        if choice.siblings.iter().any(answers) {
            choice.siblings.retain(answers);
        }
        choice.until = choice.siblings.iter().map(given_up).fold(choice.until, Ord::min);
    }

    /// The gateway at this site, other than `me`, for a packet. It is never the one that the packet came from. A gateway
    /// asks only when it has no trunk over the link, and then neither has the rest of its crew.
    pub fn near_gateway(
        &self,
        now: Instant,
        packet: &Packet,
        me: RelayId,
        neighbours: &Neighbours,
    ) -> Option<RelayId> {
        let (near, flow) = (&self.choice.near, packet.flow());
        let has_lost_it =
            |relay| self.is_served && (self.near.are_one_crew(me, relay) || self.lost.contains(now, relay));
        let answers = |&relay: &RelayId| neighbours.health(relay) < trunk::Health::Silent;
        (0..near.len())
            .map(|step| near[(flow as usize + step) % near.len()])
            .chain(self.near.ranked.iter().copied().filter(answers))
            .find(|&relay| relay != me && relay != packet.via && !has_lost_it(relay))
    }

    /// The far gateway to which `me` sends its padding. Each near one takes another.
    pub fn gateway_to_probe(&self, me: RelayId) -> Option<RelayId> {
        self.choice.far.get(usize::from(me.index).checked_rem(self.choice.far.len())?).copied()
    }

    /// The far gateway for a packet. In a small site it is the packet's destination relay, which saves a hop. If that
    /// is a caller's edge and is unhealthy, the packet goes to the standby, and is readdressed unless it is pinned.
    /// In a large site it is the caller's edge too, if that is a healthy gateway which this relay faces.
    /// Returns the new address too, if there is one.
    #[inline]
    pub fn far_gateway(&mut self, packet: &Packet, braid: bool) -> (RelayId, Option<Address>) {
        let Choice { far, sound, partner, is_braided, round_robin, .. } = &mut self.choice;
        let place = || partner.unwrap_or_else(|| packet.flow() as usize);
        let (is_media, mut turned) = (packet.header.kind.is_media(), None);
        let addressee = match packet.header.to {
            _ if packet.header.path.sites().len() != 2 => None,
            _ if self.far.whole_site => addressee(&packet.header, sound, &mut turned),
            Address::Caller(_, location) => {
                Some(location.edge).filter(|it| far.contains(it) && sound.contains(it))
            }
            _ => None,
        };
        let second_strand = braid && *is_braided && is_media && is_on_second_strand(packet);
        if is_media
            && (addressee.is_none() || second_strand)
            && let Some(assigned) = round_robin.pick(packet.body.len(), addressee)
        {
            return (assigned, turned);
        }
        let first = addressee.unwrap_or_else(|| far[place() % far.len()]);
        let mut others = (1..=far.len()).map(|step| far[(place() + step) % far.len()]);
        (if second_strand { others.find(|&other| other != first).unwrap_or(first) } else { first }, turned)
    }
}

/// A frame is of use only whole, so its packets must share a strand. A WebRTC party's are dated one by one, and only
/// their RTP timestamp is the same.
fn is_on_second_strand(packet: &Packet) -> bool {
    let is_webrtc_video = packet.header.is_pinned && packet.header.kind == Kind::Video;
    let frame = rtp::Header::of(packet.body).filter(|_| is_webrtc_video);
    // If two hops in a row took equal turns, both strands of the first could fall on one strand of the second.
    // The longer turn suits the usual frame rates better, so frames have it on the last hop.
    let hop = packet.header.path.sites().len() as u64 + u64::from(frame.is_some());
    let turn = STRAND * (1 + hop % 2);
    frame.map_or(packet.sent_at.at.0, |it| it.video_time().0) / turn.0 % 2 == 1
}

/// Puts in `chosen` the first gateways of the best tier that any of them has, and returns that tier.
fn best_of(gateways: &Gateways, now: Instant, neighbours: &Neighbours, chosen: &mut Vec<RelayId>) -> Tier {
    let tiers = || gateways.ranked.iter().map(|&relay| (relay, neighbours.tier(now, relay)));
    let best = tiers().map(|(_, tier)| tier).min().unwrap_or_default();
    chosen.clear();
    chosen.extend(tiers().filter(|&(_, tier)| tier == best).map(|(relay, _)| relay).take(gateways.width));
    // Drained gateways help while the others have no room.
    if !neighbours.drained.is_empty()
        && best < Tier::Drained
        && chosen.iter().any(|&it| neighbours.load_of(now, it).is_nearly_full())
    {
        chosen.extend(tiers().filter(|&(_, tier)| tier == Tier::Drained).map(|(relay, _)| relay));
    }
    best
}

/// The `sound` relay that a packet is for. If that is a caller's standby, the address that is `turned` to it may be set.
#[inline]
fn addressee(header: &Header, sound: &[RelayId], turned: &mut Option<Address>) -> Option<RelayId> {
    match header.to {
        Address::Relay(index) => sound.iter().copied().find(|relay| relay.index == index),
        Address::Role(_) => None,
        Address::Caller(_, location) if sound.contains(&location.edge) => Some(location.edge),
        Address::Caller(leg, location) => {
            let location = location.turned().filter(|it| sound.contains(&it.edge))?;
            *turned = (!header.is_pinned).then_some(Address::Caller(leg, location));
            Some(location.edge)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_webrtc_frame_keeps_to_one_strand_and_no_three_in_a_row_do() {
        let via = RelayId { site: wire::SiteId(0), index: 0 };
        let path = wire::Path::new([via.site, wire::SiteId(1)]).unwrap();
        let header = Header { is_pinned: true, ..Header::new(Kind::Video, Address::Relay(0), path) };
        let strand = |frame: u32, sent_ms: u64| {
            let body = [[0x80, 96, 0, 0], (frame * 3_000).to_be_bytes(), [0; 4]].concat();
            is_on_second_strand(&Packet {
                header,
                sent_at: Instant(sent_ms * 1_000).into(),
                body: &body,
                via,
            })
        };
        for frame in 0..30 {
            assert!([20, 40, 60].into_iter().all(|sent_ms| strand(frame, sent_ms) == strand(frame, 0)));
            assert!((1..=2).any(|step| strand(frame + step, 0) != strand(frame, 0)));
        }
    }
}

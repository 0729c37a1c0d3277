//! One link out of this site: which gateways to use at each end, and whether it can be trusted.

use routing::{Condition, Gateways, Relief, Sign, SiteTariff};
use trunk::{Peer, Totals};
use wire::{Address, Directory, Header, Instant, Kind, Rate, RelayId, SiteId, Span};

use super::burden::Dealer;
use super::gate::Gate;
use super::shares::Shares;
use super::triage::{self, Triage};
use super::{Cached, Frame, Neighbours, Tier};

/// Choices are made again at every change of health, and this often for the sake of probation.
const CHOICE_LIFE: Span = Span::from_millis(250);

/// Once a link has been given up, frames go round it for this long even if it answers again: it may have become very
/// slow, or be flapping. By then the ingress edges have heard, and a frame that still comes has no better way.
const REST: Span = Span::from_millis(1_200);

/// An acknowledgement for something sent this long before the silence was noticed, plus a round trip,
/// was sent after the trouble began, since no trunk is suspected sooner.
const AFTER_THE_TROUBLE: Span = Span::from_millis(12);

/// Beyond this round trip, the death of a far gateway would be heard: 200 ms, less 33 between video
/// frames, less about 50 to detect it on a thin trunk.
const LONG_HOP: Span = Span::from_millis(115);

/// A braid changes strand with each audio packet.
const STRAND: Span = Span::from_millis(20);

/// A sign of congestion tells of what was sent up to a round trip and this long ago.
const SIGN_AGE: Span = Span::from_millis(200);

/// The gateways pace their frames to this share of the link, so that its queue drains if they are a little out.
const FILL: f64 = 0.99;

/// How many different detours a link's traffic is spread over.
pub(super) const DETOURS: usize = 4;

/// What a gateway makes of its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trust {
    Clear,
    /// A far gateway is silent, and it is too soon to know whether it or the link has failed, or only stalled.
    Doubted,
    /// It answers again, but only just.
    Resting,
    /// No far gateway has answered for longer than a stall lasts.
    Cut,
}

#[derive(Default)]
pub(crate) struct Link {
    pub near: Gateways,
    pub far: Gateways,
    pub capacity: Rate,
    /// What each far gateway can give out, if they are their whole site.
    far_room: Rate,
    /// Whether this relay is one of its gateways.
    pub is_served: bool,
    pub relief: Relief,
    /// As given to [`crate::Relay::note_offloaded`].
    pub offloaded: (Rate, f64),
    /// How many of this relay's callers are from the far site, and so cross the link to reach it.
    pub lodgers: u32,
    choice: Choice,
    doubted_since: Option<Instant>,
    resting_until: Instant,
    pub(super) gate: Gate,
    pub(super) shares: Shares,
    /// From the first sign of congestion until it is over.
    triage: Option<Box<Triage>>,
    /// When it was last sent video that no room was ever held for, and one that it had turned away.
    last_burst: Instant,
    pub(super) last_stuck: Instant,
    pub(super) detours: Option<Box<[Cached; DETOURS]>>,
}

/// The gateways in use, so that a frame needs no look at any trunk.
#[derive(Default)]
struct Choice {
    until: Instant,
    near: Vec<RelayId>,
    far: Vec<RelayId>,
    /// Far gateways that are fit to be sent what is addressed to them.
    sound: Vec<RelayId>,
    far_tier: Tier,
    /// The hop is long, and the far gateways have room for the strands that they must pass to each other.
    is_braided: bool,
    dealer: Dealer,
    /// When the last far gateway was, or will be, given up.
    cut_at: Option<Instant>,
    /// The other gateways at this end, but for those that have been given up.
    siblings: Vec<RelayId>,
    /// This relay's place among the near gateways, if each of them keeps to one far gateway.
    partner: Option<usize>,
}

impl Link {
    pub(super) fn follow(&mut self, directory: &Directory, me: RelayId, far: SiteId) {
        if far != me.site {
            self.near = Gateways::of(directory, me.site, far);
            let rank = self.near.ranked.iter().position(|&near| near == me);
            self.far = Gateways::of(directory, far, me.site).facing(rank.unwrap_or(0));
            self.capacity = directory.capacity(me.site, far);
            if self.far.whole_site {
                self.far_room = SiteTariff::of(directory, far).each;
            }
            self.is_served = rank.is_some() && !self.far.ranked.is_empty();
            self.reconsider();
        }
    }

    pub(super) fn reconsider(&mut self) {
        self.choice.until = Instant(0);
    }

    pub(super) fn refresh(&mut self, now: Instant, me: RelayId, neighbours: &Neighbours) {
        if now < self.choice.until {
            return;
        }
        let was_cut = self.choice.cut_at.filter(|_| self.is_given_up(now));
        let choice = &mut self.choice;
        choice.until = now + CHOICE_LIFE;
        best_of(&self.near, now, neighbours, &mut choice.near);
        if !self.is_served {
            return;
        }
        choice.far_tier = best_of(&self.far, now, neighbours, &mut choice.far);
        choice.sound.clear();
        choice.sound.extend(self.far.ranked.iter().filter(|&&far| neighbours.tier(now, far).is_sound()));
        choice.dealer.shuffle(now, &choice.far, self.far_room, &neighbours.burdens);
        let is_full = |&far: &RelayId| neighbours.burdens.of(now, far).is_some_and(|it| it.is_full);
        let is_short_handed = choice.dealer.is_dealing() && choice.sound.len() < self.far.ranked.len();
        choice.is_braided = neighbours.quality(choice.far[0]).is_some_and(|trunk| trunk.rtt > LONG_HOP)
            && !(is_short_handed || choice.far.iter().any(is_full));
        let paired = !self.far.whole_site && choice.near.len() >= choice.far.len();
        choice.partner =
            paired.then(|| choice.near.iter().position(|&near| near == me).unwrap_or(me.index.into()));
        let given_up = |&relay: &RelayId| neighbours.given_up_at(relay);
        choice.cut_at = self.far.ranked.iter().map(given_up).max().filter(|_| !choice.far_tier.answers());
        choice.siblings.clear();
        choice.siblings.extend(self.near.ranked.iter().filter(|&near| *near != me && now < given_up(near)));
        // If one answers, the silent ones are sending nothing. If none does, it may be this relay that is not heard.
        let answers = |&sibling: &RelayId| given_up(&sibling) == Instant::NEVER;
        if choice.siblings.iter().any(answers) {
            choice.siblings.retain(answers);
        }
        choice.until = choice.siblings.iter().map(given_up).fold(choice.until, Ord::min);
        if let Some(cut_at) = was_cut.filter(|_| choice.far_tier.answers() && self.doubted_since.is_some()) {
            self.resting_until = cut_at + REST;
        }
        self.divide(now, neighbours);
    }

    /// What the gateways together may put on it.
    fn usable(&self) -> Rate {
        self.capacity.scaled(FILL)
    }

    /// Works out this gateway's share again.
    pub(super) fn divide(&mut self, now: Instant, neighbours: &Neighbours) {
        let (usable, Choice { near, siblings, .. }) = (self.usable(), &self.choice);
        self.gate.is_blind = self.offloaded.0 > Rate::ZERO;
        match self.offloaded {
            (Rate::ZERO, _) => {
                let even = usable / self.near.width.min(siblings.len() + 1) as u64;
                self.gate.resize(now, self.shares.divide(usable, siblings, neighbours), even);
            }
            (sent, kept) => {
                let even = usable / near.len() as u64;
                let left = (even - sent).min(even.scaled(kept));
                self.gate.resize(now, left, left);
            }
        }
    }

    /// Charges the gate with what the trunks have really sent, if it is time to.
    pub(super) fn audit(&mut self, now: Instant, neighbours: &Neighbours) {
        if self.gate.is_audit_due(now) {
            let trunks = self.far.ranked.iter().filter_map(|&far| neighbours.quality(far));
            let unforeseen =
                self.gate.audit(now, trunks.map(|trunk| trunk.totals).sum::<Totals>().bytes_sent);
            self.shares.note_taken(now, unforeseen);
        }
    }

    pub(super) fn siblings(&self) -> &[RelayId] {
        &self.choice.siblings
    }

    /// Whether it is time to tell the siblings of this gateway's need again.
    pub(super) fn may_ask(&mut self, now: Instant) -> bool {
        self.shares.may_ask(now, self.choice.siblings.len())
    }

    /// The trunk to `far` has fallen silent. Its siblings are asked at once whether the link has too.
    pub(super) fn doubt(&mut self, now: Instant, far: RelayId, neighbours: &mut Neighbours) {
        let rtt = neighbours.quality(far).map_or(Span::ZERO, |trunk| trunk.rtt);
        self.doubted_since = Some(now - rtt - AFTER_THE_TROUBLE);
        self.probe(now, neighbours);
    }

    pub fn probe(&self, now: Instant, neighbours: &mut Neighbours) {
        for &far in &self.far.ranked {
            if neighbours.tier(now, far).answers() {
                neighbours.endpoint.probe(now, Peer::Relay(far));
            }
        }
    }

    pub(super) fn trust(&mut self, now: Instant, neighbours: &Neighbours) -> Trust {
        if self.is_cut() {
            return if self.is_given_up(now) { Trust::Cut } else { Trust::Doubted };
        }
        let mut trunks = self.far.ranked.iter().filter_map(|&far| neighbours.quality(far));
        self.doubted_since.take_if(|since| trunks.any(|trunk| trunk.confirmed >= *since));
        match self.doubted_since {
            _ if now < self.resting_until => Trust::Resting,
            Some(_) => Trust::Doubted,
            None => Trust::Clear,
        }
    }

    pub(super) fn is_cut(&self) -> bool {
        self.is_served && !self.choice.far_tier.answers()
    }

    fn is_given_up(&self, now: Instant) -> bool {
        self.choice.cut_at.is_some_and(|at| now >= at)
    }

    /// Whether this relay has no trunk at all over a link that it serves, as when it has just started.
    pub(super) fn is_unconnected(&self) -> bool {
        self.choice.far_tier == Tier::Down
    }

    /// The gateway at this site, other than `me`, for a flow.
    pub(super) fn near_gateway(&self, flow: u64, me: RelayId) -> Option<RelayId> {
        let near = &self.choice.near;
        (0..near.len().min(2))
            .map(|step| near[(flow as usize + step) % near.len()])
            .find(|&relay| relay != me)
    }

    /// The far gateway for a frame. In a small site it is the very relay that the frame is for, which
    /// saves a hop; if that is a caller's edge and is unfit, the frame is turned to the standby.
    pub(super) fn far_gateway(&mut self, frame: &mut Frame, braid: bool) -> RelayId {
        let Choice { far, sound, partner, is_braided, dealer, .. } = &mut self.choice;
        let place = partner.unwrap_or(frame.flow() as usize);
        let addressee = (self.far.whole_site && frame.header.path.sites().len() == 2)
            .then(|| addressee(&mut frame.header, sound))
            .flatten();
        let is_media = frame.header.kind.is_media();
        let second_strand = braid && *is_braided && is_media && frame.born.0 / STRAND.0 % 2 == 1;
        if is_media
            && (addressee.is_none() || second_strand)
            && let Some(dealt) = dealer.deal(frame.body.len(), addressee)
        {
            return dealt;
        }
        let first = addressee.unwrap_or(far[place % far.len()]);
        let mut others = (1..=far.len()).map(|step| far[(place + step) % far.len()]);
        if second_strand { others.find(|&other| other != first).unwrap_or(first) } else { first }
    }

    /// A queue is building on the link, which delivers only this share of what it is sent.
    pub fn on_congestion(&mut self, now: Instant, delivered: f32, rtt: Span) {
        let is_recent = |at: Instant| now < at + rtt + SIGN_AGE;
        let (after_burst, is_stuck) = (is_recent(self.last_burst), is_recent(self.last_stuck));
        self.relief.congested(now, Sign { delivered, rtt, after_burst, is_stuck });
    }

    /// Sheds what has no other way, once the link is losing packets. It is `said` to be in this state, there and back.
    pub fn review_congestion(&mut self, now: Instant, said: [Condition; 2], neighbours: &Neighbours) {
        let is_suspect = self.relief.is_cautious(now) || said[1].shed.percent > 0;
        let trunks = self.far.ranked.iter().filter_map(|&far| neighbours.quality(far));
        if !self.is_served || !(is_suspect || trunks.clone().any(|trunk| triage::is_queued(&trunk))) {
            return self.triage = None;
        }
        let trunks: Vec<_> = trunks.collect();
        let triage = self.triage.get_or_insert_with(|| Triage::new(now, said[0].loss(), &trunks).into());
        match triage.review(now, &trunks, is_suspect) {
            Some(overflow) if now < self.last_stuck + SIGN_AGE => {
                self.relief.overflowing(now, triage.cut(now, overflow))
            }
            Some(overflow) if self.relief.shed(now).percent == 0 => {
                self.on_congestion(now, overflow.delivered, overflow.rtt)
            }
            _ => {}
        }
    }

    pub(super) fn is_review_due(&self, now: Instant) -> bool {
        self.triage.as_ref().is_some_and(|triage| triage.is_due(now))
    }

    pub(super) fn is_overflowing(&self, now: Instant) -> bool {
        self.triage.as_ref().is_some_and(|triage| triage.is_austere(now))
    }

    /// Whether a frame may cross. One that was admitted there always may.
    pub(super) fn takes(&mut self, now: Instant, frame: &Frame) -> bool {
        let header = &frame.header;
        // Audio on a detour has no other way, and is too little to be what congests a link.
        let is_dispensable = header.is_dispensable() || !header.is_displaced();
        if !self.gate.admits(now, header) || (header.spare && is_dispensable && self.relief.is_cautious(now))
        {
            return false;
        }
        if self.triage.as_mut().is_some_and(|triage| !triage.lets_through(now, frame)) {
            return false;
        }
        // A replay is over too soon to be worth waiting out, and after a stall there is always one.
        if header.spare && header.kind == Kind::Video && !header.is_displaced() {
            self.last_burst = now;
        }
        true
    }
}

/// Puts in `chosen` the first gateways of the best tier that any of them has, and returns that tier.
fn best_of(gateways: &Gateways, now: Instant, neighbours: &Neighbours, chosen: &mut Vec<RelayId>) -> Tier {
    let tiers = || gateways.ranked.iter().map(|&relay| (relay, neighbours.tier(now, relay)));
    let best = tiers().map(|(_, tier)| tier).min().unwrap_or_default();
    chosen.clear();
    chosen.extend(tiers().filter(|&(_, tier)| tier == best).map(|(relay, _)| relay).take(gateways.width));
    best
}

fn addressee(header: &mut Header, sound: &[RelayId]) -> Option<RelayId> {
    match &mut header.to {
        Address::Relay(index) => sound.iter().copied().find(|relay| relay.index == *index),
        Address::Role(_) => None,
        Address::Caller(_, location) => {
            if !sound.contains(&location.edge) {
                *location = location.turned().filter(|turned| sound.contains(&turned.edge))?;
            }
            Some(location.edge)
        }
    }
}

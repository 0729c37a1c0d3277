//! What a candidate does while it is not the edge: offering itself, watching the edge, and bidding.

use rand::Rng;
use wire::access::Up;
use wire::{Instant, RelayId, Span};

use super::{NUDGE, OFFER_INTERVAL, Period, Role, SETTLED, Suspicion, TURN, Timer};
use crate::path::{CHECK_INTERVAL, Path};
use crate::session::{Session, Shared};
use crate::{Action, Lead, Message, Watched};

/// A known edge is given up after this many unanswered offers: about the one second promised for any failover.
const PATIENCE: u8 = 7;

/// An offer to an edge that is catching up is repeated after this long, which outlasts any backlog.
const BUSY_OFFER_INTERVAL: Span = Span::from_millis(500);

/// A party forgets a candidate after this long without a response, and would not follow it. Until then a candidate may
/// bid: with all of a credential's addresses and two interfaces, the party's checks can be 12 s apart.
const REMEMBERED: Span = Span::from_secs(15);

/// A bid is retransmitted at this interval, until `BID_LIFETIME` has passed.
const BID_INTERVAL: Span = Span::from_millis(40);
pub(super) const BID_LIFETIME: Span = Span::from_secs(1);

/// A candidate that suspects an edge at another site challenges the party at this interval.
const CHALLENGE_INTERVAL: Span = Span::from_millis(40);

/// An echo that is no later than this has only met the jitter of a last mile, or waited behind other parties' echoes.
const JITTER: Span = Span::from_millis(40);

/// A former edge keeps carrying the party's media for an RTT plus this long, by when the party has moved.
const LINGER: Span = Span::from_millis(300);

/// After that it lets go at a pause this long. A silent Opus sender sends a packet every 400 ms, and one may be lost.
const LONGEST_PAUSE: Span = Span::from_millis(900);

impl Session {
    /// Offers itself to the likeliest edge, then to all candidates, and at last concludes that there is no edge.
    pub fn offer(&mut self, now: Instant, shared: &mut Shared) {
        if self.election.is_edge() || self.election.is_refused() {
            return;
        }
        // It is known to be alive, and asking again, or asking the others, would only add to their work.
        if let Some(edge) = self.busy_edge(now, shared) {
            self.send_offer(now, shared, vec![edge]);
            self.election.unanswered_offers = 1;
            return self.election.timers.set(Timer::Offer, Some(now + BUSY_OFFER_INTERVAL));
        }
        let (edge, tries) =
            (self.election.lead.as_ref().map(|lead| lead.edge), self.election.unanswered_offers);
        if self.is_unanswered(shared) {
            if edge.is_none() && shared.me.site == self.claims.homes[0] {
                // One whose answer reached the party first may have become its edge since, and know of no other candidate.
                self.send_offer(now, shared, self.election.offers.iter().map(|it| it.from).collect());
                // The call is new. If the bid fails, the party's next check starts the next round.
                self.election.unanswered_offers = 0;
                return self.bid(now, shared);
            }
            if !self.is_heard(now) {
                return self.election.unanswered_offers = 0;
            }
            self.investigate(now, shared);
            if self.election.is_edge() {
                return;
            }
        }
        let mut addressees = self.possible_edges(shared);
        match edge.or(self.candidates(shared).first().copied()).filter(|&likeliest| likeliest != shared.me) {
            Some(likeliest) if tries == 0 => addressees = vec![likeliest],
            Some(likeliest) if !addressees.contains(&likeliest) => addressees.push(likeliest),
            _ => {}
        }
        self.send_offer(now, shared, addressees);
        self.election.unanswered_offers = tries.saturating_add(1);
        self.election.vain_offers = self.election.vain_offers.saturating_add(1);
        self.election.timers.set(Timer::Offer, Some(now + TURN));
    }

    fn send_offer(&mut self, now: Instant, shared: &mut Shared, addressees: Vec<RelayId>) {
        let (me, heard_at) = (shared.me, self.name_address(now));
        let ports = heard_at.into_iter().flat_map(|address| self.paths.usable_ports(now, address)).collect();
        let round_trip =
            self.paths.peek_best(now).filter(|it| Some(it.ip()) == heard_at).map(Path::round_trip);
        let offer = Message::Offer {
            leg: self.leg(),
            is_able: self.is_able(now),
            heard_at,
            ports,
            round_trip,
            is_busy: shared.busy.is_own,
        };
        addressees.into_iter().filter(|&to| to != me).for_each(|to| shared.tell(to, offer.clone()));
    }

    pub(super) fn is_able(&self, now: Instant) -> bool {
        let is_remembered = self.paths.last_heard().is_some_and(|heard| now < heard + REMEMBERED);
        let is_wanted = self.is_standing_by && now < self.wanted + OFFER_INTERVAL;
        // A bid on a path that works only towards the party would draw its media into the void.
        let is_lost =
            self.election.trouble.lost.is_some_and(|(since, _)| self.paths.last_heard() < Some(since));
        (is_remembered || is_wanted)
            && !is_lost
            && !self.election.advice.is_leaving
            && !self.election.is_refused()
    }

    /// Takes the turn that it may have let pass while it was cut off. As an edge, it may have got a rival meanwhile.
    pub fn resume_watch(&mut self, now: Instant, shared: &mut Shared) {
        if self.election.is_edge() {
            self.send_lead_to_all(shared);
        }
        if let Some((_, turn)) = self.watch(shared).filter(|_| self.has_edge_failed(shared)) {
            self.election.timers.set(Timer::Turn, Some(now + TURN * (turn + 1)));
        }
    }

    /// Adopts a lead that is at least as recent as any known before.
    pub(super) fn follow(&mut self, now: Instant, shared: &mut Shared, lead: Lead) {
        let (edge, is_listed) = (lead.edge, lead.successors.contains(&shared.me));
        lead.successors.iter().chain([&edge]).for_each(|&it| self.note_candidate(it, now));
        let is_refused = lead.is_refused();
        (self.election.vain_offers, self.election.has_edge_restarted) = (0, false);
        let incarnation = lead.epoch.incarnation;
        // The other party's edge may have heard from this one last, so the real edge must know that it had a rival.
        if self.own_lead().is_some_and(|own| own.epoch.incarnation != incarnation) && edge != shared.me {
            self.send_lead(shared, edge, false);
        }
        let has_moved = self.election.lead.replace(lead).is_some_and(|before| before.edge != edge);
        if is_refused {
            return self.note_refusal(now, shared);
        }
        let was_edge = self.election.is_edge();
        if edge == shared.me {
            // This relay was the edge before it restarted, and nobody has taken over.
            if was_edge {
                self.election.role = Role::Candidate;
            }
            return self.bid(now, shared);
        }
        if let Role::Edge { since } = self.election.role {
            let handed_over =
                self.election.advice.sibling.take().is_some() || self.election.advice.is_leaving;
            self.election.role = Role::Former { successor: edge, handed_over };
            self.election.has_settled |= now >= since + SETTLED;
            shared.actions.push_back(Action::Superseded(self.leg()));
            self.election.timers.set(Timer::Ticket, None);
            self.election.timers.run_until(Period::Carrying, now + CHECK_INTERVAL);
            self.release_handshake(now, shared);
        }
        self.election.held.clear();
        // The media that a lost bid has drawn here does not show that the party has left the winner.
        if was_edge || (has_moved && self.election.timers.is_set(Timer::Bid)) {
            self.election
                .timers
                .set(Timer::Linger, Some(now + self.paths.round_trip(now).unwrap_or_default() + LINGER));
        }
        let was_answered = std::mem::take(&mut self.election.unanswered_offers) > 0;
        if has_moved || was_answered {
            self.election.timers.set(Timer::Bid, None);
            self.election.suspicion = None;
        }
        if was_edge || (has_moved && is_listed != self.is_able(now)) {
            self.offer(now, shared);
        } else if was_answered {
            let jitter = Span(shared.random.random_range(0..OFFER_INTERVAL.0 / 4));
            self.election.timers.set(Timer::Offer, Some(now + OFFER_INTERVAL - jitter));
        }
        if self.has_sibling_failed(shared) && !self.election.timers.is_set(Timer::Turn) {
            // A relay that loses packets takes its healthy siblings for dead, and bids for their parties.
            self.election.timers.set(Timer::Turn, Some(now + TURN));
        }
        match self.watch(shared) {
            // A later successor can wait for the trunk's own slow probes.
            Some((Watched::Sibling(_), 1..)) | None => {}
            Some((watched, _)) => shared.liveness.watch(now, watched),
        }
    }

    pub fn on_absence(&mut self, now: Instant, from: RelayId, streams: &[u32]) {
        if self.election.lead.as_ref().is_some_and(|lead| lead.edge == from) {
            self.paths.note_absence(now);
            self.media.classifier.learn(streams);
        }
    }

    /// What must fail for this candidate to take over, and how many others have their turn before it.
    pub(super) fn watch(&self, shared: &Shared) -> Option<(Watched, u64)> {
        let Lead { edge, successors, has_heir, .. } = self.election.lead.as_ref()?;
        let is_sibling = |relay: &RelayId| relay.site == edge.site;
        let mut alike = successors.iter().filter(|other| is_sibling(other) == is_sibling(&shared.me));
        // An edge that hears none of its siblings lists none. The one that it took the party from watches it all the same.
        let is_ousted = matches!(self.election.role, Role::Former { successor, .. } if successor == *edge)
            && is_sibling(&shared.me);
        let is_unlisted = is_ousted && !has_heir && !successors.iter().any(is_sibling);
        let turn = alike.position(|&other| other == shared.me).or(is_unlisted.then_some(0))?;
        let watched = match (is_sibling(&shared.me), *has_heir || successors.iter().any(is_sibling)) {
            (true, _) => Watched::Sibling(*edge),
            (false, true) => Watched::Site(edge.site),
            (false, false) => Watched::Relay(*edge),
        };
        Some((watched, turn as u64))
    }

    /// The party's edge, if that is its site's only relay and this one would take over a call that has no home here.
    pub fn lone_edge(&self, shared: &Shared) -> Option<RelayId> {
        let Shared { me, directory, .. } = shared;
        let lead = self.election.lead.as_ref().filter(|_| !self.claims.homes.contains(&me.site))?;
        let is_mine = lead.successors.first() == Some(me) && lead.ticket().is_some();
        (is_mine && directory.relays_at(lead.edge.site).nth(1).is_none()).then_some(lead.edge)
    }

    /// How long the news takes to come here that the first successor at another site has taken over.
    pub(super) fn news_delay(&self, shared: &Shared) -> Span {
        let lead = self.election.lead.as_ref().filter(|lead| lead.edge.site != shared.me.site);
        let first = lead.and_then(|lead| lead.successors.iter().find(|it| it.site != lead.edge.site));
        let elsewhere = first.filter(|first| first.site != shared.me.site);
        elsewhere.and_then(|first| shared.round_trips.get(&first.site)).map_or(Span::ZERO, |&it| it / 2)
    }

    /// An edge that was back before its trunk missed it has lost its parties all the same. A standby has lost them too,
    /// and the candidates behind it must not wait for its bid.
    pub fn on_sibling_restart(&mut self, now: Instant, shared: &mut Shared, sibling: RelayId) {
        self.election.offers.retain(|offer| offer.from != sibling);
        if self.election.is_edge() {
            self.choose_successors(now, shared, None);
        } else if self.watch(shared) == Some((Watched::Sibling(sibling), 0)) {
            self.bid(now, shared);
        }
    }

    /// The same for a `relay` at the edge's site, which is not this one. It answers probes, so no watch would find it failed.
    pub fn on_restart_abroad(&mut self, now: Instant, shared: &mut Shared, relay: RelayId) {
        let Some(lead) = &mut self.election.lead else { return };
        lead.successors.retain(|&it| it != relay);
        self.election.has_edge_restarted |= lead.edge == relay;
        let Some((watched, turn)) = self.watch(shared) else { return };
        shared.liveness.watch(now, watched);
        if self.has_edge_failed(shared) && !self.election.timers.is_set(Timer::Turn) {
            shared.succession.note_failure(now);
            self.election.timers.set(Timer::Turn, Some(now + TURN * turn + self.news_delay(shared)));
        }
    }

    /// Whether what this candidate watches has failed, or has lost the party by a restart.
    pub(super) fn has_edge_failed(&self, shared: &Shared) -> bool {
        self.watch(shared).is_some_and(|(watched, _)| {
            shared.liveness.has_failed(watched)
                || (self.election.has_edge_restarted && matches!(watched, Watched::Relay(_)))
        })
    }

    pub(super) fn has_sibling_failed(&self, shared: &Shared) -> bool {
        matches!(self.watch(shared), Some((edge @ Watched::Sibling(_), _)) if shared.liveness.has_failed(edge))
    }

    fn is_unanswered(&self, shared: &Shared) -> bool {
        // With no word of an edge, the call may yet have one at the farthest of its sites.
        let sites = shared.directory.edge_sites(self.claims.homes[0], self.leg().call);
        let farthest = sites.filter_map(|site| shared.round_trips.get(&site)).max().map_or(0, |it| it.0);
        let patience = if self.election.lead.is_some() { PATIENCE } else { (farthest / TURN.0).min(2) as u8 };
        self.election.unanswered_offers > patience + self.rank(shared) as u8
    }

    /// Takes over from an edge that is silent over the overlay, but only if the party answers and the edge still does
    /// not. If both are silent, or both are late, then this relay's own path to them has failed.
    pub(super) fn investigate(&mut self, now: Instant, shared: &mut Shared) {
        let is_silent = self.has_edge_failed(shared);
        let is_able = self.is_able(now) && !shared.is_cut_off;
        if self.election.is_edge() || !is_able || !(is_silent || self.is_unanswered(shared)) {
            return self.election.suspicion = None;
        }
        if is_silent && self.election.suspicion.is_none() {
            self.attract_early(now, shared);
        }
        match self.election.suspicion.get_or_insert(Suspicion { since: now, confirmed: None }).confirmed {
            Some(confirmed) if now >= confirmed => {
                self.take_over(now, shared);
                self.bid(now, shared);
            }
            Some(confirmed) => self.election.timers.set(Timer::Turn, Some(confirmed)),
            None => {
                if let Some(path) = self.paths.best(now) {
                    path.watch_silence(now);
                    shared.challenge(now, self.slot, path);
                }
                self.election.timers.set(Timer::Turn, Some(now + CHALLENGE_INTERVAL));
            }
        }
    }

    /// The first successor attracts the party at once, with one packet, which saves a round trip. If it is this relay's own
    /// path that has failed, the party loses what it sends until its edge's next packet has drawn it back.
    fn attract_early(&mut self, now: Instant, shared: &mut Shared) {
        let is_first = matches!(self.watch(shared), Some((_, 0))) && self.election.ticket().is_some();
        if let Some(path) = self.paths.best(now).filter(|it| is_first && !it.is_given_up(now)) {
            shared.outbox.push(path.address, &NUDGE);
        }
    }

    /// Confirms a suspicion once the party answers. The later its answer, the longer the edge is given for its own,
    /// since the path may only just have recovered.
    pub(super) fn confirm_suspicion(&mut self, (now, arrived): (Instant, Instant), shared: &mut Shared) {
        if let Some(Suspicion { since, confirmed: confirmed @ None }) = &mut self.election.suspicion {
            // Its wait in a backlog says nothing about the path. After a pause, though, the edge's answer may be unread.
            let answered = if shared.backlog.is_some() { arrived } else { now };
            let lateness = answered - *since - self.paths.round_trip(now).unwrap_or_default() - JITTER;
            *confirmed = Some(now + (lateness * 2).min(BID_LIFETIME));
            self.investigate(now, shared);
        }
    }

    /// Starts a bid to attract the party here. A relay that is itself cut off gets no answer, and so changes nothing.
    pub(super) fn bid(&mut self, now: Instant, shared: &mut Shared) {
        if self.election.is_edge() || self.is_able(now) {
            self.election.timers.run_until(Period::Bid, now + BID_LIFETIME);
            self.repeat_bid(now, shared);
        }
    }

    /// Ends a bid that a working edge asked for when it lost its party. The party has since shown up at a new address, or
    /// with a new connection, which may not know this relay yet.
    pub fn end_requested_bid(&mut self, shared: &Shared) {
        if self.watch(shared).is_some() && !self.has_edge_failed(shared) {
            self.election.timers.set(Timer::Bid, None);
        }
    }

    /// Repeats a bid, unless the party's answer may be in this relay's backlog.
    pub(super) fn review_bid(&mut self, now: Instant, shared: &mut Shared) {
        let began = self.election.timers.end(Period::Bid) - BID_LIFETIME;
        match shared.backlog.map(|wait| began + wait + BID_INTERVAL) {
            Some(read) if now < read => self.election.timers.set(Timer::Bid, Some(read + BID_INTERVAL)),
            _ => self.repeat_bid(now, shared),
        }
    }

    fn repeat_bid(&mut self, now: Instant, shared: &mut Shared) {
        let may_bid = self.election.timers.is_running(now, Period::Bid) && !shared.is_cut_off;
        let Some(path) = self.paths.best(now).filter(|path| may_bid && !path.is_given_up(now)) else {
            return;
        };
        // Without a ticket it could not carry the media that would come.
        if self.election.ticket().is_some() {
            shared.outbox.push(path.address, &NUDGE);
        }
        if !self.election.is_edge() {
            path.watch_silence(now);
            shared.challenge(now, self.slot, path);
        }
        self.election.timers.set(Timer::Bid, Some(now + BID_INTERVAL));
    }

    /// A party can't follow an edge whose answer to its check was lost, until it has checked that edge again.
    pub(super) fn detach(&mut self, now: Instant, shared: &mut Shared) {
        let until = self.election.timers.end(Period::Carrying).min(self.paths.last_media() + LONGEST_PAUSE);
        if now < until {
            self.election.timers.set(Timer::Detach, Some(until));
        } else if let Some(Lead { epoch, .. }) = self.election.lead {
            self.media.heard_since = None;
            shared.actions.push_back(Action::Signal(self.leg(), Up::StandBy { epoch, wants_room: None }));
        }
    }
}

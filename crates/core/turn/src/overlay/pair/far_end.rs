//! What a pair says to other servers outside its call, and hears from them: checks, invitations, claims and refusals.

use wire::access::Reason;
use wire::embedded::ToEdge;
use wire::{Instant, Kind, RelayId};

use super::Pair;
use super::call::Call;
use crate::overlay::choice::{Check, Sites};
use crate::overlay::framing::Deframed;
use crate::overlay::hello::Meant;
use crate::overlay::post::{self, Addressee, Author, Content, Letter, Post};
use crate::overlay::refusals::Session;
use crate::overlay::takeover::{Claim, Evidence, Tenure};
use crate::overlay::usage::Side;
use crate::overlay::wills::{self, Will};
use crate::overlay::{Context, News};
use crate::users::CallQuotas;

impl Pair {
    /// Whether the far server is of release `6a4c57e6` or earlier. It reads no posts, so checks need the call.
    pub(super) fn is_far_end_without_posts(&self) -> bool {
        self.has_had_hello && self.far_end.is_none()
    }

    pub fn on_hello(&mut self, cx: &mut Context) {
        self.has_had_hello = true;
        self.want(cx, None);
    }

    /// Takes a letter from `relay`, and returns the payload for the client if that is what it brought.
    pub fn on_letter(
        &mut self,
        cx: &mut Context,
        relay: RelayId,
        letter: Letter,
        quotas: CallQuotas,
    ) -> Option<Vec<u8>> {
        self.far_end = Some((relay, letter.author));
        match letter.content {
            Content::Invitation(evidence) => {
                // A client that has checked the pair, or has accepted a check on it, wants the call too.
                let wants = self.last_mile.is_ice() || self.last_mile.has_accepted_check();
                self.want(cx, wants.then_some(quotas.video));
                evidence.into_iter().for_each(|evidence| self.ask_site(cx, Side::Far, evidence));
            }
            Content::Piece(body) => match self.deframer.deframe(Kind::Signal, &body) {
                Deframed::Payload(payload) => return Some(payload.into_owned()),
                Deframed::Duplicate => cx.counters.duplicates_dropped += 1,
                Deframed::Piece => {}
            },
        }
        None
    }

    pub(super) fn send_by_post(&mut self, cx: &mut Context, payload: &[u8], is_assured: bool) {
        cx.counters.sent_unreserved += 1;
        for (head, piece) in self.framer.frame(Kind::Signal, payload, post::PIECE) {
            self.write_letter(cx, Content::Piece([&head, piece].concat()), is_assured);
        }
    }

    pub(super) fn invite(&self, cx: &mut Context, evidence: Option<Evidence>) {
        self.write_letter(cx, Content::Invitation(evidence), evidence.is_some_and(Evidence::is_of_restart));
        if self.far_end.is_none() {
            let hello = cx.shared.hellos.write(cx.now, self.near.port, self.far.address, self.meant);
            cx.shared.news.push_back((self.near.port, News::Hello(self.far.address, hello)));
        }
    }

    fn write_letter(&self, cx: &mut Context, content: Content, is_assured: bool) {
        let addressee = match self.meant {
            Meant::MadeBy(time) => Addressee::OlderThan(cx.now - time),
            Meant::Incarnation(incarnation) => Addressee::Incarnation(incarnation),
        };
        let author = Author {
            worker: Some(cx.shared.worker).filter(|_| cx.shared.holding.is_none()),
            owner: self.near.owner.0,
            last_mile: self.last_mile.least(),
            deadline: self.near.terms.deadline,
            video: self.near.terms.video.unwrap_or_default(),
            peer_sites: self.far_sites,
        };
        let ((relays, far_ip), worker) =
            (cx.shared.relays_of(self.far), self.far_end.and_then(|(_, it)| it.worker));
        let (from, to, floating) = (self.near.port, self.far.address.port(), [cx.shared.floating(), far_ip]);
        let letter = Letter { from, to, floating, addressee, author, content };
        cx.shared.post(cx.now, self.leg, (relays, worker), (&Post::Letter(letter), is_assured));
    }

    /// Claims, at both sites, the place of the call that this one continues, if that is due. Its client has sent this `data`.
    pub(super) fn claim(&mut self, cx: &mut Context, data: &[u8]) {
        let Some(call) = &mut self.call else { return };
        let (stream, is_ice) = (rtp::sender(data), self.last_mile.is_ice());
        let tenure = call.tenure;
        if !call.tenure.is_claim_due(cx.now, !call.is_admitted && stream.is_some()) {
            return;
        }
        call.usage.on_packet(cx.now, Side::Near, data);
        call.has_yielded |= matches!(tenure, Tenure::Yielded(_));
        // A claim goes to every relay of two sites, so a call that continues no other makes none. One without ICE has only
        // its stream to show that, and claims only a place that it lacks.
        let is_needed = match is_ice {
            true => call.has_yielded || !call.usage.is_first_pair(),
            false => stream.is_some() && (call.has_yielded || !call.is_admitted),
        };
        let evidence = Evidence {
            session: self.session,
            stream,
            is_ice,
            is_new_connection: call.usage.is_new_connection(),
        };
        match tenure {
            Tenure::Yielded(_) => self.tell_edge(cx, ToEdge::Reclaim),
            // The far server must have opened its end when the handshake's first packet comes.
            Tenure::Invited if !is_needed && !call.is_admitted => self.invite(cx, None),
            _ => {}
        }
        if is_needed {
            self.invite(cx, Some(evidence));
            self.ask_site(cx, Side::Near, evidence);
        }
    }

    fn ask_site(&self, cx: &mut Context, mover: Side, evidence: Evidence) {
        let Some((_, far)) = self.far_end.filter(|_| self.call.is_some()) else { return };
        let claim = Claim { heir: self.leg, owners: [self.near.owner.0, far.owner], mover, evidence };
        cx.shared.post(
            cx.now,
            self.leg,
            (cx.shared.site_relays(far.peer_sites), None),
            (&Post::Claim(claim), evidence.is_of_restart()),
        );
    }

    /// Sends its [will](wills) to a sibling, if its call needs one and that is due.
    pub(super) fn leave_will(&mut self, cx: &mut Context) {
        let (me, directory) = (cx.shared.relay, &cx.shared.directory);
        let needs_one = self.last_mile.is_ice() && cx.shared.holding.is_none();
        let Some((_, far)) = self.far_end.filter(|it| needs_one && it.0 == me) else { return };
        let holds_place =
            |it: &&mut Box<Call>| it.usage.is_open() && !matches!(it.tenure, Tenure::Yielded(_));
        let Some(call) = self.call.as_mut().filter(holds_place) else { return };
        let (owners, streams) = ([self.near.owner.0, far.owner], call.usage.streams().into());
        let will =
            Will { leg: self.leg, owners, session: self.session, streams, video: call.video.reserved() };
        if call.will.as_ref().is_none_or(|it| it.0 != will || cx.now >= it.1 + wills::RENEW_EVERY)
            && let Some(sibling) = directory.ranked(me.site, self.leg.call).find(|&it| it != me)
        {
            let worker = self.leg.call.lane(directory.lanes(sibling));
            call.will = Some((will.clone(), cx.now).into());
            cx.shared.post(cx.now, self.leg, (vec![sibling], Some(worker)), (&Post::Will(will), true));
        }
    }

    /// Its client's ICE session, if it has sent a check.
    fn own_session(&self) -> Option<Session> {
        Some(Session { owner: self.near.owner.0, digest: self.session? })
    }

    /// Whether its client's connection has been refused on another pair.
    pub(super) fn is_refused_elsewhere(&self, cx: &Context) -> bool {
        self.call.is_none()
            && self.own_session().is_some_and(|it| cx.shared.refusals.contains(cx.now, it, self.priority))
    }

    /// A call that has no path from here may have one from its user's other sites.
    pub(super) fn tell_of_refusal(&self, cx: &mut Context, reason: Reason) {
        let others = self
            .far_end
            .filter(|_| reason == Reason::Capacity)
            .map_or(Sites::default(), |it| it.1.peer_sites);
        if let Some(session) = self.own_session() {
            let (relays, post) = (cx.shared.site_relays(others), Post::Refusal(session, self.priority));
            cx.shared.post(cx.now, self.leg, (relays, None), (&post, false));
        }
    }

    /// The ICE session of a `packet` that has come by post, if that is a check or the answer to one.
    pub fn session_of(&mut self, now: Instant, packet: &[u8]) -> Option<u64> {
        let Some(check) = Check::of(packet) else { return self.session.filter(|_| rtp::is_stun(packet)) };
        let since = self.far_check.filter(|it| it.0.session == check.session).map_or(now, |it| it.1);
        self.far_check = Some((check, since));
        Some(check.session)
    }

    /// Yields to a `claim` of its own user's from `relay`, if that is for this call. Says whether it has.
    pub fn on_claim(&mut self, cx: &mut Context, relay: RelayId, claim: &Claim) -> bool {
        let is_of_its_users = self.far_end.is_some_and(|(_, far)| far.owner == claim.owners[1]);
        // Its own client may only have answered checks here.
        let far_session = self.far_check.map(|(check, _)| check.session);
        let ice = (self.last_mile.is_ice(), self.session.or(far_session));
        let Some(call) = self.call.as_mut().filter(|call| {
            is_of_its_users
                && self.leg.call != claim.heir.call
                && call.is_admitted
                && claim.fits(cx.now, &call.usage, ice)
        }) else {
            return false;
        };
        let was_holder = !matches!(call.tenure, Tenure::Yielded(_));
        // One that was kept for the far client's sake may be so no longer.
        if call.tenure.end(&call.usage).is_none() {
            call.tenure = Tenure::Yielded(cx.now);
        }
        cx.counters.calls_yielded += u64::from(was_holder);
        // Only the edge knows whether the reservation has come back meanwhile.
        self.tell_edge(cx, ToEdge::Yield { heir: claim.heir, edge: relay });
        self.review_by(self.end());
        was_holder
    }
}

//! What a pair says to other servers outside its call, and hears from them: checks, invitations, claims and refusals.

use wire::embedded::ToEdge;
use wire::{Kind, RelayId, Span};

use super::Pair;
use super::call::INVITE_EVERY;
use crate::overlay::framing::Deframed;
use crate::overlay::hello::Meant;
use crate::overlay::post::{self, Addressee, Author, Content, Letter, Post};
use crate::overlay::sessions::{SETTLING, Session, Sites};
use crate::overlay::takeover::{Claim, Evidence, Tenure};
use crate::overlay::usage::Side;
use crate::overlay::{Context, News};
use crate::users::CallQuotas;

/// The far server, which sends a note every second, may have died once it has been silent for this long.
const LATE_NOTE: Span = Span::from_millis(1_200);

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
                // A client that has checked the pair wants the call too.
                self.want(cx, self.last_mile.is_ice().then_some(quotas.video));
                evidence.into_iter().for_each(|evidence| self.ask_site(cx, Side::Far, evidence));
            }
            Content::Piece(body) => match self.deframer.deframe(Kind::Signal, &body) {
                Deframed::Payload(payload) => {
                    return self.hand_over(cx, cx.now, &payload).map(|_| payload.into_owned());
                }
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

    /// Claims, at both sites, the place of the call that this one continues, if that is due. Says whether it has.
    ///
    /// Its client has sent this `data`, or else has bound a channel.
    pub(super) fn claim(&mut self, cx: &mut Context, data: Option<&[u8]>) -> bool {
        let Some(call) = &mut self.call else { return false };
        let had_yielded = matches!(call.tenure, Tenure::Yielded(_));
        if !call.tenure.is_claim_due(cx.now) {
            return false;
        }
        data.inspect(|data| call.usage.on_packet(cx.now, Side::Near, data));
        let (stream, is_new_connection) = (data.and_then(rtp::sender), call.usage.is_new_connection());
        // With no evidence it could take the place of any call that pauses. So it claims only if admission is slow to come.
        let is_needless = stream.is_none()
            && !self.last_mile.is_ice()
            && (call.is_admitted || call.usage.age(cx.now) < INVITE_EVERY);
        if had_yielded {
            self.tell_edge(cx, ToEdge::Reclaim);
        }
        if is_needless {
            return false;
        }
        let evidence =
            Evidence { session: self.session, stream, is_ice: self.last_mile.is_ice(), is_new_connection };
        self.invite(cx, Some(evidence));
        self.ask_site(cx, Side::Near, evidence);
        true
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

    /// Its client's ICE session, if it has sent a check.
    fn own_session(&self) -> Option<Session> {
        Some(Session { owner: self.near.owner.0, digest: self.session? })
    }

    /// Whether its client's checks are [dropped](crate::overlay::sessions), for what has happened on another pair.
    pub(super) fn is_barred(&self, cx: &Context) -> bool {
        let (sites, has_passed) = ([cx.shared.site, self.far.site], self.last_mile.has_passed_check());
        self.call.is_none()
            && self.own_session().is_some_and(|it| cx.shared.sessions.bars(cx.now, it, sites, has_passed))
    }

    /// Tells its user's servers that its admitted call is up, if that is young and could move to other sites.
    pub(super) fn tell_of_settling(&self, cx: &mut Context) {
        let Some(((call, (_, far)), session)) = self.call.as_ref().zip(self.far_end).zip(self.own_session())
        else {
            return;
        };
        let is_up = cx.now < call.heard + LATE_NOTE && !matches!(call.tenure, Tenure::Yielded(_));
        let has_choice = self.far_sites.has_several() || far.peer_sites.has_several();
        if is_up && has_choice && call.usage.age(cx.now) < SETTLING && !self.is_released() {
            let (relays, post) =
                (cx.shared.site_relays(far.peer_sites), Post::Settled(session, self.far.site));
            cx.shared.post(cx.now, self.leg, (relays, None), (&post, true));
        }
    }

    pub(super) fn tell_site_of_refusal(&self, cx: &mut Context) {
        if let Some(session) = self.own_session() {
            cx.shared.post(
                cx.now,
                self.leg,
                (cx.shared.site_relays(Sites::default()), None),
                (&Post::Refusal(session), false),
            );
        }
    }

    /// Yields to a `claim` of its own user's from `relay`, if that is for this call. Says whether it has.
    pub fn on_claim(&mut self, cx: &mut Context, relay: RelayId, claim: &Claim) -> bool {
        let is_of_its_users = self.far_end.is_some_and(|(_, far)| far.owner == claim.owners[1]);
        let ice = (self.last_mile.is_ice(), self.session);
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
        self.alarm = self.alarm.min(self.end());
        was_holder
    }
}

//! Lets an admitted call outlive the key that signed its tokens.
//!
//! A caller shows its token to each new edge. One that can't verify it asks the caller's other edges. If the very same
//! token is in an admitted call there, it is honoured here too, at the caller's next try. A web page shows its
//! token on each new socket, and is treated alike. It may have only one socket, so its edge also tells its other candidates.
//!
//! Those edges may all restart, or give a silent caller up. So they also give it a voucher, to show with its token.
//! That outlasts a hang-up, so the caller's edges remember those, also on disk. The token then only opens the mailbox, like an
//! expired one.
//!
//! A token that nobody vouches for counts as expired too: see [`Unvouched`].
//!
//! A stolen relay can vouch for anything, so the token must also bear the signature of a former issuer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::access::{Down, Ticket, Voucher};
use wire::{Claims, Directory, Instant, Leg, RelayId, SiteId, Span};

use super::phase::Phase;
use super::ticket::FRESH_FOR_S;
use super::{ClientSession, Context, Edge};
use forward::flow::Access;
use forward::parts::Parts;
use forward::signal::{Audit, Signal, TokenDigest};

/// How long an answer is good. It outlasts a caller's longest wait between tries.
const VOUCHED_FOR: Span = Span::from_secs(60);

/// How long a question stays open, and is not repeated.
const ASKED_FOR: Span = Span::from_millis(500);

/// A token is [`Unvouched`] once it has been shown for this long. By then any edge that has its call has answered.
const UNVOUCHED_AFTER: Span = Span::from_secs(10);

/// How long a token is vouched for after its call was last known to be admitted. A hidden page may ask only once a
/// minute.
const KNOWN_FOR: Span = Span::from_secs(120);

/// The most open questions, which bounds the signals that forged tokens can cause.
const MOST_ASKED: usize = 256;

/// The most tokens that wait to be [`Unvouched`].
const MOST_SHOWN: usize = 16 * MOST_ASKED;

/// How long a hang-up is remembered: until its last voucher has run out, and so has the answer that this gave.
const ENDED_FOR: Span = Span(Span::from_secs(FRESH_FOR_S + 2).0 + VOUCHED_FOR.0);

/// The most hang-ups that are remembered, which bounds what a stolen relay can make a lane hold.
const MOST_ENDED: usize = 1 << 16;

/// How often word of a hang-up is repeated to an edge that has not answered, and how many such signals go at a time.
const REPEAT_EVERY: Span = Span::from_secs(1);
const MOST_REPEATED: usize = 256;

/// The most answers that are awaited. A relay of 0.2.0 gives none.
const MOST_UNTOLD: usize = 16 * MOST_REPEATED;

/// A hang-up that must be remembered across a restart, since its voucher is still good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HangUp {
    token: TokenDigest,
    /// In seconds since 1970.
    date: u64,
}

/// A caller with a former issuer's token that no edge vouches for.
///
/// A thief of that issuer's key can sign a token for any call. So it reaches the mailbox only with a ticket, which only
/// relays can seal, or as [`super::origins`] allows once that seal has gone.
#[derive(Clone, Copy, Default)]
pub(super) struct Unvouched {
    /// It has shown a ticket of its leg, however old, or its record stands in for one.
    pub has_ticket: bool,
    /// It has shown a ticket of its leg that no listed secret opens.
    pub has_unknown_ticket: bool,
}

/// The tokens that this relay has asked about, and those that were vouched for; each until when.
#[derive(Default)]
pub(super) struct Vouched {
    asked: BTreeMap<TokenDigest, Instant>,
    good: BTreeMap<TokenDigest, Instant>,
    /// When each token that nobody has vouched for was first shown here, and when last.
    shown: BTreeMap<TokenDigest, [Instant; 2]>,
    /// The tokens in admitted calls that have no session here: those of pages, and those that an earlier run has saved.
    /// They are many, so they are swept seldom.
    admitted: BTreeMap<Leg, (TokenDigest, Instant)>,
    /// The tokens whose holders have hung up, and the date of that.
    ended: BTreeMap<TokenDigest, (u64, Instant)>,
    /// Whether those have changed since the shell last took them.
    has_unsaved: bool,
    /// The edges that have yet to answer word of a hang-up here, with its leg, and when each was last told.
    untold: BTreeMap<(TokenDigest, RelayId), (Leg, Instant)>,
    /// The edges that know of a hang-up as this one does, with its leg. One that restarts may have lost its disk.
    told: BTreeMap<(RelayId, TokenDigest), Leg>,
    next_repeat: Instant,
    next_sweep: Instant,
}

impl Vouched {
    /// The claims of a `token` that no listed issuer signed, if an edge has vouched for it. If none has, it asks.
    pub fn claims(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        token: &[u8],
        measured: Option<SiteId>,
    ) -> Option<Claims> {
        let claims = Claims::peek(str::from_utf8(token).ok()?).ok()?;
        if self.knows(now, claims.leg(), TokenDigest::of(token)) {
            return parts.view.directory.is_genuine(token).then_some(claims);
        }
        let token = TokenDigest::of(token);
        let (leg, directory) = (claims.leg(), &parts.view.directory);
        if self.asked.len() < MOST_ASKED && !self.asked.contains_key(&token) {
            self.asked.insert(token, now + ASKED_FOR);
            for edge in other_edges(directory, parts.view.me, [claims.home].into_iter().chain(measured), leg)
            {
                parts.out.tell(edge, Signal::UnknownToken { leg, token });
            }
        }
        None
    }

    /// The claims of a former issuer's `token`, once it is clear that no edge vouches for it.
    ///
    /// A caller shows its voucher only when no relay answers. So one that has shown none, not even a blank, gets no answer.
    pub fn unvouched_claims(
        &mut self,
        now: Instant,
        directory: &Directory,
        token: &[u8],
        voucher: Option<Voucher>,
    ) -> Option<Claims> {
        let digest = TokenDigest::of(token);
        let first = self.shown.remove(&digest).map_or(now, |[first, _]| first);
        let is_overdue = voucher.is_some() && now >= first + UNVOUCHED_AFTER;
        let claims = directory.verify_former(token, |key| is_overdue || directory.denies_issuer(Some(key)));
        if self.shown.len() < MOST_SHOWN {
            // A forged token waits again, so that it seldom costs a signature check for each former issuer.
            self.shown.insert(digest, [if is_overdue && claims.is_none() { now } else { first }, now]);
        }
        claims
    }

    fn knows(&self, now: Instant, leg: Leg, token: TokenDigest) -> bool {
        self.good.contains_key(&token) || self.is_admitted(now, leg, token)
    }

    fn is_admitted(&self, now: Instant, leg: Leg, token: TokenDigest) -> bool {
        self.admitted.get(&leg).is_some_and(|&(known, until)| known == token && now < until)
    }

    /// Notes that `token` was in an admitted call a moment ago.
    pub fn note(&mut self, now: Instant, token: TokenDigest) {
        self.good.insert(token, now + VOUCHED_FOR);
    }

    fn note_ended(&mut self, now: Instant, token: TokenDigest, date: u64) {
        if self.ended.get(&token).map_or(self.ended.len() < MOST_ENDED, |&(known, _)| known <= date) {
            self.ended.insert(token, (date, now + ENDED_FOR));
            self.has_unsaved = true;
        }
    }

    fn note_told(&mut self, edge: RelayId, token: TokenDigest, leg: Leg) {
        if self.told.len() < MOST_ENDED {
            self.told.insert((edge, token), leg);
        }
    }

    /// Has an `edge` that has restarted told again of the hang-ups that it knew.
    pub fn retell(&mut self, now: Instant, edge: RelayId) {
        let room = MOST_UNTOLD.saturating_sub(self.untold.len());
        let known = self.told.extract_if(.., |key, _| key.0 == edge).take(room);
        self.untold.extend(known.map(|((edge, token), leg)| ((token, edge), (leg, now))));
    }

    /// Tells those edges again that have waited longest.
    pub fn repeat_endings(&mut self, now: Instant, parts: &mut Parts) {
        if self.untold.is_empty() || now < self.next_repeat {
            return;
        }
        self.next_repeat = now + REPEAT_EVERY;
        self.untold.retain(|(token, _), _| self.ended.get(token).is_some_and(|&(_, until)| now < until));
        let mut waiting = Vec::from_iter(&mut self.untold);
        if waiting.len() > MOST_REPEATED {
            waiting.select_nth_unstable_by_key(MOST_REPEATED, |(_, (_, told))| *told);
        }
        for (&(token, edge), (leg, told)) in waiting.into_iter().take(MOST_REPEATED) {
            *told = now;
            parts
                .out
                .tell(edge, Signal::Audit(Audit::Ended { leg: *leg, token, date: self.ended[&token].0 }));
        }
    }

    pub fn forget(&mut self, now: Instant) {
        self.asked.retain(|_, until| now < *until);
        self.good.retain(|_, until| now < *until);
        self.shown.retain(|_, [_, last]| now < *last + VOUCHED_FOR);
        if now >= self.next_sweep {
            self.admitted.retain(|_, (_, until)| now < *until);
            self.ended.retain(|_, (_, until)| now < *until);
            self.told.retain(|(_, token), _| self.ended.contains_key(token));
            self.next_sweep = now + KNOWN_FOR;
        }
    }
}

impl ClientSession {
    /// Whether its issuer has been removed since it greeted, or was last vouched for, and no call of its is known.
    pub(super) fn lacks_standing(&self, cx: &Context, ticket: Option<&Ticket>) -> bool {
        let is_unvouched = |token| !cx.edge_state.vouched.knows(cx.now, self.pass.leg, token);
        let admission = || ticket.and_then(|it| cx.edge_state.seal.open(it, self.pass.leg));
        self.call_leg.is_none()
            && self.orphaned_token(cx).is_some_and(is_unvouched)
            && admission().is_none_or(|it| it.is_stale(cx.unix_time_at(it.edge)))
    }

    /// Gives the caller a voucher, if its call is admitted and its token's issuer has been removed.
    pub(super) fn tell_voucher(&self, cx: &mut Context) {
        if let Some(token) = self.orphaned_token(cx).filter(|&token| self.vouches_for(token)) {
            cx.out.tell_caller(self.id, Down::Vouched(cx.edge_state.seal.vouch(token, cx.unix_time())));
        }
    }

    /// Its token, if the issuer of that has been removed.
    fn orphaned_token(&self, cx: &Context) -> Option<TokenDigest> {
        self.token.filter(|_| self.issuer.is_none_or(|it| !cx.view.directory.issuers.contains(&it)))
    }

    /// Tells the edges of such a token that its holder has said goodbye, at most once a second.
    pub(super) fn announce_ended(&self, cx: &mut Context) {
        let has_hung_up = self.call_leg.as_ref().is_some_and(|it| it.phase == Phase::HungUp);
        let Some(token) = self.orphaned_token(cx).filter(|_| has_hung_up) else { return };
        let (leg, date, directory) = (self.pass.leg, cx.unix_time(), &cx.view.directory);
        if cx.edge_state.vouched.ended.get(&token).is_some_and(|&(known, _)| known == date) {
            return;
        }
        cx.edge_state.vouched.note_ended(cx.now, token, date);
        let homes = [self.pass.guessed_home, self.pass.homes[0]];
        for edge in other_edges(directory, cx.view.me, homes, leg) {
            cx.out.tell(edge, Signal::Audit(Audit::Ended { leg, token, date }));
            let untold = &mut cx.edge_state.vouched.untold;
            if untold.len() < MOST_UNTOLD {
                untold.insert((token, edge), (leg, cx.now));
            }
        }
    }

    /// Whether its issuer has been removed, and it has hung up since its ticket was `written`, if it has one. A later
    /// ticket shows that the call went on, and that it was only an earlier incarnation that gave up.
    pub(super) fn has_ended_for_good(&self, cx: &Context, written: Option<u64>) -> bool {
        let ended = self.orphaned_token(cx).and_then(|token| cx.edge_state.vouched.ended.get(&token));
        ended.is_some_and(|&(date, _)| written <= Some(date))
    }
}

/// What a page's voucher is for. It excuses only an expiry, so it must not pass for a caller's.
fn page_digest(token: &[u8]) -> TokenDigest {
    TokenDigest::of(&[b"page ", token].concat())
}

/// The relays that the caller of `leg` may turn to, given its `homes`.
fn other_edges(
    directory: &Directory,
    me: RelayId,
    homes: impl IntoIterator<Item = SiteId>,
    leg: Leg,
) -> BTreeSet<RelayId> {
    let homes = homes.into_iter().filter(|it| directory.sites.contains_key(it));
    homes.flat_map(|home| directory.edges_for(home, leg.call)).filter(|&edge| edge != me).collect()
}

impl Edge {
    /// All the hang-ups that it remembers, if there are new ones since the last call. The shell saves them.
    pub fn take_hang_ups(&mut self) -> Option<Vec<HangUp>> {
        let Vouched { ended, has_unsaved, .. } = &mut self.edge_state.vouched;
        std::mem::take(has_unsaved)
            .then(|| ended.iter().map(|(&token, &(date, _))| HangUp { token, date }).collect())
    }

    /// Takes up those that an earlier run has `saved`, unless their vouchers have run out.
    pub fn restore_hang_ups(&mut self, now: Instant, saved: &[HangUp]) {
        let today = self.wall_clock().unix_time(now);
        for it in
            saved.iter().filter(|it| today.saturating_sub(it.date) <= ENDED_FOR.0 / Span::from_secs(1).0)
        {
            self.edge_state.vouched.note_ended(now, it.token, it.date);
        }
    }

    /// The tokens in admitted calls, and until when each would be vouched for after a restart.
    pub fn admitted_tokens(&self, now: Instant) -> impl Iterator<Item = (Leg, (TokenDigest, Instant))> {
        let is_admitted =
            |it: &&ClientSession| it.call_leg.as_ref().is_some_and(|it| it.route_state.is_some());
        let present = self.clients.iter().flatten().filter(is_admitted).map(|it| (it.pass.leg, it.token));
        let absent = self.edge_state.absentees.iter().map(|(&leg, it)| (leg, it.token));
        let callers =
            present.chain(absent).filter_map(move |(leg, token)| Some((leg, (token?, now + KNOWN_FOR))));
        self.edge_state.vouched.admitted.iter().map(|(&leg, &known)| (leg, known)).chain(callers)
    }

    /// Vouches for one of those, which an earlier run has saved, for as long as it `lasts`.
    pub fn restore_token(&mut self, now: Instant, leg: Leg, token: TokenDigest, lasts: Span) {
        self.edge_state.vouched.admitted.insert(leg, (token, now + lasts.min(KNOWN_FOR)));
    }

    pub fn on_ended(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        from: RelayId,
        (leg, token): (Leg, TokenDigest),
        date: u64,
    ) {
        self.edge_state.vouched.note_ended(now, token, date);
        self.edge_state.vouched.note_told(from, token, leg);
        parts.out.tell(from, Signal::Audit(Audit::EndNoted { leg, token, date }));
    }

    pub fn on_end_noted(&mut self, from: RelayId, token: TokenDigest, date: u64) {
        let vouched = &mut self.edge_state.vouched;
        if vouched.ended.get(&token).is_some_and(|&(known, _)| known <= date)
            && let Some((leg, _)) = vouched.untold.remove(&(token, from))
        {
            vouched.note_told(from, token, leg);
        }
    }

    pub fn on_unknown_token(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        from: RelayId,
        leg: Leg,
        token: TokenDigest,
    ) {
        if self.vouches_for(now, parts, leg, token) {
            parts.out.tell(from, Signal::Vouch { leg, token });
        }
    }

    fn vouches_for(&mut self, now: Instant, parts: &mut Parts, leg: Leg, token: TokenDigest) -> bool {
        let id = parts.flows.session_of(leg);
        self.edge_state.vouched.is_admitted(now, leg, token)
            || self.edge_state.absentees.get(&leg).is_some_and(|it| it.token == Some(token))
            || id.and_then(|id| self.with(now, parts, id, |client, _| client.vouches_for(token)))
                == Some(true)
    }

    /// Notes the token of a page whose call is admitted.
    pub fn note_page(&mut self, now: Instant, leg: Leg, token: &[u8]) {
        self.edge_state.vouched.admitted.insert(leg, (TokenDigest::of(token), now + KNOWN_FOR));
    }

    /// Whether this edge or another has vouched for a page's `token`. If none has, it asks.
    pub fn is_vouched_for(&mut self, now: Instant, parts: &mut Parts, leg: Leg, token: &[u8]) -> bool {
        self.vouches_for(now, parts, leg, TokenDigest::of(token)) && parts.view.directory.is_genuine(token)
            || self.edge_state.vouched.claims(now, parts, token, None).is_some()
    }

    /// See [`wire::access::Down::Joined`].
    pub fn prove_joining(&self, page: &wire::Claims) -> wire::access::Ticket {
        self.edge_state.seal.prove_joining(page.leg(), page.exp)
    }

    pub fn proves_joining(&self, page: &wire::Claims, proof: &wire::access::Ticket) -> bool {
        self.edge_state.seal.proves_joining(proof, page.leg(), page.exp)
    }

    /// Says that the `token` of a page is in an admitted call.
    pub fn page_voucher(&self, now: Instant, token: &[u8]) -> Voucher {
        self.edge_state.seal.vouch(page_digest(token), self.edge_state.wall_clock.unix_time(now))
    }

    pub fn honours_page_voucher(&self, now: Instant, token: &[u8], voucher: Voucher) -> bool {
        self.edge_state.seal.honours(voucher, page_digest(token), self.edge_state.wall_clock.unix_time(now))
    }

    /// Tells the token of a page to a `candidate` that has offered to be its next edge.
    pub fn share_page(&mut self, now: Instant, parts: &mut Parts, candidate: RelayId, leg: Leg) {
        let is_edge = parts.flows.get(&leg).is_some_and(|flow| flow.access == Access::Ice);
        if let Some((token, until)) = self.edge_state.vouched.admitted.get_mut(&leg).filter(|_| is_edge) {
            *until = now + KNOWN_FOR;
            parts.out.tell(candidate, Signal::Vouch { leg, token: *token });
        }
    }

    pub fn on_vouch(&mut self, now: Instant, parts: &Parts, leg: Leg, token: TokenDigest) {
        let Vouched { asked, good, admitted, .. } = &mut self.edge_state.vouched;
        if parts.webrtc.agent.has_session(leg) {
            admitted.insert(leg, (token, now + KNOWN_FOR));
        }
        good.extend(asked.remove(&token).map(|_| (token, now + VOUCHED_FOR)));
    }
}

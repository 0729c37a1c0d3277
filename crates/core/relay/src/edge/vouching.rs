//! Lets an admitted call outlive the key that signed its tokens.
//!
//! A caller shows its token to each new edge. One that can't verify it asks the caller's other edges. If the very same
//! token is in an admitted call there, it is honoured here too, at the caller's next try. A web page shows its
//! token on each new socket, and is treated alike. It may have only one socket, so its edge also tells its other candidates.
//!
//! Those edges may all restart, or give a silent caller up. So they also give it a voucher, to show with its token.
//!
//! A stolen relay can vouch for anything, so the token must also bear the signature of a former issuer.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use wire::access::Down;
use wire::{Claims, Instant, Leg, RelayId, SiteId, Span};

use super::{ClientSession, Context, Edge};
use crate::parts::Parts;
use crate::signal::Signal;

/// How long an answer is good. It outlasts a caller's longest wait between tries.
const VOUCHED_FOR: Span = Span::from_secs(60);

/// How long a question stays open, and is not repeated.
const ASKED_FOR: Span = Span::from_millis(500);

/// How long a page's token is vouched for after its call was last known to be admitted. A hidden page may ask only once a
/// minute.
const PAGE_KNOWN_FOR: Span = Span::from_secs(120);

/// The most open questions, which bounds the signals that forged tokens can cause.
const MOST_ASKED: usize = 256;

/// Enough of a token's SHA-256 that nobody can make another with the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TokenDigest([u8; 16]);

impl TokenDigest {
    pub fn of(token: &[u8]) -> Self {
        Self(*digest(&SHA256, token).as_ref().first_chunk().expect("32 bytes"))
    }
}

/// The tokens that this relay has asked about, and those that were vouched for; each until when.
#[derive(Default)]
pub(super) struct Vouched {
    asked: BTreeMap<TokenDigest, Instant>,
    good: BTreeMap<TokenDigest, Instant>,
    /// The tokens of pages in admitted calls. They are many, so they are swept seldom.
    pages: BTreeMap<Leg, (TokenDigest, Instant)>,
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
        if self.good.contains_key(&TokenDigest::of(token)) {
            return parts.view.directory.is_genuine(token).then_some(claims);
        }
        let token = TokenDigest::of(token);
        let (leg, directory) = (claims.leg(), &parts.view.directory);
        if self.asked.len() < MOST_ASKED && !self.asked.contains_key(&token) {
            self.asked.insert(token, now + ASKED_FOR);
            let homes =
                [claims.home].into_iter().chain(measured).filter(|it| directory.sites.contains_key(it));
            let edges: BTreeSet<_> = homes.flat_map(|home| directory.edges_for(home, leg.call)).collect();
            for edge in edges.into_iter().filter(|&edge| edge != parts.view.me) {
                parts.out.tell(edge, Signal::UnknownToken { leg, token });
            }
        }
        None
    }

    /// Notes that `token` was in an admitted call a moment ago.
    pub fn note(&mut self, now: Instant, token: TokenDigest) {
        self.good.insert(token, now + VOUCHED_FOR);
    }

    pub fn forget(&mut self, now: Instant) {
        self.asked.retain(|_, until| now < *until);
        self.good.retain(|_, until| now < *until);
        if now >= self.next_sweep {
            self.pages.retain(|_, (_, until)| now < *until);
            self.next_sweep = now + PAGE_KNOWN_FOR;
        }
    }
}

impl ClientSession {
    /// Gives the caller a voucher, if its call is admitted and its token's issuer has been removed.
    pub(super) fn tell_voucher(&self, cx: &mut Context) {
        let needs_one = self.issuer.is_none_or(|it| !cx.view.directory.issuers.contains(&it));
        if let Some(token) = self.token.filter(|&token| needs_one && self.vouches_for(token)) {
            cx.out.tell_caller(self.id, Down::Vouched(cx.edge_state.seal.vouch(token, cx.unix_time())));
        }
    }
}

impl Edge {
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
        let id = parts.ports.get(&leg).map(|port| port.id);
        self.edge_state.vouched.pages.get(&leg).is_some_and(|&(known, until)| known == token && now < until)
            || self.edge_state.absentees.get(&leg).is_some_and(|it| it.token == Some(token))
            || id.and_then(|id| self.with(now, parts, id, |client, _| client.vouches_for(token)))
                == Some(true)
    }

    /// Notes the token of a page whose call is admitted.
    pub fn note_page(&mut self, now: Instant, leg: Leg, token: &[u8]) {
        self.edge_state.vouched.pages.insert(leg, (TokenDigest::of(token), now + PAGE_KNOWN_FOR));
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

    /// Tells the token of a page to a `candidate` that has offered to be its next edge.
    pub fn share_page(&mut self, now: Instant, parts: &mut Parts, candidate: RelayId, leg: Leg) {
        let is_edge = parts.ports.get(&leg).is_some_and(|port| port.is_webrtc);
        if let Some((token, until)) = self.edge_state.vouched.pages.get_mut(&leg).filter(|_| is_edge) {
            *until = now + PAGE_KNOWN_FOR;
            parts.out.tell(candidate, Signal::Vouch { leg, token: *token });
        }
    }

    pub fn on_vouch(&mut self, now: Instant, parts: &Parts, leg: Leg, token: TokenDigest) {
        let Vouched { asked, good, pages, .. } = &mut self.edge_state.vouched;
        if parts.webrtc.agent.has_session(leg) {
            pages.insert(leg, (token, now + PAGE_KNOWN_FOR));
        }
        good.extend(asked.remove(&token).map(|_| (token, now + VOUCHED_FOR)));
    }
}

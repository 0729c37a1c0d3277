//! Lets a former issuer's token reach the mailbox after the fleet secret that sealed its ticket has gone too.
//!
//! No relay can open that ticket any more. The mailbox knows the [`Origin`] of the party's record, so the edge asks for that.
//! The very token that wrote the record is let through. While that secret is still listed it needs the ticket, since a
//! thief of the issuer's key who guesses every claim gets the same token.

use std::collections::BTreeMap;

use wire::mail::{Origin, Reply, Request, WHO_WROTE};
use wire::{CellId, Claims, Instant, Leg, Span, Term};

use super::{Edge, EdgeState};
use forward::outputs::Outputs;
use forward::parts::Parts;
use forward::signal::{Signal, TokenDigest};
use forward::view::View;

/// How long a question is not repeated. A repeat goes to another proxy.
const ASKED_FOR: Span = Span::from_millis(500);

/// How long a question and its answer are kept. It outlasts a page's round of its edges.
const KEPT_FOR: Span = Span::from_secs(30);

/// The most legs that are asked about, which bounds the fetches that forged tokens can cause.
const MOST_ASKED: usize = 1_024;

/// What the mailbox has been asked, and what it has said.
#[derive(Default)]
pub(super) struct Origins(BTreeMap<Leg, Question>);

struct Question {
    attempt: u8,
    repeat_from: Instant,
    until: Instant,
    /// The inner one is absent if the party has no record, or an earlier relay wrote it.
    answer: Option<Option<Origin>>,
}

impl Origins {
    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|_, it| now < it.until);
    }

    /// The question about `leg`, which is begun if there is room for it.
    fn about(&mut self, now: Instant, leg: Leg) -> Option<&mut Question> {
        let new = Question { attempt: 0, repeat_from: now, until: now + KEPT_FOR, answer: None };
        (self.0.len() < MOST_ASKED || self.0.contains_key(&leg)).then(|| self.0.entry(leg).or_insert(new))
    }
}

impl EdgeState {
    /// What a record that `token` writes here is stamped with.
    pub(super) fn origin(&self, token: TokenDigest) -> Origin {
        Origin { token: token.short(), secret: self.seal.secret() }
    }

    /// Whether `token` wrote the record of `leg`, first under a secret that is no longer listed. If that is not known, the
    /// mailbox is asked, and a later call may know better.
    pub(super) fn has_outlived_its_seal(
        &mut self,
        now: Instant,
        view: &mut View,
        out: &mut Outputs,
        (leg, token): (Leg, TokenDigest),
        (cell, term): (CellId, Term),
    ) -> bool {
        let Some(question) = self.origins.about(now, leg) else { return false };
        if let Some(origin) = question.answer {
            return origin.is_some_and(|it| it.token == token.short() && !self.seal.lists(it.secret));
        }
        if now >= question.repeat_from
            && let Some(proxy) = view.store_proxy(cell, leg.call, question.attempt)
        {
            (question.attempt, question.repeat_from) = (question.attempt.wrapping_add(1), now + ASKED_FOR);
            let request = Request::fetch(WHO_WROTE);
            let validity = Some(term.validity(&request, self.wall_clock.unix_time(now)));
            out.tell(proxy, Signal::Mail { cell, leg, request, validity, is_own: false });
        }
        false
    }
}

impl Edge {
    /// What a record that a page writes with `token` is stamped with.
    pub fn origin_of_page(&self, token: &[u8]) -> Origin {
        self.edge_state.origin(TokenDigest::of(token))
    }

    /// Whether the `token` of a `page` wrote its record, under a fleet secret that has been removed since.
    pub fn has_page_outlived_its_seal(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        page: &Claims,
        token: &[u8],
    ) -> bool {
        let (party, term) = ((page.leg(), TokenDigest::of(token)), page.term());
        page.cell.is_some_and(|cell| {
            self.edge_state.has_outlived_its_seal(now, &mut parts.view, &mut parts.out, party, (cell, term))
        })
    }

    /// Takes a `reply` that says who wrote the record of `leg`. Any other is returned, since it is for the party.
    pub fn take_origin(&mut self, leg: Leg, reply: Reply) -> Option<Reply> {
        let Reply::Fetched { from: WHO_WROTE, records, .. } = reply else { return Some(reply) };
        if let Some(question) = self.edge_state.origins.0.get_mut(&leg) {
            question.answer = Some(records.origin);
        }
        None
    }
}

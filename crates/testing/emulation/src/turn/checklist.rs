//! ICE's pairs as libwebrtc works through them: which to check next, which to send on, and which to prune.

use std::cmp::Reverse;
use std::net::SocketAddr;

use sidecar::stun::Role;
use wire::{Instant, Span};

use super::pair::{Pair, State};
use super::via::Via;

/// The time between two checks while no pair is strong or some pair is new, and otherwise.
const SPACING: [Span; 2] = [Span::from_millis(48), Span::from_millis(480)];

/// The pairs are looked at this often at least.
const REVIEW_EVERY: Span = Span::from_millis(250);

pub struct Checklist {
    pub pairs: Vec<Pair>,
    pub is_controlling: bool,
    selected: Option<(Via, SocketAddr)>,
    last_check: Option<Instant>,
    /// None until there has been a pair.
    next_review: Option<Instant>,
}

impl Checklist {
    pub fn new(is_controlling: bool) -> Self {
        Self { pairs: Vec::new(), is_controlling, selected: None, last_check: None, next_review: None }
    }

    pub fn add(&mut self, now: Instant, pair: Pair) {
        self.pairs.push(pair);
        self.next_review.get_or_insert(now);
    }

    pub fn find(&mut self, local: Via, remote: SocketAddr) -> Option<&mut Pair> {
        self.pairs.iter_mut().find(|it| it.local == local && it.remote == remote)
    }

    /// The pair on which it sends. That may have stopped being writable.
    pub fn selected(&self) -> Option<&Pair> {
        self.pairs.iter().find(|it| Some((it.local, it.remote)) == self.selected && it.is_active())
    }

    /// Moves to the best writable pair. If that is strong, those that could never be better are pruned.
    pub fn select(&mut self, now: Instant) {
        let merit = |it: &&Pair| {
            let far_choice = (!self.is_controlling).then_some((it.is_nominated, it.last_data));
            (!it.is_silent(now), far_choice, it.rank)
        };
        let Some(best) = self.pairs.iter().filter(|it| it.state == State::Writable).max_by_key(merit) else {
            return;
        };
        let (chosen, rank) = ((best.local, best.remote), best.rank);
        self.selected = Some(chosen);
        if best.is_strong(now) && (self.is_controlling || best.is_nominated) {
            let is_worse =
                |it: &&mut Pair| it.is_active() && it.rank <= rank && (it.local, it.remote) != chosen;
            self.pairs.iter_mut().filter(is_worse).for_each(|it| it.state = State::Idle);
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next_review.unwrap_or(Instant::NEVER)
    }

    /// Looks at the pairs, and gives the one to check now, with what the check says.
    pub fn review(&mut self, now: Instant) -> Option<(&mut Pair, Role)> {
        self.pairs.iter_mut().for_each(|it| it.review(now));
        self.select(now);
        let selected = self.selected();
        let is_weak = selected.is_none_or(|it| !it.is_strong(now));
        let spacing = SPACING[usize::from(!is_weak && !self.pairs.iter().any(Pair::is_new))];
        let writable = selected.filter(|it| it.state == State::Writable);
        let is_checkable = |it: &Pair| match is_weak {
            true => it.state != State::Failed,
            false => it.is_active() && it.is_due(now, false),
        };
        let urgency = |it: &Pair| {
            let is_selected = writable.is_some_and(|own| std::ptr::eq(own, it) && it.is_due(now, is_weak));
            (is_selected, it.is_triggered && it.state != State::Writable, Reverse(it.checked), it.rank)
        };
        let checkable = self.pairs.iter().enumerate().filter(|(_, it)| is_checkable(it));
        let next = checkable.max_by_key(|(_, it)| urgency(it)).map(|(index, _)| index);
        let least_nominated = writable.map(|it| it.rank);
        self.next_review = Some(now + spacing.min(REVIEW_EVERY));
        let pair =
            &mut self.pairs[next.filter(|_| self.last_check.is_none_or(|last| now >= last + spacing))?];
        self.last_check = Some(now);
        pair.on_check_sent(now);
        // It nominates the pair that it uses, and any that it would rather use.
        let role = match self.is_controlling {
            true if least_nominated.is_none_or(|least| pair.rank >= least) => Role::Nominating,
            true => Role::Controlling,
            false => Role::Controlled,
        };
        Some((pair, role))
    }
}

//! What control tells the media record, and what it hears from it.

use party::{News, Terms};
use wire::{Instant, Span};

use super::{Session, Shared};
use crate::carrier::Carrier;

impl Session {
    fn terms(&self, shared: &Shared) -> Terms {
        Terms {
            leg: self.leg(),
            flow: self.flow,
            home: self.home(),
            link: self.is_away(shared).then_some(self.link),
            deadline: self.claims.deadline,
            video_limit: self.claims.video_limit,
            is_edge: self.election.is_edge(),
            is_reserved: self.election.is_reserved(),
            repeats_within: self.election.lead().map_or(Span::ZERO, |lead| lead.repeats_within),
        }
    }

    /// Its carrier, on the terms of this moment.
    pub fn carrier(&mut self, shared: &Shared) -> Carrier<'_> {
        Carrier { slot: self.slot, terms: self.terms(shared), media: &mut self.media, paths: &mut self.paths }
    }

    /// Writes the terms into the record, if control would do nothing about a usual packet.
    pub fn settle(&mut self, shared: &Shared) {
        let is_settled = self.election.is_settled()
            && self.is_announced
            && self.rebinding.is_none()
            && self.newcomer.is_none()
            && self.new_streams.is_none()
            && !self.paths.has_copies();
        self.media.settled = is_settled.then(|| self.terms(shared));
    }

    pub fn on_news(&mut self, now: Instant, shared: &mut Shared, news: News) {
        match news {
            News::Repeated(lag) => self.note_repeat(shared, lag),
            News::NewRate => self.attach(now, shared),
        }
    }
}

//! The onset of trouble on a link: heavy loss, as when a policer begins to drop, or acknowledgements that are late,
//! as when a queue begins to fill or the link has just been cut.
//!
//! Few frames of video cross such a link whole and in time. The estimator and the trunks need an RTT and some tens of
//! milliseconds to be sure, which on a long link is too late. So from the first sign in either direction, video is also
//! copied onto its backups, where bandwidth is reserved for it. That lasts until they have had their time. Most
//! lateness is only a host's stall, so those copies end as soon as it does.

use trunk::Quality;
use wire::{Instant, Span};

/// Inbound loss is heavy at so many gaps, if they are one in so many datagrams. It takes more where the link's `trunks`
/// usually lose some.
pub fn heavy_gaps(mut trunks: impl Iterator<Item = Quality>) -> (u32, u32) {
    if trunks.any(|it| it.loss > 0.0) { (4, 6) } else { (3, 16) }
}

/// Copies are sent for an RTT plus this.
const ESTIMATORS_TIME: Span = Span::from_millis(150);

/// A sign is an onset only after this long without one of its kind. So a link that stays troubled gets no more copies.
const CALM: Span = Span::from_secs(3);

/// Within this time of an onset, each stream has sent the rest of the frame that was replayed.
const FIRST_FRAME: Span = Span::from_millis(35);

/// The time for which one kind of sign makes copies.
#[derive(Default)]
struct Episode {
    copies_until: Instant,
    calm_from: Instant,
}

impl Episode {
    /// Notes a sign on a link with this `rtt`, and returns whether it begins an episode.
    fn note_sign(&mut self, now: Instant, rtt: Span) -> bool {
        let begins = now >= std::mem::replace(&mut self.calm_from, now + CALM);
        if begins {
            self.copies_until = now + rtt + ESTIMATORS_TIME;
        }
        begins
    }
}

#[derive(Default)]
pub struct Onset {
    loss: Episode,
    lateness: Episode,
    is_late: bool,
    first_frame_until: Instant,
}

impl Onset {
    /// Notes a sign of heavy loss on a link with this `rtt`. Returns whether copies begin.
    pub fn note_loss(&mut self, now: Instant, rtt: Span) -> bool {
        let was_copying = self.wants_copies(now);
        let begins = self.loss.note_sign(now, rtt) && !was_copying;
        self.begin_if(now, begins)
    }

    /// Notes whether acknowledgements are late. Returns whether copies begin.
    pub fn note_lateness(&mut self, now: Instant, rtt: Span, is_late: bool) -> bool {
        let was_copying = self.wants_copies(now);
        self.is_late = is_late;
        let begins = is_late && self.lateness.note_sign(now, rtt) && !was_copying;
        self.begin_if(now, begins)
    }

    fn begin_if(&mut self, now: Instant, begins: bool) -> bool {
        if begins {
            self.first_frame_until = now + FIRST_FRAME;
        }
        begins
    }

    /// Whether copies have only just begun.
    pub fn is_first_frame(&self, now: Instant) -> bool {
        now < self.first_frame_until
    }

    pub fn wants_copies(&self, now: Instant) -> bool {
        now < self.loss.copies_until || self.is_late && now < self.lateness.copies_until
    }
}

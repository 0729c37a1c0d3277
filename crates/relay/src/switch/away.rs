//! The way to a caller that is attached away from its own site.
//!
//! It crosses a link, on the caller's own trunk and so past the link's gate. A failure multiplies copies, which the
//! caller would drop, but only after they had filled that link.

use wire::{Instant, SiteId};

use super::{Frame, Link};

/// A caller is sent a few hundred frames a second, and a copy comes within a few tenths of one.
const REMEMBERED: usize = 256;

#[derive(Debug)]
pub(crate) struct Away {
    home: SiteId,
    /// The link has room for only a trickle of its video.
    pub is_thinned: bool,
    /// The frames lately delivered, each known by the end of its seal, which is as good as random.
    marks: [u32; REMEMBERED],
}

/// Why a frame is not sent.
pub(super) enum Withheld {
    NoRoom,
    Repeat,
}

impl Away {
    pub fn new(home: SiteId) -> Box<Self> {
        Box::new(Self { home, is_thinned: false, marks: [0; REMEMBERED] })
    }

    /// Charges a frame of media to the link home, unless it must not go.
    pub(super) fn take(&mut self, now: Instant, frame: &Frame, links: &mut [Link]) -> Result<(), Withheld> {
        let Frame { header, body, .. } = frame;
        let mut gate = links.get_mut(self.home.index()).filter(|it| it.is_served).map(|it| &mut it.gate);
        let must_yield = header.is_displaced() && !header.vital;
        if (header.is_dispensable() && self.is_thinned)
            || (must_yield && gate.as_mut().is_some_and(|gate| gate.is_crowded(now, header)))
        {
            return Err(Withheld::NoRoom);
        }
        if self.is_repeat(body) {
            return Err(Withheld::Repeat);
        }
        gate.into_iter().for_each(|gate| gate.note_bypass(now, body));
        Ok(())
    }

    fn is_repeat(&mut self, body: &[u8]) -> bool {
        let Some(&[place, a, b, c, d]) = body.last_chunk() else { return false };
        let mark = u32::from_le_bytes([a, b, c, d]);
        std::mem::replace(&mut self.marks[usize::from(place)], mark) == mark
    }
}

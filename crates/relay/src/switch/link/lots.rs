//! What a gateway has lately put on its link, by the calls' lots.
//!
//! Among thousands of calls, a third of the lots is a third of the load. Among ten it may be none of it.

use wire::{Instant, Rate, Span};

/// Lots are counted in bands this wide.
const BAND: u8 = 5;
const BANDS: usize = 100 / BAND as usize;

/// Long enough to see every stream a few times. The last whole one is counted, and the one under way.
const WINDOW: Span = Span::from_millis(100);

#[derive(Clone, Copy, Default)]
struct Band {
    all: u32,
    dispensable: u32,
}

#[derive(Default)]
pub(super) struct Lots {
    /// Bytes in this window, and in the one before.
    windows: [[Band; BANDS]; 2],
    began: Instant,
}

impl Lots {
    pub fn note(&mut self, now: Instant, lot: u8, bytes: u64, is_dispensable: bool) {
        if now >= self.began + WINDOW {
            let before = if now < self.began + WINDOW * 2 { self.windows[0] } else { Default::default() };
            (self.windows, self.began) = ([Default::default(), before], now);
        }
        let band = &mut self.windows[0][usize::from(lot / BAND)];
        band.all = band.all.saturating_add(bytes as u32);
        band.dispensable = band.dispensable.saturating_add(if is_dispensable { bytes as u32 } else { 0 });
    }

    /// The threshold under which calls make up this `share` of the load, leaving out those under the `present` one.
    pub fn to_move(&self, present: u8, share: f32) -> u8 {
        self.reach(present, share, |band| band.all).0
    }

    /// The threshold under which video makes up this `share` of the load, and whether there is that much video.
    pub fn to_drop(&self, share: f32) -> (u8, bool) {
        self.reach(0, share, |band| band.dispensable)
    }

    /// The rate of all that is not dispensable.
    pub fn indispensable(&self, now: Instant) -> Rate {
        let bytes = self.windows.iter().flatten().map(|band| u64::from(band.all - band.dispensable));
        Rate::of(bytes.sum(), now - self.began + WINDOW)
    }

    fn reach(&self, from: u8, share: f32, part: impl Fn(&Band) -> u32) -> (u8, bool) {
        let [newer, older] = &self.windows;
        let bands = || (1..).zip(newer.iter().zip(older)).skip((from / BAND).into());
        let whole: f32 = bands().map(|(_, (a, b))| a.all as f32 + b.all as f32).sum();
        let (mut percent, mut left) = (0, whole * share);
        for (band, bytes) in bands().map(|(band, (a, b))| (band, part(a) as f32 + part(b) as f32)) {
            if left > 0.0 && bytes > 0.0 {
                (percent, left) = (band * BAND, left - bytes);
            }
        }
        (percent, left <= 0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_threshold_goes_by_bytes_and_not_by_lots() {
        let mut lots = Lots::default();
        [12, 33, 41].into_iter().for_each(|lot| lots.note(Instant(0), lot, 500, false));
        [57, 93].into_iter().for_each(|lot| lots.note(Instant(0), lot, 4_250, true));
        assert_eq!([lots.to_move(0, 0.1), lots.to_move(0, 0.3), lots.to_move(60, 0.1)], [35, 60, 95]);
        assert_eq!([0.1, 0.5, 0.9].map(|share| lots.to_drop(share)), [(60, true), (95, true), (95, false)]);
    }
}

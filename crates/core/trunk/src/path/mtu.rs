//! Path MTU discovery, after RFC 8899: by acknowledgements alone, since ICMP is filtered and can be forged.
//!
//! A call can't wait for the RFC's timers, so black hole detection is fast, and a false positive is cheap: the size
//! falls to the base, and rises again as soon as any longer datagram is acknowledged.

use std::ops::Range;

use wire::{BASE_DATAGRAM, Instant, MAX_DATAGRAM, Span};

/// The sizes that are probed, longest first (RFC 8899, 5.3.2): what is left in IPv6 of an MTU of 1,448, 1,400,
/// 1,360 and 1,280. The third still holds a video packet of 1,200 bytes whole.
const STEPS: [u16; 4] = [MAX_DATAGRAM as u16, 1_352, 1_312, 1_232];

const BASE: u16 = BASE_DATAGRAM as u16;

/// A black hole is declared when so many long datagrams are lost, with none as long arriving, that the path's usual
/// loss would cause it with less than this probability.
const FALSE_ALARM: f32 = 1e-5;

/// The fewest such losses that show a black hole. One video frame is enough on a clean path.
const FEWEST_SUSPECTS: u8 = 3;

/// The usual loss is a moving average over about so many datagrams: few, to follow loss that sets in suddenly.
const LOSS_WINDOW: f32 = 32.0;

/// Below this usual loss nothing has been lost by chance within that window.
const CLEAN: f32 = 0.01;

/// The first and the longest pause between searches. It grows fourfold each time.
const PAUSES: (Span, Span) = (Span::from_secs(1), Span::from_secs(64));

/// How long the arrival of a long datagram is remembered: longer than a frame of video.
const LATELY: Span = Span::from_millis(60);

/// Datagrams that may have been lost for their length.
#[derive(Clone, Copy)]
struct Suspects {
    count: u8,
    shortest: u16,
    /// How many of them were followed by a shorter datagram that arrived. The rest may start a burst of loss.
    passed: u8,
}

/// The longest UDP payload that the path to a peer is known to carry.
pub struct Mtu {
    size: u16,
    suspects: Option<Suspects>,
    /// The share lost for other reasons. The session's loss rate can't be used, since a black hole raises it.
    usual_loss: f32,
    /// Which of [`STEPS`] to probe next, and when at the earliest.
    step: u8,
    probe_at: Instant,
    pause: Span,
    last_probe: Option<u64>,
    /// The number of the first datagram after the last black hole was found, and the shortest size lost in it.
    black_hole: Option<(u64, u16)>,
    /// The longest of the long datagrams that have lately arrived, and when that was learned.
    carried: (u16, Instant),
}

impl Mtu {
    /// For a path that is taken to carry any datagram, until it shows otherwise.
    pub fn assume_full() -> Self {
        Self { size: STEPS[0], ..Self::assume_base() }
    }

    /// For a path that has to show what it carries.
    pub fn assume_base() -> Self {
        Self {
            size: BASE,
            suspects: None,
            usual_loss: 0.0,
            step: 0,
            probe_at: Instant(0),
            pause: PAUSES.0,
            last_probe: None,
            black_hole: None,
            carried: (0, Instant(0)),
        }
    }

    pub fn size(&self) -> usize {
        self.size.into()
    }

    /// The size limit for a retransmission: the base size, if the path has no random loss. The first losses to a black
    /// hole are retransmitted before it is detected, and would otherwise cost a second RTT.
    pub fn size_for_resend(&self) -> usize {
        if self.usual_loss < CLEAN { BASE_DATAGRAM } else { self.size() }
    }

    /// Records whether a datagram arrived, once a later one is known to have. Must be called in sending order.
    pub fn note(&mut self, size: usize, has_arrived: bool) {
        let size = size as u16;
        if has_arrived {
            self.size = self.size.max(size);
            self.black_hole.take_if(|(_, shortest)| size >= *shortest);
            if let Some(cleared) = self.suspects.take_if(|suspects| size >= suspects.shortest) {
                self.add_usual_losses(cleared.count);
            }
            self.suspects.iter_mut().for_each(|suspects| suspects.passed = suspects.count);
            // A floor keeps it from becoming subnormal, which is slow.
            self.usual_loss = (self.usual_loss * (1.0 - 1.0 / LOSS_WINDOW)).max(FALSE_ALARM);
        } else if size <= BASE {
            let count = self.suspects.take().map_or(0, |suspects| suspects.count);
            self.add_usual_losses(count.saturating_add(1));
        } else if size <= self.size {
            let suspects = self.suspects.get_or_insert(Suspects { count: 0, shortest: size, passed: 0 });
            (suspects.count, suspects.shortest) =
                (suspects.count.saturating_add(1), suspects.shortest.min(size));
        }
    }

    /// Records that a datagram of this `size` is `now` known to have arrived.
    pub fn note_carried(&mut self, now: Instant, size: usize) {
        if size > BASE_DATAGRAM && (size as u16 >= self.carried.0 || now >= self.carried.1 + LATELY / 2) {
            self.carried = (size as u16, now);
        }
    }

    /// See [`crate::Quality::longest_carried`].
    pub fn longest_carried(&self, now: Instant) -> u16 {
        if now < self.carried.1 + LATELY { self.carried.0 } else { 0 }
    }

    fn add_usual_losses(&mut self, count: u8) {
        (0..count).for_each(|_| self.usual_loss += (1.0 - self.usual_loss) / LOSS_WINDOW);
    }

    /// Judges the fates noted so far, and says whether they show a black hole. The next datagram has this `number`.
    pub fn detect_black_hole(&mut self, number: u64) -> bool {
        let chance = |count| (0..count).map(|_| self.usual_loss).product::<f32>();
        let found =
            self.suspects.filter(|it| it.passed >= FEWEST_SUSPECTS && chance(it.passed) < FALSE_ALARM);
        if let Some(Suspects { shortest, .. }) = found {
            let black_hole = Some((number, shortest));
            *self = Self { black_hole, usual_loss: self.usual_loss, ..Self::assume_base() };
        }
        found.is_some()
    }

    /// The shortest size that was lost in the last black hole, unless one as long has arrived since.
    pub fn black_hole(&self) -> Option<u16> {
        self.black_hole.map(|(_, shortest)| shortest)
    }

    /// Whether it has neither probed nor had a long datagram arrive, since it began or found a black hole.
    pub fn is_untried(&self) -> bool {
        self.size == BASE && self.last_probe.is_none()
    }

    /// The size of a probe to send as datagram `number`, if one is due. Probes are at least `round_trip` apart.
    pub fn poll_probe(&mut self, now: Instant, number: u64, round_trip: Span) -> Option<usize> {
        if now < self.probe_at {
            return None;
        }
        let probe = STEPS.get(usize::from(self.step)).copied().filter(|&step| step > self.size);
        if probe.is_some() {
            (self.step, self.probe_at) = (self.step + 1, now + round_trip);
            self.last_probe = Some(number);
        } else {
            (self.step, self.probe_at) = (0, now + self.pause);
            self.pause = (self.pause * 4).min(PAUSES.1);
        }
        probe.map(usize::from)
    }

    /// Whether some of these datagram `numbers` may have been lost for their length, which says nothing of the
    /// path's loss or congestion (RFC 8899, 3).
    pub fn explains_loss(&self, numbers: Range<u64>) -> bool {
        self.black_hole.is_some_and(|(found_at, _)| numbers.start < found_at)
            || self.last_probe.is_some_and(|probe| numbers.contains(&probe))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Span = Span::from_millis(50);

    fn is_black_hole(fates: &[(usize, bool)]) -> bool {
        let mut mtu = Mtu::assume_full();
        fates.iter().for_each(|&(size, has_arrived)| mtu.note(size, has_arrived));
        mtu.note(100, true);
        mtu.detect_black_hole(0)
    }

    /// Sends video for so many `seconds` from `start` over a path that carries `most`. Gives the count of probes.
    fn search(mtu: &mut Mtu, most: usize, start: u64, seconds: u64) -> usize {
        let frames = (start * 30..(start + seconds) * 30).map(|frame| Instant(frame * 33_333));
        let probe = |now| mtu.poll_probe(now, 0, ROUND_TRIP).map(|size| mtu.note(size, size <= most));
        frames.filter_map(probe).count()
    }

    #[test]
    fn only_the_loss_of_long_datagrams_alone_is_a_black_hole() {
        let lost = (1_273, false);
        assert!(is_black_hole(&[lost, (200, true), lost, (1_240, true), lost]));
        assert!(!is_black_hole(&[lost, lost, (200, true)]));
        assert!(!is_black_hole(&[lost, lost, lost, (1_273, true)]));
        assert!(!is_black_hole(&[lost, lost, (200, false), lost, lost, lost]));
    }

    #[test]
    fn a_lossy_path_needs_more_evidence() {
        let lossy = [(200, true), (1_273, false), (1_273, true), (200, true), (200, false)].repeat(20);
        assert!(!is_black_hole(&[&lossy[..], &[(1_273, false); 10]].concat()));
        assert!(is_black_hole(&[&lossy[..], &[(1_273, false); 15]].concat()));
    }

    #[test]
    fn a_resend_is_split_unless_chance_explains_the_loss() {
        let mut mtu = Mtu::assume_full();
        mtu.note(1_273, false);
        assert_eq!(mtu.size_for_resend(), BASE_DATAGRAM);
        mtu.note(1_273, true);
        assert_eq!(mtu.size_for_resend(), MAX_DATAGRAM);
    }

    #[test]
    fn a_wrong_verdict_is_undone_by_what_was_already_on_its_way() {
        let mut mtu = Mtu::assume_full();
        (0..3).for_each(|_| mtu.note(1_273, false));
        assert!(!mtu.detect_black_hole(20));
        mtu.note(100, true);
        assert!(mtu.detect_black_hole(20) && mtu.size() == BASE_DATAGRAM);
        mtu.note(1_240, true);
        assert!(mtu.explains_loss(19..22) && !mtu.explains_loss(20..22));
        mtu.note(1_273, true);
        assert!(mtu.size() == 1_273 && !mtu.explains_loss(19..22));
    }

    #[test]
    fn a_search_finds_the_longest_step_that_fits() {
        for (most, found, probes) in
            [(1_472, 1_400, 1), (1_372, 1_352, 2), (1_252, 1_232, 4), (1_172, 1_172, 4)]
        {
            let mut mtu = Mtu::assume_base();
            assert_eq!((search(&mut mtu, most, 0, 1), mtu.size()), (probes, found));
        }
    }

    #[test]
    fn a_narrow_path_is_seldom_probed_but_is_seen_to_widen() {
        let mut mtu = Mtu::assume_base();
        assert!(search(&mut mtu, 1_252, 0, 600) < 50);
        assert!(!mtu.detect_black_hole(0));
        search(&mut mtu, 1_472, 600, 65);
        assert_eq!(mtu.size(), MAX_DATAGRAM);
    }
}

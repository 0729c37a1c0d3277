//! Finds a queue that was never seen to fill, because it was full when the session began, or because
//! one key frame filled it at a stroke. Its delay and loss alone are those of a longer, lossy path.

use wire::Span;

use super::Passage;

/// The least that is judged: longer than a key frame keeps a narrow link busy.
const STRETCH: Span = Span::from_millis(400);
const FEWEST_STEPS: usize = 8;
/// Whatever has not shown by then is judged on what there is.
const LONGEST_STRETCH: Span = Span::from_millis(1_200);
/// A queue that loses less than this share, or fewer datagrams, is not worth a guess.
const LEAST_LOSS: f32 = 0.03;
const FEWEST_LOST: f32 = 3.0;
/// Arrivals are paced if their sizes foretell their spacing this many times better than their sending does.
const PACED: f32 = 3.0;
/// What a full queue adds to a round trip, one way or both, give or take its ripple.
const FULL_QUEUES: std::ops::Range<Span> = Span::from_millis(70)..Span::from_millis(230);

/// Why a queue is thought to be overflowing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ground {
    /// Datagrams arrive at one steady rate however they are sent, so they have a busy link to themselves.
    Paced,
    /// The round trip has always been a queue longer than earlier sessions found it. It is only a guess.
    Longer,
}

pub struct Verdict {
    pub ground: Ground,
    pub delivered: f32,
    pub least_delay: i64,
}

/// From one passage to the next, with nothing lost between.
struct Step {
    bytes: f32,
    sent: f32,
    arrived: f32,
}

#[derive(Default)]
pub struct Overflow {
    first: Option<Passage>,
    latest: Passage,
    least_delay: i64,
    steps: Vec<Step>,
}

impl Overflow {
    /// Takes a sample. The session's least round trip is `excess` above the least that is known of.
    pub fn sample(&mut self, passage: Passage, excess: Span) -> Option<Verdict> {
        let before = std::mem::replace(&mut self.latest, passage);
        let Some(first) = self.first else {
            (self.first, self.least_delay) = (Some(passage), passage.delay());
            self.steps.clear();
            return None;
        };
        self.least_delay = self.least_delay.min(passage.delay());
        if passage.lost_since(&before) == 0.0 && self.steps.len() < 4 * FEWEST_STEPS {
            self.steps.push(Step {
                bytes: passage.bytes.wrapping_sub(before.bytes) as f32,
                sent: (passage.sent - before.sent).0 as f32,
                arrived: (passage.arrived - before.arrived) as f32,
            });
        }
        let has_steps = self.steps.len() >= FEWEST_STEPS;
        let may_be_full = FULL_QUEUES.contains(&excess);
        if passage.sent - first.sent < if has_steps || may_be_full { STRETCH } else { LONGEST_STRETCH } {
            return None;
        }
        self.first = None;
        let (lost, sent) = (passage.lost_since(&first), passage.number.wrapping_sub(first.number) as f32);
        if lost < FEWEST_LOST.max(sent * LEAST_LOSS) {
            return None;
        }
        let ground = if has_steps && self.is_paced() {
            Ground::Paced
        } else {
            may_be_full.then_some(Ground::Longer)?
        };
        Some(Verdict { ground, delivered: 1.0 - lost / sent, least_delay: self.least_delay })
    }

    /// Forgets the stretch so far.
    pub fn skip(&mut self) {
        self.first = None;
    }

    fn is_paced(&self) -> bool {
        let sum = |of: &dyn Fn(&Step) -> f32| self.steps.iter().map(of).sum::<f32>();
        let per_byte = sum(&|step| step.arrived) / sum(&|step| step.bytes);
        let by_size = sum(&|step| (step.arrived - step.bytes * per_byte).abs());
        by_size * PACED < sum(&|step| (step.arrived - step.sent).abs())
    }
}

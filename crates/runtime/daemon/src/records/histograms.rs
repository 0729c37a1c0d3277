//! Set-up times and gaps, for Prometheus. The lanes report them as events, and so share no counters.

use prometheus::{Histogram, HistogramOpts, HistogramVec};
use relay::CallRecord;
use wire::Span;

/// The buckets' bounds in seconds. A gap of 0.2 makes a call unusable, and admission gives up within 6.
const BOUNDS: [f64; 12] = [0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0, 10.0];

#[derive(Clone)]
pub(crate) struct Histograms {
    pub set_up: Histogram,
    pub worst_gap: HistogramVec,
}

impl Default for Histograms {
    fn default() -> Self {
        let options = |name, help| HistogramOpts::new(name, help).buckets(BOUNDS.into());
        let set_up = options(
            "meshline_calls_setup_seconds",
            "The time that admitted calls took to be routed and reserved, once this edge knew of both parties.",
        );
        let worst_gap = options(
            "meshline_calls_worst_gap_seconds",
            "The longest gap in the audio that each ended leg received, by whether a failure hit it.",
        );
        let worst_gap = HistogramVec::new(worst_gap, &["hit"]).expect("its names are valid");
        for hit in ["false", "true"] {
            worst_gap.with_label_values(&[hit]);
        }
        Self { set_up: Histogram::with_opts(set_up).expect("its name is valid"), worst_gap }
    }
}

impl Histograms {
    pub fn note_set_up(&self, time: Span) {
        self.set_up.observe(time.as_millis_f64() / 1e3);
    }

    /// Takes the `verdict` on a leg that has ended.
    pub fn note_gaps(&self, verdict: &CallRecord) {
        for party in &verdict.parties {
            let gap = f64::from(party.received().audio.worst_gap_ms) / 1e3;
            self.worst_gap.with_label_values(&[verdict.is_hit.to_string()]).observe(gap);
        }
    }
}

//! Formats figures for people, in the summary and on the page.

use std::fmt;

use serde_json::Value;

use super::keys::*;
use crate::{Mode, Stream};

/// Stands for a figure over nothing at all.
const NONE: &str = "–";

/// With commas between thousands.
pub fn count(count: u64) -> String {
    match count {
        0..1_000 => count.to_string(),
        _ => format!("{},{:03}", self::count(count / 1_000), count % 1_000),
    }
}

/// To about three figures, and never in exponents.
pub fn number(value: impl Into<Option<f64>>) -> String {
    let Some(value) = value.into() else { return NONE.into() };
    if value >= 100.0 {
        return count(value.round() as u64);
    }
    let decimals = (2.0 - value.abs().log10().floor()).clamp(1.0, 6.0) as usize;
    format!("{value:.decimals$}").trim_end_matches('0').trim_end_matches('.').into()
}

/// Rounded down, so that only everything is 100%.
pub fn percent(share: Option<f64>) -> String {
    share.map_or(NONE.into(), |share| format!("{}%", (share * 1e4 + 1e-9).floor() / 1e2))
}

pub fn spread(spread: Spread) -> String {
    [spread.p50, spread.p99, spread.max].map(number).join(" / ")
}

/// A key's value, with enough figures to compare it with a bound.
pub fn value(value: &Value) -> String {
    match value {
        Value::Null => "nothing measured".into(),
        Value::String(word) => word.clone(),
        Value::Number(number) => {
            number.as_f64().map_or(NONE.into(), |n| ((n * 1e5).round() / 1e5).to_string())
        }
        Value::Array(items) => {
            let between = if items.iter().any(Value::is_array) { " | " } else { ", " };
            items.iter().map(self::value).collect::<Vec<_>>().join(between)
        }
        other => other.to_string(),
    }
}

/// Text that is safe inside HTML, and inside its attributes.
pub struct Escaped<'a>(pub &'a str);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.replace('&', "&amp;").replace('<', "&lt;").replace('"', "&quot;"))
    }
}

impl Report {
    pub(super) fn setting(&self) -> String {
        let mode = match self.mode {
            Mode::Lab => "real processes on one machine",
            Mode::Sim => "simulated",
            Mode::Machines => "separate machines",
        };
        format!("{mode}, seed {}, {} s; {}", self.seed, self.duration_ms / 1e3, self.world)
    }

    pub(super) fn conclusion(&self) -> String {
        let broken =
            self.promises.each().into_iter().filter(|&(_, verdict)| verdict == Verdict::Broken).count();
        match self.exit_status() {
            0 => "Passed".into(),
            1 => format!(
                "Failed: {broken} of 4 promises broken, {} of {} expectations missed",
                self.missed(),
                self.expect.len()
            ),
            _ => "Invalid: this run proves nothing".into(),
        }
    }

    /// The figures of the whole run, a topic to a line.
    pub(super) fn topics(&self) -> Vec<(&'static str, String)> {
        let Figures { calls, media, video, reroutes, .. } = self.all;
        let Self { control, overhead, links, left_out, cpu, .. } = self;
        let counts = |counts: &[(u64, &str)]| {
            counts.iter().map(|&(n, what)| format!("{} {what}", count(n))).collect::<Vec<_>>().join(", ")
        };
        let rates = [overhead.probe_pps, overhead.link_state_pps, overhead.link_state_peak_pps];
        let [probes, link_state, peak] = rates.map(number);
        #[rustfmt::skip]
        let mut topics = vec![
            ("calls", counts(&[(calls.offered, "offered"), (calls.admitted, "admitted"), (calls.refused, "refused"),
                (calls.unanswered, "unanswered"), (calls.dropped, "dropped"), (calls.peak_concurrent, "at once")])),
            ("usable", format!("{} of {} measured; audio alone {}; video delivered {}", percent(calls.usable_share),
                count(calls.measured), percent(calls.audio_usable_share), percent(video.delivered_share))),
            ("gaps", format!("{} ms (p50 / p99 / max); audio {}", spread(self.all.gap_ms), spread(self.all.audio_gap_ms))),
            ("delay", format!("{} ms; stretch {}; set-up {}",
                spread(self.all.delay_ms), spread(self.all.stretch_ms), spread(calls.setup_ms))),
            ("media", format!("{} ({}%), {} dropped as late", counts(&[(media.sent, "sent"), (media.lost, "lost")]),
                number(media.loss_percent), count(media.late_dropped))),
            ("control", format!("{} offered, {} acknowledged in {} ms, {} while away", count(control.offered),
                percent(control.acked_share), spread(control.ack_ms), count(control.acked_while_away))),
            ("reroutes", counts(&[(reroutes.total, "in all"), (reroutes.max_per_call, "at most for one call"),
                (reroutes.repeated, "calls with several"),
                (self.access.needless_edge_changes, "needless changes of edge")])),
            ("overhead", format!("wire ratio {}; {} bytes between sites a payload byte; {probes} probes/s; {link_state} link state/s, peak {peak}",
                number(overhead.wire_ratio), number(overhead.site_bytes_per_payload_byte))),
            ("queues", format!("fullest link {} ({}); {}", percent(Some(links.peak_utilisation)),
                links.fullest.as_deref().unwrap_or(NONE),
                counts(&[(links.queue_drops, "drops on links"), (self.relays.queue_drops, "at relays")]))),
        ];
        if calls.upgrades_admitted + calls.upgrades_refused > 0 {
            let answers = [(calls.upgrades_admitted, "admitted"), (calls.upgrades_refused, "refused")];
            topics.insert(2, ("upgrades", counts(&answers)));
        }
        if cpu.relay_cores.is_some() {
            let [cores, each] = [cpu.relay_cores, cpu.calls_per_core].map(number);
            topics.push(("cpu", format!("{cores} cores, {each} calls for each")));
        }
        if left_out.calls > 0 {
            let [offline, no_path] = [left_out.offline_ms, left_out.no_path_ms].map(|ms| number(ms / 1e3));
            let calls = count(left_out.calls);
            topics.push((
                "left out",
                format!("{offline} s offline and {no_path} s without a path, in {calls} calls"),
            ));
        }
        if let Some(clocks) = &self.clocks {
            let error =
                clocks.error_ms.map_or("an unknown amount".into(), |ms| format!("at most {} ms", number(ms)));
            topics
                .push(("clocks", format!("{} machines; delays are off by {error}", clocks.offsets_ms.len())));
        }
        topics
    }
}

impl Expected {
    pub(super) fn verdict(&self) -> &'static str {
        self.met.map_or("skipped", |met| if met { "met" } else { "missed" })
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Held => "held",
            Self::Broken => "broken",
            Self::NotExercised => "not exercised",
        })
    }
}

impl Case {
    pub(super) fn stream(&self) -> String {
        let stream = if self.stream == Stream::Audio { "audio" } else { "video" };
        format!("{:?}'s {stream}, {} → {}", self.sender, self.sites[0], self.sites[1])
    }

    pub(super) fn trouble(&self) -> String {
        match self.unusable_because.as_slice() {
            [] => format!(
                "usable; its longest gap was {:.0} ms from {:.3} s",
                self.gap_ms,
                self.gap_at_ms / 1e3
            ),
            why => why.join("; "),
        }
    }

    pub(super) fn way(&self) -> String {
        let [from, to] = self.edges.each_ref().map(|edge| edge.as_deref().unwrap_or("?"));
        let then = (self.path_after != self.path).then(|| format!(", then {}", self.path_after.join(" › ")));
        format!("{from} to {to} by {}{}", self.path.join(" › "), then.unwrap_or_default())
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "call {}, {}: {} ({})", self.call, self.stream(), self.trouble(), self.way())
    }
}

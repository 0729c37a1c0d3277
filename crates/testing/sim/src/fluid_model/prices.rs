//! The processor time that modelled media takes, at the prices in `docs/test/scale.md`.

use wire::{Span, VideoRate};

/// Packets for each CPU-second at an edge, counting each once: those from its callers and those to them.
const EDGE_AUDIO: u64 = 172_000;
const EDGE_VIDEO: u64 = 137_000;

/// The same for video in transit, and the size of those packets. Audio, which is bundled, costs half as much for
/// each bit, but a current does not tell the two apart.
const TRANSIT_VIDEO: u64 = 269_000;
const PACKET_BITS: u64 = 8_500;

/// A relay that takes over media is also sent this much of it again: about as much as a failover's gap.
pub const REPLAYED: Span = Span::from_millis(150);

/// A gateway replays what it sent in its link's RTT, and in this long before it noticed the failure.
pub const UNNOTICED: Span = Span::from_millis(50);

/// What one direction of a party's media costs its edge in each second.
pub fn at_edge(video: VideoRate) -> Span {
    let audio = VideoRate::NONE.packets();
    Span::from_secs(audio) / EDGE_AUDIO + Span::from_secs(video.packets() - audio) / EDGE_VIDEO
}

/// What it costs in each second to pass on so many `kbps`.
pub fn in_transit(kbps: i64) -> Span {
    Span::from_secs(kbps.max(0) as u64 * 1_000) / (PACKET_BITS * TRANSIT_VIDEO)
}

/// The work of sending again so long a `stretch` of media that costs so much in `each_second`.
pub fn of_replay(each_second: Span, stretch: Span) -> Span {
    each_second.scaled(stretch.as_millis_f64() / 1e3)
}

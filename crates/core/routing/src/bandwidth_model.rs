//! The bandwidth model: how much of a link or site can be reserved, and how much each stream needs.

use wire::{Directory, Rate, SiteId, Span, VideoRate};

use crate::{Demand, Gateways, LinkMetrics, Load, Resource, Table};

/// The share of a link or relay that can be reserved. The rest is headroom for key frames, repair, replays and signals.
pub(crate) const FILL: f64 = 0.88;

/// The reservable share at a site where only some relays are gateways. Links spread unevenly over them, so it is lower.
const ROUGH_FILL: f64 = 0.8;

/// Every link, however slow, keeps enough headroom to send a key frame within this time.
const KEY_FRAME_DRAIN: Span = Span::from_millis(125);

/// One-way latency above which video may have no time for a retransmission. Such a link keeps headroom for parity,
/// which takes two datagrams every 42 ms however light the traffic, because loss can start at any time.
const NO_TIME_TO_RESEND: Span = Span::from_millis(50);
const PARITY_HEADROOM: Rate = Rate::from_kbps(500);

/// Headroom on each relay, which must also acknowledge what it receives. It is capped at a third of the relay's rate.
const RELAY_HEADROOM: Rate = Rate::from_kbps(3_000);

/// Bandwidth overhead of repair without retransmission, as a multiple of the loss rate.
const REPAIR_PER_LOSS: f64 = 4.0;

/// The bandwidth of an audio stream whose packets share datagrams, and the most overhead that those datagrams add to a
/// trunk: a partly filled bundle is sent at most once a millisecond.
const BUNDLED_AUDIO: Rate = Rate::from_kbps(68);
const BUNDLES: Rate = Rate::from_kbps(560);

/// The reservable capacity of one resource, and the bandwidth that a stream needs on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct BandwidthModel {
    /// The bandwidth that can be reserved.
    pub capacity: Rate,
    /// For a link: its full rate, and the headroom that parity needs.
    link: Option<(Rate, Rate)>,
    /// Bandwidth beyond the capacity that only backups may reserve.
    loan: Rate,
    /// How many times the resource sends each stream.
    sends: u64,
    /// The least bandwidth charged for one packet per second, where relays have a packet rate limit.
    per_packet: Rate,
    /// The most overhead that bundles add, over all of a link's trunks.
    bundles: Option<Rate>,
}

/// A site's bandwidth model, and each relay's share of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct SiteBandwidthModel {
    /// The model of all its relays together.
    pub site: BandwidthModel,
    /// The bandwidth that can be reserved on one relay.
    pub each: Rate,
    relays: u64,
}

impl SiteBandwidthModel {
    /// The model for `site`, with N+1 redundancy: one relay is left out of the capacity, since any relay may fail.
    /// Backups may borrow that relay's bandwidth, because they are needed only after a different failure.
    pub fn of(directory: &Directory, site: SiteId) -> Self {
        let members = || directory.sites.get(&site).into_iter().flat_map(|site| site.relays.values());
        let relays = members().count() as u64;
        let least = members().map(|relay| relay.rate).min().unwrap_or_default();
        let packets = members().filter_map(|relay| relay.packets).min();
        // A stream is sent once in a site where all are gateways, and else by an edge and a gateway.
        let (sends, fill) =
            if Gateways::are_whole_site(directory, site) { (1, FILL) } else { (2, ROUGH_FILL) };
        let per_packet = packets.map_or(Rate::ZERO, |packets| least / packets.max(1));
        let each = least.scaled(fill).min(least - RELAY_HEADROOM.min(least / 3));
        let site = BandwidthModel { sends, per_packet, ..BandwidthModel::default() };
        Self { site, each, relays }.with_relays(relays)
    }

    fn with_relays(self, relays: u64) -> Self {
        let Self { site, each, .. } = self;
        let (capacity, loan) = if relays > 1 { (each * (relays - 1), each) } else { (each, Rate::ZERO) };
        Self { site: BandwidthModel { capacity, loan, ..site }, each, relays }
    }

    /// The model as one of a relay's `lanes` sees it: its own part of each relay.
    pub fn for_lane(self, lanes: u8) -> Self {
        Self { each: self.each / lanes.into(), relays: self.relays * u64::from(lanes), ..self }
    }

    /// The bandwidth reserved on each relay when the site is full and evenly loaded.
    pub fn even_share(&self) -> Rate {
        self.site.capacity / self.relays.max(1)
    }
}

impl BandwidthModel {
    pub(crate) fn of(resource: Resource, directory: &Directory, table: &Table) -> Self {
        Self::measured(resource, directory, |from, to| table.said(from, to))
    }

    /// The model for new bandwidth, in which a drained relay is no room. Admitted calls keep theirs.
    ///
    /// A site whose relays are all drained begins no call. It counts whole for those that have yet to leave it.
    pub(crate) fn for_new(resource: Resource, directory: &Directory, table: &Table) -> Self {
        if let Resource::Site(site) = resource
            && let in_use @ 1.. =
                directory.relays_at(site).filter(|&it| !directory.drained.has_relay(it)).count()
        {
            return SiteBandwidthModel::of(directory, site).with_relays(in_use as u64).site;
        }
        Self::of(resource, directory, table)
    }

    /// The model of all that `resource` may ever hold: without loss, and with a site's loan.
    pub(crate) fn nominal(resource: Resource, directory: &Directory) -> Self {
        let model = Self::measured(resource, directory, |_, _| LinkMetrics::up(Span::ZERO, 0.0, 0.0));
        Self { capacity: model.capacity + model.loan, loan: Rate::ZERO, ..model }
    }

    fn measured(
        resource: Resource,
        directory: &Directory,
        said: impl Fn(SiteId, SiteId) -> LinkMetrics,
    ) -> Self {
        let (from, to) = match resource {
            Resource::Site(site) => return SiteBandwidthModel::of(directory, site).site,
            Resource::Link(from, to) => (from, to),
        };
        let repair = REPAIR_PER_LOSS * f64::from(said(from, to).loss());
        let parity = if said(from, to).delay() > NO_TIME_TO_RESEND { PARITY_HEADROOM } else { Rate::ZERO };
        let whole = directory.capacity(from, to);
        let trunks = directory.relays_at(from).count() * directory.relays_at(to).count();
        let share = whole.scaled(FILL.min(0.96 / (1.0 + repair)));
        Self {
            capacity: share,
            link: Some((whole, parity)),
            loan: Rate::ZERO,
            sends: 1,
            per_packet: Rate::ZERO,
            bundles: Some(BUNDLES * trunks as u64),
        }
    }

    /// This model with its capacity capped at `limit`, the bottleneck elsewhere on the way.
    pub(crate) fn within(self, limit: Option<Rate>) -> Self {
        Self { capacity: limit.map_or(self.capacity, |limit| limit.min(self.capacity)), ..self }
    }

    /// The bandwidth that `load` needs.
    pub fn price(&self, load: Load) -> Rate {
        let [audio, video, kbps] = [load.audio, load.video, load.video_kbps].map(|sum| sum.max(0) as u64);
        let cost = |parties, with_video, kbps| {
            let by_packets = self.per_packet * VideoRate::packets_of(parties, with_video, kbps);
            VideoRate::wire_rate_of(parties, with_video, kbps).max(by_packets) * self.sends
        };
        let bundled = self.bundles.map_or(Rate(u64::MAX), |bundles| BUNDLED_AUDIO * audio + bundles);
        cost(audio, 0, 0).min(bundled) + cost(video, video, kbps)
    }

    /// The bandwidth needed after the worst single failure: `primary` plus the largest of `backups`, less the loan.
    pub(crate) fn peak<'a>(&self, primary: Load, backups: impl Iterator<Item = &'a Load>) -> Rate {
        let after = |&backup: &Load| {
            let mut both = primary;
            both.adjust(backup, 1);
            self.price(both) - self.loan
        };
        backups.map(after).fold(self.price(primary), Rate::max)
    }

    /// Whether `total` needs more than half of the capacity.
    pub(crate) fn is_tight(&self, total: &Demand) -> bool {
        self.peak(total.primary, total.triggered()) > self.capacity / 2
    }

    /// Whether `part` needs at most one in so many `shares` of the capacity. The loan is left out, as other calls may be using it.
    pub(crate) fn is_within_share(&self, part: &Demand, shares: u8) -> bool {
        Self { loan: Rate::ZERO, ..*self }.peak(part.primary, part.triggered())
            <= self.capacity / u64::from(shares)
    }

    /// The admission test: whether `total`, which includes the new demand `added`, fits the capacity after every single
    /// failure in which this resource carries `added`.
    pub(crate) fn allows(&self, total: &Demand, added: &Demand) -> bool {
        let peak = if added.backups.is_empty() {
            self.peak(total.primary, total.triggered())
        } else {
            self.peak(total.primary, added.backups.iter().filter_map(|&(risk, _)| total.triggered_by(risk)))
        };
        let mut worst = total.primary;
        total.triggered().max_by_key(|load| load.video_kbps).inspect(|&&backups| worst.adjust(backups, 1));
        let Some((whole, parity)) = self.link.filter(|_| worst.video > 0) else {
            return peak <= self.capacity;
        };

        // Assume the key frames of the link's average stream, or of the new stream if that is larger.
        let newest = added.triggered().next().unwrap_or(&added.primary).video_kbps;
        let video = VideoRate((worst.video_kbps / worst.video).max(newest).max(1) as u32);
        let (stream, drain) = (video.wire_rate(), Rate::of(video.key_frame_bits() / 8, KEY_FRAME_DRAIN));
        let burst_headroom = drain + parity - whole.scaled(1.0 - FILL);
        // A single video stream never queues behind another's key frames, but its own drain only with the bandwidth
        // that audio leaves. Audio therefore counts four times, up to the headroom for several streams.
        let bursts = if worst.video > 1 { burst_headroom } else { ((peak - stream) * 3).min(burst_headroom) };
        // Round the capacity to the nearest whole number of video streams, if a key frame can still drain. Only burst
        // headroom may use the part that is rounded up.
        let rounded = stream * ((self.capacity + stream / 2).0 / stream.0);
        let may_round_up = rounded + drain <= whole;
        let with_bursts = if may_round_up { self.capacity.max(rounded) } else { self.capacity };
        peak <= self.capacity && peak + bursts <= with_bursts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many streams of `kbps` a link of `mbps` admits.
    fn streams(mbps: f64, kbps: u32) -> usize {
        let directory = Directory::new(Default::default(), Rate::from_mbps(mbps));
        let bandwidth_model =
            BandwidthModel::of(Resource::Link(SiteId(0), SiteId(1)), &directory, &Table::new(2));
        let (one, mut total) =
            (Demand { primary: Load::of(VideoRate(kbps)), backups: vec![] }, Demand::default());
        let fits = |_: &usize| {
            total.adjust(&one, 1);
            bandwidth_model.allows(&total, &one)
        };
        (0..).take_while(fits).count()
    }

    #[test]
    fn a_link_keeps_free_what_the_key_frames_of_its_own_streams_need() {
        assert_eq!([300, 1_500, 6_000].map(|kbps| streams(20.0, kbps)), [40, 10, 1]);
        assert_eq!([300, 1_500, 6_000].map(|kbps| streams(3.0, kbps)), [5, 1, 0]);
    }
}

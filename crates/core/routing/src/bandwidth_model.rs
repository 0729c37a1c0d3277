//! What each resource can give out, and what a stream takes from it.

use wire::{Directory, Rate, SiteId, Span, VideoRate};

use crate::{Demand, Gateways, Load, Resource, Table};

/// The share of a link or a relay that is given out. The rest is for key frames, repair, replays and signals.
pub(crate) const FILL: f64 = 0.88;

/// Less where only some relays are gateways, since links are spread over those only roughly.
const ROUGH_FILL: f64 = 0.8;

/// However thin the link, enough is left free to drain a key frame in this long.
const KEY_FRAME_DRAIN: Span = Span::from_millis(125);

/// Over a longer link than this, video may have no time for a resend. Parity then takes two datagrams in
/// every 42 ms, however little there is to cover, and the link may begin to lose packets at any time.
const NO_TIME_TO_RESEND: Span = Span::from_millis(50);
const PARITY_ROOM: Rate = Rate::from_kbps(500);

/// What is left free of a relay, which also acknowledges what it is sent. It is never more than a third of its rate.
const RELAY_ROOM: Rate = Rate::from_kbps(3_000);

/// Repair that must work without a resend costs about this many times the loss.
const REPAIR_PER_LOSS: f64 = 4.0;

/// What an audio stream costs when its frames share datagrams, and what those datagrams cost a trunk at most:
/// one that is not full leaves only once a millisecond.
const BUNDLED_AUDIO: Rate = Rate::from_kbps(68);
const BUNDLES: Rate = Rate::from_kbps(560);

/// What a resource can give out, and what a stream takes from it.
#[derive(Clone, Copy, Debug, Default)]
pub struct BandwidthModel {
    /// What it can give out.
    pub capacity: Rate,
    /// For a link: its whole rate, and what parity would take of it.
    link: Option<(Rate, Rate)>,
    /// What backups may have beyond it.
    loan: Rate,
    /// How many times it sends each stream.
    sends: u64,
    /// What each packet a second costs at least, where relays are limited in packets.
    per_packet: Rate,
    /// What bundles cost all of a link's trunks at most.
    bundles: Option<Rate>,
}

/// A site's bandwidth model, and each relay's part in it.
#[derive(Clone, Copy, Debug, Default)]
pub struct SiteBandwidthModel {
    /// That of all its relays together.
    pub site: BandwidthModel,
    /// What one relay can give out.
    pub each: Rate,
    relays: u64,
}

impl SiteBandwidthModel {
    /// All of a site's relays but one, since any of them may die and leave its calls to the others.
    /// That one is lent to backups, which are needed only when it is something else that has failed.
    pub fn of(directory: &Directory, site: SiteId) -> Self {
        let members = || directory.sites.get(&site).into_iter().flat_map(|site| site.relays.values());
        let relays = members().count() as u64;
        let least = members().map(|relay| relay.rate).min().unwrap_or_default();
        let packets = members().filter_map(|relay| relay.packets).min();
        // A stream is sent once in a site where all are gateways, and else by an edge and a gateway.
        let (sends, fill) =
            if Gateways::are_whole_site(directory, site) { (1, FILL) } else { (2, ROUGH_FILL) };
        let per_packet = packets.map_or(Rate::ZERO, |packets| least / packets.max(1));
        let each = least.scaled(fill).min(least - RELAY_ROOM.min(least / 3));
        let (capacity, loan) = if relays > 1 { (each * (relays - 1), each) } else { (each, Rate::ZERO) };
        Self {
            site: BandwidthModel { capacity, loan, sends, per_packet, ..BandwidthModel::default() },
            each,
            relays,
        }
    }

    /// What each relay has when the site is full and level.
    pub fn even_share(&self) -> Rate {
        self.site.capacity / self.relays.max(1)
    }
}

impl BandwidthModel {
    pub(crate) fn of(resource: Resource, directory: &Directory, table: &Table) -> Self {
        let (from, to) = match resource {
            Resource::Site(site) => return SiteBandwidthModel::of(directory, site).site,
            Resource::Link(from, to) => (from, to),
        };
        let repair = REPAIR_PER_LOSS * f64::from(table.said(from, to).loss());
        let parity = if table.said(from, to).delay() > NO_TIME_TO_RESEND { PARITY_ROOM } else { Rate::ZERO };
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

    /// The same, where something else on the way has a `limit`.
    pub(crate) fn within(self, limit: Option<Rate>) -> Self {
        Self { capacity: limit.map_or(self.capacity, |limit| limit.min(self.capacity)), ..self }
    }

    /// What `load` takes.
    pub fn price(&self, load: Load) -> Rate {
        let [audio, video, kbps] = [load.audio, load.video, load.video_kbps].map(|sum| sum.max(0) as u64);
        let cost = |parties, with_video, kbps| {
            let by_packets = self.per_packet * VideoRate::packets_of(parties, with_video, kbps);
            VideoRate::wire_rate_of(parties, with_video, kbps).max(by_packets) * self.sends
        };
        let bundled = self.bundles.map_or(Rate(u64::MAX), |bundles| BUNDLED_AUDIO * audio + bundles);
        cost(audio, 0, 0).min(bundled) + cost(video, video, kbps)
    }

    /// What `primary` takes after the worst of the failures that each trigger one of `backups`, less the loan.
    pub(crate) fn peak<'a>(&self, primary: Load, backups: impl Iterator<Item = &'a Load>) -> Rate {
        let after = |&backup: &Load| {
            let mut both = primary;
            both.adjust(backup, 1);
            self.price(both) - self.loan
        };
        backups.map(after).fold(self.price(primary), Rate::max)
    }

    /// Whether `total` takes more than half.
    pub(crate) fn is_tight(&self, total: &Demand) -> bool {
        self.peak(total.primary, total.triggered()) > self.capacity / 2
    }

    /// Whether `part` takes at most a quarter, without the loan, which the rest may have used.
    pub(crate) fn is_within_a_quarter(&self, part: &Demand) -> bool {
        Self { loan: Rate::ZERO, ..*self }.peak(part.primary, part.triggered()) <= self.capacity / 4
    }

    /// Whether `total` fits after every failure in which its newest part, `added`, is carried here.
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

        // Key frames are those of the link's average stream, or of the new one if that is larger.
        let newest = added.triggered().next().unwrap_or(&added.primary).video_kbps;
        let video = VideoRate((worst.video_kbps / worst.video).max(newest).max(1) as u32);
        let (stream, drain) = (video.wire_rate(), Rate::of(video.key_frame_bits() / 8, KEY_FRAME_DRAIN));
        let burst_room = drain + parity - whole.scaled(1.0 - FILL);
        // A lone stream waits behind no other's key frames, but its own drain only as fast as the audio
        // lets them. So audio counts four times, until as much is free as several streams would need.
        let bursts = if worst.video > 1 { burst_room } else { ((peak - stream) * 3).min(burst_room) };
        // Video comes in whole streams. Their number is rounded to the nearest, if that leaves room for bursts.
        // Only their bursts may go beyond the capacity.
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

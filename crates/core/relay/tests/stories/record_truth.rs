//! Random calls with harm on a known part of the way. Each record is compared with what both parties really received.

use std::collections::BTreeMap;

use attack::{Handle, World, address, directory};
use meshline_relay::{Blame, CallRecord, ClientReport, Packets, Reported, Unmeasured, merge};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{CallId, Credential, Leg, Party, RelayId, Span, VideoRate};

const STEP_MS: u64 = 10;
const PARTIES: [Party; 2] = [Party::A, Party::B];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Client {
    Library,
    /// A stock WebRTC client.
    Bare,
    /// One with `clients/js`, which reports what it receives and says goodbye.
    Page,
}

/// What befalls a party, or the overlay at that party's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Story {
    Nothing,
    Mute,
    CameraOff,
    /// It ends without a word, and joins again with new streams.
    Absence,
    /// The same for a moment, after it has gone to its second edge, so that it comes back to its first.
    ReloadAtAnotherEdge,
    Offline,
    UplinkCut,
    UplinkLossy,
    DownlinkCut,
    DownlinkLossy,
    LinkCut,
    EdgeKilled,
    EdgePaused,
}

const STORIES: [Story; 13] = [
    Story::Nothing,
    Story::Mute,
    Story::CameraOff,
    Story::Absence,
    Story::ReloadAtAnotherEdge,
    Story::Offline,
    Story::UplinkCut,
    Story::UplinkLossy,
    Story::DownlinkCut,
    Story::DownlinkLossy,
    Story::LinkCut,
    Story::EdgeKilled,
    Story::EdgePaused,
];

/// What a party has really had, over all its loads.
#[derive(Clone, Copy, Debug, Default)]
struct Truth {
    /// The packets of audio and of video that were sent to it, and that it heard.
    packets: [[u64; 2]; 2],
    /// The longest time without audio in which the other party was not muted, and the present one.
    gap_ms: u64,
    silent_ms: u64,
}

impl Truth {
    /// Whether it was usable, unless it was too near the bar to tell.
    fn is_usable(&self) -> Option<bool> {
        let shares = self.packets.map(|[sent, heard]| (sent.saturating_sub(heard), (sent / 100).max(5)));
        let is_unusable = shares.iter().any(|&(lost, bar)| lost > bar * 2 + 2) || self.gap_ms >= 250;
        // The gaps of video are not timed here.
        let is_usable = shares[0].0 < shares[0].1 && shares[1].0 < 5 && self.gap_ms < 160;
        (is_usable || is_unusable).then_some(is_usable)
    }

    fn then(self, later: Self) -> Self {
        let packets = [0, 1].map(|kind| [0, 1].map(|it| self.packets[kind][it] + later.packets[kind][it]));
        Self { packets, gap_ms: self.gap_ms.max(later.gap_ms), ..later }
    }
}

struct Call {
    world: World,
    client: Client,
    video: VideoRate,
    credentials: [Credential; 2],
    handles: [Option<Handle>; 2],
    /// What each party's present connection had said and heard at the last step, of audio and of video.
    counts: [[[u64; 2]; 2]; 2],
    /// The same as [`Truth::packets`] for its present load, since that first heard anything.
    of_load: [[[u64; 2]; 2]; 2],
    loads: [u32; 2],
    is_muted: [bool; 2],
    truths: [Truth; 2],
    ms: u64,
}

impl Call {
    /// Gives a party a new connection, with new streams.
    fn connect(&mut self, side: usize) {
        self.handles[side].into_iter().for_each(|it| self.world.kill(it));
        self.counts[side] = Default::default();
        self.handles[side] = Some(match self.client {
            Client::Library => self.world.join(&self.credentials[side], self.video),
            _ => self.world.browse(&self.credentials[side]),
        });
        self.set(side, false, self.video.is_some());
    }

    /// A WebRTC party's new load needs a new handshake of the other, which may make a new connection for that.
    fn reload(&mut self, side: usize, random: &mut ChaCha8Rng) {
        (self.loads[side], self.of_load[side]) = (self.loads[side] + 1, Default::default());
        self.connect(side);
        match self.client {
            Client::Library => {}
            _ if random.random_ratio(1, 3) => self.connect(1 - side),
            _ => self.world.browser(self.handles[1 - side].unwrap()).client.restart_handshake(side == 1),
        }
    }

    fn set(&mut self, side: usize, is_muted: bool, has_video: bool) {
        let handle = self.handles[side].unwrap();
        self.is_muted[side] = is_muted;
        if self.client == Client::Library {
            let it = self.world.phone(handle);
            (it.is_muted, it.has_video, it.video_bytes) = (is_muted, has_video, 300);
        } else {
            let it = self.world.browser(handle);
            (it.has_microphone, it.video_packets) = (!is_muted, has_video.into());
        }
    }

    fn edge(&mut self, side: usize) -> Option<RelayId> {
        let handle = self.handles[side]?;
        let directory = self.world.directory.clone();
        match self.client {
            Client::Library => directory.relay_named(&self.world.phone(handle).placement.as_ref()?.edge),
            _ => directory.relays().find(|&it| Some(address(it)) == self.world.browser(handle).client.edge()),
        }
    }

    fn leg(&self, side: usize) -> Leg {
        Leg { call: CallId::named(&self.credentials[0].call), party: PARTIES[side] }
    }

    /// The packets that the party has said and heard since the last step.
    fn take_counts(&mut self, side: usize) -> [[u64; 2]; 2] {
        let counts = match (self.handles[side], self.client) {
            (None, _) => self.counts[side],
            (Some(it), Client::Library) => self.world.phone(it).counts,
            (Some(it), _) => {
                [0, 1].map(|kind| [self.world.browser(it).said[kind], self.world.browser(it).heard[kind]])
            }
        };
        let before = std::mem::replace(&mut self.counts[side], counts);
        [0, 1].map(|kind| [0, 1].map(|it| counts[kind][it] - before[kind][it]))
    }

    /// Lets time pass, in which each of these `paths` loses so many `percent` of its steps.
    fn run(&mut self, ms: u64, paths: &[[Handle; 2]], percent: u32, random: &mut ChaCha8Rng) {
        for _ in 0..ms / STEP_MS {
            self.world.broken_paths.clear();
            let is_broken = random.random_ratio(percent, 100);
            self.world.broken_paths.extend(paths.iter().filter(|_| is_broken));
            self.world.run(Span::from_millis(STEP_MS));
            self.ms += STEP_MS;
            let more = [0, 1].map(|side| self.take_counts(side));
            for side in 0..2 {
                let packets = [0, 1].map(|kind| [more[1 - side][kind][0], more[side][kind][1]]);
                let is_silent = packets[0][1] == 0 && !self.is_muted[1 - side];
                let silent_ms = if is_silent { self.truths[side].silent_ms + STEP_MS } else { 0 };
                self.truths[side] = self.truths[side].then(Truth { packets, gap_ms: silent_ms, silent_ms });
                for (load, [sent, heard]) in self.of_load[side].iter_mut().zip(packets) {
                    *load = [load[0] + if load[1] > 0 { sent } else { heard }, load[1] + heard];
                }
                if self.client == Client::Page && self.ms.is_multiple_of(1_000) {
                    self.report(side, paths, percent);
                }
            }
        }
        self.world.broken_paths.clear();
    }

    /// A page knows of a loss only once a later packet has come.
    fn report(&mut self, side: usize, paths: &[[Handle; 2]], percent: u32) -> Option<()> {
        let (edge, handle) = (self.edge(side)?, self.handles[side]?);
        let is_cut = percent == 100 && paths.iter().flatten().any(|&it| it == handle);
        if self.truths[side].silent_ms < 40 && !is_cut && self.world.is_running(address(edge)) {
            let [audio, video] = self.of_load[side].map(|[due, heard]| Packets {
                received: heard as u32,
                lost: due.saturating_sub(heard + 1) as u32,
            });
            let report = ClientReport { load: self.loads[side], packets: Reported { audio, video } };
            let (now, leg) = (self.world.now, self.leg(side));
            self.world.relay(edge).note_page_report(now, leg, report);
        }
        Some(())
    }

    /// Plays a `story` at one `side`, and returns the part of the way that it harms.
    fn play(&mut self, story: Story, side: usize, random: &mut ChaCha8Rng) -> Option<Blame> {
        let (handle, edge, has_video) = (self.handles[side]?, self.edge(side)?, self.video.is_some());
        let relays = Vec::from_iter(self.world.directory.relays());
        let up = Vec::from_iter(relays.iter().map(|&it| [handle, address(it)]));
        let down = Vec::from_iter(up.iter().map(|&[from, to]| [to, from]));
        let (short_ms, percent) = (random.random_range(300..4_000), random.random_range(10..30));
        let long_ms = if random.random() { random.random_range(1_000..60_000) } else { short_ms };
        match story {
            Story::Nothing => return None,
            Story::Mute | Story::CameraOff => {
                self.set(side, story == Story::Mute, story == Story::Mute && has_video);
                self.run(long_ms, &[], 0, random);
                self.set(side, false, has_video);
                return None;
            }
            Story::Absence | Story::ReloadAtAnotherEdge => {
                if story == Story::ReloadAtAnotherEdge {
                    self.run(3_000, &[[handle, address(edge)], [address(edge), handle]], 100, random);
                }
                self.world.kill(self.handles[side].take()?);
                self.run(if story == Story::Absence { long_ms } else { 300 }, &[], 0, random);
                self.reload(side, random);
            }
            // A model of a stock client gives up after 15 s.
            Story::Offline if self.client != Client::Library => {
                self.run(long_ms % 11_000 + 300, &[up, down].concat(), 100, random)
            }
            Story::Offline => self.run(long_ms, &[up, down].concat(), 100, random),
            Story::UplinkCut => self.run(short_ms, &up, 100, random),
            Story::UplinkLossy => self.run(8_000, &up, percent, random),
            Story::DownlinkCut => self.run(short_ms, &down, 100, random),
            Story::DownlinkLossy => self.run(8_000, &down, percent, random),
            Story::LinkCut => {
                let pairs = relays.iter().flat_map(|&from| relays.iter().map(move |&to| [from, to]));
                let link = pairs.filter(|[from, to]| from.site != to.site).map(|it| it.map(address));
                self.run(short_ms, &Vec::from_iter(link), 100, random);
            }
            Story::EdgeKilled => self.world.kill(address(edge)),
            Story::EdgePaused => {
                self.world.pause(address(edge));
                self.run(short_ms, &[], 0, random);
                self.world.wake(address(edge));
            }
        }
        Some(if story >= Story::LinkCut { Blame::Overlay } else { Blame::LastMile(PARTIES[side]) })
    }

    fn end(mut self) -> CallRecord {
        for side in 0..2 {
            let (handle, edge, leg, now) =
                (self.handles[side].unwrap(), self.edge(side), self.leg(side), self.world.now);
            match self.client {
                Client::Library => self.world.phone(handle).caller.hang_up(now),
                Client::Page => {
                    let edge = edge.filter(|&it| self.world.is_running(address(it)));
                    edge.into_iter().for_each(|it| self.world.relay(it).note_page_goodbye(now, leg));
                }
                Client::Bare => {}
            }
            (self.client != Client::Library).then(|| self.world.kill(handle));
        }
        self.world.run(Span::from_secs(35));
        let [record] = merge(&self.world.stretches).try_into().unwrap();
        record
    }
}

/// Plays one call, which has a second story one time in three. Returns its kind, and whether its record has a verdict or
/// else what is wrong with that.
fn history(seed: u64) -> ((Story, Client), Result<bool, String>) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let client = [Client::Library, Client::Bare, Client::Page][seed as usize % 3];
    let mut stories = vec![(STORIES[seed as usize % STORIES.len()], random.random_range(0..2))];
    if random.random_ratio(1, 3) {
        stories.push((STORIES[random.random_range(0..STORIES.len())], random.random_range(0..2)));
    }
    let has_video = stories.iter().any(|it| it.0 == Story::CameraOff) || random.random_ratio(1, 4);
    let video = if has_video { VideoRate(1_000) } else { VideoRate::NONE };
    let mut world = World::new(directory(&[random.random_range(2..=3); 2], 100.0));
    (0..seed % 7).for_each(|_| drop(world.mint(VideoRate::NONE, [0, 1])));
    let credentials =
        if client == Client::Library { world.mint(video, [0, 1]) } else { world.mint_ice(video, [0, 1]) };
    let (handles, counts, of_load, loads, is_muted, truths) = Default::default();
    let mut call =
        Call { world, client, video, credentials, handles, counts, of_load, loads, is_muted, truths, ms: 0 };
    (0..2).for_each(|side| call.connect(side));
    call.run(2_000, &[], 0, random);
    call.truths = Default::default();
    call.run(random.random_range(2_000..12_000), &[], 0, random);

    // A part may be blamed only for a story in which a party met harm.
    let (mut truths, mut culprits) = (std::mem::take(&mut call.truths), Vec::new());
    for &(story, side) in &stories {
        let culprit = call.play(story, side, random);
        call.run(random.random_range(8_000..15_000), &[], 0, random);
        let had = std::mem::take(&mut call.truths);
        let is_harmed =
            |it: &Truth| it.gap_ms >= 160 || it.packets.iter().any(|[sent, heard]| *sent > heard + 4);
        culprits.extend(culprit.filter(|_| had.iter().any(is_harmed)));
        truths = [0, 1].map(|side| truths[side].then(had[side]));
    }
    let record = call.end();
    // Challenges are too few to show a downlink that loses 5% of a short call, and the record says that it was not measured.
    let is_unseen = client == Client::Bare
        && record.blame.is_none()
        && stories.iter().any(|&(story, side)| {
            let [sent, heard] = truths[side].packets[0];
            story == Story::DownlinkLossy
                && heard * 100 > sent * 94
                && record.parties[side].not_measured.contains(&Unmeasured::Downlink)
        });
    let outcome = match flaw(&record, truths, &culprits).or_else(|| wrong_gap(&record, truths, &stories)) {
        _ if is_unseen => Ok(false),
        Some(flaw) => Err(format!("seed {seed}, {stories:?}, {client:?}: {flaw}. {truths:?}")),
        None => Ok(record.blame != Some(Blame::Unknown)),
    };
    ((stories.iter().map(|it| it.0).max().unwrap(), client), outcome)
}

/// The verdict of a `record` that is not so.
fn flaw(record: &CallRecord, truths: [Truth; 2], culprits: &[Blame]) -> Option<String> {
    let usable = truths.map(|it| it.is_usable());
    if record.blame.is_none() && usable.contains(&Some(false)) {
        return Some("it is wrongly usable".into());
    }
    record.parties.iter().zip(usable).find_map(|(party, is_usable)| {
        let blame = party.blame.filter(|&it| it != Blame::Unknown)?;
        let is_right = culprits.contains(&blame) && is_usable != Some(true);
        (!is_right).then(|| format!("{blame:?} is blamed for what {:?} had", party.party))
    })
}

/// If one party was absent or cut off, the other's record must have the gap that it had, to within the rounding of two dates.
fn wrong_gap(record: &CallRecord, truths: [Truth; 2], stories: &[(Story, usize)]) -> Option<String> {
    let &[(Story::Absence | Story::ReloadAtAnotherEdge | Story::Offline | Story::UplinkCut, side)] = stories
    else {
        return None;
    };
    let (party, had) = (record.parties.get(1 - side)?, truths[1 - side].gap_ms);
    let said = u64::from(party.received().audio.worst_gap_ms);
    // The library ends a call whose other party has been away for a minute.
    let is_wrong = said.abs_diff(had) > 2_000 && truths[1 - side].silent_ms < 1_000
        || had >= 300 && party.blame.is_none();
    is_wrong.then(|| format!("{:?} had a gap of {had} ms, and not {said} ({:?})", party.party, party.blame))
}

/// `SEEDS=0..1000` tries more.
#[test]
fn no_record_is_wrongly_usable_or_blames_the_wrong_part_and_few_say_unknown() {
    let range = |it: String| it.split_once("..").map(|(from, to)| from.parse().unwrap()..to.parse().unwrap());
    let seeds = std::env::var("SEEDS").ok().and_then(range).unwrap_or(0..156);
    let (mut flaws, mut unknown) = (Vec::new(), BTreeMap::<_, usize>::new());
    for (kind, outcome) in seeds.clone().map(history) {
        match outcome {
            Ok(true) => {}
            Ok(false) => *unknown.entry(kind).or_default() += 1,
            Err(flaw) => flaws.push(flaw),
        }
    }
    eprintln!("unknown: {unknown:?}");
    assert!(flaws.is_empty(), "{} records are wrong:\n{}", flaws.len(), flaws.join("\n"));
    assert!(
        unknown.keys().all(|&(story, _)| story > Story::CameraOff),
        "a call without a fault has no verdict"
    );
    // A cut link has a WebRTC party send to two sites by turns, and no edge then measures its uplink.
    unknown.retain(|&(story, client), _| story != Story::LinkCut || client == Client::Library);
    assert!(unknown.values().sum::<usize>() * 16 <= seeds.count(), "too many have no verdict");
}

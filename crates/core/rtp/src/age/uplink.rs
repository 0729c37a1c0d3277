//! Finds how long a stock client's packets wait in a queue on its uplink, from their RTP timestamps.
//!
//! A packet's arrival less its timestamp is constant while nothing waits, so whatever is above the least is a wait. But
//! a sender may also let its timestamps stand still. A wait is forgiven only on evidence, of which there are two kinds:
//!
//! - An echo has been through the same queue, and says how much of it is real. So a client that seems to wait is challenged.
//! - A queue keeps its order. So a packet was not sent before one of another stream that came ahead of it.
//!
//! Timestamps can't show a queue that a stream was already in when it came here, as after a change of edge. But a packet
//! that follows an echo was sent after that echo's challenge. So a stream begins as old as that, until the next echo.
//! The same bound dates any packet whose timestamp is of no use, such as a B-frame's. The heir of a floating address has had
//! no echo, and begins from the clock that the former holder had read.

use wire::prefetch::Pass;
use wire::{Few, Instant, Span};

use super::ClockReading;
use super::clock_rate::Hertz;
use super::run::Run;
use super::stream::{Evidence, Newest, PAUSE, STOPPED, Stream};
use crate::classifier::{MOST_STREAMS, USUAL_STREAMS};
use crate::duplicates::digest;
use crate::packet::Header;

/// A shorter wait needs no challenge: it is jitter.
pub const NOTABLE: Span = Span::from_millis(40);

/// Packets of Opus are usually this long, or a multiple.
const OPUS_PACKET: Span = Span::from_millis(20);

/// A queue that keeps its order falls by no more than the time between two challenges, which is less than this
/// while they follow one.
pub const DRAINING: Span = Span::from_millis(100);

/// One client's streams. What a usual packet needs comes first, and ends with its first run.
#[derive(Clone, Default)]
#[repr(C, align(64))]
pub struct Uplink {
    /// When the last packet of RTP arrived, and its wait as far as no echo has refuted that.
    last: Option<(Instant, Span)>,
    /// The stream of audio that was heard last.
    audio: Option<Audio>,
    /// The client has had a pause that was no stall, as muted Opus has.
    has_paused: bool,
    /// The run of each stream, in their order.
    runs: Few<Option<Run>, USUAL_STREAMS>,
    /// Each is out of date while it is in a run.
    streams: Vec<Stream>,
    /// The queue that the latest echo met.
    queue: Option<Span>,
    /// One stream's clock, from the relay that the client had before. It counts until that stream or an echo comes.
    inherited: Option<Box<ClockReading>>,
}

/// When a stream's newest packet arrived, the stream's place, and that packet's wait.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Audio {
    arrived: Instant,
    place: u8,
    wait: Span,
}

const _: () = assert!(Uplink::USUAL_BYTES <= 192, "three cache lines");

impl Uplink {
    /// A client with one stream needs only so many of its first bytes.
    pub const USUAL_BYTES: usize =
        std::mem::offset_of!(Self, runs) + Few::<Run, 1>::HEAD + size_of::<Option<Run>>();

    /// How much longer a `packet` has waited than the newest of its stream, if that has overtaken it, or is the same.
    /// It must be asked before [`Self::wait`].
    #[inline(always)]
    pub fn lag(&mut self, arrived: Instant, packet: &[u8]) -> Span {
        let Some(header) = Header::of(packet) else { return Span::ZERO };
        let Some((place, run)) = run_of(&mut self.runs, header).filter(|it| it.1.ticks_to(header).is_some())
        else {
            return self.lag_by_stream(arrived, header, packet);
        };
        if arrived >= run.next_sample {
            let history = &mut self.streams[place].history;
            history.note(arrived, header, packet);
            run.next_sample = history.next();
        }
        Span::ZERO
    }

    fn lag_by_stream(&mut self, arrived: Instant, header: Header, packet: &[u8]) -> Span {
        let Some(place) = self.place_of(header) else { return Span::ZERO };
        self.end_run(place);
        let before = self.streams[place].newest();
        let lag = self.streams[place].lag(arrived, header, packet);
        // It may have begun again.
        if (before.arrived, before.wait) != (self.streams[place].arrived, self.streams[place].wait) {
            self.find_audio();
        }
        lag
    }

    /// How long a `packet` that `arrived` then has waited. It has been in the same queue as the audio before it.
    ///
    /// `longest` is the most that it can have waited, by the latest echo of a challenge, if there has been one.
    #[inline(always)]
    pub fn wait(&mut self, arrived: Instant, packet: &[u8], is_video: bool, longest: Option<Span>) -> Span {
        let header = Header::of(packet);
        let (own, is_fresh_audio) = header.map_or((Span::ZERO, false), |header| {
            self.step_in_run(arrived, header, is_video, longest)
                .unwrap_or_else(|| self.step_in_stream(arrived, header, packet, is_video, longest))
        });
        let wait = match self.audio {
            _ if is_fresh_audio => own,
            // With no challenges, nothing would end the wait of audio that has stopped.
            Some(audio) if longest.is_none() && arrived >= audio.arrived + STOPPED => {
                own.min(self.beside_audio(arrived, own))
            }
            _ => self.beside_audio(arrived, own),
        };
        if header.is_some() {
            let last = self.last.replace((arrived, wait));
            self.has_paused |= wait < NOTABLE && last.is_some_and(|(last, _)| arrived >= last + PAUSE);
        }
        wait
    }

    /// A packet's own wait, and whether it is audio that its timestamp has dated, if it goes on with a run.
    #[inline(always)]
    fn step_in_run(
        &mut self,
        arrived: Instant,
        header: Header,
        is_video: bool,
        longest: Option<Span>,
    ) -> Option<(Span, bool)> {
        let (place, run) = run_of(&mut self.runs, header)?;
        let (wait, place) = (run.step(arrived, header, is_video, longest?)?, place as u8);
        if run.is_audio && self.audio.is_none_or(|it| (it.arrived, it.place) <= (arrived, place)) {
            self.audio = Some(Audio { arrived, place, wait });
        }
        Some((wait, run.is_audio))
    }

    /// The same for any packet. A run may begin after it.
    fn step_in_stream(
        &mut self,
        arrived: Instant,
        header: Header,
        packet: &[u8],
        is_video: bool,
        longest: Option<Span>,
    ) -> (Span, bool) {
        let evidence = Evidence { has_echoes: longest.or(self.queue).is_some(), longest };
        let own = self.follow(arrived, header, packet, is_video, evidence);
        let place = self.place_of(header);
        if let Some(place) = place.filter(|_| longest.is_some()) {
            self.runs[place] = self.streams[place].begin_run();
        }
        self.find_audio();
        (own, place.map(|it| &self.streams[it]).is_some_and(|it| it.rate.is_audio() && it.arrived == arrived))
    }

    fn end_run(&mut self, place: usize) {
        if let Some(run) = &self.runs[place] {
            self.streams[place].end_run(run);
            self.runs[place] = None;
        }
    }

    /// Brings every stream up to date, for a rule that reads or changes them all.
    fn end_runs(&mut self) {
        (0..self.runs.len()).for_each(|place| self.end_run(place));
    }

    /// The wait of a report or of other data, which has no timestamp. It was sent after the last packet of RTP, and has
    /// waited for no more than the `longest` that the latest echo allows.
    ///
    /// All of that counts if an echo `is_overdue`. A silence alone shows no stall: a screen may send one frame a second.
    #[inline]
    pub fn wait_of_data(&self, arrived: Instant, longest: Span, is_overdue: bool) -> Span {
        let (silence, wait) = self.last.map_or((longest + PAUSE, Span::ZERO), |it| (arrived - it.0, it.1));
        if is_overdue {
            longest.min(wait + silence)
        } else if silence >= PAUSE {
            self.queue.unwrap_or_default()
        } else {
            wait
        }
    }

    /// When to ask a client that is not asked anyway, unless more RTP comes, so that a stall makes an answer overdue.
    pub fn stop_query(&self) -> Option<Instant> {
        self.last.map(|(last, _)| last + if self.has_paused { STOPPED - NOTABLE } else { PAUSE })
    }

    /// The wait of a packet whose `own` wait is only a guess.
    #[inline]
    pub fn beside_audio(&self, arrived: Instant, own: Span) -> Span {
        // Video also waits for its encoder and its pacer, so its own wait counts only as far as audio is overdue.
        self.audio
            .map_or(own, |audio| own.clamp(audio.wait, audio.wait + (arrived - audio.arrived - OPUS_PACKET)))
    }

    /// How much of the RTT of an echo that has just been taken is known to be a wait on the uplink. That part does not
    /// delay what is sent to the client. Only audio shows it, since video also waits for its encoder and its pacer.
    pub fn wait_of_echo(&self, now: Instant) -> Span {
        let audio = self.audio.filter(|it| now < it.arrived + STOPPED).map(|it| self.newest(it.place.into()));
        audio.map_or(Span::ZERO, |it| it.shown.min(it.wait))
    }

    /// The SSRC of the client's audio, the timestamp of a packet that would arrive `now` with no wait, and its ticks in a second.
    pub fn audio_clock(&self, now: Instant) -> Option<[u32; 3]> {
        let place = self.audio.filter(|it| now < it.arrived + STOPPED)?.place.into();
        self.is_settled(place).then(|| self.newest(place).clock(now))
    }

    /// The same for the stream by which an heir can best date the client, which may be video. A stop may be a stall, so it counts.
    pub fn clock(&self, now: Instant) -> Option<[u32; 3]> {
        let head_start =
            |place: usize| if self.streams[place].rate.is_audio() { STOPPED } else { Span::ZERO };
        let settled = (0..self.streams.len()).filter(|&place| self.is_settled(place));
        let best = settled.max_by_key(|&place| self.newest(place).arrived + head_start(place));
        let inherited = || {
            let ClockReading { clock: [ssrc, timestamp, hertz], at } = **self.inherited.as_ref()?;
            Some([ssrc, timestamp.wrapping_add(Hertz(hertz.into()).ticks_in(now - at) as u32), hertz])
        };
        best.map(|place| self.newest(place).clock(now)).or_else(inherited)
    }

    /// Takes the `clock` that the client's former relay has read. Its stream begins here as far behind as that shows.
    pub fn inherit(&mut self, clock: Option<ClockReading>) {
        self.inherited = clock.map(Box::new);
    }

    /// Whether it waits for the stream of such a clock.
    pub fn has_inherited(&self) -> bool {
        self.inherited.is_some()
    }

    /// The wait of a `packet` that `arrived` then, if it is the first of that stream, and its timestamp has not leapt ahead.
    pub fn inherited_wait(&self, arrived: Instant, packet: &[u8]) -> Option<Span> {
        let reading = self.inherited.as_deref()?;
        let header = Header::of(packet).filter(|it| it.ssrc == reading.clock[0])?;
        reading.due(header.timestamp).filter(|&due| due < arrived + NOTABLE).map(|due| arrived - due)
    }

    /// Whether a `packet` is of a stream whose timestamps have been seen to keep time.
    pub fn keeps_time(&self, packet: &[u8]) -> bool {
        Header::of(packet).and_then(|it| self.place_of(it)).is_some_and(|place| self.is_settled(place))
    }

    /// Whether it has had any packet of RTP.
    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Whether a `packet` begins a stream.
    pub fn is_new(&self, packet: &[u8]) -> bool {
        Header::of(packet).is_some_and(|header| self.place_of(header).is_none())
    }

    /// How long before a `packet` an `earlier` one was sent, by their timestamps, if both are of one stream that it follows.
    pub fn time_between(&self, earlier: &[u8], packet: &[u8]) -> Option<Span> {
        let (earlier, header) =
            Header::of(earlier).zip(Header::of(packet)).filter(|it| it.0.ssrc == it.1.ssrc)?;
        let ticks =
            u64::try_from(header.timestamp.wrapping_sub(earlier.timestamp).cast_signed()).unwrap_or(0);
        Some(self.newest(self.place_of(header)?).rate.time_of(ticks))
    }

    /// Whether an echo has met no queue since that stream was first timed.
    pub fn is_anchored(&self, packet: &[u8]) -> bool {
        let Some(place) = Header::of(packet).and_then(|it| self.place_of(it)) else { return false };
        self.runs[place].as_ref().map_or_else(|| self.streams[place].is_anchored(), |it| it.is_anchored)
    }

    /// Prefetches what [`Self::wait`] will need beyond the [usual bytes](Self::USUAL_BYTES).
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) {
        self.runs.prefetch_rest(pass);
        let is_ending = |it: &Run| it.arrived + OPUS_PACKET >= it.until.min(it.next_sample);
        if self.runs.first().is_some_and(|it| it.as_ref().is_none_or(is_ending)) {
            pass.fetch(&self.streams[..1]);
        }
    }

    /// Prefetches what an echo will need: in the first pass its own bytes, and in the third its streams.
    #[inline(always)]
    pub fn prefetch_for_echo(&self, pass: Pass) {
        pass.fetch(&self.streams);
        if let Some(pass) = pass.third() {
            self.runs.prefetch_rest(pass);
            pass.fetch(&self.streams[..]);
        }
    }

    #[inline]
    fn place_of(&self, header: Header) -> Option<usize> {
        let in_run = self.runs.iter().position(|it| it.as_ref().is_some_and(|it| it.ssrc == header.ssrc));
        in_run.or_else(|| self.streams.iter().position(|it| it.ssrc == header.ssrc))
    }

    fn newest(&self, place: usize) -> Newest {
        self.runs[place].as_ref().map_or_else(|| self.streams[place].newest(), Run::newest)
    }

    fn is_settled(&self, place: usize) -> bool {
        self.runs[place].is_some() || self.streams[place].rate.is_settled()
    }

    /// Finds the stream of audio that was heard last. It follows each change to a stream.
    fn find_audio(&mut self) {
        let audio = self.streams.iter().zip(self.runs.iter()).zip(0..).filter_map(
            |((stream, run), place)| match run {
                Some(run) => run.is_audio.then_some(Audio { arrived: run.arrived, place, wait: run.wait }),
                None => stream.rate.is_audio().then_some(Audio {
                    arrived: stream.arrived,
                    place,
                    wait: stream.wait,
                }),
            },
        );
        self.audio = audio.max();
    }

    /// Takes the `round_trip` of an echo, and the path's `least` before it.
    ///
    /// Waits are counted above the least. If that falls, it had a queue in it, in which every stream has waited too.
    ///
    /// The echo may have overtaken packets that are still in a queue of this length, `behind`.
    pub fn on_echo(&mut self, round_trip: Span, least: Span, behind: Span) {
        let (queue, fall) = (round_trip - least, least - round_trip);
        self.inherited = None;
        // An echo that has taken a quicker way than the last may have overtaken packets, whose waits it does not limit.
        let last = self.queue.replace(queue).unwrap_or_default() + fall;
        let queue = behind.max(if last > queue + DRAINING { last } else { queue });
        self.last.iter_mut().for_each(|(_, wait)| *wait = queue.min(*wait));
        for (stream, run) in self.streams.iter_mut().zip(self.runs.iter_mut()) {
            run.iter().for_each(|run| stream.end_run(run));
            stream.on_echo(queue, fall);
            if queue < NOTABLE {
                stream.rate.on_prompt_echo();
            }
            *run = run.as_ref().and_then(|_| stream.begin_run());
        }
        self.find_audio();
    }

    /// Takes the `queue` that an answer has met, from a client that can't be asked again at will.
    pub fn limit(&mut self, queue: Span) {
        self.inherited = None;
        self.end_runs();
        self.streams.iter_mut().for_each(|it| it.limit(queue));
        self.find_audio();
        self.last.iter_mut().for_each(|(_, wait)| *wait = queue.min(*wait));
    }

    fn follow(
        &mut self,
        arrived: Instant,
        header: Header,
        packet: &[u8],
        is_video: bool,
        evidence: Evidence,
    ) -> Span {
        let Some(index) = self.place_of(header) else {
            self.end_runs();
            return self.begin(arrived, header, packet, is_video, evidence);
        };
        self.end_run(index);
        self.streams[index].follow_renumbering(arrived, header);
        self.streams[index].forget_stray_frame(header);
        let is_undated = self.streams[index].is_undated(header, evidence);
        // The other streams bound such a packet's wait.
        if is_undated || evidence.longest.is_none() {
            self.end_runs();
        }
        if is_undated {
            let bound = self.bound(arrived, evidence);
            let stream = &mut self.streams[index];
            let with_stops = stream.undated(arrived, header);
            if let Some(slip) = stream.slip_of_b_frame(arrived, header, evidence) {
                return with_stops + slip;
            }
            let wait = bound.unwrap_or(if stream.is_timed(evidence) { with_stops } else { Span::ZERO });
            if stream.is_out_of_step(arrived, header, evidence) {
                stream.count_from(arrived, header, wait);
            }
            return wait;
        }
        let is_other = |it: &Stream| it.ssrc != header.ssrc && it.rate.is_settled();
        let ceiling = evidence.longest.is_none().then(|| self.behind(arrived, is_other)).flatten();
        let stream = &mut self.streams[index];
        let wait = stream.step(arrived, header, is_video, evidence, ceiling);
        if evidence.has_echoes || stream.is_timed(evidence) { wait } else { Span::ZERO }
    }

    /// Follows a new stream, and returns the wait of its first packet. With no echo, that is the present queue's.
    fn begin(
        &mut self,
        arrived: Instant,
        header: Header,
        packet: &[u8],
        is_video: bool,
        evidence: Evidence,
    ) -> Span {
        let flowing =
            self.streams.iter().filter(|it| it.is_timed(evidence) && arrived < it.arrived + STOPPED);
        let present = flowing.max_by_key(|it| it.arrived).map(|it| it.wait);
        let by_clock = self.inherited_wait(arrived, packet);
        let wait = by_clock.or(self.bound(arrived, evidence)).or(present).unwrap_or_default();
        let mut stream = Stream::new(arrived, header, is_video, wait);
        if let Some(reading) = self.inherited.take_if(|it| it.clock[0] == header.ssrc && it.clock[2] > 0) {
            stream.rate.settle_at(Hertz(reading.clock[2].into()));
        }
        stream.first = evidence.has_echoes.then(|| digest(packet));
        if self.streams.len() < MOST_STREAMS {
            self.streams.reserve_exact(1);
            self.streams.push(stream);
            self.runs.push(None);
            return wait;
        }
        // If streams that flow replaced each other, none would stay long enough to be dated.
        let silent = self.streams.iter_mut().filter(|it| arrived >= it.arrived + PAUSE);
        if let Some(place) = silent.min_by_key(|it| (it.rate.has_clock(), it.arrived)) {
            *place = stream;
        }
        wait
    }

    /// The wait of a packet that can't be dated. It is the longest that the last echo allows, but the packet was not
    /// sent before one that has been dated.
    fn bound(&self, arrived: Instant, evidence: Evidence) -> Option<Span> {
        let longest = evidence.longest?;
        Some(self.behind(arrived, |it| it.is_timed(evidence)).map_or(longest, |it| it.min(longest)))
    }

    /// The longest wait of a packet that was sent after the newest of each stream that `counts`.
    fn behind(&self, arrived: Instant, counts: impl Fn(&Stream) -> bool) -> Option<Span> {
        self.streams.iter().filter(|it| counts(it)).map(|it| it.wait + (arrived - it.arrived)).min()
    }
}

/// The run that a packet's stream is in, and its place.
#[inline(always)]
fn run_of(runs: &mut [Option<Run>], header: Header) -> Option<(usize, &mut Run)> {
    runs.iter_mut()
        .enumerate()
        .find_map(|(place, it)| Some((place, it.as_mut().filter(|it| it.ssrc == header.ssrc)?)))
}

#[cfg(test)]
mod run_tests;
#[cfg(test)]
mod tests;

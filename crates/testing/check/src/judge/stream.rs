//! One media stream: the delay or loss of each packet, and whether the stream was usable.

use std::fmt;

use super::faults::LEAD;
use super::time::{LIFETIME, MS, Period, Periods, Time, seconds};
use crate::Stream;
use crate::records::packets::Packets;

/// A usable stream has no gap this long...
pub const AUDIBLE_GAP: Time = 200 * MS;
/// ...has all but one in a hundred of its delivered packets take less than this...
pub const SLOW: Time = 300 * MS;
/// ...and loses at most one in a hundred, or this many.
const LOSSES_ALLOWED: f64 = 5.0;

/// Audio flows where this share arrives of so many packets in a row, which is half a second. Less is a trickle.
const FLOWING: f64 = 0.8;
const FLOW_PACKETS: usize = 25;

/// Video that is withheld counts as lost in packets of this many bytes.
const FULL_PACKET: u64 = 1_200;

/// A packet that was sent.
#[derive(Clone, Copy)]
pub struct Fate {
    pub sent: Time,
    pub size: u16,
    /// Its delay, until its first delivery.
    pub delay: Option<Time>,
    /// How long the jitter, queues and stalls of the last miles held it.
    pub held: Time,
    /// A last mile lost it, or held it for too long.
    pub is_last_miles: bool,
    /// That was after the call's deadline.
    is_late: bool,
}

impl Fate {
    /// Its delay, if it was delivered in time.
    pub fn in_time(&self) -> Option<Time> {
        self.delay.filter(|_| !self.is_late)
    }
}

/// What the sender sent, matched with what the receiver got.
#[derive(Default)]
pub struct Trace {
    pub fates: Vec<Fate>,
    /// How much longer than [`LIFETIME`] the call's deadline is. [`SLOW`] is as much longer.
    extra_time: Time,
    /// When the sender made a frame smaller because it was told a lower rate, and by how many bytes.
    pub withheld: Vec<(Time, u32)>,
    /// The part of that which counts as lost.
    unexcused: Vec<(Time, u32)>,
    /// The moments at which a packet, or for video a complete frame, first arrived in time, in order.
    deliveries: Vec<Time>,
    /// Once last miles are left out: the silences that they account for. Those shorten a gap, but do not end it.
    accounted_for: Option<Periods>,
    pub duplicates: u64,
    pub late: u64,
    /// Deliveries that bear the sender's label, but which it never sent.
    pub unsent: u64,
    /// So many packets that are left out count as delivered promptly, so that shares are still those of the whole call.
    pub forgiven: usize,
}

/// A silence, none of which is left out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gap(pub Period);

impl Gap {
    pub fn len(&self) -> Time {
        self.0.len()
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a gap of {} ms from {}", self.len() / MS, seconds(self.0.start))
    }
}

/// What a stream's time is judged against.
pub struct Terms {
    pub lifetime: Period,
    /// The best path's delay.
    pub best: Time,
    /// What the failures in force added to it as the call began.
    pub first_detour: Time,
    /// How long a packet may be in flight.
    deadline: Time,
    /// Packets sent in these periods are not counted: those left out, and the flight time before each.
    unfair_to_send: Periods,
    /// Silence in these is not counted: those left out, and the best path's delay after each.
    unfair_to_expect: Periods,
}

impl Terms {
    pub fn new(lifetime: Period, best: Time, deadline: Time, left_out: &Periods) -> Self {
        let (unfair_to_send, unfair_to_expect) = (left_out.widened(deadline, 0), left_out.widened(0, best));
        Self { lifetime, best, first_detour: 0, deadline, unfair_to_send, unfair_to_expect }
    }

    /// The same, with other time left out.
    pub fn leaving_out(&self, left_out: &Periods) -> Self {
        Self {
            first_detour: self.first_detour,
            ..Self::new(self.lifetime, self.best, self.deadline, left_out)
        }
    }

    pub fn counts(&self, fate: &Fate) -> bool {
        self.counts_at(fate.sent)
    }

    /// Whether what is sent, or withheld, at this moment is counted.
    pub fn counts_at(&self, sent: Time) -> bool {
        !self.unfair_to_send.contains(sent)
    }

    /// Whether any of the call's lifetime in `period` is not left out.
    pub fn judges(&self, period: Period) -> bool {
        let both =
            Period { start: period.start.max(self.lifetime.start), end: period.end.min(self.lifetime.end) };
        both.len() > self.unfair_to_expect.overlap(both)
    }
}

/// How a stream fared between admission and the call's end.
#[derive(Default)]
pub struct Findings {
    /// Every one, however short, in order.
    pub gaps: Vec<Gap>,
    /// The packets that had to arrive.
    pub owed: usize,
    /// When those that did not, or were late, had been sent.
    pub lost: Vec<Time>,
    pub delivered: usize,
    pub slow: usize,
    deadline: Time,
}

impl Trace {
    pub fn new(sender: &Packets, receiver: &Packets, extra_time: Time) -> Self {
        let fates = sender
            .sent
            .iter()
            .map(|&(sent, size)| Fate {
                sent,
                size,
                delay: None,
                is_late: false,
                held: 0,
                is_last_miles: false,
            })
            .collect();
        let mut trace = Self { fates, extra_time, ..Self::default() };
        for &(now, number) in &receiver.received {
            let Some(fate) = trace.fates.get_mut(number as usize) else {
                trace.unsent += 1;
                continue;
            };
            let (delay, is_repeat) = (now - fate.sent, fate.delay.is_some());
            let deadline = LIFETIME + extra_time;
            fate.is_late = *fate.delay.get_or_insert(delay) > deadline;
            trace.duplicates += u64::from(is_repeat);
            trace.late += u64::from(delay > deadline);
            if !is_repeat && delay <= deadline {
                trace.deliveries.push(now);
            }
        }
        trace.deliveries.sort();
        trace
    }

    /// Notes what the sender `withheld`. At each moment it is `excused` for some share of a whole frame.
    pub fn withhold(&mut self, withheld: &[(Time, u32)], excused: impl Fn(Time) -> f64) {
        let unexcused = |frame: &[(Time, u32)]| {
            let (now, bytes) = (frame[0].0, frame.iter().map(|&(_, bytes)| bytes).sum::<u32>());
            let sent = &self.fates[self.fates.partition_point(|fate| fate.sent < now)..];
            let sent: u32 =
                sent.iter().take_while(|fate| fate.sent == now).map(|fate| u32::from(fate.size)).sum();
            (now, bytes.saturating_sub((f64::from(sent + bytes) * excused(now)).round() as u32))
        };
        self.unexcused = withheld.chunk_by(|one, next| one.0 == next.0).map(unexcused).collect();
        self.withheld = withheld.to_vec();
    }

    /// Counts nothing as lost that was withheld in these `periods`.
    pub fn excuse_withheld(&mut self, periods: &Periods) {
        self.unexcused.retain(|&(at, _)| !periods.contains(at));
    }

    /// Counts as merely lost each late packet that would have been in time but for how long it was held.
    pub fn excuse_late(&mut self) {
        let deadline = LIFETIME + self.extra_time;
        for fate in &mut self.fates {
            if fate.delay.take_if(|delay| *delay > deadline && *delay - fate.held <= deadline).is_some() {
                self.late -= 1;
                fate.is_last_miles = true;
            }
        }
    }

    /// The same, for video: only a complete frame is a delivery.
    pub fn by_frames(mut self) -> Self {
        let mut deliveries: Vec<_> = self.frames().filter_map(completed).collect();
        deliveries.sort();
        self.deliveries = deliveries;
        self
    }

    /// Takes from each packet's delay what the last miles added, and leaves out the packets that they lost.
    ///
    /// No relay could have completed the frame of such a packet, so the time until the next frame is in no gap.
    pub fn leave_out_last_miles(&mut self, stream: Stream, best: Time) {
        for fate in &mut self.fates {
            fate.delay = fate.delay.map(|delay| delay - std::mem::take(&mut fate.held));
        }
        let frames: Vec<_> =
            if stream == Stream::Video { self.frames().collect() } else { self.fates.chunks(1).collect() };
        let (mut usual_delay, mut accounted_for) = (best, Vec::new());
        for &[frame, next] in frames.array_windows() {
            if frame.iter().any(|fate| fate.is_last_miles) {
                accounted_for
                    .push(Period { start: frame[0].sent + usual_delay, end: next[0].sent + usual_delay });
            } else if let Some(arrival) = completed(frame) {
                usual_delay = arrival - frame[0].sent;
            }
        }
        self.deliveries = frames.into_iter().filter_map(completed).collect();
        self.deliveries.sort();
        self.accounted_for = Some(accounted_for.into_iter().collect());
    }

    /// Forgets the frames that were sent before the first one to arrive whole, or all if none did.
    pub fn begin_at_first_complete_frame(&mut self) {
        let before: usize =
            self.frames().take_while(|frame| completed(frame).is_none()).map(<[_]>::len).sum();
        self.fates.drain(..before);
    }

    /// The packets of each frame. A sender hands over a whole frame at one instant. After a stall it hands over
    /// several, each of which ends with its one short packet.
    pub fn frames(&self) -> impl Iterator<Item = &[Fate]> {
        self.fates.chunk_by(|one, next| one.sent == next.sent && one.size >= next.size)
    }

    pub fn judge(&self, terms: &Terms) -> Findings {
        self.judge_with(terms, SLOW)
    }

    /// With another delay from which a packet counts as `slow` under the usual deadline.
    pub fn judge_with(&self, terms: &Terms, slow: Time) -> Findings {
        let mut findings = Findings {
            gaps: self.gaps(&self.deliveries, terms),
            owed: self.forgiven,
            delivered: self.forgiven,
            deadline: terms.deadline,
            ..Findings::default()
        };
        for fate in self.fates.iter().filter(|fate| terms.lifetime.contains(fate.sent) && terms.counts(fate))
        {
            let in_time = if self.leaves_out(fate) { Some(0) } else { fate.in_time() };
            findings.delivered += usize::from(in_time.is_some());
            findings.slow += usize::from(in_time.is_some_and(|delay| delay >= slow + self.extra_time));
            if fate.sent < terms.lifetime.end - terms.deadline {
                findings.owed += 1;
                findings.lost.extend(in_time.is_none().then_some(fate.sent));
            }
        }
        for sent in self.withheld_packets(terms) {
            findings.owed += 1;
            findings.lost.push(sent);
        }
        findings.lost.sort();
        findings
    }

    /// When each packet's worth of withheld bytes began. They are summed over the stream, and rounded up.
    pub fn withheld_packets(&self, terms: &Terms) -> impl Iterator<Item = Time> {
        let is_owed = |at| {
            terms.lifetime.contains(at) && terms.counts_at(at) && at < terms.lifetime.end - terms.deadline
        };
        let mut sum = 0_u64;
        self.unexcused.iter().filter(move |&&(at, _)| is_owed(at)).flat_map(move |&(at, bytes)| {
            let before = sum.div_ceil(FULL_PACKET);
            sum += u64::from(bytes);
            (before..sum.div_ceil(FULL_PACKET)).map(move |_| at)
        })
    }

    /// As gaps, but only audio that flows ends one. `possible` is the share that could arrive of what is sent in a period.
    pub fn trickles(&self, terms: &Terms, possible: impl Fn(Period) -> f64) -> Vec<Gap> {
        let (size, mut flowing, mut taken) = (FLOW_PACKETS.min(self.fates.len()).max(1), Vec::new(), 0);
        let is_owed = |fate: &Fate| terms.counts(fate) && !self.leaves_out(fate);
        for (first, run) in self.fates.windows(size).enumerate() {
            let arrived = run.iter().filter(|fate| completed(&[**fate]).is_some()).count() as f64;
            let sent = Period { start: run[0].sent, end: run[size - 1].sent + terms.deadline };
            let owed = || run.iter().filter(|fate| is_owed(fate)).count() as f64 * possible(sent);
            if arrived >= FLOWING * size as f64 || arrived >= (FLOWING * owed()).floor() {
                flowing.extend(self.fates[taken.max(first)..first + size].chunks(1).filter_map(completed));
                taken = first + size;
            }
        }
        flowing.sort();
        self.gaps(&flowing, terms)
    }

    /// The silences from when the first packet could have arrived to when the call, or the sending, ended.
    fn gaps(&self, deliveries: &[Time], terms: &Terms) -> Vec<Gap> {
        // A stream that is told to stop is still being sent.
        let sent = self.fates.iter().map(|fate| fate.sent).chain(self.withheld.iter().map(|&(at, _)| at));
        let sent = sent.filter(|&sent| terms.lifetime.contains(sent));
        let Some((first, last)) = sent.clone().min().zip(sent.max()) else { return Vec::new() };
        let start = first.max(terms.lifetime.start + terms.first_detour) + terms.best;
        let end = terms.lifetime.end.min(last + terms.best);
        let (mut gaps, mut previous) = (Vec::with_capacity(deliveries.len() + 1), start);
        let deliveries = deliveries.iter().copied().filter(|&now| start < now && now < end);
        for now in deliveries.chain([end]) {
            let silence = Period { start: std::mem::replace(&mut previous, now), end: now };
            let accounted_for = |rest| self.accounted_for.as_ref().map_or(0, |it| it.overlap(rest));
            terms
                .unfair_to_expect
                .cut_from(silence, |rest| gaps.push(Gap(rest.widened(0, -accounted_for(rest)))));
        }
        gaps
    }

    fn leaves_out(&self, fate: &Fate) -> bool {
        fate.is_last_miles && self.accounted_for.is_some()
    }
}

/// When the last packet of a frame arrived, if all did in time.
pub fn completed(frame: &[Fate]) -> Option<Time> {
    let arrival = |fate: &Fate| Some(fate.sent + fate.in_time()?);
    frame.iter().try_fold(Time::MIN, |latest, fate| Some(latest.max(arrival(fate)?)))
}

/// Whether a stream is unusable if it `lost` so many of the packets that it `owed`.
pub fn is_too_lossy(lost: f64, owed: usize) -> bool {
    lost > LOSSES_ALLOWED && lost * 100.0 > owed as f64
}

/// Whether a stream is unusable if so many of the packets that it `delivered` were `slow`.
pub fn is_too_slow(slow: f64, delivered: usize) -> bool {
    slow * 100.0 > delivered as f64
}

impl Findings {
    pub fn lost_too_many(&self) -> bool {
        self.lost_too_many_beyond(0)
    }

    /// The same, with so many losses excused.
    pub fn lost_too_many_beyond(&self, excused: usize) -> bool {
        is_too_lossy(self.lost.len().saturating_sub(excused) as f64, self.owed)
    }

    pub fn too_slow(&self) -> bool {
        self.too_slow_beyond(0)
    }

    /// The same, with so many slow packets excused.
    pub fn too_slow_beyond(&self, excused: usize) -> bool {
        is_too_slow(self.slow.saturating_sub(excused) as f64, self.delivered)
    }

    /// The longest gap, of the whole call or of those that reach into a fault's window, at its full length.
    pub fn longest_gap(&self, window: Option<Period>) -> Option<Gap> {
        let Some(window) = window else { return self.gaps.iter().copied().max_by_key(|gap| gap.len()) };
        let from = self.gaps.partition_point(|gap| gap.0.end <= window.start);
        // One that begins in the window's last moment and outlasts it is the next fault's doing.
        let inside = |gap: &Gap| gap.0.start < window.end - LEAD || gap.0.end <= window.end;
        self.gaps[from..].iter().copied().take_while(inside).max_by_key(|gap| gap.len())
    }

    /// The packets lost that were sent in `window`, or could have been in flight when it began.
    pub fn lost_in(&self, window: Period) -> usize {
        self.lost.iter().filter(|&&sent| window.widened(self.deadline, 0).contains(sent)).count()
    }

    pub fn is_usable(&self, window: Option<Period>) -> bool {
        let smooth = self.longest_gap(window).is_none_or(|gap| gap.len() < AUDIBLE_GAP);
        smooth && !self.lost_too_many() && !self.too_slow()
    }
}

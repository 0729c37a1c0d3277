//! Synthetic media for the benchmark's calls, and the check of every packet received.
//!
//! Parties `2n` and `2n + 1` are those of call `n`. Each has its own phase and its own rate. A frame is cut into packets
//! of equal size, which leave together, as Chromium's do.

mod delays;
mod media;
mod packet;
mod tally;
#[cfg(test)]
mod tests;
mod voice;

use std::ops::Range;

use wire::prefetch::{Pass, Way};
use wire::{Instant, LIFETIME, Span, mix};

pub use self::delays::Delays;
pub use self::media::{Media, Track, Tracks};
use self::packet::Head;
pub use self::tally::Tally;
use self::voice::Voice;
pub use self::voice::{AUDIBLE_GAP, Fate};

/// Voices wait for their next frame in a timing wheel, whose slots are this long.
const SLOT: Span = Span::from_micros(100);

/// As in the scenario format, every sixtieth video frame is five times the size.
const KEY_FRAME: (u64, u64) = (60, 5);

/// So many parties are prefetched together.
const BATCH: usize = 32;

/// A packet that a party is to send.
#[derive(Clone, Copy)]
pub struct Said<'a> {
    pub track: Track,
    /// When its frame was due.
    pub captured: Instant,
    pub ends_frame: bool,
    pub bytes: &'a [u8],
}

/// All parties' voices of one track.
struct Choir {
    /// By party.
    voices: Vec<Voice>,
    /// The parties whose frames are due in each slot of the track's interval.
    slots: Vec<Vec<u32>>,
}

/// The voices of one thread.
pub struct Talk {
    /// Packets that are sent in this window are tallied.
    pub window: Range<Instant>,
    /// Gaps that end before this time are kept apart from later ones.
    pub fault: Instant,
    /// After it, a packet that takes this long has waited on its way.
    pub waited_from: Span,
    /// The delays after it, for each group of calls, and the group of each call that has one.
    pub delays: Vec<Delays>,
    pub groups: Vec<u8>,
    tally: Tally,
    seed: u64,
    /// What each call's parties send.
    calls: Vec<Tracks>,
    choirs: [Choir; Track::ALL.len()],
    next_slot: u64,
    packet: Vec<u8>,
}

impl Talk {
    pub fn new(now: Instant, seed: u64) -> Self {
        let slots = |track: Track| vec![Vec::new(); (track.interval().0 / SLOT.0) as usize];
        Self {
            window: now..now,
            fault: Instant::NEVER,
            waited_from: LIFETIME,
            delays: Vec::new(),
            groups: Vec::new(),
            tally: Tally::default(),
            seed,
            calls: Vec::new(),
            choirs: Track::ALL.map(|track| Choir { voices: Vec::new(), slots: slots(track) }),
            next_slot: now.0 / SLOT.0,
            packet: Vec::new(),
        }
    }

    /// One more than the highest number of a call that has begun.
    pub fn calls(&self) -> usize {
        self.calls.len()
    }

    /// Both parties of `call` begin to send these `tracks`.
    pub fn begin(&mut self, now: Instant, call: usize, tracks: Tracks) {
        self.calls.resize(self.calls.len().max(call + 1), Tracks::default());
        self.calls[call] = tracks;
        for (track, party) in voices_of(call, tracks) {
            let phase = mix(self.name(party), track as u64) as usize;
            let Choir { voices, slots } = &mut self.choirs[track as usize];
            voices.resize(voices.len().max(party + 1), Voice::default());
            voices[party].last_frame = now;
            let slot = phase % slots.len();
            slots[slot].push(party as u32);
        }
    }

    /// The tally since the last one was taken.
    pub fn take_tally(&mut self) -> Tally {
        let voices = self.calls.iter().enumerate().flat_map(|(call, &tracks)| voices_of(call, tracks));
        let nominal_rate = voices.map(|(track, party)| nominal_rate(self.name(party), track)).sum();
        Tally { nominal_rate, ..std::mem::take(&mut self.tally) }
    }

    /// How the worst of a call's audio and video fared, if its parties stopped sending at `end`.
    pub fn fate(&self, call: usize, end: Instant) -> Fate {
        let media = voices_of(call, self.calls[call]).filter(|(track, _)| !track.is_rtcp());
        let fates = media.map(|(track, party)| self.choirs[track as usize].voices[party].fate(end));
        fates.fold(Fate::default(), Fate::worst)
    }

    /// How long after the fault a `listener` heard all its media again, and how long until none of that waited.
    pub fn recovery(&self, listener: usize, end: Instant) -> [Span; 2] {
        let media = self.calls[listener / 2].iter().filter(|track| !track.is_rtcp());
        let all = media.map(|it| self.choirs[it as usize].voices[listener ^ 1].recovery(self.fault, end));
        all.fold([Span::ZERO; 2], |most, it| [most[0].max(it[0]), most[1].max(it[1])])
    }

    /// Hands `send` each packet that is due, with its party. It makes up for no more than one frame's time.
    pub fn speak(&mut self, now: Instant, mut send: impl FnMut(usize, Said)) {
        self.speak_to(now, &mut (), |(), _| {}, |(), party, said| send(party, said));
    }

    /// The same for an `owner` of the parties, who may `prefetch` the state of those that are about to speak.
    pub fn speak_to<O>(
        &mut self,
        now: Instant,
        owner: &mut O,
        prefetch: impl Fn(&O, &[u32]),
        mut send: impl FnMut(&mut O, usize, Said),
    ) {
        let (counts, end) = (self.window.contains(&now), now.0 / SLOT.0 + 1);
        let first = std::mem::replace(&mut self.next_slot, end);
        if counts {
            self.tally.lag = self.tally.lag.max(now - Instant(first * SLOT.0));
        }
        for (track, Choir { voices, slots }) in Track::ALL.into_iter().zip(&mut self.choirs) {
            let due = first.max(end.saturating_sub(slots.len() as u64))..end;
            let batches =
                |slot| slots[(slot % slots.len() as u64) as usize].chunks(BATCH).map(move |it| (slot, it));
            for (slot, batch) in due.flat_map(batches) {
                fetch(voices, batch.iter().copied());
                prefetch(owner, batch);
                for &party in batch {
                    let (name, voice) = (mix(self.seed, party.into()), &mut voices[party as usize]);
                    let is_key = (u64::from(voice.frames) + (name >> 48)).is_multiple_of(KEY_FRAME.0);
                    let bytes = frame_bytes(name, track, is_key);
                    let of = bytes.div_ceil(packet::LONGEST) as u8;
                    for place in 0..of {
                        let head = Head { name, track, number: voice.packets, place, of, sent: now };
                        head.write((bytes + usize::from(place)) / usize::from(of), &mut self.packet);
                        voice.packets += 1;
                        let (captured, ends_frame) = (Instant(slot * SLOT.0), place + 1 == of);
                        send(
                            owner,
                            party as usize,
                            Said { track, captured, ends_frame, bytes: &self.packet },
                        );
                    }
                    voice.frames += 1;
                    self.tally.sent += if counts { of.into() } else { 0 };
                }
            }
        }
    }

    /// Prefetches what it takes to check audio for these `listeners`.
    pub fn prefetch(&self, listeners: &[u32]) {
        fetch(&self.choirs[Track::Audio as usize].voices, listeners.iter().map(|listener| listener ^ 1));
    }

    /// Checks a packet that was handed to the party `listener`.
    pub fn hear(&mut self, now: Instant, listener: usize, packet: &[u8]) {
        self.check(now, listener, packet, 1);
    }

    /// The same for a party whose own job it is to drop repeated and late packets, as it is the library's.
    pub fn hear_unfiltered(&mut self, now: Instant, listener: usize, packet: &[u8]) {
        self.check(now, listener, packet, 0);
    }

    /// A repeated or a late packet counts as so many `faults`.
    fn check(&mut self, now: Instant, listener: usize, packet: &[u8], faults: u64) {
        let head = Head::read(packet).filter(|head| head.name == self.name(listener ^ 1));
        let Some(head) = head else { return self.tally.wrong += 1 };
        let voice = &mut self.choirs[head.track as usize].voices[listener ^ 1];
        let (is_new, is_late) = (voice.hear(head.number), now - head.sent > LIFETIME);
        self.tally.wrong += faults * u64::from(is_new == Some(false));
        self.tally.late += faults * u64::from(is_late);
        if is_new == Some(true) && !is_late {
            voice.deliver(now, head, self.fault);
        }
        if is_new == Some(true) && head.sent >= self.fault && !head.track.is_rtcp() {
            if now - head.sent >= self.waited_from {
                voice.caught_up = voice::micros(now - self.fault);
            }
            if let Some(&group) = self.groups.get(listener / 2) {
                self.delays[usize::from(group)].note(head.sent - self.fault, now - head.sent);
            }
        }
        if is_new == Some(true) && self.window.contains(&head.sent) {
            self.tally.heard += 1;
            self.tally.delays += (now - head.sent).0;
        }
    }

    fn name(&self, party: usize) -> u64 {
        mix(self.seed, party as u64)
    }
}

fn fetch(voices: &[Voice], parties: impl Iterator<Item = u32> + Clone) {
    for pass in Pass::all(Way::Both, 1) {
        parties.clone().filter_map(|party| voices.get(party as usize)).for_each(|voice| pass.fetch(voice));
    }
}

fn voices_of(call: usize, tracks: Tracks) -> impl Iterator<Item = (Track, usize)> {
    tracks.iter().flat_map(move |track| [(track, call * 2), (track, call * 2 + 1)])
}

fn frame_bytes(name: u64, track: Track, is_key: bool) -> usize {
    let sizes = track.frame_bytes();
    let usual = sizes.start + (name >> 24) % (sizes.end - sizes.start);
    (if is_key && track == Track::Video { usual * KEY_FRAME.1 } else { usual }) as usize
}

/// The packets that a voice sends in a second, on average.
fn nominal_rate(name: u64, track: Track) -> f64 {
    let packets = |is_key| frame_bytes(name, track, is_key).div_ceil(packet::LONGEST) as u64;
    let cycle = track.interval() * KEY_FRAME.0;
    (packets(false) * (KEY_FRAME.0 - 1) + packets(true)) as f64 * 1e3 / cycle.as_millis_f64()
}

//! Runs must change no answer. Each history is given to two uplinks, of which one has its runs ended before they begin.

use super::*;

struct Dice(u64, u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.1 += 1;
        wire::mix(self.0, self.1) % bound
    }

    fn one_in(&mut self, count: u64) -> bool {
        self.below(count) == 0
    }

    fn of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

/// One stream's sender, which does something odd with about one frame in `odd_in`.
struct Sender {
    ssrc: u8,
    payload_type: u8,
    is_video: bool,
    /// The ticks of a frame, and its time.
    frame: (u32, u64),
    sequence: u16,
    timestamp: u32,
    due: u64,
    odd_in: u64,
}

impl Sender {
    fn new(dice: &mut Dice, ssrc: u8, odd_in: u64) -> Self {
        let codecs = [
            (111, 960, 20_000),
            (111, 960, 20_000),
            (0, 160, 20_000),
            (96, 3_000, 33_333),
            (96, 900, 10_000),
        ];
        let (payload_type, ticks, time) = dice.of(&codecs);
        // Some clocks are fast or slow.
        let frame = (ticks, time * dice.of(&[1_000, 1_000, 1_000, 980, 1_030]) / 1_000);
        let (sequence, timestamp) = (dice.below(1 << 16) as u16, dice.below(1 << 32) as u32);
        Self { ssrc, payload_type, is_video: payload_type == 96, frame, sequence, timestamp, due: 0, odd_in }
    }

    /// The packets of its next frame, each with what a classifier would take it for.
    fn frame(&mut self, dice: &mut Dice) -> Vec<(Vec<u8>, bool)> {
        let (mut ticks, mut time) = self.frame;
        let (mut payload_type, mut back, mut is_video) = (self.payload_type, (0, 0), self.is_video);
        let some = dice.of(&[1, 2, 3, 20, 100, 5_000]);
        match dice.below(self.odd_in * 12) {
            0 => self.sequence = self.sequence.wrapping_add(some),
            1 => self.sequence = self.sequence.wrapping_sub(some),
            2 => ticks *= u32::from(some),
            3 => ticks = (ticks * u32::from(some)).wrapping_neg(),
            4 => (ticks, time) = (ticks * u32::from(some.min(100)), time * u64::from(some.min(100))),
            5 => time *= u64::from(some.min(100)),
            6 => (payload_type, ticks) = (101, 0),
            7 => self.payload_type = dice.of(&[0, 96, 111]),
            8 => back = (some, ticks * u32::from(some)),
            9 => back = (0, ticks * u32::from(some)),
            10 => is_video = !is_video,
            11 => ticks /= 4,
            _ => {}
        }
        (self.timestamp, self.due) = (self.timestamp.wrapping_add(ticks), self.due + time);
        let count = if self.is_video { 1 + dice.below(4) } else { 1 };
        let packet = |_| {
            self.sequence = self.sequence.wrapping_add(1);
            let sequence = self.sequence.wrapping_sub(back.0).to_be_bytes();
            let timestamp = self.timestamp.wrapping_sub(back.1).to_be_bytes();
            ([&[0x80, payload_type][..], &sequence, &timestamp, &[self.ssrc; 4]].concat(), is_video)
        };
        (0..count).map(packet).collect()
    }
}

/// All that an uplink says of a packet, and of itself after that.
fn answers(
    uplink: &mut Uplink,
    now: Instant,
    (packet, is_video): &(Vec<u8>, bool),
    longest: Option<Span>,
) -> impl PartialEq + std::fmt::Debug + use<> {
    let times = [uplink.lag(now, packet), uplink.wait(now, packet, *is_video, longest)];
    let later = now + NOTABLE;
    let others = [
        uplink.wait_of_echo(later),
        uplink.beside_audio(later, PAUSE),
        uplink.wait_of_data(later, PAUSE, false),
    ];
    let flags = [uplink.keeps_time(packet), uplink.is_anchored(packet), uplink.is_new(packet)];
    (times, others, flags, [uplink.audio_clock(now), uplink.clock(now)], uplink.stop_query())
}

/// Gives how many packets there were, and how many went on with a run.
fn compare(seed: u64) -> [u64; 2] {
    let (dice, mut counts) = (&mut Dice(seed, 0), [0; 2]);
    let (odd_in, jitter, echo_in) =
        (dice.of(&[10, 100, 1_000]), dice.of(&[1, 3_000, 50_000]), dice.of(&[5, 20, 300]));
    let mut senders: Vec<_> = (0..dice.of(&[1, 2, 3, 5])).map(|it| Sender::new(dice, it, odd_in)).collect();
    let [mut quick, mut slow] = [(); 2].map(|()| Uplink::default());
    let (mut now, mut queue, mut echo) = (Instant(0), Span::ZERO, None);
    for frame in 0..2_000 {
        let sender = senders.iter_mut().min_by_key(|it| it.due).unwrap();
        if dice.one_in(odd_in * 3) {
            queue = Span::from_millis(dice.of(&[0, 0, 60, 100, 400]));
        }
        // A relay may date an arrival before the last.
        let least = if dice.one_in(odd_in) { now - OPUS_PACKET } else { now };
        now = least.max(Instant(sender.due + 1_000_000 + dice.below(jitter)) + queue);
        if dice.one_in(echo_in) {
            let (round_trip, is_answer) =
                (Span(29_000 + dice.below(jitter + 2_000)) + queue, dice.one_in(20));
            for uplink in [&mut quick, &mut slow] {
                match is_answer {
                    true => uplink.limit(queue),
                    false => uplink.on_echo(round_trip, Span(30_000), Span::ZERO),
                }
            }
            echo = Some((now, queue));
        }
        for packet in sender.frame(dice) {
            let longest = echo.map(|(at, queue)| queue + (now - at)).filter(|_| !dice.one_in(odd_in * 5));
            let answer = answers(&mut quick, now, &packet, longest);
            assert_eq!(answer, answers(&mut slow, now, &packet, longest), "seed {seed}, frame {frame}");
            slow.runs.fill(None);
            slow.find_audio();
            let run = run_of(&mut quick.runs, Header::of(&packet.0).unwrap());
            counts =
                [counts[0] + 1, counts[1] + u64::from(run.is_some_and(|it| it.1.sequence != it.1.began))];
        }
    }
    counts
}

#[test]
fn runs_give_the_answers_of_the_streams_own_rules() {
    let [packets, in_runs] = (0..1_000).map(compare).fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(in_runs * 3 > packets, "only {in_runs} of {packets} packets have tested a run");
}

//! How long a packet takes to and from one of a party's addresses, as far as its echoes of challenges show.

use rtp::age::{DRAINING, NOTABLE, Uplink};
use wire::reception::Echoes;
use wire::{Few, Instant, Span};

/// The interval between challenges to a party that is away from home. A queue can grow unseen for this long.
pub const AWAY_INTERVAL: Span = Span::from_millis(40);

/// The RTT is the least of this many samples, so that one stall does not make packets seem old.
const SAMPLES: usize = 3;

/// Enough for an echo to count after 2.5 s, at 50 challenges a second. A queue whose echoes do not count stays unknown.
const MOST_CHALLENGES: usize = 128;

/// For how long challenges go twice, after data that only echoes can date.
const DOUBLING: Span = Span::from_secs(8);

/// The challenges to one address, and the RTTs that their echoes have shown. What a usual packet needs comes first.
#[derive(Clone, Default)]
#[repr(C)]
pub struct LastMile {
    echoed: Option<Instant>,
    shortest: Option<Span>,
    /// What [`Self::derive`] makes of the samples: the latest RTT, the present one, and the way down at home.
    latest: Span,
    present: Span,
    way_down: Span,
    /// When the oldest of the open challenges was sent, if there is any.
    oldest: Oldest,
    /// The RTT of a slow way that an echo has overtaken, and until when packets may still come by that way.
    overtaken: (Span, Instant),

    /// Oldest first.
    challenges: Few<Open, 2>,
    /// Until when each challenge is sent twice.
    doubled_until: Instant,
    /// The latest RTTs, newest first.
    round_trips: [Option<Span>; SAMPLES],
    /// How much of each is known to have been a wait on the uplink.
    uplink_waits: [Span; SAMPLES],
    /// The last challenge that went that way, and how long before the quick one.
    last_slow: Option<Box<(u128, Span)>>,
}

/// A challenge that has had no echo yet.
#[derive(Clone, Copy)]
pub struct Open {
    /// As bytes, since a `u128` would have every record that holds it padded to 16.
    id: [u8; 16],
    /// When it was sent.
    pub sent: Instant,
}

impl Open {
    /// Its identifier.
    pub fn id(self) -> u128 {
        u128::from_ne_bytes(self.id)
    }
}

/// A time that is never, unless it is set. An `Option` would take twice the room.
#[derive(Clone, Copy)]
struct Oldest(Instant);

impl Default for Oldest {
    fn default() -> Self {
        Self(Instant::NEVER)
    }
}

/// Challenges and their echoes.
impl LastMile {
    /// A packet of media needs only so many of its first bytes.
    pub const USUAL_BYTES: usize = std::mem::offset_of!(Self, challenges);

    /// Notes a challenge that is sent now.
    pub fn note_challenge(&mut self, now: Instant, id: u128) {
        if self.is_full() {
            self.close_oldest(1);
        }
        self.challenges.push(Open { id: id.to_ne_bytes(), sent: now });
        self.oldest = Oldest(self.challenges[0].sent);
    }

    fn close_oldest(&mut self, count: usize) {
        let mut places = 0..;
        self.challenges.retain(|_| places.next() >= Some(count));
        self.oldest = self.challenges.first().map(|it| Oldest(it.sent)).unwrap_or_default();
    }

    /// Works out what each packet asks of the samples. It follows each change to them.
    fn derive(&mut self) {
        let samples = || self.round_trips.into_iter().flatten();
        let ways_down = samples().zip(self.uplink_waits).map(|(round_trip, wait)| round_trip - wait);
        self.way_down = ways_down.min().max(self.shortest).unwrap_or_default();
        self.present = samples().min().unwrap_or_default();
        self.latest = self.round_trips[0].unwrap_or_default();
    }

    /// The open challenges, oldest first.
    pub fn open(&self) -> &[Open] {
        &self.challenges
    }

    /// Whether another would make it forget one.
    pub fn is_full(&self) -> bool {
        self.challenges.len() == MOST_CHALLENGES
    }

    /// Forgets them all.
    pub fn void_challenges(&mut self) {
        self.close_oldest(self.challenges.len());
    }

    /// Whether a queue that is being followed needs another challenge.
    pub fn is_challenge_due(&self, now: Instant) -> bool {
        let last = self.challenges.last().map(|it| it.sent).max(self.echoed);
        last.is_none_or(|last| now >= last + AWAY_INTERVAL * 2)
    }

    /// Notes data that only echoes can date. A lost one would pass for a stall, so challenges go twice for a while.
    pub(crate) fn note_undated_data(&mut self, now: Instant) {
        self.doubled_until = now + DOUBLING;
    }

    /// Whether a challenge is sent twice. Only its first echo counts.
    pub fn doubles_challenges(&self, now: Instant) -> bool {
        now < self.doubled_until
    }

    /// Takes an echo, and says whether `id` was that of an open challenge. A connection of TCP `keeps_order` whatever the delay.
    pub fn on_echo(&mut self, now: Instant, id: u128, keeps_order: bool) -> bool {
        if let Some((_, lead)) = self.last_slow.take_if(|slow| slow.0 == id).map(|it| *it) {
            self.overtaken.1 = self.overtaken.1.min(now + lead + DRAINING);
        }
        let Some(index) = self.challenges.iter().position(|it| it.id() == id) else { return false };
        let round_trip = now - self.challenges[index].sent;
        // A queue keeps its order. A delay that ends at once does not: earlier echoes are missing, and this is much quicker.
        let may_overtake = index > 0 && !keeps_order;
        if let Some(slow) = self.round_trips[0].filter(|&last| may_overtake && last > round_trip + DRAINING) {
            self.overtaken = (slow, now + (slow - round_trip));
            let last = self.challenges[index - 1];
            self.last_slow = Some((last.id(), self.challenges[index].sent - last.sent).into());
        }
        self.close_oldest(index + 1);
        self.note_round_trip(now, round_trip);
        true
    }

    /// Takes a `round_trip` that has just ended, however it was measured.
    pub fn note_round_trip(&mut self, now: Instant, round_trip: Span) {
        self.round_trips.copy_within(..SAMPLES - 1, 1);
        self.uplink_waits.copy_within(..SAMPLES - 1, 1);
        (self.round_trips[0], self.uplink_waits[0], self.echoed) = (Some(round_trip), Span::ZERO, Some(now));
        self.shortest = Some(self.shortest.map_or(round_trip, |shortest| shortest.min(round_trip)));
        self.derive();
    }

    /// Gives the latest echo to the `uplink` that it has come by, and learns how long it waited there. It took at most
    /// this `round_trip`, and the `least` before it was this.
    pub fn compare_with(&mut self, now: Instant, uplink: &mut Uplink, round_trip: Span, least: Span) {
        uplink.on_echo(round_trip, least, self.overtaken_queue(now));
        self.uplink_waits[0] = uplink.wait_of_echo(now);
        self.derive();
    }

    /// Closes the challenge that has this `id`, and those before it, if its echo is timed in another way.
    pub fn close(&mut self, id: u128) {
        let count = self.challenges.iter().position(|it| it.id() == id).map_or(0, |index| index + 1);
        self.close_oldest(count);
    }

    /// Takes a `round_trip` from before the first echo for the least so far.
    pub fn begin_with(&mut self, round_trip: Span) {
        self.shortest.get_or_insert(round_trip);
        self.derive();
    }

    /// When the last echo came.
    pub fn echoed(&self) -> Option<Instant> {
        self.echoed
    }

    /// Whether it has had too few to be sure of the RTT.
    pub fn lacks_samples(&self) -> bool {
        self.round_trips.contains(&None)
    }
}

/// The delays that follow from those.
impl LastMile {
    /// The present RTT.
    pub fn round_trip(&self) -> Span {
        self.present
    }

    /// The most that a packet which arrives now has taken. On a last mile that is the whole RTT, since one direction
    /// may be much the slower. If the path also crosses a `link` with this RTT, each direction has half of that, and all
    /// growth of the RTT is assumed to be a queue in this direction.
    #[inline]
    pub fn uplink_delay(&self, now: Instant, link: Option<Span>) -> Span {
        if link.is_none() {
            return self.present.max(self.shortest.unwrap_or_default());
        }
        // A packet may have left just after the last echo, and where there is a queue it may have waited ever since.
        let behind_echo = self.echoed.filter(|_| self.queue(now) >= NOTABLE);
        // On a path that has not been challenged since, the time since that echo shows no queue.
        let since =
            |echoed| if self.challenges.is_empty() { AWAY_INTERVAL.min(now - echoed) } else { now - echoed };
        let queue = behind_echo.map_or(Span::ZERO, |echoed| self.last_queue() + since(echoed));
        self.delay(now, link, 1).max(self.uplink_delay_after(queue, link))
    }

    /// The same for a packet that is known to have had this `wait` in a queue.
    #[inline]
    pub fn uplink_delay_after(&self, wait: Span, link: Option<Span>) -> Span {
        let shortest = self.shortest.unwrap_or_default();
        shortest - link.unwrap_or_default().min(shortest) / 2 + wait
    }

    /// The longest wait in a queue for a packet that `arrived` then. It was sent after the last echo's challenge.
    #[inline]
    pub fn longest_wait(&self, arrived: Instant) -> Option<Span> {
        self.echoed.map(|echoed| self.last_queue().max(self.overtaken_queue(arrived)) + (arrived - echoed))
    }

    /// The wait of packets that echoes have overtaken, while those may still come.
    #[inline]
    pub fn overtaken_queue(&self, now: Instant) -> Span {
        let (round_trip, until) = self.overtaken;
        if now < until { round_trip - self.shortest.unwrap_or_default() } else { Span::ZERO }
    }

    /// The RTT of the latest echo.
    pub fn latest(&self) -> Option<Span> {
        self.round_trips[0]
    }

    /// That of the one before it.
    pub fn previous(&self) -> Option<Span> {
        self.round_trips[1]
    }

    /// The RTT with no queue.
    pub fn least(&self) -> Option<Span> {
        self.shortest
    }

    /// By how much the latest echo was slower than the quickest.
    #[inline]
    pub fn last_queue(&self) -> Span {
        self.latest - self.shortest.unwrap_or_default()
    }

    /// How long a packet that is sent now will take. A challenge shows the queue as it was when the challenge joined
    /// it. If a link is offered three times its rate, as when a whole site's parties move to it, the queue has tripled
    /// by the time that the challenge comes out.
    #[inline]
    pub fn downlink_delay(&self, now: Instant, link: Option<Span>) -> Span {
        if link.is_some() {
            return self.delay(now, link, 0) + self.downlink_queue(now) * 3;
        }
        self.way_down
    }

    /// How much of the growth of the RTT may be on the way down.
    pub fn downlink_queue(&self, now: Instant) -> Span {
        self.queue(now) - self.uplink_waits[0]
    }

    /// How much of the latest RTT was a wait on the uplink, which delays nothing on its way down.
    pub fn uplink_wait(&self) -> Span {
        self.uplink_waits[0]
    }

    /// How much the delays of both directions are above half of the RTT while there is no queue.
    pub fn age_error(&self, now: Instant, link: Option<Span>) -> Span {
        self.delay(now, link, 0) - self.round_trip() / 2
    }

    fn delay(&self, now: Instant, link: Option<Span>, growth: u64) -> Span {
        let Some((shortest, link)) = self.shortest.zip(link) else { return self.round_trip() };
        shortest - link.min(shortest) / 2 + self.queue(now) * growth
    }

    /// What an echo with this `id` shows of the open challenges. A path's first shows nothing, since the party may not have been ready.
    pub fn echoes_with(&self, now: Instant, id: u128) -> Option<Echoes> {
        let index = self.challenges.iter().position(|it| it.id() == id)?;
        let (first, sent) = (self.challenges[0].sent, self.challenges[index].sent);
        Some(Echoes::of_one(index as u32, sent - first, now - sent - self.shortest?))
    }

    /// Whether an echo has come since this `time`.
    #[inline]
    pub fn has_echoed_since(&self, time: Instant) -> bool {
        self.echoed >= Some(time)
    }

    /// Whether an echo is later than jitter explains.
    #[inline]
    pub fn is_echo_overdue(&self, now: Instant) -> bool {
        now >= self.oldest.0 + self.round_trip() + NOTABLE
    }

    /// How much the RTT has grown, by the latest echo or by the wait for one that is overdue.
    #[inline]
    pub fn queue(&self, now: Instant) -> Span {
        let overdue = now - self.oldest.0;
        self.latest.max(overdue) - self.shortest.unwrap_or_default()
    }
}

//! How long a packet takes on a path, as far as its echoes show.

use rtp::age::NOTABLE;
use stun_types::message::TransactionId;
use wire::reception::Echoes;
use wire::{Instant, Span};

use super::{AWAY_INTERVAL, Path};

impl Path {
    /// The most that a packet which arrives now has taken. On a last mile that is the whole RTT, since one direction
    /// may be much the slower. If the path also crosses a `link` with this RTT, each direction has half of that, and all
    /// growth of the RTT is assumed to be a queue in this direction.
    pub fn uplink_delay(&self, now: Instant, link: Option<Span>) -> Span {
        // A packet may have left just after the last echo, and where there is a queue it may have waited ever since.
        let behind_echo = self.echoed.filter(|_| link.is_some() && self.queue(now) >= NOTABLE);
        // On a path that has not been challenged since, the time since that echo shows no queue.
        let since =
            |echoed| if self.challenges.is_empty() { AWAY_INTERVAL.min(now - echoed) } else { now - echoed };
        let queue = behind_echo.map_or(Span::ZERO, |echoed| self.last_queue() + since(echoed));
        self.delay(now, link, 1).max(self.uplink_delay_after(queue, link))
    }

    /// The same for a packet that is known to have had this `wait` in a queue.
    pub fn uplink_delay_after(&self, wait: Span, link: Option<Span>) -> Span {
        let shortest = self.shortest.unwrap_or_default();
        shortest - link.unwrap_or_default().min(shortest) / 2 + wait
    }

    /// The longest wait in a queue for a packet that `arrived` then. It was sent after the last echo's challenge.
    pub fn longest_wait(&self, arrived: Instant) -> Option<Span> {
        self.echoed.map(|echoed| self.last_queue().max(self.overtaken_queue(arrived)) + (arrived - echoed))
    }

    /// The wait of packets that echoes have overtaken, while those may still come.
    pub fn overtaken_queue(&self, now: Instant) -> Span {
        let (round_trip, until) = self.overtaken;
        if now < until { round_trip - self.shortest.unwrap_or_default() } else { Span::ZERO }
    }

    /// The RTT of the latest echo, and the least of all.
    pub fn latest_and_least(&self) -> (Span, Span) {
        (self.round_trips[0].unwrap_or_default(), self.shortest.unwrap_or_default())
    }

    /// By how much the latest echo was slower than the quickest.
    fn last_queue(&self) -> Span {
        self.round_trips[0].unwrap_or_default() - self.shortest.unwrap_or_default()
    }

    /// How long a packet that is sent now will take. A challenge shows the queue as it was when the challenge joined
    /// it. If a link is offered three times its rate, as when a whole site's parties move to it, the queue has tripled
    /// by the time that the challenge comes out.
    pub fn downlink_delay(&self, now: Instant, link: Option<Span>) -> Span {
        if link.is_some() {
            return self.delay(now, link, 0) + self.downlink_queue(now) * 3;
        }
        let samples = self.round_trips.into_iter().flatten().zip(self.uplink_waits);
        samples.map(|(round_trip, wait)| round_trip - wait).min().max(self.shortest).unwrap_or_default()
    }

    /// How much of the growth of the RTT may be on the way down.
    pub fn downlink_queue(&self, now: Instant) -> Span {
        self.queue(now) - self.uplink_waits[0]
    }

    /// Notes that the latest echo had this `wait` on the uplink, which delays nothing on its way down.
    pub fn note_uplink_wait(&mut self, wait: Span) {
        self.uplink_waits[0] = wait;
    }

    /// How much those two are above half of the RTT while there is no queue.
    pub fn age_error(&self, now: Instant, link: Option<Span>) -> Span {
        self.delay(now, link, 0) - self.round_trip() / 2
    }

    fn delay(&self, now: Instant, link: Option<Span>, growth: u64) -> Span {
        let Some((shortest, link)) = self.shortest.zip(link) else { return self.round_trip() };
        shortest - link.min(shortest) / 2 + self.queue(now) * growth
    }

    /// What an echo with this `id` shows of the open challenges. A path's first shows nothing, since the party may not have been ready.
    pub fn echoes_with(&self, now: Instant, id: TransactionId) -> Option<Echoes> {
        let index = self.challenges.iter().position(|&(open, _)| open == id)?;
        let (first, sent) = (self.challenges[0].1, self.challenges[index].1);
        Some(Echoes::of_one(index as u32, sent - first, now - sent - self.shortest?))
    }

    pub fn has_echoed_since(&self, time: Instant) -> bool {
        self.echoed >= Some(time)
    }

    /// Whether an echo is later than jitter explains.
    pub fn is_echo_overdue(&self, now: Instant) -> bool {
        self.challenges.front().is_some_and(|&(_, sent)| now >= sent + self.round_trip() + NOTABLE)
    }

    /// How much the RTT has grown, by the latest echo or by the wait for one that is overdue.
    pub fn queue(&self, now: Instant) -> Span {
        let overdue = self.challenges.front().map_or(Span::ZERO, |&(_, sent)| now - sent);
        self.round_trips[0].unwrap_or_default().max(overdue) - self.shortest.unwrap_or_default()
    }
}

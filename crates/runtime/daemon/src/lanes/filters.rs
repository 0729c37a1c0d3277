//! Keeps the filters of a lane's sockets in step with what it sheds, so that the kernel drops that.

use std::net::SocketAddr;

use net::{RtpSource, Socket};
use relay::{MAX_READ_TIME, Relay, Shed};
use wire::framing::is_tunnelled;
use wire::{Instant, Span};

use crate::turn::Worker;

/// The filters are made anew this often, since a party may change its address.
const RENEWED_EVERY: Span = Span::from_millis(500);

#[derive(Default)]
pub(super) struct Filters {
    /// The [shedding](Relay::shedding) that they were made for, and when.
    made: (Option<(u64, bool)>, Instant),
    /// What the lane's own socket and TURN's have dropped, and when that was read.
    counted: ([u64; 2], Instant),
}

impl Filters {
    /// Call it at the end of each turn.
    pub fn review(
        &mut self,
        now: Instant,
        relay: &mut Relay,
        socket: &Socket,
        mut turn: Option<&mut Worker>,
    ) {
        let shedding = relay.shedding();
        let is_due = shedding != self.made.0 || shedding.is_some() && now >= self.made.1 + RENEWED_EVERY;
        if is_due {
            self.made = (shedding, now);
            let parties = relay.shed_addresses().filter(|&(it, _)| !is_tunnelled(it));
            socket.drop_rtp_from(
                parties.map(|(it, shed)| source(it, None, shed)).collect(),
                Shed::LARGEST_AUDIO,
            );
            if let Some(turn) = &mut turn {
                let channels = shed_channels(now, relay, turn);
                turn.listener().drop_rtp_from(channels, Shed::LARGEST_AUDIO);
            }
        }
        // A socket tells its filter's drops from overflows by how full it is when it is asked.
        if is_due || shedding.is_some() && now >= self.counted.1 + MAX_READ_TIME {
            let filtered = [socket.filtered(), turn.as_ref().map_or(0, |it| it.listener().filtered())];
            let (before, _) = std::mem::replace(&mut self.counted, (filtered, now));
            relay.note_filtered(filtered[0] - before[0]);
            turn.and_then(|it| it.servers().next())
                .into_iter()
                .for_each(|it| it.note_filtered(filtered[1] - before[1]));
        }
    }
}

/// A filter does not look at which of the host's addresses a datagram is for. So a client of two is left out.
fn shed_channels(now: Instant, relay: &Relay, turn: &mut Worker) -> Vec<RtpSource> {
    let mut channels = Vec::new();
    turn.servers()
        .for_each(|it| channels.extend(it.shed_channels(now, |call, video| relay.shed_of(call, video))));
    if turn.servers().nth(1).is_some() {
        channels.retain(|&(address, ..)| {
            turn.servers().filter(|it| it.serves(turn::Client { address, connection: None })).count() == 1
        });
    }
    channels.into_iter().map(|(address, channel, shed)| source(address, Some(channel), shed)).collect()
}

fn source(address: SocketAddr, channel: Option<u16>, shed: Shed) -> RtpSource {
    RtpSource { only_long: shed == Shed::Video, address, channel }
}

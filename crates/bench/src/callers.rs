//! Meshline's callers, as phones.

use std::net::SocketAddr;

use anyhow::Result;
use caller::{Caller, Event, Options, Stream};
use daemon::secrets;
use wire::{Class, Instant, Invitation, Outbox, SiteId};

use crate::fleet::Fleet;
use crate::phones::{Phone, Phones};
use crate::{Media, now};

/// The start of the year 2100, in seconds since 1970.
const EXPIRY: u64 = 4_102_444_800;

pub struct Party {
    caller: Caller,
    is_admitted: bool,
}

/// Calls from the fleet's first site to its last, which may be the same.
pub fn crew(fleet: &Fleet, media: Media, per_socket: usize) -> Result<Phones<Party>> {
    let (issuer, directory) = (fleet.issuer.clone(), fleet.directory.clone());
    let homes = [SiteId(0), SiteId(directory.sites.len() as u8 - 1)];
    let class = if media == Media::Video { Class::Video } else { Class::Audio };
    let place = move |_: [&_; 2]| {
        let call = String::from(secrets::random());
        let invitation = Invitation { call, class, homes, expires: EXPIRY, secret: secrets::random() };
        Ok(issuer.mint(&directory, &invitation).map(|credential| Party {
            caller: Caller::new(now(), &credential, Options::default(), secrets::random().0),
            is_admitted: false,
        }))
    };
    Phones::new(Box::new(place), per_socket)
}

impl Phone for Party {
    fn is_up(&self) -> bool {
        self.is_admitted
    }

    fn say(&mut self, now: Instant, media: Media, packet: &[u8], _: &mut Outbox) {
        let stream = if media == Media::Video { Stream::Video } else { Stream::Audio };
        // One that the caller will not take shows as lost.
        self.caller.send_media(now, stream, packet).ok();
    }

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], mut hear: impl FnMut(&[u8])) {
        self.caller.handle_datagram(now, from, datagram);
        while let Some(event) = self.caller.poll_event() {
            match event {
                Event::Admitted(_) => self.is_admitted = true,
                Event::Ended(_) => self.is_admitted = false,
                Event::Media { payload, .. } => hear(&payload),
                _ => {}
            }
        }
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        self.caller.advance(now, out);
        self.caller.deadline()
    }
}

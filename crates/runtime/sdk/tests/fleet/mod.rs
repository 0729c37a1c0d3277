//! The smallest fleet there is: one real relay on a loopback socket, with a mailbox in memory, on a thread of the test.

use std::net::UdpSocket;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use mailbox::{Limits, MemoryStore};
use relay::{Event, Relay, Setup};
use wire::{
    Cell, CellId, Credential, Directory, Identity, Instant, Invitation, Issuer, MAX_DATAGRAM, Member, Outbox,
    Rate, RelayId, Secret, Site, SiteId, Span, VideoRate,
};

/// The relay runs for as long as it shares the directory with this.
pub struct Fleet {
    directory: Arc<Directory>,
    issuer: Issuer,
}

impl Fleet {
    pub fn start() -> Self {
        Self::with_proxies(vec![RelayId::default()])
    }

    /// With no proxy, its cell is down.
    pub fn with_proxies(proxies: Vec<RelayId>) -> Self {
        let cells = [(CellId(0), Cell { proxies })].into();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (identity, issuer) = (Identity::new(&Secret([1; 32])), Issuer::new(&Secret([2; 32])));
        let (address, rate) = (socket.local_addr().unwrap(), Rate::from_mbps(100.0));
        let site = Site::new("here", [(0, Member::new(address, &identity, rate))].into());
        let (sites, issuers) = ([(SiteId(0), site)].into(), vec![issuer.public_key()]);
        let directory = Arc::new(Directory { issuers, cells, ..Directory::new(sites, rate) });
        let setup = Setup {
            lane: Default::default(),
            id: RelayId::default(),
            identity,
            directory: Arc::new(Directory::clone(&directory)),
            fleet_secrets: vec![Secret([3; 32])],
            policy: Default::default(),
            unix_time: 0,
            seed: [4; 32],
        };
        let wanted = Arc::downgrade(&directory);
        thread::spawn(move || serve(&socket, setup, || wanted.strong_count() > 0));
        Self { directory, issuer }
    }

    pub fn call(&self, name: &str) -> [Credential; 2] {
        let (homes, secret) = ([SiteId(0); 2], Secret([5; 32]));
        let invitation = Invitation {
            call: name.into(),
            video: [VideoRate::USUAL; 2],
            homes,
            since: 0,
            expires: 3_600,
            secret,
        };
        self.issuer.mint(&self.directory, &invitation)
    }
}

fn serve(socket: &UdpSocket, setup: Setup, is_wanted: impl Fn() -> bool) {
    let (mut relay, mut out) = (Relay::new(Instant(0), setup), Outbox::default());
    // Its first seconds, in which it admits nothing, pass in virtual time.
    let mut ready = Instant(0);
    while !relay.is_ready() || ready < Instant(10_000_000) {
        ready += Span::from_millis(10);
        relay.advance(ready, &mut out);
    }
    let (started, mut buffer) = (std::time::Instant::now(), [0; MAX_DATAGRAM]);
    let now = || ready + started.elapsed().into();
    let mut store = MemoryStore::new(Limits::default());
    socket.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    while is_wanted() {
        if let Ok((len, from)) = socket.recv_from(&mut buffer) {
            relay.handle_datagram(now(), from, &mut buffer[..len]);
        }
        while let Some(event) = relay.poll_event() {
            let Event::Mail(job) = event else { continue };
            for reply in store.handle(now(), job.leg, job.request) {
                relay.handle_mail(now(), job.reply_to, reply);
            }
        }
        relay.advance(now(), &mut out);
        out.iter().for_each(|(to, datagram)| drop(socket.send_to(datagram, to)));
        out.clear();
    }
}

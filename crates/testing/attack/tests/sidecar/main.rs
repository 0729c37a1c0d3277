//! A sidecar among real relays, in virtual time. Every party asserts that no packet is late, or of another call.

mod calls;
mod faults;
mod forgery;
mod overlapping;
mod renewals;
mod requests;
mod streams;
mod takeovers;

use emulation::ServerKind;
use meshline_attack::{Handle, World, address, directory};
use sidecar::{Request, Status};
use wire::{Credential, RelayId, Span, VideoRate};

const KINDS: [ServerKind; 3] = [ServerKind::Lite, ServerKind::Controlled, ServerKind::Controlling];

/// The server's site, and the browser's.
const HOMES: [u8; 2] = [1, 2];

fn ms(millis: u64) -> Span {
    Span::from_millis(millis)
}

/// Three sites of three relays, and a sidecar.
struct Stage {
    world: World,
    sidecar: Handle,
}

/// A call between the server and a browser.
struct Call {
    /// The server's.
    credential: Credential,
    server: Handle,
    browser: Handle,
}

impl Stage {
    fn new() -> Self {
        Self::with_links(100.0)
    }

    fn with_links(mbps: f64) -> Self {
        let mut world = World::new(directory(&[3, 3, 3], mbps));
        Self { sidecar: world.start_sidecar(HOMES[0]), world }
    }

    /// A call of audio, which has had a second to connect.
    fn call(&mut self, kind: ServerKind) -> Call {
        let credentials = self.world.mint_ice(VideoRate::NONE, HOMES);
        self.connect(credentials, kind)
    }

    fn connect(&mut self, [credential, other]: [Credential; 2], kind: ServerKind) -> Call {
        let (server, browser) =
            (self.world.serve(self.sidecar, &credential, kind), self.world.browse(&other));
        self.world.run(ms(1_000));
        Call { credential, server, browser }
    }

    fn put(&mut self, name: &str, request: Request) -> Result<(), sidecar::Error> {
        let now = self.world.now;
        self.world.sidecar(self.sidecar).put(now, name, request)
    }

    fn renew(&mut self, credential: &Credential) {
        self.put(&credential.call, Request { credential: credential.ice.clone(), ..Request::default() })
            .unwrap();
    }

    fn find(&mut self, name: &str) -> Option<Status> {
        let (now, unix_time) = (self.world.now, self.world.unix_time());
        self.world.sidecar(self.sidecar).sidecar.status(now, unix_time, name)
    }

    fn status(&mut self, call: &Call) -> Status {
        self.find(&call.credential.call).unwrap()
    }

    fn edge(&mut self, call: &Call) -> RelayId {
        let edge = self.status(call).edge;
        self.world.directory.relays().find(|&it| Some(address(it)) == edge).unwrap()
    }

    fn counters(&mut self) -> sidecar::Counters {
        self.world.sidecar(self.sidecar).sidecar.counters()
    }

    /// Asserts that both parties now hear all audio, and have never had a packet twice. Returns their longest gap.
    #[track_caller]
    fn assert_heard(&mut self, call: &Call) -> Span {
        let parties = [call.server, call.browser];
        let before = parties.map(|it| self.world.browser(it).heard[0]);
        self.world.run(ms(1_000));
        let status = self.status(call);
        for (party, before) in parties.into_iter().zip(before) {
            let party = self.world.browser(party);
            assert!(
                (49..=51).contains(&(party.heard[0] - before)),
                "{}: {status:?}",
                party.heard[0] - before
            );
            assert_eq!(party.client.summary().duplicates_dropped, 0);
        }
        parties.map(|it| self.world.browser(it).longest_gap).into_iter().max().unwrap()
    }

    /// All that is sent in the next `span`.
    fn capture(&mut self, span: Span) -> Vec<(Handle, Handle, Vec<u8>)> {
        self.world.tap = Some(Vec::new());
        self.world.run(span);
        self.world.tap.take().unwrap()
    }

    /// The ports of the sidecar's only party: towards the server, and towards the overlay.
    fn ports(&mut self, call: &Call) -> [Handle; 2] {
        let (captured, edge) = (self.capture(ms(50)), address(self.edge(call)));
        [call.server, edge]
            .map(|to| captured.iter().find(|it| it.0.ip() == self.sidecar.ip() && it.1 == to).unwrap().0)
    }
}

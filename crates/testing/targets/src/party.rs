//! The fuzz target for the caller, attacked by a hostile edge and a hostile other party.

use caller::{Caller, Options};
use trunk::Endpoint;
use wire::access::{Down, Epoch, State, Ticket, Up};
use wire::{Cell, CellId, Instant, Kind, Outbox, Span, VideoRate};

use crate::script::{steps, word};
use attack::{Rogue, START, World, address, directory, identity, relay};

struct Line {
    now: Instant,
    caller: Caller,
    edge: Rogue,
}

impl Line {
    /// A dozen turns, so that a long wait costs no more than a short one.
    fn run(&mut self, span: Span) {
        let (here, mut out) = (address(relay(0, 0)), Outbox::default());
        for _ in 0..12 {
            self.now += span / 12;
            self.edge.now = self.now;
            self.caller.advance(self.now, &mut out);
            out.iter().for_each(|(_, bytes)| self.edge.handle_datagram(self.now, here, &mut bytes.to_vec()));
            out.clear();
            self.edge.advance(self.now, &mut out);
            out.iter()
                .for_each(|(_, bytes)| self.caller.handle_datagram(self.now, here, &mut bytes.to_vec()));
            out.clear();
            while self.caller.poll_event().is_some() {}
        }
    }
}

/// Any signal from the edge, and any note or piece of media under the call's own key.
pub fn caller(input: &[u8]) {
    let Some((&choice, input)) = input.split_first() else { return };
    let (id, mut directory) = (relay(0, 0), directory(&[1], 100.0));
    directory.cells.extend((choice & 1 == 0).then(|| (CellId(0), Cell { proxies: vec![id] })));
    let mut world = World::empty(directory);
    let [ours, theirs] = world.mint(VideoRate::USUAL, [0, 0]);
    let options = Options { durable: choice & 2 != 0, always_store: choice & 4 != 0, ..Options::default() };
    let endpoint = Endpoint::for_relay(START, id, &identity(id), world.directory, options.trunk, [1; 32]);
    let mut other = Caller::new(START, &theirs, Options::default(), [2; 32]);
    let caller = Caller::new(START, &ours, options.clone(), [3; 32]);
    let mut line = Line { now: START, caller, edge: Rogue::new(START, endpoint, None, 0) };
    line.run(Span::from_millis(60));

    let attach = line.edge.payloads(Kind::Signal).find_map(|body| wire::decode(body).ok());
    let Some(Up::Attach { epoch: epoch @ Epoch { incarnation, .. }, .. }) = attach else {
        panic!("it did not attach")
    };
    for (revision, step) in (1..).zip(steps(input, &[word(&wire::encode(&incarnation))])) {
        let Line { now, caller, edge } = &mut line;
        let mut deliver = |payload: &[u8]| edge.access.into_iter().for_each(|to| edge.send(to, &[], payload));
        match step.verb % 12 {
            0 => line.run(step.wait() * 4),
            1 => deliver(&step.bytes),
            2 => deliver(&[&[Kind::Signal as u8, 1], &step.bytes[..]].concat()),
            3 | 4 => deliver(&other.forge(Kind::Control, false, &[&[1], &step.bytes[..]].concat())),
            5 => deliver(&other.forge(Kind::Video, step.detail & 1 == 0, &step.bytes)),
            6 => {
                let state = State::Admitted {
                    ticket: Ticket(step.bytes),
                    path: vec![],
                    backup: None,
                    video: Default::default(),
                    is_late: false,
                    is_fallback_site_narrow: false,
                    round_trip: Span::ZERO,
                };
                edge.say(Kind::Signal, &wire::encode(&Down::Status { epoch, revision, state }));
            }
            7 => _ = caller.send_control(*now, &step.bytes.repeat(usize::from(step.detail % 16))),
            8 => caller.hang_up(*now),
            9 => {
                caller.handled();
                caller.saved(*now, &caller.checkpoint());
            }
            10 => other = Caller::new(*now, &theirs, Options::default(), [step.detail; 32]),
            _ => {
                let options = Options { resume: Some(caller.checkpoint()), ..options.clone() };
                *caller = Caller::new(*now, &ours, options, [step.detail; 32]);
            }
        }
        line.run(Span::from_millis(12));
    }
}

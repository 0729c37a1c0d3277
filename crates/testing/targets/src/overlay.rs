//! Fuzz targets for the relay's state machine, attacked by peers that have valid keys or tokens.

use trunk::Peer;
use wire::access::Up;
use wire::{Address, CallId, Cell, CellId, Header, Kind, Leg, Party, Path, RelayId, Span, VideoRate};

use crate::script::{Step, steps, word};
use attack::{Handle, World, directory, identity, relay};

/// London has two, so that either can be captured and leave the other to fool.
const RELAYS: [RelayId; 4] = [relay(0, 0), relay(0, 1), relay(1, 0), relay(2, 0)];

/// Long enough for grants and refreshed reservations to be swept, and for each leg's review.
const AFTERMATH: Span = Span::from_millis(1_200);

/// Waits end after this much in all, so that no input takes long.
const LONGEST_STORY: Span = Span::from_secs(12);

/// The place of `SignedLsa` among the relay's signals, and more than their number. A test beside them keeps both true.
const SEQ: u8 = 2;
const SIGNALS: u8 = 25;

/// Encodes a struct of `count` fields, given their `bytes`. The relay's own types are private.
fn record(count: u8, bytes: &[&[u8]]) -> Vec<u8> {
    let bytes = bytes.concat();
    [wire::encode(&(count, bytes.len())), bytes].concat()
}

fn world() -> World {
    let mut directory = directory(&[2, 1, 1], 8.0);
    directory.cells.insert(CellId(0), Cell { proxies: vec![RELAYS[2]] });
    World::new(directory)
}

/// Whoever has both tokens of one call says anything, in any number of sessions, at any relays.
/// Another call must lose nothing.
pub fn edge(input: &[u8]) {
    let mut world = world();
    let tokens = world.mint(VideoRate::USUAL, [0, 2]).map(|credential| credential.token);
    let mut sessions = [world.intrude(RELAYS[0], &tokens[0]), world.intrude(RELAYS[3], &tokens[1])].to_vec();
    sessions.iter().for_each(|&session| world.rogue(session).attach(None, None));
    let bystanders = world.call(VideoRate::NONE, [0, 2]);
    let tickets: Vec<_> = sessions.iter().map(|&session| world.rogue(session).ticket()).collect();
    let words: Vec<_> = tickets.iter().map(|ticket| word(&wire::encode(ticket))).collect();

    let end = world.now + LONGEST_STORY;
    for step in steps(input, &words) {
        let (session, extra) =
            (sessions[usize::from(step.verb >> 4) % sessions.len()], usize::from(step.detail));
        let rogue = world.rogue(session);
        match step.verb % 8 {
            0 => world.run(step.wait().min(end - world.now)),
            1 => rogue.say(Kind::Signal, &[&[1], &step.bytes[..]].concat()),
            2 => rogue.access.into_iter().for_each(|edge| rogue.send(edge, &[], &step.bytes)),
            3 => (0..extra / 16)
                .for_each(|_| rogue.say([Kind::Audio, Kind::Video, Kind::Control][extra % 3], &step.bytes)),
            4 => rogue.attach(tickets.get(extra % 3).cloned().flatten(), RELAYS.get(extra >> 5).copied()),
            5 => rogue.stand_by(),
            6 => rogue.tell(&Up::Leave),
            _ => sessions.push(world.intrude(RELAYS[extra % 4], &tokens[extra >> 7])),
        }
    }
    world.run(AFTERMATH);
    assert_eq!(world.lost(bystanders), 0);
}

/// A relay's keys are stolen while a call runs, and the thief sends any packet or signal. It can spoil the call, but it
/// must not crash or hang another relay.
pub fn signals(input: &[u8]) {
    let Some((&choice, input)) = input.split_first() else { return };
    let mut world = world();
    let credentials = world.mint(VideoRate::NONE, [0, 2]);
    let call = CallId::named(&credentials[0].call);
    let captured = RELAYS[usize::from(choice % 3)];
    let join = |world: &mut World| credentials.iter().for_each(|it| _ = world.join(it, VideoRate::NONE));
    if choice & 4 == 0 {
        join(&mut world);
        world.run(Span::from_millis(400));
    }
    let thief = world.pose(captured, &identity(captured));
    if choice & 4 != 0 {
        join(&mut world);
    }
    world.run(Span::from_millis(400));

    let legs = [Party::A, Party::B].map(|party| word(&wire::encode(&Leg { call, party })));
    let end = world.now + LONGEST_STORY;
    for step in steps(input, &[&legs[..], &[call.0.to_be_bytes().to_vec()]].concat()) {
        match step.verb % 8 {
            0 => world.run(step.wait().min(end - world.now)),
            _ => misbehave(&mut world, (thief, captured), &step),
        }
    }
    world.run(AFTERMATH);
    for id in RELAYS.into_iter().filter(|&id| id != captured) {
        let now = world.now;
        let relay = world.relay(id);
        let _ = (
            relay.status(now),
            relay.links(),
            relay.call(now, call),
            relay.route_to(captured.site, &Default::default()),
        );
    }
}

fn misbehave(world: &mut World, (thief, me): (Handle, RelayId), step: &Step) {
    let to = RELAYS[usize::from(step.verb >> 3) % 4];
    let path = Path::new((me.site != to.site).then_some(me.site).into_iter().chain([to.site]));
    let header = Header::new(Kind::Signal, Address::Relay(to.index), path.expect("two sites fit"));
    let rogue = world.rogue(thief);
    let packets = rogue.heard.iter().filter_map(|payload| Header::decode(payload).ok());
    let signals: Vec<_> = packets.filter(|(it, _)| it.kind == Kind::Signal).map(|(_, body)| body).collect();
    let envelope = |variant: u8, body: &[u8]| record(2, &[&word(&wire::encode(&(me, variant))), body]);
    let body = match step.verb % 8 {
        1 => return rogue.send(Peer::Relay(to), &[], &step.bytes),
        2 => return send_on(world, thief, to, step),
        3 => step.patch(step.pick(&signals).copied().unwrap_or_default()),
        4 => [&[1], &step.bytes[..]].concat(),
        5 => {
            let lsa = record(3, &[&[me.site.0], &step.bytes]);
            let signed = record(2, &[&word(&wire::encode(&(&lsa, identity(me).sign(&lsa))))]);
            envelope(SEQ, &word(&signed))
        }
        _ => envelope(step.detail % SIGNALS, &step.bytes),
    };
    rogue.pass(to, header, &body);
}

/// The thief alters a packet that it has overheard, and forwards it with a fresh timestamp, however old it is.
fn send_on(world: &mut World, thief: Handle, to: RelayId, step: &Step) {
    let rogue = world.rogue(thief);
    let overheard = step.pick(&rogue.heard).cloned().unwrap_or_default();
    let packet = step.patch(&overheard);
    rogue.send(Peer::Relay(to), &[], &packet);
    if let (Ok((was, sealed)), Ok((is, sent))) = (Header::decode(&overheard), Header::decode(&packet))
        && let (Kind::Audio, Address::Caller(leg, _)) = (was.kind, was.to)
        && (is.kind, sent) == (Kind::Audio, sealed)
    {
        world.note_lie(leg, sealed);
    }
}

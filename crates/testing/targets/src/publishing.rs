//! Fuzz targets for the signed directory: its file, its spread, and the request with which a host joins.

use std::sync::{Arc, LazyLock};

use config::Listing;
use directory::{Event, Head, Message, Replica, Signed, Stage, Status};
use operator::fleet;
use operator::fleet::joining::{Registrar, seal};
use wire::{Channel, Instant, Secret, Span};

use crate::script::{steps, word};
use attack::{START, identity, publisher, relay, signed};

/// Any text can be signed and read back. None that a fuzzer writes passes as signed, though it may start from a file
/// that another key signed.
pub fn signed_file(input: &[u8]) {
    let (text, publishers) = (String::from_utf8_lossy(input), [publisher().signing_key()]);
    assert!(Signed::open(&text, &publishers).is_err());
    if let (Some(head), _) = Head::split(&text) {
        assert_eq!(Head::split(&format!("{head}\n")).0, Some(head));
    }
    let file = Signed::new(&text.repeat(input.len() % 16), input.len() as u64, &publisher()).file();
    assert_eq!(Signed::open(&file, &publishers).map(|it| it.file()).as_ref(), Ok(&file));
    assert!(Signed::open(&format!("{file}{text} "), &publishers).is_err());
}

/// Three versions of a directory, which a thief may know and which differ in every piece.
static VERSIONS: LazyLock<[Arc<Signed>; 3]> =
    LazyLock::new(|| [1, 2, 3].map(|n| signed(n, n, 700, &publisher())));

/// Stolen relays say anything to a replica, among it genuine heads and pieces in any order. It must hold only what was
/// signed, never go back, and still fetch the newest from an honest neighbour.
pub fn spread(input: &[u8]) {
    let (me, honest) = (relay(0, 0), relay(1, 0));
    let replica = |id, version: usize| attack::replica(START, id, VERSIONS[version].clone());
    let (mut victim, mut sources) = (replica(me, 0), [1, 2].map(|version| replica(honest, version)));
    victim.set_neighbours(&[(honest, true), (relay(0, 1), true)]);
    victim.set_in_force(VERSIONS[0].version(), directory::Voters::first([me, honest, relay(0, 1)]));
    let words: Vec<_> = VERSIONS.iter().map(|it| word(&wire::encode(it.head()))).collect();
    let (mut now, mut asked, mut held) = (START, Vec::<Vec<u8>>::new(), VERSIONS[0].version());
    for step in steps(input, &words) {
        let (from, detail) = (relay(0, 1 + (step.verb >> 6)), usize::from(step.detail));
        let stage = [Stage::Starting, Stage::Behind, Stage::Serving][detail / 3 % 3];
        let claim = wire::encode(&Message::Announce(Status::new(VERSIONS[detail % 3].head().clone(), stage)));
        let mut answers = || {
            let (source, request) =
                (&mut sources[detail % 2], step.pick(&asked).cloned().unwrap_or_default());
            source.handle_message(now, me, Channel::Spread, &request);
            sent(source, now).into_iter().map(|(_, answer)| answer).collect::<Vec<_>>()
        };
        let messages = match step.verb % 8 {
            0 => Vec::new(),
            1 => vec![claim],
            2 => vec![step.patch(&claim)],
            3 | 4 => answers().into_iter().step_by(usize::from(step.verb % 8) - 2).collect(),
            5 => answers().iter().map(|answer| step.patch(answer)).collect(),
            _ => vec![[&[1], &step.bytes[..]].concat()],
        };
        now += if step.verb % 8 == 0 { step.wait() } else { Span::from_millis(1) };
        let channel = if step.verb % 8 == 7 { Channel::Voters } else { Channel::Spread };
        messages.iter().for_each(|message| victim.handle_message(now, from, channel, message));
        asked.extend(sent(&mut victim, now).into_iter().map(|(_, message)| message));
        assert!(VERSIONS.contains(victim.held()) && victim.held().version() >= held);
        held = victim.held().version();
    }
    // The thieves fall silent. Each of the four can cost one timeout.
    let source = &mut sources[1];
    for _ in 0..500 {
        now += Span::from_millis(20);
        let for_source = sent(&mut victim, now).into_iter().filter(|(to, _)| *to == honest);
        for_source.for_each(|(_, message)| source.handle_message(now, me, Channel::Spread, &message));
        sent(source, now)
            .iter()
            .for_each(|(_, message)| victim.handle_message(now, honest, Channel::Spread, message));
    }
    assert_eq!(victim.held(), &VERSIONS[2]);
}

fn sent(replica: &mut Replica, now: Instant) -> Vec<(wire::RelayId, Vec<u8>)> {
    assert!(replica.advance(now) >= now, "a deadline is in the past");
    let message = |event| if let Event::Send(to, _, message) = event { Some((to, message)) } else { None };
    std::iter::from_fn(|| replica.poll_event()).filter_map(message).collect()
}

/// A host that has the token asks for anything. The fleet's files must stay valid, and gain one relay at most.
pub fn join(input: &[u8]) {
    // A fleet's first join founds it, and any other amends it.
    [false, true].into_iter().for_each(|is_founded| join_a_fleet(input, is_founded));
}

fn join_a_fleet(input: &[u8], is_founded: bool) {
    let (folder, token) =
        (tempfile::tempdir().expect("there is a folder for temporary files"), Secret([5; 32]));
    let (list, out) = (folder.path().join("hosts"), folder.path().join("fleet"));
    let keys = [identity(relay(0, 0)).exchange_key(); 2].map(String::from).join(",");
    std::fs::write(&list, format!("192.0.2.1 london keys={keys} # the first\n")).expect("it has room");
    let options = fleet::Options::default();
    if is_founded {
        fleet::write(&list, &out, &options).expect("the list is valid");
    }
    let registrar = Registrar {
        list,
        out,
        options,
        token: fleet::joining::Token::Fixed(token),
        publish: |_, _| Ok(None),
        log: |_| {},
    };
    assert_eq!(registrar.answer(input), None);
    if registrar.answer(&seal(&token, &[], input.to_vec())).is_some() {
        let placed = fleet::write(&registrar.list, &registrar.out, &registrar.options)
            .expect("the list is valid")
            .placed;
        assert!(placed.len() <= 2 && Listing::read(&registrar.out.join("directory.toml")).is_ok());
    }
}

//! Calls with tokens, which are told whether their cell may have lost mail.

use mailbox::Role;
use wire::Numbering;
use wire::mail::{Assurance, Validity};

use super::*;

pub fn quick(config: Config) -> Config {
    Config { election_ms: 200, ..config }
}

pub fn witnessed(config: Config) -> Config {
    Config { witness: Some(config.data_dir.with_extension("served")), ..quick(config) }
}

#[derive(Clone, Copy)]
pub struct Token {
    pub numbering: Numbering,
    pub validity: Validity,
}

/// The token of a call that is placed now, under the cell's first number.
pub fn token() -> Token {
    let since = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    Token { numbering: Numbering::First, validity: Validity { since, lasts_s: 3_600, overdue_s: 0 } }
}

/// The same, once the cell has been renewed in the epoch that `proxy` sees.
pub fn renewed(proxy: &Mailbox) -> Token {
    collect(proxy, 0, token());
    Token { numbering: Numbering::Renewed { epoch: proxy.history().unwrap().epoch.0 }, ..token() }
}

/// Asks until there is an answer.
pub fn ask(proxy: &Mailbox, asker: Leg, token: Token, request: Request) -> Vec<Reply> {
    let began = Instant::now();
    loop {
        let (sender, answer) = mpsc::channel();
        proxy.ask(asker, token.numbering, Some(token.validity), request.clone(), move |it| {
            _ = sender.send(it)
        });
        match answer.recv().unwrap() {
            replies if replies.is_empty() => assert!(began.elapsed() < AGES, "the cell never answered"),
            replies => return replies,
        }
    }
}

/// Places `call`, and has its first fragment acknowledged.
pub fn ring(proxy: &Mailbox, call: u64) -> Token {
    ring_with(proxy, call, token())
}

pub fn ring_with(proxy: &Mailbox, call: u64, token: Token) -> Token {
    assert_eq!(
        ask(proxy, sender(call), token, Request::put(fragment(call, 1))),
        [fragment(call, 1).stored()]
    );
    token
}

/// Whether the receiver of `call` gets its first fragment, and what it is told of the rest.
pub fn collect(proxy: &Mailbox, call: u64, token: Token) -> (bool, Assurance) {
    let replies = ask(proxy, sender(call).other(), token, Request::fetch(1));
    let Some(&Reply::Fetched { found, assurance, .. }) = replies.last() else { panic!("{replies:?}") };
    (found, assurance)
}

/// A proxy with a disk.
pub fn remembering(cell: &LocalCell, rig: &Rig) -> Mailbox {
    let role = Role { mark: Some(rig.dir.path().join("mark")), ..Role::ALONE };
    Mailbox::open_as(&mailbox::Config::etcd(cell.endpoints(0)), role).unwrap()
}

/// Waits until `note` says all that was stored before. Each write of it follows a look at etcd, so a later one does.
pub fn wait_for_note(rig: &Rig, note: &std::path::Path) {
    for call in [10, 11, 12] {
        let before = std::fs::read(note).ok();
        store(&rig.proxy(0, 3), &[(call, 1)].into());
        wait_until("the note to be written", || std::fs::read(note).ok() != before);
    }
}

/// Writes to the cell until its revision is far beyond any that it had before.
pub fn overtake(proxy: &Mailbox) {
    (1..=40).for_each(|number| store(proxy, &[(50, number)].into()));
}

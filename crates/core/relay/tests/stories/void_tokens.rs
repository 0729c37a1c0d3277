//! A token that is denied, or whose issuer is removed, may finish its own record in the mailbox and no other.

/// Only this file is compiled in, since the rest of its crate needs etcd's client and a runtime.
#[path = "../../../../runtime/mailbox/src/rules.rs"]
#[allow(dead_code, reason = "some rules are for one backend only")]
mod rules;

use std::collections::BTreeMap;

use attack::{APP_KEY, Handle, World, directory, relay};
use caller::{Checkpoint, EndReason};
use wire::access::{Down, Ticket, Up};
use wire::mail::{Claim, MessageFragment, Reply, Request};
use wire::{
    CallId, Cell, CellId, Claims, Credential, Directory, Issuer, Leg, RelayId, Secret, Span, UserId,
    VideoRate,
};

use self::rules::Account;
use crate::ms;

const PROXY: RelayId = relay(2, 0);
const NEXT_KEY: Secret = Secret([77; 32]);
const MAIL: [&[u8]; 3] = [b"one", b"two", b"three"];

/// Relays with a mailbox, and a call whose party A is there throughout.
struct Stage {
    world: World,
    accounts: [Account; 2],
    fragments: [BTreeMap<u64, Vec<u8>>; 2],
    sender: Handle,
    /// Party B's, before it is signed again.
    credential: Credential,
    /// Whether the proxy is of `6a4c57e6`, which knows no holders.
    drops_holders: bool,
}

/// The same `credential` for this `user`, signed with this `key`, and good for so many seconds `longer`.
fn signed(credential: &Credential, user: &str, key: Secret, longer: u64) -> Credential {
    let claims = Claims::peek(&credential.token).unwrap();
    let claims = Claims { sub: Some(user.into()), exp: claims.exp + 3_600 + longer, ..claims };
    Credential { token: Issuer::new(&key).sign(&claims), ..credential.clone() }
}

impl Stage {
    fn new() -> Self {
        let mut fleet = directory(&[2, 2, 1], 100.0);
        fleet.cells.insert(CellId(0), Cell { proxies: vec![PROXY] });
        let mut world = World::new(fleet);
        let issuers = [APP_KEY, NEXT_KEY].map(|key| Issuer::new(&key).public_key()).into();
        world.reload(Directory { issuers, ..Directory::clone(&world.directory) });
        let [for_a, credential] = world.mint(VideoRate::NONE, [0, 1]);
        let sender = world.join(&signed(&for_a, "alice", NEXT_KEY, 0), VideoRate::NONE);
        Self {
            world,
            accounts: Default::default(),
            fragments: Default::default(),
            sender,
            credential,
            drops_holders: false,
        }
    }

    fn answer(&mut self, leg: Leg, request: Request) -> Vec<Reply> {
        let (own, other) = (leg.party as usize, leg.other().party as usize);
        match request {
            Request::Put(fragment, claim) => {
                let claim = claim.map(|it| Claim { holder: it.holder.filter(|_| !self.drops_holders), ..it });
                let present = self.fragments[own].get(&fragment.number).map(Vec::as_slice);
                let verdict = self.accounts[own].admit(&fragment, claim, present, 99);
                self.fragments[own].extend(verdict.ok().map(|()| (fragment.number, fragment.body.clone())));
                rules::receipt(&fragment, verdict)
            }
            Request::Fetch { from, .. } => {
                let found = self.fragments[other].range(from..);
                let found = found.map(|(&number, body)| MessageFragment { number, body: body.clone() });
                self.accounts[other].ledger.answer(from, found.collect(), &self.accounts[own].ledger)
            }
        }
    }

    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds * 20 {
            self.world.run(ms(50));
            for (_, job) in std::mem::take(&mut self.world.mail) {
                for reply in self.answer(job.leg, job.request) {
                    let now = self.world.now;
                    self.world.relay(PROXY).handle_mail(now, job.reply_to, reply);
                }
            }
        }
    }

    /// Party B runs for so many `seconds`, and is left running.
    fn join(&mut self, credential: &Credential, resume: Option<Checkpoint>, seconds: u64) -> Handle {
        let unix_time = Some(Span::from_secs(self.world.unix_time()));
        let options = caller::Options { resume, unix_time, ..Default::default() };
        let party = self.world.join_with(credential, VideoRate::NONE, options);
        self.run(seconds);
        party
    }

    /// Ends a run, and returns its state.
    fn kill(&mut self, party: Handle) -> Checkpoint {
        let state = self.world.phone(party).caller.checkpoint();
        self.world.kill(party);
        state
    }

    fn visit(&mut self, credential: &Credential) -> Checkpoint {
        let party = self.join(credential, None, 3);
        assert!(self.world.phone(party).has_heard());
        self.kill(party)
    }

    fn send_mail(&mut self) {
        let now = self.world.now;
        MAIL.iter().for_each(|it| _ = self.world.phone(self.sender).caller.send_control(now, it).unwrap());
        self.run(5);
        assert_eq!(self.world.phone(self.sender).acked, 3);
    }

    fn amend(&mut self, change: impl FnOnce(&mut Directory)) {
        let mut next = Directory::clone(&self.world.directory);
        change(&mut next);
        self.world.reload(next);
        self.run(2);
    }

    fn remove_issuer(&mut self, is_denied: bool) {
        self.amend(|it| {
            let old = it.issuers.remove(0);
            it.denied.users.extend(is_denied.then(|| UserId::of_issuer(old)));
        });
    }

    fn set_secrets(&mut self, secrets: &[Secret]) {
        for relay in self.world.directory.clone().relays() {
            self.world.relay(relay).set_fleet_secrets(secrets.into());
        }
    }

    /// Whether the mailbox answers a fetch of this `token`, which shows a `ticket` whose seal is broken.
    fn answers(&mut self, token: &str, mut ticket: Ticket) -> bool {
        *ticket.0.last_mut().unwrap() ^= 1;
        let party = crate::attach(&mut self.world, self.credential.edges[0].id, token, Some(ticket));
        for _ in 0..3 {
            self.world.rogue(party).tell(&Up::Mail { attempt: 0, request: Request::fetch(1) });
            self.run(1);
        }
        self.world.rogue(party).messages().any(|it| matches!(it, Down::Mail(_)))
    }

    /// Why a run has ended, if it has, and the messages that it was given.
    fn outcome(&mut self, party: Handle) -> (Option<EndReason>, Vec<Vec<u8>>) {
        let phone = self.world.phone(party);
        (phone.ended.map(|it| it.reason), phone.messages.clone())
    }

    fn assert_goes_on_with_all_mail(&mut self, party: Handle) {
        assert_eq!(self.outcome(party), (None, MAIL.map(Vec::from).into()));
        let before = self.world.phone(party).heard.len();
        self.run(1);
        assert!(self.world.phone(party).heard.len() > before + 45);
    }
}

/// Party B has gone from Eve to Carol, and Eve is denied. Returns their credentials, and Eve's state.
fn hand_over(stage: &mut Stage) -> ([Credential; 2], Checkpoint) {
    let [eve, carol] = ["eve", "carol"].map(|user| signed(&stage.credential, user, APP_KEY, 0));
    let state = stage.visit(&eve);
    stage.visit(&carol);
    stage.amend(|it| _ = it.denied.users.insert(UserId::named("eve")));
    ([eve, carol], state)
}

#[test]
fn a_denied_user_takes_no_mail_of_her_successor_and_ends_at_once() {
    for has_state in [true, false] {
        let mut stage = Stage::new();
        let ([eve, carol], state) = hand_over(&mut stage);
        stage.send_mail();
        let again = stage.join(&eve, has_state.then_some(state), 2);
        assert_eq!(stage.outcome(again), (Some(EndReason::Refused), vec![]));
        assert!(stage.world.phone(again).is_refused);

        // Nor does her state end the call, if it is given to her successor.
        let state = stage.kill(again);
        let successor = stage.join(&carol, Some(state), 5);
        stage.assert_goes_on_with_all_mail(successor);
    }
}

#[test]
fn nor_does_she_linger_at_the_edge_of_a_successor_who_is_in_the_call() {
    let mut stage = Stage::new();
    let ([eve, carol], state) = hand_over(&mut stage);
    let successor = stage.join(&carol, None, 3);
    let again = stage.join(&eve, Some(state), 2);
    assert_eq!(stage.outcome(again), (Some(EndReason::Refused), vec![]));
    stage.send_mail();
    stage.assert_goes_on_with_all_mail(successor);
}

#[test]
fn if_the_call_is_denied_too_the_mail_is_still_her_successors() {
    let mut stage = Stage::new();
    let ([eve, carol], state) = hand_over(&mut stage);
    stage.send_mail();
    let call = CallId::named(&eve.call);
    stage.amend(|it| _ = it.denied.calls.insert(call));
    let runs = [stage.join(&eve, Some(state), 3), stage.join(&carol, None, 5)];
    assert_eq!(runs.map(|it| stage.outcome(it).1.len()), [0, 3]);
}

#[test]
fn a_denied_user_collects_her_own_mail() {
    let mut stage = Stage::new();
    let eve = signed(&stage.credential, "eve", APP_KEY, 0);
    stage.visit(&eve);
    stage.send_mail();
    stage.amend(|it| _ = it.denied.users.insert(UserId::named("eve")));
    let again = stage.join(&eve, None, 6);
    assert_eq!(stage.outcome(again), (Some(EndReason::Refused), MAIL.map(Vec::from).into()));
    assert!(stage.world.phone(again).ended.unwrap().settled);
}

#[test]
fn a_party_that_was_away_when_its_issuer_was_removed_collects_with_its_ticket() {
    for (is_denied, renewed_for) in [(false, 0), (true, 0), (true, 600)] {
        let mut stage = Stage::new();
        let state = stage.visit(&signed(&stage.credential, "bob", APP_KEY, 0));
        stage.send_mail();
        stage.remove_issuer(is_denied);
        let now = stage.world.now;
        stage.world.phone(stage.sender).caller.hang_up(now);
        stage.run(150);
        let credential = signed(&stage.credential, "bob", APP_KEY, renewed_for);
        let again = stage.join(&credential, Some(state), if is_denied { 5 } else { 20 });
        let reason = if is_denied { EndReason::Refused } else { EndReason::PeerHungUp };
        assert_eq!(stage.outcome(again), (Some(reason), MAIL.map(Vec::from).into()));
        assert!(stage.world.phone(again).ended.unwrap().settled);
    }
}

#[test]
fn it_also_collects_after_the_secret_that_sealed_its_ticket_has_gone() {
    for is_denied in [true, false] {
        let mut stage = Stage::new();
        let credential = signed(&stage.credential, "bob", APP_KEY, 0);
        let state = stage.visit(&credential);
        stage.send_mail();
        stage.set_secrets(&[Secret([55; 32])]);
        stage.remove_issuer(is_denied);
        let now = stage.world.now;
        stage.world.phone(stage.sender).caller.hang_up(now);
        stage.run(150);
        let again = stage.join(&credential, Some(state), if is_denied { 5 } else { 20 });
        let reason = if is_denied { EndReason::Refused } else { EndReason::PeerHungUp };
        assert_eq!(stage.outcome(again), (Some(reason), MAIL.map(Vec::from).into()));
        assert!(stage.world.phone(again).ended.unwrap().settled);
    }
}

#[test]
fn a_record_stands_in_for_a_ticket_only_for_its_very_token_and_once_its_secret_has_gone() {
    let next = Secret([55; 32]);
    for (secrets, longer, is_answered) in
        [(&[next][..], 0, true), (&[next], 1, false), (&[next, attack::FLEET_SECRET], 0, false)]
    {
        let mut stage = Stage::new();
        let credential = signed(&stage.credential, "bob", APP_KEY, 0);
        let state = stage.visit(&credential);
        // A later write does not hide that it may have a proof of the first secret.
        stage.set_secrets(&[next, attack::FLEET_SECRET]);
        let party = stage.join(&credential, Some(state), 3);
        stage.kill(party);
        let rogue = crate::attach(&mut stage.world, credential.edges[0].id, &credential.token, None);
        stage.run(1);
        let ticket = stage.world.rogue(rogue).ticket().unwrap();
        stage.world.kill(rogue);
        stage.set_secrets(secrets);
        stage.remove_issuer(true);
        stage.run(150);
        let token = signed(&stage.credential, "bob", APP_KEY, longer).token;
        assert_eq!(stage.answers(&token, ticket), is_answered, "{} secrets, {longer}", secrets.len());
    }
}

#[test]
fn a_party_whose_record_an_earlier_relay_wrote_is_refused_and_a_new_token_collects() {
    let mut stage = Stage::new();
    let [old, new] = [APP_KEY, NEXT_KEY].map(|key| signed(&stage.credential, "bob", key, 0));
    stage.drops_holders = true;
    let state = stage.visit(&old);
    stage.drops_holders = false;
    stage.send_mail();
    stage.remove_issuer(false);
    stage.run(150);
    let again = stage.join(&old, Some(state), 20);
    assert_eq!(stage.outcome(again), (Some(EndReason::Refused), vec![]));
    let state = stage.kill(again);
    let renewed = stage.join(&new, Some(state), 5);
    assert_eq!(stage.outcome(renewed).1, MAIL);
}

#[test]
fn without_its_state_it_is_told_that_its_token_has_expired_and_a_new_one_collects() {
    let mut stage = Stage::new();
    let [old, new] = [APP_KEY, NEXT_KEY].map(|key| signed(&stage.credential, "bob", key, 0));
    stage.visit(&old);
    stage.send_mail();
    stage.remove_issuer(true);
    stage.run(6);
    let again = stage.join(&old, None, 10);
    assert_eq!(stage.outcome(again), (Some(EndReason::Refused), vec![]));
    let state = stage.kill(again);
    let renewed = stage.join(&new, Some(state), 5);
    assert_eq!(stage.outcome(renewed).1, MAIL);
}

#[test]
fn a_former_issuers_token_does_not_replace_a_run_that_has_another() {
    for (is_denied, user, key, longer) in [
        (true, "bob", NEXT_KEY, 0),
        (false, "bob", NEXT_KEY, 0),
        (false, "bob", APP_KEY, 600),
        (false, "carol", APP_KEY, 0),
    ] {
        let mut stage = Stage::new();
        let first = signed(&stage.credential, "bob", APP_KEY, 0);
        let state = stage.visit(&first);
        let later = stage.join(&signed(&stage.credential, user, key, longer), None, 3);
        stage.remove_issuer(is_denied);
        let again = stage.join(&first, Some(state), 20);
        assert_eq!(stage.outcome(again), (Some(EndReason::Superseded), vec![]), "{user}, {longer}");
        stage.send_mail();
        stage.assert_goes_on_with_all_mail(later);
    }
}

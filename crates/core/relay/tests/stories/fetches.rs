//! A small mailbox fetch draws up to 32 messages across the overlay. These try to use that as an amplifier.

use attack::{Handle, World, address, directory, relay};
use wire::access::{Down, Reason, Refusal, State, Ticket, Up};
use wire::mail::{CLOSING, Claim, MAX_FRAGMENT, MessageFragment, OPEN, RECORD, Reply, Request};
use wire::{
    CallId, Cell, CellId, Denied, Directory, Issuer, Kind, RelayId, Secret, SiteId, Span, UserId, VideoRate,
};

use crate::{Plot, attach, ms};

const PROXY: RelayId = relay(1, 0);
const FETCH: Up = Up::Mail { attempt: 0, request: Request::Fetch { from: 1, copy: 0 } };

fn fleet() -> Directory {
    let mut fleet = directory(&[6, 1, 2], 1_000.0);
    fleet.cells.insert(CellId(0), Cell { proxies: vec![PROXY] });
    fleet
}

/// Answers each waiting fetch with `count` messages of the largest size.
fn answer(world: &mut World, count: u64) {
    for (_, job) in std::mem::take(&mut world.mail) {
        let fragments = (1..=count)
            .map(|number| Reply::MessageFragment(MessageFragment { number, body: vec![0; MAX_FRAGMENT] }));
        let end = Reply::Fetched {
            from: 1,
            highest: count,
            expired: false,
            own_highest: 0,
            found: count > 0,
            assurance: Default::default(),
            records: Default::default(),
        };
        let now = world.now;
        fragments.chain([end]).for_each(|reply| world.relay(PROXY).handle_mail(now, job.reply_to, reply));
    }
}

#[test]
fn fetching_at_every_edge_and_leaving_before_the_answers_draws_no_more_than_one_legs_rate() {
    let mut world = World::new(fleet());
    let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
    let edges: Vec<_> = world.directory.relays().collect();
    world.tap = Some(Vec::new());
    for _ in 0..5 {
        let until = world.now + Span::from_secs(2);
        for &edge in &edges {
            let caller = world.intrude(edge, &credential.token);
            (0..100).for_each(|_| world.rogue(caller).tell(&FETCH));
            world.rogue(caller).tell(&Up::Leave);
            world.run(ms(50));
            answer(&mut world, 32);
        }
        world.run(until - world.now);
    }
    let sent = world.tap.iter().flatten().filter(|(from, ..)| *from == address(PROXY));
    let kbps = sent.map(|(.., datagram)| datagram.len()).sum::<usize>() * 8 / 10_000;
    assert!((400..1_200).contains(&kbps), "the store proxy sent {kbps} kbit/s");
}

#[test]
fn only_the_calls_own_lane_answers_its_fetches() {
    let mut directory = fleet();
    directory
        .sites
        .values_mut()
        .flat_map(|site| site.relays.values_mut())
        .for_each(|member| member.lanes = 2);
    // It runs only the first lane of each relay.
    let mut world = World::new(directory);
    let mut answered = [0, 0];
    for _ in 0..16 {
        let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
        let caller = world.intrude(credential.edges[0].id, &credential.token);
        world.rogue(caller).tell(&FETCH);
        world.run(ms(50));
        answered[usize::from(CallId::named(&credential.call).lane(2))] +=
            std::mem::take(&mut world.mail).len();
    }
    assert!(matches!(answered, [1..16, 0]), "{answered:?}");
}

#[test]
fn a_caller_that_polls_an_empty_mailbox_is_always_answered() {
    let mut world = World::new(fleet());
    let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
    let caller = world.intrude(credential.edges[0].id, &credential.token);
    for _ in 0..100 {
        world.rogue(caller).tell(&FETCH);
        world.run(ms(40));
        answer(&mut world, 0);
    }
    world.run(ms(40));
    assert_eq!(world.rogue(caller).messages().filter(|down| matches!(down, Down::Mail(_))).count(), 100);
}

/// Whether a party whose home relays are all gone reaches its mailbox, after the directory has had this `change`.
fn reaches_its_mailbox_after(change: impl FnOnce(&mut Directory)) -> bool {
    let mut fleet = directory(&[1, 1, 1], 1_000.0);
    fleet.cells.insert(CellId(0), Cell { proxies: vec![PROXY] });
    fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(2)];
    let mut world = World::new(fleet.clone());
    let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
    change(&mut fleet);
    world.reload(fleet);
    world.kill(address(relay(0, 0)));
    world.run(ms(3_000));
    world.join(&credential, VideoRate::NONE);
    world.run(ms(5_000));
    assert!(world.mail.iter().all(|(_, job)| job.validity.is_some_and(|token| token.lasts_s > 0)));
    !world.mail.is_empty() && world.total(|status| status.counters.strays) == 0
}

#[test]
fn a_credential_outlasts_a_change_of_its_homes_neighbours() {
    assert!(reaches_its_mailbox_after(
        |fleet| fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1)]
    ));
}

#[test]
fn a_credential_outlasts_its_home_site() {
    assert!(reaches_its_mailbox_after(|fleet| {
        fleet.sites.remove(&SiteId(0));
        fleet.sites.values_mut().for_each(|site| site.neighbours.retain(|&it| it != SiteId(0)));
    }));
}

#[test]
fn a_party_that_is_denied_can_record_its_goodbye_and_collect_but_store_nothing_else() {
    let mut world = World::new(fleet());
    let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
    let denied = Denied { calls: [CallId::named(&credential.call)].into(), ..Denied::default() };
    world.reload(Directory { denied, ..(*world.directory).clone() });
    world.run(ms(1_100));
    let caller = world.intrude(credential.edges[0].id, &credential.token);
    for (number, head, passes) in [(1, CLOSING, 0), (RECORD, OPEN, 0), (RECORD, CLOSING, 1)] {
        let (fragment, claim) = (MessageFragment { number, body: vec![head] }, Claim::new(1, 0));
        world.rogue(caller).tell(&Up::Mail { attempt: 0, request: Request::Put(fragment, Some(claim)) });
        world.run(ms(50));
        assert_eq!(std::mem::take(&mut world.mail).len(), passes);
    }
    world.rogue(caller).tell(&FETCH);
    world.run(ms(50));
    answer(&mut world, 1);
    world.run(ms(50));
    assert_eq!(world.rogue(caller).messages().filter(|down| matches!(down, Down::Mail(_))).count(), 2);
}

/// Removes the issuer and denies it, and waits until no relay vouches for its tokens.
fn deny_the_issuer(world: &mut World) {
    let mut next = Directory::clone(&world.directory);
    next.denied.users.insert(UserId::of_issuer(next.issuers[0]));
    next.issuers = vec![Issuer::new(&Secret([88; 32])).public_key()];
    world.reload(next);
    world.run(Span::from_secs(400));
}

/// How many of a message, an open record, a goodbye and a fetch reach the mailbox.
fn parting_requests(world: &mut World, caller: Handle) -> [usize; 4] {
    let put = |(number, head)| {
        let request = Request::Put(MessageFragment { number, body: vec![head] }, Some(Claim::new(1, 0)));
        Up::Mail { attempt: 0, request }
    };
    [put((1, CLOSING)), put((RECORD, OPEN)), put((RECORD, CLOSING)), FETCH].map(|request| {
        world.rogue(caller).tell(&request);
        world.run(ms(50));
        std::mem::take(&mut world.mail).len()
    })
}

#[test]
fn the_holder_of_a_denied_issuers_token_is_told_and_collects_only_with_its_own_ticket() {
    let mut world = World::new(fleet());
    let plot = Plot::hatch(&mut world, VideoRate::NONE, [0, 2]);
    deny_the_issuer(&mut world);
    let [own, others] = plot.tickets.clone();
    for (ticket, passes) in [(None, 0), (Some(others), 0), (Some(Ticket(vec![7; 80])), 0), (Some(own), 1)] {
        let caller = attach(&mut world, plot.edge(0), &plot.credentials[0].token, ticket);
        world.run(ms(50));
        let state = world.rogue(caller).state();
        assert!(matches!(state, Some(State::Refused(Refusal { reason: Reason::Expired, .. }))), "{state:?}");
        assert_eq!(parting_requests(&mut world, caller), [0, passes, passes, passes]);
    }
}

#[test]
fn a_token_that_a_thief_of_a_denied_issuers_key_has_signed_does_not_touch_its_call() {
    let mut world = World::new(fleet());
    let [forged, _] = world.mint_named("shared".into(), VideoRate::NONE, [0, 2]);
    deny_the_issuer(&mut world);
    world.app_key = Secret([88; 32]);
    let honest = world.mint_named("shared".into(), VideoRate::NONE, [0, 2]);
    let parties = honest.each_ref().map(|it| attach(&mut world, it.edges[0].id, &it.token, None));
    world.run(ms(500));
    let thief = attach(&mut world, honest[0].edges[0].id, &forged.token, None);
    assert_eq!(parting_requests(&mut world, thief), [0; 4]);

    // Nor if the denial is undone while its session lasts.
    world.reload(Directory { denied: Denied::default(), ..Directory::clone(&world.directory) });
    world.rogue(thief).attach(None, None);
    assert_eq!(parting_requests(&mut world, thief), [0; 4]);
    world.rogue(thief).say(Kind::Audio, &[1; 40]);
    world.rogue(parties[1]).say(Kind::Audio, &[2; 40]);
    world.run(ms(200));
    let heard =
        [parties[0], parties[1], thief].map(|it| world.rogue(it).payloads(Kind::Audio).count().min(1));
    assert_eq!(heard, [1, 0, 0]);
}

/// Whether a party whose cell is not listed has been told of a loss, after each of these further `seconds`.
fn is_told_of_an_unlisted_cell(has_lease: bool, seconds: [u32; 2]) -> [bool; 2] {
    let mut world = World::new(fleet());
    let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
    let claims = wire::Claims { cell: Some(CellId(9)), ..wire::Claims::peek(&credential.token).unwrap() };
    let party =
        crate::attach(&mut world, relay(0, 0), &wire::Issuer::new(&attack::APP_KEY).sign(&claims), None);
    if !has_lease {
        let now = world.now;
        world.relay(relay(0, 0)).set_current_until(now);
    }
    let is_told_after = |seconds| {
        for _ in 0..seconds {
            world.rogue(party).tell(&FETCH);
            world.run(Span::from_secs(1));
        }
        world.rogue(party).messages().any(|it| {
            matches!(
                it,
                wire::access::Down::Mail(Reply::Fetched { assurance: wire::mail::Assurance::Unknown, .. })
            )
        })
    };
    seconds.map(is_told_after)
}

#[test]
fn a_fetch_from_a_cell_that_is_not_listed_is_told_of_a_loss_once_the_relay_would_have_heard_of_it() {
    assert_eq!(is_told_of_an_unlisted_cell(true, [6, 7]), [false, true]);
}

#[test]
fn a_relay_without_a_lease_says_so_only_once_the_token_has_expired() {
    assert_eq!(is_told_of_an_unlisted_cell(false, [50, 15]), [false, true]);
}

#[test]
fn a_goodbye_that_the_mailbox_missed_goes_ahead_of_its_partys_next_requests() {
    for hang_ups in [1, 2] {
        let mut world = World::new(fleet());
        let credentials = world.mint(VideoRate::NONE, [0, 2]);
        let options = caller::Options { linger: ms(5_000), ..Default::default() };
        let phones = credentials.each_ref().map(|it| world.join_with(it, VideoRate::NONE, options.clone()));
        world.run(ms(2_000));
        let now = world.now;
        phones[..hang_ups].iter().for_each(|&phone| world.phone(phone).caller.hang_up(now));
        if hang_ups == 1 {
            world.kill(phones[1]);
        }
        world.run(ms(15_000));
        world.mail.clear();
        world.join(&credentials[0], VideoRate::NONE);
        world.run(ms(1_000));
        let is_goodbye = |it: &Request| matches!(it, Request::Put(..)) && it.is_parting();
        let (_, first) = world.mail.remove(0);
        assert_eq!(is_goodbye(&first.request), hang_ups == 2);
        if let Request::Put(record, _) = &first.request {
            let now = world.now;
            world.relay(PROXY).handle_mail(now, first.reply_to, record.stored());
        }
        world.run(ms(500));
        world.mail.clear();
        world.run(ms(5_000));
        assert!(!world.mail.is_empty() && !world.mail.iter().any(|(_, job)| is_goodbye(&job.request)));
    }
}

#[test]
fn so_does_that_of_a_party_that_is_killed_before_it_can_repeat_it() {
    hang_up_and_join_again(false);
}

#[test]
fn and_though_the_next_run_hangs_up_too() {
    hang_up_and_join_again(true);
}

fn hang_up_and_join_again(hangs_up_again: bool) {
    let mut world = World::new(fleet());
    let credentials = world.mint(VideoRate::NONE, [0, 2]);
    let [leaver, _] = credentials.each_ref().map(|it| world.join(it, VideoRate::NONE));
    world.run(ms(300));
    for (_, job) in std::mem::take(&mut world.mail) {
        if let (Request::Put(record, _), now) = (&job.request, world.now) {
            world.relay(PROXY).handle_mail(now, job.reply_to, record.stored());
        }
    }
    world.run(ms(2_000));
    let (now, leg) = (world.now, world.phone(leaver).leg);
    world.phone(leaver).caller.hang_up(now);
    let is_goodbye = |it: &Request| matches!(it, Request::Put(..)) && it.is_parting();
    world.run(ms(300));
    world.kill(leaver);
    world.run(ms(3_000));
    let requests = |world: &mut World| -> Vec<_> {
        world.mail.drain(..).filter(|(_, job)| job.leg == leg).map(|(_, job)| job.request).collect()
    };
    let goodbye = requests(&mut world).into_iter().rfind(is_goodbye).expect("it has put its goodbye");
    let (later, now) = (world.join(&credentials[0], VideoRate::NONE), world.now);
    if hangs_up_again {
        world.phone(later).caller.hang_up(now);
        world.run(ms(1_000));
        world.mail.clear();
    }
    world.run(ms(if hangs_up_again { 3_000 } else { 1_000 }));
    assert_eq!(requests(&mut world)[0], goodbye, "the first goodbye goes ahead");
}

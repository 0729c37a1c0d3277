//! A proxy and a real cell, whose keys the tests read and write directly.

use wire::mail::{CLOSING, Claim, FIRST_NUMBER, MessageFragment, RECORD, Rejection, Request, SUMMARY};
use wire::{CallId, Leg, Numbering, Party};

use super::proto::{Range, Txn};
use super::*;
use crate::job::REQUEST_TIMEOUT;
use crate::rules::Account;
use crate::{Config, History, Mailbox, store};

/// A cell, a client of its first node, and a proxy.
fn cell(dir: &tempfile::TempDir) -> (JoinSet<impl Sized + use<>>, Client, Mailbox) {
    let stores = store::Config::local(dir.path());
    let addresses = stores[0].nodes.clone().map(|node| node.client);
    let client = Client::new(&endpoints(&addresses, None).unwrap()[0]);
    let proxy = Mailbox::open(&Config::etcd(addresses.into())).unwrap();
    (stores.into_iter().map(store::serve).collect(), client, proxy)
}

/// Tries `step` until it gives something.
async fn insist<T>(step: impl AsyncFn() -> Option<T>) -> T {
    for _ in 0..600 {
        if let Ok(Some(outcome)) = timeout_at(Instant::now() + 2 * REQUEST_TIMEOUT, step()).await {
            return outcome;
        }
        sleep(5 * PACE).await;
    }
    panic!("the cell never answered");
}

#[tokio::test]
async fn a_ledger_that_was_stored_without_its_record_gets_it_back_from_the_copy() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, proxy) = cell(&dir);
    let leg = Leg { call: CallId(1), party: Party::A };
    let ask =
        async |leg, request: Request| insist(async || proxy.answer(leg, request.clone()).await.pop()).await;
    let overwrite = async |key: Vec<u8>, value: Vec<u8>| {
        let put = Operation::Put(Put { key, value });
        insist(async || client.transact(Txn::new(None, [put.clone()])).await.ok()).await
    };
    let (record, claim) = (MessageFragment { number: RECORD, body: vec![0, 1] }, Claim::new(7, 0));
    assert_eq!(ask(leg, Request::Put(record.clone(), Some(claim))).await, record.stored());
    // `61ee3f41` kept a copy of the ledger, and `84367a9` took a record for a fragment like any other.
    let ledger = insist(async || client.range(Range::of(keys::ledger(leg))).await.ok()?.found.pop()).await;
    overwrite(keys::record_copy(leg), ledger.value).await;
    let mut earlier = Account::default();
    earlier.admit(&record, None, None, 1).unwrap();
    let strip = async || overwrite(keys::ledger(leg), earlier.ledger.encode()).await;
    let told = async || match ask(leg.other(), Request::fetch(1)).await {
        Reply::Fetched { records, assurance, .. } => {
            (records.theirs.map(|it| (it.version, it.body)), assurance)
        }
        other => panic!("{other:?}"),
    };
    strip().await;
    assert_eq!(told().await, (Some((1, record.body.clone())), Assurance::Replicated));
    let message = MessageFragment { number: 1 << 44, body: vec![2] };
    assert_eq!(ask(leg, Request::Put(message.clone(), Some(claim))).await, message.stored());
    assert_eq!(told().await, (Some((1, record.body.clone())), Assurance::Replicated));

    // A proxy that keeps no copy wrote a later record.
    overwrite(keys::fragment(leg, RECORD), vec![0, 2]).await;
    strip().await;
    assert_eq!(told().await, (None, Assurance::Unknown));
}

#[tokio::test]
async fn mail_is_kept_for_the_day_in_which_it_may_be_collected_and_a_record_alone_is_not() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, proxy) = cell(&dir);
    let leg = Leg { call: CallId(1), party: Party::A };
    let kept_s = async |number| {
        let put = Request::Put(MessageFragment { number, body: vec![0, 1] }, Some(Claim::new(7, 0)));
        insist(async || {
            let (sender, replies) = tokio::sync::oneshot::channel();
            let token = Validity { since: unix_time(), lasts_s: 3_600, overdue_s: 0 };
            proxy.ask(leg, Numbering::First, Some(token), put.clone(), |replies| _ = sender.send(replies));
            replies.await.ok()?.pop()
        })
        .await;
        let ledger =
            insist(async || client.range(Range::of(keys::ledger(leg))).await.ok()?.found.pop()).await;
        kept::Kept::decode(leg, &ledger.value).unwrap().lifetimes.unwrap().mail_s
    };
    assert!(kept_s(RECORD).await < 6_000 && kept_s(1 << 44).await > 90_000);
    let countdowns = insist(async || expiry::list(&client, keys::countdowns(), 0).await.ok()).await;
    assert!(expiry::time_left(&countdowns[0].value).unwrap().as_secs() > 90_000);
}

#[tokio::test]
async fn a_proxy_with_lower_limits_shortens_neither_a_ledgers_mail_nor_a_fragment_that_it_stores_again() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, config) = crowded_cell(&dir);
    let leg = Leg { call: CallId(1), party: Party::A };
    let put = async |retention_s, memory_s, number| {
        let limits = Limits { retention_s, memory_s, ..Limits::default() };
        let proxy = Mailbox::open(&Config { limits, ..config.clone() }).unwrap();
        let put = Request::Put(MessageFragment { number, body: vec![0, 1] }, Some(Claim::new(7, 0)));
        insist(async || {
            let (sender, replies) = tokio::sync::oneshot::channel();
            let token = Validity { since: unix_time(), lasts_s: 30, overdue_s: 0 };
            proxy.ask(leg, Numbering::First, Some(token), put.clone(), |replies| _ = sender.send(replies));
            replies.await.ok()?.pop()
        })
        .await
    };
    put(5, 604_800, RECORD).await;
    put(600, 86_400, FIRST_NUMBER).await;
    put(5, 5, FIRST_NUMBER).await;
    let kept = insist(async || kept::Kept::of_each(&client, &[leg]).await.ok()?.pop()?).await;
    assert!(kept.lifetimes.is_some_and(|it| it.mail_s > 87_000 && it.ledger_s > 604_800));
    let countdowns = insist(async || expiry::list(&client, keys::countdowns(), 0).await.ok()).await;
    assert!(!countdowns.is_empty());
    assert!(countdowns.iter().all(|it| expiry::time_left(&it.value).unwrap().as_secs() > 86_400));
}

/// More is left than a store looks at in one round, and it comes first.
#[tokio::test]
async fn only_mail_that_was_not_collected_is_kept_for_the_day() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, proxy) = cell(&dir);
    let [unread, read] = [1, 2].map(|call| Leg { call: CallId(call), party: Party::A });
    let mail = |number| {
        Request::Put(MessageFragment { number: FIRST_NUMBER + number, body: vec![1] }, Some(Claim::new(7, 0)))
    };
    let waiting = async |leg| {
        insist(async || expiry::list(&client, keys::fragments_of(&keys::ledger(leg)), 0).await.ok()).await
    };
    for (leg, count) in [(unread, 1_100), (read, 3)] {
        insist(async || {
            let stored: Vec<_> =
                waiting(leg).await.iter().map(|it| keys::number(&it.key) - FIRST_NUMBER).collect();
            for number in (0..count).filter(|it| !stored.contains(it)).take(100) {
                let token = Validity { since: unix_time(), lasts_s: 3_600, overdue_s: 0 };
                proxy.ask(leg, Numbering::First, Some(token), mail(number), drop);
            }
            (stored.len() as u64 == count).then_some(())
        })
        .await;
    }
    let (record, claim) = (MessageFragment { number: RECORD, body: vec![CLOSING] }, Claim::new(8, 0));
    answer(&proxy, read.other(), Request::Put(record, Some(Claim { collected: FIRST_NUMBER + 1, ..claim })))
        .await;

    let countdown = async || expiry::list(&client, keys::countdowns(), 0).await.ok()?.pop();
    let proto::KeyValue { key, value, .. } = insist(countdown).await;
    let (left, day_s) = (expiry::time_left(&value).unwrap(), expiry::collection_s(&value));
    assert!(day_s == 86_400 && left.as_secs() > day_s + 3_600 + 600);
    sleep(REQUEST_TIMEOUT).await;
    assert_eq!(waiting(read).await.len(), 3);
    let later = expiry::set_countdown(keys::number(&key), Duration::from_secs(day_s), day_s);
    insist(async || client.transact(Txn::new(None, [later.clone()])).await.ok()).await;
    insist(async || countdown().await.filter(|it| expiry::collection_s(&it.value) == 0)).await;
    assert_eq!(waiting(unread).await.len(), 1_100);
    assert_eq!(
        Vec::from_iter(waiting(read).await.iter().map(|it| keys::number(&it.key))),
        [FIRST_NUMBER + 2]
    );
}

#[tokio::test]
async fn a_new_proxy_judges_a_call_by_the_memory_that_its_ledger_was_written_under() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let config = Config::etcd(stores[0].nodes.clone().map(|node| node.client).into());
    let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
    let open = |memory_s| {
        Mailbox::open(&Config { limits: Limits { memory_s, ..config.limits }, ..config.clone() }).unwrap()
    };
    let (former, raised, leg) = (open(100), open(900), Leg { call: CallId(1), party: Party::A });
    let put = async |proxy: &Mailbox, number| {
        let request = Request::put(MessageFragment { number, body: vec![1] });
        insist(async || proxy.answer(leg, request.clone()).await.pop()).await
    };
    // The call begins after the cell has.
    put(&former, 1).await;
    put(&raised, 2).await;
    let began = unix_time();
    put(&former, 3).await;
    let told = async |since, overdue_s| {
        insist(async || {
            let (sender, replies) = tokio::sync::oneshot::channel();
            let token = Validity { since, lasts_s: 600, overdue_s };
            raised.ask(leg.other(), Numbering::First, Some(token), Request::fetch(1), |replies| {
                _ = sender.send(replies)
            });
            match replies.await.ok()?.pop()? {
                Reply::Fetched { assurance, .. } => Some(assurance),
                other => panic!("{other:?}"),
            }
        })
        .await
    };
    assert_eq!(told(began, 100).await, Assurance::Replicated);
    assert_eq!(told(began, 101).await, Assurance::Unknown);
    assert_eq!(told(unix_time() + 60, 101).await, Assurance::Replicated);
}

#[tokio::test]
async fn the_cell_keeps_the_start_of_the_latest_call_under_a_memory_whatever_the_proxys_clock() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, proxy) = cell(&dir);
    for (call, since, latest) in [(1, 2_000, 2_000), (2, 1_000, 2_000), (3, 3_000, 3_000)] {
        insist(async || {
            let (sender, replies) = tokio::sync::oneshot::channel();
            let (leg, token) =
                (Leg { call: CallId(call), party: Party::A }, Validity { since, lasts_s: 600, overdue_s: 0 });
            let request = Request::put(MessageFragment { number: 1, body: vec![1] });
            proxy.ask(leg, Numbering::First, Some(token), request, |replies| _ = sender.send(replies));
            replies.await.ok()?.pop()
        })
        .await;
        let nodes = super::contact::Nodes { chosen: client.clone(), others: vec![client.clone()] };
        let uses = insist(async || RecentUses::default().get(&nodes).await.ok()).await;
        assert!(uses.of_call(latest) < u64::MAX && uses.of_call(latest + SKEW_S + 1) == u64::MAX);
    }
}

/// A node of another cell stands for one that has lost the key.
#[tokio::test]
async fn a_use_of_a_memory_counts_if_either_of_two_nodes_has_it() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [(_one, sound, _), (_other, damaged, _)] = dirs.each_ref().map(cell);
    insist(async || sound.transact(Txn::new(None, [Uses::put(100, 2_000)])).await.ok()).await;
    for (chosen, other) in [(&sound, &damaged), (&damaged, &sound)] {
        let nodes = super::contact::Nodes { chosen: chosen.clone(), others: vec![other.clone()] };
        assert_eq!(insist(async || RecentUses::default().get(&nodes).await.ok()).await.of_call(2_000), 100);
    }
}

#[tokio::test]
async fn a_check_that_has_passed_leaves_the_history_as_it_was() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let client = Client::new(&endpoints(&[stores[0].nodes[0].client.clone()], None).unwrap()[0]);
    let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
    let recorded = async || match history::read(&client).await {
        Ok(Recorded::History(history)) => Some(history),
        _ => None,
    };
    let open = async || insist(async || check::open(&client).await.ok()).await;
    let pass = async || {
        let voter = || check::Voter { name: 1, says_yes: true, proxies: 1, waited: Duration::ZERO };
        insist(async || check::vote(&client, recorded().await?, voter()).await.ok()).await;
        insist(recorded).await
    };
    let founded = insist(recorded).await;
    open().await;
    assert!(insist(recorded).await.check.is_some());
    assert_eq!(pass().await, founded);

    // A gate of 0.2.0 also puts two numbers before the date.
    let value = format!("{} {} {}", founded.date + 9, u64::MAX, founded.date).into();
    let questioned = Operation::Put(Put { key: keys::DATE.into(), value });
    insist(async || client.transact(Txn::new(None, [questioned.clone()])).await.ok()).await;
    open().await;
    assert_eq!(pass().await, founded);
}

/// The request that never succeeds is a fetch of a ledger that no node can read.
#[tokio::test]
async fn a_request_that_fails_again_and_again_holds_up_no_other() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let addresses = stores[0].nodes.clone().map(|node| node.client);
    let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
    let client = Client::new(&endpoints(&addresses, None).unwrap()[0]);
    let proxy = Mailbox::open(&Config::etcd(addresses.into())).unwrap();
    let leg = Leg { call: CallId(1), party: Party::A };
    let put = async |number| {
        let fragment = MessageFragment { number, body: vec![1] };
        proxy.answer(leg, Request::put(fragment.clone())).await == [fragment.stored()]
    };
    let spoil = Operation::Put(Put { key: keys::ledger(leg.other()), value: b"junk".into() });
    for number in 1..=20 {
        if put(number).await && client.transact(Txn::new(None, [spoil.clone()])).await.is_ok() {
            let (sender, mut failed) = tokio::sync::oneshot::channel();
            proxy.ask(leg, Numbering::First, None, Request::fetch(1), |replies| _ = sender.send(replies));
            sleep(PACE * 10).await;
            if put(100 + number).await && failed.try_recv().is_err() {
                return assert_eq!(failed.await, Ok(Vec::new()));
            }
        }
    }
    panic!("no put was stored while the fetch was being tried");
}

/// A cell that shelves as soon as it can, a client of its first node, and the settings of a proxy.
fn crowded_cell(dir: &tempfile::TempDir) -> (JoinSet<impl Sized + use<>>, Client, Config) {
    let stores = store::Config::local(dir.path()).map(|it| store::Config { shelve_above: Some(0), ..it });
    let addresses = stores[0].nodes.clone().map(|node| node.client);
    let client = Client::new(&endpoints(&addresses, None).unwrap()[0]);
    (stores.into_iter().map(store::serve).collect(), client, Config::etcd(addresses.into()))
}

fn goodbye(after: u64) -> (Request, Reply) {
    let record = MessageFragment { number: RECORD, body: vec![CLOSING, after as u8] };
    (Request::Put(record.clone(), Some(Claim::new(7, after))), record.stored())
}

async fn until_gone(client: &Client, key: Vec<u8>) {
    insist(async || client.range(Range::of(key.clone())).await.ok().filter(|it| it.count == 0)).await;
}

async fn answer(proxy: &Mailbox, leg: Leg, request: Request) -> Vec<Reply> {
    insist(async || Some(proxy.answer(leg, request.clone()).await).filter(|it| !it.is_empty())).await
}

#[tokio::test]
async fn a_ledger_gives_the_same_answers_from_its_shelf_and_can_be_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, config) = crowded_cell(&dir);
    let (proxy, a) = (Mailbox::open(&config).unwrap(), Leg { call: CallId(1), party: Party::A });
    let mail = MessageFragment { number: 1 << 44, body: vec![2] };
    answer(&proxy, a, goodbye(0).0).await;
    answer(&proxy, a, Request::Put(mail.clone(), Some(Claim::new(7, 0)))).await;
    for after in 1..3 {
        assert_eq!(answer(&proxy, a, goodbye(after).0).await, [goodbye(after).1]);
        let before = answer(&proxy, a.other(), Request::fetch(1)).await;
        assert_eq!(before[0], Reply::MessageFragment(mail.clone()));
        until_gone(&client, keys::ledger(a)).await;
        // One proxy remembers that the ledger had a key, and the other has never seen it.
        for proxy in [&proxy, &Mailbox::open(&config).unwrap()] {
            let refusal = answer(proxy, a, goodbye(0).0).await;
            assert!(matches!(refusal[..], [Reply::Rejected(RECORD, Rejection::Overtaken(_))]));
            assert_eq!(answer(proxy, a.other(), Request::fetch(1)).await, before);
        }
    }
}

#[tokio::test]
async fn a_call_leaves_one_key_for_each_party_and_once_it_is_forgotten_does_not_pass_for_new() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, config) = crowded_cell(&dir);
    let open = |memory_s| {
        Mailbox::open(&Config { limits: Limits { retention_s: 1, memory_s, quota: 1 }, ..config.clone() })
    };
    let (proxy, brief) = (open(600).unwrap(), open(10).unwrap());
    let [kept, dropped] =
        [1, u64::MAX].map(|call| [Party::A, Party::B].map(|party| Leg { call: CallId(call), party }));
    for (proxy, leg) in kept.map(|leg| (&proxy, leg)).into_iter().chain(dropped.map(|leg| (&brief, leg))) {
        assert_eq!(answer(proxy, leg, goodbye(0).0).await, [goodbye(0).1]);
    }
    let all = insist(async || expiry::list(&client, [vec![0], vec![0]], 0).await.ok()).await;
    let of_call = all.iter().filter(|it| it.key.windows(8).any(|part| part == 1_u64.to_be_bytes()));
    assert!(of_call.count() <= 2);

    let told = async |leg| match answer(&proxy, leg, Request::fetch(1)).await.pop() {
        Some(Reply::Fetched { assurance, records, .. }) => (assurance, records.own.is_some()),
        other => panic!("{other:?}"),
    };
    insist(async || (!told(kept[0]).await.1).then_some(())).await;
    for leg in kept {
        assert_eq!(told(leg).await, (Assurance::Unknown, false));
        assert!(matches!(answer(&proxy, leg, goodbye(0).0).await[..], [Reply::Carried(..)]));
        assert_eq!(told(leg).await.0, Assurance::Unknown);
    }
    until_gone(&client, keys::ledger(dropped[1])).await;
    until_gone(&client, keys::shelf(dropped[1].call)).await;
}

#[tokio::test]
async fn a_cell_that_can_confirm_nothing_is_sent_no_writes_until_it_can() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, proxy) = cell(&dir);
    let leg = |call| Leg { call: CallId(call), party: Party::A };
    let message = MessageFragment { number: 1, body: vec![1] };
    let put = async |call| proxy.answer(leg(call), Request::put(message.clone())).await.pop();
    assert_eq!(insist(async || put(0).await).await, message.stored());

    // With no voter, the check stays open.
    proxy.take_role(Role { voters: None, ..Role::ALONE });
    insist(async || check::open(&client).await.ok()).await;
    for call in 1.. {
        assert_eq!(put(call).await, None);
        let ledger = insist(async || client.range(Range::of(keys::ledger(leg(call)))).await.ok()).await;
        if ledger.found.is_empty() {
            break;
        }
        assert!(call < 10, "the proxy still writes");
    }

    proxy.take_role(Role::ALONE);
    assert_eq!(insist(async || put(100).await).await, message.stored());
}

/// So it is in a cold start, while only the host has let proxies in.
#[tokio::test]
async fn a_node_that_no_other_confirms_is_sent_one_batch_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let (node, closed) = (stores[0].listen.client, |port| format!("{}:{port}", stores[0].listen.client.ip()));
    let addresses = vec![node.to_string(), closed(1), closed(2)];
    let client = Client::new(&endpoints(&addresses, None).unwrap()[0]);
    let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
    let proxy = Mailbox::open(&Config::etcd(addresses)).unwrap();
    let last_batch = async || client.range(Range::of(keys::LAST_WRITER)).await.ok()?.found.pop();
    let mut calls = 0..;
    let mut offer = || {
        let leg = Leg { call: CallId(calls.next().unwrap()), party: Party::A };
        proxy.ask(
            leg,
            Numbering::First,
            None,
            Request::put(MessageFragment { number: 1, body: vec![1] }),
            drop,
        );
    };
    insist(async || client.range(Range::of(keys::DATE_COPY)).await.ok()?.found.pop()).await;
    insist(async || proxy.is_down().then_some(())).await;
    let (began, mut batches) = (Instant::now(), std::collections::BTreeSet::new());
    while batches.len() <= 20 {
        assert!(began.elapsed() < 20 * REQUEST_TIMEOUT, "the proxy tries no batch");
        offer();
        batches.extend(last_batch().await.map(|it| it.mod_revision));
        sleep(PACE / 4).await;
    }
    assert!(began.elapsed() >= 19 * AFTER_A_TRIAL, "20 batches in {:?}", began.elapsed());
}

#[tokio::test]
async fn two_gates_that_record_a_loss_at_once_leave_a_sound_history() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, proxy) = cell(&dir);
    insist(async || proxy.history().filter(|_| proxy.stores_out() == 0)).await;
    let date = async || client.range(Range::of(keys::DATE)).await.unwrap().found;
    let (before, mut paused) = (date().await, std::pin::pin!(history::record_loss(&client)));
    while date().await == before {
        assert!(poll_once(paused.as_mut()).await.is_pending());
        sleep(5 * PACE).await;
    }
    history::record_loss(&client).await.unwrap();
    paused.await.unwrap();
    assert_ne!(history::read(&client).await.unwrap(), Recorded::Damaged);
}

/// Lets `work` go on until it next has to wait.
async fn poll_once<F: Future>(mut work: std::pin::Pin<&mut F>) -> std::task::Poll<F::Output> {
    std::future::poll_fn(|context| std::task::Poll::Ready(work.as_mut().poll(context))).await
}

#[tokio::test]
async fn a_loss_that_is_recorded_only_by_its_date_ends_a_renewal() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, proxy) = cell(&dir);
    proxy.take_role(Role { is_renewed: true, ..Role::ALONE });
    // In the first epoch, and in a later one.
    for _ in 0..2 {
        let before = insist(async || proxy.history().filter(|it| it.first_date.is_some())).await;
        let renewed = Numbering::Renewed { epoch: before.epoch.0 };
        assert!(!before.is_in_doubt(renewed));
        // This is all that a gate of `61ee3f41` does.
        let put =
            |key: &[u8]| Operation::Put(Put { key: key.into(), value: (before.date + 9).to_string().into() });
        insist(async || client.transact(Txn::new(None, [keys::DATE, keys::DATE_COPY].map(put))).await.ok())
            .await;
        assert!(
            insist(async || proxy.history().filter(|it| it.epoch != before.epoch)).await.is_in_doubt(renewed)
        );
    }
}

/// What an honest `proxy` tells the receiver of a call that begins now, of the mail of `sender`.
async fn assurance(proxy: &Mailbox, sender: Leg, numbering: Numbering) -> Assurance {
    insist(async || {
        let (answered, replies) = tokio::sync::oneshot::channel();
        let token = Validity { since: unix_time(), lasts_s: 600, overdue_s: 0 };
        proxy.ask(sender.other(), numbering, Some(token), Request::fetch(1), |it| _ = answered.send(it));
        let Reply::Fetched { assurance, .. } = replies.await.ok()?.pop()? else { return None };
        Some(assurance)
    })
    .await
}

/// Makes a `change` with a proxy's access to etcd, and waits for a new proxy to say that `sender`'s mail may be lost.
async fn assert_is_told(thief: &Client, change: Operation, config: &Config, sender: Leg, epoch: u64) {
    insist(async || thief.transact(Txn::new(None, [change.clone()])).await.ok()).await;
    let (proxy, deadline) = (Mailbox::open(config).unwrap(), Instant::now() + 10 * REQUEST_TIMEOUT);
    while assurance(&proxy, sender, Numbering::Renewed { epoch }).await != Assurance::Unknown {
        assert!(Instant::now() < deadline, "the loss is told");
    }
}

#[tokio::test]
async fn a_proxys_access_takes_no_mail_out_of_a_ledger_untold() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let addresses = stores[0].nodes.clone().map(|node| node.client);
    let (thief, config) =
        (Client::new(&endpoints(&addresses, None).unwrap()[0]), Config::etcd(addresses.into()));
    let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
    let proxy = Mailbox::open(&config).unwrap();
    let undoing = async |key: &[u8]| {
        let entry = insist(async || thief.range(Range::of(key)).await.ok()?.found.pop()).await;
        Operation::Put(Put { key: entry.key, value: entry.value })
    };
    for call in [1, 2] {
        let robbed = Leg { call: CallId(call), party: Party::A };
        let put = async |number| {
            answer(&proxy, robbed, Request::put(MessageFragment { number, body: vec![2] })).await
        };
        put(1).await;
        let deletion = Operation::Delete(proto::Delete { key: keys::ledger(robbed) });
        let theft = if call == 1 { deletion } else { undoing(&keys::ledger(robbed)).await };
        // By then the stores follow their nodes, and have all done with the last theft.
        sleep(REQUEST_TIMEOUT).await;
        put(2).await;
        let epoch = insist(async || proxy.history().filter(|it| it.first_date.is_some())).await.epoch.0;
        assert_eq!(assurance(&proxy, robbed, Numbering::Renewed { epoch }).await, Assurance::Replicated);
        let mut cover_up = Vec::new();
        for key in [keys::EPOCH, keys::FIRST_DATE, keys::DATE, keys::DATE_COPY] {
            cover_up.push(undoing(key).await);
        }
        assert_is_told(&thief, theft, &config, robbed, epoch).await;
        if call == 2 {
            // It would remember the later epoch.
            drop(proxy);
            sleep(REQUEST_TIMEOUT).await;
            return assert_is_told(&thief, Operation::Txn(Txn::new(None, cover_up)), &config, robbed, epoch)
                .await;
        }
    }
}

/// The stores' gates run on this test's thread, so none looks while that waits for the receiver's first answer.
#[tokio::test]
async fn a_theft_is_told_only_once_the_stores_have_looked() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let addresses = stores[0].nodes.clone().map(|node| node.client);
    let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
    let proxy = Mailbox::open(&Config::etcd(addresses.to_vec())).unwrap();
    let is_ready = |it: &History| it.first_date.is_some() && proxy.stores_out() == 0;
    let numbering =
        Numbering::Renewed { epoch: insist(async || proxy.history().filter(is_ready)).await.epoch.0 };
    let robbed = Leg { call: CallId(1), party: Party::A };
    let message = MessageFragment { number: 1, body: vec![2] };
    assert_eq!(answer(&proxy, robbed, Request::put(message.clone())).await, [message.stored()]);
    assert_eq!(assurance(&proxy, robbed, numbering).await, Assurance::Replicated);
    let rob_and_fetch = async || {
        let thief = Client::new(&endpoints(&addresses, None).unwrap()[0]);
        let keys = [keys::ledger(robbed), keys::fragment(robbed, 1)];
        let deletions = keys.map(|key| Operation::Delete(proto::Delete { key }));
        insist(async || thief.transact(Txn::new(None, deletions.clone())).await.ok()).await;
        assurance(&proxy, robbed, numbering).await
    };
    let elsewhere = || crate::runtime().unwrap().block_on(rob_and_fetch());
    let told = std::thread::scope(|scope| scope.spawn(elsewhere).join().unwrap());
    assert_eq!(told, Assurance::Replicated);
    let deadline = Instant::now() + 10 * REQUEST_TIMEOUT;
    while assurance(&proxy, robbed, numbering).await != Assurance::Unknown {
        assert!(Instant::now() < deadline, "the loss is told");
    }
}

#[tokio::test]
async fn shelving_is_no_loss_and_the_theft_of_a_shelf_is() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, thief, config) = crowded_cell(&dir);
    let (proxy, a) = (Mailbox::open(&config).unwrap(), Leg { call: CallId(u64::MAX), party: Party::A });
    let mail = MessageFragment { number: FIRST_NUMBER, body: vec![2] };
    answer(&proxy, a, Request::Put(mail, Some(Claim::new(7, 0)))).await;
    let epoch = insist(async || proxy.history()).await.epoch.0;
    for after in 0..2 {
        answer(&proxy, a, goodbye(after).0).await;
        until_gone(&thief, keys::ledger(a)).await;
    }
    sleep(REQUEST_TIMEOUT).await;
    assert_eq!(assurance(&proxy, a, Numbering::Renewed { epoch }).await, Assurance::Replicated);
    assert_is_told(&thief, Operation::Delete(proto::Delete { key: keys::shelf(a.call) }), &config, a, epoch)
        .await;
}

/// Whether the cell has a key with the name of the `call`: a ledger, a fragment or a mark.
async fn has_keys(client: &Client, call: CallId) -> Option<bool> {
    let all = expiry::list(client, [vec![0], vec![0]], 0).await.ok()?;
    Some(all.iter().any(|it| it.key.windows(8).any(|part| part == call.0.to_be_bytes())))
}

/// The library's call, and a page's. Each has as many fragments as one ledger takes along.
#[tokio::test]
async fn a_missed_call_has_no_key_while_its_mail_waits_and_no_mail_once_its_callee_has_come() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, config) = crowded_cell(&dir);
    let proxy = Mailbox::open(&config).unwrap();
    let story = async |call, head, first: u64| {
        let (a, is_page) = (Leg { call: CallId(call), party: Party::A }, head == SUMMARY);
        let mail = Vec::from_iter(
            (first..first + 20).map(|number| MessageFragment { number, body: vec![number as u8; 400] }),
        );
        let put = async |it: &MessageFragment| {
            answer(&proxy, a, Request::Put(it.clone(), Some(Claim::new(7, 0)))).await
        };
        let hang_up = async |leg, after, collected: u64| {
            let record = MessageFragment { number: RECORD, body: vec![head] };
            let claim = Claim { collected: collected + u64::from(is_page), ..Claim::new(7, after) };
            assert_eq!(
                answer(&proxy, leg, Request::Put(record.clone(), Some(claim))).await,
                [record.stored()]
            );
            insist(async || has_keys(&client, a.call).await.filter(|has| !has)).await;
        };
        let waiting = async |from| {
            let mut replies = answer(&proxy, a.other(), Request::fetch(from)).await;
            assert!(matches!(replies.pop(), Some(Reply::Fetched { assurance: Assurance::Replicated, .. })));
            replies
        };
        let from = |place: usize| Vec::from_iter(mail[place..].iter().cloned().map(Reply::MessageFragment));
        for fragment in &mail {
            assert_eq!(put(fragment).await, [fragment.stored()]);
        }
        hang_up(a, if is_page { 20 } else { 0 }, 0).await;
        assert_eq!([waiting(first).await, waiting(first + 5).await], [from(0), from(5)]);
        if !is_page {
            let other = MessageFragment { body: vec![1], ..mail[3].clone() };
            assert_eq!(put(&other).await, [Reply::Rejected(other.number, Rejection::Conflict)]);
            assert_eq!((put(&mail[3]).await, waiting(first).await), (vec![mail[3].stored()], from(0)));
        }
        for (after, collected) in [(0, 12), (1, 20)] {
            hang_up(a.other(), after, first + collected - 1).await;
            assert_eq!(waiting(first).await, from(collected as usize));
        }
    };
    tokio::join!(story(0x1234_5678, CLOSING, FIRST_NUMBER), story(u64::MAX - 9, SUMMARY, 1));
}

#[tokio::test]
async fn packed_mail_expires_and_its_receiver_is_told() {
    let dir = tempfile::tempdir().unwrap();
    let (_stores, client, config) = crowded_cell(&dir);
    let proxy =
        Mailbox::open(&Config { limits: Limits { retention_s: 12, ..config.limits }, ..config }).unwrap();
    let a = Leg { call: CallId(0x1234_5678), party: Party::A };
    let mail = MessageFragment { number: FIRST_NUMBER, body: vec![2; 500] };
    answer(&proxy, a, goodbye(0).0).await;
    let began = Instant::now();
    answer(&proxy, a, Request::Put(mail, Some(Claim::new(7, 0)))).await;
    insist(async || has_keys(&client, a.call).await.filter(|has| !has)).await;
    let is_expired = async || {
        let last = answer(&proxy, a.other(), Request::fetch(FIRST_NUMBER)).await.pop();
        matches!(last, Some(Reply::Fetched { expired: true, .. })).then_some(())
    };
    insist(is_expired).await;
    assert!(began.elapsed().as_secs() >= 12);
}

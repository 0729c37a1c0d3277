//! One set of rules, on every backend. The etcd cells are real, and run behind their gates.

mod common;

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::time::{Duration, Instant};

use common::*;
use meshline_mailbox::{Backend, Config, FETCH_LIMIT, Limits, Mailbox, MemoryStore, Tls, store};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio::task::JoinSet;
use tokio::time::sleep;
use wire::mail::{Assurance, Claim, MAX_FRAGMENT, MessageFragment, Rejection, Reply, Request, Validity};
use wire::{Leg, Span};

const AMPLE: Limits = Limits { retention_s: 600, memory_s: 600, quota: 40 };
const BRIEF: Limits = Limits { retention_s: 2, memory_s: 10, quota: 3 };

enum Subject {
    Memory(RefCell<MemoryStore>, Cell<wire::Instant>),
    Real(Mailbox, Instant, Assurance),
}

impl Subject {
    fn memory(limits: Limits) -> Self {
        Self::Memory(MemoryStore::new(limits).into(), Cell::default())
    }

    fn real(config: &Config, limits: Limits) -> Self {
        let is_file = matches!(config.backend, Backend::Redb { .. });
        let assurance = if is_file { Assurance::OneCopy } else { Assurance::Replicated };
        Self::Real(Mailbox::open(&Config { limits, ..config.clone() }).unwrap(), Instant::now(), assurance)
    }

    fn assurance(&self) -> Assurance {
        if let Self::Real(.., assurance) = self { *assurance } else { Assurance::Replicated }
    }

    /// Its answer to a put that succeeds. One file must never say `Stored`.
    fn success(&self, fragment: &MessageFragment) -> Reply {
        if self.assurance() == Assurance::OneCopy { fragment.carried() } else { fragment.stored() }
    }

    async fn ask(&self, asker: Leg, request: Request) -> Vec<Reply> {
        match self {
            Self::Memory(store, now) => store.borrow_mut().handle(now.get(), asker, request),
            Self::Real(mailbox, ..) => insist(mailbox, asker, request).await,
        }
    }

    async fn put(&self, sender: Leg, fragment: MessageFragment) -> Result<(), Rejection> {
        match self.ask(sender, Request::put(fragment.clone())).await[..] {
            [ref reply] if *reply == self.success(&fragment) => Ok(()),
            [Reply::Rejected(number, why)] if number == fragment.number => Err(why),
            ref other => panic!("a put was answered with {other:?}"),
        }
    }

    /// The fragments of `sender`, the highest number, and whether `from` has expired.
    async fn fetch(&self, sender: Leg, from: u64) -> (Vec<MessageFragment>, u64, bool) {
        let mut replies = self.ask(sender.other(), Request::fetch(from)).await;
        let Some(Reply::Fetched { from: echo, highest, expired, found, .. }) = replies.pop() else {
            panic!("not closed")
        };
        assert_eq!(echo, from);
        assert_eq!(
            found,
            matches!(replies.first(), Some(Reply::MessageFragment(first)) if first.number == from)
        );
        let unwrap =
            |reply| if let Reply::MessageFragment(fragment) = reply { fragment } else { panic!("{reply:?}") };
        (replies.into_iter().map(unwrap).collect(), highest, expired)
    }

    /// Lets a tenth of a second pass, and gives the time.
    async fn tick(&self) -> Duration {
        match self {
            Self::Memory(_, now) => {
                now.set(now.get() + Span::from_millis(100));
                Duration::from_micros(now.get().0)
            }
            Self::Real(_, start, _) => {
                sleep(Duration::from_millis(100)).await;
                start.elapsed()
            }
        }
    }
}

async fn keeps_the_rules(ample: Subject, brief: Subject) {
    tokio::join!(
        a_number_is_written_once(&ample, sender(1)),
        each_party_fetches_only_the_others_fragments(&ample, sender(2)),
        a_fetch_is_bounded_and_skips_holes(&ample, sender(3)),
        size_and_quota_are_enforced(&ample, sender(4)),
        a_message_stream_takes_over_only_if_it_knows_where_the_last_one_ended(&ample, sender(6)),
    );
    expiry_is_told_and_frees_the_quota(&brief, sender(5)).await;
}

async fn a_number_is_written_once(store: &Subject, a: Leg) {
    assert_eq!(store.put(a, fragment(1, "offer")).await, Ok(()));
    assert_eq!(store.put(a, fragment(1, "offer")).await, Ok(()));
    assert_eq!(store.put(a, fragment(1, "forged")).await, Err(Rejection::Conflict));
    assert_eq!(store.put(a, fragment(2, "")).await, Ok(()));
    assert_eq!(store.put(a, fragment(2, "x")).await, Err(Rejection::Conflict));
    assert_eq!(store.fetch(a, 1).await, (vec![fragment(1, "offer"), fragment(2, "")], 2, false));
}

async fn each_party_fetches_only_the_others_fragments(store: &Subject, a: Leg) {
    assert_eq!(store.put(a, fragment(u64::MAX, "from a")).await, Ok(()));
    assert_eq!(store.fetch(a.other(), 0).await, (vec![], 0, false));
    assert_eq!(store.put(a.other(), fragment(1, "from b")).await, Ok(()));
    assert_eq!(store.fetch(a, 0).await, (vec![fragment(u64::MAX, "from a")], u64::MAX, false));
    assert_eq!(store.fetch(a.other(), 1).await, (vec![fragment(1, "from b")], 1, false));
    let both = Reply::Fetched {
        from: 2,
        highest: 1,
        expired: false,
        own_highest: u64::MAX,
        found: false,
        assurance: store.assurance(),
        records: Default::default(),
    };
    assert_eq!(store.ask(a, Request::fetch(2)).await, [both]);
}

async fn a_message_stream_takes_over_only_if_it_knows_where_the_last_one_ended(store: &Subject, a: Leg) {
    let [first, hasty, second] = [(7, 0), (8, 0), (8, 5)].map(|(stream, after)| Claim::new(stream, after));
    for (claim, number, is_stored) in [
        (first, 5, true),
        (hasty, 1, false),
        (second, 100, true),
        (first, 6, false),
        (hasty, 2, false),
        (second, 101, true),
    ] {
        let fragment = fragment(number, "claimed");
        let expected = if is_stored {
            store.success(&fragment)
        } else {
            Reply::Rejected(number, Rejection::Overtaken(claim))
        };
        assert_eq!(store.ask(a, Request::Put(fragment, Some(claim))).await, [expected]);
    }
}

async fn a_fetch_is_bounded_and_skips_holes(store: &Subject, a: Leg) {
    let fragments: Vec<_> = (1..=36).map(|n| largest(10 * n)).collect();
    for fragment in fragments.iter().rev() {
        assert_eq!(store.put(a, fragment.clone()).await, Ok(()));
    }
    assert_eq!(store.fetch(a, 1).await, (fragments[..FETCH_LIMIT].to_vec(), 360, false));
    assert_eq!(store.fetch(a, 341).await, (fragments[34..].to_vec(), 360, false));
    assert_eq!(store.fetch(a, 361).await, (vec![], 360, false));
}

async fn size_and_quota_are_enforced(store: &Subject, a: Leg) {
    let oversized = MessageFragment { number: 1, body: vec![0; MAX_FRAGMENT + 1] };
    assert_eq!(store.put(a, oversized).await, Err(Rejection::TooLarge));
    for number in 1..=AMPLE.quota {
        assert_eq!(store.put(a, fragment(number, "fits")).await, Ok(()));
    }
    assert_eq!(store.put(a, fragment(99, "one too many")).await, Err(Rejection::MailboxFull));
    assert_eq!(store.put(a, fragment(1, "fits")).await, Ok(()), "a repeat uses no quota");
    assert_eq!(store.put(a.other(), fragment(1, "has its own quota")).await, Ok(()));
    assert_eq!(store.fetch(a, 41).await, (vec![], 40, false));
}

async fn expiry_is_told_and_frees_the_quota(store: &Subject, a: Leg) {
    let began = store.tick().await;
    for number in [1, 2, 4] {
        assert_eq!(store.put(a, fragment(number, "unread")).await, Ok(()));
    }
    while store.fetch(a, 1).await != (vec![], 4, true) {
        assert!(store.tick().await < began + AGES, "fragments never expired");
    }
    assert!(store.tick().await >= began + Duration::from_secs(BRIEF.retention_s));
    assert_eq!(store.fetch(a, 3).await, (vec![], 4, false), "3 was never stored, so it may yet come");

    let began = store.tick().await;
    assert_eq!(store.put(a, fragment(5, "later")).await, Ok(()));
    assert_eq!(store.fetch(a, 4).await, (vec![fragment(5, "later")], 5, true));
    while store.fetch(a, 4).await != (vec![], 0, false) {
        assert!(store.tick().await < began + AGES, "the ledger never expired");
    }
    assert!(store.tick().await >= began + Duration::from_secs(BRIEF.retention_s + BRIEF.memory_s));
}

/// Six rivals for each number, and twice the quota of numbers.
async fn racing_puts_have_one_winner_and_keep_the_quota(proxies: &[Mailbox], assurance: Assurance) {
    let reader = Subject::Real(proxies[0].clone(), Instant::now(), assurance);
    let rivals = |number| (0..6).map(move |rival| (rival, fragment(number, &rival.to_string())));
    let puts: Vec<_> = (1..=2 * AMPLE.quota).flat_map(rivals).collect();
    let ask = |(rival, fragment): &(usize, MessageFragment)| {
        (proxies[rival % proxies.len()].clone(), sender(9), Request::put(fragment.clone()))
    };
    let answers = insist_on_all(puts.iter().map(ask)).await;
    let won =
        puts.into_iter().zip(answers).filter(|((_, fragment), answer)| *answer == [reader.success(fragment)]);
    let winners: Vec<_> = won.map(|((_, fragment), _)| fragment).collect();
    assert_eq!(winners.len() as u64, AMPLE.quota);
    assert_eq!(reader.fetch(sender(9), 1).await.0, winners[..FETCH_LIMIT]);
    assert_eq!(reader.fetch(sender(9), winners[FETCH_LIMIT].number).await.0, winners[FETCH_LIMIT..]);
}

/// Runs the three stores until the set is dropped, and gives a proxy's configuration.
fn start(stores: &[store::Config; 3]) -> (JoinSet<()>, Config) {
    let serve = |store| async { panic!("{}", store::serve(store).await.unwrap_err()) };
    let endpoints = stores[0].nodes.iter().map(|node| node.client.clone()).collect();
    let backend = Backend::Etcd { endpoints, tls: stores[0].tls.clone() };
    (stores.iter().cloned().map(serve).collect(), Config { backend, limits: AMPLE })
}

/// A proxy for each node of the cell that `config` names.
fn proxies(config: &Config) -> Vec<Mailbox> {
    let Backend::Etcd { endpoints, tls } = &config.backend else { panic!("not a cell") };
    let backend = |node: &String| Backend::Etcd { endpoints: vec![node.clone()], tls: tls.clone() };
    endpoints
        .iter()
        .map(|node| Mailbox::open(&Config { backend: backend(node), ..*config }).unwrap())
        .collect()
}

/// A new authority, and a certificate from it for `host`.
fn certify(dir: &Path, name: &str, host: String) -> Tls {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, name);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    // etcd also holds a peer's source address against its certificate.
    let cert =
        CertificateParams::new([host, "127.0.0.1".into()]).unwrap().signed_by(&key, &authority).unwrap();
    let [ca, cert, key] =
        [("ca", authority.pem()), ("cert", cert.pem()), ("key", key.serialize_pem())].map(|(part, pem)| {
            let path = dir.join(format!("{name}.{part}"));
            std::fs::write(&path, pem).unwrap();
            path
        });
    Tls { ca, cert, key }
}

#[tokio::test]
async fn memory_keeps_the_rules() {
    keeps_the_rules(Subject::memory(AMPLE), Subject::memory(BRIEF)).await;
}

#[tokio::test]
async fn redb_keeps_the_rules() {
    let dir = tempfile::tempdir().unwrap();
    let [ample, brief] = ["ample", "brief"].map(|name| Config::redb(dir.path().join(name)));
    keeps_the_rules(Subject::real(&ample, AMPLE), Subject::real(&brief, BRIEF)).await;

    let reopened = Mailbox::open(&Config { limits: AMPLE, ..ample }).unwrap();
    assert_eq!(
        insist(&reopened, sender(1).other(), Request::fetch(1)).await[0],
        Reply::MessageFragment(fragment(1, "offer"))
    );
    racing_puts_have_one_winner_and_keep_the_quota(&[reopened], Assurance::OneCopy).await;
}

#[tokio::test]
async fn etcd_keeps_the_rules() {
    let dir = tempfile::tempdir().unwrap();
    let (_cell, config) = start(&store::Config::local(dir.path()));
    keeps_the_rules(Subject::real(&config, AMPLE), Subject::real(&config, BRIEF)).await;
    racing_puts_have_one_winner_and_keep_the_quota(&proxies(&config), Assurance::Replicated).await;
}

#[tokio::test]
async fn a_cell_takes_the_largest_batches_and_expires_all_but_what_was_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let (_cell, config) = start(&store::Config::local(dir.path()));
    let open = |limits| {
        Mailbox::open(&Config { limits: Limits { quota: 4_096, ..limits }, ..config.clone() }).unwrap()
    };
    let (brief, lasting) = (open(BRIEF), Subject::Real(open(AMPLE), Instant::now(), Assurance::Replicated));
    let puts = (0..1_500).map(|n| (n % 10, fragment(1 + n / 10, "one of many"))).collect::<Vec<_>>();
    let answers =
        insist_on_all(puts.iter().map(|(call, it)| (brief.clone(), sender(*call), Request::put(it.clone()))));
    assert!(answers.await.into_iter().zip(&puts).all(|(answer, (_, it))| answer == [it.stored()]));
    assert_eq!(lasting.put(sender(0), fragment(7, "one of many")).await, Ok(()));

    let began = lasting.tick().await;
    for call in 1..10 {
        while lasting.fetch(sender(call), 1).await != (vec![], 0, false) {
            assert!(lasting.tick().await < began + AGES, "a ledger or a fragment is left");
        }
    }
    while lasting.fetch(sender(0), 1).await.0 != [fragment(7, "one of many")] {
        assert!(lasting.tick().await < began + AGES, "the wrong fragments are left");
    }
}

#[tokio::test]
async fn a_cell_with_mutual_tls_serves_its_own_and_no_stranger() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let [ours, theirs] =
        ["ours", "theirs"].map(|name| certify(dir.path(), name, stores[0].listen.gate.ip().to_string()));
    let (_cell, mut config) = start(&stores.map(|store| store::Config { tls: Some(ours.clone()), ..store }));
    for proxy in proxies(&config) {
        assert_eq!(
            insist(&proxy, sender(1), Request::put(fragment(1, "hello"))).await,
            [fragment(1, "hello").stored()]
        );
    }

    let Backend::Etcd { tls, .. } = &mut config.backend else { panic!("not a cell") };
    *tls = Some(Tls { ca: ours.ca, ..theirs });
    let stranger = Mailbox::open(&config).unwrap();
    assert_eq!(stranger.answer(sender(1).other(), Request::fetch(1)).await, []);
    assert_eq!(stranger.counters().unanswered, 1);
}

/// The first certificate is for another host, so nobody accepts it, as if it had expired.
#[tokio::test]
async fn renewed_certificates_are_used_without_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let stores = store::Config::local(dir.path());
    let host = stores[0].listen.gate.ip().to_string();
    let files = Some(certify(dir.path(), "ours", "192.0.2.1".into()));
    let endpoints = stores[0].nodes.iter().map(|it| it.client.clone()).collect();
    let backend = Backend::Etcd { endpoints, tls: files.clone() };
    let proxy = Mailbox::open(&Config { backend, limits: AMPLE }).unwrap();
    let [one, two, three] = stores.map(|store| store::serve(store::Config { tls: files.clone(), ..store }));
    let renewal = async {
        assert_eq!(proxy.answer(sender(1).other(), Request::fetch(1)).await, []);
        certify(dir.path(), "ours", host);
        insist(&proxy, sender(1), Request::put(fragment(1, "hello"))).await
    };
    tokio::select! {
        biased;
        ended = async { tokio::try_join!(one, two, three) } => panic!("{ended:?}"),
        replies = renewal => assert_eq!(replies, [fragment(1, "hello").stored()]),
    }
}

/// A host that loses power closes none of its connections.
#[tokio::test]
async fn a_proxy_dials_again_if_a_store_vanishes_during_the_handshake() {
    let dir = tempfile::tempdir().unwrap();
    let mut listeners = Vec::new();
    for _ in 0..3 {
        listeners.push(tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let endpoints = listeners.iter().map(|it| it.local_addr().unwrap().to_string()).collect();
    let mut config = Config::etcd(endpoints);
    let Backend::Etcd { tls, .. } = &mut config.backend else { panic!("not a cell") };
    *tls = Some(certify(dir.path(), "ours", "127.0.0.1".into()));
    let _proxy = Mailbox::open(&config).unwrap();
    let mut silent = Vec::new();
    while silent.len() < 2 {
        let accepted = tokio::time::timeout(Duration::from_secs(60), listeners[0].accept()).await;
        silent.push(accepted.expect("it has stopped dialling").unwrap());
    }
}

#[tokio::test]
async fn a_full_cell_says_so_keeps_what_it_has_and_reopens_as_fragments_expire() {
    let dir = tempfile::tempdir().unwrap();
    let (_cell, config) =
        start(&store::Config::local(dir.path()).map(|store| store::Config { quota_mib: 2, ..store }));
    let (lasting, brief) =
        (Subject::real(&config, AMPLE), Mailbox::open(&Config { limits: BRIEF, ..config }).unwrap());
    assert_eq!(lasting.put(sender(0), fragment(1, "safe")).await, Ok(()));

    let began = lasting.tick().await;
    for wave in 1.. {
        let puts = (0..400).map(|n| (brief.clone(), sender(400 * wave + n), Request::put(largest(1))));
        if insist_on_all(puts).await.contains(&vec![Reply::Rejected(1, Rejection::DiskFull)]) {
            break;
        }
        assert!(lasting.tick().await < began + AGES, "the cell never filled");
    }
    // A repeat's retention can't be renewed, so it succeeds only if the cell has reopened already.
    let repeat = lasting.put(sender(0), fragment(1, "safe")).await;
    assert!(repeat == Err(Rejection::DiskFull) || lasting.put(sender(0), fragment(2, "after")).await.is_ok());
    while lasting.put(sender(0), fragment(2, "after")).await == Err(Rejection::DiskFull) {
        assert!(lasting.tick().await < began + 2 * AGES, "the cell never reopened");
    }
    assert_eq!(
        lasting.fetch(sender(0), 1).await,
        (vec![fragment(1, "safe"), fragment(2, "after")], 2, false)
    );
}

#[tokio::test]
async fn a_store_that_is_down_answers_nothing_and_queues_only_so_much() {
    let mailbox = Mailbox::open(&Config::etcd(vec!["127.0.0.1:1".into()])).unwrap();
    for call in 0..20_000 {
        mailbox.ask(sender(call), wire::Numbering::First, None, Request::fetch(1), |replies| {
            assert_eq!(replies, [])
        });
    }
    assert!(mailbox.counters().unanswered >= 3_000, "the overflow is turned away at once");
    let began = Instant::now();
    while mailbox.counters().unanswered < 20_000 {
        assert!(began.elapsed() < AGES, "requests were left hanging");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_cell_stops_at_its_quota_even_while_it_grants_no_lease() {
    let dir = tempfile::tempdir().unwrap();
    let (_cell, config) =
        start(&store::Config::local(dir.path()).map(|store| store::Config { quota_mib: 1, ..store }));
    let proxy = Mailbox::open(&config).unwrap();
    // 2.2 MB, in fewer keys than one lease takes.
    let mut stored = 0;
    for number in 1..=38 {
        let puts = (0..50).map(|call| (proxy.clone(), sender(call), Request::put(largest(number))));
        stored += insist_on_all(puts).await.iter().filter(|it| it[..] == [largest(number).stored()]).count();
        // etcd measures its file, which it writes every 100 ms.
        sleep(Duration::from_millis(100)).await;
    }
    assert!((200 << 10..1 << 20).contains(&(stored * MAX_FRAGMENT)), "{stored} fragments were stored");
}

#[tokio::test]
async fn a_store_without_tls_does_not_listen_beyond_loopback_unless_asked() {
    let dir = tempfile::tempdir().unwrap();
    for port in 0..3 {
        let [mut store, ..] = store::Config::local(dir.path());
        let store::Listen { peer, client, gate } = &mut store.listen;
        [peer, client, gate][port].set_ip([192, 0, 2, 1].into());
        let serve = async |store| tokio::time::timeout(Duration::from_secs(1), store::serve(store)).await;
        let is_refused = |outcome| format!("{outcome:?}").contains("allow_plaintext");
        assert!(is_refused(serve(store.clone()).await));
        assert!(!is_refused(serve(store::Config { allow_plaintext: true, ..store }).await));
    }
}

/// Asks with a token, until there is an answer.
async fn insist_with(mailbox: &Mailbox, asker: Leg, token: Validity, request: Request) -> Vec<Reply> {
    let began = Instant::now();
    loop {
        let (sender, answer) = tokio::sync::oneshot::channel();
        mailbox.ask(asker, wire::Numbering::First, Some(token), request.clone(), |replies| {
            _ = sender.send(replies)
        });
        match answer.await.unwrap() {
            replies if replies.is_empty() => assert!(began.elapsed() < AGES, "the store never answered"),
            replies => return replies,
        }
    }
}

async fn keeps_mail_while_its_token_is_good(config: &Config) {
    let store = Subject::real(config, BRIEF);
    let Subject::Real(mailbox, ..) = &store else { unreachable!() };
    // The call is placed once the store serves.
    store.fetch(sender(1), 1).await;
    let since = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (token, ring) = (Validity { since, lasts_s: 3_600, overdue_s: 0 }, fragment(1, "ring"));
    assert_eq!(
        insist_with(mailbox, sender(1), token, Request::put(ring.clone())).await,
        [store.success(&ring)]
    );
    // This one has no token, and so only the plain retention. It is stored later, and must expire first.
    assert_eq!(store.put(sender(2), ring.clone()).await, Ok(()));
    while !store.fetch(sender(2), 1).await.2 {
        assert!(store.tick().await < AGES, "fragments never expired");
    }
    assert_eq!(store.fetch(sender(1), 1).await, (vec![ring], 1, false));
}

#[tokio::test]
async fn mail_outlasts_the_retention_while_its_token_is_good() {
    let dir = tempfile::tempdir().unwrap();
    let ((_cell, etcd), redb) =
        (start(&store::Config::local(dir.path())), Config::redb(dir.path().join("mail")));
    tokio::join!(keeps_mail_while_its_token_is_good(&etcd), keeps_mail_while_its_token_is_good(&redb));
}

#[tokio::test]
async fn a_file_that_cannot_be_opened_is_tried_again_and_knows_nothing_of_earlier_calls() {
    let dir = tempfile::tempdir().unwrap();
    let mailbox = Mailbox::open(&Config::redb(dir.path().join("later/mail.redb"))).unwrap();
    assert_eq!(mailbox.answer(sender(1), Request::fetch(1)).await, []);
    let earlier = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 1;
    std::fs::create_dir(dir.path().join("later")).unwrap();
    for (since, expected) in [(earlier, Assurance::Unknown), (earlier + 600, Assurance::OneCopy)] {
        let replies = insist_with(
            &mailbox,
            sender(1),
            Validity { since, lasts_s: 60, overdue_s: 0 },
            Request::fetch(1),
        )
        .await;
        assert!(
            matches!(replies[..], [Reply::Fetched { assurance, .. }] if assurance == expected),
            "{replies:?}"
        );
    }
}

#[tokio::test]
async fn a_full_cell_takes_the_records_of_the_calls_that_it_holds_and_nothing_else() {
    let dir = tempfile::tempdir().unwrap();
    let (_cell, config) =
        start(&store::Config::local(dir.path()).map(|store| store::Config { quota_mib: 2, ..store }));
    let proxy = Mailbox::open(&Config { limits: AMPLE, ..config }).unwrap();
    let (mail, began) = (fragment(1, "safe"), Instant::now());
    assert_eq!(insist(&proxy, sender(0), Request::put(mail.clone())).await, [mail.stored()]);
    let full = |number| [Reply::Rejected(number, Rejection::DiskFull)];
    // A cell reopens if a quarter of its file is free, so it is filled until it has been full for three rounds.
    let mut rounds = 0;
    for after in 0.. {
        let wave = (1..400).map(|n| (sender(400 * after + n), Request::put(largest(1))));
        let record = fragment(0, &format!("version {after}"));
        let put = |after| Request::Put(record.clone(), Some(Claim::new(7, after)));
        let puts = [
            (sender(0).other(), put(after)),
            (sender(400 * after + 400), put(0)),
            (sender(0), Request::put(mail.clone())),
        ];
        let answers = insist_on_all(wave.chain(puts).map(|(leg, put)| (proxy.clone(), leg, put))).await;
        let [.., of_receiver, of_new_call, more_mail] = &answers[..] else { unreachable!() };
        assert_eq!(*of_receiver, [record.stored()]);
        rounds += u32::from(*of_new_call == full(0) && *more_mail == full(1));
        if rounds == 3 {
            break;
        }
        assert!(began.elapsed() < AGES, "the cell never filled");
    }
}

#[tokio::test]
async fn a_file_that_a_wrong_clock_dated_in_the_future_serves_new_calls() {
    let dir = tempfile::tempdir().unwrap();
    let (path, now) = (dir.path().join("mail.redb"), || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    drop(Mailbox::open(&Config::redb(&path)).unwrap().answer(sender(1), Request::fetch(1)).await);
    let database = redb::Database::create(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    let made = redb::TableDefinition::<(), u64>::new("made");
    transaction.open_table(made).unwrap().insert((), now() + 7_200).unwrap();
    transaction.commit().unwrap();
    drop(database);

    let (mailbox, earlier) = (Mailbox::open(&Config::redb(&path)).unwrap(), now() - 1);
    insist(&mailbox, sender(1), Request::put(fragment(1, "a commit"))).await;
    for (since, expected) in [(earlier, Assurance::Unknown), (now(), Assurance::OneCopy)] {
        let token = Validity { since, lasts_s: 60, overdue_s: 0 };
        let replies = insist_with(&mailbox, sender(1), token, Request::fetch(1)).await;
        assert!(
            matches!(replies[..], [Reply::Fetched { assurance, .. }] if assurance == expected),
            "{replies:?}"
        );
    }
}

#[tokio::test]
async fn a_damaged_file_is_a_failure_until_it_is_moved_away() {
    let dir = tempfile::tempdir().unwrap();
    let (path, mail) = (dir.path().join("mail.redb"), fragment(1, "mail"));
    let mailbox = Mailbox::open(&Config::redb(&path)).unwrap();
    insist_on_all((0..10).map(|call| (mailbox.clone(), sender(call), Request::put(largest(1))))).await;
    let sound = std::fs::read(&path).unwrap();
    drop(mailbox);
    let pages = sound.chunks(4_096).enumerate().filter(|(_, page)| page.iter().any(|&byte| byte != 0));
    for (page, _) in pages {
        let mut damaged = sound.clone();
        damaged[4_096 * page..][..4_096].fill(0);
        std::fs::write(&path, damaged).unwrap();
        let mailbox = Mailbox::open(&Config::redb(&path)).unwrap();
        let put = Request::put(mail.clone());
        if mailbox.answer(sender(0).other(), put.clone()).await != [mail.carried()] {
            std::fs::remove_file(&path).unwrap();
            assert_eq!(insist(&mailbox, sender(0), put).await, [mail.carried()], "page {page}");
        }
    }
}

#[tokio::test]
async fn a_file_that_can_not_be_opened_is_down_and_not_full() {
    let dir = tempfile::tempdir().unwrap();
    let (path, put) = (dir.path().join("mail.redb"), Request::put(fragment(1, "mail")));
    std::fs::write(&path, [0; 65_536]).unwrap();
    let mailbox = Mailbox::open(&Config::redb(&path)).unwrap();
    for _ in 0..4 {
        assert_eq!(mailbox.answer(sender(0), put.clone()).await, []);
    }
    assert!(mailbox.is_down());
    std::fs::remove_file(&path).unwrap();
    for _ in 0..2 {
        insist(&mailbox, sender(0), put.clone()).await;
    }
    assert!(!mailbox.is_down());
}

/// What a call is told at each of two starts, and whether it is to mark old mail, once those of a mailbox's files that are `restored` have gone back.
async fn after_a_restore_of(restored: &[&str]) -> [(Assurance, bool); 2] {
    let (dir, now) = (tempfile::tempdir().unwrap(), || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    let open = || Mailbox::open(&Config::redb(dir.path().join("mail.redb"))).unwrap();
    let told = async |since| {
        let (mailbox, token) = (open(), Validity { since, lasts_s: 60, overdue_s: 0 });
        insist(&mailbox, sender(2), Request::put(fragment(1, "a commit"))).await;
        match insist_with(&mailbox, sender(1), token, Request::fetch(1)).await[..] {
            [Reply::Fetched { assurance, ref records, .. }] => (assurance, records.is_reopened),
            ref replies => panic!("{replies:?}"),
        }
    };
    insist(&open(), sender(1), Request::put(fragment(1, "mail"))).await;
    let backups = Vec::from_iter(
        restored.iter().map(|it| dir.path().join(it)).map(|it| (std::fs::read(&it).unwrap(), it)),
    );
    let since = now();
    let mailbox = open();
    tokio::time::sleep(Duration::from_secs(1)).await;
    insist(&mailbox, sender(1), Request::put(fragment(2, "later mail"))).await;
    drop(mailbox);
    backups.into_iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    let answers = [told(since).await, told(since).await];
    assert_eq!(told(now()).await.0, Assurance::OneCopy, "a new call is served");
    assert_eq!(told(now() + 60).await, (Assurance::OneCopy, false), "a later call marks nothing");
    answers
}

#[tokio::test]
async fn a_file_that_has_gone_back_tells_earlier_calls_and_one_that_was_only_closed_does_not() {
    assert_eq!(after_a_restore_of(&[]).await, [(Assurance::OneCopy, true); 2]);
    assert_eq!(after_a_restore_of(&["mail.redb"]).await, [(Assurance::Unknown, true); 2]);
}

#[tokio::test]
async fn a_file_that_goes_back_with_its_note_has_earlier_calls_mark_their_old_mail() {
    let answers = after_a_restore_of(&["mail.redb", "mail.redb.reached"]).await;
    assert_eq!(answers, [(Assurance::OneCopy, true); 2]);
}

//! The gate's round: wait until it is safe to start etcd, watch it run, and come back when it stops.

use std::convert::Infallible;
use std::fs;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tracing::{info, warn};

use super::node::{Etcd, Start};
use super::plan::plan;
use super::rejoin::{self, Learner};
use super::report::{self, Invitation, Phase, Report, Standing};
use super::wal::Wal;
use super::{Config, janitor};
use crate::Error;
use crate::etcd::proto::NodeStatus;
use crate::etcd::{self, Client};

/// How often a gate looks around. Small beside an election, which is what it waits for.
const LOOK: Duration = Duration::from_millis(50);
/// The same, while all is well.
const GLANCE: Duration = Duration::from_millis(250);
/// Election timeouts without serving after which a running node comes back to the gate, if another
/// waits there. An election takes two at most.
const ELECTIONS_TO_GIVE_UP: u32 = 3;
/// The same for a node that has just started. It doubles with each failure, as a large disk is slow to load.
const ELECTIONS_TO_START: u32 = 6;

/// The ways in.
enum Entry {
    Host(Start),
    Guest(Start),
    Learner(Learner),
}

pub struct Gate {
    config: Config,
    place: usize,
    /// The places of the other two.
    others: [usize; 2],
    clients: Vec<Client>,
    tls: Option<TlsConnector>,
    etcd: Etcd,
    report: watch::Sender<Report>,
    /// Starts in a row after which it never served.
    failures: u32,
    /// How many of those were as host.
    failures_as_host: u32,
    _chores: JoinSet<()>,
}

impl Gate {
    pub async fn open(config: Config) -> Result<Self, Error> {
        let place = config.place()?;
        let mut addresses = config.nodes.clone().map(|node| node.client);
        if config.tls.is_none() {
            // Straight to our own etcd, unless a certificate has to match the name.
            addresses[place] = config.listen.client.to_string();
        }
        let clients: Vec<_> =
            etcd::endpoints(&addresses, config.tls.as_ref())?.iter().map(Client::new).collect();
        let (tls, acceptor) = config.tls.as_ref().map(|tls| tls.for_gates()).transpose()?.unzip();
        let etcd = Etcd::claim(&config).await?;
        let listener = TcpListener::bind(config.listen.gate).await;
        let listener = listener.map_err(Error::system(format!("listen on {}", config.listen.gate)))?;

        let phase = Phase::Inside { invitation: None };
        let first = Report {
            cell: config.cell.clone(),
            place,
            witness: false,
            rejoining: false,
            phase,
            standing: Standing::default(),
        };
        let (report, reports) = watch::channel(first);
        let mut _chores = JoinSet::new();
        _chores.spawn(report::publish(listener, acceptor, reports));
        _chores.spawn(janitor::tend(clients[place].clone(), config.quota_bytes()));
        let others = [(place + 1) % 3, (place + 2) % 3];
        Ok(Self {
            config,
            place,
            others,
            clients,
            tls,
            etcd,
            report,
            failures: 0,
            failures_as_host: 0,
            _chores,
        })
    }

    pub async fn keep(&mut self) -> Result<Infallible, Error> {
        loop {
            if let Some(entry) = self.wait().await? {
                self.run(&entry).await?;
                self.etcd.kill().await;
                self.report.send_modify(|report| report.standing = Standing::default());
                sleep(GLANCE).await;
            }
        }
    }

    pub async fn close(mut self) {
        self.etcd.stop().await;
    }

    /// One visit to the gate. It ends with a way in, or with none if an invitation was withdrawn.
    async fn wait(&mut self) -> Result<Option<Entry>, Error> {
        let wal = Wal::read(&self.config.member_dir()).map_err(Error::file(&self.config.data_dir))?;
        let (visit, log) = (rand::random(), wal.as_ref().map(|wal| wal.log.clone()));
        info!(log = ?log.as_ref().map(|log| (log.term, log.index)), "waiting at the gate");
        self.announce(Phase::Waiting { visit, log });
        let (mut before, mut told) = (None, "");
        loop {
            let witness = self.config.witness.as_ref().is_some_and(|file| file.exists());
            let rejoining = self.config.rejoining_mark().exists();
            self.report.send_modify(|report| (report.witness, report.rejoining) = (witness, rejoining));
            let others = self.look().await;
            let hindrance = match &others {
                None => "both of the other stores must be up before this one can start",
                Some(others) if others.iter().any(|other| other.invites(visit).is_some()) => {
                    return Ok(self.accept(visit).await);
                }
                Some(others) if others.iter().all(|other| other.standing.serving) => {
                    _ = fs::write(self.config.rejoining_mark(), "");
                    let own_url = self.config.url(&self.config.nodes[self.place].peer);
                    if let Ok(learner) =
                        rejoin::enrol(self.others.map(|other| &self.clients[other]), &own_url).await
                    {
                        self.announce(Phase::Inside { invitation: None });
                        return Ok(Some(Entry::Learner(learner)));
                    }
                    "the other stores can't commit a write yet"
                }
                // Two looks that find the same visits prove that all three waited at one moment.
                Some(both) if both.iter().all(|other| other.visit().is_some()) && others == before => {
                    match self.host(both) {
                        Ok(entry) => {
                            if let (Entry::Host(Start::Resume), Some(wal)) = (&entry, &wal) {
                                wal.settle_membership().map_err(Error::file(&self.config.data_dir))?;
                            }
                            return Ok(Some(entry));
                        }
                        Err(hindrance) => hindrance,
                    }
                }
                Some(_) => told,
            };
            if std::mem::replace(&mut told, hindrance) != hindrance {
                info!("{hindrance}");
            }
            before = others;
            sleep(LOOK).await;
        }
    }

    /// Invites a guest if this node has the highest log, or says what stands in the way.
    fn host(&self, others: &[Report; 2]) -> Result<Entry, &'static str> {
        let own = self.report.borrow().clone();
        let mut all = [&own, &others[0], &others[1]];
        all.rotate_right(self.place);
        let plan = plan(all.map(Report::log), all.map(|report| report.rejoining), self.failures_as_host)
            .ok_or("both voters' disks are lost: to start an empty cell, empty the third data_dir too")?;
        if plan.host_start == Start::Found && all.iter().any(|report| report.witness) {
            return Err("all three disks are empty, yet this cell has served: restore a disk, \
                        or delete the witness files to start an empty cell");
        }
        if plan.host != self.place {
            return Err("all three are at the gate, and another store starts first");
        }
        let visit = all[plan.guest].visit().expect("all three are waiting");
        let invitation = Invitation { visit, start: plan.guest_start };
        self.announce(Phase::Inside { invitation: Some(invitation) });
        Ok(Entry::Host(plan.host_start))
    }

    /// Leaves the gate first and then checks that the invitation still stands. From then on the host
    /// can't see all three waiting, and so can't invite the third as well.
    async fn accept(&self, visit: u64) -> Option<Entry> {
        self.announce(Phase::Inside { invitation: None });
        self.look().await?.iter().find_map(|other| other.invites(visit)).map(Entry::Guest)
    }

    /// Runs etcd until it exits, or until the cell needs this node back at the gate.
    async fn run(&mut self, entry: &Entry) -> Result<(), Error> {
        let (role, start) = match *entry {
            Entry::Host(start) => ("host", start),
            Entry::Guest(start) => ("guest", start),
            Entry::Learner(_) => ("learner", Start::Blank { without: None }),
        };
        info!(role, ?start, "starting etcd");
        self.etcd.start(&self.config, self.place, start)?;
        let mut promotion = JoinSet::new();
        if let Entry::Learner(learner) = entry {
            promotion
                .spawn(learner.earn_vote(self.config.member_dir(), self.clients[self.others[0]].clone()));
        }
        let mut give_up =
            Some(Instant::now() + self.config.election() * (ELECTIONS_TO_START << self.failures.min(6)));
        self.failures += 1;
        self.failures_as_host += u32::from(matches!(entry, Entry::Host(_)));
        loop {
            let status =
                timeout(GLANCE * 2, self.clients[self.place].status()).await.ok().and_then(Result::ok);
            self.note(status.as_ref())?;
            // It is not enough to know a leader: a learner holds no elections, so it never forgets a dead one.
            let is_serving = status.is_some_and(|status| status.is_serving());
            if is_serving {
                (give_up, self.failures, self.failures_as_host) = (None, 0, 0);
            } else {
                let deadline =
                    *give_up.get_or_insert(Instant::now() + self.config.election() * ELECTIONS_TO_GIVE_UP);
                if self.is_needed_at_gate(Instant::now() > deadline).await {
                    warn!("the cell can't commit, so all three stores come to the gate");
                    return Ok(());
                }
            }
            if !self.etcd.is_running() {
                // A blank guest exits with an empty log if it asks for its seat too soon: before the host
                // can answer, or while the host is still replaying its log and names a seat since removed.
                let untouched = matches!(entry, Entry::Guest(Start::Blank { .. }))
                    && matches!(Wal::read(&self.config.member_dir()), Ok(None));
                if !untouched || give_up.is_none_or(|deadline| Instant::now() > deadline) {
                    warn!("etcd exited");
                    return Ok(());
                }
                self.etcd.start(&self.config, self.place, start)?;
            }
            sleep(if is_serving { GLANCE } else { LOOK }).await;
        }
    }

    /// Whether this node, which is not serving, should stop so that the three can compare their logs.
    async fn is_needed_at_gate(&self, overdue: bool) -> bool {
        let Some(others) = self.look().await else { return false };
        let visits: Vec<_> = others.iter().filter_map(Report::visit).collect();
        let expects_guest = visits.iter().any(|&visit| self.report.borrow().invites(visit).is_some());
        (visits.len() == 2 && !expects_guest) || (!visits.is_empty() && overdue)
    }

    /// Publishes how etcd is doing.
    fn note(&self, status: Option<&NodeStatus>) -> Result<(), Error> {
        let standing = status.map_or_else(Standing::default, |status| Standing {
            serving: status.is_serving(),
            leader: status.is_leader(),
            bytes: status.file_bytes,
            used_bytes: status.used_bytes,
        });
        if standing.serving && !self.report.borrow().standing.serving {
            info!(leader = standing.leader, "serving");
            _ = fs::remove_file(self.config.rejoining_mark());
            if let Some(file) = self.config.witness.as_ref().filter(|file| !file.exists()) {
                fs::write(file, &self.config.cell).map_err(Error::file(file))?;
            }
        }
        self.report.send_modify(|report| report.standing = standing);
        Ok(())
    }

    fn announce(&self, phase: Phase) {
        self.report.send_modify(|report| report.phase = phase);
    }

    /// The other two gates' reports, if both answer.
    async fn look(&self) -> Option<[Report; 2]> {
        let ask = |place: usize| async move {
            let report =
                report::ask(&self.config.nodes[place].gate, self.tls.as_ref()).await.map_err(drop)?;
            if (&report.cell, report.place) == (&self.config.cell, place) { Ok(report) } else { Err(()) }
        };
        tokio::try_join!(ask(self.others[0]), ask(self.others[1])).ok().map(Into::into)
    }
}

//! The running relay, as everything off the packet path sees it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::future::OptionFuture;
use tokio::sync::watch;
use wire::WallClock;

use crate::admin::{Bulletin, Reloads};
use crate::floating::Floats;
use crate::lanes::{Lanes, Services};
use crate::records::Records;
use crate::spread::Spread;
use crate::tcp::Tls;
use crate::turn::Turn;
use crate::{Problem, Settings};

/// How many notices are kept for the admin API. The log has them all.
const RECENT_NOTICES: usize = 256;

pub(crate) struct Node {
    pub lanes: Lanes,
    pub turn: Option<Turn>,
    pub floats: Floats,
    pub services: Services,
    pub spread: Spread,
    /// The certificate that the `[tcp]` port presents to new connections.
    pub tls: watch::Sender<Tls>,
    /// Mutable state. No lane ever takes this lock.
    memory: Mutex<Memory>,
    records: Mutex<Records>,
}

struct Memory {
    settings: Arc<Settings>,
    reloads: Reloads,
    notices: VecDeque<Bulletin>,
    is_stopping: bool,
    wall_clock: WallClock,
}

impl Node {
    pub fn new(
        settings: Settings,
        lanes: Lanes,
        turn: Option<Turn>,
        services: Services,
        records: Records,
    ) -> Self {
        let tls = watch::Sender::new(settings.tls.clone());
        let spread = Spread::new(services.clock, &settings);
        let memory = Memory {
            settings: Arc::new(settings),
            reloads: Reloads::default(),
            notices: VecDeque::new(),
            is_stopping: false,
            wall_clock: WallClock::read(services.clock.now(), services.clock.unix().as_secs()),
        };
        Self {
            lanes,
            turn,
            floats: Floats::default(),
            services,
            spread,
            tls,
            memory: Mutex::new(memory),
            records: records.into(),
        }
    }

    /// The settings in force.
    pub fn settings(&self) -> Arc<Settings> {
        self.memory().settings.clone()
    }

    /// Puts `settings` in force.
    pub async fn apply(&self, settings: Settings) {
        self.lanes.follow(&settings).await;
        OptionFuture::from(self.turn.as_ref().map(|turn| turn.follow(&settings))).await;
        self.tls.send_replace(settings.tls.clone());
        for (&cell, mailbox) in &self.services.mailboxes {
            mailbox.take_role(crate::proxy::role(&settings, cell));
        }
        self.memory().settings = Arc::new(settings);
        self.floats.note_change();
        self.spread.follow(self).await;
    }

    /// Reads the wall clock again for all that judges tokens or ages, since it may have been put right.
    pub fn read_wall_clock(&self) {
        let (at, unix) = (self.services.clock.now(), self.services.clock.unix());
        // A pause between the two readings would pass for a step.
        if self.services.clock.now() - at < wire::STALL {
            // It is dated by the start of its second, so that no fraction is lost.
            let (at, unix_time) = (at - wire::Span(unix.subsec_micros().into()), unix.as_secs());
            self.memory().wall_clock.set(at, unix_time);
            self.lanes
                .iter()
                .for_each(|it| it.offer(move |lane, _| lane.relay.set_wall_clock(at, unix_time)));
            self.turn.iter().for_each(|turn| turn.set_wall_clock(at, unix_time));
        }
        if let Some(step) = self.services.clock.wall_step() {
            self.lanes.iter().for_each(|it| it.offer(move |lane, _| lane.relay.set_wall_step(step)));
        }
    }

    pub fn wall_clock(&self) -> WallClock {
        self.memory().wall_clock
    }

    pub fn accept(&self) {
        let reloads = &mut self.memory().reloads;
        reloads.accepted += 1;
        reloads.problem = None;
    }

    pub fn reject(&self, problem: &Problem) {
        let reloads = &mut self.memory().reloads;
        reloads.rejected += 1;
        reloads.problem = Some(problem.in_full());
    }

    pub fn reloads(&self) -> Reloads {
        self.memory().reloads.clone()
    }

    /// Notes that the relay has been told to stop. Its lanes may go on serving for a while.
    pub fn set_stopping(&self) {
        self.memory().is_stopping = true;
    }

    pub fn is_stopping(&self) -> bool {
        self.memory().is_stopping
    }

    pub fn remember(&self, bulletin: Bulletin) {
        let notices = &mut self.memory().notices;
        if notices.len() == RECENT_NOTICES {
            notices.pop_front();
        }
        notices.push_back(bulletin);
    }

    /// The recent notices, oldest first.
    pub fn notices(&self) -> Vec<Bulletin> {
        self.memory().notices.iter().cloned().collect()
    }

    /// The stretches of call legs that have ended here.
    pub fn records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().expect("nothing panics while it holds this lock")
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics while it holds this lock")
    }
}

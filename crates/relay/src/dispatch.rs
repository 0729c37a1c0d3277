//! Who hears of what: hands each event of a trunk, each signal and each change of link state to the role that it concerns.

use routing::{Change, Standing};
use trunk::{Health, Peer};
use wire::{Instant, RelayId};

use crate::signal::{Envelope, Local, Signal};
use crate::{Ending, Event, ForPage, MailJob, Notice, Relay, ReplyTo};

impl Relay {
    pub(super) fn handle_trunk_events(&mut self, now: Instant) {
        use trunk::Event::{Closed, Feedback, Greeted, Health as Changed, Restarted, VideoLimit};
        while let Some(event) = self.switch.endpoint().poll_event() {
            let switch = &mut self.switch;
            match event {
                Greeted { id, greeting } => self.edge.on_greeting(now, switch, id, &greeting),
                Changed(Peer::Access(id), Health::Good | Health::Lossy) => {
                    self.edge.on_proof(now, switch, id)
                }
                Closed(id) => self.edge.on_closed(now, switch, id, Ending::Vanished),
                Changed(Peer::Relay(relay), health) => {
                    switch.on_health(now, relay, health);
                    self.steward.review(now, switch);
                    self.gateway.report(now, switch, Some(relay.site));
                    self.review_siblings(now, relay);
                    self.edge.review_own_loss(now, &mut self.switch);
                }
                Restarted(Peer::Relay(relay)) => switch.on_restart(now, relay),
                Feedback(Peer::Relay(far), feedback) => switch.on_feedback(now, far.site, &feedback),
                VideoLimit(id) => self.edge.on_video_limit(now, switch, id),
                Changed(Peer::Access(_), _) | Restarted(Peer::Access(_)) | Feedback(..) => {}
            }
        }
    }

    pub(super) fn handle_signals(&mut self, now: Instant) {
        while let Some(far) = self.switch.poll_changed_link() {
            self.gateway.report(now, &mut self.switch, Some(far));
        }
        loop {
            while let Some(envelope) = self.switch.inbox.pop_front() {
                self.handle_signal(now, envelope);
            }
            if !self.act_for_agent(now) {
                break;
            }
        }
        let changes = self.switch.table.take_changes();
        if changes.is_empty() {
            return;
        }
        self.edge.on_changes(now, &changes);
        changes.into_iter().for_each(|change| self.handle_change(now, change));
    }

    /// Acts on a change to one of this site's own links.
    fn handle_change(&mut self, now: Instant, Change { link: (from, to), was, is }: Change) {
        if from != self.switch.me.site {
            return;
        }
        if was.standing != Standing::Unknown && was.works() != is.works() {
            self.steward.on_upheaval(now, from, to);
        }
        if self.steward.is_in_office() && (was.standing, was.shed) != (is.standing, is.shed) {
            let to = self.switch.directory.site_name(to).to_owned();
            self.switch.notice(Notice::Link { to, standing: is.standing, shed: is.shed });
        }
    }

    fn handle_signal(&mut self, now: Instant, Envelope { from, signal }: Envelope) {
        let switch = &mut self.switch;
        switch.counters.signals += 1;
        match signal {
            Signal::Leaving => {
                switch.on_leaving(now, from);
                self.steward.review(now, switch);
            }
            Signal::Local(local) if from.site == switch.me.site => self.handle_local(now, from, local),
            Signal::Load(report) => switch.on_load_report(now, from, report),
            Signal::StruckOff => switch.neighbours.note_struck_off(now, from),
            Signal::Local(_) => switch.counters.bad_link_state += 1,
            Signal::Edition { row, signature } => {
                self.sharing.on_edition(now, switch, from, &row, &signature)
            }
            Signal::Outdated { edition } => self.steward.on_outdated(now, edition),

            Signal::Ask(ask) => self.steward.on_ask(now, switch, from, ask),
            Signal::Answer { ask, short } => self.edge.on_answer(now, switch, from.site, &ask, &short),
            Signal::Withdraw(ask) => self.steward.on_withdraw(&ask),
            Signal::Claims(claims) => self.steward.on_claims(now, switch, from, claims),

            Signal::Hello(hello) => self.edge.on_hello(now, switch, hello, true),
            Signal::Seek(hello) => self.meeting.on_seek(now, switch, hello),
            Signal::Introduce(hello) => self.edge.on_hello(now, switch, hello, false),
            Signal::Ice(message) => switch.webrtc.agent.handle_message(now, from, message),

            Signal::Mail { cell, leg, request } => {
                // Each lane has its own limit, so only the call's own lane may answer.
                if switch.directory.carries(leg.call) && self.fetch_limit.admit(now, leg, &request) {
                    let reply_to = ReplyTo { edge: from, leg };
                    switch.events.push_back(Event::Mail(MailJob { cell, leg, request, reply_to }));
                } else {
                    switch.counters.policed += 1;
                }
            }
            Signal::MailReply { leg, reply } => self.deliver_mail(now, leg, reply),
            Signal::Note { leg, body } => {
                switch.events.push_back(Event::Page(leg, ForPage::Note(from, body)))
            }
        }
    }

    fn handle_local(&mut self, now: Instant, from: RelayId, local: Local) {
        let switch = &mut self.switch;
        match local {
            Local::Readings(readings) => self.steward.on_readings(now, switch, from, &readings),
            Local::Look(far) => {
                if let Some(link) = switch.links.get(far.index()) {
                    link.probe(now, &mut switch.neighbours);
                }
            }
            Local::Tight(tight) => self.steward.on_legacy(now, tight),
            Local::Deltas(deltas) => self.sharing.on_deltas(now, switch, &deltas),
            Local::Digest(editions) => {
                self.sharing.on_digest(now, switch, from, &editions, self.steward.is_in_office())
            }
            Local::Row(row) if self.steward.overrules(now, switch, &row) => {}
            Local::Row(row) => self.sharing.on_row(now, switch, &row),
            Local::Bandwidth(far, report) => switch.on_link_report(now, from, far, report),
        }
    }
}

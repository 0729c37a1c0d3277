//! A leg whose edge this relay is: its stage in life, and its media.

use serde::{Deserialize, Serialize};
use trunk::{AccessId, Peer};
use wire::access::{Epoch, Refusal, State, Trickle};
use wire::{
    Address, Bucket, Class, Header, Instant, Kind, Location, Path, Rate, RelayId, Route, SiteId, Span,
};

use super::Context;
use super::admission::Asking;
use super::contact::{Contact, Hello};
use super::guest::Pass;
use super::lodging::Lodging;
use super::steering::Course;
use super::ticket::Admission;
use crate::switch::{Frame, Switch};
use crate::{CallRecord, CallStatus, Event};

/// Every leg is looked at about this often, even if nothing happens to it.
const REVIEW: Span = Span::from_secs(1);

/// A refusal is kept for this long, so that the other party hears of it too.
const REFUSAL_LIFE: Span = Span::from_secs(2);

/// A caller that is moving to another edge may never see its refusal, and be admitted there. So the other
/// party is not told until this one has left, or for this long, in which news of such a move gets ahead.
const REFUSAL_DOUBT: Span = Span::from_secs(1);

/// A leg may run this far ahead of its class: a key frame, and a replay from its last edge on top.
const BURST: Span = Span::from_millis(600);

/// Audio may run this much further, so that a leg which sends too much video loses only video.
const AUDIO_HEADROOM: Span = Span::from_millis(100);

/// Beyond its class, a leg may send this much as spare frames: enough for the richest audio codecs.
const EXCESS: Rate = Rate::from_kbps(384);

/// What a frame costs a link beyond its body, as the classes' rates count it.
const FRAME_OVERHEAD: usize = 85;

/// Where a leg stands, as its edge tells the other party's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Waiting,
    /// Waiting, at an edge that can take no more calls.
    Crowded,
    /// On this route, at first.
    Admitted(Route),
    Refused(Refusal),
    HungUp,
}

pub(super) struct Host {
    pub id: AccessId,
    pub pass: Pass,
    pub epoch: Epoch,
    pub location: Location,
    pub stage: Stage,
    pub contact: Contact,
    pub asking: Asking,
    pub lodging: Option<Box<Lodging>>,
    /// How its media crosses the overlay, while it is admitted.
    pub course: Option<Course>,
    /// The caller's status and ticket are out of date.
    pub has_news: bool,
    pub reroutes: u32,
    /// It was refused, and its caller may not know.
    pub is_refusal_in_doubt: bool,
    started: Instant,
    stage_since: Instant,
    allowance: Bucket,
    excess: Bucket,
    trickle: Trickle,
    frames: u64,
    policed: u64,
}

impl Host {
    pub fn new(
        cx: &mut Context,
        id: AccessId,
        pass: Pass,
        epoch: Epoch,
        admission: Option<Admission>,
        overheard: Option<Hello>,
    ) -> Self {
        let remembered = admission.as_ref().and_then(|admission| admission.peer);
        let newer =
            overheard.filter(|heard| !remembered.is_some_and(|known| heard.epoch.is_before(known.epoch)));
        let mut host = Self {
            id,
            pass,
            epoch,
            location: Location { edge: cx.switch.me, standby: None },
            stage: if super::admission::is_crowded(cx) { Stage::Crowded } else { Stage::Waiting },
            contact: Contact::new(cx, newer.or(remembered)),
            asking: Asking::new(cx),
            lodging: Lodging::needed(cx, &pass),
            course: None,
            has_news: true,
            reroutes: 0,
            is_refusal_in_doubt: false,
            started: cx.now,
            stage_since: cx.now,
            allowance: Bucket::default(),
            excess: Bucket::default(),
            trickle: Trickle::default(),
            frames: 0,
            policed: 0,
        };
        if let Some(Admission { course, .. }) = admission {
            cx.switch.counters.resumed += 1;
            host.stage = Stage::Admitted(course.route);
            host.resume(cx, course);
        }
        host
    }

    pub fn on_attach(&mut self, cx: &mut Context, epoch: Epoch, standby: Option<RelayId>, hung_up: bool) {
        if (self.epoch, self.location.standby) != (epoch, standby) {
            (self.epoch, self.location.standby) = (epoch, standby);
            self.contact.changed(cx.now);
        }
        if hung_up && self.stage != Stage::HungUp {
            self.end(cx, "hung-up");
            self.enter(cx, Stage::HungUp);
        }
        self.has_news = true;
    }

    pub fn enter(&mut self, cx: &Context, stage: Stage) {
        (self.stage, self.stage_since, self.has_news) = (stage, cx.now, true);
        self.is_refusal_in_doubt = matches!(stage, Stage::Refused(_));
        self.contact.changed(cx.now);
    }

    /// The caller has gone for good, so if it was refused, the other party can be too.
    pub fn pass_on_refusal(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.is_refusal_in_doubt) {
            self.contact.changed(cx.now);
            self.keep_in_touch(cx);
        }
    }

    /// Gives back all room, and leaves a record if there was a call.
    pub fn end(&mut self, cx: &mut Context, ending: &str) {
        self.asking.abandon(cx);
        if self.course.is_some() {
            let record = CallRecord { status: self.describe(cx.now, cx.switch), ending: ending.to_owned() };
            cx.switch.events.push_back(Event::CallEnded(record));
        }
        self.set_course(cx, None);
        self.end_lodging(cx);
    }

    /// Does whatever is due. Returns when to come again, or nothing if the leg is over.
    pub fn attend(&mut self, cx: &mut Context) -> Option<Instant> {
        if matches!(self.stage, Stage::Waiting | Stage::Admitted(_)) {
            self.seek_lodging(cx);
        }
        match self.stage {
            Stage::Waiting | Stage::Crowded => self.seek_admission(cx),
            Stage::Admitted(_) => self.steer(cx),
            Stage::Refused(_) if cx.now >= self.stage_since + REFUSAL_LIFE => return None,
            Stage::Refused(_) if cx.now >= self.stage_since + REFUSAL_DOUBT => self.pass_on_refusal(cx),
            Stage::Refused(_) | Stage::HungUp => {}
        }
        let next = self.keep_in_touch(cx).min(self.asking.deadline(cx.now));
        let next = if self.is_refusal_in_doubt { next.min(self.stage_since + REFUSAL_DOUBT) } else { next };
        Some(next.min(cx.in_about(REVIEW)))
    }

    /// What the caller has not been told yet.
    pub fn news(&mut self, cx: &Context) -> Option<State> {
        let names = |path: Path| {
            path.sites().iter().map(|&site| cx.switch.directory.site_name(site).to_owned()).collect()
        };
        std::mem::take(&mut self.has_news).then(|| match (self.stage, self.course) {
            (Stage::Refused(refusal), _) => State::Refused(refusal),
            (_, None) => State::Waiting,
            (_, Some(course)) => State::Admitted {
                ticket: cx.desk.seal.close(&Admission {
                    leg: self.pass.leg,
                    course,
                    peer: self.contact.peer,
                }),
                path: names(course.route.primary),
                backup: course.route.backup.map(names),
                video_shed: course.is_video_shed,
            },
        })
    }

    /// Writes the path on a caller's parcel, and sends it on its way.
    pub fn send(&mut self, cx: &mut Context, kind: Kind, born: Instant, body: &[u8]) {
        let Some(peer) = self.contact.peer else { return };
        let (to, via) = (Address::Caller(self.pass.leg.other(), peer.location), cx.switch.me);
        let Some(course) = self.course.filter(|course| course.leads_to(peer.location.edge.site)) else {
            if kind == Kind::Control {
                let header = Header::new(kind, to, cx.switch.path_to(peer.location.edge.site));
                cx.switch.forward(cx.now, Frame { header, born, body, via });
            }
            return;
        };
        let mut header =
            Header { backup: course.route.backup, ..Header::new(kind, to, course.route.primary) };
        if kind.is_media() {
            let Some(is_excess) = self.police(cx, kind, body.len()) else { return };
            header.spare = is_excess;
            if kind == Kind::Video && (course.is_video_shed || !course.is_reserved) {
                match (self.trickle.lets_through(cx.now, body.len()), course.is_video_shed) {
                    // It has been thinned already, so no gateway may turn it away.
                    (true, true) => header.detours = Header::MAX_DETOURS,
                    (true, false) => {}
                    (false, false) => header.spare = true,
                    (false, true) => return cx.switch.counters.shed += 1,
                }
            }
            cx.switch.census.saw(&header, true, None);
        }
        cx.switch.forward(cx.now, Frame { header, born, body, via });

        if let Some(path) = course.route.backup.filter(|_| kind == Kind::Audio && course.is_audio_doubled) {
            let header = Header { spare: true, ..Header::new(kind, to, path) };
            cx.switch.forward(cx.now, Frame { header, born, body, via });
        }
    }

    /// Whether a media frame is beyond the leg's class, or nothing if it is too far beyond to carry.
    fn police(&mut self, cx: &mut Context, kind: Kind, bytes: usize) -> Option<bool> {
        self.frames += 1;
        let cost = bytes + FRAME_OVERHEAD;
        let depth = if kind == Kind::Audio { BURST + AUDIO_HEADROOM } else { BURST };
        let has_claim = kind == Kind::Audio || self.pass.class == Class::Video;
        if has_claim && self.allowance.take(cx.now, cost, self.pass.class.rate(), depth) {
            return Some(false);
        }
        self.policed += 1;
        cx.switch.counters.policed += 1;
        self.excess.take(cx.now, cost, EXCESS, depth).then_some(true)
    }

    pub fn crosses(&self, is_meant: impl Fn((SiteId, SiteId)) -> bool) -> bool {
        self.course.is_some_and(|Course { route, .. }| {
            route.primary.links().chain(route.backup.iter().flat_map(Path::links)).any(&is_meant)
        })
    }

    pub fn describe(&self, now: Instant, switch: &Switch) -> CallStatus {
        let name = |relay| switch.directory.relay_name(relay);
        let hops = |path: Path| path.links().map(|(from, to)| crate::status::hop(switch, from, to)).collect();
        let access = switch.neighbours.endpoint.quality(Peer::Access(self.id));
        let stage = match self.stage {
            Stage::Waiting | Stage::Crowded => "waiting",
            Stage::Admitted(_) => "admitted",
            Stage::Refused(_) => "refused",
            Stage::HungUp => "hung-up",
        };
        CallStatus {
            call: self.pass.leg.call.to_string(),
            party: self.pass.leg.party,
            class: self.pass.class,
            stage: stage.to_owned(),
            edge: name(self.location.edge),
            standby: self.location.standby.map(name),
            far_edge: self.contact.peer.map(|peer| name(peer.location.edge)),
            path: self.course.map(|course| hops(course.route.primary)).unwrap_or_default(),
            backup: self.course.and_then(|course| course.route.backup).map(hops),
            seconds: (now - self.started).as_millis_f64() / 1e3,
            access_rtt_ms: access.as_ref().map_or(0.0, |trunk| trunk.rtt.as_millis_f64()),
            access_loss: access.map_or(0.0, |trunk| trunk.loss),
            frames_up: self.frames,
            frames_down: switch.ports.get(&self.pass.leg).map_or(0, |port| port.frames),
            frames_policed: self.policed,
            reroutes: self.reroutes,
        }
    }
}

//! The types that a relay gives its shell: events, counters and status reports.

use std::fmt;

use routing::LinkStatus;
use serde::{Deserialize, Serialize};
use wire::access::Refusal;
use wire::{CallId, CellId, Deadline, Leg, Party, RelayId, SiteId, Span, Trouble, UserId, VideoRate, mail};

use record::Stretch;

/// Something for the shell to act on or to log.
#[derive(Clone, Debug)]
pub enum Event {
    /// A job for this relay as a store proxy: run it, and give the replies to `handle_mail`.
    Mail(MailJob),
    /// For the page of this leg, if it has a socket here.
    Page(Leg, ForPage),
    /// Another relay's message about the signed directory.
    Directory(RelayId, wire::Channel, Vec<u8>),
    /// A line for the log, from which the call's record is made.
    Stretch(Box<Stretch>),
    /// This edge has admitted a party.
    Admission(Leg, Option<UserId>),
    /// A party with an authentic credential was refused. A lane gives a bounded number of these.
    Refusal(Leg, Option<UserId>, Trouble),
    /// This edge has had a call admitted, so long after it began to seek a route for its two parties.
    SetUp(Span),
    /// A failure, a recovery or a move.
    Notice(Notice),
}

/// A request for a mailbox.
#[derive(Clone, Debug)]
pub struct MailJob {
    /// Which store.
    pub cell: CellId,
    /// The leg that made the request, as authenticated by its edge. Its own fragments are fetched as by the other leg.
    pub leg: Leg,
    /// The request.
    pub request: mail::Request,
    /// What the requester's token says. An edge of an earlier version leaves it out.
    pub validity: Option<mail::Validity>,
    /// Where the replies go.
    pub reply_to: ReplyTo,
}

/// The way back to a caller that asked something of a mailbox.
#[derive(Clone, Copy, Debug)]
pub struct ReplyTo {
    pub edge: RelayId,
    pub leg: Leg,
    /// It asked for its own fragments.
    pub is_own: bool,
}

/// One leg, as its edge sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallStatus {
    /// The call's identifier, in hexadecimal.
    pub call: String,
    /// Which end.
    pub party: Party,
    /// The video rate that is reserved for it, or that it requests until it is admitted.
    pub video_kbps: VideoRate,
    /// `waiting`, `admitted`, `refused` or `hung-up`.
    pub stage: String,
    /// This relay.
    pub edge: String,
    /// The caller's standby.
    pub standby: Option<String>,
    /// The other party's edge.
    pub far_edge: Option<String>,
    /// The links that its media crosses.
    pub path: Vec<Hop>,
    /// Those of its backup.
    pub backup: Option<Vec<Hop>>,
    /// How long this relay has been its edge.
    pub seconds: f64,
    /// The RTT to the caller.
    pub access_rtt_ms: f64,
    /// The share of datagrams to the caller that are lost before repair. It is 0 where there are `echoes`.
    pub access_loss: f32,
    /// How a stock client has answered challenges since its admission. Its loss is not measured.
    #[serde(default)]
    pub echoes: Option<wire::reception::Echoes>,
    /// For how long nothing has come from the caller.
    #[serde(default)]
    pub silent_s: f64,
    /// The packets of media in both directions since its admission.
    #[serde(default)]
    pub packets: u64,
    /// The leg has changed edge, so those after that edge's last ticket are not among them.
    #[serde(default)]
    pub has_changed_edge: bool,
    /// Media packets from the caller.
    pub packets_up: u64,
    /// Packets to the caller.
    pub packets_down: u64,
    /// Packets from the caller that were over its reservation.
    pub packets_policed: u64,
    /// Changes of path at this edge.
    pub reroutes: u32,
    /// Changes of edge or path since its admission.
    #[serde(default)]
    pub moves: u32,
    /// The greatest age at which the party is given a packet.
    #[serde(default, rename = "deadline_ms")]
    pub deadline: Deadline,
}

/// One direction of a link, by the link state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// The near site.
    pub from: String,
    /// The far site.
    pub to: String,
    /// Whether it may be used.
    pub link_status: LinkStatus,
    /// The one-way latency.
    pub delay_ms: f64,
    /// How much of that it has gained within the hour, if that is notable. It is 0 in a call's path.
    #[serde(default)]
    pub slower_ms: u32,
    /// The share of packets lost before repair.
    pub loss: f32,
    /// The share of its capacity in use.
    pub load: f32,
    /// The percentage of calls that it sheds because of congestion.
    pub shed: u8,
}

/// A failure, a recovery or a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the Display text says what each field is")]
pub enum Notice {
    Trunk {
        peer: String,
        health: String,
    },
    Link {
        to: String,
        link_status: LinkStatus,
        shed: u8,
        #[serde(default)]
        slower_ms: u32,
        #[serde(default)]
        loss_percent: u8,
    },
    Leader {
        leading: bool,
    },
    Rerouted {
        calls: u64,
    },
    Resumed {
        calls: u64,
    },
    Full {
        bandwidth_percent: u8,
        processor_percent: u8,
    },
    CpuOverloaded {
        behind_ms: u32,
    },
    Draining,
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Trunk { peer, health } => write!(f, "the trunk to {peer} is {health}"),
            Self::Link { to, link_status, shed, slower_ms, loss_percent } => {
                write!(f, "the link to {to} is {}", format!("{link_status:?}").to_lowercase())?;
                if *slower_ms > 0 {
                    write!(f, ", and {slower_ms} ms slower than usual")?;
                }
                if *loss_percent > 0 {
                    write!(f, ", and loses {loss_percent}%")?;
                }
                if *shed > 0 { write!(f, ", and sheds {shed}% of calls") } else { Ok(()) }
            }
            Self::Leader { leading: true } => f.write_str("became its site's leader"),
            Self::Leader { leading: false } => f.write_str("is no longer its site's leader"),
            Self::Rerouted { calls } => write!(f, "moved {calls} callers to another path"),
            Self::Resumed { calls } => write!(f, "took over {calls} callers from another edge"),
            Self::Full { bandwidth_percent: bandwidth, processor_percent: processor } => write!(
                f,
                "takes no new calls: it needs {bandwidth}% of its bandwidth and {processor}% of a core"
            ),
            Self::CpuOverloaded { behind_ms } => write!(f, "sheds load, being {behind_ms} ms behind"),
            Self::Draining => f.write_str("is draining"),
        }
    }
}

/// A call whose media passed during a census.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The call.
    pub call: CallId,
    /// One of its parties sends or receives through this relay.
    pub own_caller: bool,
    /// The sites to which this relay sent it.
    pub links: Vec<SiteId>,
    /// The [`UserId`] of a party that has its TURN server here. Only relays know the name of such a call.
    #[serde(default)]
    pub user: Option<u64>,
}

/// Running totals.
#[derive(Clone, Debug, Default, Serialize, Deserialize, documented::DocumentedFields)]
pub struct Counters {
    /// Packets sent to other relays.
    pub forwarded: u64,
    /// Packets sent to callers.
    pub delivered: u64,
    /// Packets sent on a detour round a link.
    pub detoured: u64,
    /// Packets replayed after a trunk fell silent.
    pub replayed: u64,
    /// Packets dropped because they could no longer arrive in time.
    pub late: u64,
    /// Packets dropped because there was no next hop.
    pub stranded: u64,
    /// Packets dropped for lack of CPU time.
    pub overloaded: u64,
    /// Datagrams dropped for the same reason, before they were decrypted.
    #[serde(default)]
    pub unread: u64,
    /// Datagrams of callers from other sites that waited for those of the lane's own, for lack of CPU time.
    #[serde(default)]
    pub put_off: u64,
    /// Packets of admitted audio that expired in the scheduler's queues.
    pub expired_audio: u64,
    /// Packets of admitted video that expired there.
    pub expired_video: u64,
    /// Copies, messages and best-effort packets that expired there.
    pub expired_other: u64,
    /// Packets that callers sent beyond their reservations. The first of them are still carried, as best effort.
    pub policed: u64,
    /// Policed packets that were dropped.
    pub over_limit: u64,
    /// Callers from other sites that failed over to this relay, and were turned away for lack of CPU time.
    #[serde(default)]
    pub guests_turned_away: u64,
    /// Packets of media dropped because their caller had no admitted call at this edge.
    pub unadmitted: u64,
    /// Duplicate packets dropped on the way to a caller.
    pub repeats: u64,
    /// Authentic datagrams whose contents could not be parsed or were invalid.
    pub malformed: u64,
    /// Tokens that were forged, expired or denied.
    pub bad_tokens: u64,
    /// Tickets that were forged, stale, or another leg's.
    pub bad_tickets: u64,
    /// Callers that attached here although their credentials should not name this relay.
    pub strays: u64,
    /// Link state dropped because its sender was not authorised to send it.
    pub bad_link_state: u64,
    /// Signals from relays that were acted on.
    pub signals: u64,
    /// Those of them that were about one call, which any lane may have. Most others are for the first.
    #[serde(skip)]
    pub call_signals: u64,
    /// Legs admitted here.
    pub admitted: u64,
    /// Legs refused here.
    pub refused: u64,
    /// Legs refused here for their slow last miles.
    #[serde(default)]
    pub refused_slow: u64,
    /// Refusals that were left out of the call records, because there were too many.
    #[serde(default)]
    pub refusals_unrecorded: u64,
    /// Legs taken over from another edge.
    pub resumed: u64,
    /// Changes of path.
    pub reroutes: u64,
}

/// A relay's state, for operators and tests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Its name.
    pub name: String,
    /// Since it started.
    pub uptime_s: f64,
    /// Whether calls can be placed.
    pub ready: bool,
    /// It is not ready only because it has just become its site's leader, and awaits the reservations. It carries calls.
    #[serde(default)]
    pub taking_over: bool,
    /// Whether it is draining before it stops.
    pub draining: bool,
    /// Whether it is its site's leader.
    pub leader: bool,
    /// Callers whose edge it is.
    pub callers: u64,
    /// Callers whose standby it is.
    pub standbys: u64,
    /// Its own totals.
    pub counters: Counters,
    /// The totals of its trunks.
    pub trunk_counters: trunk::Counters,
    /// The totals of its ICE agent.
    pub ice_counters: ice::Counters,
    /// Its trunks to other relays.
    pub trunks: Vec<TrunkStatus>,
    /// The ledgers that are not empty, if it is the site leader.
    pub ledgers: Vec<Ledger>,
    /// How short of CPU time each lane is, in order.
    #[serde(default)]
    pub lane_loads: Vec<LaneLoad>,
    /// What it has sent over the link to each site, by name. The empty name is for its own site and callers.
    #[serde(default)]
    pub link_bytes: std::collections::BTreeMap<String, trunk::LinkBytes>,
}

/// How short of CPU time a lane is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LaneLoad {
    /// The share of its time for which it has lately been busy, apart from handshakes.
    pub busy: f64,
    /// How long its input has lately waited to be read.
    pub wait_ms: f64,
    /// The datagrams that its socket has dropped.
    pub overflows: u64,
    /// Whether it tells its senders that it is overloaded.
    pub overloaded: bool,
    /// The share of its calls whose media it drops, so that the rest stay usable.
    pub suspended: f64,
}

/// A trunk to another relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrunkStatus {
    /// The other relay.
    pub peer: String,
    /// `good`, `lossy`, `silent` or `down`.
    pub health: String,
    /// The RTT.
    pub rtt_ms: f64,
    /// The share of datagrams lost before repair.
    pub loss: f32,
    /// The sending rate.
    pub mbps: f64,
}

/// The bandwidth reserved on a link, or on a site's relays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    /// The site that the link leads to, or nothing for this site's relays.
    pub to: Option<String>,
    /// The most that may be reserved.
    pub capacity_mbps: f64,
    /// What is reserved for primary paths.
    pub primary_mbps: f64,
    /// That, plus the backups that the worst single failure would trigger.
    pub peak_mbps: f64,
}

pub fn health_name(health: trunk::Health) -> String {
    format!("{health:?}").to_lowercase()
}

/// Something for a page, if it has a socket here.
#[derive(Clone, Debug)]
pub enum ForPage {
    /// Sealed bytes from the other party's page, and the relay that it gave them to.
    Note(RelayId, Vec<u8>),
    /// From the call's mailbox.
    Mail(mail::Reply),
    /// The same, in answer to a fetch of its own fragments.
    OwnMail(mail::Reply),
}

/// Where a page's call stands, as far as one relay knows.
#[derive(Clone, Debug, Default)]
pub struct PageStatus {
    /// The call is admitted, and this relay holds its ticket.
    pub is_admitted: bool,
    /// The party's media is arriving here.
    pub is_heard: bool,
    /// The page should use another relay. This one has lost the others, is drained, or can start no call.
    pub is_cut_off: bool,
    /// With `is_cut_off`: the relay that keeps room for the party.
    pub move_to: Option<RelayId>,
    /// Why it was not admitted.
    pub refusal: Option<Refusal>,
    /// The party's route. Only its edge knows this.
    pub route: Option<PageRoute>,
}

/// The way that a party's media takes, by name.
#[derive(Clone, Debug, Serialize)]
pub struct PageRoute {
    /// Its edge.
    pub edge: String,
    /// The relay that would take over.
    pub standby: Option<String>,
    /// The sites that its media crosses.
    pub path: Vec<String>,
    /// Those of the backup path.
    pub backup: Option<Vec<String>>,
}

//! What the relays of an address send. Fields are known by their place, so add new ones at the end.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

use crate::lineage::Seniority;

#[derive(Serialize, Deserialize)]
pub struct Message {
    /// The floating address that it is about.
    pub address: IpAddr,
    /// By the sender's clock.
    pub sent: Instant,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "each is on the stack for a moment, and a box would cost an allocation"
)]
pub enum Body {
    /// To the floating address. It comes back only if the router sends that address to this relay.
    Probe { router: IpAddr },
    /// To the sender's own address. It comes back whenever the router works, like BFD's echo.
    Loop { router: IpAddr },
    /// To a sibling.
    Report(Report),
    /// To the heir.
    Segment(Segment),
}

/// Names one message: the run of its sender, and when that sent it.
pub type Stamp = (u64, Instant);

/// A relay's state for one address. The latest replaces all before it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Report {
    /// The latest report from the addressee. This one describes a later moment.
    pub echo: Option<Stamp>,
    /// Its [`Self::fitness`] is the highest. Version 0.3.0 says, and reads, only this.
    pub is_fit: bool,
    /// It wants the address, and has it or is asking the routers for it.
    pub is_claiming: bool,
    /// How much longer its last probe that came back is good for.
    pub left: Span,
    /// The latest term that it has held in this run.
    pub held: u64,
    pub standing: Standing,
    /// The stream of the last heir that took over from it. It answered no client after that.
    pub yielded_to: Option<u64>,
    /// When its [tenure](crate::probes) began, if it has one.
    pub tenure: Option<Instant>,
    /// The tenure to which it last passed the title: the run of that relay, and when it began.
    pub passed_to: Option<Stamp>,
    #[serde(default)]
    pub fitness: Fitness,
    /// That of its records, if it is the holder or a ready heir.
    #[serde(default)]
    pub seniority: Option<Seniority>,
    /// The last stream of which it was the heir, and which it has left without taking over.
    #[serde(default)]
    pub resigned: Option<u64>,
    /// It is the holder, and its probes do not come back. It asks for a [promise](crate::promises).
    #[serde(default)]
    pub asks_promise: bool,
    /// That is given, to the report which this one echoes.
    #[serde(default)]
    pub promises: bool,
    /// How long its last claim took, which is about what it needs to take the address back.
    #[serde(default)]
    pub claim_took: Span,
}

/// How well a relay is suited to an address, worst first. The heir is the fittest sibling, and a holder hands over to a fitter heir.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// It can't serve clients.
    #[default]
    Unfit,
    /// It has been told to stop, or the directory no longer lists it for the address, or its firewall drops that.
    Leaving,
    Drained,
    Fit,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Standing {
    Spare,
    Heir {
        stream: u64,
        /// How many bytes of that it has.
        received: u64,
        is_ready: bool,
        /// A promise: if it takes over, its holder is its first heir. So the holder's records stay whole if it then dies.
        #[serde(default)]
        keeps_holder: bool,
    },
    /// Of the term that is [`Report::held`].
    Holder {
        is_leased: bool,
        /// The addressee is its heir.
        appointment: Option<Appointment>,
        /// Its former holder may have gone on unheard, so it answers no client yet, and gives way to any relay with records.
        #[serde(default)]
        is_on_trial: bool,
    },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Appointment {
    /// The run of the heir that it is for.
    pub run: u64,
    pub stream: u64,
    /// With this many bytes the heir has all that any client has been answered on. There is none while it is being filled.
    pub needs: Option<u64>,
    /// No packet that may still be on its way was sent under a lower floor than the records have.
    pub vouches_for_floors: bool,
    /// The copy is surely whole only for this long after the echoed report. The holder has had no lease yet, so its own records may
    /// become old, or it gives notice to an heir that is silent.
    pub whole_for: Option<Span>,
    /// "Take the address now."
    pub is_asked: bool,
    /// The addressee is the former holder, and had sent this relay that stream. The new one has every change since, so its own
    /// records are a whole copy to begin with.
    pub continues: Option<u64>,
    /// The addressee replaces an heir that has been dismissed, and has yet to say that it has left.
    #[serde(default)]
    pub relieves: Option<Relief>,
}

/// Lets one heir pass the role to the next, even if the holder dies meanwhile.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Relief {
    /// Once a sibling has [resigned](Report::resigned) this stream,
    pub stream: u64,
    /// this stands for [`Appointment::needs`].
    pub needs: u64,
}

/// A piece of a [stream](crate::stream).
#[derive(Clone, Serialize, Deserialize)]
pub struct Segment {
    pub stream: u64,
    pub offset: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

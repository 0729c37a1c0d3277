//! One line of `meshline bench relay`: its name, its aims and its figures.

use std::fmt;

use bench::{Access, Media, Reading, Role, Spread, Wiring};

/// One thing to measure.
#[derive(Clone, Copy, PartialEq)]
pub struct Row {
    pub role: Role,
    pub media: Media,
    pub wiring: Wiring,
}

impl Row {
    /// The row of coturn that this one is compared with.
    pub fn yardstick(self) -> Self {
        let wiring = if self.wiring == Wiring::Xdp { Wiring::Veth } else { self.wiring };
        Self { role: Role::Coturn(self.role.servers()), wiring, ..self }
    }

    /// How many times coturn's calls a core should carry.
    pub fn aim(self) -> f64 {
        match (self.role, self.media, self.wiring) {
            (_, Media::Mixed, Wiring::Xdp) => 2.5,
            (_, Media::Mixed, _) => 2.0,
            (Role::Edges(Access::Turn, _), Media::Video, _) => 1.0,
            (Role::Edges(Access::Turn, _), ..) => 2.5,
            (_, Media::Video, Wiring::Xdp) => 2.2,
            (_, Media::Video, _) => 1.7,
            (.., Wiring::Xdp) => 5.0,
            _ => 3.0,
        }
    }

    /// The 99th percentile of delay at half the limit, in ms, if that is measured.
    pub fn delay_aim(self) -> Option<f64> {
        match self.role {
            Role::Edges(Access::Library | Access::Ice, Spread { servers: 2, lanes: 1 }) => Some(12.0),
            Role::Transit(1) => Some(2.0),
            _ => None,
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let role = match self.role {
            Role::Transit(_) => "transit",
            Role::Edges(Access::Library, _) => "library",
            Role::Edges(Access::Ice, _) => "webrtc",
            Role::Edges(Access::Turn, _) => "turn",
            Role::LoneEdge(_) => "edge",
            Role::Coturn(_) => "coturn",
            Role::Sidecar => "sidecar",
        };
        let media = format!("{:?}", self.media).to_lowercase();
        let servers =
            if self.role.servers() > 2 { format!(" on {}", self.role.servers()) } else { String::new() };
        let lanes =
            if self.role.threads() > 1 { format!(" x{}", self.role.threads()) } else { String::new() };
        write!(f, "{role} {media}{servers}{}{lanes}", suffix(self.wiring))
    }
}

pub fn suffix(wiring: Wiring) -> &'static str {
    match wiring {
        Wiring::Loopback => " lo",
        Wiring::Veth => "",
        Wiring::Xdp => " xdp",
    }
}

pub fn show(label: &str, reading: &Reading) {
    let [median, p99] = [0.5, 0.99].map(|share| reading.tally.delay(share).as_millis_f64());
    let (calls, per_core, ns) = (reading.calls, reading.calls_per_core(), reading.ns_per_packet());
    let (busy, loss) = (reading.cores * 100.0, reading.missing() * 100.0);
    println!("{label:25} {calls:6} {per_core:5.0} {busy:5.0} {ns:6.0} {loss:5.2} {median:5.2} {p99:5.2}");
}

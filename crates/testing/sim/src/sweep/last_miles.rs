//! Last miles for the second sweep's scenarios.

use emulation::{Dice, Use};
use scenario::file::{Access, Fault, File};

use super::invent::Inventor;

/// Gives the callers of `file` last miles and other video rates. The world and its faults stay, so that a seed can be run with and without.
pub fn add(file: &mut File) {
    let mut inventor = Inventor::new(Dice::new(file.seed, Use::Sweep, 2));
    file.profiles = vec![inventor.wifi(), inventor.mobile(), inventor.narrow()];
    for group in &mut file.calls {
        let mut draw = || inventor.pick(&[None, Some("wifi"), Some("mobile")]).map(String::from);
        (group.access, group.far_access) = (draw(), draw());
    }
    if inventor.dice.chance(0.4) {
        file.faults.push(Fault {
            at_s: Some(inventor.between(3.0, file.duration_s - 2.0)),
            kind: "access".into(),
            target: Some(inventor.pick(&["everyone", "crossing"]).into()),
            profile: Some("narrow".into()),
            share: Some(inventor.between(0.2, 1.0)),
            for_s: Some(inventor.between(1.0, 5.0)),
            ..Fault::default()
        });
    }
    for group in &mut file.calls {
        group.video_mbps = inventor.pick(&[None, None, Some(0.6), Some(2.5)]);
        group.video_from_s = inventor.pick(&[None, None, None, Some(2.0)]);
    }
}

impl Inventor {
    fn wifi(&mut self) -> Access {
        Access {
            name: "wifi".into(),
            delay_ms: Some(self.between(2.0, 10.0)),
            jitter_ms: Some(self.between(0.0, 20.0)),
            loss_percent: Some(self.between(0.0, 2.0)),
            burst_ms: Some(self.between(5.0, 20.0)),
            up_mbps: Some(self.between(10.0, 50.0)),
            down_mbps: Some(self.between(20.0, 100.0)),
            ..self.stalls_and_mtu()
        }
    }

    fn mobile(&mut self) -> Access {
        Access {
            name: "mobile".into(),
            delay_ms: Some(self.between(15.0, 35.0)),
            jitter_ms: Some(self.between(10.0, 30.0)),
            loss_percent: Some(self.between(0.0, 1.0)),
            up_mbps: Some(self.between(3.0, 10.0)),
            down_mbps: Some(self.between(5.0, 30.0)),
            queue_ms: Some(self.between(200.0, 2_000.0)),
            ..self.stalls_and_mtu()
        }
    }

    /// Too narrow for full video, in one direction or both, but with capacity for some.
    fn narrow(&mut self) -> Access {
        let (queue, queue_ms) = self.queue();
        let (up_mbps, down_mbps) = (Some(self.between(0.6, 1.6)), Some(self.pick(&[1.2, 20.0])));
        // A queue that can't hold two full packets would pass no video at all.
        let queue_ms = queue_ms.map(|depth| depth.max(50.0));
        Access {
            name: "narrow".into(),
            delay_ms: Some(20.0),
            up_mbps,
            down_mbps,
            queue,
            queue_ms,
            ..Access::default()
        }
    }

    fn stalls_and_mtu(&mut self) -> Access {
        Access {
            stall_ms: Some(self.between(20.0, 100.0)),
            stall_every_s: Some(self.pick(&[3.0, 10.0])),
            mtu: self.dice.chance(0.1).then_some(1_280),
            ..Access::default()
        }
    }
}

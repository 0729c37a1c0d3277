//! A new connection takes a party over, at a server that has one port for all.

use emulation::ServerKind::Lite;
use sidecar::{Request, ServerIce};
use wire::Span;

use crate::{Stage, ms};

/// The old connection goes on, and so has all that comes from the party's port.
#[test]
fn a_new_connection_that_does_not_answer_the_old_ones_port_is_checked_from_another() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let [old, _] = stage.ports(&call);
    let candidates =
        vec![format!("candidate:1 1 udp 1 {} {} typ host", call.server.ip(), call.server.port())];
    let server = Some(ServerIce { ufrag: "next".into(), pwd: "n".repeat(24), candidates });
    stage.put(&call.credential.call, Request { server, ..Request::default() }).unwrap();
    let checks_come_from = |stage: &mut Stage| {
        stage.capture(ms(400)).iter().rfind(|it| it.1 == call.server).expect("it is checked").0
    };
    assert_eq!(checks_come_from(&mut stage), old);
    let new = checks_come_from(&mut stage);
    assert_ne!(new, old);
    assert!(stage.status(&call).ice.candidates[0].contains(&format!(" {} ", new.port())));

    let now = stage.world.now;
    stage.world.sidecar(stage.sidecar).restart(now, true);
    assert_eq!(checks_come_from(&mut stage), new);
    assert_eq!(stage.world.sidecar(stage.sidecar).open_ports(), 4, "the old port is in quarantine");
    stage.world.kill(call.server);
    stage.world.run(Span::from_secs(31));
    assert_eq!(stage.world.sidecar(stage.sidecar).open_ports(), 2);
}

//! TURN, as coturn's own client finds it.

use std::fs;
use std::net::{IpAddr, UdpSocket};
use std::process::Command;

use daemon::Certificate;
use nix::sys::signal::Signal::{SIGCONT, SIGHUP, SIGSTOP, SIGTERM};

use crate::deployment::{Deployment, eventually, ipv4};

const RELAY: &str = "london/0";

/// From each client: about a second of audio.
const PACKETS: usize = 40;

struct Site {
    fleet: Deployment,
    ip: IpAddr,
}

impl Site {
    fn start(allow_peers: &[&str]) -> Self {
        let mut fleet = Deployment::plan(&["london", "london"], ipv4, "--lanes 2 --turn --unsigned-names");
        let directory = fleet.listing().directory;
        let ip = directory.member(directory.relay_named(RELAY).unwrap()).unwrap().address.ip();
        fleet.configure(RELAY, |config| {
            let turn = config.turn.as_mut().unwrap();
            turn.also_listen.push((ip, 5349).into());
            turn.tls = Some(Certificate { cert: "turn.crt".into(), key: "turn.key".into() });
            turn.rules.allow_peers = allow_peers.iter().map(|network| network.parse().unwrap()).collect();
        });
        write_keys(&fleet, "first");
        fleet.start();
        Self { fleet, ip }
    }

    /// What `turnutils_uclient` printed. It is trusted to judge the server, but its exit status says little.
    fn uclient(&self, secret: &str, flags: &str) -> String {
        let mut command = Command::new("timeout");
        command.args(["30", "turnutils_uclient", "-u", "ada", "-W", secret, "-n", &PACKETS.to_string()]);
        command.args(flags.split_whitespace()).arg(self.ip.to_string());
        let output = command.current_dir(self.fleet.file(RELAY, "")).output().unwrap();
        assert_ne!(output.status.code(), Some(127), "run scripts/install-test-tools");
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
    }

    #[track_caller]
    fn passes(&self, secret: &str, flags: &str) {
        let said = self.uclient(secret, flags);
        let total =
            |name| said.rsplit_once(name)?.1.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok();
        let (sent, received): (Option<usize>, _) = (total("tot_send_msgs="), total("tot_recv_msgs="));
        assert!(sent >= Some(PACKETS) && sent == received, "with {flags}:\n{said}");
    }

    fn metric(&self, name: &str) -> u64 {
        let url = self.fleet.listing().admin.into_inner().into_values().next().unwrap();
        let page = crate::admin::fetch("GET", &format!("{url}/metrics"));
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }
}

/// A new shared secret and certificate. The certificate is also kept under the secret's name.
pub fn write_keys(fleet: &Deployment, secret: &str) {
    let mut parameters = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
    parameters.distinguished_name.push(rcgen::DnType::CommonName, secret);
    let key = rcgen::KeyPair::generate().unwrap();
    let cert = parameters.self_signed(&key).unwrap().pem();
    let kept = format!("{secret}.crt");
    for (file, text) in
        [("turn.secret", secret), ("turn.key", &key.serialize_pem()), ("turn.crt", &cert), (&kept, &cert)]
    {
        fs::write(fleet.file(RELAY, file), text).unwrap();
    }
}

/// A peer outside the fleet that returns whatever it is sent. Gives the flags that name it.
fn echo() -> String {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = socket.local_addr().unwrap().port();
    std::thread::spawn(move || {
        let mut buffer = [0; 2_000];
        while let Ok((length, from)) = socket.recv_from(&mut buffer) {
            socket.send_to(&buffer[..length], from).ok();
        }
    });
    format!("-c -e 127.0.0.1 -r {port}")
}

#[test]
fn coturns_client_loses_nothing_over_udp_tcp_and_tls() {
    let site = Site::start(&["127.0.0.1/32"]);
    let (site, echo) = (&site, echo());
    std::thread::scope(|scope| {
        for transport in ["", "-t", "-t -S -p 5349", "-t -S -p 3478"] {
            // To an outside peer by a channel and by Send, and then between allocations, with RTCP beside.
            for manner in [&echo, &format!("{echo} -s -l 1001"), "-y", "-y -c -s -l 101"] {
                let flags = format!("{transport} {manner}");
                scope.spawn(move || site.passes("first", &flags));
            }
        }
    });
    assert!(site.metric("meshline_turn_sent_direct_total") >= 8 * PACKETS as u64);
    assert!(site.metric("meshline_turn_sent_overlay_total") >= 16 * PACKETS as u64);
    assert!(site.fleet.report(RELAY).status.counters.admitted > 0);
}

#[test]
fn the_shared_tcp_port_has_turns_certificate_and_the_second_address_has_allocations() {
    let mut fleet = Deployment::plan(&["london ipv6=::1 tcp=7443"], ipv4, "--turn --unsigned-names");
    fleet.configure(RELAY, |config| {
        config.turn.as_mut().unwrap().tls =
            Some(Certificate { cert: "turn.crt".into(), key: "turn.key".into() });
    });
    write_keys(&fleet, "first");
    fleet.start();
    let site = Site { fleet, ip: std::net::Ipv6Addr::LOCALHOST.into() };
    site.passes("first", "-y -x -t -S -E first.crt -p 7443");

    let minter = crate::minter::Minter::start(&site.fleet, "");
    let (_, answer) = minter.post("/v1/turn", &serde_json::json!({ "user": "ada", "site": "london" }));
    assert_eq!(answer["iceServers"][0]["urls"][2], "turn:[::1]:3478", "{answer}");
}

#[test]
fn a_reload_replaces_the_secret_and_the_certificate_under_a_running_call() {
    let site = Site::start(&[]);
    assert!(site.uclient("first", &echo()).contains("403"));
    std::thread::scope(|scope| {
        scope.spawn(|| site.passes("first", "-y -c -t -S -E first.crt -z 150"));
        eventually("the call has begun", || site.metric("meshline_turn_sent_overlay_total") > 0);
        write_keys(&site.fleet, "second");
        site.fleet.signal(RELAY, SIGHUP);
        eventually("the files are taken up", || site.fleet.report(RELAY).reloads.accepted > 0);
        scope.spawn(|| site.passes("second", "-y -c -t -S -E second.crt"));
        assert!(!site.uclient("first", "-y -c").contains("tot_recv_msgs"));
    });
    assert!(site.metric("meshline_turn_bad_credentials_total") > 0);

    fs::write(site.fleet.file(RELAY, "turn.key"), "not a key").unwrap();
    eventually("the key is rejected", || {
        site.fleet.report(RELAY).reloads.problem.is_some_and(|why| why.contains("TLS"))
    });
}

#[test]
fn what_waited_in_the_socket_of_a_paused_server_is_dropped_as_late() {
    let site = Site::start(&[]);
    std::thread::scope(|scope| {
        scope.spawn(|| site.uclient("first", "-y -c -z 100"));
        eventually("the call has begun", || site.metric("meshline_turn_sent_overlay_total") > 0);
        site.fleet.signal(RELAY, SIGSTOP);
        std::thread::sleep(std::time::Duration::from_secs(1));
        site.fleet.signal(RELAY, SIGCONT);
    });
    assert!(site.metric("meshline_turn_late_dropped_total") > 0);
}

#[test]
fn what_waited_in_a_connection_to_a_paused_server_is_dropped_as_late() {
    for transport in ["-t", "-t -S"] {
        let site = Site::start(&[]);
        std::thread::scope(|scope| {
            scope.spawn(|| site.uclient("first", &format!("-y -c -z 100 {transport}")));
            eventually("the call has begun", || site.metric("meshline_turn_sent_overlay_total") > 0);
            site.fleet.signal(RELAY, SIGSTOP);
            std::thread::sleep(std::time::Duration::from_secs(1));
            site.fleet.signal(RELAY, SIGCONT);
        });
        // Two clients sent five packets each in the first half of the pause.
        assert!(site.metric("meshline_turn_late_dropped_total") > 4, "{transport}");
        assert!(site.metric("meshline_turn_sent_overlay_total") > 20, "{transport}");
    }
}

#[test]
fn a_draining_relay_serves_its_allocations_until_they_end() {
    let mut site = Site::start(&[]);
    std::thread::scope(|scope| {
        // Six seconds, which is longer than the lanes take to drain.
        scope.spawn(|| site.passes("first", "-y -c -t -z 150"));
        eventually("the call has begun", || site.metric("meshline_turn_sent_overlay_total") > 0);
        site.fleet.signal(RELAY, SIGTERM);
        eventually("it is no longer ready", || !site.fleet.admin(RELAY).is_ready());
        assert_eq!(site.fleet.report(RELAY).state(), "draining");
        assert_eq!([site.metric("meshline_ready"), site.metric("meshline_draining")], [0, 1]);
        assert!(site.uclient("first", "-y -c").contains("508"));
    });
    assert!(site.fleet.wait(RELAY));
}

#[test]
fn a_drain_waits_for_allocations_no_longer_than_the_operator_allows() {
    for is_signalled_twice in [false, true] {
        let mut site = Site::start(&[]);
        if !is_signalled_twice {
            site.fleet.configure(RELAY, |config| config.turn.as_mut().unwrap().drain_s = 1);
            eventually("the limit is taken up", || site.fleet.report(RELAY).reloads.accepted > 0);
        }
        // Over UDP, the allocations of a client that is killed last ten minutes.
        let mut client = Command::new("turnutils_uclient");
        client.args("-u ada -W first -n 9999 -y -c".split(' ')).arg(site.ip.to_string());
        let mut client = client.stdout(std::process::Stdio::null()).spawn().unwrap();
        eventually("it has an allocation", || site.metric("meshline_turn_allocations") > 0);
        client.kill().and_then(|()| client.wait()).unwrap();
        site.fleet.signal(RELAY, SIGTERM);
        if is_signalled_twice {
            eventually("it is no longer ready", || !site.fleet.admin(RELAY).is_ready());
            site.fleet.signal(RELAY, SIGTERM);
        }
        assert!(site.fleet.wait(RELAY));
    }
}

#[test]
fn allocations_and_connections_leave_the_relay_descriptors_of_its_own() {
    let site = Site::start(&[]);
    let open = || fs::read_dir(format!("/proc/{}/fd", site.fleet.pid(RELAY))).unwrap().count() as u32;
    // Three quarters of the limit leave room for about ten clients.
    let limit = (open() + 10) * 4 / 3;
    crate::listeners::limit_files(&site.fleet, limit);
    let said = site.uclient("first", "-y -c -m 50");
    assert!(said.contains("508"), "{said}");
    let _strangers: Vec<_> = (0..100).map(|_| std::net::TcpStream::connect((site.ip, 3478))).collect();
    assert!(site.metric("meshline_turn_allocated_total") > 0);
    assert!(open() < limit * 7 / 8, "{} of {limit}", open());
}

//! A fleet that is deployed as deploy.md says, in another network namespace than its operator, and all that passes between.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};

use nix::sched::{CloneFlags, setns, unshare};
use socket2::{Domain, Socket, Type};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, succeed};
use crate::joining::Registrar;

/// Where the services are that the operator reaches over the link.
const FAR: &str = "198.51.100.1";

/// Two namespaces, and the bytes of every packet that the operator's has sent or received.
struct Link {
    operator: File,
    hosts: File,
    captured: Arc<Mutex<Vec<u8>>>,
}

impl Link {
    /// Leaves this thread at the operator's end. `None` if this user can make no namespace.
    fn new() -> Option<Self> {
        let namespace = || {
            unshare(CloneFlags::CLONE_NEWNET).ok().and_then(|()| File::open("/proc/thread-self/ns/net").ok())
        };
        let this = Self { hosts: namespace()?, operator: namespace()?, captured: Arc::default() };
        let ip = |arguments: &str| drop(succeed(Command::new("ip").args(arguments.split(' '))));
        let raise = |hosts: &[u8]| {
            hosts.iter().for_each(|host| ip(&format!("address add dev wan 198.51.100.{host}/24")));
            ["link set wan up", "link set lo up"].into_iter().for_each(ip);
        };
        ip(&format!(
            "link add wan type veth peer name wan netns /proc/{}/fd/{}",
            std::process::id(),
            this.hosts.as_raw_fd()
        ));
        this.at_the_hosts(|| raise(&[1, 2, 3, 4]));
        raise(&[200]);
        let every_protocol = i32::from((nix::libc::ETH_P_ALL as u16).to_be());
        let mut tap = Socket::new(Domain::PACKET, Type::DGRAM, Some(every_protocol.into())).unwrap();
        tap.set_recv_buffer_size(16 << 20).unwrap();
        let (captured, mut packet) = (this.captured.clone(), vec![0; 1 << 16]);
        std::thread::spawn(move || {
            while let Ok(len) = tap.read(&mut packet) {
                captured.lock().unwrap().extend(&packet[..len]);
            }
        });
        Some(this)
    }

    fn at_the_hosts<T>(&self, act: impl FnOnce() -> T) -> T {
        setns(&self.hosts, CloneFlags::CLONE_NEWNET).unwrap();
        let outcome = act();
        setns(&self.operator, CloneFlags::CLONE_NEWNET).unwrap();
        outcome
    }

    fn has_carried(&self, bytes: impl AsRef<[u8]>) -> bool {
        self.captured.lock().unwrap().windows(bytes.as_ref().len()).any(|it| it == bytes.as_ref())
    }
}

/// The relays share a namespace, so each has ports of its own.
fn next_host() -> SocketAddr {
    static NEXT: AtomicU8 = AtomicU8::new(0);
    let number = NEXT.fetch_add(1, Ordering::Relaxed) % 3;
    ([198, 51, 100, 1 + number], 7400 + 10 * u16::from(number)).into()
}

/// A process, and the last word of each of the first lines that it printed.
struct Service(Child, Vec<String>);

impl Service {
    fn start(fleet: &Deployment, command: &str, lines: usize) -> Self {
        let mut process = fleet.command(command).stdout(Stdio::piped()).spawn().unwrap();
        let printed = BufReader::new(process.stdout.as_mut().unwrap()).lines().take(lines);
        let words = printed.map(|it| it.unwrap().rsplit(' ').next().unwrap().into()).collect();
        Self(process, words)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn curl(fleet: &Deployment, arguments: &str) -> String {
    succeed(
        Command::new("curl")
            .args(["-sS", "--noproxy", "*"])
            .args(arguments.split(' '))
            .current_dir(&fleet.folder),
    )
}

/// Asks as the manual says, with the token in `file`.
fn ask(fleet: &Deployment, file: &str, port: u16, arguments: &str) -> String {
    let certificate = fleet.run(&format!("keygen --show {file} --certificate"));
    fs::write(fleet.folder.path().join("server.pem"), certificate).unwrap();
    let token = fs::read_to_string(fleet.folder.path().join(file)).unwrap();
    let access = format!("--cacert server.pem --connect-to ::{FAR}:{port} --oauth2-bearer {}", token.trim());
    curl(fleet, &format!("{access} {arguments}"))
}

#[test]
fn no_token_or_secret_crosses_the_network_in_clear() {
    let Some(link) = Link::new() else { return skip::for_lack_of("network namespaces") };
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], next_host, "--open-admin");
    link.at_the_hosts(|| fleet.start());
    fleet.run("keygen --kind shared minter.key");
    let [_minter, dashboard] = link.at_the_hosts(|| {
        [("minter --token-file minter.key --listen 0.0.0.0:9402", 1), ("dashboard --listen 0.0.0.0:8080", 2)]
            .map(|(command, lines)| Service::start(&fleet, command, lines))
    });

    let order = r#"-d {"a":{"user":"ada","site":"london"},"b":{"user":"bob","site":"paris"}}"#;
    let mut minted = serde_json::Value::Null;
    eventually("a call is minted", || {
        minted =
            ask(&fleet, "minter.key", 9402, &format!("{order} https://meshline/v1/calls")).parse().unwrap();
        minted["call"].is_string()
    });
    assert!(curl(&fleet, &format!("{order} http://{FAR}:9402/v1/calls")).contains("use HTTPS"));
    let call = Conversation::start(["a", "b"].map(|it| serde_json::from_value(minted[it].clone()).unwrap()));
    fleet.run(&format!("trace {}", minted["call"].as_str().unwrap()));
    call.finish();
    assert!(fleet.run("status").contains("3 of 3"));
    fleet.run("route london paris");
    assert!(!fleet.run("deny --user eve --wait").contains("only their votes"));
    assert!(ask(&fleet, "fleet/metrics.key", 9400, "https://meshline-metrics/metrics").contains("meshline_"));
    let password = &dashboard.1[1];
    assert!(curl(&fleet, &format!("-k -u ann:{password} https://{FAR}:8080")).contains("<html"));
    assert!(curl(&fleet, &format!("--anyauth -u ann:{password} http://{FAR}:8080")).contains("use HTTPS"));
    let registrar = Registrar::spawn(&mut fleet.command("enrol hosts --listen 198.51.100.200:9401"));
    link.at_the_hosts(|| fleet.run(&format!("{} --out new 198.51.100.4 paris", registrar.1)));

    curl(&fleet, &format!("http://{FAR}:9400/the-last-request"));
    eventually("the capture is complete", || link.has_carried("the-last-request"));
    let folders = ["..", "../new", ".", "london-0", "paris-0", "rome-0"].map(|it| fleet.shared(it));
    let files = folders.iter().flat_map(|it| fs::read_dir(it).unwrap()).map(|it| it.unwrap().path());
    for file in files.filter(|it| it.extension().is_some_and(|it| it == "key")) {
        let secret = daemon::secrets::read(&file).unwrap();
        assert!(!link.has_carried(secret.0) && !link.has_carried(String::from(secret)), "{}", file.display());
    }
    let of_the_call = [&minted["a"]["secret"], &minted["a"]["token"], &minted["b"]["token"]];
    let others = [password, registrar.1.rsplit('=').next().unwrap().trim(), "uthorization:"];
    for secret in of_the_call.map(|it| it.as_str().unwrap()).into_iter().chain(others) {
        assert!(!link.has_carried(secret), "{secret}");
    }
}

/// The address's next owner poses as a relay that has no TLS, or is a relay of another fleet.
#[test]
fn a_folder_whose_relays_have_all_moved_sends_no_token_to_their_former_addresses() {
    let Some(link) = Link::new() else { return skip::for_lack_of("network namespaces") };
    let plan = || Deployment::plan(&["london"], || format!("{FAR}:7400").parse().unwrap(), "--open-admin");
    let (old, mut another) = (plan(), plan());
    let is_held_back = || {
        let said = format!("{:?}", old.attempt("status"));
        let token = fs::read_to_string(old.file("london/0", "admin.key")).unwrap();
        assert!(!link.has_carried(token.trim()) && said.contains("was not sent it"), "{said}");
    };
    link.at_the_hosts(|| another.start());
    is_held_back();
    drop(another);
    let listener = link.at_the_hosts(|| TcpListener::bind((FAR, 9400)).unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            stream
                .read(&mut [0; 8_192])
                .and_then(|_| stream.write_all(b"HTTP/1.1 401 Unauthorized\r\ncontent-length: 0\r\n\r\n"))
                .ok();
        }
    });
    is_held_back();
}

/// Passes requests for the relay at `url` on, and has each answer's head and body changed. Returns its own URL.
fn alter_answers(url: &str, change: fn(String) -> String) -> String {
    let (listener, relay) = (TcpListener::bind("198.51.100.200:0").unwrap(), url.replace("http://", ""));
    let own = format!("http://{}", listener.local_addr().unwrap());
    let pass_on = move |mut client: TcpStream| {
        let (mut server, mut first) = (TcpStream::connect(&relay)?, [0]);
        let (mut requests, mut upstream) = (client.try_clone()?, server.try_clone()?);
        client.peek(&mut first)?;
        std::thread::spawn(move || std::io::copy(&mut requests, &mut upstream));
        std::thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = server.read(&mut buffer)? {
                match first == *b"P" {
                    true => client
                        .write_all(change(String::from_utf8_lossy(&buffer[..length]).into()).as_bytes())?,
                    false => client.write_all(&buffer[..length])?,
                }
            }
            client.shutdown(std::net::Shutdown::Both)
        });
        std::io::Result::Ok(())
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(pass_on(it))));
    own
}

#[test]
fn a_vote_from_another_host_counts_only_if_it_is_signed_or_comes_by_tls() {
    let Some(link) = Link::new() else { return skip::for_lack_of("network namespaces") };
    let mut fleet = Deployment::plan(&["london"], || format!("{FAR}:7400").parse().unwrap(), "--open-admin");
    fleet.leave_home();
    link.at_the_hosts(|| fleet.start());
    let (url, [secret, away]) = (fleet.url("london/0"), ["admin.key", "away"].map(|it| fleet.shared(it)));
    let publishes_through = |change| {
        let mut listing = fleet.listing();
        listing.admin.values_mut().for_each(|it| *it = alter_answers(&url, change));
        listing.write(&fleet.shared("directory.toml")).unwrap();
        fleet.attempt("publish").status.success()
    };
    let unsigned = |it: String| it.replace("meshline-signature", "meshline-something");
    fs::rename(&secret, &away).unwrap();
    assert!(publishes_through(unsigned), "a fleet that has never signed may be of 0.2.0");
    assert!(publishes_through(|same| same));
    fs::rename(&away, &secret).unwrap();
    assert!(publishes_through(unsigned), "a relay that has gone back to 0.3.0 must still vote");
    fs::rename(secret, away).unwrap();
    assert!(!publishes_through(unsigned));
    assert!(!publishes_through(|it| it.replace("\"lanes\":1", "\"lanes\":2")));
}

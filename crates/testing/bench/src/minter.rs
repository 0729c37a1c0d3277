//! `meshline minter` on one core, over HTTP, with a directory of 140 sites of 60 relays. No relay runs.
//!
//! Each party is given by a position. The other cores ask, and check every answer's signatures, users and homes.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use daemon::{Listing, secrets};
use nix::time::ClockId;
use nix::unistd::Pid;
use operator::publish;
use serde_json::json;
use ureq::RequestBuilder;
use ureq::typestate::WithBody;
use wire::{
    CallId, Cell, CellId, Credential, Directory, IceClaims, Identity, Issuer, Member, Rate, RelayId, Site,
    SiteId, mix,
};

const SITES: u8 = 140;
const RELAYS_PER_SITE: u8 = 60;

/// What was measured.
pub struct Figures {
    /// Calls that were minted and checked.
    pub calls_per_s: f64,
    /// The service's processor time for each.
    pub cpu_us: f64,
    /// The median wait for an answer.
    pub median_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
}

/// Keeps the service of `program` busy on so many `connections`. A wrong answer is an error.
pub fn measure(program: &Path, connections: u16, length: Duration) -> Result<Figures> {
    let (folder, cores) = (tempfile::tempdir()?, lab::usable_cores()?);
    let directory = write_fleet(folder.path())?;
    let token = String::from(secrets::create(&folder.path().join("token.key"))?);
    let mut command = Command::new(program);
    command.args("minter --directory directory.toml --token-file token.key --listen 127.0.0.1:0".split(' '));
    // Processes and threads inherit the cores of the thread that starts them.
    let confine = |cores| lab::confine_thread(Pid::from_raw(0), cores);
    confine(&cores[..1])?;
    let mut service = command.current_dir(&folder).stdout(Stdio::piped()).spawn()?;
    let moved = confine(&cores[usize::from(cores.len() > 1)..]).map_err(Into::into);
    let figures = moved.and_then(|()| load(&mut service, &token, &directory, connections, length));
    service.kill().and_then(|()| service.wait())?;
    figures
}

fn write_fleet(folder: &Path) -> Result<Directory> {
    let key = |name| secrets::create(&folder.join(name));
    let rate = Rate::from_mbps(1_000.0);
    let site = |id: u8| {
        let member = |index: u8| Member {
            tcp_port: Some(443),
            web: Some(format!("wss://site-{id}-{index}.example.com")),
            ..Member::new(([127, 1, id, index + 1], 7_400).into(), &Identity::new(&secrets::random()), rate)
        };
        let relays = (0..RELAYS_PER_SITE).map(|index| (index, member(index))).collect();
        let position = (f64::from(id / 14) * 12.0 - 55.0, f64::from(id % 14) * 25.0 - 170.0);
        let neighbours = [1, 2, 3].map(|step| SiteId((id + step) % SITES)).into();
        (SiteId(id), Site { position, neighbours, ..Site::new(format!("site-{id}"), relays) })
    };
    let cell =
        |site: u8| (CellId(site.into()), Cell { proxies: vec![RelayId { site: SiteId(site), index: 0 }] });
    let directory = Directory {
        issuers: vec![Issuer::new(&key("issuer.key")?).public_key()],
        cells: (0..SITES).step_by(4).map(cell).collect(),
        ..Directory::new((0..SITES).map(site).collect(), rate)
    };
    key("ice.key")?;
    let publisher = Identity::new(&key(publish::KEY_FILE)?).signing_key();
    std::fs::write(folder.join("publisher.pub"), String::from(publisher))?;
    let (listing, file) = (Listing { directory, admin: Default::default() }, folder.join("directory.toml"));
    listing.write(&file)?;
    publish::sign(&file, None)?;
    Ok(listing.directory)
}

fn load(
    service: &mut Child,
    token: &str,
    directory: &Directory,
    connections: u16,
    length: Duration,
) -> Result<Figures> {
    let line = service.stdout.take().and_then(|it| BufReader::new(it).lines().next()?.ok());
    let url = line.and_then(|it| Some(format!("{}/v1/calls", it.rsplit_once(' ')?.1)));
    let url = url.context("the service did not start")?;
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(service.id().cast_signed()))?;
    let (began, cpu_before) = (Instant::now(), clock.now()?);
    let backend = || {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let request = || agent.post(&url).header("authorization", format!("Bearer {token}"));
        let draws = (0..).map(|_| crate::seed()).take_while(|_| began.elapsed() < length);
        draws.map(|draw| mint(request(), directory, draw)).collect::<Result<Vec<_>>>()
    };
    let calls = std::thread::scope(|scope| {
        let backends = Vec::from_iter((0..connections).map(|_| scope.spawn(backend)));
        backends.into_iter().map(|it| it.join().expect("backends don't panic")).collect::<Result<Vec<_>>>()
    })?;
    let (took, cpu) = (began.elapsed(), Duration::from(clock.now()? - cpu_before));
    let (names, mut waits): (BTreeSet<_>, Vec<_>) = calls.into_iter().flatten().unzip();
    ensure!(
        !names.is_empty() && names.len() == waits.len(),
        "{} calls had {} names",
        waits.len(),
        names.len()
    );
    waits.sort_unstable();
    let ms = |percent: usize| waits[waits.len() * percent / 100].as_secs_f64() * 1e3;
    let count = waits.len() as f64;
    Ok(Figures {
        calls_per_s: count / took.as_secs_f64(),
        cpu_us: cpu.as_secs_f64() * 1e6 / count,
        median_ms: ms(50),
        p99_ms: ms(99),
    })
}

/// Has one call minted, checks it, and says how long the answer took.
fn mint(request: RequestBuilder<WithBody>, directory: &Directory, draw: u64) -> Result<(CallId, Duration)> {
    #[derive(serde::Deserialize)]
    struct Minted {
        a: Credential,
        b: Credential,
    }
    let wanted =
        [0, 1].map(|it| (format!("user-{draw}-{it}"), SiteId((mix(draw, it) % u64::from(SITES)) as u8)));
    let [a, b] = wanted.each_ref().map(|(user, home)| {
        let (north, east) = directory.sites[home].position;
        json!({ "user": user, "position": { "latitude": north + 1.0, "longitude": east - 1.0 }, "video_kbps": 1_500 })
    });
    let asked = Instant::now();
    let body = request.send(json!({ "a": a, "b": b }).to_string())?.body_mut().read_to_vec()?;
    let (wait, Minted { a, b }) = (asked.elapsed(), serde_json::from_slice(&body)?);
    for (credential, (user, home)) in [&a, &b].into_iter().zip(wanted) {
        let claims = directory.verify(credential.token.as_bytes())?;
        let ice = credential.ice.as_ref().context("a credential has no `ice` part")?;
        ensure!(
            IceClaims::from(&claims).signer(&ice.ufrag, &directory.issuers).is_some(),
            "a ufrag is wrong"
        );
        let is_right = (claims.sub, claims.home, &claims.call) == (Some(user), home, &a.call);
        ensure!(is_right && credential.secret == a.secret, "a credential is not the one that was asked for");
    }
    Ok((CallId::named(&a.call), wait))
}

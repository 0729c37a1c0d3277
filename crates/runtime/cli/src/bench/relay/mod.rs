//! `meshline bench relay`

mod against;
mod row;

use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use bench::{Access, LastMile, Media, Reading, Role, Spread, Testbed, Wiring};
use clap::{ValueEnum, value_parser};
use wire::Span;

pub(super) use self::row::show;
use self::row::{Row, suffix};
use crate::{Exit, Outcome};

/// The calls through one transit relay, and the callers of one edge, that the design asks for.
const DESIGN_LOAD: usize = 40_000;

/// The edges of the trial with thin trunks. With their parties they fill 32 cores.
const MANY_EDGES: u8 = 16;

const ALL_MEDIA: &[Media] = &[Media::Audio, Media::Mixed, Media::Video];

#[derive(clap::Args)]
pub struct Args {
    /// What to measure [default: all, which takes about a quarter of an hour and wants 32 quiet cores]
    trials: Vec<Trial>,
    /// Measure only these kinds of calls [default: all, but only mixed ones for trunks]
    #[arg(long, value_delimiter = ',')]
    media: Vec<Calls>,
    /// Spread the calls over so many servers, each with a trunk to every other [default: 2, and 16 for trunks]
    #[arg(long, value_parser = value_parser!(u8).range(2..=64))]
    servers: Option<u8>,
    /// How the relays send and receive [default: sockets and xdp for root, and otherwise loopback]
    #[arg(long, value_delimiter = ',')]
    io: Vec<Io>,
    /// How parties reach the relays. Any but udp needs --calls, and tcp and tls are for webrtc and turn
    #[arg(long, default_value = "udp")]
    last_mile: Way,
    /// Measure at one moderate load instead of finding each limit. No aim for a limit is judged
    #[arg(long)]
    quick: bool,
    /// The same with so many calls for each lane, and without coturn. For profiling
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    calls: Option<u32>,
    /// Seconds for which a fixed load is measured
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u64).range(1..=240))]
    seconds: u64,
    /// Rows of one lane run side by side, each on so many cores
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u16).range(3..))]
    row_cores: u16,
    /// The program whose relay is measured [default: this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Time it against another `meshline` program, or `coturn`, at one load. Both run at once and keep swapping cores, so
    /// their ratio repeats where single runs don't. For library, webrtc, turn and transit; it takes 6 cores or more
    #[arg(long, value_name = "PROGRAM")]
    against: Option<PathBuf>,
    /// How often each row is timed against it
    #[arg(long, default_value_t = 3, requires = "against", value_parser = value_parser!(u16).range(1..))]
    runs: u16,
    /// Show every step on the way to a limit
    #[arg(long)]
    steps: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Calls {
    /// Audio alone
    Audio,
    /// Audio in every call, and video as well in a quarter
    Mixed,
    /// Video alone
    Video,
}

#[derive(Clone, Copy, ValueEnum)]
enum Io {
    /// Sockets over veth. Each server is charged for its own receiving, and not for its clients'
    Sockets,
    /// AF_XDP over veth. coturn stays on sockets
    Xdp,
    /// Sockets over loopback, which needs no rights. Each sender is charged for its receiver's work in the kernel
    Loopback,
}

#[derive(Clone, Copy, ValueEnum)]
enum Way {
    /// UDP, with no loss
    Udp,
    /// UDP that loses 5% of the datagrams each way. Only the library repairs that
    Lossy,
    /// A TCP connection to each relay. Its threads share the lane's core, and are counted
    Tcp,
    /// The same with TLS
    Tls,
}

impl From<Way> for LastMile {
    fn from(way: Way) -> Self {
        match way {
            Way::Udp => Self::Udp,
            Way::Lossy => Self::Lossy,
            Way::Tcp => Self::Tcp,
            Way::Tls => Self::Tls,
        }
    }
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Trial {
    /// Calls for each core with the library, against coturn's, and the delay at half the limit
    Library,
    /// Calls for each core with WebRTC parties, whose edges are the far ends of ICE
    Webrtc,
    /// The same for Meshline's TURN servers
    Turn,
    /// WebRTC, TURN and coturn again, on so many servers that each trunk is thin
    Trunks,
    /// The limits of eight lanes against those of one, as transit and as edge, and of four for TURN
    Lanes,
    /// A transit relay's limit, and the traffic of 40,000 calls through one
    Transit,
    /// 40,000 callers take one busy relay for their standby at once
    Burst,
    /// The memory of an edge with 40,000 callers
    Crowd,
    /// The processor time of a relay with no calls
    Idle,
}

impl Trial {
    fn access(self) -> Option<Access> {
        match self {
            Self::Library => Some(Access::Library),
            Self::Webrtc => Some(Access::Ice),
            Self::Turn => Some(Access::Turn),
            _ => None,
        }
    }
}

impl Args {
    pub fn run(self) -> Outcome {
        let program = self.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let trials = if self.trials.is_empty() { Trial::value_variants() } else { &self.trials };
        self.check_last_mile(trials)?;
        let mut bench = Bench {
            args: &self,
            program,
            wirings: self.wirings()?,
            cores: lab::usable_cores()?,
            all_met: true,
        };
        println!("{:26} calls /core busy% ns/pkt loss% p50ms p99ms", "");
        let accesses: Vec<_> = trials.iter().filter_map(|trial| trial.access()).collect();
        let rows = bench.rows(&accesses, self.servers.unwrap_or(2), ALL_MEDIA);
        if let Some(other) = &self.against {
            return bench.against(other, rows);
        }
        bench.beside_coturn(rows)?;
        if trials.contains(&Trial::Trunks) {
            let servers = self.servers.unwrap_or(MANY_EDGES);
            bench.beside_coturn(bench.rows(&[Access::Ice, Access::Turn], servers, &[Media::Mixed]))?;
        }
        for trial in trials {
            for wiring in bench.wirings.clone() {
                match trial {
                    Trial::Library | Trial::Webrtc | Trial::Turn | Trial::Trunks => Ok(()),
                    Trial::Lanes => bench.lanes(wiring),
                    Trial::Transit => bench.transit(wiring),
                    Trial::Burst => bench.burst(wiring),
                    Trial::Crowd => bench.crowd(wiring),
                    Trial::Idle => bench.idle(wiring),
                }?;
            }
        }
        Ok(Exit::passed(bench.all_met))
    }

    fn check_last_mile(&self, trials: &[Trial]) -> Result<()> {
        let last_mile = LastMile::from(self.last_mile);
        let can_use = |trial: &Trial| {
            trial.access().is_some_and(|it| it != Access::Library || !last_mile.has_connections())
        };
        let is_beside_coturn =
            self.calls.is_none() || self.against.as_deref().is_some_and(against::is_coturn);
        ensure!(
            last_mile == LastMile::Udp || !is_beside_coturn && trials.iter().all(can_use),
            "this --last-mile needs --calls and no coturn. Lossy is for library, webrtc and turn; tcp and tls for the last two"
        );
        Ok(())
    }

    fn wirings(&self) -> Result<Vec<Wiring>> {
        let wiring = |io: &Io| match io {
            Io::Sockets => Wiring::Veth,
            Io::Xdp => Wiring::Xdp,
            Io::Loopback => Wiring::Loopback,
        };
        if !self.io.is_empty() {
            return self.io.iter().map(wiring).map(|it| it.check().map(|()| it)).collect();
        }
        Ok(match Wiring::Veth.check() {
            // Another version's program may lack AF_XDP.
            Ok(()) if self.program.is_some() || self.against.is_some() => vec![Wiring::Veth],
            Ok(()) => vec![Wiring::Veth, Wiring::Xdp],
            Err(why) => {
                eprintln!("Measuring over loopback, and not over veth: {why:#}");
                vec![Wiring::Loopback]
            }
        })
    }

    fn media(&self, usual: &[Media]) -> Vec<Media> {
        let media = |calls: &Calls| match calls {
            Calls::Audio => Media::Audio,
            Calls::Mixed => Media::Mixed,
            Calls::Video => Media::Video,
        };
        if self.media.is_empty() { usual.to_vec() } else { self.media.iter().map(media).collect() }
    }

    fn finds_limits(&self) -> bool {
        !self.quick && self.calls.is_none()
    }
}

/// What was found for one row.
struct Found {
    row: Row,
    /// At its limit, or at the fixed load.
    reading: Reading,
    at_half: Option<Reading>,
}

struct Bench<'a> {
    args: &'a Args,
    program: PathBuf,
    wirings: Vec<Wiring>,
    cores: Vec<usize>,
    all_met: bool,
}

impl Bench<'_> {
    /// The rows for whole calls through so many `servers` of one lane.
    fn rows(&self, accesses: &[Access], servers: u8, usual: &[Media]) -> Vec<Row> {
        let mut rows = Vec::new();
        for (&media, &access) in
            self.args.media(usual).iter().flat_map(|it| std::iter::repeat(it).zip(accesses))
        {
            let role = Role::Edges(access, Spread { servers, lanes: 1 });
            // The TURN server has sockets of its own.
            let wirings = self.wirings.iter().filter(|&&it| (it, access) != (Wiring::Xdp, Access::Turn));
            rows.extend(wirings.map(|&wiring| Row { role, media, wiring }));
        }
        rows
    }

    /// Compares the calls for each core of some rows with coturn's.
    fn beside_coturn(&mut self, ours: Vec<Row>) -> Result<()> {
        let mut rows = Vec::new();
        for row in ours {
            rows.extend(Some(row.yardstick()).filter(|it| self.args.calls.is_none() && !rows.contains(it)));
            rows.push(row);
        }
        let all = self.side_by_side(&rows)?;
        for ours in all.iter().filter(|it| it.row != it.row.yardstick()) {
            if let Some(theirs) = all.iter().find(|it| it.row == ours.row.yardstick()) {
                let ratio = ours.reading.calls_per_core() / theirs.reading.calls_per_core();
                self.at_limit(&format!("{} over coturn", ours.row), ratio, ours.row.aim());
            }
            self.judge_delay(ours);
        }
        Ok(())
    }

    fn lanes(&mut self, wiring: Wiring) -> Result<()> {
        self.scaling(wiring, Role::Transit, 8, 7.0)?;
        // Two edges of eight lanes would leave too few of 32 cores for their callers.
        self.scaling(wiring, Role::LoneEdge, 8, 7.0)?;
        if wiring != Wiring::Xdp {
            self.scaling(wiring, |lanes| Role::Edges(Access::Turn, Spread::pair(lanes)), 4, 3.0)?;
        }
        Ok(())
    }

    fn scaling(&mut self, wiring: Wiring, role: fn(u8) -> Role, lanes: u8, aim: f64) -> Result<()> {
        let measure =
            |lanes| self.measure(Row { role: role(lanes), media: Media::Audio, wiring }, &self.cores);
        let (one, many) = (measure(1)?, measure(lanes)?);
        self.at_limit(&format!("{lanes} lanes over one"), many.reading.rate / one.reading.rate, aim);
        Ok(())
    }

    fn transit_rows(&self, wiring: Wiring) -> Vec<Row> {
        let row = |media| Row { role: Role::Transit(1), media, wiring };
        self.args.media(ALL_MEDIA).into_iter().map(row).collect()
    }

    fn transit(&mut self, wiring: Wiring) -> Result<()> {
        self.side_by_side(&self.transit_rows(wiring))?.iter().for_each(|found| self.judge_delay(found));
        let row = Row { role: Role::Transit(4), media: Media::Audio, wiring };
        let reading = self.hold(row, &self.cores, Some(DESIGN_LOAD))?;
        show(&row.to_string(), &reading);
        self.under("% lost of 40,000 calls", reading.missing() * 100.0, 0.1);
        Ok(())
    }

    fn burst(&mut self, wiring: Wiring) -> Result<()> {
        let burst = bench::burst(&self.testbed(wiring, &self.cores), 4, DESIGN_LOAD)?;
        show(&format!("before the burst{}", suffix(wiring)), &burst.before);
        show("during it", &burst.during);
        let took = format!("welcomed in {:.1} s", burst.took.as_millis_f64() / 1e3);
        self.at_least(&took, burst.welcomed as f64, DESIGN_LOAD as f64);
        self.under("% lost during it", burst.during.missing() * 100.0, 0.1);
        Ok(())
    }

    fn crowd(&mut self, wiring: Wiring) -> Result<()> {
        // The callers' probes alone are 800,000 datagrams a second each way.
        let reading = bench::crowd(&self.testbed(wiring, &self.cores), 12, DESIGN_LOAD)?;
        show(&format!("edge murmur{} x12", suffix(wiring)), &reading);
        self.under("% lost of 40,000 callers", reading.missing() * 100.0, 0.1);
        // AF_XDP's frames would be counted too, whereas a socket's buffers are the kernel's.
        if wiring != Wiring::Xdp {
            self.under("MB for them", reading.memory as f64 / 1e6, 400.0);
        }
        Ok(())
    }

    fn idle(&mut self, wiring: Wiring) -> Result<()> {
        for lanes in [1, 8] {
            let cores = bench::idle(&self.testbed(wiring, &self.cores), lanes)?;
            self.under(&format!("% of a core, idle{} x{lanes}", suffix(wiring)), cores * 100.0, 1.0);
        }
        Ok(())
    }

    /// Measures `rows`, as many at once as there are cores for. The results are in the same order.
    fn side_by_side(&self, rows: &[Row]) -> Result<Vec<Found>> {
        let waiting = Mutex::new(rows.iter());
        let next = || waiting.lock().expect("nothing panics while it is held").next();
        let work = |cores| std::iter::from_fn(next).map(|&row| self.measure(row, cores)).collect::<Vec<_>>();
        let servers = rows.iter().map(|row| usize::from(row.role.servers())).max().unwrap_or(0);
        let each = usize::from(self.args.row_cores).max(servers * 2);
        let shares = self.cores.chunks_exact(self.cores.len().min(each));
        let mut all = std::thread::scope(|scope| {
            let threads: Vec<_> = shares.map(|cores| scope.spawn(move || work(cores))).collect();
            threads.into_iter().flat_map(|it| it.join().expect("a row panicked")).collect::<Result<Vec<_>>>()
        })?;
        all.sort_by_key(|found| rows.iter().position(|&row| row == found.row));
        Ok(all)
    }

    fn measure(&self, row: Row, cores: &[usize]) -> Result<Found> {
        if !self.args.finds_limits() {
            let reading = self.hold(
                row,
                cores,
                self.args.calls.map(|it| it as usize * usize::from(row.role.threads())),
            )?;
            show(&row.to_string(), &reading);
            return Ok(Found { row, reading, at_half: None });
        }
        let show_step = |step: &Reading| {
            if self.args.steps {
                show(&format!("  {row}"), step);
            }
        };
        let [reading, beyond] =
            bench::limit(&self.testbed(row.wiring, cores), row.role, row.media, show_step)?;
        // The servers may carry more than this, if it was the generator that could not.
        show(&format!("{row}{}", if beyond.generator_fell_behind() { " +" } else { "" }), &reading);
        let at_half = row.delay_aim().map(|_| self.hold(row, cores, Some(reading.calls / 2))).transpose()?;
        Ok(Found { row, reading, at_half })
    }

    fn hold(&self, row: Row, cores: &[usize], calls: Option<usize>) -> Result<Reading> {
        let span = Span::from_secs(self.args.seconds);
        bench::fixed_load(&self.testbed(row.wiring, cores), row.role, row.media, calls, span)
    }

    fn testbed(&self, wiring: Wiring, cores: &[usize]) -> Testbed {
        Testbed {
            program: self.program.clone(),
            wiring,
            last_mile: self.args.last_mile.into(),
            cores: cores.to_vec(),
        }
    }

    fn judge_delay(&mut self, found: &Found) {
        if let Some((half, aim)) = found.at_half.as_ref().zip(found.row.delay_aim()) {
            self.under(&format!("{} p99 ms at half", found.row), half.tally.delay(0.99).as_millis_f64(), aim);
        }
    }

    /// Judges an aim that applies only to limits.
    fn at_limit(&mut self, what: &str, value: f64, aim: f64) {
        if self.args.finds_limits() {
            self.at_least(what, value, aim)
        } else {
            println!("  {what}: {value:.2}")
        }
    }

    fn at_least(&mut self, what: &str, value: f64, aim: f64) {
        self.judge(what, value, value >= aim, &format!("at least {aim}"));
    }

    fn under(&mut self, what: &str, value: f64, aim: f64) {
        self.judge(what, value, value < aim, &format!("under {aim}"));
    }

    fn judge(&mut self, what: &str, value: f64, is_met: bool, aim: &str) {
        self.all_met &= is_met;
        println!("  {what}: {value:.2} ({}{aim})", if is_met { "" } else { "MISSED: " });
    }
}

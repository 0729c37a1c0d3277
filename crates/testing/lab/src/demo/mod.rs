//! The demo: a small world with calls on it, narrated in the terminal.

mod board;

use std::io::{IsTerminal, Write};
use std::path::Path;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use emulation::Glimpse;
use scenario::{Atlas, Scenario};
use wire::{Instant, Span};

use crate::{Lab, Options, Stop, time};
use board::Board;

/// The gap that makes a call unusable.
const NOTICED: Span = Span::from_millis(200);

/// So many calls fit on a small terminal with the story around them.
const ROWS: usize = 10;

const SECOND: Span = Span::from_secs(1);

/// The demo's world, running.
pub struct Demo {
    lab: Lab,
    glimpses: Receiver<Vec<Glimpse>>,
    board: Board,
    stop: Stop,
    end: Instant,
}

impl Demo {
    /// Starts the world. The demo ends at `stop`, or when it has run for `length`.
    pub fn start(options: &Options, length: Option<Span>, stop: &Stop) -> Result<Self> {
        let scenario = Scenario::parse(include_str!("demo.toml"), Path::new("demo.toml"), Atlas::built_in())?;
        let (relays, sites) = (scenario.world.relays().count(), scenario.world.sites.len());
        println!(
            "Starting {relays} relay processes at {sites} sites, with an emulated network between them."
        );
        let (lab, glimpses) = Lab::with_calls(&scenario, options, stop)?;
        println!("\nThe dashboard is at {}", lab.handle().cluster().dashboard);
        let end = length.map_or(Instant::NEVER, |length| time::now() + length);
        Ok(Self { lab, glimpses, board: Board::default(), stop: stop.clone(), end })
    }

    /// The world that it runs in.
    pub fn lab(&self) -> &Lab {
        &self.lab
    }

    /// Shows the calls flowing, kills a relay, and keeps the calls up until the end.
    pub fn play(mut self) -> Result<()> {
        if self.show_calls().is_some() && self.kill_a_relay()?.is_some() {
            self.carry_on();
        }
        self.lab.stop()
    }

    fn show_calls(&mut self) -> Option<()> {
        println!("\nPlacing calls. Each party sends audio every 20 ms, and some send video too.");
        for _ in 0..4 {
            let now = self.watch(SECOND)?;
            println!("  {}", self.board.summary(SECOND, now));
        }
        print!("\nSome of them:\n{}", self.board.table(self.board.calls().take(ROWS), time::now()));
        self.watch(SECOND * 2).map(drop)
    }

    fn kill_a_relay(&mut self) -> Result<Option<()>> {
        let blow = self.lab.handle().fault(r#"kind = "crash", target = "busiest-edge", for_s = 8"#)?;
        let mut hit = blow.calls_hit;
        println!("\nKilled {} with SIGKILL. It was carrying {} calls.", blow.target, hit.len());
        let Some(now) = self.watch(SECOND * 3) else { return Ok(None) };
        hit.sort_by_key(|&call| std::cmp::Reverse(self.board.longest_gap(call, now)));
        print!(
            "What they felt, worst first, and where they are now:\n{}",
            self.board.table(hit.iter().copied().take(ROWS), now)
        );
        let unnoticed = hit.iter().filter(|&&call| self.board.longest_gap(call, now) < NOTICED).count();
        println!("{unnoticed} of the {} had no gap of 200 ms, the least that people notice.", hit.len());
        Ok(Some(()))
    }

    fn carry_on(&mut self) {
        let dir = self.lab.handle().dir().display();
        // As it was started, since after `cargo run` it is not on the path.
        let program = std::env::args().next().unwrap_or("meshline".into());
        println!("\nThe relay restarts shortly, and the calls go on until Ctrl-C.");
        println!(
            "\nOpen {}, press Call, and then Kill your call's edge.",
            self.lab.handle().cluster().dashboard
        );
        println!("Or, from another terminal:");
        println!("  {program} status --dir {dir}");
        println!(r#"  {program} lab fault --dir {dir} 'kind = "cut", target = "busiest", for_s = 5'"#);
        println!();
        // A terminal gets one line that is kept up to date, and a file gets a line now and then.
        let (period, ending) =
            if std::io::stdout().is_terminal() { (SECOND * 2, "\x1b[K\r") } else { (SECOND * 10, "\n") };
        while let Some(now) = self.watch(period) {
            print!("  {}{ending}", self.board.summary(period, now));
            let _ = std::io::stdout().flush();
        }
        println!();
    }

    /// Fills the board anew over `period`, and gives the time. `None` means that the demo is over.
    fn watch(&mut self, period: Span) -> Option<Instant> {
        self.board.wipe();
        let until = time::now() + period;
        loop {
            std::thread::sleep((SECOND / 20).into());
            let now = time::now();
            self.glimpses.try_iter().flatten().for_each(|glimpse| self.board.note(glimpse));
            if self.stop.is_asked() || self.lab.has_failed() || now >= self.end {
                return None;
            } else if now >= until {
                return Some(now);
            }
        }
    }
}

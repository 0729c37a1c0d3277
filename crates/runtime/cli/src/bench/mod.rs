//! `meshline bench`, with one file for each benchmark.

mod big;
mod minter;
mod peak;
mod relay;
mod sidecar;
mod store;

use crate::Outcome;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Kill a relay that carries 40,000 calls or parties, and judge every packet
    Big(big::Args),
    /// Run a relay for `big`, with its last miles in shared memory
    #[command(hide = true)]
    BigEdge(big::EdgeArgs),
    /// Find how many calls a second the minting service gives on one core, and check each. It wants 3 cores or more
    Minter(minter::Args),
    /// Fill relays until they refuse calls, make something fail, and count the calls that stay usable
    Peak(peak::Args),
    /// Find what one relay can carry as transit and as edge, with coturn beside it
    Relay(relay::Args),
    /// Carry legs of audio through one sidecar on one core, and check every packet. It wants 24 cores in all
    Sidecar(sidecar::Args),
    /// Hold a cell of three etcd nodes at a rate, with expiry and compaction running
    Store(store::Args),
}

impl Args {
    pub fn run(self) -> Outcome {
        match self {
            Self::Big(args) => args.run(),
            Self::BigEdge(args) => args.run(),
            Self::Minter(args) => args.run(),
            Self::Peak(args) => args.run(),
            Self::Relay(args) => args.run(),
            Self::Sidecar(args) => args.run(),
            Self::Store(args) => args.run(),
        }
    }
}

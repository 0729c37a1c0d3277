//! Stories of one trunk over a seeded network, in virtual time.

mod attacks;
mod clocks;
mod compression;
mod congestion;
mod fast_path;
mod floods;
mod handshakes;
mod overload;
mod paths;
mod repair;
mod rig;
mod silence;
mod stops;

/// Each story is told with these seeds, or with as many as `TRUNK_SEEDS` says.
fn seeds() -> impl Iterator<Item = u64> {
    let count =
        std::env::var("TRUNK_SEEDS").map_or(4, |count| count.parse().expect("TRUNK_SEEDS is a number"));
    (1..=count).inspect(|seed| println!("seed {seed}"))
}

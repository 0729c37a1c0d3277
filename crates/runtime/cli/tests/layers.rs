//! The house stands only while each layer imports from those below it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// From the ground up. Within a floor, a crate may lean on those named before it.
const FLOORS: [&[&str]; 8] = [
    &["wire"],
    &["trunk", "routing", "directory", "floating"],
    &["rtp", "party", "ice", "record", "forward", "edge", "leader", "relay", "caller", "turn", "sidecar"],
    &[
        "net",
        "mailbox",
        "sdk",
        "ffi",
        "connect",
        "config",
        "daemon",
        "operator",
        "dashboard",
        "sidecar-daemon",
        "plan",
        "minter",
    ],
    &["skip", "scenario", "check"],
    &["emulation", "attack", "targets"],
    &["sim", "lab", "bench"],
    &["cli"],
];

/// The state machines, which are given their time, their datagrams and their randomness.
const PURE: &[&str] = &[
    "wire",
    "trunk",
    "routing",
    "directory",
    "floating",
    "rtp",
    "party",
    "ice",
    "record",
    "forward",
    "edge",
    "leader",
    "relay",
    "caller",
    "turn",
    "sidecar",
];

fn crates_folder() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// What each crate imports outside its tests.
fn imports() -> BTreeMap<String, BTreeSet<String>> {
    let read = |entry: std::io::Result<fs::DirEntry>| {
        let entry = entry.unwrap();
        let manifest: toml::Table =
            fs::read_to_string(entry.path().join("Cargo.toml")).ok()?.parse().unwrap();
        let names = manifest["dependencies"].as_table().unwrap().keys();
        let names = names.map(|name| name.trim_start_matches("meshline-").to_owned());
        Some((entry.file_name().into_string().unwrap(), names.collect()))
    };
    let layers = fs::read_dir(crates_folder()).unwrap().map(|layer| layer.unwrap().path());
    layers.filter_map(|layer| fs::read_dir(layer).ok()).flatten().filter_map(read).collect()
}

#[test]
fn each_crate_imports_only_from_below() {
    let order = FLOORS.concat();
    let height = |name: &str| order.iter().position(|&listed| listed == name);
    for (name, imported) in imports() {
        assert!(height(&name).is_some(), "give the new crate `{name}` its place in FLOORS");
        for import in imported {
            assert!(height(&import) < height(&name), "`{name}` imports `{import}`, which stands above it");
        }
    }
}

#[test]
fn the_edge_and_the_leader_know_each_other_only_by_signals() {
    let imports = imports();
    assert!(!imports["edge"].contains("leader") && !imports["leader"].contains("edge"));
}

#[test]
fn the_judge_shares_nothing_with_what_it_judges() {
    let imports = imports();
    for judge in ["scenario", "check"] {
        let ours = imports[judge].iter().filter(|import| imports.contains_key(*import));
        let shared: Vec<_> = ours.filter(|import| !["wire", "scenario"].contains(&import.as_str())).collect();
        assert!(shared.is_empty(), "`{judge}` imports {shared:?}");
    }
}

#[test]
fn pure_crates_import_no_sockets_or_runtimes() {
    for (name, imported) in imports().into_iter().filter(|(name, _)| PURE.contains(&name.as_str())) {
        for impure in ["tokio", "mio", "socket2", "nix", "libc", "getrandom"] {
            assert!(!imported.contains(impure), "`{name}` imports `{impure}`");
        }
    }
}

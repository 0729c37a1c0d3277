//! libFuzzer's way in to whichever of `targets::TARGETS` the variable `TARGET` names. See `run`.

#![no_main]

use std::sync::LazyLock;

static TARGET: LazyLock<targets::Target> = LazyLock::new(|| {
    let wanted = std::env::var("TARGET").unwrap_or_default();
    let named = targets::TARGETS.iter().find(|(name, _)| *name == wanted);
    named.expect("set TARGET to the name of a folder in tests/fuzz/corpus").1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(input));

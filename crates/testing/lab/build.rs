//! Builds the shared library that moves a relay's wall clock, for `hosts::clock` to embed.

use std::path::PathBuf;

const SOURCE: &str = "src/hosts/clock.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("clock.so");
    let mut compiler = cc::Build::new().opt_level(2).debug(false).get_compiler().to_command();
    let built = compiler.args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(library).status();
    assert!(built.is_ok_and(|status| status.success()), "the C compiler could not build {SOURCE}");
}

//! The header is up to date, and a C program can hold a call with it.

#[path = "../../sdk/tests/fleet/mod.rs"]
mod fleet;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

#[test]
fn the_header_is_what_cbindgen_makes_of_the_source() {
    let (root, mut fresh) = (Path::new(CRATE), Vec::new());
    let config = cbindgen::Config::from_root_or_default(root);
    let builder = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs"));
    builder.generate().unwrap().write(&mut fresh);
    let header = root.join("include/meshline.h");
    if env::var_os("MESHLINE_BLESS").is_some() {
        fs::write(&header, &fresh).unwrap();
    }
    assert!(fs::read(header).unwrap() == fresh, "run MESHLINE_BLESS=1 cargo test -p meshline-ffi");
}

/// Compiles a C program of this crate into `folder`.
fn compile(source: &str, folder: &Path) -> PathBuf {
    let (program, library) =
        (folder.join("program"), env::current_exe().unwrap().with_file_name("libmeshline_ffi.a"));
    let mut cc = Command::new("cc");
    cc.current_dir(CRATE).args(["-std=c99", "-Wall", "-Wextra", "-Werror", "-Iinclude", source]);
    assert!(
        cc.arg(library).args(["-lpthread", "-ldl", "-lm", "-o"]).arg(&program).status().unwrap().success()
    );
    program
}

#[test]
fn a_null_pointer_or_an_unknown_stream_is_an_error() {
    let (folder, fleet) = (tempfile::tempdir().unwrap(), fleet::Fleet::start());
    let credential = serde_json::to_string(&fleet.call("c")[0]).unwrap();
    assert!(
        Command::new(compile("tests/misuse.c", folder.path())).arg(credential).status().unwrap().success()
    );
}

#[test]
fn an_exit_handler_can_ask_why_a_join_failed() {
    let folder = tempfile::tempdir().unwrap();
    let output = Command::new(compile("tests/at_exit.c", folder.path())).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{printed}");
    assert!(printed.starts_with("credential:1: ") && printed.contains("\nthe window must be"), "{printed}");
}

#[test]
fn two_copies_of_the_c_example_hold_a_call() {
    let folder = tempfile::tempdir().unwrap();
    let program = compile("examples/hello.c", folder.path());

    let refused = Command::new(&program).arg("{").output().unwrap();
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).starts_with("credential:1: "));

    let fleet = fleet::Fleet::start();
    let parties = fleet.call("c").map(|credential| {
        let credential = serde_json::to_string(&credential).unwrap();
        Command::new(&program).arg(credential).stdout(Stdio::piped()).spawn().unwrap()
    });
    for output in parties.map(|party| party.wait_with_output().unwrap()) {
        let printed = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success(), "{printed}");
        let messages =
            ["admitted at here/0: here\n", "message 1: hello\n", "message 2: goodbye\n", "acked 2\n"];
        let rates = ["send 0 kbit/s of video (none)\n", "send 800 kbit/s of video (none)\n", "round trip: "];
        for line in messages.into_iter().chain(rates) {
            assert!(printed.contains(line), "no {line:?} in {printed}");
        }
    }
}

//! Skips a test that this machine can't run, such as one that needs root, and says so.
//!
//! Rust's harness has no such verdict: a test that returns early has passed, and its output is hidden.

use std::fs::File;
use std::io::Write;

/// Reports that the calling test checks nothing, since it `needs` what this machine lacks. The test should then return.
///
/// The line goes to standard error, and to the end of the file that `SKIPPED_TESTS` names, which `scripts/test` prints.
///
/// # Panics
///
/// Under `CI=true`, where every test must run.
pub fn for_lack_of(needs: &str) {
    let is_ci = std::env::var("CI").is_ok_and(|it| it == "true");
    assert!(!is_ci, "this test needs {needs}, and none is skipped under CI=true");
    let line = format!("skipped: {} needs {needs}\n", std::thread::current().name().unwrap_or("a test"));
    // The harness captures only what the macros print.
    _ = std::io::stderr().write_all(line.as_bytes());
    if let Some(path) = std::env::var_os("SKIPPED_TESTS") {
        let file = File::options().create(true).append(true).open(path);
        file.and_then(|mut it| it.write_all(line.as_bytes()))
            .expect("the list of skipped tests can be written");
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    /// It runs itself again, as a test that lacks something.
    #[test]
    fn a_skipped_test_says_so_and_fails_under_ci() {
        if std::env::var_os("IS_LACKING").is_some() {
            return super::for_lack_of("wings");
        }
        let run = |ci| {
            let mut tests = Command::new(std::env::current_exe().unwrap());
            tests.env("IS_LACKING", "1").env("CI", ci).env_remove("SKIPPED_TESTS").output().unwrap()
        };
        let [at_home, in_ci] = ["", "true"].map(run);
        let said = String::from_utf8_lossy(&at_home.stderr);
        assert!(at_home.status.success() && said.contains("skipped: tests::a_skipped_test"), "{said}");
        assert!(!in_ci.status.success() && String::from_utf8_lossy(&in_ci.stdout).contains("needs wings"));
    }
}

//! Key files, each one line of Base64, and fresh randomness.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use wire::Secret;

use crate::{Problem, document};

/// 32 bytes from the operating system.
pub fn random() -> Secret {
    let mut bytes = [0; 32];
    // Not by way of aws-lc, whose generator first spends tens of milliseconds on gathering entropy of its own.
    getrandom::fill(&mut bytes).expect("the operating system has randomness");
    Secret(bytes)
}

/// Reads a key file. Errors never quote it.
pub fn read(path: &Path) -> Result<Secret, Problem> {
    document::read_text(path)?
        .parse()
        .map_err(|remedy| Problem::new(format!("{}:1: this is not a key", path.display()), remedy))
}

/// Writes a new key file that only its owner can read.
pub fn write(path: &Path, secret: &Secret) -> Result<(), Problem> {
    let file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    let fill = |mut file: fs::File| {
        let written =
            file.write_all(format!("{}\n", String::from(*secret)).as_bytes()).and_then(|()| file.sync_all());
        // Half a key would stand in the way of the next attempt.
        written.inspect_err(|_| drop(fs::remove_file(path)))?;
        document::sync_name(path)
    };
    file.and_then(fill).map_err(|error| match error.kind() {
        ErrorKind::AlreadyExists => Problem::new(
            format!("{} exists already", path.display()),
            "choose another name: a key is never replaced, since it could not be got back",
        ),
        _ => Problem::io("write", path, &error),
    })
}

/// Makes a secret and writes it to a new key file.
pub fn create(path: &Path) -> Result<Secret, Problem> {
    let secret = random();
    write(path, &secret).map(|()| secret)
}

/// Reads a key file, or makes it if there is none. An empty one is what a command leaves that is killed as it makes one.
pub fn read_or_create(path: &Path) -> Result<Secret, Problem> {
    if fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() == 0) {
        fs::remove_file(path).map_err(|error| Problem::io("replace", path, &error))?;
    }
    if path.exists() { read(path) } else { create(path) }
}

/// Writes or replaces a file, such as a credential, that only its owner may read.
pub fn write_private(path: &Path, text: &str) -> Result<(), Problem> {
    let file = fs::OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{text}")).map_err(|error| Problem::io("write", path, &error))
}

/// The same, for a file that could not be made again. It is written whole, and synced.
pub fn write_durably(path: &Path, text: &str) -> Result<(), Problem> {
    document::replace(path, format!("{text}\n"), 0o600).map_err(|error| Problem::io("write", path, &error))
}

/// Eight random bytes.
pub fn random_number() -> u64 {
    u64::from_le_bytes(*random().0.first_chunk().expect("32 bytes"))
}

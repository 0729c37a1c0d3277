//! Errors in starting a call, and the reading of credentials, which causes most of them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use wire::{Claims, Credential, MAX_TOKEN};

/// Why a call could not be started. Each says what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The credential can't be used.
    #[error("{place}: {what}; get a new credential from the app's backend, or from `meshline lab call`")]
    Credential {
        /// The file and the line, as far as they are known.
        place: String,
        /// What is wrong.
        what: String,
    },
    /// The state file can't be used.
    #[error("{}: {what}; name another state file, or delete this one to start afresh", path.display())]
    State {
        /// The file.
        path: PathBuf,
        /// What is wrong.
        what: String,
    },
    /// The system would not give a socket or a thread.
    #[error("cannot start the call ({0}); check the limits on open files and threads")]
    System(io::Error),
}

/// Reads a credential from a JSON file.
pub fn read_credential(path: impl AsRef<Path>) -> Result<Credential, Error> {
    let place = path.as_ref().display().to_string();
    match fs::read_to_string(path) {
        Ok(json) => parse(&json, place),
        Err(error) => Err(Error::Credential { place, what: error.to_string() }),
    }
}

/// Reads a credential from JSON.
pub fn parse_credential(json: &str) -> Result<Credential, Error> {
    parse(json, "credential".into())
}

fn parse(json: &str, name: String) -> Result<Credential, Error> {
    let wrong = |line: usize, what: String| Error::Credential { place: format!("{name}:{line}"), what };
    let credential: Credential =
        serde_json::from_str(json).map_err(|error| wrong(error.line(), error.to_string()))?;
    // Edges drop a bad token silently, so this is the only place where the error can be explained.
    let (key, what) = match Claims::peek(&credential.token) {
        Err(_) => (
            "\"token\"",
            "the token is not a JWT with Meshline's claims, or `deadline_ms` is not 400 to 1500",
        ),
        Ok(claims) if (&claims.call, claims.party) != (&credential.call, credential.party) => {
            ("\"token\"", "the token is for another call or party")
        }
        Ok(_) if credential.token.len() > MAX_TOKEN => ("\"token\"", "the token is too long for a handshake"),
        Ok(_) if credential.edges.is_empty() => ("\"edges\"", "it names no edge"),
        Ok(_) => return Ok(credential),
    };
    Err(wrong(json.lines().position(|line| line.contains(key)).unwrap_or(0) + 1, what.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_credential_is_blamed_on_its_line() {
        let blame = |party: &str| {
            let secret = String::from(wire::Secret([0; 32]));
            let json = format!(
                "{{\"call\": \"c\",\n\"party\": \"{party}\",\n\"token\": \"x\",\n\"secret\": \"{secret}\", \"edges\": []}}"
            );
            parse_credential(&json).unwrap_err().to_string()
        };
        assert!(blame("c").starts_with("credential:2: unknown variant `c`"));
        assert!(blame("a").starts_with("credential:3: the token is not a JWT"));
    }
}

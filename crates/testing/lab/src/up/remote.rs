//! How `meshline lab fault` and `meshline lab call` reach a running lab: one line of JSON each way, over a
//! Unix socket in its folder.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use nix::poll::{PollFd, PollFlags, poll};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use wire::{Credential, Deadline, VideoRate};

use super::{Blow, Handle};
use crate::Stop;

const SOCKET: &str = "hosts/lab.sock";

/// The server looks this often whether it should stop.
const IDLE_MS: u8 = 50;

#[derive(Serialize, Deserialize)]
enum Request {
    Fault(String),
    Call { from: String, to: String, video: VideoRate, deadline: Deadline, pages: bool },
}

/// A lab that another process has brought up.
pub struct Remote(PathBuf);

impl Remote {
    /// The lab whose folder is `dir`.
    pub fn at(dir: &Path) -> Self {
        Self(dir.into())
    }

    /// As [`Handle::fault`].
    pub fn fault(&self, line: &str) -> Result<Blow> {
        self.ask(&Request::Fault(line.into()))
    }

    /// As [`Handle::call`].
    pub fn call(
        &self,
        from: &str,
        to: &str,
        video: VideoRate,
        deadline: Deadline,
        pages: bool,
    ) -> Result<[Credential; 2]> {
        self.ask(&Request::Call { from: from.into(), to: to.into(), video, deadline, pages })
    }

    fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let stream = with_socket_path(&self.0, UnixStream::connect).with_context(|| {
            format!(
                "no lab is up in {0}; start one with `meshline lab up SCENARIO --dir {0}`",
                self.0.display()
            )
        })?;
        let answer = say(&stream, request).and_then(|()| hear::<Result<T, String>>(&stream));
        answer.context("the lab stopped before it answered")?.map_err(|problem| anyhow!(problem))
    }
}

/// The caller must hold the folder's lock, since this replaces the socket of any earlier lab.
pub(super) fn listen(dir: &Path) -> io::Result<UnixListener> {
    let _ = std::fs::remove_file(dir.join(SOCKET));
    with_socket_path(dir, UnixListener::bind)
}

pub(super) fn serve(listener: &UnixListener, lab: &Handle, stop: &Stop) {
    while !stop.is_asked() {
        if poll(&mut [PollFd::new(listener.as_fd(), PollFlags::POLLIN)], IDLE_MS) == Ok(1)
            && let Ok((stream, _)) = listener.accept()
        {
            // Each on its own thread, so that two faults asked for together also start together.
            let lab = lab.clone();
            std::thread::spawn(move || answer(&stream, &lab));
        }
    }
}

fn answer(stream: &UnixStream, lab: &Handle) -> io::Result<()> {
    let in_words = |error: anyhow::Error| format!("{error:#}");
    match hear(stream)? {
        Request::Fault(line) => say(stream, &lab.fault(&line).map_err(in_words)),
        Request::Call { from, to, video, deadline, pages } => {
            say(stream, &lab.call(&from, &to, video, deadline, pages).map_err(in_words))
        }
    }
}

fn say(mut stream: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    stream.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

fn hear<T: DeserializeOwned>(stream: &UnixStream) -> io::Result<T> {
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}

/// A socket's path may have only 107 bytes, so the folder is named by a file descriptor.
fn with_socket_path<T>(dir: &Path, open: impl FnOnce(String) -> io::Result<T>) -> io::Result<T> {
    let dir = File::open(dir)?;
    open(format!("/proc/self/fd/{}/{SOCKET}", dir.as_raw_fd()))
}

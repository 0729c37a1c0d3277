//! Brings every host's records to the first, which judges them. They are too large to fetch from each by hand.
//!
//! A host sends a proof that it knows the run's key, its index, and then each file's name, length and bytes.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use wire::{Secret, Span};

use crate::{Stop, time};

/// How long either end waits for the other to connect or to go on.
const PATIENCE: Span = Span::from_secs(60);

const LONGEST_LINE: u64 = 256;

/// Sends the `files` of host `index`, which are under `dir`.
pub fn hand_in(
    collector: SocketAddr,
    proof: Secret,
    index: usize,
    dir: &Path,
    files: &[PathBuf],
) -> Result<()> {
    let mut stream = patient(TcpStream::connect_timeout(&collector, PATIENCE.into())?)?;
    writeln!(stream, "{}\n{index}", String::from(proof))?;
    for name in files {
        let mut file = File::open(dir.join(name))?;
        writeln!(stream, "{}\n{}", name.display(), file.metadata()?.len())?;
        io::copy(&mut file, &mut stream)?;
    }
    writeln!(stream)?;
    stream.read_exact(&mut [0]).context("the first host did not confirm them; has it the same key and start?")
}

/// Puts the files of each of the other `hosts` in a folder of `dir`, named by its index. Returns who has sent all.
pub fn gather(
    listener: &TcpListener,
    proof: Secret,
    hosts: usize,
    dir: &Path,
    stop: &Stop,
) -> Result<BTreeSet<usize>> {
    let (done, limit) = (Mutex::new(BTreeSet::new()), time::now() + PATIENCE);
    listener.set_nonblocking(true)?;
    std::thread::scope(|scope| {
        while done.lock().len() + 1 < hosts && time::now() < limit && !stop.is_asked() {
            let Ok((stream, from)) = listener.accept() else {
                std::thread::sleep(Duration::from_millis(20));
                continue;
            };
            let done = &done;
            scope.spawn(move || match receive(stream, proof, hosts, dir) {
                Ok(index) => drop(done.lock().insert(index)),
                Err(error) => tracing::warn!("the records from {from} did not come whole: {error:#}"),
            });
        }
    });
    Ok(done.into_inner())
}

fn receive(stream: TcpStream, proof: Secret, hosts: usize, dir: &Path) -> Result<usize> {
    let mut stream = BufReader::new(patient(stream)?);
    // Hashes are compared, so that the time of the comparison tells a stranger nothing.
    let digest = |text: String| proof.derive(text.as_bytes());
    ensure!(digest(line(&mut stream)?) == digest(proof.into()), "it is of another run");
    let index =
        line(&mut stream)?.parse().ok().filter(|it| (1..hosts).contains(it)).context("it has no index")?;
    loop {
        let name = PathBuf::from(line(&mut stream)?);
        if name.as_os_str().is_empty() {
            stream.get_mut().write_all(b"\n")?;
            return Ok(index);
        }
        ensure!(name.components().all(|it| matches!(it, Component::Normal(_))), "a name leaves the folder");
        let (path, length) = (dir.join(index.to_string()).join(name), line(&mut stream)?.parse()?);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        ensure!(
            io::copy(&mut stream.by_ref().take(length), &mut File::create(path)?)? == length,
            "a file is cut short"
        );
    }
}

fn line(stream: &mut impl BufRead) -> Result<String> {
    let mut line = String::new();
    stream.take(LONGEST_LINE).read_line(&mut line)?;
    Ok(line.strip_suffix('\n').context("a line is cut short")?.into())
}

fn patient(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_read_timeout(Some(PATIENCE.into()))?;
    stream.set_write_timeout(Some(PATIENCE.into()))?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_arrive_whole_but_not_from_another_run_or_outside_their_folder() {
        let (folder, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (from, to) = (folder.path().join("from"), folder.path().join("to"));
        let (address, proof) = (listener.local_addr().unwrap(), Secret([1; 32]));
        fs::create_dir_all(from.join("records")).unwrap();
        fs::write(from.join("records/tape"), "one\n\ntwo").unwrap();
        std::thread::scope(|scope| {
            let gathered = scope.spawn(|| gather(&listener, proof, 2, &to, &Stop::default()).unwrap());
            assert!(hand_in(address, Secret([2; 32]), 1, &from, &[]).is_err());
            assert!(hand_in(address, proof, 1, &from, &["../from/records/tape".into()]).is_err());
            hand_in(address, proof, 1, &from, &["records/tape".into()]).unwrap();
            assert_eq!(gathered.join().unwrap(), [1].into());
        });
        assert_eq!(fs::read_to_string(to.join("1/records/tape")).unwrap(), "one\n\ntwo");
        assert!(!to.join("from").exists());
    }
}

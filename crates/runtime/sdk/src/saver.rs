//! Saving checkpoints, on a thread of their own so that media never waits for a disk.

use std::io;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crate::shared::Shared;
use crate::state_file::{Appended, StateFile};
use crate::{Checkpoint, Credential, Error, Event};

/// The pause before a disk that failed is tried again.
const AFTER_FAILURE: Duration = Duration::from_secs(1);

fn decode(bytes: &[u8]) -> Option<Checkpoint> {
    wire::decode(bytes).ok().or_else(|| Checkpoint::decode_former(bytes))
}

pub struct Saver {
    file: Mutex<StateFile>,
    syncing: Mutex<()>,
}

impl Saver {
    /// Opens the state file, and reads what there is to resume from.
    pub fn open(path: &Path, credential: &Credential) -> Result<(Self, Option<Checkpoint>), Error> {
        let wrong = |what: &dyn ToString| Error::State { path: path.into(), what: what.to_string() };
        let mut file = StateFile::open(path).map_err(|error| wrong(&error))?;
        let saved = file
            .last()
            .map(|it| decode(it).ok_or_else(|| wrong(&"it was written by another version of Meshline")))
            .transpose()?;
        if let Some(checkpoint) = &saved {
            if !checkpoint.belongs_to(credential) {
                return Err(wrong(&"it belongs to another call or party"));
            }
            // The last incarnation may have died before syncing it, and this one is about to rely on it.
            file.append(wire::encode(checkpoint)).map_err(|error| wrong(&error))?;
        }
        Ok((Self { file: file.into(), syncing: Mutex::default() }, saved))
    }

    /// Writes a checkpoint at once, and has it synced soon.
    pub fn record(&self, shared: &Shared) {
        // If this fails, so will the saver thread's own write, which reports the error.
        self.write(shared).ok();
        shared.lock().must_save = true;
        shared.news_came.notify_all();
    }

    /// Writes a checkpoint and waits for the disk, so that even a power cut repeats only the next message.
    pub fn sync(&self, shared: &Shared) {
        if let Ok(checkpoint) = self.write_and_sync(shared) {
            shared.feed(|caller, now| caller.saved(now, &checkpoint));
        } else {
            // The saver's thread tries again, and reports the error.
            shared.lock().must_save = true;
            shared.news_came.notify_all();
        }
    }

    /// Returns when the call is over.
    pub fn run(&self, shared: &Shared) {
        let mut failing = false;
        loop {
            let asked = |inner: &mut crate::shared::Inner| std::mem::take(&mut inner.must_save).then_some(());
            shared.wait_for(&shared.news_came, failing.then_some(AFTER_FAILURE), asked);
            if shared.lock().over {
                return;
            }
            let synced = self.write_and_sync(shared);
            let was_failing = std::mem::replace(&mut failing, synced.is_err());
            match synced {
                Ok(checkpoint) => shared.feed(|caller, now| caller.saved(now, &checkpoint)),
                Err(error) => {
                    let mut inner = shared.lock();
                    inner.events.extend((!was_failing).then(|| Event::SaveFailed(error.to_string())));
                    shared.news_came.notify_all();
                }
            }
        }
    }

    fn write_and_sync(&self, shared: &Shared) -> io::Result<Checkpoint> {
        // The system reports a failed write to only one of two syncs that overlap.
        let _turn = self.syncing.lock().expect("no thread panics while saving");
        let synced = self.write(shared).and_then(|(checkpoint, appended)| {
            appended.file.sync_data()?;
            self.file().synced(&appended).map(|()| checkpoint)
        });
        if synced.is_err() {
            self.file().distrust();
            shared.lock().cannot_save = true;
        }
        synced
    }

    fn write(&self, shared: &Shared) -> io::Result<(Checkpoint, Appended)> {
        // The file is locked first, so that checkpoints enter it in the order in which they were made.
        let mut file = self.file();
        let checkpoint = shared.lock().caller.checkpoint();
        let appended = file.append(wire::encode(&checkpoint));
        if std::mem::replace(&mut shared.lock().cannot_save, appended.is_err()) {
            shared.news_came.notify_all();
        }
        appended.map(|appended| (checkpoint, appended))
    }

    fn file(&self) -> MutexGuard<'_, StateFile> {
        self.file.lock().expect("no thread panics while saving")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The caller's stories resume from the same checkpoints.
    #[test]
    fn the_state_files_of_released_programs_open() {
        let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/formats/calls");
        for version in ["84367a9", "857a11e", "61ee3f41"] {
            for (party, counts) in [("a", (3, 0)), ("b", (0, 1))] {
                let (sample, folder) = (samples.join(version).join(party), tempfile::tempdir().unwrap());
                let copy = folder.path().join("state");
                std::fs::copy(sample.with_extension("state"), &copy).unwrap();
                let file = StateFile::open(&copy).unwrap();
                assert_eq!(
                    file.last(),
                    Some(&std::fs::read(sample.with_extension("checkpoint")).unwrap()[..])
                );
                let checkpoint = decode(file.last().unwrap()).unwrap();
                assert_eq!((checkpoint.sent(), checkpoint.received()), counts, "{version}");
            }
        }
    }
}

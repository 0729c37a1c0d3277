//! A host's disk, which can be wiped or rolled back to an earlier copy.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use nix::unistd::{Whence, lseek};
use wire::Span;

/// A folder, and copies of it from earlier times. Dropping it deletes them all.
pub struct Volume {
    path: PathBuf,
    /// When each copy was made, since time 0.
    copies: Vec<Span>,
}

impl Volume {
    pub fn create(path: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&path)?;
        Ok(Self { path, copies: Vec::new() })
    }

    pub fn is_blank(&self) -> bool {
        fs::read_dir(&self.path).map_or(true, |mut entries| entries.next().is_none())
    }

    /// Keeps a copy of it as it is at time `at`. Nothing may write to it meanwhile.
    pub fn keep_copy(&mut self, at: Span) -> io::Result<()> {
        copy_tree(&self.path, &self.copy_from(at))?;
        self.copies.push(at);
        Ok(())
    }

    pub fn empty(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.path).and_then(|()| fs::create_dir(&self.path))
    }

    /// Puts back the copy that was made nearest to time `at`. Before the first, the disk was empty.
    pub fn take_back(&self, at: Span) -> io::Result<()> {
        self.empty()?;
        let nearest = self.copies.iter().min_by_key(|copy| copy.0.abs_diff(at.0));
        nearest.map_or(Ok(()), |&copy| copy_tree(&self.copy_from(copy), &self.path))
    }

    fn copy_from(&self, at: Span) -> PathBuf {
        self.path.with_extension(at.0.to_string())
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        for path in self.copies.iter().map(|&at| self.copy_from(at)).chain([self.path.clone()]) {
            // The next lab in this folder will try again.
            let _ = fs::remove_dir_all(path);
        }
    }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_dir() {
        fs::create_dir_all(to)?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy_tree(&from.join(&name), &to.join(&name))?;
        }
    } else {
        copy_written_parts(File::open(from)?, File::create(to)?)?;
    }
    fs::set_permissions(to, from.metadata()?.permissions())
}

/// Copies only the written parts of a file: etcd preallocates 128 MB, and is stopped for as long as the copy takes.
fn copy_written_parts(mut from: File, mut to: File) -> io::Result<()> {
    to.set_len(from.metadata()?.len())?;
    let mut end = 0;
    while let Ok(start) = lseek(&from, end, Whence::SeekData) {
        end = lseek(&from, start, Whence::SeekHole)?;
        from.seek(SeekFrom::Start(start as u64))?;
        to.seek(SeekFrom::Start(start as u64))?;
        io::copy(&mut (&from).take((end - start) as u64), &mut to)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn an_old_disk_has_what_it_had_then_and_nothing_since() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("disk");
        let mut volume = Volume::create(path.clone()).unwrap();
        fs::create_dir(path.join("wal")).unwrap();
        let log = File::create(path.join("wal/0")).unwrap();
        log.set_len(3 << 20).unwrap();
        log.write_all_at(b"first", 1 << 20).unwrap();
        volume.keep_copy(Span::from_secs(4)).unwrap();
        let then = fs::read(path.join("wal/0")).unwrap();

        log.write_all_at(b"second", 2 << 20).unwrap();
        fs::write(path.join("snapshot"), "new").unwrap();
        volume.keep_copy(Span::from_secs(8)).unwrap();
        volume.take_back(Span::from_secs(5)).unwrap();
        assert!(fs::read(path.join("wal/0")).unwrap() == then && !path.join("snapshot").exists());

        volume.empty().unwrap();
        assert!(volume.is_blank());
        drop(volume);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}

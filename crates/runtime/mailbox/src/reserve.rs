//! Space that is held in a file, and given up when its file system fills. A party must write its record before it can
//! collect its mail, so that is what the space is for.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use nix::fcntl::posix_fallocate;
use nix::sys::statvfs::statvfs;

/// A file system's space, in bytes.
pub struct Space {
    pub free: u64,
    /// Zero if it does not say.
    pub size: u64,
}

impl Space {
    /// That of the file system which has `path`.
    pub fn at(path: &Path) -> io::Result<Self> {
        let space = statvfs(path)?;
        let [free, size] = [space.blocks_available(), space.blocks()].map(|it| it * space.fragment_size());
        Ok(Self { free, size })
    }

    /// Deletes the `reserve` if less than `least` is free, and makes it again with so many `bytes` once there is plenty.
    /// Returns whether space is short, which it is in between.
    pub fn keep_reserve(&self, reserve: &Path, bytes: u64, least: u64) -> io::Result<bool> {
        if reserve.exists() {
            let is_short = self.size > 0 && self.free < least;
            return if is_short { fs::remove_file(reserve).map(|()| true) } else { Ok(false) };
        }
        if self.size > 0 && self.free < least + 2 * bytes {
            return Ok(true);
        }
        posix_fallocate(File::create(reserve)?, 0, bytes as i64)?;
        Ok(false)
    }
}

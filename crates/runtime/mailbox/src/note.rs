//! A few numbers in a small file, with a checksum. One that is torn or damaged reads as absent.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Where to keep a note that no restore of a disk brings back, if the service has such a folder. A reboot deletes it.
pub fn in_memory(name: &str) -> Option<PathBuf> {
    Some(PathBuf::from(std::env::var_os("RUNTIME_DIRECTORY")?).join(name))
}

pub fn line<const N: usize>(numbers: [u64; N]) -> String {
    let text = numbers.map(|number| format!("{number:020}")).join(" ");
    format!("{text} {:08x}\n", crc32c::crc32c(text.as_bytes()))
}

pub fn read<const N: usize>(path: &Path) -> Option<[u64; N]> {
    let text = fs::read_to_string(path).ok()?;
    let numbers: Option<Vec<_>> = text.split(' ').take(N).map(|word| word.parse().ok()).collect();
    numbers?.try_into().ok().filter(|&numbers| line(numbers) == text)
}

/// Gives the file at `path` these `bytes`, wholly or not at all, unless it has them.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if fs::read(path).is_ok_and(|it| it == bytes) {
        return Ok(());
    }
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes).and_then(|()| file.sync_all())?;
    fs::rename(draft, path)
}

/// Updates the file in place. It is for numbers whose earlier values stay true, so only the first are synced: a power cut
/// would else leave none.
pub fn update<const N: usize>(path: &Path, numbers: [u64; N]) -> io::Result<()> {
    let earlier = read(path);
    if earlier == Some(numbers) {
        return Ok(());
    }
    let (file, line) = (File::options().write(true).create(true).truncate(false).open(path)?, line(numbers));
    file.write_all_at(line.as_bytes(), 0)?;
    file.set_len(line.len() as u64)?;
    if earlier.is_none() {
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    Ok(())
}

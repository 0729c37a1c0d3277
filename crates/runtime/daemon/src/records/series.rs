//! Files of JSON Lines that are numbered in order and bounded in total size: `STEM.00000001.jsonl` and so on.
//!
//! A file is only appended to, and in the end deleted. None is renamed, so any log shipper can follow them. Nothing is held
//! open between writes, so an operator may delete any of them at any time.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use nix::sys::statvfs::statvfs;

/// A full series has about so many files, and so loses this share of its lines at a time.
const FILES: u64 = 16;

/// The directory and a mailbox may share the disk, and matter more. With less than the first number of bytes free the series
/// stops growing, and with less than the second it is not written. On a small disk the limits are these shares of it.
const SHORT_OF_ROOM: [(u64, u64); 2] = [(512 << 20, 4), (64 << 20, 16)];

pub(super) struct Series {
    pub folder: PathBuf,
    pub stem: String,
    pub most_bytes: u64,
    /// If the folder has only this host's files: the end of the stems that it has had under earlier names.
    pub former_stems_end: Option<String>,
}

pub(super) struct Part {
    /// A file of an earlier name has none.
    number: Option<u64>,
    pub path: PathBuf,
    pub metadata: fs::Metadata,
}

impl Series {
    /// Its files, oldest first.
    pub fn parts(&self) -> io::Result<Vec<Part>> {
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let mut parts = Vec::from_iter(entries.into_iter().filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let (stem, number) = name.strip_suffix(".jsonl")?.rsplit_once('.')?;
            let number = Some(number.parse().ok()?).filter(|_| stem == self.stem);
            if number.is_none() && !stem.ends_with(self.former_stems_end.as_ref()?) {
                return None;
            }
            Some(Part { number, path: entry.path(), metadata: entry.metadata().ok()? })
        }));
        parts.sort_by_key(|it| (it.number, it.metadata.modified().ok()));
        Ok(parts)
    }

    /// Appends `lines` and syncs them. Those that could not be written are left there.
    pub fn append(&self, lines: &mut &[String]) -> io::Result<()> {
        while !lines.is_empty() {
            let mut file = File::options().create(true).append(true).read(true).open(self.make_room()?)?;
            let (length, mut last) = (file.metadata()?.len(), [b'\n']);
            file.read_at(&mut last, length.saturating_sub(1))?;
            // A crash or a full disk has torn the last line. It must not take the next one with it.
            let mut bytes = if last == [b'\n'] { Vec::new() } else { vec![b'\n'] };
            let mut rest = *lines;
            while let Some(line) = rest.split_off_first() {
                writeln!(bytes, "{line}")?;
                if self.is_full(length + bytes.len() as u64) {
                    break;
                }
            }
            file.write_all(&bytes)?;
            file.sync_data()?;
            if length == 0 {
                File::open(&self.folder)?.sync_all()?;
            }
            *lines = rest;
        }
        Ok(())
    }

    fn is_full(&self, file_length: u64) -> bool {
        file_length >= self.most_bytes / FILES
    }

    /// The file to write to. If that is a new one, the oldest may be deleted for it.
    fn make_room(&self) -> io::Result<PathBuf> {
        fs::create_dir_all(&self.folder)?;
        let disk = statvfs(&self.folder)?;
        let [free, size] = [disk.blocks_available(), disk.blocks()].map(|it| it * disk.fragment_size());
        let [is_tight, is_out] = SHORT_OF_ROOM.map(|(bytes, share)| free < bytes.min(size / share));
        if is_out {
            return Err(io::Error::other("the disk is nearly full"));
        }
        let parts = self.parts()?;
        if let Some(last) = parts.last().filter(|it| it.number.is_some() && !self.is_full(it.metadata.len()))
        {
            return Ok(last.path.clone());
        }
        let mut bytes: u64 = parts.iter().map(|it| it.metadata.len()).sum();
        let most = if is_tight { bytes.min(self.most_bytes) } else { self.most_bytes };
        for oldest in &parts[..parts.len().saturating_sub(1)] {
            if bytes + self.most_bytes / FILES > most {
                fs::remove_file(&oldest.path)?;
                bytes -= oldest.metadata.len();
            }
        }
        let number = parts.last().and_then(|it| it.number).map_or(1, |it| it.saturating_add(1));
        Ok(self.folder.join(format!("{}.{number:08}.jsonl", self.stem)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn series(folder: &tempfile::TempDir, stem: &str) -> Series {
        Series {
            folder: folder.path().join("records"),
            stem: stem.into(),
            most_bytes: 1_600,
            former_stems_end: None,
        }
    }

    fn text(series: &Series) -> String {
        series.parts().unwrap().iter().map(|it| fs::read_to_string(&it.path).unwrap()).collect()
    }

    #[test]
    fn the_latest_lines_are_kept_within_the_bound_and_no_other_file_is_touched() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other] = ["a-1", "a-10"].map(|stem| series(&folder, stem));
        other.append(&mut &["other".to_owned()][..]).unwrap();
        let lines = Vec::from_iter((0..205).map(|it| format!("{it:09}")));
        own.append(&mut &lines[..]).unwrap();
        assert_eq!(Vec::from_iter(text(&own).lines()), lines[50..]);
        assert_eq!(text(&other), "other\n");
    }

    #[test]
    fn the_files_of_an_earlier_name_are_read_and_are_the_first_to_go() {
        let folder = tempfile::tempdir().unwrap();
        let [former, other, own] =
            ["a-0.calls", "a-0.refusals", "a-1.calls"].map(|stem| series(&folder, stem));
        let own = Series { former_stems_end: Some(".calls".into()), ..own };
        for (series, line) in [(&former, "former"), (&other, "other"), (&own, "own")] {
            series.append(&mut &[line.to_owned()][..]).unwrap();
        }
        assert_eq!([&former, &own].map(text), ["former\n", "former\nown\n"]);
        own.append(&mut &vec!["123456789".to_owned(); 200][..]).unwrap();
        assert_eq!([&former, &other].map(text), ["", "other\n"]);
    }

    #[test]
    fn a_torn_line_or_a_deleted_folder_costs_no_later_line() {
        let folder = tempfile::tempdir().unwrap();
        let series = series(&folder, "a");
        let append = |line: &str| series.append(&mut &[line.to_owned()][..]).unwrap();
        append("first");
        fs::write(&series.parts().unwrap()[0].path, "fir").unwrap();
        append("second");
        assert_eq!(text(&series), "fir\nsecond\n");
        fs::remove_dir_all(&series.folder).unwrap();
        append("third");
        assert_eq!(text(&series), "third\n");
    }
}

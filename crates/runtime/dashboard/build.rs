//! Lists the modules of `clients/js`, which the page imports, so that none can be forgotten.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

fn list(folder: &Path, url: &str, entries: &mut Vec<String>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (path, url) = (entry.path(), format!("{url}/{}", entry.file_name().display()));
        if path.is_dir() {
            list(&path, &url, entries)?;
        } else if url.ends_with(".js") {
            entries.push(format!("({url:?}, include_str!({path:?}))"));
        }
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let (package, mut entries) = ("../../../clients/js/src", Vec::new());
    println!("cargo::rerun-if-changed={package}");
    list(&fs::canonicalize(package)?, "/meshline", &mut entries)?;
    entries.sort();
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    fs::write(out.join("package.rs"), format!("&[{}]", entries.join(",\n")))
}

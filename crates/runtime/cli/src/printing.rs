//! `print!` and `println!` for the commands. The standard ones panic once a reader such as `head` has seen enough.

use std::io::{ErrorKind, Write};

macro_rules! print {
    ($($text:tt)*) => { $crate::printing::write(format_args!($($text)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

/// Writes to standard output. A command goes on without a reader, since that must change neither its work nor its verdict.
pub fn write(text: std::fmt::Arguments) {
    if let Err(error) = std::io::stdout().write_fmt(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        _ = writeln!(std::io::stderr(), "cannot write the output: {error}");
        std::process::exit(2);
    }
}

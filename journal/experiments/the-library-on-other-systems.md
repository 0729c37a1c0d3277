# The library on other systems

The library and its C interface use nothing that only Linux has. `meshline connect` does, and that part is `crates/runtime/connect`.
Only Linux is tested on every change. The rest was tried once, from Linux, with Rust 1.96 and `-Zbuild-std`:

| system | what was done | what was not |
|---|---|---|
| Windows, x86-64 | the DLL and the static library were built with MinGW. Under Wine 8, with a stand-in for its missing `bcryptprimitives.dll`, the library's three tests of calls without a state file pass | no real Windows, and no MSVC. The tests with a state file **fail** under Wine 8, which can't rename over an open file; Windows 10 and later should. Wine also refuses a socket option, so "don't fragment" was not tried; nor were IPv6 and TLS |
| macOS, ARM | the static library was built, with Zig as the C compiler | not linked into a program (Zig's linker crashed), not run |
| iOS, ARM | the Rust code passes `cargo check`, with the build of the cryptographic libraries' C left out | there was no SDK: nothing was built for it or run |
| Android, ARM | the same | there was no NDK: nothing was built for it or run |

Outside Unix, a state file's path is UTF-8, and the file has its folder's permissions.

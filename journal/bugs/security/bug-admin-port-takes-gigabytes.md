# A stranger at the admin port made a relay allocate gigabytes

Status: mended

**How it showed.** Twelve PUTs of `/v1/directory`, each with the first line of a new directory and then junk, took a relay from 20 MB to over 2 GB. Each refused PUT also wrote a line of the log, and that path was outside the check of `Host`.

**Cause.** A good head was leave to buffer 32 MB, on every connection and for any time. A lossy conversion to UTF-8 then tripled it.

**Fix.** One body is read at a time, for 10 s at most, and its head is judged again when its turn comes. What is not UTF-8 is refused. One refusal a second is logged, after thirty, and all are counted. `Host` is checked for this path too.

**Cost.** A stranger who has a new head can delay a PUT of that directory at one relay, until the directory has spread there.

**Test.** `a_good_head_with_junk_behind_it_takes_little_memory_and_few_lines_of_the_log`, in `crates/runtime/cli/tests/fleet/publishing.rs`, and the test of `Host` in `admin.rs`.

# A join replaced a list of hosts that was a symbolic link

Status: mended

**How it showed.** Found by a tester. After one join `hosts` was a plain file. A line was taken out of the link's former target, `fleet` and `publish` succeeded, and the relay stayed listed.

**Cause.** `document::update` renamed a new file over the path. Only the writer of the list's serial resolved links first. A linked `directory.toml` was replaced in the same way.

**Fix.** `document::update` follows links, also to a file that does not exist yet, and keeps the permissions and, where it may, the owner. Signing in place uses it too.

**Cost.** The target's folder must be writable, or the command fails and names the target. A hard link is still broken, since the file is replaced atomically.

**Test.** `commands_write_through_links_and_keep_permissions` and `the_first_join_makes_the_list_that_a_link_names`, in `crates/runtime/cli/tests/fleet/saved_files.rs`, and `tests/outside/findings/operations/typed_files.py link`.

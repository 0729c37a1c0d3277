# A comment was taken for the directory's record

Status: mended

**Found by** a tester.

**How it showed.** A tester wrote `# fleet.key = rotated on Monday` in the directory. `meshline fleet` refused the file, and each `publish` put the comment back.

**Cause.** Any line that began with `# fleet.` and had ` = ` was an entry.

**Fix.** Only the record's four tables are.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_comment_on_the_fleets_key_is_no_record`.

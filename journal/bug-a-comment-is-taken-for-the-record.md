# A comment is taken for the fleet's record

Status: open

**Found by** a tester.

**How it showed.** `publish` accepted `# fleet.key = rotated on Monday`, `fleet` refused the directory, and each `publish` put the line back after it was deleted.

**Cause.** Any such line, anywhere in the file, counts as part of the record.

**Still to try.** This is untried. Have `publish` refuse a record that does not parse.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py comment`.

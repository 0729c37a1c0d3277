# A host was given another host's configuration

Status: mended

**Found by** a tester.

**How it showed.** Two operators each added `paris/1`. When the published one joined with `--replace`, it got the other's `relay.toml`.

**Cause.** The folder of the relay that had lost its name stayed under that name.

**Fix.** It is renamed as soon as a command sees that the name is another host's.

**Tests.** `a_folder_is_set_aside_if_a_colleagues_host_has_got_its_name` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/two_operators.py name-clash`.

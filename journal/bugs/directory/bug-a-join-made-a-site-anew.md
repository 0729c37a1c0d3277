# A join made a site anew, without its position and links

Status: mended

**Found by** a tester.

**How it showed.** A site's only line was taken out, and its successor joined before that was published. The site lost its position and its links' limits.

**Cause.** The join found no such site in the operator's file.

**Fix.** It takes the site from the fleet's directory.

**Tests.** `a_site_keeps_its_settings_if_a_host_joins_it_while_its_last_is_being_removed` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/two_operators.py only-host-replaced`.

# The id of a removed site was used again at once

Status: mended

**How it showed.** The newest site was removed, and the next that was added got its id, which old tokens still named. No harm was seen.

**Cause.** The next id was taken from the highest that was still listed.

**Fix.** `meshline fleet` keeps it in the file `next-site-id`, when the directory no longer shows it. That costs nothing.

**Test.** `the_id_of_the_newest_site_is_not_used_again_when_that_is_removed`, in `daemon/src/fleet/tests.rs`.

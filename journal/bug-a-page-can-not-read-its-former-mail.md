# An upgraded web app does not collect the mail of its earlier pages

Status: open

**Found by** a tester.

**How it showed.** A tester left acknowledged messages with the package of `84367a9`, and upgraded the fleet and then the app. `join` threw for the receiver's token. With a token that was minted again, the mail could not be read.

**Cause.** That package numbered and framed its fragments differently, and its tokens lack the claim `pages`. This one has no reader for them.

**Fix.** None has been tried. The package could hand such a token to the earlier code. Until then the app must serve the earlier package to those calls, which collects the mail from an upgraded fleet.

**Mended.** An upgraded relay gave that package false errors when it put a fragment again. It now makes the claim that it used to.

**Tests.** `known_issue_a_page_does_not_collect_mail_from_the_package_of_84367a9` in `clients/js/test/joining.test.mjs`; `a_page_of_the_former_package…` in `crates/runtime/cli/tests/fleet/pages.rs`.

# The switches that are off by default

**The problem.** Next to each such switch, the code should say what it gains, why it is off, when to turn it on, and where that was decided. Five did.
Every key of the configuration, the policy and a store, every option of the libraries, and every flag of the commands that serve calls was read.

**None was deleted.** Those that buy a fleet nothing (`steering`, `repair = "off"`, `always_store` and `longest_outage_s`) are all in release `61ee3f41`, whose files must still open.
Each one that is newer has a use.

These had no entry that gave the reason. The others name their own.

| switch | gains | off because | turn it on |
|---|---|---|---|
| `--open-admin` | `status`, `trace`, `publish` and Prometheus reach relays with no tunnel | the API is plain HTTP | behind a firewall, and once a site has over four relays |
| `rules.allow_peers` | TURN reaches a server on a private network | every user with a credential could then send to that network | for that server's address alone |
| a store's `allow_plaintext` | a cell needs no certificates | whoever reaches its ports owns the cell | only on a network that nobody else can reach |
| a store's `witness` | a cell notices that its disks were put back to a backup | it needs a second disk, which can't be guessed | wherever there is one |
| `state_file`, `--state` | a restart repeats and skips no message | only the app knows a safe place, and messages then wait for the disk | in every app that may be killed in a call |
| `is_first_join`, `--first-join` | the first messages don't wait for the mailbox | if it is untrue, messages can be lost or repeated | where the credential is new, and only this process has it |
| the sidecar's `--metrics` | a scraper on another host | no port is opened unasked | where Prometheus watches it |

**Not counted as switches:** flags that choose what a command does or prints (`--undo`, `--wait`, `--check`, `--json`, `--explain`, `--replace`, `--sign-only`), facts about a call or a host
(`--video`, `--pages`, `retiring`, a certificate), and the choices of the test rigs.

**Later, three of those four were deleted.** `steering`, `repair` and the policy's `always_store` went, with `protection = "dual-audio"`. `6a4c57e6` is the last release that has them.
No release ever wrote them to a file, and every manual said to leave them out, so nothing that was stored is lost. A relay refuses such a key by name.
They were some 20 branches, several for each packet. `--plain` needed none of them, since it runs forwarders and not relays.
One switch came in their place: `detours = false`, which a relay refuses too. It is the known harm by which [the comparison of builds](../testing/judging-a-change-by-rates.md) is tested.

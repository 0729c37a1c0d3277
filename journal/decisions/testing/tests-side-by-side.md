# Tests side by side

**The problem.** `scripts/test` took 37 minutes on 32 cores. The store's tests took turns on one mutex and the lab's on another, cargo ran 66 test programs one after another, and three passes of the compiler came first.

**The choice.** cargo-nextest runs each test as a process. One on real time gets a network namespace, and one in virtual time runs at idle priority. The lints run beside the build, in a folder of their own.

| how to share the cores | verdict |
|---|---|
| test groups with a fixed size | they suit one machine only, and a size can't depend on the core count without a generated file |
| `threads-required`: a lab test takes four of the machine's cores, and a store test two | chosen. A test that asks for more than there are runs alone, so one file serves any machine. The price is that a test which only waits still holds its cores |

The mutexes stay. They do nothing in a process with one test, and keep plain `cargo test` safe. The browsers' cases are split over three tests. The two tests of the pinned worlds became one, since each process would have run every world.

**Measured.** The first whole run took 12 min 8 s with the build, on 27 cores that other work shared. Its 2,181 tests took 557 s. The longest took 271 s (a third of the browsers' cases) and 199 s (600 messages, one for each round trip).

**What we got wrong.**
- `chrt --idle` yields only within one session where the kernel's autogroups are on. That suits one run of the tests, and does nothing for a build in another terminal.
- One test gave a backlog of 300 messages 60 s, and it needs about 55. It failed on busy cores with the program of `61ee3f41` too. It now waits for each message, within an overall limit.
- Worlds that are pinned to one seed flip with any change of traffic. Four did when edges merely sent one signal fewer, and each fails as often on other seeds at `61ee3f41`.

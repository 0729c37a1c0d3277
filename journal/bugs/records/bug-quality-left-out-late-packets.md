# `quality` left out packets that grew late inside the library

Status: mended

**How it showed.** On a path of about 373 ms an app got 40 to 86% of the audio, while `quality` said that 0 to 4% was lost.

**Cause.** The library and `meshline connect` drop a packet that can no longer be handed over in time. They counted those by themselves, and added them only to the call's summary.

**Fix.** They tell the state machine (`Caller::count_as_late`), whose one count goes into the summary and into both figures of loss. Such packets still raise no `interrupted` event, since an app that is slow to read causes them too.

**What it cost.** Nothing.

**Test.** `media_that_the_app_leaves_waiting_is_dropped_as_late`, in `crates/runtime/sdk/tests/calls.rs`.

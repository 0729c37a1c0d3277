# Messages that can grow

**Problem.** Postcard writes a struct's fields with nothing around them. A field could be added only at the very end of
a message, through a shim that turned any decoding error into a default. A review counted fifteen such shims.

**Options.** The sizes are worked out from each format's specification. Only the chosen one was built.

| format | cost | what else it needs |
|---|---|---|
| prost or minicbor, derived | a byte or so for each field or struct | an attribute on every field of some sixty types, most of which also need serde |
| CBOR with integer keys (`serde_cbor_2`) | a byte for each field and struct; a link's metrics take 5 bytes, not 4 | our own packing for an LSA of 256 sites to fit one packet; an attribute on each byte string |
| Postbag, full | an identifier and a length for each field | a numeric rename on every field, which would also reach JSON |
| **Postbag, slim** | two bytes for each struct, three from 128 bytes on | nothing |

**Choice.** Postbag's slim format. It is postcard plus a field count and a length before each struct, which is enough to
add a field at any depth and to skip an unknown one. Fields have no explicit tags, so they can't be reordered.
The library is young (1.1), but its format has a written specification, and only `wire/src/message.rs` names it.

**Costs.** A page of readings holds 88 entries, not 96, and a page of a refresh 68, not 80. So a demand is abridged
from 68 risks on. The library allocates for each struct; the effect on CPU was not measured.

**The fuzzers' corpus** spells messages byte by byte, and would have passed while reaching nothing but the decoder.
Its messages were decoded in the old format and written in the new. Four could not be spelled. Steps that patch an
overheard packet at an offset were left as they were, and now hit other bytes. No new fuzzing has been done.

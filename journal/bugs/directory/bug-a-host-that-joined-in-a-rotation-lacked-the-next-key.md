# A host that joined during a rotation of the publisher's key started no calls

Status: mended

**Found by** a tester.

**How it showed.** A host joined, or joined again, between the first two steps. It took no directory that the new key signed.

**Cause.** It was given only the key in the operator's folder.

**Fix.** Each vote names the relay's `publishers`. `join` and `fleet` also give a new host each key that more than half of all voters name, unless the record shows it to have been replaced. One stolen voter can add none.

**What is left.** A host that joins before most voters have the new key, or while most run 0.2.0, needs the first step like any other relay.

**Tests.** `a_new_host_believes_the_next_publisher_but_no_former_one_and_none_that_one_voter_names` (fleet). The case is `directory/join_in_a_rotation.py`.

# A command chose voters that could not confirm it

Status: mended

**Found by** a tester.

**How it showed.** A fleet had four relays in London, one in Paris and one in Rome. All six voted, as they do in a new fleet and in one of `61ee3f41`. Paris and Rome were stopped, or cut off.
`meshline deny` failed with "2 of 4 voters". The next command published nothing, and asked for one of the two, or for `--serial`. London still admitted calls.

`161ee140` does the same. The command of `61ee3f41` confirmed the denial, with 4 of 6.

**Cause.** Each command chooses the voters again, and gives no site a majority. It chose two in London and the two silent ones. A change of voters needs a quorum of the new set too.

**Fix.** If those who answer are no quorum of the best set, but are one of the old voters that stay listed, the command keeps those. A later command makes the choice, once it can.

**Test.** The case `fleet/first_voters.py silent-sites`.

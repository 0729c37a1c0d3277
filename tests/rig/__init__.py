"""The rig of the findings' cases: real relays, stores and parties, as processes in a network namespace.

`base` has what all cases share. Each other module adds the fleet and the parties for one subject:

    basics     any lines of `hosts`
    parties    `connect` with its pipes in the case's hands, and the C library
    control    call control with a cell, a file or no mailbox, and narrow last miles
    clocks     hosts with wrong clocks, tokens signed again, and pages
    stores     a cell whose disks can be read, damaged and restored
    relays     audio and video whose every packet is checked; `wan` adds delay, loss and policers
    stock      TURN and ICE clients
    operators  the operator's folder and commands
    upkeep     hosts that are added, replaced and upgraded

`pages.mjs` does the same for the cases in JavaScript, and `call_records` reads the relays' logs.
"""

"""A werift call by TURN ends ten minutes after it began, if its floating address has moved meanwhile. It takes 11 minutes.

    upgrade   the holder is stopped with SIGTERM and started again, 10 s into the call

With --control the relay is left alone. It needs `npm install` in tests/stacks.
"""
import json

from floats import Client, Fleet
from rig.base import CONTROL, named_case, need, play, say, start_process
from rig.stock import loop, now

PAIR = """
import { RTCPeerConnection, MediaStreamTrack, RtpPacket, RtpHeader } from "werift";
const servers = JSON.parse(process.argv[1]), counts = [0, 0];
const tracks = servers.map(() => new MediaStreamTrack({ kind: "audio" }));
const [a, b] = servers.map((server, side) => {
  const connection = new RTCPeerConnection({ iceServers: [server], iceTransportPolicy: "relay" });
  connection.onTrack.subscribe((track) => track.onReceiveRtp.subscribe(() => counts[side]++));
  connection.addTrack(tracks[side]);
  return connection;
});
await a.setLocalDescription(await a.createOffer());
await new Promise((done) => setTimeout(done, 3000)); // It rings.
await b.setRemoteDescription(a.localDescription);
await b.setLocalDescription(await b.createAnswer());
await a.setRemoteDescription(b.localDescription);
let sequence = 0;
setInterval(() => {
  const header = { sequenceNumber: ++sequence & 0xffff, timestamp: Math.round(performance.now() / 20) * 960, payloadType: 96 };
  for (const track of tracks) track.writeRtp(new RtpPacket(new RtpHeader(header), Buffer.alloc(60, 1)));
}, 20);
setInterval(() => console.log(JSON.stringify([...counts.splice(0, 2, 0, 0), a.connectionState])), 1000);
"""


def story():
    named_case({"upgrade": 0})
    fleet = Fleet({"london": 2, "paris": 2}, lanes=1)
    relay, users = fleet["london/0"], [Client(fleet, fleet[it].floating[0], terms="f") for it in ("london/0", "paris/0")]
    servers = [{"urls": f"turn:{it.server[0]}:3478", "username": it.username, "credential": it.password} for it in users]
    began, path = now(), f"{fleet.folder}/counts"
    start_process(["node", "--input-type=module", "-e", PAIR, json.dumps(servers)], cwd="tests/stacks", stdout=open(path, "w"))
    def last():
        return json.loads((open(path).read().splitlines() or ["[0, 0]"])[-1])
    def is_heard():
        return min(last()[:2]) > 20
    need(loop.run(60, is_heard), "the call did not begin")
    loop.run(10)
    if not CONTROL:
        relay.process.terminate()
        need(loop.run(20, lambda: relay.process.poll() is not None), "the relay did not stop")
        fleet.start(relay)
        need(fleet.settles(), "the address did not come home")
    need(loop.run(5, is_heard), "the call did not outlive the move")
    say("heard", last())
    heard = now()
    while now() < began + 640:
        loop.run(1)
        heard = now() if is_heard() else heard
    moves = sum(fleet.log(it).count("gave up") for it in fleet.relays)
    say(last(), f"{moves} moves", {it.name: fleet.metrics(it, "turn_(malformed|allocations)") for it in fleet.relays})
    need(not (CONTROL and moves), "the host stalled, and an address moved")
    return now() - heard > 10, f"the call was last heard {heard - began:.0f} s after it began, of {now() - began:.0f}"


play(story)

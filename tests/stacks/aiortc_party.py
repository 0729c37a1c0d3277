"""One party on aiortc. party.py describes its input and output. It counts decoded frames."""

import asyncio
import json
import os
import sys
from fractions import Fraction

import aiortc
from av import VideoFrame

options = json.loads(sys.argv[1])


def say(**what):
    print(json.dumps(what), flush=True)


class Camera(aiortc.VideoStreamTrack):
    async def recv(self):
        await asyncio.sleep(0.1)
        frame = VideoFrame(160, 120)
        for plane in frame.planes:
            plane.update(os.urandom(plane.buffer_size // 4).ljust(plane.buffer_size, b"\x80"))
        frame.pts, frame.time_base = round(asyncio.get_running_loop().time() * 90_000), Fraction(1, 90_000)
        return frame


async def play(track):
    while await track.recv():
        say(got=track.kind)


async def talk(channel):
    channel.on("message", lambda _: say(got="data"))
    while True:
        await asyncio.sleep(0.1)
        if channel.readyState == "open":
            channel.send("hello")


async def describe(peer, description):
    await peer.setLocalDescription(description)
    say(type=peer.localDescription.type, sdp=peer.localDescription.sdp)


async def main():
    # An empty list turns its public STUN server off.
    servers = [aiortc.RTCIceServer(**options["turn"])] if options["turn"] else []
    policy = aiortc.RTCIceTransportPolicy("relay" if servers else "all")
    peer = aiortc.RTCPeerConnection(
        aiortc.RTCConfiguration(servers, bundlePolicy=aiortc.RTCBundlePolicy.MAX_BUNDLE, iceTransportPolicy=policy)
    )
    peer.on("connectionstatechange", lambda: say(state=peer.connectionState))
    peer.on("track", play)
    peer.on("datachannel", talk)
    for track in aiortc.AudioStreamTrack(), Camera():
        if track.kind in options["kinds"]:
            peer.addTrack(track)
    if options["offers"]:
        if "data" in options["kinds"]:
            peer.talking = asyncio.create_task(talk(peer.createDataChannel("data")))
        await describe(peer, await peer.createOffer())
    while line := await asyncio.to_thread(sys.stdin.readline):
        await peer.setRemoteDescription(aiortc.RTCSessionDescription(**json.loads(line)))
        if peer.signalingState == "have-remote-offer":
            await describe(peer, await peer.createAnswer())
    os._exit(0)


asyncio.run(main())

"""One party on GStreamer's webrtcbin. party.py describes its input and output. It counts decoded frames."""

import ctypes
import importlib
import json
import os
import re
import sys
import threading
import time
import urllib.parse

import gi

gi.require_versions({"Gst": "1.0", "GstSdp": "1.0", "GstWebRTC": "1.0"})
GLib, Gst, GstSdp, GstWebRTC = (importlib.import_module(f"gi.repository.{it}") for it in ("GLib", "Gst", "GstSdp", "GstWebRTC"))

# The payloader keeps its default, so video has packets of 1,400 bytes.
SOURCES = {
    "audio": "audiotestsrc is-live=true samplesperbuffer=960 ! audio/x-raw,rate=48000 ! opusenc bitrate=32000 ! rtpopuspay"
    " ! application/x-rtp,media=audio,encoding-name=OPUS,payload=111,clock-rate=48000 ! peer.",
    "video": "videotestsrc is-live=true ! video/x-raw,width=320,height=180,framerate=10/1"
    " ! vp8enc deadline=1 keyframe-max-dist=10 target-bitrate=300000 ! rtpvp8pay"
    " ! application/x-rtp,media=video,encoding-name=VP8,payload=96,clock-rate=90000 ! peer.",
}
DECODERS = {"audio": "rtpopusdepay ! opusdec", "video": "rtpvp8depay ! vp8dec"}

# The bindings make a type at its first use, which fails if two threads do that at once.
SOURCE = Gst.PadDirection.SRC

options = json.loads(sys.argv[1])


def say(**what):
    os.write(1, (json.dumps(what) + "\n").encode())


def keep(it):
    """The bindings free some of webrtcbin's objects too early."""
    ctypes.CDLL("libgobject-2.0.so.0").g_object_ref(ctypes.c_void_p(hash(it)))
    return it


def wait_until(is_done):
    while not is_done():
        time.sleep(0.05)


def play(_, pad):
    if pad.direction == SOURCE:
        kind = "audio" if "OPUS" in (pad.get_current_caps() or pad.query_caps()).to_string() else "video"
        sink = Gst.parse_bin_from_description(f"{DECODERS[kind]} ! fakesink name=end signal-handoffs=true async=false", True)
        sink.get_by_name("end").connect("handoff", lambda *_: say(got=kind))
        pipeline.add(sink)
        sink.sync_state_with_parent()
        pad.link(sink.get_static_pad("sink"))


def talk(_, channel):
    def send():
        channel.emit("send-string", "hello")
        return True

    def begin(_):
        GLib.timeout_add(options.get("data_every_s", 0.1) * 1000, send)

    keep(channel).connect("on-message-string", lambda *_: say(got="data"))
    if options["offers"]:
        channel.connect("on-open", begin)
    else:
        begin(channel)


def ask(signal, argument):
    promise = Gst.Promise.new()
    peer.emit(signal, argument, promise)
    promise.wait()
    return promise


def local_sdp():
    description = peer.props.local_description
    return description.sdp.as_text()


def parse(kind, sdp):
    message = GstSdp.SDPMessage.new_from_text(sdp)[1]
    return GstWebRTC.WebRTCSessionDescription.new(getattr(GstWebRTC.WebRTCSDPType, kind.upper()), message)


def describe(kind):
    promise = ask(f"create-{kind}", None)
    reply = promise.get_reply()
    description = reply.get_value(kind)
    if local := options["local"]:
        sdp = re.sub(r"a=ice-(ufrag|pwd):\S+", lambda it: f"a=ice-{it[1]}:{local[it[1]]}", description.sdp.as_text())
        description = parse(kind, sdp)
    ask("set-local-description", description)
    wait_until(lambda: "a=candidate" in local_sdp())
    say(type=kind, sdp=local_sdp())


Gst.init(None)
sources = [] if options.get("only_listens") else [it for kind, it in SOURCES.items() if kind in options["kinds"]]
# With one element alone, the parser would make no pipeline.
pipeline = Gst.parse_launch(" ".join(["identity webrtcbin name=peer bundle-policy=max-bundle", *sources]))
peer = pipeline.get_by_name("peer")
keep(keep(peer.get_property("ice-agent")).get_property("agent")).set_property("upnp", False)
if turn := options["turn"]:
    user, password = (urllib.parse.quote(turn[it], safe="") for it in ("username", "credential"))
    peer.set_property("turn-server", f"turn://{user}:{password}@{turn['urls'].removeprefix('turn:')}")
    peer.set_property("ice-transport-policy", GstWebRTC.WebRTCICETransportPolicy.RELAY)
peer.connect("pad-added", play)
peer.connect("on-data-channel", talk)
peer.connect("notify::connection-state", lambda *_: say(state=peer.props.connection_state.value_nick))
threading.Thread(target=GLib.MainLoop().run, daemon=True).start()
pipeline.set_state(Gst.State.PLAYING)
wait_until(lambda: all(peer.get_static_pad(f"sink_{place}").get_current_caps() for place in range(len(sources))))
if options["offers"]:
    if "data" in options["kinds"]:
        talk(None, peer.emit("create-data-channel", "data", None))
    describe("offer")
for line in sys.stdin:
    theirs = json.loads(line)
    ask("set-remote-description", parse(theirs["type"], theirs["sdp"]))
    if theirs["type"] == "offer":
        describe("answer")
os._exit(0)

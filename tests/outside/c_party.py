#!/usr/bin/env python3
"""Stands in for `meshline connect`, with the C interface in the library that OUTSIDE_LIBRARY names. As `c_party.py misuse CREDENTIAL`, it misuses that."""

import json
import os
import socket
import sys
import threading
import time
from ctypes import CDLL, Structure, byref, c_bool, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p, string_at

OK, TIMED_OUT, ENDED, NOT_ADMITTED, TOO_LARGE, FULL, STALE_STATE, OVER_LIMIT, INVALID = range(9)
EVENTS = "admitted route refused rate video_granted video_refused over_rate interrupted restored acked delivered control error peer_hung_up ended".split()
REASONS = "hung_up peer_hung_up refused lost superseded".split()


class Packet(Structure):
    _fields_ = [("stream", c_int), ("data", c_void_p), ("len", c_size_t), ("age_us", c_uint32)]


class Event(Structure):
    _fields_ = [("kind", c_int), ("number", c_uint64), ("data", c_void_p), ("len", c_size_t), ("text", c_char_p)]


class Summary(Structure):
    _fields_ = [("reason", c_int), ("received", c_uint64), ("late_dropped", c_uint64), ("duplicates_dropped", c_uint64), ("settled", c_bool)]


c = CDLL(os.environ["OUTSIDE_LIBRARY"])
c.meshline_join.restype, c.meshline_summary.restype, c.meshline_sent_before.restype = c_void_p, Summary, c_uint64


def misuse(credential):
    call, big = c_void_p(c.meshline_join(credential, None)), bytes(70_000)
    got = [
        c.meshline_join(None, None), c.meshline_join(b"{}", None), c.meshline_send_media(None, 0, b"x", c_size_t(1)), c.meshline_send_media(call, 7, b"x", c_size_t(1)),
        c.meshline_send_media(call, 0, None, c_size_t(1)), c.meshline_next_event(call, 0, None), c.meshline_next_media(call, 0, None),
        c.meshline_send_media(call, 0, b"x", c_size_t(1)), c.meshline_send_message(call, big, c_size_t(len(big)), None),
    ]
    c.meshline_hang_up(None), c.meshline_free(None), c.meshline_free(call)
    sys.exit(got != [None, None, *[INVALID] * 5, NOT_ADMITTED, TOO_LARGE] and f"{got}")


def speak(call, stream, port):
    (sock := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
    while data := sock.recv(65536):
        c.meshline_send_media(call, stream, data, c_size_t(len(data)))


def play(call, ports):
    sock, packet = socket.socket(type=socket.SOCK_DGRAM), Packet()
    while c.meshline_next_media(call, -1, byref(packet)) == OK:
        sock.sendto(string_at(packet.data, packet.len), ("127.0.0.1", ports[packet.stream]))


def obey(call):
    for order in map(json.loads, sys.stdin):
        if "send" not in order:
            break
        while c.meshline_send_message(call, body := order["send"].encode(), c_size_t(len(body)), None) == FULL:
            time.sleep(0.01)
    c.meshline_hang_up(call)


def main(credential, flags):
    state = flags.get("--state")
    is_resumed = state and os.path.exists(state)
    call = c_void_p(c.meshline_join(credential, state and state.encode()))
    if is_resumed:
        print(json.dumps({"event": "resumed", "sent": c.meshline_sent_before(call), "acked": 0}), flush=True)
    media = [medium for medium in ("audio", "video") if f"--{medium}-in" in flags]
    threads = [(speak, call, stream, int(flags[f"--{medium}-in"])) for stream, medium in enumerate(media)]
    for target, *args in [*threads, (play, call, [int(flags[f"--{medium}-out"]) for medium in media]), (obey, call)]:
        threading.Thread(target=target, args=args, daemon=True).start()
    event = Event()
    while c.meshline_next_event(call, -1, byref(event)) == OK:
        text, summary = event.text.decode(), c.meshline_summary(call)
        line = {"event": EVENTS[event.kind], "seq": event.number, "video_kbps": event.number, "reason": text, "message": text}
        if line["event"] == "control":
            line["body"] = string_at(event.data, event.len).decode()
        if line["event"] == "ended":
            line |= {"reason": REASONS[summary.reason], "settled": summary.settled}
        print(json.dumps(line), flush=True)
    os._exit(int(summary.reason > 1 or not summary.settled))


if __name__ == "__main__":
    with open(sys.argv[2], "rb") as file:
        misuse(file.read()) if sys.argv[1] == "misuse" else main(file.read(), dict(zip(sys.argv[3::2], sys.argv[4::2])))

#!/usr/bin/env python3
"""A TURN client's uplink copies each data channel record, 5 ms later.
model: the records are of DTLS 1.3 (RFC 9147, section 4). Control: of DTLS 1.2.
chromium: two real peer connections, behind proxies. Control: nothing is copied."""
from rig.stock import *
def model():
    with Fleet() as f:
        a, b = connected(pair(Turn(f, "london/0"), Turn(f, "paris/0"))); got = []; take = b.take
        b.take = lambda p, at: got.append(p) if 20 <= p[0] < 64 else take(p, at)
        for n in range(50):
            body = os.urandom(60)
            record = (bytes([23, 0xFE, 0xFD, 0, 1]) + n.to_bytes(6) if CONTROL else bytes([0x2F]) + os.urandom(2)) + len(body).to_bytes(2) + body
            a.put(record); loop.run(0.005); a.put(record); loop.run(0.05)
        loop.run(1); assert len(set(got)) == 50
        return len(got) > 50, f"{len(got) - 50} of 50 records came twice"
PAGE = """<script>(async () => {
const [a, b] = SERVERS.map((it) => new RTCPeerConnection({ iceServers: [it], iceTransportPolicy: "relay" }));
a.onicecandidate = (e) => setTimeout(() => b.addIceCandidate(e.candidate), 300); b.onicecandidate = (e) => setTimeout(() => a.addIceCandidate(e.candidate), 300);
const channel = a.createDataChannel("x"); channel.onopen = () => setInterval(() => channel.send("hello"), 50);
await a.setLocalDescription(); await b.setRemoteDescription(a.localDescription); await b.setLocalDescription(); await a.setRemoteDescription(b.localDescription);
})()</script>"""
def chromium():
    with Fleet() as f:
        got, servers, copying = [], [], [False]
        payload = lambda d: d[4 : 4 + int.from_bytes(d[2:4])] if d[0] >= 0x40 else dict(attributes(d[20:])).get(DATA, b"\0")
        for n, host in enumerate(f.hosts.values()):
            inner, outers = socket.socket(type=2), {}; inner.bind(("192.0.2.1", 0))
            def down(d, to, n=n, inner=inner):
                if n and copying[0] and 20 <= payload(d)[0] < 64: got.append(payload(d))
                inner.sendto(d, to)
            def up(d, source, _, n=n, host=host, outers=outers, down=down):
                if source not in outers:
                    o = outers[source] = socket.socket(type=2); o.bind(("127.0.0.1", 0)); loop.watch(o, lambda: [down(x, source) for x, _, _ in receive(o)])
                send = lambda: outers[source].sendto(d, (host, 3478)); send()
                if not n and not CONTROL and copying[0] and 20 <= payload(d)[0] < 64: loop.at(now() + 0.005, send)
            loop.watch(inner, lambda inner=inner, up=up: [up(*it) for it in receive(inner)])
            user = f"{int(now()) + 3600}:u{n}"
            servers.append(dict(urls="turn:%s:%d" % inner.getsockname(), username=user, credential=base64.b64encode(hmac.digest(f.secret.encode(), user.encode(), "sha1")).decode()))
        open(f"{f.folder}/p.html", "w").write(PAGE.replace("SERVERS", json.dumps(servers)))
        browser = subprocess.Popen(["chromium", "--headless", "--no-sandbox", "--remote-debugging-port=0", f"--user-data-dir={f.folder}/c", f"file://{f.folder}/p.html"], stderr=subprocess.DEVNULL, process_group=0)
        try: loop.run(15); copying[0] = True; loop.run(5)
        finally: os.killpg(browser.pid, 9); browser.wait()
        assert len(set(got)) > 50, "Chromium did not connect"
        return len(got) > len(set(got)), f"{len(got) - len(set(got))} of {len(set(got))} records came twice; their first bytes are {sorted({it[0] for it in got})}"
main({"model": model, "chromium": chromium})

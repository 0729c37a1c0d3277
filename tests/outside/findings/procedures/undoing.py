"""The operator's commands, with tunnels, thieves and mistakes to undo. The cases are the functions below."""
from ops import *


def ready(f): return [n for n in f.relays() if f.serves(n)]


def undo_lanes(folder):
    """Two running relays are given lanes=2, by two publishes. The operator sees the harm, and sets them back. Control: one relay."""
    f=fleet(folder); a,b=f.call("c","paris","dublin"); h=f.folder/"hosts"; old=h.read_text()
    for s in ("paris","dublin")[:2-CONTROL]:
        h.write_text(h.read_text().replace(s,s+" lanes=2")); sh(f,"fleet","hosts"); sh(f,"publish")
    time.sleep(4); say("ready",ready(f))
    h.write_text(h.read_text().replace("lanes=2","lanes=1")); sh(f,"fleet","hosts")
    d=sh(f,"publish"); time.sleep(8); t=time.time(); time.sleep(2); sh(f,"status")
    return d.returncode!=0, f"the undo exits with {d.returncode}; ready {ready(f)}; gap in the last 2 s {a.gap(t)}"


def bigger_hosts(folder):
    """Two relays of five move to bigger hosts, which are started from the draft with lanes=2 before it is published. Control: the same lanes."""
    f=fleet(folder,names=(*NAMES,"rome/0")); h=f.folder/"hosts"; M=["paris/0","dublin/0"]
    for i,n in enumerate(M):
        old,new=f.hosts[n][0],f"{f.network}.{77+i}"; f.stop(n); shutil.rmtree(f.home(n))
        for file in (f.out/"directory.toml",f.out/n.replace("/","-")/"relay.toml"): f.edit(lambda t:t.replace(old+":",new+":"),file)
        f.hosts[n]=(new,f.hosts[n][1]); CONTROL or f.edit(lambda t:t.replace(new+':7400"\nlanes = 1',new+':7400"\nlanes = 2'))
    f.write(); f.start(*M); time.sleep(4); sh(f,"status"); d=sh(f,"publish"); time.sleep(8); sh(f,"status")
    return d.returncode!=0,f"exit {d.returncode}, ready {ready(f)}"


def forward(port,to):
    s=socket.create_server(("127.0.0.1",port))
    def pipe(a,b):
        try:
            while d:=a.recv(65536): b.sendall(d)
            b.shutdown(1)
        except OSError: pass
    def go():
        while True:
            a=s.accept()[0]
            try: b=socket.create_connection(to,source_address=("127.9.9.9",0))
            except OSError: a.close(); continue
            for x in ((a,b),(b,a)): threading.Thread(target=pipe,args=x,daemon=True).start()
    threading.Thread(target=go,daemon=True).start()


def tunnels(folder):
    """The admin ports are reached only through tunnels, whose URLs are in this operator's copy. A colleague denies a user (control: does not)."""
    f=fleet(folder); o=office(f,"o"); f.call("c")
    for i,n in enumerate(NAMES):
        forward(9500+i,(f.hosts[n][0],9400)); o.edit(lambda t:t.replace(f"{f.hosts[n][0]}:9400",f"127.0.0.1:{9500+i}"))
    CONTROL or sh(f,"deny","--user","x")
    nft("table ip cut { chain input { type filter hook input priority 0; tcp dport 9400 ip saddr != 127.9.9.9 reject with tcp reset; }; }")
    c=[sh(o,*w).returncode for w in (["status"],["trace","c"],["deny","--user","y","--wait"])]
    return any(c[:2] if CONTROL and "--all" not in sys.argv else c), f"status, trace, deny --wait exit with {c}"


def wait_tunnel_token(folder):
    f=fleet(folder); forward(9500,(f.hosts["london/0"][0],9400))
    CONTROL or nft("table ip cut { chain input { type filter hook input priority 0; tcp dport 9400 ip saddr != 127.9.9.9 reject with tcp reset; }; }")
    c=sh(f,"publish","--wait","--to","http://127.0.0.1:9500").returncode
    return c,f"exit {c}"


def thief_gets_tokens(folder):
    """A thief has publisher.key (and no admin.key), and publishes a directory whose admin URLs are its own. The operator runs `status`. Control: it publishes no URLs."""
    import http.server
    f=fleet(folder); o=office(f,"thief"); (o.out/"admin.key").unlink(); got=set()
    class H(http.server.BaseHTTPRequestHandler):
        def do_GET(s): got.add(s.headers.get("authorization")); s.send_error(500)
        def log_message(*_): pass
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1",9600),H).serve_forever,daemon=True).start()
    CONTROL or o.edit(lambda t:re.sub('admin = ".*"','admin = "http://127.0.0.1:9600"',t))
    sh(o,"publish","--serial","9","--to",f"http://{f.hosts['london/0'][0]}:9400"); time.sleep(2)
    join(f,f"{f.network}.50 rome",f.folder/"joined") if "--join" in sys.argv else sh(f,"status")
    def opens(n,t):
        try: return HTTP.open(urllib.request.Request(f"http://{f.hosts[n][0]}:9400/v1/status",headers={"authorization":t})).status==200
        except OSError: return False
    n=[n for n in NAMES if any(opens(n,t) for t in got-{None})]
    return n,f"the thief now opens {n}"


def usual_options(folder):
    """The fleet is always written with `--lanes 2 --relay-mbps 500`. `lanes=4 mbps=50` is put on a line by mistake, and taken off again before any publish. Control: it is never put on."""
    f=fleet(folder,"--lanes","2","--relay-mbps","500"); h=f.folder/"hosts"; old=h.read_text()
    CONTROL or h.write_text(old.replace("paris","paris lanes=4 mbps=50")); sh(f,"fleet","hosts",*f.flags)
    h.write_text(old); sh(f,"fleet","hosts",*f.flags); sh(f,"fleet","hosts",*f.flags); sh(f,"publish"); time.sleep(6); sh(f,"status"); it=listed(f)["paris/0"]
    return (it["lanes"],it["mbps"])!=(2,500),f"paris/0 has lanes={it['lanes']} mbps={it['mbps']}; ready {ready(f)}"


def missed_last_step(folder):
    """The fleet secret is rotated. One relay misses steps 2 and 3 (control: all three), and so still takes the stolen secret."""
    f=fleet(folder); f.run("keygen","--kind","fleet","next.key")
    for n in NAMES:
        if n=="paris/0":
            if CONTROL: continue
            shutil.copy(f.folder/"next.key",f.home(n)); f.edit(lambda t:re.sub("fleet_secret_files = .*",'fleet_secret_files = ["fleet.key", "next.key"]',t),f.config(n))
        else: shutil.copy(f.folder/"next.key",f.home(n)/"fleet.key")
    time.sleep(3); s=[ "fleet.key" in sh(f,"status",*w).said for w in ([],["paris"])]
    return not s[0],f"`status`, `status paris` remark on it: {s}"


def narrow_with_a_sibling(folder):
    """paris/0 exchanges only datagrams of 100 bytes with the others, and a user is denied. paris/1 is listed and not yet started (--stopped: is stopped for an upgrade). Control: it runs."""
    f=Fleet(folder); N=["london/0","london/1","amsterdam/0","paris/0"]; [f.add(n) for n in N]
    early=CONTROL or "--stopped" in sys.argv
    early and f.add("paris/1"); f.write()
    f.edit(lambda t:re.sub("(?m)^seeds.*\n","",t),f.config("paris/0")); f.up()
    if not early: f.add("paris/1"); f.write(); f.run("publish")
    elif not CONTROL: f.stop("paris/1")
    time.sleep(7); files=f.mint("new","paris","paris","--users","mallory","bob")
    near,far=", ".join(f.hosts[n][0] for n in f.hosts if n!="paris/0"),f.hosts["paris/0"][0]
    nft(f"table ip cut {{ chain input {{ type filter hook input priority 0; ip saddr {{ {near} }} ip daddr {far} udp length > 108 drop; ip saddr {far} ip daddr {{ {near} }} udp length > 108 drop; ip daddr {far} meta l4proto tcp drop; }}; }}")
    d=sh(f,"deny","--user","mallory"); need("start no calls" in d.said,d.said); time.sleep(3)
    a,b=map(Party,files); until(lambda:a.saw("admitted","refused"),15); a.speak(); time.sleep(3)
    return a.saw("admitted"),f"`deny` vouched, and the user gets {a.saw('admitted','refused')}; the other hears {len(b.heard)} packets"


def move_by_address(folder):
    """directory.md: "To move a relay, edit its `address`". Two of three get addresses at which nothing runs yet; `admin` is left. Control: `admin` is edited too."""
    f=fleet(folder,names=("london/0","paris/0","rome/0")); time.sleep(3)
    for i,n in enumerate(["paris/0","rome/0"]):
        port="" if CONTROL else "7400"
        f.edit(lambda t:t.replace(f"{f.hosts[n][0]}:{port}",f"{f.network}.{77+i}:{port}"))
    d=sh(f,"publish"); time.sleep(8); sh(f,"status")
    return not ready(f),f"exit {d.returncode}, ready {ready(f)}"


def line_to_option(folder):
    """`mbps=200` is drafted on a line, and then given to all by --relay-mbps instead. A colleague denies; the file is fetched, as `publish` says. Control: it never was on the line."""
    f=fleet(folder); o=office(f,"o"); h=f.folder/"hosts"; old=h.read_text()
    CONTROL or h.write_text(old.replace("paris","paris mbps=200")); sh(f,"fleet","hosts"); h.write_text(old); sh(f,"fleet","hosts","--relay-mbps","200")
    sh(o,"deny","--user","x"); sh(f,"publish"); (f.out/"directory.toml").write_text(f.get("london/0","/v1/directory")[1]); sh(f,"fleet","hosts"); sh(f,"publish")
    r={n:it["mbps"] for n,it in listed(f).items()}
    return set(r.values())!={200},r


def second_fleet(folder):
    """A new fleet, with new keys, is prepared for the hosts on which the old one still runs. A forgotten line is added. Control: the old one is stopped."""
    f=fleet(folder); CONTROL and f.stop(*NAMES); g=Fleet(f.folder/"new",flags=f.flags); g.folder.mkdir(); g.hosts=dict(f.hosts); g.last=9; g.write(); g.add("rome/0"); d=g.write(check=False)
    return d.returncode,d.said[:200]


def many_joins(folder):
    """100 hosts join at once while one voter is silent (control: none is). Takes 5 minutes."""
    f=fleet(folder); CONTROL or f.running["dublin/0"].send_signal(signal.SIGSTOP)
    enrol=spawn([NEW,"enrol","hosts","--listen","127.0.0.1:9401"],cwd=f.folder,stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,text=True); w=enrol.stdout.readline().split()[2:4]; t=time.time()
    P=[spawn([NEW,"join",*w,"--out",f.folder/f"j{i}",f"{f.network}.{60+i}",("rome","madrid","oslo","paris")[i%4]],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True) for i in range(100)]
    R=[(p.communicate()[0][:250],p.returncode) for p in P]; t=time.time()-t; bad=[r for r in R if r[1]]; time.sleep(8)
    return bad,f"{t:.0f} s; {len(bad)} joins failed {bad[:1]}; {len(listed(f))-4} are listed"


def new_site_status(folder):
    f=fleet(folder); o=office(f,"o"); f.add("madrid/0"); join(o,f"{f.hosts['madrid/0'][0]} madrid",f.folder/"on/madrid-0"); f.up("madrid/0")
    c=[sh(f,*w).returncode for w in (["status"],["status","madrid"],["status","--json"][:1],["route","london","madrid"])]
    return any(c),c


def drop_cell(folder):
    """A drafted cell is put off, and dropped by hand as the refusal says. Control: by fetching."""
    f=fleet(folder); f.add_cell(1,"london"); f.add("london/2"); f.add("london/3"); f.write()
    for n in f.stores(): del f.hosts[n]
    say(f.write(check=False).said); t=(f.out/"directory.toml").read_text(); say(t[t.index("[[cell]]"):])
    if CONTROL: (f.out/"directory.toml").write_text(f.get("london/0","/v1/directory")[1])
    else: f.edit(lambda t:re.sub(r"(?m)^retiring = true\n","",re.sub(r"\[\[cell\]\]\nid = 1\n(.+\n)*","",t)))
    sh(f,"fleet","hosts"); sh(f,"publish"); f.start("london/2","london/3"); time.sleep(9); sh(f,"status"); say(f.log("london/2")[-500:])
    return "stores of cell 1" in sh(f,"status").said,ready(f)


main(globals()[CASE.replace("-","_")])

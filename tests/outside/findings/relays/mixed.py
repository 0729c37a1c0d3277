"""A fleet whose relays can run either program. $BEFORE is the earlier one."""
import os, signal, time, rig
from rig import *
NEW, OLD = rig.MESHLINE, os.environ["BEFORE"]

class Mixed(Fleet):
    def __init__(self, hosts, program, *options, **keys):
        self.program, self.first = {}, program
        rig.MESHLINE = program  # Also that of `fleet`, `mint` and the callers.
        super().__init__(hosts, *options, **keys)

    def start(self, name):
        children.append(subprocess.Popen([self.program.get(name, self.first), "relay", "--config", self.folder(name) + "/relay.toml"], process_group=0, stderr=open(self.folder(name) + "/log", "a")))
        self.relays[name] = children[-1]

    def replace(self, name, program, down=0):
        self.signal(name, signal.SIGTERM), self.relays[name].wait(), time.sleep(down)
        self.program[name] = program
        self.start(name), until(lambda: self.get(name, "/readyz") is not None, 30, name)
        say(name, "is ready, as", "new" if program == NEW else "old")

    def leaders(self, site):
        return [it for it in self.at(site) if (self.ask(it) or {}).get("leader")]

    def ranks(self, site):
        """The first two in rank."""
        top = self.leader(site)
        self.signal(top, signal.SIGSTOP), time.sleep(1.2)
        second = until(lambda: [it for it in self.at(site) if it != top and self.ask(it)["leader"]], 5, "a successor")[0]
        self.signal(top, signal.SIGCONT), time.sleep(7), self.wait()
        return top, second

def pair(files, video=True):
    a, b = Party(files[0], video_size=1200 * video), Party(files[1], "--video-kbps", 0)
    a.other, b.other = b, a
    return a

def outcome(party):
    return next(((it.get("reason", "admitted"), round(it["at"] - party.started, 1)) for it in party.got("admitted", "refused")), ("nothing", 0))

def video(calls, seconds):
    since = time.time(); time.sleep(seconds)
    return [round(it.other.hears(since, VIDEO, since + seconds) * 9.6 / seconds) for it in calls]

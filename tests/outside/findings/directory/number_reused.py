"""A relay is taken out of fleet/directory.toml by hand, as the runbook says for a stolen ephemeral relay or proxy.
A line for its replacement goes into `hosts`, and both changes are published together. The control publishes the removal first.

token  it was ephemeral. Its admin token is tried at its replacement
vote   it was a lasting host, whose folder had gone to "its host, and nowhere else", and it goes on running.
       A colleague whose folder lacks that change denies a user, while two of the three voters are cut off from the rest
"""

import re
import urllib.error
import urllib.request

from rig.base import CONTROL, HTTP, need, shutil, time
from rig.operators import OPTIONS, entries, main


def status(url, token):
    try:
        return HTTP.open(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"}), timeout=2).status
    except urllib.error.HTTPError as error:
        return error.code


def replace(f, sites, *flags):
    """Returns the removed relay's name and admin token, its replacement's name, and the colleague's folder."""
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(sites)], *OPTIONS)
    f.up()
    f.run("publish", "--wait")
    old, _ = f.join(f.enrol(), "127.0.1.11 paris", *flags)
    shutil.rmtree(f.office / "fleet" / old.replace("/", "-"), ignore_errors=True)
    f.others[-1].terminate()
    f.up(old)
    f.run("publish", "--wait")
    colleague = f.copy_office("colleague")
    old_token = (f.homes.pop(old) / "admin.key").read_text().strip()
    f.others.append(f.running.pop(old))
    del f.addresses[old]
    f.edit(lambda text: "".join(it for it in re.split(r"(?m)^(?=\[\[)", text) if '"127.0.1.11:7400"' not in it))
    if CONTROL:
        f.run("publish", "--wait")
    hosts = f.office / "hosts"
    hosts.write_text(re.sub(r"127.0.1.11:.*\n", "", hosts.read_text()) + "127.0.1.12 paris\n")
    f.write(None)
    f.run("publish", "--wait")
    new = next(name for name, it in entries(f.file()).items() if it["address"] == "127.0.1.12:7400")
    f.up(new)
    f.run("publish", "--wait")
    return old, old_token, new, colleague


def token(f):
    old, old_token, new, _ = replace(f, ["london", "paris", "frankfurt"], "--ephemeral")
    url = f.url(new) + "/v1/status"
    need(status(url, (f.homes["paris/0"] / "admin.key").read_text().strip()) == 401, "the admin API needs no token")
    code, generation = status(url, old_token), entries(f.file())[new].get("generation", 0)
    return code == 200, f"{old} was removed; its admin token gets {code} at the new host, {new} of generation {generation}"


def vote(f):
    _, _, new, colleague = replace(f, ["london", "frankfurt"])
    f.cut("frankfurt/0", new)
    denial = f.run("deny", "--user", "mallory", at=colleague, must=False)
    time.sleep(10)
    verdict = (f.call("frankfurt", "paris", users=("mallory", "bob")) or {}).get("event")
    seen = f"`deny` exited {denial.returncode}: {denial.stdout.strip()[:120]!r}; 10 s later its user was {verdict}"
    return denial.returncode == 0 and verdict == "admitted", seen


main(token, vote)
